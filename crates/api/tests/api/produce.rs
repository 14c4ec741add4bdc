use shoal_base::{NewBatch, Sequence};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::{
    ApiVersionsRequest, InitProducerIdRequest, ProduceRequest, ProduceResponse,
};
use shoal_metadata::{Mirror, Operation, Record, Registration, ResourceKind, Settings};
use shoal_records::Codec;

use crate::cluster::{Client, Cluster, TOPIC, partition, registration};
use crate::locked::allowing;
use crate::requests::{batch, produce, small};

pub fn outcomes(response: &ProduceResponse) -> Vec<(i16, i64)> {
    let partitions = response.responses.iter().flat_map(|topic| &topic.partition_responses);
    partitions.map(|partition| (partition.error_code, partition.base_offset)).collect()
}

#[test]
fn every_version_writes_and_each_partition_has_its_own_outcome() {
    let mut cluster = Cluster::new(2);
    for (offset, version) in (0..).zip(3..=13) {
        let response = cluster.ask(0, version, &produce(&[(0, &small()), (9, &small()), (1, &small())]));
        assert_eq!(
            outcomes(&response),
            [(0, offset), (ErrorCode::UnknownTopicOrPartition.code(), -1), (0, offset)]
        );
    }
}

#[test]
fn no_acks_setting_is_answered_before_the_follower_has_the_write() {
    for acks in [0, 1, -1] {
        let mut cluster = Cluster::new(1);
        let client = cluster.connect(0);
        cluster.silent = true;
        cluster.send(client, 9, &produce(&[(0, &small())]).with_acks(acks));
        assert!(cluster.frame(client).is_none());
        cluster.silent = false;
        cluster.settle();
        assert_eq!(cluster.frame(client).unwrap().is_empty(), acks == 0);
    }
}

#[test]
fn a_quick_refusal_waits_behind_an_earlier_write() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    cluster.silent = true;
    cluster.send(client, 9, &produce(&[(0, &small())]));
    cluster.send(client, 9, &produce(&[(0, &small())]).with_acks(2));
    assert!(cluster.frame(client).is_none());
    cluster.silent = false;
    cluster.settle();
    for expected in [(0, 0), (ErrorCode::InvalidRequiredAcks.code(), -1)] {
        assert_eq!(outcomes(&cluster.receive::<ProduceRequest>(client, 9).unwrap()), [expected]);
    }
}

#[test]
fn a_deposed_leader_fails_waiting_writes_and_names_its_successor() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    cluster.silent = true;
    cluster.send(client, 10, &produce(&[(0, &small())]));
    cluster.elect(0, 1);
    let response = cluster.receive::<ProduceRequest>(client, 10).unwrap();
    assert_eq!(outcomes(&response), [(ErrorCode::NotLeaderOrFollower.code(), -1)]);
    let hint = &response.responses[0].partition_responses[0].current_leader;
    assert_eq!((hint.leader_id.0, hint.leader_epoch), (1, 1));
    let [endpoint] = &response.node_endpoints[..] else { panic!("one endpoint") };
    assert_eq!((endpoint.node_id.0, endpoint.host.as_str(), endpoint.port), (1, "host1", 9092));
}

#[test]
fn a_failed_write_with_no_acks_closes_the_connection() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(2);
    cluster.send(client, 9, &produce(&[(0, &small())]).with_acks(0));
    assert_eq!(cluster.closed, [client.id]);
}

#[test]
fn a_repeated_batch_gets_its_first_offset_and_a_gap_is_refused() {
    let mut cluster = Cluster::new(1);
    let producer =
        cluster.ask(0, 4, &InitProducerIdRequest::default().with_transactional_id(None)).producer_id.0;
    let mut write = |first| {
        let sequence = Sequence { producer, epoch: 0, first, last: first };
        let response = cluster.write(0, &batch(&[1], 5, Codec::None, Some(sequence)));
        (response.error_code, response.base_offset)
    };
    let gap = (ErrorCode::RequestTimedOut.code(), -1);
    assert_eq!([0, 1, 0, 3, 2].map(&mut write), [(0, 0), (0, 1), (0, 0), gap, (0, 2)]);
}

#[test]
fn a_gap_can_be_retried_until_it_has_lasted() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    assert_eq!(write_numbered(&mut cluster, client, 0), (0, 0));
    let sequence = Sequence { producer: 1, epoch: 0, first: 2, last: 2 };
    let request = produce(&[(0, &batch(&[1], 5, Codec::None, Some(sequence)))]);
    let write_after = |milliseconds| {
        cluster.wait(milliseconds);
        outcomes(&cluster.call(client, 9, &request))[0].0
    };
    let (again, never) = (ErrorCode::RequestTimedOut.code(), ErrorCode::OutOfOrderSequenceNumber.code());
    assert_eq!(
        [0, 2500, 2500, 2500, 2500, 4000].map(write_after),
        [again, again, again, again, never, again]
    );
}

