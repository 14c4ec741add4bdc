//! The true time, and what wall clocks that have been wrong can excuse. By default that is a refusal, and no deletion.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::{BrokerId, Date};

/// How far two clocks can be apart and yet be found to agree, given the time that their answers take.
const SEEN_AS_AGREEING_MS: u64 = 2 * Date::TOLERANCE_MS;
/// A broker compares its own two clocks this often.
const BETWEEN_READINGS_MS: i64 = 1000;
/// Ages are whole milliseconds, on each broker that passes one on.
const ROUNDING_MS: i64 = 3;

#[derive(Default)]
pub struct WallClocks {
    pub unix_ms: i64,
    /// Every error that a broker's clock has had.
    errors_ms: Vec<(BrokerId, i64)>,
    /// The fewest voters that any broker has known of since the first error.
    fewest_voters: Option<usize>,
    /// By how many percent each monotonic clock has run fast, at most.
    fast_percent: BTreeMap<BrokerId, i64>,
    /// When each wall clock was last set.
    set_ms: BTreeMap<BrokerId, i64>,
}

impl WallClocks {
    pub fn note_error(&mut self, broker: BrokerId, error_ms: i64) {
        self.errors_ms.extend((error_ms != 0).then_some((broker, error_ms)));
        self.set_ms.insert(broker, self.unix_ms);
    }

    pub fn note_rate(&mut self, broker: BrokerId, percent: u64) {
        let known = self.fast_percent.entry(broker).or_default();
        *known = (percent as i64 - 100).max(*known);
    }

    /// A broker that knows of none compares no clocks yet.
    pub fn note_voters(&mut self, voters: usize) {
        if voters > 0 && !self.errors_ms.is_empty() {
            self.fewest_voters = Some(self.fewest_voters.map_or(voters, |fewest| fewest.min(voters)));
        }
    }

    /// How many wrong clocks it takes to mislead a broker: a majority of the voters, and at least two.
    pub fn needed_to_mislead(&self) -> usize {
        self.fewest_voters.map_or(2, |voters| (voters / 2 + 1).max(2))
    }

    /// The number of brokers whose clocks have ever been wrong.
    pub fn ever_wrong(&self) -> usize {
        BTreeSet::from_iter(self.errors_ms.iter().map(|&(broker, _)| broker)).len()
    }

    /// The age that the brokers may take something to have. It is the true one, unless both clocks of one machine have
    /// gained at once: the wall clock by being set, and the monotonic clock by running fast.
    pub(super) fn greatest_age_ms(&self, sent_ms: i64) -> i64 {
        let set_since = self.set_ms.iter().filter(|&(_, &at_ms)| at_ms + BETWEEN_READINGS_MS >= sent_ms);
        let percent = set_since.filter_map(|(broker, _)| self.fast_percent.get(broker)).max().unwrap_or(&0);
        (self.unix_ms - sent_ms) * (100 + percent) / 100 + ROUNDING_MS
    }

    /// How far an agreed date may have been ahead. An error counts only if it is so close to the truth, or to the errors of
    /// so many other brokers, that a majority of clocks could agree on it.
    pub(super) fn greatest_lead_ms(&self) -> i64 {
        let is_borne_out = |&&(_, error_ms): &&(BrokerId, i64)| {
            let agrees = |other_ms: i64| other_ms.abs_diff(error_ms) <= SEEN_AS_AGREEING_MS;
            let alike = self.errors_ms.iter().filter(|&&(_, ms)| agrees(ms)).map(|&(broker, _)| broker);
            agrees(0) || BTreeSet::from_iter(alike).len() >= self.needed_to_mislead()
        };
        self.errors_ms.iter().filter(is_borne_out).map(|&(_, ms)| ms).fold(0, i64::max)
    }
}
