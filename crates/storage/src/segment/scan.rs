//! Walks a segment's batches, and lets none through that it has not verified.

use std::io::{self, ErrorKind};
use std::num::NonZeroU32;
use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use shoal_base::{Batch, BatchHeader, Offset, Threshold, crc32c, threshold};
use shoal_disk::{Disk, File};

use super::index::{self, Point};
use super::{POINTED, POINTER, SEAL, Segment, seal};
use crate::journal::{SharedFile, Spot};

pub(crate) const READ_AHEAD: Threshold<usize> =
    threshold!("storage: bytes that a scan reads ahead", 128 << 10, 128);

pub(crate) enum ScanError {
    /// The log is good up to this offset, as far as the scan saw.
    Damaged(Offset),
    /// Not the file's fault, as when descriptors ran out.
    Passing(io::Error),
}

impl ScanError {
    fn at(offset: Offset, error: io::Error) -> Self {
        const EIO: i32 = 5;
        match (error.kind(), error.raw_os_error()) {
            (ErrorKind::NotFound | ErrorKind::UnexpectedEof, _) | (_, Some(EIO)) => Self::Damaged(offset),
            _ => Self::Passing(error),
        }
    }
}

pub(crate) struct Scan<'a> {
    disk: &'a dyn Disk,
    from: Offset,
    min_timestamp: i64,
    segment: Segment,
    file: Arc<dyn File>,
    /// Less than the segment's size if its end is lost, or still on its way.
    file_size: u64,
    /// Where the batches passed so far end.
    offset: Offset,
    /// Of the next batch, which `ahead` starts with.
    position: u64,
    ahead: Bytes,
}

impl<'a> Scan<'a> {
    /// Starts shortly before the first batch that ends after `from` and is as late as `min_timestamp`.
    pub fn new(
        disk: &'a dyn Disk,
        segment: Segment,
        from: Offset,
        min_timestamp: i64,
    ) -> Result<Self, ScanError> {
        let trouble = |error| ScanError::at(segment.base, error);
        let file = disk.open_existing(&segment.file.log_name()).map_err(trouble)?;
        file.stop_reading_ahead();
        let file_size = file.size().map_err(trouble)?.min(segment.size);
        let Point { offset, position, .. } = index::search(disk, &segment, |point| {
            let passes_nothing_wanted = point.offset <= from || point.max_timestamp < min_timestamp;
            passes_nothing_wanted && point.offset <= segment.end && point.position <= file_size
        });
        Ok(Self {
            disk,
            from,
            min_timestamp,
            segment,
            file,
            file_size,
            offset,
            position,
            ahead: Bytes::new(),
        })
    }

    pub fn offset(&self) -> Offset {
        self.offset
    }

    /// May pass over batches that were not asked for.
    pub fn next(&mut self) -> Result<Option<Batch>, ScanError> {
        self.next_with(|scan, size| scan.follow_pointer(size).map(Some))
    }

    /// Tells where each batch that is in a shared file lies, and its size, without reading it.
    pub fn visit_pointers(mut self, mut visit: impl FnMut(Spot, usize)) -> Result<(), ScanError> {
        let mut pass = |scan: &Self, size| {
            visit(scan.spot()?, size);
            Ok(None)
        };
        while self.next_with(&mut pass)?.is_some() {}
        Ok(())
    }

    fn next_with(
        &mut self,
        mut follow: impl FnMut(&Self, usize) -> Result<Option<Batch>, ScanError>,
    ) -> Result<Option<Batch>, ScanError> {
        while self.offset < self.segment.end {
            let damaged = ScanError::Damaged(self.offset);
            self.fill(SEAL + BatchHeader::SIZE)?;
            let mut rest = &self.ahead[..];
            let (stored, expected) = (rest.get_u32_le(), seal(self.segment.file, self.position, rest));
            let is_sealed = stored == expected || stored == !expected;
            let Some(header) = BatchHeader::read(rest).ok().filter(|_| is_sealed) else {
                return Err(damaged);
            };
            if header.base_offset() >= self.segment.end {
                // The segment was truncated in a gap that compaction left.
                self.offset = self.segment.end;
                break;
            }
            let (end, size) = (header.end_offset(), header.size());
            if header.base_offset() < self.offset || end > self.segment.end {
                return Err(damaged);
            }
            let is_wanted = end > self.from && header.max_timestamp() >= self.min_timestamp;
            let (batch, len) = if stored == expected {
                self.fill(SEAL + size)?;
                (Some(Batch::split_from(&mut self.ahead.slice(SEAL..)).map_err(|_| damaged)?), SEAL + size)
            } else {
                self.fill(POINTER)?;
                let (header, checksum) = self.ahead[SEAL..POINTER].split_at(POINTED);
                if checksum != crc32c(header).to_le_bytes() {
                    return Err(damaged);
                }
                (if is_wanted { follow(self, size)? } else { None }, POINTER)
            };
            self.ahead.advance(len);
            (self.offset, self.position) = (end, self.position + len as u64);
            if batch.is_some() {
                return Ok(batch);
            }
        }
        Ok(None)
    }

    /// Of the pointer that comes next.
    fn spot(&self) -> Result<Spot, ScanError> {
        let mut rest = &self.ahead[SEAL + BatchHeader::SIZE..];
        let (file, position) = (SharedFile(rest.get_u32_le()), NonZeroU32::new(rest.get_u32_le()));
        Ok(Spot { file, position: position.ok_or(ScanError::Damaged(self.offset))? })
    }

    fn follow_pointer(&self, size: usize) -> Result<Batch, ScanError> {
        let (damaged, trouble) =
            (|| ScanError::Damaged(self.offset), |error| ScanError::at(self.offset, error));
        let (header, spot) = (&self.ahead[SEAL..][..BatchHeader::SIZE], self.spot()?);
        let file = self.disk.open_existing(&spot.file.name()).map_err(trouble)?;
        let mut bytes = Bytes::from(spot.read(&*file, size).map_err(trouble)?);
        Batch::split_from(&mut bytes).ok().filter(|batch| batch.starts_with(header)).ok_or_else(damaged)
    }

    fn fill(&mut self, wanted: usize) -> Result<(), ScanError> {
        let (held, left) = (self.ahead.len(), (self.file_size - self.position) as usize);
        if held >= wanted {
            return Ok(());
        }
        if left < wanted {
            return Err(ScanError::Damaged(self.offset));
        }
        // Reading the next header too saves a small read before each large batch.
        let mut bytes = BytesMut::zeroed((wanted + SEAL + BatchHeader::SIZE).max(READ_AHEAD.get()).min(left));
        bytes[..held].copy_from_slice(&self.ahead);
        let read = self.file.read_at(self.position + held as u64, &mut bytes[held..]);
        read.map_err(|error| ScanError::at(self.offset, error))?;
        self.ahead = bytes.freeze();
        Ok(())
    }
}
