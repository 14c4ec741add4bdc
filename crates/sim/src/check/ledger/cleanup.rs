//! The only excuses for a record to be missing: it was deleted on request, retention was entitled to it,
//! compaction had a later value of its key, or it is a tombstone that has lived its time. All are judged from what clients sent, never from a broker's word.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use shoal_base::{Batch, BrokerId, Offset};
use shoal_records::Records;

use super::{Ledger, RecordId, Written};
use crate::promise::broken;
use crate::{NewTopic, TopicPartition};

/// A batch's header, and all of a record but its padding, at most.
const OVERHEAD_BYTES: usize = 61 + 24;
const KEYS: u32 = 24;
const DAY_MS: i64 = 86_400_000;
const GRACE_MS: i64 = 300_000;
/// A broker notes an arrival by the date that it last heard, which a slow answer or a slow clock makes lag.
const LAG_OF_DATE_MS: i64 = 1500;

/// What a topic's configs allow.
#[derive(Clone, Copy, Default)]
pub struct Cleanup {
    compacts: bool,
    deletes: bool,
    max_bytes: Option<usize>,
    max_age_ms: Option<i64>,
    tombstone_life_ms: i64,
    bears_brokers_time: bool,
}

impl Cleanup {
    pub fn of(topic: &NewTopic) -> Self {
        let config = |name| topic.config.iter().find(|(key, _)| *key == name).map(|(_, value)| value);
        let policy = config("cleanup.policy").map_or("delete", String::as_str);
        let (compacts, deletes) = (policy.contains("compact"), policy.contains("delete"));
        let limit = |name| config(name).filter(|_| deletes)?.parse::<usize>().ok();
        let max_age_ms = limit("retention.ms").map(|ms| ms as i64);
        let tombstone_life_ms = config("delete.retention.ms").map_or(DAY_MS, |ms| ms.parse().unwrap());
        let bears_brokers_time = config("message.timestamp.type").is_some_and(|it| it == "LogAppendTime");
        let max_bytes = limit("retention.bytes");
        Self { compacts, deletes, max_bytes, max_age_ms, tombstone_life_ms, bears_brokers_time }
    }
}

impl RecordId {
    /// Low keys come often and high ones seldom, so some old values stay the last.
    pub fn key(self) -> [u8; 1] {
        let mixed = (self.number ^ self.writer << 16).wrapping_mul(0x9E37_79B9) >> 8;
        [(mixed % KEYS).min(mixed / KEYS % KEYS) as u8]
    }
}

impl Ledger {
    fn cleanup(&self, partition: &TopicPartition) -> Cleanup {
        self.cleanups.get(&partition.topic).copied().unwrap_or_default()
    }

    pub fn is_compacted(&self, partition: &TopicPartition) -> bool {
        self.cleanup(partition).compacts
    }

    pub fn takes_deletions(&self, partition: &TopicPartition) -> bool {
        self.cleanup(partition).deletes
    }

    /// From now on the records before this offset may go.
    pub fn doom(&mut self, partition: &TopicPartition, before: Offset) {
        let book = self.books.entry(partition.clone()).or_default();
        book.doomed = book.doomed.max(before);
    }

    /// Their deletion was acknowledged, so they must not come back.
    pub fn bury(&mut self, partition: &TopicPartition, before: Offset) {
        let book = self.books.entry(partition.clone()).or_default();
        book.buried = book.buried.max(before);
    }

    pub fn buried(&self, partition: &TopicPartition) -> Offset {
        self.books.get(partition).map_or(0, |book| book.buried)
    }

    pub fn gone(&self, partition: &TopicPartition) -> Offset {
        self.books.get(partition).map_or(0, |book| book.gone)
    }

    pub fn note_gone(&mut self, partition: &TopicPartition, start: Offset) {
        self.books.entry(partition.clone()).or_default().gone = start;
    }

