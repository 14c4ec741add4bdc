//! One machine's two clocks. Neither need be right.

use std::time::Duration;

use shoal_base::{Moment, Now};

use crate::dice::micros;

pub fn unix_ms(now: Duration) -> i64 {
    1_800_000_000_000 + now.as_millis() as i64
}

pub struct Clock {
    /// A true time, and what this clock read then.
    anchor: (Duration, Moment),
    /// 100 is right.
    percent: u64,
    pub wall_error_ms: i64,
}

impl Clock {
    pub fn new() -> Self {
        Self { anchor: (Duration::ZERO, Moment::START), percent: 100, wall_error_ms: 0 }
    }

    /// Each process counts from its own start.
    pub fn restart(&mut self, now: Duration) {
        self.anchor = (now, Moment::START);
    }

    pub fn set_rate(&mut self, now: Duration, percent: u64) {
        (self.anchor, self.percent) = ((now, self.read(now).at), percent);
    }

    /// Keeps [`Self::when`] within reach after much time has passed.
    pub fn catch_up(&mut self, now: Duration) {
        self.set_rate(now, self.percent);
    }

    pub fn read(&self, now: Duration) -> Now {
        let passed = (now - self.anchor.0).as_micros() as u64 * self.percent / 100;
        let unix_ms = unix_ms(now) + self.wall_error_ms;
        Now { at: self.anchor.1 + micros(passed), unix_ms }
    }

    /// The true time at which it will read `moment`.
    pub fn when(&self, moment: Moment) -> Duration {
        const FAR: Duration = Duration::from_secs(1 << 24);
        let ahead = (moment - self.anchor.1).min(FAR).as_micros() as u64;
        self.anchor.0 + micros((ahead * 100).div_ceil(self.percent))
    }
}
