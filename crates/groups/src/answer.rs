//! What a group tells its clients.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_base::PartitionId;

use crate::{Assignor, Client, Partitions, Position};

pub type Outcome = Result<Answer, Refusal>;
pub type Committed = BTreeMap<PartitionId, Position>;

#[derive(Debug, PartialEq)]
pub enum Answer {
    Done,
    /// Join again, with this id.
    Named(String),
    Joined(Joined),
    Synced {
        protocol_type: String,
        protocol: String,
        assignment: Bytes,
    },
    /// For each who was named.
    Left(Vec<Result<(), Refusal>>),
    /// There is an assignment only if it may be news.
    Beat {
        member: String,
        epoch: i32,
        interval: Duration,
        assignment: Option<Partitions>,
    },
    /// And the partitions whose offsets an open transaction may yet change.
    Offsets(Committed, Partitions),
    /// The offsets were deleted, except these, whose topics the group still reads.
    DeletedExcept(Partitions),
    Described(Description),
    /// The groups of this partition of the topic.
    Listed(u32, Vec<(String, Summary)>),
    ShareBeat(shoal_shares::Membership),
    ShareProgress(BTreeMap<PartitionId, shoal_shares::Progress>),
    /// The topics in which the share group had any progress.
    Forgotten(BTreeSet<shoal_base::TopicId>),
}

impl Answer {
    /// Roughly what it takes in memory, or in a response, beyond what the question did.
    pub(crate) fn bytes(&self) -> usize {
        const ENTRY: usize = 128;
        const PARTITION: usize = 16;
        let classic = |member: &ClassicMember| {
            ENTRY
                + member.id.len()
                + member.client.name.len()
                + member.metadata.len()
                + member.assignment.len()
        };
        let consumer = |member: &ConsumerMember| {
            let texts = member
                .topics
                .iter()
                .chain(&member.pattern)
                .chain(&member.rack)
                .chain([&member.id, &member.client.name]);
            texts.map(|text| ENTRY + text.len()).sum::<usize>()
                + PARTITION * (member.assigned.len() + member.target.len())
        };
        match self {
            Self::Done | Self::Named(_) | Self::Left(_) | Self::DeletedExcept(_) | Self::Forgotten(_) => 0,
            Self::ShareBeat(it) => PARTITION * it.assignment.as_ref().map_or(0, Partitions::len),
            Self::ShareProgress(all) => all.values().map(|it| ENTRY + it.bytes()).sum(),
            Self::Joined(joined) => joined.members.iter().map(classic).sum(),
            Self::Synced { assignment, .. } => assignment.len(),
            Self::Beat { assignment, .. } => PARTITION * assignment.as_ref().map_or(0, Partitions::len),
            Self::Offsets(committed, pending) => {
                committed.values().map(|position| ENTRY + position.note.len()).sum::<usize>()
                    + PARTITION * pending.len()
            }
            Self::Described(description) => match &description.members {
                Members::Classic { members, .. } => members.iter().map(classic).sum(),
                Members::Consumer { members, .. } => members.iter().map(consumer).sum(),
                Members::Share { members, .. } => members
                    .iter()
                    .map(|it| ENTRY * (2 + it.topics.len()) + PARTITION * it.assigned.len())
                    .sum(),
            },
            Self::Listed(_, groups) => {
                groups.iter().map(|(id, summary)| ENTRY + id.len() + summary.protocol_type.len()).sum()
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// A change that is refused so may still take effect.
    #[error("This broker does not coordinate the group.")]
    NotCoordinator,
    #[error("The coordinator is still reading the group's records.")]
    Loading,
    #[error("The coordinator has too many large answers and records under way. Ask again.")]
    Busy,
    #[error("A later request has overtaken this one, which did nothing. Ask again.")]
    Crossed,
    #[error("The commit was copied under another term or cut than the present one.")]
    Displaced,
    #[error("The request may be a late one, since its producer has gone on over a newer connection.")]
    LeftConnection,
    #[error(
        "The offsets before these may be late ones of an aborted transaction. Abort this one, and do it again."
    )]
    MayFollowLateOffsets,
    #[error("The group's id is empty or too long.")]
    InvalidGroupId,
    #[error("The group does not exist.")]
    UnknownGroup,
    #[error("{0} To change its rebalance protocol, stop all its members first.")]
    OtherKind(&'static str),
    #[error("The group changes its protocol once its classic members have ended their rebalance. Ask again.")]
    Unsettled,
    #[error("A share group and a consumer group cannot have the same name.")]
    OtherType,
    #[error("The group still has members.")]
    NotEmpty,
    #[error(
        "The group has dead letters yet to write. Ask again once their topic has taken them, or unset errors.deadletterqueue.topic.name to give them up."
    )]
    OwesLetters,
    #[error("The group, or its coordinator, has no room for more.")]
    Full,
    #[error("The coordinator has no room for more offsets.")]
    NoRoomForOffsets,
    #[error("The group has no such member.")]
    UnknownMember,
    #[error("Another member has taken this instance id.")]
    FencedInstance,
    #[error("The member that has this instance id has not left.")]
    InstanceInUse,
    #[error("The group is in another generation.")]
    WrongGeneration,
    #[error("The member must give up its partitions and join again.")]
    FencedEpoch,
    #[error("The member has another epoch by now.")]
    StaleEpoch,
    #[error("The group is rebalancing.")]
    Rebalancing,
    #[error("The member has no protocol in common with the group.")]
    NoCommonProtocol,
    #[error(
        "The session timeout must be from the cluster's group.min.session.timeout.ms to its group.max.session.timeout.ms."
    )]
    InvalidSession,
    #[error("The pattern is not a regular expression, or is too large.")]
    InvalidPattern,
    #[error("{0}")]
    Invalid(&'static str),
}

