//! The consumer protocol of KIP-848.

use std::collections::BTreeSet;

use shoal_base::TopicId;
use shoal_kafka_codec::messages::consumer_group_heartbeat_request::TopicPartitions;
use shoal_kafka_codec::messages::leave_group_request::MemberIdentity;
use shoal_metadata::{Operation, ResourceKind};

use super::*;
use crate::locked::allowing;

const REBALANCE_MS: u64 = 3_000;
const SESSION_MS: u64 = 45_000;

pub fn join_request(id: &str) -> ConsumerGroupHeartbeatRequest {
    ConsumerGroupHeartbeatRequest::default()
        .with_group_id(group())
        .with_member_id(id.to_owned().into())
        .with_rebalance_timeout_ms(REBALANCE_MS as i32)
        .with_subscribed_topic_names(Some(vec![TopicName(TOPIC.into())]))
}

struct Member {
    /// What it says of itself.
    full: ConsumerGroupHeartbeatRequest,
    epoch: i32,
    /// It lets go as soon as it is told to, and says so in its next heartbeat.
    owned: BTreeSet<(Uuid, i32)>,
}

impl Member {
    fn join(cluster: &mut Cluster, full: ConsumerGroupHeartbeatRequest) -> Self {
        let mut member = Self { full, epoch: 0, owned: BTreeSet::new() };
        assert_eq!(member.beat(cluster), OK);
        member
    }

    fn send(&self, cluster: &mut Cluster, epoch: i32) -> ConsumerGroupHeartbeatResponse {
        let owned = self.owned.iter().map(|&(topic, index)| {
            TopicPartitions::default().with_topic_id(topic).with_partitions(vec![index])
        });
        let request = self.full.clone().with_member_epoch(epoch).with_topic_partitions(Some(owned.collect()));
        let coordinator = cluster.image.partition(home(cluster)).unwrap().leader.unwrap();
        cluster.ask(coordinator.0 as usize, 1, &request)
    }

    fn beat(&mut self, cluster: &mut Cluster) -> i16 {
        let response = self.send(cluster, self.epoch);
        if let Some(assignment) = response.assignment {
            let topics = assignment.topic_partitions.iter();
            self.owned =
                topics.flat_map(|it| it.partitions.iter().map(|&index| (it.topic_id, index))).collect();
            self.epoch = response.member_epoch;
        }
        response.error_code
    }
}

fn shares(cluster: &mut Cluster, members: &mut [&mut Member]) -> Vec<usize> {
    for _ in 0..3 {
        members.iter_mut().for_each(|member| assert_eq!(member.beat(cluster), OK));
    }
    members.iter().map(|member| member.owned.len()).collect()
}

fn pair(cluster: &mut Cluster) -> [Member; 2] {
    ["a", "b"].map(|id| Member::join(cluster, join_request(id)))
}

#[test]
fn a_partition_moves_only_once_its_owner_has_let_go_even_across_a_change_of_coordinator() {
    let mut cluster = cluster(4);
    let [mut a, mut b] = pair(&mut cluster);
    a.beat(&mut cluster);
    move_coordinator(&mut cluster, 1);
    b.beat(&mut cluster);
    assert_eq!((a.owned.len(), b.owned.len()), (2, 0));
    assert_eq!(listed(&mut cluster, 1), ["dispatch Reconciling consumer"]);
    assert_eq!(shares(&mut cluster, &mut [&mut a, &mut b]), [2, 2]);

    let epoch = a.epoch;
    move_coordinator(&mut cluster, 0);
    assert_eq!((shares(&mut cluster, &mut [&mut a, &mut b]), a.epoch), (vec![2, 2], epoch));
    // It gives no list so soon after it has lost the group.
    cluster.wait(2000);
    assert_eq!(listed(&mut cluster, 0), ["dispatch Stable consumer"]);
}

#[test]
fn a_member_that_will_not_let_go_or_falls_silent_is_expelled() {
    let mut cluster = cluster(4);
    let [a, mut b] = pair(&mut cluster);
    a.send(&mut cluster, a.epoch);
    cluster.wait(REBALANCE_MS);
    assert_eq!(a.send(&mut cluster, a.epoch).error_code, ErrorCode::UnknownMemberId.code());
    assert_eq!(shares(&mut cluster, &mut [&mut b]), [4]);
    cluster.wait(SESSION_MS);
    assert_eq!(listed(&mut cluster, 0), ["dispatch Empty consumer"]);
}

