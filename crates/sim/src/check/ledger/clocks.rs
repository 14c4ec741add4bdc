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
}

impl WallClocks {
    pub fn note_error(&mut self, broker: BrokerId, error_ms: i64) {
        self.errors_ms.extend((error_ms != 0).then_some((broker, error_ms)));
    }

    /// The number of brokers whose clocks have ever been wrong.
    pub fn ever_wrong(&self) -> usize {
        BTreeSet::from_iter(self.errors_ms.iter().map(|&(broker, _)| broker)).len()
    }

    /// The age that the brokers may take something to have. An error counts only if it is so close to the
    /// truth, or to another broker's error, that two clocks could agree on it.
    pub(super) fn greatest_age_ms(&self, sent_ms: i64) -> i64 {
        let is_borne_out = |&&(broker, error_ms): &&(BrokerId, i64)| {
            let others = self.errors_ms.iter().filter(|(other, _)| *other != broker).map(|&(_, ms)| ms);
            others.chain([0]).any(|other_ms| other_ms.abs_diff(error_ms) <= SEEN_AS_AGREEING_MS)
        };
        let credible = self.errors_ms.iter().filter(is_borne_out).map(|&(_, ms)| ms);
        let (slowest, fastest) = credible.fold((0, 0), |(min, max), ms| (ms.min(min), ms.max(max)));
        self.unix_ms - sent_ms + fastest - slowest
    }
}
