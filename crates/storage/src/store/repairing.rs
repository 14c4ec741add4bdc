//! What the store does about damage: it reads there again now and then, and repairs it with what other replicas supply.
//!
//! Neither costs a sound record, and the damaged bytes are kept until their replacement is synced.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use shoal_base::{Batch, Moment, NewBatch, Offset, PartitionId, earliest, mark};

use super::{Lookup, Notice, Store};
use crate::background::Garbage;
use crate::change::Stored;
use crate::log::{Compacted, Generation, Log, Provenance};
use crate::reads::{Reader, Want};
use crate::repair::{Patch, Slice};
use crate::segment::{FileId, Flaw, Segment};
use crate::trouble::Trouble;

/// Between two reads of what is damaged. It doubles while nothing changes, since a failing disk may take long to say so.
const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
/// Only a checkpoint tells the next run of damage. One follows each find by this much, along with all that is found meanwhile.
const SAVE_AFTER: Duration = Duration::from_secs(1);
/// Each takes the room of a segment.
const MOST_REPAIRS: usize = 4;
/// A repair that has had no patch for so long gives its place to another.
const PATCH_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Repairing {
    /// At most one for each log. They take turns.
    repairs: VecDeque<Repair>,
    in_flight: bool,
    /// Damaged files that have been replaced, but to which a start would go back until a checkpoint says so.
    unsaved: Vec<FileId>,
    /// Where reads have found bad bytes since [`Store::take_bad_reads`], unless a later one has found otherwise in any part.
    bad_reads: Vec<(PartitionId, Range<Offset>)>,
    /// `None` while no log is damaged.
    test_at: Option<Moment>,
    /// Zero after any change, which the next poll answers with the shortest pause.
    pause: Duration,
    tests: usize,
    /// Damage has been found since the last poll.
    has_news: bool,
}

impl Repairing {
    pub fn take_over_from(&mut self, first: &mut Self, is_ours: &dyn Fn(PartitionId) -> bool) {
        self.bad_reads.extend(first.bad_reads.extract_if(.., |(id, _)| is_ours(*id)));
        self.test_at = first.test_at;
    }
}

struct Repair {
    input: Segment,
    /// Earlier outputs, each of which ends with a hole.
    finished: Vec<Segment>,
    output: Segment,
    cursor: Offset,
    /// Has yet to be written, and begins no earlier than `cursor`.
    patch: Option<Patch>,
    /// What will hold of the log once it is repaired.
    compacted: Compacted,
    /// Likewise. It is outdated if a patch of another generation changes its holes.
    provenance: Provenance,
    /// What was known of the log when it began no longer holds.
    is_called_off: bool,
    last_step: Moment,
    holes: Vec<(FileId, Range<Offset>)>,
    /// Where a hole, or a patch that may have holes, was last tried. If the cursor is still there, that failed.
    hole_tried_at: Option<Offset>,
}

impl Repair {
    fn garbage(&self) -> impl Iterator<Item = Garbage> {
        self.finished.iter().chain([&self.output]).map(Garbage::of)
    }

    /// Within one segment, a read would take that gap for more damage, and have it repaired again.
    fn has_gap_after_hole(&self) -> bool {
        let leaves_gap = |patch: &Patch| match patch.batches.first() {
            Some(first) => self.cursor < first.0.header().base_offset(),
            None => !patch.is_hole,
        };
        self.holes.last().is_some_and(|(file, hole)| *file == self.output.file && hole.end == self.cursor)
            && self.patch.as_ref().is_some_and(|it| it.offsets.start == self.cursor && leaves_gap(it))
    }

    /// For a patch that is about to be written. Returns whether it may lack records that only this log has had.
    fn take_stock_of(&mut self, patch: &Patch, log: &Log) -> bool {
        self.provenance = self.provenance.resting_on(patch.provenance);
        if !changes_holes(log, patch) {
            return false;
        }
        (self.provenance.generation, self.hole_tried_at) = (Generation::Outdated, Some(self.cursor));
        patch.offsets.start < patch.provenance.whole_from()
    }
}

/// A follower's patches are its leader's, whose holes it is to have anyway.
fn changes_holes(log: &Log, patch: &Patch) -> bool {
    log.leads
        && !patch.is_hole
        && !log.generation().is_shared_with(patch.provenance.generation)
        && patch.offsets.start < log.provenance().resting_on(patch.provenance).whole_from()
}

