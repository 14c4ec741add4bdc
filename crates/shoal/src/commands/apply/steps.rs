//! The requests that make a file's changes, in an order that may be cut short anywhere.
//!
//! A topic's configs come from two places: its own, and the cluster's defaults. A mixture of old and new can delete what
//! neither does. So each topic goes from its old configs to its new ones in one request. If defaults change too, that
//! request *pins* the new ones as the topic's own, and a later one takes the pins away.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use shoal_client::{Client, NewTopic, Scope, Tags};
use shoal_metadata::{Settings, TopicConfig};

use super::changes::{Change, ConfigChange};
use super::file::Declared;
use crate::commands::acl::{self, Binding};
use crate::commands::quota::{self, Quota};
use crate::commands::topic::replicas::begin_resizing;

/// `None` restores the default.
type Values = Vec<(String, Option<String>)>;

pub enum Step {
    /// Of a topic, or else of the cluster.
    Configure(Option<String>, Values),
    Unpin(String, Values),
    Create(NewTopic),
    Grow(String, u32),
    Resize(String, u16),
    AddAcl(Binding),
    RemoveAcl(Binding),
    ReplaceQuota(Quota),
}

/// The `changes` are those from `present` to `wanted`.
pub fn of(changes: &[Change], present: &Declared, wanted: &Declared) -> Result<Vec<Step>> {
    let defaults = changed_defaults(present, wanted)?;
    let (mut topics, mut settings, mut unpinning, mut rest) = (vec![], vec![], vec![], vec![]);
    let mut pins = |name: &String| {
        let own = wanted.topics.as_ref().and_then(|it| it.get(name)).map(|it| &it.configs.0);
        let mut pins = defaults.clone();
        pins.retain(|key, _| own.is_none_or(|it| !it.contains_key(key)));
        if !pins.is_empty() {
            unpinning.push(Step::Unpin(name.clone(), pins.keys().map(|key| (key.clone(), None)).collect()));
        }
        pins
    };
    let value = |it: &ConfigChange| (it.name.clone(), it.to.as_ref().map(|it| it.value.clone()));
    for change in changes {
        match change {
            Change::Configs(None, each) => {
                settings.push(Step::Configure(None, each.iter().map(value).collect()))
            }
            Change::Configs(Some(name), each) => {
                let pinned = pins(name).into_iter().map(|(key, value)| (key, Some(value)));
                let values = BTreeMap::from_iter(each.iter().map(value).chain(pinned));
                topics.push(Step::Configure(Some(name.clone()), values.into_iter().collect()));
            }
            Change::Create(name, topic) => topics.push(Step::Create(NewTopic {
                name: name.clone(),
                partitions: topic.partitions as i32,
                copies: topic.replication_factor as i16,
                settings: topic.configs.given().into_iter().chain(pins(name)).collect(),
            })),
            Change::Grow { topic, to, .. } => rest.push(Step::Grow(topic.clone(), *to)),
            Change::Resize { topic, to, .. } => rest.push(Step::Resize(topic.clone(), *to)),
            Change::AddAcl(acl) => rest.push(Step::AddAcl(acl.clone())),
            Change::RemoveAcl(acl) => rest.push(Step::RemoveAcl(acl.clone())),
            Change::SetQuota(quota) => rest.push(Step::ReplaceQuota(quota.clone())),
            Change::RemoveQuota(quota) => rest.push(Step::ReplaceQuota(Quota {
                producer_byte_rate: None,
                consumer_byte_rate: None,
                ..quota.clone()
            })),
        }
    }
    Ok([topics, settings, unpinning, rest].into_iter().flatten().collect())
}

/// The new default of each config of topics whose default changes.
fn changed_defaults(present: &Declared, wanted: &Declared) -> Result<BTreeMap<String, String>> {
    let Some((present, wanted)) = present.settings.as_ref().zip(wanted.settings.as_ref()) else {
        return Ok(BTreeMap::new());
    };
    let (old, new) = (Settings::parse(present.given())?, Settings::parse(wanted.given())?);
    let changed = TopicConfig::KEYS.iter().filter_map(|key| {
        let [old, new] =
            [&old, &new].map(|it| it.topic_defaults.given.get(key.name).map_or(key.default, String::as_str));
        (old != new).then(|| (key.name.to_owned(), new.to_owned()))
    });
    Ok(changed.collect())
}

