//! What the reports of health add up to, for one incarnation of one broker.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, HealthReport, Incarnation, Lag, LatePeer, Lateness, Moment, Stall};

use super::respite::Respite;

/// For how long a finding stands. Reports repeat it several times meanwhile.
pub const FRESH: Duration = Duration::from_millis(500);
/// Peers agree if their reports come this close together. Lost packets make each of them wait at a different moment.
pub const LATELY: Duration = Duration::from_secs(2);
/// Slowness is over after a gap this long.
const SLOWNESS_ENDS: Duration = Duration::from_secs(5);
/// Lateness that comes back this soon has not passed just because it had a gap.
const RELAPSE_WITHIN: Duration = Duration::from_secs(8);

/// The last time that something was found.
#[derive(Clone, Copy)]
pub struct Last<T>(Option<(Moment, T)>);

impl<T> Default for Last<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> Last<T> {
    pub fn note(&mut self, now: Moment, found: Option<T>) {
        self.0 = found.map(|it| (now, it)).or(self.0.take());
    }

    pub fn within(self, now: Moment, time: Duration) -> Option<T> {
        self.0.filter(|&(at, _)| now - at < time).map(|(_, it)| it)
    }
}

impl Last<Moment> {
    /// Of a finding that holds the time at which it began, if it still stands.
    fn lasted(self, now: Moment) -> Option<Duration> {
        self.0.filter(|&(last, _)| now - last < FRESH).map(|(last, first)| last - first)
    }
}

#[derive(Default)]
pub struct Evidence {
    pub incarnation: Incarnation,
    /// When a report last came from it, or named it.
    pub updated_at: Moment,

    pub respite: Respite,

    // By its own reports.
    serial: u64,
    /// As of its last report, with the part of the stall that we saw go by. A pause of its whole process is not its
    /// disk's fault.
    stall: Last<(Stall, Duration)>,
    pub earlier_stall: Last<Stall>,
    pub fails_writes: Last<bool>,
    pub has_queue: Last<()>,
    kept_busy: Last<Duration>,

    /// The recent reports of its peers, each with the number of peers that its sender times.
    heard: BTreeMap<(Lateness, BrokerId), (Moment, Lag, usize)>,
    unweighed: Vec<Lateness>,

    // What enough of those agree on.
    pub paused: Last<Lag>,
    /// A pause that ended before it was overdue.
    pub hiccup: Last<()>,
    /// Overdue, or slow.
    pub late: Last<Lag>,
    /// Either of the three, with the time at which that began.
    troubled: Last<Moment>,
    slow: Last<Moment>,
    /// The longest that its lateness has stopped, only to come back.
    pub longest_gap: Duration,
    /// Its probation counts from here.
    pub blamed: Last<()>,
}

impl Evidence {
    /// Returns whether the report is its newest.
    pub fn hear_own(&mut self, now: Moment, report: &HealthReport) -> bool {
        if report.serial < self.serial {
            return false;
        }
        self.serial = report.serial;
        // A gap this long covers a wait for a core, and little of a pause.
        let seen = self.stall.0.map_or(FRESH, |(at, (_, seen))| seen + (now - at).min(FRESH * 3 / 2));
        self.stall = Last(report.stall.map(|stall| (now, (stall, stall.lasted.min(seen)))));
        self.earlier_stall.note(now, report.stall);
        self.fails_writes.note(now, Some(report.fails_writes));
        self.has_queue.note(now, report.peers.are_most_queued.then_some(()));
        self.kept_busy.note(now, report.kept_busy);
        true
    }

    pub fn hear_peer(&mut self, now: Moment, from: BrokerId, timed: usize, word: LatePeer) {
        // Its clients would follow its partitions anywhere. A machine that is short of cores takes up to twice their time.
        if self.kept_busy.within(now, LATELY) < Some(word.lag.took / 2) {
            let before = self.heard.insert((word.lateness, from), (now, word.lag, timed));
            // Pauses may follow each other so closely that `paused` never runs out.
            let is_another_pause = word.lateness == Lateness::Paused
                && before.is_some_and(|(at, ..)| now - at > word.lag.took)
                && self.paused.0.is_some_and(|(at, _)| now - at > word.lag.took);
            if is_another_pause {
                self.note_hiccup(now);
            }
            if !self.unweighed.contains(&word.lateness) {
                self.unweighed.push(word.lateness);
            }
        }
    }

    pub fn weigh(&mut self, now: Moment) {
        for lateness in std::mem::take(&mut self.unweighed) {
            let Some((at, lag)) = self.agreement(now, lateness) else { continue };
            self.troubled.note(at, self.troubled.within(at, 2 * FRESH).or(Some(at)));
            if lateness == Lateness::Paused {
                self.paused.note(at, Some(lag));
                continue;
            }
            let gap = self.late.0.map(|(before, _)| at - before).filter(|&gap| gap < RELAPSE_WITHIN);
            self.longest_gap = gap.map_or(Duration::ZERO, |gap| gap.max(self.longest_gap));
            self.late.note(at, Some(lag));
            if lateness == Lateness::Slow {
                self.note_slowness(at);
            }
        }
        if self.paused.0.take_if(|(at, _)| now - *at >= FRESH).is_some() {
            self.note_hiccup(now);
        }
    }

    /// Spells that come close together add up, but the time between them is no slowness.
    fn note_slowness(&mut self, at: Moment) {
        let earlier = self.slow.0.filter(|&(last, _)| at - last < SLOWNESS_ENDS);
        let began = earlier.map_or(at, |(last, began)| began + (at - last).saturating_sub(FRESH));
        self.slow.note(at, Some(began));
    }

    fn note_hiccup(&mut self, now: Moment) {
        self.hiccup.note(now, self.late.within(now, LATELY).is_none().then_some(()));
    }

    /// The median of the peers' findings, if two agree, and a third of those that time the broker. The fault may be
    /// any one peer's own.
    fn agreement(&mut self, now: Moment, lateness: Lateness) -> Option<(Moment, Lag)> {
        self.heard
            .retain(|&(of, _), (at, ..)| now - *at < if of == Lateness::Paused { FRESH } else { LATELY });
        let mut words =
            Vec::from_iter(self.heard.iter().filter(|((of, _), _)| *of == lateness).map(|(_, it)| *it));
        let timed = words.iter().map(|&(.., timed)| timed).min()?;
        let newest = words.iter().map(|&(at, ..)| at).max()?;
        words.sort_unstable_by_key(|(_, lag, _)| lag.took);
        (words.len() >= timed.div_ceil(3).max(2)).then(|| (newest, words[words.len() / 2].1))
    }

    /// The stall that it is in, and for how long we have seen that last.
    pub fn stall(&self, now: Moment) -> Option<(Stall, Duration)> {
        self.stall.within(now, LATELY)
    }

    /// For how long its peers have been finding it slow, if they still do.
    pub fn slow_for(&self, now: Moment) -> Option<Duration> {
        self.slow.lasted(now)
    }

    pub fn troubled_for(&self, now: Moment) -> Option<Duration> {
        self.troubled.lasted(now)
    }

    /// `memory` is for how long a hiccup counts.
    pub fn matters(&self, now: Moment, memory: Duration) -> bool {
        now - self.updated_at < RELAPSE_WITHIN
            || self.respite.lasts(now)
            || self.hiccup.within(now, memory).is_some()
    }

    pub fn blame(&mut self) {
        self.blamed = Last(self.late.0.map(|(at, _)| (at, ())));
    }
}
