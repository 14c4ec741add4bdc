//! The newest batches of a log, in memory.

use std::collections::VecDeque;

use shoal_base::{Batch, Offset};

/// What a batch costs in memory beyond its bytes: its slot here, its count of owners, and the allocator.
const OVERHEAD: u64 = 128;
const NEAR: usize = 8;

#[derive(Default)]
pub(crate) struct Tail {
    /// Each with its end, so that a search touches no batch.
    batches: VecDeque<(Offset, Batch)>,
    /// Every batch of the log that ends after this is here.
    from: Offset,
    /// This many at the front have been given a place in a segment.
    flushed: usize,
    unflushed_bytes: u64,
}

impl Tail {
    pub fn starting_at(from: Offset) -> Self {
        Self { from, ..Self::default() }
    }

    pub fn from(&self) -> Offset {
        self.from
    }

    pub fn push(&mut self, batch: Batch) {
        self.unflushed_bytes += batch.len() as u64;
        self.batches.push_back((batch.header().end_offset(), batch));
    }

    pub fn ending_after(&self, offset: Offset) -> impl Iterator<Item = &Batch> {
        // Nearly every reader is at the very end, where a binary search would only collect cache misses.
        let first = match self.batches.iter().rev().take(NEAR).position(|&(end, _)| end <= offset) {
            Some(later) => self.batches.len() - later,
            None => self.batches.partition_point(|&(end, _)| end <= offset),
        };
        self.batches.range(first..).map(|(_, batch)| batch)
    }

    pub fn unflushed(&self) -> impl Iterator<Item = &Batch> {
        self.batches.range(self.flushed..).map(|(_, batch)| batch)
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.unflushed_bytes
    }

    /// The memory that the unflushed batches take.
    pub fn weight(&self) -> u64 {
        self.unflushed_bytes + (self.batches.len() - self.flushed) as u64 * OVERHEAD
    }

    pub fn mark_flushed(&mut self) {
        (self.flushed, self.unflushed_bytes) = (self.batches.len(), 0);
    }

    pub fn truncate(&mut self, to: Offset) {
        while let Some((_, batch)) = self.batches.pop_back_if(|(end, _)| *end > to) {
            match self.batches.len() < self.flushed {
                true => self.flushed -= 1,
                false => self.unflushed_bytes -= batch.len() as u64,
            }
        }
        self.from = self.from.min(to);
    }

    pub fn raise_start(&mut self, start: Offset) {
        self.evict(start);
        while let Some((_, batch)) = self.batches.pop_front_if(|(end, _)| *end <= start) {
            self.unflushed_bytes -= batch.len() as u64;
        }
        self.from = self.from.max(start);
    }

    /// Lets go of flushed batches up to `offset`, which must be readable from their segments by now.
    pub fn evict(&mut self, offset: Offset) {
        while let Some((end, _)) = self.batches.pop_front_if(|(end, _)| self.flushed > 0 && *end <= offset) {
            (self.from, self.flushed) = (end, self.flushed - 1);
        }
        if self.batches.len() < self.batches.capacity() / 4 {
            self.batches.shrink_to(2 * self.batches.len());
        }
    }
}
