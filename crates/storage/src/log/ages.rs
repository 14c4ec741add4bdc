//! How long records have been stored, as a leader tells a follower.
//!
//! Records age only by running time. Without this, a new copy would begin their wait anew, and a replica that was down would
//! add its downtime to it. A log is in the order in which its records were stored, so each is at least as old as any later one.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use shoal_base::{Batch, ClusterTime, Offset, mark};

use super::{Log, State};

/// Of what a follower already holds. Its records may then stay longer by about this fraction of the retention.
const MOST_TOLD: usize = 32;

/// The records before an offset have been stored for at least so long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Age {
    before: Offset,
    ms: u64,
    /// The copy's segment is to end there too. A segment is as young as its last record, so one that took in more
    /// at every move would never go.
    ends_segment: bool,
}

/// What a log's source has said of the batches that it sends.
#[derive(Default)]
pub(super) struct Announced {
    /// In order: the batches before each offset had arrived by then.
    arrivals: Vec<(Offset, ClusterTime)>,
    /// In order, and until the batches after them are flushed.
    boundaries: VecDeque<Offset>,
}

impl Announced {
    fn arrival_by(&self, end: Offset) -> Option<ClusterTime> {
        self.arrivals.get(self.arrivals.partition_point(|it| it.0 < end)).map(|it| it.1)
    }

    /// So that a follower which has caught up pays nothing for them.
    pub fn forget_arrivals_until(&mut self, end: Offset) {
        if self.arrivals.last().is_some_and(|last| last.0 <= end) {
            self.arrivals = Vec::new();
        }
    }

    /// Whether a segment that has come to this end is to take no more.
    pub fn take_boundary(&mut self, end: Offset) -> bool {
        let mut last = None;
        while let Some(passed) = self.boundaries.pop_front_if(|it| *it <= end) {
            last = Some(passed);
        }
        last == Some(end)
    }
}

impl Log {
    /// For a follower that is about to be sent these offsets.
    pub fn ages_to_copy(&self, from: Offset, until: Offset, time: ClusterTime) -> Vec<Age> {
        let (segments, in_tail) = (self.segments(), self.state.arrivals.entries());
        let age = |before, arrived, ends_segment| Age {
            before,
            ms: time.since(arrived).as_millis() as u64,
            ends_segment,
        };
        let of_segments = segments[segments.partition_point(|it| it.end <= from)..].iter().map(|it| {
            // A follower that only lags must not begin a segment with each piece.
            age(it.end, it.arrived, !it.open || from <= it.base.max(self.start()))
        });
        let of_tail = in_tail[in_tail.partition_point(|it| it.0 <= from)..].iter();
        let mut reached = from;
        let is_needed = |age: &Age| std::mem::replace(&mut reached, age.before) < until;
        of_segments
            .chain(of_tail.map(|&(end, arrived)| age(end, arrived, false)))
            .take_while(is_needed)
            .collect()
    }

    /// For a follower that holds the log this far.
    pub fn ages_held(&self, until: Offset, time: ClusterTime) -> Vec<Age> {
        let ages = self.ages_to_copy(self.start(), until, time);
        let step_ms = ages.iter().map(|age| age.ms).max().unwrap_or(0) / MOST_TOLD as u64 + 1;
        // Of those that are about as old, the last speaks for all.
        let mut told: Vec<Age> = Vec::new();
        for age in ages {
            while told.pop_if(|earlier| earlier.ms / step_ms <= age.ms / step_ms).is_some() {}
            told.push(Age { before: age.before.min(until), ends_segment: false, ..age });
        }
        told
    }

    pub(crate) fn learn_ages(&mut self, ages: &[Age], time: ClusterTime) {
        let (State { segments, arrivals, end, .. }, announced) = (&mut self.state, &mut self.announced);
        announced.arrivals = ages.iter().map(|age| (age.before, time.earlier_by(age.ms))).collect();
        for age in ages.iter().filter(|age| age.ends_segment) {
            if age.before > announced.boundaries.back().map_or(*end, |&last| last.max(*end)) {
                announced.boundaries.push_back(age.before);
            }
        }
        if ages.first().is_none_or(|first| first.before > *end) {
            return;
        }
        let held = segments.iter_mut().map(|it| (it.end, &mut it.arrived));
        for (end, arrived) in held.chain(arrivals.entries_mut().iter_mut().map(|(end, time)| (*end, time))) {
            let Some(theirs) = announced.arrival_by(end) else { break };
            mark!("storage: a replica learns that its records have aged without it", if arrived.since(theirs).as_secs() > 0);
            // Its date stays, which says how old the records were by then.
            arrived.uptime_ms = arrived.uptime_ms.min(theirs.uptime_ms);
        }
    }

    /// The next batches come from another source, or from clients.
    pub(crate) fn forget_announced_ages(&mut self) {
        self.announced.arrivals = Vec::new();
        self.announced.boundaries.retain(|&it| it <= self.state.end);
    }

    pub(crate) fn arrival_of(&self, batch: &Batch, now: ClusterTime) -> ClusterTime {
        self.announced.arrival_by(batch.header().end_offset()).unwrap_or(now)
    }
}
