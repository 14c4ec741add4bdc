//! An idempotent producer of one partition. Like Java's, it keeps up to five batches in flight to a broker,
//! and sends each again, unchanged and in order, until it is acknowledged.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{InitProducerIdRequest, ProduceRequest, ProduceResponse};
use shoal_base::{BrokerId, LeaderEpoch, Offset, Sequence};
use shoal_records::{BatchBuilder, Codec, Records};
use tracing::debug;

use super::routing::Route;
use super::{Lost, TopicPartition, Trouble, outcome};
use crate::check::{Attempt, Reach, RecordId};
use crate::promise::broken;
use crate::world::Cue;
use crate::{Sim, ms, secs};

const WINDOW: usize = 5;
/// How soon one that moves on hears of a new leader.
const REFRESH: Duration = ms(50);
/// The first with hints to the new leader.
const VERSION: i16 = 10;
/// A gateway passes it on. Its refusals have no words.
const VERSION_FOR_GATEWAYS: i16 = 6;
/// In a batch.
const LEADER_EPOCH_BYTES: std::ops::Range<usize> = 12..16;
const MOST_HEADERS: u32 = 8;
const HEADER_BYTES: usize = 12;
const BACKDATED_BY_MS: i64 = 30 * 86_400_000;

pub struct Producer {
    pub request_timeout: Duration,
    pub acks: i16,
    pub codec: Codec,
    /// Of each record's value, at most.
    pub record_bytes: u64,
    pub least_record_bytes: u64,
    /// Whether it goes on writing to a new leader while the old one still owes it answers, as Java's does.
    pub moves_on: bool,
    pub tombstone_share: f64,
    /// Its timestamps are older than any retention.
    pub backdates: bool,
    /// Each attempt adds a header to its records, as Sarama's interceptors do.
    pub adds_headers: bool,
    /// Of the producer. It must not change once a batch has been sent.
    pub epoch: i16,
    version: i16,
    sim: Sim,
    partition: TopicPartition,
    route: Route,
    id: i64,
    /// Its records are numbered from zero, so a record's number is also its sequence, unless some were skipped.
    next: RecordId,
    skipped: u32,
    /// From the oldest batch that is not acknowledged.
    window: VecDeque<Batch>,
    /// The first record of each request on the route's connection.
    in_flight: VecDeque<(RecordId, Sent)>,
    left_behind: Option<LeftBehind>,
    /// A batch that the route's connection was told of a gap before, although it was in its turn.
    asked_to_repeat: Option<RecordId>,
    last_acknowledged: Option<Offset>,
    /// A broker could not tell whether it had stored a batch, so the producer has given up and sends no more.
    pub was_evicted: bool,
}

/// Batches that come before the window, and were in flight to a leader that has been replaced.
struct LeftBehind {
    batches: Vec<Batch>,
    with: BrokerId,
    time_out_at: Duration,
    /// Of the leader that it moved on to.
    epoch: LeaderEpoch,
}

struct Batch {
    first: RecordId,
    /// Among this producer's batches.
    number: usize,
    count: u32,
    bytes: Bytes,
    attempts: u32,
    acknowledged: bool,
}

impl Batch {
    fn add_headers(&mut self, codec: Codec) {
        let sent = shoal_base::Batch::copy_from(&self.bytes).expect("we have built it");
        let (mut records, mut builder) =
            (Records::of(&sent).expect("we have built it"), BatchBuilder::default());
        let headers = vec![("trace", &b"span"[..]); self.attempts.min(MOST_HEADERS) as usize];
        while let Some(record) = records.next_record().expect("we have built it") {
            builder.push_with_headers(record.timestamp, record.key, record.value, &headers);
        }
        self.bytes = Bytes::copy_from_slice(&builder.finish(codec, sent.header().sequence()));
    }
}

#[derive(Clone, Copy)]
struct Sent {
    at: Duration,
    /// Every earlier batch had been acknowledged.
    in_turn: bool,
    /// By coming again on the same connection, it shows that it is the earliest.
    is_repeat: bool,
}

impl Sim {
    /// Waits for a producer id.
    pub async fn producer(&self, partition: &TopicPartition) -> Producer {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        let is_excused = |id| {
            self.world().checks.excuses.may_repeat_producer_id(id)
                && self.world().checks.ledger.knows_producer(id)
        };
        let answer = self.insist(&request, 4, |it| it.error_code == 0 && !is_excused(it.producer_id.0)).await;
        let id = answer.producer_id.0;
        let writer = self.world().checks.ledger.add_writer(id);
        Producer {
            request_timeout: secs(1),
            acks: -1,
            codec: Codec::None,
            record_bytes: 100,
            least_record_bytes: 1,
            moves_on: false,
            tombstone_share: 0.0,
            backdates: false,
            adds_headers: false,
            epoch: 0,
            skipped: 0,
            version: VERSION,
            sim: self.clone(),
            partition: partition.clone(),
            route: Route::new(self, partition),
            id,
            next: RecordId { writer, number: 0 },
            window: VecDeque::new(),
            in_flight: VecDeque::new(),
            left_behind: None,
            asked_to_repeat: None,
            last_acknowledged: None,
            was_evicted: false,
        }
    }
}

