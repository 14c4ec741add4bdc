//! A way round a cut between one broker and the controller.
//!
//! The other voters still hear such a broker, so it is not fenced. If its requests went only the direct way,
//! it could neither drop a follower nor resign, and its partitions would refuse writes until the cut healed.
//! A broker that hears of no controller at all takes the same way.
//!
//! A controller that is merely behind looks the same, and must not get five copies of all that it is behind with.
//! So a request that no write waits for goes through only one voter, and its repeats through the others in turn.

use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::{Moment, RoundTrip};

/// Less than the time after which any request is repeated, so that the first repeat takes the detour.
const DIRECT_ROUTE_TIMEOUT: Duration = Duration::from_millis(150);

#[derive(Default)]
pub struct Detour {
    unheard_since: Option<Moment>,
    turns: usize,
}

impl Detour {
    /// Notes that a request goes to the controller, and says whether to send it through the voters too.
    pub fn is_needed(&mut self, now: Moment, round_trip: RoundTrip) -> bool {
        now - *self.unheard_since.get_or_insert(now) > DIRECT_ROUTE_TIMEOUT + round_trip.usual
    }

    /// The voter through which the next routine request goes.
    pub fn next_of(&mut self, voters: &[SocketAddr]) -> Option<SocketAddr> {
        self.turns += 1;
        voters.get(self.turns.checked_rem(voters.len())?).copied()
    }

    /// The controller got a request the direct way.
    pub fn handle_heard(&mut self) {
        self.unheard_since = None;
    }
}
