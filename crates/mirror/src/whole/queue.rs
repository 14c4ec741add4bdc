//! What has been read of one partition, and is yet to be written.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use shoal_base::{Batch, BatchHeader, Marker, Offset, ProducerEpoch};
use shoal_records::marker_of;

use crate::ends::{Batches, Digest, Open, Tail, is_stand_in};

/// What a held batch takes in memory besides its bytes.
const OVERHEAD: usize = 128;

pub struct Queue {
    /// Where the copy ends.
    pub written: Offset,
    /// As it will be once all that is held has been written.
    pub tail: Tail,
    /// Likewise, by producer id.
    pub open: BTreeMap<i64, Run>,
    held: VecDeque<(Batch, Option<Commit>)>,
    pub bytes: usize,
    /// Its last piece was turned away.
    pub wants_room: bool,
}

/// The batches of one transaction in this partition.
pub struct Run {
    pub producer: ProducerEpoch,
    pub offsets: Range<Offset>,
    /// In which its first was read.
    pub round: u64,
}

/// A marker that commits some batches of this partition.
#[derive(Clone, Copy)]
pub struct Commit {
    pub marker: Marker,
    pub offset: Offset,
    pub unix_ms: i64,
    pub records_end: Offset,
    /// No other transaction has such a marker: it has a number, or begins its producer's next epoch.
    pub is_unique: bool,
    /// In which it was read.
    pub round: u64,
}

impl Queue {
    pub fn new(tail: Tail, open: Vec<Open>) -> Self {
        let written = tail.bounds.end;
        let open =
            open.into_iter().filter(|it| it.offsets.start < written).map(|Open { producer, offsets }| {
                (producer.id, Run { producer, offsets: offsets.start..written, round: 0 })
            });
        Self { written, tail, open: open.collect(), held: VecDeque::new(), bytes: 0, wants_room: false }
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// These have been written, and none was held before them.
    pub fn pass(&mut self, batches: &Batches, round: u64) {
        assert!(self.is_empty(), "nothing overtakes what is held");
        let last = batches.headers().inspect(|&batch| _ = self.follow(batch, round)).last();
        self.tail.last = last.map(Digest::of).or(self.tail.last);
        self.written = self.tail.bounds.end;
    }

    pub fn hold(&mut self, batches: Batches, round: u64) {
        // A copy, or they would pin the whole response that they came in.
        for batch in Batches::concat(&[batches]).split() {
            let header = batch.header();
            let ended = self.follow(header, round).zip(marker_of(&batch));
            let commit =
                ended.filter(|(_, it)| it.commits && !is_stand_in(header)).map(|(run, marker)| Commit {
                    marker,
                    offset: header.base_offset(),
                    unix_ms: header.max_timestamp(),
                    records_end: run.offsets.end,
                    is_unique: marker.number > 0 || run.producer.epoch < marker.producer.epoch,
                    round,
                });
            self.tail.last = Some(Digest::of(header));
            self.bytes += header.size() + OVERHEAD;
            self.held.push_back((batch, commit));
        }
    }

    /// Gives the run that it ends.
    fn follow(&mut self, batch: BatchHeader<'_>, round: u64) -> Option<Run> {
        self.tail.bounds.end = batch.end_offset();
        let producer = batch.transactional_producer()?;
        if batch.is_control() {
            return self.open.remove(&producer.id);
        }
        let offsets = batch.base_offset()..batch.end_offset();
        self.open.entry(producer.id).or_insert(Run { producer, offsets, round }).offsets.end =
            batch.end_offset();
        None
    }

    pub fn commits(&self) -> impl Iterator<Item = Commit> {
        self.held.iter().filter_map(|(_, commit)| *commit)
    }

    /// The first held batches among these offsets, until they have so many bytes.
    pub fn batches(&self, offsets: Range<Offset>, most_bytes: usize) -> Batches {
        let (first, mut bytes) =
            (self.held.partition_point(|(it, _)| it.header().end_offset() <= offsets.start), 0);
        let wanted = self.held.range(first..).map(|(batch, _)| batch).take_while(|batch| {
            bytes += batch.header().size();
            batch.header().base_offset() < offsets.end && bytes - batch.header().size() <= most_bytes
        });
        wanted.cloned().collect()
    }

    pub fn holds_before(&self, offset: Offset) -> bool {
        self.held.front().is_some_and(|(it, _)| it.header().base_offset() < offset)
    }

    /// The copy ends there now, by our write or another mirror's.
    pub fn release(&mut self, end: Offset) {
        while let Some((batch, _)) = self.held.pop_front_if(|(it, _)| it.header().base_offset() < end) {
            self.bytes -= batch.header().size() + OVERHEAD;
        }
        self.written = self.written.max(end.min(self.tail.bounds.end));
    }
}
