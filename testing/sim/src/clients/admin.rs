//! What an operator asks of any broker.

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_topics_request::{
    CreatableReplicaAssignment, CreatableTopic, CreatableTopicConfig,
};
use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::update_features_request::FeatureUpdateKey;
use kafka_protocol::messages::{
    AlterPartitionReassignmentsRequest, CreatePartitionsRequest, CreateTopicsRequest, DeleteRecordsRequest,
    DeleteTopicsRequest, DescribeConfigsRequest, ElectLeadersRequest, EnvelopeRequest,
    IncrementalAlterConfigsRequest, ProduceRequest, UnregisterBrokerRequest, UpdateFeaturesRequest,
};
use kafka_protocol::protocol::Request;
use shoal_base::{BrokerId, Offset, Version};
use shoal_records::{BatchBuilder, Codec};
use shoal_status::Status;
use tracing::info;

use super::{TopicPartition, Trouble, outcome, text, topic_name};
use crate::world::floating_ip_of;
use crate::{Lost, Sim, ms, secs};

const TIMEOUT_MS: i32 = 2000;
const GIVEN_TO_TOPIC: i8 = 1;
const TOPIC_RESOURCE: i8 = 2;
const BROKER_RESOURCE: i8 = 4;
const SET: i8 = 0;
const DELETE: i8 = 1;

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
        self.create(&topic.name, Self::describe(topic)).await;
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
        self.create(topic, Self::describe(&described).with_assignments(vec![placed])).await;
        TopicPartition { topic: topic.into(), index: 0 }
    }

    fn describe(topic: &NewTopic) -> CreatableTopic {
        let config = |(name, value): &(&str, String)| {
            CreatableTopicConfig::default().with_name(text(name)).with_value(Some(text(value)))
        };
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
            let configs = topic
                .configs
                .iter()
                .map(|it| (it.name.to_string(), it.value.as_ref().map(|it| it.to_string())));
            self.world().checks.ledger.terms.ask_to_create(name, configs);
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
        self.drain_at(self.any_broker(), broker).await
    }

    /// Asks the first broker, once.
    pub async fn drain_at(&self, at: BrokerId, broker: BrokerId) -> Result<(), Trouble> {
        info!("* b{broker} is drained");
        let request = UnregisterBrokerRequest::default().with_broker_id(broker.0.into());
        outcome(self.connect(at).call(&request, 0, secs(2)).await?.error_code)
    }

    /// Asks once.
    pub async fn raise_version(&self, to: Version) -> Result<(), Trouble> {
        info!("* the cluster version is raised to {to}");
        let update = FeatureUpdateKey::default()
            .with_feature(Version::FEATURE.into())
            .with_max_version_level(to.0.into());
        let request = UpdateFeaturesRequest::default().with_feature_updates(vec![update]);
        outcome(self.connect(self.any_broker()).call(&request, 2, secs(2)).await?.error_code)
    }

    /// Asks once, as `shoal retire-address` does, about the address that this broker should have.
    pub async fn retire_address(&self, owner: BrokerId) -> Result<(), Trouble> {
        info!("* b{owner}'s floating address is retired");
        let json = format!(r#"{{"ask":"retire_address","ip":"{}"}}"#, floating_ip_of(owner));
        let request = EnvelopeRequest::default().with_request_data(json.into());
        outcome(self.connect(self.any_broker()).call(&request, 0, secs(2)).await?.error_code)
    }

    /// Asks once that every partition be led by its first replica.
    pub async fn elect_preferred_leaders(&self) -> Result<(), Trouble> {
        info!("* preferred leaders are elected");
        let request = ElectLeadersRequest::default().with_topic_partitions(None).with_timeout_ms(TIMEOUT_MS);
        outcome(self.connect(self.any_broker()).call(&request, 2, secs(2)).await?.error_code)
    }

    pub async fn limit_producer_state(&self, bytes: u64) {
        self.configure_cluster(&[("producer.state.max.bytes", bytes.to_string())]).await;
    }

    /// Asks once, as `shoal force-leader --yes` does. Returns whether any partition had no leader.
    pub async fn force_leaders(&self) -> bool {
        let image = self.image();
        let leaderless = image.topics().flat_map(|topic| {
            topic.partitions().filter(|(_, it)| it.leader.is_none()).map(|(id, _)| (&topic.name, id.index))
        });
        let leaderless: Vec<_> = leaderless.collect();
        for &(topic, index) in &leaderless {
            _ = self
                .force_leader(&TopicPartition { topic: topic.as_str().into(), index: index as i32 })
                .await;
        }
        !leaderless.is_empty()
    }

    pub async fn force_leader(
        &self,
        TopicPartition { topic, index }: &TopicPartition,
    ) -> Result<(), Trouble> {
        info!("* a leader is forced for {topic}-{index}");
        let fields = format!(r#""ask":"force_leaders","topic":"{topic}","partitions":[{index}]"#);
        let running = Vec::from_iter(self.brokers().into_iter().filter(|&broker| self.is_up(broker)));
        let at = self.roll(|dice| dice.pick_any(running)).ok_or(Trouble::Lost(Lost::Closed))?;
        self.ask_as_shoal(at, &fields).await
    }

    /// Asks once.
    pub async fn maintain(&self, broker: BrokerId, begins: bool) -> Result<(), Trouble> {
        info!("* b{broker}'s maintenance {}", if begins { "starts" } else { "ends" });
        let fields = format!(r#""ask":"maintenance","broker":{broker},"begins":{begins}"#);
        self.ask_as_shoal(self.any_broker(), &fields).await
    }

    pub async fn cancel_drain(&self, broker: BrokerId) -> Result<(), Trouble> {
        info!("* b{broker} is to stay after all");
        self.ask_as_shoal(self.any_broker(), &format!(r#""ask":"drain","broker":{broker},"cancel":true"#))
            .await
    }

    /// Asks this broker, once, what Kafka has no request for. `fields` are those of a JSON object.
    pub async fn ask_as_shoal(&self, at: BrokerId, fields: &str) -> Result<(), Trouble> {
        let request = EnvelopeRequest::default().with_request_data(format!("{{{fields}}}").into());
        outcome(self.connect(at).call(&request, 0, secs(2)).await?.error_code)
    }

    /// Asks this broker, once, as `shoal status` does.
    pub async fn status_at(&self, at: BrokerId) -> Result<Status, Trouble> {
        let request = EnvelopeRequest::default().with_request_data(r#"{"ask":"status"}"#.into());
        let before = self.image();
        let answer = self.connect(at).call(&request, 0, secs(3)).await?;
        outcome(answer.error_code)?;
        let status =
            serde_json::from_slice(&answer.response_data.unwrap_or_default()).expect("it is a status");
        self.check_is_current(&before, &status);
        Ok(status)
    }

    /// Asks any broker, once.
    pub async fn grow_topic(&self, name: &str, total: i32, only_validates: bool) -> Result<(), Trouble> {
        info!("* {name} is grown to {total} partitions");
        let topic = CreatePartitionsTopic::default()
            .with_name(topic_name(name))
            .with_count(total)
            .with_assignments(None);
        let request = CreatePartitionsRequest::default()
            .with_topics(vec![topic])
            .with_validate_only(only_validates)
            .with_timeout_ms(TIMEOUT_MS);
        outcome(self.connect(self.any_broker()).call(&request, 3, secs(2)).await?.results[0].error_code)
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
        self.configure(None, settings).await;
    }

    pub async fn configure_topic(&self, topic: &str, settings: &[(&str, String)]) {
        self.configure(Some(topic), settings).await;
    }

    async fn configure(&self, topic: Option<&str>, settings: &[(&str, String)]) {
        let changes = Vec::from_iter(settings.iter().map(|(name, value)| (*name, Some(value.clone()))));
        while self.configure_at(self.any_broker(), topic, &changes).await.is_err() {
            self.sleep(ms(100)).await;
        }
    }

    /// Asks this broker, once, to change a topic's configs or else the cluster's. `None` restores a default.
    pub async fn configure_at(
        &self,
        at: BrokerId,
        topic: Option<&str>,
        changes: &[(&str, Option<String>)],
    ) -> Result<(), Trouble> {
        info!("* {} is given {changes:?}", topic.unwrap_or("the cluster"));
        // From then on a broker may answer that it has evicted a producer.
        let limits_producers = changes.iter().any(|(name, _)| *name == "producer.state.max.bytes");
        self.world().checks.ledger.allows_evictions |= limits_producers;
        for (name, value) in changes {
            self.world().checks.ledger.terms.ask_to_change(topic, name, value.clone());
        }
        let change = |(name, value): &(&str, Option<String>)| {
            AlterableConfig::default()
                .with_name(text(name))
                .with_config_operation(if value.is_some() { SET } else { DELETE })
                .with_value(value.as_deref().map(text))
        };
        let resource = AlterConfigsResource::default()
            .with_resource_type(if topic.is_some() { TOPIC_RESOURCE } else { BROKER_RESOURCE })
            .with_resource_name(text(topic.unwrap_or_default()))
            .with_configs(changes.iter().map(change).collect());
        let request = IncrementalAlterConfigsRequest::default().with_resources(vec![resource]);
        let (sent, before) = (self.now(), topic.and_then(|name| Some((name, self.id_of_topic(name)?))));
        let send = |topic, (name, value): &(&str, Option<String>)| {
            self.world().checks.registers.send(sent, topic, name, value.clone())
        };
        let numbers = Vec::from_iter(changes.iter().filter_map(|change| Some(send(topic?, change))));
        outcome(self.connect(at).call(&request, 1, secs(2)).await?.responses[0].error_code)?;
        let (now, image) = (self.now(), self.image());
        if let Some((topic, stored)) = before.and_then(|it| Some((it, image.topic(it.1)?))) {
            for ((name, _), number) in changes.iter().zip(numbers) {
                self.world().checks.registers.acknowledge(now, topic, name, number);
                self.check_is_not_past(
                    at,
                    now + ms(1),
                    topic,
                    name,
                    &stored.config.given.get(*name).cloned(),
                );
            }
        }
        Ok(())
    }

    /// Asks this broker, once, for one config of a topic. `None` if the topic has not been given it.
    pub async fn config_at(&self, at: BrokerId, topic: &str, name: &str) -> Result<Option<String>, Trouble> {
        let resource = DescribeConfigsResource::default()
            .with_resource_type(TOPIC_RESOURCE)
            .with_resource_name(text(topic))
            .with_configuration_keys(Some(vec![text(name)]));
        let request = DescribeConfigsRequest::default().with_resources(vec![resource]);
        let (asked, id) = (self.now(), self.id_of_topic(topic));
        let answer = self.connect(at).call(&request, 4, secs(3)).await?;
        outcome(answer.results[0].error_code)?;
        let given = answer.results[0].configs.iter().find(|config| config.config_source == GIVEN_TO_TOPIC);
        let value = given.and_then(|config| config.value.as_deref()).map(str::to_owned);
        id.into_iter().for_each(|id| self.check_is_not_past(at, asked, (topic, id), name, &value));
        Ok(value)
    }
}

/// An earlier attempt, whose answer was lost, may have done it.
fn is_done(error_code: i16, already: ResponseError) -> bool {
    error_code == 0 || error_code == already.code()
}
