//! What a producer's batch must be before it may enter a log. Every consumer will have to read it, and
//! offsets stay dense only if its header tells the truth.

use std::ops::RangeInclusive;

use shoal_base::{BatchError, BatchHeader, NewBatch, crc32c};

use crate::{Allowance, Codec, RecordError, Records, lz4};

const NO_TIMESTAMP: i64 = -1;
/// Among a batch's attributes.
const TRANSACTIONAL: i16 = 1 << 4;

#[derive(Clone, Debug)]
pub struct Validated {
    pub batch: NewBatch,
    /// A compacted topic takes no record without a key.
    pub all_keyed: bool,
    /// From the earliest to the latest of its records' timestamps. It is empty if no record has one.
    pub timestamps: RangeInclusive<i64>,
    /// A checksum of the first record, which a retry keeps however it is dated, cut or compressed, or repeats its headers' names.
    pub first_record: u32,
    /// Of all its records, before any compression.
    pub plain_bytes: u32,
    /// Of the largest record that came compressed, once it is decompressed.
    pub largest_inflated: u32,
}

/// Checks and copies the one batch that `bytes` must be. What it decompresses comes out of `allowance`.
pub fn validate(bytes: &[u8], allowance: &mut Allowance<'_>) -> Result<Validated, RecordError> {
    let mut batch = NewBatch::copy_from(bytes)?;
    if batch.len() != bytes.len() {
        return Err(RecordError::Invalid("a request may hold only one batch for each partition"));
    }
    check_header(batch.header())?;
    if Codec::of(batch.header())? == Codec::Lz4 && !lz4::is_one_plain_frame(&bytes[BatchHeader::SIZE..]) {
        return Err(RecordError::Invalid(
            "a batch in LZ4 must be one whole frame of sound, independent blocks",
        ));
    }
    let mut records = Records::within(bytes, *allowance)?;
    let survey = survey(batch.header(), &mut records);
    allowance.bytes = allowance.bytes.saturating_sub(records.inflated());
    let Survey { timestamps, all_keyed, first_record, largest_record } =
        survey.map_err(|error| match error {
            RecordError::Compression if (allowance.is_overdue)() => RecordError::TooSlow,
            error => error,
        })?;
    let max_timestamp = NO_TIMESTAMP.max(*timestamps.end());
    // Some clients leave this field out. Kafka fills it in too, as retention and look-ups depend on it.
    if max_timestamp != batch.header().max_timestamp() {
        batch.set_max_timestamp(max_timestamp);
    }
    let (plain_bytes, largest_inflated) = match records.inflated() {
        0 => ((bytes.len() - BatchHeader::SIZE) as u32, 0),
        inflated => (inflated as u32, largest_record as u32),
    };
    Ok(Validated { batch, all_keyed, timestamps, first_record, plain_bytes, largest_inflated })
}

fn check_header(header: BatchHeader<'_>) -> Result<(), RecordError> {
    if header.attributes() & !(Codec::MASK | TRANSACTIONAL) != 0 {
        return Err(RecordError::Invalid(
            "a producer may not send control batches, nor set the broker's time",
        ));
    }
    if header.is_transactional() && header.sequence().is_none() {
        return Err(RecordError::Invalid("a transactional batch needs a producer id"));
    }
    if i64::from(header.record_count()) != header.end_offset() - header.base_offset() {
        return Err(BatchError::Offsets.into());
    }
    if header.sequence().is_some_and(|sequence| sequence.first < 0 || sequence.epoch < 0) {
        return Err(RecordError::Invalid("an idempotent producer's sequence and epoch may not be negative"));
    }
    Ok(())
}

/// See [`Validated`].
fn checksum_of(record: &crate::Record<'_>) -> u32 {
    const MOST_HEADERS: usize = 16;
    let mut sum = record.key.map_or(0, crc32c).rotate_left(1) ^ record.value.map_or(0, crc32c);
    let mut names = [None; MOST_HEADERS];
    for (place, (name, value)) in record.headers().take(MOST_HEADERS).enumerate() {
        if !names.contains(&Some(name)) {
            names[place] = Some(name);
            sum = sum.rotate_left(1) ^ value.map_or(0, crc32c);
        }
    }
    sum
}

struct Survey {
    timestamps: RangeInclusive<i64>,
    all_keyed: bool,
    first_record: u32,
    largest_record: usize,
}

fn survey(header: BatchHeader<'_>, records: &mut Records<'_>) -> Result<Survey, RecordError> {
    let (mut expected, mut all_keyed, mut first_record) = (header.base_offset(), true, 0);
    let (mut earliest, mut latest, mut largest_record) = (i64::MAX, i64::MIN, 0);
    while let Some(record) = records.next_record()? {
        if record.offset != expected {
            return Err(BatchError::Offsets.into());
        }
        if expected == header.base_offset() && header.sequence().is_some() {
            first_record = checksum_of(&record);
        }
        expected += 1;
        if record.timestamp != NO_TIMESTAMP {
            (earliest, latest) = (earliest.min(record.timestamp), latest.max(record.timestamp));
        }
        all_keyed &= record.key.is_some();
        largest_record = largest_record.max(record.size());
    }
    Ok(Survey { timestamps: earliest..=latest, all_keyed, first_record, largest_record })
}
