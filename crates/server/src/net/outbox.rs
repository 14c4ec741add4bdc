//! Bytes that wait for a socket. Small pieces are copied together and large ones are not, so all
//! that a turn produces leaves in one call.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::mem;
use std::ops::Range;

use bytes::{Buf, Bytes};
use shoal_base::Frame;

use super::{Stream, length_prefix};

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
    /// All that was ever queued.
    queued: u64,
    /// Where in that the large frames lie, from the first that may not be wholly written.
    large_frames: VecDeque<Range<u64>>,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.len
    }

    /// What is kept alive. The pieces of a frame may share one allocation, so it counts in full until its last byte is written.
    pub fn held_bytes(&self) -> usize {
        let written = self.queued - self.len as u64;
        let begun = self.large_frames.iter().find(|frame| written < frame.end);
        self.len + begun.map_or(0, |frame| written.saturating_sub(frame.start) as usize)
    }

    pub fn push_frame(&mut self, frame: Frame) {
        let (start, len_before) = (self.queued, self.len);
        while self.large_frames.pop_front_if(|frame| frame.end <= start - len_before as u64).is_some() {}
        self.copy(&length_prefix(frame.len())[frame.prefix_bytes()]);
        frame.into_pieces().for_each(|piece| self.push(piece));
        self.queued += (self.len - len_before) as u64;
        if self.len - len_before >= COPY_BELOW_BYTES {
            self.large_frames.push_back(start..self.queued);
        }
    }

    /// For a short frame that has its length before it.
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.copy(bytes);
        self.queued += bytes.len() as u64;
    }

    fn copy(&mut self, bytes: &[u8]) {
        self.len += bytes.len();
        if self.copied.is_empty() {
            self.copied.reserve(bytes.len().max(FIRST_CAPACITY));
        }
        self.copied.extend_from_slice(bytes);
    }

    fn push(&mut self, piece: Bytes) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_counts_in_full_until_its_last_byte_is_written() {
        let mut outbox = Outbox::default();
        for _ in 0..2 {
            (0..2).for_each(|_| outbox.push_frame(Bytes::from(vec![0; 99_996]).into()));
            for (written, held) in [(90_000, 200_000), (10_000, 100_000), (99_999, 100_000), (1, 0)] {
                outbox.advance(written);
                assert_eq!(outbox.held_bytes(), held);
            }
        }
        assert_eq!(outbox.large_frames.len(), 2);
    }
}
