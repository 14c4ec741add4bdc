//! Producers, epochs, retention, a full or failing disk, and what an idle store costs.

use std::time::Duration;

use shoal_base::{LeaderEpoch, NewBatch, Retention, Sequence};
use shoal_disk::MemoryDisk;
use shoal_storage::SequenceCheck::{Duplicate, Next, OutOfOrder, StaleEpoch};
use shoal_storage::{PastProducers, Store};

use crate::rig::{P, Rig, keep_all, partition};

fn sequence(producer: i64, epoch: i16, first: i32) -> Sequence {
    Sequence { producer, epoch, first, last: first }
}

#[test]
fn a_producer_must_start_at_zero_and_leave_no_gap() {
    let mut rig = Rig::new(keep_all());
    assert_eq!(rig.log().check_sequence(sequence(7, 1, 1)), OutOfOrder);
    rig.append(Some(sequence(7, 1, 0)));
    let checks = [(1, 0), (1, 1), (1, 2), (0, 1), (2, 0), (2, 1)];
    assert_eq!(
        checks.map(|(epoch, first)| rig.log().check_sequence(sequence(7, epoch, first))),
        [
            Duplicate { base_offset: 0, end_offset: 1, max_timestamp: 0 },
            Next,
            OutOfOrder,
            StaleEpoch,
            Next,
            OutOfOrder
        ]
    );
    rig.append(Some(sequence(8, 0, i32::MAX)));
    assert_eq!(rig.log().check_sequence(sequence(8, 0, 0)), Next);
}

#[test]
fn truncating_many_batches_and_a_new_epoch_restores_the_last_five() {
    let mut rig = Rig::new(keep_all());
    for first in 0..8 {
        rig.append(Some(sequence(7, 0, first)));
        rig.commit_all();
    }
    (0..20).for_each(|first| drop(rig.append(Some(sequence(7, 1, first)))));
    let mut rig = rig.after_power_cut(0);
    rig.store.truncate(P, 8);
    assert_eq!(rig.log().check_sequence(sequence(7, 0, 8)), Next);
    assert!(matches!(rig.log().check_sequence(sequence(7, 0, 3)), Duplicate { base_offset: 3, .. }));
}

#[test]
fn only_a_producer_that_may_have_been_forgotten_can_start_anywhere() {
    let mut leader = Rig::new(keep_all());
    leader.append(Some(sequence(7, 0, 0)));
    leader.store.raise_start(P, 1);
    let mut follower = Rig::new(keep_all());
    follower.store.restart_at(P, 1, leader.log().producers_before(leader.log().start()));
    leader.wait(23 * 3600);
    for log in [leader.log(), follower.log()] {
        assert_eq!(log.check_sequence(sequence(7, 0, 9)), OutOfOrder);
    }
    leader.wait(3 * 3600);
    follower.store.restart_at(P, 1, leader.log().producers_before(leader.log().start()));
    for log in [leader.log(), follower.log()] {
        let checks = [7, 8, 1 << 32].map(|producer| log.check_sequence(sequence(producer, 0, 9)));
        assert_eq!(checks, [Next, OutOfOrder, OutOfOrder]);
    }
}

#[test]
fn an_epoch_ends_where_its_records_do_even_after_they_are_deleted() {
    let mut rig = Rig::new(keep_all());
    for (base, epoch) in [(0, 2), (5, 4), (6, 7)] {
        rig.store.append(rig.now, P, NewBatch::wrap(b"r", 1, 0, None).place(base, LeaderEpoch(epoch)));
    }
    let ends = [1, 3, 4, 9]
        .map(|epoch| rig.log().end_of_epoch(LeaderEpoch(epoch)).map(|(epoch, end)| (epoch.0, end)));
    assert_eq!(ends, [None, Some((2, 1)), Some((4, 6)), Some((7, 7))]);
    rig.store.raise_start(P, 99);
    assert_eq!((rig.log().start(), rig.log().last_epoch()), (7, Some(LeaderEpoch(7))));
}

#[test]
fn an_empty_log_may_start_inside_its_first_batch() {
    let mut rig = Rig::new(keep_all());
    rig.store.restart_at(P, 12, PastProducers::default());
    let mut batches = vec![NewBatch::wrap(b"five", 5, 0, None).place(10, LeaderEpoch(0))];
    rig.store.append(rig.now, P, batches[0].clone());
    batches.extend(rig.fill(40));
    assert_eq!(rig.after_power_cut(0).read_all(P), batches);
}

#[test]
fn age_deletes_only_what_is_old_and_committed() {
    let mut rig = Rig::new(Retention { delete: true, max_age: Some(Duration::from_secs(100)), ..keep_all() });
    rig.fill(48);
    rig.wait(50);
    rig.fill(2);
    rig.store.commit(P, 30);
    rig.wait(49);
    assert_eq!(rig.log().start(), 0);
    rig.wait(3);
    assert_eq!(rig.log().start(), 30, "the high watermark lies inside an expired segment");
    rig.commit_all();
    rig.wait(2);
    assert_eq!(rig.log().start(), 48);
    rig.wait(50);
    assert_eq!((rig.log().start(), rig.log().end(), rig.segment_files().len()), (50, 50, 0));
    assert_eq!(rig.after_power_cut(0).log().start(), 50);
}

