//! What a replica that was away must know of a partition's past before it drops any record.

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, LeaderEpoch, Offset};

const RECOVERIES_KEPT: usize = 8;
const REMOVALS_KEPT: usize = 8;
/// In place of a recovery's offset. It doubts a log from its beginning, as zero does.
const TAKE_OVER: Offset = -1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The epochs whose leader no earlier leader had vouched for, oldest first. Each comes with the offset
    /// below which that leader is taken to hold every committed record.
    recoveries: Vec<(LeaderEpoch, Offset)>,
    /// The brokers whose replica was removed, and the first epoch without it, oldest first.
    removals: Vec<(BrokerId, LeaderEpoch)>,
    /// Where the latest move began, if it has been redirected so that its replicas no longer show that.
    pub origin: Option<Vec<BrokerId>>,
}

impl Lineage {
    /// The two oldest are merged to make room, which can only make a replica keep more.
    pub fn add_recovery(&mut self, epoch: LeaderEpoch, end: Offset) {
        self.recoveries.push((epoch, end));
        if self.recoveries.len() > RECOVERIES_KEPT {
            let (_, oldest_end) = self.recoveries.remove(0);
            self.recoveries[0].1 = self.recoveries[0].1.min(oldest_end).max(0);
        }
    }

    /// The epoch follows decisions that were lost, of which nothing is known.
    pub fn add_take_over(&mut self, epoch: LeaderEpoch) {
        self.add_recovery(epoch, TAKE_OVER);
    }

    pub fn recovery_epochs(&self) -> impl Iterator<Item = LeaderEpoch> {
        self.recoveries.iter().map(|&(began, _)| began)
    }

    pub fn has_removals(&self) -> bool {
        !self.removals.is_empty()
    }

    pub fn add_removal(&mut self, broker: BrokerId, epoch: LeaderEpoch) {
        self.removals.push((broker, epoch));
        if self.removals.len() > REMOVALS_KEPT {
            self.removals.remove(0);
        }
    }

    /// The offset from which today's leader may lack committed records of a log that last agreed with
    /// the leader of `epoch`. `None` if every leader since then was vouched for, and so holds them all.
    pub fn doubtful_from(&self, epoch: Option<LeaderEpoch>) -> Option<Offset> {
        self.recoveries.iter().filter(|&&(began, _)| Some(began) > epoch).map(|&(_, end)| end.max(0)).min()
    }

    /// The offset from which an election is known to have given up the records of such a log. A take-over gives up none.
    pub fn given_up_from(&self, epoch: Option<LeaderEpoch>) -> Option<Offset> {
        let elections =
            self.recoveries.iter().filter(|&&(began, end)| Some(began) > epoch && end != TAKE_OVER);
        elections.map(|&(_, end)| end).min()
    }

    /// As [`Self::doubtful_from`], for the log of a replica that has been removed, and that knows its records below `committed` to be committed.
    /// If the removal came before a take-over, every replica that the take-over trusted had those.
    pub fn doubtful_in_removed(
        &self,
        broker: BrokerId,
        epoch: Option<LeaderEpoch>,
        committed: Offset,
    ) -> Option<Offset> {
        let removed_in = self.removals.iter().filter(|it| it.0 == broker).map(|it| it.1).max();
        let from = |&(began, end): &(LeaderEpoch, Offset)| match removed_in {
            Some(without) if end == TAKE_OVER && epoch < Some(without) && without < began => committed,
            _ => end.max(0),
        };
        self.recoveries.iter().filter(|&&(began, _)| Some(began) > epoch).map(from).min()
    }

    /// The offset from which the leader of `later` may have had other records than a log that last agreed with the
    /// leader of `earlier`. `None` if each leader in between was vouched for by the one before.
    pub fn parted_from(&self, earlier: LeaderEpoch, later: LeaderEpoch) -> Option<Offset> {
        // The oldest may stand for any number of earlier ones.
        let may_be_merged = |place| place == 0 && self.recoveries.len() == RECOVERIES_KEPT && earlier < later;
        let between = (0..)
            .zip(&self.recoveries)
            .filter(|&(place, &(began, _))| began > earlier && (began <= later || may_be_merged(place)));
        between.map(|(_, &(_, end))| end.max(0)).min()
    }

    /// Whether the broker's replica was removed after `epoch`, or may have been before all removals on record.
    pub fn has_removed(&self, broker: BrokerId, epoch: Option<LeaderEpoch>) -> bool {
        let is_later = |&(_, without): &(BrokerId, LeaderEpoch)| Some(without) > epoch;
        self.removals.iter().any(|removal| removal.0 == broker && is_later(removal))
            || (self.removals.len() == REMOVALS_KEPT && self.removals.iter().all(is_later))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A known bug: `journal/bug-false-loss-alarms.md`.
    #[test]
    #[should_panic(expected = "it is doubted for an election that it has not missed")]
    fn a_log_that_has_missed_many_elections_is_doubted_no_further_than_they_call_for() {
        let mut lineage = Lineage::default();
        (1..=RECOVERIES_KEPT as i32 + 1).for_each(|n| lineage.add_recovery(LeaderEpoch(n), Offset::from(n)));
        let doubtful_from = lineage.doubtful_from(Some(LeaderEpoch(1)));
        assert_eq!(doubtful_from, Some(2), "it is doubted for an election that it has not missed");
    }
}
