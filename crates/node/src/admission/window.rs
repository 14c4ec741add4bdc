//! How much may be unanswered at once, found from how long answers take.
//!
//! There is no window until much is in flight and the mean wait has stayed far above the usual one. It is then sized by
//! Little's law, as the throughput times a target a little above the usual wait.
//!
//! A slow disk or follower makes waits long too, and holding writes back would only add to them. The two are told
//! apart by trying: against a flood, a smaller window shortens the wait and costs little throughput. If it costs much
//! and the wait stays long, then that wait is taken as the usual one, and the window grows again.

use std::mem;
use std::time::Duration;

use shoal_base::{Moment, Threshold, mark, threshold};

use super::SMALL_REQUEST;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const INTERVAL: Duration = ms(20);
/// With less than this in flight, a long wait is not for want of capacity.
const SMALLEST: Threshold<usize> = threshold!("node: the smallest window", 64 * SMALL_REQUEST, 1);
/// What a flood may add to the mean wait of light producers, unless half the usual wait is more.
const SLACK: Threshold<Duration> =
    threshold!("node: the wait that a flood may add", ms(3), Duration::from_micros(20));
/// The same when all producers are alike. Nobody then gains by a short queue, and a long one is more efficient.
const SLACK_AMONG_EQUALS: Duration = ms(50);
/// Shedding begins when the wait has been this many slacks above the usual one, for this long. A burst is over sooner,
/// and is best taken at full speed.
const SLACKS_TO_BEGIN: u32 = 4;
const BEGINS_AFTER: Threshold<Duration> =
    threshold!("node: how long waits are long before shedding", ms(1000), ms(1));
/// It ends when nobody has had to wait for this long.
const ENDS_AFTER: Duration = ms(1000);
/// Shedding is futile if, for this long, it leaves less than this share of the throughput that it began at.
const FUTILE_AFTER: Threshold<Duration> =
    threshold!("node: how long costly shedding is tried", ms(200), ms(1));
const LEAST_THROUGHPUT: f64 = 0.6;
const INTERVALS_TO_JUDGE: Threshold<u32> = threshold!("node: intervals by which shedding is judged", 5, 1);
/// A short queue costs throughput, so a backlog left by a stall could keep a broker shedding for ever. It is therefore
/// futile too if it lets through less than this many times the load that was carried before the waits grew.
const ROOM_TO_CATCH_UP: f64 = 1.15;
/// How slowly the usual wait follows the present one: under a light load, and under a heavy one.
const LEARNING: Duration = ms(1000);
const SLOW_LEARNING: Duration = ms(10_000);
/// How slowly a wait that was found unavoidable sinks back to the usual one.
const FORGETTING: Duration = ms(5000);
const THROUGHPUT_SMOOTHING: Duration = ms(60);
const STEADY_SMOOTHING: Duration = ms(300);
/// One stall counts for no more than this towards the beginning of shedding.
const MOST_OF_A_STALL: Duration = ms(100);

/// The answers of one interval.
#[derive(Default)]
struct Answers {
    count: u32,
    waits: Duration,
    cost: usize,
}

/// A time in which shedding has cost too much throughput.
#[derive(Default)]
struct Doubt {
    lasted: Duration,
    intervals_with_answers: u32,
    shortest_wait: Option<f64>,
}

impl Doubt {
    /// Once it has lasted long enough, it ends, and gives the shortest mean wait of its intervals. A stall makes
    /// one or two of them long, and so is not taken for the usual wait.
    fn grow(&mut self, elapsed: Duration, wait: Option<f64>) -> Option<f64> {
        self.lasted += elapsed;
        // Writes that went in before the doubt began say nothing about the smaller window.
        let wait = wait.filter(|&wait| wait < self.lasted.as_secs_f64())?;
        self.intervals_with_answers += 1;
        self.shortest_wait = Some(self.shortest_wait.map_or(wait, |shortest| shortest.min(wait)));
        let is_settled =
            self.lasted >= FUTILE_AFTER.get() && self.intervals_with_answers >= INTERVALS_TO_JUDGE.get();
        if is_settled { mem::take(self).shortest_wait } else { None }
    }
}

