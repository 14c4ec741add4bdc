//! Who the controller is, and whether there still is one.
//!
//! While a majority answers it, the controller counts a heartbeat each second. Only a higher count renews a
//! broker's belief in it, so brokers that are cut off together cannot keep each other's belief alive.

use std::mem;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Sender};

use crate::message::ControllerHeartbeat;

const EVERY: Duration = Duration::from_millis(1000);
/// After this a broker starts asking around.
const OVERDUE: Duration = Duration::from_millis(1500);
/// Outlasts a stall of two seconds that begins just before a heartbeat.
const LASTS: Duration = Duration::from_millis(3500);

#[derive(Default)]
pub struct ControllerHeartbeats {
    newest: Option<ControllerHeartbeat>,
    overdue_at: Moment,
    expires_at: Moment,
    next_own: Moment,
    unrelayed: bool,
}

impl ControllerHeartbeats {
    pub fn hear(&mut self, now: Moment, heartbeat: ControllerHeartbeat, good_for: Duration) {
        if self.newest.is_none_or(|known| (heartbeat.term, heartbeat.count) > (known.term, known.count)) {
            let good_for = good_for.min(LASTS);
            self.newest = Some(heartbeat);
            self.expires_at = now + good_for;
            self.overdue_at = now + good_for.saturating_sub(LASTS - OVERDUE);
            self.unrelayed = true;
        }
    }

    /// At the controller. Its election is proof enough for a term's first heartbeat.
    pub fn beat(&mut self, now: Moment, controller: Sender, term: u64, confirmed: bool) {
        let count = match self.newest.filter(|last| last.term == term) {
            None => 0,
            Some(last) if confirmed && now >= self.next_own => last.count.saturating_add(1),
            Some(_) => return,
        };
        self.next_own = now + EVERY;
        self.hear(now, ControllerHeartbeat { controller, term, count }, LASTS);
    }

    pub fn handle_lost(&mut self, now: Moment, id: BrokerId) {
        if self.newest.is_some_and(|heartbeat| heartbeat.controller.id == id) {
            self.overdue_at = self.overdue_at.min(now);
        }
    }

    /// Only a newer heartbeat is believed again.
    pub fn expire(&mut self, now: Moment) {
        self.expires_at = self.expires_at.min(now);
    }

    pub fn take_unrelayed(&mut self) -> bool {
        mem::take(&mut self.unrelayed)
    }

    /// The newest heartbeat, and how much longer it is good for.
    pub fn current(&self, now: Moment) -> Option<(ControllerHeartbeat, Duration)> {
        self.newest.filter(|_| now < self.expires_at).map(|heartbeat| (heartbeat, self.expires_at - now))
    }

    pub fn overdue_at(&self) -> Moment {
        self.overdue_at
    }
}
