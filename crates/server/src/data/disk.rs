//! Runs the log store's jobs, each lane on threads of its own, so that a sync waits for neither
//! housekeeping nor a reader of old data.

use std::sync::Arc;

use shoal_disk::Disk;
use shoal_node::DataInput;
use shoal_node::storage::{Job, Lane};

use crate::events::Mailbox;
use crate::mail::DataMail;
use crate::workers::Workers;

/// Half of them may be reading for followers.
const READERS: usize = 8;
const TRANSFER_THREADS: usize = 6;

pub struct DiskLanes {
    disk: Arc<dyn Disk>,
    done: Mailbox<DataMail>,
    wal: Workers,
    background: Workers,
    read: Workers,
    transfer: Workers,
}

impl DiskLanes {
    pub fn new(disk: Arc<dyn Disk>, done: Mailbox<DataMail>) -> Self {
        let (wal, background) = (Workers::new("journal", 1), Workers::new("background", 1));
        Self {
            disk,
            done,
            wal,
            background,
            read: Workers::new("read", READERS),
            transfer: Workers::new("transfer", TRANSFER_THREADS),
        }
    }

    /// Only for a broker that is stopping, since every call blocks.
    pub fn folder(&self) -> &dyn Disk {
        &*self.disk
    }

    pub fn run(&self, job: Job) {
        let workers = match job.lane() {
            Lane::Wal => &self.wal,
            Lane::Background => &self.background,
            Lane::Read => &self.read,
            Lane::Transfer => &self.transfer,
        };
        let (disk, done) = (Arc::clone(&self.disk), self.done.clone());
        workers.run(move || done.send(DataMail::Input(DataInput::Disk(job.run(&*disk)))));
    }
}
