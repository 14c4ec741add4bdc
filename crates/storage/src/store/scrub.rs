//! Reads every segment now and then, slowly, so that damage is found while other replicas can mend it.
//! It is a reader like any other, which keeps nothing of what it reads. It sets no timer: a pass begins at
//! the first poll after it is due.

use std::ops::Range;
use std::time::Duration;

use shoal_base::{Moment, Now, Offset, PartitionId};

use super::Store;

/// One load, of about a megabyte, in each of these.
const STEP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Scrub {
    /// `None` while there are no segments.
    due: Option<Moment>,
    /// What is left of this pass. The last is being read.
    logs: Vec<PartitionId>,
    /// What is left of that one. Its end is fixed when its turn comes, since a log may grow faster than it is read.
    rest: Option<Range<Offset>>,
    /// Whether this run has finished a pass.
    has_passed: bool,
}

impl Scrub {
    /// Other readers may push a load out of memory before the next step, so it counts as soon as it is done.
    pub fn note_sound(&mut self, id: PartitionId, offsets: &Range<Offset>) {
        if self.logs.last() == Some(&id)
            && let Some(rest) = self.rest.as_mut().filter(|rest| offsets.contains(&rest.start))
        {
            rest.start = offsets.end.min(rest.end);
        }
    }
}

impl Store {
    /// Schedules a pass, unless there is one already or nothing to read.
    pub(super) fn plan_scrub(&mut self, now: Moment) {
        if self.scrub.due.is_none() && self.segments().next().is_some() {
            let pause =
                if self.scrub.has_passed { self.limits.scrub_pause } else { self.limits.first_scrub_pause };
            self.scrub.due = Some(now + pause);
        }
    }

    pub(super) fn scrub(&mut self, now: Now) {
        if self.scrub.due.take_if(|due| *due <= now.at).is_none() {
            return;
        }
        if self.scrub.logs.is_empty() {
            self.scrub.logs = self.partitions().collect();
            // A broker that never runs for a whole pass must not always read the same logs.
            let turn = self.checkpoints.begun as usize % self.scrub.logs.len().max(1);
            self.scrub.logs.rotate_left(turn);
        }
        while let Some(&id) = self.scrub.logs.last() {
            let whole = || self.logs.get(&id).map_or(0..0, |log| log.start()..log.end());
            let mut rest = self.scrub.rest.take().unwrap_or_else(whole);
            if !self.read_through(id, &mut rest) {
                (self.scrub.rest, self.scrub.due) = (Some(rest), Some(now.at + STEP));
                return;
            }
            self.scrub.logs.pop();
        }
        self.scrub.has_passed = true;
        self.plan_scrub(now.at);
    }
}
