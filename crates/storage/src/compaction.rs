//! One pass of compaction over one log: note the last offset of each key written since the previous
//! pass, then copy the log's old segments to new ones without the records that those replace.
//!
//! A pass advances one short slice a job, so it never keeps flushes waiting. The old segments are not
//! touched, and the store swaps in the new ones only if the log still has them, or has deleted them from its front.

use std::collections::HashMap;
use std::mem;
use std::ops::Range;
use std::time::Duration;

use shoal_base::{Batch, Offset, Skip};
use shoal_disk::Disk;
use shoal_records::{Record, Records, retain};

use crate::limits::Limits;
use crate::segment::{FileId, Flaw, Piece, Scan, ScanError, Segment};
use crate::trouble::Trouble;

/// What a key costs in the map.
const KEY_BYTES: u64 = 72;
/// A slice also ends once its records, decompressed, and the keys that it adds come to this many times the bytes that it may read.
const INFLATED_TO_READ: u64 = 8;

/// What stands for a key in the map. A key may be megabytes long, so any but a short one is replaced by a strong hash.
#[derive(PartialEq, Eq, Hash)]
enum Key {
    Short { len: u8, bytes: [u8; blake3::OUT_LEN] },
    Hashed([u8; blake3::OUT_LEN]),
}

impl Key {
    fn of(key: &[u8]) -> Self {
        let mut bytes = [0; blake3::OUT_LEN];
        let Some(start) = bytes.get_mut(..key.len()) else { return Self::Hashed(blake3::hash(key).into()) };
        start.copy_from_slice(key);
        Self::Short { len: key.len() as u8, bytes }
    }
}

/// What the log says a pass may do.
pub(crate) struct Plan {
    /// All closed. For compaction, they are the log's first, and committed.
    pub inputs: Vec<Segment>,
    pub start: Offset,
    /// No two records before this share a key.
    pub cleaned: Offset,
    /// Given if the records from here on are too young to replace anything.
    pub note_before: Option<Offset>,
    /// Tombstones before this go, as far as the pass gets with removing the values that they replaced.
    pub horizon: Offset,
    /// In order, the base offsets of batches that a new replica needs to know their producers.
    pub pinned: Vec<Offset>,
    /// Any batch here may be one of those too, of a producer that this replica has evicted.
    pub evicted: Range<Offset>,
    /// Records that have been given up replace nothing, since the other copies do not have them.
    pub skips: Vec<Skip>,
    pub segment_bytes: u64,
    /// Given if records expire by age. A segment goes when its newest record does, so one that took in younger
    /// records at every pass would never go.
    pub segment_age: Option<Duration>,
    /// The pass only copies, as to free the shared files that its inputs point into.
    pub keeps_all: bool,
    /// A copy puts the batches that end after this offset in another output than those that do not.
    pub split_at: Option<Offset>,
}