/// The outcome of the record of this number, on a connection that lasts.
fn write_numbered(cluster: &mut Cluster, client: Client, number: i32) -> (i16, i64) {
    let sequence = Sequence { producer: 1, epoch: 0, first: number, last: number };
    outcomes(&cluster.call(client, 9, &produce(&[(0, &batch(&[1], 5, Codec::None, Some(sequence)))])))[0]
}

#[test]
fn gaps_that_are_filled_do_not_add_up_to_one_that_has_lasted() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    for number in (0..30).step_by(2) {
        let codes = [number + 1, number, number + 1].map(|it| write_numbered(&mut cluster, client, it).0);
        assert_eq!(codes, [ErrorCode::RequestTimedOut.code(), 0, 0]);
        cluster.wait(1000);
    }
}

#[test]
fn a_producer_that_has_outlived_its_topic_goes_on_in_the_next_from_its_earliest_batch() {
    for back_off_ms in [0, 1000, 60_000] {
        let mut cluster = Cluster::new(1);
        let client = cluster.connect(0);
        assert_eq!([0, 1].map(|number| write_numbered(&mut cluster, client, number)), [(0, 0), (0, 1)]);
        cluster.commit([Record::TopicDeleted(partition(0).topic)]);
        assert_eq!(write_numbered(&mut cluster, client, 2).0, ErrorCode::UnknownTopicOrPartition.code());
        cluster.create(TOPIC, uuid::Uuid::from_u128(78), 1);
        let gap = (ErrorCode::RequestTimedOut.code(), -1);
        assert_eq!(write_numbered(&mut cluster, client, 3), gap);
        cluster.wait(back_off_ms);
        assert_eq!([2, 3].map(|number| write_numbered(&mut cluster, client, number)), [gap, gap]);
        cluster.wait(back_off_ms);
        let outcomes = [3, 2, 3, 5].map(|number| write_numbered(&mut cluster, client, number));
        assert_eq!(outcomes, [gap, (0, 0), (0, 1), gap]);
        assert_ne!(write_numbered(&mut cluster, client, 1).0, 0, "nothing is stored behind a later batch");
    }
}

#[test]
fn java_is_told_of_a_gap_at_once_after_a_batch_was_refused_for_good() {
    use ErrorCode::{MessageTooLarge, OutOfOrderSequenceNumber, RequestTimedOut};
    for (software, told) in [("apache-kafka-java", OutOfOrderSequenceNumber), ("librdkafka", RequestTimedOut)]
    {
        let mut cluster = Cluster::new(1);
        let client = cluster.connect(0);
        cluster.call(client, 3, &ApiVersionsRequest::default().with_client_software_name(software.into()));
        let codes =
            [(0, 0, 5), (0, 2, 5), (0, 1, 2 << 20), (1, 1, 5), (2, 0, 5)].map(|(epoch, first, bytes)| {
                let batch = batch(
                    &[1 + i64::from(epoch)],
                    bytes,
                    Codec::None,
                    Some(Sequence { producer: 1, epoch, first, last: first }),
                );
                outcomes(&cluster.call(client, 9, &produce(&[(0, &batch)])))[0].0
            });
        assert_eq!(codes, [0, RequestTimedOut.code(), MessageTooLarge.code(), told.code(), 0]);
    }
}

#[test]
fn a_producer_goes_on_after_its_first_batch_was_refused_for_good() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    let large =
        batch(&[1], 2 << 20, Codec::None, Some(Sequence { producer: 1, epoch: 0, first: 0, last: 0 }));
    assert_eq!(
        outcomes(&cluster.call(client, 9, &produce(&[(0, &large)])))[0].0,
        ErrorCode::MessageTooLarge.code()
    );
    let gap = (ErrorCode::RequestTimedOut.code(), -1);
    assert_eq!(
        [1, 2, 1, 2].map(|number| write_numbered(&mut cluster, client, number)),
        [gap, gap, (0, 0), (0, 1)]
    );
}

