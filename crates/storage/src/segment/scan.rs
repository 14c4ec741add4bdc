//! Walks a segment's batches, and lets none through that it has not verified.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use shoal_base::{Batch, BatchHeader, Offset};
use shoal_disk::{Disk, File};

use super::index::{self, Point};
use super::{SEAL, Segment, seal};

pub(crate) const READ_AHEAD: usize = 128 << 10;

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

pub(crate) struct Scan {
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

impl Scan {
    /// Starts shortly before the first batch that ends after `from` and is as late as `min_timestamp`.
    pub fn new(
        disk: &dyn Disk,
        segment: Segment,
        from: Offset,
        min_timestamp: i64,
    ) -> Result<Self, ScanError> {
        let trouble = |error| ScanError::at(segment.base, error);
        let file = disk.open_existing(&segment.file.log_name()).map_err(trouble)?;
        let file_size = file.size().map_err(trouble)?.min(segment.size);
        let Point { offset, position, .. } = index::search(disk, &segment, |point| {
            let passes_nothing_wanted = point.offset <= from || point.max_timestamp < min_timestamp;
            passes_nothing_wanted && point.offset <= segment.end && point.position <= file_size
        });
        Ok(Self { segment, file, file_size, offset, position, ahead: Bytes::new() })
    }

    pub fn offset(&self) -> Offset {
        self.offset
    }

    pub fn next(&mut self) -> Result<Option<Batch>, ScanError> {
        if self.offset >= self.segment.end {
            return Ok(None);
        }
        let damaged = ScanError::Damaged(self.offset);
        self.fill(SEAL + BatchHeader::SIZE)?;
        let (stored, batch) = self.ahead.split_at(SEAL);
        let is_sealed = stored == seal(self.segment.file, self.position, batch);
        let Some(header) = BatchHeader::read(batch).ok().filter(|_| is_sealed) else { return Err(damaged) };
        if header.base_offset() >= self.segment.end {
            // The segment was truncated in a gap that compaction left.
            self.offset = self.segment.end;
            return Ok(None);
        }
        if header.base_offset() < self.offset || header.end_offset() > self.segment.end {
            return Err(damaged);
        }
        self.fill(SEAL + header.size())?;
        self.ahead.advance(SEAL);
        let batch = Batch::split_from(&mut self.ahead).map_err(|_| damaged)?;
        self.offset = batch.header().end_offset();
        self.position += (SEAL + batch.len()) as u64;
        Ok(Some(batch))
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
        let mut bytes = BytesMut::zeroed((wanted + SEAL + BatchHeader::SIZE).max(READ_AHEAD).min(left));
        bytes[..held].copy_from_slice(&self.ahead);
        let read = self.file.read_at(self.position + held as u64, &mut bytes[held..]);
        read.map_err(|error| ScanError::at(self.offset, error))?;
        self.ahead = bytes.freeze();
        Ok(())
    }
}
