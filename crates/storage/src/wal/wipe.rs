//! Writes zeros over a file of the WAL that a checkpoint has freed. Cutting it would be quicker, but writers would
//! then pay for growing it again.

use std::ops::Range;

use shoal_disk::{Blocks, Disk};

use super::frame;
use crate::trouble::Trouble;

pub(crate) struct Wipe {
    pub name: &'static str,
    pub(super) blocks: Range<u64>,
    pub(super) last_frame: u64,
}

impl Wipe {
    pub fn run(&self, disk: &dyn Disk) -> Result<(), Trouble> {
        let mut zeros = Blocks::zeroed((self.blocks.end - self.blocks.start) as usize);
        if self.blocks.start == 0 {
            // A store that then lost its checkpoint would otherwise look like a young one.
            frame::put_number(self.last_frame, &mut zeros);
        }
        let file = disk.open_existing(self.name).map_err(Trouble::Passing)?;
        file.write_through(self.blocks.start, &zeros).map_err(Trouble::of_write)
    }
}
