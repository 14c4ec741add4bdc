//! What replication tells its callers, and what it asks of its driver.

use std::time::Duration;

use shoal_base::{Offset, PartitionId, PeerHealth, Sender};
use shoal_metadata::Request;
use shoal_storage::Job;

use crate::message::Inquiry;
use crate::switchboard::post::Order;
use crate::timeouts::OWN_WRITE_TIMEOUT;

/// The driver's name for a connection. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Names an append or a confirmation. Replication only hands it back, in the [`Notice`] of the outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Waiter {
    pub owner: Owner,
    /// Only its owner knows what this means.
    pub index: u64,
}

/// The part of a broker that gets a [`Waiter`]'s outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Owner {
    /// The outcome is dropped.
    Nobody,
    Produce,
    /// The markers that end transactions in a partition.
    Markers,
    /// Another broker's question about where a log ends.
    LogEnds,
    GroupCoordinator,
    TransactionCoordinator,
    /// A share group's dead letters.
    DeadLetters,
}

impl Waiter {
    pub const NOBODY: Self = Self { owner: Owner::Nobody, index: 0 };
}

/// Whoever waits for an append.
#[derive(Clone, Copy, Debug)]
pub struct Writer {
    pub waiter: Waiter,
    /// For how long it waits while its partition makes progress. It is never failed for that before [`WRITE_TIMEOUT`](crate::timeouts::WRITE_TIMEOUT).
    pub timeout: Duration,
}

/// For the broker's own writes.
impl From<Waiter> for Writer {
    fn from(waiter: Waiter) -> Self {
        Self { waiter, timeout: OWN_WRITE_TIMEOUT }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Written {
    pub base_offset: Offset,
    pub max_timestamp: i64,
    /// False for a retry of what the log held already, which shows nothing about who leads now.
    pub is_new: bool,
    /// Where the log started when the batch was taken, if that was [settled](crate::Replicas::settled_start).
    pub log_start: Option<Offset>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("no such partition")]
    UnknownPartition,
    #[error("this broker does not lead the partition")]
    NotLeader,
    #[error("too few replicas are in sync")]
    TooFewReplicas,
    #[error("too few replicas confirmed the write, which may yet take effect")]
    TooFewReplicasAfterAppend,
    #[error("enough replicas are in sync, but they do not confirm writes in time")]
    Overdue,
    #[error("this broker's disk is full, damaged or too slow")]
    DiskTrouble,
    #[error("the object store cannot give these records")]
    StoreTrouble,
    #[error("the batch does not follow its producer's last")]
    OutOfOrderSequence,
    #[error("the transactional batch has a sequence that was used, and is no retry")]
    ReusedSequence,
    #[error("the producer has a newer epoch")]
    StaleProducerEpoch,
    #[error("the producer has a transaction open, and the batch is not transactional")]
    OutsideTransaction,
    /// See [`SequenceHint::MayOvertake`].
    #[error("the retry of its producer's last batch may yet come")]
    Overtaking,
    #[error("the batch may have been stored before, and the log cannot tell")]
    Unknowable { is_for_eviction: bool },
    #[error("the log does not end where a mirror's batches begin")]
    EndsElsewhere,
    #[error("the batch has a record that its producer's last epoch has stored")]
    Renumbered,
}

/// What a batch's connection has shown about it, which its log cannot know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SequenceHint {
    None,
    /// The log does not know how far its producer has got, and that has nothing earlier to send.
    First,
    /// It takes the place of one that got [`Refusal::Unknowable`].
    Replacement,
    /// It begins a transaction, and no earlier one of its epoch has written here.
    NewEpoch,
    /// It begins a transaction. A request with its sequence failed for good, and its producer has aborted since.
    Redone,
    /// Its producer looks like one that takes back the sequence of a send that has failed, even if its batch was stored.
    /// That is a guess, and never shows that a batch is new.
    SequenceReset {
        /// It is in its connection's first request, so it may be a retry whose records have been dealt out anew.
        is_first: bool,
    },
    /// The same producer, whose last batch may be awaiting its retry. This one is not to take that sequence.
    MayOvertake {
        /// It would otherwise be a `SequenceReset`.
        is_wide: bool,
    },
    /// The same producer, which was told that the request of its last batch has failed for good.
    Abandoned,
    /// The same producer, which has long failed at this sequence, and never takes a new epoch.
    LostCount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    Written(Waiter, Result<Written, Refusal>),
    Confirmed(Waiter, Result<(), Refusal>),
    /// A read of this partition may now give a different answer.
    Readable(PartitionId),
    /// Reads that wait at the barrier may have passed, or failed. Others have no news.
    AtBarrier(PartitionId),
    Elected(PartitionId),
    Deposed(PartitionId),
}

pub enum Output {
    Switchboard(Order),
    Disk(Job),
    ObjectStore(shoal_tier::Job),
    Ask(Request),
    /// For the voters: these peers answer later than our others.
    Health(PeerHealth),
    /// This machine was put back to a snapshot with its memory, and the run must end.
    Reverted,
    /// For another broker's replicas.
    Inquiry(Sender, Inquiry),
}
