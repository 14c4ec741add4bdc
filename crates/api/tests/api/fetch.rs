use std::task::Poll;

use shoal_base::{Sequence, TopicId};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::fetch_request::ForgottenTopic;
use shoal_kafka_codec::messages::{ApiVersionsRequest, FetchRequest};
use shoal_metadata::{Delta, Record, TopicConfig};
use shoal_records::{BatchBuilder, Codec};
use shoal_replication::Read;
use shoal_storage::{Limits, Span};
use uuid::Uuid;

use crate::cluster::{Client, Cluster, TOPIC, UUID, partition};
use crate::requests::{batch, fetch, fetched, produce, small};

type Fetched = Vec<(i32, i16, Vec<i64>)>;

struct Consumer {
    client: Client,
    version: i16,
    session: i32,
    epoch: i32,
}

impl Consumer {
    /// With a session on the first `partitions`, each from its start.
    fn open(cluster: &mut Cluster, version: i16, partitions: i32) -> Self {
        let client = cluster.connect(0);
        let all = Vec::from_iter((0..partitions).map(|index| (index, 0)));
        let response = cluster.call(client, version, &fetch(&all).with_session_epoch(0).with_max_wait_ms(0));
        assert_eq!(fetched(&response).len(), all.len());
        Self { client, version, session: response.session_id, epoch: 0 }
    }

    fn send(&mut self, cluster: &mut Cluster, request: FetchRequest) {
        self.epoch += 1;
        cluster.send(
            self.client,
            self.version,
            &request.with_session_id(self.session).with_session_epoch(self.epoch),
        );
    }

    fn receive(&self, cluster: &mut Cluster) -> Option<Fetched> {
        cluster.receive::<FetchRequest>(self.client, self.version).as_ref().map(fetched)
    }
}

fn failed(error: ErrorCode) -> Option<Fetched> {
    Some(vec![(0, error.code(), vec![])])
}

#[test]
fn every_version_reads_and_names_every_partition() {
    let mut cluster = Cluster::new(2);
    (0..3).for_each(|_| _ = cluster.write(0, &small()));
    for version in 4..=18 {
        let response = cluster.ask(0, version, &fetch(&[(0, 1), (1, 0), (7, 0)]));
        let unknown = ErrorCode::UnknownTopicOrPartition.code();
        assert_eq!(fetched(&response), [(0, 0, vec![1, 2]), (1, 0, vec![]), (7, unknown, vec![])]);
        assert_eq!(response.responses[0].partitions[0].high_watermark, 3);
    }
}

#[test]
fn a_session_hears_only_of_partitions_with_news() {
    for version in [7, 12, 18] {
        let mut cluster = Cluster::new(50);
        let mut consumer = Consumer::open(&mut cluster, version, 50);
        consumer.send(&mut cluster, fetch(&[]));
        assert_eq!(consumer.receive(&mut cluster), None);
        cluster.write(31, &small());
        assert_eq!(consumer.receive(&mut cluster), Some(vec![(31, 0, vec![0])]));

        // A consumer that does not move on gets the same again.
        consumer.send(&mut cluster, fetch(&[]));
        assert_eq!(consumer.receive(&mut cluster), Some(vec![(31, 0, vec![0])]));

        consumer.send(&mut cluster, fetch(&[(31, 1)]));
        cluster.wait(490);
        assert_eq!(consumer.receive(&mut cluster), None);
        cluster.wait(10);
        assert_eq!(consumer.receive(&mut cluster), Some(vec![]));

        // News between two fetches is not lost.
        cluster.write(4, &small());
        consumer.send(&mut cluster, fetch(&[]));
        assert_eq!(consumer.receive(&mut cluster), Some(vec![(4, 0, vec![0])]));
    }
}

#[test]
fn a_forgotten_partition_says_no_more() {
    let mut cluster = Cluster::new(2);
    let mut consumer = Consumer::open(&mut cluster, 17, 2);
    cluster.write(1, &small());
    let forgotten = ForgottenTopic::default().with_topic_id(UUID).with_partitions(vec![1]);
    consumer.send(&mut cluster, fetch(&[]).with_forgotten_topics_data(vec![forgotten]));
    cluster.write(1, &small());
    cluster.wait(500);
    assert_eq!(consumer.receive(&mut cluster), Some(vec![]));
}

