//! The Produce requests of a transactional producer, with the habits of stock clients when they fail.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::{ApiVersionsRequest, ProduceRequest, TransactionalId};
use shoal_base::{ProducerEpoch, Sequence};
use shoal_records::{BatchBuilder, Codec};
use tracing::debug;

use super::producer::Flow;
use crate::check::TransactionId;
use crate::clients::routing::Route;
use crate::clients::samples::{add, of};
use crate::clients::{outcome, text};
use crate::world::Cue;
use crate::{Lost, Sim, TopicPartition, Trouble, ms, secs};

/// In the message of the one refusal after which it keeps its connection.
const ASKED_AGAIN: &str = "may be a late one";

/// All but the last use the sequences of batches that have timed out again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Habit {
    None,
    /// As librdkafka, it takes a batch's success for that of earlier ones which it was to send again.
    InfersSuccess,
    /// As KafkaJS, it has one request in flight. If that fails, it uses all its sequences again, even those that were
    /// acknowledged, and keeps its epoch.
    SequenceReset,
    /// As Sarama behind a proxy, it goes on to the next sequence, and what it has given up may come over a connection that opens late.
    NumbersOn,
}

/// A record of each key for each partition.
#[derive(Clone)]
pub struct Work {
    pub partitions: Vec<TopicPartition>,
    /// The last partition's last batch is one that no broker takes.
    pub is_spoilt: bool,
    /// Each with whether its record is a tombstone.
    keys: Vec<(u8, bool)>,
    /// The numbers that its records got when they were first made. Their values keep those if the work is done again.
    originals: Vec<usize>,
}

impl Work {
    pub fn new(partitions: &[TopicPartition], keys: &[(u8, bool)]) -> Self {
        Self { partitions: partitions.into(), is_spoilt: false, keys: keys.into(), originals: Vec::new() }
    }
}

pub struct Writer {
    pub habit: Habit,
    /// Then a write has failed, though it may yet take effect.
    pub delivery_timeout: Duration,
    /// Between two requests that are in flight together.
    pub linger: Duration,
    pub record_bytes: usize,
    pub(super) request_timeout: Duration,
    pub(super) lateness: f64,
    sim: Sim,
    id: TransactionalId,
    version: i16,
    routes: BTreeMap<TopicPartition, Route>,
    sequences: BTreeMap<TopicPartition, i32>,
}

#[derive(Clone)]
struct Batch {
    partition: TopicPartition,
    /// Of its key in the work. Those of one key share a request.
    round: usize,
    number: usize,
    is_tombstone: bool,
    bytes: Bytes,
}

impl Writer {
    pub(super) fn new(sim: &Sim, name: &str, flow: Flow) -> Self {
        Self {
            habit: Habit::None,
            delivery_timeout: secs(60),
            linger: Duration::ZERO,
            record_bytes: 16,
            request_timeout: secs(3),
            lateness: 0.0,
            sim: sim.clone(),
            id: TransactionalId(text(name)),
            version: if flow == Flow::Implicit { 12 } else { 11 },
            routes: BTreeMap::new(),
            sequences: BTreeMap::new(),
        }
    }

    pub(super) fn begin_epoch(&mut self) {
        self.sequences.clear();
    }

    /// One batch for each record, and one request for each key and leader.
    pub(super) async fn write(
        &mut self,
        me: ProducerEpoch,
        transaction: TransactionId,
        work: &mut Work,
    ) -> Result<(), Trouble> {
        let rounds = Vec::from_iter(0..work.keys.len());
        for rounds in rounds.chunks(if self.habit == Habit::SequenceReset { 1 } else { rounds.len() }) {
            let (before, mut unacknowledged) = (self.sequences.clone(), Vec::new());
            for &round in rounds {
                unacknowledged.extend(
                    (0..work.partitions.len()).map(|at| self.batch(me, transaction, work, round, at)),
                );
            }
            let Err(trouble) = self.deliver(&mut unacknowledged).await else { continue };
            if self.habit == Habit::SequenceReset {
                self.sequences = before;
            } else if self.habit != Habit::NumbersOn && matches!(trouble, Trouble::Lost(_)) {
                unacknowledged
                    .into_iter()
                    .for_each(|it| *self.sequences.entry(it.partition).or_default() -= 1);
            }
            return Err(trouble);
        }
        Ok(())
    }

