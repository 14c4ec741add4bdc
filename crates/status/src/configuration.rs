//! All that a file can declare of a cluster, as one image has it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_metadata::{Acl, QuotaEntity, Rates, Topic};

/// A user may lack the right to see a part that it does not ask for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parts {
    pub settings: bool,
    pub topics: bool,
    pub acls: bool,
    pub quotas: bool,
}

impl Parts {
    pub const ALL: Self = Self { settings: true, topics: true, acls: true, quotas: true };
}

/// It has only the parts that were asked for.
#[derive(Serialize, Deserialize)]
pub struct Configuration {
    /// Of the image, if the controller can fence a [plan](shoal_metadata::Plan) by it.
    pub index: Option<u64>,
    pub settings: Option<BTreeMap<String, String>>,
    pub topics: Option<BTreeMap<String, ConfiguredTopic>>,
    /// A cluster that does not know its clients has none either.
    pub acls: Option<Vec<Acl>>,
    pub quotas: Option<Vec<(QuotaEntity, Rates)>>,
}

#[derive(Serialize, Deserialize)]
pub struct ConfiguredTopic {
    pub partitions: u32,
    /// Of the partition that has fewest replicas once its move has ended.
    pub replication_factor: u16,
    /// Only its own.
    pub configs: BTreeMap<String, String>,
}

impl ConfiguredTopic {
    pub fn of(topic: &Topic) -> Self {
        let factors = topic.partitions().map(|(_, it)| it.destination().count());
        Self {
            partitions: topic.partitions.len() as u32,
            replication_factor: factors.min().unwrap_or(0) as u16,
            configs: topic.config.given.clone(),
        }
    }
}
