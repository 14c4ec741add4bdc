//! Records that an operator has given up, because no copy could read them.
//!
//! A copy that was away may come back with them. Readers have passed those offsets by then, so it serves them no more
//! than the others do.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{Batch, BatchHeader, LeaderEpoch, NewBatch, Offset};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skip {
    pub offsets: Range<Offset>,
    /// Those that the records were written in. After a loss, others may lie at the same offsets.
    pub epochs: RangeInclusive<LeaderEpoch>,
}

impl Skip {
    /// Puts a batch without records in the place of each that was given up.
    pub fn hide<'a>(skips: &[Self], batches: impl IntoIterator<Item = &'a mut Batch>) {
        for batch in batches.into_iter().filter(|it| skips.iter().any(|skip| skip.hides(it.header()))) {
            *batch = NewBatch::empty().place(batch.header().end_offset() - 1, batch.header().leader_epoch());
        }
    }

    /// Whether this is what stands in the place of records that were given up. A batch that compaction has emptied keeps its times.
    pub fn is_placeholder(batch: BatchHeader<'_>) -> bool {
        batch.record_count() == 0 && batch.checksum() == NewBatch::empty().header().checksum()
    }

    pub fn covers(&self, other: &Self) -> bool {
        [self.offsets.start, other.offsets.start, other.offsets.end, self.offsets.end].is_sorted()
            && self.epochs.contains(other.epochs.start())
            && self.epochs.contains(other.epochs.end())
    }

    pub fn hides(&self, batch: BatchHeader<'_>) -> bool {
        self.offsets.start < batch.end_offset()
            && batch.base_offset() < self.offsets.end
            && self.epochs.contains(&batch.leader_epoch())
    }
}
