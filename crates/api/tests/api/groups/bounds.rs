//! Groups keep to their limits on work and memory, also when topics come and grow under them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_api::Origin;
use shoal_base::TopicId;
use shoal_kafka_codec::messages::join_group_request::JoinGroupRequestProtocol;
use shoal_kafka_codec::messages::offset_delete_request::OffsetDeleteRequestTopic;
use shoal_metadata::{Operation, ResourceKind};

use super::*;
use crate::limits::full_of_groups;
use crate::locked::{allowing, origin};

const FULL: i16 = ErrorCode::GroupMaxSizeReached.code();

fn by_pattern(id: &str, pattern: &str) -> ConsumerGroupHeartbeatRequest {
    join_request(id)
        .with_subscribed_topic_names(None)
        .with_subscribed_topic_regex(Some(pattern.to_owned().into()))
}

/// Of one partition each.
fn create_topics(cluster: &mut Cluster, prefix: &str, count: u32) {
    let first = cluster.image.next_topic_id().0;
    cluster.commit((first..first + count).flat_map(|number| {
        let (id, uuid) = (TopicId(number), Uuid::from_u128(1000 + u128::from(number)));
        [
            Record::TopicCreated { id, uuid, name: format!("{prefix}{number}") },
            Record::PartitionsAdded(id, vec![Partition::new([BrokerId(2)])]),
        ]
    }));
}

#[test]
fn new_topics_past_the_limit_on_pairs_are_all_read_by_some_of_the_members_who_want_them() {
    let mut cluster = cluster(1);
    let ids = Vec::from_iter((0..1000).map(|number| format!("m{number:03}")));
    ids.iter().for_each(|id| assert_eq!(cluster.ask(0, 1, &by_pattern(id, "x.*")).error_code, OK));
    let epoch = cluster.ask(0, 1, &by_pattern("other", "y.*")).member_epoch;
    create_topics(&mut cluster, "x", 2000);
    create_topics(&mut cluster, "y", 2000);
    let told = cluster.ask(0, 1, &by_pattern("other", "y.*").with_member_epoch(epoch));
    assert_eq!(told.assignment.unwrap().topic_partitions.len(), 2000);

    let describe = ConsumerGroupDescribeRequest::default().with_group_ids(vec![group()]);
    let members = cluster.ask(0, 0, &describe).groups.remove(0).members;
    let targets = || members.iter().map(|member| &member.target_assignment.topic_partitions);
    assert_eq!(BTreeSet::from_iter(targets().flatten().map(|it| it.topic_id)).len(), 4000);
    assert_eq!((members.len(), targets().filter(|it| !it.is_empty()).count()), (1001, 250));
}

#[test]
fn past_the_limit_on_pairs_a_topic_that_only_some_hosts_may_see_is_read_from_one_of_them() {
    let mut cluster = with_groups(Cluster::locked(1));
    let on_topics = |(prefix, host, allow): (&str, &str, bool)| {
        let mut acl = allowing("app", Operation::Read, ResourceKind::Topic, prefix);
        (acl.prefixed, acl.rule.host, acl.rule.allow) = (true, host.into(), allow);
        acl.rule.operation = if allow { Operation::Read } else { Operation::All };
        Record::AclAdded(acl)
    };
    let rules = [
        ("x-all", "*", true),
        ("x-second", "::ffff:10.0.0.2", true),
        ("x-third", "*", true),
        ("x-third", "10.0.0.1", false),
        ("x-third", "10.0.0.2", false),
        ("x-absent", "10.0.0.4", true),
        ("x-denied", "10.0.0.2", true),
        ("x-denied", "*", false),
    ];
    cluster.commit(rules.map(on_topics));
    cluster.commit([Record::AclAdded(allowing("app", Operation::Read, ResourceKind::Group, "*"))]);
    let clients = [1, 2, 3].map(|host| {
        cluster.connect_from(0, Origin { certificate: Some("app".into()), ..origin(host, true) })
    });
    let crowd = (0..260).map(|number| (format!("m{number:03}"), clients[0]));
    for (id, client) in crowd.chain([("second".into(), clients[1]), ("third".into(), clients[2])]) {
        assert_eq!(cluster.call(client, 1, &by_pattern(&id, "x.*")).error_code, OK);
    }
    let epoch = cluster.call(clients[0], 1, &by_pattern("m000", "x.*")).member_epoch;
    create_topics(&mut cluster, "x-all", 2000);
    for prefix in ["x-second", "x-third", "x-absent", "x-denied"] {
        create_topics(&mut cluster, prefix, 1);
    }
    assert_eq!(
        cluster.call(clients[0], 1, &by_pattern("m000", "x.*").with_member_epoch(epoch)).error_code,
        OK
    );

    let (admin, describe) = (cluster.connect_as("admin"), ConsumerGroupDescribeRequest::default());
    let members = cluster.call(admin, 0, &describe.with_group_ids(vec![group()])).groups.remove(0).members;
    let targets = members.iter().flat_map(|member| {
        let topics = member.target_assignment.topic_partitions.iter();
        topics.map(|it| (member.member_id.as_str(), it.topic_name.trim_end_matches(char::is_numeric)))
    });
    let (common, special): (Vec<_>, Vec<_>) = targets.partition(|&(_, topic)| topic == "x-all");
    assert_eq!((common.len(), special), (2000, vec![("second", "x-second"), ("third", "x-third")]));
}

