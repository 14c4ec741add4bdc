//! A broker whose metadata is below its versions may yet be refused, and must then leave its folders as they were.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use shoal_disk::Disk;
use shoal_node::ControlPlane;

use crate::{Error, folder};

/// A broker whose cluster is below its versions exits if that cluster is still running. It writes nothing meanwhile.
const TIME_TO_MEET_OLDER_BROKERS: Duration = Duration::from_secs(2);

pub struct WriteHold {
    data_dir: PathBuf,
    disks: [Arc<dyn Disk>; 2],
    least: Duration,
    is_marked: OnceLock<()>,
}

impl WriteHold {
    pub fn new(may_meet_older_brokers: bool, data_dir: PathBuf, disks: [Arc<dyn Disk>; 2]) -> Arc<Self> {
        let least = if may_meet_older_brokers { TIME_TO_MEET_OLDER_BROKERS } else { Duration::ZERO };
        Arc::new(Self { data_dir, disks, least, is_marked: OnceLock::new() })
    }

    /// Marks the folders as soon as the plane allows it.
    pub fn review(&self, plane: &ControlPlane) -> Result<(), Error> {
        if self.is_marked.get().is_none() && plane.may_write() {
            for disk in &self.disks {
                let unusable = |why| Error::Folder { path: self.data_dir.clone(), why };
                folder::once_there_is_room(|| folder::mark(&**disk).map_err(unusable))?;
            }
            self.is_marked.get_or_init(|| ());
        }
        Ok(())
    }

    /// For each thread, before its first write.
    pub fn wait(&self) {
        thread::sleep(self.least);
        self.is_marked.wait();
    }
}
