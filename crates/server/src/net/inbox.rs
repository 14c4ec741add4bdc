//! Cuts arriving bytes into frames. Its memory follows what has really arrived, whatever a stranger's length
//! claims, and it holds none between frames.

use std::io;
use std::mem;

use bytes::{Buf, Bytes, BytesMut};

use super::LENGTH_BYTES;

/// A frame keeps the whole allocation that it was cut from alive, and so does what is left. Only their lengths count
/// against the limit on memory, and a client can have them wait for ever. So what is left is moved once the frames
/// before it come to this many times its length, unless those are small.
const MOST_CUT_TO_LEFT: usize = 3;
const SMALL_CUT_BYTES: usize = 16 << 10;
/// A frame of this length gets a buffer of its own size, and most of it is read straight into that.
const LONG_FRAME: usize = 64 << 10;
/// That buffer is at most so many times what has arrived, unless the length is believed. The rest of it is not touched.
const MOST_RESERVED_TO_ARRIVED: usize = 4;

#[derive(Default)]
pub struct Inbox {
    bytes: BytesMut,
    /// How much was cut from the allocation that `bytes` lies in.
    cut_bytes: usize,
}

impl Inbox {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// A length of up to `believed` gets all its memory at once.
    pub fn extend(&mut self, arrived: &[u8], believed: usize) {
        let first = if self.bytes.is_empty() { arrived } else { &self.bytes };
        if let Some(length) = length_at(first) {
            self.make_room(length, arrived.len(), believed);
        }
        self.bytes.extend_from_slice(arrived);
    }

    /// If the next frame is long, and much of it is missing: how much, and a buffer with room to append some of that.
    pub fn long_frame(&mut self, believed: usize) -> Option<(usize, &mut BytesMut)> {
        let length = self.announced().filter(|&length| length >= LONG_FRAME)?;
        let missing = (LENGTH_BYTES + length).saturating_sub(self.len());
        if missing == 0 || length > believed && self.len() < LONG_FRAME / MOST_RESERVED_TO_ARRIVED {
            return None;
        }
        self.make_room(length, 1, believed);
        Some((missing, &mut self.bytes))
    }

    /// For so many `more` bytes, if they are all of a long frame with this length.
    fn make_room(&mut self, length: usize, more: usize, believed: usize) {
        let (whole, needed) = (LENGTH_BYTES + length, self.len() + more);
        if length >= LONG_FRAME && needed <= whole && needed > self.bytes.capacity() {
            let size = if length <= believed { whole } else { whole.min(MOST_RESERVED_TO_ARRIVED * needed) };
            let before = mem::replace(&mut self.bytes, BytesMut::with_capacity(size));
            self.bytes.extend_from_slice(&before);
            self.cut_bytes = 0;
        }
    }

    pub fn has_frame(&self) -> bool {
        self.peek_frame().is_some()
    }

    pub fn peek_frame(&self) -> Option<&[u8]> {
        self.bytes.get(LENGTH_BYTES..LENGTH_BYTES + self.announced()?)
    }

    pub fn head(&self) -> Option<(&[u8], usize)> {
        self.bytes.get(LENGTH_BYTES..).zip(self.announced())
    }

    pub fn skip_frame(&mut self) {
        let length = self.peek_frame().expect("a frame was found").len();
        self.bytes.advance(LENGTH_BYTES + length);
        self.note_cut(length);
    }

    fn note_cut(&mut self, length: usize) {
        self.cut_bytes += LENGTH_BYTES + length;
        if self.bytes.is_empty() {
            *self = Self::default();
        } else if self.cut_bytes > SMALL_CUT_BYTES.max(MOST_CUT_TO_LEFT * self.bytes.len()) {
            self.unshare();
        }
    }

    pub fn announced(&self) -> Option<usize> {
        length_at(&self.bytes)
    }

