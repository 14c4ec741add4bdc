//! A store with its disk, its clock and its queues of jobs.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_base::{
    Batch, Date, LeaderEpoch, NewBatch, Now, Offset, PartitionId, Retention, Sequence, TopicId, Version,
};
use shoal_disk::MemoryDisk;
use shoal_storage::{Done, Expiry, Job, Lane, Limits, Log, Lookup, Notice, Store};

use crate::folder::Folder;

pub const P: PartitionId = partition(0);
pub const LANES: [Lane; 3] = [Lane::Wal, Lane::Background, Lane::Read];

pub const fn partition(index: u32) -> PartitionId {
    PartitionId { topic: TopicId(1), index }
}

/// The bytes before a segment's first entry, and before each batch.
pub const PREAMBLE: u64 = 34;
pub const SEAL: u64 = 8;

/// The bytes that a batch takes in a segment.
pub fn stored(batch: &Batch) -> u64 {
    SEAL + batch.len() as u64
}

/// A segment takes twelve batches of [`Rig::append`].
pub fn keep_all() -> Retention {
    Retention { delete: false, segment_bytes: 2100, ..Retention::default() }
}

pub struct Rig {
    pub disk: MemoryDisk,
    pub store: Folder,
    pub now: Now,
    /// Whether other brokers' clocks bear ours out.
    pub is_date_agreed: bool,
    /// All but those of expiry, which the rig acts on as a leader without followers would.
    notices: VecDeque<Notice>,
    /// Each with the store that made it.
    jobs: Vec<(usize, Job)>,
    /// Run, but not yet reported.
    done: VecDeque<(Option<usize>, Done)>,
}

impl Rig {
    pub fn on(disk: MemoryDisk) -> Self {
        Self::with(Store::recover_with(&disk, Limits::tiny()).unwrap(), disk)
    }

    pub fn with(store: Store, disk: MemoryDisk) -> Self {
        Self {
            disk,
            store: Folder::of_recovered(store),
            now: Now::default(),
            is_date_agreed: true,
            notices: VecDeque::new(),
            jobs: Vec::new(),
            done: VecDeque::new(),
        }
    }

    /// With the log `P` open.
    pub fn new(retention: Retention) -> Self {
        Self::at(Version::V12, retention)
    }

    pub fn at(version: Version, retention: Retention) -> Self {
        let mut rig = Self::on(MemoryDisk::new());
        rig.store.set_version(version);
        rig.lead(P, retention);
        rig
    }

    pub fn lead(&mut self, id: PartitionId, retention: Retention) {
        self.store.open(id, retention);
        self.store.begin_leading(id);
    }

    /// Another store, on a copy of the disk that has lost power.
    pub fn after_power_cut(&self, seed: u64) -> Self {
        let disk = self.disk.copy();
        disk.cut_power(seed);
        Self { now: self.now, is_date_agreed: self.is_date_agreed, ..Self::on(disk) }
    }

    pub fn log(&self) -> &Log {
        self.store.log(P).unwrap()
    }

    pub fn next_notice(&mut self) -> Option<Notice> {
        self.notices.pop_front().or_else(|| self.store.next_notice())
    }

    pub fn poll(&mut self) {
        self.store.set_date(Date { agreed: self.is_date_agreed, ..Date::by_own_clock(self.now) });
        self.store.poll(self.now, &mut self.jobs);
        while let Some(notice) = self.store.next_notice() {
            if let Notice::Expired(id, Expiry { cutoffs, compact_before, .. }) = notice {
                let cutoffs = cutoffs.unwrap_or_default();
                compact_before.into_iter().for_each(|offset| self.store.compact_before(id, offset, &[]));
                self.store.raise_start(id, cutoffs.start);
                self.store.purge_before(id, cutoffs.purge);
                self.store.poll(self.now, &mut self.jobs);
            } else if let Notice::Compacted(id) = notice {
                let promised = self.store.log(id).map_or(0, |log| log.promised());
                self.store.age_tombstones(self.now, id, promised);
            } else {
                self.notices.push_back(notice);
            }
        }
    }

