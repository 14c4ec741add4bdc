//! Kafka's record batch (format 2), the unit that is appended, replicated, stored and fetched.
//! Only its fixed header is read here; the records stay as the producer encoded them.

use std::ops::Deref;

use bytes::{BufMut, Bytes};

use crate::{LeaderEpoch, Offset, ProducerEpoch, crc32c};

const LENGTH: usize = 8;
const LEADER_EPOCH: usize = 12;
const MAGIC: usize = 16;
const CHECKSUM: usize = 17;
/// The checksum covers everything from here on, so a leader can number a batch without redoing it.
const ATTRIBUTES: usize = 21;
const LAST_OFFSET_DELTA: usize = 23;
const BASE_TIMESTAMP: usize = 27;
const MAX_TIMESTAMP: usize = 35;
const PRODUCER_ID: usize = 43;
const PRODUCER_EPOCH: usize = 51;
const BASE_SEQUENCE: usize = 53;
const RECORD_COUNT: usize = 57;

const LOG_APPEND_TIME: u8 = 1 << 3;
const TRANSACTIONAL: u8 = 1 << 4;
const CONTROL: u8 = 1 << 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("the record batch is cut short, or its length is wrong")]
    Length,
    #[error("only record format 2 is supported")]
    Format,
    #[error("the record batch's checksum is wrong")]
    Checksum,
    #[error("the record batch's offsets make no sense")]
    Offsets,
}

/// Where a batch stands among those of its idempotent producer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Sequence {
    pub producer: i64,
    pub epoch: i16,
    pub first: i32,
    pub last: i32,
}

impl Sequence {
    /// The numbers wrap from `i32::MAX` to 0, so the shorter way round counts.
    pub fn is_before(self, other: Self) -> bool {
        (1..1 << 30).contains(&(other.first.wrapping_sub(self.first) & i32::MAX))
    }
}

/// The first 61 bytes of a batch.
#[derive(Clone, Copy)]
pub struct BatchHeader<'a>(&'a [u8; BatchHeader::SIZE]);

impl<'a> BatchHeader<'a> {
    pub const SIZE: usize = 61;

    /// Checks all but the checksum, which needs the whole batch.
    pub fn read(bytes: &'a [u8]) -> Result<Self, BatchError> {
        if bytes.get(MAGIC).is_some_and(|&magic| magic != 2) {
            return Err(BatchError::Format);
        }
        let header = Self(bytes.first_chunk().ok_or(BatchError::Length)?);
        if header.i32(LENGTH) < (Self::SIZE - LEADER_EPOCH) as i32 {
            return Err(BatchError::Length);
        }
        let delta = header.i32(LAST_OFFSET_DELTA);
        if delta < 0 || header.base_offset().checked_add(i64::from(delta) + 1).is_none() {
            return Err(BatchError::Offsets);
        }
        Ok(header)
    }

    /// Of the batch at the front of `bytes`, which has been verified before.
    pub fn of_verified(bytes: &'a [u8]) -> Self {
        Self(bytes.first_chunk().expect("a batch holds its header"))
    }

    /// Of the whole batch, header included.
    pub fn size(self) -> usize {
        self.i32(LENGTH) as usize + LEADER_EPOCH
    }

    pub fn base_offset(self) -> Offset {
        i64::from_be_bytes(self.field(0))
    }

    /// The offset after the last record.
    pub fn end_offset(self) -> Offset {
        self.base_offset() + i64::from(self.i32(LAST_OFFSET_DELTA)) + 1
    }

    pub fn leader_epoch(self) -> LeaderEpoch {
        LeaderEpoch(self.i32(LEADER_EPOCH))
    }

    /// Of all but the batch's place in a log.
    pub fn checksum(self) -> u32 {
        u32::from_be_bytes(self.field(CHECKSUM))
    }

    pub fn attributes(self) -> i16 {
        i16::from_be_bytes(self.field(ATTRIBUTES))
    }

    pub fn has_log_append_time(self) -> bool {
        self.attributes() & i16::from(LOG_APPEND_TIME) != 0
    }

    /// Whether it holds the marker of a transaction.
    pub fn is_control(self) -> bool {
        self.attributes() & i16::from(CONTROL) != 0
    }

    /// Whether it holds records of a transaction, or its marker.
    pub fn is_transactional(self) -> bool {
        self.attributes() & i16::from(TRANSACTIONAL) != 0
    }