    pub fn next_frame(&mut self, max_bytes: usize) -> io::Result<Option<Bytes>> {
        match self.announced() {
            Some(length) if length > max_bytes => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("it announced a frame of {length} bytes, and the limit is {max_bytes}"),
            )),
            Some(length) if self.has_frame() => {
                self.bytes.advance(LENGTH_BYTES);
                if self.bytes.len() == length {
                    self.cut_bytes = 0;
                    return Ok(Some(mem::take(&mut self.bytes).freeze()));
                }
                let frame = self.bytes.split_to(length);
                self.note_cut(length);
                Ok(Some(frame.freeze()))
            }
            _ => {
                self.unshare();
                Ok(None)
            }
        }
    }

    pub fn unshare(&mut self) {
        if mem::take(&mut self.cut_bytes) > 0 {
            self.bytes = BytesMut::from(&self.bytes[..]);
        }
    }
}

fn length_at(bytes: &[u8]) -> Option<usize> {
    bytes.first_chunk().map(|&prefix| u32::from_be_bytes(prefix) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::length_prefix;

    #[test]
    fn frames_are_the_same_however_the_bytes_are_cut() {
        let frames: Vec<Vec<u8>> =
            [3, 0, 1, 70, 4].iter().map(|&length| vec![length as u8; length]).collect();
        let bytes: Vec<u8> =
            frames.iter().flat_map(|frame| [&length_prefix(frame.len())[..], frame].concat()).collect();
        for step in 1..=bytes.len() {
            let (mut inbox, mut found) = (Inbox::default(), Vec::new());
            for piece in bytes.chunks(step) {
                inbox.extend(piece, 0);
                found.extend(std::iter::from_fn(|| inbox.next_frame(70).unwrap()));
            }
            assert_eq!(found, frames);
            assert_eq!(inbox.bytes.capacity(), 0);
        }
    }

    #[test]
    fn a_few_bytes_that_wait_do_not_keep_the_frames_before_them_alive() {
        for (count, length) in [(1, 1 << 20), (200, 1000)] {
            let mut inbox = Inbox::default();
            inbox.extend(&[&length_prefix(length)[..], &vec![0; length]].concat().repeat(count), 0);
            inbox.extend(&[&length_prefix(2)[..], &[7, 7, 0]].concat(), 0);
            let first = inbox.next_frame(length).unwrap().unwrap();
            (1..count).for_each(|_| _ = inbox.next_frame(length));
            let last = inbox.next_frame(length).unwrap().unwrap();
            assert!(first.is_unique(), "{count} frames of {length} bytes");
            assert_eq!((&last[..], inbox.len()), (&[7, 7][..], 1));
        }
    }

    #[test]
    fn a_long_frame_moves_seldom_and_takes_memory_only_as_it_arrives_unless_it_is_believed() {
        let frame = Vec::from_iter((0..1_000_000).map(|at| (at % 251) as u8));
        let bytes = [&length_prefix(frame.len())[..], &frame].concat();
        for (believed, most_moves, most_ahead) in [(0, 2, 4), (frame.len(), 0, 50)] {
            let (mut inbox, mut moves) = (Inbox::default(), 0);
            inbox.extend(&bytes[..25_000], believed);
            let mut place = inbox.bytes.as_ptr();
            while let Some((missing, buffer)) = inbox.long_frame(believed) {
                assert!(buffer.capacity() <= most_ahead * (buffer.len() + 1));
                moves += usize::from(mem::replace(&mut place, buffer.as_ptr()) != buffer.as_ptr());
                let count = missing.min(buffer.capacity() - buffer.len()).min(30_000);
                buffer.extend_from_slice(&bytes[bytes.len() - missing..][..count]);
            }
            assert_eq!((moves, inbox.bytes.capacity()), (most_moves, bytes.len()));
            assert_eq!(inbox.next_frame(usize::MAX).unwrap().unwrap(), frame);
        }
    }

    #[test]
    fn a_length_alone_takes_no_memory() {
        let mut inbox = Inbox::default();
        inbox.extend(&length_prefix(1 << 30), 0);
        assert_eq!(inbox.next_frame(1 << 30).unwrap(), None);
        assert!(inbox.bytes.capacity() < 100);
        assert!(inbox.next_frame((1 << 30) - 1).is_err());
    }
}
