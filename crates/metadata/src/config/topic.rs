//! A topic's configs, under Kafka's names.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::Retention;
use shoal_records::{Codec, Compression};

use super::ConfigKind::{Boolean, Double, Int, List, Long, Text};
use super::tiering::{TieringConfig, local_limit};
use super::{ConfigKey, Parsed, at_least, between, boolean, in_range, limit, millis, one_of, set_all};
use crate::{Partition, ReassignmentRole, Refusal};

const FOREVER: &str = "9223372036854775807";
const LARGEST_JAVA_ARRAY: u32 = 2_147_483_639;
const NO_COPY_LAG: &str = "segment.ms and segment.bytes say when records are uploaded";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicConfig {
    /// What the user set. The other fields follow from it and from the cluster's defaults, as [`TopicConfig::KEYS`] describes.
    pub given: BTreeMap<String, String>,
    pub retention: Retention,
    pub max_batch_bytes: usize,
    /// Of one record of a compressed batch.
    pub max_inflated_record_bytes: u32,
    /// `None` keeps the producer's.
    pub(super) codec: Option<Codec>,
    pub(super) gzip_level: Option<i32>,
    pub(super) zstd_level: i32,
    pub log_append_time: bool,
    /// How far a producer's timestamp may lie in the past. The limit for the future is part of `retention`.
    pub timestamp_lag: Duration,
    /// See [`Self::min_in_sync_of`].
    pub min_in_sync: usize,
    /// An operator has given up the records that no replica can read, leaving out any that is down and being replaced.
    pub skips_unreadable: bool,
    pub takes_dead_letters: bool,
    pub tiering: TieringConfig,
}

impl Default for TopicConfig {
    fn default() -> Self {
        Self {
            given: BTreeMap::new(),
            retention: Retention::default(),
            max_batch_bytes: 1_048_588,
            max_inflated_record_bytes: LARGEST_JAVA_ARRAY,
            codec: None,
            gzip_level: None,
            zstd_level: 3,
            log_append_time: false,
            timestamp_lag: Duration::from_millis(i64::MAX as u64),
            min_in_sync: 1,
            skips_unreadable: false,
            takes_dead_letters: false,
            tiering: TieringConfig::default(),
        }
    }
}

impl TopicConfig {
    /// A batch must fit in a frame between brokers, with room to spare.
    pub const LARGEST_BATCH: u64 = 100 << 20;

    pub fn parse(given: BTreeMap<String, String>) -> Result<Self, Refusal> {
        let mut config = Self::default();
        set_all(&mut config, Self::KEYS, &given)?;
        Ok(Self { given, ..config })
    }

    /// This, with the cluster's defaults for all that was not given.
    pub(crate) fn over(&self, defaults: &Self) -> Self {
        let mut config = Self { given: self.given.clone(), ..*defaults };
        for (name, value) in &self.given {
            if let Some(key) = Self::KEYS.iter().find(|key| key.name == name) {
                (key.set)(&mut config, value.trim()).expect("it has been parsed before");
            }
        }
        config
    }

    /// The fewest in-sync replicas that take a write. As in Kafka, no more are asked for than the partition has copies.
    pub fn min_in_sync_of(&self, partition: &Partition) -> usize {
        let copies = partition
            .replicas
            .iter()
            .filter(|replica| replica.reassignment_role != ReassignmentRole::Arriving)
            .count();
        self.min_in_sync_among(copies)
    }

    /// The same for any partition of so many replicas.
    pub fn min_in_sync_among(&self, replicas: usize) -> usize {
        self.min_in_sync.min(replicas).max(replicas.clamp(1, 2))
    }

    /// What a batch of another codec is turned into. `None` if batches are stored as they were sent.
    pub fn compression(&self) -> Option<Compression> {
        let level = match self.codec? {
            Codec::Gzip => self.gzip_level,
            Codec::Zstd => Some(self.zstd_level),
            _ => None,
        };
        Some(Compression { codec: self.codec?, level })
    }

