//! Writes records in rounds: a few batches for each partition, all in flight together on one connection to each leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use shoal_base::{Batch, LeaderEpoch, Sequence};
use shoal_client::{Client, Error, Target, Topic, check};
use shoal_records::{BatchBuilder, Codec, Records};
use tokio::task::JoinSet;

/// With one more line of ordinary length, this stays under a topic's default limit.
const FULL_BATCH: usize = 900 << 10;
/// A broker recognises the retries of so many batches.
const IN_FLIGHT: usize = 5;
const SMALLEST_ROUND: usize = 256 << 10;
const LARGEST_ROUND: usize = 4 << 20;
/// Rounds grow only while they are this quick, so that neither a slow link nor a quota makes one time out.
const QUICK: Duration = Duration::from_millis(500);
const ALL_IN_SYNC: i16 = -1;

#[derive(Default)]
pub struct Round {
    batches: BTreeMap<i32, Vec<BatchBuilder>>,
    records: usize,
    bytes: usize,
    most_batches: usize,
}

impl Round {
    pub fn push(
        &mut self,
        partition: i32,
        unix_ms: i64,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        headers: &[(&str, &[u8])],
    ) {
        let batches = self.batches.entry(partition).or_default();
        if batches.last().is_none_or(|last| last.size() >= FULL_BATCH) {
            batches.push(BatchBuilder::default());
            self.most_batches = self.most_batches.max(batches.len());
        }
        let batch = batches.last_mut().expect("one was just made if need be");
        let before = batch.size();
        batch.push_with_headers(unix_ms, key, value, headers);
        (self.records, self.bytes) = (self.records + 1, self.bytes + batch.size() - before);
    }

    pub fn records(&self) -> usize {
        self.records
    }

    pub fn has_room(&self, most_bytes: usize) -> bool {
        self.bytes < most_bytes && self.most_batches < IN_FLIGHT
    }
}

pub struct Writer {
    client: Client,
    topic: Arc<Topic>,
    /// Of each partition's next batch.
    sequences: Vec<Sequence>,
    round_bytes: usize,
}

impl Writer {
    pub fn new(client: Client, topic: Arc<Topic>, first: Sequence) -> Self {
        Self { sequences: vec![first; topic.partitions()], client, topic, round_bytes: SMALLEST_ROUND }
    }

    pub fn round_bytes(&self) -> usize {
        self.round_bytes
    }

    pub async fn write(&mut self, round: Round) -> Result<(), Error> {
        let began = Instant::now();
        let mut by_leader = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (at, builders) in round.batches {
            let batches = builders.into_iter().map(|it| finish(it, &mut self.sequences[at as usize]));
            by_leader.entry(self.topic.leader(at)).or_default().insert(at, batches.collect());
        }
        let write = |batches| write_together(self.client.clone(), self.topic.clone(), batches);
        let outcomes = JoinSet::from_iter(by_leader.into_values().map(write)).join_all().await;
        self.round_bytes = if began.elapsed() < QUICK {
            self.round_bytes.max(4 * round.bytes).min(LARGEST_ROUND)
        } else {
            SMALLEST_ROUND
        };
        outcomes.into_iter().collect()
    }
}

/// Also moves the sequence past the batch.
fn finish(builder: BatchBuilder, sequence: &mut Sequence) -> Batch {
    let batch = builder.finish(Codec::None, Some(*sequence)).place(0, LeaderEpoch(-1));
    sequence.first = sequence.first.wrapping_add(batch.header().record_count()) & i32::MAX;
    batch
}

