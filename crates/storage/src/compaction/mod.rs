//! One pass of compaction over one log. It reads each record once to find those that are to go, and then copies the
//! segments that have any.
//!
//! A pass advances one short slice a job, so it never keeps flushes waiting. The old segments are not
//! touched, and the store swaps in the new ones only if the log still has them, or has deleted them from its front.
//! Where room is short it does that in *parts*, and frees the old segments of each before the pass goes on.

mod keys;
mod plan;

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use shoal_base::{Batch, BatchHeader, ClusterTime, Offset, encode, mark};
use shoal_disk::Disk;
use shoal_records::{Records, retain};

use self::keys::{KEY_BYTES, Keys, Place};
pub(crate) use self::plan::Plan;
use crate::limits::Limits;
use crate::segment::{FileId, Flaw, Scan, ScanError, Segment, WriteBack};
use crate::trouble::Trouble;

/// A slice also ends once its records, decompressed, and their keys come to this many times the bytes that it may read.
const INFLATED_TO_READ: u64 = 8;
/// Or once it has opened so many segments.
const MOST_SEGMENTS: u64 = 8;
/// The device works on these while the processor works on one.
const SLICES_READ_AHEAD: u64 = 3;
/// A segment that loses no record is still copied if one part in so many is empty batches.
const EMPTY_SHARE: u64 = 8;

pub(crate) enum Stop {
    Finished,
    /// What has been copied is to be swapped in first.
    PartFinished,
    Damaged(FileId, Flaw),
    Trouble(Trouble),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The keys of the records that were written since the last pass.
    Noting,
    /// The records that replace nothing, against those keys.
    Checking,
    /// The keys that found no room in memory.
    Resolving,
    Copying,
}

/// What has been seen of one input.
#[derive(Clone, Copy, Default)]
struct Seen {
    empty_bytes: u64,
    has_new_tombstone: bool,
    /// Of the last batch that was read, and of its last record.
    end: Option<(Offset, Place)>,
}

pub(crate) struct Pass {
    pub plan: Plan,
    limits: Limits,
    stage: Stage,
    /// The plan's, and before them those that the log has deleted since.
    inputs: Vec<Segment>,
    seen: Vec<Seen>,
    is_copied: Vec<bool>,
    keys: Keys,
    scratch: FileId,
    /// The next record, and where the batch before it ends.
    place: Place,
    cursor: Offset,
    /// What this slice has read, or as much as its other work is worth.
    spent: u64,
    noted_records: u64,
    /// Where the last batch ends that has to be checked.
    check_until: Offset,
    /// The producers that have records since their last markers, among the batches that have been checked.
    awaiting_markers: BTreeSet<i64>,
    /// Where the noting of keys stopped, once it has. The log is then clean up to here.
    pub noted_until: Option<Offset>,
    pub kept_new_tombstone: bool,
    /// Where the first batch begins that cannot be decoded. It may have any key, so no later tombstone goes.
    opaque_from: Offset,
    /// The last batch so far, if it was left out.
    left_out: Option<Batch>,
    pub outputs: Vec<Segment>,
    /// For the next output. The store provides another before each slice.
    pub spare_file: Option<FileId>,
    pub stop: Option<Stop>,
    /// After the last slice.
    pub free_bytes: Option<u64>,
    /// What may yet be written, as the store has said before this slice.
    pub room: u64,
}

