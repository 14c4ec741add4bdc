//! Consumer groups. Each handler puts its request to the coordinator as questions, and words the answers.

mod arrivals;
mod consumer_group_describe;
mod consumer_group_heartbeat;
mod delete_groups;
mod describe_groups;
mod find_coordinator;
mod list_groups;
mod membership;
mod offset_commit;
mod offset_delete;
mod offset_fetch;
mod past_ends;
mod questions;
pub(crate) mod referrals;
mod unlogged;

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_groups::{Caller, Client, Refusal, State};
use shoal_kafka_codec::messages::GroupId;
use shoal_kafka_codec::{ErrorCode, StrBytes};
use shoal_metadata::{Image, ResourceKind};

use crate::Api;
use crate::failure::Failure;
use crate::handler::Call;
use crate::inquiries::LEFT_CONNECTION;
use crate::security::Rights;
use crate::topics::by_topic;

pub(crate) use arrivals::{CutWait, MirroredOffsetWait, awaits_cuts};
pub(crate) use offset_commit::{check_commit, position};
pub(crate) use past_ends::{Held, StaleCommitCheck};
pub(crate) use questions::{Answered, Groups, partition_code};
pub(crate) use unlogged::AuditWait;

/// A request along with its client's name for itself.
pub(crate) struct Signed<R> {
    pub client: String,
    pub request: R,
}

impl Api {
    pub(crate) fn client(&self, call: &Call<'_>, name: String) -> Client {
        let host = self.connections.origin(call.to.connection).map(|from| format!("/{}", from.address.ip()));
        Client { name, host: host.unwrap_or_default() }
    }
}

/// A negative epoch is an outsider's.
pub(crate) fn caller(member: &str, instance: &Option<StrBytes>, epoch: i32) -> Caller {
    Caller { member: member.to_owned(), instance: owned(instance), epoch: (epoch >= 0).then_some(epoch) }
}

pub(crate) fn owned(text: &Option<StrBytes>) -> Option<String> {
    text.as_deref().map(str::to_owned)
}

fn millis(ms: i32) -> Option<Duration> {
    u64::try_from(ms).ok().map(Duration::from_millis)
}

/// Or a small request could ask for a large answer over and over.
pub(crate) fn each_once(mut groups: Vec<GroupId>) -> Vec<GroupId> {
    let mut seen = BTreeSet::new();
    groups.retain(|group| seen.insert(group.clone()));
    groups
}

/// For a response's field of that name, which is left at its default unless the client has `asked`.
pub(crate) fn operations(image: &Image, rights: &Rights, asked: bool, group: &str, error_code: i16) -> i32 {
    if asked && error_code == 0 { rights.operations(image, ResourceKind::Group, group) } else { i32::MIN }
}

/// What is shown of a group that does not exist.
pub(crate) const DEAD: &str = "Dead";

pub(crate) fn name_of_state(state: State) -> &'static str {
    match state {
        State::Empty => "Empty",
        State::PreparingRebalance => "PreparingRebalance",
        State::CompletingRebalance => "CompletingRebalance",
        State::Reconciling => "Reconciling",
        State::Stable => "Stable",
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::NotCoordinator => ErrorCode::NotCoordinator,
            Refusal::Loading | Refusal::Busy | Refusal::Crossed | Refusal::Unsettled => {
                ErrorCode::CoordinatorLoadInProgress
            }
            Refusal::Displaced => ErrorCode::PolicyViolation,
            Refusal::MayFollowLateOffsets => ErrorCode::InvalidTxnState,
            Refusal::LeftConnection => LEFT_CONNECTION,
            Refusal::InvalidGroupId => ErrorCode::InvalidGroupId,
            Refusal::UnknownGroup | Refusal::OtherKind(_) | Refusal::OtherType => ErrorCode::GroupIdNotFound,
            Refusal::NotEmpty | Refusal::OwesLetters => ErrorCode::NonEmptyGroup,
            Refusal::Full => ErrorCode::GroupMaxSizeReached,
            Refusal::NoRoomForOffsets => ErrorCode::InvalidCommitOffsetSize,
            Refusal::UnknownMember => ErrorCode::UnknownMemberId,
            Refusal::FencedInstance => ErrorCode::FencedInstanceId,
            Refusal::InstanceInUse => ErrorCode::UnreleasedInstanceId,
            Refusal::WrongGeneration => ErrorCode::IllegalGeneration,
            Refusal::FencedEpoch => ErrorCode::FencedMemberEpoch,
            Refusal::StaleEpoch => ErrorCode::StaleMemberEpoch,
            Refusal::Rebalancing => ErrorCode::RebalanceInProgress,
            Refusal::NoCommonProtocol => ErrorCode::InconsistentGroupProtocol,
            Refusal::InvalidSession => ErrorCode::InvalidSessionTimeout,
            Refusal::InvalidPattern => ErrorCode::InvalidRegularExpression,
            Refusal::Invalid(_) => ErrorCode::InvalidRequest,
        };
        Self::new(code, refusal.to_string())
    }
}
