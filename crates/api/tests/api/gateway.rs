//! KafkaJS is shown one broker that leads everything, and that passes its requests on.

use shoal_api::{Origin, Request};
use shoal_base::{NewBatch, Sequence};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::*;
use shoal_metadata::{
    Admin, BrokerHealth, BrokerState, Done, EntityName, Operation, QuotaEntity, Record, ResourceKind,
};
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

/// Only brokers that share a partition hear each other here.
fn linked(mut cluster: Cluster) -> Cluster {
    let (id, uuid) = (cluster.image.next_topic_id(), uuid::Uuid::from_u128(6));
    let partitions =
        [[2, 0, 1], [1, 2, 0]].map(|it| shoal_metadata::Partition::new(it.map(shoal_base::BrokerId)));
    cluster.commit([
        Record::TopicCreated { id, uuid, name: "other".into() },
        Record::PartitionsAdded(id, partitions.into()),
    ]);
    cluster.wait(200);
    cluster
}

fn metadata() -> MetadataRequest {
    of(|it: &mut MetadataRequest| add(it.topics.insert(Vec::new())).name = Some(topic()))
}

fn leaders(cluster: &mut Cluster, client: Client, version: i16) -> Vec<i32> {
    cluster.call(client, version, &metadata()).topics[0].partitions.iter().map(|it| it.leader_id.0).collect()
}

