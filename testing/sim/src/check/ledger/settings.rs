//! Which settings were in force when. A setting is in force from the moment that any broker has applied it, until any
//! has applied another. Only the text that the operator gave is taken from the metadata. It is compared with what the
//! operator sent, and read anew here.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use shoal_metadata::{Image, Topic};
use shoal_records::Compression;

use crate::promise::broken;

const DAY_MS: i64 = 86_400_000;

/// What a topic's configs and the cluster's settings allow.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Cleanup {
    pub compacts: bool,
    pub deletes: bool,
    pub max_bytes: Option<usize>,
    pub max_age_ms: Option<i64>,
    pub grace_ms: Option<i64>,
    pub compaction_lag_ms: i64,
    pub tombstone_life_ms: i64,
    pub offsets_life_ms: i64,
    pub bears_brokers_time: bool,
    pub recompression: Option<Compression>,
}

impl Cleanup {
    fn of(topic: &Topic, cluster: &BTreeMap<String, String>) -> Self {
        let inherited = |name: &str| {
            cluster.get(name).filter(|_| !Topic::is_internal(&topic.name) || !name.starts_with("log."))
        };
        let given = |name: &str| {
            topic.config.given.get(name).or(inherited(name_in_cluster(name))).map(String::as_str)
        };
        let number =
            |name, default: i64| given(name).map_or(default, |it| it.parse().expect("it was accepted"));
        let usual_age_ms = number("log.retention.minutes", number("log.retention.hours", 168) * 60) * 60_000;
        let policy = given("cleanup.policy").unwrap_or("delete");
        let deletes = policy.contains("delete");
        let limit = |name, default| Some(number(name, default)).filter(|&limit| deletes && limit >= 0);
        Self {
            compacts: policy.contains("compact"),
            deletes,
            max_bytes: limit("retention.bytes", -1).map(|bytes| bytes as usize),
            max_age_ms: limit("retention.ms", usual_age_ms),
            grace_ms: Some(number("retention.grace.ms", -1)).filter(|&ms| ms >= 0),
            compaction_lag_ms: number("min.compaction.lag.ms", 0),
            tombstone_life_ms: number("delete.retention.ms", DAY_MS),
            offsets_life_ms: number("offsets.retention.minutes", 10_080) * 60_000,
            bears_brokers_time: given("message.timestamp.type") == Some("LogAppendTime"),
            recompression: topic.config.compression(),
        }
    }
}

fn name_in_cluster(config: &str) -> &str {
    match config {
        "cleanup.policy" => "log.cleanup.policy",
        "retention.ms" => "log.retention.ms",
        "retention.bytes" => "log.retention.bytes",
        "min.compaction.lag.ms" => "log.cleaner.min.compaction.lag.ms",
        "delete.retention.ms" => "log.cleaner.delete.retention.ms",
        "message.timestamp.type" => "log.message.timestamp.type",
        same => same,
    }
}

/// The time in which a topic had one [`Cleanup`].
#[derive(Clone, Copy)]
pub struct Term {
    pub cleanup: Cleanup,
    /// `None` while it lasts.
    pub ended_ms: Option<i64>,
}

impl Term {
    pub fn lasted_until(&self, unix_ms: i64) -> bool {
        self.ended_ms.is_none_or(|ended_ms| unix_ms <= ended_ms)
    }
}

/// By name, every value that was sent. `None` stands for the default.
type Asked = BTreeMap<String, BTreeSet<Option<String>>>;

#[derive(Default)]
pub struct Terms {
    /// By topic, oldest first.
    terms: BTreeMap<Rc<str>, Vec<Term>>,
    /// By topic, and under `None` for the cluster.
    asked: BTreeMap<Option<String>, Asked>,
}

impl Terms {
    pub fn ask_to_create(&mut self, topic: &str, configs: impl Iterator<Item = (String, Option<String>)>) {
        let asked = self.asked.entry(Some(topic.to_owned())).or_default();
        configs.for_each(|(name, value)| _ = asked.entry(name).or_default().insert(value));
    }

    pub fn ask_to_change(&mut self, topic: Option<&str>, name: &str, value: Option<String>) {
        let asked = self.asked.entry(topic.map(str::to_owned)).or_default();
        asked.entry(name.to_owned()).or_insert_with(|| [None].into()).insert(value);
    }

    /// A config that the brokers have made up, or have lost, must not excuse what they delete or keep by it.
    fn check_asked(&self, topic: Option<&str>, given: &BTreeMap<String, String>) {
        let nothing = Asked::new();
        let asked = self.asked.get(&topic.map(str::to_owned)).unwrap_or(&nothing);
        for name in given.keys().chain(asked.keys()) {
            let value = given.get(name).cloned();
            if asked.get(name).is_none_or(|values| !values.contains(&value)) {
                let owner = topic.unwrap_or("the cluster");
                broken!(Durability, "{name} of {owner} is {value:?}, which nobody asked for");
            }
        }
    }

    pub fn note(&mut self, newest: &Image, unix_ms: i64) {
        for topic in newest.topics() {
            let cleanup = Cleanup::of(topic, &newest.settings().given);
            if self.of(&topic.name).last().is_none_or(|last| last.cleanup != cleanup) {
                self.check_asked(None, &newest.settings().given);
                if !Topic::is_internal(&topic.name) {
                    self.check_asked(Some(&topic.name), &topic.config.given);
                }
                let terms = self.terms.entry(topic.name.as_str().into()).or_default();
                terms.last_mut().into_iter().for_each(|last| last.ended_ms = Some(unix_ms));
                terms.push(Term { cleanup, ended_ms: None });
            }
        }
    }

    /// Every topic that there has ever been.
    pub fn topics(&self) -> impl Iterator<Item = &Rc<str>> {
        self.terms.keys()
    }

    pub fn of(&self, topic: &str) -> &[Term] {
        self.terms.get(topic).map_or(&[], Vec::as_slice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(given: &[(&str, &str)]) {
        let mut terms = Terms::default();
        terms.ask_to_create("t", [("retention.ms".to_owned(), Some("-1".to_owned()))].into_iter());
        terms.check_asked(
            Some("t"),
            &given.iter().map(|&(name, value)| (name.into(), value.into())).collect(),
        );
    }

    #[test]
    #[should_panic(expected = "retention.ms of t is None")]
    fn a_lost_config_is_caught() {
        check(&[]);
    }

    #[test]
    #[should_panic(expected = "retention.bytes of t")]
    fn so_is_one_that_nobody_sent() {
        check(&[("retention.ms", "-1"), ("retention.bytes", "1")]);
    }
}
