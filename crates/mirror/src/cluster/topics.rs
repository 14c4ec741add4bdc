//! A cluster's topics, with their configs and what they are copies of.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::{CreateTopicsRequest, DescribeConfigsRequest};
use serde::de::DeserializeOwned;
use shoal_client::{Error, Scope, Target, check, topic_name};
use shoal_metadata::Stamp;
use shoal_status::{DeletedTopics, MirroredTopic, Question, Status};

use kafka_protocol::messages::describe_configs_response::DescribeConfigsResult;

use super::{Cluster, tags_of};
use crate::catalog::{Catalog, Outline, Selection, Topic};

const TOPIC: i8 = 2;
const ASKING_FOR_MOVES: Duration = Duration::from_secs(3);
const DESCRIBE_ATTEMPTS: u32 = 5;
pub(crate) const GIVEN_TO_THE_TOPIC: i8 = 1;
const GIVEN_TO_ALL_BROKERS: i8 = 3;
pub(crate) const TOPICS_A_REQUEST: usize = 500;

pub(crate) fn configs_of(topic: &str) -> DescribeConfigsResource {
    let resource = DescribeConfigsResource::default().with_resource_type(TOPIC);
    resource.with_resource_name(topic.to_owned().into()).with_configuration_keys(None)
}

/// Those that come from the cluster's metadata, by topic. Each broker has its own file of further defaults.
fn shared_configs(results: &[DescribeConfigsResult]) -> BTreeMap<(&str, &str), Option<&str>> {
    let all = results.iter().flat_map(|topic| topic.configs.iter().map(move |config| (topic, config)));
    let shared = all.filter(|(_, it)| matches!(it.config_source, GIVEN_TO_THE_TOPIC | GIVEN_TO_ALL_BROKERS));
    shared
        .map(|(topic, it)| ((topic.resource_name.as_str(), it.name.as_str()), it.value.as_deref()))
        .collect()
}

impl Cluster {
    pub(crate) async fn catalog(&self, selection: &Selection, with_access: bool) -> Result<Catalog> {
        let metadata = self.list_topics(selection).await?;
        let (mut topics, mut ids) = (BTreeMap::new(), BTreeSet::new());
        for topic in metadata.topics.iter().filter(|topic| !topic.is_internal) {
            let Some(name) = topic.name.as_ref().filter(|name| selection.has(name)) else { continue };
            self.needed(&format!("describe {}", name.0), check(topic.error_code, None))?;
            ensure!(
                !topic.topic_id.is_nil() && ids.insert(topic.topic_id),
                "{} gives {} no topic id of its own, so it cannot be told from other topics; Kafka needs \
                 inter.broker.protocol.version=2.8 or later",
                self.role,
                name.0
            );
            let partitions = || topic.partitions.iter();
            let described = Topic {
                id: topic.topic_id,
                partitions: partitions().len() as i32,
                // One that is being moved has more for a while.
                copies: partitions().map(|it| it.replica_nodes.len()).min().unwrap_or(1),
                epoch: partitions().map(|it| it.leader_epoch).fold(0, i32::max),
                ..Topic::default()
            };
            topics.insert(name.to_string(), described);
        }
        let mut topics = self.with_configs(topics, selection).await?;
        if self.role == super::SOURCE && self.is_kafka().await {
            self.inherit_from_replicas(&metadata, &mut topics).await?;
        }
        Ok(Catalog {
            cluster: metadata.cluster_id.as_deref().unwrap_or_default().to_owned(),
            brokers: metadata.brokers.len(),
            topics,
            access: if with_access { Some(self.access().await?) } else { None },
            ..Catalog::default()
        })
    }

    /// Of a mirror's source, with its alarm and its closures.
    pub(crate) async fn standing_catalog(&self, selection: &Selection, with_access: bool) -> Result<Catalog> {
        let catalog = self.catalog(selection, with_access).await?;
        let (alarm, closures) = tokio::try_join!(self.alarm(), self.closures())?;
        Ok(Catalog { alarm, closures, ..catalog })
    }

