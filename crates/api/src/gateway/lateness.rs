//! Notices a write that was stuck between its gateway and its leader. Its client may have died meanwhile, and others may have written
//! since. The tunnel's close is then stuck behind it, so such a write begins only once the gateway has said that it is still wanted.

use std::time::Duration;

use shoal_base::Moment;

/// Beyond the quickest message of its tunnel.
const LATE: Duration = Duration::from_millis(100);

pub(super) struct Lateness {
    /// The least by which our clock was ahead of a message's, in microseconds.
    least_lead: i64,
    /// The last write that came late, and when. It and those before it wait.
    doubted: Option<(u64, Moment)>,
    /// The requests below this number are wanted.
    wanted_below: u64,
}

impl Lateness {
    pub fn new(now: Moment, opened_at: i64) -> Self {
        Self { least_lead: now.micros() - opened_at, doubted: None, wanted_below: 0 }
    }

    /// Returns whether the gateway is to be asked about this write.
    pub fn handle_write(&mut self, now: Moment, number: u64, sent_at: i64) -> bool {
        let lead = now.micros() - sent_at;
        self.least_lead = self.least_lead.min(lead);
        let is_late = lead - self.least_lead > LATE.as_micros() as i64;
        self.doubted = self.doubted.max(is_late.then_some((number, now)));
        is_late
    }

    pub fn handle_wanted(&mut self, now: Moment, number: u64, sent_at: i64) {
        self.wanted_below = self.wanted_below.max(number + 1);
        // A quick answer shows how far the clocks have drifted apart.
        if self.doubted.is_some_and(|(last, asked_at)| last == number && now - asked_at < LATE / 2) {
            self.least_lead = now.micros() - sent_at;
        }
    }

    pub fn holds(&self, number: u64) -> bool {
        self.wanted_below <= number && self.doubted.is_some_and(|(last, _)| number <= last)
    }
}
