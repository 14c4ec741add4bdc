//! How much may be unanswered at once while a broker sheds load.
//!
//! There is no window until light producers have long waited far more than usual. It then shrinks until their wait is
//! near the usual one, or until that would cost too much throughput. Everything here is Little's law: what is in flight
//! is the throughput times the wait.
//!
//! A slow disk or follower makes waits long too, and holding writes back would only add to them. But it brings no more
//! throughput than there was before, and the window always lets more than that through. If the load has grown at the
//! same time, shedding does not shorten the wait, and so it ends.

use std::mem;
use std::time::Duration;

use shoal_base::{Moment, Threshold, mark, threshold};

use super::SMALL_REQUEST;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// An interval lasts this long, and then on until an answer. Slow disks answer in bursts, and an interval that saw only a
/// burst or only the silence before it would take the throughput for many times what it is, or for nothing.
const INTERVAL: Duration = ms(20);
/// With less than this in flight, a long wait is not for want of capacity.
const SMALLEST: Threshold<usize> = threshold!("node: the smallest window", 64 * SMALL_REQUEST, 1);
/// What a flood may add to the wait, unless half the usual wait is more. Four times that makes a wait long.
const SLACK: Threshold<Duration> =
    threshold!("node: the wait that a flood may add", ms(3), Duration::from_micros(20));
/// Shedding begins when waits have been long for this time, since a burst is over sooner and is best taken at full
/// speed. It ends when for as long nobody has been held back, or the wait has ceased to fall before it was halved.
const PATIENCE: Threshold<Duration> =
    threshold!("node: how long waits are long before shedding", ms(1000), ms(1));
/// The window lets through this share of the throughput at which shedding began,
const SHARE_KEPT: f64 = 0.9;
/// and this many times what was carried before the waits grew, so that the backlog of a stall is worked off.
const ROOM_TO_CATCH_UP: f64 = 1.15;
/// Of an interval, only this much counts. So one stall neither begins shedding nor opens the window wide.
const LONGEST_COUNTED: Duration = ms(200);
/// The window grows by at most its own size in this time,
const DOUBLING: Duration = ms(400);
/// and keeps this much of it in one interval.
const MOST_SHRINKING: f64 = 0.9;
const QUICKLY: Duration = ms(60);
const SLOWLY: Duration = ms(500);

/// Throughputs are in cost a second, and waits in seconds.
#[derive(Default)]
pub struct Window {
    interval_began: Moment,
    answered_at: Moment,
    /// In this interval: the cost of what was answered, the most that was in flight, the longest that an answered write
    /// had waited, and whether anyone was held back.
    answered: usize,
    most_in_flight: usize,
    longest_wait: Duration,
    /// Also in this interval: the sum of each answered write's cost times its wait.
    weighed_waits: f64,
    had_queue: bool,
    throughput: f64,
    /// The same over a longer time, so that one burst of answers is not taken for the capacity.
    steady_throughput: f64,
    usual_wait: f64,
    usual_throughput: f64,
    /// For how long there has been cause to begin shedding, or to end it.
    doubted_for: Duration,
    /// The cost of what was answered since that cause arose, and the whole time that has passed.
    while_doubted: (usize, Duration),
    shedding: Option<Shedding>,
}

struct Shedding {
    size: f64,
    least_throughput: f64,
    first_wait: f64,
    lowest_wait: f64,
}

impl Window {
    pub fn size(&self) -> Option<usize> {
        self.shedding.as_ref().map(|shedding| shedding.size as usize)
    }

    pub fn deadline(&self, in_flight: usize) -> Option<Moment> {
        self.shedding.as_ref().filter(|_| in_flight == 0).map(|_| self.interval_began + INTERVAL)
    }

    /// `in_flight` still includes the request's own cost.
    pub fn note_answer(&mut self, now: Moment, cost: usize, waited: Duration, in_flight: usize) {
        self.longest_wait = self.longest_wait.max(waited);
        self.weighed_waits += cost as f64 * waited.as_secs_f64();
        self.answered_at = now;
        self.answered += cost;
        self.most_in_flight = self.most_in_flight.max(in_flight);
    }

