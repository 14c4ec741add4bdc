//! A store under load on a modelled volume, in simulated time.
//!
//! A job runs at once on a disk in memory, and is reported when the device would have served its calls, one after another.
//! The device serves all lanes in the order of their asking. A plain write reaches it when its file is written back or synced.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, mem};

use shoal_base::{LeaderEpoch, Moment, NewBatch, Now, Retention, Version, earliest};
use shoal_disk::{BLOCK, Disk, File, MemoryDisk};
use shoal_storage::{Done, Job, Lane, Lsn, Store};

use crate::rig::partition;

const TURN: Duration = Duration::from_micros(250);
/// Each of three leaders may have so much unanswered, as in `node`'s scheduler.
const LEADERS: usize = 3;
const MOST_IN_FLIGHT: usize = 64 << 20;

#[derive(Clone, Copy)]
pub struct Volume {
    pub mb_a_second: f64,
    pub operations_a_second: f64,
    pub sync: Duration,
}

#[derive(Clone, Copy)]
pub struct Load {
    pub logs: u32,
    pub batch: usize,
    pub mb_a_second: f64,
    pub seconds: u64,
}

/// What happened in one second. A write's wait ends with the sync of its high watermark.
#[derive(Default)]
pub struct Second {
    pub stored: u64,
    pub written: u64,
    /// Since each write was due, and the longest since one was admitted.
    pub waits: Vec<Duration>,
    pub longest_inside: Duration,
    /// The longest that it had been so without a break.
    pub congested_for: Duration,
}

#[derive(Clone, Copy)]
enum Wait {
    None,
    Write,
    Sync,
}

struct Call {
    bytes: u64,
    wait: Wait,
}

#[derive(Default)]
struct Cache {
    dirty: HashMap<String, u64>,
    calls: VecDeque<Call>,
}

struct Noting<T> {
    inner: T,
    name: String,
    cache: Arc<Mutex<Cache>>,
}

impl<T> Noting<T> {
    fn call(&self, wait: Wait) {
        let mut cache = self.cache.lock().unwrap();
        let bytes = cache.dirty.remove(&self.name).unwrap_or(0).next_multiple_of(BLOCK as u64);
        cache.calls.push_back(Call { bytes, wait });
    }

    fn wrap(&self, name: &str, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Noting { inner, name: name.to_owned(), cache: self.cache.clone() })
    }
}

#[rustfmt::skip]
impl Disk for Noting<MemoryDisk> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> { Ok(self.wrap(name, self.inner.open(name)?)) }
    fn open_existing(&self, name: &str) -> io::Result<Arc<dyn File>> { Ok(self.wrap(name, self.inner.open_existing(name)?)) }
    fn list(&self) -> io::Result<Vec<String>> { self.inner.list() }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> { self.inner.rename(from, to) }
    fn remove(&self, name: &str) -> io::Result<()> { self.inner.remove(name) }
    fn sync_names(&self) -> io::Result<()> { self.call(Wait::Sync); self.inner.sync_names() }
    fn free_bytes(&self) -> io::Result<u64> { Ok(1 << 40) }
    fn sync_watermark(&self) -> Vec<u8> { Vec::new() }
    fn leave_sync_watermark(&self, _: &[u8]) {}
    fn discard_sync_watermark(&self) {}
}

#[rustfmt::skip]
impl File for Noting<Arc<dyn File>> {
    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        *self.cache.lock().unwrap().dirty.entry(self.name.clone()).or_default() += bytes.len() as u64;
        self.inner.write_at(position, bytes)
    }
    fn write_back(&self) -> io::Result<()> { self.call(Wait::Write); Ok(()) }
    fn begin_writing_back(&self) { self.call(Wait::None) }
    fn sync(&self) -> io::Result<()> { self.call(Wait::Sync); self.inner.sync() }
    fn size(&self) -> io::Result<u64> { self.inner.size() }
    fn birth(&self) -> Option<u64> { None }
    fn read_at(&self, position: u64, into: &mut [u8]) -> io::Result<()> { self.inner.read_at(position, into) }
    fn resize(&self, size: u64) -> io::Result<()> { self.inner.resize(size) }
    fn allocate(&self, size: u64) -> io::Result<()> { self.inner.allocate(size) }
    fn punch_hole(&self, blocks: Range<u64>) -> io::Result<()> { self.inner.punch_hole(blocks) }
}

#[derive(Default)]
struct Worker {
    jobs: VecDeque<Job>,
    running: Option<(Done, VecDeque<Call>)>,
    busy_until: Moment,
}

struct Write {
    due: Moment,
    admitted: Moment,
    lsn: Lsn,
}

pub struct Run {
    volume: Volume,
    disk: Noting<MemoryDisk>,
    store: Store,
    now: Now,
    workers: BTreeMap<Lane, Worker>,
    device_free_at: Moment,
    last_uncongested: Moment,
    /// Those that wait for their first sync, and for their second.
    writes: [VecDeque<Write>; 2],
    pub seconds: Vec<Second>,
}