    /// `None` unless it [`is_transactional`](Self::is_transactional).
    pub fn transactional_producer(self) -> Option<ProducerEpoch> {
        self.is_transactional().then(|| self.producer())
    }

    /// Whether it is the marker that aborts every open transaction of its log. Its header alone tells, so it still does
    /// once compaction has emptied it.
    pub fn aborts_all(self) -> bool {
        self.is_control() && self.transactional_producer() == Some(ProducerEpoch::ALL)
    }

    /// Whether compaction has taken records out of it.
    pub fn is_thinned(self) -> bool {
        i64::from(self.record_count()) != self.end_offset() - self.base_offset()
    }

    pub fn producer(self) -> ProducerEpoch {
        let (id, epoch) = (self.field(PRODUCER_ID), self.field(PRODUCER_EPOCH));
        ProducerEpoch { id: i64::from_be_bytes(id), epoch: i16::from_be_bytes(epoch) }
    }

    pub fn base_timestamp(self) -> i64 {
        i64::from_be_bytes(self.field(BASE_TIMESTAMP))
    }

    pub fn max_timestamp(self) -> i64 {
        i64::from_be_bytes(self.field(MAX_TIMESTAMP))
    }

    pub fn record_count(self) -> i32 {
        self.i32(RECORD_COUNT)
    }

    /// `None` unless the producer is idempotent. A marker has none.
    pub fn sequence(self) -> Option<Sequence> {
        let ProducerEpoch { id: producer, epoch } = self.producer();
        let first = self.i32(BASE_SEQUENCE);
        (producer >= 0 && !self.is_control()).then(|| Sequence {
            producer,
            epoch,
            first,
            // Sequences wrap from the largest i32 to zero.
            last: first.wrapping_add(self.i32(LAST_OFFSET_DELTA)) & i32::MAX,
        })
    }

    fn i32(self, at: usize) -> i32 {
        i32::from_be_bytes(self.field(at))
    }

    fn field<const N: usize>(self, at: usize) -> [u8; N] {
        *self.0[at..].first_chunk().expect("fields lie inside the header")
    }
}

/// The size of the batch that `bytes` start with, if it is whole and its checksum is right.
fn verified_size(bytes: &[u8]) -> Result<usize, BatchError> {
    let header = BatchHeader::read(bytes)?;
    let covered = bytes.get(ATTRIBUTES..header.size()).ok_or(BatchError::Length)?;
    if crc32c(covered) != header.checksum() {
        return Err(BatchError::Checksum);
    }
    Ok(header.size())
}

/// A whole, verified batch that has its place in a log. Clones share the bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch(pub(crate) Bytes);

impl Batch {
    /// Takes one batch off the front of `bytes`, whose memory it shares.
    pub fn split_from(bytes: &mut Bytes) -> Result<Self, BatchError> {
        Ok(Self(bytes.split_to(verified_size(bytes)?)))
    }

    /// Copies the batch at the front of `bytes`, so that keeping it does not pin a large buffer.
    pub fn copy_from(bytes: &[u8]) -> Result<Self, BatchError> {
        Ok(Self(Bytes::copy_from_slice(&bytes[..verified_size(bytes)?])))
    }

    /// For bytes that were a batch, and have stayed in memory since.
    pub fn of_verified(bytes: Bytes) -> Self {
        debug_assert_eq!(verified_size(&bytes), Ok(bytes.len()));
        Self(bytes)
    }

    pub fn header(&self) -> BatchHeader<'_> {
        BatchHeader::of_verified(&self.0)
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0
    }
}

impl Deref for Batch {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

/// A whole, verified batch that no leader has numbered yet.
#[derive(Clone, Debug)]
pub struct NewBatch {
    bytes: Vec<u8>,
    /// What its client sent, if it has been recompressed.
    pub as_sent: Option<Box<Self>>,
}

impl NewBatch {
    /// Copies the batch at the front of `bytes`.
    pub fn copy_from(bytes: &[u8]) -> Result<Self, BatchError> {
        Ok(Self { bytes: bytes[..verified_size(bytes)?].to_vec(), as_sent: None })
    }

