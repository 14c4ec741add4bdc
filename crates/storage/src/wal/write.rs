//! The job that stores one frame.

use shoal_base::Version;
use shoal_base::mark;
use shoal_disk::{BLOCK, Blocks, Disk, Reserve};

use super::commit_record::CommitRecords;
use super::reach::Reach;
use super::{FILES, Frame, Mark, SharedFile, frame};
use crate::identity::Identity;
use crate::memo::Memo;
use crate::trouble::Trouble;

pub(crate) struct Write {
    pub(super) frame: Frame,
    pub(super) prepared: u64,
    pub(super) named: Option<SharedFile>,
    pub(super) growth: u64,
    pub(super) blocks: Blocks,
    pub(super) reserve: Reserve,
    pub(super) memo: Memo,
    /// The part of the reserve that a shared frame must leave.
    pub(super) last_resort: u64,
    pub(super) must_measure: bool,
    pub(super) must_hint: bool,
    pub(super) commit_records: CommitRecords,
    pub(super) short_of: Option<u64>,
    pub(super) has_noted_shortness: bool,
    pub(super) version: Version,
    pub(super) marked: Version,
    /// Measured when asked, and whenever a file grows.
    pub free_bytes: Option<u64>,
    /// What is left of the reserve, if the write took some of it.
    pub reserve_bytes: Option<u64>,
    pub(super) trouble: Option<Trouble>,
}

impl Write {
    pub fn bytes(&self) -> u64 {
        self.frame.size
    }

    pub fn run(&mut self, disk: &dyn Disk) {
        match self.frame.payload.is_awaited {
            true => disk.for_writers(self.frame.size as usize, &mut || self.store(disk)),
            false => self.store(disk),
        }
    }

    fn store(&mut self, disk: &dyn Disk) {
        if self.marked < self.version {
            if let Err(error) = shoal_disk::raise_format(disk, self.version) {
                let may_pass = shoal_disk::is_out_of_files(&error);
                self.trouble =
                    Some(if may_pass { Trouble::Passing(error) } else { Trouble::of_write(error) });
                return;
            }
            self.marked = self.version;
        }
        if let Some(frames) = self.short_of {
            self.trouble = Identity::note_short_of(disk, frames).err();
            self.has_noted_shortness = self.trouble.is_none();
            if self.trouble.is_some() {
                return;
            }
        }
        frame::encode(self.frame.mark.number, &self.frame.payload.pieces(), &mut self.blocks);
        let (reserve, is_shared) = (self.reserve.clone(), self.frame.is_shared);
        let keep = if is_shared { self.last_resort } else { 0 };
        let mut attempts = 0;
        let write = || {
            attempts += 1;
            if is_shared { self.append(disk) } else { self.overwrite(disk) }
        };
        self.trouble = reserve.make_room_for(disk, keep, Trouble::is_lack_of_room, write).err();
        let (synced, mut has_taken_room) = (Reach(self.frame.mark.number), attempts > 1);
        if self.frame.needs_commit_record && self.trouble.is_none() {
            mark!("storage: a frame gets a commit record");
            let write =
                || self.commit_records.write(disk, &reserve, synced).inspect_err(|_| has_taken_room = true);
            self.trouble = reserve.make_room_for(disk, keep, Trouble::is_lack_of_room, write).err();
        }
        self.reserve_bytes = has_taken_room.then(|| Reserve::size_on(disk));
        if self.trouble.is_none() {
            self.memo.note(disk, synced.0);
        }
        if self.must_hint && self.trouble.is_none() {
            synced.hint(disk);
        }
        if self.must_measure || has_taken_room {
            self.free_bytes = disk.free_bytes().ok();
        }
    }

    fn overwrite(&mut self, disk: &dyn Disk) -> Result<(), Trouble> {
        let Mark { file, position, .. } = self.frame.mark;
        let file = disk.open_existing(FILES[file]).map_err(Trouble::Passing)?;
        let end = position + self.frame.size;
        // A file that ends with a frame has been cut short, as a start can then tell.
        if end >= self.prepared {
            // Finding room is a step of its own, so that a full disk seldom leaves half a frame.
            let ahead = self.prepared.clamp(self.growth / 4, self.growth).max(BLOCK as u64);
            // Each step is a dear sync, which a busy broker would otherwise pay for every other frame.
            let ahead = ahead.max((self.prepared / 32).min(8 * self.growth));
            let zeros = Blocks::zeroed((end + ahead - self.prepared) as usize);
            file.write_through(self.prepared, &zeros).map_err(Trouble::of_write)?;
            self.prepared += zeros.len() as u64;
            self.must_measure = true;
        }
        // Even an overwrite may find no room, if the file system copies on write. A retry writes all again.
        file.write_through(position, &self.blocks).map_err(Trouble::of_write)
    }

    fn append(&mut self, disk: &dyn Disk) -> Result<(), Trouble> {
        let at = self.frame.mark.shared;
        let file = self.reserve.open(disk, &at.file.name()).map_err(Trouble::Passing)?;
        file.write_through(at.position, &self.blocks).map_err(Trouble::of_write)?;
        if self.named != Some(at.file) {
            disk.sync_names().map_err(Trouble::Fatal)?;
            self.named = Some(at.file);
        }
        self.must_measure = true;
        Ok(())
    }
}
