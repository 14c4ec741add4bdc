//! One entry of a segment: a seal, and then a batch or a pointer.

use bytes::BufMut;
use shoal_base::{BatchHeader, Offset, crc32c};

use crate::seal::{Key, SEAL, SEALED};

/// A header and a spot. They have a checksum of their own, so that a scan can pass them unfollowed.
pub(super) const POINTED: usize = BatchHeader::SIZE + 8;
/// Without its seal.
const POINTER: usize = POINTED + 4;
const CHECKSUM: usize = 4;

#[derive(Clone, Copy)]
pub(super) enum Sealing {
    Keyed(Key),
    /// Before cluster version 12. It shows damage, but only at a place where an entry is known to begin.
    Checksum {
        file_number: u64,
    },
}

/// What a sealed header says of its batch.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub base: Offset,
    pub end: Offset,
    pub max_timestamp: i64,
    pub size: usize,
    pub is_pointer: bool,
    /// In the segment's own file.
    pub len: usize,
}

impl Sealing {
    pub fn seal_len(self) -> usize {
        match self {
            Self::Keyed(_) => SEAL,
            Self::Checksum { .. } => CHECKSUM,
        }
    }

    /// Of a seal and a batch's header.
    pub fn header_len(self) -> usize {
        self.seal_len() + BatchHeader::SIZE
    }

    pub fn entry_len(self, batch_size: usize, is_pointer: bool) -> usize {
        self.seal_len() + if is_pointer { POINTER } else { batch_size }
    }

    pub fn put(self, position: u64, header: &[u8], is_pointer: bool, bytes: &mut Vec<u8>) {
        let inversion = if is_pointer { u64::MAX } else { 0 };
        match self {
            Self::Keyed(key) => bytes.put_u64_le(key.seal(position, header) ^ inversion),
            Self::Checksum { file_number } => {
                bytes.put_u32_le(checksum(file_number, position, header) ^ inversion as u32)
            }
        }
    }

    /// Whether the entry is a pointer. `None` unless `bytes` begin with a seal that fits the header behind it.
    fn check(self, bytes: &[u8], position: u64) -> Option<bool> {
        let header = bytes.get(self.seal_len()..)?.get(..SEALED)?;
        let (difference, inversion) = match self {
            Self::Keyed(key) => {
                (u64::from_le_bytes(*bytes.first_chunk()?) ^ key.seal(position, header), u64::MAX)
            }
            Self::Checksum { file_number } => {
                let stored = u32::from_le_bytes(*bytes.first_chunk()?);
                ((stored ^ checksum(file_number, position, header)).into(), u32::MAX.into())
            }
        };
        (difference == 0 || difference == inversion).then_some(difference != 0)
    }

    /// Of the entry that `bytes` begin with, at this position.
    pub fn read(self, bytes: &[u8], position: u64) -> Option<Entry> {
        let header = BatchHeader::read(bytes.get(self.seal_len()..)?).ok()?;
        let (is_pointer, size) = (self.check(bytes, position)?, header.size());
        let (base, end, max_timestamp) = (header.base_offset(), header.end_offset(), header.max_timestamp());
        Some(Entry { base, end, max_timestamp, size, is_pointer, len: self.entry_len(size, is_pointer) })
    }

    /// The length of an entry that is known to begin here, if at most one byte of its seal and of what that covers is wrong.
    /// Which byte makes the seal fit depends on the damage alone, so no writer can steer this.
    pub fn len_despite_damage(self, bytes: &[u8], position: u64) -> Option<usize> {
        let len_of = |bytes: &[u8]| {
            let is_pointer = self.check(bytes, position)?;
            // The header's other fields may be damaged too.
            let mut header = [0; BatchHeader::SIZE];
            header[..SEALED].copy_from_slice(&bytes[self.seal_len()..]);
            Some(self.entry_len(BatchHeader::read(&header).ok()?.size(), is_pointer))
        };
        let mut sealed = bytes.get(..self.seal_len() + SEALED)?.to_vec();
        let mut lens = Vec::from_iter(len_of(&sealed));
        for at in 0..if lens.is_empty() { sealed.len() } else { 0 } {
            for error in 1..=u8::MAX {
                sealed[at] ^= error;
                lens.extend(len_of(&sealed));
                sealed[at] ^= error;
            }
        }
        lens.pop().filter(|_| lens.is_empty())
    }
}

fn checksum(file_number: u64, position: u64, header: &[u8]) -> u32 {
    crc32c(&header[..SEALED]) ^ position as u32 ^ (file_number as u32).reverse_bits()
}

/// Whether the bytes behind a seal begin with a pointer whose own checksum fits.
pub(super) fn is_sound_pointer(bytes: &[u8]) -> bool {
    bytes.get(POINTED..POINTER).is_some_and(|stored| *stored == crc32c(&bytes[..POINTED]).to_le_bytes())
}
