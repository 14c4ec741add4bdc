//! The calls that several of our programs make, in plain types.

use std::collections::{BTreeMap, HashMap};

use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::delete_topics_request::DeleteTopicState;
use kafka_protocol::messages::describe_quorum_request::{PartitionData, TopicData};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::update_features_request::FeatureUpdateKey;
use kafka_protocol::messages::{
    BrokerId, CreatePartitionsRequest, CreateTopicsRequest, DeleteTopicsRequest, DescribeQuorumRequest,
    InitProducerIdRequest, ListOffsetsRequest, ProducerId, TopicName, UpdateFeaturesRequest,
};
use kafka_protocol::protocol::StrBytes;
use uuid::Uuid;

use crate::{Client, Error, Result, Target, Topic, check};

const METADATA_TOPIC: &str = "__cluster_metadata";
const LATEST_TIMESTAMP: i64 = -1;
const NOT_A_REPLICA: BrokerId = BrokerId(-1);

#[derive(Clone, Debug)]
pub struct NewTopic {
    pub name: String,
    pub partitions: i32,
    pub copies: i16,
    pub settings: Vec<(String, String)>,
}

impl Client {
    pub async fn create_topic(&self, topic: &NewTopic) -> Result<()> {
        self.create_or_rehearse(topic, false).await
    }

    /// A rehearsal fails as the change would, and changes nothing.
    pub async fn create_or_rehearse(&self, topic: &NewTopic, is_rehearsal: bool) -> Result<()> {
        let setting = |(name, value): &(String, String)| {
            CreatableTopicConfig::default()
                .with_name(name.clone().into())
                .with_value(Some(value.clone().into()))
        };
        let topic = CreatableTopic::default()
            .with_name(topic_name(&topic.name))
            .with_num_partitions(topic.partitions)
            .with_replication_factor(topic.copies)
            .with_configs(topic.settings.iter().map(setting).collect());
        let request = CreateTopicsRequest::default()
            .with_topics(vec![topic])
            .with_validate_only(is_rehearsal)
            .with_timeout_ms(self.timeout_ms());
        self.change(Target::Controller, &request, |response| {
            let topic = only(&response.topics)?;
            check(topic.error_code, topic.error_message.as_deref())
        })
        .await
    }

    pub async fn grow_topic(&self, name: &str, total: i32) -> Result<()> {
        self.grow_or_rehearse(name, total, false).await
    }

    pub async fn grow_or_rehearse(&self, name: &str, total: i32, is_rehearsal: bool) -> Result<()> {
        let topic = CreatePartitionsTopic::default()
            .with_name(topic_name(name))
            .with_count(total)
            .with_assignments(None);
        let request = CreatePartitionsRequest::default()
            .with_topics(vec![topic])
            .with_validate_only(is_rehearsal)
            .with_timeout_ms(self.timeout_ms());
        self.change(Target::Controller, &request, |response| {
            let topic = only(&response.results)?;
            check(topic.error_code, topic.error_message.as_deref())
        })
        .await
    }

    /// Only for a name that nobody else will take: a repeat would delete the new topic.
    pub async fn delete_topic(&self, name: &str) -> Result<()> {
        self.delete(DeleteTopicState::default().with_name(Some(topic_name(name)))).await
    }

    pub async fn delete_topic_with_id(&self, id: Uuid) -> Result<()> {
        self.delete(DeleteTopicState::default().with_name(None).with_topic_id(id)).await
    }

    async fn delete(&self, topic: DeleteTopicState) -> Result<()> {
        let request =
            DeleteTopicsRequest::default().with_topics(vec![topic]).with_timeout_ms(self.timeout_ms());
        self.change(Target::Controller, &request, |response| {
            let topic = only(&response.responses)?;
            check(topic.error_code, topic.error_message.as_deref())
        })
        .await
    }

    pub async fn raise_feature(&self, name: &'static str, level: i16) -> Result<()> {
        let update = FeatureUpdateKey::default().with_feature(name.into()).with_max_version_level(level);
        let request = UpdateFeaturesRequest::default()
            .with_feature_updates(vec![update])
            .with_timeout_ms(self.timeout_ms());
        self.change(Target::Controller, &request, |it| check(it.error_code, it.error_message.as_deref()))
            .await
    }

    /// The offset after a partition's last committed record.
    pub async fn end_offset(&self, topic: &str, partition: i32) -> Result<i64> {
        self.call(Target::Leader(topic, partition), &latest(topic, [partition]), |response| {
            let partition = only(&only(&response.topics)?.partitions)?;
            check(partition.error_code, None).map(|()| partition.offset)
        })
        .await
    }

    /// [`Self::end_offset`] of every partition, with one request to each leader if all is well.
    pub async fn end_offsets(&self, topic: &Topic) -> Result<Vec<i64>> {
        let mut by_leader = BTreeMap::<_, Vec<_>>::new();
        for partition in 0..topic.partitions() as i32 {
            by_leader.entry(topic.leader(partition)).or_default().push(partition);
        }
        let mut known = HashMap::new();
        for (leader, partitions) in by_leader {
            let Some(leader) = leader else { continue };
            let response = self.call_once(Target::Broker(leader), &latest(&topic.name, partitions)).await;
            let answers = response.into_iter().flat_map(|it| it.topics).flat_map(|it| it.partitions);
            known.extend(answers.filter(|it| it.error_code == 0).map(|it| (it.partition_index, it.offset)));
        }
        let mut ends = Vec::new();
        for partition in 0..topic.partitions() as i32 {
            ends.push(match known.get(&partition) {
                Some(&end) => end,
                None => self.end_offset(&topic.name, partition).await?,
            });
        }
        Ok(ends)
    }

    /// The id and epoch of a new idempotent producer.
    pub async fn new_producer(&self) -> Result<(ProducerId, i16)> {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        self.call(Target::Any, &request, |response| {
            check(response.error_code, None).map(|()| (response.producer_id, response.producer_epoch))
        })
        .await
    }

    /// The leader of the metadata quorum. Metadata's `controller_id` may name any broker that forwards to it.
    pub async fn quorum_leader(&self) -> Result<BrokerId> {
        let log = TopicData::default()
            .with_topic_name(topic_name(METADATA_TOPIC))
            .with_partitions(vec![PartitionData::default()]);
        self.call(Target::Any, &DescribeQuorumRequest::default().with_topics(vec![log]), |response| {
            check(response.error_code, response.error_message.as_deref())?;
            let quorum = only(&only(&response.topics)?.partitions)?;
            check(quorum.error_code, quorum.error_message.as_deref())?;
            Some(quorum.leader_id).filter(|id| id.0 >= 0).ok_or(Error::NoRoute)
        })
        .await
    }

    pub(crate) fn timeout_ms(&self) -> i32 {
        self.config().request_timeout.as_millis().try_into().unwrap_or(i32::MAX)
    }
}

pub fn topic_name(name: &str) -> TopicName {
    TopicName(StrBytes::from_string(name.to_owned()))
}

fn latest(topic: &str, partitions: impl IntoIterator<Item = i32>) -> ListOffsetsRequest {
    let wanted =
        |index| ListOffsetsPartition::default().with_partition_index(index).with_timestamp(LATEST_TIMESTAMP);
    let topic = ListOffsetsTopic::default().with_name(topic_name(topic));
    let topic = topic.with_partitions(partitions.into_iter().map(wanted).collect());
    ListOffsetsRequest::default().with_replica_id(NOT_A_REPLICA).with_topics(vec![topic])
}

pub(crate) fn only<T>(answers: &[T]) -> Result<&T> {
    answers.first().ok_or_else(|| Error::missing("what was asked for"))
}
