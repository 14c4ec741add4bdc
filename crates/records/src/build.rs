//! Making batches: new ones from records, and thinner ones from those that compaction has sifted.

use shoal_base::{Batch, BatchHeader, NewBatch, Offset, Sequence, crc32c};

use crate::{Codec, Compression, MAX_INFLATED_BYTES, Record, RecordError, Records, varint};

#[derive(Debug, Default)]
pub struct BatchBuilder {
    records: Vec<u8>,
    scratch: Vec<u8>,
    count: i32,
    first_timestamp: i64,
    max_timestamp: i64,
}

impl BatchBuilder {
    pub fn push(&mut self, timestamp: i64, key: Option<&[u8]>, value: Option<&[u8]>) {
        self.push_with_headers(timestamp, key, value, &[]);
    }

    pub fn push_with_headers(
        &mut self,
        timestamp: i64,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        headers: &[(&str, &[u8])],
    ) {
        if self.is_empty() {
            (self.first_timestamp, self.max_timestamp) = (timestamp, timestamp);
        }
        self.max_timestamp = self.max_timestamp.max(timestamp);
        let deltas = (timestamp.wrapping_sub(self.first_timestamp), self.count.into());
        encode(&mut self.scratch, deltas, key, value, headers);
        varint::put_bytes(&mut self.records, Some(&self.scratch));
        self.count += 1;
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Of the batch, before any compression.
    pub fn size(&self) -> usize {
        BatchHeader::SIZE + self.records.len()
    }

    /// Panics unless a record was pushed.
    pub fn finish(self, codec: Codec, sequence: Option<Sequence>) -> NewBatch {
        let mut blank = NewBatch::wrap(&[], self.count, self.first_timestamp, sequence);
        blank.set_max_timestamp(self.max_timestamp);
        NewBatch::copy_from(&refill(&blank, codec.into(), &self.records, self.count))
            .expect("it was just sealed")
    }
}

/// Makes `record` one with these deltas of its timestamp and its offset.
fn encode(
    record: &mut Vec<u8>,
    (timestamp, offset): (i64, i64),
    key: Option<&[u8]>,
    value: Option<&[u8]>,
    headers: &[(&str, &[u8])],
) {
    record.clear();
    record.push(0); // attributes
    varint::put(record, timestamp);
    varint::put(record, offset);
    varint::put_bytes(record, key);
    varint::put_bytes(record, value);
    varint::put(record, headers.len() as i64);
    for (name, value) in headers {
        varint::put_bytes(record, Some(name.as_bytes()));
        varint::put_bytes(record, Some(value));
    }
}

/// The batch with a tombstone for each of these keys, at its offset and with the batch's latest timestamp. The offsets must
/// rise, and be among those that compaction has left free in the batch.
pub fn with_tombstones(batch: &Batch, tombstones: &[(Offset, Vec<u8>)]) -> Result<Batch, RecordError> {
    let (header, mut records) = (batch.header(), Records::of(batch)?);
    let (mut lacking, mut plain, mut scratch) = (tombstones.iter().peekable(), Vec::new(), Vec::new());
    let timestamp = header.max_timestamp().wrapping_sub(header.base_timestamp());
    loop {
        let record = records.next_record()?;
        let before = record.map_or(header.end_offset(), |it| it.offset);
        while let Some((offset, key)) = lacking.next_if(|(offset, _)| *offset < before) {
            encode(&mut scratch, (timestamp, offset - header.base_offset()), Some(key), None, &[]);
            varint::put_bytes(&mut plain, Some(&scratch));
        }
        if lacking.peek().is_some_and(|(offset, _)| record.is_none() || *offset <= before) {
            return Err(RecordError::Invalid("a tombstone's offset is not free in its batch"));
        }
        let Some(record) = record else { break };
        varint::put_bytes(&mut plain, Some(record.encoded));
    }
    let count = header.record_count() + tombstones.len() as i32;
    Ok(Batch::copy_from(&refill(batch, Codec::of(header)?.into(), &plain, count))?)
}

/// The batch with only the records that `keep` wants. It still spans the same offsets and sequences,
/// even when no record is left, so consumers step over it and its producer stays known.
pub fn retain(batch: &Batch, mut keep: impl FnMut(&Record<'_>) -> bool) -> Result<Batch, RecordError> {
    let mut records = Records::of_stored(batch)?;
    let mut is_kept = false;
    // Only a mirror's batch can have more than one piece.
    let mut sift_piece = |count: &mut i32| {
        let mut kept = Vec::new();
        while kept.len() <= MAX_INFLATED_BYTES {
            if is_kept && let piece @ [_, ..] = records.next_cut_piece()? {
                kept.extend_from_slice(piece);
                continue;
            }
            let Some(record) = records.next_record()? else { break };
            is_kept = keep(&record);
            if is_kept {
                varint::put(&mut kept, (record.encoded.len() + record.cut_bytes) as i64);
                kept.extend_from_slice(record.encoded);
                *count += 1;
            }
        }
        Ok::<_, RecordError>(kept)
    };
    let (mut count, mut outcome) = (0, Ok(()));
    let first = sift_piece(&mut count)?;
    if count == batch.header().record_count() {
        return Ok(batch.clone());
    }
    let codec = if count == 0 { Codec::None } else { Codec::of(batch.header())? };
    let next = || sift_piece(&mut count).map_err(|it| outcome = Err(it)).ok().filter(|it| !it.is_empty());
    let packed = pack(batch, codec.into(), [first].into_iter().chain(std::iter::from_fn(next)));
    outcome?;
    Ok(if count == batch.header().record_count() {
        batch.clone()
    } else {
        Batch::copy_from(&seal(packed, count))?
    })
}

/// The same header and records, in another codec. Equal batches give equal results, so a retry keeps its original's checksum.
pub fn recompress(batch: &NewBatch, compression: Compression) -> Result<NewBatch, RecordError> {
    let (mut records, mut plain) = (Records::of(batch)?, Vec::new());
    while let Some(record) = records.next_record()? {
        varint::put_bytes(&mut plain, Some(record.encoded));
    }
    let mut recompressed =
        NewBatch::copy_from(&refill(batch, compression, &plain, batch.header().record_count()))?;
    recompressed.as_sent = batch.as_sent.clone().or_else(|| Some(batch.clone().into()));
    Ok(recompressed)
}

/// A batch with the header of `model` and other records.
fn refill(model: &[u8], compression: Compression, records: &[u8], count: i32) -> Vec<u8> {
    seal(pack(model, compression, [records].into_iter()), count)
}

fn pack(model: &[u8], compression: Compression, pieces: impl Iterator<Item: AsRef<[u8]>>) -> Vec<u8> {
    let mut bytes = model[..BatchHeader::SIZE].to_vec();
    bytes[22] = bytes[22] & !Codec::MASK as u8 | compression.codec as u8;
    compression.deflate(pieces, &mut bytes).expect("compressing into memory cannot fail");
    bytes
}

fn seal(mut bytes: Vec<u8>, count: i32) -> Vec<u8> {
    let length = bytes.len() as i32 - 12;
    bytes[8..12].copy_from_slice(&length.to_be_bytes());
    bytes[57..61].copy_from_slice(&count.to_be_bytes());
    let checksum = crc32c(&bytes[21..]);
    bytes[17..21].copy_from_slice(&checksum.to_be_bytes());
    bytes
}

#[cfg(test)]
mod tests {
    use shoal_base::LeaderEpoch;

    use super::*;

    /// `journal/bugs/deleted-key-stays-in-a-huge-mirrored-batch.md`
    #[test]
    #[should_panic(expected = "the batch cannot be sifted")]
    fn a_huge_bare_snappy_block_loses_a_record() {
        let mut builder = BatchBuilder::default();
        (0..70).for_each(|key| builder.push(0, Some(&[key]), Some(&vec![1; 1 << 20])));
        let block = snap::raw::Encoder::new().compress_vec(&builder.records).unwrap();
        let bare = [&builder.finish(Codec::Snappy, None)[..BatchHeader::SIZE], &block].concat();
        let batch = Batch::copy_from(&seal(bare, 70)).unwrap();
        retain(&batch, |record| record.offset > 0).expect("the batch cannot be sifted");
    }

    #[test]
    fn a_record_that_is_too_large_to_hold_is_kept_whole_or_dropped_whole() {
        let (huge, mut builder, mut ends) = (b"1234567".repeat(10 << 20), BatchBuilder::default(), vec![0]);
        for (key, value) in [(b"a", &b"1"[..]), (b"b", &huge), (b"c", b"3")] {
            builder.push_with_headers(0, Some(key), Some(value), &[("name", b"value")]);
            ends.push(builder.records.len());
        }
        let plain = builder.records.clone();
        let batch = builder.finish(Codec::Zstd, None).place(0, LeaderEpoch(0));
        for (number, key) in [b"a", b"b", b"c"].into_iter().enumerate() {
            let sifted = retain(&batch, |record| record.key != Some(key)).unwrap();
            let expected = [&plain[..ends[number]], &plain[ends[number + 1]..]].concat();
            assert!(zstd::decode_all(&sifted[BatchHeader::SIZE..]).unwrap() == expected);
        }
    }
}
