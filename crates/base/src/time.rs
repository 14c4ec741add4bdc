//! Time as an argument: nothing that decides reads a clock.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A reading of one process's monotonic clock. It means nothing to another process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Moment {
    micros: u64,
}

impl Moment {
    pub const START: Self = Self { micros: 0 };

    /// Since [`Self::START`], for sums that may lead to before that.
    pub fn micros(self) -> i64 {
        self.micros.try_into().unwrap_or(i64::MAX)
    }
}

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, later: Duration) -> Self {
        let later = u64::try_from(later.as_micros()).unwrap_or(u64::MAX);
        Self { micros: self.micros.saturating_add(later) }
    }
}

impl Sub for Moment {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.micros.saturating_sub(earlier.micros))
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub at: Moment,
    /// This machine's wall clock. It may be wrong and may jump, so nothing is deleted or refused by it alone:
    /// see [`ClusterTime`](crate::ClusterTime).
    pub unix_ms: i64,
}

impl Now {
    /// The time that has passed by both clocks, which a jump of one of them cannot lengthen.
    pub fn ms_since(self, earlier: Self) -> i64 {
        self.unix_ms.saturating_sub(earlier.unix_ms).clamp(0, (self.at - earlier.at).as_millis() as i64)
    }
}

/// The first of several optional deadlines.
pub fn earliest(deadlines: impl IntoIterator<Item = Option<Moment>>) -> Option<Moment> {
    deadlines.into_iter().flatten().min()
}