    /// Wraps `count` records that are already encoded, and not compressed.
    pub fn wrap(records: &[u8], count: i32, timestamp: i64, sequence: Option<Sequence>) -> Self {
        assert!(count > 0, "a batch holds a record");
        let mut bytes = Vec::with_capacity(BatchHeader::SIZE + records.len());
        bytes.put_i64(0);
        bytes.put_i32((BatchHeader::SIZE - LEADER_EPOCH + records.len()) as i32);
        bytes.put_i32(-1);
        bytes.put_u8(2);
        bytes.put_u32(0);
        bytes.put_i16(0);
        bytes.put_i32(count - 1);
        bytes.put_i64(timestamp);
        bytes.put_i64(timestamp);
        bytes.put_i64(sequence.map_or(-1, |sequence| sequence.producer));
        bytes.put_i16(sequence.map_or(-1, |sequence| sequence.epoch));
        bytes.put_i32(sequence.map_or(-1, |sequence| sequence.first));
        bytes.put_i32(count);
        bytes.put_slice(records);
        let mut batch = Self { bytes, as_sent: None };
        batch.seal();
        batch
    }

    /// Takes up one offset and holds no record, like a batch that Kafka's compaction has emptied.
    pub fn empty() -> Self {
        let mut batch = Self::wrap(&[], 1, 0, None);
        batch.put(RECORD_COUNT, &0i32.to_be_bytes());
        batch.seal();
        batch
    }

    pub fn header(&self) -> BatchHeader<'_> {
        BatchHeader::of_verified(&self.bytes)
    }

    pub fn set_transactional(&mut self) {
        self.bytes[ATTRIBUTES + 1] |= TRANSACTIONAL;
        self.seal();
    }

    pub fn clear_transactional(&mut self) {
        self.bytes[ATTRIBUTES + 1] &= !TRANSACTIONAL;
        self.seal();
    }

    /// Makes it a transaction's marker.
    pub fn set_control(&mut self) {
        self.bytes[ATTRIBUTES + 1] |= CONTROL;
        self.set_transactional();
    }

    /// Gives every record the broker's time in place of the producer's.
    pub fn set_log_append_time(&mut self, unix_ms: i64) {
        self.bytes[ATTRIBUTES + 1] |= LOG_APPEND_TIME;
        self.set_max_timestamp(unix_ms);
    }

    /// Undoes [`Self::set_log_append_time`].
    pub fn set_create_time(&mut self, max_timestamp: i64) {
        self.bytes[ATTRIBUTES + 1] &= !LOG_APPEND_TIME;
        self.set_max_timestamp(max_timestamp);
    }

    pub fn set_max_timestamp(&mut self, unix_ms: i64) {
        self.put(MAX_TIMESTAMP, &unix_ms.to_be_bytes());
        self.seal();
    }

    pub fn place(mut self, base_offset: Offset, epoch: LeaderEpoch) -> Batch {
        self.put(0, &base_offset.to_be_bytes());
        self.put(LEADER_EPOCH, &epoch.0.to_be_bytes());
        Batch(self.bytes.into())
    }

    fn seal(&mut self) {
        self.put(CHECKSUM, &crc32c(&self.bytes[ATTRIBUTES..]).to_be_bytes());
    }

    fn put(&mut self, at: usize, field: &[u8]) {
        self.bytes[at..at + field.len()].copy_from_slice(field);
    }
}

impl Deref for NewBatch {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn placed(sequence: Option<Sequence>) -> Batch {
        NewBatch::wrap(b"three records", 3, 99, sequence).place(10, LeaderEpoch(4))
    }

    #[test]
    fn placing_a_batch_keeps_its_checksum() {
        let batch = Batch::copy_from(&placed(None)).unwrap();
        let header = batch.header();
        assert_eq!(
            (header.base_offset(), header.end_offset(), header.leader_epoch()),
            (10, 13, LeaderEpoch(4))
        );
        assert_eq!(header.sequence(), None);
    }

    #[test]
    fn sequences_wrap_to_zero() {
        let sequence = Sequence { producer: 7, epoch: 1, first: i32::MAX - 1, last: 0 };
        assert_eq!(placed(Some(sequence)).header().sequence(), Some(sequence));
    }

    #[test]
    fn every_cut_and_every_covered_flip_is_refused() {
        let batch = placed(None);
        for end in 0..batch.len() {
            assert!(Batch::copy_from(&batch[..end]).is_err());
        }
        for at in MAGIC..batch.len() {
            let mut damaged = batch.to_vec();
            damaged[at] ^= 1;
            assert!(Batch::copy_from(&damaged).is_err());
        }
    }
}
