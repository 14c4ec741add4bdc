//! The internal topic of groups.

use shoal_base::PartitionId;
use shoal_metadata::{Admin, Image, Topic};

pub const TOPIC: &str = Topic::OF_GROUPS;

pub fn creation() -> Admin {
    shoal_coordinator::creation(TOPIC)
}

/// `None` until the topic exists.
pub fn home_of(image: &Image, group: &str) -> Option<PartitionId> {
    shoal_coordinator::home_of(image, TOPIC, group)
}
