//! A topic's configs, under Kafka's names.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::Retention;

use super::ConfigKind::{Boolean, Double, Int, List, Long, Text};
use super::{ConfigKey, Parsed, at_least, between, boolean, limit, millis, one_of, set_all};
use crate::Refusal;

const FOREVER: &str = "9223372036854775807";
/// A batch must fit in a frame between brokers, with room to spare.
const LARGEST_BATCH: u64 = 100 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicConfig {
    /// What the user set. The other fields follow from it, as [`TopicConfig::KEYS`] describes.
    pub given: BTreeMap<String, String>,
    pub retention: Retention,
    pub max_batch_bytes: usize,
    pub log_append_time: bool,
    /// How far a producer's timestamp may lie in the past. The limit for the future is part of `retention`.
    pub timestamp_lag: Duration,
    /// Can raise a partition's `least_in_sync`, never lower it.
    pub min_in_sync: usize,
    /// An operator has given up the records that no replica can read, leaving out any that is down and being replaced.
    pub skips_unreadable: bool,
}

impl Default for TopicConfig {
    fn default() -> Self {
        Self {
            given: BTreeMap::new(),
            retention: Retention::default(),
            max_batch_bytes: 1_048_588,
            log_append_time: false,
            timestamp_lag: Duration::from_millis(i64::MAX as u64),
            min_in_sync: 1,
            skips_unreadable: false,
        }
    }
}

impl TopicConfig {
    pub fn parse(given: BTreeMap<String, String>) -> Result<Self, Refusal> {
        let mut config = Self::default();
        set_all(&mut config, Self::KEYS, &given)?;
        Ok(Self { given, ..config })
    }

    fn set_cleanup_policy(&mut self, list: &str) -> Parsed<()> {
        (self.retention.delete, self.retention.compact) = (false, false);
        for policy in list.split(',').map(str::trim).filter(|policy| !policy.is_empty()) {
            match policy {
                "delete" => self.retention.delete = true,
                "compact" => self.retention.compact = true,
                _ => return Err("delete, compact or both".to_owned()),
            }
        }
        Ok(())
    }

