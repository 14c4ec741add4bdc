//! The moment from which something of a group ages, in a form that another coordinator can read.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::ClusterTime;

/// It has aged as much as the agreed date shows, or as long as one coordinator has watched it. So a wrong clock
/// expires nothing, whether the coordinator that wrote this had it or the one that reads it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Since {
    /// `None` if no date was agreed at the time.
    unix_ms: Option<i64>,
    /// Our uptime when we first looked at it.
    #[serde(skip)]
    watched_from_ms: Option<u64>,
}

impl Since {
    pub fn new(time: ClusterTime) -> Self {
        Self { unix_ms: time.agreed.then_some(time.unix_ms), watched_from_ms: Some(time.uptime_ms) }
    }

    pub fn has_lasted(&mut self, period: Duration, time: ClusterTime) -> bool {
        let then = ClusterTime {
            uptime_ms: *self.watched_from_ms.get_or_insert(time.uptime_ms),
            unix_ms: self.unix_ms.unwrap_or_default(),
            agreed: self.unix_ms.is_some(),
        };
        time.since(then) >= period
    }
}
