//! A *commit record* says that a frame has been synced, and is itself synced before the frame is reported.
//!
//! Without one, a last frame that is damaged or zeroed after a crash looks like one that was never finished. Where
//! other replicas hold the records, that is one old disk, which elections allow for. Where none does, it would be a
//! silent loss, so those frames pay for a second sync.
//!
//! Two blocks take turns, so that a torn commit record leaves the one before it.

use std::io;

use shoal_disk::{BLOCK, Blocks, Disk, Reserve};

use super::reach::Reach;
use crate::trouble::Trouble;

const FILE: &str = "frames-acknowledged";

/// How many this run has written. Its first may overwrite either block, since each start notes its own reach.
#[derive(Clone, Copy, Default)]
pub(super) struct CommitRecords(u64);

impl CommitRecords {
    pub fn write(&mut self, disk: &dyn Disk, reserve: &Reserve, synced: Reach) -> Result<(), Trouble> {
        let (file, mut block) = (reserve.open(disk, FILE).map_err(Trouble::Passing)?, Blocks::zeroed(BLOCK));
        block[..Reach::BYTES].copy_from_slice(&synced.to_bytes());
        file.write_through(self.0 % 2 * BLOCK as u64, &block).map_err(Trouble::of_write)?;
        if self.0 == 0 {
            disk.sync_names().map_err(Trouble::Fatal)?;
        }
        self.0 += 1;
        Ok(())
    }

    pub fn read(disk: &dyn Disk) -> [io::Result<Option<Reach>>; 2] {
        [0, BLOCK as u64].map(|position| Reach::read(disk, FILE, position))
    }

    /// For when frames are lost, whose numbers will be used again.
    pub fn remove(disk: &dyn Disk) -> io::Result<()> {
        Reach::remove_file(disk, FILE)
    }
}
