//! A topic and its partitions.

use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};
use shoal_base::{Offset, PartitionId, TopicId};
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
    /// By partition index: records before this offset were deleted on request.
    #[serde(deserialize_with = "crate::careful::map")]
    pub floors: OrdMap<u32, Offset>,
    /// The partitions that a person placed. They move only off a broker that is lost or draining.
    pub pinned: OrdSet<u32>,
    /// By partition index, for those that have ever been recovered or moved.
    #[serde(deserialize_with = "crate::careful::map")]
    pub lineages: OrdMap<u32, Lineage>,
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

    pub fn partitions(&self) -> impl Iterator<Item = (PartitionId, &Partition)> {
        (0..).map(|index| PartitionId { topic: self.id, index }).zip(&self.partitions)
    }
}
