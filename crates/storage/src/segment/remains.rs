//! Keeps the bytes that fail their checksums when their segment is about to go, since most of them are likely to be right.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::ops::Range;

use shoal_base::Batch;
use shoal_disk::Disk;

use super::entry::is_sound_pointer;
use super::scan::spot_of;
use super::{Flaw, Scan, ScanError, Segment};
use crate::trouble::Trouble;
use crate::wal::Spot;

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
        Ok(scan) => scan.visit_pointers(|_, spot, len| {
            spots.push((spot, len));
            ControlFlow::Continue(())
        }),
        Err(ScanError::Passing(error)) => return Err(Trouble::Passing(error)),
        Err(ScanError::Damaged(_)) => {}
    }
    let read =
        |spot: Spot, len| disk.open_existing(&spot.file.name()).and_then(|file| spot.read(&*file, len));
    let mut passed = pointers_within(disk, segment, flaw.positions.clone());
    for (spot, len) in spots {
        passed.remove(&spot);
        keep(read(spot, len))?;
    }
    for (spot, len) in passed {
        // A forged pointer must not fill the disk with what is no batch.
        let is_batch = |bytes: &Vec<u8>| Batch::copy_from(bytes).is_ok();
        keep(read(spot, len).map(|bytes| Some(bytes).filter(is_batch).unwrap_or_default()))?;
    }
    kept.sync().map_err(Trouble::Fatal)
}

/// The sound pointers that a scan has passed on its way to a point of the index, with the sizes of their batches.
fn pointers_within(disk: &dyn Disk, segment: Segment, positions: Range<u64>) -> BTreeMap<Spot, usize> {
    let (sealing, mut found) = (segment.file.sealing(), BTreeMap::new());
    let Ok(file) = disk.open_existing(&segment.file.log_name()) else { return found };
    for start in positions.clone().step_by(BYTES_A_STEP as usize) {
        let overlap = sealing.entry_len(0, true) as u64;
        let mut bytes = vec![0; (BYTES_A_STEP + overlap).min(positions.end - start) as usize];
        let len = file.read_at(start, &mut bytes).map_or(0, |()| bytes.len());
        found.extend((0..len).filter_map(|at| {
            let entry = sealing.read(&bytes[at..], start + at as u64).filter(|it| it.is_pointer)?;
            let pointer = Some(&bytes[at + sealing.seal_len()..]).filter(|it| is_sound_pointer(it))?;
            Some((spot_of(pointer)?, entry.size))
        }));
    }
    found
}
