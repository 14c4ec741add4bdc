//! Idempotent batches whose producer ids and sequences the caller chooses, in great numbers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::ProduceRequest;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use shoal_base::{LeaderEpoch, Sequence};
use shoal_client::{Client, Target, Topic};
use shoal_records::{BatchBuilder, Codec};

const BATCHES_A_REQUEST: usize = 4000;

/// A batch of one record, dated now.
pub fn idempotent_batch(producer: i64, sequence: i32) -> Bytes {
    let mut batch = BatchBuilder::default();
    batch.push(UNIX_EPOCH.elapsed().unwrap().as_millis() as i64, None, Some(b"x"));
    let sequence = Sequence { producer, epoch: 0, first: sequence, last: sequence };
    batch.finish(Codec::None, Some(sequence)).place(0, LeaderEpoch(-1)).bytes().clone()
}

/// Has each of these producers write the batch with this sequence to every partition of the topic.
pub async fn flood(client: &Client, topic: &str, producers: Range<i64>, sequence: i32) {
    let partitions = client.topic(topic).await.unwrap().partitions();
    let step = BATCHES_A_REQUEST.div_ceil(partitions);
    for first in producers.clone().step_by(step) {
        let ids = first..producers.end.min(first + step as i64);
        let batches: Vec<_> = ids.map(|id| idempotent_batch(id, sequence)).collect();
        let mut unwritten: Vec<_> = (0..partitions as i32).collect();
        while !unwritten.is_empty() {
            unwritten = offer(client, &client.topic(topic).await.unwrap(), &unwritten, &batches).await;
            if !unwritten.is_empty() {
                tokio::time::sleep(client.config().retry_backoff).await;
                _ = client.metadata(Some(&[topic.to_owned()])).await;
            }
        }
    }
}

/// Returns the partitions that are to be offered the batches again.
async fn offer(client: &Client, topic: &Topic, partitions: &[i32], batches: &[Bytes]) -> Vec<i32> {
    let mut by_leader = BTreeMap::<_, Vec<_>>::new();
    partitions.iter().for_each(|&index| by_leader.entry(topic.leader(index)).or_default().push(index));
    let mut again = by_leader.remove(&None).unwrap_or_default();
    for (leader, led) in by_leader {
        let entry = |index, batch: &Bytes| {
            PartitionProduceData::default().with_index(index).with_records(Some(batch.clone()))
        };
        let entries = led.iter().flat_map(|&index| batches.iter().map(move |batch| entry(index, batch)));
        let data = TopicProduceData::default().with_topic_id(topic.id).with_partition_data(entries.collect());
        let request = ProduceRequest::default().with_acks(-1).with_topic_data(vec![data]);
        let Ok(answer) = client.call_once(Target::Broker(leader.unwrap()), &request).await else {
            again.extend(led);
            continue;
        };
        for entry in &answer.responses[0].partition_responses {
            if ResponseError::try_from_code(entry.error_code).is_some_and(|error| error.is_retriable()) {
                again.push(entry.index);
            }
        }
    }
    again.sort_unstable();
    again.dedup();
    again
}
