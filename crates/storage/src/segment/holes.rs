//! Frees the room that removed segments' batches take in shared files, while other batches there live on.
//!
//! A batch may be smaller than a block, and its neighbours are of other logs. So segments that go together are taken together,
//! one shared file at a time.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::Mutex;

use shoal_base::{BatchHeader, Offset};
use shoal_disk::{BLOCK, Disk};

use super::{Scan, Segment};
use crate::wal::SharedFile;

/// Each segment is listed under the next file that it may point into, with the offset of its next pointer.
pub(crate) struct Holes(Mutex<BTreeMap<SharedFile, Vec<(Segment, Offset)>>>);

impl Holes {
    pub fn of(segments: &[Segment]) -> Self {
        let mut by_file = BTreeMap::<_, Vec<_>>::new();
        for &segment in segments {
            if let Some(shared) = segment.shared {
                by_file.entry(shared.first).or_default().push((segment, segment.base));
            }
        }
        Self(Mutex::new(by_file))
    }

    /// To be called for the files in order. Only whole blocks go, which hold nothing but these batches. It does what it can: a file
    /// that is gone or damaged, or a file system without holes, only leaves the room to be freed with the whole file.
    pub fn make_in(&self, disk: &dyn Disk, file: SharedFile) {
        let mut by_file = self.0.lock().expect("nothing panics under this lock");
        let mut extents = Vec::new();
        for (segment, from) in Vec::from_iter(by_file.extract_if(..=file, |_, _| true).flat_map(|it| it.1)) {
            let Ok(scan) = Scan::new(disk, segment, from, i64::MIN) else { continue };
            scan.visit_pointers(|offset, spot, size| {
                if spot.file > file {
                    by_file.entry(spot.file).or_default().push((segment, offset));
                    return ControlFlow::Break(());
                }
                extents.extend((spot.file == file).then(|| spot.extent(size)));
                ControlFlow::Continue(())
            });
        }
        let Ok(file) = disk.open_existing(&file.name()) else { return };
        for extent in joined(extents) {
            let blocks =
                extent.start.next_multiple_of(BLOCK as u64)..extent.end / BLOCK as u64 * BLOCK as u64;
            if !blocks.is_empty() {
                _ = file.punch_hole(blocks);
            }
        }
    }
}

/// No other batch fits in a gap that is shorter than a batch's header.
fn joined(mut extents: Vec<Range<u64>>) -> Vec<Range<u64>> {
    extents.sort_unstable_by_key(|it| it.start);
    extents.dedup_by(|next, last| {
        let adjoins = next.start < last.end + BatchHeader::SIZE as u64;
        last.end = if adjoins { last.end.max(next.end) } else { last.end };
        adjoins
    });
    extents
}