impl Producer {
    /// How often it goes back to an old leader after a failure, instead of asking who leads now.
    pub fn set_staleness(&mut self, probability: f64) {
        self.route.staleness = probability;
    }

    /// From now on it writes as a client that is shown a gateway does, and mostly at brokers that do not lead.
    pub fn use_gateways(&mut self) {
        (self.version, self.route.strays, self.moves_on) = (VERSION_FOR_GATEWAYS, 0.8, false);
        if self.codec == Codec::Zstd {
            self.codec = Codec::Gzip;
        }
    }

    /// Only a log that has forgotten the producer lets it do so.
    pub fn skip_to_sequence(&mut self, sequence: i32) {
        self.skipped = sequence as u32 - self.next.number;
    }

    fn sequence_of(&self, number: u32) -> i32 {
        (self.skipped + number) as i32 & i32::MAX
    }

    /// Writes one record, however long that takes, and returns its offset.
    pub async fn write(&mut self) -> Offset {
        self.enqueue(1).await;
        self.flush().await;
        let mut is_new_id_next = self.epoch == i16::MAX;
        while self.was_evicted {
            match is_new_id_next {
                true => *self = self.sim.producer(&self.partition).await,
                false => self.take_new_epoch(),
            }
            is_new_id_next = !is_new_id_next;
            self.enqueue(1).await;
            self.flush().await;
        }
        self.last_acknowledged.expect("the record has been acknowledged")
    }

    /// As Java and librdkafka do after a batch has failed. The records that it has given up are not sent again.
    fn take_new_epoch(&mut self) {
        (self.epoch, self.skipped, self.was_evicted) = (self.epoch + 1, 0, false);
        let writer = self.sim.world().checks.ledger.add_epoch(self.id, self.epoch);
        self.next = RecordId { writer, number: 0 };
    }

    /// Offers this broker the oldest unacknowledged batch, or else a new record, just once.
    pub async fn try_write_at(&mut self, broker: BrokerId) -> Result<Offset, Trouble> {
        if self.window.is_empty() {
            self.enqueue(1).await;
        }
        let (first, (request, sent)) = (self.window[0].first, self.prepare(0));
        let answer = self.sim.connect(broker).call(&request, self.version, self.request_timeout).await?;
        self.take_answer(broker, first, sent, &answer)
    }

    /// Makes a batch of `count` records, once there is room for it.
    pub async fn enqueue(&mut self, count: u32) {
        while self.window.len() >= WINDOW {
            self.step(if self.moves_on { REFRESH } else { self.request_timeout }).await;
        }
        if self.was_evicted {
            return;
        }
        let (first, mut builder) = (self.next, BatchBuilder::default());
        for _ in 0..count {
            let world = &mut *self.sim.world();
            let size = world.dice.scale(self.least_record_bytes, self.record_bytes) as usize;
            let (timestamp, ledger) = (world.unix_ms(), &mut world.checks.ledger);
            let value = if self.tombstone_share > 0.0 && world.dice.chance(self.tombstone_share) {
                ledger.add_tombstone(&self.partition, self.next);
                None
            } else {
                Some(ledger.add_record(&self.partition, self.next, size))
            };
            if self.backdates {
                ledger.backdate(self.next);
            }
            let timestamp = if self.backdates { timestamp - BACKDATED_BY_MS } else { timestamp };
            builder.push(timestamp, Some(&self.next.key()), value.as_deref());
            self.next.number += 1;
        }
        let (from, to) = (self.sequence_of(first.number), self.sequence_of(self.next.number - 1));
        let sequence = Sequence { producer: self.id, epoch: self.epoch, first: from, last: to };
        let batch = builder.finish(self.codec, Some(sequence));
        let reach = Reach { sequence, timestamp: batch.header().base_timestamp() };
        let number = self.sim.world().checks.evictions.note_batch(&self.partition, reach);
        let mut bytes = batch.to_vec();
        // Some then pass for KafkaJS, which is not asked to repeat a batch after an eviction, although they have several in flight.
        if self.version == VERSION_FOR_GATEWAYS && self.id % 2 == 1 {
            bytes[LEADER_EPOCH_BYTES].fill(0);
        }
        let bytes = Bytes::from(bytes);
        let headers = if self.adds_headers { count * MOST_HEADERS } else { 0 };
        self.sim.world().checks.ledger.weigh(first, bytes.len() + headers as usize * HEADER_BYTES);
        // A gateway may repeat it.
        let attempts = u32::from(self.version == VERSION_FOR_GATEWAYS);
        self.window.push_back(Batch { first, number, count, bytes, attempts, acknowledged: false });
    }

