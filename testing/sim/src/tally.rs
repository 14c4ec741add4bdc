//! Counts of what happened, which show that a run that passed had something to survive.

use std::collections::BTreeMap;
use std::fmt;

use crate::features::{self, Pair};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    counts: BTreeMap<&'static str, u64>,
    /// In how many of the merged runs each thing happened at all.
    runs: BTreeMap<&'static str, u64>,
    /// And in how many each two features met.
    meetings: BTreeMap<Pair, u64>,
}

impl Tally {
    pub fn add(&mut self, what: &'static str, count: u64) {
        *self.counts.entry(what).or_default() += count;
    }

    /// Adds the tally of one run.
    pub fn merge(&mut self, run: &Self) {
        for (what, &count) in &run.counts {
            self.add(what, count);
            *self.runs.entry(what).or_default() += u64::from(count > 0);
        }
        features::pairs_in(run).into_iter().for_each(|pair| *self.meetings.entry(pair).or_default() += 1);
    }

    pub fn counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.counts.iter().map(|(&what, &count)| (what, count))
    }

    pub fn get(&self, what: &str) -> u64 {
        self.counts.get(what).copied().unwrap_or(0)
    }

    fn runs_with(&self, what: &str) -> u64 {
        self.runs.get(what).copied().unwrap_or(0)
    }

    /// Each mode that the brokers' code names with [`shoal_base::mark`], with the number of runs that entered it, the rarest first.
    pub fn marks(&self) -> Vec<(u64, &'static str)> {
        let mut marks = Vec::from_iter(shoal_base::marks::all().map(|mark| (self.runs_with(mark), mark)));
        marks.sort_unstable();
        marks.dedup();
        marks
    }

    /// Each pair of features, with the number of runs that had both, the rarest first.
    pub fn meetings(&self) -> Vec<(u64, Pair)> {
        let count = |pair| (self.meetings.get(&pair).copied().unwrap_or(0), pair);
        let mut meetings = Vec::from_iter(features::all_pairs().into_iter().map(count));
        meetings.sort_unstable();
        meetings
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:>12} {:>7}", "times", "seeds")?;
        self.counts
            .iter()
            .try_for_each(|(what, count)| writeln!(f, "{count:>12} {:>7}  {what}", self.runs_with(what)))
    }
}