#[test]
fn a_commit_from_an_older_epoch_counts_only_for_partitions_held_since() {
    let mut cluster = cluster(2);
    let [mut a, mut b] = pair(&mut cluster);
    let old = a.epoch;
    shares(&mut cluster, &mut [&mut a, &mut b]);
    let [kept, lost] = [&a, &b].map(|member| member.owned.first().unwrap().1);
    b.send(&mut cluster, -1);
    assert_eq!(shares(&mut cluster, &mut [&mut a]), [2]);
    let codes = [kept, lost].map(|partition| commit_as(&mut cluster, 0, "a", old, partition));
    assert_eq!(codes, [OK, ErrorCode::StaleMemberEpoch.code()]);
    assert_eq!(a.send(&mut cluster, old).error_code, ErrorCode::FencedMemberEpoch.code());
}

#[test]
fn a_static_members_partitions_wait_for_it() {
    let mut cluster = cluster(4);
    let lasting = |id| join_request(id).with_instance_id(Some("dock-1".into()));
    let (mut a, mut b) =
        (Member::join(&mut cluster, lasting("a")), Member::join(&mut cluster, join_request("b")));
    shares(&mut cluster, &mut [&mut a, &mut b]);
    assert_eq!(cluster.ask(0, 1, &lasting("c")).error_code, ErrorCode::UnreleasedInstanceId.code());

    a.send(&mut cluster, -2);
    assert_eq!(shares(&mut cluster, &mut [&mut b]), [2]);
    let again = Member::join(&mut cluster, lasting("c"));
    assert_eq!((&again.owned, again.epoch), (&a.owned, a.epoch));
    assert_eq!(a.beat(&mut cluster), ErrorCode::FencedInstanceId.code());
}

#[test]
fn a_pattern_follows_topics_as_they_come_grow_and_go() {
    let mut cluster = cluster(1);
    let by = |pattern: &'static str| {
        join_request("a").with_subscribed_topic_names(None).with_subscribed_topic_regex(Some(pattern.into()))
    };
    assert_eq!(cluster.ask(0, 1, &by("a)(b")).error_code, ErrorCode::InvalidRegularExpression.code());
    let mut member = Member::join(&mut cluster, by(r"freight(-\d+)?"));
    cluster.create("freight-7", Uuid::from_u128(7), 2);
    cluster.create("air-freight", Uuid::from_u128(8), 10);
    assert_eq!(shares(&mut cluster, &mut [&mut member]), [3]);
    cluster.commit([Record::PartitionsAdded(TopicId(0), vec![Partition::new([BrokerId(0)])])]);
    assert_eq!(shares(&mut cluster, &mut [&mut member]), [4]);
    cluster.commit([Record::TopicDeleted(TopicId(0))]);
    assert_eq!(shares(&mut cluster, &mut [&mut member]), [2]);
}

#[test]
fn no_partition_has_two_owners_whatever_is_lost_and_the_group_always_settles() {
    for mut state in 0..20u64 {
        let mut below = |bound: usize| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (state >> 33) as usize % bound
        };
        let (mut cluster, mut members) = (cluster(12), Vec::<Member>::new());
        for step in 0..300 {
            let some = below(members.len().max(1));
            match below(12) {
                0 if members.len() > 1 => _ = members.remove(some).send(&mut cluster, -1),
                1 => cluster.commit([succession(&cluster, below(2) as i32)]),
                choice if choice == 2 || members.is_empty() => {
                    let assignor = Some(["uniform", "range"][below(2)].into());
                    members.push(Member::join(
                        &mut cluster,
                        join_request(&step.to_string()).with_server_assignor(assignor),
                    ));
                }
                3 | 4 => _ = members[some].send(&mut cluster, members[some].epoch), // the answer is lost
                _ if members[some].beat(&mut cluster) == ErrorCode::FencedMemberEpoch.code() => {
                    members[some] = Member::join(&mut cluster, members[some].full.clone());
                }
                _ => {}
            }
            let owned = Vec::from_iter(members.iter().flat_map(|member| &member.owned));
            assert_eq!(BTreeSet::from_iter(&owned).len(), owned.len(), "at step {step}");
        }
        for member in &mut members {
            if member.beat(&mut cluster) != OK {
                *member = Member::join(&mut cluster, member.full.clone());
            }
        }
        let shares = shares(&mut cluster, &mut Vec::from_iter(&mut members));
        assert_eq!(shares.iter().sum::<usize>(), 12);
    }
}

