//! What two brokers say on their link. New variants go at the end.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, ClusterId, Incarnation, LeaderEpoch, Offset, PartitionId, TransactionMessage};
use shoal_storage::{
    Age, Cutoffs, EpochEntry, Fingerprint, FirstChecksum, History, PastProducers, Patch, Provenance,
    SharedTransactions,
};

use crate::barrier::changes::Change;
use crate::fingerprints::Fingerprints;

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// The first message each way.
    Hello(ClusterId, BrokerId, Incarnation),
    Ping,
    /// This many more bytes of batches and producer state are off the receiver's hands. Zero answers a `Ping`, or
    /// says that a long frame is still arriving.
    Credit(usize),
    /// A batch follows in the frame.
    Append {
        session: Session,
        high_watermark: Offset,
        /// Whether its end counts as a `Point`.
        is_point: bool,
    },
    /// [Confirm](crate::link::confirmations) your log this far.
    Point(Session, Offset),
    /// My disk has so many of the points that you have sent.
    Confirmed(u64),
    /// But not the one of this number.
    Declined(u64),
    ToFollower(Session, FromLeader),
    ToLeader(Session, FromFollower),
    /// Has any of your partitions changed since this index of the metadata? See [`crate::barrier`].
    AnyNews {
        round: u64,
        index: u64,
    },
    News(News),
    /// The answer to anything said in an epoch that has ended.
    Superseded {
        partition: PartitionId,
        epoch: LeaderEpoch,
        leader: Option<BrokerId>,
    },
    /// The last word on a link: at this index of the metadata you are out of service, and lead nothing.
    Dismissed(u64),
    /// Make one small write, and say `Probed` once it is synced.
    Probe,
    Probed,
    /// This broker seems slow to me. Time it too, if you are linked to it.
    Examine(BrokerId),
    /// Either side of a session may ask, once the leader has said `Begin`.
    Repairing(Session, Repairing),
    /// The answer to anything said about a topic that the metadata of this index no longer has.
    TopicDeleted {
        partition: PartitionId,
        index: u64,
    },
    /// With the number that the leader has given to the transfer.
    Transfer(Session, u64, Transfer),
    /// Since version 10.
    Transaction(Box<TransactionMessage>),
    /// Since version 11. Your large packets reach me.
    Sounded,
    /// Since version 12. To the fellow of a [pairing](FromLeader::Pair), in that one's session: I have confirmed my log this far.
    FellowSynced {
        session: Session,
        pairing: u32,
        end: Offset,
    },
    /// Since version 12, in place of `Hello`, with a count. If both ends say this, and either has several, frames have
    /// [sections](crate::switchboard::sections).
    HelloFromDeciders(ClusterId, BrokerId, Incarnation, u8),
}

impl Message {
    /// The one that it is about, and on whose channel it travels.
    pub fn partition(&self) -> Option<PartitionId> {
        match self {
            Self::Append { session, .. }
            | Self::Point(session, _)
            | Self::ToFollower(session, _)
            | Self::ToLeader(session, _)
            | Self::Repairing(session, _)
            | Self::Transfer(session, ..)
            | Self::FellowSynced { session, .. } => Some(session.partition),
            Self::Superseded { partition, .. } | Self::TopicDeleted { partition, .. } => Some(*partition),
            Self::Hello(..)
            | Self::HelloFromDeciders(..)
            | Self::Ping
            | Self::Credit(_)
            | Self::Confirmed(_)
            | Self::Declined(_)
            | Self::AnyNews { .. }
            | Self::News(_)
            | Self::Dismissed(_)
            | Self::Probe
            | Self::Probed
            | Self::Examine(_)
            | Self::Transaction(_)
            | Self::Sounded => None,
        }
    }

    pub fn is_point(&self) -> bool {
        matches!(self, Self::Append { is_point: true, .. } | Self::Point(..))
    }

