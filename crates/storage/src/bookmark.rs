//! Where the scrub had got to, so that the next run goes on from there.
//!
//! It is only a hint, since a pass reads everything wherever it begins. So it is never synced, and no failure to write
//! or read it is an error.

use serde::{Deserialize, Serialize};
use shoal_base::{Offset, PartitionId, decode, encode};
use shoal_disk::Disk;

const FILE: &str = "scrub";
/// More than the longest encoding, so that each write covers the last.
const SIZE: usize = 32;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Bookmark {
    pub log: PartitionId,
    pub offset: Offset,
}

impl Bookmark {
    pub fn read(disk: &dyn Disk) -> Option<Self> {
        let mut bytes = [0; SIZE];
        disk.open_existing(FILE).ok()?.read_at(0, &mut bytes).ok()?;
        decode(&bytes).ok()
    }

    pub fn write(self, disk: &dyn Disk) {
        let mut bytes = encode(&self);
        bytes.resize(SIZE, 0);
        _ = disk.open(FILE).and_then(|file| file.write_at(0, &bytes));
    }
}
