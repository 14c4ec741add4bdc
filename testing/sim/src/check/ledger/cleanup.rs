//! The only excuses for a record to be missing: it was deleted on request, retention was entitled to it,
//! compaction had a later value of its key, or it is a tombstone that has lived its time. All are judged from what clients
//! sent, and by the settings that were in force at one and the same moment.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use shoal_base::{Batch, BrokerId, Offset};
use shoal_records::{Record, Records};

use super::settings::{Cleanup, Term};
use super::{Ledger, RecordId, Written};
use crate::TopicPartition;
use crate::promise::broken;

const KEYS: u32 = 24;

impl RecordId {
    /// Low keys come often and high ones seldom, so some old values stay the last.
    pub fn key(self) -> [u8; 1] {
        let mixed = (self.number ^ self.writer << 16).wrapping_mul(0x9E37_79B9) >> 8;
        [(mixed % KEYS).min(mixed / KEYS % KEYS) as u8]
    }
}

/// What a topic's codec can add to a small batch.
const FRAMING_BYTES: usize = 32;

impl Ledger {
    fn was_ever(&self, partition: &TopicPartition, is_so: impl Fn(Cleanup) -> bool) -> bool {
        self.terms.of(&partition.topic).iter().any(|term| is_so(term.cleanup))
    }

    /// Whether batches were recompressed, and their retries have since been given another form.
    pub fn has_left_a_codec(&self, partition: &TopicPartition) -> bool {
        let mut changes = self.terms.of(&partition.topic).windows(2);
        changes.any(|it| {
            it[0].cleanup.recompression.is_some()
                && it[0].cleanup.recompression != it[1].cleanup.recompression
        })
    }

    pub fn was_ever_compacted(&self, partition: &TopicPartition) -> bool {
        self.was_ever(partition, |cleanup| cleanup.compacts)
    }