    /// Until every batch is acknowledged.
    pub async fn flush(&mut self) {
        self.moves_on = false;
        self.take_back();
        while !self.window.is_empty() {
            self.step(self.request_timeout).await;
        }
    }

    /// Sends, retries and takes answers for about this long.
    pub async fn work_for(&mut self, time: Duration) {
        let until = self.sim.now() + time;
        while let left = until.saturating_sub(self.sim.now())
            && !left.is_zero()
        {
            if self.window.is_empty() { self.sim.sleep(left).await } else { self.step(left).await }
        }
    }

    /// Sends what is not in flight, and waits at most `patience` for one answer.
    async fn step(&mut self, patience: Duration) {
        let broker = self.route.connection().await.broker;
        if self.moves_on && self.heed_the_leader(broker) {
            return;
        }
        for at in 0..self.window.len().min(WINDOW) {
            let batch = &self.window[at];
            let first = batch.first;
            if !batch.acknowledged && self.in_flight.iter().all(|(sent, _)| *sent != first) {
                let (request, mut sent) = self.prepare(at);
                sent.is_repeat = self.asked_to_repeat.take_if(|it| *it == first).is_some();
                self.route.connection().await.send(&request, self.version);
                self.in_flight.push_back((first, sent));
            }
        }
        let (first, sent) = self.in_flight[0];
        let left = (sent.at + self.request_timeout).saturating_sub(self.sim.now());
        let hint = match self.route.connection().await.receive::<ProduceRequest>(left.min(patience)).await {
            Err(Lost::TimedOut) if patience < left => return,
            Err(lost) => {
                debug!("{first} of {} at b{broker}: {lost:?}", self.partition);
                None
            }
            Ok(answer) => {
                self.in_flight.pop_front();
                if self.take_answer(broker, first, sent, &answer).is_ok() {
                    return self.route.worked();
                }
                let has_heard_all = self.hear_out(broker).await;
                if has_heard_all && self.was_evicted {
                    return;
                }
                // As stock clients do, it fills a gap on the same connection.
                let message = answer.responses[0].partition_responses[0].error_message.as_deref();
                let code = answer.responses[0].partition_responses[0].error_code;
                let may_be_gap = message == Some(shoal_api::GAP_MESSAGE)
                    || self.version == VERSION_FOR_GATEWAYS && code == ResponseError::RequestTimedOut.code();
                if has_heard_all && may_be_gap {
                    self.asked_to_repeat = sent.in_turn.then_some(first);
                    self.take_back();
                    return self.sim.sleep(REFRESH).await;
                }
                let hint = answer.responses[0].partition_responses[0].current_leader.leader_id.0;
                (hint >= 0).then_some(BrokerId(hint))
            }
        };
        self.in_flight.clear();
        self.route.failed(hint);
        self.take_back();
    }

    /// Returns whether it has left `broker` for its successor.
    fn heed_the_leader(&mut self, broker: BrokerId) -> bool {
        let Some(state) = self.sim.state_of(&self.partition) else { return false };
        if let Some(behind) = &self.left_behind {
            // A client has one connection to a broker, so to call that one again is to have lost its answers.
            if behind.with == broker || behind.time_out_at <= self.sim.now() || behind.epoch != state.epoch {
                self.take_back();
            }
            return false;
        }
        let owed = self.in_flight.len();
        let only_it_has_them = self.window.iter().take(owed).all(|batch| batch.attempts == 1);
        if owed == 0 || !only_it_has_them || state.leader.is_none_or(|leader| leader == broker) {
            return false;
        }
        let time_out_at = self.in_flight[0].1.at + self.request_timeout;
        let batches = self.window.drain(..owed).collect();
        self.left_behind = Some(LeftBehind { batches, with: broker, time_out_at, epoch: state.epoch });
        self.in_flight.clear();
        self.asked_to_repeat = None;
        self.route.failed(state.leader);
        self.sim.world().tally.add("clients: batches left with an old leader", owed as u64);
        true
    }

    fn take_back(&mut self) {
        let batches = self.left_behind.take().into_iter().flat_map(|behind| behind.batches);
        batches.rev().for_each(|batch| self.window.push_front(batch));
    }

    /// Batches behind a refused one have answers of their own, which must be right too. Returns whether all came.
    async fn hear_out(&mut self, broker: BrokerId) -> bool {
        while let Some((first, sent)) = self.in_flight.pop_front() {
            let answer = self.route.connection().await.receive::<ProduceRequest>(ms(200)).await;
            let Ok(answer) = answer else { return false };
            _ = self.take_answer(broker, first, sent, &answer);
        }
        true
    }

