//! Consumer groups of both protocols, and their offsets.

use shoal_kafka_codec::StrBytes;
use shoal_kafka_codec::messages::*;

use super::probe::{Probe, named};
use super::samples::{add, of};
use crate::harness::eventually;

fn group(id: &'static str) -> GroupId {
    GroupId(id.into())
}

pub fn script(probe: &mut Probe) {
    probe.create("orders", &[]);
    for id in ["", "nothing", "outside", "classic", "modern", super::samples::GROUP] {
        let find = FindCoordinatorRequest::default().with_key(id.into());
        eventually("a coordinator", || probe.ask_as("", 3, find.clone()).error_code == 0);
        eventually("its offsets", || !(14..=16).contains(&probe.ask_as("", 7, offsets(id)).error_code));
    }
    probe.ask(
        "two groups",
        FindCoordinatorRequest::default().with_coordinator_keys(vec!["a".into(), "b".into()]),
    );
    outsiders(probe);
    classic(probe);
    modern(probe);
    probe.ask("all", ListGroupsRequest::default());
    for id in ["outside", "outside", "nothing", "modern", ""] {
        probe
            .ask(&format!("group '{id}'"), DeleteGroupsRequest::default().with_groups_names(vec![group(id)]));
    }
}

fn offsets(id: &'static str) -> OffsetFetchRequest {
    of(|it: &mut OffsetFetchRequest| {
        let asked = add(it.topics.insert(Vec::new()));
        (asked.name, asked.partition_indexes, it.group_id) = (named("orders"), vec![0, 9], group(id));
    })
}

fn commit(id: &'static str, topic: &'static str, member: &StrBytes, generation: i32) -> OffsetCommitRequest {
    of(|it: &mut OffsetCommitRequest| {
        (it.group_id, it.member_id, it.generation_id_or_member_epoch) =
            (group(id), member.clone(), generation);
        add(&mut it.topics).name = named(topic);
        let partition = add(&mut it.topics[0].partitions);
        (partition.committed_offset, partition.committed_metadata) = (42, Some("note".into()));
    })
}

fn forget(id: &'static str, topic: &'static str) -> OffsetDeleteRequest {
    of(|it: &mut OffsetDeleteRequest| {
        (it.group_id, add(&mut it.topics).name) = (group(id), named(topic));
        add(&mut it.topics[0].partitions);
    })
}

fn describe(probe: &mut Probe, what: &str, id: &'static str) {
    let request = DescribeGroupsRequest::default().with_groups(vec![group(id)]);
    probe.ask_as(what, 5, request.clone());
    probe.ask(what, request.with_include_authorized_operations(true));
    let request = ConsumerGroupDescribeRequest::default().with_include_authorized_operations(true);
    probe.ask(what, request.with_group_ids(vec![group(id)]));
}

fn outsiders(probe: &mut Probe) {
    let nobody = StrBytes::default();
    for version in 2..=9 {
        probe.ask_as("from outside", version, commit("outside", "orders", &nobody, -1));
        probe.ask_as(
            "a generation of an unknown group",
            version,
            commit("nothing", "orders", &"x".into(), 1),
        );
    }
    probe.ask("an unknown topic", commit("outside", "nothing", &nobody, -1));
    let mut long = commit("outside", "orders", &nobody, -1);
    long.topics[0].partitions[0].committed_metadata = Some("x".repeat(5000).into());
    probe.ask("a long note", long);
    for version in 1..=7 {
        probe.ask_as("committed and not", version, offsets("outside"));
    }
    probe.ask_as("an unknown group", 7, offsets("nothing"));
    probe.ask(
        "all of a group",
        of(|it: &mut OffsetFetchRequest| {
            let asked = add(&mut it.groups);
            (asked.group_id, asked.topics) = (group("outside"), None);
        }),
    );
    describe(probe, "a group of offsets alone", "outside");
    describe(probe, "an unknown group", "nothing");
    for (id, topic) in [("outside", "nothing"), ("nothing", "orders"), ("outside", "orders")] {
        probe.ask(&format!("{topic} of {id}"), forget(id, topic));
    }
    probe.ask("again from outside", commit("outside", "orders", &nobody, -1));
}

