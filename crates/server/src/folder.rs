//! A broker's data folder: `metadata/` for Raft, `logs/` for partitions, and a lock that the kernel
//! holds for as long as the process lives.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::sync::Arc;

use shoal_disk::{Disk, FolderDisk};

use crate::Error;

pub struct Folder {
    pub metadata: Arc<dyn Disk>,
    pub logs: Arc<dyn Disk>,
}

impl Folder {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let unusable = |why| Error::Folder { path: path.into(), why };
        let disk = |name| FolderDisk::new(path.join(name)).map(Arc::new).map_err(unusable);
        let folder = Self { metadata: disk("metadata")?, logs: disk("logs")? };

        let lock = File::options().create(true).append(true).open(path.join("lock")).map_err(unusable)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::FolderLocked(path.into()),
            TryLockError::Error(why) => unusable(why),
        })?;
        // Never released, since a worker may be writing until the very end.
        std::mem::forget(lock);
        Ok(folder)
    }
}
