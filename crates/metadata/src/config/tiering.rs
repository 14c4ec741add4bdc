//! A topic's configs for tiered storage, and what its local copies keep by them.

use std::time::Duration;

use shoal_base::Retention;

use super::{Parsed, Settings, TopicConfig, limit};

/// Segments go whole, so a local limit is kept to within this fraction.
const SEGMENTS_IN_A_LIMIT: u32 = 4;
const SMALLEST_SEGMENT: u64 = 1 << 20;
const SHORTEST_SEGMENT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TieringConfig {
    pub is_enabled: bool,
    /// Nothing more is uploaded, and so no further local copy goes before the topic's own retention.
    pub is_paused: bool,
    pub(super) deletes_on_disable: bool,
    /// `None` leaves it to the topic's own limit.
    pub(super) local_ms: Option<u64>,
    pub(super) local_bytes: Option<u64>,
}

impl TieringConfig {
    pub(crate) fn trims_by_age(self) -> bool {
        self.is_enabled && !self.is_paused && self.local_ms.is_some()
    }
}

/// Kafka writes "the same as the topic's own" as -2. No local copy outlasts that, so "no limit" comes to the same.
pub(super) fn local_limit(value: &str) -> Parsed<Option<u64>> {
    match value {
        "-2" => Ok(None),
        _ => limit(value).map_err(|expected| expected + ", or -2 for the topic's own limit"),
    }
}

impl TopicConfig {
    /// What the replicas keep on their own disks. `most_bytes` is a further limit on that.
    pub fn local_part_of(&self, total: Retention, most_bytes: Option<u64>) -> Retention {
        let TieringConfig { is_enabled, local_ms, local_bytes, .. } = self.tiering;
        if !is_enabled {
            return total;
        }
        let local_bytes = local_bytes.into_iter().chain(most_bytes).min();
        let local_age = local_ms.map(Duration::from_millis);
        let segment_age = local_age.map(|age| (age / SEGMENTS_IN_A_LIMIT).max(SHORTEST_SEGMENT));
        let segment_bytes = local_bytes.map(|it| (it / u64::from(SEGMENTS_IN_A_LIMIT)).max(SMALLEST_SEGMENT));
        Retention {
            delete: true,
            max_age: total.max_age.filter(|_| total.delete).into_iter().chain(local_age).min(),
            max_bytes: total.max_bytes.filter(|_| total.delete).into_iter().chain(local_bytes).min(),
            segment_age: segment_age.map_or(total.segment_age, |it| it.min(total.segment_age)),
            segment_bytes: segment_bytes.map_or(total.segment_bytes, |it| it.min(total.segment_bytes)),
            renewed_unix_ms: None,
            renewed_epoch: None,
            ..total
        }
    }

    /// Why its configs for tiering would not be honoured, along with its others.
    pub fn tiering_conflict(&self) -> Option<&'static str> {
        let TieringConfig { is_enabled, deletes_on_disable, local_ms, local_bytes, .. } = self.tiering;
        if !is_enabled {
            local_ms.or(local_bytes).map(|_| {
                "local.retention.ms and local.retention.bytes need remote.storage.enable=true; set that, or leave them out."
            })
        } else if self.retention.compact {
            Some(
                "A compacted topic stays local; set cleanup.policy=delete, or leave remote.storage.enable out.",
            )
        } else {
            deletes_on_disable.then_some(
                "remote.log.delete.on.disable must be false: objects go only by retention, or with their records or topic.",
            )
        }
    }
}

impl Settings {
    /// What a topic that is given this config has under these settings.
    pub fn config_of(&self, topic: &str, given: &TopicConfig) -> TopicConfig {
        self.defaults_of(topic).map_or_else(|| given.clone(), |defaults| given.over(defaults))
    }
}
