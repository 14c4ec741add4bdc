//! Room that is taken while there is some, and given back when a write finds none.
//!
//! Making room on a full disk takes writes: the cluster must agree to delete something, and each broker must
//! record that it has. Counting free bytes cannot promise those writes, since any other program may take the
//! bytes. A file can. It holds nothing, and a broker does without it if it is lost.
//!
//! A disk can also run out of inodes. So a few empty *spares* are kept too, which are renamed when a file cannot be made.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use shoal_base::mark;

use crate::{BLOCK, Disk, File, is_full};

/// The write-ahead log may need two shared files for its backlog, and one for commit records.
const SPARES: [&str; 3] = ["reserve.0", "reserve.1", "reserve.2"];
/// Whatever has filled the disk may take what a write leaves of a step.
const LARGEST_FIRST_STEP: u64 = 512 << 10;

/// Clones are the same reserve, and take turns with its file.
#[derive(Clone, Debug, Default)]
pub struct Reserve {
    /// The file's size, once this process has looked.
    held: Arc<Mutex<Option<u64>>>,
    has_all_spares: Arc<AtomicBool>,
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
        if !self.has_all_spares.load(Relaxed) {
            self.has_all_spares.store(SPARES.iter().all(|spare| disk.open(spare).is_ok()), Relaxed);
        }
        held.unwrap_or(0)
    }

    /// As [`Disk::open`], for a file without which no room can be made.
    pub fn open(&self, disk: &dyn Disk, name: &str) -> io::Result<Arc<dyn File>> {
        let no_room = match disk.open(name) {
            Err(error) if is_full(&error) => error,
            outcome => return outcome,
        };
        let _alone = self.lock();
        // A renaming would replace the file if it is there after all.
        match disk.open_existing(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            outcome => return outcome,
        }
        let Some((spare, file)) = SPARES.iter().find_map(|it| Some((it, disk.open_existing(it).ok()?)))
        else {
            return Err(no_room);
        };
        // A power cut may have undone its last renaming, and left what was written to it then.
        if file.size()? > 0 {
            file.resize(0).and_then(|()| file.sync())?;
        }
        self.has_all_spares.store(false, Relaxed);
        disk.rename(spare, name)?;
        disk.open_existing(name)
    }

    /// Runs `write` again and again, with more of the reserve given back each time, for as long as it finds
    /// no room and more than `keep` bytes are left. The steps double, so at most half of what is given back
    /// goes unused.
    pub fn make_room_for<T, E>(
        &self,
        disk: &dyn Disk,
        keep: u64,
        found_no_room: impl Fn(&E) -> bool,
        write: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        self.for_many_writes().make_room_for(disk, keep, found_no_room, write)
    }

    pub fn for_many_writes(&self) -> Withdrawal<'_> {
        Withdrawal { reserve: self, step: BLOCK as u64 }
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

/// Makes room for one write after another. Each step is a sync, so a write goes on with the step that the last had come to.
pub struct Withdrawal<'a> {
    reserve: &'a Reserve,
    step: u64,
}

impl Withdrawal<'_> {
    /// As [`Reserve::make_room_for`].
    pub fn make_room_for<T, E>(
        &mut self,
        disk: &dyn Disk,
        keep: u64,
        found_no_room: impl Fn(&E) -> bool,
        mut write: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        self.step = self.step.min(LARGEST_FIRST_STEP);
        let give_back = |bytes| self.reserve.give_back(disk, bytes, keep).unwrap_or(false);
        loop {
            match write() {
                Err(error) if found_no_room(&error) && give_back(self.step) => self.step *= 2,
                outcome => return outcome,
            }
        }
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
