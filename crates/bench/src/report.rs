//! The outcome of a run, as JSON and as a few lines of text.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use crate::Violations;
use crate::tally::{Histogram, Tally};

/// Counts are of the whole run. Waits are of the writes due in the measured window, from when they were due.
#[derive(Debug, Serialize)]
pub struct Report {
    pub acknowledged: u64,
    pub acknowledged_per_s: u64,
    pub failed: u64,
    /// Writes that failed, by cause. Each counts as a wait of 1,000 s.
    pub failures: BTreeMap<String, u64>,
    /// Times that a producer sent a partition's batches again, by cause.
    pub retries: BTreeMap<String, u64>,
    /// Records that the readers had while the load ran.
    pub tailed: u64,
    /// Records read again at the end.
    pub checked: u64,
    pub violations: Violations,
    pub write: Waits,
    pub read: Waits,
    /// The part of every wait that is the load's own. Much over 2 ms means that it was short of CPU.
    pub load_lateness: Waits,
    pub write_by_second: Vec<Waits>,
    /// Pairs of microseconds and count, from which the percentiles of several shares together can be had.
    pub write_histogram: Vec<(u64, u64)>,
}

#[derive(Debug, Serialize)]
pub struct Waits {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Report {
    pub(crate) fn new(tally: Tally, measured: Duration, violations: Violations) -> Self {
        let buckets = tally.write_waits.iter_recorded();
        Self {
            acknowledged: tally.counts.acknowledged,
            acknowledged_per_s: (tally.acknowledged_in_window as f64 / measured.as_secs_f64()) as u64,
            failed: tally.counts.failed,
            tailed: tally.counts.tailed,
            checked: tally.counts.checked,
            violations,
            write: Waits::of(&tally.write_waits),
            read: Waits::of(&tally.read_waits),
            load_lateness: Waits::of(&tally.lateness),
            write_by_second: tally.write_waits_by_second.iter().map(Waits::of).collect(),
            write_histogram: buckets
                .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
                .collect(),
            failures: tally.failures,
            retries: tally.retries,
        }
    }
}

impl Waits {
    fn of(histogram: &Histogram) -> Self {
        let ms = |quantile| histogram.value_at_quantile(quantile) as f64 / 1e3;
        Self {
            count: histogram.len(),
            p50_ms: ms(0.5),
            p99_ms: ms(0.99),
            p999_ms: ms(0.999),
            max_ms: ms(1.0),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:<26}{:>10}{:>10}{:>10}{:>10}", "ms from due until", "p50", "p99", "p99.9", "max")?;
        let rows = [
            ("acknowledged", &self.write),
            ("read", &self.read),
            ("begun (the load's share)", &self.load_lateness),
        ];
        for (name, Waits { p50_ms, p99_ms, p999_ms, max_ms, .. }) in rows {
            writeln!(f, "  {name:<24}{p50_ms:>10.1}{p99_ms:>10.1}{p999_ms:>10.1}{max_ms:>10.1}")?;
        }
        let Self { acknowledged, acknowledged_per_s, failed, checked, .. } = self;
        writeln!(
            f,
            "\n{acknowledged} writes acknowledged ({acknowledged_per_s} a second), {failed} failed."
        )?;
        for (title, causes) in [("Failed", &self.failures), ("Retried", &self.retries)] {
            let causes: Vec<_> = causes.iter().map(|(cause, count)| format!("{count} {cause}")).collect();
            if !causes.is_empty() {
                writeln!(f, "{title}: {}.", causes.join(", "))?;
            }
        }
        if self.tailed < self.acknowledged {
            writeln!(
                f,
                "The readers got only {} records in time, and their waits omit the rest.",
                self.tailed
            )?;
        }
        write!(f, "{checked} records read again and checked: ")?;
        if self.violations.is_empty() {
            return write!(f, "none lost, moved, changed, duplicated or out of order.");
        }
        write!(f, "VIOLATIONS")?;
        self.violations
            .iter()
            .try_for_each(|(kind, found)| write!(f, "\n  {} {kind} ({})", found.count, found.example))
    }
}
