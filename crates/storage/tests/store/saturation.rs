//! A disk that cannot write every byte twice is spared the second write of medium batches too.

use std::time::Duration;

use shoal_base::{Batch, LeaderEpoch, NewBatch, Offset, PartitionId, Retention, Version};
use shoal_disk::MemoryDisk;
use shoal_storage::{Lane, Limits, Store};

use crate::rig::{P, Rig, partition};

const OTHER: PartitionId = partition(1);
const MEDIUM: usize = 1600;
const MB: usize = 1 << 20;
const HOUR: Duration = Duration::from_secs(3600);

fn kept_for(max_age: Duration) -> Retention {
    Retention { delete: true, max_age: Some(max_age), segment_bytes: 1 << 30, ..Retention::default() }
}

fn rig_with(other: Retention) -> Rig {
    let mut rig = unwritten_rig_with(other);
    rig.append(None);
    rig
}

fn unwritten_rig_with(other: Retention) -> Rig {
    let disk = MemoryDisk::new();
    let mut rig = Rig::with(Store::recover_with(&disk, Limits::default()).unwrap(), disk);
    rig.store.set_version(Version::V12);
    rig.lead(P, kept_for(HOUR));
    rig.lead(OTHER, other);
    rig
}

fn hand_in(rig: &mut Rig, id: PartitionId, size: usize) -> Batch {
    let offset = rig.store.log(id).unwrap().end();
    let records = Vec::from_iter((0..size).map(|at| (at / 7 + offset as usize) as u8));
    let batch = NewBatch::wrap(&records, 1, rig.now.unix_ms, None).place(offset, LeaderEpoch(0));
    rig.store.append(rig.now, id, batch.clone());
    rig.store.commit(id, Offset::MAX);
    batch
}

/// Writes a frame of so many medium batches each 100 ms for two seconds, of which the disk takes `took_ms`.
/// One in ten is of `OTHER`. Returns those of `P`, and the percentage of the second second's bytes that were written once.
fn write(rig: &mut Rig, batches: usize, took_ms: u64) -> (Vec<Batch>, usize) {
    let (mut all, mut before) = (Vec::new(), 0);
    for frame in 0..20 {
        if frame == 10 {
            before = rig.store.bytes_written_once();
        }
        for n in 0..batches {
            let id = if n % 10 == 9 { OTHER } else { P };
            all.extend(Some(hand_in(rig, id, MEDIUM)).filter(|_| id == P));
        }
        rig.poll();
        rig.tick(Duration::from_millis(took_ms));
        rig.settle();
        rig.tick(Duration::from_millis(100 - took_ms));
    }
    let percent = 100 * (rig.store.bytes_written_once() - before) as usize / (10 * batches * all[0].len());
    (all, percent)
}

fn bytes_in_files_of(rig: &Rig, id: PartitionId) -> usize {
    let files = rig.segment_files().into_iter().filter(|(name, _)| name.starts_with(&format!("{id}-")));
    files.map(|(_, size)| size as usize).sum()
}

#[test]
fn medium_batches_are_written_once_only_while_the_disk_is_busy_with_large_frames() {
    let mut rig = rig_with(kept_for(HOUR));
    let loads = [(200, 40), (50, 95), (200, 95), (100, 40), (50, 95), (200, 95), (200, 20)];
    let percents = loads.map(|(batches, took_ms)| write(&mut rig, batches, took_ms).1);
    assert_eq!(percents, [0, 0, 100, 100, 0, 100, 0]);
}

#[test]
fn a_disk_whose_small_writes_take_as_long_is_not_saturated() {
    let mut rig = unwritten_rig_with(kept_for(HOUR));
    write(&mut rig, 1, 80);
    assert_eq!(write(&mut rig, 400, 95).1, 0);
}

#[test]
fn medium_batches_are_read_back_from_shared_files_and_from_their_replay() {
    let mut rig = rig_with(kept_for(HOUR));
    let (batches, _) = write(&mut rig, 400, 95);
    assert!(rig.after_power_cut(0).read_all(P)[1..] == batches);
    rig.wait(60);
    assert!(bytes_in_files_of(&rig, P) < batches.len() * MEDIUM / 3);
    assert!(rig.after_power_cut(0).read_all(P)[1..] == batches);
}

#[test]
fn a_replay_does_not_copy_medium_batches_out_of_shared_files() {
    let mut rig = rig_with(kept_for(HOUR));
    let (batches, _) = write(&mut rig, 400, 95);
    let disk = rig.disk.copy();
    let mut rig = Rig::with(Store::recover_with(&disk, Limits::default()).unwrap(), disk);
    rig.wait(60);
    assert!(bytes_in_files_of(&rig, P) < batches.len() * MEDIUM / 3);
    assert!(rig.after_power_cut(0).read_all(P)[1..] == batches);
}

#[test]
fn a_log_that_would_outlive_most_of_a_shared_file_does_not_point_into_it() {
    let forever = Retention { delete: false, ..kept_for(HOUR) };
    let compacted = Retention { compact: true, ..kept_for(HOUR) };
    let others = [kept_for(HOUR / 2), kept_for(24 * HOUR), forever, compacted];
    assert_eq!(others.map(|other| write(&mut rig_with(other), 200, 95).1), [100, 90, 90, 90]);
}

#[test]
fn crowded_tails_do_not_copy_batches_whose_shared_frame_is_on_its_way() {
    let mut rig = rig_with(kept_for(HOUR));
    for _ in 0..15 {
        hand_in(&mut rig, partition(0), MB / 2);
        hand_in(&mut rig, partition(1), MB / 2);
        rig.settle();
    }
    let late = partition(2);
    rig.lead(late, kept_for(HOUR));
    (0..2).for_each(|_| drop(hand_in(&mut rig, P, MB)));
    rig.poll();
    // Its tail is the longest, and none of it is synced when the write before it leaves the tails crowded.
    (0..12).for_each(|_| drop(hand_in(&mut rig, late, MB)));
    rig.run_one(Lane::Wal);
    rig.report_one();
    rig.wait(60);
    assert!(bytes_in_files_of(&rig, late) < MB, "{} bytes", bytes_in_files_of(&rig, late));
}
