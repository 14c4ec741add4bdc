//! Where a story has gone beyond the promises. Each excuse covers only the partition or the broker that its reason touches.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use shoal_base::{BrokerId, PartitionId};
use shoal_metadata::{Image, Partition};

use crate::TopicPartition;
use crate::world::World;

#[derive(Default)]
pub struct Excuses {
    /// They may have lost records.
    topics: BTreeSet<Rc<str>>,
    partitions: BTreeSet<TopicPartition>,
    /// Brokers have a reason to think so of these.
    alarming_topics: BTreeSet<Rc<str>>,
    /// At some time every topic was waived. Those that were made later are not.
    pub has_waived_all: bool,
    pub has_lost_decisions: bool,
    /// The machines that have been reverted with their memory, each with what stands for that run in its producer ids.
    reverted: BTreeMap<BrokerId, Option<u32>>,
    /// A broker has been unable to read its copy for so long that an alarm is due.
    pub long_unreadable: BTreeSet<(BrokerId, TopicPartition)>,
}

impl Excuses {
    pub fn waive_topic(&mut self, topic: &str) {
        self.topics.insert(topic.into());
    }

    pub fn waive_partition(&mut self, partition: &TopicPartition) {
        self.partitions.insert(partition.clone());
    }

    pub fn allow_alarms_about(&mut self, topic: &str) {
        self.alarming_topics.insert(topic.into());
    }

    pub fn note_revert(&mut self, broker: BrokerId, image: &Image) {
        self.reverted.insert(
            broker,
            image.broker(broker).map(|it| shoal_transactions::giver(image.cluster, it.ordinal)),
        );
    }

    pub fn may_have_lost(&self, partition: &TopicPartition) -> bool {
        self.topics.contains(&partition.topic) || self.partitions.contains(partition)
    }

    pub fn may_seem_to_have_lost(&self, partition: &TopicPartition) -> bool {
        self.may_have_lost(partition) || self.alarming_topics.contains(&partition.topic)
    }

    pub fn was_reverted(&self, broker: BrokerId) -> bool {
        self.reverted.contains_key(&broker)
    }

    /// A reverted run cannot know which ids it has given out. An id has its giver above its count.
    pub fn may_repeat_producer_id(&self, id: i64) -> bool {
        self.reverted.values().flatten().any(|&giver| giver as u16 == (id >> 32) as u16)
    }

    pub fn allow_alarm(&self, alarm: &str) -> bool {
        let as_partition = |word: &str| {
            let (topic, index) = word.rsplit_once('-')?;
            Some(TopicPartition { topic: topic.into(), index: index.parse().ok()? })
        };
        let is_unreadable = |(broker, partition): &(_, _)| {
            alarm.starts_with(&format!("broker {broker} cannot read {partition} "))
        };
        let of_decisions =
            ["the metadata has gone back", "started from backups", "the cluster has forgotten"];
        alarm.contains("by an operator's override")
            || self.has_lost_decisions && of_decisions.iter().any(|words| alarm.contains(words))
            || alarm
                .split([' ', '.', ',', ';'])
                .filter_map(as_partition)
                .any(|it| self.may_seem_to_have_lost(&it))
            || self.long_unreadable.iter().any(is_unreadable)
    }
}

pub(super) fn name_of(image: &Image, id: PartitionId) -> Option<TopicPartition> {
    Some(TopicPartition { topic: image.topic(id.topic)?.name.as_str().into(), index: id.index as i32 })
}

impl World {
    /// Whether the broker has ever had a replica of such a partition.
    pub(super) fn has_held(
        &self,
        broker: BrokerId,
        is_such: impl Fn(&TopicPartition, &Partition) -> bool,
    ) -> bool {
        self.checks.order.all_images().any(|image| {
            let mut held = image.partitions().filter(|(_, it)| it.replica(broker).is_some());
            held.any(|(id, state)| name_of(image, id).is_some_and(|name| is_such(&name, state)))
        })
    }

    /// Beside a reverted run, so does one that leads with what that has written, or with a log that has lost records.
    pub fn may_seem_reverted(&self, broker: BrokerId) -> bool {
        let excuses = &self.checks.excuses;
        excuses.was_reverted(broker)
            || self.has_held(broker, |partition, state| {
                state.leader == Some(broker)
                    && (state.brokers().any(|it| excuses.was_reverted(it))
                        || excuses.may_have_lost(partition) && !self.checks.ever_forgetful.is_empty())
            })
    }
}
