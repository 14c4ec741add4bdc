//! KafkaJS is shown one broker that leads everything, and that passes its requests on.

use shoal_api::{Origin, Request};
use shoal_base::{NewBatch, Sequence};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::*;
use shoal_metadata::{Admin, Done, EntityName, Operation, QuotaEntity, Record, ResourceKind};
use shoal_records::Codec;

use crate::cluster::{Client, Cluster, TOPIC, frame_from, partition};
use crate::locked::{allowing, origin};
use crate::produce::outcomes;
use crate::requests::{batch, fetch, fetched, produce, topic};
use crate::samples::{add, of};
use crate::split_sends::WITHOUT_ID;

const TIMED_OUT: i16 = 7;

fn small() -> NewBatch {
    batch(&[1], 100, Codec::None, Some(WITHOUT_ID))
}

/// Brokers 0 and 1 each lead the partition of their number.
fn spread(mut cluster: Cluster) -> Cluster {
    cluster.elect(1, 1);
    cluster.wait(200);
    cluster
}

fn leaders(cluster: &mut Cluster, client: Client, version: i16) -> Vec<i32> {
    let request = of(|it: &mut MetadataRequest| add(it.topics.insert(Vec::new())).name = Some(topic()));
    cluster.call(client, version, &request).topics[0].partitions.iter().map(|it| it.leader_id.0).collect()
}

/// As KafkaJS would, to each of these partitions.
fn write(indexes: &[i32], batch: &NewBatch) -> ProduceRequest {
    let mut bytes = batch.to_vec();
    bytes[12..16].fill(0); // the leader's epoch
    produce(&Vec::from_iter(indexes.iter().map(|&index| (index, &*bytes)))).with_timeout_ms(5000)
}

fn answer(cluster: &mut Cluster, client: Client) -> Option<Vec<(i16, i64)>> {
    cluster.receive::<ProduceRequest>(client, 7).map(|it| outcomes(&it))
}

fn end(cluster: &Cluster, broker: usize, index: u32) -> i64 {
    cluster.brokers[broker].replicas.log(partition(index)).unwrap().end()
}

#[test]
fn every_broker_shows_kafkajs_the_same_one_leader_and_other_clients_the_true_ones() {
    let mut cluster = spread(Cluster::new(2));
    let client = cluster.connect(0);
    assert_eq!(leaders(&mut cluster, client, 6), [0, 1], "brokers of an earlier release pass nothing on");

    let mut cluster = cluster.upgraded();
    let mut shown_to = |host| {
        let shown = [0, 1, 2].map(|broker| {
            let client = cluster.connect_from(broker, origin(host, false));
            leaders(&mut cluster, client, 6)
        });
        assert!(shown.iter().flatten().all(|&it| it == shown[0][0]), "{shown:?}");
        shown[0][0]
    };
    let gateways = Vec::from_iter((0..32).map(&mut shown_to));
    assert!((0..3).all(|it| gateways.contains(&it)), "{gateways:?}");

    assert_eq!(leaders(&mut cluster, client, 7), [0, 1]);
    cluster.call(client, 0, &ApiVersionsRequest::default());
    assert_eq!(leaders(&mut cluster, client, 6), [0, 1], "it has greeted as kafka-go does");
}

#[test]
fn a_clients_gateway_stays_wherever_the_leaders_move() {
    let mut cluster = spread(Cluster::new(2).upgraded());
    let clients = Vec::from_iter((0..32).map(|host| cluster.connect_from(0, origin(host, false))));
    let shown = |cluster: &mut Cluster| Vec::from_iter(clients.iter().map(|&it| leaders(cluster, it, 6)));
    let before = shown(&mut cluster);
    for (index, leader) in [(0, 2), (1, 2), (1, 0)] {
        cluster.elect(index, leader);
        assert_eq!(shown(&mut cluster), before);
    }
}

#[test]
fn a_gateway_has_each_batch_stored_by_its_leader_and_in_order() {
    let mut cluster = spread(Cluster::new(2).upgraded());
    let client = cluster.connect(0);
    cluster.silent = true;
    (0..100).for_each(|_| cluster.send(client, 7, &write(&[1, 0, 9], &small())));
    cluster.silent = false;
    cluster.wait(100);
    let unknown = (ErrorCode::UnknownTopicOrPartition.code(), -1);
    for offset in 0..100 {
        assert_eq!(answer(&mut cluster, client).unwrap(), [(0, offset), (0, offset), unknown]);
    }

    let of_another_client = produce(&[(1, &small())]);
    let refused = outcomes(&cluster.ask(0, 7, &of_another_client));
    assert_eq!(refused, [(ErrorCode::NotLeaderOrFollower.code(), -1)]);
}