#[test]
fn producer_ids_never_repeat() {
    let mut cluster = Cluster::new(1);
    let request = InitProducerIdRequest::default().with_transactional_id(None);
    let ids = [0, 0, 1].map(|broker| cluster.ask(broker, 0, &request).producer_id.0);
    let run = ids[0] >> 32;
    assert!(run > 1 << 18, "earlier releases have used the lower ones");
    assert_eq!(ids, [run << 32 | 1, run << 32 | 2, (run + 1) << 32 | 1]);

    // A process whose id another has taken must not count under its successor's ordinal.
    let successor = Registration { incarnation: shoal_base::Incarnation(99), ..registration(2) };
    cluster.commit([Record::BrokerRegistered(Box::new(successor))]);
    assert_eq!(cluster.ask(2, 5, &request).producer_id.0, -1);
}

#[test]
fn bad_batches_are_refused_and_nothing_is_stored() {
    let mut cluster = Cluster::new(1);
    let mut flipped = small().to_vec();
    flipped[70] ^= 1;
    let bomb = batch(&[1; 70], 1 << 20, Codec::Zstd, None);
    for (bytes, error) in [
        (flipped, ErrorCode::CorruptMessage),
        (Vec::new(), ErrorCode::InvalidRecord),
        (small().repeat(2), ErrorCode::InvalidRecord),
        (bomb.to_vec(), ErrorCode::MessageTooLarge),
        (batch(&[1], 1 << 20, Codec::None, None).to_vec(), ErrorCode::MessageTooLarge),
    ] {
        assert_eq!(cluster.write(0, &bytes).error_code, error.code());
    }
    let too_old_for_zstd = cluster.ask(0, 6, &produce(&[(0, &batch(&[1], 5, Codec::Zstd, None))]));
    assert_eq!(outcomes(&too_old_for_zstd), [(ErrorCode::UnsupportedCompressionType.code(), -1)]);
    cluster.configure("cleanup.policy", "compact");
    assert_eq!(cluster.write(0, &small()).error_code, ErrorCode::InvalidRecord.code());
    assert_eq!(cluster.brokers[0].replicas.leading(partition(0)).unwrap().log.end(), 0);
}

/// Franz-go fills a request to 100 MiB before it compresses it.
#[test]
fn very_compressible_batches_are_taken_or_left_for_a_retry_and_never_refused_for_good() {
    let mut cluster = Cluster::new(1);
    let batch = batch(&[1], 1_000_000, Codec::Zstd, None);
    let mut codes = |count| {
        let answer = cluster.ask(0, 9, &produce(&vec![(0, &batch[..]); count]));
        let mut codes = Vec::from_iter(outcomes(&answer).into_iter().map(|(code, _)| code));
        codes.dedup();
        codes
    };
    assert_eq!(codes(105), [0]);
    assert_eq!(codes(150), [0, ErrorCode::RequestTimedOut.code()]);
}

#[test]
fn the_brokers_time_is_told_only_where_it_is_used() {
    let mut cluster = Cluster::new(1);
    assert_eq!(cluster.write(0, &small()).log_append_time_ms, -1);
    cluster.configure("message.timestamp.type", "LogAppendTime");
    assert_eq!(cluster.write(0, &small()).log_append_time_ms, cluster.now.unix_ms);
}

#[test]
fn every_timestamp_of_a_batch_must_lie_within_the_topics_limits() {
    const HOUR: i64 = 3_600_000;
    let mut cluster = Cluster::new(1);
    let now = cluster.now.unix_ms;
    let is_taken = |cluster: &mut Cluster, times: &[i64]| {
        let code = cluster.write(0, &batch(times, 5, Codec::None, None)).error_code;
        assert!([0, ErrorCode::InvalidTimestamp.code()].contains(&code));
        code == 0
    };
    assert!(is_taken(&mut cluster, &[0, now + HOUR]));
    assert!(!is_taken(&mut cluster, &[now, now + HOUR + 1, now]));

    cluster.configure("message.timestamp.before.max.ms", "1000");
    assert!(is_taken(&mut cluster, &[now - 1000, -1]), "-1 is no timestamp");
    assert!(!is_taken(&mut cluster, &[now, now - 1001, now]));

    cluster.configure("message.timestamp.type", "LogAppendTime");
    assert!(is_taken(&mut cluster, &[now + 2 * HOUR]));
}

/// Once its producer was evicted, such a batch would have newcomers refused until that time.
#[test]
fn a_base_timestamp_beyond_the_limit_is_refused_although_no_record_has_it() {
    let mut cluster = Cluster::new(1);
    let limit = cluster.now.unix_ms + 3_600_000;
    let a_millisecond_before_the_base = [12, 0, 1, 0, 1, 1, 0];
    for (base, code) in [(limit, 0), (limit + 1, ErrorCode::InvalidTimestamp.code())] {
        let batch = NewBatch::wrap(&a_millisecond_before_the_base, 1, base, None);
        assert_eq!(cluster.write(0, &batch).error_code, code);
    }
}

