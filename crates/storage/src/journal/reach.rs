//! How far the journal must reach, by the word of its folder.
//!
//! A journal cannot show that its own end is missing. So each start and each clean stop notes the last frame
//! that is synced, in the name of an empty file. That file also says that the two files which take turns have been
//! *prepared*: from then on, each has at least one block behind its last frame.

use std::io;

use shoal_disk::Disk;

use crate::trouble::Trouble;

const PREFIX: &str = "id.frames.";

/// The number of a frame that has been synced, or zero.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Reach(pub u64);

impl Reach {
    pub fn among(names: &[String]) -> Option<Self> {
        names.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok()).min().map(Self)
    }

    /// Durably replaces one note with another. `None` stands for no note. A full disk may be left with the old one.
    pub fn replace(disk: &dyn Disk, old: Option<Self>, new: Option<Self>) -> io::Result<()> {
        let changed = match (old, new) {
            (Some(old), Some(new)) if old.0 < new.0 => disk.rename(&old.name(), &new.name()),
            (None, Some(new)) => disk.open(&new.name()).map(drop),
            (Some(old), None) => return disk.remove(&old.name()).and_then(|()| disk.sync_names()),
            _ => return Ok(()),
        };
        changed.map_err(Trouble::Passing).or_else(Trouble::unless_full)?;
        disk.sync_names()
    }

    fn name(self) -> String {
        format!("{PREFIX}{}", self.0)
    }
}
