//! How much a broker may owe each follower: what that follower has just confirmed, and so what it can confirm again.
//!
//! A batch is *owed* from its append until the follower has synced it, whether or not it has been sent or its producer still waits.
//! The limit is what was confirmed within a *horizon*, which is a little longer than an answer takes on an empty link. So it
//! doubles with each answer until a queue forms, in the network or at the follower's thread or disk, and then keeps that queue short.
//!
//! The deciders keep the accounts, and the scheduler holds writes back by them. See `journal/admission-by-delivery.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use shoal_base::{BrokerId, Decider, Moment, Threshold, threshold};
use smallvec::SmallVec;

use crate::timeouts::WRITE_TIMEOUT;

/// A follower may be owed this much, however little it has confirmed.
const LEAST_LIMIT: Threshold<u64> = threshold!("replication: bytes that any follower may be owed", 256 << 10, 1 << 10);
/// The queue that a flood may add to an answer.
const QUEUE: Duration = Duration::from_millis(250);
/// A write needs two answers, and a light one must have both within 5 s.
const LONGEST_HORIZON: Duration = Duration::from_millis(1250);
/// Confirmations that come this close together are remembered as one.
const GRAIN: Duration = Duration::from_millis(10);

/// Where one follower stands, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    pub owed: u64,
    pub limit: u64,
    /// It is owed all that it may be, and has long confirmed nothing. To hold writes back would only delay their refusal.
    pub is_jammed: bool,
}

impl Default for Balance {
    fn default() -> Self {
        Self { owed: 0, limit: LEAST_LIMIT.get(), is_jammed: false }
    }
}

impl Balance {
    /// Whether it is owed more than one last write can explain.
    pub fn is_overdrawn(self) -> bool {
        self.owed >= self.limit + self.limit.max(4 * LEAST_LIMIT.get())
    }
}

/// One decider's part in the account of one follower.
#[derive(Default)]
pub struct Dues {
    /// Of batches that the high watermark waits for, and that are yet to be sent. Each review counts them anew.
    pub unsent: u64,
    /// `None` if it has confirmed nothing since the last exchange. A congested follower confirms batches, and gives no credit.
    confirmed: Option<u64>,
    /// What was owed at the last exchange.
    shown: u64,
    /// Of the whole broker, as of the last exchange.
    pub balance: Balance,
    pub confirmed_at: Option<Moment>,
}

impl Dues {
    pub fn note_confirmed(&mut self, bytes: u64) {
        *self.confirmed.get_or_insert(0) += bytes;
    }

    pub(super) fn has_news(&self, in_flight: u64) -> bool {
        self.confirmed.is_some() || self.shown + self.balance.owed + self.unsent + in_flight > 0
    }
}

/// Some bytes whose answer is being timed.
struct Sample {
    /// Those that have yet to be confirmed, with all before them.
    left: u64,
    since: Moment,
    had_no_queue: bool,
}

#[derive(Default)]
pub(super) struct Account {
    /// By decider.
    owed: SmallVec<[u64; 4]>,
    /// What was confirmed within the horizon, oldest first, and its sum.
    confirmed: VecDeque<(Moment, u64)>,
    confirmed_bytes: u64,
    confirmed_at: Option<Moment>,
    /// The later of that, and when it last was owed nothing.
    silent_since: Moment,
    sample: Option<Sample>,
    /// What an answer takes without a queue of ours before it.
    latency: Duration,
    last_without_queue: Duration,
}

impl Account {
    pub fn exchange(&mut self, now: Moment, decider: Decider, dues: &mut Dues, in_flight: u64) {
        self.owed.resize(decider.count(), 0);
        let (before, confirmed) = (self.owed(), dues.confirmed.take());
        dues.shown = in_flight + dues.unsent;
        self.owed[decider.index()] = dues.shown;
        if before == 0 || confirmed.is_some() {
            self.silent_since = self.silent_since.max(now);
        }
        confirmed.into_iter().for_each(|bytes| self.confirm(now, bytes));
        self.time(now, before.saturating_sub(confirmed.unwrap_or(0)));
        (dues.balance, dues.confirmed_at) = (self.balance(now), self.confirmed_at);
    }

    fn owed(&self) -> u64 {
        self.owed.iter().sum()
    }

