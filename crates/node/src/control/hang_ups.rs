//! When to hang up on the clients of a data thread that is stuck. Nobody can refuse their requests, and they would
//! otherwise wait out their own time-outs, long after others have taken over.

use std::time::Duration;

use shoal_base::Moment;
use shoal_base::failover::HANG_UP_AFTER;

/// For those who have come since.
const AGAIN: Duration = Duration::from_secs(1);
/// A control thread that was itself stopped for this long cannot tell whether the data thread was slower.
const OWN_STALL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct HangUps {
    polled_at: Moment,
    not_before: Moment,
}

impl HangUps {
    /// Unless the broker is fenced, its clients have nowhere better to go. It must be polled often while the thread is silent.
    pub fn is_due(&mut self, now: Moment, silent_for: Duration, is_fenced: bool) -> bool {
        if now - std::mem::replace(&mut self.polled_at, now) >= OWN_STALL {
            self.not_before = now + AGAIN;
        }
        let is_due = is_fenced && silent_for >= HANG_UP_AFTER && now >= self.not_before;
        if is_due {
            self.not_before = now + AGAIN;
        }
        is_due
    }
}
