//! Whatever stops the store, it comes back in a state that it once had, with all that it reported synced.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{LeaderEpoch, NewBatch};
use shoal_disk::MemoryDisk;
use shoal_storage::{Lane, Limits, Store};

use crate::folder::Places;
use crate::rig::{P, Rig, keep_all};
use crate::twin::{Script, observe};

pub const EIO: i32 = 5;
pub const ENOSPC: i32 = 28;

/// `SHOAL_STORAGE_SEEDS=20` runs twenty times as many.
pub fn for_seeds(count: u64, test: impl Fn(u64)) {
    let factor = std::env::var("SHOAL_STORAGE_SEEDS").map_or(1, |factor| factor.parse().unwrap());
    for seed in 0..count * factor {
        crate::folder::SEED.set(seed);
        assert!(catch_unwind(AssertUnwindSafe(|| test(seed))).is_ok(), "seed {seed} failed");
    }
}

pub fn scripted(seed: u64, steps: usize, failing: Range<u64>) -> (Rig, Script) {
    scripted_with(seed, steps, failing, None)
}

fn scripted_with(seed: u64, steps: usize, failing: Range<u64>, error: Option<i32>) -> (Rig, Script) {
    let (mut rig, mut script) = (Rig::on(MemoryDisk::new()), Script::new(seed));
    if crate::bundles::ARE_FORCED.get() {
        rig.store.set_version(shoal_base::Version::V12);
    }
    let base = rig.disk.calls();
    rig.disk.set_error_number(error);
    rig.disk.fail_calls(base + failing.start..base.saturating_add(failing.end));
    (0..steps).for_each(|_| script.step(&mut rig));
    rig.disk.fail_calls(0..0);
    (rig, script)
}

#[test]
pub fn it_matches_its_twin_through_many_crashes_power_cuts_and_full_disks() {
    for_seeds(150, |seed| {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut rig, mut script) = scripted(seed, 0, 0..0);
        for _ in 0..8 {
            for _ in 0..rng.random_range(0..900) {
                script.step(&mut rig);
                if rng.random_ratio(1, 300) {
                    let room = rng.random_range(0..20_000);
                    rig.disk.set_capacity(rng.random::<bool>().then(|| rig.disk.used_bytes() + room));
                }
            }
            assert_eq!(rig.store.health(rig.now).failed, None);
            let synced = rig.store.synced();
            rig = if rng.random() { rig.after_power_cut(rng.random()) } else { Rig::on(rig.disk.copy()) };
            script.resume(&mut rig, synced);
        }
        rig.disk.set_capacity(None);
        (0..100).for_each(|_| script.step(&mut rig));
        rig.wait(5);
        assert_eq!(rig.store.synced(), rig.store.written());
        assert!(!rig.store.health(rig.now).full);
        script.resume(&mut rig.after_power_cut(seed), rig.store.synced());
    });
}

#[test]
pub fn power_can_fail_at_every_disk_call() {
    for_seeds(3, |seed| {
        for call in 0..scripted(seed, 1000, 0..0).0.disk.calls() {
            let (rig, mut script) = scripted(seed, 1000, call..u64::MAX);
            script.resume(&mut rig.after_power_cut(call), rig.store.synced());
        }
    });
}

#[test]
pub fn every_disk_call_can_fail_and_what_a_restart_then_shows_is_durable() {
    for_seeds(3, |seed| {
        for call in 0..scripted(seed, 1000, 0..0).0.disk.calls() {
            let (rig, mut script) = scripted(seed, 1000, call..call + 1);
            let mut restarted = Rig::on(rig.disk.copy());
            let mut cut = restarted.after_power_cut(call);
            script.resume(&mut restarted, rig.store.synced());
            script.resume(&mut cut, Places::default());
        }
    });
}

#[test]
pub fn every_disk_call_can_find_no_room() {
    for_seeds(2, |seed| {
        for call in 0..scripted(seed, 1000, 0..0).0.disk.calls() {
            let (rig, mut script) = scripted_with(seed, 1000, call..call + 1 + call % 3, Some(ENOSPC));
            let mut restarted = Rig::on(rig.disk.copy());
            let mut cut = restarted.after_power_cut(call);
            script.resume(&mut restarted, rig.store.synced());
            script.resume(&mut cut, Places::default());
        }
    });
}

#[test]
pub fn power_can_fail_at_every_disk_call_of_a_recovery() {
    for_seeds(30, |seed| {
        let (rig, script) = scripted(seed, 800, 150 + seed % 100..u64::MAX);
        for call in 0.. {
            let disk = rig.disk.copy();
            disk.fail_calls(disk.calls() + call..u64::MAX);
            let finished = Store::recover_with(&disk, Limits::tiny()).is_ok();
            disk.fail_calls(0..0);
            disk.cut_power(call);
            let recovered = observe(&mut Rig::on(disk));
            assert!(script.once_was(rig.store.synced(), &recovered));
            if finished {
                break;
            }
        }
    });
}

#[test]
fn the_wal_is_not_reused_while_checkpoints_keep_being_cut_short() {
    let mut rig = Rig::new(keep_all());
    let batches = rig.fill(1);
    for epoch in (1..=40).map(LeaderEpoch) {
        rig.store.stamp(P, epoch);
        rig.tick(Duration::from_secs(1));
        rig.poll();
        rig.run_one(Lane::Wal);
        rig.report_one();
        if epoch.0 % 10 == 0 {
            rig = rig.after_power_cut(0);
            assert_eq!((rig.log().stamp(), rig.read_all(P)), (Some(epoch), batches.clone()));
        }
    }
}

#[test]
fn a_backlog_becomes_durable_part_by_part() {
    let mut rig = Rig::new(keep_all());
    let batch = |offset| NewBatch::wrap(&vec![7; 2_000_000], 1, 0, None).place(offset, LeaderEpoch(0));
    (0..12).for_each(|offset| rig.store.append(rig.now, P, batch(offset)));
    assert!(rig.store.health(rig.now).congested);
    rig.poll();
    rig.run_one(Lane::Wal);
    assert_eq!(rig.after_power_cut(0).read_all(P), (0..5).map(batch).collect::<Vec<_>>());
    rig.settle();
    assert!(!rig.store.health(rig.now).congested);
    assert_eq!(rig.after_power_cut(0).log().end(), 12);
}