    fn confirm(&mut self, now: Moment, bytes: u64) {
        self.confirmed_at = self.confirmed_at.max(Some(now));
        self.confirmed_bytes += bytes;
        match self.confirmed.back_mut() {
            Some((at, sum)) if now - *at < GRAIN => *sum += bytes,
            _ => self.confirmed.push_back((now, bytes)),
        }
        self.sample.iter_mut().for_each(|sample| sample.left = sample.left.saturating_sub(bytes));
        if let Some(Sample { since, had_no_queue, .. }) = self.sample.take_if(|sample| sample.left == 0) {
            let took = now - since;
            self.latency = match had_no_queue {
                // It takes two late answers to raise it, so that a stall does not.
                true => took.min(std::mem::replace(&mut self.last_without_queue, took)),
                false => took.min(self.latency),
            };
        }
    }

    /// `earlier` is what is still owed from before this exchange.
    fn time(&mut self, now: Moment, earlier: u64) {
        let owed = self.owed();
        // A link that ends takes what was in flight with it.
        self.sample.take_if(|sample| sample.left > owed);
        if self.sample.is_none() && owed > earlier {
            self.sample = Some(Sample { left: owed, since: now, had_no_queue: earlier < LEAST_LIMIT.get() });
        }
    }

    fn balance(&mut self, now: Moment) -> Balance {
        let horizon = (self.latency * 3 / 2 + QUEUE).min(LONGEST_HORIZON);
        while let Some((_, bytes)) = self.confirmed.pop_front_if(|(at, _)| now - *at > horizon) {
            self.confirmed_bytes -= bytes;
        }
        let (owed, limit) = (self.owed(), self.confirmed_bytes.max(LEAST_LIMIT.get()));
        Balance { owed, limit, is_jammed: owed >= limit && now - self.silent_since > WRITE_TIMEOUT }
    }
}

/// The accounts of all of a broker's peers. No write takes the lock.
#[derive(Clone, Default)]
pub struct Deliveries(Arc<Mutex<BTreeMap<BrokerId, Account>>>);

impl Deliveries {
    pub(super) fn lock(&self) -> MutexGuard<'_, BTreeMap<BrokerId, Account>> {
        self.0.lock().expect("no decider has panicked")
    }

    /// In the order of their ids. Any other broker is owed nothing.
    pub fn balances(&self, now: Moment, all: &mut Vec<(BrokerId, Balance)>) {
        all.clear();
        all.extend(self.lock().iter_mut().map(|(&id, account)| (id, account.balance(now))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps a follower at its limit for 30 s. Returns the share of the line that the last 10 s used, and the last answer's time.
    fn flood(round_trip_ms: u64, bytes_a_ms: u64, write: u64) -> (f64, u64) {
        let (mut account, mut dues, decider) = (Account::default(), Dues::default(), Decider::all(1).next().unwrap());
        let (mut flight, mut free_at, mut crossed, mut took) = (VecDeque::new(), 0, 0, 0);
        for ms in 0..30_000 {
            while let Some((sent, _)) = flight.pop_front_if(|(_, answered)| *answered <= ms) {
                dues.note_confirmed(write);
                (crossed, took) = (crossed + u64::from(ms >= 20_000) * write, ms - sent);
            }
            let now = Moment::START + Duration::from_millis(ms);
            account.exchange(now, decider, &mut dues, flight.len() as u64 * write);
            while flight.len() as u64 * write < dues.balance.limit {
                free_at = free_at.max(ms * bytes_a_ms) + write;
                flight.push_back((ms, free_at / bytes_a_ms + round_trip_ms));
                account.exchange(now, decider, &mut dues, flight.len() as u64 * write);
            }
        }
        (crossed as f64 / (10_000 * bytes_a_ms) as f64, took)
    }

    #[test]
    fn it_fills_any_line_and_keeps_its_queue_short() {
        for round_trip_ms in [1, 40, 300, 900] {
            for (bytes_a_ms, write) in [(2500, 10_000), (2500, 1_000_000), (100_000, 10_000), (100_000, 1_000_000)] {
                let (used, took) = flood(round_trip_ms, bytes_a_ms, write);
                let case = format!("{used:.2} of {bytes_a_ms} kB/s, in {took} ms at {round_trip_ms}");
                assert!(used > 0.9, "{case}");
                assert!(took < 2 * round_trip_ms + 300 + 3 * write / bytes_a_ms, "{case}");
            }
        }
    }
}