    fn batch(
        &mut self,
        me: ProducerEpoch,
        transaction: TransactionId,
        work: &mut Work,
        round: usize,
        at: usize,
    ) -> Batch {
        let (partition, (key, is_tombstone)) = (work.partitions[at].clone(), work.keys[round]);
        let (world, place) = (&mut *self.sim.world(), round * work.partitions.len() + at);
        let number = world.checks.transactions.write(transaction, &partition, key, is_tombstone);
        match work.originals.get(place) {
            Some(_) if is_tombstone => {}
            Some(&original) => world.checks.transactions.redo(original, number),
            None => work.originals.push(number),
        }
        let mut value = work.originals[place].to_le_bytes().to_vec();
        value.resize(self.record_bytes.max(value.len()), key);
        let mut builder = BatchBuilder::default();
        builder.push(world.unix_ms(), Some(&[key]), (!is_tombstone).then_some(&value));
        let next = self.sequences.entry(partition.clone()).or_default();
        let sequence = Sequence { producer: me.id, epoch: me.epoch, first: *next, last: *next };
        *next += 1;
        let mut batch = builder.finish(Codec::None, Some(sequence));
        batch.set_transactional();
        let is_spoilt = work.is_spoilt && place + 1 == work.keys.len() * work.partitions.len();
        Batch {
            partition,
            round,
            number,
            is_tombstone,
            bytes: batch.repeat(1 + usize::from(is_spoilt)).into(),
        }
    }

    async fn deliver(&mut self, unacknowledged: &mut Vec<Batch>) -> Result<(), Trouble> {
        let (sim, until) = (self.sim.clone(), self.sim.now() + self.delivery_timeout);
        while let Some(first) = unacknowledged.first() {
            let via = self.route_to(&first.partition);
            if self.habit == Habit::NumbersOn
                && sim.roll(|dice| dice.chance(self.lateness))
                && let Some(leader) = sim.leader_of(&first.partition)
            {
                sim.send_through_slow_proxy(leader, request_of(&self.id, &unacknowledged[..1]), self.version);
                self.hang_up(&via);
                return Err(Lost::TimedOut.into());
            }
            let attempt =
                sim.timeout(until.saturating_sub(sim.now()), self.attempt(&via, unacknowledged)).await;
            debug!("{} writing by way of {via}: {attempt:?}", *self.id);
            let trouble = match attempt {
                Some(Ok(())) => continue,
                Some(Err(trouble @ Trouble::Refused(error))) if !error.is_retriable() => Some(trouble),
                Some(Err(_)) => None,
                None => Some(Lost::TimedOut.into()),
            };
            if self.habit != Habit::SequenceReset || !matches!(trouble, Some(Trouble::Refused(_))) {
                self.hang_up(&via);
            }
            trouble.map_or(Ok(()), Err)?;
        }
        Ok(())
    }

    /// Partitions share the connection to their leader.
    fn route_to(&mut self, partition: &TopicPartition) -> TopicPartition {
        let own = self.routes.entry(partition.clone()).or_insert_with(|| Route::new(&self.sim, partition));
        let leader = own.connected_to().or_else(|| self.sim.leader_of(partition));
        let shared = self.routes.iter().find(|(_, route)| leader.is_some() && route.connected_to() == leader);
        shared.map_or(partition, |(via, _)| via).clone()
    }

    /// No client goes back to an older connection to the same broker.
    fn hang_up(&mut self, via: &TopicPartition) {
        let broker = self.routes[via].connected_to();
        self.routes
            .values_mut()
            .filter(|route| route.connected_to() == broker)
            .for_each(|route| route.failed(None));
    }

