//! What the holder of one term knows of its copies, where each piece goes, and how far each stage may be drained.
//!
//! A commit marker that no cut covers must not enter a copy, since that could not be undone. It goes into the topic's *stage*,
//! a hidden topic with the same offsets, and so does every later batch of its partition. Batches move on from there into the
//! copy, up to the first commit marker that the last cut does not cover.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::{Offset, mark};
use shoal_metadata::{CutId, CutPart, CutScope, Term};
use uuid::Uuid;

use crate::cutting::Attempt;
use crate::rounds::Commit;
use crate::{Entry, Offsets, Place};

/// A mirrored topic, as the target has it.
#[derive(Clone, Debug)]
pub struct Copy {
    pub id: Uuid,
    /// The id of its topic at the source.
    pub source: Uuid,
    pub partitions: i32,
    pub has_stage: bool,
    /// Of the last cut that has named it.
    pub cut: Option<CutPart>,
    /// The time of the last of those that was done.
    pub done_unix_ms: Option<i64>,
    /// See [`Candidate::is_vouched_for`](crate::Candidate::is_vouched_for).
    pub is_vouched_for: bool,
}

/// Where one partition's logs start and end at the target.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tails {
    pub copy_start: Offset,
    pub copy_end: Offset,
    /// Both are 0 until the partition has used its stage.
    pub stage_start: Offset,
    pub stage_end: Offset,
}

/// Batches that have been read from the source, and are about to be stored.
pub struct Piece {
    pub place: Place,
    /// The end of what is stored already.
    pub from: Offset,
    /// The source lacked records here: it has deleted them, or compacted them away.
    pub has_gap: bool,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Copy,
    /// The stage must be made first if the topic has none. Its log is known to end here.
    Stage {
        log_end: Offset,
    },
}

/// The default holds no copy.
#[derive(Default)]
pub struct Writer {
    pub(crate) term: Term,
    pub(crate) scope: CutScope,
    /// By the ids of their topics at the source.
    pub(crate) topics: BTreeMap<Uuid, Topic>,
    /// The source's topics whose copies have been promoted. No cut waits for them.
    pub(crate) promoted: BTreeSet<Uuid>,
    /// See [`Self::unread`].
    pub(crate) unread: BTreeMap<Uuid, u32>,
    pub(crate) last_number: u64,
    /// The time of the last cut that was done, in any term.
    pub(crate) done_unix_ms: Option<i64>,
    pub(crate) attempt: Option<Attempt>,
    /// The source's starts at the last cut, once that is done.
    pub(crate) starts: Option<(CutId, Offsets)>,
}

pub(crate) struct Topic {
    pub copy: Uuid,
    pub has_stage: bool,
    pub cut: Option<CutPart>,
    pub logs: Vec<Log>,
}

#[derive(Default)]
pub(crate) struct Log {
    /// `None` until it has been attached. A write whose answer was lost may have taken either log further.
    pub tails: Option<Tails>,
    /// The source is known to have reached this.
    source_end: Offset,
    /// Commit markers before this need no stage, since the first cut will cover them.
    first_copy_end: Offset,
    /// The stage's next batch is a commit marker that the last cut does not cover.
    pub is_held: bool,
    /// The epoch of each producer's last records, until its marker.
    open: BTreeMap<i64, i16>,
}

impl Topic {
    /// The index of any partition of which the source is known to have had more than is stored.
    pub fn first_unread(&self) -> Option<u32> {
        self.logs.iter().position(|it| it.tails.unwrap_or_default().end() < it.source_end).map(|it| it as u32)
    }
}

impl Tails {
    /// Of all that the target has, in the copy or in its stage.
    pub fn end(self) -> Offset {
        self.copy_end.max(self.stage_end)
    }
}

impl Writer {
    /// The `copies` are as the target had them once the term was taken. The `source_ends` were read after that.
    ///
    /// A forced promotion refuses a copy until its first cut is done, and that cut covers all before those ends. So a first
    /// copy goes straight in, and needs its room only once.
    pub fn new(
        term: Term,
        scope: CutScope,
        copies: Vec<Copy>,
        promoted: BTreeSet<Uuid>,
        source_ends: Offsets,
    ) -> Self {
        let uncut = copies.iter().filter(|copy| copy.cut.is_none() && !copy.is_vouched_for);
        let uncut = BTreeSet::from_iter(uncut.map(|copy| copy.source));
        let done_unix_ms = copies.iter().filter_map(|copy| copy.done_unix_ms).min();
        let mut writer = Self { term, scope, done_unix_ms, ..Self::default() };
        writer.handle_plan(copies, promoted);
        for (place, end) in source_ends.into_iter().filter(|(place, _)| uncut.contains(&place.topic)) {
            writer.log_mut(place).into_iter().for_each(|log| log.first_copy_end = end);
        }
        writer
    }

