//! When records are old, and how far a log's start may rise by age and by size.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{BatchHeader, ClusterTime, Offset, Retention};

use super::Log;
use crate::segment::{FileId, Segment, is_undated};

/// How much of a log is to go. The partition's leader decides this for all replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cutoffs {
    /// The log start offset: every record before it goes.
    pub start: Offset,
    /// Tombstones before this go, along with the values that they replaced.
    pub purge: Offset,
}

impl Cutoffs {
    pub fn furthest(self, other: Self) -> Self {
        Self { start: self.start.max(other.start), purge: self.purge.max(other.purge) }
    }
}

/// What a log's retention would let go, at the moment that this was found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Expiry {
    /// Only for a log that leads.
    pub cutoffs: Option<Cutoffs>,
    /// Likewise. The records from the high watermark up to here would go too, if they were committed.
    pub uncommitted_before: Option<Offset>,
    /// The log is worth compacting up to here.
    pub compact_before: Option<Offset>,
}

/// The two things that say how old some records are. Both are of the newest among them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vintage {
    /// A client chose this, and it is negative if the client gave none.
    pub timestamp: i64,
    /// Some have no timestamp, and those age only from their arrival, however old the others are.
    pub has_undated: bool,
    pub arrived: ClusterTime,
}

impl Vintage {
    pub fn is_undated(header: BatchHeader<'_>) -> bool {
        is_undated(header)
    }

    pub(super) fn of(segment: &Segment) -> Self {
        Self { timestamp: segment.max_timestamp, has_undated: segment.has_undated, arrived: segment.arrived }
    }

    /// How long it is until the records are of this age. It is never zero too early, whatever any clocks say.
    ///
    /// They must have been stored for that long. A timestamp in the future lengthens their stay, but only by as much as the
    /// topic allows a timestamp to be ahead.
    pub fn time_until(self, age: Duration, retention: &Retention, time: ClusterTime) -> Duration {
        let is_dated = self.timestamp >= 0;
        let shortest_stay = match retention.grace {
            Some(grace) => age.saturating_sub(self.age_on_arrival()).max(grace.min(age)),
            None => age,
        };
        let longest_stay = age.saturating_add(retention.timestamp_lead);
        let by_timestamp = match is_dated {
            true => {
                let ahead_ms = self.timestamp.saturating_sub(time.unix_ms).max(0) as u64;
                let total = age.saturating_add(Duration::from_millis(ahead_ms));
                total.saturating_sub(time.since_date(self.timestamp))
            }
            false => Duration::ZERO,
        };
        by_timestamp
            .max(shortest_stay.saturating_sub(time.since(self.arrived)))
            .min(longest_stay.saturating_sub(time.since(self.arrived)))
            .max(
                retention
                    .renewed_unix_ms
                    .map_or(Duration::ZERO, |it| age.saturating_sub(time.since_date(it))),
            )
    }

    /// It is judged once, so that no later leap of the clocks adds to it.
    fn age_on_arrival(self) -> Duration {
        match self.timestamp >= 0 && !self.has_undated && self.arrived.agreed {
            true => self.arrived.since_date(self.timestamp),
            false => Duration::ZERO,
        }
    }
}

/// Where a log's start was last seen to be, and since when. It is `None` once that start has been acted on.
#[derive(Default)]
pub(super) struct Trimming {
    start: Offset,
    since: Option<ClusterTime>,
    /// A copy that has no record before this offset, though its first batch begins earlier.
    pub copy: Option<(FileId, Offset)>,
}

impl Log {
    pub fn cutoffs(&self) -> Cutoffs {
        Cutoffs { start: self.start(), purge: self.state.cleaning.purge_before }
    }

    /// Returns the start that retention allows now, and how long it is until age raises it further.
    ///
    /// Segments go whole. Batches that have no segment yet go one by one, since a quiet log may never
    /// get one. Age can take the start past the high watermark. A tiered log keeps whatever has not been uploaded.
    pub(crate) fn retained_start(
        &self,
        retention: &Retention,
        time: ClusterTime,
    ) -> (Offset, Option<Duration>) {
        self.retained_start_within(self.remote().map_or(Offset::MAX, |it| it.end), retention, time)
    }