    /// Sends the batches that have the leader of the first.
    async fn attempt(
        &mut self,
        via: &TopicPartition,
        unacknowledged: &mut Vec<Batch>,
    ) -> Result<(), Trouble> {
        let (sim, route) = (&self.sim, self.routes.get_mut(via).expect("it has been chosen"));
        route.staleness = self.lateness;
        let connection = route.connection().await;
        // By its name it is spared the refusal after an abort, which would make its own abort hang.
        let is_librdkafka = self.habit == Habit::InfersSuccess;
        if is_librdkafka {
            let greeting = ApiVersionsRequest::default().with_client_software_name(text("librdkafka"));
            connection.call(&greeting, 3, self.request_timeout).await?;
        }
        let (leader, mut sent) = (sim.leader_of(&unacknowledged[0].partition), unacknowledged.clone());
        sent.retain(|batch| sim.leader_of(&batch.partition) == leader);
        let requests = || sent.chunk_by(|a, b| a.round == b.round);
        for (at, batches) in requests().enumerate() {
            if at > 0 && !self.linger.is_zero() {
                sim.sleep(self.linger).await;
            }
            let request = request_of(&self.id, batches);
            connection.send(&request, self.version);
            sim.world()
                .tally
                .add("transactions: requests with several partitions", (batches.len() > 1).into());
            if sim.roll(|dice| dice.chance(self.lateness)) {
                sim.send_late(sim.connect(connection.broker), request, self.version);
            }
        }
        sim.world().give_cue(Cue::WriteSent);
        let (mut refusal, mut is_asked_again) = (Ok(()), false);
        for (at, batches) in requests().enumerate() {
            let answer = connection.receive::<ProduceRequest>(self.request_timeout).await?;
            for (batch, answer) in
                batches.iter().zip(answer.responses.iter().flat_map(|it| &it.partition_responses))
            {
                match outcome(answer.error_code)
                    .inspect_err(|it| debug!("record {} of {}: {it:?}", batch.number, batch.partition))
                {
                    Ok(()) => acknowledge(sim, batch, answer.base_offset, unacknowledged),
                    Err(_) if answer.error_message.as_ref().is_some_and(|it| it.contains(ASKED_AGAIN)) => {
                        assert!(!is_librdkafka, "librdkafka is asked to repeat a write after an abort");
                        is_asked_again = true
                    }
                    Err(Trouble::Refused(error)) if !error.is_retriable() => {
                        refusal = Err(Trouble::Refused(error))
                    }
                    retriable => refusal = refusal.and(retriable),
                }
            }
            let is_final = matches!(refusal, Err(Trouble::Refused(error)) if !error.is_retriable());
            if is_asked_again && !is_final {
                for _ in requests().skip(at + 1) {
                    connection.receive::<ProduceRequest>(self.request_timeout).await?;
                }
                sim.sleep(ms(10)).await;
                return Ok(());
            }
            if is_final || self.habit != Habit::InfersSuccess {
                refusal?;
            }
        }
        refusal.map(|()| route.worked())
    }
}

/// An earlier batch is left only by a client that reads on after a refusal. A tombstone stays, since it is known only by its offset.
fn acknowledge(sim: &Sim, batch: &Batch, offset: i64, unacknowledged: &mut Vec<Batch>) {
    let (Batch { partition, number, .. }, world) = (batch, &mut *sim.world());
    debug!("record {number} is at {offset} of {partition}");
    world.checks.transactions.place(*number, offset);
    unacknowledged.retain(|it| it.number != *number);
    let inferred = unacknowledged
        .extract_if(.., |it| it.partition == *partition && it.number < *number && !it.is_tombstone);
    world
        .tally
        .add("transactions: batches that count as stored since a later one is", inferred.count() as u64);
}

fn request_of(id: &TransactionalId, batches: &[Batch]) -> ProduceRequest {
    of(|it: &mut ProduceRequest| {
        (it.transactional_id, it.acks, it.timeout_ms) = (Some(id.clone()), -1, 30_000);
        for batches in batches.chunk_by(|a, b| a.partition.topic == b.partition.topic) {
            let topic = add(&mut it.topic_data);
            topic.name = batches[0].partition.topic_name();
            for batch in batches {
                let data = add(&mut topic.partition_data);
                (data.index, data.records) = (batch.partition.index, Some(batch.bytes.clone()));
            }
        }
    })
}
