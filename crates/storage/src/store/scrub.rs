//! Reads every segment now and then, so that damage is found while other replicas can repair it. It goes just fast enough
//! to end within its period. It sets no timer: a poll makes up for the steps that have become due since the last.
//!
//! Restarts must not starve it. So a run's first pass begins where the last run's had got to, and goes round from there.
//! Several stores go round side by side, and the one that is furthest behind leaves the bookmark.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use shoal_base::{Moment, Now, Offset, PartitionId};

use super::Store;
use crate::bookmark::Bookmark;
use crate::limits::Limits;
use crate::segment::Source;
use crate::transfer::LoadedRange;

/// However little there is to read, it takes a step in each of these.
const LONGEST_STEP: Duration = Duration::from_millis(500);
/// A smaller segment counts as this share of a step, since opening it is work too.
const LEAST_SHARE: u64 = 16;
/// More than lies between the polls of an idle broker.
const MOST_MADE_UP: Duration = Duration::from_secs(1);
/// A run is left alone for this long, however long earlier runs have waited for a scrub.
const LEAST_FIRST_PAUSE: Duration = Duration::from_secs(10);

/// How far a store's first pass has come: whether it has wrapped round, and where it is.
pub(super) type Progress = (bool, PartitionId, Offset);

#[derive(Clone, Default)]
pub(super) struct Scrub {
    /// `None` while there are no segments.
    due: Option<Moment>,
    /// When the pause before this pass began.
    paused_at: Moment,
    /// What is left of this pass, with the offsets that each part is confined to. The last is being read.
    parts: Vec<(PartitionId, Range<Offset>)>,
    /// What is left of that one. Its end is fixed when its turn comes, since a log may grow faster than it is read.
    rest: Option<Range<Offset>>,
    /// The number of the range that is being read.
    loading: Option<u64>,
    period: Option<Duration>,
    /// Of this pass, as its steps count them.
    pub bytes: u64,
    bookmarked_at: Moment,
    /// Whether this run has finished a pass.
    has_passed: bool,
    /// What the last run left.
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
        let pause = match self.has_passed {
            true => limits.scrub_pause,
            false => first.saturating_sub(self.earlier_uptime).max(LEAST_FIRST_PAUSE.min(first)),
        };
        self.period.map_or(pause, |period| pause.min(period / 2))
    }

    fn begin_pass(&mut self, logs: impl Iterator<Item = PartitionId>) {
        self.parts = logs.map(|id| (id, 0..Offset::MAX)).collect();
        self.parts.sort_unstable_by_key(|&(id, _)| Reverse(id));
        let Some(Bookmark { log, offset }) = self.bookmark.filter(|_| !self.has_passed) else { return };
        let ahead = self.parts.partition_point(|&(id, _)| id >= log);
        self.parts.rotate_left(ahead);
        if let Some((_, first)) = self.parts.last_mut().filter(|(id, _)| *id == log) {
            first.start = offset;
            self.parts.insert(0, (log, 0..offset));
        }
    }

    /// Returns whether the range was the scrub's. One that has failed is followed by the next only after a pause.
    pub fn handle_loaded(&mut self, now: Moment, range: &LoadedRange) -> bool {
        let is_ours = self.loading.take_if(|number| *number == range.number).is_some();
        if let Some(rest) = self.rest.as_mut().filter(|_| is_ours) {
            self.due = self.due.max((range.until == rest.start).then_some(now + LONGEST_STEP));
            rest.start = range.until;
        }
        is_ours
    }

    /// The stores share the slowest pace, in proportion to what they have to read.
    fn time_for(&self, bytes: u64, limits: &Limits, of_others: u64) -> Duration {
        let bytes = bytes.max(limits.scrub_step / LEAST_SHARE) as f64;
        let stretch = (1.0 + of_others as f64 / self.bytes.max(1) as f64).min(limits.stores as f64);
        let slowest = LONGEST_STEP.mul_f64((bytes / limits.scrub_step as f64).min(1.0) * stretch);
        let for_a_pass = self.period.map(|period| period - limits.scrub_pause.min(period / 2));
        for_a_pass.map_or(slowest, |time| slowest.min(time.mul_f64(bytes / bytes.max(self.bytes as f64))))
    }
}

