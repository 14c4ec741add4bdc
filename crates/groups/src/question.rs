//! What clients ask of a group.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_base::{Account, Offset, PartitionId, ProducerEpoch};
use shoal_metadata::{Caller as User, CommitCopy, Warrant};

use crate::{Assignor, Sender, Ticket};

pub type Partitions = BTreeSet<PartitionId>;

/// A question, with who puts it to which group.
pub struct Asked<Name> {
    pub ticket: Ticket,
    pub account: Account,
    pub sender: Sender,
    pub group: Name,
    pub question: Question,
}

impl<Name: Into<String>> Asked<Name> {
    pub(crate) fn into_owned(self) -> Asked<String> {
        let Self { ticket, account, sender, group, question } = self;
        Asked { ticket, account, sender, group: group.into(), question }
    }
}

#[derive(Debug)]
pub enum Question {
    // The classic protocol, in which a member assigns the partitions.
    Join(Join),
    Sync(Sync),
    Heartbeat(Caller),
    Leave(Vec<Caller>),

    /// The whole of the consumer protocol (KIP-848), in which the coordinator assigns them.
    Beat(Beat),

    Commit(Caller, BTreeMap<PartitionId, Position>),
    CommitInTransaction(Caller, BTreeMap<PartitionId, Position>, Transaction),
    /// From a mirror or a restore. Members of other topics must not keep a group from its place in these.
    Copy(Warrant, BTreeMap<PartitionId, Position>),
    /// The same from a command that is older than cluster version 12.
    CopyTermless(Vec<(PartitionId, Position, CommitCopy)>),
    /// Of these partitions, or of all.
    Offsets(Caller, Option<Partitions>),
    /// The same for that command's forced promotion.
    SafeOffsets(Caller, Option<Partitions>),
    DeleteOffsets(Partitions),
    Describe,
    Delete,
    Share(crate::ShareQuestion),
}

impl Question {
    /// The one member whose place or subscription it would change.
    pub(crate) fn changed_member(&self) -> Option<Caller> {
        match self {
            Self::Join(join) => Some(join.caller.clone()),
            Self::Beat(Beat { step: Step::Stay(_), topics: None, pattern: None, .. }) => None,
            Self::Beat(Beat { member, instance, .. }) => {
                Some(Caller { member: member.clone(), instance: instance.clone(), epoch: None })
            }
            _ => None,
        }
    }

    /// Whether it is one of those with which a group begins.
    pub(crate) fn founds_groups(&self) -> bool {
        matches!(
            self,
            Self::Join(_)
                | Self::Beat(_)
                | Self::Commit(..)
                | Self::Copy(..)
                | Self::CopyTermless(_)
                | Self::CommitInTransaction(..)
        ) || matches!(self, Self::Share(it) if it.founds_group())
    }
}

/// One whose coordinator has permitted the commit.
#[derive(Clone, Copy, Debug)]
pub struct Transaction {
    pub producer: ProducerEpoch,
    pub number: u64,
    /// Whether the producer's other transactions have other epochs (KIP-890).
    pub has_own_epoch: bool,
    pub earlier_sets: EarlierSets,
}

/// Whose the offsets are that a transaction has got before these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EarlierSets {
    Own,
    /// Its client has only one set for it, so they were late ones of an aborted transaction.
    Late,
    /// Nobody knows how many sets it has.
    InDoubt,
}

/// Who a client says it is. The default is an outsider, such as a tool.
#[derive(Clone, Debug, Default)]
pub struct Caller {
    pub member: String,
    /// A static member's lasting name.
    pub instance: Option<String>,
    /// The generation or member epoch that it believes in.
    pub epoch: Option<i32>,
}

/// Only for people to see.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Client {
    pub name: String,
    pub host: String,
}

#[derive(Clone, Debug)]
pub struct Join {
    pub caller: Caller,
    pub client: Client,
    pub session: Duration,
    pub rebalance_timeout: Duration,
    pub protocol_type: String,
    /// In order of preference, each with what the leader is to be told.
    pub protocols: Vec<(String, Bytes)>,
    /// Whether a newcomer can be given its id first, so that its retries do not each add a member.
    pub takes_id_first: bool,
    /// Whether a static leader that returns can be told not to assign.
    pub can_skip_assigning: bool,
}

#[derive(Debug)]
pub struct Sync {
    pub caller: Caller,
    pub protocol_type: Option<String>,
    pub protocol: Option<String>,
    /// By member. Only the leader's count.
    pub assignments: BTreeMap<String, Bytes>,
}

/// `None` means "as before".
#[derive(Clone, Debug, Default)]
pub struct Beat {
    pub step: Step,
    pub member: String,
    pub instance: Option<String>,
    pub client: Client,
    /// `None` if no ACL binds it, and never "as before".
    pub user: Option<User>,
    pub rack: Option<String>,
    pub rebalance_timeout: Option<Duration>,
    pub topics: Option<BTreeSet<String>>,
    /// An empty one ends the subscription by pattern.
    pub pattern: Option<String>,
    pub assignor: Option<Assignor>,
    pub owned: Option<Partitions>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Step {
    #[default]
    Join,
    /// In this member epoch.
    Stay(i32),
    Leave,
    /// A static member restarts, and its partitions wait for it.
    StepOut,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub offset: Offset,
    pub leader_epoch: i32,
    pub note: String,
}
