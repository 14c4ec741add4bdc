//! Reading a batch's records one at a time. Plain records are borrowed from the batch, and compressed
//! ones from a window that is little larger than the largest of them.

use std::io::Read;

use shoal_base::{BatchError, BatchHeader, Offset};

use crate::allowance::Timed;
use crate::{Allowance, Codec, RecordError, varint};

/// No batch of a producer may decompress to more, and no more of any record is held at once.
pub const MAX_INFLATED_BYTES: usize = 64 << 20;
/// A mirror's batches are taken as they are.
const MAX_STORED_BYTES: usize = 1 << 30;

const MALFORMED: RecordError = RecordError::Invalid("a record is malformed");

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
    /// As its producer gave it.
    pub(crate) created: i64,
    pub key: Option<&'a [u8]>,
    /// `None` is a tombstone.
    pub value: Option<&'a [u8]>,
    /// The whole record after its length, headers included.
    pub(crate) encoded: &'a [u8],
    /// What that lacks. See [`Records::of_stored`].
    pub(crate) cut_bytes: usize,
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
        self.encoded.len() + self.cut_bytes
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

    /// For a thread that has seconds to spare. Of a compressed record that is larger than [`MAX_INFLATED_BYTES`], it gives only the
    /// beginning of the value, and no header.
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
                    may_cut: most_bytes > MAX_INFLATED_BYTES,
                    cut_bytes: 0,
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
            Source::Plain(bytes) => Some((varint::take_bytes(bytes)?.unwrap_or_default(), 0)),
            Source::Packed(window) => window.next_encoded()?,
        };
        match (encoded, self.left) {
            (None, 0) => Ok(None),
            (Some((encoded, cut_bytes)), 1..) => {
                self.left -= 1;
                decode(self.header, encoded, cut_bytes).map(Some)
            }
            _ => Err(RecordError::Invalid("the batch does not hold as many records as it says")),
        }
    }

    /// The next piece of what was cut from the last record. It is empty once there is no more.
    pub(crate) fn next_cut_piece(&mut self) -> Result<&[u8], RecordError> {
        if let Source::Packed(window) = &mut self.source { window.next_cut_piece() } else { Ok(&[]) }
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
fn decode<'a>(
    header: BatchHeader<'_>,
    encoded: &'a [u8],
    cut_bytes: usize,
) -> Result<Record<'a>, RecordError> {
    let (_attributes, mut rest) = encoded.split_first().ok_or(MALFORMED)?;
    let created = header.base_timestamp().wrapping_add(varint::take_long(&mut rest)?);
    let offset = header.base_offset().checked_add(varint::take(&mut rest)?).ok_or(MALFORMED)?;
    let key = varint::take_bytes(&mut rest)?;
    let timestamp = if header.has_log_append_time() { header.max_timestamp() } else { created };
    if cut_bytes > 0 {
        let value =
            usize::try_from(varint::take(&mut rest)?).ok().map(|length| &rest[..length.min(rest.len())]);
        return Ok(Record { offset, timestamp, created, key, value, encoded, cut_bytes, headers: &[] });
    }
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
    Ok(Record { offset, timestamp, created, key, value, encoded, cut_bytes, headers })
}

struct Window<'a> {
    stream: Box<dyn Read + 'a>,
    is_overdue: &'a dyn Fn() -> bool,
    bytes: Vec<u8>,
    /// Of `bytes`, by records already returned.
    consumed: usize,
    inflated: usize,
    limit: usize,
    may_cut: bool,
    /// What is still unread of the last record.
    cut_bytes: usize,
}

impl Window<'_> {
    /// With how much is cut from it.
    fn next_encoded(&mut self) -> Result<Option<(&[u8], usize)>, RecordError> {
        while self.cut_bytes > 0 {
            self.next_cut_piece()?;
        }
        let mut start = self.fill(varint::MAX_SIZE)?;
        if start.is_empty() {
            return Ok(None);
        }
        let length = varint::take(&mut start)?.max(0) as usize;
        self.fill(varint::MAX_SIZE + length.min(MAX_INFLATED_BYTES))?;
        let mut rest = &self.bytes[self.consumed..];
        if self.may_cut && length > MAX_INFLATED_BYTES {
            varint::take(&mut rest)?;
            let head = rest.split_off(..MAX_INFLATED_BYTES).ok_or(MALFORMED)?;
            (self.consumed, self.cut_bytes) = (self.bytes.len() - rest.len(), length - head.len());
            return Ok(Some((head, self.cut_bytes)));
        }
        let encoded = varint::take_bytes(&mut rest)?.unwrap_or_default();
        self.consumed = self.bytes.len() - rest.len();
        Ok(Some((encoded, 0)))
    }

    fn next_cut_piece(&mut self) -> Result<&[u8], RecordError> {
        let length = self.cut_bytes.min(LONGEST_STEP);
        self.fill(length)?;
        let piece = self.bytes[self.consumed..].get(..length).ok_or(MALFORMED)?;
        (self.consumed, self.cut_bytes) = (self.consumed + length, self.cut_bytes - length);
        Ok(piece)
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
