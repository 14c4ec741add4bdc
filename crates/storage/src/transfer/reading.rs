//! Reads one range.

use std::ops::Range;

use bytes::Bytes;
use shoal_base::Offset;
use shoal_disk::Disk;

use crate::segment::{Scan, ScanError, Segment, Source};

pub struct LoadedRange {
    /// What [`Store::load_range`](crate::Store::load_range) returned.
    pub number: u64,
    /// It has every batch that was asked for and ends by this offset.
    pub until: Offset,
    pub batches: Bytes,
}

pub(crate) struct RangeLoad {
    pub segment: Segment,
    pub offsets: Range<Offset>,
    pub expected_bytes: usize,
    pub source: Source,
    pub loaded: LoadedRange,
    pub error: Option<ScanError>,
}

impl RangeLoad {
    pub fn run(&mut self, disk: &dyn Disk) {
        let mut batches = Vec::with_capacity(self.expected_bytes + self.expected_bytes / 8);
        self.error = self.fill(disk, &mut batches).err();
        self.loaded.batches = batches.into();
    }

    fn fill(&mut self, disk: &dyn Disk, batches: &mut Vec<u8>) -> Result<(), ScanError> {
        let Range { start, end } = self.offsets;
        let mut scan =
            Scan::new(disk, self.segment, start, i64::MIN)?.ending_by(end).reading_from(self.source);
        while let Some(batch) = scan.next()? {
            if scan.offset() > start {
                batches.extend_from_slice(&batch);
                self.loaded.until = scan.offset();
                if batches.len() >= 2 * self.expected_bytes {
                    return Ok(());
                }
            }
        }
        self.loaded.until = end;
        Ok(())
    }
}
