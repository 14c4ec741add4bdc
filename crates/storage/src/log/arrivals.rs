//! When the batches that have no segment yet arrived, at this replica or at the one that it copied them from.

use serde::{Deserialize, Serialize};
use shoal_base::{ClusterTime, Offset};

/// Batches that arrive within the same second of uptime share the time of the last of them.
const GRAIN_MS: i64 = 1000;

/// Each entry says that the log had reached this end by this time. There are no more of them than batches.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Arrivals(Vec<(Offset, ClusterTime)>);

impl Arrivals {
    pub fn note(&mut self, end: Offset, time: ClusterTime) {
        self.0.pop_if(|(_, last)| last.uptime_ms / GRAIN_MS == time.uptime_ms / GRAIN_MS);
        self.0.push((end, time));
    }

    /// No earlier than the batch that ends here really arrived.
    pub fn of(&self, end: Offset) -> ClusterTime {
        self.entry_of(end).1
    }

    pub fn entry_of(&self, end: Offset) -> (Offset, ClusterTime) {
        let found = self.0.get(self.0.partition_point(|&(reached, _)| reached < end));
        *found.expect("every batch without a segment has an arrival")
    }

    pub fn first(&self) -> Option<ClusterTime> {
        self.0.first().map(|&(_, time)| time)
    }

    /// Whether there is an arrival for every batch up to this end.
    pub fn reach(&self, end: Offset) -> bool {
        self.0.is_sorted_by_key(|&(reached, _)| reached) && self.0.last().is_some_and(|last| last.0 >= end)
    }

    pub fn entries(&self) -> &[(Offset, ClusterTime)] {
        &self.0
    }

    pub fn entries_mut(&mut self) -> &mut [(Offset, ClusterTime)] {
        &mut self.0
    }

    pub fn truncate(&mut self, to: Offset) {
        self.0.truncate(self.0.partition_point(|&(reached, _)| reached < to) + 1);
        self.0.iter_mut().for_each(|(reached, _)| *reached = to.min(*reached));
    }

    /// The batches up to here have been flushed or deleted.
    pub fn forget_until(&mut self, end: Offset) {
        self.0.drain(..self.0.partition_point(|&(reached, _)| reached <= end));
    }
}