    /// A partition that is being moved lists the replicas that leave and those that arrive. Gives whether any did.
    ///
    /// Only a topic's first copy needs this, and it does without if the controller does not tell.
    pub(crate) async fn discount_moves(&self, catalog: &mut Catalog) -> bool {
        let reading = async { tokio::try_join!(self.client.moves(), self.client.metadata(None)) };
        let Ok(Ok((moves, metadata))) = tokio::time::timeout(ASKING_FOR_MOVES, reading).await else {
            return false;
        };
        let mut has_changed = false;
        for listed in &metadata.topics {
            let Some(name) = listed.name.as_ref().map(|it| it.as_str()) else { continue };
            let Some(topic) = catalog.topics.get_mut(name).filter(|it| it.id == listed.topic_id) else {
                continue;
            };
            let staying = listed.partitions.iter().map(|it| {
                let destination = moves.get(name).and_then(|moves| moves.get(&it.partition_index));
                destination.map_or(it.replica_nodes.len(), Vec::len)
            });
            let copies = staying.min().unwrap_or(topic.copies);
            has_changed |= std::mem::replace(&mut topic.copies, copies) != copies;
        }
        has_changed
    }

    /// Of a Shoal, with those that are down.
    pub(crate) async fn brokers_on_record(&self) -> Result<usize> {
        let status: Status = self.needed("count the brokers", self.client.ask(&Question::Status).await)?;
        Ok(status.brokers.iter().filter(|it| !it.draining).count())
    }

    /// Leaves out those that have just been deleted. A broker that is behind says the same of a new topic, so a list must agree.
    async fn with_configs(
        &self,
        mut lacking: BTreeMap<String, Topic>,
        selection: &Selection,
    ) -> Result<BTreeMap<String, Topic>> {
        let mut described = BTreeMap::new();
        for attempt in 0..DESCRIBE_ATTEMPTS {
            let mut found = lacking.clone();
            for names in Vec::from_iter(lacking.keys().cloned()).chunks(TOPICS_A_REQUEST) {
                self.needed("read the topics' configs", self.add_configs(names, &mut found).await)?;
            }
            lacking.retain(|name, _| !found.contains_key(name));
            described.extend(found);
            if !lacking.is_empty() {
                tokio::time::sleep(self.client.config().retry_backoff * attempt).await;
                let listed = self.outline(selection).await?;
                lacking.retain(|_, topic| listed.0.contains_key(&topic.id));
            }
            if lacking.is_empty() {
                return Ok(described);
            }
        }
        bail!("the brokers of {} disagree on whether they have {:?}", self.role, lacking.keys())
    }

    /// A cheaper look than [`Self::catalog`].
    pub(crate) async fn outline(&self, selection: &Selection) -> Result<Outline> {
        let metadata = self.list_topics(selection).await?;
        let chosen = metadata
            .topics
            .iter()
            .filter(|it| !it.is_internal && it.name.as_ref().is_some_and(|name| selection.has(name)));
        Ok(Outline(chosen.map(|it| (it.topic_id, it.partitions.len() as i32)).collect()))
    }

    /// A sentence for each exclusion that fits no topic here.
    pub async fn idle_exclusions(&self, selection: &Selection) -> Result<Vec<String>> {
        if selection.excluded.is_empty() {
            return Ok(Vec::new());
        }
        let topics = self.needed("list the topics", self.client.metadata(None).await)?.topics;
        let names = Vec::from_iter(topics.iter().filter_map(|it| Some(it.name.as_ref()?.as_str())));
        Ok(selection.idle_exclusions(&names).collect())
    }

