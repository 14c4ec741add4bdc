//! Cuts arriving bytes into frames. It holds only what has really arrived, whatever a length
//! claims, and nothing at all between frames.

use std::io;
use std::mem;

use bytes::{Buf, Bytes, BytesMut};

use super::LENGTH_BYTES;

#[derive(Default)]
pub struct Inbox {
    bytes: BytesMut,
    /// Frames were cut from the allocation that `bytes` lies in.
    shared: bool,
}

impl Inbox {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn extend(&mut self, arrived: &[u8]) {
        self.bytes.extend_from_slice(arrived);
    }

    pub fn has_frame(&self) -> bool {
        self.announced().is_some_and(|length| self.bytes.len() >= LENGTH_BYTES + length)
    }

    fn announced(&self) -> Option<usize> {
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
                self.shared = self.bytes.len() > length;
                let frame =
                    if self.shared { self.bytes.split_to(length) } else { mem::take(&mut self.bytes) };
                Ok(Some(frame.freeze()))
            }
            _ => {
                // A few stray bytes must not keep a large allocation alive.
                if mem::take(&mut self.shared) {
                    self.bytes = BytesMut::from(&self.bytes[..]);
                }
                Ok(None)
            }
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
    fn a_length_alone_takes_no_memory() {
        let mut inbox = Inbox::default();
        inbox.extend(&length_prefix(1 << 30));
        assert_eq!(inbox.next_frame(1 << 30).unwrap(), None);
        assert!(inbox.bytes.capacity() < 100);
        assert!(inbox.next_frame((1 << 30) - 1).is_err());
    }
}
