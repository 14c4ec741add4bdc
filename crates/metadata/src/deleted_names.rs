//! The names of deleted topics, and who may still answer to them.
//!
//! Clients ask by name, and a broker that has missed a deletion takes the name for the old topic. So a name is given
//! out again only when no such broker can get a write or an answer confirmed:
//!
//! - A leader needs all of its in-sync set for both, so one member of each old partition's set must know.
//! - A coordinator turns names into ids, so each partition of the groups' topic needs a leader that knows, or else an
//!   in-sync replica that knows that it has no leader. Earlier leaders are then stopped, and later ones know too.
//!
//! That a broker is fenced proves nothing, since it may only be cut off, along with its followers.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, DiskId, TopicId};
use smallvec::SmallVec;

use crate::{Image, Partition, Topic, words};

const NAMES_KEPT: usize = 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedNames {
    #[serde(deserialize_with = "crate::careful::map")]
    held: OrdMap<String, Arc<NameHold>>,
    /// The last to be deleted, oldest first.
    recent: Arc<VecDeque<String>>,
}

/// Who has yet to confirm the deletion of a topic. It is never empty on record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameHold {
    pub topic: TopicId,
    /// Those of its partitions, as they were when it was deleted. One member of each will do.
    pub in_sync_sets: BTreeSet<SmallVec<[BrokerId; 3]>>,
    /// Partitions of [`Topic::OF_GROUPS`].
    pub coordinators: Vec<u32>,
}

/// A broker's word that its data thread acts on these deletions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletionReport {
    pub topics: Vec<(String, TopicId)>,
    /// The partitions of [`Topic::OF_GROUPS`] that it speaks for, by an image that has those deletions.
    pub coordinators: Vec<u32>,
}

impl DeletedNames {
    pub fn hold_on(&self, name: &str) -> Option<&NameHold> {
        self.held.get(name).map(Arc::as_ref)
    }

    pub fn holds(&self) -> impl Iterator<Item = (&str, &NameHold)> {
        self.held.iter().map(|(name, hold)| (name.as_str(), hold.as_ref()))
    }

    /// Whether a deleted topic may have had this name. Once names have been forgotten, any may have been used.
    pub fn may_have_been_used(&self, name: &str) -> bool {
        self.recent.len() >= NAMES_KEPT || self.recent.iter().any(|used| used == name)
    }

    pub fn latest_first(&self) -> impl Iterator<Item = &str> {
        self.recent.iter().rev().map(String::as_str)
    }

    pub(crate) fn remember(&mut self, name: &str) {
        let recent = Arc::make_mut(&mut self.recent);
        if recent.len() >= NAMES_KEPT {
            recent.pop_front();
        }
        recent.push_back(name.to_owned());
    }

    pub(crate) fn set_hold(&mut self, name: String, hold: Option<Box<NameHold>>) {
        match hold {
            Some(hold) => self.held.insert(name, hold.into()),
            None => self.held.remove(&name),
        };
    }
}

impl NameHold {
    pub fn of(image: &Image, topic: &Topic) -> Self {
        let in_sync_set = |partition: &Partition| {
            let mut members = SmallVec::from_iter(partition.in_sync());
            // One on another disk may be another machine, beside which the member still runs.
            if partition.blank().count() < members.len() {
                members.retain(|member| partition.blank().all(|blank| blank != *member));
            }
            members.sort_unstable();
            members
        };
        Self {
            topic: topic.id,
            in_sync_sets: topic.partitions.iter().map(in_sync_set).collect(),
            coordinators: group_partitions(image).map(|(index, _)| index).collect(),
        }
    }

    pub fn is_over(&self) -> bool {
        self.in_sync_sets.is_empty() && self.coordinators.is_empty()
    }

    /// The member's own disk, if another machine has had its id since the deletion.
    pub fn awaited_disk(&self, image: &Image, member: BrokerId) -> Option<DiskId> {
        image.awaited_disks.get(&self.topic)?.get(&member).copied()
    }

    /// Whether the run on record is not the member, though it has its id.
    pub fn is_replaced(&self, image: &Image, member: BrokerId) -> bool {
        let present = || image.broker(member)?.registration.disk_id();
        self.awaited_disk(image, member).is_some_and(|own| Some(own) != present())
    }

    /// Whether other machines have taken the ids of all members of some set.
    pub fn awaits_replaced(&self, image: &Image) -> bool {
        self.in_sync_sets.iter().any(|members| members.iter().all(|&it| self.is_replaced(image, it)))
    }

    /// Where the topic may live on, in words.
    pub fn whereabouts(&self, image: &Image) -> String {
        match &self.awaited(image)[..] {
            [] => "machines that were replaced".to_owned(),
            awaited => words::brokers(awaited),
        }
    }

    /// The brokers whose word would help.
    pub fn awaited(&self, image: &Image) -> Vec<BrokerId> {
        let coordinators = group_partitions(image).filter(|(index, _)| self.coordinators.contains(index));
        let speakers = coordinators.flat_map(|(_, partition)| speakers(partition));
        let members = self.in_sync_sets.iter().flatten().copied().filter(|&it| !self.is_replaced(image, it));
        Vec::from_iter(BTreeSet::from_iter(members.chain(speakers)))
    }
}

impl DeletionReport {
    /// The rest follow once these have taken effect.
    const MOST_TOPICS: usize = 2000;

    /// What a broker with this image has to tell the controller.
    pub fn owed_by(me: BrokerId, image: &Image) -> Option<Self> {
        let ours = group_partitions(image).filter(|(_, partition)| speakers(partition).any(|it| it == me));
        let coordinators = Vec::from_iter(ours.map(|(index, _)| index));
        let awaits_us = |hold: &NameHold| {
            hold.in_sync_sets.iter().any(|members| members.contains(&me)) && !hold.is_replaced(image, me)
                || hold.coordinators.iter().any(|index| coordinators.contains(index))
        };
        let holds = image.deleted_names().holds().filter(|(_, hold)| awaits_us(hold)).take(Self::MOST_TOPICS);
        let topics = Vec::from_iter(holds.map(|(name, hold)| (name.to_owned(), hold.topic)));
        (!topics.is_empty()).then_some(Self { topics, coordinators })
    }
}

fn group_partitions(image: &Image) -> impl Iterator<Item = (u32, &Partition)> {
    let partitions = image.topic_named(Topic::OF_GROUPS).into_iter().flat_map(Topic::partitions);
    partitions.map(|(id, partition)| (id.index, partition))
}

/// Who can tell that no coordinator of this partition goes by an older image than its own.
fn speakers(partition: &Partition) -> impl Iterator<Item = BrokerId> {
    partition.in_sync().filter(|&member| partition.leader.is_none_or(|leader| leader == member))
}
