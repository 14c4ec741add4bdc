//! Files named `*.lost`: what a start found behind a loss, and could not make part of any log.
//!
//! They hold the bytes as they were found, damage and all. The store never reads or removes one, and
//! [`records_in`] finds the batches that are still sound.

use std::io;
use std::ops::Range;

use shoal_base::{Batch, PartitionId};
use shoal_disk::{Disk, File, Reserve, is_full};

use crate::bundle::{self, Bundle};
use crate::segment::{self, blames_the_file};
use crate::set_aside::PARTIAL;
use crate::wal;

pub const ENDING: &str = ".lost";
/// Of a file that keeps the bytes of a damaged stretch of a segment.
pub const ENDING_OF_DAMAGED: &str = ".damaged";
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
        for at in range.clone().step_by(BYTES_A_STEP as usize) {
            let mut bytes = vec![0; BYTES_A_STEP.min(range.end - at) as usize];
            from.read_at(at, &mut bytes).map_err(|error| {
                let advice = "if that lasts, replace it by a copy with zeros there";
                io::Error::new(
                    error.kind(),
                    format!("its source is unreadable from byte {at} on ({error}); {advice}"),
                )
            })?;
            self.append(&bytes)?;
        }
        Ok(())
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let partial = self.disk.open(PARTIAL)?;
        Reserve::default()
            .make_room_for(self.disk, self.keep, is_full, || partial.write_at(self.size, bytes))?;
        self.size += bytes.len() as u64;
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

/// A batch whose own checksum fits.
pub struct Found {
    /// Known if it lay in a whole frame of the WAL, or behind a bundle's label.
    pub log: Option<PartitionId>,
    pub batch: Batch,
    /// It was stored as a batch. Any other was found by a search, and may be only the value of a record.
    pub is_verified: bool,
}

#[derive(Default)]
pub struct Salvage {
    pub batches: Vec<Found>,
    /// Some bytes are of no verified batch.
    pub has_damage: bool,
}

impl Salvage {
    /// Tries every one of these bytes, of which nothing says where a batch begins.
    pub(crate) fn search(&mut self, mut bytes: &[u8]) {
        self.has_damage |= bytes.iter().any(|&byte| byte != 0);
        while !bytes.is_empty() {
            let batch = Batch::copy_from(bytes).ok();
            bytes = &bytes[batch.as_ref().map_or(1, |batch| batch.len())..];
            self.batches.extend(batch.map(|batch| Found { log: None, batch, is_verified: false }));
        }
    }
}

/// The sound batches in the bytes of a file with this name, which ends in [`ENDING`] or [`ENDING_OF_DAMAGED`].
pub fn records_in(name: &str, bytes: &[u8]) -> Salvage {
    if name.starts_with("journal") {
        wal::salvage(bytes)
    } else if Bundle::is_meant_by(name) {
        bundle::salvage(bytes)
    } else if name.starts_with("checkpoint") || name.ends_with(ENDING_OF_DAMAGED) {
        let mut salvage = Salvage::default();
        salvage.search(bytes);
        salvage
    } else {
        segment::salvage(bytes)
    }
}
