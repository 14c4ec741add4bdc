//! Where each leader's records begin, which is how two replicas find the point at which they part.

use serde::{Deserialize, Serialize};
use shoal_base::{LeaderEpoch, Offset};

/// Both the epochs and their first offsets grow.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Epochs(Vec<(LeaderEpoch, Offset)>);

impl Epochs {
    pub fn note(&mut self, epoch: LeaderEpoch, from: Offset) {
        if self.last() != Some(epoch) {
            // Only an emptied log can hold anything that this drops.
            self.0.retain(|&(earlier, first)| earlier < epoch && first < from);
            self.0.push((epoch, from));
        }
    }

    pub fn last(&self) -> Option<LeaderEpoch> {
        self.0.last().map(|&(epoch, _)| epoch)
    }

    pub fn at(&self, offset: Offset) -> Option<LeaderEpoch> {
        self.0[..self.0.partition_point(|&(_, first)| first <= offset)].last().map(|&(epoch, _)| epoch)
    }

    pub fn end_of(&self, asked: LeaderEpoch, log_end: Offset) -> Option<(LeaderEpoch, Offset)> {
        let (up_to, later) = self.0.split_at(self.0.partition_point(|&(epoch, _)| epoch <= asked));
        Some((up_to.last()?.0, later.first().map_or(log_end, |&(_, first)| first)))
    }

    pub fn truncate(&mut self, to: Offset) {
        self.0.retain(|&(_, first)| first < to);
    }

    /// Keeps the epoch of the record just before `start`, so that even an emptied log can be compared.
    pub fn raise_start(&mut self, start: Offset) {
        self.0.drain(..self.0.partition_point(|&(_, first)| first < start).saturating_sub(1));
    }
}
