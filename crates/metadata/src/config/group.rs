//! A group's configs. Only share groups act on them. Since cluster version 12.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use jiff::{Span, SpanRelativeTo};

use super::ConfigKind::{Boolean, Int, Text};
use super::{ConfigKey, Parsed, between, boolean, in_range, one_of, set_all};
use crate::{Caller, Image, Operation, Record, Refusal, RefusalKind, ResourceKind, Topic};

/// Where a share group begins in a partition that it has never read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OffsetReset {
    Earliest,
    #[default]
    Latest,
    /// At the first record that is no older than this.
    Age(Duration),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupConfig {
    pub given: BTreeMap<String, String>,
    pub session: Duration,
    pub heartbeat: Duration,
    pub lock: Duration,
    pub most_deliveries: u16,
    /// Of the records of one partition that have been handed out, and are not done with.
    pub most_locks: u64,
    pub reset: OffsetReset,
    pub reads_committed: bool,
    pub may_renew: bool,
    pub dead_letter_topic: Option<String>,
    pub copies_dead_letters: bool,
    /// Who has last set each of the [`Self::COPYING`] keys, if ACLs bind that user. Since cluster version 13.
    pub setters: BTreeMap<String, Caller>,
}

impl GroupConfig {
    /// The keys that have records copied out of their topics.
    pub const COPYING: [&str; 2] =
        ["errors.deadletterqueue.topic.name", "errors.deadletterqueue.copy.record.enable"];

    /// A dead letter copies a record only with the rights of those who have asked for that.
    pub fn setter_who_may_not_read(&self, image: &Image, topic: &str) -> Option<&str> {
        let barred =
            self.setters.values().find(|it| !it.may(image, Operation::Read, ResourceKind::Topic, topic));
        barred.map(|it| it.principal.as_str())
    }

    pub const KEYS: &[ConfigKey<Self>] = &[
        ConfigKey {
            name: "share.auto.offset.reset",
            kind: Text,
            default: "latest",
            doc: "Where the group begins in a topic: latest, earliest, or by_duration:PT1H for an hour ago.",
            set: |it, value| reset(value).map(|reset| it.reset = reset),
        },
        ConfigKey {
            name: "share.isolation.level",
            kind: Text,
            default: "read_uncommitted",
            doc: "With read_committed, the records of open and aborted transactions are not delivered.",
            set: |it, value| {
                it.reads_committed = value == "read_committed";
                one_of(value, &["read_committed", "read_uncommitted"])
            },
        },
        ConfigKey {
            name: "share.record.lock.duration.ms",
            kind: Int,
            default: "30000",
            doc: "How long a member has to acknowledge a record, or to renew its lock.",
            set: |it, value| up_to_an_hour(value, 1000).map(|time| it.lock = time),
        },
        ConfigKey {
            name: "share.delivery.count.limit",
            kind: Int,
            default: "5",
            doc: "A record that this many deliveries have not settled is given up.",
            set: |it, value| in_range(value, 2, 25).map(|most| it.most_deliveries = most),
        },
        ConfigKey {
            name: "share.partition.max.record.locks",
            kind: Int,
            default: "2000",
            doc: "How many records of one partition may be delivered and not yet settled.",
            set: |it, value| between(value, 100, 10_000).map(|most| it.most_locks = most),
        },
        ConfigKey {
            name: "share.renew.acknowledge.enable",
            kind: Boolean,
            default: "true",
            doc: "Whether members may renew their locks.",
            set: |it, value| boolean(value).map(|may| it.may_renew = may),
        },
        ConfigKey {
            name: "share.session.timeout.ms",
            kind: Int,
            default: "45000",
            doc: "A member that sends no heartbeat for this long is removed.",
            set: |it, value| up_to_an_hour(value, 1000).map(|time| it.session = time),
        },
        ConfigKey {
            name: "share.heartbeat.interval.ms",
            kind: Int,
            default: "5000",
            doc: "How often members send heartbeats, by which they learn their partitions.",
            set: |it, value| up_to_an_hour(value, 100).map(|time| it.heartbeat = time),
        },
        ConfigKey {
            name: "errors.deadletterqueue.topic.name",
            kind: Text,
            default: "",
            doc: "The topic that is told of each record that is rejected or given up. It needs errors.deadletterqueue.group.enable.",
            set: |it, value| {
                it.dead_letter_topic = Some(value.to_owned()).filter(|name| !name.is_empty());
                let is_fit = value.is_empty() || Topic::is_legal_name(value) && !value.starts_with("__");
                is_fit.then_some(()).ok_or_else(|| "the name of a topic that does not begin with __".into())
            },
        },
        ConfigKey {
            name: "errors.deadletterqueue.copy.record.enable",
            kind: Boolean,
            default: "false",
            doc: "Whether a dead letter has its record's key and value.",
            set: |it, value| boolean(value).map(|copies| it.copies_dead_letters = copies),
        },
    ];

