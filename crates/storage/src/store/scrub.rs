//! Reads every segment now and then, slowly, so that damage is found while other replicas can mend it.
//! It is a reader like any other, which keeps nothing of what it reads. It sets no timer: a pass begins at
//! the first poll after it is due.
//!
//! Restarts must not starve it. So a run's first pass begins where the last run's had got to, and goes round from there.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use shoal_base::{Moment, Now, Offset, PartitionId};

use super::Store;
use crate::bookmark::Bookmark;
use crate::limits::Limits;

/// One load, of about a megabyte, in each of these.
const STEP: Duration = Duration::from_millis(500);
/// A run is left alone for this long, however long earlier runs have waited for a scrub.
const LEAST_FIRST_PAUSE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Scrub {
    /// `None` while there are no segments.
    due: Option<Moment>,
    /// What is left of this pass, with the offsets that each part is confined to. The last is being read.
    parts: Vec<(PartitionId, Range<Offset>)>,
    /// What is left of that one. Its end is fixed when its turn comes, since a log may grow faster than it is read.
    rest: Option<Range<Offset>>,
    /// Whether this run has finished a pass.
    has_passed: bool,
    /// What the last run left, until a pass begins there.
    bookmark: Option<Bookmark>,
    /// For how long the folder was in use before this run.
    earlier_uptime: Duration,
}

impl Scrub {
    pub fn after(earlier_uptime: Duration, bookmark: Option<Bookmark>) -> Self {
        Self { earlier_uptime, bookmark, ..Self::default() }
    }

    fn pause(&self, limits: &Limits) -> Duration {
        let first = limits.first_scrub_pause;
        match self.has_passed {
            true => limits.scrub_pause,
            false => first.saturating_sub(self.earlier_uptime).max(LEAST_FIRST_PAUSE.min(first)),
        }
    }

    fn begin_pass(&mut self, logs: impl Iterator<Item = PartitionId>) {
        self.parts = logs.map(|id| (id, 0..Offset::MAX)).collect();
        self.parts.sort_unstable_by_key(|&(id, _)| Reverse(id));
        let Some(Bookmark { log, offset }) = self.bookmark.take() else { return };
        let ahead = self.parts.partition_point(|&(id, _)| id >= log);
        self.parts.rotate_left(ahead);
        if let Some((_, first)) = self.parts.last_mut().filter(|(id, _)| *id == log) {
            first.start = offset;
            self.parts.insert(0, (log, 0..offset));
        }
    }

    /// Other readers may push a load out of memory before the next step, so it counts as soon as it is done.
    pub fn note_sound(&mut self, id: PartitionId, offsets: &Range<Offset>) {
        if self.parts.last().is_some_and(|(log, _)| *log == id)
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
            self.scrub.due = Some(now + self.scrub.pause(&self.limits));
        }
    }

    pub(super) fn scrub(&mut self, now: Now) {
        if self.scrub.due.take_if(|due| *due <= now.at).is_none() {
            return;
        }
        if self.scrub.parts.is_empty() {
            self.scrub.begin_pass(self.logs.keys().copied());
        }
        while let Some((id, Range { start, end })) = self.scrub.parts.last().cloned() {
            let whole = || self.logs.get(&id).map_or(0..0, |log| log.start().max(start)..log.end().min(end));
            let mut rest = self.scrub.rest.take().unwrap_or_else(whole);
            if !self.read_through(id, &mut rest) {
                // Once this run has read everything, the next may begin anywhere.
                if !self.scrub.has_passed && !self.is_full() {
                    self.background.save_bookmark(Bookmark { log: id, offset: rest.start });
                }
                (self.scrub.rest, self.scrub.due) = (Some(rest), Some(now.at + STEP));
                return;
            }
            self.scrub.parts.pop();
        }
        self.scrub.has_passed = true;
        self.plan_scrub(now.at);
    }
}
