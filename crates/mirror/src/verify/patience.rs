//! Commits, markers and deletions come only with a cut. So they differ only if a cut has come without them, or none is coming.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use shoal_cuts::Rivals;
use shoal_metadata::{Tenure, Term};
use tokio::time::Instant;

use super::CATCH_UP_TIMEOUT;
use crate::mirror::Mirror;

/// For a mirror that is alive, and takes no cut.
const LONGEST: Duration = Duration::from_secs(30);

pub(super) struct Patience {
    began: Instant,
    unix_ms: i64,
    holders: Rivals,
}

impl Patience {
    pub fn new() -> Result<Self> {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64;
        Ok(Self { began: Instant::now(), unix_ms, holders: Rivals::default() })
    }

    /// To be asked before each comparison. Gives whether that is the last.
    pub async fn is_over(&mut self, mirror: &Mirror) -> Result<bool> {
        let (mirrored, selection) = (mirror.target.mirrored().await?, &mirror.planner.options.selection);
        let holders = mirrored.holders(&BTreeSet::from_iter(mirrored.unpromoted(selection).map(|it| it.id)));
        Ok(self.ends(self.began.elapsed(), holders, mirrored.verdict(mirrored.unpromoted(selection)).unix_ms))
    }

    fn ends(&mut self, waited: Duration, holders: BTreeMap<Term, Tenure>, cut_unix_ms: Option<i64>) -> bool {
        let is_abandoned = self.holders.have_left(waited, holders);
        waited >= CATCH_UP_TIMEOUT && (is_abandoned || cut_unix_ms > Some(self.unix_ms) || waited >= LONGEST)
    }
}

#[cfg(test)]
mod tests {
    use shoal_metadata::Purpose;

    use super::*;

    /// `journal/bugs/first-transaction-stops-a-far-standby.md`
    #[test]
    fn a_comparison_waits_for_the_next_cut_of_a_mirror_that_is_alive() {
        let end_of = |is_alive: bool, cut_at: u64| {
            let mut patience = Patience::new().unwrap();
            (0..).find(|&second| {
                let noted = second * u64::from(is_alive);
                let tenure = Tenure { purpose: Purpose::Mirror, serial: 0, noted, cut: None, done: None };
                let cut = if second < cut_at { 0 } else { i64::MAX };
                patience.ends(Duration::from_secs(second), [(Term(1), tenure)].into(), Some(cut))
            })
        };
        assert_eq!(
            [end_of(true, 1), end_of(true, 17), end_of(true, 99), end_of(false, 99)],
            [10, 17, 30, 10].map(Some)
        );
    }
}
