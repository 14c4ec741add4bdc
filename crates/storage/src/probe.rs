//! A job that only shows whether the disk takes a write promptly.

use shoal_disk::{BLOCK, Blocks, Disk};

use crate::trouble::Trouble;

/// A crash may leave it behind, and nothing ever reads it.
const FILE: &str = "probe";

#[derive(Default)]
pub(crate) struct Probe {
    trouble: Option<Trouble>,
}

impl Probe {
    pub fn run(&mut self, disk: &dyn Disk) {
        self.trouble = write_and_remove(disk).err();
    }

    pub fn outcome(self) -> Result<(), Trouble> {
        self.trouble.map_or(Ok(()), Err)
    }
}

fn write_and_remove(disk: &dyn Disk) -> Result<(), Trouble> {
    let file = disk.open(FILE).map_err(Trouble::Passing)?;
    file.write_through(0, &Blocks::zeroed(BLOCK)).map_err(Trouble::of_write)?;
    disk.remove(FILE).map_err(Trouble::Passing)
}
