//! What records are copied from and to, and the form in which they travel: batches, as the source has them.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_base::{Batch, BatchError, BatchHeader, Offset, ProducerEpoch};
use uuid::Uuid;

/// For one partition, with the trouble in words. Every trouble is tried again, since a person may mend it meanwhile.
pub type Outcome<T> = Result<T, String>;

/// Each call gives one outcome for each thing that it is asked, in order.
pub trait Source: Send + Sync + 'static {
    fn locate(&self, keys: &[Key]) -> impl Future<Output = Vec<Outcome<Located>>> + Send;

    /// A partition may get nothing though it has more, but not all do. The first batch is the one that holds the offset, or
    /// else the next.
    fn read(&self, cursors: &[Cursor], limits: Limits) -> impl Future<Output = Vec<Outcome<Fetched>>> + Send;

    /// Those that it takes for open, though it may have deleted their records.
    fn open_transactions(&self, key: &Key) -> impl Future<Output = Outcome<Vec<Open>>> + Send;

    /// How long a tombstone outlives the values that it deletes. `None` if compaction removes nothing here.
    fn tombstone_life(&self, _: &Key) -> impl Future<Output = Outcome<Option<Duration>>> + Send {
        std::future::ready(Ok(None))
    }
}

/// Likewise. It can be read back.
pub trait Sink: Source {
    /// Whether a flow makes up the tombstones that compaction has removed from the source before they were copied.
    const GETS_MISSED_TOMBSTONES: bool = true;

    fn tails(&self, keys: &[Key]) -> impl Future<Output = Vec<Outcome<Tail>>> + Send;

    /// What has succeeded is durable. What has failed may be there in part, but only without a hole.
    fn write(&self, pieces: &[Piece]) -> impl Future<Output = Vec<Outcome<()>>> + Send;

    /// Whether a transaction that has batches before `end` still lacks its marker. The sink has all up to there.
    fn has_open_transaction(&self, key: &Key, end: Offset) -> impl Future<Output = Outcome<bool>> + Send;

    /// The piece that is written next has a tombstone that was made up.
    fn note_made_up(&self, _: &Piece) -> impl Future<Output = Outcome<()>> + Send {
        std::future::ready(Ok(()))
    }

    fn raise_starts(&self, starts: &[(Key, Offset)]) -> impl Future<Output = Vec<Outcome<()>>> + Send;
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub topic: Arc<Name>,
    pub index: i32,
}

/// With the ids, a topic that is deleted and made again on either side is not mistaken for the one that was meant.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub text: String,
    pub source_id: Uuid,
    pub copy_id: Uuid,
}

impl Name {
    pub fn keys(self, partitions: i32) -> impl Iterator<Item = Key> {
        let topic = Arc::new(self);
        (0..partitions).map(move |index| Key { topic: topic.clone(), index })
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.topic.text, self.index)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub start: Offset,
    /// The high watermark.
    pub end: Offset,
}

#[derive(Clone, Copy)]
pub struct Located {
    /// Partitions with the same one can be read in one call.
    pub server: i32,
    /// A source that has cut its log has another.
    pub epoch: i32,
    pub bounds: Bounds,
}

#[derive(Clone)]
pub struct Cursor {
    pub key: Key,
    pub offset: Offset,
    /// The read fails in any other, unless this is -1.
    pub epoch: i32,
    /// The source is known to reach this far.
    pub end: Offset,
    /// As the last read that gave any batch told it.
    pub density: Option<Density>,
}

impl Cursor {
    pub fn at(key: Key, offset: Offset) -> Self {
        Self { key, offset, epoch: -1, end: offset, density: None }
    }
}

/// What a source that is slow to answer has learnt of a partition, so that it can read several ranges of it at once.
#[derive(Clone, Copy)]
pub struct Density {
    /// The offsets from one range to the next.
    pub stride: Offset,
}

#[derive(Clone, Copy)]
pub struct Limits {
    /// Of all partitions together. One batch may be larger.
    pub bytes: usize,
    pub wait: Duration,
    pub only_committed: bool,
}

#[derive(Default)]
pub struct Fetched {
    pub batches: Batches,
    /// Either is -1 if the source does not say.
    pub bounds: Bounds,
    /// With `only_committed`, the producer and the first offset of each aborted transaction that has a batch here.
    pub aborted: Vec<(i64, Offset)>,
    pub density: Option<Density>,
}

/// What continues a sink that ends at `from`.
#[derive(Clone)]
pub struct Piece {
    pub key: Key,
    pub from: Offset,
    /// At least one.
    pub batches: Batches,
    /// Compaction has been here first. What has replaced those records may lie beyond the piece.
    pub is_thinned: bool,
}

impl Piece {
    /// Whether compaction may have removed the tombstone of a value that the sink has.
    pub fn may_lack_a_tombstone(&self) -> bool {
        self.is_thinned && self.from > 0
    }
}

