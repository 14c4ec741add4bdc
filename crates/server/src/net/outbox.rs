//! Bytes that wait for a socket. Small pieces are copied together and large ones are not, so all
//! that a turn produces leaves in one call.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::mem;

use bytes::{Buf, Bytes};

use super::Stream;

const COPY_BELOW_BYTES: usize = 4096;
/// Enough for most replies, and small enough to keep from one to the next.
const FIRST_CAPACITY: usize = 256;
/// The kernel's limit.
const PIECES_A_CALL: usize = 1024;

#[derive(Default)]
pub struct Outbox {
    pieces: VecDeque<Bytes>,
    /// Goes after `pieces`.
    copied: Vec<u8>,
    len: usize,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn copy(&mut self, bytes: &[u8]) {
        self.len += bytes.len();
        if self.copied.is_empty() {
            self.copied.reserve(bytes.len().max(FIRST_CAPACITY));
        }
        self.copied.extend_from_slice(bytes);
    }

    pub fn push(&mut self, piece: Bytes) {
        if piece.len() < COPY_BELOW_BYTES {
            return self.copy(&piece);
        }
        self.end_copy();
        self.len += piece.len();
        self.pieces.push_back(piece);
    }

    pub fn flush(&mut self, stream: &mut Stream) {
        // The usual case: one short reply or frame, which the socket takes whole.
        if self.pieces.is_empty() && self.len > 0 && stream.is_writable() {
            let written = stream.write(&[IoSlice::new(&self.copied)]);
            self.len -= written;
            self.copied.drain(..written);
            if self.copied.is_empty() && self.copied.capacity() > FIRST_CAPACITY {
                self.copied = Vec::new();
            }
        }
        while self.len > 0 && stream.is_writable() {
            self.end_copy();
            let written = if self.pieces.len() == 1 {
                stream.write(&[IoSlice::new(&self.pieces[0])])
            } else {
                let slices = self.pieces.iter().take(PIECES_A_CALL).map(|piece| IoSlice::new(piece));
                stream.write(&slices.collect::<Vec<_>>())
            };
            self.advance(written);
        }
    }

    fn end_copy(&mut self) {
        if !self.copied.is_empty() {
            self.pieces.push_back(mem::take(&mut self.copied).into());
        }
    }

    fn advance(&mut self, mut written: usize) {
        self.len -= written;
        while let Some(whole) = self.pieces.pop_front_if(|piece| piece.len() <= written) {
            written -= whole.len();
        }
        match self.pieces.front_mut() {
            Some(partly_written) => partly_written.advance(written),
            None => self.pieces.shrink_to(4),
        }
    }
}
