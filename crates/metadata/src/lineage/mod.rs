//! What a replica that was away must know of a partition's past before it drops any record, and which brokers may still
//! hold the log of a replica that was removed.
//!
//! The latest recoveries are known one by one. Of older ones there is only a summary, by which a log keeps more than it
//! must. A summary cannot show a loss, so it raises an alarm only for a copy that has been away ever since.

mod recovery;
mod stored;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, LeaderEpoch, Offset, PartitionId, Skip};

use self::recovery::Recovery;
pub use self::recovery::{Inheritance, Past, Prefix};
use crate::Image;

const RECOVERIES_KEPT: usize = 8;
const SKIPS_KEPT: usize = 1000;
const REMOVALS_KEPT: usize = 8;
const ABSENTEES_KEPT: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Lineage {
    /// The epochs whose leader no earlier leader had vouched for, oldest first.
    recoveries: Vec<(LeaderEpoch, Recovery)>,
    /// The last of those that no longer fit, and the offset below which none of them cast doubt on any log.
    summary: Option<(LeaderEpoch, Offset)>,
    /// The copies that an election did not hear, and that nobody has vouched for since. Each comes with the shortest log
    /// that has won without it.
    absentees: Vec<(BrokerId, Offset)>,
    /// The epoch and the winner's end of each election that an earlier format recorded. That did not say whom they had not
    /// heard, so every log from before one counts as absent from it.
    unwitnessed: Vec<(LeaderEpoch, Offset)>,
    /// Oldest first.
    removals: Vec<Removal>,
    /// Where the latest move began, if it has been redirected so that its replicas no longer show that.
    pub origin: Option<Vec<BrokerId>>,
    /// The arrivals that the controller has added to an operator's move, each with the old replica for which it stands in.
    /// They mean nothing once that move has ended.
    pub stand_ins: BTreeMap<BrokerId, BrokerId>,
    /// Oldest first. None covers another.
    skips: Vec<Skip>,
    /// The promise to compact that the winner of an election had forgotten, or zero. Every leader since has those
    /// records, and makes it again. After an override or a take-over, its offsets may be of another history.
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

/// What today's leader may lack of one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Doubt {
    /// Records from here on are set aside before they are dropped.
    pub from: Offset,
    /// Committed records from here on are a loss. It is never before `from`.
    pub loss_from: Offset,
    /// No leader has yet said what it inherited from a take-over, which may dispel the doubt.
    pub is_pending: bool,
}

impl Doubt {
    pub fn from(from: Offset) -> Self {
        Self { from, loss_from: from, is_pending: false }
    }

    fn and(self, other: Self) -> Self {
        Self {
            from: self.from.min(other.from),
            loss_from: self.loss_from.min(other.loss_from),
            is_pending: self.is_pending || other.is_pending,
        }
    }
}

impl Lineage {
    /// Restarted replicas have elected one whose log ends at `end`.
    pub fn add_election(&mut self, epoch: LeaderEpoch, end: Offset, unheard: &[BrokerId]) {
        self.add(epoch, Recovery::Election { end });
        self.absentees.iter_mut().for_each(|(_, shortest)| *shortest = end.min(*shortest));
        for &broker in unheard {
            if !self.is_absent(broker) {
                self.absentees.push((broker, end));
            }
        }
        self.absentees.drain(..self.absentees.len().saturating_sub(ABSENTEES_KEPT));
    }

    /// An operator has forced a leader whose records below `committed` are committed, and of the history that the
    /// partition has had until now. `reach` is its stamp and its end.
    pub fn add_override(&mut self, epoch: LeaderEpoch, committed: Offset, reach: Option<Prefix>) {
        self.add(epoch, Recovery::Override { committed, reach });
    }

    /// The epoch follows decisions that were lost. `known` is the last one that is on record.
    pub fn add_take_over(&mut self, epoch: LeaderEpoch, known: LeaderEpoch) {
        self.add(epoch, Recovery::TakeOver { known: Some(known), inherited: None });
    }

