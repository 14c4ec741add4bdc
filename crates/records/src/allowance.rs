//! What decompressing may cost.
//!
//! A limit on the bytes that come out does not bound the time. A stream of empty blocks or frames yields
//! nothing, and yet makes a decoder rebuild its tables or clear its buffers for every few bytes. So the
//! compressed bytes are handed over a piece at a time, and the caller is asked in between whether to go on.

use std::io::{self, BufRead, ErrorKind, Read};

/// Small enough that the worst piece, which is all empty deflate blocks, takes a few milliseconds.
const PIECE_BYTES: usize = 1 << 10;

/// The batches of a request share one, so that many small bombs cost no more than a large one.
#[derive(Clone, Copy)]
pub struct Allowance<'a> {
    /// The bytes that may still come out.
    pub bytes: usize,
    /// Says whether the time is up. Once it has said so, it must keep saying so.
    pub is_overdue: &'a dyn Fn() -> bool,
}

impl Allowance<'_> {
    /// An allowance without a time limit.
    pub fn of(bytes: usize) -> Self {
        Self { bytes, is_overdue: &|| false }
    }
}

/// Compressed bytes that can be read only until the time is up.
pub(crate) struct Timed<'a> {
    pub rest: &'a [u8],
    pub is_overdue: &'a dyn Fn() -> bool,
}

impl BufRead for Timed<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if (self.is_overdue)() {
            return Err(ErrorKind::TimedOut.into());
        }
        Ok(&self.rest[..self.rest.len().min(PIECE_BYTES)])
    }

    fn consume(&mut self, count: usize) {
        self.rest = &self.rest[count..];
    }
}

impl Read for Timed<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        // Who reads like this wants one header or one block, and needs no smaller pieces.
        self.fill_buf()?;
        self.rest.read(out)
    }
}
