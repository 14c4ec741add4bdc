//! Identities, each a type of its own so that one cannot stand in for another.

use std::fmt;
use std::net::SocketAddr;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// Chosen by the operator, and never negative.
    BrokerId(i32)
}
id! {
    /// Drawn at random when a cluster is founded.
    ClusterId(uuid::Uuid)
}
id! {
    /// One run of a broker's process. Drawn at random, because a counter would roll back with its disk.
    Incarnation(u64)
}
id! {
    /// Counts the topics ever created, so a deleted topic's id never returns.
    TopicId(u32)
}
id! {
    /// Grows whenever a partition's leader changes, also to or from none.
    LeaderEpoch(i32)
}

impl LeaderEpoch {
    /// Nobody leads in it, since nobody could succeed that leader.
    pub const LAST: Self = Self(i32::MAX);

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// One epoch for every four seconds since 2026, which is more than partitions use. It is the only count that a restore
    /// does not put back. However wrong a clock is, it leaves half of all epochs.
    pub fn at_date(unix_ms: i64) -> Self {
        const YEAR_2026_MS: i64 = 1_767_225_600_000;
        Self((unix_ms.saturating_sub(YEAR_2026_MS) / 4000).clamp(0, 1 << 30) as i32)
    }

    /// So many epochs past both this one and the date's, so that of two leaps from one backup the later lands higher.
    pub fn leap(self, epochs: u32, unix_ms: i64) -> Self {
        Self(self.max(Self::at_date(unix_ms)).0.saturating_add_unsigned(epochs))
    }
}

/// Drawn at random when a broker first uses a folder for its logs, and kept in that folder. A broker that
/// registers with another one has lost its disk, or has started without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskId(pub NonZeroU32);

/// A record's position in its partition. The end of a log is the offset after its last record.
pub type Offset = i64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartitionId {
    pub topic: TopicId,
    pub index: u32,
}

impl fmt::Display for PartitionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.topic, self.index)
    }
}

/// The process that a peer's message came from, and where it takes answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Sender {
    pub id: BrokerId,
    pub incarnation: Incarnation,
    pub address: SocketAddr,
}
