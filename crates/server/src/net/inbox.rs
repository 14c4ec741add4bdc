//! Cuts arriving bytes into frames. It holds only what has really arrived, whatever a length
//! claims, and nothing at all between frames.

use std::io;
use std::mem;

use bytes::{Buf, Bytes, BytesMut};

use super::LENGTH_BYTES;

/// A frame keeps the whole allocation that it was cut from alive, and so does what is left. Only their lengths count
/// against the limit on memory, and a client can have them wait for ever. So what is left is moved once the frames
/// before it come to this many times its length, unless those are small.
const MOST_CUT_TO_LEFT: usize = 3;
const SMALL_CUT_BYTES: usize = 16 << 10;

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

    pub fn extend(&mut self, arrived: &[u8]) {
        self.bytes.extend_from_slice(arrived);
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
        self.bytes.first_chunk().map(|&prefix| u32::from_be_bytes(prefix) as usize)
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
                inbox.extend(piece);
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
            inbox.extend(&[&length_prefix(length)[..], &vec![0; length]].concat().repeat(count));
            inbox.extend(&[&length_prefix(2)[..], &[7, 7, 0]].concat());
            let first = inbox.next_frame(length).unwrap().unwrap();
            (1..count).for_each(|_| _ = inbox.next_frame(length));
            let last = inbox.next_frame(length).unwrap().unwrap();
            assert!(first.is_unique(), "{count} frames of {length} bytes");
            assert_eq!((&last[..], inbox.len()), (&[7, 7][..], 1));
        }
    }

    #[test]
    fn a_length_alone_takes_no_memory() {
        let mut inbox = Inbox::default();
        inbox.extend(&length_prefix(1 << 30));
        assert_eq!(inbox.next_frame(1 << 30).unwrap(), None);
        assert!(inbox.bytes.capacity() < 100);
        assert!(inbox.next_frame((1 << 30) - 1).is_err());
    }
}
