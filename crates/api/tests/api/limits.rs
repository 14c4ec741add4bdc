//! What clients can make a broker keep, or do in one poll. Each limit holds, and the room comes back.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_api::{Malformed, Output, Request};
use shoal_base::BrokerId;
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::fetch_request::ForgottenTopic;
use shoal_kafka_codec::messages::*;
use shoal_metadata::{Operation, Partition, Record, ResourceKind, Topic};
use shoal_records::Codec;
use uuid::Uuid;

use crate::cluster::{Client, Cluster, TOPIC, UUID, frame_of};
use crate::groups::{self, commit};
use crate::locked::allowing;
use crate::requests::{batch, fetch, fetched, produce, small, topic};
use crate::samples::{add, of};

fn session_on(partitions: i32) -> FetchRequest {
    fetch(&Vec::from_iter((0..partitions).map(|index| (index, 0)))).with_session_epoch(0).with_max_wait_ms(0)
}

fn hang_up(cluster: &mut Cluster, client: Client) {
    cluster.hang_up(client);
}

/// How many replies one poll of the first broker gives.
fn poll_once(cluster: &mut Cluster) -> usize {
    let (broker, mut outputs) = (&mut cluster.brokers[0], Vec::new());
    broker.api.poll(cluster.now, broker.replicas.handle(), &mut outputs);
    outputs.iter().filter(|output| matches!(output, Output::Reply(..))).count()
}

#[test]
fn a_name_may_be_long_enough_to_be_wrong_but_no_longer() {
    let parse = |length: usize| {
        let name = TopicName("a".repeat(length).into());
        let (mut read, mut write) = (fetch(&[(0, 0)]), produce(&[(0, &small())]));
        read.topics[0].topic = name.clone();
        write.topic_data[0].name = name;
        [frame_of(&read, 12), frame_of(&write, 12)].map(|frame| Request::parse(frame).err())
    };
    assert_eq!(parse(1024), [None, None]);
    assert_eq!(parse(1025), [(); 2].map(|()| Some(Malformed::LongField { limit: 1024 })));
}

#[test]
fn sessions_have_room_for_six_consumers_of_forty_thousand_partitions() {
    let mut cluster = Cluster::new(1);
    let clients = [(); 7].map(|()| cluster.connect(0));
    let request = session_on(40_000);
    let granted = clients.map(|client| cluster.call(client, 12, &request).session_id != 0);
    assert_eq!(granted, [true, true, true, true, true, true, false]);
    hang_up(&mut cluster, clients[0]);
    assert_ne!(cluster.call(clients[6], 12, &request).session_id, 0);
}

/// Both may do this to the topic.
fn greedy_and_modest(operation: Operation) -> Cluster {
    let mut cluster = Cluster::locked(1);
    let acl = |user| Record::AclAdded(allowing(user, operation, ResourceKind::Topic, "*"));
    cluster.commit(["greedy", "modest"].map(acl));
    cluster
}

#[test]
fn a_user_who_has_taken_the_room_for_sessions_leaves_another_its_own() {
    let mut cluster = greedy_and_modest(Operation::Read);
    let mut open = |user, partitions| {
        let client = cluster.connect_as(user);
        cluster.call(client, 12, &session_on(partitions)).session_id != 0
    };
    for partitions in [40_000, 1000] {
        while open("greedy", partitions) {}
    }
    assert!(open("modest", 1000));
}

#[test]
fn a_user_whose_changes_fill_the_room_does_not_have_anothers_refused() {
    let mut cluster = greedy_and_modest(Operation::Create);
    let mut is_passed_on = |user, configs| {
        let request = of(|it: &mut CreateTopicsRequest| {
            let new = add(&mut it.topics);
            (new.num_partitions, new.replication_factor) = (1, 1);
            (0..configs).for_each(|_| add(&mut new.configs).value = Some("v".repeat(30_000).into()));
        });
        let client = cluster.connect_as(user);
        cluster.send(client, 7, &request);
        cluster.asked.pop_front().is_some()
    };
    while is_passed_on("greedy", 700) {}
    assert!(!is_passed_on("greedy", 1) && is_passed_on("modest", 1));
}

#[test]
fn a_session_that_has_shrunk_still_counts_for_the_memory_that_it_keeps() {
    let mut cluster = Cluster::new(1);
    let all = ForgottenTopic::default().with_topic_id(UUID).with_partitions((0..60_000).collect());
    let request = session_on(60_000).with_forgotten_topics_data(vec![all]);
    let granted = (0..6).filter(|_| cluster.ask(0, 13, &request).session_id != 0);
    assert_eq!(granted.count(), 4);
}

