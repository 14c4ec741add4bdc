//! The rules of one pass: which batches replace others, which stay when empty, and which share a segment.

use std::ops::Range;
use std::time::Duration;

use shoal_base::{BatchHeader, Offset, Skip};
use shoal_records::Record;

use crate::log::AbortedBatches;
use crate::segment::{FileId, Segment};

/// What the log says a pass may do.
#[derive(Default)]
pub(crate) struct Plan {
    /// All closed. For compaction, they are the log's first, and stable.
    pub inputs: Vec<Segment>,
    /// The segments before those, which earlier parts of the pass have dealt with.
    pub done: Vec<FileId>,
    pub start: Offset,
    /// No two records before this share a key.
    pub cleaned: Offset,
    /// Given if the records from here on are too young to replace anything.
    pub note_before: Option<Offset>,
    /// Tombstones and markers before this go, as far as the pass gets with removing the values that they replaced.
    pub horizon: Offset,
    /// In order, the base offsets of batches that a new replica needs to know their producers.
    pub pinned: Vec<Offset>,
    /// Their records replace nothing, and go.
    pub aborted: AbortedBatches,
    /// How often the log had been told other outcomes when it listed those.
    pub corrections: u64,
    /// Any batch here may be one of those too, of a producer that this replica has evicted.
    pub evicted: Range<Offset>,
    /// Records that have been given up replace nothing, since the other copies do not have them.
    pub skips: Vec<Skip>,
    pub segment_bytes: u64,
    /// Given if records expire by age. A segment goes when its newest record does, so one that took in younger
    /// records at every pass would never go.
    pub segment_age: Option<Duration>,
    /// The pass only copies what lies from the start on, as to free the shared files that its inputs point into.
    pub keeps_all: bool,
    /// A copy puts the batches that end after this offset in another output than those that do not.
    pub split_at: Option<Offset>,
    /// The input was closed only for this copy, which may take further batches in its place.
    pub reopens: bool,
}

impl Plan {
    /// Whether batches with these ends may not share an output.
    pub(super) fn separates(&self, earlier_end: Offset, later_end: Offset) -> bool {
        self.split_at.is_some_and(|at| earlier_end <= at && at < later_end)
    }

    pub(super) fn may_extend(&self, output: &Segment, input: &Segment) -> bool {
        let is_too_young = |age| output.base < input.base && input.arrived.since(output.created) >= age;
        output.size < self.segment_bytes && !self.segment_age.is_some_and(is_too_young)
    }

    /// Takes the inputs that lose records, and adds those that are worth merging. An input joins the later ones only if it is
    /// not much larger, so few small segments remain, and no byte is copied often.
    pub(super) fn add_merges(&self, inputs: &[Segment], is_copied: &mut [bool]) {
        let mut end = inputs.len();
        while let Some((last, earlier)) = inputs[..end].split_last() {
            let mut bytes = last.bytes();
            let joining = earlier.iter().rev().take_while(|input| {
                let is_small = input.bytes() <= 2 * bytes;
                bytes += input.bytes();
                is_small && bytes <= self.segment_bytes && self.may_extend(input, last)
            });
            let first = earlier.len() - joining.count();
            if first < earlier.len() {
                is_copied[first..end].fill(true);
            }
            end = first;
        }
    }

    /// Whether the batch's records take the place of earlier ones with their keys.
    pub(super) fn lets_replace(&self, header: BatchHeader<'_>) -> bool {
        header.end_offset() > self.cleaned && !self.skips.iter().any(|skip| skip.hides(header))
    }

    /// A marker counts as one: a replica that has a transaction's records must not miss it.
    pub(super) fn is_new_tombstone(&self, header: BatchHeader<'_>, record: &Record<'_>) -> bool {
        let is_tombstone = header.is_control() || record.key.is_some() && record.value.is_none();
        is_tombstone && record.offset >= self.cleaned.max(self.horizon)
    }

    /// Whether the marker at this offset goes, if its transaction has no record left.
    pub(super) fn purges_marker(&self, offset: Offset) -> bool {
        offset < self.horizon && self.pinned.binary_search(&offset).is_err()
    }

    pub(super) fn drops_batch(&self, header: BatchHeader<'_>) -> bool {
        let base = header.base_offset();
        header.record_count() == 0
            && !self.keeps_all
            && self.pinned.binary_search(&base).is_err()
            && !self.evicted.contains(&base)
            // A mirror learns only from this that a marker may be missing.
            && (self.skips.is_empty() || !Skip::is_placeholder(header))
            // A repair may bring the records back to a copy of this log, which must then know that they were aborted.
            && !(header.end_offset() > self.horizon && self.aborted.contains(header))
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::{LeaderEpoch, NewBatch};

    use super::*;

    #[test]
    fn the_placeholder_of_records_that_were_given_up_stays() {
        let placeholder = NewBatch::empty().place(1, LeaderEpoch(0));
        let skips = vec![Skip { offsets: 1..2, epochs: LeaderEpoch(0)..=LeaderEpoch(0) }];
        assert!(!Plan { skips, ..Plan::default() }.drops_batch(placeholder.header()));
        assert!(Plan::default().drops_batch(placeholder.header()));
    }
}