    /// What the receiver gives credit for once it has synced the message, besides a batch that follows.
    pub fn credited_bytes(&self) -> usize {
        match self {
            Self::Point(..) => 1,
            Self::ToFollower(_, said) => said.credited_bytes(),
            _ => 0,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Transfer {
    /// Once you answer, ranges will follow from your log's end, on other connections.
    Begin,
    /// Drop what you have not adopted.
    End,
    Answer(TransferAnswer),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TransferAnswer {
    /// The ranges up to here have left my memory. That does not make them durable.
    Written(Offset),
    /// My log has the ranges up to `until`, and ends at `end`.
    Adopted { until: Offset, end: Offset },
    /// I adopt nothing more, so go on with batches.
    Ended,
}

/// A frame on a bulk connection is this, and then batches.
#[derive(Debug, Serialize, Deserialize)]
pub struct RangeHead {
    /// Of the leader, and of the follower.
    pub runs: (Incarnation, Incarnation),
    pub partition: PartitionId,
    pub transfer: u64,
    /// Its batches are all that end after the first of these, and by the last.
    pub offsets: Range<Offset>,
    pub high_watermark: Offset,
    pub age_ms: u64,
    pub basis: Provenance,
    pub ends_segment: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct News {
    pub round: u64,
    /// Any partition may have changed up to this index.
    pub least_index: u64,
    pub changes: Vec<Change>,
    /// The brokers that I have asked the controller to admit to some in-sync set.
    pub proposed: Vec<BrokerId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Repairing {
    /// I cannot read these offsets.
    Want(Range<Offset>),
    Patch(Patch),
    /// Ask again in a moment.
    Loading,
    /// I cannot read the first of them either, or have yet to get it. The same goes for all of these.
    Lacks(Range<Offset>),
    /// My copy of these offsets is outdated.
    WantAnew(Range<Offset>),
}

/// One attempt by a follower to follow one leader. What is said in any other session is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session {
    pub partition: PartitionId,
    pub epoch: LeaderEpoch,
    pub attempt: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromFollower {
    /// Opens a session, and shows the batches that the leader is likely to ask for, if they are in memory.
    Follow(Position, Fingerprints),
    /// Opens a session only to ask leave to cut a damaged log that cannot be repaired.
    Damaged,
    /// Send no more.
    Leave(Position),
    /// Answers `Delete`: the log holds nothing before this start, and that is synced.
    Deleted(Offset),
    /// This high watermark is synced.
    Saved(Offset),
    /// Answers `Compact`: the log has [promised](shoal_storage::Log::promised) this much, and that is synced.
    Promised(Offset),
    /// Answers `Show`.
    Shown(Fingerprints),
    /// Consumers read here, so tell me of each commit at once.
    HasReaders,
}

/// What a leader must know of a follower's log, to tell whether it can be continued.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Position {
    /// Of its last record, and of the last that it knows to be committed.
    pub last: Option<EpochEntry>,
    pub last_committed: Option<EpochEntry>,
    pub stamp: Option<LeaderEpoch>,
    pub start: Offset,
    pub end: Offset,
    /// The high watermark, as far as it knows.
    pub committed: Offset,
    /// See [`Log::purged`](shoal_storage::Log::purged).
    pub purged: Offset,
    /// Its disk is full, so it takes at most the records that the leader's epoch began with.
    pub is_full: bool,
    /// See [`Store::unstored_from`](shoal_storage::Store::unstored_from). No leader has had those batches confirmed.
    pub unstored_from: Option<Offset>,
    /// It cannot read all that it holds, or has yet to try, and opens another session once it can.
    pub is_damaged: bool,
    pub provenance: Provenance,
    /// See [`Log::promised`](shoal_storage::Log::promised).
    pub promised: Offset,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromLeader {
    /// Your log is a prefix of mine. Batches follow, from a log that is cut off, purged and clean this far.
    Begin {
        history: History,
        epoch_start: Offset,
        cutoffs: Cutoffs,
        purged: Offset,
        clean_before: Offset,
    },
    /// It is not. Cut it where it parts from this.
    Diverged(History),
    /// What you would need is gone, or has expired: start afresh here.
    Restart {
        start: Offset,
        history: History,
        past: PastProducers,
    },
    /// Nothing rests on your copy: cut the damage away.
    Discard,
    /// The high watermark has risen. Acknowledgements wait until you have synced it.
    Committed(Offset),
    /// The same, for your readers alone. Nothing waits for it.
    Readable(Offset),
    /// Nobody can take your place yet: keep the damaged log, and follow from its end in this session.
    CarryOn,
    /// This much of the log is to go. It is also said in a session that carries no batches.
    Delete(Cutoffs),
    Compact(Compaction),
    /// How long I have stored what you hold, or what follows.
    Ages(Vec<Age>),
    /// Before I can say whether your log is a prefix of mine, show me its batches from here on.
    Show(Offset),
    /// The batches that follow may have been compacted.
    Basis(Box<Provenance>),
    /// Your log is not of my generation. Unless mine `is_served`, no reader has got past the skip for which that began.
    Outdated {
        leader: Box<Provenance>,
        has_your_basis: bool,
        is_served: bool,
    },
    /// Since version 10: a `Restart` for a log that has held transactions.
    RestartWith {
        start: Offset,
        history: History,
        past: PastProducers,
        transactions: SharedTransactions,
    },
    /// Since version 10: records before your log's `end` were given up, and markers may have been among them.
    Transactions {
        end: Offset,
        transactions: SharedTransactions,
        purged: Offset,
    },
    /// Since version 11: these are of batches that you have got, perhaps thinned.
    Checksums(Vec<FirstChecksum>),
    /// Since version 12: I have synced this far, and only you count beside me. Save that high watermark once you have too.
    Delegated(Offset),
    /// Since version 12: tell this follower of your syncs from now on, or nobody.
    Pair(Option<Fellow>),
    /// Since version 12: I have synced this far. Save that high watermark once you and your fellow have too.
    DelegatedToPair(Offset),
}

/// The other follower of a pairing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fellow {
    pub broker: BrokerId,
    /// Of its session. A leader whose machine is reverted gives out offsets and pairings again, but not in the same session.
    pub attempt: u32,
    /// The leader's number for the pairing, which ends with either session.
    pub pairing: u32,
}

/// How far a follower is to remove the values that tombstones have replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compaction {
    pub before: Offset,
    /// It is to promise that at once, and not only when it has done it.
    pub is_binding: bool,
    /// The life of the tombstones before this has begun.
    pub aging_before: Offset,
}

impl FromLeader {
    /// What the receiver gives credit for once it has synced the message, as it does for a batch.
    pub fn credited_bytes(&self) -> usize {
        match self {
            Self::Restart { past, history, .. } => (past.bytes() + history.bytes()) as usize,
            Self::Transactions { transactions, .. } => transactions.get().bytes() as usize,
            Self::RestartWith { past, history, transactions, .. } => {
                (past.bytes() + history.bytes() + transactions.get().bytes()) as usize
            }
            Self::Committed(offset) | Self::Delegated(offset) => size_of_val(offset),
            _ => 0,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Inquiry {
    Ask(Vec<(PartitionId, Question)>),
    Answer(Vec<(PartitionId, Answer)>),
    /// Since version 10, between brokers that have no link.
    OfTransactions(Vec<TransactionMessage>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub last: Option<EpochEntry>,
    pub last_committed: Option<Fingerprint>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    pub to: Question,
    pub epoch: LeaderEpoch,
    pub history: History,
    /// Every replica that could succeed the leader has its records up to here, or they are deleted.
    pub confirmed: Offset,
    /// The leader has another batch in the place of the one that it was shown.
    pub has_other_batch: bool,
}

#[cfg(test)]
shoal_golden::pin!("replication-messages": Message, RangeHead);