#[test]
fn a_session_serves_only_its_own_connection_and_next_epoch() {
    let mut cluster = Cluster::new(1);
    let consumer = Consumer::open(&mut cluster, 12, 1);
    let at = |epoch| fetch(&[]).with_session_id(consumer.session).with_session_epoch(epoch);
    assert_eq!(cluster.ask(0, 12, &at(1)).error_code, ErrorCode::FetchSessionIdNotFound.code());
    assert_eq!(
        cluster.call(consumer.client, 12, &at(2)).error_code,
        ErrorCode::InvalidFetchSessionEpoch.code()
    );
    assert_eq!(
        cluster.call(consumer.client, 13, &at(1)).error_code,
        ErrorCode::FetchSessionTopicIdError.code()
    );
}

#[test]
fn a_connection_that_goes_leaves_no_alarm_and_no_watcher() {
    let mut cluster = Cluster::new(1);
    let mut consumer = Consumer::open(&mut cluster, 17, 1);
    consumer.send(&mut cluster, fetch(&[]));
    assert!(cluster.brokers[0].deadline().is_some());
    cluster.hang_up(consumer.client);
    assert!(cluster.brokers[0].deadline().is_none());
    cluster.write(0, &small());
    assert_eq!(consumer.receive(&mut cluster), None);
}

#[test]
fn a_fetch_waits_for_its_minimum() {
    let mut cluster = Cluster::new(2);
    let mut consumer = Consumer::open(&mut cluster, 17, 2);
    consumer.send(&mut cluster, fetch(&[]).with_min_bytes(3 * small().len() as i32));
    for index in [0, 1, 0] {
        assert_eq!(consumer.receive(&mut cluster), None);
        cluster.write(index, &small());
    }
    assert_eq!(consumer.receive(&mut cluster), Some(vec![(0, 0, vec![0, 1]), (1, 0, vec![0])]));
}

#[test]
fn partitions_take_turns_when_the_response_has_room_for_less_than_a_batch() {
    let mut cluster = Cluster::new(3);
    let mut consumer = Consumer::open(&mut cluster, 17, 3);
    (0..6).for_each(|n| _ = cluster.write(n % 3, &small()));
    let mut moved = Vec::new();
    for turn in 0..6 {
        consumer.send(&mut cluster, fetch(&moved).with_max_bytes(1));
        let mut got = consumer.receive(&mut cluster).unwrap();
        got.retain(|(_, _, offsets)| !offsets.is_empty());
        assert_eq!(got, [(turn % 3, 0, vec![i64::from(turn / 3)])]);
        moved = vec![(turn % 3, i64::from(turn / 3) + 1)];
    }
}

#[test]
fn a_large_batch_is_not_copied() {
    let mut cluster = Cluster::new(1);
    cluster.write(0, &batch(&[1], 100_000, Codec::None, None));
    let client = cluster.connect(0);
    cluster.send(client, 17, &fetch(&[(0, 0)]));
    let read = cluster.brokers[0].replicas.read(Read::by_broker(partition(0), 0, 1));
    let Ok(Poll::Ready(Span { pieces: stored, .. })) = read else { panic!("{read:?}") };
    assert!(cluster.frame(client).unwrap().pieces().iter().any(|piece| piece.as_ptr() == stored[0].as_ptr()));
}

#[test]
fn old_records_come_from_disk_even_for_a_fetch_that_will_not_wait() {
    let mut cluster = Cluster::with_limits(1, Limits::tiny);
    (0..300).for_each(|_| _ = cluster.write(0, &small()));
    let mut read = Vec::new();
    while read.len() < 300 {
        let response = cluster.ask(0, 17, &fetch(&[(0, read.len() as i64)]).with_max_wait_ms(0));
        let [(0, 0, offsets)] = &fetched(&response)[..] else { panic!("{response:?}") };
        assert!(!offsets.is_empty());
        read.extend_from_slice(offsets);
    }
    assert_eq!(read, Vec::from_iter(0..300));
}

