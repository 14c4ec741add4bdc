//! A write of the WAL may be queued behind another. It never reaches the disk before that one, nor without it.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{Batch, BrokerId, LeaderEpoch, NewBatch, Version, thresholds};
use shoal_disk::MemoryDisk;
use shoal_storage::{Identity, Lane, Limits, Store};

use crate::faults::{ENOSPC, for_seeds, scripted};
use crate::rig::{P, Rig, keep_all};

const MB: usize = 1 << 20;

fn rig_with_usual_limits() -> Rig {
    let disk = MemoryDisk::new();
    let mut rig = Rig::with(Store::recover_with(&disk, Limits::default()).unwrap(), disk);
    rig.store.set_version(Version::V12);
    rig.lead(P, keep_all());
    rig.append(None);
    rig
}

fn hand_in(rig: &mut Rig, size: usize) -> Batch {
    let offset = rig.log().end();
    let batch = NewBatch::wrap(&vec![offset as u8; size], 1, 0, None).place(offset, LeaderEpoch(0));
    rig.store.append(rig.now, P, batch.clone());
    rig.poll();
    batch
}

fn finish_write(rig: &mut Rig) {
    rig.run_one(Lane::Wal);
    rig.report_one();
}

fn queue_small_frames() {
    thresholds::lower([("storage: weight of a queued frame", 1)].into());
}

#[test]
fn only_a_large_frame_is_queued_and_only_one() {
    let mut rig = rig_with_usual_limits();
    let in_flight = [100, 100, MB, MB].map(|size| (hand_in(&mut rig, size), rig.jobs_in(Lane::Wal)).1);
    assert_eq!(in_flight, [1, 1, 2, 2]);

    // The store has yet to hear of the first.
    rig.run_one(Lane::Wal);
    rig.run_one(Lane::Wal);
    assert_eq!(rig.after_power_cut(0).log().end(), 4);
}

#[test]
fn a_queued_frame_is_not_written_behind_one_that_found_no_room() {
    let mut rig = rig_with_usual_limits();
    Identity::claim(&rig.disk, BrokerId(1), 1).unwrap();
    let batches = [2 * MB, MB].map(|size| hand_in(&mut rig, size));
    let synced = rig.store.synced();
    rig.disk.set_error_number(Some(ENOSPC));
    rig.disk.fail_calls(rig.disk.calls()..u64::MAX);
    rig.run_one(Lane::Wal);
    rig.disk.fail_calls(0..0);
    rig.report_one();
    finish_write(&mut rig);
    assert_eq!((rig.store.synced(), rig.store.unstored_from(P)), (synced, Some(1)));
    let after = rig.after_power_cut(0);
    assert!(
        Identity::read(&after.disk).unwrap().disk.is_some(),
        "a frame that was never synced passes for a loss"
    );

    rig.wait(1);
    assert_eq!(rig.after_power_cut(0).read_all(P)[1..], batches);
}

#[test]
fn damage_to_a_frame_with_one_queued_behind_it_is_a_loss() {
    let mut rig = rig_with_usual_limits();
    Identity::claim(&rig.disk, BrokerId(1), 1).unwrap();
    (0..2).for_each(|_| drop(hand_in(&mut rig, MB)));
    (0..2).for_each(|_| finish_write(&mut rig));
    rig.disk.flip_bit("journal-shared-0", 8000);
    let after = rig.after_power_cut(0);
    assert_eq!((after.log().end(), Identity::read(&after.disk).unwrap().disk), (1, None));
}

#[test]
fn the_wait_behind_another_write_does_not_make_a_write_late() {
    let mut rig = rig_with_usual_limits();
    (0..2).for_each(|_| drop(hand_in(&mut rig, MB)));
    for _ in 0..2 {
        rig.tick(Duration::from_millis(400));
        assert_eq!(rig.store.health(rig.now).stall, None);
        finish_write(&mut rig);
    }
    (0..2).for_each(|_| drop(hand_in(&mut rig, MB)));
    finish_write(&mut rig);
    rig.tick(Duration::from_millis(600));
    assert!(rig.store.health(rig.now).stall.is_some(), "a queued write that hangs goes unnoticed");
}

#[test]
fn with_queued_writes_it_matches_its_twin_through_power_cuts_and_full_disks() {
    queue_small_frames();
    for_seeds(100, |seed| {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut rig, mut script) = scripted(seed, 0, 0..0);
        Identity::claim(&rig.disk, BrokerId(1), 1).unwrap();
        for _ in 0..6 {
            for _ in 0..rng.random_range(0..900) {
                script.step(&mut rig);
                if rng.random_ratio(1, 100) {
                    let room = rng.random_range(0..20_000);
                    rig.disk.set_capacity(rng.random::<bool>().then(|| rig.disk.used_bytes() + room));
                }
            }
            let synced = rig.store.synced();
            rig = rig.after_power_cut(rng.random());
            script.resume(&mut rig, synced);
            assert!(Identity::read(&rig.disk).unwrap().disk.is_some(), "a power cut passes for a loss");
        }
    });
}

#[test]
fn with_queued_writes_power_can_fail_at_every_disk_call() {
    queue_small_frames();
    for call in 0..scripted(0, 1000, 0..0).0.disk.calls() {
        let (rig, mut script) = scripted(0, 1000, call..u64::MAX);
        script.resume(&mut rig.after_power_cut(call), rig.store.synced());
    }
}