    pub(super) fn retained_start_within(
        &self,
        limit: Offset,
        retention: &Retention,
        time: ClusterTime,
    ) -> (Offset, Option<Duration>) {
        let mut start = self.start();
        if !retention.delete {
            return (start, None);
        }
        let mut bytes = retention.max_bytes.map_or(0, |_| self.least_committed_bytes());
        let renewed_end = retention.renewed_epoch.map_or(0, |it| self.first_batch_after(it));
        let mut weightless_until = 0;
        for (end, size, vintage) in self.expiring_parts().take_while(|_| retention.max_bytes.is_some()) {
            let is_later = retention.renewed_unix_ms <= Some(vintage.arrived.unix_ms);
            if is_later && renewed_end <= weightless_until.max(start) {
                break;
            }
            (weightless_until, bytes) = (end, bytes.saturating_sub(size));
        }
        for (end, size, vintage) in self.expiring_parts().take_while(|it| it.0 <= limit) {
            let size = if end <= weightless_until { 0 } else { size };
            let time_left = retention.max_age.map(|age| vintage.time_until(age, retention, time));
            let is_surplus = retention.max_bytes.is_some_and(|most| bytes.saturating_sub(size) >= most);
            if !is_surplus && time_left != Some(Duration::ZERO) {
                return (start, time_left);
            }
            (start, bytes) = (end, bytes.saturating_sub(size));
        }
        (start, None)
    }

    /// The end and the size of each.
    fn expiring_parts(&self) -> impl Iterator<Item = (Offset, u64, Vintage)> {
        let segments = self
            .segments()
            .iter()
            .map(|segment| (segment.end, segment.least_batch_bytes, Vintage::of(segment)));
        let batches = self.tail.unflushed_headers().map(|header| {
            let (end, timestamp) = (header.end_offset(), header.max_timestamp());
            let (has_undated, arrived) = (is_undated(header), self.state.arrivals.of(end));
            (end, header.size() as u64, Vintage { timestamp, has_undated, arrived })
        });
        segments.chain(batches)
    }

    /// What counts towards `retention.bytes`. Our own framing must not push records out, and nor must batches that were
    /// cut off or may yet be.
    fn least_committed_bytes(&self) -> u64 {
        let committed = self.committed();
        let sizes = |segments: &[Segment], in_tail| {
            segments.iter().map(|segment| segment.least_batch_bytes).fold(in_tail, u64::saturating_add)
        };
        if committed < self.tail.from() {
            // Memory no longer says how much of the segment with the high watermark lies below it.
            return sizes(&self.segments()[..self.segments().partition_point(|it| it.end <= committed)], 0);
        }
        let uncommitted = self.tail.bytes_ending_after(committed);
        sizes(self.segments(), self.tail.unflushed_bytes()).saturating_sub(uncommitted)
    }

    /// The first segment, if most of it lies before the start, and how long to wait before copying the rest.
    ///
    /// A follower's segments do not end where its leader's do, so it could otherwise keep a whole segment for
    /// the sake of a few records. The wait spares a busy log, whose start soon passes the segment anyway.
    pub(crate) fn wasted_segment(&mut self, time: ClusterTime, wait: Duration) -> Option<(FileId, Duration)> {
        let start = self.start();
        let is_wasted = |first: &&Segment| start - first.base > first.end - start && !self.is_damaged();
        let file = self.segments().first().filter(is_wasted)?.file;
        if self.trimming.start != start {
            (self.trimming.start, self.trimming.since) = (start, Some(time));
        }
        Some((file, wait.saturating_sub(time.since(self.trimming.since?))))
    }

    /// Whether its segments or its tail hold records that are no longer the log's.
    pub(crate) fn hides_records(&self) -> bool {
        self.starts_within_unflushed_batch()
            || self.segments().iter().any(|it| self.hides_records_in(it, self.start()))
    }

    /// Before this start, or behind a truncation.
    pub(crate) fn hides_records_in(&self, segment: &Segment, start: Offset) -> bool {
        let copied_from =
            self.trimming.copy.filter(|&(file, _)| file == segment.file).map_or(0, |(_, from)| from);
        segment.base.max(copied_from) < start.min(self.start()) || segment.least_batch_bytes == 0
    }

    pub(crate) fn starts_within_unflushed_batch(&self) -> bool {
        self.tail.unflushed_headers().next().is_some_and(|batch| batch.base_offset() < self.start())
    }

    /// A start inside a large batch leaves the copy as wasted as the original, so each start gets one copy.
    pub(super) fn note_trimmed(&mut self) {
        self.trimming.since = None;
    }
}
