//! A segment's sparse index, searched where it lies so that it takes no memory.
//! A point that is missing or damaged is passed over. That costs time, and behind damage in a segment without a key, batches.

use std::sync::Arc;

use bytes::{Buf, BufMut};
use shoal_base::{Offset, crc32c};
use shoal_disk::{Disk, File};

use super::{FileId, Segment};

const POINT: usize = 28;

/// A place between two batches.
#[derive(Clone, Copy)]
pub(crate) struct Point {
    /// Where the batches before it end.
    pub offset: Offset,
    pub position: u64,
    /// Of the batches before it.
    pub max_timestamp: i64,
}

fn checksum(file: FileId, fields: &[u8]) -> u32 {
    crc32c(fields) ^ file.number as u32
}

/// Gives the position of the `first` slot.
pub(super) fn put(file: FileId, first: u64, points: &[Point], bytes: &mut Vec<u8>) -> u64 {
    for point in points {
        let at = bytes.len();
        bytes.put_i64(point.offset);
        bytes.put_u64(point.position);
        bytes.put_i64(point.max_timestamp);
        bytes.put_u32(checksum(file, &bytes[at..]));
    }
    first * POINT as u64
}

fn read(index: &dyn File, file: FileId, slot: u64) -> Option<Point> {
    let mut bytes = [0; POINT];
    index.read_at(slot * POINT as u64, &mut bytes).ok()?;
    let mut rest = &bytes[..];
    let point = Point { offset: rest.get_i64(), position: rest.get_u64(), max_timestamp: rest.get_i64() };
    (point.position > 0 && rest.get_u32() == checksum(file, &bytes[..POINT - 4])).then_some(point)
}

/// The last point that `fits`, which must hold for all points up to some place and for none after it.
pub(super) fn search(disk: &dyn Disk, segment: &Segment, fits: impl Fn(Point) -> bool) -> Point {
    let start = Point { offset: segment.base, position: 0, max_timestamp: i64::MIN };
    open(disk, segment)
        .and_then(|(index, slots)| bisect(&*index, segment.file, slots, fits).0)
        .unwrap_or(start)
}

/// The first point at this position or behind it.
pub(super) fn first_from(disk: &dyn Disk, segment: &Segment, position: u64) -> Option<Point> {
    let (index, slots) = open(disk, segment)?;
    let (_, first) = bisect(&*index, segment.file, slots, |point| point.position < position);
    (first..slots).filter_map(|slot| read(&*index, segment.file, slot)).find(|it| it.position >= position)
}

/// With the number of its slots.
fn open(disk: &dyn Disk, segment: &Segment) -> Option<(Arc<dyn File>, u64)> {
    let index = (segment.index_points > 0).then(|| disk.open_existing(&segment.file.index_name()))?.ok()?;
    let slots = segment.index_points.min(index.size().unwrap_or(0) / POINT as u64);
    Some((index, slots))
}

/// The last point that `fits`, and a slot from which on none does.
fn bisect(index: &dyn File, file: FileId, slots: u64, fits: impl Fn(Point) -> bool) -> (Option<Point>, u64) {
    let (mut best, mut low, mut high) = (None, 0, slots);
    while low < high {
        let middle = low.midpoint(high);
        match (low..=middle).rev().find_map(|slot| Some((slot, read(index, file, slot)?))) {
            Some((slot, point)) if !fits(point) => high = slot,
            Some((_, point)) => (best, low) = (Some(point), middle + 1),
            None => low = middle + 1,
        }
    }
    (best, high)
}
