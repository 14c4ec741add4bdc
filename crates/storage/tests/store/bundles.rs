//! Small pieces of many logs share a file, and no promise of the store notices.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use shoal_base::{Batch, LeaderEpoch, NewBatch, Version, marks, thresholds};
use shoal_disk::Disk;
use shoal_storage::lost;

use crate::rig::{Rig, keep_all, partition};

const LOGS: u32 = 300;

thread_local! {
    pub static ARE_FORCED: Cell<bool> = const { Cell::new(false) };
}

/// Runs a test in which every piece goes to a bundle, and few bundles may be in use.
pub fn with_bundles(also_lowered: &str, test: impl FnOnce()) {
    let lowered = [
        "files that are written without a bundle",
        "bundles in use",
        "files that one step unbundles",
        also_lowered,
    ];
    let names = thresholds::all().into_iter().filter(|name| lowered.iter().any(|it| name.ends_with(it)));
    thresholds::lower(names.map(|name| (name, 1)).collect());
    ARE_FORCED.set(true);
    test();
    assert!(marks::times_reached("storage: a segment is read from bundles") > 0);
}

macro_rules! also_with_bundles {
    ($also_lowered:literal: $($module:ident::$test:ident),* $(,)?) => {$(
        #[test]
        fn $test() {
            with_bundles($also_lowered, crate::$module::$test);
        }
    )*};
}

also_with_bundles!("logs that a checkpoint takes at once":
    faults::it_matches_its_twin_through_many_crashes_power_cuts_and_full_disks,
    faults::power_can_fail_at_every_disk_call,
    faults::every_disk_call_can_fail_and_what_a_restart_then_shows_is_durable,
    faults::every_disk_call_can_find_no_room,
    faults::power_can_fail_at_every_disk_call_of_a_recovery,
);

// Few tails would ride in a checkpoint that took one log at a time, and these need them to.
also_with_bundles!("bundles in use":
    erasure::every_kind_of_deletion_leaves_every_file_of_a_store_that_falls_idle,
    erasure::the_deadline_is_met_though_power_fails_at_any_disk_call,
    damage::any_file_can_be_flipped_cut_or_lost,
);

/// Each log gets so many batches, and a checkpoint follows. Gives the batches by log.
fn written(version: Version, rounds: i64) -> (Rig, Vec<Vec<Batch>>) {
    let mut rig = Rig::at(version, keep_all());
    let mut logs = vec![Vec::new(); LOGS as usize];
    (0..LOGS).for_each(|index| rig.lead(partition(index), keep_all()));
    rig.settle();
    for offset in 0..rounds {
        for (index, batches) in (0..).zip(&mut logs) {
            let value = format!("{index}/{offset}");
            batches.push(NewBatch::wrap(value.as_bytes(), 1, 0, None).place(offset, LeaderEpoch(0)));
            rig.store.append(rig.now, partition(index), batches[offset as usize].clone());
        }
        rig.settle();
    }
    rig.wait(5);
    (rig, logs)
}

fn bundles(rig: &Rig) -> Vec<String> {
    rig.disk.files().into_iter().map(|(name, _)| name).filter(|name| name.starts_with("bundle-")).collect()
}

fn read(rig: &mut Rig) -> Vec<Vec<Batch>> {
    (0..LOGS).map(|index| rig.read_all(partition(index))).collect()
}

#[test]
fn a_checkpoint_of_many_logs_makes_few_files_and_all_is_read_after_a_power_cut() {
    let (rig, logs) = written(Version::V12, 1);
    assert_eq!((rig.segment_files().len(), bundles(&rig).len()), (32, 1));
    assert!(read(&mut rig.after_power_cut(1)) == logs);
}

#[test]
fn a_folder_that_the_last_release_may_open_has_no_bundle() {
    let (rig, _) = written(Version::V11, 1);
    assert!(bundles(&rig).is_empty() && rig.segment_files().len() > 250);
}

#[test]
fn bundles_are_emptied_and_removed_as_they_fill() {
    let (mut rig, logs) = written(Version::V12, 24);
    rig.wait(60);
    assert!(!bundles(&rig).contains(&"bundle-0".to_owned()) && rig.segment_files().len() >= LOGS as usize);
    assert!(read(&mut rig) == logs && read(&mut rig.after_power_cut(1)) == logs);
}

