//! A stretch of one log in a file that only grows, with a sparse index in a second file.
//!
//! Kafka's checksum leaves out a batch's offset, length and epoch, so each batch is stored behind a seal that covers those,
//! and ties it to its file and position. For a batch that lies in a shared file there is only a *pointer*: the seal inverted,
//! the batch's header, and its spot.
//!
//! From cluster version 12 a new segment begins with a [`Preamble`], and has [keyed seals](crate::seal). Older ones have a
//! four-byte checksum for a seal, which a writer can forge.

mod entry;
mod holes;
mod index;
mod pointed;
mod remains;
mod salvage;
mod scan;
mod write_back;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};
use shoal_base::{Batch, BatchHeader, ClusterTime, Offset, PartitionId, TopicId, crc32c};
use shoal_disk::Disk;

use self::entry::{POINTED, Sealing};
pub(crate) use self::holes::Holes;
pub(crate) use self::index::Point;
pub(crate) use self::remains::keep_bytes;
pub(crate) use self::salvage::salvage;
pub(crate) use self::scan::{Flaw, READ_AHEAD, Scan, ScanError, Source, blames_the_file};
pub(crate) use self::write_back::{Slices, WriteBack};
use crate::log::Packed;
use crate::seal::{Key, Preamble};
use crate::trouble::Trouble;
use crate::wal::{SharedFile, Spot};

/// Numbers are not used again while a file could still bear them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FileId {
    pub partition: PartitionId,
    pub number: u64,
    /// Of its seals. It is stored apart, in [`SealKeys`].
    pub key: Option<Key>,
}

shoal_base::stored_form! {
    struct FileId {
        partition: PartitionId,
        number: u64,
    }
    without key
}

/// The keys of some segments, by the numbers of their files.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SealKeys(BTreeMap<u64, Key>);

impl SealKeys {
    pub const NONE: Self = Self(BTreeMap::new());

    pub fn of<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> Self {
        let mut keys = Self::NONE;
        keys.add(segments);
        keys
    }

    pub fn add<'a>(&mut self, segments: impl IntoIterator<Item = &'a Segment>) {
        self.0.extend(segments.into_iter().filter_map(|it| Some((it.file.number, it.file.key?))));
    }

    pub fn absorb(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
    }

    pub fn restore(&self, segments: &mut [Segment]) {
        segments.iter_mut().for_each(|it| it.file.key = self.0.get(&it.file.number).copied());
    }
}

impl FileId {
    fn sealing(self) -> Sealing {
        self.key.map_or(Sealing::Checksum { file_number: self.number }, Sealing::Keyed)
    }

    /// Where its first batch begins.
    fn first_position(self) -> u64 {
        self.key.map_or(0, |_| Preamble::SIZE as u64)
    }

    pub fn log_name(self) -> String {
        format!("{}-{}.log", self.partition, self.number)
    }

    pub fn index_name(self) -> String {
        format!("{}-{}.index", self.partition, self.number)
    }

    pub fn is_of_index(name: &str) -> bool {
        name.ends_with(".index")
    }

    /// For the scratch file of a compaction.
    pub fn keys_name(self) -> String {
        format!("{}-{}.keys", self.partition, self.number)
    }

    /// `None` unless it is one of those three names.
    pub fn number_in(name: &str) -> Option<u64> {
        let [topic, index, number, _] = Vec::from_iter(name.split(['-', '.']))[..] else { return None };
        let partition = PartitionId { topic: TopicId(topic.parse().ok()?), index: index.parse().ok()? };
        let file =
            Self { partition, number: number.parse().ok().filter(|&number| number < 1 << 62)?, key: None };
        [file.log_name(), file.index_name(), file.keys_name()]
            .contains(&name.to_owned())
            .then_some(file.number)
    }
}

/// What a segment's pointers lead to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Shared {
    pub first: SharedFile,
    pub last: SharedFile,
    pub bytes: u64,
}

impl Shared {
    pub fn is_possible(self) -> bool {
        self.first <= self.last && self.last.0 < u32::MAX && self.bytes < 1 << 48
    }

