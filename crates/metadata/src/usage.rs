//! What a broker tells the controller about its disk, and about the partitions that it leads. Reports never enter the
//! metadata log.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{PartitionId, Threshold, threshold};

use crate::Image;

/// Reports come less often in a larger cluster, so that the controller reads at most 40,000 partitions a second.
const PERIOD_PER_PARTITION: Duration = Duration::from_micros(25);

/// One partition's traffic since the last report, as rates a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Batches from producers.
    pub writes: u32,
    pub written_bytes: u64,
    /// Reads for consumers that found records.
    pub reads: u32,
    pub read_bytes: u64,
    /// The size of the log. This is not a rate.
    pub stored_bytes: u64,
}

/// The disk that holds a broker's logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUsage {
    /// The sizes of all its logs.
    pub stored_bytes: u64,
    /// What it can take before it counts as full.
    pub free_bytes: u64,
}

impl DiskUsage {
    /// The room for logs. What other files take is no part of it.
    pub fn capacity(self) -> u64 {
        self.stored_bytes.saturating_add(self.free_bytes)
    }

    /// Whether the two differ by no more than a hundredth of the capacity.
    pub fn is_near(self, other: Self) -> bool {
        let (stored, free) =
            (self.stored_bytes.abs_diff(other.stored_bytes), self.free_bytes.abs_diff(other.free_bytes));
        stored.max(free) <= self.capacity() / 100
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageReport {
    /// The partitions that the sender has led since its last report.
    pub partitions: Vec<(PartitionId, Usage)>,
    pub disk: DiskUsage,
    /// Some of the sender's work is late. It may carry little only because it is slow.
    pub stalled: bool,
}

impl UsageReport {
    pub const SHORTEST_PERIOD: Threshold<Duration> = threshold!(
        "metadata: time between usage reports",
        Duration::from_secs(2),
        Duration::from_millis(100)
    );
    /// A broker without traffic or other news reports only once in this many periods, and to each new controller.
    pub const IDLE_PERIODS: u32 = 15;

    /// The time between the reports of a broker that has traffic.
    pub fn period(image: &Image) -> Duration {
        Self::SHORTEST_PERIOD.get() + PERIOD_PER_PARTITION * image.partition_count() as u32
    }

    pub fn has_traffic(&self) -> bool {
        self.partitions.iter().any(|(_, usage)| usage.written_bytes > 0 || usage.read_bytes > 0)
    }
}
