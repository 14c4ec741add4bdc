//! Where each leader's records begin, which is how two replicas find the point at which they part.

use serde::{Deserialize, Serialize};
use shoal_base::{LeaderEpoch, Offset};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Beginning {
    epoch: LeaderEpoch,
    /// Where the batches before it end.
    from: Offset,
    /// Later than `from` if compaction had left a gap there. The epoch began somewhere between the two.
    first_batch: Offset,
}

/// Both the epochs and their first offsets grow.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Epochs(Vec<Beginning>);

impl Epochs {
    pub fn note(&mut self, epoch: LeaderEpoch, from: Offset, first_batch: Offset) {
        if self.last() != Some(epoch) {
            // Only an emptied log can hold anything that this drops.
            self.0.retain(|earlier| earlier.epoch < epoch && earlier.from < from);
            self.0.push(Beginning { epoch, from, first_batch });
        }
    }

    pub fn last(&self) -> Option<LeaderEpoch> {
        self.0.last().map(|it| it.epoch)
    }

    pub fn at(&self, offset: Offset) -> Option<LeaderEpoch> {
        self.0[..self.0.partition_point(|it| it.from <= offset)].last().map(|it| it.epoch)
    }

    pub fn end_of(&self, asked: LeaderEpoch, log_end: Offset) -> Option<(LeaderEpoch, Offset)> {
        let (up_to, later) = self.0.split_at(self.0.partition_point(|it| it.epoch <= asked));
        Some((up_to.last()?.epoch, later.first().map_or(log_end, |it| it.from)))
    }

    pub fn first_batch_after(&self, asked: LeaderEpoch) -> Option<Offset> {
        self.0.iter().find(|it| it.epoch > asked).map(|it| it.first_batch)
    }

    pub fn truncate(&mut self, to: Offset) {
        self.0.retain(|it| it.from < to);
        self.0.iter_mut().for_each(|it| it.first_batch = it.first_batch.min(to));
    }

    /// Keeps the epoch of the record just before `start`, so that even an emptied log can be compared.
    pub fn raise_start(&mut self, start: Offset) {
        self.0.drain(..self.0.partition_point(|it| it.from < start).saturating_sub(1));
    }
}
