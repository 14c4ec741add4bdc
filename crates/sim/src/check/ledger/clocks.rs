//! The true time, and how far the wall clocks that have been wrong can excuse an early deletion or a refusal.

use std::collections::BTreeSet;

use shoal_base::{BrokerId, Date};

/// How far two clocks can be apart and yet be found to agree, given the time that their answers take.
const SEEN_AS_AGREEING_MS: u64 = 2 * Date::TOLERANCE_MS;

#[derive(Default)]
pub struct WallClocks {
    pub unix_ms: i64,
    /// Every error that a broker's clock has had.
    errors_ms: Vec<(BrokerId, i64)>,
    /// The fewest voters that any broker has known of since the first error.
    fewest_voters: Option<usize>,
}

impl WallClocks {
    pub fn note_error(&mut self, broker: BrokerId, error_ms: i64) {
        self.errors_ms.extend((error_ms != 0).then_some((broker, error_ms)));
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

    /// The age that the brokers may take something to have. An error counts only if it is so close to the
    /// truth, or to the errors of so many other brokers, that a majority of clocks could agree on it.
    pub(super) fn greatest_age_ms(&self, sent_ms: i64) -> i64 {
        let is_borne_out = |&&(_, error_ms): &&(BrokerId, i64)| {
            let agrees = |other_ms: i64| other_ms.abs_diff(error_ms) <= SEEN_AS_AGREEING_MS;
            let alike = self.errors_ms.iter().filter(|&&(_, ms)| agrees(ms)).map(|&(broker, _)| broker);
            agrees(0) || BTreeSet::from_iter(alike).len() >= self.needed_to_mislead()
        };
        let credible = self.errors_ms.iter().filter(is_borne_out).map(|&(_, ms)| ms);
        let (slowest, fastest) = credible.fold((0, 0), |(min, max), ms| (ms.min(min), ms.max(max)));
        self.unix_ms - sent_ms + fastest - slowest
    }
}