#[test]
fn an_operator_removes_a_static_member_by_its_lasting_name() {
    let mut cluster = cluster(4);
    let mut a = Member::join(&mut cluster, join_request("a").with_instance_id(Some("dock-1".into())));
    let mut b = Member::join(&mut cluster, join_request("b"));
    shares(&mut cluster, &mut [&mut a, &mut b]);
    a.send(&mut cluster, -2);
    let named = [("b", "dock-1"), ("", "dock-2"), ("", "dock-1")].map(|(member, instance)| {
        MemberIdentity::default().with_member_id(member.into()).with_group_instance_id(Some(instance.into()))
    });
    let left =
        cluster.ask(0, 5, &LeaveGroupRequest::default().with_group_id(group()).with_members(named.into()));
    let codes = Vec::from_iter(left.members.iter().map(|member| member.error_code));
    assert_eq!(codes, [ErrorCode::FencedInstanceId.code(), ErrorCode::UnknownMemberId.code(), OK]);
    assert_eq!(shares(&mut cluster, &mut [&mut b]), [4]);
}

/// A member that is bound by ACLs and, like a stock client, says only what has changed.
struct Terse {
    epoch: i32,
    owned: Vec<TopicPartitions>,
    has_news: bool,
}

impl Terse {
    fn join_by_pattern() -> (Cluster, Self) {
        let mut cluster = with_groups(Cluster::locked(1));
        cluster.commit([
            Record::AclAdded(allowing("ann", Operation::Read, ResourceKind::Group, &group())),
            Record::AclAdded(allowing("ann", Operation::Read, ResourceKind::Topic, TOPIC)),
        ]);
        cluster.create("freight-secret", Uuid::from_u128(7), 2);
        let mut member = Self { epoch: 0, owned: Vec::new(), has_news: false };
        let join = join_request("a").with_subscribed_topic_names(None);
        member.send(&mut cluster, join.with_subscribed_topic_regex(Some("freight.*".into())));
        (cluster, member)
    }

    fn send(&mut self, cluster: &mut Cluster, request: ConsumerGroupHeartbeatRequest) {
        let client = cluster.connect_as("ann");
        let response = cluster.call(client, 1, &request);
        assert_eq!(response.error_code, OK);
        self.epoch = response.member_epoch;
        if let Some(assignment) = response.assignment {
            let owned = Vec::from_iter(assignment.topic_partitions.into_iter().map(|it| {
                TopicPartitions::default().with_topic_id(it.topic_id).with_partitions(it.partitions)
            }));
            self.has_news |= std::mem::replace(&mut self.owned, owned) != self.owned;
        }
    }

    /// How many partitions it has after a while.
    fn share(&mut self, cluster: &mut Cluster) -> usize {
        for _ in 0..3 {
            let news = std::mem::take(&mut self.has_news).then(|| self.owned.clone());
            let beat =
                ConsumerGroupHeartbeatRequest::default().with_group_id(group()).with_member_id("a".into());
            self.send(cluster, beat.with_member_epoch(self.epoch).with_topic_partitions(news));
            cluster.wait(REBALANCE_MS - 500);
        }
        self.owned.iter().map(|topic| topic.partitions.len()).sum()
    }
}

#[test]
fn a_pattern_follows_the_rights_of_its_member() {
    let (mut cluster, mut member) = Terse::join_by_pattern();
    assert_eq!(member.share(&mut cluster), 1);
    let right = allowing("ann", Operation::Read, ResourceKind::Topic, "freight-secret");
    cluster.commit([Record::AclAdded(right.clone())]);
    assert_eq!(member.share(&mut cluster), 3);
    cluster.commit([Record::AclRemoved(right)]);
    assert_eq!(member.share(&mut cluster), 1);
}

#[test]
fn a_member_need_not_give_up_a_topic_that_it_was_never_told_of() {
    let (mut cluster, mut member) = Terse::join_by_pattern();
    assert_eq!(member.share(&mut cluster), 1);
    cluster.commit([Record::TopicDeleted(cluster.image.topic_named("freight-secret").unwrap().id)]);
    assert_eq!(member.share(&mut cluster), 1);
}

