//! Compares layouts for a store of many logs, apart from the broker. See journal/two-layouts.md.
//!
//!     cargo run --release -p shoal-storage --example layouts -- NEW_FOLDER once --batch 1600
//!
//! It writes, restarts, sorts what is left, replays, lets nine logs in ten expire, and prints one line of figures.
//! Every batch that is read is checked, and so is every log's end.

mod device;
mod once;
mod runs;
mod shared_log;
mod store;
mod table;
mod traffic;

use std::io::Result;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};

use crate::device::{Buffer, MB};
use crate::shared_log::{Closed, FILE, SharedLog};
use crate::store::Store;
use crate::traffic::{LONG, Traffic, batches, class_of};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FRAME: usize = 4 * MB - 8;
const READERS: usize = 8;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Layout {
    /// Written once, and copied only to free room.
    Once,
    /// Written once, and sorted when the disk has time.
    Later,
    /// Sorted from memory.
    Runs,
    /// Written once, but long-lived logs are sorted from memory too.
    Minority,
}

#[derive(Parser)]
struct Settings {
    folder: PathBuf,
    layout: Layout,
    #[arg(long, default_value_t = 12_000)]
    logs: usize,
    /// Bytes of a batch.
    #[arg(long, default_value_t = 1600)]
    batch: usize,
    /// The n-th log gets an n-th of the first one's traffic.
    #[arg(long)]
    uneven: bool,
    /// MB to write.
    #[arg(long, default_value_t = 2000)]
    total: usize,
    /// MB a second to offer, in place of a flood.
    #[arg(long)]
    rate: Option<f64>,
    /// Sorting from the disk pauses while writers wait more than so many milliseconds.
    #[arg(long, default_value_t = 30.0)]
    late: f64,
    /// MiB that are sorted together.
    #[arg(long, default_value_t = 256)]
    run: usize,
    /// Short-lived data expires after so many more MB have been written.
    #[arg(long)]
    keep: Option<usize>,
    /// A run holds logs of both lifetimes.
    #[arg(long)]
    mixed: bool,
    /// Frees room with holes, in place of copies.
    #[arg(long)]
    punch: bool,
    /// Slows the disk to 125 MB and 3,000 operations a second, with syncs of 1 ms.
    #[arg(long)]
    volume: bool,
    /// Ends after the restart.
    #[arg(long)]
    brief: bool,
}

impl Settings {
    fn sorts_from_memory(&self) -> bool {
        matches!(self.layout, Layout::Runs | Layout::Minority)
    }
}

fn show(name: &str, value: f64) {
    print!("{name}={value:.*} ", if value < 10.0 { 2 } else { 0 });
}

fn save(store: &Store, closed: Vec<Closed>) -> Result<()> {
    if store.settings.sorts_from_memory() {
        runs::flush(store, closed)
    } else {
        closed.into_iter().try_for_each(|closed| once::keep(store, closed))
    }
}

/// Offers batches at a steady rate, whether or not the store keeps up. Returns the wait of one batch for each millisecond.
fn pace(
    store: &Store,
    traffic: &mut Traffic,
    rate: f64,
    mut append: impl FnMut(Buffer) -> Result<()>,
) -> Result<Vec<Duration>> {
    let (began, batch) = (Instant::now(), store.settings.batch);
    let (count, each) = (store.settings.total * 1_000_000 / batch, batch as f64 / rate / 1e6);
    let (mut sent, mut waits) = (0, Vec::new());
    while sent < count {
        // A frame each millisecond at most, as a broker gathers them.
        sleep(Duration::from_secs_f64(sent as f64 * each + 0.001).saturating_sub(began.elapsed()));
        let due = ((began.elapsed().as_secs_f64() / each) as usize)
            .min(sent + FRAME / batch)
            .clamp(sent + 1, count);
        append(traffic.frame(due - sent))?;
        let now = began.elapsed();
        store
            .are_writers_late
            .store(now > Duration::from_secs_f64(sent as f64 * each + store.settings.late / 1e3), Relaxed);
        let ticks = waits.len() as u64..(due as f64 * each * 1e3) as u64;
        waits.extend(ticks.map(|tick| now.saturating_sub(Duration::from_millis(tick))));
        sent = due;
    }
    Ok(waits)
}

fn flood(store: &Store, traffic: &mut Traffic, append: impl FnMut(Buffer) -> Result<()>) -> Result<()> {
    let (frames, made) = mpsc::sync_channel(4);
    let (batch, total) = (store.settings.batch, store.settings.total * 1_000_000);
    store.are_writers_late.store(true, Relaxed);
    thread::scope(|scope| {
        let count = FRAME / batch;
        scope.spawn(move || (0..total / batch / count).try_for_each(|_| frames.send(traffic.frame(count))));
        made.into_iter().try_for_each(append)
    })
}

