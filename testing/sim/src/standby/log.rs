//! One partition's log in the model. Each batch has one record.

use std::collections::BTreeMap;

use shoal_base::{Offset, ProducerEpoch};
use shoal_cuts::Entry;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Plain,
    Transactional(ProducerEpoch),
    Commit(ProducerEpoch, u64),
    Abort(ProducerEpoch),
    /// A mirror writes it into a hole.
    AbortAll,
    /// It takes a copy's end past records that the source has deleted.
    Filler,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    pub offset: Offset,
    pub kind: Kind,
    /// The index of its transaction or plain write in the history. `None` for what a mirror has made up.
    pub work: Option<usize>,
    pub key: u8,
    pub is_tombstone: bool,
    pub written: i64,
}

impl Record {
    pub fn made_up(offset: Offset, kind: Kind, key: u8) -> Self {
        Self { offset, kind, work: None, key, is_tombstone: true, written: 0 }
    }

    pub fn entry(&self) -> Option<Entry> {
        match self.kind {
            Kind::Transactional(producer) => Some(Entry::Records(producer)),
            Kind::Commit(producer, number) => Some(Entry::Commit { producer, number, offset: self.offset }),
            Kind::Abort(producer) => Some(Entry::Abort(producer)),
            Kind::Plain | Kind::AbortAll | Kind::Filler => None,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Log {
    pub records: Vec<Record>,
    pub start: Offset,
    pub end: Offset,
}

/// What a broker derives from a log.
pub struct Outcomes {
    /// In order.
    pub committed: Vec<Record>,
    /// The records of each producer's open transaction.
    pub open: BTreeMap<i64, Vec<Record>>,
}

impl Outcomes {
    pub fn of<'a>(records: impl IntoIterator<Item = &'a Record>) -> Self {
        let (mut committed, mut open) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for &record in records {
            match record.kind {
                Kind::Plain => committed.push(record),
                Kind::Transactional(producer) => open.entry(producer.id).or_default().push(record),
                Kind::Commit(producer, _) => committed.extend(open.remove(&producer.id).unwrap_or_default()),
                Kind::Abort(producer) => _ = open.remove(&producer.id),
                Kind::AbortAll => open.clear(),
                Kind::Filler => {}
            }
        }
        committed.sort_by_key(|it| it.offset);
        Self { committed, open }
    }
}

impl Log {
    pub fn from(&self, offset: Offset) -> &[Record] {
        &self.records[self.records.partition_point(|it| it.offset < offset)..]
    }

    pub fn append(&mut self, records: &[Record]) {
        assert!(self.end <= records[0].offset, "a write goes behind its log's end");
        self.records.extend(records);
        self.end = records[records.len() - 1].offset + 1;
    }

    pub fn trim(&mut self, start: Offset) {
        assert!(start <= self.end, "a start is raised beyond its log's end");
        self.start = self.start.max(start);
        self.records.retain(|it| it.offset >= start);
    }

    /// Gives the successor of each record that it removes.
    pub fn compact(&mut self, before: Offset, purges_tombstones: bool) -> Vec<Record> {
        let Outcomes { mut committed, open } = Outcomes::of(&self.records);
        let before = open.values().map(|it| it[0].offset).fold(before.min(self.end - 1), Offset::min);
        committed.retain(|it| it.offset < before);
        let last = BTreeMap::from_iter(committed.iter().map(|&it| (it.key, it)));
        committed.retain(|it| last[&it.key] != *it || purges_tombstones && it.is_tombstone);
        self.records.retain(|it| !committed.contains(it));
        committed.iter().map(|it| last[&it.key]).collect()
    }
}
