//! One pass of compaction over one log: note the last offset of each key written since the previous
//! pass, then copy the log's old segments to new ones without the records that those replace.
//!
//! A pass advances one short slice a job, so it never keeps flushes waiting. The old segments are not
//! touched, and the store swaps in the new ones only if the log still has them.

use std::collections::HashMap;
use std::mem;
use std::ops::Range;
use std::time::Duration;

use shoal_base::{Batch, Offset};
use shoal_disk::Disk;
use shoal_records::{Record, Records, retain};

use crate::limits::Limits;
use crate::segment::{FileId, Flaw, Piece, Scan, ScanError, Segment};
use crate::trouble::Trouble;

/// What a key costs in the map beyond its bytes.
const KEY_OVERHEAD: u64 = 64;

/// What the log says a pass may do.
pub(crate) struct Plan {
    /// All closed. For compaction, they are the log's first, and committed.
    pub inputs: Vec<Segment>,
    pub start: Offset,
    /// No two records before this share a key.
    pub cleaned: Offset,
    /// Tombstones before this go, as far as the pass gets with removing the values that they replaced.
    pub horizon: Offset,
    /// In order, the base offsets of batches that a new replica needs to know their producers.
    pub pinned: Vec<Offset>,
    /// Any batch here may be one of those too, of a producer that this replica has evicted.
    pub evicted: Range<Offset>,
    pub segment_bytes: u64,
    /// Given if records expire by age. A segment goes when its newest record does, so one that took in younger
    /// records at every pass would never go.
    pub segment_age: Option<Duration>,
    /// The pass only copies, to free the shared files that its inputs point into.
    pub keeps_all: bool,
}

impl Plan {
    fn may_extend(&self, output: &Segment, input: &Segment) -> bool {
        let is_too_young = |age| output.base < input.base && input.arrived.since(output.created) >= age;
        output.size < self.segment_bytes && !self.segment_age.is_some_and(is_too_young)
    }
}

pub(crate) enum Stop {
    Finished,
    Damaged(FileId, Flaw),
    Trouble(Trouble),
}

pub(crate) struct Pass {
    pub plan: Plan,
    limits: Limits,
    /// Never iterated, and keyed by clients' bytes, so it wants the hash that resists collisions.
    latest: HashMap<Box<[u8]>, Offset>,
    latest_weight: u64,
    /// Where the noting of keys stopped, once it has. The log is then clean up to here.
    pub noted_until: Option<Offset>,
    cursor: Offset,
    pub kept_new_tombstone: bool,
    pub outputs: Vec<Segment>,
    /// For the next output. The store provides another before each slice.
    pub spare_file: Option<FileId>,
    pub stop: Option<Stop>,
    /// After the last slice.
    pub free_bytes: Option<u64>,
}

impl Pass {
    pub fn new(plan: Plan, limits: Limits) -> Self {
        Self {
            cursor: plan.cleaned.max(plan.start),
            noted_until: plan.keeps_all.then_some(plan.start),
            plan,
            limits,
            latest: HashMap::new(),
            latest_weight: 0,
            kept_new_tombstone: false,
            outputs: Vec::new(),
            spare_file: None,
            stop: None,
            free_bytes: None,
        }
    }

    pub fn run(&mut self, disk: &dyn Disk) {
        self.stop = self.advance(disk).err();
        self.free_bytes = disk.free_bytes().ok();
    }

    /// A slice may be one huge batch. So a mere copy, whose size is known, goes on only while all the rest of it fits.
    pub fn room_needed(&self) -> u64 {
        let bytes = |segments: &[Segment]| segments.iter().map(Segment::bytes).sum::<u64>();
        let rest = bytes(&self.plan.inputs).saturating_sub(bytes(&self.outputs));
        4 * self.limits.slice + if self.plan.keeps_all { rest } else { 0 }
    }

