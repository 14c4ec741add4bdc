//! A topic and its partitions.

use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};
use shoal_base::{LeaderEpoch, Offset, PartitionId, TopicId};
use uuid::Uuid;

use crate::{Lineage, Partition, TopicConfig};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topic {
    pub id: TopicId,
    /// The id that clients see.
    pub uuid: Uuid,
    pub name: String,
    pub config: TopicConfig,
    pub partitions: Vector<Partition>,
    /// By partition index, what was deleted on request. None of a partition's floors covers another, so there is
    /// more than one only after a loss of records, or if requests to two leaders crossed.
    #[serde(deserialize_with = "crate::careful::map")]
    pub floors: OrdMap<u32, Vec<Floor>>,
    /// The partitions that a person placed. They move only off a broker that is lost or draining.
    pub pinned: OrdSet<u32>,
    /// By partition index, for those that have ever been recovered or moved.
    #[serde(deserialize_with = "crate::careful::map")]
    pub lineages: OrdMap<u32, Lineage>,
}

/// The outcome of a DeleteRecords request.
///
/// It names an epoch because offsets are used again once a partition has lost records, as when a single copy
/// loses its disk. What is written there later belongs to a later epoch, and is not covered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// Records before this offset are deleted, if they are of `epoch` or an earlier one.
    pub offset: Offset,
    /// Of the leader that took the request.
    pub epoch: LeaderEpoch,
}

impl Floor {
    pub fn covers(self, other: Self) -> bool {
        self.offset >= other.offset && self.epoch >= other.epoch
    }
}

impl Topic {
    /// The one topic that the brokers create themselves, to keep consumer groups in.
    pub const OF_GROUPS: &str = "__consumer_offsets";
    /// Where the cluster has that many brokers.
    pub const DEFAULT_COPIES: usize = 3;
    pub const LONGEST_NAME: usize = 249;
    pub const MOST_PARTITIONS: u32 = 200_000;

    pub fn is_legal_name(name: &str) -> bool {
        let is_legal = |c: char| c.is_ascii_alphanumeric() || matches!(c, '.' | '_' | '-');
        !matches!(name, "" | "." | "..") && name.len() <= Self::LONGEST_NAME && name.chars().all(is_legal)
    }

    pub fn floors_of(&self, index: u32) -> &[Floor] {
        self.floors.get(&index).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn raise_floor(&mut self, index: u32, floor: Floor) {
        let floors = self.floors.entry(index).or_default();
        floors.retain(|&earlier| !floor.covers(earlier));
        floors.push(floor);
    }

    pub fn partitions(&self) -> impl Iterator<Item = (PartitionId, &Partition)> {
        (0..).map(|index| PartitionId { topic: self.id, index }).zip(&self.partitions)
    }
}
