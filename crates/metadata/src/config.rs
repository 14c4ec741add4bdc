//! Settings of a topic and of the cluster.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_base::Retention;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicConfig {
    /// What the user set, under Kafka's names. The other fields follow from it.
    pub given: BTreeMap<String, String>,
    pub retention: Retention,
    pub max_batch_bytes: usize,
    pub log_append_time: bool,
    /// Can raise a partition's `least_in_sync`, never lower it.
    pub min_in_sync: usize,
}

impl Default for TopicConfig {
    fn default() -> Self {
        Self {
            given: BTreeMap::new(),
            retention: Retention::default(),
            max_batch_bytes: 1_048_588,
            log_append_time: false,
            min_in_sync: 1,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// What the operator set. The other fields follow from it.
    pub given: BTreeMap<String, String>,
    /// Refuse every write while no controller is reachable, also where all replicas still agree.
    pub writes_need_controller: bool,
    /// Fence a rack that falls silent sooner than a single machine.
    pub rack_shortcut: bool,
    /// What a broker may send each second to replicas that are being rebuilt or moved.
    pub rebuild_bytes_per_second: u64,
    pub auto_create_topics: bool,
    pub default_partitions: u32,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            given: BTreeMap::new(),
            writes_need_controller: false,
            rack_shortcut: true,
            rebuild_bytes_per_second: 64 << 20,
            auto_create_topics: false,
            default_partitions: 1,
        }
    }
}