/// The two logs were purged of different tombstones, so a deleted key could come back. Or the patch may lack what the disk
/// only refuses to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unfitting;

impl Store {
    /// For a replica that has this log's history and lacks these offsets. It may cover only the first of them.
    /// The log must hold the first.
    pub fn patch(&mut self, id: PartitionId, offsets: Range<Offset>) -> Lookup<Patch> {
        let (from, before) = (offsets.start, offsets.end.min(self.logs[&id].end()));
        match self.read(id, from, before, self.limits.slice as usize) {
            Lookup::Found(batches) => Lookup::Found(Patch {
                offsets: from..batches.last().map_or(before, |last| last.header().end_offset()),
                batches: batches.into_iter().map(Stored).collect(),
                compacted: self.logs[&id].compacted(),
                provenance: self.logs[&id].provenance(),
                is_hole: false,
            }),
            Lookup::Loading => Lookup::Loading,
            Lookup::Damaged => Lookup::Damaged,
        }
    }

    /// The offsets for which [`Store::repair`] would take a patch now.
    pub fn wanted_patches(&self, id: PartitionId) -> Vec<Range<Offset>> {
        let Some(log) = self.logs.get(&id) else { return Vec::new() };
        if let Some(repair) = self.repairing.repairs.iter().find(|repair| repair.input.file.partition == id) {
            let from = repair.cursor.max(log.start());
            let next = log.damage_in(repair.input.file).find(|damage| damage.contains(&from));
            return Vec::from_iter(next.filter(|_| repair.patch.is_none()).map(|damage| from..damage.end));
        }
        if self.repairing.repairs.len() == MOST_REPAIRS || !self.wal.has_begun() {
            return Vec::new();
        }
        // Only once it has left memory is a segment sure to be on the disk.
        let whole = log.segments().iter().filter(|segment| segment.end <= log.tail.from());
        let fitting = whole.filter(|segment| self.has_room_to_copy(segment.bytes()));
        fitting.filter_map(|segment| log.damage_in(segment.file).next()).collect()
    }

    /// The caller must know that the patch comes from a log with the same history. One that is not wanted is ignored.
    pub fn repair(&mut self, now: Moment, id: PartitionId, patch: Patch) -> Result<(), Unfitting> {
        let Range { start: from, end: until } = patch.offsets;
        if !self.wanted_patches(id).iter().any(|wanted| patch.fits(wanted)) {
            return Ok(());
        }
        let (log, repairs) = (&self.logs[&id], &mut self.repairing.repairs);
        let begun = repairs.iter_mut().find(|repair| repair.input.file.partition == id);
        let ours = begun.as_ref().map_or(log.compacted(), |repair| repair.compacted);
        let compacted =
            if patch.is_hole { ours } else { ours.with(patch.compacted, from..until).ok_or(Unfitting)? };
        if let Some(repair) = begun {
            if changes_holes(log, &patch) && repair.hole_tried_at == Some(from) {
                return Err(Unfitting);
            }
            (repair.patch, repair.compacted, repair.last_step) = (Some(patch), compacted, now);
            return Ok(());
        }
        let input = *log.segments().iter().find(|it| it.end > from).expect("damage lies in a segment");
        let output = Segment::new(self.upkeep.new_file(id), input.base, input.created);
        let cursor = input.base.min(from);
        repairs.push_back(Repair {
            input,
            finished: Vec::new(),
            output,
            cursor,
            patch: Some(patch),
            compacted,
            provenance: log.provenance(),
            is_called_off: false,
            last_step: now,
            holes: Vec::new(),
            hole_tried_at: None,
        });
        Ok(())
    }

