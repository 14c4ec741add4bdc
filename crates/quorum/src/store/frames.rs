//! Files as rows of checksummed frames.
//!
//! A frame is a format version, a length, the checksum of the payload and the checksum of those three, each
//! four bytes, and then the payload. With its own checksum a header can be recognised anywhere, which tells
//! a newer format from a flipped bit, and damage in the middle of a file from a torn end.

use shoal_base::crc32c;

pub const VERSION: u32 = 1;
const HEADER: usize = 16;

pub fn push(file: &mut Vec<u8>, payload: &[u8]) {
    let length = u32::try_from(payload.len()).expect("frames are far below 4 GiB");
    let fields = [VERSION, length, crc32c(payload)].map(u32::to_le_bytes);
    file.extend(fields.as_flattened());
    file.extend(crc32c(fields.as_flattened()).to_le_bytes());
    file.extend(payload);
}

pub struct Frame<'a> {
    pub version: u32,
    pub payload: &'a [u8],
}

/// Takes a sound frame off the front of `rest`, if one is there.
pub fn take<'a>(rest: &mut &'a [u8]) -> Option<Frame<'a>> {
    let (header, body) = rest.split_first_chunk::<HEADER>()?;
    let field = |n: usize| u32::from_le_bytes(header.as_chunks().0[n]);
    if field(0) == 0 || field(3) != crc32c(&header[..12]) {
        return None;
    }
    let (payload, after) = body.split_at_checked(field(1) as usize)?;
    (field(2) == crc32c(payload)).then(|| {
        *rest = after;
        Frame { version: field(0), payload }
    })
}

/// The first sound frame, wherever it begins.
pub fn find(bytes: &[u8]) -> Option<Frame<'_>> {
    (0..bytes.len()).find_map(|start| take(&mut &bytes[start..]))
}