impl Pass {
    pub fn new(plan: Plan, limits: Limits, scratch: FileId, time: ClusterTime) -> Self {
        let count = plan.inputs.len();
        let mut pass = Self {
            stage: if plan.keeps_all { Stage::Copying } else { Stage::Noting },
            inputs: plan.inputs.clone(),
            seen: vec![Seen::default(); count],
            is_copied: vec![plan.keeps_all; count],
            keys: Keys::new(scratch.keys_name(), &encode(&(scratch, time)), &limits),
            scratch,
            place: Place::first_of(0),
            cursor: 0,
            spent: 0,
            noted_records: 0,
            check_until: plan.cleaned,
            awaiting_markers: BTreeSet::new(),
            noted_until: None,
            plan,
            limits,
            kept_new_tombstone: false,
            opaque_from: Offset::MAX,
            left_out: None,
            outputs: Vec::new(),
            spare_file: None,
            stop: None,
            free_bytes: None,
            room: u64::MAX,
        };
        pass.go_to(pass.inputs.partition_point(|input| input.end <= pass.plan.cleaned));
        pass
    }

    pub fn run(&mut self, disk: &dyn Disk) {
        self.spent = 0;
        while self.stop.is_none() && self.spent < self.limits.slice && self.spare_file.is_some() {
            self.stop = self.advance(disk).err();
        }
        self.free_bytes = disk.free_bytes().ok();
    }

    /// A slice may be one huge batch. So a mere copy, whose size is known, goes on only while all the rest of it fits.
    pub fn room_needed(&self) -> u64 {
        let rest =
            self.plan.inputs.iter().map(Segment::bytes).sum::<u64>().saturating_sub(self.copied_bytes());
        4 * self.limits.slice + if self.plan.keeps_all { rest } else { 0 }
    }

    /// In this part.
    pub fn copied_bytes(&self) -> u64 {
        self.outputs.iter().map(Segment::bytes).sum()
    }

    /// Where the part ends that is finished, unless it is the last.
    pub fn part_end(&self) -> Option<Offset> {
        Some(self.cursor).filter(|&end| self.inputs.last().is_some_and(|last| end < last.end))
    }

    /// The inputs that the log still has, and whose place the outputs take.
    pub fn replaced(&self) -> impl Iterator<Item = Segment> {
        let end = self.part_end().map_or(self.inputs.len(), |_| self.place.input());
        (self.first_held()..end).filter(|&at| self.is_copied[at]).map(|at| self.inputs[at])
    }

    /// The log has swapped in a part, and now has these segments.
    pub fn begin_part(&mut self, segments: &[Segment]) {
        self.plan.inputs.retain(|input| self.cursor < input.end);
        self.plan.done = segments.iter().take_while(|it| it.end <= self.cursor).map(|it| it.file).collect();
        (self.outputs, self.left_out) = (Vec::new(), None);
    }

    /// A part ends between two inputs, and leaves half of the room to the writers if it can.
    fn has_filled_part(&self, next: &Segment) -> bool {
        self.inputs[..self.place.input()].last().is_some_and(|last| last.end == self.cursor)
            && !self.outputs.is_empty()
            && self.copied_bytes() + 2 * next.bytes() + self.room_needed() > self.room
    }

    pub fn has_dropped_records(&self) -> bool {
        (0..self.inputs.len()).any(|at| self.keys.dropped.has_any_of(at))
    }

    /// Its name, if it may exist.
    pub fn scratch_file(&self) -> Option<String> {
        (self.keys.spilled_bytes() > 0).then(|| self.scratch.keys_name())
    }

    fn first_held(&self) -> usize {
        self.inputs.len() - self.plan.inputs.len()
    }

    fn go_to(&mut self, input: usize) {
        self.place = Place::first_of(input);
        self.cursor = self.inputs[..input].last().map_or(self.plan.start, |before| before.end);
    }

    fn advance(&mut self, disk: &dyn Disk) -> Result<(), Stop> {
        if self.place.input() < self.first_held() {
            self.go_to(self.first_held());
        }
        let end = self.inputs.last().expect("a pass has inputs").end;
        match self.stage {
            Stage::Noting => {
                let until = end.min(self.plan.note_before.unwrap_or(end));
                self.read_slice(disk, until, |pass, batch| pass.judge(disk, &batch))?;
                if self.cursor >= until || self.has_noted_enough() {
                    self.finish_noting();
                }
            }
            Stage::Checking => {
                self.read_slice(disk, end.min(self.check_until), |pass, batch| pass.judge(disk, &batch))?;
                if self.cursor >= end.min(self.check_until) {
                    self.stage = Stage::Resolving;
                }
            }
            Stage::Resolving => {
                if self.keys.resolve(disk, &mut self.spent).map_err(Stop::Trouble)? {
                    self.choose_copies();
                }
            }
            Stage::Copying => self.copy_slice(disk, end)?,
        }
        Ok(())
    }

