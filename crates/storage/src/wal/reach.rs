//! How far the WAL must reach, by the word of its folder.
//!
//! A WAL cannot show that its own end is missing. So each start and each clean stop notes the last frame
//! that is synced, in the name of an empty file. That file also says that the two files which take turns have been
//! *prepared*: from then on, each has at least one block behind its last frame.
//!
//! While records are written, a *hint* says the same about once a second. It lies inside a file, since a name that kept
//! changing would trip up whoever copies the folder. It is never synced: an old or a torn one only says less.

use std::io::{self, ErrorKind};

use shoal_base::crc32c;
use shoal_disk::Disk;

use crate::trouble::Trouble;

const PREFIX: &str = "id.frames.";
const HINT: &str = "frames-synced";

/// The number of a frame that has been synced, or zero.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Reach(pub u64);

impl Reach {
    pub const BYTES: usize = 12;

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

    pub fn hint(self, disk: &dyn Disk) {
        _ = disk.open(HINT).and_then(|file| file.write_at(0, &self.to_bytes()));
    }

    pub fn hinted(disk: &dyn Disk) -> io::Result<Option<Self>> {
        Self::read(disk, HINT, 0)
    }

    /// For when frames are lost, whose numbers will be used again.
    pub fn remove_hint(disk: &dyn Disk) -> io::Result<()> {
        Self::remove_file(disk, HINT)
    }

    pub fn to_bytes(self) -> Vec<u8> {
        let number = self.0.to_le_bytes();
        [&number[..], &crc32c(&number).to_le_bytes()].concat()
    }

    /// `None` unless it is there and whole.
    pub fn read(disk: &dyn Disk, name: &str, position: u64) -> io::Result<Option<Self>> {
        let mut bytes = [0; Self::BYTES];
        match disk.open_existing(name).and_then(|file| file.read_at(position, &mut bytes)) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
                return Ok(None);
            }
            outcome => outcome?,
        }
        let (number, checksum) = bytes.split_first_chunk().expect("a number comes first");
        Ok((crc32c(number).to_le_bytes() == checksum).then_some(Self(u64::from_le_bytes(*number))))
    }

    pub fn remove_file(disk: &dyn Disk, name: &str) -> io::Result<()> {
        match disk.remove(name) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => disk.sync_names(),
        }
    }

    fn name(self) -> String {
        format!("{PREFIX}{}", self.0)
    }
}