    fn prepare(&mut self, at: usize) -> (ProduceRequest, Sent) {
        let batch = &mut self.window[at];
        batch.attempts += 1;
        if self.adds_headers {
            batch.add_headers(self.codec);
        }
        let data = PartitionProduceData::default()
            .with_index(self.partition.index)
            .with_records(Some(batch.bytes.clone()));
        let topic = TopicProduceData::default()
            .with_name(self.partition.topic_name())
            .with_partition_data(vec![data]);
        let request = ProduceRequest::default()
            .with_acks(self.acks)
            .with_timeout_ms(self.request_timeout.as_millis() as i32)
            .with_topic_data(vec![topic]);
        self.sim.world().give_cue(Cue::WriteSent);
        (
            request,
            Sent { at: self.sim.now(), in_turn: at == 0 && self.left_behind.is_none(), is_repeat: false },
        )
    }

    fn take_answer(
        &mut self,
        broker: BrokerId,
        first: RecordId,
        sent: Sent,
        answer: &ProduceResponse,
    ) -> Result<Offset, Trouble> {
        let (answer, partition) = (&answer.responses[0].partition_responses[0], &self.partition);
        let world = &mut *self.sim.world();
        if let Err(trouble @ Trouble::Refused(error)) = outcome(answer.error_code) {
            debug!("{first} of {partition} at b{broker}: {error:?}");
            world.tally.add("clients: writes refused", 1);
            let new = self.window.iter().find(|batch| batch.first == first && batch.attempts == 1);
            // Its original may be gone, and then only a checksum is left to go by.
            let may_differ = self.adds_headers || world.checks.ledger.has_left_a_codec(partition);
            let is_evicted = answer.error_message.as_deref() == Some(shoal_api::EVICTED_MESSAGE)
                || self.version == VERSION_FOR_GATEWAYS && error == ResponseError::UnknownServerError;
            if is_evicted && (world.checks.ledger.allows_evictions || may_differ && new.is_none()) {
                if new
                    .is_some_and(|it| !world.checks.evictions.may_be_mistaken(partition, self.id, it.number))
                {
                    broken!(Refusal, "broker {broker} refused {first} of {partition}, which is no retry");
                }
                world.tally.add("clients: evicted producers that gave up", 1);
                (self.was_evicted, self.left_behind) = (true, None);
                self.window.clear();
                return Err(trouble);
            }
            // A gap can be retried at first, but a batch in its turn must not be told of one even then, unless by a reverted machine.
            let is_gap = error == ResponseError::OutOfOrderSequenceNumber
                || answer.error_message.as_deref() == Some(shoal_api::GAP_MESSAGE);
            let has_forgotten = world.checks.excuses.was_reverted(broker) && error.is_retriable();
            // A log that has evicted the producer, or let it expire, has it show that this batch is its earliest. Once must do.
            let must_repeat = error.is_retriable()
                && !sent.is_repeat
                && (world.checks.ledger.allows_evictions || !world.skipped.is_zero());
            let is_wrong =
                if is_gap { sent.in_turn && !has_forgotten && !must_repeat } else { !error.is_retriable() };
            // Our timestamps are right, and it takes a majority of wrong clocks to refuse them, or the only one.
            let clocks = &world.checks.ledger.clocks;
            let is_misled = error == ResponseError::InvalidTimestamp
                && clocks.ever_wrong() >= world.setup.brokers.min(clocks.needed_to_mislead());
            if is_wrong && !is_misled {
                if !world.checks.ledger.is_closed(partition) {
                    broken!(
                        Refusal,
                        "broker {broker} refused {first} of {partition} for good, with {error:?}"
                    );
                }
                // A forced leader has lost its earlier batches.
                (self.was_evicted, self.left_behind) = (true, None);
                self.window.clear();
            }
            return Err(trouble);
        }
        let offset = answer.base_offset;
        debug!("{first} of {partition} at b{broker}: acknowledged at offset {offset}");
        if let Some(batch) = self.window.iter_mut().find(|batch| batch.first == first) {
            let attempt = Attempt { broker, is_only: batch.attempts == 1 };
            world.checks.ledger.acknowledge(partition, first, batch.count, offset, attempt);
            world.tally.add("clients: records acknowledged", batch.count.into());
            world.sample_synced_copies(partition);
            batch.acknowledged = true;
        }
        world.give_cue(Cue::WriteAcknowledged);
        while self.window.pop_front_if(|oldest| oldest.acknowledged).is_some() {}
        self.last_acknowledged = self.last_acknowledged.max(Some(offset));
        Ok(offset)
    }
}
