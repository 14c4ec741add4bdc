//! Finding batches: in the tail at once, or in a segment after a job has loaded them.

use std::ops::Range;

use shoal_base::{Batch, Batches, Marker, Moment, Offset, PartitionId};
use shoal_records::marker_batch;

use super::{Notice, Store};
use crate::log::{AbortedBatches, Log};
use crate::reads::{Findings, Load, Reader, Want};

/// The buffers of loads together grow by up to so many times the usual size of one.
const MOST_GROWTH: u64 = 15;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup<T> {
    Found(T),
    /// A [`Notice::Loaded`] will follow.
    Loading,
    Damaged,
}

impl<T> Lookup<T> {
    fn map<U>(self, change: impl FnOnce(T) -> U) -> Lookup<U> {
        match self {
            Self::Found(found) => Lookup::Found(change(found)),
            Self::Loading => Lookup::Loading,
            Self::Damaged => Lookup::Damaged,
        }
    }
}

/// For whole batches that end after the start of `offsets`, and no later than its end.
#[derive(Clone)]
pub struct Query {
    pub reader: Reader,
    pub id: PartitionId,
    pub offsets: Range<Offset>,
    pub pick: Pick,
}

#[derive(Clone, Copy)]
pub enum Pick {
    /// The first, and as many more as are at hand and keep all within this size.
    Bytes(usize),
    /// Only the first with a record of this time or later.
    AsLateAs(i64),
}

impl Pick {
    pub fn time_and_bytes(self) -> (Option<i64>, usize) {
        match self {
            Self::Bytes(most) => (None, most),
            Self::AsLateAs(time) => (Some(time), 0),
        }
    }
}

/// Batches that follow each other in a log. It is empty only if the log has none that were asked for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Span {
    pub pieces: Vec<Batches>,
    /// The size of the next batch, if that is known without reading it.
    pub next_bytes: Option<usize>,
}

impl Span {
    pub fn into_batches(self) -> impl Iterator<Item = Batch> {
        self.pieces.into_iter().flat_map(Batches::split)
    }

    /// From its first batch's first offset to its last one's end.
    pub fn offsets(&self) -> Range<Offset> {
        let ends = self.pieces.first().zip(self.pieces.last());
        ends.map_or(0..0, |(first, last)| first.first().base_offset()..last.end_offset())
    }

    /// If the last batch goes, an abort marker takes its place and brings the reader to its end. Librdkafka would take a
    /// batch without records for one that is too large to fetch.
    pub fn hide_aborted(&mut self, aborted: &AbortedBatches) {
        if aborted.is_empty() {
            return;
        }
        let mut last = None;
        for piece in std::mem::take(&mut self.pieces) {
            last = piece.hide(|header| aborted.contains(header), &mut self.pieces);
        }
        if let Some(last) = last.as_ref().map(Batch::header) {
            let producer = last.transactional_producer().expect("it was aborted");
            let marker = Marker { producer, number: 0, commits: false, coordinator_epoch: -1 };
            let stand_in = marker_batch(marker, last.max_timestamp());
            self.pieces.push(stand_in.place(last.end_offset() - 1, last.leader_epoch()).into());
        }
    }

    /// Each piece ends after the start of `offsets`. For a time, each is one batch, or the first is the one.
    pub fn of(pieces: impl Iterator<Item = Batches>, offsets: Range<Offset>, pick: Pick) -> Self {
        let (mut span, (time, mut room)) = (Self::default(), pick.time_and_bytes());
        for piece in pieces.skip_while(|piece| Some(piece.first().max_timestamp()) < time) {
            let piece = piece.ending_after(offsets.start);
            room = room.max(if span.pieces.is_empty() { piece.first().size() } else { 0 });
            let (fitting, next_bytes) = piece.cut(offsets.end, room);
            room -= fitting.as_ref().map_or(0, |it| it.len());
            span.pieces.extend(fitting);
            if next_bytes.is_some() {
                return Self { next_bytes, ..span };
            }
        }
        span
    }
}

impl Store {
    /// Counts the reads of segments, for clients, followers and the scrub alike.
    pub fn cold_reads(&self) -> u64 {
        self.reads.issued + self.sending.issued
    }

