//! The time by which things grow old. No wall clock can bring it forward, nor can all of them together.
//!
//! It has two parts. Things age by the *uptime*: how long this data folder has been in use, over all its runs. It
//! advances only as far as both the wall clock and the monotonic clock do. So a jump of either is not counted, and
//! neither is the time for which the broker was down. The *date* is what timestamps are made from and compared with.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Moment, Now};

/// A date that has not been renewed for this long rests on our own clock, and no longer counts as agreed.
const AGREEMENT_LASTS: Duration = Duration::from_secs(3);

/// What a broker knew of the date at one moment, after comparing its clock with others.
#[derive(Clone, Debug)]
pub struct Date {
    pub as_of: Now,
    /// The best estimate.
    pub unix_ms: i64,
    /// By so much it may be early, since the answers took time.
    pub lag_ms: i64,
    /// Whether a majority of clocks, and at least two, stand behind the estimate.
    pub agreed: bool,
    /// From the slowest to the fastest of the clocks that may be right.
    pub possible_ms: RangeInclusive<i64>,
    /// The broker has only just asked the others, so for a moment this is its own clock and nothing more.
    pub pending: bool,
    /// No majority has lately stood behind the estimate. It is an old agreement, or the latest that any clock has shown.
    pub unsupported: bool,
}

impl Date {
    /// Clocks agree if they are this close.
    pub const TOLERANCE_MS: u64 = 2000;

    /// As if all that there is to know were this machine's wall clock.
    pub fn by_own_clock(now: Now) -> Self {
        Self {
            as_of: now,
            unix_ms: now.unix_ms,
            lag_ms: 0,
            agreed: false,
            possible_ms: now.unix_ms..=now.unix_ms,
            pending: false,
            unsupported: false,
        }
    }
}

/// Its uptime means nothing to another broker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterTime {
    /// It is negative for what happened, on another broker, before this folder was made.
    #[serde(serialize_with = "store_unsigned", deserialize_with = "read_signed")]
    pub uptime_ms: i64,
    pub unix_ms: i64,
    /// Unless this holds, `unix_ms` is only a guess.
    pub agreed: bool,
}

fn store_unsigned<S: Serializer>(ms: &i64, to: S) -> Result<S::Ok, S::Error> {
    ms.cast_unsigned().serialize(to)
}

fn read_signed<'de, D: Deserializer<'de>>(from: D) -> Result<i64, D::Error> {
    u64::deserialize(from).map(u64::cast_signed)
}

impl ClusterTime {
    /// How much time has surely passed.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.uptime_ms.saturating_sub(earlier.uptime_ms).max(0) as u64)
    }

    pub fn earlier_by(self, ms: u64) -> Self {
        let (uptime_ms, unix_ms) =
            (self.uptime_ms.saturating_sub_unsigned(ms), self.unix_ms.saturating_sub_unsigned(ms));
        Self { uptime_ms, unix_ms, ..self }
    }

    /// Zero for a date that is yet to come. It is only as sure as `self.agreed` says.
    pub fn since_date(self, unix_ms: i64) -> Duration {
        Duration::from_millis(self.unix_ms.saturating_sub(unix_ms).max(0) as u64)
    }
}

/// Turns a broker's own clocks, and the date that it was last told, into [`ClusterTime`].
#[derive(Clone, Default)]
pub struct Timekeeper {
    /// The uptime when `date` was taken. It is never negative.
    uptime_ms: i64,
    date: Option<Date>,
    /// What a reading since then has left uncounted of the monotonic clock's time. A wall clock that is set forward again must
    /// not bring it back, since whatever arrived at that reading would then seem older.
    uncounted_ms: Cell<i64>,
}

impl Timekeeper {
    /// For recovery: an earlier run had reached this uptime.
    pub fn resume_from(&mut self, uptime_ms: u64) {
        self.uptime_ms = self.uptime_ms.max(uptime_ms.cast_signed());
    }

    /// To be called every second or so. The uptime stands still until the first call.
    pub fn set_date(&mut self, date: Date) {
        self.uptime_ms = self.time(date.as_of).uptime_ms;
        self.date = Some(date);
        self.uncounted_ms.set(0);
    }

    /// How far the uptime is behind the monotonic clock, as of the date. Only the difference between two keepers means anything.
    pub fn lag_ms(&self) -> Option<i64> {
        Some((self.date.as_ref()?.as_of.at - Moment::START).as_millis() as i64 - self.uptime_ms)
    }

    /// To be called after [`Self::set_date`]. The uptime stands still until it lags this much, or until the next date.
    pub fn fall_back_to(&mut self, lag_ms: i64) {
        self.uncounted_ms.set(self.lag_ms().map_or(0, |own| (lag_ms - own).max(0)));
    }

    pub fn uptime_ms(&self) -> u64 {
        self.uptime_ms.cast_unsigned()
    }

    /// True until the other brokers have had a moment to tell their clocks.
    pub fn is_pending(&self) -> bool {
        self.date.as_ref().is_none_or(|date| date.pending)
    }