impl Run {
    pub fn of(load: Load, volume: Volume) -> Self {
        let disk = Noting { inner: MemoryDisk::new(), name: String::new(), cache: Arc::default() };
        let mut store = Store::recover(&disk).unwrap();
        store.set_version(Version::V12);
        for id in (0..load.logs).map(partition) {
            store.open(id, Retention::default());
        }
        let (now, workers, device_free_at, last_uncongested, writes, seconds) = Default::default();
        let mut run =
            Self { volume, disk, store, now, workers, device_free_at, last_uncongested, writes, seconds };
        let (records, gap) = (vec![0; load.batch], load.batch as f64 / load.mb_a_second / 1e6);
        let mut sent = 0;
        while (run.now.at - Moment::START).as_secs() < load.seconds {
            // A broker's first writes are light, and show it how quick its disk can be.
            let due = |sent: u64| {
                Moment::START + Duration::from_secs_f64(sent as f64 * gap) + 100 * TURN * sent.min(4) as u32
            };
            while due(sent) <= run.now.at && run.admits(load.batch) {
                // Uneven enough that tails differ, and the same in every run.
                let id = partition((sent.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as u32 % load.logs);
                let (end, now) = (run.store.log(id).unwrap().end(), run.now);
                let batch = NewBatch::wrap(&records, 1, now.unix_ms, None).place(end, LeaderEpoch(0));
                run.store.append(now, id, batch);
                run.store.commit(id, end);
                run.writes[0].push_back(Write { due: due(sent), admitted: now.at, lsn: run.store.written() });
                sent += 1;
            }
            run.answer(load.batch);
            run.poll();
            run.pass_time(due(sent));
        }
        run
    }

    fn second(&mut self) -> &mut Second {
        let number = (self.now.at - Moment::START).as_secs() as usize;
        self.seconds.resize_with(number + 1, Second::default);
        &mut self.seconds[number]
    }

    fn admits(&mut self, batch: usize) -> bool {
        let in_flight = (self.writes[0].len() + self.writes[1].len()) * batch / LEADERS;
        let (bearable, is_congested) = (self.store.bearable_backlog(), self.store.health(self.now).congested);
        if !is_congested {
            self.last_uncongested = self.now.at;
        }
        let (lasted, second) = (self.now.at - self.last_uncongested, self.second());
        second.congested_for = second.congested_for.max(lasted);
        let suits_the_disk = in_flight < bearable && self.store.useful_room() > 0;
        !is_congested
            && in_flight < MOST_IN_FLIGHT
            && (suits_the_disk || in_flight < (bearable / 5).clamp(1 << 20, 8 << 20))
    }

    fn answer(&mut self, batch: usize) {
        let (synced, now) = (self.store.synced(), self.now.at);
        while let Some(write) = self.writes[1].pop_front_if(|it| it.lsn <= synced) {
            let second = self.second();
            second.stored += batch as u64;
            second.waits.push(now - write.due);
            second.longest_inside = second.longest_inside.max(now - write.admitted);
        }
        if self.writes[0].front().is_some_and(|it| it.lsn <= synced) {
            self.store.touch(partition(0));
        }
        while let Some(write) = self.writes[0].pop_front_if(|it| it.lsn <= synced) {
            self.writes[1].push_back(Write { lsn: self.store.written(), ..write });
        }
    }

    fn poll(&mut self) {
        let mut jobs = Vec::new();
        self.store.poll(self.now, &mut jobs);
        jobs.into_iter().for_each(|job| self.workers.entry(job.lane()).or_default().jobs.push_back(job));
    }

    fn pass_time(&mut self, next_due: Moment) {
        let mut workers = mem::take(&mut self.workers);
        let mut has_news = false;
        for worker in workers.values_mut() {
            has_news |= self.work(worker);
        }
        let busy = workers.values().filter(|it| it.running.is_some()).map(|it| it.busy_until).min();
        let turn = earliest([Some(next_due), self.store.deadline()]).unwrap().max(self.now.at + TURN);
        let at = if has_news { self.now.at } else { busy.map_or(turn, |it| it.min(turn)) };
        (self.workers, self.now) = (workers, Now { at, unix_ms: (at - Moment::START).as_millis() as i64 });
    }

    /// Returns whether a job has ended.
    fn work(&mut self, worker: &mut Worker) -> bool {
        let mut has_ended = false;
        while worker.busy_until <= self.now.at {
            let Some((_, calls)) = &mut worker.running else {
                let Some(job) = worker.jobs.pop_front() else { break };
                let done = job.run(&self.disk);
                worker.running = Some((done, mem::take(&mut self.disk.cache.lock().unwrap().calls)));
                worker.busy_until = self.now.at + TURN / 5;
                continue;
            };
            if let Some(call) = calls.pop_front() {
                worker.busy_until = self.serve(call);
            } else {
                self.store.handle_done(self.now, worker.running.take().unwrap().0);
                has_ended = true;
            }
        }
        has_ended
    }

    fn serve(&mut self, Call { bytes, wait }: Call) -> Moment {
        let Volume { mb_a_second, operations_a_second, sync } = self.volume;
        let seconds = (bytes as f64 / 1e6 / mb_a_second).max(1.0 / operations_a_second);
        self.device_free_at = self.device_free_at.max(self.now.at) + Duration::from_secs_f64(seconds);
        self.second().written += bytes;
        match wait {
            Wait::None => self.now.at,
            Wait::Write => self.device_free_at + sync / 2,
            Wait::Sync => self.device_free_at + sync,
        }
    }
}

pub fn percentile(seconds: &[Second], percent: usize) -> Duration {
    let mut waits = Vec::from_iter(seconds.iter().flat_map(|it| it.waits.iter().copied()));
    waits.sort_unstable();
    waits.get(waits.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
}

/// For each byte that was stored.
pub fn bytes_written(seconds: &[Second]) -> f64 {
    let written: u64 = seconds.iter().map(|it| it.written).sum();
    written as f64 / seconds.iter().map(|it| it.stored).sum::<u64>() as f64
}
