//! Where partitions start and end, asked of all their leaders at once.

use std::collections::BTreeMap;

use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_response::MetadataResponseTopic;
use kafka_protocol::messages::{BrokerId, ListOffsetsRequest};
use tokio::task::JoinSet;

use crate::{Client, Target};

#[derive(Clone, Copy, Debug)]
pub enum Edge {
    Start,
    End,
    /// The first record of this Unix time in ms, or later. The offset is -1 if there is none.
    Time(i64),
}

impl Edge {
    /// What stands for it in Kafka's protocol.
    pub fn timestamp(self) -> i64 {
        match self {
            Self::Start => -2,
            Self::End => -1,
            Self::Time(unix_ms) => unix_ms.max(0),
        }
    }
}

/// By topic and partition.
pub type Offsets = BTreeMap<String, BTreeMap<i32, i64>>;

impl Client {
    /// One attempt: a partition whose leader does not answer is left out.
    pub async fn offsets(&self, topics: &[MetadataResponseTopic], edge: Edge) -> Offsets {
        let mut by_leader = BTreeMap::<BrokerId, Vec<ListOffsetsTopic>>::new();
        for (name, topic) in topics.iter().filter_map(|topic| Some((topic.name.as_ref()?, topic))) {
            for partition in &topic.partitions {
                let asked = by_leader.entry(partition.leader_id).or_default();
                if asked.last().is_none_or(|last| last.name != *name) {
                    asked.push(ListOffsetsTopic::default().with_name(name.clone()));
                }
                let wanted = ListOffsetsPartition::default().with_partition_index(partition.partition_index);
                asked
                    .last_mut()
                    .expect("it was just added")
                    .partitions
                    .push(wanted.with_timestamp(edge.timestamp()));
            }
        }
        let mut calls = JoinSet::new();
        for (leader, topics) in by_leader {
            let request = ListOffsetsRequest::default().with_replica_id(BrokerId(-1)).with_topics(topics);
            let client = self.clone();
            calls.spawn(async move { client.call_once(Target::Broker(leader), &request).await });
        }
        let mut offsets = Offsets::new();
        for topic in calls.join_all().await.into_iter().flatten().flat_map(|response| response.topics) {
            let told = topic.partitions.iter().filter(|partition| partition.error_code == 0);
            offsets
                .entry(topic.name.to_string())
                .or_default()
                .extend(told.map(|it| (it.partition_index, it.offset)));
        }
        offsets
    }
}