    /// The age at which every record must go. A broker that cannot check its wrong clock may date some later.
    pub fn sure_retention(&self, partition: &TopicPartition) -> Option<Duration> {
        let cleanup = self.cleanup(partition);
        let may_be_postdated = cleanup.bears_brokers_time && self.clocks.ever_wrong() > 0;
        let max_age_ms = cleanup.max_age_ms.filter(|_| !may_be_postdated && !self.is_closed(partition))?;
        Some(Duration::from_millis(max_age_ms as u64))
    }

    /// A log is said to start here.
    pub fn check_start(&self, partition: &TopicPartition, start: Offset) {
        let (cleanup, last) = (self.cleanup(partition), start - 1);
        if self.is_closed(partition) || start <= self.books.get(partition).map_or(0, |book| book.doomed) {
            return;
        }
        let is_old = |most: i64| {
            self.record_at(partition, last).is_none_or(|(_, record)| {
                let least = if record.is_backfill { most.min(GRACE_MS) - LAG_OF_DATE_MS } else { most };
                self.clocks.greatest_age_ms(record.sent_ms) >= least
            })
        };
        let bytes = |(_, record): (_, &Written)| record.padding.unwrap_or(0) + OVERHEAD_BYTES;
        let bytes_kept = || self.after(partition, last).map(bytes).sum();
        if !cleanup.max_age_ms.is_some_and(is_old) && cleanup.max_bytes.is_none_or(|most| most > bytes_kept())
        {
            broken!(Durability, "{partition} starts at {start}, but nothing allowed offset {last} to go");
        }
    }

    /// A reader was led past these. Writes in flight get the benefit of the doubt; in the audit there are none.
    pub(super) fn check_gap(&self, partition: &TopicPartition, gap: Range<Offset>) {
        if !gap.is_empty() && !self.is_compacted(partition) {
            broken!(Offsets, "offset {} of {partition} was due, but {} came", gap.start, gap.end);
        }
        for (offset, (lost, record)) in gap.filter_map(|at| Some((at, self.record_at(partition, at)?))) {
            let may_be_purged = record.padding.is_none()
                && self.clocks.greatest_age_ms(record.sent_ms) + LAG_OF_DATE_MS
                    >= self.cleanup(partition).tombstone_life_ms;
            if !may_be_purged && self.after(partition, offset).all(|(later, _)| later.key() != lost.key()) {
                broken!(Durability, "{lost} at offset {offset} of {partition} is gone, the last of its key");
            }
        }
    }

    /// Takes all that one replica holds. No value in it may be the last of its key there, yet have a tombstone.
    pub fn check_deleted_keys(&self, partition: &TopicPartition, held: &[Batch], broker: BrokerId) {
        let mut last_held = BTreeMap::new();
        for batch in held {
            let mut records = Records::of(batch).expect("it has been read before");
            while let Some(record) = records.next_record().expect("it has been read before") {
                last_held.insert(record.key.map(Vec::from), record.value.map(|_| record.offset));
            }
        }
        for (offset, entry) in self.entries(partition) {
            let is_tombstone = self.record_at(partition, offset).is_some_and(|(_, it)| it.padding.is_none());
            if let Some(&Some(value)) = last_held.get(&Some(entry.record.key().into()))
                && is_tombstone
                && value < offset
            {
                broken!(Deletion, "broker {broker} keeps offset {value} of {partition}, deleted at {offset}");
            }
        }
    }

    fn record_at(&self, partition: &TopicPartition, offset: Offset) -> Option<(RecordId, &Written)> {
        let id = self.books.get(partition)?.entries.get(offset as usize)?.as_ref()?.record;
        Some((id, &self.writers[id.writer as usize].records[id.number as usize]))
    }

    /// All that was sent to the partition and is not known to lie at or before the offset.
    fn after(
        &self,
        partition: &TopicPartition,
        offset: Offset,
    ) -> impl Iterator<Item = (RecordId, &Written)> {
        let writers = (0..).zip(&self.writers);
        let writers =
            writers.filter(|(_, it)| it.records.first().is_some_and(|it| it.partition == *partition));
        let all = writers.flat_map(|(writer, it)| {
            (0..).zip(&it.records).map(move |(number, written)| (RecordId { writer, number }, written))
        });
        all.filter(move |(_, written)| written.offset.is_none_or(|at| at > offset))
    }
}