    async fn add_configs(
        &self,
        names: &[String],
        topics: &mut BTreeMap<String, Topic>,
    ) -> shoal_client::Result<()> {
        let resources = names.iter().map(|name| configs_of(name));
        let request = DescribeConfigsRequest::default().with_resources(resources.collect());
        let is_gone = |code| code == ResponseError::UnknownTopicOrPartition.code();
        let describing = self.ask_informed(
            &request,
            |response| {
                let mut others = response.results.iter().filter(|it| !is_gone(it.error_code));
                others.try_for_each(|it| check(it.error_code, it.error_message.as_deref()))?;
                Ok(response.results)
            },
            |a, b| shared_configs(a) == shared_configs(b),
        );
        for result in describing.await? {
            if is_gone(result.error_code) {
                topics.remove(result.resource_name.as_str());
            }
            let Some(topic) = topics.get_mut(result.resource_name.as_str()) else { continue };
            for (config, value) in result.configs.iter().filter_map(|it| Some((it, it.value.as_ref()?))) {
                topic.configs.insert(config.name.to_string(), value.to_string());
                topic
                    .given
                    .extend((config.config_source == GIVEN_TO_THE_TOPIC).then(|| config.name.to_string()));
            }
            crate::closing::leave_out_closing(topic);
        }
        Ok(())
    }

    /// By name, and with every change that has been made so far.
    pub(crate) async fn mirrors(&self) -> Result<BTreeMap<String, MirroredTopic>> {
        let mirrors: Vec<MirroredTopic> = match self.client.ask(&Question::Mirrors).await {
            Err(Error::Unsupported(_)) => {
                bail!("--bootstrap must name a cluster of Shoal, as only that keeps offsets")
            }
            outcome => self.needed("list the mirrored topics", outcome)?,
        };
        Ok(mirrors.into_iter().map(|it| (it.name.clone(), it)).collect())
    }

    /// Kafka has none, and nor has a Shoal of an early cluster version.
    pub(crate) async fn mirrors_if_any(&self) -> Result<Vec<MirroredTopic>> {
        self.needed("list the mirrored topics", self.ask_if_known(&Question::Mirrors).await)
    }

    /// Release 0.3.0 does not tell.
    pub(crate) async fn deleted_topics(&self) -> Result<Option<DeletedTopics>> {
        self.needed("ask about deleted topics", self.ask_if_known(&Question::DeletedTopics).await)
    }

    pub(super) async fn ask_if_known<T: DeserializeOwned + Default>(
        &self,
        question: &Question,
    ) -> shoal_client::Result<T> {
        match self.client.ask(question).await {
            Err(Error::Unsupported(_)) => Ok(T::default()),
            Err(error) if error.code() == Some(ResponseError::InvalidRequest) => Ok(T::default()),
            outcome => outcome,
        }
    }

    pub(crate) async fn configure(
        &self,
        scope: Scope<'_>,
        changes: &[(String, Option<String>)],
        stamp: Stamp,
    ) -> shoal_client::Result<()> {
        self.client.change_settings_tagged(scope, changes, tags_of(stamp)).await
    }

    /// Those of a Shoal that somebody has given.
    pub(crate) async fn settings(&self) -> Result<BTreeMap<String, String>> {
        let settings = self.needed("read the settings", self.client.settings(Scope::Cluster).await)?;
        Ok(settings.into_iter().filter(|it| !it.is_default).map(|it| (it.name, it.value)).collect())
    }

    /// Why no topic could have these configs, if none could.
    pub(crate) async fn objection_to(&self, configs: &BTreeMap<String, String>) -> Result<Option<String>> {
        let configs = configs.iter().map(|(name, value)| {
            CreatableTopicConfig::default()
                .with_name(name.clone().into())
                .with_value(Some(value.clone().into()))
        });
        let topic = CreatableTopic::default()
            .with_name(topic_name("__shoal_mirror_rehearsal"))
            .with_num_partitions(1)
            .with_replication_factor(-1)
            .with_configs(configs.collect());
        let request = CreateTopicsRequest::default().with_topics(vec![topic]).with_validate_only(true);
        let rehearsal = self.client.call(Target::Any, &request, |response| {
            response.topics.iter().try_for_each(|it| check(it.error_code, it.error_message.as_deref()))
        });
        match rehearsal.await {
            Err(error) if error.code() == Some(ResponseError::InvalidConfig) => Ok(Some(error.to_string())),
            // The configs have passed, and only this topic's made-up replicas would need a broker in maintenance.
            Err(error) if error.code() == Some(ResponseError::InvalidRequest) => Ok(None),
            outcome => self.needed("try a topic's configs", outcome).map(|()| None),
        }
    }
}