/// Stops as a crash would, but for the checkpoint that is under way. That one's time counts.
fn write(store: &Store, traffic: &mut Traffic) -> Result<()> {
    let (settings, began, peak) = (&store.settings, Instant::now(), &AtomicU64::new(0));
    let start = store.checkpoint.lock().unwrap().clone();
    let (mut log, mut closed) = (SharedLog::at(store, start.replay_from, 0, start.ends), Vec::new());
    let files_in_a_step = if settings.sorts_from_memory() { settings.run * MB / FILE } else { 1 };
    // Writers wait here when memory is full. An index is small, so several of those may queue.
    let (steps, queued) = mpsc::sync_channel(if settings.sorts_from_memory() { 0 } else { 4 });
    store.has_writers.store(true, Relaxed);
    thread::scope(|scope| {
        let saver = scope.spawn(|| queued.into_iter().try_for_each(|closed| save(store, closed)));
        let sorter = scope.spawn(|| {
            while store.has_writers.load(Relaxed) {
                peak.fetch_max(store.device.room()?, Relaxed);
                store.remove_expired()?;
                if !once::sort(store, false)? {
                    sleep(Duration::from_millis(20));
                }
            }
            Ok(())
        });
        let append = |mut frame: Buffer| {
            if !log.has_room_for(&frame) {
                closed.push(log.close());
            }
            if closed.len() == files_in_a_step {
                steps.send(std::mem::take(&mut closed)).expect("the last step was saved");
            }
            let kept = settings.keep.map_or(usize::MAX, |keep| keep * 1_000_000);
            store.expired_until.store(log.open.clock.saturating_sub(kept), Relaxed);
            log.append(&mut frame)
        };
        let waits = match settings.rate {
            Some(rate) => pace(store, traffic, rate, append),
            None => flood(store, traffic, append).map(|()| Vec::new()),
        };
        drop(steps);
        let saved = saver.join().unwrap();
        let stored = log.open.clock as f64;
        show("mb_s", stored / 1e6 / began.elapsed().as_secs_f64());
        show("written_so_far", store.device.written.load(Relaxed) as f64 / stored);
        show("read_so_far", store.device.read.load(Relaxed) as f64 / stored);
        peak.fetch_max(store.device.room().unwrap_or(0), Relaxed);
        let unsorted = store.tables().into_iter().filter(|table| !table.is_run).map(|table| table.len);
        show("unsorted_mb", unsorted.sum::<usize>() as f64 / 1e6);
        show("peak_room_mb", peak.load(Relaxed) as f64 / 1e6);
        store.has_writers.store(false, Relaxed);
        store.are_writers_late.store(false, Relaxed);
        let mut waits = saved.and(waits)?;
        waits.sort_unstable();
        if let Some(longest) = waits.last() {
            show("p99_ms", waits[waits.len() * 99 / 100].as_secs_f64() * 1e3);
            show("longest_ms", longest.as_secs_f64() * 1e3);
        }
        sorter.join().unwrap()
    })
}

/// Finds every log's end from the disk alone, and returns the bytes that the store has taken.
fn restart(store: &Store, ends: &[usize]) -> Result<usize> {
    let (began, read) = (Instant::now(), store.device.read.load(Relaxed));
    let checkpoint = store.read_checkpoint()?;
    let mut log = SharedLog::at(store, checkpoint.replay_from, checkpoint.clock, checkpoint.ends.clone());
    *store.checkpoint.lock().unwrap() = checkpoint;
    let mut closed = Vec::new();
    while log.replay()? {
        closed.push(log.close());
    }
    assert!(log.open.ends == ends, "a restart has lost batches");
    show("restart_ms", began.elapsed().as_secs_f64() * 1e3);
    show("restart_mb", (store.device.read.load(Relaxed) - read) as f64 / 1e6);
    save(store, closed).map(|()| log.open.clock)
}

/// Checks a log's next batches. Only a log that has lost its start may begin at any number.
fn check(store: &Store, log: usize, next: &mut Option<usize>, bytes: &[u8]) {
    let is_whole = class_of(log) == LONG || store.expired_until.load(Relaxed) == 0;
    for batch in batches(bytes) {
        batch.verify();
        assert_eq!(
            (batch.log(), batch.number()),
            (log, next.unwrap_or(if is_whole { 0 } else { batch.number() }))
        );
        *next = Some(batch.number() + 1);
    }
}

fn check_end(store: &Store, log: usize, next: Option<usize>, end: usize) {
    let may_be_empty = end == 0 || class_of(log) != LONG && store.expired_until.load(Relaxed) > 0;
    assert!(next.map_or(may_be_empty, |next| next == end), "log {log} lacks its end");
}

