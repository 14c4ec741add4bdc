//! What an operator asks of any broker.

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::alter_client_quotas_request::{EntityData, EntryData, OpData};
use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::create_topics_request::{
    CreatableReplicaAssignment, CreatableTopic, CreatableTopicConfig,
};
use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{
    AlterClientQuotasRequest, AlterPartitionReassignmentsRequest, CreateTopicsRequest, DeleteRecordsRequest,
    DeleteTopicsRequest, ElectLeadersRequest, EnvelopeRequest, IncrementalAlterConfigsRequest,
    ProduceRequest, UnregisterBrokerRequest,
};
use kafka_protocol::protocol::Request;
use shoal_base::{BrokerId, Offset};
use shoal_records::{BatchBuilder, Codec};
use tracing::info;

use super::{TopicPartition, Trouble, outcome, text, topic_name};
use crate::{Sim, ms, secs};

const TIMEOUT_MS: i32 = 2000;
const TOPIC_RESOURCE: i8 = 2;
const BROKER_RESOURCE: i8 = 4;

#[derive(Clone, Debug)]
pub struct NewTopic {
    pub name: String,
    pub partitions: i32,
    pub copies: i16,
    pub config: Vec<(&'static str, String)>,
}

impl Sim {
    /// Asks one broker after another until an answer will do.
    pub async fn insist<R: Request>(
        &self,
        request: &R,
        version: i16,
        will_do: impl Fn(&R::Response) -> bool,
    ) -> R::Response {
        loop {
            match self.connect(self.any_broker()).call(request, version, secs(2)).await {
                Ok(answer) if will_do(&answer) => return answer,
                _ => self.sleep(ms(100)).await,
            }
        }
    }

    /// The controller places it.
    pub async fn create_topic(&self, topic: &NewTopic) -> Vec<TopicPartition> {
        self.create(&topic.name, self.describe(topic)).await;
        (0..topic.partitions)
            .map(|index| TopicPartition { topic: topic.name.as_str().into(), index })
            .collect()
    }

    /// A topic of one partition, which the first of `replicas` leads.
    pub async fn create_partition(&self, topic: &str, replicas: &[BrokerId]) -> TopicPartition {
        self.create_partition_with(topic, replicas, &[]).await
    }