impl Refusal {
    pub(crate) const OWN_ASSIGNOR: Self = Self::OtherKind(
        "The group's classic members use an assignor that the coordinator cannot stand in for.",
    );
}

#[derive(Debug, PartialEq)]
pub struct Joined {
    pub generation: i32,
    pub protocol_type: String,
    pub protocol: String,
    pub leader: String,
    pub member: String,
    pub skip_assigning: bool,
    /// Told only to the leader.
    pub members: Vec<ClassicMember>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// So is a group that only keeps offsets.
    #[default]
    Classic,
    Consumer,
    /// Since cluster version 12.
    Share,
}

/// Under Kafka's names, which tools show and filter by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    Empty,
    PreparingRebalance,
    CompletingRebalance,
    Reconciling,
    Stable,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub kind: Kind,
    pub state: State,
    pub protocol_type: String,
}

#[derive(Debug, PartialEq)]
pub struct Description {
    pub summary: Summary,
    pub members: Members,
}

#[derive(Debug, PartialEq)]
pub enum Members {
    Classic { protocol: String, members: Vec<ClassicMember> },
    Consumer { epoch: i32, assignor: Assignor, members: Vec<ConsumerMember> },
    Share { epoch: i32, members: Vec<shoal_shares::Described> },
}

#[derive(Debug, PartialEq)]
pub struct ClassicMember {
    pub id: String,
    pub instance: Option<String>,
    pub client: Client,
    pub metadata: Bytes,
    pub assignment: Bytes,
}

#[derive(Debug, PartialEq)]
pub struct ConsumerMember {
    pub id: String,
    pub instance: Option<String>,
    pub client: Client,
    pub rack: Option<String>,
    /// `None` while a static member has stepped out.
    pub epoch: Option<i32>,
    pub topics: BTreeSet<String>,
    pub pattern: Option<String>,
    pub assigned: Partitions,
    pub target: Partitions,
    pub is_classic: bool,
}

#[cfg(test)]
shoal_golden::pin!("groups-summary": Summary);