/// Whatever one attempt does not get acknowledged is retried by itself, at its own leader.
async fn write_together(
    client: Client,
    topic: Arc<Topic>,
    partitions: BTreeMap<i32, Vec<Batch>>,
) -> Result<(), Error> {
    // A broker takes any sequence from a producer that it does not know, so a first batch must not be overtaken.
    let is_known = |batches: &[Batch]| batches[0].header().sequence().is_some_and(|it| it.first > 0);
    let requests = Vec::from_iter((0..IN_FLIGHT).map_while(|index| {
        let ready = partitions.iter().filter(|(_, batches)| index == 0 || is_known(batches));
        let batches =
            Vec::from_iter(ready.filter_map(|(&at, batches)| Some((at, batches.get(index)?.clone()))));
        (!batches.is_empty()).then(|| request(&client, &topic, &batches))
    }));
    let mut acknowledged = BTreeMap::from_iter(partitions.keys().map(|&at| (at, 0)));
    let leader = Target::Leader(&topic.name, *partitions.keys().next().expect("a leader has a partition"));
    let count = |index, response: ProduceResponse| {
        for it in response.responses.iter().flat_map(|topic| &topic.partition_responses) {
            acknowledged
                .entry(it.index)
                .and_modify(|count| *count += usize::from(*count == index && it.error_code == 0));
        }
    };
    _ = client.pipeline(leader, &requests, count).await;
    let retry = |(at, mut batches): (_, Vec<_>)| {
        write_in_turn(client.clone(), topic.clone(), at, batches.split_off(acknowledged[&at]))
    };
    JoinSet::from_iter(partitions.into_iter().map(retry)).join_all().await.into_iter().collect()
}

/// Each as it is, or in smaller batches if the topic refuses it as too large.
async fn write_in_turn(client: Client, topic: Arc<Topic>, at: i32, batches: Vec<Batch>) -> Result<(), Error> {
    let outcome = |response: ProduceResponse| {
        let mut partitions = response.responses.iter().flat_map(|topic| &topic.partition_responses);
        partitions.try_for_each(|it| check(it.error_code, it.error_message.as_deref()))
    };
    let (mut last_to_first, mut refused_size) = (Vec::from_iter(batches.into_iter().rev()), usize::MAX);
    while let Some(batch) = last_to_first.pop() {
        let may_split = batch.header().record_count() > 1;
        if batch.len() < refused_size || !may_split {
            let request = request(&client, &topic, &[(at, batch.clone())]);
            match client.call(Target::Leader(&topic.name, at), &request, outcome).await {
                Ok(()) => continue,
                Err(error) if may_split && error.code() == Some(ResponseError::MessageTooLarge) => {
                    refused_size = batch.len()
                }
                Err(error) => return Err(error),
            }
        }
        last_to_first.extend(halves(&batch).into_iter().rev());
    }
    Ok(())
}

fn halves(batch: &Batch) -> [Batch; 2] {
    const OURS: &str = "we have built the batch";
    let (mut halves, mut records) = (<[BatchBuilder; 2]>::default(), Records::of(batch).expect(OURS));
    while let Some(record) = records.next_record().expect(OURS) {
        let half = usize::from(record.offset >= batch.header().end_offset() / 2);
        let headers =
            record.headers().map(|(name, value)| (str::from_utf8(name).expect(OURS), value.expect(OURS)));
        halves[half].push_with_headers(record.timestamp, record.key, record.value, &Vec::from_iter(headers));
    }
    let mut sequence = batch.header().sequence().expect(OURS);
    halves.map(|half| finish(half, &mut sequence))
}

fn request(client: &Client, topic: &Topic, batches: &[(i32, Batch)]) -> ProduceRequest {
    let part = |(at, batch): &(i32, Batch)| {
        PartitionProduceData::default().with_index(*at).with_records(Some(batch.bytes().clone()))
    };
    let data = TopicProduceData::default().with_name(topic.name.clone()).with_topic_id(topic.id);
    ProduceRequest::default()
        .with_acks(ALL_IN_SYNC)
        .with_timeout_ms(client.config().request_timeout.as_millis() as i32)
        .with_topic_data(vec![data.with_partition_data(batches.iter().map(part).collect())])
}
