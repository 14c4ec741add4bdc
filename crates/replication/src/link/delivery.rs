//! How much a broker may owe each follower: what that follower has just confirmed, and so what it can confirm again.
//!
//! A batch is *owed* from its append until the follower has synced it, whether or not it has been sent or its producer still waits.
//! The limit is what was confirmed within a *horizon*, which is a little longer than an answer takes on an empty link. So it
//! doubles with each answer until a queue forms, in the network or at the follower's thread or disk, and then keeps that queue short.
//!
//! Answers wait behind the follower's own batches, so they tell late and unevenly of a narrow link. The link's *backlog*, which is what
//! TCP has yet to send, tells at once. It may be a small part of the limit.
//!
//! The deciders keep the accounts, and the scheduler holds writes back by them. See `journal/admission-by-delivery.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use shoal_base::{BrokerId, Decider, Moment, Threshold, threshold};
use smallvec::SmallVec;

use super::arrears::{Arrears, Ground};
use crate::timeouts::WRITE_TIMEOUT;

/// A follower may be owed this much, however little it has confirmed.
const LEAST_LIMIT: Threshold<u64> =
    threshold!("replication: bytes that any follower may be owed", 256 << 10, 1 << 10);
/// And this much, if its link takes it all and no answer has been late. A disk shows what it can do only on writes of this size.
const FIRST_BURST: Threshold<u64> =
    threshold!("replication: bytes of a first burst to a follower", 8 << 20, 1 << 10);
/// The queue that a flood may add to an answer.
const QUEUE: Duration = Duration::from_millis(750);
/// An answer that takes this much more than twice the usual shows that a queue has formed.
const LATE: Duration = Duration::from_millis(150);
const BACKLOGS_OF_A_LIMIT: u64 = 6;
/// Each look at a backlog costs a system call.
const BETWEEN_LOOKS: Duration = Duration::from_millis(2);
/// A write needs two answers, and a light one must have both within 5 s.
const LONGEST_HORIZON: Duration = Duration::from_millis(1250);
/// An answer can take three syncs of a slow disk, however little it is given.
const HORIZON_OF_A_DISK: Duration = Duration::from_millis(1500);
/// Late answers come in bursts, which the limit must not repeat. So it then goes by the rate over this time.
const STEADY_OVER: Duration = Duration::from_secs(2);
/// A backlog that shrinks by this much shows that its link works, for so long.
const A_STEP: u64 = 64 << 10;
const STEP_LASTS: Duration = Duration::from_secs(2);
/// But a write must be refused within 5 s of the last confirmation.
const FLOWS_WITHOUT_CONFIRMING: Duration = Duration::from_millis(4600);
/// Confirmations that come this close together are remembered as one.
const GRAIN: Duration = Duration::from_millis(10);

/// Where one follower stands, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    /// If its link has a backlog, at least as much as leaves room only for what that may grow by.
    pub owed: u64,
    pub limit: u64,
    /// It is owed all that it may be, and has long confirmed nothing. To hold writes back would only delay their refusal.
    pub is_jammed: bool,
    /// TCP is working off its link's backlog. A large batch can take seconds, and nothing is confirmed meanwhile.
    pub is_flowing: bool,
    /// How long its answers take, if it confirms much and behind a queue. Otherwise zero.
    pub queue: Duration,
    /// The same, even if its answers have never been quicker.
    pub busy_answer: Duration,
}

impl Default for Balance {
    fn default() -> Self {
        let (queue, busy_answer) = Default::default();
        Self { owed: 0, limit: LEAST_LIMIT.get(), is_jammed: false, is_flowing: false, queue, busy_answer }
    }
}

impl Balance {
    pub fn is_full(self) -> bool {
        self.owed >= self.limit
    }

    /// Whether it is owed more beyond its limit than so many large writes can explain.
    pub fn is_overdrawn(self, writes: u64) -> bool {
        self.owed >= self.overdrawn_at(writes)
    }

    fn overdrawn_at(self, writes: u64) -> u64 {
        self.limit + writes * (self.limit / BACKLOGS_OF_A_LIMIT).max(5 * LEAST_LIMIT.get())
    }

    /// Light writes do not wait for those.
    fn with_arrears(self, bytes: u64) -> Self {
        Self { owed: self.owed.saturating_add(bytes).min(self.overdrawn_at(1)).max(self.owed), ..self }
    }
}

