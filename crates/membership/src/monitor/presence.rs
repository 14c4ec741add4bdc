//! Whether a run is still there, when a process at another address claims its id.
//!
//! The claimant's own word is worth nothing, since a firewall may lie between the two. A verdict is not needed either:
//! when all brokers have moved, the old addresses are silent and no monitor hears the others' reports.

use std::time::Duration;

use shoal_base::{BrokerId, Moment};

use super::FailureMonitor;
use crate::Presence;
use crate::message::{Grade, Report};
use crate::timing::ms;

/// Longer than a claimant waits before it asks again, which has the run pinged again.
const LATELY: Duration = ms(500);
/// A monitor that hears no other voter counts no silence, so the search has a clock of its own.
const SEARCH: Duration = ms(5000);

/// Since when a run has been looked for without a break or an answer, and when it last was.
#[derive(Clone, Copy)]
pub struct Search {
    began: Moment,
    last: Moment,
}

impl FailureMonitor {
    pub fn look_for(&mut self, now: Moment, id: BrokerId) -> Presence {
        self.handle_hint(now, id);
        let round_trip = self.round_trip(id);
        let Some(watch) = self.watches.get_mut(&id) else { return Presence::Gone };
        let search = watch.search.take().filter(|search| now - search.last < 2 * LATELY);
        let is_well = |(.., report): (_, _, &Report)| report.grade(watch.ordinal) == Some(Grade::Well);
        if watch.has_run_answered(now, LATELY + self.network.longest)
            || self.testimony.fresh(now).any(is_well)
        {
            return Presence::Heard;
        }
        let began = search.map_or(now, |search| search.began);
        watch.search = Some(Search { began, last: now });
        let is_lost =
            matches!(watch.grade(now, round_trip), Some(Grade::Gone | Grade::Replaced | Grade::Silent));
        if is_lost || !watch.is_live() || now - began >= SEARCH { Presence::Gone } else { Presence::Unknown }
    }
}
