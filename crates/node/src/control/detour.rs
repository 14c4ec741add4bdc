//! A way round a cut between one broker and the controller.
//!
//! The other voters still hear such a broker, so it is not fenced. If its requests went only the direct way,
//! it could neither drop a follower nor resign, and its partitions would refuse writes until the cut healed.
//! A broker that hears of no controller at all takes the same way.

use std::time::Duration;

use shoal_base::Moment;

/// Less than the time after which any request is repeated, so that the first repeat takes the detour.
const PATIENCE: Duration = Duration::from_millis(150);

#[derive(Default)]
pub struct Detour {
    unheard_since: Option<Moment>,
}

impl Detour {
    /// Notes that a request goes to the controller, and says whether to send it through the voters too.
    pub fn is_needed(&mut self, now: Moment) -> bool {
        now - *self.unheard_since.get_or_insert(now) > PATIENCE
    }

    /// The controller got a request the direct way.
    pub fn handle_heard(&mut self) {
        self.unheard_since = None;
    }
}
