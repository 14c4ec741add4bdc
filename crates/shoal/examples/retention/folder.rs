//! Work on the folder of a broker. Filling it through the store is many times quicker than through clients.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use rustix::fs::{Advice, fadvise};
use shoal_base::{Date, Moment, NewBatch, Now, Retention};
use shoal_disk::FolderDisk;
use shoal_storage::{Log, Lookup, Store};

use crate::{LOGS, SEGMENT_BYTES};

/// Bytes appended at once.
const STEP: usize = 40 << 20;
const DAY_MS: i64 = 24 * 60 * 60 * 1000;

pub fn unix_ms() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("it is after 1970").as_millis() as i64
}

/// Records are a second apart in each log, and begin six days ago, within the default retention.
pub fn fill(data: &Path, bytes: u64, record: &[u8], unix_ms: i64) -> Result<()> {
    let disk = FolderDisk::new(data.join("logs"))?;
    let (mut store, now) = (Store::recover(&disk)?, Now { at: Moment::START, unix_ms });
    let logs: Vec<_> = store.partitions().collect();
    ensure!(logs.len() == LOGS as usize, "the broker has {} logs", logs.len());
    logs.iter()
        .for_each(|&id| store.open(id, Retention { segment_bytes: SEGMENT_BYTES, ..Retention::default() }));
    while logs.iter().filter_map(|&id| store.log(id)).map(Log::bytes).sum::<u64>() < bytes {
        for &id in logs.iter().cycle().take(STEP / record.len() / logs.len() * logs.len()) {
            let log = store.log(id).expect("it is open");
            let (end, epoch) = (log.end(), log.stamp().context("the log has had no leader")?);
            let timestamp = unix_ms - 6 * DAY_MS + end * 1000;
            store.append(now, id, NewBatch::wrap(record, 1, timestamp, None).place(end, epoch));
            store.commit(id, end);
        }
        work(&mut store, &disk, now);
        ensure!(!store.health(now).full && store.health(now).failed.is_none(), "the disk takes no more");
    }
    Ok(())
}

/// Makes it as if the broker had run for this long, since a cluster of one counts no other time as age.
pub fn age(data: &Path, by_ms: i64) -> Result<()> {
    let disk = FolderDisk::new(data.join("logs"))?;
    let (mut store, now) = (Store::recover(&disk)?, Now::default());
    let later = Now { at: now.at + Duration::from_millis(by_ms as u64), unix_ms: by_ms };
    [now, later].into_iter().for_each(|now| store.set_date(Date::by_own_clock(now)));
    let any = store.partitions().next().context("there are no logs")?;
    store.touch(any);
    work(&mut store, &disk, later);
    Ok(())
}

/// Of the record in the middle of a log.
pub fn middle_timestamp(data: &Path) -> Result<i64> {
    let disk = FolderDisk::new(data.join("logs"))?;
    let (mut store, now) = (Store::recover(&disk)?, Now::default());
    let log = store.partitions().filter_map(|id| Some((store.log(id)?.end(), id))).max();
    let (end, id) = log.context("there are no logs")?;
    loop {
        match store.read(id, end / 2, end, 0) {
            Lookup::Found(batches) => return Ok(batches[0].header().max_timestamp()),
            other => ensure!(other == Lookup::Loading, "the log is damaged"),
        }
        work(&mut store, &disk, now);
    }
}

/// Runs jobs until there are none. The WAL's go first, which makes the writes to segments large.
fn work(store: &mut Store, disk: &FolderDisk, now: Now) {
    let mut jobs = Vec::new();
    loop {
        store.poll(now, &mut jobs);
        let Some(first) = (0..jobs.len()).min_by_key(|&at| jobs[at].lane()) else { return };
        store.handle_done(now, jobs.remove(first).run(disk));
    }
}

/// Of the segments and the shared files.
pub fn size(data: &Path) -> Result<u64> {
    let entries = fs::read_dir(data.join("logs"))?.flatten();
    let segments = entries.filter(|entry| {
        entry.file_name().to_str().is_some_and(|it| it.ends_with(".log") || it.contains("shared"))
    });
    Ok(segments.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum())
}

/// Leaves the page cache as empty of these files as a power cut would.
pub fn drop_from_cache(data: &Path) -> Result<()> {
    for entry in fs::read_dir(data.join("logs"))? {
        if let Ok(file) = fs::File::open(entry?.path()) {
            fadvise(&file, 0, None, Advice::DontNeed)?;
        }
    }
    Ok(())
}
