//! Where two images differ, so that a broker's work follows the change and not the cluster's size.

use shoal_base::{BrokerId, PartitionId, TopicId};

/// The lists may name something twice, or something that has since gone.
#[derive(Clone, Debug, Default)]
pub struct Delta {
    /// The image was replaced by a snapshot: anything may differ.
    pub everything: bool,
    pub brokers: Vec<BrokerId>,
    /// Created, configured, grown or deleted.
    pub topics: Vec<TopicId>,
    pub partitions: Vec<PartitionId>,
}

impl Delta {
    pub fn everything() -> Self {
        Self { everything: true, ..Self::default() }
    }

    pub fn extend(&mut self, later: Self) {
        self.everything |= later.everything;
        self.brokers.extend(later.brokers);
        self.topics.extend(later.topics);
        self.partitions.extend(later.partitions);
    }
}