#[test]
fn a_start_marks_as_damaged_just_what_a_short_bundle_lacks() {
    let (rig, logs) = written(Version::V12, 1);
    let (disk, name) = (rig.disk.copy(), &bundles(&rig)[0]);
    let bundle = disk.open(name).unwrap();
    bundle.resize(bundle.size().unwrap() / 2).unwrap();
    let mut rig = Rig::on(disk);
    let damaged =
        BTreeSet::from_iter((0..LOGS).filter(|&it| rig.store.log(partition(it)).unwrap().is_damaged()));
    assert!((120..=140).contains(&damaged.len()), "{}", damaged.len());
    for (index, (found, batches)) in (0..).zip(read(&mut rig).into_iter().zip(logs)) {
        assert_eq!(found, if damaged.contains(&index) { Vec::new() } else { batches });
    }
}

#[test]
fn without_its_checkpoints_a_bundle_is_kept_and_names_the_log_of_each_batch() {
    let (rig, logs) = written(Version::V12, 1);
    let (disk, name) = (rig.disk.copy(), format!("{}.lost", bundles(&rig)[0]));
    ["checkpoint-0", "checkpoint-1", "journal-0"].into_iter().for_each(|it| disk.remove(it).unwrap());
    let kept = Rig::on(disk).disk.open_existing(&name).unwrap();
    let mut bytes = vec![0; kept.size().unwrap() as usize];
    kept.read_at(0, &mut bytes).unwrap();
    let salvage = lost::records_in(&name, &bytes);
    assert!(salvage.batches.len() > 250 && !salvage.has_damage);
    for found in salvage.batches {
        assert!(found.is_verified && logs[found.log.unwrap().index as usize] == [found.batch]);
    }
}

/// `journal/bugs/damaged-bundle-stalls-an-erasure.md`
#[test]
fn what_an_erasure_cannot_unbundle_is_marked_for_a_repair() {
    let (mut rig, _) = written(Version::V12, 1);
    let bundle = rig.disk.open(&bundles(&rig)[0]).unwrap();
    bundle.resize(bundle.size().unwrap() - 1).unwrap();
    rig.store.set_erasure_deadline(Duration::from_secs(6));
    rig.store.remove(partition(0));
    rig.wait(9);
    let damaged = rig.store.partitions().filter(|&id| rig.store.log(id).unwrap().is_damaged());
    assert_eq!(damaged.count(), 1);
    rig.wait(30);
    assert!(rig.store.unerased_for() > Some(Duration::from_secs(30)), "{:?}", rig.store.unerased_for());
}

/// `journal/bugs/bad-sector-ends-a-broker-after-every-start.md`
#[test]
fn a_file_that_refuses_the_bytes_which_an_earlier_run_has_bundled_is_replaced() {
    for at_sync in [false, true] {
        let (rig, mut logs) = written(Version::V12, 1);
        let disk = rig.disk.copy();
        let mut all_unbundled = Rig::on(rig.disk.copy());
        empty_bundles(&mut all_unbundled);
        let is_new = |(name, _): &(String, u64)| disk.open_existing(name).is_err();
        let (bad, _) = all_unbundled.segment_files().into_iter().find(is_new).unwrap();
        disk.open(&bad).unwrap();
        disk.fail_writes(&bad, at_sync);
        let mut rig = Rig::on(disk);
        empty_bundles(&mut rig);
        assert!(rig.disk.open_existing(&bad).is_err() && bundles(&rig).is_empty());
        logs[0].clear();
        for mut rig in [rig.after_power_cut(1), rig] {
            rig.store.open(partition(0), keep_all());
            assert!(read(&mut rig) == logs);
        }
    }
}

/// By an erasure of the first log.
fn empty_bundles(rig: &mut Rig) {
    rig.store.set_erasure_deadline(Duration::from_secs(6));
    rig.store.remove(partition(0));
    rig.wait(60);
}

/// `journal/bugs/losses-read-calls-sound-records-damaged.md`
#[test]
fn a_file_whose_first_piece_lies_in_a_bundle_can_be_read_by_itself() {
    let (mut rig, _) = written(Version::V12, 1);
    let has_file =
        |index| rig.segment_files().iter().any(|it| it.0.starts_with(&format!("{}-", partition(index))));
    let id = partition((0..LOGS).find(|&index| !has_file(index)).unwrap());
    for offset in 1..200 {
        rig.store.append(rig.now, id, NewBatch::wrap(&[7; 100], 1, 0, None).place(offset, LeaderEpoch(0)));
        rig.settle();
    }
    let (name, size) =
        rig.segment_files().into_iter().find(|it| it.0.starts_with(&format!("{id}-"))).unwrap();
    let mut bytes = vec![0; size as usize];
    rig.disk.open_existing(&name).unwrap().read_at(0, &mut bytes).unwrap();
    let salvage = lost::records_in(&name, &bytes);
    assert!(salvage.batches.first().is_some_and(|it| it.batch.header().base_offset() > 0));
    assert!(!salvage.has_damage && salvage.batches.iter().all(|it| it.is_verified));
}
