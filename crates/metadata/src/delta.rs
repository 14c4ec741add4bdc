//! Where two images differ, so that a broker's work follows the change and not the cluster's size.

use shoal_base::{BrokerId, PartitionId, TopicId};

/// The lists may name something twice, or something that has since gone.
#[derive(Clone, Debug, Default)]
pub struct Delta {
    /// The image was replaced by a snapshot: anything may differ.
    pub everything: bool,
    pub acls: bool,
    pub brokers: Vec<BrokerId>,
    /// Created, configured, grown or deleted.
    pub topics: Vec<TopicId>,
    /// Those that the `holder` has a copy of, or had.
    pub partitions: Vec<PartitionId>,
    /// Topics with any partition that changed, whoever holds it.
    pub stirred_topics: Vec<TopicId>,
    /// `None` for any broker. A rack's loss changes every partition, and one broker holds few of them.
    pub holder: Option<BrokerId>,
}

impl Delta {
    pub fn everything() -> Self {
        Self { everything: true, ..Self::default() }
    }

    pub fn for_holder(holder: BrokerId) -> Self {
        Self { holder: Some(holder), ..Self::default() }
    }

    pub(crate) fn note_change(&mut self, id: PartitionId, is_or_was_held: bool) {
        if is_or_was_held || self.holder.is_none() {
            self.partitions.push(id);
        }
        if self.stirred_topics.last() != Some(&id.topic) {
            self.stirred_topics.push(id.topic);
        }
    }

    pub fn extend(&mut self, later: Self) {
        self.everything |= later.everything;
        self.acls |= later.acls;
        self.brokers.extend(later.brokers);
        self.topics.extend(later.topics);
        self.partitions.extend(later.partitions);
        self.stirred_topics.extend(later.stirred_topics);
    }
}
