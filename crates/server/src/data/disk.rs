//! Runs the log store's jobs, each lane on threads of its own, so that a sync waits for neither
//! housekeeping nor a reader of old data.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shoal_base::{Decider, Moment};
use shoal_disk::Disk;
use shoal_node::storage::{Job, Lane};
use shoal_node::{DataInput, Syncs};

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
    pub wal: Arc<WalLane>,
    old_data_until: Moment,
    background: Workers,
    read: Workers,
    transfer: Workers,
}

/// The data thread and the deciders' threads share it.
pub struct WalLane {
    disk: Arc<dyn Disk>,
    done: Mailbox<DataMail>,
    syncs: Syncs,
    workers: Workers,
    /// Its sender is dropped once the last write has been reported.
    last_write: Mutex<Option<Receiver<()>>>,
    /// Whoever has this may take a write and queue it, so that they keep their order.
    starting: Mutex<()>,
    mean_sync_micros: AtomicU64,
}

impl DiskLanes {
    pub fn new(disk: Arc<dyn Disk>, syncs: Syncs, done: Mailbox<DataMail>) -> Self {
        let (last_write, starting, mean_sync_micros) = Default::default();
        let workers = Workers::new("journal", WAL_THREADS);
        Self {
            wal: Arc::new(WalLane { disk, done, syncs, workers, last_write, starting, mean_sync_micros }),
            old_data_until: Moment::START,
            background: Workers::new("background", 1),
            read: Workers::of_low_priority("read", READERS),
            transfer: Workers::of_low_priority("transfer", TRANSFER_THREADS),
        }
    }

    /// Only for a broker that is stopping, since every call blocks.
    pub fn folder(&self) -> &dyn Disk {
        &*self.wal.disk
    }

    pub fn run(&mut self, decider: Decider, job: Job) {
        if matches!(job.lane(), Lane::Read | Lane::Transfer) {
            self.old_data_until = clock::moment() + AFTER_OLD_DATA;
        }
        let workers = match job.lane() {
            Lane::Wal => return self.wal.run(job),
            Lane::Background => &self.background,
            Lane::Read => &self.read,
            Lane::Transfer => &self.transfer,
        };
        let (disk, done) = (Arc::clone(&self.wal.disk), self.wal.done.clone());
        workers.run(move || done.send(DataMail::Input(DataInput::Disk(decider, job.run(&*disk)))));
    }

    pub fn is_quick(&self, sync: &Job) -> bool {
        !sync.is_queued() && sync.wal_bytes() <= QUICK_SYNC_BYTES && self.are_syncs_quick()
    }

    /// Unless they are large.
    pub fn are_syncs_quick(&self) -> bool {
        self.mean_sync() <= QUICK_SYNC && self.old_data_until <= clock::moment()
    }

    pub fn mean_sync(&self) -> Duration {
        Duration::from_micros(self.wal.mean_sync_micros.load(Ordering::Relaxed))
    }
}

impl WalLane {
    /// For a decider's thread, after its turn.
    pub fn start_next(self: &Arc<Self>) {
        let _in_order = self.starting.lock().expect("a panic ends the process");
        self.syncs.next(clock::now()).into_iter().for_each(|sync| self.run(sync));
    }

    /// To be called once the deciders have come home. From then on only the data thread starts writes.
    pub fn await_starters(&self) {
        drop(self.starting.lock());
    }

    pub fn run(self: &Arc<Self>, sync: Job) {
        let (work, done) = (self.prepare(sync), self.done.clone());
        self.workers.run(move || {
            let (mail, _lets_the_next_write_begin) = work();
            mail.into_iter().for_each(|mail| done.send(mail));
        });
    }

    /// For any thread to run. That must send the mail before it drops the baton, so that writes are reported in order.
    pub fn prepare(self: &Arc<Self>, mut job: Job) -> impl FnOnce() -> (Option<DataMail>, Baton) + use<> {
        let (baton, handed_on) = mpsc::sync_channel(0);
        let earlier = self.last_write.lock().expect("a panic ends the process").replace(handed_on);
        let (earlier, this) = (earlier.filter(|_| job.is_queued()), Arc::clone(self));
        move || {
            if let Some(earlier) = earlier {
                job.prepare();
                _ = earlier.recv();
            }
            let began = clock::moment();
            let (done, now, mean) = (job.run(&*this.disk), clock::now(), &this.mean_sync_micros);
            let (took, before) = ((now.at - began).as_micros() as u64, mean.load(Ordering::Relaxed));
            mean.store((before * (RECENT_SYNCS - 1) + took) / RECENT_SYNCS, Ordering::Relaxed);
            let for_the_front = this.syncs.finish(now, done);
            (for_the_front.map(|done| DataMail::Input(DataInput::Disk(Decider::ONLY, done))), baton)
        }
    }
}
