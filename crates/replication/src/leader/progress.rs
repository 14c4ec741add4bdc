//! What a leader knows of each copy of its log.

use std::time::Duration;

use shoal_base::{BrokerId, Incarnation, Moment, Offset};
use shoal_metadata::ReplicaState;
use shoal_storage::{Cutoffs, Generation};

use super::prefix::Matching;
use crate::message::{Compaction, Session};
use crate::timeouts::Stopwatch;

/// How far a copy has got with each thing that a write waits for.
#[derive(Default)]
pub struct Durability {
    /// Nothing counts as synced until the copy's stamp of this epoch is.
    pub records: Account,
    /// It has synced that all copies have them.
    pub high_watermark: Account,
}

impl Durability {
    /// Its log may be about to be cut. What it owes stays owed.
    pub fn forget(&mut self) {
        (self.records.synced, self.high_watermark.synced) = (None, None);
    }

    /// `None` if it owes nothing.
    pub fn lag(&self, clock: &Stopwatch) -> Option<Duration> {
        self.owed_since().map(|since| clock.since(since))
    }

    pub fn owed_since(&self) -> Option<Moment> {
        [self.records.owed, self.high_watermark.owed].into_iter().flatten().map(|(_, since)| since).min()
    }
}

/// How far a copy has followed an offset that rises, and how long it has owed more.
#[derive(Default)]
pub struct Account {
    pub synced: Option<Offset>,
    /// A value that the offset had at some moment, which the copy has not reached yet.
    owed: Option<(Offset, Moment)>,
}

impl Account {
    pub fn owe(&mut self, latest: Offset, now: Moment) {
        self.owed.get_or_insert((latest, now));
    }

    pub fn reach(&mut self, synced: Offset, latest: Offset, now: Moment) {
        self.synced = Some(synced);
        if self.owed.is_none_or(|(owed, _)| owed.min(latest) <= synced) {
            self.owed = (synced < latest).then_some((latest, now));
        }
    }
}

pub enum Feed {
    None,
    /// The follower's log is a prefix of ours. While `sent` is short of our end, the partition is in the
    /// link's backlog.
    Streaming {
        session: Session,
        sent: Offset,
        told: Offset,
    },
    /// The follower's disk is full, and it has been sent all that it takes. It still says how much it holds.
    Ended {
        session: Session,
        sent: Offset,
        told: Offset,
    },
    /// The follower's log is a prefix of ours, and it has left its session because the next batch does not fit.
    Unfit {
        session: Session,
        end: Offset,
    },
    /// The follower must start afresh, at our start or later. Telling it so can take megabytes, which wait in the
    /// link's backlog.
    Restarting {
        session: Session,
        not_before: Offset,
    },
    /// The follower waits to hear whether it may cut its damaged log.
    Damaged,
}

pub struct Progress {
    pub broker: BrokerId,
    /// All else here was learnt from this run of the broker, and says nothing of a later one.
    pub incarnation: Incarnation,
    pub replica_state: ReplicaState,
    pub live: bool,
    pub may_take_on_work: bool,
    /// It is being moved or rebuilt here, which may take its time.
    pub arriving: bool,
    /// The high watermark waits for it though it is not in sync on record: it has been proposed, and the
    /// controller may already have admitted it, or it is about to be.
    pub joining: bool,
    pub matching: Option<Box<Matching>>,
    pub feed: Feed,
    /// Its part of [`Dues::unsent`](crate::link::delivery::Dues::unsent).
    pub unsent: u64,
    /// It said so when it last opened a session. Before its first, the metadata says.
    pub is_full: bool,
    /// As of its last session.
    pub unstored_from: Option<Offset>,
    /// It said so when it last opened a session. What it syncs meanwhile is a copy like any other, but we do not
    /// vouch for it.
    pub is_damaged: bool,
    /// On its present link it has shown us nothing that we have forgotten. No link outlasts the revert of a machine.
    pub is_compared: bool,
    /// As of its last session. It opens another when this changes.
    pub generation: Generation,
    /// The session in which it asked leave to cut its damaged log, until it opens another.
    pub would_cut: Option<Session>,
    /// `None` while it has no session.
    pub deletions: Option<Deletions>,
    pub durability: Durability,
    /// It saves a high watermark up to here unasked, since in its present session it was [delegated](super::delegation) that alone.
    pub delegated: Offset,
    /// By what it was delegated in this run or an earlier one, until it opens a session and says how far it has.
    pub may_have_committed: Offset,
    /// The session in which it was last given a fellow, and the number of that pairing.
    pub pairing: Option<(Session, u32)>,
    /// The last session in which consumers have read there.
    pub readers_in: Option<Session>,
    /// It has been sent the log up to here, and what follows is damaged on our disk.
    pub stranded_at: Option<Offset>,
    pub last_transfer: Option<Box<LastTransfer>>,
}

