//! A leader reads each of its objects once in every period, so that a lost one is missed while it can still be put back.
//!
//! The tier's clock says how far a *lap* should have come, in proportion to the offsets. So a new leader goes on where the last
//! has stopped, and nothing is recorded. Objects are also read at once if they are to stand in for a damaged log.

use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use shoal_base::{ClusterTime, Offset};
use shoal_metadata::BadObject;

use super::Led;

/// The last leader may have stopped so long before this one began.
const OVERLAP_MS: u64 = 15_000;

#[derive(Default)]
pub struct Scrub {
    period_ms: u64,
    lap: Option<Lap>,
    /// The last offset on record, until this run has looked for its object. A store that was copied too early lacks that.
    unseen: Option<Offset>,
    /// What is yet to be found sound, of the offsets that are to leave the disks early.
    unproven: Range<Offset>,
}

struct Lap {
    number: u64,
    next: Offset,
    /// The object before `next` was another leader's to read, and may reach beyond it.
    is_inherited: bool,
    /// Fixed once the lap is late, since a tier may grow faster than it is read.
    end: Option<Offset>,
}

/// One job's share: the object that holds the first of these offsets.
#[derive(Clone)]
pub struct Step {
    pub offsets: Range<Offset>,
    /// It is only looked for if it begins earlier.
    pub is_inherited: bool,
}

impl Scrub {
    pub fn beginning_with(unseen: Option<Offset>) -> Self {
        Self { unseen, ..Self::default() }
    }

    pub fn configure(&mut self, period: Duration) {
        let period_ms = (period.as_millis() as u64).max(1);
        if std::mem::replace(&mut self.period_ms, period_ms) != period_ms {
            self.lap = None;
        }
    }

    pub fn handle_read(&mut self, read: Range<Offset>, is_sound: bool) {
        // That step may only have listed.
        if self.unseen.take().is_some() {
            return;
        }
        if let Some(lap) = self.lap.as_mut().filter(|it| read.contains(&it.next)) {
            (lap.next, lap.is_inherited) = (read.end, false);
        }
        if is_sound && read.contains(&self.unproven.start) && !self.unproven.is_empty() {
            self.unproven.start = read.end.min(self.unproven.end);
        }
    }
}

impl Led {
    /// Returns how long it is until the next step.
    pub(super) fn review_scrub(&mut self, time: ClusterTime) -> Option<Duration> {
        let Range { start, end } = Some(self.wanted.start..self.recorded.end).filter(|it| !it.is_empty())?;
        let (period, length) = (u128::from(self.scrub.period_ms), (end - start) as u128);
        // Partitions that began together must not be read together.
        let clock =
            u128::from(FxBuildHasher.hash_one(&self.folder)) + self.time(time).uptime_ms.max(0) as u128;
        let lap = self.scrub.lap.get_or_insert_with(|| {
            let next = start + (clock % period * length).div_ceil(period) as Offset;
            Lap { number: (clock / period) as u64, next, is_inherited: true, end: None }
        });
        let clock = clock + u128::from(OVERLAP_MS);
        let number = (clock / period) as u64;
        if lap.number < number && lap.next.max(start) >= *lap.end.get_or_insert(end) {
            *lap = Lap { number, next: start, is_inherited: false, end: None };
        }
        lap.next = lap.next.max(start);
        let due = u128::from(lap.number) * period + (lap.next - start) as u128 * period / length;
        let time_left = Duration::from_millis(due.saturating_sub(clock) as u64);
        self.scrub.unseen.take_if(|it| *it < start);
        Some(if self.scrub.unseen.is_some() || self.step_of_proof().is_some() {
            Duration::ZERO
        } else {
            time_left
        })
    }

    /// If one is due.
    pub(super) fn step_of_scrub(&mut self, time: ClusterTime) -> Option<Step> {
        self.review_scrub(time).filter(Duration::is_zero)?;
        if let Some(offset) = self.scrub.unseen {
            return Some(Step { offsets: offset..offset + 1, is_inherited: true });
        }
        let &Lap { next, is_inherited, .. } = self.scrub.lap.as_ref()?;
        Some(self.step_of_proof().unwrap_or(Step { offsets: next..self.recorded.end, is_inherited }))
    }

    fn step_of_proof(&self) -> Option<Step> {
        let offsets = self.scrub.unproven.clone();
        (self.wanted.start <= offsets.start && !offsets.is_empty() && self.bad_object_in(&offsets).is_none())
            .then_some(Step { offsets, is_inherited: false })
    }

    /// Whether these recorded offsets have been read from the store since this was first asked.
    pub fn prove(&mut self, offsets: Range<Offset>) -> bool {
        let unproven = &mut self.scrub.unproven;
        *unproven = unproven.start.max(offsets.start).max(self.wanted.start)..offsets.end;
        Range::is_empty(unproven) && self.bad_object_in(&offsets).is_none()
    }

    pub fn bad_object_in(&self, offsets: &Range<Offset>) -> Option<&BadObject> {
        let within = self
            .bad_objects
            .iter()
            .filter(|it| it.offsets.start < offsets.end && offsets.start < it.offsets.end);
        within.min_by_key(|it| it.offsets.start)
    }
}