/// Fails as a step would, as far as that shows before those ahead of it are made.
pub async fn rehearse(client: &Client, step: &Step) -> Result<()> {
    match step {
        Step::Configure(Some(topic), values) => client.rehearse_settings(Scope::Topic(topic), values).await?,
        Step::Configure(None, values) => {
            // Whether this one fits the tiered topics depends on the configs that those are about to get.
            let values = Vec::from_iter(values.iter().filter(|it| it.0 != "log.cleanup.policy").cloned());
            client.rehearse_settings(Scope::Cluster, &values).await?
        }
        Step::Create(topic) => client.create_or_rehearse(topic, true).await?,
        Step::Grow(topic, to) => client.grow_or_rehearse(topic, *to as i32, true).await?,
        Step::Resize(topic, to) => begin_resizing(client, topic, (*to).into(), true).await?,
        Step::AddAcl(binding) => {
            let acl = binding.to_acl()?;
            let star =
                (acl.prefixed && acl.name.ends_with('*')).then_some("Write a prefix without its star.");
            if let Some(flaw) = acl.flaw().or(star).or(acl.void_denial()) {
                bail!("{binding}: {flaw}");
            }
        }
        Step::Unpin(..) | Step::RemoveAcl(_) | Step::ReplaceQuota(_) => {}
    }
    Ok(())
}

/// The `tags` name the plan.
pub async fn make(client: &Client, step: &Step, tags: Tags) -> Result<()> {
    match step {
        Step::Configure(None, values) => client.change_settings_tagged(Scope::Cluster, values, tags).await?,
        Step::Configure(Some(topic), values) | Step::Unpin(topic, values) => {
            client.change_settings_tagged(Scope::Topic(topic), values, tags).await?
        }
        Step::Create(topic) => client.create_topic(topic).await?,
        Step::Grow(topic, to) => client.grow_topic(topic, *to as i32).await?,
        Step::Resize(topic, to) => begin_resizing(client, topic, (*to).into(), false).await?,
        Step::AddAcl(acl) => _ = acl::add(client, vec![acl.to_wire()?], tags).await?,
        Step::RemoveAcl(acl) => _ = acl::remove(client, vec![acl.to_wire()?], tags).await?,
        Step::ReplaceQuota(quota) => quota::replace(client, quota).await?,
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::apply::changes;

    type Given = BTreeMap<String, String>;

    fn file(defaults: [&str; 2], own: [&str; 2]) -> Declared {
        let lines = |prefix, [policy, age]: [&str; 2]| {
            let given =
                [("cleanup.policy", policy), ("retention.ms", age)].into_iter().filter(|it| !it.1.is_empty());
            String::from_iter(given.map(|(name, value)| format!("\"{prefix}{name}\" = \"{value}\"\n")))
        };
        let topic = "[topics.t]\npartitions = 1\nreplication_factor = 1\n[topics.t.configs]";
        Declared::parse(&format!("[settings]\n{}{topic}\n{}", lines("log.", defaults), lines("", own)))
            .unwrap()
    }

    fn given(file: &Declared) -> [Given; 2] {
        [file.settings.as_ref().unwrap().given(), file.topics.as_ref().unwrap()["t"].configs.given()]
    }

    fn in_force([settings, own]: [Given; 2]) -> shoal_base::Retention {
        Settings::parse(settings).unwrap().config_of("t", &TopicConfig::parse(own).unwrap()).retention
    }

    #[test]
    fn after_every_step_a_topic_keeps_what_it_kept_at_the_start_or_will_at_the_end() {
        let halves =
            ["", "compact", "delete"].map(|policy| ["", "5s", "30d"].map(|age| [policy, age])).concat();
        let files =
            Vec::from_iter(halves.iter().flat_map(|&it| halves.iter().map(move |&own| file(it, own))));
        for (present, wanted) in files.iter().flat_map(|it| files.iter().map(move |other| (it, other))) {
            let (mut state, ends) = (given(present), [present, wanted].map(|it| in_force(given(it))));
            for step in of(&changes::between(present, wanted).unwrap(), present, wanted).unwrap() {
                let (changed, values) = match step {
                    Step::Configure(None, values) => (&mut state[0], values),
                    Step::Configure(_, values) | Step::Unpin(_, values) => (&mut state[1], values),
                    _ => panic!("only configs differ"),
                };
                for (name, value) in values {
                    changed.remove(&name);
                    changed.extend(value.map(|it| (name, it)));
                }
                assert!(
                    ends.contains(&in_force(state.clone())),
                    "{state:?} on the way to {:?}",
                    given(wanted)
                );
            }
            assert_eq!(state, given(wanted));
        }
    }
}