/// `journal/bugs/new-epoch-stores-twice.md`. The same bytes may be a second record, which must not be dropped, or a retry.
#[test]
fn a_new_epoch_that_begins_with_a_record_of_the_last_is_refused_and_an_equal_one_of_another_time_is_stored() {
    for timestamps in ["CreateTime", "LogAppendTime"] {
        let mut cluster = Cluster::new(1);
        cluster.configure("message.timestamp.type", timestamps);
        let mut write = |epoch, first: i32, times: &[i64]| {
            let sequence = Sequence { producer: 1, epoch, first, last: first + times.len() as i32 - 1 };
            let answer = cluster.write(0, &batch(times, 5, Codec::None, Some(sequence)));
            (answer.error_code, answer.base_offset)
        };
        let refused = (ErrorCode::UnknownServerError.code(), -1);
        assert_eq!([write(0, 0, &[1]), write(0, 1, &[2])], [(0, 0), (0, 1)]);
        assert_eq!([write(1, 0, &[1]), write(2, 0, &[2, 3]), write(3, 0, &[4])], [refused, refused, (0, 2)]);
        assert_eq!(write(3, 1, &[5, 6, 7]), (0, 3));
        assert_eq!(write(99, 0, &[6, 7]), refused, "its first record has timed out");
    }
}

#[test]
fn a_busy_producers_new_epoch_waits_for_no_comparisons() {
    let mut cluster = Cluster::new(40);
    for (epoch, time) in [(0, 1), (1, 1), (2, 2)] {
        for index in 0..40 {
            let sequence = Sequence { producer: 1, epoch, first: 0, last: 0 };
            assert_eq!(
                cluster
                    .write(index, &batch(&[time], 900_000 + epoch as usize, Codec::None, Some(sequence)))
                    .error_code,
                0
            );
        }
    }
}

#[test]
fn a_producer_that_the_log_does_not_know_begins_midway_once_it_has_long_sent_nothing_earlier() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    let second = batch(&[1], 5, Codec::None, Some(Sequence { producer: 1, epoch: 0, first: 1, last: 1 }));
    let errors = Vec::from_iter((0..12).map(|_| {
        cluster.wait(1000);
        outcomes(&cluster.call(client, 9, &produce(&[(0, &second)])))[0].0
    }));
    assert_eq!((&errors[..11], errors[11]), (&[ErrorCode::RequestTimedOut.code(); 11][..], 0));
}

pub fn write_one(cluster: &mut Cluster, client: Client, producer: i64, epoch: i16, timestamp: i64) -> i16 {
    let batch = batch(&[timestamp], 5, Codec::None, Some(Sequence { producer, epoch, first: 0, last: 0 }));
    outcomes(&cluster.call(client, 9, &produce(&[(0, &batch)])))[0].0
}

#[test]
fn no_user_can_fence_the_producer_of_another() {
    let mut cluster = Cluster::locked(1);
    let [(ann, id), (mallory, _)] = ["ann", "mallory"].map(|user| {
        cluster.commit([Record::AclAdded(allowing(user, Operation::Write, ResourceKind::Topic, TOPIC))]);
        let (client, request) = (cluster.connect_as(user), InitProducerIdRequest::default());
        (client, cluster.call(client, 4, &request.with_transactional_id(None)).producer_id.0)
    });
    assert_eq!(write_one(&mut cluster, mallory, id, 9, 1), ErrorCode::ClusterAuthorizationFailed.code());
    assert_eq!(write_one(&mut cluster, ann, id, 0, 1), 0);
    assert_eq!(write_one(&mut cluster, ann, 1 << 32 | 7, 0, 1), 0, "an earlier version gave it out");
}