    /// These are the term's copies now, also those whose topics are gone from the source.
    pub fn handle_plan(&mut self, copies: Vec<Copy>, promoted: BTreeSet<Uuid>) {
        let mut before = std::mem::take(&mut self.topics);
        for Copy { id, source, partitions, has_stage, cut, .. } in copies {
            let known = before.get(&source).is_some_and(|topic| topic.copy == id);
            let known = known.then(|| before.remove(&source)).flatten();
            let mut topic = known.unwrap_or(Topic { copy: id, has_stage, cut, logs: Vec::new() });
            topic.has_stage |= has_stage;
            topic.logs.resize_with(topic.logs.len().max(partitions as usize), Log::default);
            self.topics.insert(source, topic);
        }
        let gone = before.iter().filter(|(source, _)| !promoted.contains(source));
        self.unread.extend(gone.filter_map(|(_, topic)| Some((topic.copy, topic.first_unread()?))));
        mark!("cuts: a topic is deleted before it is copied", if !self.unread.is_empty());
        self.promoted = promoted;
        self.attempt.iter_mut().for_each(|attempt| attempt.restarted.extend(before.keys()));
    }

    pub fn handle_source_end(&mut self, place: Place, end: Offset) {
        self.log_mut(place).into_iter().for_each(|log| log.source_end = end.max(log.source_end));
    }

    /// The copies that were behind when the source deleted their topics, each with such a partition. A later cut covers the
    /// other parts of their transactions, so none is recorded until the target has [noted these as flaws](Self::handle_noted).
    pub fn unread(&self) -> BTreeMap<Uuid, u32> {
        self.unread.clone()
    }

    pub fn handle_noted(&mut self, copy: Uuid) {
        self.unread.remove(&copy);
    }

    /// The target has been asked where the partition ends, and its next piece begins there.
    pub fn handle_attached(&mut self, place: Place, tails: Tails) {
        let Some(log) = self.log_mut(place) else { return };
        log.open.clear();
        log.is_held = false;
        // The source may have lost records, and given their offsets to others.
        if log.tails.replace(tails).is_some_and(|before| before.end().max(tails.end()) > 0) {
            self.attempt.iter_mut().for_each(|attempt| _ = attempt.restarted.insert(place.topic));
        }
    }

    /// Every piece passes here before it is written, so no marker or gap is stored unseen. `None` for a copy that is gone.
    pub fn route(&mut self, Piece { place, from, has_gap, entries }: Piece) -> Option<Route> {
        let topic = self.topics.get_mut(&place.topic)?;
        let log = topic.logs.get_mut(place.index as usize)?;
        let (log_end, mut is_staged) = (log.tails?.stage_end, false);
        if let Some(attempt) = self.attempt.as_mut().filter(|_| has_gap) {
            attempt.handle_gap(place, from);
        }
        for entry in entries {
            match entry {
                Entry::Records(producer) => _ = log.open.insert(producer.id, producer.epoch),
                Entry::Abort(producer) => _ = log.open.remove(&producer.id),
                Entry::Commit { producer, number, offset } => {
                    let ends_an_epoch = log.open.remove(&producer.id).is_some_and(|it| it < producer.epoch);
                    let (rank, is_unique) = ((producer.epoch, number), number > 0 || ends_an_epoch);
                    let commit = Commit { place, offset, producer: producer.id, rank, is_unique };
                    self.attempt.iter_mut().for_each(|attempt| attempt.handle_commit(commit));
                    mark!("cuts: a first copy takes a commit marker", if offset < log.first_copy_end);
                    is_staged |= log.first_copy_end <= offset;
                }
            }
        }
        topic.has_stage |= is_staged;
        Some(if is_staged || log_end > 0 { Route::Stage { log_end } } else { Route::Copy })
    }