    pub fn advance(&mut self, now: Moment, in_flight: usize, has_light_producers: bool, has_queue: bool) {
        self.had_queue |= has_queue;
        let end = if in_flight == 0 { now } else { self.answered_at };
        let elapsed = end - self.interval_began;
        if elapsed < INTERVAL {
            return;
        }
        self.interval_began = end;
        let answered = mem::take(&mut self.answered);
        let throughput = answered as f64 / elapsed.as_secs_f64();
        follow(&mut self.throughput, throughput, elapsed, QUICKLY);
        follow(&mut self.steady_throughput, throughput, elapsed, SLOWLY);
        let (in_flight, smallest) =
            (in_flight.max(mem::take(&mut self.most_in_flight)) as f64, SMALLEST.get() as f64);
        // The reckoning sees a queue as soon as it forms. But it is far too long in the silence before a burst of answers,
        // and far too short within one, so it is held against what the answered writes have really waited.
        let reckoned = in_flight / self.throughput.max(1.0);
        let measured = mem::take(&mut self.weighed_waits) / answered.max(1) as f64;
        let wait = reckoned.min(2.0 * mem::take(&mut self.longest_wait).as_secs_f64());
        let slack = SLACK.get().as_secs_f64().max(self.usual_wait / 2.0);
        let counted = elapsed.min(LONGEST_COUNTED);
        let is_needed = mem::take(&mut self.had_queue) && has_light_producers;

        let is_doubted = match &mut self.shedding {
            Some(Shedding { size, least_throughput, first_wait, lowest_wait }) => {
                let wanted = (self.throughput * (self.usual_wait + slack)).max(*least_throughput * wait);
                *size = wanted
                    .clamp(
                        MOST_SHRINKING * *size,
                        size.max(smallest) * (1.0 + counted.div_duration_f64(DOUBLING)),
                    )
                    .clamp(smallest, f64::from(u32::MAX));
                if wait < MOST_SHRINKING * *lowest_wait {
                    (*lowest_wait, self.doubted_for) = (wait, Duration::ZERO);
                }
                !is_needed || wait > *first_wait / 2.0
            }
            None if in_flight > smallest && reckoned.max(measured) > self.usual_wait + 4.0 * slack => {
                has_light_producers
            }
            None => {
                follow(&mut self.usual_throughput, throughput, elapsed, SLOWLY);
                if throughput > 0.0 {
                    follow(&mut self.usual_wait, wait, elapsed, 4 * SLOWLY);
                }
                false
            }
        };
        self.doubted_for = if is_doubted {
            self.doubted_for + counted
        } else {
            self.doubted_for.saturating_sub(4 * elapsed)
        };
        self.while_doubted = match self.while_doubted {
            _ if self.doubted_for.is_zero() => Default::default(),
            (cost, time) => (cost + answered, time + elapsed),
        };
        if self.doubted_for >= PATIENCE.get() {
            self.switch(in_flight, wait);
            (self.doubted_for, self.while_doubted) = Default::default();
        }
    }

    fn switch(&mut self, in_flight: f64, wait: f64) {
        if self.shedding.take().is_some() {
            mark!("node: shedding ends");
            // If the wait is still long, no flood is the cause.
            self.usual_wait = wait.min(PATIENCE.usual.as_secs_f64());
        } else {
            mark!("node: shedding begins");
            // A disk's syncs can be so long by now that one burst is most of the steady throughput.
            let (cost, time) = self.while_doubted;
            let capacity = self.steady_throughput.min(cost as f64 / time.as_secs_f64());
            let wait = in_flight / capacity.max(1.0);
            let least_throughput = (SHARE_KEPT * capacity).max(ROOM_TO_CATCH_UP * self.usual_throughput);
            let size = in_flight.max(least_throughput * wait);
            self.shedding = Some(Shedding { size, least_throughput, first_wait: wait, lowest_wait: wait });
        }
    }
}

/// Moves a running average towards the value that has held for `elapsed`.
fn follow(average: &mut f64, value: f64, elapsed: Duration, smoothing: Duration) {
    *average += (value - *average) * elapsed.div_duration_f64(smoothing + elapsed);
}
