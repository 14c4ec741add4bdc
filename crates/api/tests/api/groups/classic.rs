//! The classic protocol, step by step.

use bytes::Bytes;
use shoal_kafka_codec::StrBytes;
use shoal_kafka_codec::messages::join_group_request::JoinGroupRequestProtocol;
use shoal_kafka_codec::messages::leave_group_request::MemberIdentity;
use shoal_kafka_codec::messages::offset_delete_request::{
    OffsetDeleteRequestPartition, OffsetDeleteRequestTopic,
};
use shoal_kafka_codec::messages::sync_group_request::SyncGroupRequestAssignment;

use super::*;
use crate::cluster::Client;

const SESSION_MS: u64 = 6_000;
const REBALANCE_MS: u64 = 3_000;
const REBALANCING: i16 = ErrorCode::RebalanceInProgress.code();
const UNKNOWN: i16 = ErrorCode::UnknownMemberId.code();

#[derive(Clone)]
struct Member {
    client: Client,
    id: StrBytes,
    instance: Option<StrBytes>,
    generation: i32,
}

fn join_request(protocols: &[&'static str]) -> JoinGroupRequest {
    let subscription = Bytes::from([&[0, 0, 0, 0, 0, 1, 0, 7], TOPIC.as_bytes()].concat());
    let protocol = JoinGroupRequestProtocol::default().with_metadata(subscription);
    JoinGroupRequest::default()
        .with_group_id(group())
        .with_session_timeout_ms(SESSION_MS as i32)
        .with_rebalance_timeout_ms(REBALANCE_MS as i32)
        .with_protocol_type("consumer".into())
        .with_protocols(protocols.iter().map(|&name| protocol.clone().with_name(name.into())).collect())
}

impl Member {
    /// It has asked to join.
    fn new(cluster: &mut Cluster, instance: Option<&'static str>) -> Self {
        let (client, instance) = (cluster.connect(0), instance.map(Into::into));
        let mut member = Self { client, id: StrBytes::default(), instance, generation: -1 };
        member.join(cluster);
        if member.instance.is_none() {
            assert_eq!(member.joined(cluster).error_code, ErrorCode::MemberIdRequired.code());
            member.join(cluster);
        }
        member
    }

    fn join(&self, cluster: &mut Cluster) {
        let request = join_request(&["range"]).with_member_id(self.id.clone());
        cluster.send(self.client, 9, &request.with_group_instance_id(self.instance.clone()));
    }

    fn joined(&mut self, cluster: &mut Cluster) -> JoinGroupResponse {
        let response = cluster.receive::<JoinGroupRequest>(self.client, 9).expect("an answer");
        (self.id, self.generation) = (response.member_id.clone(), response.generation_id);
        response
    }

    /// A leader assigns each member its id.
    fn sync(&self, cluster: &mut Cluster, joined: &JoinGroupResponse) {
        let assignments = joined.members.iter().map(|member| {
            let assignment = SyncGroupRequestAssignment::default().with_member_id(member.member_id.clone());
            assignment.with_assignment(member.member_id.clone().into_bytes())
        });
        let request = SyncGroupRequest::default().with_group_id(group()).with_member_id(self.id.clone());
        cluster.send(
            self.client,
            5,
            &request.with_generation_id(self.generation).with_assignments(assignments.collect()),
        );
    }

    fn synced(&self, cluster: &mut Cluster) -> SyncGroupResponse {
        cluster.receive::<SyncGroupRequest>(self.client, 5).expect("an answer")
    }

    fn heartbeat(&self, cluster: &mut Cluster) -> i16 {
        let request = HeartbeatRequest::default().with_group_id(group()).with_member_id(self.id.clone());
        let request =
            request.with_generation_id(self.generation).with_group_instance_id(self.instance.clone());
        cluster.call(self.client, 4, &request).error_code
    }

    fn leave(&self, cluster: &mut Cluster) {
        let me = MemberIdentity::default().with_member_id(self.id.clone());
        let request = LeaveGroupRequest::default().with_group_id(group()).with_members(vec![me]);
        assert_eq!(cluster.call(self.client, 5, &request).members[0].error_code, OK);
    }
}

/// Takes members that have all asked to join to a stable group, and puts the leader first.
fn finish_rebalance(cluster: &mut Cluster, members: &mut [Member]) {
    let answers = Vec::from_iter(members.iter_mut().map(|member| member.joined(cluster)));
    assert_eq!(answers.iter().map(|answer| answer.members.len()).sum::<usize>(), members.len());
    members.iter().zip(&answers).for_each(|(member, answer)| member.sync(cluster, answer));
    for member in &*members {
        assert_eq!(member.synced(cluster).assignment, member.id.as_bytes());
    }
    members.sort_by_key(|member| member.id != answers[0].leader);
}

fn stable<const N: usize>(instances: [Option<&'static str>; N]) -> (Cluster, [Member; N]) {
    let mut cluster = cluster(1);
    let mut members = instances.map(|instance| Member::new(&mut cluster, instance));
    cluster.wait(500);
    finish_rebalance(&mut cluster, &mut members);
    (cluster, members)
}

#[test]
fn every_version_can_join() {
    for version in 0..=9 {
        let (mut cluster, mut request) = (cluster(1), join_request(&["range"]));
        if version >= 4 {
            request.member_id = cluster.ask(0, version, &request).member_id;
        }
        let client = cluster.connect(0);
        cluster.send(client, version, &request);
        cluster.wait(500);
        let joined = cluster.receive::<JoinGroupRequest>(client, version).unwrap();
        assert_eq!((joined.error_code, joined.generation_id, joined.members.len()), (OK, 1, 1));
    }
}

#[test]
fn a_newcomer_starts_a_generation_and_the_old_one_can_commit_only_until_it_ends() {
    let (mut cluster, [old]) = stable([None]);
    let new = Member::new(&mut cluster, None);
    assert_eq!(old.heartbeat(&mut cluster), REBALANCING);
    assert_eq!(commit_as(&mut cluster, 0, &old.id, 1, 0), OK);
    old.join(&mut cluster);
    finish_rebalance(&mut cluster, &mut [old.clone(), new]);
    assert_eq!(commit_as(&mut cluster, 0, &old.id, 1, 0), ErrorCode::IllegalGeneration.code());
    assert_eq!(commit_as(&mut cluster, 0, &old.id, 2, 0), OK);
    assert_eq!(commit_as(&mut cluster, 0, "", -1, 0), UNKNOWN);
}

#[test]
fn a_member_with_nothing_in_common_is_refused_and_disturbs_nobody() {
    let (mut cluster, [member]) = stable([None]);
    for odd in [
        join_request(&["sticky"]),
        join_request(&[]),
        join_request(&["range"]).with_protocol_type("connect".into()),
    ] {
        assert_eq!(cluster.ask(0, 3, &odd).error_code, ErrorCode::InconsistentGroupProtocol.code());
    }
    assert_eq!(member.heartbeat(&mut cluster), OK);
}

#[test]
fn a_silent_member_is_expelled_when_its_session_ends() {
    let (mut cluster, [silent, live]) = stable([None; 2]);
    cluster.wait(SESSION_MS - 10);
    assert_eq!(live.heartbeat(&mut cluster), OK);
    cluster.wait(10);
    assert_eq!([&silent, &live].map(|member| member.heartbeat(&mut cluster)), [UNKNOWN, REBALANCING]);
    live.join(&mut cluster);
    finish_rebalance(&mut cluster, &mut [live]);
}

#[test]
fn a_rebalance_goes_on_without_a_member_that_does_not_join_or_a_leader_that_does_not_assign() {
    let (mut cluster, [mut leader, mut follower, late]) = stable([None; 3]);
    [&leader, &follower].iter().for_each(|member| member.join(&mut cluster));
    cluster.wait(REBALANCE_MS);
    assert_eq!((leader.joined(&mut cluster).members.len(), late.heartbeat(&mut cluster)), (2, UNKNOWN));

    let joined = follower.joined(&mut cluster);
    follower.sync(&mut cluster, &joined);
    cluster.wait(REBALANCE_MS);
    assert_eq!(
        (follower.synced(&mut cluster).error_code, leader.heartbeat(&mut cluster)),
        (REBALANCING, UNKNOWN)
    );
}

#[test]
fn a_static_member_restarts_unnoticed_and_fences_its_former_self() {
    let (mut cluster, [former, other]) = stable([Some("a"), Some("b")]);
    let mut again = Member::new(&mut cluster, Some("a"));
    let joined = again.joined(&mut cluster);
    assert_eq!((joined.generation_id, joined.skip_assignment, &joined.leader), (1, true, &again.id));
    again.sync(&mut cluster, &JoinGroupResponse::default());
    assert_eq!(again.synced(&mut cluster).assignment, former.id.as_bytes());

    move_coordinator(&mut cluster, 1);
    let codes =
        [former, again, other].map(|it| Member { client: cluster.connect(1), ..it }.heartbeat(&mut cluster));
    assert_eq!(codes, [ErrorCode::FencedInstanceId.code(), OK, OK]);
}

#[test]
fn a_stable_group_outlives_its_coordinator_and_sessions_start_anew() {
    let (mut cluster, mut members) = stable([None; 2]);
    cluster.wait(SESSION_MS - 1000);
    move_coordinator(&mut cluster, 1);
    cluster.wait(SESSION_MS - 1000);
    assert_eq!(members[0].heartbeat(&mut cluster), ErrorCode::NotCoordinator.code());
    members.iter_mut().for_each(|member| member.client = cluster.connect(1));
    assert_eq!(members[0].heartbeat(&mut cluster), OK);
    cluster.wait(1000);
    assert_eq!(members.map(|member| member.heartbeat(&mut cluster)), [REBALANCING, UNKNOWN]);
}

#[test]
fn a_rebalance_that_loses_its_coordinator_starts_again_without_the_member_that_left() {
    let (mut cluster, [mut first, mut second, leaver]) = stable([None; 3]);
    leaver.leave(&mut cluster);
    first.join(&mut cluster);
    move_coordinator(&mut cluster, 1);
    assert_eq!(first.joined(&mut cluster).error_code, ErrorCode::NotCoordinator.code());
    (first.client, second.client) = (cluster.connect(1), cluster.connect(1));
    assert_eq!(second.heartbeat(&mut cluster), REBALANCING);
    [&first, &second].iter().for_each(|member| member.join(&mut cluster));
    finish_rebalance(&mut cluster, &mut [first, second]);
}

#[test]
fn neither_a_group_nor_its_offsets_are_deleted_while_it_reads_them() {
    let (mut cluster, [member]) = stable([None]);
    let delete = DeleteGroupsRequest::default().with_groups_names(vec![group()]);
    let topic = OffsetDeleteRequestTopic::default().with_name(TopicName(TOPIC.into()));
    let topic = topic.with_partitions(vec![OffsetDeleteRequestPartition::default()]);
    let forget = OffsetDeleteRequest::default().with_group_id(group()).with_topics(vec![topic]);
    assert_eq!(
        cluster.ask(0, 0, &forget).topics[0].partitions[0].error_code,
        ErrorCode::GroupSubscribedToTopic.code()
    );
    assert_eq!(cluster.ask(0, 2, &delete).results[0].error_code, ErrorCode::NonEmptyGroup.code());

    member.leave(&mut cluster);
    assert_eq!(listed(&mut cluster, 0), ["dispatch Empty classic"]);
    assert_eq!(cluster.ask(0, 2, &delete).results[0].error_code, OK);
    move_coordinator(&mut cluster, 1);
    assert_eq!(cluster.ask(1, 2, &delete).results[0].error_code, ErrorCode::GroupIdNotFound.code());
}

#[test]
fn below_cluster_version_12_a_group_changes_protocol_only_when_it_is_empty() {
    let (mut cluster, [member]) = stable([None]);
    let other = consumer::join_request("a");
    assert_eq!(cluster.ask(0, 1, &other).error_code, ErrorCode::GroupIdNotFound.code());
    member.leave(&mut cluster);
    assert_eq!(cluster.ask(0, 1, &other).error_code, OK);
    assert_eq!(listed(&mut cluster, 0), ["dispatch Stable consumer"]);
    assert_eq!(
        cluster.ask(0, 3, &join_request(&["range"])).error_code,
        ErrorCode::InconsistentGroupProtocol.code()
    );
}

/// Java's `poll` throws if SyncGroup says that the coordinator is loading.
#[test]
fn a_coordinator_that_is_loading_sends_a_syncing_member_back_to_join() {
    let mut cluster = cluster(1);
    cluster.commit_and_fall_silent(0, 9, &commit(&[(0, 5)]));
    move_coordinator(&mut cluster, 1);
    let beat = cluster.ask(1, 4, &HeartbeatRequest::default().with_group_id(group()));
    assert_eq!(beat.error_code, ErrorCode::CoordinatorNotAvailable.code());
    let sync = cluster.ask(1, 5, &SyncGroupRequest::default().with_group_id(group()));
    assert_eq!(sync.error_code, ErrorCode::RebalanceInProgress.code());
}

#[test]
fn a_late_join_or_removal_does_not_fence_a_static_members_successor() {
    let mut cluster = cluster(1);
    let [dead, tool] = [0, 0].map(|broker| cluster.connect(broker));
    let mut successor = Member::new(&mut cluster, Some("dock-1"));
    cluster.wait(600);
    successor.joined(&mut cluster);
    cluster.gone.extend([dead.id, tool.id]);
    Member { client: dead, id: StrBytes::default(), ..successor.clone() }.join(&mut cluster);
    let named = MemberIdentity::default().with_group_instance_id(successor.instance.clone());
    cluster.send(tool, 5, &LeaveGroupRequest::default().with_group_id(group()).with_members(vec![named]));
    cluster.wait(1000);
    successor.join(&mut cluster);
    assert_eq!(successor.joined(&mut cluster).error_code, OK);
}
