//! Watches for a client's kernel to acknowledge all that was sent to it. No event tells of that, so it is looked for.

use std::time::Duration;

use shoal_api::ConnectionId;
use shoal_base::Moment;

use super::{Driver, Scheduler, Socket};

/// The next look comes after an eighth of the wait so far, within these bounds.
const SOONEST_LOOK: Duration = Duration::from_millis(1);
const LATEST_LOOK: Duration = Duration::from_secs(1);

impl<S: Socket> Scheduler<S> {
    /// Tells the driver once the socket is acknowledged, unless the connection's request is answered first.
    pub fn probe(&mut self, now: Moment, id: ConnectionId, send: impl FnOnce(&mut S)) {
        let Some(&slot) = self.slots.get(&id) else { return };
        self.connections[slot].probed_at = Some(now);
        self.probes.insert((now, id));
        self.update(now, id, send);
    }

    pub(super) fn look_for_acknowledgements(&mut self, now: Moment, driver: &mut impl Driver<S>) {
        while let Some(&(_, id)) = self.probes.first().filter(|&&(at, _)| at <= now) {
            self.probes.pop_first();
            let Some(connection) = self.slots.get(&id).map(|&slot| &mut self.connections[slot]) else {
                continue;
            };
            let Some(since) = connection.probed_at.filter(|_| !connection.socket.has_hung_up()) else {
                continue;
            };
            if connection.socket.is_acknowledged() {
                connection.probed_at = None;
                driver.acknowledge(id);
            } else {
                self.probes.insert((now + ((now - since) / 8).clamp(SOONEST_LOOK, LATEST_LOOK), id));
            }
        }
    }
}
