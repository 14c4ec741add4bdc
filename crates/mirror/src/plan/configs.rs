//! Which configs a copy must be given to behave as its source does. What a topic inherits there counts as much as its own.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use shoal_metadata::{Settings, TopicConfig};

use super::Plan;
use crate::catalog::Topic;
use crate::cluster::Cluster;

type Given = BTreeMap<String, String>;

/// The target has the last word on what it takes. This remembers, for each set that it was shown, what it refused and why.
#[derive(Default)]
pub struct Configs(BTreeMap<Given, Given>);

impl Configs {
    pub async fn wanted(
        &mut self,
        target: &Cluster,
        settings: &Settings,
        name: &str,
        topic: &Topic,
        plan: &mut Plan,
    ) -> Result<Given> {
        for config in &topic.disputed {
            let value = &topic.configs[config];
            plan.note(
                format!("topic {name}"),
                format!("its brokers differ in {config}, and the copy gets {value}"),
            );
        }
        let mut wanted = topic.configs.clone();
        wanted.retain(|config, value| {
            let key = TopicConfig::KEYS.iter().find(|key| key.name == config).filter(|key| key.has_effect());
            let is_other_default =
                key.is_some_and(|key| settings.inherited_by(name, key).unwrap_or(key.default) != value);
            is_followed(topic, config) && (topic.given.contains(config) || is_other_default)
        });
        if !self.0.contains_key(&wanted) {
            self.0.insert(wanted.clone(), refusals(target, wanted.clone()).await?);
        }
        for (config, why) in &self.0[&wanted] {
            let value = wanted.remove(config).expect("only what was shown is refused");
            plan.note(format!("topic {name}"), format!("{config}={value:?} is left out. {why}"));
        }
        Ok(wanted)
    }
}

async fn refusals(target: &Cluster, mut configs: Given) -> Result<Given> {
    let mut refusals = Given::new();
    while !configs.is_empty()
        && let Some(objection) = target.objection_to(&configs).await?
    {
        // One config's name may be a part of another's.
        let words = objection.split(|it: char| !it.is_alphanumeric() && !"._-".contains(it));
        let named = words.map(|word| word.trim_end_matches('.')).find(|&word| configs.contains_key(word));
        let config = named.context(objection.clone())?.to_owned();
        configs.remove(&config);
        refusals.insert(config, objection);
    }
    Ok(refusals)
}

/// Throttles name the source's brokers. And a copy may be tiered though its source is not.
fn is_followed(source: &Topic, config: &str) -> bool {
    let is_tiered = source.configs.get("remote.storage.enable").is_some_and(|it| it == "true");
    !config.ends_with(".throttled.replicas")
        && (is_tiered || !config.starts_with("remote.") && !config.starts_with("local."))
}

/// `None` restores the default.
pub fn changes(source: &Topic, wanted: &Given, copy: &Topic) -> Vec<(String, Option<String>)> {
    let is_set = |config: &String, value: &String| {
        copy.given.contains(config)
            && copy.configs.get(config) == Some(&shoal_metadata::tidy_config_value(value))
    };
    let set = wanted.iter().filter(|(config, value)| !is_set(config, value));
    let is_outdated = |config: &&String| {
        source.configs.contains_key(*config) && is_followed(source, config) && !wanted.contains_key(*config)
    };
    let unset = copy.given.iter().filter(is_outdated).map(|config| (config.clone(), None));
    set.map(|(config, value)| (config.clone(), Some(value.clone()))).chain(unset).collect()
}