    /// Keys that say "no effect" are accepted because common tools send them and no record depends on them.
    pub const KEYS: &[ConfigKey<Self>] = &[
        ConfigKey {
            name: "cleanup.policy",
            kind: List,
            default: "delete",
            doc: "Whether to delete old segments, to compact away all but a key's last value, or both.",
            set: Self::set_cleanup_policy,
        },
        ConfigKey {
            name: "retention.ms",
            kind: Long,
            default: "604800000",
            doc: "The age at which a segment is deleted, or -1 for never.",
            set: |config, value| {
                limit(value).map(|ms| config.retention.max_age = ms.map(Duration::from_millis))
            },
        },
        // A limit gains a bound on a partition's size, give or take a segment; no gain was measured. It is
        // off (-1), as in Kafka, because it deletes records however young they are. Set it where a topic
        // could fill its disks before retention.ms frees them. See journal/deletion.md, and
        // journal/full-disks.md for its limits.
        ConfigKey {
            name: "retention.bytes",
            kind: Long,
            default: "-1",
            doc: "The size of a partition beyond which its oldest segments are deleted, or -1 for no limit.",
            set: |config, value| limit(value).map(|bytes| config.retention.max_bytes = bytes),
        },
        ConfigKey {
            name: "segment.bytes",
            kind: Int,
            default: "1073741824",
            doc: "The size at which a segment is closed.",
            set: |config, value| {
                between(value, 1024, i32::MAX as u64).map(|bytes| config.retention.segment_bytes = bytes)
            },
        },
        ConfigKey {
            name: "segment.ms",
            kind: Long,
            default: "604800000",
            doc: "The age at which a segment is closed.",
            set: |config, value| millis(value, 1).map(|age| config.retention.segment_age = age),
        },
        // A lag gains readers that much time to see every value of a key; no gain was measured. It is off
        // (0), as in Kafka, and a lag keeps replaced values on disk for longer. Set it on a compacted topic
        // whose readers need each change, and not only the last. No journal entry weighs the default;
        // journal/bug-tombstone-goes-within-the-lag.md tells how a lag is kept.
        ConfigKey {
            name: "min.compaction.lag.ms",
            kind: Long,
            default: "0",
            doc: "How long a record is safe from compaction.",
            set: |config, value| millis(value, 0).map(|lag| config.retention.compaction_lag = lag),
        },
        ConfigKey {
            name: "delete.retention.ms",
            kind: Long,
            default: "86400000",
            doc: "How long a tombstone outlives the values that it replaced.",
            set: |config, value| millis(value, 0).map(|life| config.retention.tombstone_life = life),
        },
        ConfigKey {
            name: "max.message.bytes",
            kind: Int,
            default: "1048588",
            doc: "The largest record batch that is accepted, after compression.",
            set: |config, value| {
                between(value, 0, LARGEST_BATCH).map(|bytes| config.max_batch_bytes = bytes as usize)
            },
        },
        ConfigKey {
            name: "message.timestamp.type",
            kind: Text,
            default: "CreateTime",
            doc: "Whether records bear the producer's time (CreateTime) or the leader's (LogAppendTime).",
            set: |config, value| {
                config.log_append_time = value == "LogAppendTime";
                one_of(value, &["CreateTime", "LogAppendTime"])
            },
        },
        ConfigKey {
            name: "min.insync.replicas",
            kind: Int,
            default: "1",
            doc: "The fewest in-sync replicas that take a write. A partition with more than one copy needs two, \
                  even where this says 1.",
            set: |config, value| between(value, 1, i16::MAX as u64).map(|n| config.min_in_sync = n as usize),
        },
        // This cannot be turned on, and no gain was measured. It would gain a leader when no replica is known
        // to hold every acknowledged write, and could lose such writes unasked. Use `shoal force-leader`
        // then. No journal entry is about the key; journal/bug-wiped-plus-dead-stops.md tells why a partition
        // waits.
        ConfigKey {
            name: "unclean.leader.election.enable",
            kind: Boolean,
            default: "false",
            doc: "Only false: a replica that may lack acknowledged writes is never elected unasked.",
            set: |_, value| only_false(value),
        },
        // Gains new copies, and writes that wait for one, past a record that no replica can read; no gain was
        // measured. It is off because it gives that record up for good, and reads that fail for a quarter of
        // a minute look like a loss too. Turn it on when `shoal status` advises it and no disk with the
        // record will come back, and unset it afterwards. See journal/bug-lost-record-strands-new-copies.md.
        ConfigKey {
            name: "unclean.record.skip.enable",
            kind: Boolean,
            default: "false",
            doc: "Gives up damaged records that no replica can supply, after an alarm. Readers and new \
                  copies then skip them without an error.",
            set: |config, value| boolean(value).map(|skips| config.skips_unreadable = skips),
        },
        // This cannot be turned on, since tiered storage was not built. So no gain was measured, and no
        // journal entry treats of it.
        ConfigKey {
            name: "remote.storage.enable",
            kind: Boolean,
            default: "false",
            doc: "Only false: there is no tiered storage.",
            set: |_, value| only_false(value),
        },
        ConfigKey {
            name: "compression.type",
            kind: Text,
            default: "producer",
            doc: "Only producer: batches are stored as they were sent.",
            set: |_, value| one_of(value, &["producer"]),
        },
        ConfigKey {
            name: "max.compaction.lag.ms",
            kind: Long,
            default: FOREVER,
            doc: "Only the default: compaction has no deadline.",
            set: |_, value| one_of(value, &[FOREVER]),
        },
        // A limit gains the refusal of records that are dated too far back, which retention would soon
        // delete; no gain was measured. It is off, as in Kafka, and a limit refuses backfills too. Set it
        // where an old date can only be a producer's mistake. No journal entry is about the key;
        // journal/deletion.md tells what becomes of such records.
        ConfigKey {
            name: "message.timestamp.before.max.ms",
            kind: Long,
            default: FOREVER,
            doc: "How far a record's timestamp may lie in the past. It does not apply with LogAppendTime.",
            set: |config, value| millis(value, 0).map(|lag| config.timestamp_lag = lag),
        },
        ConfigKey {
            name: "message.timestamp.after.max.ms",
            kind: Long,
            default: "3600000",
            doc: "How far a record's timestamp may lie in the future, and so how long it can put off retention.",
            set: |config, value| millis(value, 0).map(|lead| config.retention.timestamp_lead = lead),
        },
        ConfigKey {
            name: "flush.messages",
            kind: Long,
            default: "1",
            doc: "No effect: every write is synced before it is acknowledged.",
            set: |_, value| at_least(value, 1).map(drop),
        },
        ConfigKey {
            name: "flush.ms",
            kind: Long,
            default: "0",
            doc: "No effect: every write is synced before it is acknowledged.",
            set: |_, value| at_least(value, 0).map(drop),
        },
        ConfigKey {
            name: "min.cleanable.dirty.ratio",
            kind: Double,
            default: "0.5",
            doc: "No effect: the broker chooses when to compact.",
            set: |_, value| {
                let ratio = value.parse::<f64>().ok().filter(|ratio| (0.0..=1.0).contains(ratio));
                ratio.map(drop).ok_or_else(|| "a number from 0 to 1".to_owned())
            },
        },
        ConfigKey {
            name: "segment.index.bytes",
            kind: Int,
            default: "10485760",
            doc: "No effect: an index takes the room that it needs.",
            set: |_, value| at_least(value, 4).map(drop),
        },
        ConfigKey {
            name: "file.delete.delay.ms",
            kind: Long,
            default: "60000",
            doc: "No effect: the broker chooses when to unlink a deleted segment.",
            set: |_, value| at_least(value, 0).map(drop),
        },
        ConfigKey {
            name: "leader.replication.throttled.replicas",
            kind: List,
            default: "",
            doc: "No effect: the cluster's rebuild.bytes.per.second throttles every move.",
            set: |_, _| Ok(()),
        },
        ConfigKey {
            name: "follower.replication.throttled.replicas",
            kind: List,
            default: "",
            doc: "No effect: the cluster's rebuild.bytes.per.second throttles every move.",
            set: |_, _| Ok(()),
        },
    ];
}

fn only_false(value: &str) -> Parsed<()> {
    if boolean(value) == Ok(false) { Ok(()) } else { Err("false".to_owned()) }
}
