//! What clients have been told about each partition. Whatever is told twice must be told the same.

mod cleanup;
mod clocks;
mod settings;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;

use shoal_base::{Batch, BrokerId, LeaderEpoch, Offset};
use shoal_records::Records;

use self::clocks::WallClocks;
use self::settings::Terms;
use crate::TopicPartition;
use crate::promise::broken;

/// A batch's header, and all of a record but its padding, at most.
const OVERHEAD_BYTES: usize = 61 + 24;

/// A producer, and which of its records. A record's value begins with this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecordId {
    pub writer: u32,
    pub number: u32,
}

impl RecordId {
    fn value(self, padding: usize) -> Vec<u8> {
        let mut value = [self.writer.to_le_bytes(), self.number.to_le_bytes()].concat();
        value.resize(value.len() + padding, self.number as u8 | 1);
        value
    }

    pub fn of(value: &[u8]) -> Option<Self> {
        let (writer, rest) = value.split_first_chunk()?;
        Some(Self { writer: u32::from_le_bytes(*writer), number: u32::from_le_bytes(*rest.first_chunk()?) })
    }
}

impl fmt::Display for RecordId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "record {}.{}", self.writer, self.number)
    }
}

/// The request that a broker acknowledged.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub broker: BrokerId,
    /// No other broker was ever offered the batch, so this one numbered it.
    pub is_only: bool,
}

#[derive(Clone, Copy)]
pub struct Entry {
    pub record: RecordId,
    pub epoch: Option<LeaderEpoch>,
    pub acknowledged: Option<Attempt>,
}

#[derive(Default)]
struct Book {
    /// By offset.
    entries: Vec<Option<Entry>>,
    /// The highest end that any client has been told of.
    end: Offset,
    furthest_read: Option<(Offset, LeaderEpoch)>,
    /// Deletion has been asked for or allowed up to the one, and acknowledged up to the other.
    doomed: Offset,
    buried: Offset,
    /// Every in-sync replica has synced a start this high.
    gone: Offset,
    /// Some replica has purged its tombstones up to here.
    purged: Offset,
    /// Nothing more is promised of it, though its topic is open.
    is_closed: bool,
}

struct Writer {
    producer_id: i64,
    first_epoch: i16,
    /// By number.
    records: Vec<Written>,
}

struct Written {
    partition: TopicPartition,
    /// `None` for a tombstone.
    padding: Option<usize>,
    /// Its share of its batch, at most.
    bytes: usize,
    ends_batch: bool,
    sent_ms: i64,
    /// Its timestamp is far older than that, so that only its arrival protects it.
    is_backfill: bool,
    /// The partition's end before this was sent. It cannot lie below.
    floor: Offset,
    offset: Option<Offset>,
}

#[derive(Default)]
pub struct Ledger {
    /// Those that were created, and whether nobody has asked to delete them.
    topics: BTreeMap<Rc<str>, bool>,
    pub terms: Terms,
    books: BTreeMap<TopicPartition, Book>,
    writers: Vec<Writer>,
    /// Whether the brokers have been given too little memory to remember every producer.
    pub allows_evictions: bool,
    pub clocks: WallClocks,
}

impl Ledger {
    pub fn open(&mut self, topic: &str) {
        self.topics.entry(topic.into()).or_insert(true);
    }

    pub fn close(&mut self, topic: &str) {
        self.topics.insert(topic.into(), false);
    }

    pub fn close_partition(&mut self, partition: &TopicPartition) {
        self.books.entry(partition.clone()).or_default().is_closed = true;
    }

    pub fn begin_anew(&mut self, partition: &TopicPartition) {
        self.books.remove(partition);
        self.topics.insert(partition.topic.clone(), true);
    }

    pub fn is_closed(&self, partition: &TopicPartition) -> bool {
        self.topics.get(&partition.topic) == Some(&false)
            || self.books.get(partition).is_some_and(|book| book.is_closed)
    }

