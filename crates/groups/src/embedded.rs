//! The subscriptions and assignments that classic consumers embed in JoinGroup and SyncGroup. The coordinator reads them
//! whole only for a group that is changing its protocol, and when a static member restarts.

use std::collections::BTreeSet;

use bytes::{Buf, BufMut, Bytes};
use shoal_base::PartitionId;
use shoal_kafka_codec::messages::consumer_protocol_assignment::TopicPartition;
use shoal_kafka_codec::messages::{ConsumerProtocolAssignment, ConsumerProtocolSubscription, TopicName};
use shoal_kafka_codec::{Decodable, Encodable, decode};
use shoal_metadata::Image;

use crate::Partitions;
use crate::limits::MEMBER_BYTES;

/// The protocol type of the members that embed these.
pub const CONSUMERS: &str = "consumer";
/// Later versions only add fields at the end.
const NEWEST: i16 = 3;

pub struct Subscription {
    pub topics: BTreeSet<String>,
    pub rack: Option<String>,
    /// Empty for an eager member, which gives up everything before it joins.
    pub owned: Partitions,
}

impl Subscription {
    pub fn read(image: &Image, bytes: &Bytes) -> Option<Self> {
        let ConsumerProtocolSubscription { topics, owned_partitions, rack_id, .. } = read(bytes)?;
        Some(Self {
            topics: topics.iter().map(ToString::to_string).collect(),
            rack: rack_id.map(|rack| rack.to_string()).filter(|rack| !rack.is_empty()),
            owned: existing(image, owned_partitions.into_iter().map(|it| (it.topic, it.partitions))),
        })
    }
}

/// `None` also if it carries data of its assignor's own, which the coordinator could not go on making. A leader of
/// librdkafka only hands back the data of the member's `subscription`, which the member does not need.
pub fn read_assignment(image: &Image, bytes: &Bytes, subscription: Option<&Bytes>) -> Option<Partitions> {
    // A leader may leave out a member that gets nothing.
    if bytes.is_empty() {
        return Some(Partitions::new());
    }
    let ConsumerProtocolAssignment { assigned_partitions, user_data, .. } = read(bytes)?;
    let partitions = assigned_partitions.into_iter().map(|it| (it.topic, it.partitions));
    let own = || read::<ConsumerProtocolSubscription>(subscription?)?.user_data;
    user_data.is_none_or(|data| data.is_empty() || Some(data) == own()).then(|| existing(image, partitions))
}

/// Whether a cooperative member is to give up a partition. The next owner gets that only if the member then joins again.
pub fn must_revoke(image: &Image, subscription: &Bytes, assignment: &Bytes) -> bool {
    let Some(Subscription { owned, .. }) = Subscription::read(image, subscription) else { return false };
    !owned.is_subset(&assigned(image, assignment).unwrap_or_default())
}

/// Whatever else the assignment carries.
pub fn assigned(image: &Image, assignment: &Bytes) -> Option<Partitions> {
    if assignment.is_empty() {
        return Some(Partitions::new());
    }
    let topics = read::<ConsumerProtocolAssignment>(assignment)?.assigned_partitions;
    Some(existing(image, topics.into_iter().map(|it| (it.topic, it.partitions))))
}

/// In version 0, which every client reads.
pub fn write_assignment(image: &Image, partitions: &Partitions) -> Bytes {
    let partitions = Vec::from_iter(partitions);
    let topics = partitions.chunk_by(|one, next| one.topic == next.topic).filter_map(|of_topic| {
        let name = TopicName(image.topic(of_topic[0].topic)?.name.to_string().into());
        let indexes = of_topic.iter().map(|id| id.index as i32).collect();
        Some(TopicPartition::default().with_topic(name).with_partitions(indexes))
    });
    let assignment = ConsumerProtocolAssignment::default().with_assigned_partitions(topics.collect());
    let mut bytes = Vec::new();
    bytes.put_i16(0);
    assignment.encode(&mut bytes, 0).expect("topics' names are short");
    bytes.into()
}

fn read<T: Decodable>(bytes: &Bytes) -> Option<T> {
    let mut bytes = bytes.clone();
    let version = bytes.try_get_i16().ok()?.min(NEWEST);
    Some(decode(bytes, version, MEMBER_BYTES, shoal_kafka_codec::Density::Usual).ok()?.message)
}

fn existing(image: &Image, topics: impl Iterator<Item = (TopicName, Vec<i32>)>) -> Partitions {
    let known = topics.filter_map(|(name, indexes)| Some((image.topic_named(&name)?.id, indexes)));
    let ids = known.flat_map(|(topic, indexes)| {
        indexes
            .into_iter()
            .filter_map(move |index| Some(PartitionId { topic, index: index.try_into().ok()? }))
    });
    ids.filter(|&id| image.partition(id).is_some()).collect()
}