    /// The rest is left to the next pass once a bit for each record takes as much memory as the keys do, or once the
    /// scratch file has a third of the room.
    fn has_noted_enough(&self) -> bool {
        let room = self.free_bytes.map_or(u64::MAX, |free| free.saturating_sub(self.limits.margin));
        self.noted_records >= 8 * self.limits.keys || 2 * self.keys.spilled_bytes() > room
    }

    fn finish_noting(&mut self) {
        let until = self.cursor.max(self.plan.cleaned);
        let (gone, needed) =
            (self.first_held(), self.plan.inputs.partition_point(|input| input.end < until) + 1);
        self.plan.inputs.truncate(needed);
        self.inputs.truncate(gone + needed);
        self.plan.horizon = self.plan.horizon.min(until);
        (self.noted_until, self.stage) = (Some(until), Stage::Checking);
        self.go_to(0);
    }

    fn choose_copies(&mut self) {
        for (at, input) in self.inputs.iter().enumerate() {
            self.is_copied[at] =
                self.keys.dropped.has_any_of(at) || self.seen[at].empty_bytes > input.bytes() / EMPTY_SHARE;
        }
        self.plan.add_merges(&self.inputs, &mut self.is_copied);
        self.stage = Stage::Copying;
        self.go_to(0);
    }

    /// Visits the next batches of one input, among those that begin before `until`. A visit tells how many bytes it has
    /// inflated, or leaves its batch for the next slice.
    fn read_slice(
        &mut self,
        disk: &dyn Disk,
        until: Offset,
        mut visit: impl FnMut(&mut Self, Batch) -> Result<ControlFlow<(), u64>, Trouble>,
    ) -> Result<(), Stop> {
        let Some(&input) = self.inputs.get(self.place.input()).filter(|_| self.cursor < until) else {
            return Ok(());
        };
        let stop = |error| match error {
            ScanError::Damaged(flaw) => Stop::Damaged(input.file, flaw),
            ScanError::Passing(error) => Stop::Trouble(Trouble::Passing(error)),
        };
        let mut scan = Scan::new(disk, input, self.cursor, i64::MIN).map_err(stop)?;
        self.spent += self.limits.slice / MOST_SEGMENTS;
        let mut ahead = Some((SLICES_READ_AHEAD * self.limits.slice) as usize);
        while let Some(batch) = scan.next().map_err(stop)? {
            if scan.offset() <= self.cursor {
                continue;
            }
            if batch.header().base_offset() >= until {
                self.cursor = self.cursor.max(until);
                return Ok(());
            }
            ahead.take().into_iter().for_each(|bytes| scan.read_ahead(bytes));
            let read = batch.len() as u64;
            let ControlFlow::Continue(inflated) = visit(self, batch).map_err(Stop::Trouble)? else {
                return Ok(());
            };
            (self.cursor, self.spent) = (scan.offset(), self.spent + read.max(inflated / INFLATED_TO_READ));
            if self.cursor < input.end && self.spent >= self.limits.slice {
                return Ok(());
            }
        }
        self.go_to(self.place.input() + 1);
        Ok(())
    }

