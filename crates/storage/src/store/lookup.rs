//! Finding batches: in the tail at once, or in a segment after a job has loaded them.

use shoal_base::{Batch, Moment, Offset, PartitionId};

use super::{Notice, Store};
use crate::reads::{Findings, Load, Want};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup<T> {
    Found(T),
    /// A [`Notice::Loaded`] will follow.
    Loading,
    Damaged,
}

impl Store {
    /// Counts the reads of segments, for clients, followers and the scrub alike.
    pub fn cold_reads(&self) -> u64 {
        self.reads.issued
    }

    /// Whole batches that end after `from` and no later than `before`: at least one if there is any, and
    /// otherwise no more than `max_bytes`.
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
        self.look_up(id, from, before, None, |batches| {
            let mut bytes = 0;
            let fitting = batches.take_while(|batch| {
                let is_first = bytes == 0;
                bytes += batch.len() + overhead;
                is_first || bytes <= max_bytes
            });
            fitting.cloned().collect()
        })
    }

    /// The first batch that ends no later than `before` and has a record as late as `unix_ms`.
    pub fn find_time(&mut self, id: PartitionId, unix_ms: i64, before: Offset) -> Lookup<Option<Batch>> {
        self.look_up(id, 0, before, Some(unix_ms), |batches| {
            batches.filter(|batch| batch.header().max_timestamp() >= unix_ms).take(1).last().cloned()
        })
    }

    /// Lets `pick` choose from the first stretch in memory that can hold the answer.
    fn look_up<T: Default>(
        &mut self,
        id: PartitionId,
        from: Offset,
        before: Offset,
        time: Option<i64>,
        pick: impl FnOnce(&mut dyn Iterator<Item = &Batch>) -> T,
    ) -> Lookup<T> {
        let Some(log) = self.logs.get(&id) else { return Lookup::Found(T::default()) };
        let is_visible = |batch: &&Batch| batch.header().end_offset() <= before;
        let mut from = from.max(log.start());
        while from < log.tail.from().min(before) {
            let later = &log.segments()[log.segments().partition_point(|segment| segment.end <= from)..];
            let segment = later.iter().find(|segment| time.is_none_or(|time| segment.max_timestamp >= time));
            let Some(segment) = segment.filter(|segment| segment.base < log.tail.from().min(before)) else {
                break;
            };
            let segment = segment.up_to(log.tail.from());
            if log.damage_at(from.max(segment.base)).is_some() {
                return Lookup::Damaged;
            }
            let want = Want { segment, from, time };
            let Some(chunk) = self.reads.find(want) else {
                self.reads.ask(want);
                return Lookup::Loading;
            };
            let passed = chunk.batches.partition_point(|batch| batch.header().end_offset() <= from);
            if passed < chunk.batches.len() {
                return Lookup::Found(pick(&mut chunk.batches[passed..].iter().take_while(is_visible)));
            }
            from = chunk.until;
        }
        Lookup::Found(pick(&mut log.tail.ending_after(from).take_while(is_visible)))
    }

    pub(super) fn finish_load(&mut self, now: Moment, load: Load) {
        let Some(Findings { file, sound, flaw }) = self.reads.handle_done(now, load, &self.limits) else {
            return;
        };
        if let Some(log) = self.logs.get_mut(&file.partition).filter(|_| flaw.is_some()) {
            log.last_failed_read = Some(now);
        }
        flaw.into_iter().for_each(|flaw| self.note_damage(file, flaw));
        sound.iter().for_each(|offsets| self.note_sound(now, file, offsets));
        sound.iter().for_each(|offsets| self.scrub.note_sound(file.partition, offsets));
        self.notices.push_back(Notice::Loaded(file.partition));
    }
}
