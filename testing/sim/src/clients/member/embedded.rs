//! The subscriptions and assignments of real classic consumers, which the coordinator of a mixed group reads and writes.

use std::collections::BTreeSet;

use bytes::{Buf, BufMut, Bytes};
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::{
    ConsumerProtocolAssignment, ConsumerProtocolSubscription, JoinGroupResponse,
    consumer_protocol_assignment as assignment, consumer_protocol_subscription as subscription,
};
use kafka_protocol::protocol::{Decodable, Encodable};

use super::Member;
use crate::clients::TopicPartition;

const VERSION: i16 = 3;

impl Member {
    pub(super) fn subscription(&self) -> Bytes {
        let topics = BTreeSet::from_iter(self.group.partitions.iter().map(|it| it.topic_name().0));
        let owned = self.owned.iter().map(|it| {
            subscription::TopicPartition::default()
                .with_topic(it.topic_name())
                .with_partitions(vec![it.index])
        });
        let subscription = ConsumerProtocolSubscription::default().with_topics(topics.into_iter().collect());
        write(&subscription.with_owned_partitions(owned.collect()))
    }

    /// Deals the partitions out in turn, but gives to nobody one that another member still owns.
    pub(super) fn assign_cooperatively(&self, joined: &JoinGroupResponse) -> Vec<SyncGroupRequestAssignment> {
        let owned = Vec::from_iter(joined.members.iter().map(|member| {
            let subscription: ConsumerProtocolSubscription = read(member.metadata.clone()).expect("ours");
            partitions(subscription.owned_partitions.iter().map(|it| (it.topic.as_str(), &it.partitions)))
        }));
        let assignments = joined.members.iter().enumerate().map(|(seat, member)| {
            let is_free =
                |it: &&TopicPartition| owned[seat].contains(it) || !owned.iter().any(|all| all.contains(it));
            let dealt =
                self.group.partitions.iter().skip(seat).step_by(owned.len()).filter(is_free).map(|it| {
                    assignment::TopicPartition::default()
                        .with_topic(it.topic_name())
                        .with_partitions(vec![it.index])
                });
            let assignment = ConsumerProtocolAssignment::default().with_assigned_partitions(dealt.collect());
            SyncGroupRequestAssignment::default()
                .with_member_id(member.member_id.clone())
                .with_assignment(write(&assignment))
        });
        assignments.collect()
    }
}

pub(super) fn read_assignment(bytes: Bytes) -> Option<BTreeSet<TopicPartition>> {
    let assignment: ConsumerProtocolAssignment = read(bytes)?;
    Some(partitions(assignment.assigned_partitions.iter().map(|it| (it.topic.as_str(), &it.partitions))))
}

fn partitions<'a>(topics: impl Iterator<Item = (&'a str, &'a Vec<i32>)>) -> BTreeSet<TopicPartition> {
    topics
        .flat_map(|(topic, indexes)| {
            indexes.iter().map(|&index| TopicPartition { topic: topic.into(), index })
        })
        .collect()
}

fn read<T: Decodable>(mut bytes: Bytes) -> Option<T> {
    let version = bytes.try_get_i16().ok()?;
    T::decode(&mut bytes, version).ok()
}

fn write(message: &impl Encodable) -> Bytes {
    let mut bytes = Vec::new();
    bytes.put_i16(VERSION);
    message.encode(&mut bytes, VERSION).expect("it is small");
    bytes.into()
}
