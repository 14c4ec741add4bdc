//! How fast this broker sends old data, to followers or to the object store: as fast as it can, until its own writers suffer.
//!
//! It notes the mean wait of the writes in each tenth of a second. The longest would vary by more than the harm that is sought.
//! An interval that is well above the usual one lowers the rate, and any other raises it. What is [usual](super::usual) is learnt
//! while nothing is sent. Waits that have grown for another reason hold the rate down only for seconds.
//!
//! It is a rate, and not a smaller window, because a window on a long line sends in bursts.

use std::mem;
use std::time::Duration;

use shoal_base::{Moment, Threshold, mark, threshold};

use super::usual::{Usual, Waits};
use super::window::Background;

const INTERVAL: Duration = Duration::from_millis(100);
/// Once nothing has been sent for this long, all that is usual has been learnt since.
const UNDISTURBED_AFTER: Duration = Duration::from_millis(2500);
/// If writers have suffered for so long, down to the least rate, their waits have grown for another reason. Sooner than that, the reason
/// may be that their followers feed a returned rack too.
const HOLDS_BACK_FOR: Duration = Duration::from_secs(3);
/// With these the rate settles where two intervals in five are too slow.
const RISE: f64 = 1.25;
const FALL: f64 = 0.7;
const LEAST_RATE: Threshold<u64> = threshold!("replication: least rate of catching up", 16 << 20, 64 << 10);
/// Beside live writers it begins at this many times the least.
const FIRST_RATE: f64 = 4.0;
/// Whatever writers suffer, followers also get this many times what they miss meanwhile. So one is back in less time than it was away.
const OUTRUN: f64 = 2.0;
/// Even on a line that cannot carry that, they get this many times. Live writes then keep 8/9 of what three copies would allow.
const LEAST_OUTRUN: f64 = 1.25;
/// The two are compared over about this time.
const GROUND_OVER: Duration = Duration::from_secs(1);
/// After so long without a write, nobody can suffer.
const IDLE: Duration = Duration::from_secs(1);
/// The rates hold although a poll comes this late.
const BURST: Duration = Duration::from_millis(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hurry {
    /// A replica that is being moved or rebuilt obeys the operator's limit too.
    Throttled,
    Paced,
    /// The high watermark waits for it, or writes are refused without it.
    Urgent,
}

#[derive(Clone, Copy)]
struct Factors {
    first_rate: f64,
    rise: f64,
    outrun: f64,
}

impl Default for Factors {
    fn default() -> Self {
        Self { first_rate: FIRST_RATE, rise: RISE, outrun: OUTRUN }
    }
}

#[derive(Default)]
pub struct Pace {
    factors: Factors,
    now: Moment,
    interval: Interval,
    last_write: Option<Moment>,
    usual: Usual,
    /// Its median, as of the last time that nothing had been sent for a while.
    undisturbed: Duration,
    last_sent: Option<Moment>,
    is_at_least_rate: bool,
    /// The end of the last interval in which something was sent at more than that.
    last_above_least: Moment,
    /// And of the last in which writers did not suffer.
    last_harmless: Moment,
    /// The bytes lately sent, beyond [`LEAST_OUTRUN`].
    ground: f64,
    paced: Debt,
    throttled: Debt,
    /// The decider that is asking, or is to be charged.
    pub(super) user: usize,
}

#[derive(Default)]
pub(super) struct Interval {
    began: Moment,
    waits: Waits,
    sent: usize,
    missed: usize,
}

impl Interval {
    /// Of a write that needed so many followers.
    pub fn note_wait(&mut self, wait: Duration, followers: usize) {
        self.waits.note(wait, followers);
    }

    /// A follower, or the object store, has fallen so much further behind.
    pub fn note_missed(&mut self, bytes: usize) {
        self.missed += bytes;
    }
}

/// It is kept in bytes, so a new rate applies to it at once. The deciders that are in debt have equal shares of the rate.
struct Debt {
    /// Of each decider.
    bytes: Vec<f64>,
    /// `None` for no limit.
    per_second: Option<f64>,
}

impl Default for Debt {
    fn default() -> Self {
        Self { bytes: vec![0.0], per_second: None }
    }
}

impl Debt {
    fn share(&self) -> Option<f64> {
        Some(self.per_second? / self.bytes.iter().filter(|&&it| it > 0.0).count().max(1) as f64)
    }

    fn pay(&mut self, time: Duration) {
        let paid = self.share().map_or(f64::INFINITY, |rate| rate * time.as_secs_f64());
        self.bytes.iter_mut().for_each(|it| *it = (*it - paid).max(0.0));
    }

    /// `None` if this decider may send more now.
    fn wait(&self, user: usize) -> Option<Duration> {
        let time = Duration::from_secs_f64(Some(self.bytes[user]).filter(|&it| it > 0.0)? / self.share()?);
        (time > BURST).then(|| time - BURST / 2)
    }
}

impl Pace {
    /// No copy is missing while uploads lag, so their rate settles where only one interval in twenty is too slow.
    pub fn for_uploads() -> Self {
        Self { factors: Factors { first_rate: 1.0, rise: 1.02, outrun: 1.25 }, ..Self::default() }
    }

    pub fn shared_by(mut self, deciders: usize) -> Self {
        (self.paced.bytes, self.throttled.bytes) = (vec![0.0; deciders], vec![0.0; deciders]);
        self
    }

    /// Adds the waits and the missed bytes that a decider has noted.
    pub(super) fn add(&mut self, noted: Interval) {
        self.interval.waits.add(noted.waits);
        self.interval.missed += noted.missed;
    }

    pub fn advance(&mut self, now: Moment, throttle: u64) {
        let now = now.max(self.now);
        let passed = now - mem::replace(&mut self.now, now);
        self.throttled.per_second = Some(throttle.max(1) as f64);
        self.throttled.pay(passed);
        self.paced.pay(passed);
        if now - self.interval.began >= INTERVAL {
            let ended = mem::replace(&mut self.interval, Interval { began: now, ..Interval::default() });
            self.judge(ended);
        }
    }

    fn judge(&mut self, Interval { began, waits, sent, missed }: Interval) {
        let Factors { first_rate, rise, outrun } = self.factors;
        let seconds = (self.now - began).as_secs_f64();
        self.ground *= (-seconds / GROUND_OVER.as_secs_f64()).exp();
        self.ground += sent as f64 - LEAST_OUTRUN * missed as f64;
        let least = LEAST_RATE.get() as f64 + outrun * missed as f64 / seconds;
        let (first, used) = (first_rate * LEAST_RATE.get() as f64, sent as f64 / seconds);
        let mut rate = self.paced.per_second.unwrap_or(f64::INFINITY).min(first.max(2.0 * used));
        if sent > 0 {
            self.last_sent = Some(self.now);
            if !self.is_at_least_rate {
                self.last_above_least = self.now;
            }
        }
        if let Some(wait) = waits.mean() {
            self.last_write = Some(began);
            // Writers are taken to suffer until the least rate has shown what is usual.
            let is_exceeded = self.usual.is_exceeded_by(self.now, waits);
            let suffers = sent > 0 && is_exceeded.unwrap_or(true);
            mark!("replication: catching up slows down for live writes", if suffers);
            // Harm shows only once the writes that it has met are done, so the rate rises more slowly where they take long.
            let rise = rise.powf(INTERVAL.div_duration_f64(INTERVAL.max(2 * wait)));
            rate = if suffers { rate.min(used) * FALL } else { rate * rise };
            self.last_harmless = if suffers { self.last_harmless } else { self.now };
            self.learn(began, waits, is_exceeded);
        }
        let has_writers = self.last_write.is_some_and(|at| self.now - at < IDLE);
        self.is_at_least_rate = has_writers && rate <= least;
        self.paced.per_second = has_writers.then_some(rate.max(least));
    }

    /// A write that has waited behind old data must not pass for a usual one, or the rate would climb on its own harm.
    fn learn(&mut self, began: Moment, waits: Waits, is_exceeded: Option<bool>) {
        let wait = waits.mean().unwrap_or_default();
        let is_held_back = self.is_at_least_rate && began - self.last_above_least >= wait;
        let quiet_for = self.last_sent.map_or(Duration::MAX, |at| began - at);
        if quiet_for >= wait || is_held_back && is_exceeded.is_none() {
            self.usual.learn(self.now, waits);
        } else if is_held_back && self.now - self.last_harmless >= HOLDS_BACK_FOR {
            self.usual = Usual::default();
        }
        if quiet_for > UNDISTURBED_AFTER {
            self.undisturbed = self.usual.median(self.now).unwrap_or_default();
        }
    }

    pub fn background(&self) -> Background {
        Background { usual_wait: self.undisturbed, loses_ground: self.ground < -1.0 }
    }

    /// What is in less of a hurry must wait.
    pub(super) fn least_hurry(&self) -> Hurry {
        match (self.paced.wait(self.user), self.throttled.wait(self.user)) {
            (Some(_), _) => Hurry::Urgent,
            (None, Some(_)) => Hurry::Paced,
            (None, None) => Hurry::Throttled,
        }
    }

    pub fn bytes_per_second(&self, hurry: Hurry) -> usize {
        let throttle = self.throttled.per_second.filter(|_| hurry == Hurry::Throttled);
        self.paced.per_second.into_iter().chain(throttle).fold(f64::INFINITY, f64::min) as usize
    }

    pub fn charge(&mut self, hurry: Hurry, bytes: usize) {
        if hurry <= Hurry::Paced {
            self.interval.sent += bytes;
            self.paced.bytes[self.user] += bytes as f64;
        }
        if hurry == Hurry::Throttled {
            self.throttled.bytes[self.user] += bytes as f64;
            mark!("replication: a rebuild is throttled", if self.throttled.wait(self.user).is_some());
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.paced.wait(self.user).or(self.throttled.wait(self.user)).map(|wait| self.now + wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: usize = 1 << 20;

    /// Sends all that it may, up to 1,000 MB a second. `wait_ms` says how long writes wait at the rate of the last
    /// interval. Returns the MB of the last second.
    fn run(pace: &mut Pace, seconds: u32, missed_mb: usize, wait_ms: impl Fn(usize) -> Option<u64>) -> usize {
        let mut sent = vec![false; 100];
        for _ in 0..1000 * seconds {
            pace.advance(pace.now + Duration::from_millis(1), u64::MAX);
            sent.push(pace.least_hurry() <= Hurry::Paced);
            pace.charge(Hurry::Paced, MB * usize::from(sent[sent.len() - 1]));
            pace.interval.note_missed(missed_mb * MB / 1000);
            let rate = 10 * sent.iter().rev().take(100).filter(|it| **it).count();
            wait_ms(rate).into_iter().for_each(|ms| pace.interval.note_wait(Duration::from_millis(ms), 2));
        }
        sent.iter().rev().take(1000).filter(|it| **it).count()
    }

    #[test]
    fn only_writers_that_suffer_slow_it_down() {
        let pace = &mut Pace::default();
        assert_eq!(run(pace, 1, 0, |_| None), 1000);
        assert_eq!(run(pace, 6, 0, |_| Some(5)), 1000);
        let rate = run(pace, 5, 0, |rate| Some(if rate > 300 { 9 } else { 5 }));
        assert!((150..=300).contains(&rate), "{rate} MB a second");
        assert_eq!(run(pace, 3, 0, |_| None), 1000);
    }

    #[test]
    fn waits_that_grow_for_another_reason_hold_it_back_only_for_seconds() {
        let pace = &mut Pace::default();
        run(pace, 6, 0, |_| Some(5));
        assert_eq!(run(pace, 7, 0, |_| Some(50)), 1000);
    }

    /// The line has 30 MB a second to spare, and writes wait behind its queue. Even the least rate slows them a little.
    #[test]
    fn its_own_harm_does_not_pass_for_usual() {
        let (pace, queue_ms) = (&mut Pace::default(), std::cell::Cell::new(0.0_f64));
        for _ in 0..3000 {
            pace.advance(pace.now + Duration::from_millis(1), u64::MAX);
            pace.interval.note_wait(Duration::from_millis(50), 2);
        }
        let wait_ms = |rate| {
            queue_ms.update(|queue| (queue + rate as f64 / 30.0 - 1.0).max(0.0));
            Some(70 + queue_ms.get() as u64)
        };
        let rates = [0, 1, 2].map(|_| run(pace, 1, 0, wait_ms));
        assert!(rates[1..].iter().all(|&rate| rate < 20), "{rates:?} MB a second");
    }

    #[test]
    fn replicas_that_rejoin_do_not_slow_it_down() {
        let pace = &mut Pace::default();
        for (followers, wait_ms) in [(2, 15), (1, 10)].into_iter().flat_map(|it| [it; 3000]) {
            pace.advance(pace.now + Duration::from_millis(1), u64::MAX);
            pace.interval.note_wait(Duration::from_millis(wait_ms), followers);
        }
        assert!(run(pace, 2, 0, |_| Some(15)) > 500);
    }

    #[test]
    fn uploads_begin_slowly_and_stay_below_what_writers_feel() {
        let (pace, wait_ms) = (&mut Pace::for_uploads(), |rate| Some(if rate > 300 { 9 } else { 5 }));
        assert!(run(pace, 2, 0, wait_ms) < 30);
        assert!((200..300).contains(&run(pace, 30, 0, wait_ms)));
    }

    #[test]
    fn deciders_share_the_operators_limit_evenly_and_one_alone_has_all_of_it() {
        for (users, expected) in [(0..4, [25, 25, 25, 25]), (2..3, [0, 0, 100, 0])] {
            let (mut pace, mut sent) = (Pace::default().shared_by(4), [0; 4]);
            for _ in 0..10_000 {
                for user in users.clone() {
                    pace.user = user;
                    pace.advance(pace.now + Duration::from_millis(1) / users.len() as u32, 100 << 20);
                    if pace.least_hurry() == Hurry::Throttled {
                        pace.charge(Hurry::Throttled, MB);
                        sent[user] += 1;
                    }
                }
            }
            assert_eq!(sent.map(|it| (it + 5) / 10), expected);
        }
    }

    #[test]
    fn a_few_long_waits_do_not_hold_it_back() {
        let (pace, writes) = (&mut Pace::default(), std::cell::Cell::new(0));
        run(pace, 6, 0, |_| Some(5));
        let wait_ms = |_| Some(if writes.replace(writes.get() + 1) % 210 == 0 { 20 } else { 5 });
        assert!(run(pace, 5, 0, wait_ms) > 990);
    }

    #[test]
    fn it_outruns_what_followers_miss_whatever_writers_suffer() {
        let (pace, ever_longer) = (&mut Pace::default(), std::cell::Cell::new(1.0));
        let rate = run(pace, 5, 40, |_| Some(ever_longer.replace(ever_longer.get() * 1.005) as u64));
        assert!((85..110).contains(&rate), "{rate} MB a second");
    }
}
