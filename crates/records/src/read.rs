//! Reading a batch's records one at a time. Plain records are borrowed from the batch, and compressed
//! ones from a window that is little larger than the largest of them.

use std::io::Read;

use shoal_base::{BatchError, BatchHeader, Offset};

use crate::allowance::Timed;
use crate::{Allowance, Codec, RecordError, varint};

/// No batch of a producer may decompress to more, and no record at all.
pub const MAX_INFLATED_BYTES: usize = 64 << 20;
/// A mirror's batches are taken as they are.
const MAX_STORED_BYTES: usize = 1 << 30;

const READ_AHEAD: usize = 16 << 10;
/// A window begins with room for this many times its compressed bytes, so that it seldom grows.
const USUAL_RATIO: usize = 4;
/// A few compressed bytes can yield megabytes, so the time is also looked at whenever this many have come out.
const LONGEST_STEP: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub offset: Offset,
    /// As a consumer sees it, so the broker's time if the batch carries that.
    pub timestamp: i64,
    pub key: Option<&'a [u8]>,
    /// `None` is a tombstone.
    pub value: Option<&'a [u8]>,
    /// The whole record after its length, headers included.
    pub(crate) encoded: &'a [u8],
    headers: &'a [u8],
}

impl<'a> Record<'a> {
    /// Their keys and values, in order.
    pub fn headers(&self) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> + use<'a> {
        let mut rest = self.headers;
        std::iter::from_fn(move || {
            Some((varint::take_bytes(&mut rest).ok()??, varint::take_bytes(&mut rest).ok()?))
        })
    }

    /// Before any compression.
    pub fn size(&self) -> usize {
        self.encoded.len()
    }
}

/// Not an `Iterator`, because each record may borrow from the reader itself.
pub struct Records<'a> {
    header: BatchHeader<'a>,
    left: u32,
    source: Source<'a>,
}

enum Source<'a> {
    Plain(&'a [u8]),
    Packed(Window<'a>),
}

impl<'a> Records<'a> {
    pub fn of(batch: &'a [u8]) -> Result<Self, RecordError> {
        Self::within(batch, Allowance::of(MAX_INFLATED_BYTES))
    }

    /// For a thread that has seconds to spare.
    pub fn of_stored(batch: &'a [u8]) -> Result<Self, RecordError> {
        Self::open(batch, Allowance::of(MAX_STORED_BYTES), MAX_STORED_BYTES)
    }

    pub(crate) fn within(batch: &'a [u8], allowance: Allowance<'a>) -> Result<Self, RecordError> {
        Self::open(batch, allowance, MAX_INFLATED_BYTES)
    }

    fn open(batch: &'a [u8], allowance: Allowance<'a>, most_bytes: usize) -> Result<Self, RecordError> {
        let header = BatchHeader::read(batch)?;
        let body = batch.get(BatchHeader::SIZE..header.size()).ok_or(BatchError::Length)?;
        let left = u32::try_from(header.record_count()).map_err(|_| BatchError::Offsets)?;
        let source = match Codec::of(header)? {
            Codec::None => Source::Plain(body),
            _ if (allowance.is_overdue)() => return Err(RecordError::TooSlow),
            codec => {
                let limit = allowance.bytes.min(most_bytes);
                let packed = Timed { rest: body, is_overdue: allowance.is_overdue };
                let stream = codec.inflate(packed).map_err(|_| RecordError::Compression)?;
                let is_overdue = allowance.is_overdue;
                Source::Packed(Window {
                    stream,
                    is_overdue,
                    bytes: Vec::with_capacity(READ_AHEAD.min(USUAL_RATIO * body.len())),
                    consumed: 0,
                    inflated: 0,
                    limit,
                })
            }
        };
        Ok(Self { header, left, source })
    }

    /// `None` once the batch has held exactly the records that its header counts.
    #[inline]
    pub fn next_record(&mut self) -> Result<Option<Record<'_>>, RecordError> {
        let encoded = match &mut self.source {
            Source::Plain([]) => None,
            Source::Plain(bytes) => Some(varint::take_bytes(bytes)?.unwrap_or_default()),
            Source::Packed(window) => window.next_encoded()?,
        };
        match (encoded, self.left) {
            (None, 0) => Ok(None),
            (Some(encoded), 1..) => {
                self.left -= 1;
                decode(self.header, encoded).map(Some)
            }
            _ => Err(RecordError::Invalid("the batch does not hold as many records as it says")),
        }
    }

    /// The bytes decompressed so far.
    pub fn inflated(&self) -> usize {
        match &self.source {
            Source::Plain(_) => 0,
            Source::Packed(window) => window.inflated,
        }
    }
}