#[test]
fn patterns_are_tried_over_several_heartbeats_and_a_new_coordinator_takes_nothing_away_meanwhile() {
    let mut cluster = cluster(1);
    for name in (0..31).map(|number| format!("idle{number}")) {
        assert_eq!(cluster.ask(0, 1, &by_pattern(&name, &name)).error_code, OK);
    }
    let mut request = by_pattern("reader", "x.*");
    let mut beat = |cluster: &mut Cluster, broker| {
        let told = cluster.ask(broker, 1, &request);
        request.member_epoch = told.member_epoch;
        told.assignment.unwrap().topic_partitions.len()
    };
    assert_eq!(beat(&mut cluster, 0), 0);
    create_topics(&mut cluster, &"x".repeat(240), 2500);
    assert_eq!([0, 0].map(|broker| beat(&mut cluster, broker)), [0, 2500]);

    let describe = ConsumerGroupDescribeRequest::default().with_group_ids(vec![group()]);
    let epoch = cluster.ask(0, 0, &describe).groups[0].group_epoch;
    move_coordinator(&mut cluster, 1);
    assert_eq!([1, 1].map(|broker| beat(&mut cluster, broker)), [2500, 2500]);
    assert_eq!(cluster.ask(1, 0, &describe).groups[0].group_epoch, epoch, "a target has changed");
}

#[test]
fn sessions_that_end_together_in_many_large_groups_are_dealt_with_over_several_polls() {
    let mut cluster = cluster(1);
    let large = cluster.image.next_topic_id();
    create_topics(&mut cluster, "x", 1);
    cluster.commit([Record::PartitionsAdded(large, vec![Partition::new([BrokerId(2)]); 4999])]);
    let names = (0..100).map(|number| format!("group{number}"));
    let homes = names.map(|name| (shoal_groups::home_of(&cluster.image, &name).unwrap(), name));
    let groups = Vec::from_iter(BTreeMap::from_iter(homes).into_iter().take(15));
    for id in ["early", "late"] {
        for (_, name) in &groups {
            let request = by_pattern(id, "x.*").with_group_id(GroupId(name.clone().into()));
            assert_eq!(cluster.ask(0, 1, &request).error_code, OK);
        }
        cluster.wait(20_000);
    }
    let ends = |cluster: &Cluster| {
        let replicas = &cluster.brokers[0].replicas;
        Vec::from_iter(groups.iter().map(|&(home, _)| replicas.leading(home).unwrap().log.end()))
    };
    let before = ends(&cluster);
    let mut written = BTreeSet::new();
    for _ in 0..1000 {
        cluster.now.at = cluster.now.at + Duration::from_millis(10);
        for _ in 0..3 {
            cluster.step(0);
            written.insert(ends(&cluster).iter().zip(&before).filter(|(now, then)| now != then).count());
        }
        cluster.settle();
    }
    assert_eq!(written, [0, 10, 15].into(), "how many groups had expelled a member after each poll");
}

