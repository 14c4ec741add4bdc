//! Which connections are light: those that send less than half of what the average one does, or very little.
//!
//! Fair shares alone would make a light connection wait for a whole round of the others, which takes long when they are
//! thousands. So each has a token bucket that fills at the light rate, and goes first while that covers what it sends.

use std::time::Duration;

use shoal_base::{Moment, TokenBucket};

use super::SMALL_REQUEST;

/// The senders are counted, and the light rate is set, this often.
const EPOCH: Duration = Duration::from_millis(500);
/// This many bytes a second are light, however little the others send.
const LEAST_RATE: f64 = 10.0 * SMALL_REQUEST as f64;
/// How long after its last write a light producer still counts as present.
const PRESENCE: Duration = Duration::from_secs(3);

/// One connection's bucket.
pub struct Allowance {
    bucket: TokenBucket<1000>,
    /// The beginning of the last epoch in which it was counted.
    counted_in: Option<Moment>,
}

impl Allowance {
    /// It begins empty, so connecting again gains nothing.
    pub fn new(now: Moment) -> Self {
        Self { bucket: TokenBucket::empty(now), counted_in: None }
    }

    /// A connection that has been quiet because it was kept waiting has not shown that it is light.
    pub fn forfeit(&mut self, now: Moment, waited: Duration) {
        self.bucket.take_up_to(now, waited);
    }
}

/// Keeps the visits that go first to an eighth of their tenant's time. Among thousands of producers that are alike, many
/// look light by chance, and the rest would wait for round after round of those.
#[derive(Default)]
pub struct Overtaking {
    /// In microseconds of ordinary visits, which pay it off.
    debt: u64,
}

impl Overtaking {
    const OTHERS_TO_LIGHT: u64 = 7;
    /// Lets a burst of a few hundred through.
    const MOST_DEBT: u64 = Self::OTHERS_TO_LIGHT * 5000;

    pub fn note_visit(&mut self, cost: u64, went_first: bool) {
        self.debt = match went_first {
            true => (self.debt + Self::OTHERS_TO_LIGHT * cost).min(2 * Self::MOST_DEBT),
            false => self.debt.saturating_sub(cost),
        };
    }

    pub fn is_spent(&self) -> bool {
        self.debt > Self::MOST_DEBT
    }
}

#[derive(Default)]
pub struct LightRate {
    half_the_mean: f64,
    epoch_began: Moment,
    senders: u64,
    sent: u64,
    producer_seen_at: Option<Moment>,
}

impl LightRate {
    pub fn advance(&mut self, now: Moment) {
        let elapsed = now - self.epoch_began;
        if elapsed >= EPOCH {
            self.half_the_mean = (self.sent / self.senders.max(1) / 2) as f64 / elapsed.as_secs_f64();
            (self.epoch_began, self.senders, self.sent) = (now, 0, 0);
        }
    }

    /// It asks for twice the price, which a heavy connection seldom has by a chance pause.
    pub fn covers(&self, now: Moment, allowance: &Allowance, cost: usize) -> bool {
        allowance.bucket.tokens(now) >= self.price(2 * cost)
    }

    pub fn spend(&mut self, now: Moment, allowance: &mut Allowance, cost: usize, is_write: bool) {
        // Its bucket is never quite full, since it has just waited for this visit.
        if is_write && allowance.bucket.tokens(now) > EPOCH {
            self.producer_seen_at = Some(now);
        }
        allowance.bucket.take_up_to(now, self.price(cost));
        self.senders += u64::from(allowance.counted_in.replace(self.epoch_began) != Some(self.epoch_began));
        self.sent += cost as u64;
    }

    pub fn has_light_producers(&self, now: Moment) -> bool {
        self.producer_seen_at.is_some_and(|at| now - at < PRESENCE)
    }

    fn price(&self, cost: usize) -> Duration {
        Duration::from_nanos((cost as f64 * 1e9 / self.half_the_mean.max(LEAST_RATE)) as u64)
    }
}
