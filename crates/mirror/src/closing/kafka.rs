//! Closes Kafka's topics by two configs, with which it refuses every record and still takes the markers of transactions.
//!
//! A marker has 78 bytes, and Kafka never compresses one. It compresses every other batch, and gzip makes none smaller than
//! 81 bytes. A limit of 0 would refuse markers too, and a transaction that touched the topic could then never end.
//! See journal/closing-kafka.md.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use kafka_protocol::ResponseError::{TopicAuthorizationFailed, UnknownTopicOrPartition};
use kafka_protocol::messages::DescribeConfigsRequest;
use shoal_client::{Scope, Target, check};
use shoal_metadata::{ClosedLimit, Closure, Move};
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use super::Closing;
use crate::catalog::{Catalog, Topic};
use crate::cluster::Mirrored;
use crate::cluster::topics::{GIVEN_TO_THE_TOPIC, TOPICS_A_REQUEST, configs_of};
use crate::ends::Name;

const CLOSED: [(&str, &str); 2] = [("compression.type", "gzip"), ("max.message.bytes", "80")];

/// The values of those two configs that are a topic's own, and not defaults.
type Own = BTreeMap<String, String>;

fn is_closed(configs: &BTreeMap<String, String>) -> bool {
    CLOSED.iter().all(|&(config, value)| configs.get(config).is_some_and(|it| it == value))
}

/// Of a topic that was closed once.
fn closure_by(own: &Own) -> Closure {
    if is_closed(own) { Closure::Closed } else { Closure::Reopened }
}

/// The source's topics that were closed for a promotion, whether or not the promoted ones still exist.
fn names_that_were_closed(target: &Mirrored, catalog: &Catalog) -> Vec<Name> {
    let was_closed = |&(name, topic): &(&String, &Topic)| {
        let source = catalog.source_of(topic);
        match target.topics.get(name).filter(|it| it.mirror.source == source) {
            Some(copy) => copy.mirror.is_promoted && target.of(copy).source_limit.is_some(),
            None => target.view.moves.get(&source) == Some(&Move::DeletedAfterClosing),
        }
    };
    let closed = catalog.topics.iter().filter(was_closed);
    closed.map(|(name, it)| Name { text: name.clone(), source_id: it.id, copy_id: Uuid::max() }).collect()
}

/// Takes the configs of a closing out of a topic's description, so that its copies keep the values that they have.
pub(crate) fn leave_out_closing(topic: &mut Topic) {
    if is_closed(&topic.configs) {
        for (config, _) in CLOSED {
            topic.configs.remove(config);
            topic.given.remove(config);
        }
    }
}