    /// Lets a repair pass over offsets that no replica has, if their segment has other damage. If they are `given_up`, it
    /// fills them with empty batches, so that readers and new replicas get past them.
    pub fn step_over(&mut self, now: Moment, id: PartitionId, lost: &[Range<Offset>], given_up: bool) {
        // Another replica's damage may have parts where ours is one range, and each part is lost by itself.
        let is_lost = |it: &Range<Offset>| {
            let beyond = |at: &Offset| lost.iter().find(|lost| lost.contains(at)).map(|lost| lost.end);
            std::iter::successors(Some(it.start), beyond).any(|at| at >= it.end)
        };
        for Range { start, end } in self.wanted_patches(id) {
            let Some(lost) = lost.iter().find(|lost| lost.contains(&start)) else { continue };
            let log = &self.logs[&id];
            let file =
                log.segments().iter().find(|it| it.end > start).expect("damage lies in a segment").file;
            let was_tried = self
                .repairing
                .repairs
                .iter()
                .any(|it| it.input.file == file && it.hole_tried_at == Some(start));
            if !was_tried && (given_up || !log.damage_in(file).all(|it| is_lost(&it))) {
                let (offsets, compacted) = (start..end.min(lost.end), log.compacted());
                let batches = if given_up { fillers(log, offsets.clone()) } else { Vec::new() };
                _ = self.repair(
                    now,
                    id,
                    Patch { offsets, batches, compacted, provenance: log.provenance(), is_hole: true },
                );
            }
        }
    }

    /// The offsets whose bytes a read has found wrong or missing since the last call. Other damage may be sound: the disk
    /// has only refused to read it, or its file has been put back since.
    pub fn take_bad_reads(&mut self, id: PartitionId) -> Vec<Range<Offset>> {
        self.repairing.bad_reads.extract_if(.., |(of, _)| *of == id).map(|(_, offsets)| offsets).collect()
    }

    fn forget_bad_reads(&mut self, id: PartitionId, offsets: &Range<Offset>) {
        self.repairing.bad_reads.retain(|(of, known)| !(*of == id && overlap(known, offsets)));
    }

    pub(super) fn call_off_repair(&mut self, id: PartitionId) {
        self.repairing
            .repairs
            .iter_mut()
            .for_each(|repair| repair.is_called_off |= repair.input.file.partition == id);
    }

    /// The log counts as repaired once a checkpoint has freed this file.
    pub(super) fn await_checkpoint(&mut self, freed: FileId) {
        self.repairing.unsaved.push(freed);
    }

    pub(super) fn has_unsaved_repair(&self, id: PartitionId) -> bool {
        self.repairing.unsaved.iter().any(|file| file.partition == id)
    }

    /// A checkpoint has been saved that no longer names these segments.
    pub(super) fn note_saved_repairs(&mut self, freed: &[Segment]) {
        let saved = self.repairing.unsaved.extract_if(.., |file| freed.iter().any(|it| it.file == *file));
        self.notices.extend(saved.map(|file| Notice::Repaired(file.partition)));
    }

    pub(super) fn has_room_to_copy(&self, bytes: u64) -> bool {
        !self.is_full() && self.has_room_for(bytes + 4 * self.limits.slice)
    }

    pub(super) fn note_damage(&mut self, file: FileId, flaw: Flaw) {
        self.forget_bad_reads(file.partition, &flaw.offsets);
        let Some(log) = self.logs.get_mut(&file.partition) else { return };
        let (was_damaged, Range { start, end }) = (log.is_damaged(), flaw.offsets);
        self.repairing.bad_reads.extend(flaw.error.is_none().then_some((file.partition, start..end)));
        if log.note_damage(file, start..end) {
            let why = flaw.error.map_or(String::new(), |error| format!(": {error}"));
            tracing::error!("{} is damaged or missing from offset {start} until {end}{why}", file.log_name());
            self.notices.extend((!was_damaged).then_some(Notice::Damaged(file.partition)));
            (self.repairing.test_at, self.repairing.pause) = (Some(Moment::START), Duration::ZERO);
            self.repairing.has_news = true;
        }
    }

    pub(super) fn note_sound(&mut self, now: Moment, file: FileId, offsets: &Range<Offset>) {
        if self.logs.get_mut(&file.partition).is_some_and(|log| log.note_sound(file, offsets)) {
            self.forget_bad_reads(file.partition, offsets);
            tracing::info!("{} can be read again from offset {} on", file.log_name(), offsets.start);
            self.notices.push_back(Notice::Repaired(file.partition));
            // One read covers a megabyte or so of one segment, and the rest of the log is likely to be sound too.
            let starts = self.logs[&file.partition].damage().map(|it| it.start);
            if let Some(next) = starts.min_by_key(|&start| (start < offsets.end, start)) {
                self.test_damage_at(file.partition, next);
            }
            (self.repairing.test_at, self.repairing.pause) = (Some(now), Duration::ZERO);
        }
    }

