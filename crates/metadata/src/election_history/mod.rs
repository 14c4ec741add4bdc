//! Where a partition's logs may have parted, as far as the controller knows, and which brokers may still hold the log of a
//! replica that was removed.
//!
//! Whether a log has parted from its leader's is found by comparing the two. This is for what must be decided before
//! that. Recoveries are known one by one until [every log has been compared](Image::may_forget_history). Of all but the
//! latest there is then only a summary, which casts more doubt.

mod stored;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, LeaderEpoch, Offset, PartitionId, Skip};

use crate::{Broker, Image, Replica, ReplicaState};

const RECOVERIES_KEPT: usize = 8;
const SKIPS_KEPT: usize = 1000;
const REMOVALS_KEPT: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ElectionHistory {
    /// The epochs whose leader no earlier leader had vouched for, oldest first.
    recoveries: Vec<(LeaderEpoch, Recovery)>,
    /// The last of those that no longer fit, and the offset below which none of them cast doubt on any log.
    summary: Option<(LeaderEpoch, Offset)>,
    /// Oldest first.
    removals: Vec<Removal>,
    /// Where the latest move began, if it has been redirected so that its replicas no longer show that.
    pub origin: Option<Vec<BrokerId>>,
    /// The arrivals that the controller has added to an operator's move, each with the old replica for which it stands in.
    /// They mean nothing once that move has ended.
    pub stand_ins: BTreeMap<BrokerId, BrokerId>,
    /// Oldest first. None covers another.
    skips: Vec<Skip>,
    /// A promise to compact that some replica may have forgotten or missed, or zero. Every leader since has those
    /// records, and makes it again. An override or a take-over leaves only as much of it as is sure to be of the same history.
    pub forgotten_promise: Offset,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Removal {
    broker: BrokerId,
    /// The first epoch without its replica.
    epoch: LeaderEpoch,
    /// The broker has yet to say that the log is gone.
    is_left_over: bool,
}

/// One leader that no earlier leader had vouched for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Recovery {
    /// The winner is taken to hold every committed record below its log's end.
    Election { end: Offset },
    /// The winner may have been out of sync, with a tail that a later leader replaced.
    Override { committed: Offset },
    /// The lost decisions may include an override.
    TakeOver,
}

impl Recovery {
    fn is_take_over(&self) -> bool {
        *self == Self::TakeOver
    }

    fn may_change_history(&self) -> bool {
        matches!(self, Self::Override { .. } | Self::TakeOver)
    }

    /// The offset below which it casts no doubt on any log.
    fn parts_from(&self) -> Offset {
        match *self {
            Self::Election { end } => end,
            Self::Override { committed } => committed,
            Self::TakeOver => 0,
        }
    }
}

impl ElectionHistory {
    /// Restarted replicas have elected one whose log ends at `end`, without hearing every copy.
    pub fn add_election(&mut self, epoch: LeaderEpoch, end: Offset) {
        self.add(epoch, Recovery::Election { end });
    }

    /// An operator has forced a leader whose records below `committed` are committed, and of the history that the
    /// partition has had until now.
    pub fn add_override(&mut self, epoch: LeaderEpoch, committed: Offset) {
        self.add(epoch, Recovery::Override { committed });
    }

    /// The epoch follows decisions that were lost.
    pub fn add_take_over(&mut self, epoch: LeaderEpoch) {
        self.add(epoch, Recovery::TakeOver);
    }

    fn add(&mut self, epoch: LeaderEpoch, recovery: Recovery) {
        if recovery.may_change_history() {
            self.forgotten_promise = self.forgotten_promise.min(recovery.parts_from());
        }
        self.recoveries.push((epoch, recovery));
    }

    pub fn has_old_recoveries(&self) -> bool {
        self.recoveries.len() > RECOVERIES_KEPT
    }

    /// Only while [`Image::may_forget_history`].
    pub fn sum_up_old_recoveries(&mut self) {
        for (began, oldest) in self.recoveries.drain(..self.recoveries.len().saturating_sub(RECOVERIES_KEPT))
        {
            let earlier = self.summary.map_or(Offset::MAX, |(_, from)| from);
            self.summary = Some((began, oldest.parts_from().min(earlier)));
        }
    }

    pub fn recovery_epochs(&self) -> impl Iterator<Item = LeaderEpoch> {
        let summed_up = self.summary.map(|(last, _)| last);
        summed_up.into_iter().chain(self.recoveries.iter().map(|&(began, _)| began))
    }

    /// Those that a log has missed if it last agreed with the leader of `epoch`.
    fn after(&self, epoch: Option<LeaderEpoch>) -> impl Iterator<Item = &Recovery> {
        self.recoveries.iter().filter(move |&&(began, _)| Some(began) > epoch).map(|(_, recovery)| recovery)
    }