    fn set_codec(&mut self, name: &str) -> Parsed<()> {
        self.codec = match name {
            "producer" => None,
            "uncompressed" => Some(Codec::None),
            "gzip" => Some(Codec::Gzip),
            "snappy" => Some(Codec::Snappy),
            "lz4" => Some(Codec::Lz4),
            "zstd" => Some(Codec::Zstd),
            _ => return Err("producer, uncompressed, gzip, snappy, lz4 or zstd".to_owned()),
        };
        Ok(())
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

    /// Keys that say "no effect" are hints to Kafka's storage, on which no record depends.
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
        // journal/bugs/tombstone-goes-within-the-lag.md tells how a lag is kept.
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
            doc: "The largest record batch that is accepted, after compression. None over 100 MiB is.",
            set: |config, value| {
                between(value, 0, i32::MAX as u64)
                    .map(|bytes| config.max_batch_bytes = bytes.min(Self::LARGEST_BATCH) as usize)
            },
        },
        ConfigKey {
            name: "max.decompressed.message.bytes",
            kind: Int,
            default: "2147483639",
            doc: "The largest record that a compressed batch may hold. No batch may decompress to over 64 MiB.",
            set: |config, value| {
                between(value, 1, LARGEST_JAVA_ARRAY.into())
                    .map(|bytes| config.max_inflated_record_bytes = bytes as u32)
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
                  even where this says 1, and one with fewer copies than this needs all.",
            set: |config, value| between(value, 1, i16::MAX as u64).map(|n| config.min_in_sync = n as usize),
        },
        // This cannot be turned on, and no gain was measured. It would gain a leader when no replica is known
        // to hold every acknowledged write, and could lose such writes unasked. Use `shoal force-leader`
        // then. No journal entry is about the key; journal/bugs/wiped-plus-dead-stops.md tells why a partition
        // waits.
        ConfigKey {
            name: "unclean.leader.election.enable",
            kind: Boolean,
            default: "false",
            doc: "Only false: a replica that may lack acknowledged writes is never elected unasked.",
            set: |_, value| only(value, "false", "such an election can lose acknowledged writes"),
        },
        // Gains new copies, and writes that wait for one, past a record that no replica can read; no gain was
        // measured. It is off because it gives that record up for good, and reads that fail for a quarter of
        // a minute look like a loss too. Turn it on when `shoal status` advises it and no disk with the
        // record will come back, and unset it afterwards. See journal/bugs/lost-record-strands-new-copies.md.
        ConfigKey {
            name: "unclean.record.skip.enable",
            kind: Boolean,
            default: "false",
            doc: "Gives up damaged records that no replica can supply, after an alarm. Readers and new \
                  copies then skip them without an error.",
            set: |config, value| boolean(value).map(|skips| config.skips_unreadable = skips),
        },
        // Gains disk, and brokers that are replaced in a time that does not grow with what is kept. It is off, as in Kafka, since
        // it needs an object store. Turn it on for a topic that keeps more than its readers usually read. See journal/tiered-storage.md.
        ConfigKey {
            name: "remote.storage.enable",
            kind: Boolean,
            default: "false",
            doc: "Whether old records are kept in the brokers' object store. It cannot be turned off again, and a compacted topic stays local.",
            set: |config, value| boolean(value).map(|is| config.tiering.is_enabled = is),
        },
        ConfigKey {
            name: "local.retention.ms",
            kind: Long,
            default: "-2",
            doc: "The age at which the local copies of uploaded records are deleted, or -2 for retention.ms.",
            set: |config, value| local_limit(value).map(|ms| config.tiering.local_ms = ms),
        },
        ConfigKey {
            name: "local.retention.bytes",
            kind: Long,
            default: "-2",
            doc: "The local size of a partition beyond which uploaded records leave the disks, or -2 for retention.bytes.",
            set: |config, value| local_limit(value).map(|bytes| config.tiering.local_bytes = bytes),
        },
        // These take only their defaults, since their features were not built. See docs/reference/configs.md.
        ConfigKey {
            name: "remote.copy.lag.ms",
            kind: Long,
            default: "0",
            doc: "Only 0: records are uploaded as soon as there are enough.",
            set: |_, value| only(value, "0", NO_COPY_LAG),
        },
        ConfigKey {
            name: "remote.copy.lag.bytes",
            kind: Long,
            default: "-1",
            doc: "Only -1: records are uploaded as soon as there are enough.",
            set: |_, value| only(value, "-1", NO_COPY_LAG),
        },
        ConfigKey {
            name: "errors.deadletterqueue.group.enable",
            kind: Boolean,
            default: "false",
            doc: "Whether share groups may write their dead letters to this topic.",
            set: |it, value| boolean(value).map(|takes| it.takes_dead_letters = takes),
        },
        // A codec gains disk and network where producers do not compress. It is off (producer), as in Kafka, since the leader
        // then compresses every such batch. Set it if the producers cannot be changed. See journal/bugs/retry-across-a-change-of-form.md.
        ConfigKey {
            name: "compression.type",
            kind: Text,
            default: "producer",
            doc: "The codec in which batches are stored: uncompressed, gzip, snappy, lz4, zstd, or the producer's.",
            set: Self::set_codec,
        },
        ConfigKey {
            name: "compression.gzip.level",
            kind: Int,
            default: "-1",
            doc: "How hard the leader tries when it compresses with gzip, from 1 to 9. With -1 that is 6.",
            set: |config, value| {
                let level =
                    (value != "-1").then(|| in_range(value, 1, 9).map_err(|number| number + ", or -1"));
                level.transpose().map(|level| config.gzip_level = level)
            },
        },
        ConfigKey {
            name: "compression.zstd.level",
            kind: Int,
            default: "3",
            doc: "How hard the leader tries when it compresses with zstd, up to 22.",
            set: |config, value| in_range(value, -131_072, 22).map(|level| config.zstd_level = level),
        },
        // A deadline gains the erasure of replaced values by a known time. It is off, as in Kafka, since each pass that it
        // forces reads the whole log. Set it where a law or a contract names such a time. See docs/guides/erasure.md.
        ConfigKey {
            name: "max.compaction.lag.ms",
            kind: Long,
            default: FOREVER,
            doc: "How long a record may wait for compaction. min.compaction.lag.ms comes first.",
            set: |config, value| millis(value, 1).map(|lag| config.retention.longest_compaction_lag = lag),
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
            doc: "How much of a log must be new before it is compacted. A small log, or one that has waited a day, is anyway.",
            set: |config, value| {
                let ratio = value.parse::<f64>().ok().filter(|ratio| (0.0..=1.0).contains(ratio));
                config.retention.least_dirty_ppm = (ratio.ok_or("a number from 0 to 1")? * 1e6) as u32;
                Ok(())
            },
        },
        ConfigKey {
            name: "compression.lz4.level",
            kind: Int,
            default: "9",
            doc: "No effect: LZ4 is always written in its fast mode, as Kafka does by default.",
            set: |_, value| between(value, 1, 17).map(drop),
        },
        ConfigKey {
            name: "segment.jitter.ms",
            kind: Long,
            default: "0",
            doc: "No effect: segments are closed by segment.ms alone.",
            set: |_, value| at_least(value, 0).map(drop),
        },
        ConfigKey {
            name: "index.interval.bytes",
            kind: Int,
            default: "4096",
            doc: "No effect: the broker chooses how dense an index is.",
            set: |_, value| at_least(value, 0).map(drop),
        },
        ConfigKey {
            name: "preallocate",
            kind: Boolean,
            default: "false",
            doc: "No effect: the broker chooses how to allocate its files.",
            set: |_, value| boolean(value).map(drop),
        },
        ConfigKey {
            name: "remote.log.copy.disable",
            kind: Boolean,
            default: "false",
            doc: "Stops a tiered topic's uploads. Newer records then stay local for all of retention.ms.",
            set: |config, value| boolean(value).map(|is| config.tiering.is_paused = is),
        },
        ConfigKey {
            name: "remote.log.delete.on.disable",
            kind: Boolean,
            default: "false",
            doc: "Only false in a tiered topic: tiering cannot be turned off.",
            set: |config, value| boolean(value).map(|is| config.tiering.deletes_on_disable = is),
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

fn only(value: &str, default: &str, why: &str) -> Parsed<()> {
    if value.eq_ignore_ascii_case(default) { Ok(()) } else { Err(format!("{default} ({why})")) }
}
