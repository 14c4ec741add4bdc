//! Puts on record that this broker refuses writes after evicting producers, for being overdue, or as a coordinator
//! that cannot read its log, so that any broker can tell an operator.

use std::time::Duration;

use shoal_base::{Moment, Now};
use shoal_metadata::{Refusals, Request};

use super::ControlPlane;

/// For how long a refusal after an eviction is shown. This also bounds how often that can change the record.
const SHOWN_FOR: Duration = Duration::from_secs(300);
/// A report can be lost with its controller, and is then made again.
const BETWEEN_REPORTS: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct RefusalReports {
    count: u64,
    shown_until: Moment,
    last: Refusals,
    repeat_at: Moment,
}

impl ControlPlane {
    pub(super) fn report_refusals(&mut self, now: Now) {
        if self.refusals.count != self.vitals.load.refused_after_eviction {
            self.refusals.count = self.vitals.load.refused_after_eviction;
            self.refusals.shown_until = now.at + SHOWN_FOR;
        }
        let refusals = Refusals {
            evicted: now.at < self.refusals.shown_until,
            overdue: self.vitals.load.has_long_write_stall,
            groups: self.vitals.load.cannot_read_groups,
            transactions: self.vitals.load.cannot_read_transactions,
        };
        let is_news = self.image().broker(self.me.id).is_some_and(|me| me.refusals != refusals);
        if self.serving && is_news && (self.refusals.last != refusals || self.refusals.repeat_at <= now.at) {
            (self.refusals.last, self.refusals.repeat_at) = (refusals, now.at + BETWEEN_REPORTS);
            self.ask(now, Request::ReportRefusals(refusals));
        }
    }
}