#[test]
fn old_records_come_from_disk_even_after_a_slow_renewal_of_the_lease() {
    let mut cluster = Cluster::with_limits(1, Limits::tiny);
    (0..3000).for_each(|_| _ = cluster.write(0, &small()));
    cluster.wait(3000);
    cluster.silent = true;
    let client = cluster.connect(0);
    cluster.send(client, 17, &fetch(&[(0, 0)]));
    cluster.wait(1800);
    assert!(cluster.frame(client).is_none());
    cluster.silent = false;
    cluster.wait(100);
    let response = cluster.receive::<FetchRequest>(client, 17).unwrap();
    assert!(matches!(&fetched(&response)[..], [(0, 0, offsets)] if offsets.first() == Some(&0)));
}

/// Partition 0 has left memory, and the others are new at each fetch. The consumer pauses for longer than a read is kept.
/// Returns how many of eight fetches brought records of each partition.
fn served_to_a_slow_consumer(order: &[i32], max_bytes: usize, in_session: bool) -> [usize; 3] {
    let mut cluster = Cluster::with_limits(3, Limits::tiny);
    (0..3000).for_each(|_| _ = cluster.write(0, &small()));
    let (client, mut session) = (cluster.connect(0), 0);
    let (mut offsets, mut served) = ([0; 3], [0; 3]);
    for epoch in 0..8 {
        cluster.wait(3000);
        (1..3).for_each(|index| _ = cluster.write(index, &small()));
        let positions = order.iter().map(|&index| (index, offsets.get(index as usize).copied().unwrap_or(0)));
        let mut request = fetch(&Vec::from_iter(positions)).with_max_bytes(max_bytes as i32);
        request.topics[0].partitions.iter_mut().for_each(|it| it.partition_max_bytes = 1024);
        let request =
            request.with_session_id(session).with_session_epoch(if in_session { epoch } else { -1 });
        cluster.send(client, 17, &request);
        cluster.wait(100);
        let response = cluster.receive::<FetchRequest>(client, 17).unwrap();
        session = response.session_id;
        for (index, _, batches) in fetched(&response) {
            if let Some(last) = batches.last() {
                offsets[index as usize] = last + 1;
                served[index as usize] += 1;
            }
        }
    }
    served
}

#[test]
fn a_slow_consumer_gets_old_records_beside_new_ones_and_errors() {
    for order in [[0, 1], [1, 0], [0, 7], [7, 0]] {
        for in_session in [false, true] {
            assert_eq!(served_to_a_slow_consumer(&order, 1 << 20, in_session)[0], 8, "{order:?}");
        }
    }
}

#[test]
fn old_records_get_their_turn_when_new_ones_would_fill_the_response() {
    assert_eq!(served_to_a_slow_consumer(&[0, 1, 2], 1, false), [8, 0, 0]);
    for order in [[0, 1, 2], [1, 0, 2], [1, 2, 0]] {
        for max_bytes in [1, small().len() + 1] {
            let served = served_to_a_slow_consumer(&order, max_bytes, true);
            assert!(served.iter().all(|&times| times >= 2), "{order:?}: {served:?}");
        }
    }
}

/// A compacted partition with values at offsets 0 and 2, whose last write, at 3, was a tombstone that has gone.
fn ending_in_an_emptied_batch() -> Cluster {
    compacted(|cluster| {
        for (key, value) in [(b"a", Some(&b"1"[..])), (b"b", Some(b"1")), (b"c", Some(b"1")), (b"b", None)] {
            write_keyed(cluster, key, value);
        }
    })
}

fn compacted(write: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::with_limits(1, Limits::tiny);
    let settings = [("cleanup.policy", "compact"), ("segment.ms", "5000"), ("delete.retention.ms", "1000")];
    let config =
        TopicConfig::parse(settings.map(|(name, value)| (name.into(), value.into())).into()).unwrap();
    cluster.commit([Record::TopicConfigured(TopicId(0), Box::new(config))]);
    write(&mut cluster);
    for _ in 0..6000 {
        cluster.now.unix_ms += 10;
        cluster.wait(10);
    }
    cluster
}

fn write_keyed(cluster: &mut Cluster, key: &[u8], value: Option<&[u8]>) {
    let mut builder = BatchBuilder::default();
    builder.push(1, Some(key), value);
    cluster.write(0, &builder.finish(Codec::None, None));
}