    pub fn time(&self, now: Now) -> ClusterTime {
        let Some(date) = &self.date else {
            return ClusterTime { uptime_ms: self.uptime_ms, unix_ms: now.unix_ms, agreed: false };
        };
        let passed_ms = now.ms_since(date.as_of);
        let monotonic_ms = (now.at - date.as_of.at).as_millis() as i64;
        // Rounding alone sets two sound clocks a millisecond apart.
        self.uncounted_ms.update(|it| it.max(monotonic_ms - passed_ms - 1));
        let counted_ms = passed_ms.min(monotonic_ms - self.uncounted_ms.get()).max(0);
        ClusterTime {
            uptime_ms: self.uptime_ms.saturating_add(counted_ms),
            unix_ms: date.unix_ms.saturating_add(passed_ms),
            agreed: date.agreed && now.at - date.as_of.at < AGREEMENT_LASTS,
        }
    }

    /// What to write into a record that bears the broker's time. Our own clock is the more precise, if it is right.
    pub fn timestamp(&self, now: Now) -> i64 {
        let date_ms = match &self.date {
            // A wall clock that is set back stops the time that has surely passed. Retention counts from the
            // timestamp, which must therefore not be early.
            Some(date) if now.unix_ms < date.as_of.unix_ms => {
                date.unix_ms.saturating_add((now.at - date.as_of.at).as_millis() as i64)
            }
            _ => self.time(now).unix_ms,
        };
        if date_ms.abs_diff(now.unix_ms) <= Date::TOLERANCE_MS {
            return now.unix_ms;
        }
        date_ms.saturating_add(self.date.as_ref().map_or(0, |date| date.lag_ms))
    }

    /// What certificates and tokens are judged by. Only a majority that was lately heard overrules our own clock.
    pub fn date_for_logins(&self, now: Now) -> i64 {
        match &self.date {
            Some(date) if date.unsupported => now.unix_ms,
            _ => self.timestamp(now),
        }
    }

    /// The dates that it may be. A client's timestamp is refused only if it fits none of them.
    pub fn possible_ms(&self, now: Now) -> RangeInclusive<i64> {
        let Some(Date { as_of, possible_ms, .. }) = &self.date else { return now.unix_ms..=now.unix_ms };
        // One of our two clocks may have jumped since, so each end goes by the one that widens the range.
        let by_wall_clock = now.unix_ms.saturating_sub(as_of.unix_ms);
        let at_most_ms = by_wall_clock.max((now.at - as_of.at).as_millis() as i64);
        possible_ms.start().saturating_add(now.ms_since(*as_of))
            ..=possible_ms.end().saturating_add(at_most_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WEEK_MS: i64 = 7 * 24 * 60 * 60 * 1000;

    fn now(monotonic_ms: i64, unix_ms: i64) -> Now {
        Now { at: Moment::START + Duration::from_millis(monotonic_ms as u64), unix_ms }
    }

    #[test]
    fn a_jump_of_either_clock_alone_makes_nothing_older() {
        for jumped in [now(500, WEEK_MS), now(WEEK_MS, 500)] {
            let mut keeper = Timekeeper::default();
            keeper.set_date(Date::by_own_clock(now(0, 0)));
            let before = keeper.time(now(0, 0));
            keeper.set_date(Date::by_own_clock(jumped));
            assert_eq!(keeper.time(jumped).since(before), Duration::from_millis(500));
        }
    }

    /// Seed 210033000 of b73894b9.
    #[test]
    fn nor_does_a_wall_clock_that_is_set_back_and_forth_between_two_dates() {
        let mut keeper = Timekeeper::default();
        keeper.set_date(Date::by_own_clock(now(0, 0)));
        let arrived = keeper.time(now(400, -WEEK_MS));
        assert!(keeper.time(now(450, 450)).since(arrived) <= Duration::from_millis(51));
        keeper.set_date(Date::by_own_clock(now(500, 500)));
        assert_eq!(keeper.time(now(900, 900)).since(arrived), Duration::from_millis(501));
    }

    #[test]
    fn time_that_a_broker_was_down_does_not_count_even_between_two_agreed_dates() {
        let before = ClusterTime { uptime_ms: 70, unix_ms: 0, agreed: true };
        let after = ClusterTime { uptime_ms: 90, unix_ms: WEEK_MS, agreed: true };
        assert_eq!(after.since(before), Duration::from_millis(20));
    }

    #[test]
    fn an_uptime_is_stored_as_when_none_was_negative() {
        let time = ClusterTime { uptime_ms: 70, unix_ms: 5, agreed: true };
        assert_eq!(crate::encode(&time), crate::encode(&(70_u64, 5_i64, true)));
        let read: ClusterTime = crate::decode(&crate::encode(&time.earlier_by(100))).unwrap();
        assert_eq!(time.since(read), Duration::from_millis(100));
    }

    #[test]
    fn timestamps_go_on_when_the_wall_clock_is_set_back() {
        let mut keeper = Timekeeper::default();
        keeper.set_date(Date { agreed: true, ..Date::by_own_clock(now(0, WEEK_MS)) });
        assert_eq!(keeper.timestamp(now(900, 900)), WEEK_MS + 900);
        // A jump forward, of either clock, moves no timestamp.
        assert_eq!(keeper.timestamp(now(900, 2 * WEEK_MS)), WEEK_MS + 900);
        assert_eq!(keeper.timestamp(now(WEEK_MS, WEEK_MS + 900)), WEEK_MS + 900);
    }

    #[test]
    fn an_agreement_that_is_not_renewed_lapses() {
        let mut keeper = Timekeeper::default();
        keeper.set_date(Date { agreed: true, ..Date::by_own_clock(now(0, 0)) });
        assert!(keeper.time(now(1000, 1000)).agreed);
        assert!(!keeper.time(now(WEEK_MS, WEEK_MS)).agreed);
    }
}