    pub fn open_topics(&self) -> impl Iterator<Item = &Rc<str>> {
        self.topics.iter().filter(|(_, open)| **open).map(|(name, _)| name)
    }

    pub fn end(&self, partition: &TopicPartition) -> Offset {
        self.books.get(partition).map_or(0, |book| book.end)
    }

    pub fn furthest_read(&self, partition: &TopicPartition) -> Option<(Offset, LeaderEpoch)> {
        self.books.get(partition)?.furthest_read
    }

    pub fn entries(&self, partition: &TopicPartition) -> impl Iterator<Item = (Offset, Entry)> {
        let entries = self.books.get(partition).into_iter().flat_map(|book| &book.entries);
        (0..).zip(entries).filter_map(|(offset, entry)| Some((offset, (*entry)?)))
    }

    pub fn knows_producer(&self, id: i64) -> bool {
        self.writers.iter().any(|writer| writer.producer_id == id)
    }

    pub fn add_writer(&mut self, producer_id: i64) -> u32 {
        if self.knows_producer(producer_id) {
            broken!(Idempotence, "producer id {producer_id} was given out twice");
        }
        self.add_epoch(producer_id, 0)
    }

    /// A producer that numbers its records anew counts as another writer.
    pub fn add_epoch(&mut self, producer_id: i64, first_epoch: i16) -> u32 {
        self.writers.push(Writer { producer_id, first_epoch, records: Vec::new() });
        self.writers.len() as u32 - 1
    }

    /// Returns the value to send.
    pub fn add_record(&mut self, partition: &TopicPartition, id: RecordId, padding: usize) -> Vec<u8> {
        self.add(partition, id, Some(padding));
        id.value(padding)
    }

    /// Where a record with this value was sent, if one of our writers made it.
    pub fn partition_of(&self, value: &[u8]) -> Option<&TopicPartition> {
        let id = RecordId::of(value)?;
        let written = self.writers.get(id.writer as usize)?.records.get(id.number as usize)?;
        (id.value(written.padding?) == value).then_some(&written.partition)
    }

    pub fn add_tombstone(&mut self, partition: &TopicPartition, id: RecordId) {
        self.add(partition, id, None);
    }

    fn add(&mut self, partition: &TopicPartition, id: RecordId, padding: Option<usize>) {
        let (floor, sent_ms, partition) = (self.end(partition), self.clocks.unix_ms, partition.clone());
        let bytes = padding.unwrap_or(0) + OVERHEAD_BYTES;
        let written = Written {
            partition,
            padding,
            bytes,
            ends_batch: false,
            sent_ms,
            is_backfill: false,
            floor,
            offset: None,
        };
        self.writers[id.writer as usize].records.push(written);
    }

    /// The records from `first` on have been made into a batch, which a codec's framing can make larger than they are.
    pub fn weigh(&mut self, first: RecordId, batch_bytes: usize) {
        let records = &mut self.writers[first.writer as usize].records[first.number as usize..];
        let excess = batch_bytes.saturating_sub(records.iter().map(|record| record.bytes).sum());
        let last = records.last_mut().expect("a batch has records");
        (last.bytes, last.ends_batch) = (last.bytes + excess, true);
    }

    pub fn backdate(&mut self, id: RecordId) {
        self.writers[id.writer as usize].records[id.number as usize].is_backfill = true;
    }

    /// A tombstone has no value to say whose it is, but its batch does.
    fn sender_of(&self, batch: &Batch, offset: Offset) -> Option<RecordId> {
        let (sequence, base) = (batch.header().sequence()?, batch.header().base_offset());
        let writer = self
            .writers
            .iter()
            .rposition(|it| it.producer_id == sequence.producer && it.first_epoch <= sequence.epoch)?;
        Some(RecordId { writer: writer as u32, number: sequence.first as u32 + (offset - base) as u32 })
    }

    /// A client was told that the partition reaches this far.
    pub fn reach(&mut self, partition: &TopicPartition, end: Offset) {
        let book = self.books.entry(partition.clone()).or_default();
        book.end = book.end.max(end);
    }

