//! What a mirror does for as long as it holds its term.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::cutting::UNANSWERED;
use super::{BETWEEN_PLANS, Cutting, Session};
use crate::flow::LASTING;
use crate::mirror::{News, Warnings};

const BETWEEN_REPORTS: Duration = Duration::from_millis(500);
const BETWEEN_CUTS: Duration = Duration::from_millis(800);
/// Groups and transactions wait for each cut.
const LONGEST_BETWEEN_CUTS: Duration = Duration::from_secs(2);
/// After a cut that was void.
const SOON: Duration = Duration::from_millis(100);
/// A look at a large cluster is followed by a rest of so many times its length.
const REST: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(30);
const LATE_CUT: Duration = Duration::from_secs(15);
const NO_CUT: &str = "transactions, groups' commits and deletions wait here, since no cut is done";

impl Session {
    /// No failure ends it. The warnings that are `told` are not given again.
    pub async fn follow(&self, told: &BTreeSet<String>, report: &impl Fn(News)) -> Infallible {
        let (last_cut, has_cut) = (std::cell::Cell::new(Instant::now()), Notify::new());
        let cutting = async {
            let (mut cutting, mut pace) =
                (Cutting::default(), Pace { longest_rest: LONGEST_BETWEEN_CUTS, ..Pace::new(BETWEEN_CUTS) });
            let (mut warnings, mut deleted) = (Warnings::default(), Instant::now());
            loop {
                match self.take_cut(&mut cutting).await {
                    Ok(true) => {
                        last_cut.set(Instant::now());
                        self.failed_cut.take();
                        has_cut.notify_one();
                        let failure = self.delete(&mut cutting).await.err();
                        deleted = if failure.is_none() { Instant::now() } else { deleted };
                        let lasting = failure.filter(|_| deleted.elapsed() > LASTING);
                        warnings.replace(lasting.map(|error| format!("{error:#}")), report);
                    }
                    Ok(false) => {
                        self.note_failed_cut(None);
                        sleep(SOON).await;
                        continue;
                    }
                    Err(error) => self.note_failed_cut(Some(error)),
                }
                pace.rest().await;
            }
        };
        let planning = async {
            let (mut warnings, mut pace) = (Warnings(told.clone()), Pace::new(BETWEEN_PLANS));
            let mut failure = None;
            loop {
                let plan = self.last_plan();
                let found = plan.preview.obstacles.iter().chain(&plan.preview.differences).cloned();
                warnings.replace(found.chain(failure), report);
                pace.rest().await;
                failure = self.plan_if_due().await.err().map(|error| format!("{error:#}"));
            }
        };
        let naming_groups = async {
            let (mut warnings, mut pace) = (Warnings(told.clone()), Pace::new(BETWEEN_PLANS));
            loop {
                pace.rest().await;
                // The cuts tell of a source that lists no groups.
                if let Ok(groups) = self.source.uncopied_groups().await {
                    warnings.replace(groups, report);
                }
            }
        };
        // After a cut the copies have passed their gaps, and have the tombstones that were made up for those.
        let auditing = async {
            let (mut warnings, mut pace) = (Warnings::default(), Pace::new(BETWEEN_PLANS));
            loop {
                has_cut.notified().await;
                warnings
                    .replace(self.audit().await.unwrap_or_else(|error| vec![format!("{error:#}")]), report);
                pace.rest().await;
            }
        };
        let reporting = async {
            let (mut warned, mut is_explained) = (None, true);
            loop {
                sleep(BETWEEN_REPORTS).await;
                report(News::Progress(self.progress()));
                // The obstacle may change from one look to the next.
                let since = warned.unwrap_or(last_cut.get()).max(last_cut.get());
                let is_warned = Some(since) == warned;
                let is_due = since.elapsed() > if is_warned { 20 * LATE_CUT } else { LATE_CUT };
                if is_due || is_warned && !is_explained && self.obstacle() != UNANSWERED {
                    let obstacle = self.obstacle();
                    report(News::Warning(format!("{NO_CUT}: {obstacle}")));
                    (warned, is_explained) = (Some(Instant::now()), obstacle != UNANSWERED);
                }
            }
        };
        tokio::select! {
            never = cutting => never,
            never = planning => never,
            never = naming_groups => never,
            never = auditing => never,
            never = reporting => never,
        }
    }

    /// Does the work, and reports the progress meanwhile and at its end.
    pub async fn reporting<T>(&self, report: &impl Fn(News), work: impl Future<Output = T>) -> T {
        let reporting = async {
            loop {
                sleep(BETWEEN_REPORTS).await;
                report(News::Progress(self.progress()));
            }
        };
        let outcome = tokio::select! { outcome = work => outcome, never = reporting => never };
        report(News::Progress(self.progress()));
        outcome
    }
}

/// Keeps the looks at a large cluster from being a load on it. One that was slow only for a failure does not count.
struct Pace {
    least_rest: Duration,
    longest_rest: Duration,
    began: Instant,
    /// How long the last looks took.
    took: [Duration; 8],
}

impl Pace {
    fn new(least_rest: Duration) -> Self {
        Self { least_rest, longest_rest: LONGEST_REST, began: Instant::now(), took: Default::default() }
    }

    async fn rest(&mut self) {
        self.took.rotate_left(1);
        self.took[0] = self.began.elapsed();
        let quickest = self.took.into_iter().min().unwrap_or_default();
        sleep((REST * quickest).clamp(self.least_rest, self.longest_rest)).await;
        self.began = Instant::now();
    }
}