    fn add(&mut self, epoch: LeaderEpoch, recovery: Recovery) {
        if !matches!(recovery, Recovery::Election { .. }) {
            self.forgotten_promise = 0;
        }
        self.recoveries.push((epoch, recovery));
        if self.recoveries.len() > RECOVERIES_KEPT {
            let (began, oldest) = self.recoveries.remove(0);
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

    /// `None` if every leader since the log last agreed with one was vouched for, and so holds all that it has committed.
    pub fn doubt(&self, broker: BrokerId, log: &impl Past) -> Option<Doubt> {
        let summed_up = self.summary.filter(|&(last, _)| Some(last) > log.agreed_epoch()).map(|(_, from)| {
            let missed = self.absentees.iter().find(|it| it.0 == broker);
            let loss_from = missed.map_or(Offset::MAX, |&(_, shortest)| shortest.max(from));
            let unwitnessed = self.unwitnessed.iter().filter(|it| Some(it.0) > log.agreed_epoch());
            let loss_from = unwitnessed.map(|&(_, end)| end.max(from)).fold(loss_from, Offset::min);
            Doubt { from, loss_from, is_pending: false }
        });
        self.after(log.agreed_epoch()).map(|recovery| recovery.doubt(log)).chain(summed_up).reduce(Doubt::and)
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

    pub fn has_take_over_after(&self, epoch: Option<LeaderEpoch>) -> bool {
        self.after(epoch).any(Recovery::is_take_over)
    }

    pub fn awaits_inheritance(&self) -> bool {
        self.after(None).any(Recovery::is_pending)
    }

    /// Whether no leader has more to say of any take-over.
    pub fn is_final(&self) -> bool {
        self.after(None).all(Recovery::is_final)
    }

    /// What a leader with this log has from before each take-over, where that is news. Every replica that could succeed it
    /// has the records below `held`, or they have been deleted. The record of who is in sync may be outdated, and so shows nothing.
    pub fn unrecorded_inheritance(&self, log: &impl Past, held: Offset) -> Vec<Inheritance> {
        let news = |(began, recovery): &(_, Recovery)| {
            let inheritance = recovery.inheritance(*began, log, held)?;
            (recovery.with(&inheritance) != *recovery).then_some(inheritance)
        };
        self.recoveries.iter().filter_map(news).collect()
    }

    pub fn note_inheritance(&mut self, inheritance: &Inheritance) {
        for (_, recovery) in self.recoveries.iter_mut().filter(|it| it.0 == inheritance.take_over) {
            *recovery = recovery.with(inheritance);
        }
    }

    pub fn is_absent(&self, broker: BrokerId) -> bool {
        self.absentees.iter().any(|it| it.0 == broker)
    }

    /// The broker's log has been compared with a leader's, or is gone.
    pub fn end_absence(&mut self, broker: BrokerId) {
        self.absentees.retain(|it| it.0 != broker);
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

    pub fn has_removals(&self) -> bool {
        !self.removals.is_empty()
    }

    pub fn add_removal(&mut self, broker: BrokerId, epoch: LeaderEpoch) {
        self.end_leftover(broker);
        self.removals.push(Removal { broker, epoch, is_left_over: true });
        if self.removals.len() > REMOVALS_KEPT {
            self.removals.remove(0);
        }
    }

    /// Whether the broker's replica was removed after `epoch`, or may have been before all removals on record.
    pub fn has_removed(&self, broker: BrokerId, epoch: Option<LeaderEpoch>) -> bool {
        let is_later = |removal: &Removal| Some(removal.epoch) > epoch;
        self.removals.iter().any(|removal| removal.broker == broker && is_later(removal))
            || (self.removals.len() == REMOVALS_KEPT && self.removals.iter().all(is_later))
    }

    /// The brokers that may still hold the log of a replica that was removed, each with the first epoch without it.
    /// Some may have been given a replica again.
    pub fn leftovers(&self) -> impl Iterator<Item = (BrokerId, LeaderEpoch)> {
        self.removals.iter().filter(|it| it.is_left_over).map(|it| (it.broker, it.epoch))
    }

    pub fn end_leftover(&mut self, broker: BrokerId) {
        self.removals.iter_mut().filter(|it| it.broker == broker).for_each(|it| it.is_left_over = false);
    }
}

impl Image {
    pub fn skips(&self, id: PartitionId) -> &[Skip] {
        self.lineage(id).map_or(&[], Lineage::skips)
    }
}