    pub fn acknowledge(
        &mut self,
        partition: &TopicPartition,
        first: RecordId,
        count: u32,
        offset: Offset,
        by: Attempt,
    ) {
        if self.is_closed(partition) {
            return;
        }
        for (offset, number) in (offset..).zip(first.number..first.number + count) {
            self.place(partition, offset, RecordId { number, ..first }).acknowledged = Some(by);
        }
    }

    /// Takes a batch that was served for `position`, and returns the next position.
    pub fn read(&mut self, partition: &TopicPartition, position: Offset, batch: &Batch) -> Offset {
        let header = batch.header();
        let (base, end, epoch) = (header.base_offset(), header.end_offset(), header.leader_epoch());
        if self.is_closed(partition) {
            return end;
        }
        if end <= position {
            broken!(Offsets, "offset {position} of {partition} was due, but {base}..{end} came");
        }
        let book = self.books.entry(partition.clone()).or_default();
        book.furthest_read = book.furthest_read.max(Some((end - 1, epoch)));
        let mut due = position;
        let mut records = Records::of(batch).expect("the batch is as it was sent");
        while let Some(record) = records.next_record().expect("the batch is as it was sent") {
            let (offset, value) = (record.offset, record.value);
            let was_sent = |id: &RecordId| {
                let written =
                    self.writers.get(id.writer as usize).and_then(|it| it.records.get(id.number as usize));
                written.is_some_and(|it| {
                    it.partition == *partition
                        && it.padding.map(|padding| id.value(padding)).as_deref() == value
                }) && record.key == Some(&id.key())
            };
            let Some(id) = value.map_or_else(|| self.sender_of(batch, offset), RecordId::of).filter(was_sent)
            else {
                broken!(Offsets, "offset {offset} of {partition} holds a record that nobody sent there")
            };
            self.check_gap(partition, due..offset);
            due = due.max(offset + 1);
            let entry = self.place(partition, offset, id);
            if let Some(before) = entry.epoch.replace(epoch).filter(|&before| before != epoch) {
                broken!(
                    Offsets,
                    "offset {offset} of {partition} was read in epoch {before}, and now in {epoch}"
                );
            }
        }
        self.check_gap(partition, due..end);
        end
    }

    fn place(&mut self, partition: &TopicPartition, offset: Offset, id: RecordId) -> &mut Entry {
        let book = self.books.entry(partition.clone()).or_default();
        let (records, number) = (&mut self.writers[id.writer as usize].records, id.number as usize);
        let Written { floor, offset: known, .. } = records[number];
        if let Some(known) = known.filter(|&known| known != offset) {
            broken!(Idempotence, "{id} of {partition} was at offset {known}, and is now at {offset}");
        }
        if offset < floor {
            broken!(
                Durability,
                "{id} is at offset {offset} of {partition}, which had reached {floor} before it was sent"
            );
        }
        let earlier = number.checked_sub(1).and_then(|earlier| records[earlier].offset);
        let later = records.get(number + 1).and_then(|later| later.offset);
        if earlier >= Some(offset) || later.is_some_and(|later| later <= offset) {
            broken!(
                Idempotence,
                "{id} is at offset {offset} of {partition}, its neighbours at {earlier:?} and {later:?}"
            );
        }
        records[number].offset = Some(offset);

        book.end = book.end.max(offset + 1);
        book.entries.resize(book.entries.len().max(offset as usize + 1), None);
        let entry = book.entries[offset as usize].get_or_insert(Entry {
            record: id,
            epoch: None,
            acknowledged: None,
        });
        match entry.record {
            same if same == id => entry,
            lost if entry.acknowledged.is_some() => {
                broken!(
                    Durability,
                    "{lost} was acknowledged at offset {offset} of {partition}, where {id} now is"
                )
            }
            lost => broken!(Offsets, "{lost} was read at offset {offset} of {partition}, where {id} now is"),
        }
    }
}