#[inline]
fn decode<'a>(header: BatchHeader<'_>, encoded: &'a [u8]) -> Result<Record<'a>, RecordError> {
    const MALFORMED: RecordError = RecordError::Invalid("a record is malformed");
    let (_attributes, mut rest) = encoded.split_first().ok_or(MALFORMED)?;
    let created = header.base_timestamp().wrapping_add(varint::take_long(&mut rest)?);
    let offset = header.base_offset().checked_add(varint::take(&mut rest)?).ok_or(MALFORMED)?;
    let key = varint::take_bytes(&mut rest)?;
    let value = varint::take_bytes(&mut rest)?;
    let count = u32::try_from(varint::take(&mut rest)?).map_err(|_| MALFORMED)?;
    let headers = rest;
    for _ in 0..count {
        let _name = varint::take_bytes(&mut rest)?.ok_or(MALFORMED)?;
        let _value = varint::take_bytes(&mut rest)?;
    }
    if !rest.is_empty() {
        return Err(MALFORMED);
    }
    let timestamp = if header.has_log_append_time() { header.max_timestamp() } else { created };
    Ok(Record { offset, timestamp, key, value, encoded, headers })
}

struct Window<'a> {
    stream: Box<dyn Read + 'a>,
    is_overdue: &'a dyn Fn() -> bool,
    bytes: Vec<u8>,
    /// Of `bytes`, by records already returned.
    consumed: usize,
    inflated: usize,
    limit: usize,
}

impl Window<'_> {
    fn next_encoded(&mut self) -> Result<Option<&[u8]>, RecordError> {
        let mut start = self.fill(varint::MAX_SIZE)?;
        if start.is_empty() {
            return Ok(None);
        }
        let length = varint::take(&mut start)?.clamp(0, MAX_INFLATED_BYTES as i64) as usize;
        self.fill(varint::MAX_SIZE + length)?;
        let mut rest = &self.bytes[self.consumed..];
        let encoded = varint::take_bytes(&mut rest)?.unwrap_or_default();
        self.consumed = self.bytes.len() - rest.len();
        Ok(Some(encoded))
    }

    /// The unread bytes: at least `wanted`, unless the stream has ended. Memory grows with what the
    /// stream gives, never with what a length claims.
    fn fill(&mut self, wanted: usize) -> Result<&[u8], RecordError> {
        while self.bytes.len() - self.consumed < wanted {
            if (self.is_overdue)() {
                return Err(RecordError::TooSlow);
            }
            self.bytes.drain(..self.consumed);
            self.consumed = 0;
            let step =
                wanted.clamp(READ_AHEAD, LONGEST_STEP).min(self.limit.saturating_sub(self.inflated) + 1);
            let before = self.bytes.len();
            let outcome = self.stream.by_ref().take(step as u64).read_to_end(&mut self.bytes);
            self.inflated += self.bytes.len() - before;
            let has_ended = outcome.map_err(|_| RecordError::Compression)? < step;
            if self.inflated > self.limit {
                return Err(RecordError::TooLarge);
            }
            if has_ended {
                break;
            }
        }
        Ok(&self.bytes[self.consumed..])
    }
}
