//! Whether a batch that a producer sends holds the records of one in the log, however it is dated or compressed.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use shoal_base::{Batch, BatchHeader, NewBatch};

use crate::{Allowance, Codec, Record, RecordError, Records};

/// A record may have millions of headers. One beyond these does not count as repeated.
const MOST_NAMES: usize = 1024;

/// Whether the two differ in their headers at most. This opens neither.
pub fn has_same_bytes(sent: &NewBatch, stored: &Batch) -> bool {
    Codec::of(sent.header()) == Codec::of(stored.header())
        && sent[BatchHeader::SIZE..] == stored[BatchHeader::SIZE..]
}

/// From the closest to the farthest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Likeness {
    Same,
    /// Further headers follow, under names that it had already. Sarama runs its interceptors again for a retry.
    HeadersRepeated,
    OtherHeaders,
    /// In a key or a value.
    Other,
}

/// The farthest that a record which is left in `stored` is from the one at its place in `sent`. Each batch
/// may decompress to `most_bytes`, and what they did is added to `inflated`.
pub fn likeness(
    sent: &NewBatch,
    stored: &Batch,
    most_bytes: usize,
    inflated: &mut usize,
) -> Result<Likeness, RecordError> {
    with_records(sent, stored, most_bytes, inflated, |new, old| {
        let (mut next, mut farthest) = (stored.header().base_offset(), Likeness::Same);
        while farthest != Likeness::Other
            && let Some(kept) = old.next_record()?
        {
            while next < kept.offset && new.next_record()?.is_some() {
                next += 1;
            }
            next += 1;
            farthest = farthest.max(new.next_record()?.map_or(Likeness::Other, |it| of_records(it, kept)));
        }
        Ok(farthest)
    })
}

/// False only if no record that is left in `stored` has the key and the value of any in `sent`. The limit is as for [`likeness`].
pub fn may_share_a_record(
    sent: &NewBatch,
    stored: &Batch,
    most_bytes: usize,
    inflated: &mut usize,
) -> Result<bool, RecordError> {
    let hash = |it: Record<'_>| BuildHasherDefault::<DefaultHasher>::new().hash_one((it.key, it.value));
    with_records(sent, stored, most_bytes, inflated, |new, old| {
        let mut kept = BTreeSet::new();
        while let Some(record) = old.next_record()? {
            kept.insert(hash(record));
        }
        while let Some(record) = new.next_record()? {
            if kept.contains(&hash(record)) {
                return Ok(true);
            }
        }
        Ok(false)
    })
}

/// Whether the first record of `sent` is among so many of `stored`, with the timestamp that its producer gave it. The limit is as for [`likeness`].
pub fn begins_among(
    sent: &NewBatch,
    stored: &Batch,
    records: usize,
    most_bytes: usize,
    inflated: &mut usize,
) -> Result<bool, RecordError> {
    with_records(sent, stored, most_bytes, inflated, |new, old| {
        let Some(first) = new.next_record()? else { return Ok(false) };
        for _ in 0..records {
            let Some(it) = old.next_record()? else { break };
            if (it.created, it.key, it.value) == (first.created, first.key, first.value) {
                return Ok(true);
            }
        }
        Ok(false)
    })
}

fn with_records<T>(
    sent: &NewBatch,
    stored: &Batch,
    most_bytes: usize,
    inflated: &mut usize,
    compare: impl FnOnce(&mut Records<'_>, &mut Records<'_>) -> Result<T, RecordError>,
) -> Result<T, RecordError> {
    let open = |batch| Records::within(batch, Allowance::of(most_bytes));
    let (mut new, mut old) = (open(sent)?, open(stored)?);
    let outcome = compare(&mut new, &mut old);
    *inflated += new.inflated() + old.inflated();
    outcome
}

fn of_records(sent: Record<'_>, stored: Record<'_>) -> Likeness {
    if (sent.key, sent.value) != (stored.key, stored.value) {
        return Likeness::Other;
    }
    let mut headers = sent.headers().peekable();
    if !stored.headers().all(|had| headers.next() == Some(had)) {
        return Likeness::OtherHeaders;
    }
    if headers.peek().is_none() {
        return Likeness::Same;
    }
    let names = BTreeSet::from_iter(stored.headers().take(MOST_NAMES).map(|(name, _)| name));
    if headers.all(|(name, _)| names.contains(name)) {
        Likeness::HeadersRepeated
    } else {
        Likeness::OtherHeaders
    }
}
