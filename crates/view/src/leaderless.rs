//! A partition without a leader, and the price of giving it one by force.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, PartitionId};
use shoal_metadata::{Image, Partition, words};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Leaderless {
    pub topic: String,
    pub partition: u32,
    pub waiting_for: String,
    /// What forcing a leader may lose. `None` if no copy is up to be forced.
    pub at_risk: Option<String>,
}

impl Leaderless {
    pub fn all(image: &Image) -> Vec<Self> {
        let of_topics = image.topics().flat_map(|topic| {
            topic.partitions().filter_map(|(id, partition)| {
                Some(Self {
                    waiting_for: image.waiting_for(id)?,
                    topic: topic.name.clone(),
                    partition: id.index,
                    at_risk: at_risk(image, id, partition),
                })
            })
        });
        of_topics.collect()
    }
}

fn at_risk(image: &Image, id: PartitionId, partition: &Partition) -> Option<String> {
    let is_live = |broker: &BrokerId| image.is_live(*broker);
    let (up, down): (BTreeSet<_>, BTreeSet<_>) = partition.in_sync().partition(is_live);
    let (blank, up): (Vec<_>, Vec<_>) = up.into_iter().partition(|&up| partition.blank().any(|it| it == up));
    let down = Vec::from_iter(down);
    let behind: Vec<_> = image.outsiders(id).filter(is_live).collect();
    if !up.is_empty() {
        let spare = if down.is_empty() {
            String::new()
        } else {
            format!(", even if it is still on {}", words::brokers(&down))
        };
        Some(format!("any acknowledged write that the disk of {} has forgotten{spare}", words::brokers(&up)))
    } else if !behind.is_empty() {
        Some(format!("every write acknowledged since {} fell out of sync", words::brokers(&behind)))
    } else if !blank.is_empty() {
        Some(format!("every acknowledged write, since only the new disk of {} is up", words::brokers(&blank)))
    } else {
        None
    }
}