    pub fn takes_deletions(&self, partition: &TopicPartition) -> bool {
        self.terms.of(&partition.topic).last().is_some_and(|term| term.cleanup.deletes)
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

    /// After a loss, the offsets before that start may be used again.
    pub fn note_told_start(&mut self, partition: &TopicPartition, start: Offset, may_have_lost: bool) {
        if !may_have_lost && !self.is_closed(partition) {
            self.bury(partition, start);
        }
    }

    pub fn doomed(&self, partition: &TopicPartition) -> Offset {
        self.books.get(partition).map_or(0, |book| book.doomed)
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

    pub fn purged(&self, partition: &TopicPartition) -> Offset {
        self.books.get(partition).map_or(0, |book| book.purged)
    }

    pub fn note_purged(&mut self, partition: &TopicPartition, purged: Offset) {
        let book = self.books.entry(partition.clone()).or_default();
        book.purged = book.purged.max(purged);
    }

    /// The first value in this batch that a tombstone before `purged` has replaced. A topic that is no longer
    /// compacted keeps whatever its replicas hold.
    ///
    /// A replica that was behind is never sent a tombstone that a later record has replaced meanwhile. It may serve the
    /// value if the next record of that key which it `holds` lies at or after `purged`, since every reader finds that one.
    pub fn value_without_tombstone(
        &self,
        partition: &TopicPartition,
        batch: &Batch,
        purged: Offset,
        holds: impl Fn() -> Vec<Batch>,
    ) -> Option<Offset> {
        if self.is_closed(partition) || self.was_ever(partition, |cleanup| !cleanup.compacts) {
            return None;
        }
        let mut records = Records::of(batch).expect("it has been read before");
        while let Some(record) = records.next_record().expect("it has been read before") {
            let deletes_it =
                |(id, it): (RecordId, &Written)| it.padding.is_none() && record.key == Some(&id.key());
            let mut later =
                (record.offset + 1..purged).filter_map(|offset| self.record_at(partition, offset));
            if record.value.is_some()
                && later.any(deletes_it)
                && next_of_its_key(&record, &holds()).is_none_or(|next| next < purged)
            {
                return Some(record.offset);
            }
        }
        None
    }

    /// The age at which every record must go. A broker that cannot check its wrong clock may date some later.
    pub fn sure_retention(&self, partition: &TopicPartition) -> Option<Duration> {
        let may_be_postdated =
            self.was_ever(partition, |cleanup| cleanup.bears_brokers_time) && self.clocks.ever_wrong() > 0;
        let max_age_ms = self.terms.of(&partition.topic).last()?.cleanup.max_age_ms?;
        (!may_be_postdated && !self.is_closed(partition)).then(|| Duration::from_millis(max_age_ms as u64))
    }

    /// A log is said to start here.
    pub fn check_start(&mut self, partition: &TopicPartition, start: Offset) {
        let last = start - 1;
        if self.is_closed(partition) || start <= self.doomed(partition) {
            return;
        }
        let allows = |term: &Term| {
            let is_old =
                |most| self.record_at(partition, last).is_none_or(|(_, it)| self.has_aged(it, most, term));
            let framing =
                if self.was_ever(partition, |it| it.recompression.is_some()) { FRAMING_BYTES } else { 0 };
            let bytes = |(_, record): (_, &Written)| record.bytes + framing * usize::from(record.ends_batch);
            let is_surplus = |most| self.after(partition, last, term).map(bytes).sum::<usize>() >= most;
            term.cleanup.max_age_ms.is_some_and(is_old) || term.cleanup.max_bytes.is_some_and(is_surplus)
        };
        if !self.terms.of(&partition.topic).iter().any(allows) {
            broken!(
                Durability,
                "{partition} starts at {start}, but no setting in force allowed offset {last} to go"
            );
        }
        if self.record_at(partition, last).is_some() {
            self.doom(partition, start);
        }
    }

    /// A reader was led past these. Writes in flight get the benefit of the doubt; in the audit there are none.
    pub(super) fn check_gap(&self, partition: &TopicPartition, gap: Range<Offset>) {
        if !gap.is_empty() && !self.was_ever_compacted(partition) {
            broken!(Offsets, "offset {} of {partition} was due, but {} came", gap.start, gap.end);
        }
        for (offset, (lost, record)) in gap.filter_map(|at| Some((at, self.record_at(partition, at)?))) {
            let allows = |term: &Term| {
                let Cleanup { compacts, compaction_lag_ms, tombstone_life_ms, .. } = term.cleanup;
                let is_replaced =
                    || self.after(partition, offset, term).any(|(it, _)| it.key() == lost.key());
                let has_lived = self.age_ms(record.sent_ms, term).is_some_and(|ms| ms >= tombstone_life_ms);
                compacts
                    && self.has_aged(record, compaction_lag_ms, term)
                    && (record.padding.is_none() && has_lived || is_replaced())
            };
            if !self.terms.of(&partition.topic).iter().any(allows) {
                broken!(
                    Durability,
                    "{lost} at offset {offset} of {partition} is gone, which no setting in force allowed"
                );
            }
        }
    }

    /// `None` unless it is known to be the time at which the record was sent.
    pub fn timestamp_at(&self, partition: &TopicPartition, offset: Offset) -> Option<i64> {
        let (_, record) = self.record_at(partition, offset)?;
        let is_its_own =
            !record.is_backfill && !self.was_ever(partition, |cleanup| cleanup.bears_brokers_time);
        is_its_own.then_some(record.sent_ms)
    }

    /// A look-up of the time of the record at `offset` has found this one, or -1.
    pub fn check_found_by_time(&mut self, partition: &TopicPartition, offset: Offset, found: Offset) {
        let Some(asked) = self.timestamp_at(partition, offset).filter(|_| !self.is_closed(partition)) else {
            return;
        };
        if self.timestamp_at(partition, found).is_some_and(|its| its < asked) {
            broken!(Offsets, "the time of offset {offset} of {partition} led to {found}, which is earlier");
        }
        if !(0..=offset).contains(&found) {
            match (self.was_ever_compacted(partition), self.was_ever(partition, |cleanup| cleanup.deletes)) {
                (false, _) => self.check_start(partition, offset + 1),
                (true, false) => self.check_gap(partition, offset..offset + 1),
                (true, true) => {}
            }
        }
    }

    /// Whether an offset of this partition that was committed then may have expired.
    pub fn may_forget_commit(&self, partition: &TopicPartition, sent_ms: i64) -> bool {
        let allows =
            |term: &Term| self.age_ms(sent_ms, term).is_some_and(|ms| ms >= term.cleanup.offsets_life_ms);
        self.terms.of(&partition.topic).iter().any(allows)
    }

    /// The greatest that it can have seemed to be in that term. `None` if it was sent afterwards.
    fn age_ms(&self, sent_ms: i64, term: &Term) -> Option<i64> {
        let since_the_end_ms = term.ended_ms.map_or(0, |ended_ms| self.clocks.unix_ms - ended_ms);
        term.lasted_until(sent_ms).then(|| self.clocks.greatest_age_ms(sent_ms) - since_the_end_ms)
    }

    fn has_aged(&self, record: &Written, ms: i64, term: &Term) -> bool {
        // Only if the operator has asked for it does a record count as old when it arrives.
        let on_arrival_ms = if record.is_backfill { ms } else { self.clocks.greatest_lead_ms() };
        let least = term.cleanup.grace_ms.map_or(ms, |grace_ms| (ms - on_arrival_ms).max(grace_ms.min(ms)));
        self.age_ms(record.sent_ms, term) >= Some(least)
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

    /// All that was sent to the partition by the end of the term, and is not known to lie at or before the offset.
    fn after(
        &self,
        partition: &TopicPartition,
        offset: Offset,
        term: &Term,
    ) -> impl Iterator<Item = (RecordId, &Written)> {
        let writers = (0..).zip(&self.writers);
        let writers =
            writers.filter(|(_, it)| it.records.first().is_some_and(|it| it.partition == *partition));
        let all = writers.flat_map(|(writer, it)| {
            (0..).zip(&it.records).map(move |(number, written)| (RecordId { writer, number }, written))
        });
        all.filter(move |(_, it)| it.offset.is_none_or(|at| at > offset) && term.lasted_until(it.sent_ms))
    }
}

fn next_of_its_key(earlier: &Record<'_>, held: &[Batch]) -> Option<Offset> {
    for batch in held {
        let mut records = Records::of(batch).expect("it has been read before");
        while let Some(record) = records.next_record().expect("it has been read before") {
            if record.offset > earlier.offset && record.key == earlier.key {
                return Some(record.offset);
            }
        }
    }
    None
}