/// A connection whose first request had the client id of this number. Each broker sees it at another address.
fn connect_as(cluster: &mut Cluster, broker: usize, number: u8) -> Client {
    let client = cluster.connect_from(broker, origin(broker as _, false));
    cluster.send_as(client, (format!("c{number}").leak(), 1), 0, &ListGroupsRequest::default());
    cluster.frame(client).unwrap();
    client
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
    let mut shown_to = |number| {
        let shown = [0, 1, 2].map(|broker| {
            let client = connect_as(&mut cluster, broker, number);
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
    let clients = Vec::from_iter((0..32).map(|number| connect_as(&mut cluster, 0, number)));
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
    let mut cluster = linked(spread(Cluster::new(2).upgraded()));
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
fn a_tunnel_opens_on_a_network_whose_round_trip_takes_a_second() {
    let mut cluster = spread(Cluster::new(2).upgraded());
    let round_trip = shoal_base::RoundTrip::steady(std::time::Duration::from_secs(1));
    cluster.brokers[0].api.handle_round_trip(round_trip);
    let client = cluster.connect(0);
    cluster.silent = true;
    cluster.send(client, 7, &write(&[1], &small()));
    // The opening, its answer, and the write.
    for _ in 0..3 {
        cluster.wait(500);
        cluster.deliver_once();
    }
    assert_eq!(end(&cluster, 1, 1), 1);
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

/// Whether a deletion of topics is probed with a whole frame.
fn is_probed_as_kafkajs(cluster: &mut Cluster, client: Client) -> bool {
    cluster.wait(2000);
    (cluster.first_bytes, cluster.whole_probes) = (0, 0);
    cluster.send(client, 1, &of(|it: &mut DeleteTopicsRequest| it.topic_names.push(topic())));
    assert_eq!(cluster.first_bytes + cluster.whole_probes, 1);
    cluster.whole_probes == 1
}

#[test]
fn an_admin_of_kafkajs_with_its_own_id_is_probed_with_a_whole_frame() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    cluster.call(client, 2, &ApiVersionsRequest::default());
    leaders(&mut cluster, client, 6);
    assert!(is_probed_as_kafkajs(&mut cluster, client), "a reset would leave it a torn answer");
}

#[test]
fn so_it_is_at_every_broker_but_not_java_which_greets_each() {
    let mut cluster = Cluster::new(1).upgraded();
    let seed = cluster.connect(0);
    cluster.call(seed, 2, &ApiVersionsRequest::default());
    leaders(&mut cluster, seed, 6);
    let (same, another) = (cluster.connect(1), cluster.connect_from(1, origin(9, false)));
    assert_eq!([same, another].map(|it| is_probed_as_kafkajs(&mut cluster, it)), [true, false]);

    let java = cluster.connect(1);
    cluster.send_as(java, ("", 2), 2, &ApiVersionsRequest::default());
    cluster.frame(java).unwrap();
    leaders(&mut cluster, java, 6);
    assert!(!is_probed_as_kafkajs(&mut cluster, java));
}

#[test]
#[should_panic(expected = "a reset would leave it a torn answer")]
fn so_it_is_at_a_broker_that_sees_another_address() {
    let mut cluster = Cluster::new(1).upgraded();
    let seed = cluster.connect(0);
    cluster.call(seed, 2, &ApiVersionsRequest::default());
    leaders(&mut cluster, seed, 6);
    let translated = cluster.connect_from(1, origin(9, false));
    assert!(is_probed_as_kafkajs(&mut cluster, translated), "a reset would leave it a torn answer");
}

/// A connection to broker 0 of a client whose gateway is broker 2, with its number.
fn client_of_broker_2(cluster: &mut Cluster) -> (Client, u8) {
    let of_number = |number| {
        let client = connect_as(cluster, 0, number);
        (leaders(cluster, client, 6)[0] == 2).then_some((client, number))
    };
    (0..32).find_map(of_number).unwrap()
}

/// Puts broker 2 in a state. Gives the client's gateway then, and whether that answer was held back for over a second.
fn gateway_after(cluster: &mut Cluster, client: Client, state: Option<BrokerState>) -> (usize, bool) {
    let (id, health) =
        (shoal_base::BrokerId(2), cluster.image.broker(shoal_base::BrokerId(2)).unwrap().health.clone());
    let changed = |broker_state| Record::HealthChanged(id, Box::new(BrokerHealth { broker_state, ..health }));
    cluster.commit(state.map(changed));
    cluster.wait(100);
    cluster.send(client, 6, &metadata());
    cluster.wait(1100);
    let early = cluster.receive::<MetadataRequest>(client, 6);
    cluster.wait(500);
    let is_held = early.is_none();
    let answer = early.or_else(|| cluster.receive::<MetadataRequest>(client, 6)).unwrap();
    (answer.topics[0].partitions[0].leader_id.0 as usize, is_held)
}

#[test]
fn the_answer_that_takes_a_client_from_a_gateway_that_serves_waits_for_its_calls_to_connect() {
    let mut cluster = Cluster::new(1).upgraded();
    let (client, number) = client_of_broker_2(&mut cluster);
    let (stand_in, is_held) = gateway_after(&mut cluster, client, Some(BrokerState::Fenced));
    assert!(stand_in != 2 && !is_held, "a failover waits");
    assert_eq!(gateway_after(&mut cluster, client, Some(BrokerState::Serving)), (2, true));
    assert_eq!(gateway_after(&mut cluster, client, None), (2, false));
    let [other, first] = [(); 2].map(|()| connect_as(&mut cluster, 1, number));
    cluster.call(first, 2, &ApiVersionsRequest::default());
    assert_eq!([other, first].map(|it| gateway_after(&mut cluster, it, None)), [(2, true), (2, false)]);
}

#[test]
fn a_consumer_is_hung_up_on_once_at_its_new_gateway_if_the_old_one_still_serves() {
    let mut cluster = linked(Cluster::new(2).upgraded());
    cluster.write(0, &small());
    let (seed, number) = client_of_broker_2(&mut cluster);
    let is_served = |cluster: &mut Cluster, client: Client| {
        // KafkaJS shuffles its partitions.
        let first = (client.id.0 % 2) as i32;
        cluster.send(client, 11, &fetch(&[(first, 0), (1 - first, 0)]));
        cluster.wait(400);
        let is_served = cluster.frame(client).is_some();
        assert_ne!(is_served, cluster.closed.contains(&client.id));
        is_served
    };
    let old = connect_as(&mut cluster, 2, number);
    assert!(is_served(&mut cluster, old));

    let (stand_in, _) = gateway_after(&mut cluster, seed, Some(BrokerState::Full));
    let [first, second] = [(); 2].map(|()| connect_as(&mut cluster, stand_in, number));
    assert_eq!([first, second].map(|it| is_served(&mut cluster, it)), [false, true]);
    gateway_after(&mut cluster, seed, None);
    assert!(is_served(&mut cluster, second), "a slow consumer that stays is hung up on");

    assert_eq!(gateway_after(&mut cluster, seed, Some(BrokerState::Serving)).0, 2);
    let anew = connect_as(&mut cluster, 2, number);
    assert_eq!([old, anew].map(|it| is_served(&mut cluster, it)), [false, true]);
}

#[test]
#[should_panic(expected = "it fetches from both")]
fn so_it_is_however_seldom_it_renews_its_metadata() {
    let mut cluster = linked(Cluster::new(1).upgraded());
    let (seed, number) = client_of_broker_2(&mut cluster);
    gateway_after(&mut cluster, seed, Some(BrokerState::Full));
    cluster.wait(400_000);
    assert_eq!(gateway_after(&mut cluster, seed, Some(BrokerState::Serving)).0, 2);
    let first = connect_as(&mut cluster, 2, number);
    cluster.send(first, 11, &fetch(&[(0, 0)]));
    assert!(cluster.closed.contains(&first.id), "it fetches from both");
}

/// The error for one record of producer 7 for one partition, over a connection that was shown its gateway.
fn send_one(
    cluster: &mut Cluster,
    client: Client,
    (index, first): (i32, i32),
    key: Option<&[u8]>,
    value: &[u8],
) -> i16 {
    let mut builder = shoal_records::BatchBuilder::default();
    builder.push(1, key, Some(value));
    let batch = builder.finish(Codec::None, Some(Sequence { producer: 7, epoch: 0, first, last: first }));
    cluster.send(client, 7, &write(&[index], &batch).with_timeout_ms(30_000));
    cluster.wait(2500);
    answer(cluster, client).unwrap()[0].0
}

fn shown_a_gateway(cluster: &mut Cluster, broker: usize) -> Client {
    let client = cluster.connect(broker);
    leaders(cluster, client, 6);
    client
}

#[test]
fn a_retry_that_deals_its_record_to_another_partition_is_refused_until_it_is_a_true_one_or_fails() {
    let (again, failed) = (ErrorCode::NotEnoughReplicas.code(), ErrorCode::UnknownServerError.code());
    for (retries, errors) in [(&[1, 0][..], &[again, 0][..]), (&[1; 4], &[again, again, again, failed])] {
        let mut cluster = spread(Cluster::new(2).upgraded());
        let [lost, next] = [(); 2].map(|()| shown_a_gateway(&mut cluster, 0));
        assert_eq!(send_one(&mut cluster, lost, (0, 0), None, b"v"), 0);
        assert_eq!(
            Vec::from_iter(retries.iter().map(|&it| send_one(&mut cluster, next, (it, 0), None, b"v"))),
            errors
        );
        assert_eq!([0, 1].map(|index| end(&cluster, 0, index)), [1, 0]);
        assert_eq!(send_one(&mut cluster, next, (1, 0), None, b"v"), 0, "it is a new send");
    }
}

#[test]
#[should_panic(expected = "the record is stored twice")]
fn so_it_is_at_another_gateway() {
    let mut cluster = spread(Cluster::new(2).upgraded());
    for (broker, index) in [(0, 0), (1, 1)] {
        let client = shown_a_gateway(&mut cluster, broker);
        send_one(&mut cluster, client, (index, 0), None, b"v");
    }
    assert!(end(&cluster, 0, 0) + end(&cluster, 0, 1) == 1, "the record is stored twice");
}

#[test]
fn a_producer_that_has_lost_count_goes_on_after_half_a_minute_but_repeats_no_record() {
    for first in [1, 9] {
        let mut cluster = spread(Cluster::new(2).upgraded());
        let (client, key) = (shown_a_gateway(&mut cluster, 0), Some(&b"k"[..]));
        for number in 0..4 {
            assert_eq!(send_one(&mut cluster, client, (1, number), key, &[number as u8]), 0);
        }
        assert!((0..12).all(|_| send_one(&mut cluster, client, (1, first), key, b"new") == TIMED_OUT));
        cluster.wait(3000);
        assert_ne!(send_one(&mut cluster, client, (1, first), key, &[0]), 0);
        assert_eq!(send_one(&mut cluster, client, (1, first), key, b"new"), 0);
        assert_eq!(send_one(&mut cluster, client, (1, first + 1), key, b"next"), 0);
        assert_eq!(end(&cluster, 1, 1), 6);
    }
}

#[test]
fn a_client_that_may_use_a_gateway_has_no_session_which_a_move_would_strand() {
    let mut cluster = Cluster::new(1);
    cluster.write(0, &small());
    let (client, opening) = (cluster.connect(0), fetch(&[(0, 0)]).with_session_epoch(0));
    let session = cluster.call(client, 8, &opening).session_id;
    assert_ne!(session, 0);
    let mut cluster = cluster.upgraded();
    let next = fetch(&[(0, 0)]).with_session_id(session).with_session_epoch(1);
    assert_eq!(cluster.call(client, 8, &next).error_code, ErrorCode::FetchSessionIdNotFound.code());
    assert_eq!(cluster.call(client, 8, &opening).session_id, 0);
}

#[test]
fn a_burst_of_writes_waits_at_its_gateway_for_as_long_as_its_queue_moves() {
    for acks in [0, -1] {
        let mut cluster = spread(Cluster::new(2).upgraded());
        let (client, request) = (cluster.connect(0), write(&[1], &small()).with_timeout_ms(30_000));
        cluster.call(client, 7, &request);
        let roomy = shoal_partitions::Balance { limit: 1 << 30, ..Default::default() };
        cluster.brokers[1].api.update_balances(|all| *all = vec![(shoal_base::BrokerId(0), roomy)]);
        cluster.silent = true;
        (0..10_000).for_each(|_| cluster.send(client, 7, &request.clone().with_acks(acks)));
        for _ in 0..250 {
            cluster.wait(100);
            cluster.deliver_once();
        }
        assert_eq!(end(&cluster, 1, 1), 10_001, "acks={acks}");
    }
}

#[test]
fn a_producer_that_began_midway_goes_on_after_a_send_that_failed_in_part() {
    let mut cluster = spread(Cluster::new(2).upgraded());
    let client = shown_a_gateway(&mut cluster, 0);
    let mut send = |first: i32, count: i32, has_a_large_part: bool| {
        let mut builder = shoal_records::BatchBuilder::default();
        (0..count).for_each(|it| builder.push(1, Some(b"k"), Some(&[first as u8, count as u8, it as u8])));
        let sequence = Sequence { producer: 7, epoch: 0, first, last: first + count - 1 };
        let mut request = write(&[1], &builder.finish(Codec::None, Some(sequence))).with_timeout_ms(30_000);
        let large = has_a_large_part.then(|| write(&[0], &batch(&[1], 2 << 20, Codec::None, Some(sequence))));
        request.topic_data.extend(large.into_iter().flat_map(|it| it.topic_data));
        cluster.send(client, 7, &request);
        cluster.wait(2500);
        answer(&mut cluster, client).unwrap()[0].0
    };
    assert!((0..6).any(|_| send(5, 1, false) == 0));
    assert_eq!(send(6, 1, true), 0);
    assert_eq!(
        send(6, 2, false),
        0,
        "the client has taken that sequence back, since the other part has failed"
    );
}

#[test]
fn a_gateway_does_not_repeat_a_batch_of_kafka_2_0_that_leaves_a_gap() {
    let mut cluster = spread(Cluster::new(2).upgraded());
    let client = cluster.connect(0);
    let second = batch(&[1], 5, Codec::None, Some(Sequence { producer: 7, epoch: 0, first: 1, last: 1 }));
    cluster.send(client, 6, &produce(&[(1, &second)]).with_timeout_ms(30_000));
    cluster.wait(200);
    assert_eq!(
        cluster.receive::<ProduceRequest>(client, 6).map(|it| outcomes(&it)),
        Some(vec![(TIMED_OUT, -1)])
    );
}
