//! Keeps a trouble that repeats, or that a stranger can cause at will, from flooding the log.

use std::time::Duration;

use shoal_base::Moment;

use crate::clock;

const QUIET_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LogThrottle {
    quiet_until: Moment,
}

impl LogThrottle {
    pub fn is_due(&mut self) -> bool {
        let now = clock::moment();
        let due = now >= self.quiet_until;
        if due {
            self.quiet_until = now + QUIET_FOR;
        }
        due
    }
}
