//! The zigzag varints that records are made of.

use crate::RecordError;

/// Java's consumer cannot get past a longer one, even if that is only padded.
pub const MAX_SIZE: usize = 5;
const MAX_SIZE_OF_LONG: usize = 10;

#[inline]
pub fn take(bytes: &mut &[u8]) -> Result<i64, RecordError> {
    take_up_to(MAX_SIZE, bytes)
}

/// Only a timestamp is one.
#[inline]
pub fn take_long(bytes: &mut &[u8]) -> Result<i64, RecordError> {
    take_up_to(MAX_SIZE_OF_LONG, bytes)
}

#[inline]
fn take_up_to(size: usize, bytes: &mut &[u8]) -> Result<i64, RecordError> {
    let mut zigzag = 0u64;
    for (at, &byte) in bytes.iter().take(size).enumerate() {
        zigzag |= u64::from(byte & 0x7f) << (7 * at);
        if byte < 0x80 {
            *bytes = &bytes[at + 1..];
            return Ok((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
        }
    }
    Err(RecordError::Invalid("a number in a record is cut short, or too long"))
}

pub fn put(out: &mut Vec<u8>, value: i64) {
    let mut zigzag = ((value << 1) ^ (value >> 63)) as u64;
    while zigzag >= 0x80 {
        out.push(zigzag as u8 | 0x80);
        zigzag >>= 7;
    }
    out.push(zigzag as u8);
}

/// Bytes that follow their length, where a length of -1 means none.
#[inline]
pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Result<Option<&'a [u8]>, RecordError> {
    let length = take(bytes)?;
    if length == -1 {
        return Ok(None);
    }
    let field = usize::try_from(length).ok().and_then(|length| bytes.split_off(..length));
    field.map(Some).ok_or(RecordError::Invalid("a length in a record is wrong"))
}

pub fn put_bytes(out: &mut Vec<u8>, bytes: Option<&[u8]>) {
    put(out, bytes.map_or(-1, |bytes| bytes.len() as i64));
    out.extend_from_slice(bytes.unwrap_or_default());
}
