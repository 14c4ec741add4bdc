//! The job that reads for one want. All work for each batch is done here, off the deciding thread.

use std::ops::Range;

use shoal_base::{Batches, Offset, Packer, PartitionId};
use shoal_disk::Disk;

use super::Want;
use crate::segment::{Point, Scan, ScanError, Source};

/// A smaller batch would be copied on its way to a socket anyway.
const SHARED_FROM: usize = 4 << 10;
/// Less than this in all is copied too, so that it does not pin the scan's buffer.
const FEW_BYTES: usize = 16 << 10;

/// All that was wanted, up to `until`.
#[derive(Default)]
pub(crate) struct Chunk {
    pub pieces: Vec<Batches>,
    pub until: Offset,
    /// The size of the batch that follows, if that was left for lack of room.
    pub next_bytes: Option<usize>,
    pub(super) bytes: usize,
    pub(super) end_point: Option<Point>,
}

pub(crate) struct Load {
    pub(super) number: u64,
    want: Want,
    start: Option<Point>,
    pub source: Source,
    pub(super) chunk: Chunk,
    pub(super) error: Option<ScanError>,
    /// The sound batch at which the damage ends.
    pub(super) behind_damage: Option<Range<Offset>>,
}

impl Load {
    pub(super) fn new(number: u64, want: Want, start: Option<Point>) -> Self {
        let chunk = Chunk { until: want.from, ..Chunk::default() };
        Self { number, want, start, source: Source::Cache, chunk, error: None, behind_damage: None }
    }

    pub fn partition(&self) -> PartitionId {
        self.want.partition()
    }

    pub fn run(&mut self, disk: &dyn Disk) {
        let mut packer = Packer::default();
        self.error = self.fill(disk, &mut packer).err();
        self.chunk.pieces = packer.finish();
    }

    fn fill(&mut self, disk: &dyn Disk, packer: &mut Packer) -> Result<(), ScanError> {
        let (chunk, Want { segment, from, before, time, max_bytes }) = (&mut self.chunk, self.want);
        let min_timestamp = time.unwrap_or(i64::MIN);
        let mut scan = Scan::at(self.start, disk, segment, from, min_timestamp)?.reading_from(self.source);
        scan.limit(max_bytes);
        while chunk.until < before {
            let batch = match scan.next() {
                Ok(Some(batch)) => batch,
                Ok(None) => {
                    (chunk.until, chunk.next_bytes) = (scan.offset().max(from), scan.unfit_bytes());
                    break;
                }
                Err(ScanError::Damaged(flaw)) => {
                    chunk.until = flaw.offsets.start.max(from);
                    scan.limit(0);
                    if time.is_none() && matches!(scan.next(), Ok(Some(_))) {
                        self.behind_damage = Some(flaw.offsets.end..scan.offset());
                    }
                    return Err(ScanError::Damaged(flaw));
                }
                Err(passing) => return Err(passing),
            };
            chunk.until = scan.offset().max(from);
            if scan.offset() > from && batch.header().max_timestamp() >= min_timestamp {
                (chunk.bytes, chunk.end_point) = (chunk.bytes + batch.len(), Some(scan.point()));
                match batch.len() < SHARED_FROM || chunk.bytes < FEW_BYTES {
                    true => packer.copy(&batch),
                    false => packer.share(batch),
                }
                if time.is_some() {
                    break;
                }
            }
        }
        Ok(())
    }
}