    pub(super) fn forget_outdated_damage(&mut self, id: PartitionId) {
        if self.logs.get_mut(&id).is_some_and(|log| log.forget_outdated_damage()) {
            self.notices.push_back(Notice::Repaired(id));
        }
    }

    pub(super) fn test_damage_again(&mut self, now: Moment) {
        if std::mem::take(&mut self.repairing.has_news) {
            self.hasten_checkpoint(now + SAVE_AFTER);
        }
        let repairing = &mut self.repairing;
        if repairing.test_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        let is_due = !repairing.pause.is_zero();
        repairing.pause = (2 * repairing.pause).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        repairing.tests += usize::from(is_due);
        let in_turn = |log: &Log| log.damage().nth(repairing.tests.checked_rem(log.damage().count())?);
        let places: Vec<_> = self.logs.iter().filter_map(|(&id, log)| Some((id, in_turn(log)?))).collect();
        repairing.bad_reads.retain(|(of, _)| places.iter().any(|(id, _)| id == of));
        repairing.test_at = (!places.is_empty()).then_some(now + repairing.pause);
        for (id, damage) in places.into_iter().filter(|_| is_due) {
            self.test_damage_at(id, damage.start);
        }
    }

    /// Reads the log again from this offset, if it is damaged.
    pub fn test_damage_at(&mut self, id: PartitionId, from: Offset) {
        let log = &self.logs[&id];
        let Some(damage) = log.damage_at(from) else { return };
        let segment = log.segments().iter().find(|it| it.end > from).expect("damage lies in a segment");
        self.reads.ask(Reader::Broker, Want::all_from(segment.up_to(damage.end), from));
    }

    pub(super) fn repairing_deadline(&self) -> Option<Moment> {
        let gives_up = self.repairing.repairs.iter().map(|repair| repair.last_step + PATCH_TIMEOUT).min();
        let is_idle = !self.repairing.in_flight && !self.has_failed;
        earliest([self.repairing.test_at, gives_up.filter(|_| is_idle)])
    }

    pub(super) fn next_slice_to_repair(&mut self, now: Moment) -> Option<Box<Slice>> {
        if self.repairing.in_flight {
            return None;
        }
        for _ in 0..self.repairing.repairs.len() {
            let mut repair = self.repairing.repairs.pop_front()?;
            if !self.is_worth_going_on(&repair, now) {
                self.remove_when_synced(repair.garbage());
            } else if repair.cursor >= repair.input.end {
                self.finish_repair(now, repair);
            } else {
                if repair.has_gap_after_hole() {
                    let file = self.upkeep.new_file(repair.input.file.partition);
                    let next = Segment::new(file, repair.cursor, repair.input.created);
                    repair.finished.push(std::mem::replace(&mut repair.output, next));
                }
                let slice = self.plan_slice(&mut repair);
                self.repairing.in_flight = slice.is_some();
                self.repairing.repairs.push_back(repair);
                if slice.is_some() {
                    return slice;
                }
            }
        }
        None
    }

    fn is_worth_going_on(&self, repair: &Repair, now: Moment) -> bool {
        let Some(log) = self.logs.get(&repair.input.file.partition) else { return false };
        log.segment(repair.input.file).is_some_and(|held| held.end == repair.input.end)
            && log.damage_in(repair.input.file).next().is_some()
            && !repair.is_called_off
            && now < repair.last_step + PATCH_TIMEOUT
            && self.has_room_to_copy(repair.input.bytes().saturating_sub(repair.output.bytes()))
    }