impl Plan {
    /// Whether batches with these ends may not share an output.
    fn separates(&self, earlier_end: Offset, later_end: Offset) -> bool {
        self.split_at.is_some_and(|at| earlier_end <= at && at < later_end)
    }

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
    latest: HashMap<Key, Offset>,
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
        let kept = self.go_through(batches);
        if self.noted_until.is_some() {
            if let Some(input) = input {
                self.copy(disk, &input, &kept, self.cursor >= end).map_err(Stop::Trouble)?;
            }
            return if self.cursor >= end { Err(Stop::Finished) } else { Ok(()) };
        }
        if self.cursor >= end.min(self.plan.note_before.unwrap_or(end))
            || self.latest.len() as u64 * KEY_BYTES >= self.limits.keys
        {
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
            let limit = self.plan.note_before.filter(|_| self.noted_until.is_none());
            if let Some(limit) = limit.filter(|&limit| batch.header().base_offset() >= limit) {
                self.cursor = self.cursor.max(limit);
                return Ok(batches);
            }
            // Stopping only when more is known to follow puts the last batch in the last slice.
            // A slice fills only one output.
            if bytes >= self.limits.slice || bytes > 0 && self.plan.separates(self.cursor, scan.offset()) {
                return Ok(batches);
            }
            self.cursor = scan.offset();
            bytes += batch.len() as u64;
            batches.push(batch);
        }
        self.cursor = input.end;
        Ok(batches)
    }

    /// Notes the batches' keys, or else gives what is to be kept of them. If they are more than one job should take on, it
    /// puts the cursor back before the rest.
    fn go_through(&mut self, batches: Vec<Batch>) -> Vec<Batch> {
        let (mut kept, mut inflated) = (Vec::new(), 0);
        let (is_noting, count) = (self.noted_until.is_none(), batches.len());
        for (at, batch) in batches.into_iter().enumerate() {
            let end = batch.header().end_offset();
            if is_noting {
                inflated += self.note_keys(&batch);
            } else if self.plan.keeps_all {
                kept.push(batch);
            } else {
                let sifted = retain(&batch, |record| {
                    inflated += record.size() as u64;
                    self.keeps(record)
                });
                // Records that cannot be decoded cannot be judged, and so stay.
                kept.push(sifted.unwrap_or(batch));
            }
            if inflated >= INFLATED_TO_READ * self.limits.slice && at + 1 < count {
                self.cursor = end;
                break;
            }
        }
        kept
    }

    /// Returns the size of the records, and of the keys that are new.
    fn note_keys(&mut self, batch: &Batch) -> u64 {
        if self.plan.skips.iter().any(|skip| skip.hides(batch.header())) {
            return 0;
        }
        let (Ok(mut records), mut inflated) = (Records::of(batch), 0) else { return 0 };
        while let Ok(Some(record)) = records.next_record() {
            inflated += record.size() as u64;
            if record.key.is_some_and(|key| self.latest.insert(Key::of(key), record.offset).is_none()) {
                inflated += KEY_BYTES;
            }
        }
        inflated
    }

    fn keeps(&mut self, record: &Record<'_>) -> bool {
        let Some(key) = record.key else { return true };
        if self.latest.get(&Key::of(key)).is_some_and(|&latest| latest > record.offset) {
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
            let takes_it = |last: &Segment| {
                self.plan.may_extend(last, input)
                    && !self.plan.separates(last.end, batch.header().end_offset())
            };
            if piece.is_none() && !self.outputs.last().is_some_and(takes_it) {
                let file = self.spare_file.take().expect("each slice comes with one");
                self.outputs.push(Segment::new(file, base, input.created));
            }
            let output = self.outputs.last_mut().expect("one was just made if need be");
            let piece = piece.get_or_insert_with(|| output.begin_piece());
            output.push(batch, piece, self.limits.index_interval);
            output.arrived = input.arrived;
        }
        piece.map_or(Ok(()), |piece| piece.write(disk, &mut Vec::new(), true))
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::LeaderEpoch;
    use shoal_records::{BatchBuilder, Codec};

    use super::*;

    fn pass(limits: Limits) -> Pass {
        let (
            inputs,
            start,
            cleaned,
            note_before,
            horizon,
            pinned,
            evicted,
            skips,
            segment_bytes,
            segment_age,
            keeps_all,
        ) = Default::default();
        let plan = Plan {
            inputs,
            start,
            cleaned,
            note_before,
            horizon,
            pinned,
            evicted,
            skips,
            segment_bytes,
            segment_age,
            keeps_all,
            split_at: None,
        };
        Pass { cursor: 20, ..Pass::new(plan, limits) }
    }

    /// Twenty batches of one record. Their keys differ only in the last byte.
    fn slice(key_bytes: usize, value_bytes: usize) -> Vec<Batch> {
        let batch = |n: u8| {
            let mut builder = BatchBuilder::default();
            builder.push(0, Some(&[vec![0; key_bytes - 1], vec![n]].concat()), Some(&vec![0; value_bytes]));
            builder.finish(Codec::Zstd, None).place(n.into(), LeaderEpoch(0))
        };
        (0..20).map(batch).collect()
    }

    #[test]
    fn a_slice_ends_with_the_batch_that_has_inflated_enough() {
        for noted_until in [None, Some(20)] {
            let mut pass = Pass { noted_until, ..pass(Limits::default()) };
            let kept = pass.go_through(slice(1, 3 << 20));
            assert_eq!((pass.cursor, kept.len()), (3, if noted_until.is_some() { 3 } else { 0 }));
        }
    }

    #[test]
    fn a_slice_ends_with_the_batch_that_has_added_enough_keys() {
        let mut pass = pass(Limits { slice: KEY_BYTES, ..Limits::default() });
        pass.go_through(slice(1, 1));
        assert!(pass.latest.len() as u64 <= INFLATED_TO_READ && pass.cursor == pass.latest.len() as i64);
    }

    #[test]
    fn a_long_key_takes_no_more_memory_than_a_short_one() {
        for key_bytes in [1, 32, 33, 100_000] {
            let mut pass = pass(Limits::default());
            pass.go_through(slice(key_bytes, 1));
            assert_eq!((pass.cursor, pass.latest.len()), (20, 20));
        }
        assert!(size_of::<(Key, Offset)>() <= KEY_BYTES as usize && Key::of(&[0]) != Key::of(&[0, 0]));
    }
}
