//! The cluster's defaults for topics' configs, under the names that Kafka's brokers have for them.
//!
//! A topic follows a default for as long as it has no value of its own. The image works that out whenever either changes,
//! so whatever guards a change of a topic's config guards a change of its default too.

use std::collections::BTreeMap;

use super::{ConfigKey, ConfigKind, Settings, TopicConfig, invalid};
use crate::Refusal;

pub struct TopicDefault {
    /// Its name among the cluster's settings.
    pub name: &'static str,
    /// The topic's config for which it stands in.
    pub config: &'static ConfigKey<TopicConfig>,
    /// In the config's own unit.
    unit: i64,
    default: &'static str,
    doc: &'static str,
}

macro_rules! default {
    ($name:literal => $config:literal) => {
        default!($name => $config, 1, "", topic_key($config).default)
    };
    ($name:literal => $config:literal, $unit:expr, $in_words:literal, $default:expr) => {
        TopicDefault {
            name: $name,
            config: topic_key($config),
            unit: $unit,
            default: $default,
            doc: concat!("The ", $config, " of every topic that has none of its own", $in_words, "."),
        }
    };
}

impl TopicDefault {
    /// Of several for one config, the first that is given counts. Configs that have no effect have none.
    pub const ALL: &[Self] = &[
        default!("log.cleanup.policy" => "cleanup.policy"),
        default!("log.retention.ms" => "retention.ms"),
        default!("log.retention.minutes" => "retention.ms", 60_000, ", in minutes", "10080"),
        default!("log.retention.hours" => "retention.ms", 3_600_000, ", in hours", "168"),
        default!("log.retention.bytes" => "retention.bytes"),
        default!("log.segment.bytes" => "segment.bytes"),
        default!("log.roll.ms" => "segment.ms"),
        default!("log.roll.hours" => "segment.ms", 3_600_000, ", in hours", "168"),
        default!("log.cleaner.min.compaction.lag.ms" => "min.compaction.lag.ms"),
        default!("log.cleaner.max.compaction.lag.ms" => "max.compaction.lag.ms"),
        default!("log.cleaner.delete.retention.ms" => "delete.retention.ms"),
        default!("log.message.timestamp.type" => "message.timestamp.type"),
        default!("log.message.timestamp.before.max.ms" => "message.timestamp.before.max.ms"),
        default!("log.message.timestamp.after.max.ms" => "message.timestamp.after.max.ms"),
        default!("message.max.bytes" => "max.message.bytes"),
        default!("max.decompressed.message.bytes" => "max.decompressed.message.bytes"),
        default!("min.insync.replicas" => "min.insync.replicas"),
        default!("compression.type" => "compression.type"),
        default!("compression.gzip.level" => "compression.gzip.level"),
        default!("compression.zstd.level" => "compression.zstd.level"),
        default!("unclean.leader.election.enable" => "unclean.leader.election.enable"),
    ];

    /// The one from which topics have this config now, if any is given.
    pub fn in_force(settings: &Settings, config: &str) -> Option<&'static Self> {
        Self::ALL.iter().find(|it| it.config.name == config && settings.given.contains_key(it.name))
    }

    /// What topics inherit, in this one's unit, whichever name it was given under.
    pub(super) fn inherited(&self, settings: &Settings) -> Option<String> {
        let value = settings.topic_defaults.given.get(self.config.name)?;
        Some(converted(value, |number| number / self.unit))
    }

    /// Its value is checked by [`parse`].
    pub(super) const fn key(&self) -> ConfigKey<Settings> {
        let kind = if self.unit == 1 { self.config.kind } else { ConfigKind::Int };
        ConfigKey { name: self.name, kind, default: self.default, doc: self.doc, set: |_, _| Ok(()) }
    }
}

/// The config of a topic that has none of its own, under these settings.
pub(super) fn parse(settings: &BTreeMap<String, String>) -> Result<TopicConfig, Refusal> {
    let mut config = TopicConfig::default();
    for default in TopicDefault::ALL.iter().rev() {
        let Some(given) = settings.get(default.name) else { continue };
        let value = converted(given.trim(), |number| number.saturating_mul(default.unit));
        (default.config.set)(&mut config, &value)
            .map_err(|expected| invalid(default.name, given, &expected))?;
        config.given.insert(default.config.name.to_owned(), value);
    }
    Ok(config)
}

const fn topic_key(name: &str) -> &'static ConfigKey<TopicConfig> {
    let mut place = 0;
    while !TopicConfig::KEYS[place].name.eq_ignore_ascii_case(name) {
        place += 1;
    }
    &TopicConfig::KEYS[place]
}

/// "No limit", and whatever is no number, is the same in any unit.
fn converted(value: &str, convert: impl Fn(i64) -> i64) -> String {
    value.parse().ok().filter(|&number| number > 0).map_or(value.to_owned(), |it| convert(it).to_string())
}
