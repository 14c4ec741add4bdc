//! Measures the store alone on a real folder: the wait for a sync, CPU by lane, memory, and recovery.
//!
//!     cargo run --release -p shoal-storage --example load -- DIR LOGS BATCH_BYTES BATCHES_A_SECOND SECONDS [replay]
//!
//! With `replay`, a reader goes through what earlier runs left in the folder, as fast as it can.

use std::collections::VecDeque;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use shoal_base::{LeaderEpoch, Moment, NewBatch, Now, PartitionId, Retention, Sequence, TopicId, Version};
use shoal_disk::FolderDisk;
use shoal_storage::{Job, Lane, Lookup, Store};

const PRODUCERS: u64 = 2;

fn thread_cpu() -> Duration {
    let stats = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(stats.split(' ').next().and_then(|nanos| nanos.parse().ok()).unwrap_or(0))
}

fn main() -> std::io::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let [logs, bytes, rate, seconds] = [2, 3, 4, 5].map(|at| args[at].parse::<u64>().expect("a number"));
    let partition = |index: u64| PartitionId { topic: TopicId(1), index: (index % logs) as u32 };
    let disk = &FolderDisk::new(&args[1])?;
    let began = Instant::now();
    let mut store = Store::recover(disk)?;
    let kept: u64 = store.partitions().filter_map(|id| store.log(id)).map(|log| log.bytes()).sum();
    println!("recovered {} MB in {:.2?}", kept >> 20, began.elapsed());
    store.set_version(Version::V12);
    (0..logs).for_each(|index| store.open(partition(index), Retention::default()));

    let (report, reports) = mpsc::channel();
    thread::scope(|scope| {
        let lanes = [Lane::Wal, Lane::Background, Lane::Read].map(|lane| {
            let ((submit, jobs), report) = (mpsc::channel::<Job>(), report.clone());
            scope.spawn(move || {
                let count = jobs.iter().map_while(|job| report.send(job.run(disk)).ok()).count();
                println!("{lane:?}: {count} jobs, {:.2?} of CPU", thread_cpu());
            });
            submit
        });
        let (began, cpu_before, records) = (Instant::now(), thread_cpu(), vec![7; bytes as usize]);
        let due = |batch: u64| Duration::from_secs_f64(batch as f64 / rate as f64);
        let (mut sent, mut unsynced, mut waits, mut jobs) = (0, VecDeque::new(), Vec::new(), Vec::new());
        let mut polls = Vec::new();
        let (mut replaying, mut replayed) = ((args.len() > 6).then_some((0, 0)), 0);
        while (waits.len() as u64) < rate * seconds {
            let idle = due(sent).saturating_sub(began.elapsed()).max(Duration::from_micros(100));
            let done = reports.recv_timeout(idle);
            let elapsed = began.elapsed();
            let now = Now { at: Moment::START + elapsed, unix_ms: elapsed.as_millis() as i64 };
            done.into_iter().chain(reports.try_iter()).for_each(|done| store.handle_done(now, done));
            while let Some((_, due)) = unsynced.pop_front_if(|(lsn, _)| *lsn <= store.synced()) {
                waits.push(elapsed - due);
            }
            while sent < rate * seconds && due(sent) <= elapsed && !store.health(now).congested {
                let id = partition(sent);
                let end = store.log(id).expect("it is open").end();
                let sequence =
                    Sequence { producer: (sent / logs % PRODUCERS) as i64, epoch: 0, first: 0, last: 0 };
                store.append(
                    now,
                    id,
                    NewBatch::wrap(&records, 1, 0, Some(sequence)).place(end, LeaderEpoch(0)),
                );
                store.commit(id, end);
                assert!(matches!(store.read(id, end, end + 1, 0), Lookup::Found(_)));
                unsynced.push_back((store.written(), due(sent)));
                sent += 1;
            }
            if let Some((index, from)) = &mut replaying
                && let Lookup::Found(batches) = store.read(partition(*index), *from, i64::MAX, 1 << 20)
            {
                replayed += batches.iter().map(|batch| batch.len()).sum::<usize>();
                (*index, *from) =
                    batches.last().map_or((*index + 1, 0), |last| (*index, last.header().end_offset()));
            }
            while store.next_notice().is_some() {}
            let before = Instant::now();
            store.poll(now, &mut jobs);
            polls.push(before.elapsed());
            jobs.drain(..)
                .for_each(|job| lanes[job.lane() as usize].send(job).expect("lanes outlive the load"));
        }
        waits.sort_unstable();
        let [p50, p99, p999] = [500, 990, 999].map(|permille| waits[waits.len() * permille / 1000]);
        println!(
            "waits: p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}, most {:.1?}",
            waits[waits.len() - 1]
        );
        polls.sort_unstable();
        println!("the longest polls: {:.1?}", &polls[polls.len().saturating_sub(16)..]);
        println!("loop: {:.2?} of CPU, {} MB replayed", thread_cpu() - cpu_before, replayed >> 20);
    });
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    let io = fs::read_to_string("/proc/self/io").unwrap_or_default();
    io.lines().filter(|line| line.starts_with("write_bytes")).for_each(|line| println!("{line}"));
    Ok(())
}
