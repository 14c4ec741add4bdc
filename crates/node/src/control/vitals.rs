//! Whether the data plane and its disk still work. A broker whose gossip is lively may be dead to its
//! clients, and only it can tell the witnesses so.

use std::time::Duration;

use shoal_base::Moment;
use shoal_storage::Health;
use shoal_view::Load;

const WHEN_WELL: Duration = Duration::from_millis(500);
const WHEN_STALLED: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Vitals {
    asked_at: Moment,
    unanswered: bool,
    disk_stalled_for: Duration,
    /// The data plane answers its first checkup once it has recovered its logs.
    pub has_started: bool,
    pub disk_full: bool,
    pub load: Load,
}

impl Vitals {
    pub fn handle_checkup(&mut self, health: &Health, load: Load) {
        (self.has_started, self.unanswered) = (true, false);
        self.disk_stalled_for = health.stalled_for;
        self.disk_full = health.full;
        self.load = load;
    }

    /// Whether the data plane is due for a checkup.
    pub fn poll(&mut self, now: Moment) -> bool {
        let due = !self.unanswered && (!self.has_started || now >= self.deadline(now));
        if due {
            (self.asked_at, self.unanswered) = (now, true);
        }
        due
    }

    /// Zero unless it is longer than ordinary work takes.
    pub fn stalled_for(&self, now: Moment) -> Duration {
        let loop_stalled_for = if self.unanswered { now - self.asked_at } else { Duration::ZERO };
        Some(loop_stalled_for.max(self.disk_stalled_for))
            .filter(|&stall| stall > WHEN_STALLED)
            .unwrap_or_default()
    }

    /// For how long a checkup has gone unanswered. Recovering the logs may take any time, and does not count.
    pub fn silent_for(&self, now: Moment) -> Duration {
        if self.has_started && self.unanswered { now - self.asked_at } else { Duration::ZERO }
    }

    pub fn deadline(&self, now: Moment) -> Moment {
        match (self.unanswered, self.disk_stalled_for > WHEN_STALLED) {
            (true, _) => now + WHEN_STALLED,
            (false, true) => self.asked_at + WHEN_STALLED,
            (false, false) => self.asked_at + WHEN_WELL,
        }
    }
}