#[test]
fn size_deletes_whole_segments_and_leaves_at_least_the_limit() {
    let mut rig = Rig::new(Retention { delete: true, max_bytes: Some(5000), ..keep_all() });
    let batches = rig.fill(200);
    rig.commit_all();
    rig.wait(2);
    assert!((5000..7000).contains(&rig.log().bytes()));
    assert!(rig.segment_files().len() <= 4);
    assert_eq!(rig.read_all(P), batches[rig.log().start() as usize..]);
}

#[test]
fn batches_that_were_cut_off_do_not_count_towards_the_size() {
    for cut in 0..24 {
        let mut rig = Rig::new(Retention { delete: true, max_bytes: Some(5000), ..keep_all() });
        rig.fill(100);
        rig.wait(2);
        rig.store.truncate(P, 100 - cut);
        rig.commit_all();
        rig.wait(2);
        assert!(rig.log().start() > 0);
        assert!(rig.read_all(P).iter().map(|batch| batch.len()).sum::<usize>() >= 5000, "{cut} were cut");
    }
}

#[test]
fn nor_do_batches_that_may_yet_be_cut_off() {
    for (uncommitted, waited_s) in [(5, 0), (40, 0), (5, 5), (40, 5), (200, 5)] {
        let mut rig = Rig::new(Retention { delete: true, max_bytes: Some(5000), ..keep_all() });
        rig.fill(100 + uncommitted);
        rig.wait(waited_s);
        rig.store.commit(P, 100);
        rig.wait(2);
        rig.store.truncate(P, 100);
        assert!(rig.log().start() > 0);
        let kept = rig.read_all(P).iter().map(|batch| batch.len()).sum::<usize>();
        assert!(kept >= 5000, "{kept} bytes are left beside {uncommitted} uncommitted batches");
    }
}

#[test]
fn a_filling_disk_is_noticed_while_writes_still_succeed() {
    let mut rig = Rig::new(keep_all());
    rig.disk.set_capacity(Some(200_000));
    while !rig.store.health(rig.now).full {
        rig.append(None);
        assert_eq!(rig.store.synced(), rig.store.written());
    }
    assert!(rig.disk.used_bytes() > 150_000);
    rig.disk.set_capacity(None);
    rig.wait(2);
    assert!(!rig.store.health(rig.now).full);
}

#[test]
fn a_disk_with_no_room_at_all_can_start_and_be_freed_by_deleting() {
    let mut rig = Rig::new(keep_all());
    let batches = rig.fill(600);
    rig.disk.fill_despite_reserve(0);
    let mut rig = rig.after_power_cut(0);
    assert!(rig.store.health(rig.now).full);
    assert_eq!(rig.read_all(P), batches);
    rig.store.remove(P);
    rig.wait(3);
    assert!(!rig.store.health(rig.now).full);
}

#[test]
fn a_store_whose_every_free_byte_is_taken_goes_on_recording_deletions() {
    let mut rig = Rig::new(keep_all());
    rig.fill(600);
    for start in 1..600 {
        rig.disk.set_capacity(Some(rig.disk.used_bytes()));
        rig.store.raise_start(P, start);
        rig.settle();
        assert_eq!(rig.store.synced(), rig.store.written());
    }
}

#[test]
fn a_disk_that_another_program_fills_is_noticed_though_the_wal_need_not_grow() {
    let mut rig = Rig::new(keep_all());
    rig.fill(600);
    rig.wait(60);
    rig.disk.set_capacity(Some(rig.disk.used_bytes()));
    rig.store.touch(P);
    rig.settle();
    assert!(rig.store.health(rig.now).full);
}

#[test]
fn a_failed_sync_is_never_retried() {
    let mut rig = Rig::new(keep_all());
    rig.append(None);
    let synced = rig.store.synced();
    rig.disk.fail_syncs(true);
    rig.append(None);
    rig.disk.fail_syncs(false);
    let calls = rig.disk.calls();
    rig.append(None);
    rig.wait(60);
    assert!(rig.store.health(rig.now).failed.is_some());
    assert_eq!((rig.store.synced(), rig.disk.calls()), (synced, calls));
}

#[test]
fn quiet_logs_need_no_files_and_an_idle_store_no_timer() {
    let disk = MemoryDisk::new();
    let mut rig = Rig::with(Store::recover(&disk).unwrap(), disk);
    for id in (0..400).map(partition) {
        rig.store.open(id, keep_all());
        rig.store.append(rig.now, id, NewBatch::wrap(b"r", 1, 0, None).place(0, LeaderEpoch(0)));
    }
    rig.settle();
    assert!(rig.disk.used_bytes() < 400_000);
    rig.fill(300);
    rig.wait(60);
    assert!(rig.disk.files().iter().any(|(name, size)| name == "checkpoint-1" && *size > 0));
    assert_eq!((rig.segment_files().len(), rig.store.deadline()), (0, None));
}
