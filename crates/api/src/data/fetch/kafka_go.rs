//! kafka-go (segmentio) goes back to offset 1 when an answer holds nothing but a batch without records, and then delivers
//! the partition again. Other clients need that batch to reach the end of a compacted partition, so it is kept only from
//! fetches that look like kafka-go's. Whoever sends those stays before the gap until a record follows it, and misses none.

use shoal_kafka_codec::messages::FetchRequest;

use super::CLOSING_EPOCH;

/// Its newest version, without a session, for one partition, with one limit in both places. Sarama, which may use that
/// version too, has two limits. A client id would not do, since programs choose their own.
pub(super) fn has_sent(request: &FetchRequest, version: i16) -> bool {
    let [topic] = &request.topics[..] else { return false };
    let [partition] = &topic.partitions[..] else { return false };
    version == 10
        && request.session_epoch == CLOSING_EPOCH
        && partition.partition_max_bytes == request.max_bytes
}
