//! The disk's side of the WAL: it knows the files, and stores frames in their order.
//!
//! Each write goes on from where the last one left this state, so it need not wait for the store to hear of that one.

use shoal_base::{Version, mark};
use shoal_disk::{BLOCK, Blocks, Disk, Reserve};

use super::commit_record::CommitRecords;
use super::reach::Reach;
use super::write::{Outcome, Write};
use super::{FILES, Mark, SharedFile};
use crate::identity::Identity;
use crate::limits::Limits;
use crate::trouble::Trouble;

/// How often a checkpoint has cut one of the two files that take turns, and to what size the last time.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Cut {
    pub count: u64,
    pub size: u64,
}

pub(super) struct Writer {
    limits: Limits,
    /// The number of the last frame that it was given, if it has stored that.
    stored: Option<u64>,
    /// How much of each of the two files has been written before.
    prepared: [u64; 2],
    cuts: [Cut; 2],
    /// The last shared file whose name is known to be durable.
    named: Option<SharedFile>,
    commit_records: CommitRecords,
    /// The least cluster version that the folder is marked with.
    marked: Version,
}

impl Writer {
    pub fn new(limits: Limits, prepared: [u64; 2], marked: Version) -> Self {
        Self {
            limits,
            stored: None,
            prepared,
            cuts: Default::default(),
            named: None,
            commit_records: CommitRecords::default(),
            marked,
        }
    }

    /// A frame reaches the disk only once the one before it is synced. A start relies on that: to it, any later
    /// frame proves that a frame which is not whole was damaged, and not torn.
    pub fn store(&mut self, disk: &dyn Disk, write: &mut Write) {
        for (file, cut) in write.cuts.into_iter().enumerate() {
            if std::mem::replace(&mut self.cuts[file], cut) != cut {
                self.prepared[file] = cut.size;
            }
        }
        let (number, before) = (write.frame.mark.number, self.stored.take());
        if write.is_queued && before != Some(number - 1) {
            mark!("storage: a queued frame is not written after a failure");
        } else if let Err(trouble) = self.mark_folder(disk, write).and_then(|()| self.sync(disk, write)) {
            write.report.outcome = Outcome::Failed(trouble);
        } else {
            (self.stored, write.report.outcome) = (Some(number), Outcome::Synced);
        }
        (write.report.prepared, write.report.marked) = (self.prepared, Some(self.marked));
    }

    /// What the folder must say before it gets another frame.
    fn mark_folder(&mut self, disk: &dyn Disk, write: &mut Write) -> Result<(), Trouble> {
        if self.marked < write.version {
            shoal_disk::raise_format(disk, write.version).map_err(|error| {
                let may_pass = shoal_disk::is_out_of_files(&error);
                if may_pass { Trouble::Passing(error) } else { Trouble::of_write(error) }
            })?;
            self.marked = write.version;
        }
        if let Some(frames) = write.short_of {
            Identity::note_short_of(disk, frames)?;
            write.report.has_noted_shortness = true;
        }
        Ok(())
    }

    fn sync(&mut self, disk: &dyn Disk, write: &mut Write) -> Result<(), Trouble> {
        let (reserve, is_shared) = (write.reserve.clone(), write.frame.is_shared);
        // A shared frame must leave the WAL the room to go on.
        let keep = if is_shared { self.limits.last_resort() } else { 0 };
        let mut attempts = 0;
        let attempt = || {
            attempts += 1;
            if is_shared { self.append(disk, write) } else { self.overwrite(disk, write) }
        };
        let mut outcome = reserve.make_room_for(disk, keep, Trouble::is_lack_of_room, attempt);
        let (synced, mut has_taken_room) = (Reach(write.frame.mark.number), attempts > 1);
        if write.frame.payload.summary.needs_commit_record && outcome.is_ok() {
            mark!("storage: a frame gets a commit record");
            let attempt =
                || self.commit_records.write(disk, &reserve, synced).inspect_err(|_| has_taken_room = true);
            outcome = reserve.make_room_for(disk, keep, Trouble::is_lack_of_room, attempt);
        }
        write.report.reserve_bytes = has_taken_room.then(|| Reserve::size_on(disk));
        if outcome.is_ok() {
            write.sync_watermark.note(disk, synced.0);
        }
        if write.must_hint && outcome.is_ok() {
            synced.hint(disk);
        }
        if write.must_measure || has_taken_room {
            write.report.free_bytes = disk.free_bytes().ok();
        }
        outcome
    }

    fn overwrite(&mut self, disk: &dyn Disk, write: &mut Write) -> Result<(), Trouble> {
        let Mark { file, position, .. } = write.frame.mark;
        let (prepared, growth) = (&mut self.prepared[file], self.limits.wal_growth);
        let file = disk.open_existing(FILES[file]).map_err(Trouble::Passing)?;
        let end = position + write.frame.size;
        // A file that ends with a frame has been cut short, as a start can then tell.
        if end >= *prepared {
            // Finding room is a step of its own, so that a full disk seldom leaves half a frame.
            let ahead = (*prepared).clamp(growth / 4, growth).max(BLOCK as u64);
            // Each step is a dear sync, which a busy broker would otherwise pay for every other frame.
            let ahead = ahead.max((*prepared / 32).min(8 * growth));
            // Zeros under a large frame would cost more than they save it.
            let from = if end - *prepared >= growth { end } else { *prepared };
            if from > *prepared {
                file.allocate(end).map_err(Trouble::of_write)?;
            }
            let zeros = Blocks::zeroed((end + ahead - from) as usize);
            file.write_through(from, &zeros).map_err(Trouble::of_write)?;
            *prepared = from + zeros.len() as u64;
            write.must_measure = true;
        }
        // Even an overwrite may find no room, if the file system copies on write. A retry writes all again.
        file.write_through(position, &write.blocks).map_err(Trouble::of_write)
    }

    fn append(&mut self, disk: &dyn Disk, write: &mut Write) -> Result<(), Trouble> {
        let at = write.frame.mark.shared;
        let file = write.reserve.open(disk, &at.file.name()).map_err(Trouble::Passing)?;
        file.write_through(at.position, &write.blocks).map_err(Trouble::of_write)?;
        if self.named != Some(at.file) {
            disk.sync_names().map_err(Trouble::Fatal)?;
            self.named = Some(at.file);
        }
        write.must_measure = true;
        Ok(())
    }
}