impl Progress {
    pub fn new(broker: BrokerId, incarnation: Incarnation, is_full: bool) -> Self {
        Self {
            broker,
            incarnation,
            replica_state: ReplicaState::Behind,
            live: false,
            may_take_on_work: false,
            arriving: false,
            joining: false,
            matching: None,
            feed: Feed::None,
            unsent: 0,
            is_full,
            unstored_from: None,
            is_damaged: false,
            is_compared: false,
            generation: Generation::Outdated,
            would_cut: None,
            deletions: None,
            durability: Durability::default(),
            delegated: 0,
            may_have_committed: 0,
            pairing: None,
            readers_in: None,
            stranded_at: None,
            last_transfer: None,
        }
    }

    /// Whether this is its open session, and it has been sent the log this far.
    pub fn was_sent(&self, session: Session, end: Offset) -> bool {
        matches!(self.feed, Feed::Streaming { session: open, sent, .. } | Feed::Ended { session: open, sent, .. } if open == session && end <= sent)
    }

    pub fn is_in_sync(&self) -> bool {
        self.replica_state != ReplicaState::Behind
    }

    /// Whether its `ReplicaState` may be about to change. That of one which is catching up cannot, until it has been sent
    /// the whole log.
    pub fn is_unsettled(&self, log_end: Offset) -> bool {
        match (self.replica_state, &self.feed) {
            (ReplicaState::Trusted, Feed::Damaged) | (ReplicaState::Suspect, _) => self.live,
            (ReplicaState::Trusted, _)
            | (ReplicaState::Behind, Feed::None | Feed::Ended { .. } | Feed::Unfit { .. }) => self.joining,
            (ReplicaState::Behind, &Feed::Streaming { sent, .. }) if sent < log_end && !self.joining => false,
            (ReplicaState::Behind, _) => self.live,
        }
    }

    /// Whether acknowledgements wait for it.
    pub fn counts(&self) -> bool {
        self.is_in_sync() || self.joining
    }

    /// Nobody is vouched for without this, since it could then be elected and serve what has been deleted.
    pub(super) fn has_deleted(&self, start: Offset) -> bool {
        self.deletions.as_ref().map_or(0, |deletions| deletions.start) >= start
    }

    /// What it has said in its present session.
    pub(super) fn promised(&self) -> Offset {
        self.deletions.as_ref().map_or(0, |deletions| deletions.promised)
    }
}

/// What a leader and one follower have said about deletion in their present session.
pub struct Deletions {
    pub session: Session,
    pub told: Cutoffs,
    /// The follower holds nothing before this, or will not by the time that it first reports a sync.
    pub start: Offset,
    /// How far our log was purged when the session began, which is all that the follower has allowed for.
    pub purged: Offset,
    /// What it was last told about [tombstones](super::tombstones), and what it has answered.
    pub compaction: Option<Compaction>,
    pub promised: Offset,
}

impl Deletions {
    pub fn new(session: Session) -> Self {
        Self { session, told: Cutoffs::default(), start: 0, purged: 0, compaction: None, promised: 0 }
    }

    pub fn note_promise(&mut self, session: Session, before: Offset) {
        if session == self.session {
            self.promised = before;
        }
    }

    pub fn confirm(&mut self, session: Session, start: Offset) {
        if session == self.session {
            self.start = self.start.max(start.min(self.told.start));
        }
    }
}

/// The last transfer to a follower, which says nothing of any other session.
#[derive(Clone, Copy)]
pub struct LastTransfer {
    pub session: Session,
    pub ended_at: Option<Moment>,
}