fn classic(probe: &mut Probe) {
    let join = of(|it: &mut JoinGroupRequest| {
        (it.group_id, it.protocol_type) = (group("classic"), "haulage".into());
        (it.session_timeout_ms, it.rebalance_timeout_ms) = (300_000, 300_000);
        let protocol = add(&mut it.protocols);
        (protocol.name, protocol.metadata) = ("range".into(), "wishes".into());
    });
    probe.ask("no group", join.clone().with_group_id(group("")));
    probe.ask("too short a session", join.clone().with_session_timeout_ms(1));
    probe.ask("an id of its own in an unknown group", join.clone().with_member_id("x".into()));
    probe.ask("no protocol", join.clone().with_protocols(Vec::new()));
    let member = probe.ask("without an id", join.clone()).member_id;
    probe.ask("with its id", join.clone().with_member_id(member.clone()));
    probe.ask("an id of its own", join.clone().with_member_id("x".into()));
    probe.ask("another type of protocol", join.with_protocol_type("other".into()));
    probe.ask("before the assignment", commit("classic", "orders", &member, 1));
    let callers = [
        ("an unknown group", "nothing", member.clone(), 1),
        ("an unknown member", "classic", "x".into(), 1),
        ("a wrong generation", "classic", member.clone(), 2),
        ("a member", "classic", member.clone(), 1),
    ];
    for (what, id, member, generation) in callers {
        probe.ask(
            what,
            of(|it: &mut SyncGroupRequest| {
                (it.group_id, it.member_id, it.generation_id) = (group(id), member.clone(), generation);
                (it.protocol_type, it.protocol_name) = (Some("haulage".into()), Some("range".into()));
                let share = add(&mut it.assignments);
                (share.member_id, share.assignment) = (member.clone(), "everything".into());
            }),
        );
        probe.ask(what, commit(id, "orders", &member, generation));
        probe.ask(
            what,
            HeartbeatRequest::default()
                .with_group_id(group(id))
                .with_member_id(member)
                .with_generation_id(generation),
        );
    }
    probe.ask("from outside a live group", commit("classic", "orders", &Default::default(), -1));
    probe.ask("of a live group of another type", forget("classic", "orders"));
    describe(probe, "a classic group", "classic");
    for (what, id, member) in [
        ("an unknown group", "nothing", "x".into()),
        ("an unknown member", "classic", "x".into()),
        ("a member", "classic", member),
    ] {
        probe.ask(
            what,
            of(|it: &mut LeaveGroupRequest| {
                (it.group_id, add(&mut it.members).member_id) = (group(id), member)
            }),
        );
    }
    describe(probe, "a group that all have left", "classic");
}

fn modern(probe: &mut Probe) {
    let beat =
        ConsumerGroupHeartbeatRequest::default().with_group_id(group("modern")).with_member_id("ann".into());
    let join = beat.clone().with_rebalance_timeout_ms(300_000).with_topic_partitions(Some(Vec::new()));
    let subscribed = join.clone().with_subscribed_topic_names(Some(vec![named("orders")]));
    probe.ask("an epoch in an unknown group", beat.clone().with_member_epoch(1));
    probe.ask("no subscription", join.clone());
    probe.ask("no member id", subscribed.clone().with_member_id("".into()));
    probe.ask("no group", subscribed.clone().with_group_id(group("")));
    probe.ask("an unknown assignor", subscribed.clone().with_server_assignor(Some("dice".into())));
    probe.ask("a broken pattern", join.with_subscribed_topic_regex(Some("(".into())));
    let epoch = probe.ask("a first member", subscribed).member_epoch;
    probe.ask("an unknown member", beat.clone().with_member_id("bob".into()).with_member_epoch(epoch));
    probe.ask("a future epoch", beat.with_member_epoch(epoch + 5));
    probe.ask("in its epoch", commit("modern", "orders", &"ann".into(), epoch));
    probe.ask("in a future epoch", commit("modern", "orders", &"ann".into(), epoch + 5));
    probe.ask("of a topic in use", forget("modern", "orders"));
    describe(probe, "a consumer group", "modern");
}
