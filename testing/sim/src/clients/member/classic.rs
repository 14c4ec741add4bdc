//! The classic protocol, with an eager assignor: a member gives up all its partitions before it joins again.
//! In a mixed group some members are cooperative, and all embed what real consumers do.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::{Buf, Bytes};
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::{
    HeartbeatRequest, JoinGroupRequest, JoinGroupResponse, LeaveGroupRequest, SyncGroupRequest,
};

use super::{Member, Protocol, REQUEST_TIMEOUT};
use crate::clients::{TopicPartition, Trouble, outcome, text};
use crate::promise::broken;
use crate::{ms, secs};

/// The shortest that a broker allows.
const SESSION: Duration = secs(6);
/// A subscription of version 0 that names no topic. Only the leader would read it, and ours needs none.
const SUBSCRIPTION: Bytes = Bytes::from_static(&[0; 6]);

impl Member {
    pub(super) async fn poll_classic(&mut self) -> Result<(), Trouble> {
        let asked = match self.epoch {
            Some(generation) => self.heartbeat(generation).await?,
            None => {
                let joined = self.join().await?;
                self.sync(&joined).await?
            }
        };
        self.confirm(asked);
        self.renewed_at = self.epoch.map(|_| asked);
        Ok(())
    }

    pub(super) async fn leave_classic(&mut self) -> Result<(), Trouble> {
        let me = MemberIdentity::default()
            .with_member_id(self.id.clone())
            .with_group_instance_id(self.instance.clone());
        let request = LeaveGroupRequest::default().with_group_id(self.group_id()).with_members(vec![me]);
        self.call(&request, 4, REQUEST_TIMEOUT).await.map(drop)
    }

    async fn heartbeat(&mut self, generation: i32) -> Result<Duration, Trouble> {
        let request = HeartbeatRequest::default()
            .with_group_id(self.group_id())
            .with_generation_id(generation)
            .with_member_id(self.id.clone())
            .with_group_instance_id(self.instance.clone());
        let (asked, answer) = self.call(&request, 4, REQUEST_TIMEOUT).await?;
        outcome(answer.error_code).map(|()| asked)
    }

    async fn join(&mut self) -> Result<JoinGroupResponse, Trouble> {
        let is_mixed = self.group.protocol == Protocol::Mixed;
        let subscription = if is_mixed { self.subscription() } else { SUBSCRIPTION };
        let protocol =
            JoinGroupRequestProtocol::default().with_name(text("deal")).with_metadata(subscription);
        let request = JoinGroupRequest::default()
            .with_group_id(self.group_id())
            .with_session_timeout_ms(SESSION.as_millis() as i32)
            .with_rebalance_timeout_ms(self.group.rebalance_timeout.as_millis() as i32)
            .with_member_id(self.id.clone())
            .with_group_instance_id(self.instance.clone())
            .with_protocol_type(text("consumer"))
            .with_protocols(vec![protocol]);
        let before = self.sim.world().checks.ownership.newest_generation(&self.group.name);
        // Only from version 9 can a static leader be told that it need not assign.
        let version = self.sim.roll(|dice| dice.pick(&[5, 9]));
        // One that gives up early may miss the answer.
        let timeout =
            self.sim.roll(|dice| dice.span(ms(200), self.group.rebalance_timeout + REQUEST_TIMEOUT));
        let (_, answer) = self.call(&request, version, timeout).await?;
        self.id = answer.member_id.clone();
        outcome(answer.error_code)?;
        // In a consumer group nobody leads, and each member has a generation of its own.
        if is_mixed {
            return Ok(answer);
        }
        // The id of a static member begins with its instance's name.
        let leader = match answer.leader.split_once('-') {
            Some((instance, _)) if !instance.is_empty() => instance,
            _ => &answer.leader,
        };
        self.sim.world().checks.ownership.join(&self.group.name, before, answer.generation_id, leader);
        Ok(answer)
    }

    async fn sync(&mut self, joined: &JoinGroupResponse) -> Result<Duration, Trouble> {
        let is_mixed = self.group.protocol == Protocol::Mixed;
        let assignments = match is_mixed {
            _ if joined.skip_assignment => Vec::new(),
            true => self.assign_cooperatively(joined),
            false => self.assign(joined),
        };
        let request = SyncGroupRequest::default()
            .with_group_id(self.group_id())
            .with_generation_id(joined.generation_id)
            .with_member_id(self.id.clone())
            .with_group_instance_id(self.instance.clone())
            .with_assignments(assignments);
        let (asked, answer) = self.call(&request, 4, self.group.rebalance_timeout + REQUEST_TIMEOUT).await?;
        outcome(answer.error_code)?;
        let owned = match is_mixed {
            true => super::embedded::read_assignment(answer.assignment),
            false => self.read_assignment(joined.generation_id, answer.assignment),
        };
        let Some(owned) = owned else {
            broken!(
                OneOwner,
                "member {} of {} was not given its assignment of generation {}",
                self.number,
                self.group.name,
                joined.generation_id
            )
        };
        // A cooperative member that has given something up joins again, to say so.
        self.epoch = owned.is_superset(&self.owned).then_some(joined.generation_id);
        self.set_owned(owned);
        Ok(asked)
    }

    /// Deals the partitions out in turn, beginning elsewhere in each generation so that they change hands. An
    /// assignment is the generation, and then the position of each partition in the group's list.
    fn assign(&self, joined: &JoinGroupResponse) -> Vec<SyncGroupRequestAssignment> {
        let (generation, members) = (joined.generation_id, joined.members.len());
        let assignments = joined.members.iter().enumerate().map(|(seat, member)| {
            let positions = 0..self.group.partitions.len();
            let dealt = positions.filter(|position| (position + generation as usize) % members == seat);
            let words = [generation].into_iter().chain(dealt.map(|position| position as i32));
            SyncGroupRequestAssignment::default()
                .with_member_id(member.member_id.clone())
                .with_assignment(words.flat_map(i32::to_be_bytes).collect())
        });
        assignments.collect()
    }

    fn read_assignment(&self, generation: i32, mut bytes: Bytes) -> Option<BTreeSet<TopicPartition>> {
        let mut words = std::iter::from_fn(|| bytes.try_get_i32().ok());
        let is_current = words.next() == Some(generation);
        is_current.then(|| words.map(|position| self.group.partitions[position as usize].clone()).collect())
    }
}