#[test]
fn an_emptied_batch_is_passed_over_when_records_follow() {
    let mut cluster = ending_in_an_emptied_batch();
    write_keyed(&mut cluster, b"d", Some(b"1"));
    assert_eq!(fetched(&cluster.ask(0, 17, &fetch(&[(0, 3)]))), [(0, 0, vec![4])]);
    let all = fetch(&[(0, 0)]).with_min_bytes(3 * 65);
    assert_eq!(fetched(&cluster.ask(0, 17, &all)), [(0, 0, vec![0, 2, 4])]);
}

#[test]
fn an_emptied_batch_at_the_end_does_not_cut_a_long_poll_short() {
    let mut cluster = ending_in_an_emptied_batch();
    let client = cluster.connect(0);
    cluster.send(client, 17, &fetch(&[(0, 3)]));
    cluster.wait(490);
    assert!(cluster.frame(client).is_none());
    cluster.wait(10);
    assert_eq!(fetched(&cluster.receive::<FetchRequest>(client, 17).unwrap()), [(0, 0, vec![3])]);
}

/// As KafkaJS does after an answer without records.
#[test]
fn a_client_that_asks_again_gets_past_more_emptied_batches_than_one_fetch_passes() {
    ask_again_among_emptied_batches(false);
}

/// As kafka-go does.
#[test]
fn a_client_that_connects_anew_each_time_gets_past_emptied_batches_too() {
    ask_again_among_emptied_batches(true);
}

fn ask_again_among_emptied_batches(connects_anew: bool) {
    let mut cluster = compacted(|cluster| {
        for producer in 0..20 {
            let mut builder = BatchBuilder::default();
            builder.push(1, Some(b"k"), Some(b"v"));
            cluster.write(
                0,
                &builder.finish(Codec::None, Some(Sequence { producer, epoch: 0, first: 0, last: 0 })),
            );
        }
    });
    let (client, mut request) = (cluster.connect(0), fetch(&[(0, 0)]));
    request.topics[0].partitions[0].partition_max_bytes = 100;
    let answers = [(); 20].map(|()| {
        let client = if connects_anew { cluster.connect(0) } else { client };
        fetched(&cluster.call(client, 11, &request)).remove(0).2
    });
    assert!(answers[0] < vec![19], "one fetch passes them all");
    assert_eq!(answers[19], [19]);
}

/// It would go back to offset 1.
#[test]
fn kafka_go_never_gets_only_an_emptied_batch_and_other_clients_still_reach_the_end() {
    let mut cluster = ending_in_an_emptied_batch();
    let like_sarama = |offset| fetch(&[(0, offset)]).with_max_wait_ms(0).with_max_bytes(100 << 20);
    let like_kafka_go = |offset| like_sarama(offset).with_max_bytes(1 << 20);
    assert_eq!(fetched(&cluster.ask(0, 10, &like_kafka_go(3))), [(0, 0, vec![])]);
    assert_eq!(fetched(&cluster.ask(0, 10, &like_sarama(3))), [(0, 0, vec![3])]);
    assert_eq!(fetched(&cluster.ask(0, 11, &like_kafka_go(3))), [(0, 0, vec![3])]);
    assert_eq!(fetched(&cluster.ask(0, 10, &like_kafka_go(3).with_session_epoch(0))), [(0, 0, vec![3])]);
    write_keyed(&mut cluster, b"d", Some(b"1"));
    assert_eq!(fetched(&cluster.ask(0, 10, &like_kafka_go(3))), [(0, 0, vec![4])]);
}

/// It would throw an IndexError.
#[test]
fn nor_does_an_old_kafka_python() {
    let (mut cluster, request) = (ending_in_an_emptied_batch(), fetch(&[(0, 3)]).with_max_wait_ms(0));
    assert_eq!(fetched(&cluster.ask(0, 4, &request)), [(0, 0, vec![])]);
    let named = cluster.connect(0);
    cluster.call(named, 3, &ApiVersionsRequest::default().with_client_software_name("sarama".into()));
    assert_eq!(fetched(&cluster.call(named, 4, &request)), [(0, 0, vec![3])]);
    write_keyed(&mut cluster, b"d", Some(b"1"));
    assert_eq!(fetched(&cluster.ask(0, 4, &request)), [(0, 0, vec![4])]);
}