/// Gives the error's code, and how many partitions the member is told to have.
fn beat_as_greedy(cluster: &mut Cluster, request: &mut ConsumerGroupHeartbeatRequest) -> (i16, usize) {
    let client = cluster.connect_as("greedy");
    let response = cluster.call(client, 1, request);
    request.member_epoch = request.member_epoch.max(response.member_epoch);
    let topics = response.assignment.iter().flat_map(|it| &it.topic_partitions);
    (response.error_code, topics.map(|it| it.partitions.len()).sum())
}

fn delete_group(cluster: &mut Cluster, name: &'static str) {
    let (admin, names) = (cluster.connect_as("admin"), vec![GroupId(name.into())]);
    cluster.send(admin, 2, &DeleteGroupsRequest::default().with_groups_names(names));
    cluster.wait(1000);
    assert_eq!(cluster.receive::<DeleteGroupsRequest>(admin, 2).unwrap().results[0].error_code, OK);
}

#[test]
fn a_topic_that_outgrows_the_room_is_refused_to_those_who_want_it_until_there_is_room() {
    let mut cluster = full_of_groups();
    delete_group(&mut cluster, "group10-0");
    let growing = cluster.image.next_topic_id();
    create_topics(&mut cluster, "x", 1);
    create_topics(&mut cluster, "y", 1);
    let [mut x, mut y] = [by_pattern("a", "x.*"), by_pattern("b", "y.*")];
    assert_eq!([&mut x, &mut y].map(|it| beat_as_greedy(&mut cluster, it)), [(OK, 1), (OK, 1)]);
    assert_eq!(beat_as_greedy(&mut cluster, &mut join_request("wants thousands")), (FULL, 0));

    cluster.commit([Record::PartitionsAdded(growing, vec![Partition::new([BrokerId(2)]); 4999])]);
    assert_eq!([&mut y, &mut x].map(|it| beat_as_greedy(&mut cluster, it)), [(OK, 1), (FULL, 0)]);
    delete_group(&mut cluster, "group5000-0");
    assert_eq!([&mut x, &mut y].map(|it| beat_as_greedy(&mut cluster, it)), [(OK, 5000), (OK, 1)]);
}

#[test]
fn a_group_without_any_room_outlives_its_coordinator_and_a_member() {
    let mut cluster = full_of_groups();
    delete_group(&mut cluster, "group10-0");
    create_topics(&mut cluster, "x", 300);
    let [mut a, mut b] = ["a", "b"].map(|id| by_pattern(id, "x.*"));
    assert_eq!([&mut a, &mut b].map(|it| beat_as_greedy(&mut cluster, it)), [(OK, 300), (OK, 0)]);
    (0..).find(|number| {
        beat_as_greedy(&mut cluster, &mut by_pattern(&format!("idle{number}"), "none")).0 == FULL
    });

    move_coordinator(&mut cluster, 0);
    for _ in 0..3 {
        cluster.wait(20_000);
        beat_as_greedy(&mut cluster, &mut b);
    }
    cluster.wait(20_000);
    assert_eq!(beat_as_greedy(&mut cluster, &mut b), (OK, 300));
}

#[test]
fn an_offset_is_deleted_beside_many_equal_subscriptions_but_endless_different_ones_are_not_read() {
    for (are_equal, code) in [(true, OK), (false, ErrorCode::NonEmptyGroup.code())] {
        let mut cluster = cluster(1);
        for member in b'a'..=b'e' {
            let names = [0, 1, if are_equal { b'a' } else { member }].repeat(100_000);
            let subscription = [&[0, 0][..], &100_000_u32.to_be_bytes(), &names, &[member]].concat();
            let protocol = JoinGroupRequestProtocol::default().with_name("range".into());
            let join = JoinGroupRequest::default()
                .with_group_id(group())
                .with_session_timeout_ms(10_000)
                .with_protocol_type("consumer".into())
                .with_protocols(vec![protocol.with_metadata(subscription.into())]);
            let client = cluster.connect(0);
            cluster.send(client, 0, &join);
        }
        let topic = OffsetDeleteRequestTopic::default().with_name(TopicName(TOPIC.into()));
        let topics = vec![topic.with_partitions(vec![Default::default()])];
        let request = OffsetDeleteRequest::default().with_group_id(group()).with_topics(topics);
        assert_eq!(cluster.ask(0, 0, &request).error_code, code);
    }
}