    pub fn files(self) -> RangeInclusive<SharedFile> {
        self.first..=self.last
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Segment {
    pub file: FileId,
    pub base: Offset,
    /// A truncation lowers this, and so hides batches that the file still holds.
    pub end: Offset,
    /// Of its own file.
    pub size: u64,
    pub shared: Option<Shared>,
    /// Its batches as a client would count them, at least. A truncation leaves that unknown, and so zero.
    pub least_batch_bytes: u64,
    /// Hidden batches count too.
    pub max_timestamp: i64,
    /// Whether a batch [`is_undated`], so that `max_timestamp` does not say how old it is.
    pub has_undated: bool,
    /// When its first batch was stored, here or where it was copied from, and when its last was. Neither is too early.
    pub created: ClusterTime,
    pub arrived: ClusterTime,
    pub index_points: u64,
    /// Only the last segment can be open, and a truncation or a restart closes it.
    pub open: bool,
    last_point_at: u64,
    /// Its next batch gets a point in the index, where a scan that may not search goes on.
    ends_with_hole: bool,
}

shoal_base::stored_form! {
    struct Segment {
        file: FileId,
        base: Offset,
        end: Offset,
        size: u64,
        shared: Option<Shared>,
        least_batch_bytes: u64,
        max_timestamp: i64,
        has_undated: bool,
        created: ClusterTime,
        arrived: ClusterTime,
        index_points: u64,
    }
    without open, last_point_at, ends_with_hole
}

impl Segment {
    pub fn new(file: FileId, base: Offset, created: ClusterTime) -> Self {
        Self {
            file,
            base,
            end: base,
            size: 0,
            shared: None,
            least_batch_bytes: 0,
            max_timestamp: i64::MIN,
            has_undated: false,
            created,
            arrived: created,
            index_points: 0,
            open: true,
            last_point_at: 0,
            ends_with_hole: false,
        }
    }

    /// Wherever they lie.
    pub fn bytes(&self) -> u64 {
        self.size + self.shared.map_or(0, |shared| shared.bytes)
    }

    /// As if every offset took the same.
    pub fn bytes_within(&self, offsets: Range<Offset>) -> u64 {
        let within = (offsets.end.min(self.end) - offsets.start.max(self.base)).max(0);
        (u128::from(self.bytes()) * within as u128 / u128::from(self.end.abs_diff(self.base).max(1))) as u64
    }

    /// Without the batches that end after `end`.
    pub fn up_to(self, end: Offset) -> Self {
        Self { end: self.end.min(end), ..self }
    }

    pub fn closed(self) -> Self {
        Self { open: false, ..self }
    }

    /// Leaves bytes unwritten in place of the offsets until `end`, so that any scan finds them damaged. They are taken to
    /// be as late as anything in the segment that they come from.
    pub fn leave_hole(&mut self, end: Offset, source: &Self) {
        self.size = self.size.max(self.file.first_position()) + self.file.sealing().header_len() as u64;
        (self.end, self.ends_with_hole) = (end, true);
        self.max_timestamp = self.max_timestamp.max(source.max_timestamp);
        self.has_undated |= source.has_undated;
        self.arrived = source.arrived;
    }

    /// An empty write at the present end, for [`Segment::push`] to fill.
    pub fn begin_piece(&self) -> Piece {
        Piece {
            file: self.file,
            position: self.size,
            items: Vec::new(),
            len: 0,
            first_point: self.index_points,
            points: Vec::new(),
        }
    }

    pub fn push(&mut self, batch: &Batch, piece: &mut Piece, index_interval: u64) {
        self.push_packed(&Packed { pack: batch.bytes(), at: 0, spot: None }, piece, index_interval);
    }

    pub fn push_packed(&mut self, batch: &Packed<'_>, piece: &mut Piece, index_interval: u64) {
        let (header, spot) = (batch.header(), batch.spot);
        if self.size == 0 {
            (self.size, self.last_point_at) = (self.file.first_position(), self.file.first_position());
            piece.len += self.size as usize;
        }
        if std::mem::take(&mut self.ends_with_hole) || self.size - self.last_point_at >= index_interval {
            let point = Point { offset: self.end, position: self.size, max_timestamp: self.max_timestamp };
            piece.points.push(point);
            self.index_points += 1;
            self.last_point_at = self.size;
        }
        self.end = header.end_offset();
        self.least_batch_bytes += header.size() as u64;
        self.max_timestamp = self.max_timestamp.max(header.max_timestamp());
        self.has_undated |= is_undated(header);
        if let Some(Spot { file, .. }) = spot {
            let Shared { first, last, bytes } =
                self.shared.unwrap_or(Shared { first: file, last: file, bytes: 0 });
            let bytes = bytes + header.size() as u64;
            self.shared = Some(Shared { first: first.min(file), last: last.max(file), bytes });
        }
        let stored_len = self.file.sealing().entry_len(header.size(), spot.is_some());
        self.size += stored_len as u64;
        piece.len += stored_len;
        let is_its_pack = |pack: &Bytes| std::ptr::eq(&pack[..], &batch.pack[..]);
        match piece.items.last_mut().filter(|last| is_its_pack(&last.0)) {
            Some((_, part, None)) if part.end == batch.at && spot.is_none() => part.end += header.size(),
            _ => piece.items.push((batch.pack.clone(), batch.at..batch.at + header.size(), spot)),
        }
    }
}

/// Whether its client gave no timestamp to its first record, or to any.
pub(crate) fn is_undated(header: BatchHeader<'_>) -> bool {
    header.record_count() > 0 && header.base_timestamp().min(header.max_timestamp()) < 0
}

/// One write to the end of a segment.
pub(crate) struct Piece {
    pub file: FileId,
    pub position: u64,
    /// Batches that lie side by side, as a part of their pack.
    items: Vec<(Bytes, Range<usize>, Option<Spot>)>,
    pub len: usize,
    first_point: u64,
    points: Vec<Point>,
}

impl Piece {
    /// Whether it is the index's turn to be synced. Losing its unsynced end only makes a few reads scan
    /// further, which is not worth doubling the syncs of every checkpoint.
    pub fn wants_index_synced(&self) -> bool {
        const EVERY: u64 = 128;
        self.first_point / EVERY != (self.first_point + self.points.len() as u64) / EVERY
    }

    /// Lets go of its batches, which takes a moment for each.
    pub fn clear(&mut self) {
        self.items = Vec::new();
    }

    fn batches(&self) -> impl Iterator<Item = (&[u8], Option<Spot>)> {
        self.items.iter().flat_map(|(pack, part, spot)| {
            let mut rest = &pack[part.clone()];
            std::iter::from_fn(move || {
                let size = (!rest.is_empty()).then(|| BatchHeader::of_verified(rest).size())?;
                Some((rest.split_off(..size)?, *spot))
            })
        })
    }

    pub fn write(&self, disk: &dyn Disk, bytes: &mut Vec<u8>, when: WriteBack<'_>) -> Result<(), Trouble> {
        bytes.clear();
        self.put_entries(bytes);
        let file = disk.open(&self.file.log_name()).map_err(Trouble::Passing)?;
        // Its first piece lies in a bundle, and only the preamble lets the file be read by itself.
        if let Some(key) = self.file.key.filter(|_| self.position > 0)
            && file.size().map_err(Trouble::Passing)? == 0
        {
            let preamble = Preamble { key, position: self.file.first_position() };
            file.write_at(0, &preamble.to_bytes()).map_err(Trouble::of_write)?;
        }
        when.write(&*file, self.position, bytes)?;
        bytes.clear();
        let position = self.put_points(bytes);
        if bytes.is_empty() {
            return Ok(());
        }
        let index = disk.open(&self.file.index_name()).map_err(Trouble::Passing)?;
        index.write_at(position, bytes).map_err(Trouble::of_write)
    }

    /// Appends its bytes of the index, and gives their position there.
    pub fn put_points(&self, bytes: &mut Vec<u8>) -> u64 {
        index::put(self.file, self.first_point, &self.points, bytes)
    }

    /// Appends its bytes of the segment.
    pub fn put_entries(&self, bytes: &mut Vec<u8>) {
        let start = bytes.len();
        bytes.reserve(self.len);
        if let Some(key) = self.file.key.filter(|_| self.position == 0 && self.len > 0) {
            bytes.extend(Preamble { key, position: self.file.first_position() }.to_bytes());
        }
        let sealing = self.file.sealing();
        for (batch, spot) in self.batches() {
            sealing.put(self.position + (bytes.len() - start) as u64, batch, spot.is_some(), bytes);
            if let Some(Spot { file, position }) = spot {
                bytes.put_slice(&batch[..BatchHeader::SIZE]);
                bytes.put_u32_le(file.0);
                bytes.put_u32_le(position.get());
                bytes.put_u32_le(crc32c(&bytes[bytes.len() - POINTED..]));
            } else {
                bytes.put_slice(batch);
            }
        }
    }
}
