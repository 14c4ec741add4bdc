//! A batch is a retry by its records, and not by its sequence alone.

use shoal_base::{NewBatch, Sequence};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::ApiVersionsRequest;
use shoal_metadata::{Record, TopicConfig};
use shoal_records::{BatchBuilder, Codec};
use shoal_storage::Limits;

use crate::cluster::{Client, Cluster, partition};
use crate::requests::{batch, produce, small};

/// Two records, of which only the second tells one batch from another.
fn pair(first: i32, value: &str, time: i64, codec: Codec) -> NewBatch {
    let mut builder = BatchBuilder::default();
    builder.push(time, None, Some(b"always the same"));
    builder.push(2 * time, None, Some(value.as_bytes()));
    builder.finish(codec, Some(Sequence { producer: 1, epoch: 0, first, last: first + 1 }))
}

fn write(cluster: &mut Cluster, broker: usize, batch: &NewBatch) -> Result<i64, i16> {
    let client = cluster.connect(broker);
    write_over(cluster, client, batch)
}

fn write_over(cluster: &mut Cluster, client: Client, batch: &NewBatch) -> Result<i64, i16> {
    let response = cluster.call(client, 9, &produce(&[(0, batch)]));
    let answer = &response.responses[0].partition_responses[0];
    if answer.error_code == 0 { Ok(answer.base_offset) } else { Err(answer.error_code) }
}

#[test]
fn other_records_are_stored_and_a_retry_is_not_however_it_is_dated_or_compressed() {
    for time in ["CreateTime", "LogAppendTime"] {
        let mut cluster = Cluster::new(1);
        cluster.configure("message.timestamp.type", time);
        let sent =
            [("a", 1, Codec::None), ("b", 1, Codec::None), ("a", 7, Codec::Gzip), ("b", 900, Codec::Zstd)];
        let offsets = sent.map(|(value, time, codec)| write(&mut cluster, 0, &pair(0, value, time, codec)));
        assert_eq!(offsets, [0, 2, 0, 2].map(Ok));
        assert_eq!(write(&mut cluster, 0, &pair(2, "c", 1, Codec::None)), Ok(4));
        let late = write(&mut cluster, 0, &pair(0, "d", 1, Codec::None));
        assert_eq!(late, Err(ErrorCode::RequestTimedOut.code()), "it would lie behind a later batch");
    }
}

/// Each header has a name and a value of one byte.
fn with_headers(headers: &[(u8, u8)]) -> NewBatch {
    let mut record = vec![2 * (7 + 4 * headers.len() as u8), 0, 0, 0, 1, 2, b'v', 2 * headers.len() as u8];
    record.extend(headers.iter().flat_map(|&(name, value)| [2, name, 2, value]));
    NewBatch::wrap(&record, 1, 1, Some(Sequence { producer: 1, epoch: 0, first: 0, last: 0 }))
}

#[test]
fn a_retry_may_repeat_its_headers_and_with_others_it_is_refused() {
    let mut cluster = Cluster::new(1);
    let sent: [&[_]; 5] = [&[(b't', 1)], &[(b't', 1), (b't', 2)], &[(b't', 2)], &[(b't', 1), (b'u', 1)], &[]];
    let refused = Err(ErrorCode::UnknownServerError.code());
    assert_eq!(
        sent.map(|it| write(&mut cluster, 0, &with_headers(it))),
        [Ok(0), Ok(0), refused, refused, refused]
    );
    assert_eq!(cluster.write(0, &small()).base_offset, 1);
}

#[test]
fn a_client_that_has_heard_that_refusal_may_go_on_with_yet_other_headers() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    let offsets = [1, 2, 2, 3].map(|id| {
        let response = cluster.call(client, 9, &produce(&[(0, &with_headers(&[(b't', id)]))]));
        response.responses[0].partition_responses[0].base_offset
    });
    assert_eq!(offsets, [0, -1, -1, 1]);
}