struct Shedding {
    size: f64,
    throughput_before: f64,
    /// The usual wait, or a longer one that shedding has failed to shorten. It sinks back slowly, which tries again.
    unavoidable_wait: f64,
    doubt: Doubt,
    unneeded_for: Duration,
}

#[derive(Default)]
pub struct Window {
    interval_began: Moment,
    answers: Answers,
    /// Whether anyone has waited in line during this interval.
    had_line: bool,
    /// In cost a second.
    throughput: f64,
    /// The same over a longer time, so that one burst of answers is not taken for the capacity.
    steady_throughput: f64,
    /// In seconds, like every wait that is a float here.
    usual_wait: f64,
    usual_throughput: f64,
    long_for: Duration,
    /// The end of the last interval that had answers.
    answered_at: Moment,
    shedding: Option<Shedding>,
}

impl Window {
    pub fn size(&self) -> Option<usize> {
        self.shedding.as_ref().map(|shedding| shedding.size as usize)
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.shedding.as_ref().map(|_| self.interval_began + INTERVAL)
    }

    pub fn note_answer(&mut self, wait: Duration, cost: usize) {
        self.answers.count += 1;
        self.answers.waits += wait;
        self.answers.cost += cost;
    }

    pub fn advance(&mut self, now: Moment, has_light_producers: bool, has_line: bool) {
        self.had_line |= has_line;
        let elapsed = now - self.interval_began;
        if elapsed < INTERVAL {
            return;
        }
        self.interval_began = now;
        let Answers { count, waits, cost } = mem::take(&mut self.answers);
        follow(&mut self.throughput, cost as f64 / elapsed.as_secs_f64(), elapsed, THROUGHPUT_SMOOTHING);
        follow(&mut self.steady_throughput, cost as f64 / elapsed.as_secs_f64(), elapsed, STEADY_SMOOTHING);
        let wait = waits.checked_div(count).map(|wait| wait.as_secs_f64());
        let least_slack = if has_light_producers { SLACK.get() } else { SLACK_AMONG_EQUALS };
        let had_line = mem::take(&mut self.had_line);
        match (self.shedding.take(), wait) {
            (Some(shedding), _) => self.resize(shedding, elapsed, wait, least_slack, had_line),
            (None, Some(wait)) => {
                let elapsed = MOST_OF_A_STALL.min(now - mem::replace(&mut self.answered_at, now));
                self.watch(elapsed, wait, least_slack);
            }
            (None, None) => {}
        }
    }

    /// Learns the usual wait, or finds that shedding must begin.
    fn watch(&mut self, elapsed: Duration, wait: f64, least_slack: Duration) {
        let usual = self.usual_wait;
        let is_long = |least_slack| is_long(wait, usual, least_slack);
        let is_heavy = self.throughput * wait > SMALLEST.get() as f64;
        if !is_heavy || wait < usual {
            follow(&mut self.usual_wait, wait, elapsed, LEARNING);
        } else if !is_long(SLACK.get()) {
            follow(&mut self.usual_wait, wait, elapsed, SLOW_LEARNING);
        }
        if !is_heavy || !is_long(SLACK.get()) {
            follow(&mut self.usual_throughput, self.throughput, elapsed, LEARNING);
        }
        self.long_for = match is_heavy && is_long(least_slack) {
            true => self.long_for + elapsed,
            false => self.long_for.saturating_sub(4 * elapsed),
        };
        if self.long_for >= BEGINS_AFTER.get() {
            mark!("node: shedding begins");
            self.long_for = Duration::ZERO;
            self.shedding = Some(Shedding {
                size: self.size_for(wait, usual + slack(usual, least_slack)),
                throughput_before: self.steady_throughput.max(self.usual_throughput),
                unavoidable_wait: usual,
                doubt: Doubt::default(),
                unneeded_for: Duration::ZERO,
            });
        }
    }

