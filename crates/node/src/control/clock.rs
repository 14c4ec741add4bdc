//! Passes on what comes of comparing this broker's wall clock with the voters'.

use std::time::Duration;

use shoal_base::{Moment, Now, Timekeeper};
use shoal_membership::Comparison;
use shoal_metadata::Request;

use super::{ControlOutput, ControlPlane};
use crate::ToData;

/// A clock that keeps jumping must not fill the metadata log.
const BETWEEN_REPORTS: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Clock {
    timekeeper: Timekeeper,
    ahead_ms: Option<i64>,
    next_report: Moment,
}

impl Clock {
    /// How far our wall clock is ahead of the agreed date. `None` while there is no such date.
    pub fn ahead_ms(&self) -> Option<i64> {
        self.ahead_ms
    }

    /// For the controller, so that its events bear the right time even if its own clock is wrong.
    pub fn correct(&self, now: Now) -> Now {
        Now { unix_ms: self.timekeeper.timestamp(now), ..now }
    }
}

impl ControlPlane {
    pub(super) fn compare_clocks(&mut self, now: Now) {
        let Comparison { date, state } = self.membership.compare_clocks(now);
        self.clock.ahead_ms = date.agreed.then(|| now.unix_ms.saturating_sub(date.unix_ms));
        self.clock.timekeeper.set_date(date.clone());
        self.outputs.push(ControlOutput::Data(ToData::Date(date)));

        let is_news = self.image().broker(self.me.id).is_some_and(|me| me.clock != state);
        if self.serving && is_news && self.clock.next_report <= now.at {
            self.clock.next_report = now.at + BETWEEN_REPORTS;
            self.ask(now, Request::ReportClock(state));
        }
    }
}
