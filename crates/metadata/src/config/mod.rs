//! Configuration as tables. One row gives a key's name, default, meaning and parser, so what is accepted,
//! what is listed to clients and what is documented cannot drift apart.

mod defaults;
mod group;
mod settings;
mod stored;
mod tiering;
mod topic;
mod typed;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;
use std::time::Duration;

pub use defaults::TopicDefault;
pub use group::{GroupConfig, OffsetReset};
pub use settings::Settings;
use shoal_base::{Version, Versions};
pub use tiering::TieringConfig;
pub use topic::TopicConfig;
pub use typed::{tidy_config_name, tidy_config_value};

use crate::{Refusal, RefusalKind};

/// Every broker keeps every value, and none that makes sense is longer.
const LONGEST_VALUE: usize = 1024;

/// The keys that came, or got more values, after the oldest cluster version that serves. Each has its version, and the only
/// values that may be given before that. An older broker would not act on a new key, and could not even read a new value.
const LATER_KEYS: &[(&str, Version, &[&str])] =
    &[("errors.deadletterqueue.group.enable", Version::V12, &["false"])];

/// Refuses the keys and values that the active cluster version does not have yet, and values that could forge lines of a page.
pub fn check_keys_exist_in(active: Version, given: &BTreeMap<String, String>) -> Result<(), Refusal> {
    for (name, value) in given {
        if value.trim().contains(|it: char| it.is_control() && it != '\t') {
            let message = format!("The value of {name} holds a line break or another control character.");
            return Err(Refusal::new(RefusalKind::InvalidConfig, message));
        }
        let later =
            LATER_KEYS.iter().find(|(key, _, earlier)| key == name && !earlier.contains(&value.as_str()));
        let since = later.map_or(Versions::SUPPORTED.oldest, |&(_, version, _)| version);
        if since > active {
            let message = format!("{name} needs cluster version {since}; see `shoal raise-version`.");
            return Err(Refusal::new(RefusalKind::InvalidConfig, message));
        }
    }
    Ok(())
}

/// The types that Kafka's clients know a value by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConfigKind {
    Boolean,
    Text,
    Int,
    Long,
    Double,
    List,
}

pub struct ConfigKey<T> {
    pub name: &'static str,
    pub kind: ConfigKind,
    pub default: &'static str,
    pub doc: &'static str,
    set: fn(&mut T, &str) -> Parsed<()>,
}

impl<T> ConfigKey<T> {
    /// Otherwise it is only a hint to Kafka's storage.
    pub fn has_effect(&self) -> bool {
        !self.doc.starts_with("No effect")
    }
}

/// The error says what was expected instead.
type Parsed<T> = Result<T, String>;

fn set_all<T>(
    target: &mut T,
    keys: &[ConfigKey<T>],
    given: &BTreeMap<String, String>,
) -> Result<(), Refusal> {
    let refuse = |message| Refusal::new(RefusalKind::InvalidConfig, message);
    for (name, value) in given {
        let Some(key) = keys.iter().find(|key| key.name == name) else {
            return Err(refuse(unknown(name)));
        };
        if value.len() > LONGEST_VALUE {
            return Err(refuse(format!("{name} must be at most {LONGEST_VALUE} bytes long.")));
        }
        (key.set)(target, value.trim()).map_err(|expected| invalid(name, value, &expected))?;
    }
    Ok(())
}

fn invalid(name: &str, value: &str, expected: &str) -> Refusal {
    Refusal::new(RefusalKind::InvalidConfig, format!("{name} must be {expected}, not \"{value}\"."))
}

/// Kafka's names for a topic's config and for its default are easily mixed up.
fn unknown(name: &str) -> String {
    match TopicDefault::ALL.iter().find(|it| it.name == name || it.config.name == name) {
        Some(it) if it.name == name => {
            format!("{name} is the cluster's default; a topic has {}.", it.config.name)
        }
        Some(it) => format!("{name} is a topic's config; the cluster's default is {}.", it.name),
        None if TopicConfig::KEYS.iter().any(|key| key.name == name) => format!("Only a topic has {name}."),
        None if Settings::KEYS.iter().any(|key| key.name == name) => format!("Only the cluster has {name}."),
        None if GroupConfig::KEYS.iter().any(|key| key.name == name) => format!("Only a group has {name}."),
        None => format!("Shoal has no config named {name:.100} that can be set; leave it out."),
    }
}

