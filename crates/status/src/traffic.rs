//! How much one broker carries, and how long its writers wait.
//!
//! Counting is a few additions to plain integers. There is no timer: a second is closed by the first thing
//! that happens after it, and one in which nothing happens is not kept.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

const SECONDS_KEPT: usize = 300;
/// Bucket 0 holds the waits under 2⁶ µs. Each doubling from there has four buckets, up to a minute.
const FIRST_OCTAVE: u32 = 6;
const STEPS: usize = 4;
const BUCKETS: usize = 1 + 20 * STEPS;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Acknowledged, and counted only by their leader.
    pub records_in: u64,
    pub bytes_in: u64,
    /// Of responses to fetches.
    pub bytes_out: u64,
    /// Batches that got an error.
    pub refused: u64,
    /// Of produce requests, from arrival to answer.
    pub waits: Waits,
}

impl Traffic {
    pub fn add(&mut self, other: &Self) {
        self.records_in += other.records_in;
        self.bytes_in += other.bytes_in;
        self.bytes_out += other.bytes_out;
        self.refused += other.refused;
        self.waits.sum_micros += other.waits.sum_micros;
        for (&bucket, count) in &other.waits.buckets {
            *self.waits.buckets.entry(bucket).or_default() += count;
        }
    }
}

/// A histogram that can be added to other brokers'. A wait is rounded up by a quarter at most.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    buckets: BTreeMap<u8, u64>,
    pub sum_micros: u64,
}

impl Waits {
    pub fn count(&self) -> u64 {
        self.buckets.values().sum()
    }

    pub fn quantile(&self, share: f64) -> Option<Duration> {
        let (rank, mut seen) = ((self.count() as f64 * share).ceil() as u64, 0);
        let found = self.buckets.iter().find(|&(_, count)| {
            seen += count;
            seen >= rank
        });
        found.map(|(&bucket, _)| upper_bound(bucket.into()))
    }

    /// For each doubling, how many waits were shorter.
    pub fn by_octave(&self) -> impl Iterator<Item = (Duration, u64)> {
        let below = |last: usize| self.buckets.range(..=last as u8).map(|(_, count)| count).sum();
        // The last bucket also takes all that is longer, so it has no bound.
        (0..BUCKETS - 1).step_by(STEPS).map(move |last| (upper_bound(last), below(last)))
    }
}

fn bucket_of(micros: u64) -> usize {
    let Some(octave) = micros.checked_ilog2().and_then(|log| log.checked_sub(FIRST_OCTAVE)) else { return 0 };
    let step = (micros >> (FIRST_OCTAVE + octave - STEPS.ilog2())) as usize - STEPS;
    (1 + octave as usize * STEPS + step).min(BUCKETS - 1)
}

fn upper_bound(bucket: usize) -> Duration {
    let bucket = bucket.min(BUCKETS - 1);
    let steps = (STEPS + bucket % STEPS) as u64;
    Duration::from_micros(steps << (FIRST_OCTAVE - STEPS.ilog2()) << (bucket / STEPS))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Second {
    pub unix: i64,
    pub traffic: Traffic,
}

pub struct Meter {
    /// The second being counted. Its waits are in `buckets` until it is closed.
    open: Second,
    buckets: [u32; BUCKETS],
    recent: VecDeque<Second>,
    closed: Traffic,
}

impl Default for Meter {
    fn default() -> Self {
        let open = Second { unix: 0, traffic: Traffic::default() };
        Self { open, buckets: [0; BUCKETS], recent: VecDeque::new(), closed: Traffic::default() }
    }
}

impl Meter {
    /// The counters of the present second.
    pub fn at(&mut self, unix_ms: i64) -> &mut Traffic {
        let unix = unix_ms.div_euclid(1000);
        if unix != self.open.unix {
            self.close();
            self.open.unix = unix;
        }
        &mut self.open.traffic
    }

    pub fn note_wait(&mut self, unix_ms: i64, wait: Duration) {
        let micros = wait.as_micros() as u64;
        self.at(unix_ms).waits.sum_micros += micros;
        self.buckets[bucket_of(micros)] += 1;
    }

    /// Of every second that has ended.
    pub fn total(&mut self, unix_ms: i64) -> &Traffic {
        self.at(unix_ms);
        &self.closed
    }

    pub fn seconds(&mut self, unix_ms: i64, since: i64) -> Vec<Second> {
        self.at(unix_ms);
        self.recent.iter().filter(|second| second.unix >= since).cloned().collect()
    }

    fn close(&mut self) {
        let mut traffic = std::mem::take(&mut self.open.traffic);
        let buckets = (0..).zip(std::mem::replace(&mut self.buckets, [0; BUCKETS]));
        traffic.waits.buckets = buckets.filter(|it| it.1 > 0).map(|(at, count)| (at, count.into())).collect();
        if traffic == Traffic::default() {
            return;
        }
        self.closed.add(&traffic);
        if self.recent.len() == SECONDS_KEPT {
            self.recent.pop_front();
        }
        self.recent.push_back(Second { unix: self.open.unix, traffic });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_rounded_up_by_a_quarter_at_most() {
        for micros in (64..60_000_000).step_by(997).chain([64, 79, 80, 127, 128]) {
            let bound = upper_bound(bucket_of(micros)).as_micros() as u64;
            assert!(micros < bound && bound <= micros + micros / 4, "{micros} became {bound}");
        }
        assert_eq!((bucket_of(0), bucket_of(63), bucket_of(u64::MAX)), (0, 0, BUCKETS - 1));
    }

    #[test]
    fn only_busy_seconds_are_kept_and_the_total_outlasts_them() {
        let mut meter = Meter::default();
        for second in 0..1000 {
            meter.at(second * 2000).records_in += 1;
            meter.note_wait(second * 2000, Duration::from_millis(if second < 985 { 1 } else { 100 }));
            meter.at(second * 2000 + 1000);
        }
        let seconds = meter.seconds(2_000_000, 0);
        assert_eq!((seconds.len(), seconds[0].unix), (SECONDS_KEPT, 1400));
        let total = meter.total(2_000_000);
        assert_eq!((total.records_in, total.waits.count()), (1000, 1000));
        assert_eq!(total.waits.quantile(0.5), Some(Duration::from_micros(1024)));
        assert_eq!(total.waits.quantile(0.99), Some(Duration::from_micros(114_688)));
    }
}
