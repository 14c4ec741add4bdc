//! Waits that grow, so that whatever keeps failing is tried ever more rarely.

use std::time::Duration;

/// A wait that doubles with each relapse, up to a limit.
#[derive(Clone, Copy)]
pub struct HoldDown {
    pub first: Duration,
    pub longest: Duration,
}

impl HoldDown {
    pub const fn of_millis(first: u64, longest: u64) -> Self {
        Self { first: Duration::from_millis(first), longest: Duration::from_millis(longest) }
    }

    pub fn after(self, relapses: u32) -> Duration {
        self.first.saturating_mul(2_u32.saturating_pow(relapses)).min(self.longest)
    }
}