    pub fn look_up(&mut self, query: &Query) -> Lookup<Span> {
        let Some(log) = self.logs.get(&query.id) else { return Lookup::Found(Span::default()) };
        let (mut from, before) = (query.offsets.start.max(log.start()), query.offsets.end);
        while let Some(want) = want_for(query, log, from) {
            if is_damaged(log, want) {
                return Lookup::Damaged;
            }
            let Some(chunk) = self.reads.buffer.read(want) else {
                self.reads.ask(query.reader, want);
                return Lookup::Loading;
            };
            let pieces = &chunk.pieces[chunk.pieces.partition_point(|piece| piece.end_offset() <= from)..];
            if !pieces.is_empty() {
                let span = Span::of(pieces.iter().cloned(), from..before, query.pick);
                return Lookup::Found(Span { next_bytes: span.next_bytes.or(chunk.next_bytes), ..span });
            }
            from = chunk.until;
        }
        Lookup::Found(match query.pick {
            Pick::Bytes(_) => Span::of(log.tail.runs(from..before), from..before, query.pick),
            Pick::AsLateAs(_) => {
                Span::of(log.tail.ending_after(from).map(Batches::from), from..before, query.pick)
            }
        })
    }

    /// Loads what a look-up is about to need, unless the disk has enough to do. Returns whether that is loaded or on its way.
    pub fn load_ahead(&mut self, query: &Query) -> bool {
        let Some(log) = self.logs.get(&query.id) else { return false };
        match want_for(query, log, query.offsets.start.max(log.start())) {
            Some(want) if self.reads.buffer.has(want) => true,
            Some(want) if !is_damaged(log, want) && self.reads.have_room_to_spare(&self.limits) => {
                self.reads.ask(query.reader, want);
                true
            }
            _ => false,
        }
    }

    /// Its loads that have not begun are dropped, without a notice.
    pub fn forget_reader(&mut self, reader: Reader) {
        self.reads.give_up(reader);
    }

    /// A look-up of the broker's own, batch by batch.
    pub fn read(
        &mut self,
        id: PartitionId,
        from: Offset,
        before: Offset,
        max_bytes: usize,
    ) -> Lookup<Vec<Batch>> {
        self.read_with_overhead(id, from, before, max_bytes, 0)
    }

    /// The same, with each batch counting for `overhead` more than its bytes.
    pub fn read_with_overhead(
        &mut self,
        id: PartitionId,
        from: Offset,
        before: Offset,
        max_bytes: usize,
        overhead: usize,
    ) -> Lookup<Vec<Batch>> {
        let mut bytes = 0;
        let fits = |batch: &Batch| {
            let is_first = bytes == 0;
            bytes += batch.len() + overhead;
            batch.header().end_offset() <= before && (is_first || bytes <= max_bytes)
        };
        // A span would take a handle of each batch that fits without the overhead.
        if let Some(log) = self.logs.get(&id).filter(|log| log.tail.from() <= from) {
            return Lookup::Found(log.tail.ending_after(from).take_while(fits).collect());
        }
        let query = Query { reader: Reader::Broker, id, offsets: from..before, pick: Pick::Bytes(max_bytes) };
        self.look_up(&query).map(|span| span.into_batches().take_while(fits).collect())
    }

    pub(super) fn finish_load(&mut self, now: Moment, load: Load) {
        let most_extra =
            self.share_of(MOST_GROWTH * self.limits.loaded, self.seat.others.for_repeated_loads) as usize;
        let Some(Findings { file, sound, flaw }) =
            self.reads.handle_done(now, load, &self.limits, most_extra)
        else {
            return;
        };
        if let Some(log) = self.logs.get_mut(&file.partition).filter(|_| flaw.is_some()) {
            log.last_failed_read = Some(now);
        }
        flaw.into_iter().for_each(|flaw| self.note_damage(file, flaw));
        sound.iter().for_each(|offsets| self.note_sound(now, file, offsets));
        self.notices.push_back(Notice::Loaded(file.partition));
    }
}

/// Of the first segment from this offset on that can hold the answer. `None` if only the tail can.
fn want_for(query: &Query, log: &Log, from: Offset) -> Option<Want> {
    let ((time, max_bytes), before) = (query.pick.time_and_bytes(), query.offsets.end.min(log.tail.from()));
    if from >= before {
        return None;
    }
    let later = &log.segments()[log.segments().partition_point(|segment| segment.end <= from)..];
    let segment = later.iter().find(|segment| Some(segment.max_timestamp) >= time)?.up_to(log.tail.from());
    (segment.base < before).then_some(Want { segment, from, before, time, max_bytes })
}

fn is_damaged(log: &Log, want: Want) -> bool {
    log.damage_at(want.from.max(want.segment.base)).is_some()
}
