//! A frame is one group of changes, written to whole blocks that no other frame shares, so that a torn
//! write cannot harm what was synced before it.
//!
//! *Every* block starts with the frame's header. Clients' bytes therefore never lie where a header is
//! looked for, and whatever a recycled file held before has a number that is too low to replay.

use std::io;

use shoal_base::{crc32c, crc32c_of_pieces};
use shoal_disk::{BLOCK, Blocks, File};

const HEADER: usize = 16;
const PAYLOAD: usize = BLOCK - HEADER;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Header {
    /// Counts frames from one, across both files and all restarts.
    pub number: u64,
    len: u32,
    checksum: u32,
}

impl Header {
    pub fn read(block: &[u8]) -> Self {
        let bits = u128::from_le_bytes(*block.first_chunk().expect("a block holds a header"));
        Self { number: bits as u64, len: (bits >> 64) as u32, checksum: (bits >> 96) as u32 }
    }

    fn to_bytes(self) -> [u8; HEADER] {
        (u128::from(self.number) | u128::from(self.len) << 64 | u128::from(self.checksum) << 96).to_le_bytes()
    }

    pub fn frame_size(self) -> u64 {
        size_for(self.len as usize)
    }
}

pub(super) fn size_for(payload: usize) -> u64 {
    (payload.div_ceil(PAYLOAD).max(1) * BLOCK) as u64
}

/// Where this byte of the payload lies in the frame.
pub(super) fn position_of(byte: usize) -> u64 {
    (byte + (byte / PAYLOAD + 1) * HEADER) as u64
}

/// How many bytes of payload, or of padding, a file has before this position.
pub(super) fn payload_before(position: usize) -> usize {
    position / BLOCK * PAYLOAD + (position % BLOCK).saturating_sub(HEADER)
}

/// How much of the file a part of a payload spans, with the headers of the blocks that it runs into.
pub(super) fn span(position: u64, len: usize) -> usize {
    len + len.saturating_sub(BLOCK - position as usize % BLOCK).div_ceil(PAYLOAD) * HEADER
}

/// Part of a payload, unverified, from a position in the file.
pub(super) fn read_payload(file: &dyn File, position: u64, len: usize) -> io::Result<Vec<u8>> {
    let first = len.min(BLOCK - position as usize % BLOCK);
    let mut bytes = Vec::new();
    file.read_in_turns(position, span(position, len), &mut bytes)?;
    for (to, from) in (first..len).step_by(PAYLOAD).zip((first + HEADER..).step_by(BLOCK)) {
        bytes.copy_within(from..from + PAYLOAD.min(len - to), to);
    }
    bytes.truncate(len);
    Ok(bytes)
}

pub(super) fn encode(number: u64, payload: &[&[u8]], blocks: &mut Blocks) {
    let size: usize = payload.iter().map(|piece| piece.len()).sum();
    blocks.prepare(size + size.div_ceil(PAYLOAD) * HEADER);
    let mut copied = 0;
    let checksum = crc32c_of_pieces(payload.iter().copied().inspect(|&(mut rest)| {
        while !rest.is_empty() {
            let part;
            (part, rest) = rest.split_at(rest.len().min(PAYLOAD - copied % PAYLOAD));
            blocks[position_of(copied) as usize..][..part.len()].copy_from_slice(part);
            copied += part.len();
        }
    }));
    let len = u32::try_from(size).expect("frames are closed long before this");
    let header = Header { number, len, checksum }.to_bytes();
    blocks.chunks_mut(BLOCK).for_each(|block| block[..HEADER].copy_from_slice(&header));
}

/// Makes a block say that the WAL has come this far, though it is of no whole frame.
pub(super) fn put_number(number: u64, block: &mut [u8]) {
    block[..HEADER].copy_from_slice(&Header { number, len: 0, checksum: 0 }.to_bytes());
}

pub(super) fn payload_of(block: &[u8]) -> &[u8] {
    &block[HEADER..]
}

/// The payload, if the frame is whole.
pub(super) fn decode(frame: &[u8]) -> Option<Vec<u8>> {
    let header = Header::read(frame);
    let mut payload = Vec::with_capacity(header.len as usize);
    for block in frame.chunks(BLOCK) {
        if Header::read(block) != header {
            return None;
        }
        payload.extend_from_slice(&block[HEADER..][..PAYLOAD.min(header.len as usize - payload.len())]);
    }
    (header.len > 0 && crc32c(&payload) == header.checksum).then_some(payload)
}