    /// Notes or checks the batch's records, if it is for this stage to do so.
    fn judge(&mut self, disk: &dyn Disk, batch: &Batch) -> Result<ControlFlow<(), u64>, Trouble> {
        let (header, is_aborted) = (batch.header(), self.plan.aborted.contains(batch.header()));
        let is_spent = self.stage == Stage::Checking && !is_aborted && self.is_spent_marker(header);
        let seen = &mut self.seen[self.place.input()];
        let replaces = self.plan.lets_replace(header);
        let is_its_turn = replaces == (self.stage == Stage::Noting);
        if !replaces {
            self.check_until = self.check_until.max(header.end_offset());
        }
        if is_its_turn
            && self.plan.drops_batch(header)
            && self.inputs.last().is_some_and(|it| header.end_offset() < it.end)
        {
            seen.empty_bytes += batch.len() as u64;
        }
        let (mut inflated, mut unread) = (0, header.record_count());
        if let Ok(mut records) = Records::of_stored(batch) {
            while let Ok(Some(record)) = records.next_record() {
                let place = self.place.take();
                unread -= 1;
                inflated += record.size() as u64 + KEY_BYTES;
                seen.has_new_tombstone |= self.plan.is_new_tombstone(header, &record) && !is_aborted;
                if is_aborted || is_spent {
                    mark!("storage: compaction removes an aborted record", if is_aborted);
                    mark!("storage: a marker is purged", if is_spent);
                    self.keys.dropped.insert(place);
                    continue;
                }
                // The key of a transaction's marker says what kind it is, and is none of the topic's.
                let Some(key) = record.key.filter(|_| is_its_turn && !header.is_control()) else { continue };
                self.keys.add(disk, key, place, replaces)?;
                self.noted_records += u64::from(replaces);
                if record.value.is_none() && record.offset < self.plan.horizon {
                    self.keys.dropped.insert(place);
                }
            }
        }
        if unread > 0 {
            self.opaque_from = self.opaque_from.min(header.base_offset());
        }
        seen.end = seen.end.max(Some((header.end_offset(), self.place)));
        Ok(ControlFlow::Continue(inflated))
    }

    /// It must be shown the log's batches from the start. Whoever copies the log through Fetch knows nothing of
    /// [`Log::purged`](crate::Log::purged), so a marker outlasts its transaction's records.
    fn is_spent_marker(&mut self, header: BatchHeader<'_>) -> bool {
        let Some(producer) = header.transactional_producer() else { return false };
        if !header.is_control() {
            self.awaiting_markers.extend((header.record_count() > 0).then_some(producer.id));
            return false;
        }
        !self.awaiting_markers.remove(&producer.id) && self.plan.purges_marker(header.base_offset())
    }

    fn copy_slice(&mut self, disk: &dyn Disk, end: Offset) -> Result<(), Stop> {
        while self.cursor < end && !self.is_copied[self.place.input()] {
            mark!("storage: compaction leaves a segment alone");
            self.kept_new_tombstone |= self.seen[self.place.input()].has_new_tombstone;
            self.outputs.last_mut().into_iter().for_each(|output| output.open = false);
            self.left_out = None;
            self.go_to(self.place.input() + 1);
        }
        let Some(&input) = self.inputs.get(self.place.input()) else { return Err(Stop::Finished) };
        if self.has_filled_part(&input) {
            return Err(Stop::PartFinished);
        }
        let mut kept = Vec::new();
        self.read_slice(disk, end, |pass, batch| {
            // One write fills only one output.
            if !kept.is_empty() && pass.plan.separates(pass.cursor, batch.header().end_offset()) {
                return Ok(ControlFlow::Break(()));
            }
            let (batch, inflated) = pass.sift(batch);
            pass.left_out = None;
            match pass.plan.drops_batch(batch.header()) {
                true => pass.left_out = Some(batch),
                false => kept.push(batch),
            }
            Ok(ControlFlow::Continue(inflated))
        })?;
        // Even when empty, the last batch is what brings readers and followers to the end.
        kept.extend(self.left_out.take_if(|_| self.cursor >= end));
        self.write(disk, &input, &kept).map_err(Stop::Trouble)?;
        if self.cursor >= end { Err(Stop::Finished) } else { Ok(()) }
    }