    /// Puts the shedding back, unless it is over. `wait` is `None` if nothing was answered.
    fn resize(
        &mut self,
        mut shedding: Shedding,
        elapsed: Duration,
        wait: Option<f64>,
        least_slack: Duration,
        had_line: bool,
    ) {
        let Shedding { size, throughput_before, unavoidable_wait, doubt, unneeded_for } = &mut shedding;
        *unneeded_for = if had_line { Duration::ZERO } else { *unneeded_for + elapsed };
        if *unneeded_for >= ENDS_AFTER {
            mark!("node: shedding ends");
            self.usual_wait = *unavoidable_wait;
            return;
        }
        follow(unavoidable_wait, self.usual_wait, elapsed, FORGETTING);
        if let Some(wait) = wait.filter(|wait| (self.usual_wait..*unavoidable_wait).contains(wait)) {
            follow(unavoidable_wait, wait, elapsed, THROUGHPUT_SMOOTHING);
        }
        let target = *unavoidable_wait + slack(*unavoidable_wait, least_slack);
        let is_queue_short = *unavoidable_wait < self.usual_wait + SLACK_AMONG_EQUALS.as_secs_f64();
        let is_costly = self.throughput < LEAST_THROUGHPUT * *throughput_before
            || is_queue_short && self.throughput < ROOM_TO_CATCH_UP * self.usual_throughput;
        match wait {
            Some(wait) if wait <= target && had_line => {
                let growth = if is_costly || 2.0 * wait < target { 1.25 } else { 1.05 };
                // A window that is not being filled says nothing about a larger one.
                *size = (*size * growth).min(size.max(2.0 * self.throughput * target));
            }
            Some(wait) if wait > target && !is_costly => {
                *size = self.size_for(wait, target).min(0.95 * *size).max(SMALLEST.get() as f64);
            }
            Some(wait) if wait > target => *size = (0.95 * *size).max(SMALLEST.get() as f64),
            _ => {}
        }
        // Light producers alone can fill the smallest window. The others then get nothing, at little cost in throughput.
        let is_exhausted = *size <= SMALLEST.get() as f64 && wait.is_none_or(|wait| wait > target);
        if !(had_line && (is_costly || is_exhausted)) {
            *doubt = Doubt::default();
        } else if let Some(shortest_wait) = doubt.grow(elapsed, wait) {
            mark!("node: shedding is found futile");
            if is_long(shortest_wait, self.usual_wait, SLACK.get()) {
                // Even a small window left the wait long, so there is no flood to speak of.
                self.usual_wait = shortest_wait;
                return;
            }
            *unavoidable_wait = shortest_wait.max(*unavoidable_wait);
            *size = size.max(*throughput_before * *unavoidable_wait);
            // The capacity itself may have fallen, and then no window would bring that throughput back.
            *throughput_before *= 0.85;
        } else if wait.is_none() && doubt.lasted >= FUTILE_AFTER.get() {
            // The window may be full of writes that wait for a dead follower, while others could go ahead.
            *size *= 1.05;
        }
        *size = size.min(f64::from(u32::MAX));
        self.shedding = Some(shedding);
    }

    /// It at most halves the wait in one step, since the wait may have another cause.
    fn size_for(&self, wait: f64, target: f64) -> f64 {
        (self.throughput * target.max(wait / 2.0)).max(SMALLEST.get() as f64)
    }
}

fn is_long(wait: f64, usual_wait: f64, least_slack: Duration) -> bool {
    wait > usual_wait + f64::from(SLACKS_TO_BEGIN) * slack(usual_wait, least_slack)
}

fn slack(usual_wait: f64, least: Duration) -> f64 {
    least.as_secs_f64().max(usual_wait / 2.0)
}

/// Moves a running average towards the value that has held for `elapsed`.
fn follow(average: &mut f64, value: f64, elapsed: Duration, smoothing: Duration) {
    *average += (value - *average) * elapsed.div_duration_f64(smoothing + elapsed);
}
