//! A broker's data folder: `metadata/` for Raft, `logs/` for partitions, a note of their format, and a
//! lock that the kernel holds for as long as the process lives.

use std::fs::{self, File, TryLockError};
use std::path::Path;
use std::sync::Arc;

use shoal_disk::{Disk, FolderDisk};

use crate::Error;

/// Raised when any file in the folder changes in a way that older brokers would take for damage.
const FORMAT: u32 = 2;
const FORMAT_PREFIX: &str = "Shoal data folder, format ";
/// Kept open. Each log that is being written needs two.
const MOST_LOG_FILES: usize = 2048;

pub struct Folder {
    pub metadata: Arc<dyn Disk>,
    /// One for each shard: `logs/`, `logs-1/` and so on. Each may be a disk of its own.
    pub logs: Vec<Arc<dyn Disk>>,
}

impl Folder {
    pub fn open(path: &Path, shards: u8, open_files: usize) -> Result<Self, Error> {
        let noted = fs::read_to_string(path.join("format")).unwrap_or_default();
        let format = noted.trim_end().strip_prefix(FORMAT_PREFIX).and_then(|number| number.parse().ok());
        if let Some(found) = format.filter(|&found| found > FORMAT) {
            return Err(Error::FolderTooNew { path: path.into(), found, known: FORMAT });
        }
        if let Some(found) = format.filter(|&found| found < FORMAT) {
            return Err(Error::FolderTooOld { path: path.into(), found, known: FORMAT });
        }
        let unusable = |why| Error::Folder { path: path.into(), why };
        let logs_name = |shard| if shard == 0 { "logs".into() } else { format!("logs-{shard}") };
        // A folder that was used and has no note of shards has one.
        let note = fs::read_to_string(path.join("shards")).ok().and_then(|count| count.trim().parse().ok());
        if let Some(found) = note.or(format.map(|_| 1)).filter(|&found| found != shards) {
            return Err(Error::OtherShardCount { path: path.into(), found, given: shards });
        }
        let disk = |name: String| FolderDisk::new(path.join(name)).map_err(unusable);
        let kept_open = MOST_LOG_FILES.min(open_files / 8) / usize::from(shards);
        let logs =
            (0..shards).map(|shard| Ok(Arc::new(disk(logs_name(shard))?.keeping_open(kept_open)) as _));
        let folder =
            Self { metadata: Arc::new(disk("metadata".into())?), logs: logs.collect::<Result<_, Error>>()? };

        let lock = File::options().create(true).append(true).open(path.join("lock")).map_err(unusable)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::FolderLocked(path.into()),
            TryLockError::Error(why) => unusable(why),
        })?;
        // Never released, since a worker may be writing until the very end.
        std::mem::forget(lock);
        if shards > 1 && note.is_none() {
            fs::write(path.join("shards"), format!("{shards}\n")).map_err(unusable)?;
        }
        if format != Some(FORMAT) {
            // No note means this format, so a full disk need not keep the broker from starting.
            _ = fs::write(path.join("format"), format!("{FORMAT_PREFIX}{FORMAT}\n"));
        }
        Ok(folder)
    }
}