/// Reads each of these logs by itself, as consumers do. A reader has one read under way at a time.
fn replay_each(store: &Store, name: &str, logs: &[usize], ends: &[usize]) -> Result<()> {
    let (device, tables, bytes) = (&store.device, &store.tables(), &AtomicU64::new(0));
    let (began, reads, read) = (Instant::now(), device.reads.load(Relaxed), device.read.load(Relaxed));
    let replay = |&log: &usize| {
        let mut next = None;
        for table in tables.iter().filter(|table| table.classes & class_of(log) != 0) {
            table.read_log(device, log, |extent| {
                bytes.fetch_add(extent.len() as u64, Relaxed);
                check(store, log, &mut next, extent);
            })?;
        }
        check_end(store, log, next, ends[log]);
        Ok(())
    };
    thread::scope(|scope| -> Result<()> {
        let shares = logs.chunks(logs.len().div_ceil(READERS));
        let readers: Vec<_> =
            shares.map(|logs| scope.spawn(move || logs.iter().try_for_each(replay))).collect();
        readers.into_iter().try_for_each(|reader| reader.join().unwrap())
    })?;
    let mb = bytes.load(Relaxed) as f64 / 1e6;
    show(&format!("{name}_mb_s"), mb / began.elapsed().as_secs_f64());
    show(&format!("{name}_reads_a_mb"), (device.reads.load(Relaxed) - reads) as f64 / mb);
    show(&format!("{name}_read"), (device.read.load(Relaxed) - read) as f64 / 1e6 / mb);
    Ok(())
}

/// Reads all logs together, table by table, and returns their bytes.
fn replay_all(store: &Store, ends: &[usize]) -> Result<usize> {
    let (images, loaded) = mpsc::sync_channel(1);
    let (mut next, mut bytes) = (vec![None; ends.len()], 0);
    thread::scope(|scope| {
        scope.spawn(move || store.tables().iter().try_for_each(|table| images.send(table.load(store)).ok()));
        for image in loaded {
            let image = image?;
            for log in image.index.logs_of(store.live_classes(&image.table)) {
                for extent in image.index.extents(log) {
                    bytes += extent.len();
                    check(store, log, &mut next[log], &image.bytes[extent]);
                }
            }
        }
        (0..ends.len()).for_each(|log| check_end(store, log, next[log], ends[log]));
        Ok(bytes)
    })
}

/// Nine logs in ten expire at once.
fn free(store: &Store, stored: usize, ends: &[usize]) -> Result<()> {
    let device = &store.device;
    let (began, read, written) = (Instant::now(), device.read.load(Relaxed), device.written.load(Relaxed));
    store.expired_until.store(stored, Relaxed);
    store.remove_expired()?;
    let after_removal = device.room()?;
    if store.settings.punch {
        let holes: Result<usize> = store.tables().iter().map(|table| table.punch(store, LONG)).sum();
        show("holes", holes? as f64);
    } else {
        while once::sort(store, true)? {}
    }
    show("free_ms", began.elapsed().as_secs_f64() * 1e3);
    show("free_read", (device.read.load(Relaxed) - read) as f64 / stored as f64);
    show("free_written", (device.written.load(Relaxed) - written) as f64 / stored as f64);
    let kept = replay_all(store, ends)? as f64;
    show("room_at_once", after_removal as f64 / kept);
    show("room_in_the_end", device.room()? as f64 / kept);
    Ok(())
}

fn measure(store: &Store) -> Result<()> {
    let (settings, mut traffic) = (&store.settings, Traffic::new(&store.settings));
    write(store, &mut traffic)?;
    store.remove_spares()?;
    let ends = &traffic.ends;
    let stored = restart(store, ends)?;
    if settings.brief {
        return Ok(());
    }
    let began = Instant::now();
    while once::sort(store, true)? {}
    show("sort_s", began.elapsed().as_secs_f64());
    show("written", store.device.written.load(Relaxed) as f64 / stored as f64);
    show("syncs", store.device.syncs.load(Relaxed) as f64);
    let sample: Vec<_> = (0..64).map(|at| (2 * at + 1) * settings.logs / 128).collect();
    replay_each(store, "each", &sample, ends)?;
    replay_each(store, "first", &[0], ends)?;
    let began = Instant::now();
    show("all_mb_s", replay_all(store, ends)? as f64 / 1e6 / began.elapsed().as_secs_f64());
    free(store, stored, ends)
}

fn main() -> Result<()> {
    let store = Store::new(Settings::parse())?;
    measure(&store)?;
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
    println!("memory_mb={}", peak.and_then(|kb| kb.parse::<u64>().ok()).unwrap_or(0) / 1000);
    std::fs::remove_dir_all(&store.settings.folder)
}
