//! From what a client calls a topic or partition to what the image holds, and back.

use std::collections::BTreeSet;

use shoal_base::{BrokerId, PartitionId};
use shoal_kafka_codec::messages::{self, TopicName};
use shoal_kafka_codec::{ErrorCode, Writer};
use shoal_metadata::{Image, Partition, Topic};
use smol_str::SmolStr;
use uuid::Uuid;

use crate::failure::Failure;

/// Newer versions of an API use ids, so that a topic is not mistaken for a deleted one of the same name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum TopicKey {
    Name(SmolStr),
    Id(Uuid),
}

impl TopicKey {
    pub fn find<'a>(&self, image: &'a Image) -> Result<&'a Topic, ErrorCode> {
        let topic = match self {
            Self::Name(name) => image.topic_named(name),
            Self::Id(uuid) => image.topic_with_uuid(*uuid),
        };
        topic.ok_or(self.unknown())
    }

    /// How to say that there is no such topic.
    pub fn unknown(&self) -> ErrorCode {
        match self {
            Self::Name(_) => ErrorCode::UnknownTopicOrPartition,
            Self::Id(_) => ErrorCode::UnknownTopicId,
        }
    }

    pub fn write(&self, writer: &mut Writer) {
        match self {
            Self::Name(name) => writer.string(name),
            Self::Id(uuid) => writer.uuid(*uuid),
        }
    }
}

pub(crate) fn named<'a>(image: &'a Image, name: &str) -> Result<&'a Topic, ErrorCode> {
    image.topic_named(name).ok_or(ErrorCode::UnknownTopicOrPartition)
}

/// For the APIs in which Kafka tells a name that could never be from one that merely is not.
pub(crate) fn missing(name: &str) -> ErrorCode {
    if Topic::is_legal_name(name) {
        ErrorCode::UnknownTopicOrPartition
    } else {
        ErrorCode::InvalidTopicException
    }
}

pub(crate) fn partition_of(topic: &Topic, index: i32) -> Result<PartitionId, ErrorCode> {
    let index = u32::try_from(index).ok().filter(|&index| (index as usize) < topic.partitions.len());
    index.map(|index| PartitionId { topic: topic.id, index }).ok_or(ErrorCode::UnknownTopicOrPartition)
}

pub(crate) fn find_partition<'a>(
    image: &'a Image,
    topic: &str,
    index: i32,
) -> Result<(PartitionId, &'a Partition), ErrorCode> {
    let topic = named(image, topic)?;
    let id = partition_of(topic, index)?;
    Ok((id, &topic.partitions[id.index as usize]))
}

/// Those of the named partitions that exist.
pub(crate) fn find_all<'a>(
    image: &Image,
    named: impl Iterator<Item = (&'a TopicName, &'a Vec<i32>)>,
) -> BTreeSet<PartitionId> {
    let topics = named.filter_map(|(name, indexes)| Some((image.topic_named(name)?, indexes)));
    topics
        .flat_map(|(topic, indexes)| indexes.iter().filter_map(|&index| partition_of(topic, index).ok()))
        .collect()
}

/// Ordered partitions, as topics with their indexes. Deleted topics are left out.
pub(crate) fn by_topic(
    image: &Image,
    partitions: impl IntoIterator<Item = PartitionId>,
) -> Vec<(&Topic, Vec<i32>)> {
    let partitions = Vec::from_iter(partitions);
    let runs = partitions.chunk_by(|a, b| a.topic == b.topic);
    runs.filter_map(|run| Some((image.topic(run[0].topic)?, run.iter().map(|id| id.index as i32).collect())))
        .collect()
}

pub(crate) fn name_of(topic: &Topic) -> TopicName {
    TopicName(topic.name.clone().into())
}

/// Whether only brokers may write to it.
pub(crate) fn is_internal(name: &str) -> bool {
    Topic::is_internal(name)
}

pub(crate) fn refuse_internal(topic: &Topic) -> Result<(), Failure> {
    match is_internal(&topic.name) {
        true => {
            Err(Failure::new(ErrorCode::InvalidTopicException, "Only the brokers may change this topic."))
        }
        false => Ok(()),
    }
}

/// Its producers belong to another cluster, still or by now.
pub(crate) fn refuse_mirrored(topic: &Topic) -> Result<(), Failure> {
    const CLOSED: &str =
        "This topic has moved to another cluster, and takes no writes until `shoal mirror reopen`.";
    if topic.is_closed {
        return Err(Failure::new(ErrorCode::PolicyViolation, CLOSED));
    }
    if topic.is_mirrored() {
        Err(Failure::new(ErrorCode::PolicyViolation, shoal_metadata::words::REFUSED_AS_MIRRORED))
    } else {
        Ok(())
    }
}

pub(crate) fn to_wire(brokers: impl Iterator<Item = BrokerId>) -> Vec<messages::BrokerId> {
    brokers.map(|broker| broker.0.into()).collect()
}

pub(crate) fn from_wire(brokers: &[messages::BrokerId]) -> Vec<BrokerId> {
    brokers.iter().map(|broker| BrokerId(broker.0)).collect()
}
