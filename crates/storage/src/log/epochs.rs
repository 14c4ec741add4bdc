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

/// So many epochs whose records have all been deleted are remembered.
const DELETED_KEPT: usize = 32;

/// Both the epochs and their first offsets grow. Each `start` is the log's, and says which epochs have been deleted.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Epochs(Vec<Beginning>);

impl Epochs {
    pub fn note(&mut self, start: Offset, epoch: LeaderEpoch, from: Offset, first_batch: Offset) {
        if self.last() != Some(epoch) {
            // Only an emptied log can hold anything that this drops.
            let is_earlier = |it: &Beginning| it.epoch < epoch && it.from < from;
            if !self.0.last().is_none_or(is_earlier) {
                self.forget_deleted(start, 0);
                self.0.retain(is_earlier);
            }
            self.0.push(Beginning { epoch, from, first_batch });
        }
    }

    pub fn last(&self) -> Option<LeaderEpoch> {
        self.0.last().map(|it| it.epoch)
    }

    pub fn at(&self, start: Offset, offset: Offset) -> Option<LeaderEpoch> {
        let held = self.held(start);
        held[..held.partition_point(|it| it.from <= offset)].last().map(|it| it.epoch)
    }

    pub fn end_of(
        &self,
        start: Offset,
        asked: LeaderEpoch,
        log_end: Offset,
    ) -> Option<(LeaderEpoch, Offset)> {
        let held = self.held(start);
        let (up_to, later) = held.split_at(held.partition_point(|it| it.epoch <= asked));
        Some((up_to.last()?.epoch, later.first().map_or(log_end, |it| it.from)))
    }

    pub fn first_batch_after(&self, start: Offset, asked: LeaderEpoch) -> Option<Offset> {
        self.held(start).iter().find(|it| it.epoch > asked).map(|it| it.first_batch)
    }

    pub fn truncate(&mut self, start: Offset, to: Offset) {
        if to <= start {
            self.forget_deleted(start, 0);
        }
        self.0.retain(|it| it.from < to);
        self.0.iter_mut().for_each(|it| it.first_batch = it.first_batch.min(to));
    }

    pub fn raise_start(&mut self, start: Offset) {
        self.forget_deleted(start, DELETED_KEPT);
    }

    fn forget_deleted(&mut self, start: Offset, kept: usize) {
        self.0.drain(..self.deleted(start).saturating_sub(kept));
    }

    fn held(&self, start: Offset) -> &[Beginning] {
        &self.0[self.deleted(start)..]
    }

    /// The epoch of the record just before `start` does not count, so that even an emptied log can be compared.
    fn deleted(&self, start: Offset) -> usize {
        self.0.partition_point(|it| it.from < start).saturating_sub(1)
    }
}