    fn advance(&mut self, disk: &dyn Disk) -> Result<(), Stop> {
        let input = self.plan.inputs.iter().find(|input| input.end > self.cursor).copied();
        let batches = input.map_or(Ok(Vec::new()), |input| self.read_slice(disk, input))?;
        let end = self.plan.inputs.last().expect("a pass has inputs").end;
        if self.noted_until.is_some() {
            if let Some(input) = input {
                self.copy(disk, &input, &batches, self.cursor >= end).map_err(Stop::Trouble)?;
            }
            return if self.cursor >= end { Err(Stop::Finished) } else { Ok(()) };
        }
        batches.iter().for_each(|batch| self.note_keys(batch));
        if self.cursor >= end || self.latest_weight >= self.limits.keys {
            let needed = self.plan.inputs.partition_point(|input| input.end < self.cursor) + 1;
            self.plan.inputs.truncate(needed);
            self.plan.horizon = self.plan.horizon.min(self.cursor);
            self.noted_until = Some(mem::replace(&mut self.cursor, self.plan.start));
        }
        Ok(())
    }

    /// The next batches of one input.
    fn read_slice(&mut self, disk: &dyn Disk, input: Segment) -> Result<Vec<Batch>, Stop> {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        let stop = |error| match error {
            ScanError::Damaged(flaw) => Stop::Damaged(input.file, flaw),
            ScanError::Passing(error) => Stop::Trouble(Trouble::Passing(error)),
        };
        let mut scan = Scan::new(disk, input, self.cursor, i64::MIN).map_err(stop)?;
        while let Some(batch) = scan.next().map_err(stop)? {
            if scan.offset() <= self.cursor {
                continue;
            }
            // Stopping only when more is known to follow puts the last batch in the last slice.
            if bytes >= self.limits.slice {
                return Ok(batches);
            }
            self.cursor = scan.offset();
            bytes += batch.len() as u64;
            batches.push(batch);
        }
        self.cursor = input.end;
        Ok(batches)
    }

    fn note_keys(&mut self, batch: &Batch) {
        let Ok(mut records) = Records::of(batch) else { return };
        while let Ok(Some(record)) = records.next_record() {
            let Some(key) = record.key else { continue };
            if let Some(latest) = self.latest.get_mut(key) {
                *latest = record.offset;
            } else {
                self.latest.insert(key.into(), record.offset);
                self.latest_weight += key.len() as u64 + KEY_OVERHEAD;
            }
        }
    }

    fn keeps(&mut self, record: &Record<'_>) -> bool {
        let Some(key) = record.key else { return true };
        if self.latest.get(key).is_some_and(|&latest| latest > record.offset) {
            return false;
        }
        self.kept_new_tombstone |=
            record.value.is_none() && record.offset >= self.plan.cleaned.max(self.plan.horizon);
        record.value.is_some() || record.offset >= self.plan.horizon
    }

    fn copy(
        &mut self,
        disk: &dyn Disk,
        input: &Segment,
        batches: &[Batch],
        is_last_slice: bool,
    ) -> Result<(), Trouble> {
        let mut piece: Option<Piece> = None;
        for (at, batch) in batches.iter().enumerate() {
            // Records that cannot be decoded cannot be judged, and so stay.
            let kept =
                (!self.plan.keeps_all).then(|| retain(batch, |record| self.keeps(record)).ok()).flatten();
            let batch = kept.as_ref().unwrap_or(batch);
            let base = batch.header().base_offset();
            // Even when empty, the last batch is what brings readers and followers to the end.
            let is_last = is_last_slice && at + 1 == batches.len();
            if batch.header().record_count() == 0
                && !is_last
                && !self.plan.keeps_all
                && self.plan.pinned.binary_search(&base).is_err()
                && !self.plan.evicted.contains(&base)
            {
                continue;
            }
            if piece.is_none() && self.outputs.last().is_none_or(|last| !self.plan.may_extend(last, input)) {
                let file = self.spare_file.take().expect("each slice comes with one");
                self.outputs.push(Segment::new(file, base, input.created));
            }
            let output = self.outputs.last_mut().expect("one was just made if need be");
            let piece = piece.get_or_insert_with(|| output.begin_piece());
            output.push(batch, None, piece, self.limits.index_interval);
            output.arrived = input.arrived;
        }
        piece.map_or(Ok(()), |piece| piece.write(disk, &mut Vec::new(), true))
    }
}