    /// Returns what is to be kept of the batch, and the size of its records.
    fn sift(&mut self, batch: Batch) -> (Batch, u64) {
        if self.plan.keeps_all && batch.header().base_offset() >= self.plan.start {
            return (batch, 0);
        }
        let (seen, mut inflated) = (self.seen[self.place.input()], 0);
        let sifted = retain(&batch, |record| {
            inflated += record.size() as u64;
            let is_needed = record.offset > self.opaque_from
                && record.value.is_none()
                && !self.plan.aborted.contains(batch.header());
            let keeps = (!self.keys.dropped.contains(self.place.take()) || is_needed)
                && record.offset >= self.plan.start;
            self.kept_new_tombstone |= keeps && self.plan.is_new_tombstone(batch.header(), record);
            keeps
        });
        let is_miscounted =
            seen.end.is_some_and(|(end, place)| end == batch.header().end_offset() && place != self.place);
        assert!(!is_miscounted, "both readings of a segment count the same records");
        // Records that cannot be decoded cannot be judged, and so stay.
        (sifted.unwrap_or(batch), inflated)
    }

    fn write(&mut self, disk: &dyn Disk, input: &Segment, batches: &[Batch]) -> Result<(), Trouble> {
        let Some(first) = batches.first().map(Batch::header) else { return Ok(()) };
        let takes_it = |last: &Segment| {
            last.open
                && self.plan.may_extend(last, input)
                && !self.plan.separates(last.end, first.end_offset())
        };
        if !self.outputs.last().is_some_and(takes_it) {
            let file = self.spare_file.take().expect("each slice comes with one");
            self.outputs.push(Segment::new(file, first.base_offset(), input.created));
        }
        let output = self.outputs.last_mut().expect("one was just made if need be");
        let mut piece = output.begin_piece();
        batches.iter().for_each(|batch| output.push(batch, &mut piece, self.limits.index_interval));
        output.arrived = input.arrived;
        piece.write(disk, &mut Vec::new(), WriteBack::InTurns)
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::{LeaderEpoch, Now, PartitionId, Timekeeper, TopicId};
    use shoal_disk::MemoryDisk;
    use shoal_records::{BatchBuilder, Codec};

    use super::*;

    #[test]
    fn a_slice_ends_with_the_batch_that_has_inflated_enough() {
        // Where each slice ends, while noting and then while copying.
        for (records, value_bytes, ends) in [(1, 3 << 20, &[3, 6, 1, 4, 7][..]), (60_000, 1, &[3, 6, 5, 7])] {
            let file =
                |number| FileId { partition: PartitionId { topic: TopicId(1), index: 0 }, number, key: None };
            let (disk, time) = (MemoryDisk::new(), Timekeeper::default().time(Now::default()));
            let mut input = Segment::new(file(1), 0, time);
            let mut piece = input.begin_piece();
            for at in 0..7 {
                let mut builder = BatchBuilder::default();
                (0..records).for_each(|_| builder.push(0, Some(b"key"), Some(&vec![0; value_bytes])));
                input.push(
                    &builder.finish(Codec::Zstd, None).place(at * records, LeaderEpoch(0)),
                    &mut piece,
                    1,
                );
            }
            piece.write(&disk, &mut Vec::new(), WriteBack::Later).unwrap();
            let plan = Plan { inputs: vec![input], segment_bytes: u64::MAX, ..Plan::default() };
            let mut pass =
                Pass { spare_file: Some(file(3)), ..Pass::new(plan, Limits::default(), file(2), time) };
            let mut batches = Vec::new();
            while pass.stop.is_none() {
                pass.run(&disk);
                batches.extend(Some(pass.cursor / records).filter(|&it| it > 0));
            }
            assert_eq!(batches, ends);
        }
    }
}
