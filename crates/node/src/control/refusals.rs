//! Puts on record that this broker refuses batches after evicting producers, so that any broker can tell an operator.

use std::time::Duration;

use shoal_base::{Moment, Now};
use shoal_metadata::Request;

use super::ControlPlane;

/// For how long a refusal is shown. This also bounds how often the record can change.
const SHOWN_FOR: Duration = Duration::from_secs(300);
/// A report can be lost with its controller, and is then made again.
const BETWEEN_REPORTS: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Refusals {
    count: u64,
    shown_until: Moment,
    next_report: Moment,
}

impl ControlPlane {
    pub(super) fn report_refusals(&mut self, now: Now) {
        if self.refusals.count != self.vitals.load.refused_after_eviction {
            self.refusals.count = self.vitals.load.refused_after_eviction;
            self.refusals.shown_until = now.at + SHOWN_FOR;
        }
        let is_refusing = now.at < self.refusals.shown_until;
        let is_news = self.image().broker(self.me.id).is_some_and(|me| me.refuses_evicted != is_refusing);
        if self.serving && is_news && self.refusals.next_report <= now.at {
            self.refusals.next_report = now.at + BETWEEN_REPORTS;
            self.ask(now, Request::ReportRefusals { is_refusing });
        }
    }
}
