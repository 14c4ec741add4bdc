//! A copy compacts by itself, and gets its source's configs only with the next plan. So what has been read of a compacted topic is
//! written only if the source is then seen to have kept its rules. Otherwise the copy could remove what the source keeps.
//! Likewise a copy is given new rules only if the source is seen to have them still, while the topic's records wait.
//!
//! That does not bind a second mirror. So from cluster version 11 on, a copy compacts only what an *allowance* covers.

use std::collections::BTreeMap;
use std::sync::RwLock;

use anyhow::Result;
use kafka_protocol::messages::DescribeConfigsRequest;
use shoal_base::Offset;
use shoal_metadata::CopyNote;

use super::notes::notes_of_ends;
use super::topics::configs_of;
use super::{Answer, Asked, Cluster, by_topic};
use crate::catalog::Selection;
use crate::ends::{Key, Outcome};

const RULES: [&str; 3] = ["cleanup.policy", "min.compaction.lag.ms", "delete.retention.ms"];
const CHANGED: &str = "the source has changed how the topic is compacted, and its records wait until the copy has those configs";

#[derive(PartialEq, Eq)]
pub(crate) struct Rules([Option<String>; RULES.len()]);

impl Rules {
    pub fn of(value_of: impl Fn(&str) -> Option<String>) -> Self {
        Self(RULES.map(value_of))
    }

    pub fn include(config: &str) -> bool {
        RULES.contains(&config)
    }
}

/// For each topic whose copy is compacted, the source's rules that the copy has been given.
#[derive(Default)]
pub(crate) struct CopiedRules(RwLock<BTreeMap<String, Rules>>);

impl CopiedRules {
    pub fn replace(&self, rules: BTreeMap<String, Rules>) {
        *self.0.write().expect("nobody panics with the lock") = rules;
    }

    /// The copy is about to be given others. No source has these, so its records wait for the next plan.
    pub fn suspend(&self, topic: &str) {
        self.0.write().expect("nobody panics with the lock").insert(topic.into(), Rules::of(|_| None));
    }

    fn are(&self, topic: &str, wanted: impl Fn(&Rules) -> bool) -> bool {
        self.0.read().expect("nobody panics with the lock").get(topic).is_some_and(wanted)
    }
}

impl Cluster {
    /// The notes by which a copy may compact as this source does now. It has reached these ends, in all partitions of some topics.
    pub(crate) async fn allowance(&self, ends: &[(Key, Offset)]) -> Result<Vec<CopyNote>> {
        let names = BTreeMap::from_iter(ends.iter().map(|(key, _)| (key.topic.copy_id, &key.topic)));
        if names.is_empty() {
            return Ok(Vec::new());
        }
        let included = names.values().map(|it| it.text.clone()).collect();
        let now = self.catalog(&Selection { included, excluded: Vec::new() }, false).await?;
        let with_terms = |note: CopyNote| {
            let name = names[&note.topic?];
            let topic =
                now.topics.get(&name.text).filter(|it| it.id == name.source_id && it.is_compacted())?;
            let [_, lag, life] = RULES.map(|rule| topic.configs.get(rule).and_then(|it| it.parse().ok()));
            let terms = CopyNote::terms(lag.unwrap_or(0), life.unwrap_or(0));
            Some(CopyNote { text: Some(format!("{} {terms}", note.text?)), ..note })
        };
        let notes = notes_of_ends(CopyNote::COMPACTABLE, ends.iter().map(|(key, end)| (key, end)));
        Ok(notes.into_iter().filter_map(with_terms).collect())
    }

    pub(super) async fn confirm_rules(&self, keys: &[Key]) -> Vec<Outcome<()>> {
        let describe = async |leader, asked: Vec<Asked<'_, Key>>| {
            let resources = by_topic(&asked).map(|asked| {
                configs_of(&asked[0].name).with_configuration_keys(Some(RULES.map(Into::into).into()))
            });
            let request = DescribeConfigsRequest::default().with_resources(resources.collect());
            let results = self.client.call_once(leader, &request).await?.results;
            let results = BTreeMap::from_iter(results.iter().map(|it| (it.resource_name.as_str(), it)));
            let answers = asked.iter().filter_map(|Asked { name, index, .. }| {
                let result = results.get(name.as_str())?;
                let now = Rules::of(|rule| {
                    let config = result.configs.iter().find(|it| it.name.as_str() == rule)?;
                    Some(config.value.as_ref()?.to_string())
                });
                let has_changed = self.copied_rules.are(name, |copied| *copied != now);
                Some(Answer::named(name, *index, result.error_code, has_changed))
            });
            Ok(answers.collect())
        };
        let is_compacted = |key: &&Key| self.copied_rules.are(&key.topic.text, |_| true);
        let compacted = Vec::from_iter(keys.iter().filter(is_compacted).cloned());
        let told = self.ask_leaders(&compacted, |key| key, describe).await;
        let mut told = BTreeMap::from_iter(compacted.iter().zip(told));
        let confirm = |key| match told.remove(key).transpose()? {
            Some(true) => Err(CHANGED.into()),
            _ => Ok(()),
        };
        keys.iter().map(confirm).collect()
    }
}
