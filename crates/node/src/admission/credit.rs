//! Who is light: a producer that takes less than half of what the average one does, or very little.
//!
//! Every producer earns credit at that rate, up to a cap, and each request spends some. A new connection has none,
//! so connecting again gains nothing. One running total stands for what all have earned, so idle ones cost nothing.

use std::time::Duration;

use shoal_base::Moment;

use super::SMALL_REQUEST;

/// Producers are counted, and their rate of earning is set, this often.
const EPOCH: Duration = Duration::from_millis(500);
/// What every producer earns in a second, however many there are.
const LEAST_RATE: u64 = 10 * SMALL_REQUEST as u64;
/// Otherwise the cap is one epoch's earnings.
const LEAST_CAP: u64 = 8 * SMALL_REQUEST as u64;
/// How long after its last request a light producer still counts as present.
const PRESENCE: Duration = Duration::from_secs(3);

pub struct Credit {
    /// The credit is what [`Earnings::total`] has grown by since it stood at this.
    spent_up_to: u64,
    /// The last epoch in which the producer was counted.
    counted_in: u64,
}

#[derive(Default)]
pub struct Earnings {
    /// What a producer would have earned since the broker started.
    total: u64,
    /// The same when this epoch began, and what a second of this epoch adds.
    total_at_epoch: u64,
    rate: u64,
    epoch: u64,
    epoch_began: Moment,
    /// How many producers have sent in this epoch, and the cost of it all.
    senders: u64,
    sent: u64,
    light_seen_at: Option<Moment>,
}

impl Earnings {
    pub fn advance(&mut self, now: Moment) {
        let elapsed = now - self.epoch_began;
        self.total = self.total_at_epoch + (self.rate.max(LEAST_RATE) as f64 * elapsed.as_secs_f64()) as u64;
        if elapsed >= EPOCH {
            let mean = self.sent / self.senders.max(1);
            self.rate = (mean as f64 / 2.0 / elapsed.as_secs_f64()) as u64;
            (self.total_at_epoch, self.epoch_began) = (self.total, now);
            (self.epoch, self.senders, self.sent) = (self.epoch + 1, 0, 0);
        }
    }

    pub fn open(&self) -> Credit {
        Credit { spent_up_to: self.total, counted_in: u64::MAX }
    }

    pub fn covers(&self, credit: &Credit, cost: usize) -> bool {
        self.balance(credit) >= cost as u64
    }

    /// Spends as much of the cost as the producer has. It never owes anything.
    pub fn spend(&mut self, now: Moment, credit: &mut Credit, cost: usize) {
        let balance = self.balance(credit);
        if balance == self.cap() {
            self.light_seen_at = Some(now);
        }
        credit.spent_up_to = self.total - balance.saturating_sub(cost as u64);
        self.senders += u64::from(std::mem::replace(&mut credit.counted_in, self.epoch) != self.epoch);
        self.sent += cost as u64;
    }

    pub fn forfeit(&self, credit: &mut Credit) {
        credit.spent_up_to = self.total;
    }

    /// Whether anyone has lately sent with all the credit that one can have.
    pub fn has_light_producers(&self, now: Moment) -> bool {
        self.light_seen_at.is_some_and(|at| now - at < PRESENCE)
    }

    fn balance(&self, credit: &Credit) -> u64 {
        self.cap().min(self.total - credit.spent_up_to)
    }

    fn cap(&self) -> u64 {
        LEAST_CAP.max(self.rate * EPOCH.as_millis() as u64 / 1000)
    }
}
