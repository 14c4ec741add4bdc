//! The clock by which the groups of one partition age. It runs only while a coordinator does, so no wall clock expires anything.
//!
//! While anything is ageing, the coordinator saves the clock at each sweep, and the next goes on from there. What ran since
//! is lost, which only makes things stay longer.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::ClusterTime;

/// The moment from which something of a group ages, in a form that another coordinator can read.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Since {
    /// Formats up to 8 have this and the next. Both count from the clock's beginning.
    NoDate,
    Date {
        unix_ms: i64,
    },
    Reading {
        ms: i64,
    },
}

impl Since {
    pub fn ms(self) -> i64 {
        match self {
            Self::NoDate | Self::Date { .. } => 0,
            Self::Reading { ms } => ms,
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Clock {
    ahead_of_uptime_ms: i64,
}

impl Clock {
    pub fn going_on_from(reading_ms: i64, time: ClusterTime) -> Self {
        Self { ahead_of_uptime_ms: reading_ms.saturating_sub(time.uptime_ms) }
    }

    pub fn at(self, time: ClusterTime) -> Since {
        Since::Reading { ms: time.uptime_ms.saturating_add(self.ahead_of_uptime_ms) }
    }

    pub fn has_lasted(self, since: Since, period: Duration, time: ClusterTime) -> bool {
        i128::from(self.at(time).ms().saturating_sub(since.ms())) >= period.as_millis().cast_signed()
    }
}
