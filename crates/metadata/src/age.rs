//! The clock of the metadata log, by which waits outlast a change of controller.
//!
//! It tells the *age* of the cluster. The controller writes its reading into every record of a broker's health, and
//! each broker lets the last reading run on by its own monotonic clock. So the next controller carries on from there.
//! No wall clock is involved. Time that no running broker saw pass is lost, which only makes a wait longer.

use std::time::Duration;

use shoal_base::Moment;

use crate::Image;

#[derive(Clone, Copy, Debug, Default)]
pub struct AgeClock {
    /// The last reading on record, and when this process learnt of it.
    age: Duration,
    at: Moment,
}

impl AgeClock {
    pub fn new(now: Moment, image: &Image) -> Self {
        Self { age: image.age(), at: now }
    }

    /// To be called whenever the image may have changed.
    pub fn follow(&mut self, now: Moment, image: &Image) {
        if image.age() != self.age {
            *self = Self::new(now, image);
        }
    }

    pub fn age(self, now: Moment) -> Duration {
        self.age + (now - self.at)
    }

    /// When the cluster reaches this age. For an age that it had already reached, this is some moment in the past.
    pub fn when(self, age: Duration) -> Moment {
        self.at + age.saturating_sub(self.age)
    }
}
