//! Keeps the bytes that fail their checksums when their segment is about to go, since most of them are likely to be right.

use std::io::{self, ErrorKind};
use std::ops::Range;

use shoal_disk::Disk;

use super::{Flaw, Scan, ScanError, Segment};
use crate::trouble::Trouble;

const BYTES_A_STEP: u64 = 1 << 20;

/// Copies them, and those that they point to, to a file of this name, and syncs that.
pub(crate) fn keep_bytes(disk: &dyn Disk, segment: Segment, flaw: &Flaw, name: &str) -> Result<(), Trouble> {
    let (Range { start, end }, source) = (flaw.offsets.clone(), segment.file.log_name());
    let (kept, mut size) = (disk.open(name).map_err(Trouble::Passing)?, 0);
    let mut keep = |bytes: io::Result<Vec<u8>>| match bytes {
        Ok(bytes) => {
            size += bytes.len() as u64;
            kept.write_at(size - bytes.len() as u64, &bytes).map_err(Trouble::of_write)
        }
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => Ok(()),
        Err(error) => Err(Trouble::Passing(error)),
    };
    for position in flaw.positions.clone().step_by(BYTES_A_STEP as usize) {
        let mut bytes = vec![0; BYTES_A_STEP.min(flaw.positions.end - position) as usize];
        keep(disk.open_existing(&source).and_then(|it| it.read_at(position, &mut bytes)).map(|()| bytes))?;
    }
    let mut spots = Vec::new();
    match Scan::new(disk, segment.up_to(end), start, i64::MIN) {
        Ok(scan) => scan.visit_pointers(|spot, len| spots.push((spot, len))),
        Err(ScanError::Passing(error)) => return Err(Trouble::Passing(error)),
        Err(ScanError::Damaged(_)) => {}
    }
    for (spot, len) in spots {
        keep(disk.open_existing(&spot.file.name()).and_then(|file| spot.read(&*file, len)))?;
    }
    kept.sync().map_err(Trouble::Fatal)
}
