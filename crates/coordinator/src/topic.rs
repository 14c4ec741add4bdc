//! An internal topic, and which of its partitions a name belongs to.

use shoal_base::{PartitionId, Threshold, threshold};
use shoal_metadata::{Admin, Image, NewPartitions};

/// For good: another number would part names from their records.
pub const PARTITIONS: u32 = 50;
/// The open segment is never compacted, so its size bounds what a new coordinator reads in vain.
const SEGMENT_BYTES: Threshold<u64> = threshold!("coordinator: bytes of a segment", 8 << 20, 1024);

/// What to ask of the controller when the topic is first needed.
pub fn creation(topic: &str) -> Admin {
    let config = [("cleanup.policy", "compact"), ("segment.bytes", &SEGMENT_BYTES.get().to_string())];
    Admin::CreateTopic {
        name: topic.to_owned(),
        partitions: NewPartitions::Placed { count: Some(PARTITIONS), copies: None },
        config: config.map(|(key, value)| (key.to_owned(), value.to_owned())).into(),
    }
}

/// `None` until the topic exists. It is the partition that Kafka would pick, which runbooks work out by hand.
pub fn home_of(image: &Image, topic: &str, name: &str) -> Option<PartitionId> {
    let hash = name.encode_utf16().fold(0i32, |hash, unit| hash.wrapping_mul(31).wrapping_add(unit.into()));
    let index = hash.checked_abs().unwrap_or(0) as u32 % PARTITIONS;
    Some(PartitionId { topic: image.topic_named(topic)?.id, index })
}
