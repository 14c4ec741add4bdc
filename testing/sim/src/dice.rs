//! The one source of chance in a run.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub(crate) const fn micros(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

pub struct Dice(SmallRng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    pub fn seed(&mut self) -> u64 {
        self.0.random()
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random::<f64>() < probability
    }

    /// Both ends included.
    pub fn between(&mut self, least: u64, most: u64) -> u64 {
        self.0.random_range(least..=most)
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        micros(self.between(0, most.as_micros() as u64))
    }

    /// Each doubling is about as likely as the next, so races and long outages both come up.
    pub fn scale(&mut self, least: u64, most: u64) -> u64 {
        let from = least << self.between(0, ((most - 1) / least).max(1).ilog2().into());
        self.between(from, most.min(2 * from))
    }

    /// [`Self::scale`] for time.
    pub fn span(&mut self, least: Duration, most: Duration) -> Duration {
        micros(self.scale(least.as_micros() as u64, most.as_micros() as u64))
    }

    pub fn pick<T: Clone>(&mut self, from: &[T]) -> T {
        from[self.0.random_range(0..from.len())].clone()
    }

    pub fn pick_any<T: Clone>(&mut self, from: impl IntoIterator<Item = T>) -> Option<T> {
        let from: Vec<T> = from.into_iter().collect();
        (!from.is_empty()).then(|| self.pick(&from))
    }

    pub fn several<T>(&mut self, count: usize, mut from: Vec<T>) -> Vec<T> {
        from.shuffle(&mut self.0);
        from.truncate(count);
        from
    }
}