#[test]
fn a_write_with_the_bytes_of_an_old_kafka_python_is_not_passed_on() {
    let mut cluster = spread(Cluster::new(2).upgraded());
    for version in [6, 7] {
        let refused = outcomes(&cluster.ask(0, version, &write(&[1], &crate::requests::small())));
        assert_eq!(refused, [(ErrorCode::NotLeaderOrFollower.code(), -1)]);
    }
}

#[test]
fn a_client_that_is_taken_for_kafkajs_is_served_in_its_own_versions() {
    let mut cluster = spread(Cluster::new(2).upgraded());
    let client = cluster.connect(0);
    let gateway = leaders(&mut cluster, client, 6)[0];
    let (client, index) = (cluster.connect(gateway as usize), i32::from(gateway == 0));
    assert_eq!(outcomes(&cluster.call(client, 3, &produce(&[(index, &small())]))), [(0, 0)]);
    assert_eq!(fetched(&cluster.call(client, 4, &fetch(&[(index, 0)]))), [(index, 0, vec![0])]);
}

#[test]
fn writes_that_reach_a_deposed_leader_go_on_to_the_next_once_and_in_order() {
    let mut cluster = spread(Cluster::new(2).upgraded());
    let client = cluster.connect(0);
    cluster.call(client, 7, &write(&[0, 1], &small()));
    cluster.commit_at(&[1, 2], [cluster.election(1, 0)]);
    (0..3).for_each(|_| cluster.send(client, 7, &write(&[0, 1], &small())));
    cluster.wait(200);
    assert_eq!(answer(&mut cluster, client), None);

    cluster.show_image(0, &shoal_metadata::Delta::everything());
    cluster.wait(200);
    for offset in 1..4 {
        assert_eq!(answer(&mut cluster, client).unwrap(), [(0, offset); 2]);
    }
    assert_eq!([0, 1].map(|index| end(&cluster, 0, index)), [4, 4]);
}

#[test]
fn a_batch_in_doubt_is_repeated_only_if_it_has_a_sequence() {
    let numbered = Sequence { producer: 7, epoch: 0, first: 0, last: 0 };
    for (sequence, is_confirmed) in [(Some(WITHOUT_ID), false), (Some(numbered), true)] {
        let mut cluster = spread(Cluster::new(2).upgraded());
        let client = cluster.connect(0);
        cluster.call(client, 7, &write(&[1], &small()));
        cluster.silent = true;
        cluster.send(client, 7, &write(&[1], &batch(&[1], 10, Codec::None, sequence)));
        cluster.deliver_once();
        assert_eq!(end(&cluster, 1, 1), 2, "the leader has appended it");
        cluster.elect(1, 0);
        cluster.silent = false;
        cluster.wait(500);
        let (error, _) = answer(&mut cluster, client).unwrap()[0];
        assert_eq!(error == 0, is_confirmed, "{error}");
        assert!(end(&cluster, 0, 1) <= 1 + i64::from(is_confirmed));
    }
}

#[test]
fn a_write_that_no_leader_answers_fails_and_frees_its_gateway() {
    let mut cluster = spread(Cluster::new(2).upgraded());
    let client = cluster.connect(0);
    cluster.call(client, 7, &write(&[1], &small()));
    cluster.silent = true;
    cluster.send(client, 7, &write(&[1], &small()));
    cluster.wait(4900);
    assert_eq!(answer(&mut cluster, client).unwrap(), [(TIMED_OUT, -1)]);
    assert_eq!(cluster.brokers[0].api.deadline(), None);
}

#[test]
fn a_write_that_wants_no_answer_is_passed_on_after_its_client_has_gone() {
    for (acks, stored) in [(0, 1), (-1, 0)] {
        let mut cluster = spread(Cluster::new(2).upgraded());
        let client = cluster.connect(0);
        cluster.silent = true;
        cluster.send(client, 7, &write(&[1], &small()).with_acks(acks));
        cluster.hang_up(client);
        cluster.silent = false;
        cluster.wait(100);
        assert_eq!(end(&cluster, 1, 1), stored);
        assert_eq!(
            [0, 1].map(|it| cluster.brokers[it]
                .api
                .deadline()
                .filter(|&at| at < cluster.now.at + std::time::Duration::from_secs(9))),
            [None; 2]
        );
    }
}

