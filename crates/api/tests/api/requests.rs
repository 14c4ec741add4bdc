//! The requests that many tests send.

use shoal_base::{Batch, NewBatch, Sequence};
use shoal_kafka_codec::messages::fetch_request::{FetchPartition, FetchTopic};
use shoal_kafka_codec::messages::produce_request::{PartitionProduceData, TopicProduceData};
use shoal_kafka_codec::messages::produce_response::PartitionProduceResponse;
use shoal_kafka_codec::messages::{FetchRequest, FetchResponse, ProduceRequest, TopicName};
use shoal_records::{BatchBuilder, Codec};

use crate::cluster::{Cluster, TOPIC, UUID};

pub fn topic() -> TopicName {
    TopicName(TOPIC.into())
}

/// One record for each time, without a key.
pub fn batch(times: &[i64], value_size: usize, codec: Codec, sequence: Option<Sequence>) -> NewBatch {
    let mut builder = BatchBuilder::default();
    times.iter().for_each(|&time| builder.push(time, None, Some(&vec![7; value_size])));
    builder.finish(codec, sequence)
}

pub fn small() -> NewBatch {
    batch(&[1], 100, Codec::None, None)
}

pub fn produce(batches: &[(i32, &[u8])]) -> ProduceRequest {
    let partitions = batches.iter().map(|&(index, batch)| {
        PartitionProduceData::default().with_index(index).with_records(Some(batch.to_vec().into()))
    });
    let topic = TopicProduceData::default().with_name(topic()).with_topic_id(UUID);
    ProduceRequest::default()
        .with_acks(-1)
        .with_topic_data(vec![topic.with_partition_data(partitions.collect())])
}

/// Of these partitions and offsets, outside any session, waiting up to 500 ms for one byte.
pub fn fetch(positions: &[(i32, i64)]) -> FetchRequest {
    let partitions = positions.iter().map(|&(index, offset)| {
        FetchPartition::default()
            .with_partition(index)
            .with_fetch_offset(offset)
            .with_partition_max_bytes(1 << 20)
    });
    let topic =
        FetchTopic::default().with_topic(topic()).with_topic_id(UUID).with_partitions(partitions.collect());
    FetchRequest::default().with_max_wait_ms(500).with_min_bytes(1).with_topics(vec![topic])
}

/// Each partition in a response: its index, its error, and where its batches start.
pub fn fetched(response: &FetchResponse) -> Vec<(i32, i16, Vec<i64>)> {
    let partitions = response.responses.iter().flat_map(|topic| &topic.partitions).map(|partition| {
        let (mut bytes, mut offsets) = (partition.records.clone().unwrap(), Vec::new());
        while !bytes.is_empty() {
            offsets.push(Batch::split_from(&mut bytes).unwrap().header().base_offset());
        }
        (partition.partition_index, partition.error_code, offsets)
    });
    partitions.collect()
}

impl Cluster {
    /// To the partition's leader.
    pub fn write(&mut self, index: i32, batch: &[u8]) -> PartitionProduceResponse {
        let leader = self.image.partition(crate::cluster::partition(index as u32)).unwrap().leader.unwrap();
        self.ask(leader.0 as usize, 13, &produce(&[(index, batch)]))
            .responses
            .remove(0)
            .partition_responses
            .remove(0)
    }
}
