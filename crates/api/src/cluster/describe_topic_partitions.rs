//! DescribeTopicPartitions: what Metadata tells, a page at a time and in the order of the topics' names.

use std::collections::BTreeSet;

use shoal_base::PartitionId;
use shoal_kafka_codec::messages::describe_topic_partitions_response::{
    Cursor, DescribeTopicPartitionsResponsePartition, DescribeTopicPartitionsResponseTopic,
};
use shoal_kafka_codec::messages::{
    DescribeTopicPartitionsRequest, DescribeTopicPartitionsResponse, TopicName,
};
use shoal_metadata::{Image, Operation, Partition, ResourceKind};

use super::serves;
use crate::handler::{Call, Handler};
use crate::{Api, topics};

/// In partitions.
const MAX_PAGE: i32 = 2000;

impl Handler for DescribeTopicPartitionsRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let Some(call) = api.unless_cut_off(call) else { return };
        let (image, rights) = (call.replicas.image(), &call.to.rights);
        let names: BTreeSet<&str> = match self.topics.is_empty() {
            true => image
                .listed_topics()
                .filter(|topic| rights.sees(image, topic))
                .map(|topic| topic.name.as_str())
                .collect(),
            false => self.topics.iter().map(|topic| topic.name.as_str()).collect(),
        };
        let (first_name, first_index) = self
            .cursor
            .as_ref()
            .map_or(("", 0), |cursor| (&cursor.topic_name, cursor.partition_index.max(0)));
        let mut room = self.response_partition_limit.clamp(1, MAX_PAGE) as usize;
        let mut response = DescribeTopicPartitionsResponse::default().with_next_cursor(None);
        for &name in names.range(first_name..) {
            let from = if name == first_name { first_index as usize } else { 0 };
            let wire_name = TopicName(name.to_owned().into());
            let described =
                DescribeTopicPartitionsResponseTopic::default().with_name(Some(wire_name.clone()));
            let described = match rights.on_topic(image, Operation::Describe, name) {
                Ok(()) => described.with_topic_authorized_operations(rights.operations(
                    image,
                    ResourceKind::Topic,
                    name,
                )),
                Err(_) => described,
            };
            let topic = match rights.topic(image, Operation::Describe, name) {
                Ok(topic) => topic,
                Err(error) => {
                    response.topics.push(described.with_error_code(error.code()));
                    continue;
                }
            };
            let page = Vec::from_iter(
                topic
                    .partitions()
                    .skip(from)
                    .take(room)
                    .map(|found| describe(image, call.to.listener, found)),
            );
            let next = from + page.len();
            if room > 0 {
                room -= page.len();
                let described =
                    described.with_topic_id(topic.uuid).with_is_internal(topics::is_internal(name));
                response.topics.push(described.with_partitions(page));
            }
            if next < topic.partitions.len() {
                response.next_cursor =
                    Some(Cursor::default().with_topic_name(wire_name).with_partition_index(next as i32));
                break;
            }
        }
        api.connections.respond(call.to, &response);
    }
}

fn describe(
    image: &Image,
    listener: Option<&str>,
    (id, partition): (PartitionId, &Partition),
) -> DescribeTopicPartitionsResponsePartition {
    let is_online = |broker| image.broker(broker).is_some_and(|it| serves(it, listener));
    let leader = partition.leader.filter(|&leader| is_online(leader));
    DescribeTopicPartitionsResponsePartition::default()
        .with_partition_index(id.index as i32)
        .with_leader_id(leader.map_or(-1, |leader| leader.0).into())
        .with_leader_epoch(partition.epoch.0)
        .with_replica_nodes(topics::to_wire(partition.brokers()))
        .with_isr_nodes(topics::to_wire(partition.listed_in_sync()))
        .with_eligible_leader_replicas(Some(Vec::new()))
        .with_last_known_elr(Some(Vec::new()))
        .with_offline_replicas(topics::to_wire(partition.brokers().filter(|&broker| !is_online(broker))))
}
