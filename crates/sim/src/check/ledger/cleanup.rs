//! The only excuses for a record to be missing: it was deleted on request, retention was entitled to it, or
//! compaction had a later value of its key. All are judged from what clients sent, never from a broker's word.

use std::ops::Range;

use shoal_base::Offset;

use super::{Ledger, RecordId, Written};
use crate::promise::broken;
use crate::{NewTopic, TopicPartition};

/// A batch's header, and all of a record but its padding, at most.
const OVERHEAD_BYTES: usize = 61 + 24;
const KEYS: u32 = 24;

/// What a topic's configs allow.
#[derive(Clone, Copy, Default)]
pub struct Cleanup {
    compacts: bool,
    deletes: bool,
    max_bytes: Option<usize>,
    max_age_ms: Option<i64>,
}

impl Cleanup {
    pub fn of(topic: &NewTopic) -> Self {
        let config = |name| topic.config.iter().find(|(key, _)| *key == name).map(|(_, value)| value);
        let policy = config("cleanup.policy").map_or("delete", String::as_str);
        let (compacts, deletes) = (policy.contains("compact"), policy.contains("delete"));
        let limit = |name| config(name).filter(|_| deletes)?.parse::<usize>().ok();
        let max_age_ms = limit("retention.ms").map(|ms| ms as i64);
        Self { compacts, deletes, max_bytes: limit("retention.bytes"), max_age_ms }
    }
}

/// The true time, and how wrong any broker's wall clock has ever been.
#[derive(Default)]
pub struct WallClocks {
    pub unix_ms: i64,
    errors_ms: (i64, i64),
}

impl WallClocks {
    pub fn note_error(&mut self, error_ms: i64) {
        self.errors_ms = (self.errors_ms.0.min(error_ms), self.errors_ms.1.max(error_ms));
    }

    /// To the fastest clock, if the slowest stamped it.
    fn greatest_age_ms(&self, sent_ms: i64) -> i64 {
        self.unix_ms - sent_ms + self.errors_ms.1 - self.errors_ms.0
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

    /// A log is said to start here.
    pub fn check_start(&self, partition: &TopicPartition, start: Offset) {
        let (cleanup, last) = (self.cleanup(partition), start - 1);
        if self.is_closed(partition) || start <= self.books.get(partition).map_or(0, |book| book.doomed) {
            return;
        }
        let age_ms = self.record_at(partition, last).map(|(_, it)| self.clocks.greatest_age_ms(it.sent_ms));
        let is_old = |most| age_ms.is_none_or(|age| age >= most);
        let bytes_kept = || self.after(partition, last).map(|(_, it)| it.padding + OVERHEAD_BYTES).sum();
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
        for (offset, (lost, _)) in gap.filter_map(|at| Some((at, self.record_at(partition, at)?))) {
            if self.after(partition, offset).all(|(later, _)| later.key() != lost.key()) {
                broken!(Durability, "{lost} at offset {offset} of {partition} is gone, the last of its key");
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