#[test]
fn a_new_leader_tells_them_apart_once_the_original_has_left_memory() {
    for (value, offset) in [("a", 0), ("b", 3002)] {
        let mut cluster = Cluster::with_limits(1, Limits::tiny);
        assert_eq!(write(&mut cluster, 0, &pair(0, "a", 1, Codec::None)), Ok(0));
        (0..3000).for_each(|_| _ = cluster.write(0, &small()));
        cluster.elect(0, 1);
        cluster.wait(200);
        assert_eq!(write(&mut cluster, 1, &pair(0, value, 5, Codec::None)), Ok(offset));
    }
}

#[test]
fn once_the_original_is_deleted_only_its_very_bytes_are_a_retry() {
    retry_after_the_deletion(&[], &[]);
}

#[test]
fn they_are_one_also_if_the_topic_has_since_got_a_codec_or_another_type_of_timestamps() {
    let brokers_time = [("message.timestamp.type", "LogAppendTime")];
    retry_after_the_deletion(&[], &[("compression.type", "zstd")]);
    retry_after_the_deletion(&[], &brokers_time);
    retry_after_the_deletion(&brokers_time, &[]);
    retry_after_the_deletion(&brokers_time, &[brokers_time[0], ("compression.type", "zstd")]);
}

/// A known bug: `journal/bugs/retry-across-a-change-of-form.md`.
#[test]
#[should_panic(expected = "only the retry is recognised")]
fn and_if_it_has_left_a_codec() {
    retry_after_the_deletion(&[("compression.type", "zstd")], &[]);
}

fn retry_after_the_deletion(before: &[(&str, &str)], after: &[(&str, &str)]) {
    let short_and = |others: &[(&str, &str)]| {
        let settings = [("retention.bytes", "4096"), ("segment.bytes", "4096")].iter().chain(others);
        let config = TopicConfig::parse(settings.map(|&(name, value)| (name.into(), value.into())).collect());
        [Record::TopicConfigured(partition(0).topic, Box::new(config.unwrap()))]
    };
    let mut cluster = Cluster::with_limits(1, Limits::tiny);
    cluster.commit(short_and(before));
    assert_eq!(write(&mut cluster, 0, &pair(0, "a", 1, Codec::None)), Ok(0));
    (0..1000).for_each(|_| _ = cluster.write(0, &small()));
    cluster.wait(60_000);
    assert!(cluster.brokers[0].replicas.leading(partition(0)).unwrap().log.start() >= 2);
    cluster.commit(short_and(after));
    let outcomes = ["a", "b"].map(|value| write(&mut cluster, 0, &pair(0, value, 1, Codec::None)));
    assert_eq!(outcomes, [Ok(0), Err(ErrorCode::UnknownServerError.code())], "only the retry is recognised");
}

/// KafkaJS can give a retry a new sequence, and then nothing tells it from a new send of an equal record.
/// See `journal/bugs/concurrent-kafkajs-stores-twice.md`.
#[test]
fn an_equal_batch_under_a_later_sequence_is_stored() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    let sent = [(0, "a"), (0, "b"), (2, "a")];
    assert_eq!(
        sent.map(|(first, value)| write_over(&mut cluster, client, &pair(first, value, 1, Codec::None))),
        [Ok(0), Ok(2), Ok(4)]
    );
}

#[test]
fn a_gap_in_a_later_epoch_of_an_older_sarama_is_final_at_once() {
    use ErrorCode::{OutOfOrderSequenceNumber, RequestTimedOut};
    for (software, epoch, error) in [
        ("sarama", 1, OutOfOrderSequenceNumber),
        ("sarama", 0, RequestTimedOut),
        ("librdkafka", 1, RequestTimedOut),
    ] {
        let mut cluster = Cluster::new(1);
        let client = cluster.connect(0);
        cluster.call(client, 3, &ApiVersionsRequest::default().with_client_software_name(software.into()));
        let ahead = batch(&[1], 5, Codec::None, Some(Sequence { producer: 1, epoch, first: 4, last: 4 }));
        let response = cluster.call(client, 7, &produce(&[(0, &ahead)]));
        assert_eq!(response.responses[0].partition_responses[0].error_code, error.code());
    }
}
