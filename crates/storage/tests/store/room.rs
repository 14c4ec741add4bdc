//! A full disk gets back the room that the write-ahead log took.

use std::time::Duration;

use shoal_base::{LeaderEpoch, NewBatch, Retention};
use shoal_disk::Disk;
use shoal_storage::{Limits, Store};

use crate::rig::{P, Rig, keep_all, partition};

fn wal_bytes(rig: &Rig) -> u64 {
    rig.disk.files().iter().filter(|(name, _)| name.starts_with("journal-")).map(|(_, size)| size).sum()
}

/// A start removes the segments that no checkpoint names, and another program may take their room before they
/// are written again. The records are then only in the write-ahead log, so removing their log frees no file.
#[test]
fn removing_a_log_makes_room_although_only_the_write_ahead_log_holds_its_records() {
    let disk = shoal_disk::MemoryDisk::new();
    let mut rig = Rig::with(Store::recover_with(&disk, Limits::default()).unwrap(), disk);
    rig.lead(P, keep_all());
    rig.fill(5000);
    assert!(wal_bytes(&rig) > 16 << 20 && rig.segment_files().is_empty());

    rig.disk.set_capacity(Some(rig.disk.used_bytes()));
    rig.wait(2);
    rig.store.remove(P);
    rig.wait(60);
    assert!(!rig.store.health(rig.now).full);

    rig.lead(P, keep_all());
    let written = rig.fill(300);
    let disk = rig.disk.copy();
    disk.cut_power(1);
    let mut restarted = Rig::with(Store::recover_with(&disk, Limits::default()).unwrap(), disk);
    assert_eq!(restarted.read_all(P), written);
}

/// See `journal/bugs/start-on-a-full-disk-crawls.md`.
#[test]
fn a_start_on_a_full_disk_takes_few_syncs_for_many_pieces() {
    const LOGS: u32 = 1000;
    let disk = shoal_disk::MemoryDisk::new();
    let mut rig = Rig::with(Store::recover_with(&disk, Limits::default()).unwrap(), disk);
    (0..LOGS).for_each(|index| rig.lead(partition(index), Retention::default()));
    for offset in 0..30 {
        let batch = NewBatch::wrap(&[7; 1200], 1, 0, None).place(offset, LeaderEpoch(0));
        (0..LOGS).for_each(|index| rig.store.append(rig.now, partition(index), batch.clone()));
        rig.settle();
    }
    let disk = rig.disk.copy();
    rig.segment_files().iter().for_each(|(name, _)| disk.remove(name).unwrap());
    disk.sync_names().unwrap();
    disk.set_capacity(Some(disk.used_bytes()));

    let before = disk.syncs();
    let mut rig = Rig::with(Store::recover_with(&disk, Limits::default()).unwrap(), disk);
    let (files, syncs) = (rig.segment_files().len(), rig.disk.syncs() - before);
    assert!(files > 500 && syncs < 200, "{syncs} syncs for {files} files");
    assert!((0..LOGS).all(|index| rig.read_all(partition(index)).len() == 30));
}

/// Other programs cannot add to this, as they can to the time on a clock.
fn cpu_time_of_this_thread() -> Duration {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    let user_ticks = stat.rsplit_once(") ").unwrap().1.split(' ').nth(11).unwrap();
    Duration::from_millis(10 * user_ticks.parse::<u64>().unwrap())
}

/// See `journal/bugs/deletion-on-full-disk-hangs.md`.
#[test]
fn removing_a_log_of_many_segments_from_a_disk_that_takes_no_writes_holds_up_no_turn() {
    let disk = shoal_disk::MemoryDisk::new();
    let mut rig = Rig::with(Store::recover_with(&disk, Limits::default()).unwrap(), disk);
    rig.lead(P, Retention { segment_bytes: 1, ..keep_all() });
    rig.fill(2);
    rig.disk.use_up_inodes(true);
    for offset in 2..100_000 {
        rig.store.append(rig.now, P, NewBatch::wrap(&[7; 100], 1, 0, None).place(offset, LeaderEpoch(0)));
    }
    rig.wait(1);
    assert!(!rig.store.can_store(0), "the segments wait for inodes");

    let before = cpu_time_of_this_thread();
    rig.store.remove(P);
    rig.settle();
    let took = cpu_time_of_this_thread() - before;
    assert!(took < Duration::from_secs(2), "it took {took:?}");
}