#[test]
fn a_retry_with_a_new_date_is_refused_after_an_eviction_and_only_its_hearer_may_use_its_sequence_again() {
    const EVICTED: i16 = ErrorCode::UnknownServerError.code();
    let mut cluster = Cluster::new(1);
    let settings = Settings::parse([("producer.state.max.bytes".into(), "4096".into())].into()).unwrap();
    cluster.commit([Record::SettingsChanged(Box::new(settings))]);
    let [first, second, third] = [0; 3].map(|broker| cluster.connect(broker));
    (0..200).for_each(|producer| assert_eq!(write_one(&mut cluster, first, producer, 5, 1), 0));
    assert_eq!(write_one(&mut cluster, second, 7, 0, 2), EVICTED);
    assert_eq!(write_one(&mut cluster, third, 7, 0, 3), EVICTED);
    assert_eq!(write_one(&mut cluster, third, 7, 0, 4), EVICTED, "it has the record that was refused");
    let mut write_another = |value_size, timestamp| {
        let sequence = Sequence { producer: 7, epoch: 0, first: 0, last: 0 };
        let batch = batch(&[timestamp], value_size, Codec::None, Some(sequence));
        outcomes(&cluster.call(third, 9, &produce(&[(0, &batch)])))[0].0
    };
    assert_eq!(write_another(6, 1), EVICTED, "it has the date of the first");
    assert_eq!(write_another(7, 4), 0);
    assert_eq!(
        [0, 1].map(|epoch| write_one(&mut cluster, second, 8, epoch, 5)),
        [EVICTED, 0],
        "it bumps its epoch"
    );
}

/// The client gives up on an answer, and keeps its connection. It never learns of the first refusal.
#[test]
fn a_retry_with_a_new_date_is_stored_once_although_its_refusal_was_not_read() {
    let mut cluster = Cluster::new(1);
    let settings = Settings::parse([("producer.state.max.bytes".into(), "4096".into())].into()).unwrap();
    cluster.commit([Record::SettingsChanged(Box::new(settings))]);
    let [first, second] = [0; 2].map(|broker| cluster.connect(broker));
    (0..200).for_each(|producer| assert_eq!(write_one(&mut cluster, first, producer, 0, 1), 0));
    let retry = batch(&[2], 5, Codec::None, Some(Sequence { producer: 7, epoch: 0, first: 0, last: 0 }));
    for _ in 0..2 {
        cluster.send(second, 9, &produce(&[(0, &retry)]));
        cluster.wait(1000);
    }
    let mut next_outcome = || outcomes(&cluster.receive::<ProduceRequest>(second, 9).unwrap())[0];
    assert_eq!(next_outcome(), (ErrorCode::UnknownServerError.code(), -1));
    assert_ne!(next_outcome(), (0, 200), "a retry that was sent twice on one connection is stored again");
}

/// The client takes the success of a batch for that of all before it.
#[test]
fn a_forgotten_producer_goes_on_only_from_its_earliest_batch() {
    const RETRY: i16 = ErrorCode::RequestTimedOut.code();
    let mut cluster = Cluster::new(1);
    let settings = Settings::parse([("producer.state.max.bytes".into(), "4096".into())].into()).unwrap();
    cluster.commit([Record::SettingsChanged(Box::new(settings))]);
    let client = cluster.connect(0);
    (0..200).for_each(|producer| assert_eq!(write_one(&mut cluster, client, producer, 0, 1), 0));
    let write = |first| {
        let batch = batch(&[9], 5, Codec::None, Some(Sequence { producer: 7, epoch: 0, first, last: first }));
        outcomes(&cluster.call(client, 9, &produce(&[(0, &batch)])))[0].0
    };
    assert_eq!([2, 1, 2, 1, 2].map(write), [RETRY, RETRY, RETRY, 0, 0]);
}

/// `journal/bugs/restore-ends-a-quiet-idempotent-producer.md`
#[test]
fn a_producer_that_has_got_past_its_backup_goes_on_in_the_restored_topic_from_its_earliest_batch() {
    let mut cluster = Cluster::new(1).upgraded();
    let client = cluster.connect(0);
    assert_eq!([0, 1].map(|number| write_numbered(&mut cluster, client, number)), [(0, 0), (0, 1)]);
    let mut renewed = cluster.image.partition(partition(0)).unwrap().clone();
    (renewed.epoch, renewed.version) = (renewed.epoch.next(), renewed.version + 1);
    let mirror =
        Mirror { source: "cluster/topic@1-backup".into(), first_epoch: renewed.epoch, is_promoted: true };
    cluster.commit([
        Record::TopicMirrored(partition(0).topic, mirror.into()),
        Record::PartitionChanged(partition(0), renewed),
    ]);
    let gap = (ErrorCode::RequestTimedOut.code(), -1);
    assert_eq!([5, 6].map(|number| write_numbered(&mut cluster, client, number)), [gap, gap]);
    cluster.wait(1000);
    assert_eq!([6, 5, 6].map(|number| write_numbered(&mut cluster, client, number)), [gap, (0, 2), (0, 3)]);
    assert_eq!(
        [8, 8].map(|number| write_numbered(&mut cluster, client, number)),
        [gap, gap],
        "a later gap is one"
    );
}