#[test]
fn a_dead_member_is_expelled_though_no_coordinator_lasts_for_a_whole_session() {
    let mut cluster = cluster(4);
    let [mut a, mut b] = pair(&mut cluster);
    shares(&mut cluster, &mut [&mut a, &mut b]);
    for (to, share) in [(1, 2), (0, 2), (1, 4)] {
        cluster.wait(SESSION_MS / 3);
        assert_eq!(a.beat(&mut cluster), OK);
        cluster.wait(SESSION_MS / 3);
        assert_eq!(shares(&mut cluster, &mut [&mut a]), [share]);
        move_coordinator(&mut cluster, to);
    }
}

#[test]
fn a_member_that_was_long_silent_and_has_spoken_gets_a_whole_session_from_the_next_coordinator() {
    let mut cluster = cluster(4);
    let mut a = Member::join(&mut cluster, join_request("a"));
    for to in [1, 0, 1] {
        cluster.wait(SESSION_MS - 1000);
        assert_eq!(a.beat(&mut cluster), OK);
        move_coordinator(&mut cluster, to);
    }
}

#[test]
fn a_dead_member_is_expelled_though_no_coordinator_lasts_for_half_a_session() {
    let mut cluster = cluster(4);
    let [mut a, mut b] = pair(&mut cluster);
    shares(&mut cluster, &mut [&mut a, &mut b]);
    for moves in 1..10 {
        move_coordinator(&mut cluster, moves % 2);
        cluster.wait(SESSION_MS / 3);
        a.beat(&mut cluster);
    }
    assert!(shares(&mut cluster, &mut [&mut a]) == [4], "a dead member has outlived three sessions");
}

/// After a heartbeat has timed out, librdkafka sends the next one as short as ever.
#[test]
fn an_assignment_is_repeated_until_its_member_says_that_it_has_it() {
    for moves in [false, true] {
        let mut cluster = cluster(4);
        let [mut a, mut b] = pair(&mut cluster);
        shares(&mut cluster, &mut [&mut a]);
        let lost = b.send(&mut cluster, b.epoch);
        assert_eq!(lost.member_epoch, b.epoch);
        if moves {
            move_coordinator(&mut cluster, 1);
        }
        b.full = ConsumerGroupHeartbeatRequest::default().with_group_id(group()).with_member_id("b".into());
        assert_eq!(shares(&mut cluster, &mut [&mut b]), [2], "the lost answer was never made up for");
        assert_eq!(b.send(&mut cluster, b.epoch).assignment, None);
    }
}

#[test]
fn coordinators_of_four_seconds_each_expel_the_dead_within_two_sessions_and_spare_the_living() {
    let mut cluster = cluster(4);
    let [mut a, mut b] = pair(&mut cluster);
    shares(&mut cluster, &mut [&mut a, &mut b]);
    for moves in 1..=2 * SESSION_MS / 4000 {
        move_coordinator(&mut cluster, (moves % 2) as _);
        cluster.wait(3500);
        assert_eq!(a.beat(&mut cluster), OK);
    }
    assert_eq!(shares(&mut cluster, &mut [&mut a]), [4]);
}

/// A heartbeat's answer cannot be confirmed, so the coordinator drops what it has in memory. It then stays cut off for so long.
fn load_again(cluster: &mut Cluster, member: &Member, outage_ms: u64) {
    let client = cluster.connect(0);
    cluster.silent = true;
    cluster.send(
        client,
        1,
        &member.full.clone().with_member_epoch(member.epoch).with_rack_id(Some("new".into())),
    );
    cluster.wait(4000);
    let answer = cluster.receive::<ConsumerGroupHeartbeatRequest>(client, 1).unwrap();
    assert_eq!(answer.error_code, ErrorCode::NotCoordinator.code());
    cluster.wait(outage_ms);
    cluster.silent = false;
    cluster.wait(2000);
}

