//! What brokers tell each other about share groups. Any message may be lost, late or repeated.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, LeaderEpoch, Now, Offset, PartitionId, TransactionMessage, encode};
use shoal_partitions::ReplicaHandle;

use crate::Progress;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    ToCoordinator {
        group: String,
        partition: PartitionId,
        question: ToCoordinator,
    },
    ToLeader {
        group: String,
        partition: PartitionId,
        answer: ToLeader,
    },
    /// To the leader of `target`, which appends the batch.
    DeadLetters {
        group: String,
        partition: PartitionId,
        serial: u64,
        target: PartitionId,
        batch: Vec<u8>,
    },
    /// From a coordinator that is asked for a lag.
    AskExtents {
        serial: u64,
        partitions: Vec<(PartitionId, bool)>,
    },
    /// For those that the sender leads, each with whether only committed records count.
    Extents {
        serial: u64,
        extents: Vec<((PartitionId, bool), Range<Offset>)>,
    },
    /// Since cluster version 13, in place of [`Self::AskExtents`].
    AskBounds {
        serial: u64,
        asked: Vec<Viewpoint>,
    },
    /// For those that the sender leads.
    Bounds {
        serial: u64,
        bounds: Vec<(Viewpoint, Bounds)>,
    },
}

/// All that decides what a partition's log means for a group's lag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Viewpoint {
    pub id: PartitionId,
    pub reads_committed: bool,
    /// Of the group's progress.
    pub epoch: Option<LeaderEpoch>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub readable: Range<Offset>,
    /// Where the records of later epochs begin. Progress beyond that is about records that the log has lost.
    pub end_of_epoch: Option<Offset>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToCoordinator {
    Open {
        /// The same in each repetition, and in no other question.
        serial: u64,
        epoch: LeaderEpoch,
        /// Where to begin if the group has never read the partition.
        start: Option<Offset>,
    },
    /// Each is whole, and replaces those of lower versions.
    Save { tenure: u64, version: u64, progress: Progress },
    /// The same, while members hold records of the partition, or are about to. Since cluster version 13.
    SaveAndClaim { tenure: u64, version: u64, progress: Progress, holdings: Holdings },
}

/// Who has what of one partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    pub claims: BTreeSet<(Claim, Grip)>,
    /// The first record that is to leave is a last delivery.
    pub is_last_delivery_next: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    pub by: Claimant,
    pub company: Company,
}

/// What else a member may hold beside a record. Each is stricter than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Company {
    Any,
    /// No record of another partition that is as close to being given up. A member that ends soon would leave most of them unseen.
    FreshOnly,
    /// It is a last delivery.
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grip {
    /// The records leave only if the claim is not denied.
    Promised,
    Locked,
    /// The member may keep them for any time.
    Renewed,
}

/// A checksum of a member's id and its user. If two share one, they only take turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claimant(pub(crate) u32);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToLeader {
    Opened {
        serial: u64,
        tenure: u64,
        progress: Progress,
    },
    /// The group has never read the partition, so the leader must name a start.
    New {
        serial: u64,
        /// It was added to a topic that the group was reading, so all of its records are the group's.
        is_added: bool,
    },
    Saved {
        tenure: u64,
        version: u64,
    },
    /// The tenure has ended.
    Fenced {
        tenure: u64,
    },
    /// From the leader of the dead letters' partition.
    LettersWritten {
        serial: u64,
    },
    /// Unasked, while the progress has dead records. Since cluster version 13.
    LettersOwed,
    /// It is saved, but what is promised under these claims must not leave.
    SavedButDenied {
        tenure: u64,
        version: u64,
        denied: Vec<Claim>,
    },
}

/// The way to another broker.
#[derive(Clone, Copy, Debug)]
pub struct Post {
    pub from: BrokerId,
    pub to: BrokerId,
    /// The broker that gets the message first, and passes it on unless it is meant.
    pub via: BrokerId,
}

impl Post {
    pub fn direct(from: BrokerId, to: BrokerId) -> Self {
        Self { from, to, via: to }
    }

    pub fn send(self, now: Now, replicas: &mut ReplicaHandle, message: &Message) {
        replicas.send_transaction(now, self.via, self.wrap(message));
    }

    /// By way of a third broker, for when only the link between the two is cut. The answer comes back the same way.
    pub fn send_around(self, now: Now, replicas: &mut ReplicaHandle, message: &Message) {
        replicas.send_transaction_around(now, self.to, self.wrap(message));
    }

    /// For a repetition of what does no harm if it arrives twice.
    pub fn send_both_ways(self, now: Now, replicas: &mut ReplicaHandle, message: &Message) {
        self.send(now, replicas, message);
        self.send_around(now, replicas, message);
    }

    fn wrap(self, message: &Message) -> TransactionMessage {
        TransactionMessage::Share { from: self.from, to: self.to, body: encode(message) }
    }
}
