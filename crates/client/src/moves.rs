//! Kafka's reassignments.

use std::collections::BTreeMap;

use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::{
    AlterPartitionReassignmentsRequest, BrokerId, ListPartitionReassignmentsRequest,
};

use crate::{Client, Result, Target, check, topic_name};

/// The brokers for which each moving partition is heading, by topic.
pub type Moves = BTreeMap<String, BTreeMap<i32, Vec<i32>>>;

impl Client {
    /// `None` calls a partition's move off. If one is refused, the others may still have begun.
    pub async fn reassign(
        &self,
        topic: &str,
        partitions: impl IntoIterator<Item = (i32, Option<Vec<i32>>)>,
    ) -> Result<()> {
        let partitions = partitions.into_iter().map(|(index, brokers)| {
            let brokers = brokers.map(|ids| ids.into_iter().map(BrokerId).collect());
            ReassignablePartition::default().with_partition_index(index).with_replicas(brokers)
        });
        let topic =
            ReassignableTopic::default().with_name(topic_name(topic)).with_partitions(partitions.collect());
        let request = AlterPartitionReassignmentsRequest::default()
            .with_topics(vec![topic])
            .with_timeout_ms(self.timeout_ms());
        self.change_at_most_once(Target::Controller, &request, |response| {
            check(response.error_code, response.error_message.as_deref())?;
            let mut partitions = response.responses.iter().flat_map(|it| &it.partitions);
            partitions.try_for_each(|it| check(it.error_code, it.error_message.as_deref()))
        })
        .await
    }

    pub async fn moves(&self) -> Result<Moves> {
        let request = ListPartitionReassignmentsRequest::default().with_topics(None);
        self.call(Target::Controller, &request, |response| {
            check(response.error_code, response.error_message.as_deref())?;
            let topics = response.topics.iter().map(|topic| {
                let partitions = topic.partitions.iter().map(|it| {
                    let staying = it.replicas.iter().filter(|id| !it.removing_replicas.contains(id));
                    (it.partition_index, staying.map(|id| id.0).collect())
                });
                (topic.name.to_string(), partitions.collect())
            });
            Ok(topics.collect())
        })
        .await
    }
}
