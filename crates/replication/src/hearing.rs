//! For how long controllers have listened to an election, as one of its replicas can prove it.
//!
//! A controller forgets its waits when it loses its office, and the time in which there is none must not count. So the
//! replica asks for an echo with each report, and counts the time until the next report only if that echo has come.

use std::time::Duration;

use shoal_base::Moment;
use shoal_metadata::LogReport;

use crate::context::Context;
use crate::patience::ASK_AGAIN;

#[derive(Default)]
pub struct Hearing {
    lasted: Duration,
    /// The round of the last report, and when that was made. It is `None` once there is nothing more to prove.
    last_report: Option<(u64, Moment)>,
}

impl Hearing {
    /// Returns whether the report may say that it has waited half.
    pub fn note_report(&mut self, cx: &mut Context) -> bool {
        if let Some((_, at)) = self.last_report.filter(|&(round, _)| round <= cx.echoed) {
            self.lasted += ASK_AGAIN.min(cx.now.at - at);
        }
        self.last_report = (self.lasted < LogReport::HALF_WAIT).then(|| (cx.next_round(), cx.now.at));
        self.last_report.is_none()
    }

    pub fn awaits_echo(&self, cx: &Context) -> bool {
        self.last_report.is_some_and(|(round, _)| cx.echoed < round)
    }
}