    /// `None` while it waits for a patch.
    fn plan_slice(&self, repair: &mut Repair) -> Option<Box<Slice>> {
        let log = &self.logs[&repair.input.file.partition];
        repair.cursor = repair.cursor.max(log.start());
        let cursor = repair.cursor;
        repair.patch.take_if(|patch| patch.offsets.end <= cursor);
        let due = repair.patch.take_if(|patch| patch.offsets.start <= cursor);
        let makes_hole = due.as_ref().is_some_and(|patch| patch.is_hole);
        let may_lack_ours = due.as_ref().is_some_and(|patch| repair.take_stock_of(patch, log));
        let mut fillers = Vec::new();
        let (until, patch) = match due {
            Some(Patch { offsets, batches, is_hole, .. }) => {
                let is_new = |batch: &Batch| batch.header().end_offset() > cursor;
                let batches = batches.into_iter().map(|batch| batch.0).filter(is_new).collect();
                if is_hole {
                    (repair.hole_tried_at, fillers) = (Some(cursor), batches);
                    (offsets.end, None)
                } else {
                    (offsets.end, Some(batches))
                }
            }
            None => {
                let damage = log.damage_in(repair.input.file).find(|damage| damage.end > cursor);
                let patch_from = repair.patch.as_ref().map_or(repair.input.end, |patch| patch.offsets.start);
                (damage.map_or(patch_from, |damage| damage.start.min(patch_from)), None)
            }
        };
        if until <= cursor {
            // Damage has been found before the patch, which must be asked for again in its turn.
            repair.patch = None;
            return None;
        }
        let (input, output, limits) = (repair.input, repair.output, self.limits);
        let (flaw, trouble, free_bytes) = (None, None, None);
        Some(Box::new(Slice {
            input,
            output,
            cursor,
            until,
            patch,
            may_lack_ours,
            makes_hole,
            fillers,
            limits,
            flaw,
            trouble,
            free_bytes,
        }))
    }

    pub(super) fn finish_slice_to_repair(&mut self, now: Moment, slice: Slice) -> Result<(), Trouble> {
        self.repairing.in_flight = false;
        self.note_free_bytes(slice.free_bytes);
        let repairs = &mut self.repairing.repairs;
        let at = repairs.iter().position(|repair| repair.output.file == slice.output.file);
        let at = at.expect("no repair ends while a slice is in flight");
        if let Some(trouble) = slice.trouble {
            let repair = Repair { output: slice.output, ..repairs.remove(at).expect("it was just found") };
            self.remove_when_synced(repair.garbage());
            return Err(trouble);
        }
        let repair = &mut repairs[at];
        repair.holes.extend(slice.makes_hole.then_some((slice.output.file, repair.cursor..slice.cursor)));
        (repair.output, repair.cursor, repair.last_step) = (slice.output, slice.cursor, now);
        slice.flaw.into_iter().for_each(|flaw| self.note_damage(slice.input.file, flaw));
        Ok(())
    }

    fn finish_repair(
        &mut self,
        now: Moment,
        Repair { input, finished, output, compacted, provenance, holes, .. }: Repair,
    ) {
        let id = input.file.partition;
        let log = self.logs.get_mut(&id).expect("a repair ends with its log");
        mark!("storage: a damaged segment is repaired");
        tracing::info!("{} is mended, as {}", input.file.log_name(), output.file.log_name());
        let outputs = finished.into_iter().chain([output]).map(Segment::closed);
        let (useful, useless): (Vec<_>, Vec<_>) = outputs.partition(|it| it.size > 0 && it.end > log.start());
        log.replace_segment(input.file, &useful, compacted);
        holes.into_iter().for_each(|(file, hole)| _ = log.note_damage(file, hole));
        useful.iter().for_each(|output| self.background.sync_with_checkpoint(output.file));
        self.note_deletion();
        self.remove_after_checkpoint(now, [input].into_iter().chain(useless));
        self.await_checkpoint(input.file);
        self.set_provenance(id, provenance.resting_on(self.logs[&id].provenance()));
        self.hasten_checkpoint(now);
        self.sweep.touched = true;
        self.forget_past(id);
    }
}

fn overlap(one: &Range<Offset>, other: &Range<Offset>) -> bool {
    one.start < other.end && other.start < one.end
}

/// An empty batch at the last of these offsets in each epoch, so that a replica that is built from them learns every epoch
/// and reaches their end. A longer one could overlap a batch that some replica still has.
fn fillers(log: &Log, mut offsets: Range<Offset>) -> Vec<Stored> {
    let next = || {
        let epoch = log.epoch_at(offsets.start).filter(|_| !offsets.is_empty())?;
        offsets.start = log.end_of_epoch(epoch)?.1.min(offsets.end);
        Some(Stored(NewBatch::empty().place(offsets.start - 1, epoch)))
    };
    std::iter::from_fn(next).collect()
}
