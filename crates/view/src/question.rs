//! What Kafka's protocol has no request for.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "ask", rename_all = "snake_case")]
pub enum Question {
    /// Gives a [`Status`](crate::Status). Even a broker that is cut off, or has not registered, answers.
    Status,
    /// Gives the [`Happening`](crate::Happening)s whose number is higher.
    Events {
        after: u64,
    },
    /// Gives this broker's [`Second`](crate::Second)s from that Unix time on.
    Traffic {
        since: i64,
    },
    /// Gives a [`Leaderless`](crate::Leaderless) for each such partition.
    Leaderless,
    Drain {
        broker: i32,
        cancel: bool,
    },
    /// Lead with what is left, though acknowledged writes may be missing.
    ForceLeaders {
        topic: String,
        partitions: Vec<u32>,
    },
    /// Ends the alarms up to [`Losses::raised`](crate::Losses::raised).
    AcknowledgeLosses {
        through: u64,
    },
}

impl Question {
    /// Whether it may change the cluster.
    pub fn changes(&self) -> bool {
        matches!(self, Self::Drain { .. } | Self::ForceLeaders { .. } | Self::AcknowledgeLosses { .. })
    }
}
