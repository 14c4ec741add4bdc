//! A full disk gets back the room that the write-ahead log took.

use std::time::Duration;

use shoal_base::{Batch, LeaderEpoch, NewBatch, Retention, Version};
use shoal_disk::Disk;
use shoal_storage::{Limits, Store};

use crate::rig::{LANES, P, Rig, keep_all, partition};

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

fn with_real_limits() -> Rig {
    let disk = shoal_disk::MemoryDisk::new();
    let mut rig = Rig::with(Store::recover_with(&disk, Limits::default()).unwrap(), disk);
    rig.store.set_version(Version::V12);
    rig
}

fn append(rig: &mut Rig, index: u32, size: usize) -> Batch {
    let id = partition(index);
    let batch =
        NewBatch::wrap(&vec![7; size], 1, 0, None).place(rig.store.log(id).unwrap().end(), LeaderEpoch(0));
    rig.store.append(rig.now, id, batch.clone());
    batch
}

/// Each step takes 10 ms. With many logs some work takes several polls, which [`Rig::settle`] does not allow for.
fn run(rig: &mut Rig, steps: u32) {
    for _ in 0..steps {
        rig.tick(Duration::from_millis(10));
        rig.poll();
        LANES.into_iter().for_each(|lane| rig.run_one(lane));
        LANES.into_iter().for_each(|_| rig.report_one());
    }
}

/// See `journal/bugs/deleted-topic-keeps-its-room-behind-one-small-segment.md`.
#[test]
fn removed_logs_whose_batches_are_smaller_than_a_block_give_back_their_room() {
    let (mut rig, mut kept) = (with_real_limits(), Vec::new());
    (0..=100).for_each(|index| rig.lead(partition(index), Retention::default()));
    for _ in 0..100 {
        kept.push(append(&mut rig, 0, 3500));
        (1..=100).for_each(|index| drop(append(&mut rig, index, 3500)));
        run(&mut rig, 5);
    }
    run(&mut rig, 2000);
    let used = rig.disk.used_bytes();
    rig.disk.set_capacity(Some(used));
    append(&mut rig, 1, 10);
    run(&mut rig, 2000);
    (1..=100).for_each(|index| rig.store.remove(partition(index)));
    run(&mut rig, 2000);
    assert!(rig.disk.used_bytes() < used - 20_000_000, "{} of {used} are left", rig.disk.used_bytes());
    assert_eq!(rig.read_all(P), kept);
}

/// See `journal/bugs/deleted-segments-wait-for-a-checkpoint-without-room.md`.
#[test]
fn the_reserve_has_a_block_for_each_log_that_has_one_small_batch() {
    let mut rig = with_real_limits();
    (0..10_000).for_each(|index| rig.lead(partition(index), Retention::default()));
    append(&mut rig, 0, 2 << 20);
    run(&mut rig, 2000);
    (0..10_000).for_each(|index| drop(append(&mut rig, index, 1)));
    run(&mut rig, 5);
    assert!(shoal_disk::Reserve::size_on(&rig.disk) > 10_000 * shoal_disk::BLOCK as u64);
}

/// The same. Here no checkpoint can be written for lack of an inode.
#[test]
fn a_store_that_is_stuck_frees_what_a_removed_log_has_in_its_own_files_and_in_shared_ones() {
    for size in [1000, 500_000] {
        let mut rig = with_real_limits();
        (0..3).for_each(|index| rig.lead(partition(index), Retention::default()));
        let mut kept = Vec::new();
        for _ in 0..140 {
            kept.push(append(&mut rig, 0, 100_000));
            append(&mut rig, 1, 100_000);
            rig.settle();
            (0..500_000 / size).for_each(|_| drop(append(&mut rig, 1, size)));
            rig.settle();
        }
        rig.wait(20);
        rig.disk.use_up_inodes(true);
        (0..3000).for_each(|_| drop(append(&mut rig, 2, 1000)));
        rig.wait(20);
        assert!(!rig.store.can_store(0), "a segment waits for an inode");
        let used = rig.disk.used_bytes();
        rig.store.remove(partition(1));
        rig.wait(5);
        assert!(rig.disk.used_bytes() < used - 50_000_000, "{} of {used} are left", rig.disk.used_bytes());
        assert_eq!(rig.read_all(P), kept);
    }
}

/// See `journal/bugs/erasure-misses-its-deadline-among-many-logs.md`. The 3,000 copies take half of the deadline.
#[test]
fn an_erasure_among_many_logs_begins_early_enough() {
    let mut rig = with_real_limits();
    rig.store.set_erasure_deadline(Duration::from_secs(15));
    (0..3000).for_each(|index| rig.lead(partition(index), Retention::default()));
    for first in (0..3000).step_by(100) {
        run(&mut rig, 5);
        (first..first + 100).for_each(|index| drop(append(&mut rig, index, 2100)));
    }
    run(&mut rig, 2000);
    let first_is_left = |rig: &Rig| rig.disk.files().iter().any(|(name, _)| name == "journal-shared-0");
    assert!(first_is_left(&rig));
    rig.store.remove(P);
    for _ in 0..6000 {
        rig.tick(Duration::from_micros(2500));
        for _ in 0..2 {
            rig.poll();
            LANES.into_iter().for_each(|lane| rig.run_one(lane));
            LANES.into_iter().for_each(|_| rig.report_one());
        }
    }
    assert!(!first_is_left(&rig));
}
