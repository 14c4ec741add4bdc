//! The values that an operator gives to settings and to topics' configs.
//!
//! The names come from the tables that the brokers and the documents go by, and a test fails for one that has no
//! values here. A value is left out only if it makes brokers refuse our clients for good, as it would be meant to.

use shoal_metadata::{ConfigKey, ConfigKind, TopicDefault};

use crate::Dice;

const HOUR_MS: u64 = 3_600_000;
/// Longer ago than any backfill, by any wrong clock.
const YEAR_MS: u64 = 365 * 24 * HOUR_MS;

pub const CODECS: &[&str] = &["producer", "uncompressed", "gzip", "snappy", "lz4", "zstd"];

/// The configs that say what may be deleted. Each comes with a value that lets much go, and one that lets little.
pub const HARSH_AND_LENIENT: &[(&str, &str, &str)] = &[
    ("retention.ms", "1500", "-1"),
    ("retention.ms", "4000", "3600000"),
    ("retention.bytes", "2000", "-1"),
    ("cleanup.policy", "compact", "delete"),
    ("cleanup.policy", "compact,delete", "compact"),
    ("min.compaction.lag.ms", "0", "3600000"),
    ("delete.retention.ms", "1000", "3600000"),
];

/// For a topic that must keep every record, whatever defaults a storm has left behind.
pub fn keeping_all<'a, V: From<&'a str>>(others: &[(&'static str, &'a str)]) -> Vec<(&'static str, V)> {
    let lenient = [("retention.ms", "-1"), ("retention.bytes", "-1"), ("cleanup.policy", "delete")];
    lenient.iter().chain(others).map(|&(name, value)| (name, value.into())).collect()
}

/// Changes to a few of the keys. `None` restores the default.
pub fn draw_changes<T>(
    dice: &mut Dice,
    keys: &'static [ConfigKey<T>],
) -> Vec<(&'static str, Option<String>)> {
    let count = dice.scale(1, 6) as usize;
    let chosen = dice.several(count, Vec::from_iter(keys));
    chosen.into_iter().map(|key| (key.name, draw_value(dice, key).filter(|_| dice.chance(0.8)))).collect()
}

fn draw_value<T>(dice: &mut Dice, key: &ConfigKey<T>) -> Option<String> {
    let default = TopicDefault::ALL.iter().find(|default| default.name == key.name);
    let number = match default.map_or(key.name, |default| default.config.name) {
        "compression.type" => return Some(dice.pick(CODECS).to_owned()),
        "cleanup.policy" => return Some(dice.pick(&["delete", "compact", "compact,delete", ""]).to_owned()),
        "message.timestamp.type" => return Some(dice.pick(&["CreateTime", "LogAppendTime"]).to_owned()),
        "min.cleanable.dirty.ratio" => return Some(dice.pick(&["0", "0.1", "0.5", "1"]).to_owned()),
        "leader.replication.throttled.replicas" | "follower.replication.throttled.replicas" => {
            return Some("*".to_owned());
        }
        // Any other needs an object store, and comes from `tiers`.
        "local.retention.ms" | "local.retention.bytes" | "remote.storage.enable" => {
            return Some(key.default.to_owned());
        }
        // These take no other, the last below cluster version 12.
        "remote.copy.lag.ms"
        | "remote.copy.lag.bytes"
        | "unclean.leader.election.enable"
        | "errors.deadletterqueue.group.enable" => return Some(key.default.to_owned()),
        // Any other would refuse our operator for good.
        "delete.topic.enable" => return Some(key.default.to_owned()),
        // Overrides, which void a promise.
        "unclean.record.skip.enable" | "unclean.topic.recreation.enable" => {
            return Some(key.default.to_owned());
        }
        // A seed keeps the one that it began with, since that decides which faults it may have.
        "auto.gone.after.ms" => return Some(key.default.to_owned()),
        _ if key.kind == ConfigKind::Boolean => return Some(dice.chance(0.5).to_string()),

        "retention.ms" | "retention.bytes" | "retention.grace.ms" if dice.chance(0.3) => {
            return Some("-1".to_owned());
        }
        "retention.ms" | "min.compaction.lag.ms" | "delete.retention.ms" | "retention.grace.ms" => {
            let brief = dice.scale(50, 8000);
            dice.pick(&[0, brief, brief, brief, HOUR_MS])
        }
        "retention.bytes" => dice.scale(1, 32_000) - 1,
        "segment.bytes" => dice.scale(1024, 32_768),
        "segment.ms" | "max.compaction.lag.ms" => dice.scale(1, 4000),
        "max.message.bytes" | "max.decompressed.message.bytes" => dice.scale(20_000, 100 << 20),
        "min.insync.replicas" => dice.between(1, 4),
        "message.timestamp.before.max.ms" => YEAR_MS,
        "message.timestamp.after.max.ms" => dice.scale(10_000, YEAR_MS),
        "compression.gzip.level" | "compression.lz4.level" | "compression.zstd.level" => dice.between(1, 9),
        "segment.jitter.ms" | "index.interval.bytes" => dice.scale(1, 1000),
        "flush.messages" | "flush.ms" | "segment.index.bytes" | "file.delete.delay.ms" => dice.scale(4, 1000),

        "num.partitions" => dice.between(1, 4),
        "default.replication.factor" => dice.between(2, 4),
        "group.min.session.timeout.ms" => dice.between(0, 6000),
        "group.max.session.timeout.ms" => dice.between(HOUR_MS / 2, HOUR_MS),
        "group.consumer.session.timeout.ms" => dice.between(6000, 45_000),
        "offsets.retention.minutes" => dice.scale(1, 4),
        "transaction.max.timeout.ms" => dice.between(HOUR_MS / 4, HOUR_MS),
        "transactional.id.expiration.ms" => dice.scale(1000, HOUR_MS),
        "silent.voter.wait.ms" => dice.scale(1, 60_000) - 1,
        "rebuild.after.ms" => dice.scale(500, 8000),
        "rebuild.bytes.per.second" => dice.scale(50_000, 1_000_000),
        "scrub.period.ms" => dice.scale(10_000, HOUR_MS),
        "move.max.disk.percent" => dice.between(10, 100),
        "slow.broker.wait.ms" => dice.scale(1, 200),
        "slow.broker.calm.ms" => dice.scale(1, 5000),
        "follower.lag.max.ms" => dice.scale(100, 2500),
        "rack.silence.ms" => dice.scale(50, 2000),
        "machine.silence.ms" => dice.scale(100, 2000),
        "gather.max.us" | "gather.congested.max.us" => dice.scale(1, 20_000) - 1,
        "placement.peers" => dice.between(2, 4),
        "erasure.deadline.ms" => dice.scale(1, 60_000),
        "producer.state.max.bytes" => dice.scale(1024, 1 << 20),
        _ => return None,
    };
    Some(number.to_string())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use shoal_metadata::{Refusal, Settings, TopicConfig};

    use super::*;

    fn check<T>(keys: &[ConfigKey<T>], parse: fn(BTreeMap<String, String>) -> Result<T, Refusal>) {
        let dice = &mut Dice::new(0);
        for key in keys.iter().flat_map(|key| [key; 100]) {
            let Some(value) = draw_value(dice, key) else {
                panic!("give the operator values for {}", key.name)
            };
            assert_eq!(parse([(key.name.to_owned(), value)].into()).err(), None);
        }
    }

    #[test]
    fn the_operator_has_values_for_every_setting_and_config() {
        check(Settings::KEYS, Settings::parse);
        check(TopicConfig::KEYS, TopicConfig::parse);
    }
}
