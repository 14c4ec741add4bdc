//! The sending side of a [transfer](crate::transfer).
//!
//! A range is chosen by its offsets, from its segment's bytes for each offset. So many can be read at once, though nobody
//! knows yet where their batches lie.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{Moment, Now, Offset, PartitionId};

use super::Store;
use crate::segment::{ScanError, Segment, Source};
use crate::transfer::{LoadedRange, RangeLoad};

/// Consumers' reads share the threads.
const MOST_IN_FLIGHT: usize = 4;

#[derive(Default)]
pub(super) struct Sending {
    wanted: VecDeque<Box<RangeLoad>>,
    in_flight: usize,
    pub issued: u64,
    loaded: VecDeque<LoadedRange>,
}

pub struct PlannedRange {
    pub until: Offset,
    pub expected_bytes: usize,
    /// About how much of its segment follows it, if any does.
    pub rest_of_segment: Option<u64>,
    /// Its batches have been stored for at least so long.
    pub age: Duration,
}

impl Store {
    /// The segment with the first batch that ends after this offset, as far as it has left memory.
    fn segment_to_send(&self, id: PartitionId, from: Offset) -> Option<(Segment, Offset)> {
        let log = self.log(id).filter(|log| log.start() <= from)?;
        let segment = *log.segments().get(log.segments().partition_point(|segment| segment.end <= from))?;
        let (from, end) = (from.max(segment.base), segment.end.min(log.tail.from()));
        (from < end && log.damage_at(from).is_none()).then_some((segment, end))
    }

    /// A range of about this size. `None` if what follows `from` is in memory, damaged or deleted.
    pub fn plan_range(&self, now: Now, id: PartitionId, from: Offset, bytes: usize) -> Option<PlannedRange> {
        let (segment, end) = self.segment_to_send(id, from)?;
        let from = from.max(segment.base);
        let ranges = segment.bytes_within(from..end).div_ceil(bytes as u64).max(1);
        let until = from + from.abs_diff(end).div_ceil(ranges).cast_signed();
        Some(PlannedRange {
            until,
            expected_bytes: segment.bytes_within(from..until).max(1) as usize,
            rest_of_segment: (until < end).then(|| segment.bytes_within(until..end)),
            age: self.timekeeper.time(now).since(segment.arrived),
        })
    }

    /// Has the batches read that end after the first of these offsets, and by the last. Returns the number by which
    /// [`Store::next_range`] will give them, or `None` where [`Store::plan_range`] would.
    pub fn load_range(
        &mut self,
        id: PartitionId,
        offsets: Range<Offset>,
        expected_bytes: usize,
    ) -> Option<u64> {
        self.load_range_from(Source::Cache, id, offsets, expected_bytes)
    }

    pub(super) fn load_range_from(
        &mut self,
        source: Source,
        id: PartitionId,
        offsets: Range<Offset>,
        expected_bytes: usize,
    ) -> Option<u64> {
        let (segment, end) = self.segment_to_send(id, offsets.start)?;
        self.sending.issued += 1;
        let loaded = LoadedRange { number: self.sending.issued, until: offsets.start, batches: Bytes::new() };
        let (segment, offsets) = (segment.up_to(end), offsets.start..offsets.end.min(end));
        self.sending.wanted.push_back(Box::new(RangeLoad {
            segment,
            offsets,
            expected_bytes,
            source,
            loaded,
            error: None,
        }));
        Some(self.sending.issued)
    }

    /// They come in any order. One ends early if it is far larger than expected, or at an error of the disk.
    pub fn next_range(&mut self) -> Option<LoadedRange> {
        self.sending.loaded.pop_front()
    }

    pub(super) fn next_range_to_load(&mut self) -> Option<Box<RangeLoad>> {
        let Sending { wanted, in_flight, .. } = &mut self.sending;
        wanted.pop_front_if(|_| *in_flight < MOST_IN_FLIGHT).inspect(|_| *in_flight += 1)
    }

    pub(super) fn finish_range(&mut self, now: Moment, RangeLoad { segment, loaded, error, .. }: RangeLoad) {
        self.sending.in_flight -= 1;
        if !self.scrub.handle_loaded(now, &loaded) {
            self.sending.loaded.push_back(loaded);
        }
        if let Some(ScanError::Damaged(flaw)) = error {
            self.logs
                .get_mut(&segment.file.partition)
                .into_iter()
                .for_each(|log| log.last_failed_read = Some(now));
            self.note_damage(segment.file, flaw);
        }
    }
}
