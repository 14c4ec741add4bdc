//! One thread's counts and waits.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::clock::{Micros, SECOND};
use crate::record::Write;

pub type Histogram = hdrhistogram::Histogram<u64>;

/// The wait that a failed write counts as, so that failing is never the quicker way.
const NEVER: Micros = 1_000 * SECOND;

/// Records, over the whole run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub due: u64,
    pub acknowledged: u64,
    pub failed: u64,
    pub tailed: u64,
    pub replayed: u64,
    pub checked: u64,
}

pub struct Tally {
    window: Range<Micros>,
    pub counts: Counts,
    pub acknowledged_in_window: u64,
    /// Writes, by cause.
    pub failures: BTreeMap<String, u64>,
    /// Times that a partition's batches were sent again, by cause.
    pub retries: BTreeMap<String, u64>,
    /// The longest wait since someone last took it.
    pub slowest: Micros,
    pub write_waits: Histogram,
    /// By the second in which the writes were due.
    pub write_waits_by_second: Vec<Histogram>,
    pub read_waits: Histogram,
    pub read_waits_by_second: Vec<Histogram>,
    /// How long after it was due the load itself got to each write.
    pub lateness: Histogram,
}

impl Tally {
    pub fn new(window: Range<Micros>) -> Self {
        let histogram = |digits| Histogram::new(digits).expect("a histogram takes up to 5 digits");
        let by_second = vec![histogram(2); (window.end - window.start).div_ceil(SECOND) as usize];
        Self {
            counts: Counts::default(),
            acknowledged_in_window: 0,
            failures: BTreeMap::new(),
            retries: BTreeMap::new(),
            slowest: 0,
            write_waits: histogram(3),
            write_waits_by_second: by_second.clone(),
            read_waits_by_second: by_second,
            read_waits: histogram(3),
            lateness: histogram(2),
            window,
        }
    }

    pub fn began(&mut self, write: &Write, now: Micros) {
        self.counts.due += 1;
        if self.window.contains(&write.due) {
            self.lateness += now.saturating_sub(write.due);
        }
    }

    pub fn acknowledged(&mut self, writes: &[Write], now: Micros) {
        self.counts.acknowledged += writes.len() as u64;
        if self.window.contains(&now) {
            self.acknowledged_in_window += writes.len() as u64;
        }
        writes.iter().for_each(|write| self.waited(write, now.saturating_sub(write.due)));
    }

    pub fn failed(&mut self, writes: &[Write], cause: &str) {
        self.counts.failed += writes.len() as u64;
        *self.failures.entry(cause.to_owned()).or_default() += writes.len() as u64;
        writes.iter().for_each(|write| self.waited(write, NEVER));
    }

    pub fn retried(&mut self, cause: &str) {
        *self.retries.entry(cause.to_owned()).or_default() += 1;
    }

    pub fn tailed(&mut self, due: Micros, now: Micros) {
        self.counts.tailed += 1;
        if self.window.contains(&due) {
            self.read_waits += now.saturating_sub(due);
            self.read_waits_by_second[((due - self.window.start) / SECOND) as usize] +=
                now.saturating_sub(due);
        }
    }

    fn waited(&mut self, write: &Write, wait: Micros) {
        self.slowest = self.slowest.max(wait);
        if self.window.contains(&write.due) {
            self.write_waits += wait;
            self.write_waits_by_second[((write.due - self.window.start) / SECOND) as usize] += wait;
        }
    }

    pub fn acknowledged_per_s(&self) -> u64 {
        self.acknowledged_in_window * SECOND / (self.window.end - self.window.start)
    }

    pub fn absorb(&mut self, other: &Self) {
        self.counts.absorb(other.counts);
        self.acknowledged_in_window += other.acknowledged_in_window;
        add_causes(&mut self.failures, &other.failures);
        add_causes(&mut self.retries, &other.retries);
        self.write_waits += &other.write_waits;
        self.read_waits += &other.read_waits;
        self.lateness += &other.lateness;
        let writes = self.write_waits_by_second.iter_mut().zip(&other.write_waits_by_second);
        let reads = self.read_waits_by_second.iter_mut().zip(&other.read_waits_by_second);
        for (ours, theirs) in writes.chain(reads) {
            *ours += theirs;
        }
    }
}

pub fn add_causes(ours: &mut BTreeMap<String, u64>, theirs: &BTreeMap<String, u64>) {
    theirs.iter().for_each(|(cause, count)| *ours.entry(cause.clone()).or_default() += count);
}

impl Counts {
    pub fn waiting(&self) -> u64 {
        self.due - self.acknowledged - self.failed
    }

    pub(crate) fn unread(&self, readers: usize) -> u64 {
        (self.acknowledged * readers as u64).saturating_sub(self.tailed)
    }

    pub(crate) fn absorb(&mut self, other: Self) {
        self.due += other.due;
        self.acknowledged += other.acknowledged;
        self.failed += other.failed;
        self.tailed += other.tailed;
        self.replayed += other.replayed;
        self.checked += other.checked;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_belongs_to_the_second_in_which_its_write_was_due() {
        let mut tally = Tally::new(SECOND..3 * SECOND);
        let due = |due| [Write { due, key: 0, value_bytes: 20 }];
        tally.acknowledged(&due(SECOND - 1), 2 * SECOND);
        tally.acknowledged(&due(SECOND), 9 * SECOND);
        tally.failed(&due(2 * SECOND), "DeliveryTimeout");
        let seconds = tally.write_waits_by_second.iter().map(|second| (second.len(), second.max() / SECOND));
        assert!(matches!(seconds.collect::<Vec<_>>()[..], [(1, 8), (1, 1_000..)]));
        assert_eq!((tally.write_waits.len(), tally.acknowledged_in_window), (2, 1));
    }
}
