//! Frees the room that a removed segment's batches take in shared files, while other batches there live on.

use std::ops::Range;

use shoal_base::{BatchHeader, Offset};
use shoal_disk::{BLOCK, Disk};

use super::{Scan, Segment};
use crate::wal::SharedFile;

/// Only whole blocks go, which hold nothing but these batches. It does what it can: a file that is gone or
/// damaged, or a file system without holes, only leaves the room to be freed with the whole file.
pub(crate) fn make_holes(disk: &dyn Disk, segment: Segment, offsets: Range<Offset>) {
    let part = Segment { end: segment.end.min(offsets.end), ..segment };
    let mut extents: Vec<(SharedFile, Range<u64>)> = Vec::new();
    if let Ok(scan) = Scan::new(disk, part, offsets.start, i64::MIN) {
        scan.visit_pointers(|spot, size| {
            let extent = spot.extent(size);
            // No other batch fits in a gap that is shorter than a batch's header.
            let adjoins =
                |last: &Range<u64>| (last.end..last.end + BatchHeader::SIZE as u64).contains(&extent.start);
            match extents.last_mut() {
                Some((file, last)) if *file == spot.file && adjoins(last) => last.end = extent.end,
                _ => extents.push((spot.file, extent)),
            }
        });
    }
    for (file, extent) in extents {
        let blocks = extent.start.next_multiple_of(BLOCK as u64)..extent.end / BLOCK as u64 * BLOCK as u64;
        if !blocks.is_empty() {
            _ = disk.open_existing(&file.name()).and_then(|file| file.punch_hole(blocks));
        }
    }
}
