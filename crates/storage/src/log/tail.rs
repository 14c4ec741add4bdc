//! The newest batches of a log, in memory.
//!
//! Small ones are packed side by side. They stay for seconds, and by the time that they are flushed and freed,
//! an allocation for each would be several cache misses for each.

use std::collections::VecDeque;
use std::mem;

use bytes::BytesMut;
use shoal_base::{Batch, Offset, Threshold, prefetch, threshold};

use crate::journal::Spot;

/// What a batch costs in memory beyond its bytes: its slot here, and room that is not used yet.
const OVERHEAD: u64 = 128;
const NEAR: usize = 8;
pub(crate) const PACKED_BELOW: Threshold<usize> = threshold!("storage: bytes of a packed batch", 2 << 10, 64);
const LARGEST_PACK: usize = 8 << 10;

#[derive(Default)]
pub(crate) struct Tail {
    /// Each with its end, so that a search touches no batch, and its spot once a shared file holds it.
    batches: VecDeque<(Offset, Batch, Option<Spot>)>,
    /// Every batch of the log that ends after this is here.
    from: Offset,
    /// This many at the front have been given a place in a segment.
    flushed: usize,
    unflushed_bytes: u64,
    /// What is left of the newest pack.
    room: BytesMut,
}

impl Tail {
    pub fn starting_at(from: Offset) -> Self {
        Self { from, ..Self::default() }
    }

    pub fn from(&self) -> Offset {
        self.from
    }

    pub fn push(&mut self, batch: &Batch) {
        let kept = if batch.len() < PACKED_BELOW.get() { self.pack(batch) } else { batch.clone() };
        self.unflushed_bytes += batch.len() as u64;
        let newest = self.batches.push_back_mut((batch.header().end_offset(), kept, None));
        // The log's next batch will go to memory that nothing has touched for seconds.
        prefetch(std::ptr::from_mut(newest).wrapping_add(1).cast(), size_of_val(newest));
        prefetch(self.room.as_ptr(), self.room.capacity().min(batch.len()));
    }

    /// Packs grow with the tail, so that a quiet log holds little room.
    fn pack(&mut self, batch: &Batch) -> Batch {
        if self.room.capacity() < batch.len() {
            let size = (self.unflushed_bytes as usize).next_power_of_two() / 2;
            self.room = BytesMut::with_capacity(size.clamp(batch.len(), LARGEST_PACK));
        }
        let rest = self.room.split_off(batch.len());
        batch.copy_into(mem::replace(&mut self.room, rest))
    }

    /// A truncation may have put another batch in its place meanwhile.
    pub fn note_spot(&mut self, batch: &Batch, spot: Spot) {
        let at = self.first_ending_after(batch.header().end_offset() - 1);
        let is_it = |held: &Batch| held.as_ptr() == batch.as_ptr() || held == batch;
        if let Some(held) = self.batches.get_mut(at).filter(|held| is_it(&held.1)) {
            held.2 = Some(spot);
        }
    }

    pub fn ending_after(&self, offset: Offset) -> impl Iterator<Item = &Batch> {
        self.batches.range(self.first_ending_after(offset)..).map(|(_, batch, _)| batch)
    }

    fn first_ending_after(&self, offset: Offset) -> usize {
        // Nearly every reader is at the very end, where a binary search would only collect cache misses.
        match self.batches.iter().rev().take(NEAR).position(|&(end, ..)| end <= offset) {
            Some(later) => self.batches.len() - later,
            None => self.batches.partition_point(|&(end, ..)| end <= offset),
        }
    }

    pub fn unflushed(&self) -> impl Iterator<Item = &Batch> {
        self.batches.range(self.flushed..).map(|(_, batch, _)| batch)
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.unflushed_bytes
    }

    /// The memory that the unflushed batches take.
    pub fn weight(&self) -> u64 {
        self.unflushed_bytes + (self.batches.len() - self.flushed) as u64 * OVERHEAD
    }

    /// Counts batches as flushed, and returns them. Unless it must take `all`, it leaves those behind the
    /// last that has a spot, since theirs are likely to follow.
    pub fn flush(&mut self, all: bool) -> impl Iterator<Item = (&Batch, Option<Spot>)> {
        let (first, len) = (self.flushed, self.batches.len());
        let last_spot = (first..len).rev().take_while(|_| !all).find(|&at| self.batches[at].2.is_some());
        self.flushed = last_spot.map_or(len, |at| at + 1);
        self.unflushed_bytes = self.unflushed().map(|batch| batch.len() as u64).sum();
        self.batches.range(first..self.flushed).map(|(_, batch, spot)| (batch, *spot))
    }

    pub fn truncate(&mut self, to: Offset) {
        while let Some((_, batch, _)) = self.batches.pop_back_if(|(end, ..)| *end > to) {
            match self.batches.len() < self.flushed {
                true => self.flushed -= 1,
                false => self.unflushed_bytes -= batch.len() as u64,
            }
        }
        self.from = self.from.min(to);
    }

    pub fn raise_start(&mut self, start: Offset) {
        self.evict(start);
        while let Some((_, batch, _)) = self.batches.pop_front_if(|(end, ..)| *end <= start) {
            self.unflushed_bytes -= batch.len() as u64;
        }
        self.from = self.from.max(start);
    }

    /// Lets go of flushed batches up to `offset`, which must be readable from their segments by now.
    pub fn evict(&mut self, offset: Offset) {
        while let Some((end, ..)) = self.batches.pop_front_if(|(end, ..)| self.flushed > 0 && *end <= offset)
        {
            (self.from, self.flushed) = (end, self.flushed - 1);
        }
        if self.batches.is_empty() {
            self.room = BytesMut::new();
        }
        if self.batches.len() < self.batches.capacity() / 4 {
            self.batches.shrink_to(2 * self.batches.len());
        }
    }
}