#[test]
fn fetches_stop_waiting_for_their_minimum_when_together_they_hold_too_much() {
    let mut cluster = Cluster::new(1);
    cluster.write(0, &batch(&[1], 1_000_000, Codec::None, None));
    let request = fetch(&[(0, 0)]).with_min_bytes(2_000_000);
    let clients = [(); 100].map(|()| cluster.connect(0));
    clients.iter().for_each(|&client| cluster.send(client, 12, &request));
    let answers = Vec::from_iter(clients.iter().filter_map(|&it| cluster.receive::<FetchRequest>(it, 12)));
    assert_eq!(answers.len(), 33);
    assert_eq!(fetched(&answers[0]), [(0, 0, vec![0])]);

    hang_up(&mut cluster, clients[0]);
    cluster.send(clients[99], 12, &request);
    assert!(cluster.frame(clients[99]).is_none());
}

#[test]
fn fetches_that_are_due_together_are_answered_over_several_polls() {
    let mut cluster = Cluster::new(1);
    cluster.write(0, &batch(&[1], 1_000_000, Codec::None, None));
    for _ in 0..60 {
        let client = cluster.connect(0);
        cluster.send(client, 12, &fetch(&[(0, 0)]).with_min_bytes(2_000_000));
    }
    cluster.now.at = cluster.now.at + Duration::from_millis(500);
    assert_eq!(poll_once(&mut cluster), 34);
    assert_eq!(cluster.brokers[0].deadline(), Some(cluster.now.at));
    assert_eq!(poll_once(&mut cluster), 26);
    assert_eq!(cluster.brokers[0].deadline(), None);
}

#[test]
fn a_search_through_many_large_batches_takes_several_polls() {
    let mut cluster = Cluster::new(6);
    let large = batch(&[7], 20 << 20, Codec::Zstd, None);
    (0..6).for_each(|index| assert_eq!(cluster.write(index, &large).error_code, 0));
    let request = of(|it: &mut ListOffsetsRequest| {
        add(&mut it.topics).name = topic();
        (0..6).for_each(|index| add(&mut it.topics[0].partitions).partition_index = index);
    });
    let client = cluster.connect(0);
    cluster.send(client, 7, &request);
    let mut polls = 0;
    let response = loop {
        if let Some(response) = cluster.receive::<ListOffsetsRequest>(client, 7) {
            break response;
        }
        assert_eq!(cluster.brokers[0].deadline(), Some(cluster.now.at));
        cluster.settle();
        polls += 1;
    };
    assert!(polls > 0);
    assert!(response.topics[0].partitions.iter().all(|found| (found.offset, found.timestamp) == (0, 7)));
}

#[test]
fn searches_whose_batches_take_long_get_a_quarter_of_the_time() {
    let mut cluster = Cluster::new(12);
    let large = batch(&[7], 20 << 20, Codec::Zstd, None);
    (0..12).for_each(|index| assert_eq!(cluster.write(index, &large).error_code, 0));
    let request = of(|it: &mut ListOffsetsRequest| {
        add(&mut it.topics).name = topic();
        (0..12).for_each(|index| add(&mut it.topics[0].partitions).partition_index = index);
    });
    let client = cluster.connect(0);
    cluster.send(client, 7, &request);
    let (turn, mut pauses) = (Duration::from_millis(100), 0);
    loop {
        cluster.now.at = cluster.now.at + turn;
        assert_eq!(poll_once(&mut cluster), 0);
        cluster.now.at = cluster.now.at + 3 * turn;
        assert_eq!(cluster.brokers[0].deadline(), Some(cluster.now.at));
        pauses += 1;
        if poll_once(&mut cluster) == 1 {
            break;
        }
    }
    assert!((2..12).contains(&pauses), "{pauses}");
}

#[test]
fn a_search_ends_with_its_connection() {
    let mut cluster = Cluster::new(1);
    cluster.silent = true;
    let client = cluster.connect(0);
    let request = of(|it: &mut ListOffsetsRequest| {
        add(&mut it.topics).name = topic();
        add(&mut it.topics[0].partitions).timestamp = -1;
    });
    cluster.send(client, 7, &request);
    assert!(cluster.brokers[0].deadline().is_some());
    hang_up(&mut cluster, client);
    assert_eq!(cluster.brokers[0].deadline(), None);
}

