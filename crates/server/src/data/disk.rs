//! Runs the log store's jobs, each lane on threads of its own, so that a sync waits for neither
//! housekeeping nor a reader of old data.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;

use shoal_base::Moment;
use shoal_disk::Disk;
use shoal_node::DataInput;
use shoal_node::storage::{Job, Lane};

use crate::clock;
use crate::events::Mailbox;
use crate::mail::DataMail;
use crate::workers::Workers;

/// One writes, while the other prepares the next write.
const WAL_THREADS: usize = 2;
/// Half of them may be reading for followers.
const READERS: usize = 8;
const TRANSFER_THREADS: usize = 6;
/// A sync is quick if it is this small, and the recent ones have taken no longer than this on average.
const QUICK_SYNC_BYTES: u64 = 512 << 10;
const QUICK_SYNC: Duration = Duration::from_micros(1500);
/// About so many syncs make that average.
const RECENT_SYNCS: u64 = 16;
/// Old data moves by many short steps, each of which would wait for a sync. So none is quick for this long after such a step.
const AFTER_OLD_DATA: Duration = Duration::from_millis(20);

/// While a write of the WAL holds this, the one that is queued behind it waits.
pub type Baton = SyncSender<()>;

pub struct DiskLanes {
    disk: Arc<dyn Disk>,
    done: Mailbox<DataMail>,
    wal: Workers,
    /// Its sender is dropped once the last write of the WAL has been reported.
    last_wal_write: Option<Receiver<()>>,
    mean_sync_micros: Arc<AtomicU64>,
    old_data_until: Moment,
    background: Workers,
    read: Workers,
    transfer: Workers,
}

impl DiskLanes {
    pub fn new(disk: Arc<dyn Disk>, done: Mailbox<DataMail>) -> Self {
        let (wal, background) = (Workers::new("journal", WAL_THREADS), Workers::new("background", 1));
        Self {
            disk,
            done,
            wal,
            last_wal_write: None,
            mean_sync_micros: Arc::default(),
            old_data_until: Moment::START,
            background,
            read: Workers::new("read", READERS),
            transfer: Workers::new("transfer", TRANSFER_THREADS),
        }
    }

    /// Only for a broker that is stopping, since every call blocks.
    pub fn folder(&self) -> &dyn Disk {
        &*self.disk
    }

    pub fn run(&mut self, job: Job) {
        if matches!(job.lane(), Lane::Read | Lane::Transfer) {
            self.old_data_until = clock::moment() + AFTER_OLD_DATA;
        }
        let (lane, work, done) = (job.lane(), self.prepare(job), self.done.clone());
        let workers = match lane {
            Lane::Wal => &self.wal,
            Lane::Background => &self.background,
            Lane::Read => &self.read,
            Lane::Transfer => &self.transfer,
        };
        workers.run(move || {
            let (mail, _lets_the_next_write_begin) = work();
            done.send(mail);
        });
    }

    pub fn is_quick(&self, sync: &Job) -> bool {
        !sync.is_queued() && sync.wal_bytes() <= QUICK_SYNC_BYTES && self.are_syncs_quick()
    }

    /// Unless they are large.
    pub fn are_syncs_quick(&self) -> bool {
        self.mean_sync() <= QUICK_SYNC && self.old_data_until <= clock::moment()
    }

    pub fn mean_sync(&self) -> Duration {
        Duration::from_micros(self.mean_sync_micros.load(Ordering::Relaxed))
    }

    /// For any thread to run. That must send the mail before it drops the baton, so that writes are reported in order.
    pub fn prepare(&mut self, mut job: Job) -> impl FnOnce() -> (DataMail, Option<Baton>) + use<> {
        let (baton, handed_on) = (job.lane() == Lane::Wal).then(|| mpsc::sync_channel(0)).unzip();
        let earlier = handed_on.and_then(|it| self.last_wal_write.replace(it)).filter(|_| job.is_queued());
        let disk = Arc::clone(&self.disk);
        let mean = (job.lane() == Lane::Wal).then(|| Arc::clone(&self.mean_sync_micros));
        move || {
            if let Some(earlier) = earlier {
                job.prepare();
                _ = earlier.recv();
            }
            let began = clock::moment();
            let done = job.run(&*disk);
            if let Some(mean) = mean {
                let (took, before) =
                    ((clock::moment() - began).as_micros() as u64, mean.load(Ordering::Relaxed));
                mean.store((before * (RECENT_SYNCS - 1) + took) / RECENT_SYNCS, Ordering::Relaxed);
            }
            (DataMail::Input(DataInput::Disk(done)), baton)
        }
    }
}