fn boolean(value: &str) -> Parsed<bool> {
    value.to_ascii_lowercase().parse().map_err(|_| "true or false".to_owned())
}

fn between(value: &str, least: u64, most: u64) -> Parsed<u64> {
    in_range(value, least, most)
}

fn in_range<N: Copy + Display + FromStr + PartialOrd>(value: &str, least: N, most: N) -> Parsed<N> {
    let number = value.parse().ok().filter(|number| (least..=most).contains(number));
    number.ok_or_else(|| format!("a whole number from {least} to {most}"))
}

fn at_least(value: &str, least: u64) -> Parsed<u64> {
    between(value, least, i64::MAX as u64).map_err(|_| format!("a whole number of at least {least}"))
}

fn millis(value: &str, least: u64) -> Parsed<Duration> {
    at_least(value, least).map(Duration::from_millis)
}

/// Kafka writes "no limit" as -1.
fn limit(value: &str) -> Parsed<Option<u64>> {
    match value {
        "-1" => Ok(None),
        _ => at_least(value, 0).map(Some).map_err(|number| format!("{number}, or -1 for no limit")),
    }
}

fn one_of(value: &str, choices: &[&str]) -> Parsed<()> {
    if choices.contains(&value) { Ok(()) } else { Err(choices.join(" or ")) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn defaults<T>(keys: &[ConfigKey<T>]) -> BTreeMap<String, String> {
        keys.iter().map(|key| (key.name.to_owned(), key.default.to_owned())).collect()
    }

    fn topic(name: &str, value: &str) -> Result<TopicConfig, Refusal> {
        TopicConfig::parse([(name.to_owned(), value.to_owned())].into())
    }

    #[test]
    fn the_listed_defaults_are_the_real_ones() {
        let mut topic = TopicConfig::parse(defaults(TopicConfig::KEYS)).unwrap();
        topic.given.clear();
        assert_eq!(topic, TopicConfig::default());
        let mut settings = Settings::parse(defaults(Settings::KEYS)).unwrap();
        settings.given.clear();
        settings.topic_defaults.given.clear();
        assert_eq!(settings, Settings::default());
    }

    #[test]
    fn values_take_effect() {
        let both = topic("cleanup.policy", "compact, delete").unwrap().retention;
        assert!(both.compact && both.delete);
        assert!(!topic("cleanup.policy", "compact").unwrap().retention.delete);
        assert_eq!(topic("retention.ms", "-1").unwrap().retention.max_age, None);
        assert!(topic("message.timestamp.type", "LogAppendTime").unwrap().log_append_time);
    }

    #[test]
    fn the_finest_unit_of_a_default_counts_and_every_unit_tells_it() {
        let parse = |given: &[(&str, &str)]| {
            Settings::parse(
                given.iter().map(|&(unit, value)| (format!("log.retention.{unit}"), value.into())).collect(),
            )
        };
        let age = |given| parse(given).unwrap().topic_defaults.retention.max_age;
        assert_eq!(age(&[("hours", "2")]), Some(Duration::from_hours(2)));
        assert_eq!(age(&[("hours", "2"), ("minutes", "5")]), Some(Duration::from_mins(5)));
        assert_eq!(age(&[("minutes", "5"), ("ms", "-1")]), None);
        assert_eq!(age(&[("hours", "-1")]), None);
        assert!(age(&[("hours", "9223372036854775807")]) > Some(Duration::from_hours(1 << 40)));
        assert!(
            parse(&[("hours", "long"), ("ms", "5")])
                .unwrap_err()
                .message
                .starts_with("log.retention.hours must")
        );
        let ms = Settings::KEYS.iter().find(|key| key.name == "log.retention.ms").unwrap();
        assert_eq!(parse(&[("hours", "2")]).unwrap().unless_given(ms), "7200000");
    }

    #[test]
    fn what_would_not_be_honoured_is_refused() {
        for (name, value) in [
            ("unclean.leader.election.enable", "true"),
            ("compression.type", "brotli"),
            ("compression.gzip.level", "0"),
            ("local.retention.ms", "-3"),
            ("remote.copy.lag.ms", "1000"),
            ("retention.ms", "-2"),
            ("min.insync.replicas", "0"),
            ("retention.minutes", "5"),
        ] {
            let refusal = topic(name, value).unwrap_err();
            assert!(refusal.message.contains(name), "{refusal}");
        }
    }
}