#[test]
fn changes_that_wait_for_the_controller_count_even_when_their_clients_have_gone() {
    let mut cluster = Cluster::new(1);
    let request = of(|it: &mut CreateTopicsRequest| {
        let new = add(&mut it.topics);
        (new.num_partitions, new.replication_factor) = (1, 1);
        (0..700).for_each(|_| add(&mut new.configs).value = Some("v".repeat(30_000).into()));
    });
    let mut passed_on = || {
        let client = cluster.connect(0);
        cluster.send(client, 7, &request);
        hang_up(&mut cluster, client);
        cluster.asked.pop_front().is_some()
    };
    assert_eq!([(); 5].map(|()| passed_on()), [true, true, true, true, false]);
    assert_eq!(cluster.ask(0, 7, &request).topics[0].error_code, ErrorCode::ThrottlingQuotaExceeded.code());

    cluster.wait(25_000);
    let client = cluster.connect(0);
    cluster.send(client, 7, &request);
    assert_eq!(cluster.asked.len(), 1);
}

#[test]
fn the_filters_of_one_deletion_are_not_all_tried_on_all_acls() {
    let mut cluster = Cluster::locked(1);
    let acl = |number| allowing("ann", Operation::Read, ResourceKind::Topic, &format!("topic{number}"));
    cluster.commit((0..10_000).map(acl).map(Record::AclAdded));
    let request = of(|it: &mut DeleteAclsRequest| {
        let filter = add(&mut it.filters);
        (filter.resource_type_filter, filter.operation, filter.permission_type) = (1, 1, 1);
        it.filters = vec![it.filters[0].clone(); 100];
    });
    let admin = cluster.connect_as("admin");
    cluster.send(admin, 3, &request);
    assert_eq!(cluster.asked.len(), 25);
}

/// The partitions whose offsets, with the longest notes, take 20 MB.
const NOTED: i32 = 5_000;

/// Commits that many offsets of a topic, and gives the error code.
fn commit_notes(cluster: &mut Cluster, group: &str, topic: &'static str) -> i16 {
    let mut request = commit(&Vec::from_iter((0..NOTED).map(|index| (index, 0))));
    request.group_id = GroupId(group.to_owned().into());
    request.topics[0].name = TopicName(topic.into());
    let note = Some("n".repeat(4096).into());
    request.topics[0].partitions.iter_mut().for_each(|it| it.committed_metadata.clone_from(&note));
    cluster.ask(0, 9, &request).topics[0].partitions[0].error_code
}

#[test]
fn a_group_and_a_broker_each_have_only_so_much_room() {
    let (mut cluster, topics) = (groups::cluster(1), ["a", "b", "c", "d"]);
    (10..).zip(topics).for_each(|(uuid, name)| cluster.create(name, Uuid::from_u128(uuid), NOTED as usize));
    let full = ErrorCode::InvalidCommitOffsetSize.code();
    assert_eq!(topics.map(|topic| commit_notes(&mut cluster, "greedy", topic)), [0, 0, 0, full]);
    let admitted = (0..12).filter(|number| commit_notes(&mut cluster, &format!("group{number}"), "a") == 0);
    assert_eq!(admitted.count(), 9);
    assert_eq!(commit_notes(&mut cluster, "greedy", "a"), 0, "what does not grow goes on");
}

#[test]
fn large_answers_wait_their_turn_and_small_ones_do_not() {
    let mut cluster = groups::cluster(NOTED as usize);
    assert_eq!(commit_notes(&mut cluster, "large", TOPIC), 0);
    cluster.ask(0, 9, &commit(&[(0, 1)]));
    let offsets_of = |group: &'static str| {
        of(|it: &mut OffsetFetchRequest| {
            let asked = add(&mut it.groups);
            (asked.group_id, asked.topics) = (GroupId(group.into()), None);
        })
    };
    cluster.silent = true;
    let clients = ["large", "large", "large", "large", "large", "dispatch"].map(|group| {
        let client = cluster.connect(0);
        cluster.send(client, 8, &offsets_of(group));
        client
    });
    cluster.silent = false;
    cluster.settle();
    let codes = clients.map(|it| cluster.receive::<OffsetFetchRequest>(it, 8).unwrap().groups[0].error_code);
    assert_eq!(codes, [0, 0, 0, 0, ErrorCode::CoordinatorLoadInProgress.code(), 0]);
    assert_eq!(cluster.ask(0, 8, &offsets_of("large")).groups[0].error_code, 0);
}

