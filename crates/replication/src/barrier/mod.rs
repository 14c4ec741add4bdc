//! The read barrier: making sure that this broker had missed nothing when a request arrived. `model/src/read_barrier.rs`
//! checks its rules.
//!
//! A broker that was frozen, is cut off or is merely last in the tree cannot tell that it is out of date, and no clock can
//! tell it, since a machine may be stopped together with all its clocks. Only the answer to a later question can. So arrivals
//! and questions take their numbers from one counter, and one question serves all requests before it.
//!
//! - The controller's answer, the *read index*, is Raft's ReadIndex. From the image of that index on, we know every earlier decision.
//! - For one partition, the other replicas that count will do instead, since any successor is one of them. Each names the
//!   partitions that have changed since our image. A follower waits for every such change, and a leader only for a later epoch.
//! - A leader needs neither once a later write is committed.
//!
//! The replicas are asked first, so a cluster that is well leaves its controller alone.

pub mod changes;
mod source;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shoal_base::{BrokerId, Moment, PartitionId, earliest};
use shoal_metadata::Issued;

use self::changes::{Change, Changes, Proposals};
pub use self::source::Answer;
use self::source::Source;
use crate::link::channels::ByChannel;
use crate::notice::{Notice, Refusal, Waiter};

/// Only questions to the controller can be lost without our knowing.
pub const READ_INDEX_AGAIN: Duration = Duration::from_millis(200);

/// A request's place among this broker's rounds. Whatever has this number or a later one began after it arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Arrival(pub(crate) u64);

/// Some brokers, and maybe others: those whose ids are equal modulo 64 are not told apart.
#[derive(Clone, Copy, Debug, Default)]
pub struct Peers(u64);

impl Peers {
    pub(crate) fn of(broker: BrokerId) -> Self {
        Self(1u64.rotate_left(broker.0 as u32))
    }

    pub fn add(&mut self, others: Self) {
        self.0 |= others.0;
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub(crate) fn has(self, broker: BrokerId) -> bool {
        self.0 & Self::of(broker).0 != 0
    }
}

/// What an answer says of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// These records are there.
    Presence,
    /// There are no more. A machine that was put back with its memory has lost some, and its replicas know that where the
    /// controller does not. So while all of them are live, a read index needs the answer of one beside it. A leader counts only those
    /// whose logs it has compared with its own.
    Absence,
}

/// Whether a read may be answered from this broker's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passage {
    Passed,
    /// A [`Notice::AtBarrier`] follows when it passes, or soon after this moment, when it has failed.
    Pending {
        until: Moment,
    },
    Failed,
}

#[derive(Default)]
pub struct Barrier {
    pub controller: Source<Issued>,
    /// Each of a peer's deciders answers for its own partitions, with the brokers that it has proposed for some in-sync set.
    pub peers: BTreeMap<BrokerId, ByChannel<Source<Vec<BrokerId>>>>,
    /// The last change that a peer has named of each partition, until our image has it.
    pub missed: BTreeMap<PartitionId, Change>,
    pub changes: Changes,
    pub proposals: Proposals,
    /// The earliest round for which readers of each partition wait, and since when any has.
    pub readers: BTreeMap<(PartitionId, Claim), (u64, Moment)>,
    pub waiters: VecDeque<Waiting>,
    pub review_at: Option<Moment>,
}

/// For one notice, once we are known to lead.
pub struct Waiting {
    pub id: PartitionId,
    pub round: u64,
    pub since: Moment,
    pub waiter: Waiter,
    /// Of a write.
    pub refusal: Option<Refusal>,
}

impl Waiting {
    pub fn notice(&self, outcome: Result<(), Refusal>) -> Notice {
        match self.refusal {
            None => Notice::Confirmed(self.waiter, outcome),
            Some(refusal) => Notice::Written(self.waiter, outcome.and(Err(refusal))),
        }
    }
}

impl Barrier {
    /// Whether our image has every decision from before this round.
    pub fn has_read_index(&self, round: u64) -> bool {
        self.controller.answer_for(round).is_some()
    }

    /// To be called again while it is needed.
    pub fn want_read_index(&mut self, round: u64) {
        self.controller.want(round);
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.review_at
    }

    /// What was asked on an earlier link is lost. The first question is also how a deposed leader learns of that.
    pub fn handle_new_link(&mut self, now: Moment, peer: BrokerId, channels: usize, deciders: usize) {
        let sources = self.peers.entry(peer).insert_entry(ByChannel::new(channels, deciders)).into_mut();
        sources.all.iter_mut().for_each(|source| source.want(0));
        self.review_by(now);
    }

    pub fn handle_new_controller(&mut self, now: Moment) {
        self.controller.give_up_after(now, Duration::ZERO);
        self.review_by(now);
    }

    pub fn review_by(&mut self, at: Moment) {
        if !self.readers.is_empty() || !self.waiters.is_empty() {
            self.review_at = earliest([self.review_at, Some(at)]);
        }
    }
}
