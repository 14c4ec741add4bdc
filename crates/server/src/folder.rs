//! A broker's data folder: `metadata/` for Raft, `logs/` for partitions, a note of their format, and a
//! lock that the kernel holds for as long as the process lives.
//!
//! The two inner folders can be mounted, copied and lost apart from the note, so each is locked and names its format
//! as well.

use std::cmp::Ordering;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{self, AtomicBool};
use std::time::Duration;

use shoal_base::{Version, Versions};
use shoal_disk::{Disk, FolderDisk, format_among, is_full, raise_format};
use shoal_node::ControlInput;

use crate::Error;
use crate::events::Mailbox;
use crate::mail::ControlMail;
use crate::open_files::OpenFiles;

const NEWEST_FORMAT: u8 = Versions::SUPPORTED.newest.0;
/// Folders from this format on are read as they are. They get the new mark before anything is written to them.
const OLDEST_FORMAT: u8 = 6;
const FORMAT_PREFIX: &str = "Shoal data folder, format ";
/// Between two tries of a step that found no room.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Folder {
    pub metadata: Arc<FolderDisk>,
    pub logs: Arc<FolderDisk>,
}

impl Folder {
    pub fn open(path: &Path, open_files: OpenFiles) -> Result<Self, Error> {
        // Kafka's `log.dirs` is a list.
        if path.as_os_str().as_encoded_bytes().contains(&b',') && !path.is_dir() {
            return Err(Error::SeveralFolders(path.into()));
        }
        let noted = fs::read_to_string(path.join("format")).unwrap_or_default();
        let format = noted.trim_end().strip_prefix(FORMAT_PREFIX).and_then(|number| number.parse().ok());
        format.map_or(Ok(()), |found| check_format(path, found))?;
        let unusable = |why| Error::Folder { path: path.into(), why };
        let disk = |name| FolderDisk::new(path.join(name)).map_err(unusable);
        let (mut metadata, mut logs) = (disk("metadata")?, disk("logs")?.keeping_open(open_files.logs()));
        check_mark(&path.join("metadata"), &metadata)?;
        check_mark(&path.join("logs"), &logs)?;

        let lock = File::options().create(true).append(true).open(path.join("lock")).map_err(unusable)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::FolderLocked(path.into()),
            TryLockError::Error(why) => unusable(why),
        })?;
        // Never released, since a worker may be writing until the very end.
        std::mem::forget(lock);
        for (name, disk) in [("metadata", &metadata), ("logs", &logs)] {
            // A file system that cannot lock a folder still has the lock above, and the check of the owner.
            if let Err(TryLockError::WouldBlock) = disk.lock() {
                return Err(Error::InnerFolderLocked(path.join(name)));
            }
        }
        if let Err(why) = metadata.keep_sync_watermarks().and(logs.keep_sync_watermarks()) {
            tracing::info!("no memos are kept in /dev/shm ({why}), so every restart counts as a reboot");
        }
        if format.is_none() {
            // Only the marks are kept up, so a full disk need not keep the broker from starting.
            _ = fs::write(path.join("format"), format!("{FORMAT_PREFIX}{}\n", Version::V9));
        }
        Ok(Self { metadata: Arc::new(metadata), logs: Arc::new(logs) })
    }

    fn is_hidden(&self) -> bool {
        self.metadata.is_hidden() || self.logs.is_hidden()
    }

    /// Stops the broker once its next start would not find what it stores. A disk may hang, so this has a thread of its own.
    pub fn watch(self, control: Mailbox<ControlMail>) -> io::Result<Arc<AtomicBool>> {
        let was_hidden = Arc::new(AtomicBool::new(false));
        let noted = Arc::clone(&was_hidden);
        let watch = move || {
            while !self.is_hidden() {
                std::thread::sleep(LOOK_EVERY);
            }
            noted.store(true, atomic::Ordering::SeqCst);
            control.send(ControlMail::Input(ControlInput::Terminate));
        };
        std::thread::Builder::new().name("folder".into()).spawn(watch).map(|_| was_hidden)
    }
}

/// Repeats a step of a start for as long as it finds the disk full. A signal still ends the process meanwhile.
pub fn once_there_is_room<T>(mut step: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    let (mut has_said_so, mut pause) = (false, SHORTEST_PAUSE);
    loop {
        let purpose = match step() {
            Err(Error::Folder { path, why }) if is_full(&why) => format!("make {}: {why}", path.display()),
            Err(Error::Logs(why)) if is_full(&why) => format!("recover the logs: {why}"),
            outcome => return outcome,
        };
        if !std::mem::replace(&mut has_said_so, true) {
            tracing::error!("waiting for free space in which to {purpose}");
        }
        // A recovery reads the whole WAL, and should leave the disk to whoever is making room.
        std::thread::sleep(pause);
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

/// To be called before anything is written to a folder, and not by a broker that refuses to start. An operator
/// may be about to put the right folder in its place. The marks of later versions wait until those are active.
pub fn mark(disk: &dyn Disk) -> io::Result<()> {
    raise_format(disk, Version::V9)
}

/// Whether its mark shows that its cluster has reached this version.
pub fn has_reached(disk: &dyn Disk, version: Version) -> bool {
    disk.list().is_ok_and(|names| format_among(&names) >= Some(version.0.into()))
}

fn check_format(path: &Path, found: u32) -> Result<(), Error> {
    let (path, known) = (path.into(), NEWEST_FORMAT.into());
    match found.cmp(&known) {
        Ordering::Less if found >= u32::from(OLDEST_FORMAT) => Ok(()),
        Ordering::Less => Err(Error::FolderTooOld { path, found, known }),
        Ordering::Equal => Ok(()),
        Ordering::Greater => Err(Error::FolderTooNew { path, found, known }),
    }
}

/// The mark is the first file that a broker makes, so files without one are not ours to recover.
fn check_mark(path: &Path, disk: &FolderDisk) -> Result<(), Error> {
    let names = disk.list().map_err(|why| Error::Folder { path: path.into(), why })?;
    match format_among(&names) {
        Some(found) => check_format(path, found),
        None if names.iter().all(|name| name.starts_with('.')) => Ok(()),
        None => Err(Error::FolderUnmarked(path.into())),
    }
}

#[cfg(test)]
mod tests {
    use shoal_disk::MemoryDisk;

    use super::*;

    #[test]
    fn a_folder_of_the_previous_format_is_read_and_then_closed_to_older_brokers() {
        let is_read = |format| check_format(Path::new("data"), format).is_ok();
        assert_eq!(
            [5, 6, NEWEST_FORMAT.into(), u32::from(NEWEST_FORMAT) + 1].map(is_read),
            [false, true, true, false]
        );

        let disk = MemoryDisk::default();
        disk.open("format.6").unwrap();
        mark(&disk).unwrap();
        assert_eq!(disk.list().unwrap(), ["format.9"]);
    }
}
