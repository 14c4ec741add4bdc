//! The few things that Shoal asks of a disk, so that a simulated one can stand in for the real one.
//!
//! Calls block. State machines never make them: they hand out jobs, and a driver runs those where
//! blocking does no harm.

mod blocks;
mod closings;
mod depth;
mod folder;
mod format;
mod memory;
mod reserve;
mod sync_watermark;
mod turns;

use std::io;
use std::ops::Range;
use std::sync::Arc;

pub use blocks::{BLOCK, Blocks};
pub use folder::FolderDisk;
pub use format::{format_among, raise_format};
pub use memory::MemoryDisk;
pub use reserve::{Reserve, Withdrawal};
pub use sync_watermark::remove_sync_watermarks_under;
pub use turns::Turn;

/// One flat folder of files.
pub trait Disk: Send + Sync {
    /// Creates the file if it is missing.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Fails with `NotFound` if the file is missing.
    fn open_existing(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Names in order.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Replaces `to` if it exists.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Until this returns, a power cut may undo any creation, renaming or removal.
    fn sync_names(&self) -> io::Result<()>;
    fn free_bytes(&self) -> io::Result<u64>;

    /// As [`File::sync`] for each of this disk's files. Syncs that overlap share the device's flushes, and the waits for them.
    fn sync_together(&self, files: &[Arc<dyn File>]) -> io::Result<()> {
        files.iter().try_for_each(|file| file.sync())
    }

    /// Runs a sync of so many bytes, for which writers wait. For a while old data must then [take turns](File::take_turn).
    fn for_writers(&self, _bytes: usize, sync: &mut dyn FnMut()) {
        sync();
    }

    /// Begins with what was last left in the machine's memory for this folder, unless that has been lost.
    fn sync_watermark(&self) -> Vec<u8>;
    /// Whether the sync watermark that this process has found may have been left for another folder at the same path, such as a clone's original.
    fn has_replaced_a_folder(&self) -> bool {
        false
    }
    /// It outlives the process, but not a reboot, and no copy of the folder has it. An older sync watermark never comes back.
    fn leave_sync_watermark(&self, bytes: &[u8]);
    /// For a process that is about to exit, and whose sync watermarks must not be believed.
    fn discard_sync_watermark(&self);
}

pub trait File: Send + Sync {
    fn size(&self) -> io::Result<u64>;
    /// When the file was made, if its file system says. A copy of the file has another, and a snapshot has the same.
    fn birth(&self) -> Option<u64>;
    /// Fills all of `into`, or fails.
    fn read_at(&self, position: u64, into: &mut [u8]) -> io::Result<()>;
    /// The same, onto the end of `onto`, whose new bytes are of no use after a failure.
    fn read_onto(&self, position: u64, len: usize, onto: &mut Vec<u8>) -> io::Result<()> {
        let held = onto.len();
        onto.resize(held + len, 0);
        self.read_at(position, &mut onto[held..])
    }
    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()>;
    fn resize(&self, size: u64) -> io::Result<()>;
    /// Until this returns, a power cut may drop or tear any write. After it fails, nothing is known
    /// about the file, and trying again proves nothing.
    fn sync(&self) -> io::Result<()>;

    /// Makes the file reach at least to the range's end, and takes the room for all of the range from the disk.
    /// That may take time for each page, also for those that have their room already.
    fn allocate(&self, range: Range<u64>) -> io::Result<()>;
    /// Gives the room of these whole blocks back to the disk. They read as zeros, and the size stays.
    fn punch_hole(&self, blocks: Range<u64>) -> io::Result<()>;

    /// Writes at a multiple of [`BLOCK`] and syncs what it wrote, as cheaply as the disk can.
    fn write_through(&self, position: u64, blocks: &Blocks) -> io::Result<()> {
        self.write_at(position, blocks)?;
        self.sync()
    }

    /// Sends what was written to the device and waits for it, so that writes never pile up there. It
    /// makes nothing durable, but its failure is that of a sync.
    fn write_back(&self) -> io::Result<()> {
        Ok(())
    }

    /// The same without waiting. A failure shows at the next sync.
    fn begin_writing_back(&self) {}

    /// Waits for leave to give the device old data, of which so many bytes are wanted. A thread holds one turn at a time.
    fn take_turn(&self, wanted: usize) -> Turn<'_> {
        Turn::free(wanted)
    }

    /// Whether old data must take turns just now.
    fn has_writers(&self) -> bool {
        false
    }

    /// As [`File::read_onto`], for old data.
    fn read_in_turns(&self, position: u64, len: usize, onto: &mut Vec<u8>) -> io::Result<()> {
        onto.reserve_exact(len);
        let mut done = 0;
        while done < len {
            let turn = self.take_turn(len - done);
            self.read_onto(position + done as u64, turn.bytes(), onto)?;
            done += turn.bytes();
        }
        Ok(())
    }

    /// From now on, read only what is asked for. A kernel may read megabytes ahead, and syncs wait behind them.
    fn stop_reading_ahead(&self) {}

    /// These bytes will be read soon, and the device may begin with them now.
    fn expect_read(&self, _bytes: Range<u64>) {}

    /// The next read of these bytes is to come from the device, unless they have yet to reach it.
    fn drop_cached(&self, _bytes: Range<u64>) {}
}

/// Whether the error only says that there is no room, and so may pass.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Whether the error only says that the process, or the machine, may open no more files just now.
pub fn is_out_of_files(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}
