//! What a log knows of the part of its partition that is in an object store, and what those who upload need of it.

use std::ops::Range;
use std::time::Duration;

use shoal_base::{ClusterTime, Offset, Retention};

use super::Log;

impl Log {
    /// The offsets that the object store has on record, if the topic is tiered.
    pub fn remote(&self) -> Option<Range<Offset>> {
        self.remote.clone()
    }

    /// Whether it had deleted records when it was tiered, and the metadata has yet to hear of that.
    pub fn is_newly_tiered(&self) -> bool {
        self.remote().is_some_and(|it| it.is_empty() && it.end < self.start())
            && Some(self.start()) == self.untiered_start.or(self.logged_untiered_start)
    }

    /// The log start offset that clients know. Records before [`Self::start`] are only in the object store.
    pub fn kept_from(&self) -> Offset {
        self.remote().filter(|it| !it.is_empty()).map_or(self.start(), |it| it.start.max(self.tier_start()))
    }

    /// The furthest that it has seen the start of [`Self::remote`], which goes back if the metadata does.
    pub fn tier_start(&self) -> Offset {
        self.state.tier_start
    }

    /// How far these limits would let the log go, whether or not it is committed or uploaded, and how long it is until
    /// age takes more.
    pub fn expired_before(&self, retention: &Retention, time: ClusterTime) -> (Offset, Option<Duration>) {
        self.retained_start_within(Offset::MAX, retention, time)
    }

    /// No earlier than the batch with this offset arrived. It must be in the log.
    pub fn arrival_at(&self, offset: Offset) -> ClusterTime {
        let segment = self.segments().get(self.segments().partition_point(|it| it.end <= offset));
        segment.map_or_else(|| self.state.arrivals.of(offset + 1), |it| it.arrived)
    }

    /// When the last batch arrived, unless the log is empty.
    pub fn last_arrival(&self) -> Option<ClusterTime> {
        let in_tail = self.state.arrivals.entries().last().map(|&(_, arrived)| arrived);
        in_tail.or_else(|| self.segments().last().map(|it| it.arrived))
    }

    /// Where the batches begin that arrived so much later than the one with this offset. A segment is not divided.
    pub fn first_younger_by(&self, age: Duration, from: Offset) -> Option<Offset> {
        let (segments, arrivals) = (self.segments(), self.state.arrivals.entries());
        let in_segments =
            segments[segments.partition_point(|it| it.end <= from)..].iter().map(|it| (it.end, it.arrived));
        let mut parts =
            in_segments.chain(arrivals[arrivals.partition_point(|it| it.0 <= from)..].iter().copied());
        let (mut end, first) = parts.next()?;
        parts.find_map(|(next, arrived)| {
            Some(std::mem::replace(&mut end, next)).filter(|_| arrived.since(first) >= age)
        })
    }

    pub fn estimated_bytes_after(&self, from: Offset) -> u64 {
        self.bytes_on_disk_after(from) + self.tail.bytes_ending_after(from)
    }

    /// What surely counts towards `retention.bytes`, of the records from here on.
    pub fn least_committed_bytes_after(&self, from: Offset) -> u64 {
        let (committed, tail) = (self.committed(), &self.tail);
        let whole = self.segments().iter().filter(|it| from <= it.base && it.end <= committed);
        let in_tail = tail.bytes_ending_after(from).saturating_sub(tail.bytes_ending_after(committed));
        whole.map(|it| it.least_batch_bytes).sum::<u64>().max(in_tail)
    }
}
