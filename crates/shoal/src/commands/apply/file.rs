//! What a file declares, and the same of a cluster.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, bail, ensure};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use shoal_client::{Client, Scope};
use toml::{Table, Value};

use crate::commands::acl::{self, Binding};
use crate::commands::quota::{self, Quota};
use crate::commands::settings::{Assignment, assignment};
use crate::commands::topic::replicas::assignment_amid;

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

/// A user may lack the right to see a part that its file does not have.
#[derive(Clone, Copy, PartialEq)]
pub struct Parts {
    settings: bool,
    topics: bool,
    acls: bool,
    quotas: bool,
}

impl Parts {
    pub const ALL: Self = Self { settings: true, topics: true, acls: true, quotas: true };
    const NONE: Self = Self { settings: false, topics: false, acls: false, quotas: false };
}

impl Declared {
    pub fn parse(text: &str) -> Result<Self> {
        let declared: Self = toml::from_str(text).map_err(|it| anyhow!("{}", it.to_string().trim_end()))?;
        ensure!(declared.parts() != Parts::NONE, "it has no settings, topics, acls or quotas");
        for (name, Topic { partitions, replication_factor, .. }) in declared.topics.iter().flatten() {
            let is_in_range = |number: u32, most: u32| (1..=most).contains(&number);
            ensure!(is_in_range(*partitions, i32::MAX as u32), "{name} cannot have {partitions} partitions");
            let replicas = u32::from(*replication_factor);
            ensure!(is_in_range(replicas, i16::MAX as u32), "{name} cannot have {replicas} replicas");
        }
        declared.acls.iter().flatten().try_for_each(|it| it.to_wire().map(drop))?;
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

    pub async fn of(client: &Client, parts: Parts) -> Result<Self> {
        Ok(Self {
            settings: if parts.settings { Some(Configs::of(client, Scope::Cluster).await?) } else { None },
            topics: if parts.topics { Some(topics(client).await?) } else { None },
            acls: if parts.acls { acl::bindings(client).await? } else { None },
            quotas: if parts.quotas { Some(quota::quotas(client).await?) } else { None },
        })
    }
}

async fn topics(client: &Client) -> Result<BTreeMap<String, Topic>> {
    // A broker answers this only once the controller has confirmed its metadata, so no list of topics is old.
    let moves = client.moves().await?;
    let mut topics = BTreeMap::new();
    for listed in client.metadata(None).await?.topics.into_iter().filter(|it| !it.is_internal) {
        let name = listed.name.unwrap_or_default().to_string();
        let assignment = assignment_amid(client, &name, &moves).await?;
        let topic = Topic {
            partitions: assignment.len() as u32,
            replication_factor: assignment.values().map(Vec::len).min().unwrap_or(0) as u16,
            configs: Configs::of(client, Scope::Topic(&name)).await?,
        };
        topics.insert(name, topic);
    }
    Ok(topics)
}

impl Configs {
    async fn of(client: &Client, scope: Scope<'_>) -> Result<Self> {
        let own = client.settings(scope).await?.into_iter().filter(|it| it.is_own);
        Ok(Self(own.map(|it| (it.name.clone(), Assignment::stored(it.name, it.value))).collect()))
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