    pub async fn create_partition_with(
        &self,
        topic: &str,
        replicas: &[BrokerId],
        config: &[(&'static str, &str)],
    ) -> TopicPartition {
        let config = config.iter().map(|&(name, value)| (name, value.to_owned())).collect();
        let described = NewTopic { name: topic.to_owned(), partitions: -1, copies: -1, config };
        let placed = CreatableReplicaAssignment::default()
            .with_broker_ids(replicas.iter().map(|it| it.0.into()).collect());
        self.create(topic, self.describe(&described).with_assignments(vec![placed])).await;
        TopicPartition { topic: topic.into(), index: 0 }
    }

    /// Tells the ledger what the topic's configs allow, and puts them as the request wants them.
    fn describe(&self, topic: &NewTopic) -> CreatableTopic {
        let config = |(name, value): &(&str, String)| {
            CreatableTopicConfig::default().with_name(text(name)).with_value(Some(text(value)))
        };
        self.world().checks.ledger.configure(topic);
        CreatableTopic::default()
            .with_num_partitions(topic.partitions)
            .with_replication_factor(topic.copies)
            .with_configs(topic.config.iter().map(config).collect())
    }

    /// A drain may leave too few brokers for the copies that were wanted. Then one on each will do.
    async fn create(&self, name: &str, topic: CreatableTopic) {
        let mut topic = topic.with_name(topic_name(name));
        loop {
            let staying =
                self.brokers().len() - self.image().brokers().filter(|broker| broker.draining).count();
            topic.replication_factor = topic.replication_factor.min(staying as i16);
            for config in topic.configs.iter_mut().filter(|it| it.name.as_str() == "min.insync.replicas") {
                let minimum: Option<usize> = config.value.as_ref().and_then(|value| value.parse().ok());
                config.value = minimum.map(|minimum| text(&minimum.min(staying).to_string()));
            }
            let request =
                CreateTopicsRequest::default().with_topics(vec![topic.clone()]).with_timeout_ms(TIMEOUT_MS);
            match self.connect(self.any_broker()).call(&request, 7, secs(2)).await {
                Ok(answer) if is_done(answer.topics[0].error_code, ResponseError::TopicAlreadyExists) => {
                    break;
                }
                _ => self.sleep(ms(100)).await,
            }
        }
        self.world().checks.ledger.open(name);
    }

    /// From now on, nothing is promised about its records.
    pub async fn delete_topic(&self, name: &str) {
        info!("* topic {name} is deleted");
        self.world().checks.ledger.close(name);
        let request = DeleteTopicsRequest::default()
            .with_topic_names(vec![topic_name(name)])
            .with_timeout_ms(TIMEOUT_MS);
        self.insist(&request, 5, |answer| {
            is_done(answer.responses[0].error_code, ResponseError::UnknownTopicOrPartition)
        })
        .await;
    }

    /// Asks this broker, once.
    pub async fn delete_records(
        &self,
        at: BrokerId,
        partition: &TopicPartition,
        before: Offset,
    ) -> Result<(), Trouble> {
        info!("* {partition} is deleted up to {before}");
        self.world().checks.ledger.doom(partition, before);
        let wanted =
            DeleteRecordsPartition::default().with_partition_index(partition.index).with_offset(before);
        let topic =
            DeleteRecordsTopic::default().with_name(partition.topic_name()).with_partitions(vec![wanted]);
        let request = DeleteRecordsRequest::default().with_topics(vec![topic]).with_timeout_ms(TIMEOUT_MS);
        let answer = self.connect(at).call(&request, 2, secs(2)).await?;
        outcome(answer.topics[0].partitions[0].error_code)?;
        self.world().checks.ledger.bury(partition, before);
        Ok(())
    }

    /// Asks any broker, once. `None` cancels a reassignment.
    pub async fn reassign(
        &self,
        partition: &TopicPartition,
        replicas: Option<&[BrokerId]>,
    ) -> Result<(), Trouble> {
        self.reassign_at(self.any_broker(), partition, replicas).await
    }

    /// The same, of this broker.
    pub async fn reassign_at(
        &self,
        at: BrokerId,
        partition: &TopicPartition,
        replicas: Option<&[BrokerId]>,
    ) -> Result<(), Trouble> {
        info!("* {partition} is reassigned to {replicas:?}");
        let replicas = replicas.map(|replicas| replicas.iter().map(|it| it.0.into()).collect());
        let wanted =
            ReassignablePartition::default().with_partition_index(partition.index).with_replicas(replicas);
        let topic =
            ReassignableTopic::default().with_name(partition.topic_name()).with_partitions(vec![wanted]);
        let request = AlterPartitionReassignmentsRequest::default()
            .with_topics(vec![topic])
            .with_timeout_ms(TIMEOUT_MS);
        let answer = self.connect(at).call(&request, 0, secs(2)).await?;
        outcome(answer.error_code)?;
        outcome(answer.responses[0].partitions[0].error_code)
    }

    /// Asks once that the broker give up its copies and its vote for good.
    pub async fn drain(&self, broker: BrokerId) -> Result<(), Trouble> {
        info!("* b{broker} is drained");
        let request = UnregisterBrokerRequest::default().with_broker_id(broker.0.into());
        outcome(self.connect(self.any_broker()).call(&request, 0, secs(2)).await?.error_code)
    }

    /// Asks once that every partition be led by its first replica.
    pub async fn elect_preferred_leaders(&self) -> Result<(), Trouble> {
        info!("* preferred leaders are elected");
        let request = ElectLeadersRequest::default().with_topic_partitions(None).with_timeout_ms(TIMEOUT_MS);
        outcome(self.connect(self.any_broker()).call(&request, 2, secs(2)).await?.error_code)
    }

    /// From now on a broker may answer that it has evicted a producer.
    pub async fn limit_producer_state(&self, bytes: u64) {
        self.world().checks.ledger.allows_evictions = true;
        self.configure_cluster(&[("producer.state.max.bytes", bytes.to_string())]).await;
    }

    /// Asks once, as `shoal force-leader --yes` does. Returns whether any partition had no leader.
    pub async fn force_leaders(&self) -> bool {
        let image = self.image();
        let leaderless = image.topics().flat_map(|topic| {
            topic.partitions().filter(|(_, it)| it.leader.is_none()).map(|(id, _)| (&topic.name, id.index))
        });
        let leaderless: Vec<_> = leaderless.collect();
        for (topic, index) in &leaderless {
            info!("* a leader is forced for {topic}-{index}");
            let json = format!(r#"{{"ask":"force_leaders","topic":"{topic}","partitions":[{index}]}}"#);
            let request = EnvelopeRequest::default().with_request_data(json.into());
            _ = self.connect(self.any_broker()).call(&request, 0, secs(2)).await;
        }
        !leaderless.is_empty()
    }

    /// Offers the leader, once, a batch of so many records that no check follows.
    pub async fn scribble(&self, partition: &TopicPartition, records: usize) {
        let Some(leader) = self.leader_of(partition) else { return };
        let mut builder = BatchBuilder::default();
        (0..records).for_each(|_| builder.push(self.world().unix_ms(), None, Some(b"x")));
        let batch = Bytes::copy_from_slice(&builder.finish(Codec::None, None));
        let data = PartitionProduceData::default().with_index(partition.index).with_records(Some(batch));
        let topic =
            TopicProduceData::default().with_name(partition.topic_name()).with_partition_data(vec![data]);
        let request = ProduceRequest::default().with_acks(-1).with_topic_data(vec![topic]);
        _ = self.connect(leader).call(&request, 10, ms(500)).await;
    }

    pub async fn configure_cluster(&self, settings: &[(&str, String)]) {
        self.configure(BROKER_RESOURCE, "", settings).await;
    }

    /// One quota for all clients together, at each broker. `None` removes it.
    pub async fn set_quota(&self, key: &str, bytes_a_second: Option<u64>) {
        info!("* {key} is set to {bytes_a_second:?}");
        let everyone = EntityData::default().with_entity_type(text("user")).with_entity_name(None);
        let op = OpData::default()
            .with_key(text(key))
            .with_value(bytes_a_second.unwrap_or(0) as f64)
            .with_remove(bytes_a_second.is_none());
        let entry = EntryData::default().with_entity(vec![everyone]).with_ops(vec![op]);
        let request = AlterClientQuotasRequest::default().with_entries(vec![entry]);
        self.insist(&request, 1, |answer| answer.entries[0].error_code == 0).await;
    }

    /// Not for retention or compaction, which the checks learn of only when a topic is created.
    pub async fn configure_topic(&self, topic: &str, settings: &[(&str, String)]) {
        self.configure(TOPIC_RESOURCE, topic, settings).await;
    }

    async fn configure(&self, kind: i8, name: &str, settings: &[(&str, String)]) {
        let set = |(name, value): &(&str, String)| {
            AlterableConfig::default().with_name(text(name)).with_value(Some(text(value)))
        };
        let resource = AlterConfigsResource::default()
            .with_resource_type(kind)
            .with_resource_name(text(name))
            .with_configs(settings.iter().map(set).collect());
        let request = IncrementalAlterConfigsRequest::default().with_resources(vec![resource]);
        self.insist(&request, 1, |answer| answer.responses[0].error_code == 0).await;
    }
}

/// An earlier attempt, whose answer was lost, may have done it.
fn is_done(error_code: i16, already: ResponseError) -> bool {
    error_code == 0 || error_code == already.code()
}