#[test]
fn a_write_that_was_stuck_on_its_way_to_the_leader_is_stored_only_if_its_client_is_still_there() {
    for is_gone in [false, true] {
        let mut cluster = spread(Cluster::new(2).upgraded());
        let client = cluster.connect(0);
        cluster.call(client, 7, &write(&[1], &small()));
        cluster.silent = true;
        cluster.send(client, 7, &write(&[1], &small()));
        cluster.wait(300);
        is_gone.then(|| cluster.hang_up(client));
        cluster.wait(300);
        cluster.silent = false;
        cluster.wait(100);
        assert_eq!(end(&cluster, 1, 1), 2 - i64::from(is_gone));
    }
}

#[test]
fn a_write_waits_for_a_full_follower_beyond_its_gateways_usual_patience() {
    let mut cluster = spread(Cluster::new(2).upgraded());
    let client = cluster.connect(0);
    cluster.call(client, 7, &write(&[1], &small()));
    let owe = |cluster: &mut Cluster, owed| {
        let balance = shoal_partitions::Balance { owed, limit: 1 << 20, ..Default::default() };
        cluster.brokers[1].api.update_balances(|all| *all = vec![(shoal_base::BrokerId(0), balance)]);
    };
    owe(&mut cluster, 1 << 20);
    cluster.send(
        client,
        7,
        &write(&[1], &batch(&[1], 100_000, Codec::None, Some(WITHOUT_ID))).with_timeout_ms(30_000),
    );
    cluster.wait(10_000);
    assert_eq!((end(&cluster, 1, 1), answer(&mut cluster, client)), (1, None));
    let light = cluster.connect(0);
    assert_eq!(outcomes(&cluster.call(light, 7, &write(&[1], &small()))), [(0, 1)]);
    owe(&mut cluster, 0);
    cluster.wait(100);
    assert_eq!(answer(&mut cluster, client).unwrap(), [(0, 2)]);
}

#[test]
fn no_part_of_a_send_is_stored_while_another_that_was_stored_in_part_is_to_come_again() {
    let mut cluster = spread(Cluster::new(3).upgraded());
    let client = cluster.connect(0);
    leaders(&mut cluster, client, 6);
    let send = |cluster: &mut Cluster, indexes: &[i32], value: &[u8]| {
        let mut builder = shoal_records::BatchBuilder::default();
        builder.push(1, Some(b"k"), Some(value));
        let batch = builder.finish(Codec::None, Some(Sequence { producer: 7, epoch: 0, first: 0, last: 0 }));
        cluster.send(client, 7, &write(indexes, &batch).with_timeout_ms(30_000));
        cluster.wait(3200);
        Vec::from_iter(answer(cluster, client).unwrap().into_iter().map(|it| it.0 == 0))
    };
    let before = cluster.image.partition(partition(1)).unwrap().clone();
    let (epoch, version) = (before.epoch.next(), before.version + 1);
    let leaderless = shoal_metadata::Partition { leader: None, epoch, version, ..before };
    cluster.commit([Record::PartitionChanged(partition(1), leaderless)]);
    assert_eq!(send(&mut cluster, &[0, 1], b"first"), [true, false]);
    cluster.elect(1, 1);
    assert_eq!(send(&mut cluster, &[0, 2], b"second"), [false, false]);
    assert_eq!(send(&mut cluster, &[0, 1], b"first"), [true, true]);
    assert_eq!([end(&cluster, 0, 0), end(&cluster, 0, 2)], [1, 0]);
}

#[test]
fn the_leader_judges_by_the_rights_of_the_gateways_client() {
    let mut cluster = spread(Cluster::new(2).upgraded());
    // The gateway itself demands nothing.
    cluster.lock(1);
    let [may_write, may_read] = [Operation::Write, Operation::Read]
        .map(|it| Record::AclAdded(allowing("ann", it, ResourceKind::Topic, TOPIC)));
    cluster.commit([may_write, may_read]);
    cluster.wait(200);
    let denied = ErrorCode::TopicAuthorizationFailed.code();
    for (user, error) in [(Some("ann"), 0), (Some("bob"), denied), (None, denied)] {
        let client = cluster.connect_from(0, Origin { certificate: user.map(Into::into), ..origin(1, true) });
        assert_eq!(outcomes(&cluster.call(client, 7, &write(&[1], &small())))[0].0, error, "{user:?}");
        let batches = Vec::from_iter((error == 0).then_some(0));
        assert_eq!(fetched(&cluster.call(client, 11, &fetch(&[(1, 0)]))), [(1, error, batches)]);
    }
}