/// A transaction without a marker.
#[derive(Clone)]
pub struct Open {
    pub producer: ProducerEpoch,
    /// Its first batch begins where these do, and none lies beyond them.
    pub offsets: std::ops::Range<Offset>,
}

#[derive(Clone, Copy, Default)]
pub struct Tail {
    pub bounds: Bounds,
    pub last: Option<Digest>,
}

/// Enough of a batch to tell it from another at the same offsets.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Digest {
    base: Offset,
    pub end: Offset,
    producer: Option<(i64, i32)>,
    /// Compaction may change these, and the checksum with them.
    attributes: i16,
    /// `None` if compaction has thinned it, or if it is a stand-in.
    checksum: Option<u32>,
    /// Of the leader that stored it. Backups of release 0.3.0 do not tell.
    #[serde(default)]
    pub epoch: Option<i32>,
}

impl Digest {
    pub fn of(batch: BatchHeader<'_>) -> Self {
        Self {
            base: batch.base_offset(),
            end: batch.end_offset(),
            producer: batch.sequence().map(|it| (it.producer, it.first)),
            attributes: batch.attributes(),
            checksum: (is_dense(batch) && !is_stand_in(batch)).then(|| batch.checksum()),
            epoch: Some(batch.leader_epoch().0),
        }
    }

    pub fn may_be(self, other: Self) -> bool {
        let checksums = self.checksum.zip(other.checksum).filter(|_| self.attributes == other.attributes);
        (self.base, self.end, self.producer) == (other.base, other.end, other.producer)
            && checksums.is_none_or(|(ours, theirs)| ours == theirs)
    }
}

/// Whether it is an abort that a copy has made up, for a transaction of which its source had nothing left.
pub fn is_stand_in(batch: BatchHeader<'_>) -> bool {
    batch.is_control() && batch.max_timestamp() == 0
}

fn is_dense(batch: BatchHeader<'_>) -> bool {
    Offset::from(batch.record_count()) == batch.end_offset() - batch.base_offset()
}

/// Whole batches with the right checksums, side by side and in order, and the offset at which they end.
#[derive(Clone, Default)]
pub struct Batches(Bytes, Offset);

impl Batches {
    /// Kafka may end a response within a batch, which is left out.
    pub fn verify(bytes: Bytes) -> Outcome<Self> {
        let (mut rest, mut end) = (bytes.clone(), 0);
        while !rest.is_empty() {
            let error = match Batch::split_from(&mut rest) {
                Ok(batch) if batch.header().base_offset() >= end => {
                    end = batch.header().end_offset();
                    continue;
                }
                Ok(_) => return Err("the source's batches overlap".into()),
                Err(error) => error,
            };
            if error == BatchError::Length || rest.len() < bytes.len() {
                break;
            }
            return Err(error.to_string());
        }
        Ok(Self(bytes.slice(..bytes.len() - rest.len()), end))
    }

    /// Each part must begin no earlier than the last one ends.
    pub fn concat(parts: &[Self]) -> Self {
        let end = parts.iter().filter_map(Self::end).next_back().unwrap_or_default();
        Self(Vec::from_iter(parts.iter().map(|part| &part.0[..])).concat().into(), end)
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The bytes of each batch.
    pub fn each(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            rest.split_off(..(!rest.is_empty()).then(|| BatchHeader::of_verified(rest).size())?)
        })
    }

    pub fn headers(&self) -> impl Iterator<Item = BatchHeader<'_>> {
        self.each().map(BatchHeader::of_verified)
    }

    pub fn end(&self) -> Option<Offset> {
        (!self.is_empty()).then_some(self.1)
    }

    /// Whether some offset from this one to the end has no record.
    pub fn has_gaps(&self, mut from: Offset) -> bool {
        self.headers()
            .any(|it| std::mem::replace(&mut from, it.end_offset()) < it.base_offset() || !is_dense(it))
    }

    /// Takes batches off the front for as long as they are wanted.
    pub fn take_while(&mut self, mut is_wanted: impl FnMut(BatchHeader<'_>) -> bool) -> Self {
        let wanted = self.headers().take_while(|&it| is_wanted(it));
        let (size, end) = wanted.fold((0, 0), |(size, _), it| (size + it.size(), it.end_offset()));
        Self(self.0.split_to(size), end)
    }

    pub fn split(mut self) -> impl Iterator<Item = Batch> {
        std::iter::from_fn(move || self.pop_front())
    }

    pub fn pop_front(&mut self) -> Option<Batch> {
        let size = self.headers().next()?.size();
        Some(Batch::of_verified(self.0.split_to(size)))
    }
}

impl FromIterator<Batch> for Batches {
    fn from_iter<I: IntoIterator<Item = Batch>>(batches: I) -> Self {
        Self::concat(&Vec::from_iter(batches.into_iter().map(Self::from)))
    }
}

impl From<Batch> for Batches {
    fn from(batch: Batch) -> Self {
        Self(batch.bytes().clone(), batch.header().end_offset())
    }
}
