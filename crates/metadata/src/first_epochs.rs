//! Leader epochs never fall, for a client that knows a partition by its topic's name.
//!
//! Clients ignore metadata with a lower epoch than they have seen, and then read nothing more, without an error. A name
//! outlives its topic, and a client may outlive the decisions that a restored cluster has forgotten. So new partitions begin
//! above all that were deleted, and epochs [catch up with the date](LeaderEpoch::at_date) wherever decisions may be lost.

use imbl::OrdMap;
use shoal_base::{LeaderEpoch, PartitionId, TopicId};

use crate::Record;

/// A partition that has used up its epochs leaves new ones half a million.
const HIGHEST: LeaderEpoch = LeaderEpoch(i32::MAX - (1 << 19));

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FirstEpochs {
    pub(crate) unused: LeaderEpoch,
    /// Of the topics that did not begin at zero.
    pub(crate) of_topics: OrdMap<TopicId, LeaderEpoch>,
    /// See [`Record::CommitsCountFrom`].
    pub(crate) of_commits: OrdMap<TopicId, OrdMap<u32, LeaderEpoch>>,
}

impl FirstEpochs {
    pub fn of_new_partitions(&self) -> LeaderEpoch {
        self.unused
    }

    /// No partition of the topic had a leader before this epoch. One that was added later may have begun higher.
    pub fn of(&self, topic: TopicId) -> LeaderEpoch {
        self.of_topics.get(&topic).copied().unwrap_or_default()
    }

    /// What a coordinator has stored under this id in an earlier epoch is of a partition that the metadata has forgotten.
    pub fn of_commits(&self, id: PartitionId) -> LeaderEpoch {
        let growth = self.of_commits.get(&id.topic).and_then(|growths| growths.get_prev(&id.index));
        growth.map(|(_, &epoch)| epoch).unwrap_or_default()
    }

    /// What makes new partitions begin above this epoch, unless they do already.
    pub fn passing(&self, used: LeaderEpoch) -> Option<Record> {
        let unused = used.next().min(HIGHEST);
        (unused > self.unused).then_some(Record::EpochsUsedBefore(unused))
    }

    pub(crate) fn records(&self) -> impl Iterator<Item = Record> {
        let of_topics = self.of_topics.iter().map(|(&topic, &epoch)| Record::TopicBegan(topic, epoch));
        let of_commits = self.of_commits.iter().flat_map(|(&topic, growths)| {
            growths
                .iter()
                .map(move |(&index, &epoch)| Record::CommitsCountFrom(PartitionId { topic, index }, epoch))
        });
        of_topics.chain(of_commits).chain([Record::EpochsUsedBefore(self.unused)])
    }
}