/// One decider's part in the account of one follower.
#[derive(Default)]
pub struct Dues {
    /// Of batches that the high watermark waits for, and that are yet to be sent. Each review counts them anew.
    pub unsent: u64,
    /// `None` if it has confirmed nothing since the last exchange. A congested follower confirms batches, and gives no credit.
    confirmed: Option<u64>,
    /// What the peer has sent us since, as a leader.
    pub received: u64,
    pub ground: Ground,
    /// Writes wait so that it catches up, as of the last exchange.
    pub is_given_room: bool,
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

    /// Whether the follower has confirmed something within this time, or is about to.
    pub fn delivers(&self, now: Moment, within: Duration) -> bool {
        self.balance.is_flowing || self.confirmed_at.is_some_and(|at| now - at <= within)
    }

    pub(super) fn has_news(&self, in_flight: u64) -> bool {
        self.confirmed.is_some()
            || self.is_given_room
            || self.ground != Ground::default()
            || self.received + self.shown + self.unsent + in_flight > 0
            || self.balance.is_full()
            || self.balance.is_flowing
            || !self.balance.busy_answer.is_zero()
    }
}

/// Some bytes whose answer is being timed.
struct Sample {
    /// Those that have yet to be confirmed, with all before them.
    left: u64,
    since: Moment,
    had_no_queue: bool,
}

/// What a follower has confirmed lately.
#[derive(Default)]
struct Confirmed {
    /// Oldest first.
    parts: VecDeque<(Moment, u64)>,
    bytes: u64,
}

impl Confirmed {
    fn add(&mut self, now: Moment, bytes: u64) {
        self.bytes += bytes;
        match self.parts.back_mut() {
            Some((at, part)) if now - *at < GRAIN => *part += bytes,
            _ => self.parts.push_back((now, bytes)),
        }
    }

    fn keep_last(&mut self, now: Moment, time: Duration) {
        while let Some((_, part)) = self.parts.pop_front_if(|(at, _)| now - *at > time) {
            self.bytes -= part;
        }
    }
}

#[derive(Default)]
pub(super) struct Account {
    /// By decider.
    owed: SmallVec<[u64; 4]>,
    /// Within the horizon, and within [`STEADY_OVER`].
    recent: Confirmed,
    steady: Confirmed,
    /// What the last look found, and all that has been owed since.
    backlog: u64,
    /// The largest that a look has found since the last step, and when that was.
    peak_backlog: u64,
    stepped_at: Option<Moment>,
    /// The peer's kernel has all that is owed, so only its threads or its disk can be late.
    has_arrived: bool,
    is_worth_a_look: bool,
    looked_at: Moment,
    /// When an answer was last late, and how long it took.
    late: Option<(Moment, Duration)>,
    confirmed_at: Option<Moment>,
    /// The later of that, and when it last was owed nothing.
    silent_since: Moment,
    sample: Option<Sample>,
    /// What an answer takes without a queue of ours before it.
    latency: Duration,
    last_without_queue: Duration,
    last_answer: Duration,
    /// What the peer has confirmed, and what it has sent us. Both are halved at each [look](Deliveries::is_main_sender).
    traded: (u64, u64),
    /// When it was last full, with much still to send.
    crowded_at: Option<Moment>,
    arrears: Arrears,
}

impl Account {
    pub fn exchange(&mut self, now: Moment, decider: Decider, dues: &mut Dues, in_flight: u64) {
        self.owed.resize(decider.count(), 0);
        let (before, confirmed) = (self.owed(), dues.confirmed.take());
        dues.shown = in_flight + dues.unsent;
        self.owed[decider.index()] = dues.shown;
        self.traded.0 += confirmed.unwrap_or(0);
        self.traded.1 += std::mem::take(&mut dues.received);
        self.arrears.note(now, std::mem::take(&mut dues.ground));
        dues.is_given_room = self.arrears.is_given_room();
        if before == 0 || confirmed.is_some() {
            self.silent_since = self.silent_since.max(now);
        }
        confirmed.into_iter().for_each(|bytes| self.confirm(now, bytes));
        let earlier = before.saturating_sub(confirmed.unwrap_or(0));
        self.has_arrived &= self.owed() <= earlier;
        self.backlog = (self.backlog + self.owed().saturating_sub(earlier)).min(self.owed());
        self.time(now, earlier);
        (dues.balance, dues.confirmed_at) = (self.balance(now), self.confirmed_at);
    }