#[test]
fn a_write_is_charged_once_to_its_clients_quota_at_the_gateway() {
    let mut cluster = spread(Cluster::new(2).upgraded());
    let anyone = QuotaEntity { user: EntityName::Default, client_id: EntityName::Default };
    cluster.commit([Record::QuotasChanged(Box::new(anyone), [std::num::NonZero::new(1000), None])]);
    let large = write(&[1], &batch(&[1], 20_000, Codec::None, Some(WITHOUT_ID)));
    assert!(cluster.ask(0, 7, &large).throttle_time_ms > 5000);
    assert_eq!(cluster.ask(1, 7, &write(&[1], &small())).throttle_time_ms, 0);
}

#[test]
fn a_fetch_at_a_gateway_waits_for_the_first_record_at_any_leader() {
    let mut cluster = spread(Cluster::new(2).upgraded());
    cluster.wait(5000); // Polls are short after a move.
    let client = cluster.connect(0);
    for (index, positions, expected) in [
        (1, [(0, 0), (1, 0)], [(0, 0, vec![]), (1, 0, vec![0])]),
        (0, [(0, 0), (1, 1)], [(0, 0, vec![0]), (1, 0, vec![])]),
    ] {
        cluster.send(client, 11, &fetch(&positions).with_max_wait_ms(5000));
        cluster.wait(300);
        assert!(cluster.frame(client).is_none());
        cluster.write(index, &small());
        assert_eq!(fetched(&cluster.receive::<FetchRequest>(client, 11).unwrap()), expected);
    }
}

#[test]
fn a_gateway_looks_up_offsets_and_deletes_records_at_the_leaders() {
    let mut cluster = spread(Cluster::new(2).upgraded());
    (0..3).for_each(|_| _ = cluster.write(1, &small()));
    let client = cluster.connect(0);
    let latest = of(|it: &mut ListOffsetsRequest| {
        let asked = add(&mut it.topics);
        asked.name = topic();
        for index in [0, 1] {
            let asked = add(&mut asked.partitions);
            (asked.partition_index, asked.timestamp) = (index, -1);
        }
    });
    let found = cluster.call(client, 3, &latest).topics.remove(0).partitions;
    assert_eq!(Vec::from_iter(found.iter().map(|it| (it.error_code, it.offset))), [(0, 0), (0, 3)]);

    let deletion = of(|it: &mut DeleteRecordsRequest| {
        let asked = add(&mut it.topics);
        asked.name = topic();
        let asked = add(&mut asked.partitions);
        (asked.partition_index, asked.offset) = (1, 2);
    });
    cluster.send(client, 1, &deletion);
    cluster.wait(500);
    let (token, admin) = cluster.asked.pop_front().unwrap();
    assert!(matches!(admin.bare(), Admin::DeleteRecords { partition: id, .. } if *id == partition(1)));
    cluster.brokers[1].api.handle_admin_reply(token, Ok(Done::at(cluster.image.index)));
    cluster.wait(5000);
    let done =
        cluster.receive::<DeleteRecordsRequest>(client, 1).unwrap().topics.remove(0).partitions.remove(0);
    assert_eq!((done.error_code, done.low_watermark), (0, 2));
}

#[test]
fn kafkajs_is_probed_with_a_whole_frame_and_other_clients_with_a_byte() {
    for (client_id, bytes) in [("kafkajs", 0), ("other", 1)] {
        let mut cluster = Cluster::new(1);
        let client = cluster.connect(0);
        let deletion = of(|it: &mut DeleteTopicsRequest| it.topic_names.push(topic()));
        cluster.wait(2000);
        cluster.submit(client, Request::parse(frame_from(client_id, &deletion, 1)).unwrap());
        assert_eq!((cluster.first_bytes, cluster.whole_probes), (bytes, 1 - bytes), "{client_id}");
    }
}

#[test]
#[should_panic(expected = "a reset would leave it a torn answer")]
fn an_admin_of_kafkajs_with_its_own_id_is_probed_with_a_whole_frame() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    cluster.call(client, 2, &ApiVersionsRequest::default());
    leaders(&mut cluster, client, 6);
    cluster.wait(2000);
    cluster.send(client, 1, &of(|it: &mut DeleteTopicsRequest| it.topic_names.push(topic())));
    assert!(cluster.first_bytes == 0, "a reset would leave it a torn answer");
}
