//! What a file declares, and the same of a cluster.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, bail, ensure};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use shoal_client::Client;
use shoal_status::{Configuration, ConfiguredTopic, Parts, Question};
use toml::{Table, Value};

use crate::commands::acl::Binding;
use crate::commands::quota::Quota;
use crate::commands::settings::{Assignment, assignment};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Declared {
    pub settings: Option<Configs>,
    pub topics: Option<BTreeMap<String, Topic>>,
    pub acls: Option<BTreeSet<Binding>>,
    pub quotas: Option<Vec<Quota>>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topic {
    pub partitions: u32,
    /// Of the partition that has fewest replicas.
    pub replication_factor: u16,
    #[serde(default, skip_serializing_if = "Configs::is_empty")]
    pub configs: Configs,
}

/// Only those that are set, by their names.
#[derive(Clone, Default)]
pub struct Configs(pub BTreeMap<String, Assignment>);

impl Declared {
    pub fn parse(text: &str) -> Result<Self> {
        let declared: Self = toml::from_str(text).map_err(|it| anyhow!("{}", it.to_string().trim_end()))?;
        ensure!(declared.parts() != Parts::default(), "it has no settings, topics, acls or quotas");
        for (name, Topic { partitions, replication_factor, .. }) in declared.topics.iter().flatten() {
            let is_in_range = |number: u32, most: u32| (1..=most).contains(&number);
            ensure!(is_in_range(*partitions, i32::MAX as u32), "{name} cannot have {partitions} partitions");
            let replicas = u32::from(*replication_factor);
            ensure!(is_in_range(replicas, i16::MAX as u32), "{name} cannot have {replicas} replicas");
        }
        declared.acls.iter().flatten().try_for_each(|it| it.to_acl().map(drop))?;
        let mut entities = BTreeSet::new();
        for quota in declared.quotas.iter().flatten() {
            ensure!(quota.entity() != (&None, &None), "a quota needs a user or a client_id");
            let rates =
                Vec::from_iter([quota.producer_byte_rate, quota.consumer_byte_rate].into_iter().flatten());
            ensure!(!rates.is_empty() && !rates.contains(&0), "a quota needs a rate above zero: {quota}");
            ensure!(entities.insert(quota.entity()), "this is the second of its user and client id: {quota}");
        }
        Ok(declared)
    }

    pub fn parts(&self) -> Parts {
        let Self { settings, topics, acls, quotas } = self;
        Parts {
            settings: settings.is_some(),
            topics: topics.is_some(),
            acls: acls.is_some(),
            quotas: quotas.is_some(),
        }
    }

    /// What the cluster has, and the index by which its controller can fence a plan.
    pub async fn of(client: &Client, parts: Parts) -> Result<(Self, Option<u64>)> {
        let Configuration { index, settings, topics, acls, quotas } =
            client.ask_whoever_knows(&Question::Configuration { parts }).await?;
        let topic = |(name, ConfiguredTopic { partitions, replication_factor, configs })| {
            (name, Topic { partitions, replication_factor, configs: Configs::stored(configs) })
        };
        let declared = Self {
            settings: settings.map(Configs::stored),
            topics: topics.map(|all| all.into_iter().map(topic).collect()),
            acls: acls.map(|all| all.into_iter().map(Binding::from).collect()),
            quotas: quotas.map(|all| all.into_iter().map(Quota::from).collect()),
        };
        Ok((declared, index))
    }
}

impl Configs {
    fn stored(given: BTreeMap<String, String>) -> Self {
        Self(given.into_iter().map(|(name, value)| (name.clone(), Assignment::stored(name, value))).collect())
    }

    pub fn given(&self) -> BTreeMap<String, String> {
        self.0.iter().map(|(name, it)| (name.clone(), it.value.clone())).collect()
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// To TOML, `retention.ms` without quotes is `ms` in a table `retention`.
    fn add(&mut self, prefix: &str, table: Table) -> Result<()> {
        for (key, value) in table {
            let name = format!("{prefix}{key}");
            let typed = match value {
                Value::Table(inner) => {
                    self.add(&format!("{name}."), inner)?;
                    continue;
                }
                Value::String(text) => text,
                Value::Array(_) => bail!("write the items of {name} in one string, with commas"),
                other => other.to_string(),
            };
            let set = assignment(&format!("{name}={typed}")).map_err(|why| anyhow!("{name}: {why}"))?;
            ensure!(self.0.insert(set.name.clone(), set).is_none(), "{name} is set twice");
        }
        Ok(())
    }
}

impl Serialize for Configs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, it)| (name, &it.value)))
    }
}

impl<'de> Deserialize<'de> for Configs {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut configs = Self::default();
        configs.add("", Table::deserialize(deserializer)?).map_err(de::Error::custom)?;
        Ok(configs)
    }
}