#[test]
fn records_that_the_follower_lacks_are_neither_shown_nor_out_of_range() {
    let mut cluster = Cluster::new(1);
    cluster.silent = true;
    let producer = cluster.connect(0);
    cluster.send(producer, 9, &produce(&[(0, &small())]));
    for offset in [0, 1] {
        let consumer = cluster.connect(0);
        cluster.send(consumer, 17, &fetch(&[(0, offset)]).with_max_wait_ms(0));
        // For so long the leader tries to confirm its end.
        cluster.wait(500);
        let response = cluster.receive::<FetchRequest>(consumer, 17).unwrap();
        assert_eq!(fetched(&response), [(0, 0, vec![])]);
        assert_eq!(response.responses[0].partitions[0].high_watermark, -1);
    }
}

#[test]
fn an_offset_past_the_end_is_out_of_range_once_the_follower_confirms_the_leader() {
    let mut cluster = Cluster::new(1);
    let mut consumer = Consumer::open(&mut cluster, 17, 1);
    cluster.silent = true;
    consumer.send(&mut cluster, fetch(&[(0, 5)]).with_max_wait_ms(0));
    assert_eq!(consumer.receive(&mut cluster), None);
    cluster.silent = false;
    cluster.settle();
    assert_eq!(consumer.receive(&mut cluster), failed(ErrorCode::OffsetOutOfRange));
}

#[test]
fn a_stale_leader_never_makes_a_consumer_reset() {
    let mut cluster = Cluster::new(1);
    let mut consumer = Consumer::open(&mut cluster, 17, 1);
    cluster.silent = true;
    cluster.commit_at(&[1], [cluster.election(0, 1)]);
    consumer.send(&mut cluster, fetch(&[(0, 5)]));
    cluster.silent = false;
    cluster.settle();
    assert_eq!(consumer.receive(&mut cluster), failed(ErrorCode::NotLeaderOrFollower));
}

#[test]
fn a_deposed_leader_fails_waiting_fetches_at_once_and_names_its_successor() {
    let mut cluster = Cluster::new(1);
    let mut consumer = Consumer::open(&mut cluster, 16, 1);
    consumer.send(&mut cluster, fetch(&[]));
    cluster.elect(0, 1);
    let response = cluster.receive::<FetchRequest>(consumer.client, 16).unwrap();
    assert_eq!(Some(fetched(&response)), failed(ErrorCode::NotLeaderOrFollower));
    let hint = &response.responses[0].partitions[0].current_leader;
    assert_eq!(
        (hint.leader_id.0, hint.leader_epoch, response.node_endpoints[0].host.as_str()),
        (1, 1, "host1")
    );
}

#[test]
fn an_old_epoch_is_fenced_and_a_new_one_is_waited_for() {
    let mut cluster = Cluster::new(1);
    cluster.write(0, &small());
    let in_epoch = |epoch| {
        let mut request = fetch(&[(0, 0)]);
        request.topics[0].partitions[0].current_leader_epoch = epoch;
        request
    };
    cluster.commit_at(&[0], [cluster.election(0, 1)]);
    let early = cluster.connect(1);
    cluster.send(early, 17, &in_epoch(1));
    assert!(cluster.frame(early).is_none());
    cluster.show_image(1, &Delta::everything());
    cluster.wait(200);
    assert_eq!(fetched(&cluster.receive::<FetchRequest>(early, 17).unwrap()), [(0, 0, vec![0])]);
    assert_eq!(Some(fetched(&cluster.ask(1, 17, &in_epoch(0)))), failed(ErrorCode::FencedLeaderEpoch));
}

#[test]
fn a_follower_fences_an_old_epoch_and_an_unknown_one_is_not_waited_for_long() {
    let mut cluster = Cluster::new(1);
    cluster.elect(0, 1);
    let errors =
        [ErrorCode::FencedLeaderEpoch, ErrorCode::NotLeaderOrFollower, ErrorCode::UnknownLeaderEpoch];
    for (epoch, error) in (0..).zip(errors) {
        let (client, mut request) = (cluster.connect(0), fetch(&[(0, 0)]).with_max_wait_ms(5000));
        request.topics[0].partitions[0].current_leader_epoch = epoch;
        cluster.send(client, 17, &request);
        cluster.wait(100);
        assert_eq!(cluster.receive::<FetchRequest>(client, 17).as_ref().map(fetched), failed(error));
    }
}

