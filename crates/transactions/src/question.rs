//! What clients ask about a transactional id, and what they are told.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{Account, Moment, PartitionId, ProducerEpoch, ProducerOwner};
use shoal_coordinator::{Tick, Ticket};
use shoal_status::Standstill;

pub struct Asked<'a> {
    pub ticket: Ticket,
    pub account: Account,
    /// When the connection was opened over which it came.
    pub connected: Tick,
    pub transactional_id: &'a str,
    pub question: Question,
}

#[derive(Debug)]
pub enum Question {
    /// Fences whoever has the id, unless the asker says that it `was` somebody who has been fenced already. It is answered
    /// once every earlier transaction has its markers.
    Init {
        owner: ProducerOwner,
        timeout: Duration,
        was: Option<ProducerEpoch>,
        arrived: Tick,
    },
    /// It is answered once these partitions have the markers of every earlier transaction.
    Add {
        producer: ProducerEpoch,
        partitions: BTreeSet<PartitionId>,
        fingerprint: Option<Fingerprint>,
    },
    End {
        producer: ProducerEpoch,
        commits: bool,
        flow: Flow,
        /// Its client aborts a transaction whose first request may have been lost, and cannot get over a refusal.
        may_abort_nothing: bool,
    },
    Describe,
    /// An operator's choice for what is [in doubt](Description::doubt).
    Resolve {
        producer: ProducerEpoch,
        /// It is aborted in all others.
        commits: BTreeSet<PartitionId>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    /// The producer adds partitions, and keeps its epoch from one transaction to the next.
    Explicit,
    /// A write adds its partition, and each end raises the epoch (KIP-890).
    Implicit,
}

/// A checksum of a client's address and software, by which a connection that says no more can be taken for a producer's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint(pub u32);

/// A producer with a fingerprint has said that it will send offsets, or may have said so to an earlier coordinator.
pub struct ExpectedOffsets {
    pub transactional_id: Arc<str>,
    pub producer: ProducerEpoch,
    pub fingerprint: Fingerprint,
    /// The partition that keeps the group.
    pub home: PartitionId,
    /// Any connection with the fingerprint that opens by then may be the producer's.
    pub awaited_until: Moment,
}

impl ExpectedOffsets {
    /// A client that lives has connected to its coordinator within this time. Librdkafka tries at least every 15 s.
    pub const CONNECTS_WITHIN: Duration = Duration::from_mins(1);
}

pub type Outcome = Result<Answer, Refusal>;

#[derive(Debug, PartialEq)]
pub enum Answer {
    /// What the producer is to go on as.
    Producer(ProducerEpoch),
    Described(Description),
    /// The ids of this partition of the topic.
    Listed(u32, Vec<(String, Summary)>),
    /// `None` while the markers of a commit are under way.
    Paused(Option<Standstill>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Empty,
    Ongoing,
    PrepareCommit,
    PrepareAbort,
    CompleteCommit,
    CompleteAbort,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub producer: ProducerEpoch,
    pub phase: Phase,
    /// A later transaction may be open, of which a new coordinator has yet to hear.
    pub may_hide_open: bool,
    /// Some commit lacks a marker, whatever the phase of the last transaction is.
    pub is_committing: bool,
    /// Of the last transaction, if there has been one.
    pub began_unix_ms: Option<i64>,
}

#[derive(Debug, PartialEq)]
pub struct Description {
    pub summary: Summary,
    pub timeout: Duration,
    /// Those of the open transaction, or else those that have yet to confirm a marker.
    pub partitions: BTreeSet<PartitionId>,
    /// Why the outcome is not known, if the coordinator has lost it.
    pub doubt: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// A change that is refused so may still take effect.
    #[error("This broker does not coordinate the transactional id.")]
    NotCoordinator,
    #[error("The coordinator is still reading the records of transactions.")]
    Loading,
    #[error("The markers of earlier transactions are not confirmed yet. Ask again.")]
    MarkersUnderWay,
    #[error("The transactional id is empty or too long.")]
    InvalidId,
    #[error("The timeout must be from 1 ms to the cluster's transaction.max.timeout.ms.")]
    InvalidTimeout,
    #[error("The transactional id is not known.")]
    UnknownId,
    #[error("The transactional id has another producer, or none.")]
    UnknownProducer,
    #[error("The producer has been fenced, by a newer one or because its transaction timed out.")]
    Fenced,
    #[error("No transaction is open.")]
    NotOpen,
    #[error("No transaction is open, and the last one did not end this way.")]
    EndedOtherwise,
    #[error("The transaction, or its coordinator, has no room for more.")]
    Full,
    #[error("The request may be a late one, since its producer has gone on over a newer connection.")]
    LeftConnection,
}

#[cfg(test)]
shoal_golden::pin!("transactions-summary": Summary);
