//! Whether a batch that a producer sends holds the records of one in the log, however it is dated or compressed.

use shoal_base::{Batch, BatchHeader, NewBatch};

use crate::{Allowance, Codec, Record, RecordError, Records, varint};

/// Whether the two differ in their headers at most. This opens neither.
pub fn has_same_bytes(sent: &NewBatch, stored: &Batch) -> bool {
    Codec::of(sent.header()) == Codec::of(stored.header())
        && sent[BatchHeader::SIZE..] == stored[BatchHeader::SIZE..]
}

/// Whether each record that is left in `stored` has the key, value and headers of the one at its place in `sent`. Each
/// may decompress to `most_bytes`, and what they did is added to `inflated`.
pub fn has_same_records(
    sent: &NewBatch,
    stored: &Batch,
    most_bytes: usize,
    inflated: &mut usize,
) -> Result<bool, RecordError> {
    let open = |batch| Records::within(batch, Allowance::of(most_bytes));
    let (mut new, mut old) = (open(sent)?, open(stored)?);
    let mut compare = || {
        let mut next = stored.header().base_offset();
        while let Some(kept) = old.next_record()? {
            while next < kept.offset && new.next_record()?.is_some() {
                next += 1;
            }
            next += 1;
            if new.next_record()?.map(contents).transpose()? != Some(contents(kept)?) {
                return Ok(false);
            }
        }
        Ok(true)
    };
    let outcome = compare();
    *inflated += new.inflated() + old.inflated();
    outcome
}

/// What follows the attributes, the timestamp and the offset.
fn contents(record: Record<'_>) -> Result<&[u8], RecordError> {
    let mut rest = &record.encoded[1..];
    varint::take_long(&mut rest)?;
    varint::take(&mut rest)?;
    Ok(rest)
}