    /// A piece, or a part of a stage, has been stored up to this end.
    pub fn handle_stored(&mut self, place: Place, route: Route, end: Offset) {
        let Some(tails) = self.tails_mut(place) else { return };
        match route {
            Route::Copy => tails.copy_end = end.max(tails.copy_end),
            Route::Stage { .. } => tails.stage_end = end.max(tails.stage_end),
        }
    }

    /// The partitions whose stages have batches for their copies, each with the copy's end.
    pub fn drainable(&self) -> impl Iterator<Item = (Place, Offset)> {
        let flowing = self.logs().filter(|(_, log)| !log.is_held);
        let tails = flowing.filter_map(|(place, log)| Some((place, log.tails?)));
        tails.filter(|(_, it)| it.copy_end < it.stage_end).map(|(place, it)| (place, it.copy_end))
    }

    /// How many of these batches, which a stage has at its copy's end, may go into the copy.
    pub fn admit(&mut self, place: Place, batches: impl Iterator<Item = Option<Entry>>) -> usize {
        let Some(Topic { cut, logs, .. }) = self.topics.get_mut(&place.topic) else { return 0 };
        let is_held = |entry: Entry| entry.is_uncovered(cut.as_ref(), place.index);
        let mut batches = batches.peekable();
        let admitted = std::iter::from_fn(|| batches.next_if(|entry| !entry.is_some_and(is_held))).count();
        logs[place.index as usize].is_held = admitted == 0 && batches.peek().is_some();
        admitted
    }

    /// The partitions whose stages have batches that their copies lack, each with the stage's end.
    pub fn undrained(&self) -> impl Iterator<Item = (Place, Offset)> {
        let tails = self.logs().filter_map(|(place, log)| Some((place, log.tails?)));
        tails.filter(|(_, it)| it.copy_end < it.stage_end).map(|(place, it)| (place, it.stage_end))
    }

    pub fn copy_of(&self, place: Place) -> Option<Uuid> {
        self.topics.get(&place.topic).map(|topic| topic.copy)
    }

    /// How many offsets wait in the stages.
    pub fn staged_offsets(&self) -> u64 {
        self.logs().filter_map(|(_, log)| log.tails).map(|it| (it.end() - it.copy_end) as u64).sum()
    }

    /// The starts that the stages may be given, since their copies have all before them.
    pub fn due_trims(&self) -> Offsets {
        let tails = self.logs().filter_map(|(place, log)| Some((place, log.tails?)));
        let trims = tails.map(|(place, it)| (place, it.stage_start, it.copy_end.min(it.stage_end)));
        trims.filter(|(_, start, wanted)| start < wanted).map(|(place, _, wanted)| (place, wanted)).collect()
    }

    pub fn handle_trimmed(&mut self, place: Place, start: Offset) {
        self.tails_mut(place).into_iter().for_each(|it| it.stage_start = start.max(it.stage_start));
    }

    /// The starts that the copies may be given, with the done cut that permits them. None lies beyond its copy's end.
    pub fn due_starts(&self) -> Option<(CutId, Offsets)> {
        let (cut, starts) = self.starts.as_ref()?;
        let due = starts.iter().filter_map(|(&place, &start)| {
            let tails = self.log(place)?.tails?;
            Some((place, start.min(tails.copy_end))).filter(|&(_, start)| tails.copy_start < start)
        });
        Some((*cut, due.collect()))
    }

    pub fn handle_start(&mut self, place: Place, start: Offset) {
        self.tails_mut(place).into_iter().for_each(|it| it.copy_start = start.max(it.copy_start));
    }

    /// The partitions for which no cut can be taken, since the target has not been asked where they end.
    pub fn unattached(&self) -> impl Iterator<Item = Place> {
        self.logs().filter(|(_, log)| log.tails.is_none()).map(|(place, _)| place)
    }

    fn logs(&self) -> impl Iterator<Item = (Place, &Log)> {
        self.topics.iter().flat_map(|(&topic, Topic { logs, .. })| {
            logs.iter().zip(0..).map(move |(log, index)| (Place { topic, index }, log))
        })
    }

    pub(crate) fn log(&self, place: Place) -> Option<&Log> {
        self.topics.get(&place.topic)?.logs.get(place.index as usize)
    }

    fn log_mut(&mut self, place: Place) -> Option<&mut Log> {
        self.topics.get_mut(&place.topic)?.logs.get_mut(place.index as usize)
    }

    fn tails_mut(&mut self, place: Place) -> Option<&mut Tails> {
        self.log_mut(place)?.tails.as_mut()
    }
}