impl Closing<'_> {
    /// Gives `false` if this user may not. The copies remember the topics' own values first.
    pub(super) async fn close_kafka(&self, topics: &[&Name]) -> Result<bool> {
        let own =
            self.source.needed("read the topics' configs", self.own_values(Target::Any, topics).await)?;
        let close = async |topic: &&Name| {
            let before = own.get(&topic.text).filter(|it| !is_closed(it)).cloned();
            let is_open = before.is_some();
            if let Some(before) = before {
                self.target.note_source_limit(topic.copy_id, Some(ClosedLimit { before })).await?;
            }
            match self
                .configure(topic, &CLOSED.map(|(config, value)| (config.into(), value.into())).into())
                .await
            {
                Err(error) if error.code() == Some(TopicAuthorizationFailed) && is_open => {
                    self.target.note_source_limit(topic.copy_id, None).await.map(|()| false)
                }
                Err(error) if error.code() == Some(TopicAuthorizationFailed) => Ok(true),
                outcome => self.source.needed(&format!("close {}", topic.text), outcome).map(|()| true),
            }
        };
        let are_closed = crate::at_once(topics, close).await.into_iter().collect::<Result<Vec<_>>>()?;
        let closed = topics.iter().zip(&are_closed).filter(|(_, is_closed)| **is_closed).map(|(&it, _)| it);
        self.await_replicas(&Vec::from_iter(closed), true).await?;
        Ok(!are_closed.contains(&false))
    }

    /// Gives the topics the values that their copies remember.
    pub(super) async fn open_kafka(&self, topics: &[&Name]) -> Result<()> {
        let copies = self.target.copies().await?.topics;
        let before = |topic: &Name| Some(&copies.get(&topic.copy_id)?.source_limit.as_ref()?.before);
        let noted = Vec::from_iter(topics.iter().filter_map(|&topic| Some((topic, before(topic)?))));
        let open = async |&(topic, before): &(&Name, &Own)| {
            self.source.needed(&format!("open {} again", topic.text), self.configure(topic, before).await)
        };
        crate::at_once(&noted, open).await.into_iter().collect::<Result<()>>()?;
        self.await_replicas(&Vec::from_iter(noted.iter().map(|&(topic, _)| topic)), false).await
    }

    /// By the topics' ids at Kafka. One that a promotion has closed, and that is open now, has been reopened.
    pub(super) async fn closures_at_kafka(&self, topics: &[&Name]) -> Result<BTreeMap<Uuid, Closure>> {
        let copies = self.target.copies().await?.topics;
        let own =
            self.source.needed("read the topics' configs", self.own_values(Target::Any, topics).await)?;
        let closure_of = |topic: &&Name| {
            let was_closed = copies.get(&topic.copy_id).is_some_and(|it| it.source_limit.is_some());
            let closure = closure_by(own.get(&topic.text)?);
            (was_closed || closure == Closure::Closed).then_some((topic.source_id, closure))
        };
        Ok(topics.iter().filter_map(closure_of).collect())
    }

    /// Gives the source's catalog the closures of the topics that a promotion has closed at Kafka, which keeps no word of a
    /// reopening. The target must have been read before, or a promotion since would pass for one that was called off.
    pub(crate) async fn add_closures_at_kafka(&self, target: &Mirrored, catalog: &mut Catalog) -> Result<()> {
        let closed = names_that_were_closed(target, catalog);
        let own = self.own_values(Target::Any, &Vec::from_iter(&closed)).await;
        let own = self.source.needed("read the topics' configs", own)?;
        let closures = closed.iter().filter_map(|it| Some((it.source_id, closure_by(own.get(&it.text)?))));
        catalog.closures.extend(closures);
        Ok(())
    }

    async fn configure(&self, topic: &Name, own: &Own) -> shoal_client::Result<()> {
        let changes = CLOSED.map(|(config, _)| (config.to_owned(), own.get(config).cloned()));
        self.source.client.change_settings(Scope::Topic(&topic.text), &changes).await
    }

    /// Until every running broker with a replica has the change. Any other hears of it before it hears that it leads.
    async fn await_replicas(&self, topics: &[&Name], are_closed: bool) -> Result<()> {
        let (client, names) = (&self.source.client, Vec::from_iter(topics.iter().map(|it| it.text.clone())));
        let give_up = Instant::now() + client.config().patience;
        loop {
            let metadata = self.source.needed("list the replicas", client.metadata(Some(&names)).await)?;
            let partitions = metadata.topics.iter().flat_map(|topic| &topic.partitions);
            let replicas = BTreeSet::from_iter(partitions.flat_map(|it| &it.replica_nodes));
            let brokers = metadata.brokers.iter().map(|it| it.node_id).filter(|it| replicas.contains(it));
            let lags = async |broker| {
                let own = self.own_values(Target::Broker(broker), topics).await;
                (!own.is_ok_and(|own| own.values().all(|it| is_closed(it) == are_closed))).then_some(broker.0)
            };
            let Some(broker) = crate::at_once(brokers, lags).await.into_iter().flatten().next() else {
                return Ok(());
            };
            ensure!(
                Instant::now() < give_up,
                "broker {broker} of the source has not heard of its topics' new configs"
            );
            sleep(client.config().retry_backoff).await;
        }
    }

    /// By name, as one broker has them. A topic that it does not know is left out.
    async fn own_values(
        &self,
        broker: Target<'_>,
        topics: &[&Name],
    ) -> shoal_client::Result<BTreeMap<String, Own>> {
        let mut all = BTreeMap::new();
        for topics in topics.chunks(TOPICS_A_REQUEST) {
            let configs = Vec::from(CLOSED.map(|(config, _)| config.into()));
            let resources =
                topics.iter().map(|it| configs_of(&it.text).with_configuration_keys(Some(configs.clone())));
            let request = DescribeConfigsRequest::default().with_resources(resources.collect());
            for result in self.source.client.call(broker, &request, |it| Ok(it.results)).await? {
                if result.error_code == UnknownTopicOrPartition.code() {
                    continue;
                }
                check(result.error_code, result.error_message.as_deref())?;
                let given = result.configs.iter().filter(|it| it.config_source == GIVEN_TO_THE_TOPIC);
                let own = given.filter_map(|it| Some((it.name.to_string(), it.value.as_ref()?.to_string())));
                all.insert(result.resource_name.to_string(), own.collect());
            }
        }
        Ok(all)
    }
}
