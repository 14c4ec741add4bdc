//! What well-behaved clients ask, as the bytes that they send.

use bytes::{Bytes, BytesMut};
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Encodable, Request, StrBytes};
use shoal_base::{LeaderEpoch, Sequence};
use shoal_records::{BatchBuilder, Codec};

/// The first is kept whole, and the second compacted.
pub const TOPICS: [&str; 2] = ["a", "b"];
/// The last in which topics go by name.
pub const BY_NAME: i16 = 12;
pub const WRITTEN_AT: i64 = 1_800_000_000_000;

/// A default message with some fields changed.
macro_rules! with {
    ($kind:ty $(, $field:ident: $value:expr)* $(,)?) => {{
        let mut message = <$kind>::default();
        $(message.$field = $value;)*
        message
    }};
}
pub(crate) use with;

/// `None` if that version cannot say it.
pub fn encode_as<R: Request>(request: &R, version: i16) -> Option<Bytes> {
    let header = RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
    let mut bytes = BytesMut::new();
    header.encode(&mut bytes, R::header_version(version)).ok()?;
    request.encode(&mut bytes, version).ok()?;
    Some(bytes.freeze())
}

pub fn encode<R: Request>(request: &R, version: i16) -> Bytes {
    encode_as(request, version).expect("the request suits the version")
}

pub fn name(topic: &'static str) -> TopicName {
    TopicName(topic.into())
}

pub fn create(topic: &'static str, partitions: i32, copies: i16) -> CreateTopicsRequest {
    let policy = if topic == TOPICS[1] { "compact" } else { "delete" };
    let policy = CreatableTopicConfig::default()
        .with_name("cleanup.policy".into())
        .with_value(Some(StrBytes::from(policy)));
    let topic = CreatableTopic::default().with_name(name(topic)).with_configs(vec![policy]);
    let topic = topic.with_num_partitions(partitions).with_replication_factor(copies);
    CreateTopicsRequest::default().with_topics(vec![topic]).with_timeout_ms(1000)
}

/// One record for partition 0, whose value begins with its place in its producer's sequence.
pub fn produce(topic: &'static str, number: i32, codec: Codec) -> ProduceRequest {
    let mut batch = BatchBuilder::default();
    batch.push(WRITTEN_AT + i64::from(number), Some(&[number as u8 % 3]), Some(&[number as u8; 100]));
    let batch = batch.finish(codec, Some(Sequence { producer: 7, epoch: 0, first: number, last: number }));
    let records = batch.place(0, LeaderEpoch(-1)).bytes().clone();
    let partition = PartitionProduceData::default().with_records(Some(records));
    let topic = TopicProduceData::default().with_name(name(topic)).with_partition_data(vec![partition]);
    ProduceRequest::default().with_acks(-1).with_timeout_ms(1000).with_topic_data(vec![topic])
}

pub fn fetch(topic: &'static str, offset: i64) -> FetchRequest {
    let partition = FetchPartition::default().with_fetch_offset(offset).with_partition_max_bytes(1000);
    let topic = FetchTopic::default().with_topic(name(topic)).with_partitions(vec![partition]);
    FetchRequest::default().with_max_wait_ms(100).with_min_bytes(1).with_topics(vec![topic])
}

pub fn find_time(topic: &'static str, timestamp: i64) -> ListOffsetsRequest {
    let partition = ListOffsetsPartition::default().with_timestamp(timestamp);
    let topic = ListOffsetsTopic::default().with_name(name(topic)).with_partitions(vec![partition]);
    ListOffsetsRequest::default().with_replica_id(BrokerId(-1)).with_topics(vec![topic])
}
