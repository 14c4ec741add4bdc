//! Memory that a device can read directly.

use std::ops::{Deref, DerefMut};

/// Direct writes start and end at multiples of this, in the file and in memory.
pub const BLOCK: usize = 4096;

/// A whole number of aligned blocks, which can be refilled without allocating.
#[derive(Default)]
pub struct Blocks {
    memory: Vec<u8>,
    start: usize,
    len: usize,
}

impl Blocks {
    /// Enough blocks for `len` bytes.
    pub fn zeroed(len: usize) -> Self {
        let memory = vec![0; len.next_multiple_of(BLOCK) + BLOCK];
        let start = memory.as_ptr().addr().wrapping_neg() % BLOCK;
        Self { memory, start, len: len.next_multiple_of(BLOCK) }
    }

    /// Makes room for `len` bytes, which the caller is to fill, and zeroes the rest of their last block.
    pub fn prepare(&mut self, len: usize) {
        self.len = len.next_multiple_of(BLOCK);
        if self.start + self.len > self.memory.len() {
            *self = Self::zeroed(len);
        }
        self[len..].fill(0);
    }

    pub fn capacity(&self) -> usize {
        self.memory.len()
    }
}

impl Deref for Blocks {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..self.start + self.len]
    }
}

impl DerefMut for Blocks {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..self.start + self.len]
    }
}
