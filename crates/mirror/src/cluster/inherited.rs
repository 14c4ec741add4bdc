//! What Kafka's topics inherit. Each broker has its own file of defaults, and only those of a topic's replicas bear on its records.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use kafka_protocol::messages::{DescribeConfigsRequest, MetadataResponse};
use shoal_client::{BrokerId, Target};
use tokio::time::timeout;

use super::Cluster;
use super::topics::{GIVEN_TO_THE_TOPIC, configs_of};
use crate::catalog::Topic;

/// If none of a topic's brokers answers within this, they count with what they last said.
const ASKING: Duration = Duration::from_secs(2);

/// What one broker gives the topics that have no value of their own.
pub(super) type Defaults = BTreeMap<String, String>;

impl Cluster {
    /// The topics have the configs that any broker has told.
    pub(super) async fn inherit_from_replicas(
        &self,
        metadata: &MetadataResponse,
        topics: &mut BTreeMap<String, Topic>,
    ) -> Result<()> {
        let replicas = BTreeMap::from_iter(metadata.topics.iter().filter_map(|topic| {
            let brokers = topic.partitions.iter().flat_map(|it| it.replica_nodes.iter().copied());
            Some((topic.name.as_ref()?.as_str(), BTreeSet::from_iter(brokers)))
        }));
        // Topics that have values of their own for the same configs inherit alike.
        let samples = BTreeMap::from_iter(topics.iter().map(|(name, topic)| (&topic.given, name)));
        let request = DescribeConfigsRequest::default()
            .with_resources(samples.values().map(|it| configs_of(it)).collect());
        let holders = BTreeSet::from_iter(topics.keys().flat_map(|name| &replicas[name.as_str()]));
        let live = metadata.brokers.iter().map(|it| it.node_id).filter(|it| holders.contains(it));
        let told =
            join_all(live.map(async |broker| (broker, self.defaults_of(broker, &request).await))).await;

        let mut known = self.defaults.write().expect("nobody panics with the lock");
        let told =
            BTreeMap::from_iter(told.into_iter().filter_map(|(broker, defaults)| Some((broker, defaults?))));
        known.extend(told.clone());
        let mut merged = BTreeMap::new();
        for (name, topic) in topics {
            let brokers = &replicas[name.as_str()];
            let inherited: &BTreeMap<_, _> = merged.entry(brokers).or_insert_with(|| {
                let mut values = BTreeMap::<_, BTreeSet<_>>::new();
                let latest = if brokers.iter().any(|it| told.contains_key(it)) { &told } else { &*known };
                for (config, value) in brokers.iter().filter_map(|it| latest.get(it)).flatten() {
                    values.entry(config).or_default().insert(value.as_str());
                }
                values
            });
            ensure!(
                !inherited.is_empty(),
                "no broker of the source that has a replica of {name} tells its configs; start one, or add --exclude {name}"
            );
            for (&config, values) in inherited.iter().filter(|(config, _)| !topic.given.contains(**config)) {
                // A closed topic's are left out.
                let Some(value) = topic.configs.get_mut(config) else { continue };
                *value = keeping_most(config, values).with_context(|| {
                    format!("the brokers of the source differ in the {config} of {name}; set it on the topic")
                })?;
                topic.disputed.extend((values.len() > 1).then(|| config.clone()));
            }
        }
        Ok(())
    }

    async fn defaults_of(&self, broker: BrokerId, request: &DescribeConfigsRequest) -> Option<Defaults> {
        let response =
            timeout(ASKING, self.client.call_once(Target::Broker(broker), request)).await.ok()?.ok()?;
        response.results.iter().all(|it| it.error_code == 0).then_some(())?;
        let configs = response.results.iter().flat_map(|it| &it.configs);
        let own = configs.filter(|it| it.config_source != GIVEN_TO_THE_TOPIC);
        Some(own.filter_map(|it| Some((it.name.to_string(), it.value.as_ref()?.to_string()))).collect())
    }
}

/// Of the values that brokers have for a config. `None` if each deletes something that another keeps.
fn keeping_most(config: &str, values: &BTreeSet<&str>) -> Option<String> {
    if config == "cleanup.policy" {
        let policies = |value: &&str| BTreeSet::from_iter(value.split(',').map(|it| it.trim().to_owned()));
        let least = values.iter().find(|a| values.iter().all(|b| policies(a).is_subset(&policies(b))));
        return least.map(|&it| it.into());
    }
    // A negative retention has no limit.
    let size = |value: &str| {
        value
            .parse::<f64>()
            .ok()
            .map(|it| if it < 0.0 && config.contains("retention") { f64::MAX } else { it })
    };
    values.iter().max_by(|a, b| size(a).partial_cmp(&size(b)).unwrap_or(Ordering::Equal)).map(|&it| it.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `journal/bugs/another-kafka-brokers-retention-empties-the-copy.md`
    #[test]
    fn of_the_values_of_several_brokers_the_one_that_keeps_most_is_taken() {
        for (config, values, expected) in [
            ("retention.ms", ["9000", "10000"], Some("10000")),
            ("retention.bytes", ["-1", "10000"], Some("-1")),
            ("cleanup.policy", ["compact,delete", "delete"], Some("delete")),
            ("cleanup.policy", ["compact", "delete"], None),
        ] {
            assert_eq!(keeping_most(config, &values.into()).as_deref(), expected);
        }
    }
}