#[test]
fn a_coordinator_that_loads_again_gives_a_long_silent_member_just_half_a_session() {
    for outage_ms in [0, 2 * SESSION_MS] {
        let mut cluster = cluster(4);
        let [mut a, mut b] = pair(&mut cluster);
        shares(&mut cluster, &mut [&mut a, &mut b]);
        cluster.wait(SESSION_MS - 6000);
        assert_eq!(a.beat(&mut cluster), OK);
        load_again(&mut cluster, &a, outage_ms);
        cluster.wait(SESSION_MS / 2 - 2100);
        assert_eq!(shares(&mut cluster, &mut [&mut a]), [2]);
        cluster.wait(2200);
        assert_eq!(shares(&mut cluster, &mut [&mut a]), [4], "a dead member has got a second session");
    }
}

/// With so long a session, nothing is written down between two loads.
#[test]
fn and_no_more_if_it_loads_twice_in_one_outage() {
    let mut cluster = cluster(4);
    cluster.set("group.consumer.session.timeout.ms", "160000");
    let [mut a, mut b] = pair(&mut cluster);
    shares(&mut cluster, &mut [&mut a, &mut b]);
    cluster.wait(100_000);
    assert_eq!(a.beat(&mut cluster), OK);
    cluster.silent = true;
    for _ in 0..28 {
        let client = cluster.connect(0);
        cluster.send(client, 1, &a.full.clone().with_member_epoch(a.epoch));
        cluster.wait(500);
    }
    cluster.silent = false;
    cluster.wait(70_000);
    assert_eq!(shares(&mut cluster, &mut [&mut a]), [2]);
    cluster.wait(15_000);
    assert_eq!(shares(&mut cluster, &mut [&mut a]), [4], "a dead member has got a second session");
}

#[test]
fn but_a_whole_one_to_a_member_that_was_silent_only_while_nobody_was_answered() {
    let mut cluster = cluster(4);
    let [mut a, mut b] = pair(&mut cluster);
    shares(&mut cluster, &mut [&mut a, &mut b]);
    cluster.wait(SESSION_MS / 2 - 1000);
    assert_eq!(a.beat(&mut cluster), OK);
    cluster.wait(SESSION_MS / 2 - 5000);
    load_again(&mut cluster, &a, 0);
    cluster.wait(SESSION_MS - 2100);
    assert_eq!(shares(&mut cluster, &mut [&mut a, &mut b]), [2, 2]);
}

/// Like librdkafka, the member names its partitions only after an answer has changed them.
#[test]
fn a_partition_moves_on_from_a_member_that_never_heard_of_it() {
    for does_the_coordinator_move in [false, true] {
        let mut cluster = cluster(2);
        let by_range = |id| join_request(id).with_server_assignor(Some("range".into()));
        let [mut a, mut c] = ["a", "c"].map(|id| Member::join(&mut cluster, by_range(id)));
        c.beat(&mut cluster);
        shares(&mut cluster, &mut [&mut a]);
        let terse =
            ConsumerGroupHeartbeatRequest::default().with_group_id(group()).with_member_id("c".into());
        let terse = terse.with_member_epoch(c.epoch);
        let lost = cluster.ask(0, 1, &terse);
        assert_eq!(lost.assignment.unwrap().topic_partitions.len(), 1);
        let mut b = Member::join(&mut cluster, by_range("b"));
        if does_the_coordinator_move {
            move_coordinator(&mut cluster, 1);
        }
        let heard = cluster.ask(does_the_coordinator_move.into(), 1, &terse).assignment.unwrap();
        if let Some(topic) = heard.topic_partitions.first() {
            c.owned.insert((topic.topic_id, topic.partitions[0]));
            shares(&mut cluster, &mut [&mut c]);
        }
        assert_eq!(shares(&mut cluster, &mut [&mut a, &mut b]), [1, 1], "nobody reads the partition");
    }
}

#[test]
fn a_member_that_confirms_nothing_to_a_new_coordinator_is_still_told_to_let_go() {
    let mut cluster = cluster(2);
    let mut a = Member::join(&mut cluster, join_request("a"));
    a.beat(&mut cluster);
    move_coordinator(&mut cluster, 1);
    Member::join(&mut cluster, join_request("b"));
    let terse = ConsumerGroupHeartbeatRequest::default().with_group_id(group()).with_member_id("a".into());
    let terse = terse.with_member_epoch(a.epoch);
    let told =
        [(); 3].map(|()| cluster.ask(1, 1, &terse).assignment.unwrap().topic_partitions[0].partitions.len());
    assert_eq!(told, [2, 2, 1]);
}
