//! Files named `*.lost`: what a start found behind a loss, and could not make part of any log.
//!
//! They hold the bytes as they were found, damage and all. The store never reads or removes one, and
//! [`records_in`] finds the batches that are still sound.

use std::io;
use std::ops::Range;

use shoal_base::{Batch, PartitionId};
use shoal_disk::{Disk, File, Reserve, is_full};

use crate::segment::blames_the_file;
use crate::set_aside::PARTIAL;
use crate::wal;

pub const ENDING: &str = ".lost";
/// Stands for the blocks of the WAL that lay behind a damaged or missing frame.
pub(crate) const FRAMES: &str = "journal-frames";
pub(crate) const TORN_FRAME: &str = "journal-torn.lost";
const BYTES_A_STEP: u64 = 1 << 20;

/// A name for what was called `name`, which takes the place of nothing that was lost earlier.
pub(crate) fn free_name(disk: &dyn Disk, name: &str) -> io::Result<String> {
    let mut candidates =
        [format!("{name}{ENDING}")].into_iter().chain((2..).map(|n| format!("{name}.{n}{ENDING}")));
    loop {
        let candidate = candidates.next().expect("numbers do not run out");
        match disk.open_existing(&candidate) {
            Ok(_) => {}
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(candidate),
            Err(error) => return Err(error),
        }
    }
}

/// The new name is durable only after the next [`Disk::sync_names`].
pub(crate) fn keep_whole(disk: &dyn Disk, name: &str) -> io::Result<()> {
    let kept = free_name(disk, name)?;
    // A process that crashed may have left it in the page cache only. One that cannot be opened has nothing there.
    match disk.open_existing(name) {
        Ok(file) => file.sync()?,
        Err(error) if !blames_the_file(&error) => return Err(error),
        Err(_) => {}
    }
    tracing::error!("nothing is left to say what {name} holds: it is now {kept}");
    disk.rename(name, &kept)
}

/// One that is being put together from parts of other files.
pub(crate) struct LostFile<'a> {
    disk: &'a dyn Disk,
    /// How much of the reserve it must leave.
    keep: u64,
    size: u64,
}

impl<'a> LostFile<'a> {
    pub fn new(disk: &'a dyn Disk, may_use_reserve: bool) -> Self {
        Self { disk, keep: if may_use_reserve { 0 } else { u64::MAX }, size: 0 }
    }

    pub fn copy(&mut self, from: &dyn File, range: Range<u64>) -> io::Result<()> {
        let partial = self.disk.open(PARTIAL)?;
        for at in range.clone().step_by(BYTES_A_STEP as usize) {
            let mut bytes = vec![0; BYTES_A_STEP.min(range.end - at) as usize];
            from.read_at(at, &mut bytes).map_err(|error| {
                let advice = "if that lasts, replace it by a copy with zeros there";
                io::Error::new(
                    error.kind(),
                    format!("its source is unreadable from byte {at} on ({error}); {advice}"),
                )
            })?;
            let write = || partial.write_at(self.size, &bytes);
            Reserve::default().make_room_for(self.disk, self.keep, is_full, write)?;
            self.size += bytes.len() as u64;
        }
        Ok(())
    }

    /// Makes it durable under this name, if all was `copied`.
    pub fn finish(self, copied: io::Result<()>, name: &str) -> io::Result<()> {
        if let Err(error) = copied {
            _ = self.disk.remove(PARTIAL);
            let why = format!("cannot make {name}, which may hold the last copy of some records: {error}");
            return Err(io::Error::new(error.kind(), why));
        }
        self.disk.open_existing(PARTIAL)?.sync()?;
        self.disk.rename(PARTIAL, name)?;
        self.disk.sync_names()
    }
}

/// The sound batches in the bytes of a file with this name. A batch
/// comes with its log if it lay in a whole frame of the WAL.
pub fn records_in(name: &str, bytes: &[u8]) -> Vec<(Option<PartitionId>, Batch)> {
    let unplaced = |bytes: &[u8]| Vec::from_iter(batches_among(bytes).into_iter().map(|batch| (None, batch)));
    if name.starts_with("journal") { wal::salvage(bytes, unplaced) } else { unplaced(bytes) }
}

/// A batch has a checksum of its own, so it can be told from whatever lies around it.
fn batches_among(mut bytes: &[u8]) -> Vec<Batch> {
    let mut found = Vec::new();
    while !bytes.is_empty() {
        let batch = Batch::copy_from(bytes).ok();
        bytes = &bytes[batch.as_ref().map_or(1, |batch| batch.len())..];
        found.extend(batch);
    }
    found
}
