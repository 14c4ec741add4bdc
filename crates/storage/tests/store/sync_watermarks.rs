//! A run is a verified restart only if its disk has all that the last one had been told was synced.

use std::time::Duration;

use shoal_base::{Incarnation, NewBatch};
use shoal_disk::{Disk, MemoryDisk};

use crate::rig::{LANES, P, Rig, keep_all};

fn first_run() -> Rig {
    let mut rig = Rig::new(keep_all());
    assert_eq!(rig.store.begin_run(&rig.disk, Incarnation(1)).unwrap(), []);
    rig.fill(3);
    rig
}

/// A start on this disk, in the machine of the last run. Also returns the runs whose verified restart it is.
fn start(last: &Rig, disk: MemoryDisk, run: u64) -> (Rig, Vec<u64>) {
    disk.leave_sync_watermark(&last.disk.sync_watermark());
    let mut rig = Rig::on(disk);
    let verified_restart_of = rig.store.begin_run(&rig.disk, Incarnation(run)).unwrap();
    rig.lead(P, keep_all());
    (rig, verified_restart_of.iter().map(|it| it.0).collect())
}

#[test]
fn a_line_of_verified_restarts_goes_back_to_the_last_run_that_wrote() {
    let mut last = first_run();
    for (run, writes, expected) in [(2, 0, &[1][..]), (3, 1, &[1, 2]), (4, 0, &[3])] {
        let verified_restart_of;
        (last, verified_restart_of) = start(&last, last.disk.copy(), run);
        assert_eq!(verified_restart_of, expected);
        last.fill(writes);
    }
    last.disk.discard_sync_watermark();
    assert!(start(&last, last.disk.copy(), 5).1.is_empty());
}

/// Only one lane works, so a change is synced by its frame, or by a checkpoint that overtakes that.
#[test]
fn a_disk_that_lacks_anything_synced_is_no_verified_restart() {
    for lane in &LANES[..2] {
        let mut rig = first_run();
        let (old, synced) = (rig.disk.copy(), rig.store.synced());
        for _ in 0..200 {
            let batch = NewBatch::wrap(&[7; 3000], 1, 0, None).place(rig.log().end(), Default::default());
            rig.store.append(rig.now, P, batch);
            rig.tick(Duration::from_secs(1));
            rig.poll();
            rig.run_one(*lane);
            rig.report_one();
            if rig.store.synced() > synced {
                break;
            }
        }
        assert!(rig.store.synced() > synced && start(&rig, old, 2).1.is_empty(), "only {lane:?} works");
    }
}

#[test]
fn more_frames_of_another_history_make_no_verified_restart() {
    let mut first = first_run();
    let snapshot = first.disk.copy();
    first.fill(10);
    let (mut second, _) = start(&first, snapshot, 2);
    second.fill(1);
    assert!(start(&second, first.disk.copy(), 3).1.is_empty());
}

#[test]
fn a_run_that_dies_at_any_step_of_its_start_leaves_a_verified_restart() {
    let first = first_run();
    for step in 0.. {
        let mut second = Rig::on(first.disk.copy());
        second.disk.leave_sync_watermark(&first.disk.sync_watermark());
        second.disk.fail_calls(second.disk.calls() + step..u64::MAX);
        let has_begun = second.store.begin_run(&second.disk, Incarnation(2)).is_ok();
        second.disk.fail_calls(0..0);
        assert_eq!(start(&second, second.disk.copy(), 3).1.first(), Some(&1), "at step {step}");
        if has_begun {
            break;
        }
    }
}