#[test]
fn a_leader_that_is_not_confirmed_tells_no_end_to_a_consumer_that_is_beyond_it() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    cluster.silent = true;
    cluster.send(client, 17, &fetch(&[(0, 5)]).with_max_wait_ms(0));
    cluster.wait(1000);
    let response = cluster.receive::<FetchRequest>(client, 17).unwrap();
    let answer = &response.responses[0].partitions[0];
    assert_eq!((answer.error_code, answer.high_watermark), (0, -1));
}

#[test]
fn a_topic_made_again_is_found_by_name_but_not_by_its_old_id() {
    let mut cluster = Cluster::new(1);
    let mut consumers = [12, 13].map(|version| Consumer::open(&mut cluster, version, 1));
    consumers.iter_mut().for_each(|consumer| consumer.send(&mut cluster, fetch(&[])));
    cluster.commit([Record::TopicDeleted(TopicId(0))]);
    assert_eq!(consumers[0].receive(&mut cluster), failed(ErrorCode::UnknownTopicOrPartition));
    assert_eq!(consumers[1].receive(&mut cluster), failed(ErrorCode::UnknownTopicId));

    cluster.create(TOPIC, Uuid::from_u128(78), 1);
    consumers.iter_mut().for_each(|consumer| consumer.send(&mut cluster, fetch(&[])));
    cluster.ask(0, 12, &produce(&[(0, &small())]));
    assert_eq!(consumers[0].receive(&mut cluster), Some(vec![(0, 0, vec![0])]));
    assert_eq!(consumers[1].receive(&mut cluster), failed(ErrorCode::UnknownTopicId));
}

#[test]
fn a_write_goes_in_behind_a_fetch_that_its_client_gave_up() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    cluster.send(client, 12, &fetch(&[(0, 0)]).with_min_bytes(1).with_max_wait_ms(i32::MAX));
    cluster.give_up(client);
    cluster.send(client, 9, &produce(&[(0, &small())]).with_acks(0));
    assert!([(); 2].map(|()| cluster.frame(client).unwrap()).iter().all(|frame| frame.is_empty()));
    assert_eq!(cluster.brokers[0].replicas.leading(partition(0)).unwrap().high_watermark, 1);
}

#[test]
fn a_leader_that_hears_nobody_tells_an_idle_session_of_no_end_and_no_start() {
    let mut cluster = Cluster::new(3);
    let client = cluster.connect(0);
    let mut request = fetch(&[(0, 0), (1, 0), (2, 0)]).with_session_epoch(0);
    let mut poll = |cluster: &mut Cluster| {
        cluster.send(client, 12, &request);
        cluster.wait(1100);
        let response = cluster.receive::<FetchRequest>(client, 12).unwrap();
        (request.session_id, request.session_epoch) = (response.session_id, request.session_epoch + 1);
        request.topics.clear();
        let partitions = response.responses.iter().flat_map(|it| &it.partitions);
        Vec::from_iter(partitions.map(|it| (it.error_code, it.log_start_offset, it.high_watermark)))
    };
    assert_eq!(poll(&mut cluster), [(0, 0, 0); 3]);
    assert_eq!(poll(&mut cluster), []);
    cluster.silent = true;
    assert_eq!(poll(&mut cluster), [(0, -1, -1); 3], "it says that nothing has changed");
    cluster.silent = false;
    assert_eq!(poll(&mut cluster), [(0, 0, 0); 3]);
}

#[test]
#[should_panic(expected = "it tells a start that it cannot confirm")]
fn nor_a_full_fetch_of_a_start() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    cluster.silent = true;
    cluster.send(client, 12, &fetch(&[(0, 0)]));
    cluster.wait(1100);
    let told = cluster.receive::<FetchRequest>(client, 12).unwrap().responses.remove(0).partitions.remove(0);
    assert!(told.log_start_offset == -1, "it tells a start that it cannot confirm");
}