    pub fn into_records(mut self, group: &str) -> impl Iterator<Item = Record> + use<> {
        let setters = Vec::from_iter(std::mem::take(&mut self.setters));
        let by = (!setters.is_empty()).then(|| Record::GroupConfiguredBy(group.to_owned(), setters));
        [Record::GroupConfigured(group.to_owned(), Box::new(self))].into_iter().chain(by)
    }

    pub fn parse(given: BTreeMap<String, String>) -> Result<Self, Refusal> {
        let mut config = Self::default();
        for key in Self::KEYS {
            (key.set)(&mut config, key.default).expect("a default is valid");
        }
        set_all(&mut config, Self::KEYS, &given)?;
        if config.session <= config.heartbeat {
            let message = "share.session.timeout.ms must be greater than share.heartbeat.interval.ms.";
            return Err(Refusal::new(RefusalKind::InvalidConfig, message));
        }
        Ok(Self { given, ..config })
    }
}

static DEFAULTS: LazyLock<Arc<GroupConfig>> =
    LazyLock::new(|| GroupConfig::parse(BTreeMap::new()).expect("the defaults agree").into());

impl Image {
    /// A group need not exist to have configs.
    pub fn group_config(&self, group: &str) -> &GroupConfig {
        self.group_configs.get(group).unwrap_or(&DEFAULTS)
    }

    pub fn shared_group_config(&self, group: &str) -> Arc<GroupConfig> {
        self.group_configs.get(group).unwrap_or(&DEFAULTS).clone()
    }

    pub fn configured_groups(&self) -> impl Iterator<Item = &String> {
        self.group_configs.keys()
    }
}

fn up_to_an_hour(value: &str, least: u64) -> Parsed<Duration> {
    between(value, least, 3_600_000).map(Duration::from_millis)
}

fn reset(value: &str) -> Parsed<OffsetReset> {
    let age = |text: &str| {
        let span = text.parse::<Span>().ok().filter(|_| text.starts_with(['P', 'p']))?;
        span.to_duration(SpanRelativeTo::days_are_24_hours()).ok()?.try_into().ok()
    };
    let reset = match value {
        "earliest" => Some(OffsetReset::Earliest),
        "latest" => Some(OffsetReset::Latest),
        _ => value.strip_prefix("by_duration:").and_then(age).map(OffsetReset::Age),
    };
    reset.ok_or_else(|| "latest, earliest, or by_duration: with a time such as P1DT12H".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_age_is_read_as_kafka_writes_it() {
        assert_eq!(reset("by_duration:P1DT1.5S"), Ok(OffsetReset::Age(Duration::from_millis(86_401_500))));
        for wrong in ["by_duration:", "by_duration:-PT1H", "by_duration:P1M", "by_duration:1h", "none"] {
            assert!(reset(wrong).is_err(), "{wrong}");
        }
    }
}
