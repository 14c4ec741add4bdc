//! A topic and its partitions.

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use shoal_base::{LeaderEpoch, Offset, PartitionId, TopicId};
use uuid::Uuid;

use crate::{ElectionHistory, Mirror, Partition, Partitions, TopicConfig};

const STAGE: &str = "~stage";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topic {
    pub id: TopicId,
    /// The id that clients see.
    pub uuid: Uuid,
    pub name: String,
    pub config: TopicConfig,
    pub partitions: Partitions,
    /// By partition index, what was deleted on request. None of a partition's floors covers another, so there is
    /// more than one only after a loss of records, or if requests to two leaders crossed.
    pub floors: OrdMap<u32, Vec<Floor>>,
    /// The partitions that a person placed. They move only off a broker that is lost or draining.
    pub pinned: OrdSet<u32>,
    /// By partition index, for those that have ever been recovered or moved.
    pub election_histories: OrdMap<u32, ElectionHistory>,
    /// Nobody chose its count of copies, and the cluster was too small for the default.
    pub(crate) began_narrow: bool,
    /// It stays after a promotion.
    pub mirror: Option<Box<Mirror>>,
    /// Its copy in another cluster has been promoted, so it takes no writes or commits.
    pub is_closed: bool,
}

shoal_base::stored_form! {
    struct Topic {
        id: TopicId,
        uuid: Uuid,
        name: String,
        config: TopicConfig,
        partitions: Partitions,
        #[serde(deserialize_with = "crate::careful::map")]
        floors: OrdMap<u32, Vec<Floor>>,
        pinned: OrdSet<u32>,
        #[serde(deserialize_with = "crate::careful::map")]
        election_histories: OrdMap<u32, ElectionHistory>,
    }
    without began_narrow, mirror, is_closed
}

/// The outcome of a DeleteRecords request, or of a deletion that an in-sync replica has missed.
///
/// It names an epoch because offsets are used again once a partition has lost records, as when a single copy
/// loses its disk. What is written there later belongs to a later epoch, and is not covered. Nor is what was lost
/// there earlier, which a forced election may bring back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// Records before this offset are deleted, if they are of `epoch`, or led up to it.
    pub offset: Offset,
    /// Of the last record that is deleted, or of a leader that had it.
    pub epoch: LeaderEpoch,
}

impl Floor {
    /// How far it deletes in a log that has this epoch, and none after it up to the floor's own.
    pub fn reach(self, epoch: LeaderEpoch, election_history: Option<&ElectionHistory>) -> Offset {
        let parted_from =
            election_history.and_then(|election_history| election_history.parted_from(epoch, self.epoch));
        parted_from.map_or(self.offset, |parted| parted.min(self.offset))
    }

    pub fn covers(self, other: Self, election_history: Option<&ElectionHistory>) -> bool {
        self.epoch >= other.epoch && self.reach(other.epoch, election_history) >= other.offset
    }
}

impl Topic {
    /// The one topic that the brokers create themselves, to keep consumer groups in.
    pub const OF_GROUPS: &str = "__consumer_offsets";
    /// Where the coordinators of transactions keep their state.
    pub const OF_TRANSACTIONS: &str = "__transaction_state";
    /// Where the cluster has that many brokers.
    pub const DEFAULT_COPIES: usize = 3;
    pub const MOST_COPIES: usize = 16;
    pub const LONGEST_NAME: usize = 249;
    pub const MOST_PARTITIONS: u32 = 200_000;

    /// Whether the brokers create it themselves, and only they write to it.
    pub fn is_internal(name: &str) -> bool {
        [Self::OF_GROUPS, Self::OF_TRANSACTIONS].contains(&name)
    }

    /// The hidden topic in which a copy's transactional records wait for a cut. No user can give a topic such a name.
    pub fn stage_name(copy: &str) -> String {
        format!("{copy}{STAGE}")
    }

    /// A stage has the rights and the term of its copy, which has this name.
    pub fn name_without_stage(name: &str) -> &str {
        name.strip_suffix(STAGE).unwrap_or(name)
    }

    pub fn is_stage(&self) -> bool {
        self.name.ends_with(STAGE)
    }

    pub fn is_legal_name(name: &str) -> bool {
        let is_legal = |c: char| c.is_ascii_alphanumeric() || matches!(c, '.' | '_' | '-');
        !matches!(name, "" | "." | "..") && name.len() <= Self::LONGEST_NAME && name.chars().all(is_legal)
    }

    /// Whether its partitions gain copies, up to the default, as the cluster grows.
    pub fn widens(&self) -> bool {
        self.began_narrow || Self::is_internal(&self.name)
    }

    /// Whether only a mirror may write to it.
    pub fn is_mirrored(&self) -> bool {
        self.mirror.as_ref().is_some_and(|mirror| !mirror.is_promoted)
    }

    pub fn floors_of(&self, index: u32) -> &[Floor] {
        self.floors.get(&index).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn raise_floor(&mut self, index: u32, floor: Floor) {
        let floors = self.floors.entry(index).or_default();
        floors.retain(|&earlier| !floor.covers(earlier, self.election_histories.get(&index)));
        floors.push(floor);
    }

    pub fn partitions(&self) -> impl Iterator<Item = (PartitionId, &Partition)> {
        (0..).map(|index| PartitionId { topic: self.id, index }).zip(self.partitions.iter())
    }
}
