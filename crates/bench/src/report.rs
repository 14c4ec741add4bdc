//! The outcome of a run, as JSON and as a few lines of text.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::tally::{Tally, add_causes};
use crate::{Violations, Waits};

/// Counts are of the whole run. Waits are of the writes due in the measured window, from when they were due.
#[derive(Debug, Serialize, Deserialize)]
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
    /// Acknowledged records that they never got, counted once for each reader.
    #[serde(default)]
    pub unread: u64,
    #[serde(default)]
    pub replayed: u64,
    /// Records read again at the end.
    pub checked: u64,
    pub violations: Violations,
    pub write: Waits,
    pub read: Waits,
    /// The part of every wait that is the load's own. Much over 2 ms means that it was short of CPU.
    pub load_lateness: Waits,
    pub write_by_second: Vec<Waits>,
    #[serde(default)]
    pub read_by_second: Vec<Waits>,
}

impl Report {
    pub(crate) fn new(tally: Tally, readers: usize, violations: Violations) -> Self {
        Self {
            acknowledged: tally.counts.acknowledged,
            acknowledged_per_s: tally.acknowledged_per_s(),
            failed: tally.counts.failed,
            tailed: tally.counts.tailed,
            unread: tally.counts.unread(readers),
            replayed: tally.counts.replayed,
            checked: tally.counts.checked,
            violations,
            write: Waits::of(&tally.write_waits),
            read: Waits::of(&tally.read_waits),
            load_lateness: Waits::of(&tally.lateness),
            write_by_second: tally.write_waits_by_second.iter().map(Waits::of).collect(),
            read_by_second: tally.read_waits_by_second.iter().map(Waits::of).collect(),
            failures: tally.failures,
            retries: tally.retries,
        }
    }

    /// Adds the report of another share of the same run, which `name` identifies in any violation.
    pub fn absorb(&mut self, name: &str, share: Self) -> Result<()> {
        ensure!(
            self.write_by_second.len() == share.write_by_second.len(),
            "{name} measured for a different time; give only shares of one run"
        );
        self.acknowledged += share.acknowledged;
        self.acknowledged_per_s += share.acknowledged_per_s;
        self.failed += share.failed;
        self.tailed += share.tailed;
        self.unread += share.unread;
        self.replayed += share.replayed;
        self.checked += share.checked;
        add_causes(&mut self.failures, &share.failures);
        add_causes(&mut self.retries, &share.retries);
        self.violations.absorb(name, share.violations);
        let ours = [&mut self.write, &mut self.read, &mut self.load_lateness].into_iter();
        let theirs = [&share.write, &share.read, &share.load_lateness].into_iter();
        let ours = ours.chain(&mut self.write_by_second).chain(&mut self.read_by_second);
        for (ours, theirs) in ours.zip(theirs.chain(&share.write_by_second).chain(&share.read_by_second)) {
            *ours = Waits::together([&*ours, theirs]);
        }
        Ok(())
    }

    /// Of the writes due in these seconds of the window, if it has them.
    pub fn write_during(&self, seconds: Range<usize>) -> Option<Waits> {
        self.write_by_second.get(seconds).map(Waits::together)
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
        for (name, waits) in rows {
            writeln!(f, "  {name:<24}{waits}")?;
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
        if self.unread > 0 {
            writeln!(
                f,
                "The readers did not get {} records in time, and their waits omit those.",
                self.unread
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Write;

    /// Two seconds, in the second of which `count` writes each waited `wait_ms`.
    fn share(count: usize, wait_ms: u64) -> Report {
        let mut tally = Tally::new(0..2_000_000);
        let writes = vec![Write { due: 1_000_000, key: 0, value_bytes: 20 }; count];
        tally.acknowledged(&writes, 1_000_000 + wait_ms * 1000);
        Report::new(tally, 1, Violations::default())
    }

    #[test]
    fn percentiles_of_shares_are_those_of_all_their_writes() {
        let mut all = share(995, 10);
        all.absorb("slow", share(5, 800)).unwrap();
        assert_eq!(
            (all.acknowledged, all.write.p99_ms.round(), all.write.p999_ms.round()),
            (1000, 10.0, 800.0)
        );
        assert_eq!(all.write_during(0..1).unwrap().count, 0);
        assert_eq!(all.write_during(1..2).unwrap().count, 1000);
        assert!(all.write_during(1..3).is_none());
    }
}