impl Store {
    pub fn set_scrub_period(&mut self, period: Duration) {
        let scrub = &mut self.scrub;
        scrub.period = Some(period);
        if scrub.due.is_some() && scrub.parts.is_empty() {
            scrub.due = Some(scrub.paused_at + scrub.pause(&self.limits));
        }
    }

    /// Schedules a pass, unless there is one already or nothing to read.
    pub(super) fn plan_scrub(&mut self, now: Moment) {
        if self.scrub.due.is_none() && self.segments().next().is_some() {
            (self.scrub.paused_at, self.scrub.due) = (now, Some(now + self.scrub.pause(&self.limits)));
        }
    }

    pub(super) fn scrub(&mut self, now: Now) {
        let Some(due) = self.scrub.due.take_if(|due| *due <= now.at && self.scrub.loading.is_none()) else {
            return;
        };
        if self.scrub.parts.is_empty() {
            self.scrub.begin_pass(self.logs.keys().copied());
            self.scrub.bytes =
                self.segments().map(|it| it.bytes().max(self.limits.scrub_step / LEAST_SHARE)).sum();
        }
        while let Some((id, Range { start, end })) = self.scrub.parts.last().cloned() {
            let whole = || self.logs.get(&id).map_or(0..0, |log| log.start().max(start)..log.end().min(end));
            let mut rest = self.scrub.rest.take().unwrap_or_else(whole);
            if let Some(bytes) = self.scrub_next_range(now, id, &mut rest) {
                // Once this run has read everything, the next may begin anywhere.
                if !self.scrub.has_passed
                    && !self.is_full()
                    && now.at - self.scrub.bookmarked_at >= LONGEST_STEP
                {
                    self.scrub.bookmarked_at = now.at;
                    self.leave_bookmark(id, rest.start);
                }
                let began = due + (now.at - due).saturating_sub(MOST_MADE_UP);
                (self.scrub.rest, self.scrub.due) = (
                    Some(rest),
                    Some(began + self.scrub.time_for(bytes, &self.limits, self.seat.others.to_scrub)),
                );
                return;
            }
            self.scrub.parts.pop();
        }
        (self.scrub.has_passed, self.scrub.bytes) = (true, 0);
        self.seat.lock().members[self.seat.index].scrub = None;
        self.plan_scrub(now.at);
    }

    fn leave_bookmark(&mut self, log: PartitionId, offset: Offset) {
        let has_wrapped = self.scrub.bookmark.is_some_and(|began| (log, offset) < (began.log, began.offset));
        let members = &mut self.seat.lock().members;
        members[self.seat.index].scrub = Some((has_wrapped, log, offset));
        if members.iter().filter_map(|it| it.scrub).min() == members[self.seat.index].scrub {
            self.background.save_bookmark(Bookmark { log, offset });
        }
    }

    /// Passes over what is deleted or known to be damaged. Returns about how much it reads, if any of `rest` is on disk.
    fn scrub_next_range(&mut self, now: Now, id: PartitionId, rest: &mut Range<Offset>) -> Option<u64> {
        let log = self.logs.get(&id)?;
        rest.start = rest.start.max(log.start());
        for damage in log.damage() {
            let next = log.segments().iter().find(|segment| segment.end > rest.start)?;
            if damage.contains(&rest.start.max(next.base)) {
                rest.start = damage.end;
            }
        }
        let plan = self
            .plan_range(now, id, rest.start, self.limits.scrub_step as usize)
            .filter(|_| !rest.is_empty())?;
        self.scrub.loading =
            Some(self.load_range_from(Source::Device, id, rest.start..plan.until, plan.expected_bytes)?);
        Some(plan.expected_bytes as u64)
    }
}