/// The user commits so many offsets with the longest notes. Gives whether that was allowed.
fn commits(cluster: &mut Cluster, user: &str, group: String, count: i32) -> bool {
    let mut request = commit(&Vec::from_iter((0..count).map(|index| (index, 0))));
    request.group_id = GroupId(group.into());
    let note = Some("n".repeat(4096).into());
    request.topics[0].partitions.iter_mut().for_each(|it| it.committed_metadata.clone_from(&note));
    let client = cluster.connect_as(user);
    let code = cluster.call(client, 9, &request).topics[0].partitions[0].error_code;
    assert!([0, ErrorCode::InvalidCommitOffsetSize.code()].contains(&code), "{code}");
    code == 0
}

/// Two users may use any group, and `greedy` has made as many as it can.
pub fn full_of_groups() -> Cluster {
    let mut cluster = groups::with_groups(Cluster::locked(NOTED as usize));
    let acls = |user| {
        [ResourceKind::Topic, ResourceKind::Group].map(|kind| allowing(user, Operation::Read, kind, "*"))
    };
    cluster.commit(["greedy", "modest"].into_iter().flat_map(acls).map(Record::AclAdded));
    for count in [NOTED, 500, 10] {
        (0..).find(|number| !commits(&mut cluster, "greedy", format!("group{count}-{number}"), count));
    }
    cluster
}

#[test]
fn many_groups_leave_room_for_a_small_one_of_another_user_and_a_new_coordinator_knows_whose_they_are() {
    let mut cluster = full_of_groups();
    assert!(commits(&mut cluster, "modest", "modest".into(), 20));
    let homes = cluster.image.topic_named(Topic::OF_GROUPS).unwrap().partitions();
    for (id, before) in Vec::from_iter(homes.map(|(id, partition)| (id, partition.clone()))) {
        let (epoch, version) = (before.epoch.next(), before.version + 1);
        cluster.commit([Record::PartitionChanged(id, Partition { epoch, version, ..before })]);
    }
    cluster.wait(3000);
    assert!(!commits(&mut cluster, "greedy", "one more".into(), 20));
    assert!(commits(&mut cluster, "modest", "modest".into(), 40));
}

/// `journal/bugs/shared-limits-used-up.md`
#[test]
#[should_panic(expected = "many groups have left no room for another")]
fn many_groups_leave_room_for_a_small_one() {
    let is_let_in = commits(&mut full_of_groups(), "greedy", "modest".into(), 20);
    assert!(is_let_in, "many groups have left no room for another");
}

#[test]
fn offsets_of_more_partitions_than_anybody_has_are_not_listed_one_by_one() {
    let mut cluster = groups::cluster(1);
    let answered = [20_001, 20_002].map(|count| {
        let request = of(|it: &mut OffsetFetchRequest| {
            let asked = add(it.topics.get_or_insert_default());
            (asked.name, asked.partition_indexes) = (topic(), (0..count).collect());
        });
        let client = cluster.connect(0);
        cluster.send(client, 1, &request.with_group_id(GroupId("dispatch".into())));
        !cluster.has_closed(client)
    });
    assert_eq!(answered, [true, false]);
}

/// `journal/bugs/bounds-can-be-passed.md`
#[test]
#[should_panic(expected = "a coordinator holds 280 MB of groups")]
fn a_coordinator_takes_over_no_more_groups_than_it_has_room_for() {
    let mut cluster = groups::cluster(NOTED as usize);
    let homes = (0..100)
        .map(|number| format!("group{number}"))
        .map(|name| (shoal_groups::home_of(&cluster.image, &name).unwrap(), name));
    let groups = Vec::from_iter(BTreeMap::from_iter(homes).into_iter().take(14));
    let move_to = |cluster: &mut Cluster, leader| {
        for &(home, _) in &groups[..7] {
            let before = cluster.image.partition(home).unwrap().clone();
            let (leader, epoch, version) = (Some(BrokerId(leader)), before.epoch.next(), before.version + 1);
            cluster.commit([Record::PartitionChanged(home, Partition { leader, epoch, version, ..before })]);
        }
        cluster.wait(1000);
    };
    for (half, next_leader) in groups.chunks(7).zip([1, 0]) {
        half.iter().for_each(|(_, name)| assert_eq!(commit_notes(&mut cluster, name, TOPIC), 0));
        move_to(&mut cluster, next_leader);
    }
    let is_held = |(_, name): &(_, String)| {
        let request = commit(&[(0, 1)]).with_group_id(GroupId(name.clone().into()));
        cluster.ask(0, 9, &request).topics[0].partitions[0].error_code == 0
    };
    assert!(!groups.iter().all(is_held), "a coordinator holds 280 MB of groups");
}
