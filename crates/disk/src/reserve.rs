//! Room that is taken while there is some, and given back when a write finds none.
//!
//! Making room on a full disk takes writes: the cluster must agree to delete something, and each broker must
//! record that it has. Counting free bytes cannot promise those writes, since any other program may take the
//! bytes. A file can. It holds nothing, and a broker does without it if it is lost.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use shoal_base::mark;

use crate::{BLOCK, Disk};

/// Clones are the same reserve, and take turns with its file.
#[derive(Clone, Debug, Default)]
pub struct Reserve {
    /// The file's size, once this process has looked.
    held: Arc<Mutex<Option<u64>>>,
}

impl Reserve {
    pub const FILE: &str = "reserve";

    /// Zero if there is none, or it cannot be seen.
    pub fn size_on(disk: &dyn Disk) -> u64 {
        disk.open_existing(Self::FILE).and_then(|file| file.size()).unwrap_or(0)
    }

    /// Grows the reserve towards `wanted` as far as the disk allows, and returns its size. It never shrinks
    /// it. Failing to grow is no error: whatever is wrong with the disk, a write that matters will find it.
    ///
    /// The file's name is durable only after the folder's next [`Disk::sync_names`].
    pub fn top_up(&self, disk: &dyn Disk, wanted: u64) -> u64 {
        let mut held = self.lock();
        if held.is_none_or(|held| held < wanted) {
            *held = grow(disk, wanted).ok();
        }
        held.unwrap_or(0)
    }

    /// Runs `write` again and again, with more of the reserve given back each time, for as long as it finds
    /// no room and more than `keep` bytes are left. The steps double, so at most half of what is given back
    /// goes unused.
    pub fn make_room_for<T, E>(
        &self,
        disk: &dyn Disk,
        keep: u64,
        found_no_room: impl Fn(&E) -> bool,
        mut write: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        let mut step = BLOCK as u64;
        loop {
            match write() {
                Err(error) if found_no_room(&error) && self.give_back(disk, step, keep).unwrap_or(false) => {
                    step *= 2
                }
                outcome => return outcome,
            }
        }
    }

    fn give_back(&self, disk: &dyn Disk, bytes: u64, keep: u64) -> io::Result<bool> {
        let mut held = self.lock();
        *held = None;
        let file = disk.open_existing(Self::FILE)?;
        let size = file.size()?;
        if size <= keep {
            return Ok(false);
        }
        file.resize(size.saturating_sub(bytes).max(keep))?;
        // A journalling file system reuses the blocks only once their release is durable.
        file.sync()?;
        mark!("disk: the reserve makes room for a write");
        Ok(true)
    }

    fn lock(&self) -> MutexGuard<'_, Option<u64>> {
        self.held.lock().expect("nothing panics under this lock")
    }
}

/// Allocates even what the file seems to have already, since a copy of a data folder makes it sparse.
fn grow(disk: &dyn Disk, wanted: u64) -> io::Result<u64> {
    let file = disk.open(Reserve::FILE)?;
    let size = file.size()?;
    _ = file.allocate(wanted.clamp(size, size.saturating_add(disk.free_bytes()?)));
    let grown = file.size()?;
    if grown > size {
        file.sync()?;
    }
    Ok(grown)
}