    pub fn jobs_in(&self, lane: Lane) -> usize {
        self.jobs.iter().filter(|(_, job)| job.lane() == lane).count()
    }

    pub fn run_one(&mut self, lane: Lane) {
        if let Some(at) = self.jobs.iter().position(|(_, job)| job.lane() == lane) {
            self.run(at);
        }
    }

    /// For a lane whose jobs may run in any order.
    pub fn run_newest(&mut self, lane: Lane) {
        if let Some(at) = self.jobs.iter().rposition(|(_, job)| job.lane() == lane) {
            self.run(at);
        }
    }

    fn run(&mut self, at: usize) {
        let (store, job) = self.jobs.remove(at);
        self.done.push_back(((job.lane() != Lane::Wal).then_some(store), job.run(&self.disk)));
    }

    pub fn report_one(&mut self) {
        if let Some((store, done)) = self.done.pop_front() {
            self.store.handle_done(self.now, store, done);
        }
    }

    /// Runs jobs until there are none, with the clock stopped.
    pub fn settle(&mut self) {
        for _ in 0..10_000 {
            self.poll();
            if self.jobs.is_empty() && self.done.is_empty() && !self.store.awaits_turn() {
                assert!(self.store.deadline().is_none_or(|at| at > self.now.at), "a deadline has passed");
                return;
            }
            for lane in LANES.into_iter().chain([Lane::Transfer]) {
                self.run_one(lane);
                self.report_one();
            }
        }
        panic!("the store never comes to rest");
    }

    pub fn tick(&mut self, by: Duration) {
        self.store.call_all();
        self.let_time_pass(by);
    }

    fn let_time_pass(&mut self, by: Duration) {
        self.now = Now { at: self.now.at + by, unix_ms: self.now.unix_ms + by.as_millis() as i64 };
    }

    /// Polls only when the store asks for it.
    pub fn wait(&mut self, seconds: u64) {
        let until = self.now.at + Duration::from_secs(seconds);
        self.settle();
        while let Some(deadline) = self.store.deadline().filter(|&deadline| deadline <= until) {
            self.let_time_pass(deadline - self.now.at);
            self.settle();
        }
        self.tick(until - self.now.at);
    }

    /// Appends a batch of one 100-byte record to `P`, and syncs it.
    pub fn append(&mut self, sequence: Option<Sequence>) -> Batch {
        let (offset, epoch) = (self.log().end(), self.log().stamp().unwrap_or(LeaderEpoch(0)));
        let batch = NewBatch::wrap(&[offset as u8; 100], 1, self.now.unix_ms, sequence).place(offset, epoch);
        self.store.append(self.now, P, batch.clone());
        self.settle();
        batch
    }

    pub fn fill(&mut self, batches: usize) -> Vec<Batch> {
        (0..batches).map(|_| self.append(None)).collect()
    }

    pub fn commit_all(&mut self) {
        self.store.commit(P, Offset::MAX);
    }

    /// `None` if it met damage.
    pub fn ask<T>(&mut self, mut look_up: impl FnMut(&mut Folder) -> Lookup<T>) -> Option<T> {
        for _ in 0..100 {
            match look_up(&mut self.store) {
                Lookup::Found(found) => return Some(found),
                Lookup::Damaged => return None,
                Lookup::Loading => self.settle(),
            }
        }
        panic!("it never loads");
    }

    /// The log's batches, up to its end or to damage.
    pub fn read_all(&mut self, id: PartitionId) -> Vec<Batch> {
        let mut all: Vec<Batch> = Vec::new();
        loop {
            let from = all.last().map_or(0, |last| last.header().end_offset());
            match self.ask(|store| store.read(id, from, Offset::MAX, 700)) {
                Some(batches) if !batches.is_empty() => all.extend(batches),
                _ => return all,
            }
        }
    }

    pub fn segment_files(&self) -> Vec<(String, u64)> {
        self.disk.files().into_iter().filter(|(name, _)| name.ends_with(".log")).collect()
    }
}