    /// From where on today's leader may lack committed records of a log that last agreed with the leader of `epoch`.
    pub fn doubted_from(&self, epoch: Option<LeaderEpoch>) -> Option<Offset> {
        self.parted_from(epoch.unwrap_or(LeaderEpoch(-1)), LeaderEpoch::LAST)
    }

    /// The offset from which an election or an override is known to have given up the records of a log that last agreed
    /// with the leader of `epoch`. A take-over gives up none, and the summary may stand for one.
    pub fn given_up_from(&self, epoch: Option<LeaderEpoch>) -> Option<Offset> {
        self.after(epoch).filter(|it| !it.is_take_over()).map(Recovery::parts_from).min()
    }

    /// The offset from which the leader of `later` may have had other records than a log that last agreed with the
    /// leader of `earlier`. `None` if each leader in between was vouched for by the one before.
    pub fn parted_from(&self, earlier: LeaderEpoch, later: LeaderEpoch) -> Option<Offset> {
        let summed_up = self.summary.filter(|&(last, _)| last > earlier && earlier < later);
        let between = self.recoveries.iter().filter(|&&(began, _)| began > earlier && began <= later);
        between.map(|(_, recovery)| recovery.parts_from()).chain(summed_up.map(|(_, from)| from)).min()
    }

    pub fn has_override_after(&self, epoch: Option<LeaderEpoch>) -> bool {
        self.after(epoch).any(|it| matches!(it, Recovery::Override { .. }))
    }

    /// By an override, or by decisions that were lost.
    pub fn may_have_changed_after(&self, epoch: Option<LeaderEpoch>) -> bool {
        self.after(epoch).any(Recovery::may_change_history)
    }

    pub fn has_take_over_after(&self, epoch: Option<LeaderEpoch>) -> bool {
        self.after(epoch).any(Recovery::is_take_over)
    }

    /// One that is pushed out matters only to a copy that had its records, and has kept them through all the later ones.
    pub fn add_skip(&mut self, skip: Skip) {
        self.skips.retain(|known| !skip.covers(known));
        self.skips.push(skip);
        self.skips.drain(..self.skips.len().saturating_sub(SKIPS_KEPT));
    }

    pub(crate) fn skips(&self) -> &[Skip] {
        &self.skips
    }

    pub fn add_removal(&mut self, broker: BrokerId, epoch: LeaderEpoch) {
        self.end_stray(broker);
        self.removals.push(Removal { broker, epoch, is_left_over: true });
        if self.removals.len() > REMOVALS_KEPT {
            self.removals.remove(0);
        }
    }

    /// The brokers that may still hold the log of a replica that was removed, each with the first epoch without it.
    /// Some may have been given a replica again.
    pub fn strays(&self) -> impl Iterator<Item = (BrokerId, LeaderEpoch)> {
        self.removals.iter().filter(|it| it.is_left_over).map(|it| (it.broker, it.epoch))
    }

    pub fn end_stray(&mut self, broker: BrokerId) {
        self.removals.iter_mut().filter(|it| it.broker == broker).for_each(|it| it.is_left_over = false);
    }
}

impl Image {
    /// Whether every log of the partition has been compared with its leader's, so that none needs old epoch entries or recoveries.
    /// Any broker that is away may hold one, since lost decisions may have given it a replica.
    pub fn may_forget_history(&self, id: PartitionId) -> bool {
        let is_trusted = |it: &Replica| it.replica_state == ReplicaState::Trusted;
        self.partition(id).is_some_and(|it| it.leader.is_some() && it.replicas.iter().all(is_trusted))
            && !self.has_strays(id)
            && self.unheard().is_empty()
            && self.brokers().all(Broker::is_live)
    }

    /// Whether a broker that is still registered may hold the log of a replica that was removed.
    pub fn has_strays(&self, id: PartitionId) -> bool {
        self.strays(id).any(|(broker, _)| self.broker(broker).is_some())
    }

    /// Of the skips that a log remembers, those that lost decisions have taken with them. A full list may have pushed them out.
    pub fn forgotten_skips<'a>(
        &'a self,
        id: PartitionId,
        remembered: &'a [Skip],
    ) -> impl Iterator<Item = &'a Skip> {
        let known = self.skips(id);
        let is_forgotten = move |skip: &&Skip| !known.iter().any(|it| it.covers(skip));
        remembered.iter().filter(is_forgotten).take(SKIPS_KEPT.saturating_sub(known.len()))
    }

    pub fn skips(&self, id: PartitionId) -> &[Skip] {
        self.election_history(id).map_or(&[], ElectionHistory::skips)
    }
}
