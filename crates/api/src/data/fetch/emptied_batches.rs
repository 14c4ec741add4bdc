//! The clients that must never get an answer which holds nothing but a batch without records.
//!
//! Compaction leaves such a batch at the end of a log, which Kafka never compacts. kafka-go (segmentio) then goes back to offset 1,
//! and kafka-python 2.0.2 throws. Other clients need that batch to reach the end, so it is kept only from fetches that look like
//! those two's. Whoever sends them stays before the gap until a record follows it, and misses none.

use shoal_kafka_codec::messages::FetchRequest;

use super::CLOSING_EPOCH;

/// The newest version of Fetch that kafka-python 2.0.2 has.
const OF_OLD_KAFKA_PYTHON: i16 = 4;

pub(super) fn would_upset(request: &FetchRequest, version: i16, has_named_software: bool) -> bool {
    version == OF_OLD_KAFKA_PYTHON && !has_named_software || is_of_kafka_go(request, version)
}

/// Its newest version, without a session, for one partition, with one limit in both places. Sarama, which may use that
/// version too, has two limits. A client id would not do, since programs choose their own.
fn is_of_kafka_go(request: &FetchRequest, version: i16) -> bool {
    let [topic] = &request.topics[..] else { return false };
    let [partition] = &topic.partitions[..] else { return false };
    version == 10
        && request.session_epoch == CLOSING_EPOCH
        && partition.partition_max_bytes == request.max_bytes
}
