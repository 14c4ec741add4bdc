//! What a design costs after the writing: restart, a cold replay of one log, and room that is not freed.
//!
//!     DESIGN=segments|shared|hybrid cargo run --release -p shoal-storage --example load -- DIR ...
//!     DESIGN=... cargo run --release -p shoal-storage --example rivals -- DIR

use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fs, io};

use shoal_base::{Now, Retention};
use shoal_disk::FolderDisk;
use shoal_storage::{Limits, Lookup, Store};

fn drop_from_cache(dir: &str) -> io::Result<()> {
    let script = "cd $0; sync *; for file in *; do dd if=$file iflag=nocache count=0 status=none; done";
    Command::new("sh").args(["-c", script, dir]).status().map(drop)
}

fn counted_mb(name: &str) -> u64 {
    let io = fs::read_to_string("/proc/self/io").unwrap_or_default();
    io.lines().find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok()).unwrap_or(0) / 1_000_000
}

fn settle(store: &mut Store, disk: &FolderDisk, now: Now) {
    let mut jobs = Vec::new();
    loop {
        store.poll(now, &mut jobs);
        if jobs.is_empty() {
            return;
        }
        jobs.drain(..).for_each(|job| store.handle_done(now, job.run(disk)));
    }
}

fn main() -> io::Result<()> {
    let dir = env::args().nth(1).expect("a folder that `load` has filled");
    let (disk, mut now) = (FolderDisk::new(&dir)?, Now::default());
    drop_from_cache(&dir)?;
    let began = Instant::now();
    let mut store = Store::recover_with(&disk, Limits::of_design(&env::var("DESIGN").unwrap_or_default()))?;
    println!("restart: {:.2?}", began.elapsed());
    let mut logs: Vec<_> = store.partitions().collect();
    logs.sort_unstable();
    logs.iter().for_each(|&id| store.open(id, Retention::default()));

    drop_from_cache(&dir)?;
    let (began, read_before) = (Instant::now(), counted_mb("read_bytes: "));
    let (mut from, mut bytes) = (0, 0);
    while from < store.log(logs[0]).expect("it is open").end() {
        match store.read(now, logs[0], from, i64::MAX, 1 << 20) {
            Lookup::Found(batches) => batches.iter().for_each(|batch| {
                (from, bytes) = (batch.header().end_offset(), bytes + batch.len());
            }),
            _ => settle(&mut store, &disk, now),
        }
    }
    let (mb, read) = (bytes as f64 / 1e6, counted_mb("read_bytes: ") - read_before);
    println!("replay of {mb:.1} MB: {:.0} MB/s, {read} MB read", mb / began.elapsed().as_secs_f64());

    for kept in [logs.len(), logs.len() / 10] {
        logs.drain(kept..).for_each(|id| store.remove(id));
        let written_before = counted_mb("write_bytes: ");
        for _ in 0..60 {
            now.at = now.at + Duration::from_secs(1);
            settle(&mut store, &disk, now);
        }
        let files = fs::read_dir(&dir)?
            .flatten()
            .filter(|file| file.file_name() != "journal-0" && file.file_name() != "journal-1");
        let held =
            files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum::<u64>() / 1_000_000;
        let live =
            logs.iter().filter_map(|&id| store.log(id)).map(|log| log.bytes()).sum::<u64>() / 1_000_000;
        let written = counted_mb("write_bytes: ") - written_before;
        println!("{kept} logs: {held} MB held for {live} MB, after writing {written} MB");
    }
    Ok(())
}