    fn owed(&self) -> u64 {
        self.owed.iter().sum()
    }

    fn confirm(&mut self, now: Moment, bytes: u64) {
        self.confirmed_at = self.confirmed_at.max(Some(now));
        self.recent.add(now, bytes);
        self.steady.add(now, bytes);
        self.sample.iter_mut().for_each(|sample| sample.left = sample.left.saturating_sub(bytes));
        if let Some(Sample { since, had_no_queue, .. }) = self.sample.take_if(|sample| sample.left == 0) {
            let took = now - since;
            self.last_answer = took;
            self.late = (took > self.latency.min(QUEUE / 2) * 2 + LATE).then_some((now, took)).or(self.late);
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

    fn horizon(&self) -> Duration {
        (self.latency * 3 / 2 + QUEUE).min(LONGEST_HORIZON)
    }

    fn balance(&mut self, now: Moment) -> Balance {
        let horizon = self.horizon();
        self.recent.keep_last(now, horizon);
        self.steady.keep_last(now, STEADY_OVER);
        self.late.take_if(|&mut (at, took)| now - at > STEADY_OVER.max(took));
        let steady_in =
            |time: Duration| (self.steady.bytes as f64 * time.div_duration_f64(STEADY_OVER)) as u64;
        let delivered = match (self.has_arrived, self.late) {
            // A disk takes more in each sync the more it is given, and an idle link gains nothing by waiting.
            (true, _) => self.recent.bytes.max(steady_in(HORIZON_OF_A_DISK)),
            (false, Some(_)) => steady_in(horizon),
            (false, None) => self.recent.bytes,
        };
        // Without the constant part, leaders that share a queue would keep whatever shares they happened to have.
        let earned = LEAST_LIMIT.get().max(delivered + LEAST_LIMIT.get() / 2);
        let most_backlog = LEAST_LIMIT.get().max(earned / BACKLOGS_OF_A_LIMIT);
        let limit =
            if self.has_arrived && self.late.is_none() { earned.max(FIRST_BURST.get()) } else { earned };
        self.is_worth_a_look = self.backlog >= most_backlog / 2 || self.owed() >= limit && !self.has_arrived;
        let owed = self.owed().max(limit - most_backlog + self.backlog);
        self.crowded_at = (owed >= limit && !self.has_arrived).then_some(now).or(self.crowded_at);
        let is_flowing = self.stepped_at.is_some_and(|at| now - at < STEP_LASTS)
            && now - self.silent_since < FLOWS_WITHOUT_CONFIRMING;
        let is_jammed = owed >= limit && !is_flowing && now - self.silent_since > WRITE_TIMEOUT;
        let is_busy = self.steady.bytes + self.owed() > 2 * LEAST_LIMIT.get();
        let queue = self.late.filter(|_| is_busy).map_or(Duration::ZERO, |(_, took)| took);
        let busy_answer = if is_busy { queue.max(self.last_answer) } else { Duration::ZERO };
        Balance { owed, limit, is_jammed, is_flowing, queue, busy_answer }
    }
}

/// The accounts of all of a broker's peers. No write takes the lock.
#[derive(Clone, Default)]
pub struct Deliveries(Arc<Mutex<BTreeMap<BrokerId, Account>>>);

impl Deliveries {
    pub(super) fn lock(&self) -> MutexGuard<'_, BTreeMap<BrokerId, Account>> {
        self.0.lock().expect("no decider has panicked")
    }

    /// Whether this broker has lately delivered far more to its peers than they have to it, and more than a trickle. If its link is full,
    /// the cause is then its load. To be called about twice a second.
    pub fn is_main_sender(&self) -> bool {
        let (mut delivered, mut received) = (0, 0);
        for Account { traded, .. } in self.lock().values_mut() {
            (delivered, received) = (delivered + traded.0, received + traded.1);
            *traded = (traded.0 / 2, traded.1 / 2);
        }
        delivered > 2 * received + 2 * LEAST_LIMIT.get()
    }

    /// The peers whose links may have a backlog that matters. Each is taken to have none until [`Self::note_backlog`].
    pub(crate) fn due_for_a_look(&self, now: Moment) -> SmallVec<[BrokerId; 4]> {
        let mut accounts = self.lock();
        let due =
            accounts.iter_mut().filter(|(_, it)| it.is_worth_a_look && now - it.looked_at >= BETWEEN_LOOKS);
        due.map(|(&id, account)| {
            (account.looked_at, account.backlog) = (now, 0);
            id
        })
        .collect()
    }

    /// `None` if the peer's kernel has acknowledged all that was written to the link.
    pub fn note_backlog(&self, peer: BrokerId, bytes: Option<usize>) {
        if let Some(account) = self.lock().get_mut(&peer) {
            let found = bytes.unwrap_or(0) as u64;
            (account.backlog, account.has_arrived) = (account.owed().min(found), bytes.is_none());
            account.peak_backlog = account.peak_backlog.max(found);
            if account.peak_backlog >= found + A_STEP {
                (account.peak_backlog, account.stepped_at) = (found, Some(account.looked_at));
            }
            account.stepped_at.take_if(|_| bytes.is_none());
        }
    }

    /// In the order of their ids. Any other broker is owed nothing.
    pub fn balances(&self, now: Moment, all: &mut Vec<(BrokerId, Balance)>) {
        all.clear();
        let mut accounts = self.lock();
        all.extend(accounts.iter_mut().map(|(&id, account)| (id, account.balance(now))));
        // A follower that is behind fills its own account in any case.
        let keeping_up =
            accounts.values().filter(|it| !it.arrears.is_behind(now) && !it.arrears.is_trailing(now));
        let crowded_at = keeping_up.filter_map(|it| it.crowded_at).max();
        let arrears = accounts.values_mut().zip(&*all).map(|(Account { arrears, .. }, (_, balance))| {
            let is_awaited = arrears.is_joining(now, crowded_at) && balance.is_full();
            arrears.bytes(now, crowded_at).max(if is_awaited { u64::MAX } else { 0 })
        });
        if let Some(bytes @ 1..) = arrears.max() {
            all.iter_mut().for_each(|(_, balance)| *balance = balance.with_arrears(bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps a follower at its limit for 30 s. Returns the share of the line that the last 10 s used, and the last answer's time.
    fn flood(round_trip_ms: u64, bytes_a_ms: u64, write: u64, sees_backlog: bool) -> (f64, u64) {
        let (mut account, mut dues, decider) =
            (Account::default(), Dues::default(), Decider::all(1).next().unwrap());
        let (mut flight, mut free_at, mut crossed, mut took) = (VecDeque::new(), 0, 0, 0);
        for ms in 0..30_000 {
            while let Some((sent, _)) = flight.pop_front_if(|(_, answered)| *answered <= ms) {
                dues.note_confirmed(write);
                (crossed, took) = (crossed + u64::from(ms >= 20_000) * write, ms - sent);
            }
            let now = Moment::START + Duration::from_millis(ms);
            account.backlog = if sees_backlog { u64::saturating_sub(free_at, ms * bytes_a_ms) } else { 0 };
            account.exchange(now, decider, &mut dues, flight.len() as u64 * write);
            while !dues.balance.is_full() {
                free_at = free_at.max(ms * bytes_a_ms) + write;
                flight.push_back((ms, free_at / bytes_a_ms + round_trip_ms));
                account.exchange(now, decider, &mut dues, flight.len() as u64 * write);
            }
        }
        (crossed as f64 / (10_000 * bytes_a_ms) as f64, took)
    }

    #[test]
    fn it_fills_any_line_and_keeps_its_queue_short() {
        for (round_trip_ms, sees_backlog) in
            [1, 40, 300, 900].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            for (bytes_a_ms, write) in
                [(2500, 10_000), (2500, 1_000_000), (100_000, 10_000), (100_000, 1_000_000)]
            {
                let (used, took) = flood(round_trip_ms, bytes_a_ms, write, sees_backlog);
                let case = format!("{used:.2} of {bytes_a_ms} kB/s, in {took} ms at {round_trip_ms}");
                assert!(used > 0.9, "{case}");
                assert!(
                    took < 2 * round_trip_ms + if sees_backlog { 300 } else { 900 } + 3 * write / bytes_a_ms,
                    "{case}"
                );
            }
        }
    }
}
