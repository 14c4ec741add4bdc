//! A start notices what its folder has lost, records that before all else, and erases nothing that it has not kept.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{Batch, BrokerId, NewBatch, Now};
use shoal_disk::{BLOCK, Disk, MemoryDisk};
use shoal_storage::{Identity, Limits, Store, lost};

use crate::faults::{for_seeds, scripted};
use crate::folder::DEALS;
use crate::rig::{P, Rig, keep_all, partition};
use crate::twin::observe;

/// A store on a disk that has an id. Each of its batches is a frame of one block.
fn written(batches: usize) -> (Rig, Vec<Batch>) {
    let mut rig = Rig::new(keep_all());
    Identity::claim(&rig.disk, BrokerId(1), 1).unwrap();
    let batches = rig.fill(batches);
    (rig, batches)
}

fn is_disowned(disk: &MemoryDisk) -> bool {
    Identity::read(disk).unwrap().disk.is_none()
}

fn offsets_kept(disk: &MemoryDisk) -> BTreeSet<i64> {
    let files = disk.files().into_iter().filter(|(name, _)| name.ends_with(lost::ENDING));
    let batches = files.flat_map(|(name, size)| {
        let mut bytes = vec![0; size as usize];
        disk.open_existing(&name).unwrap().read_at(0, &mut bytes).unwrap();
        lost::records_in(&name, &bytes).batches
    });
    batches.map(|it| it.batch.header().base_offset()).collect()
}

/// Spoils the batch in the first frame but so many.
fn damage_frame(disk: &MemoryDisk, frame: u64) {
    disk.flip_bit("journal-0", (frame * BLOCK as u64 + 150) * 8);
}

#[test]
fn wherever_a_start_is_cut_short_the_loss_is_known_and_the_sound_records_are_kept() {
    let (rig, _) = written(5);
    damage_frame(&rig.disk, 1);
    for (call, cuts_power) in (0..).flat_map(|call| [(call, false), (call, true)]) {
        let disk = rig.disk.copy();
        disk.fail_calls(disk.calls() + call..u64::MAX);
        let finished = Store::recover_with(&disk, Limits::tiny()).is_ok();
        disk.fail_calls(0..0);
        if cuts_power {
            disk.cut_power(call);
        }
        let after = Rig::on(disk);
        assert!(is_disowned(&after.disk), "cut short at call {call}");
        assert_eq!((after.log().end(), offsets_kept(&after.disk)), (1, [2, 3, 4].into()));
        if finished && cuts_power {
            break;
        }
    }
}

#[test]
fn the_sound_batches_of_a_damaged_frame_are_kept() {
    let (mut rig, _) = written(1);
    for offset in 1..4 {
        rig.store.append(rig.now, P, NewBatch::wrap(&[7; 100], 1, 0, None).place(offset, Default::default()));
    }
    rig.settle();
    rig.append(None);
    damage_frame(&rig.disk, 1);
    assert_eq!(offsets_kept(&rig.after_power_cut(0).disk), [2, 3, 4].into());
}

#[test]
fn a_start_that_has_no_room_to_keep_records_waits_for_some() {
    let (rig, _) = written(5);
    damage_frame(&rig.disk, 1);
    rig.disk.fill_despite_reserve(0);
    assert!(Store::recover_with(&rig.disk, Limits::tiny()).is_err_and(|error| shoal_disk::is_full(&error)));
    rig.disk.set_capacity(None);
    assert_eq!(offsets_kept(&rig.after_power_cut(0).disk), [2, 3, 4].into());
}

#[test]
fn a_wal_that_is_removed_or_cut_anywhere_is_missed_once() {
    for batches in [3, 61, 62, 63] {
        let (rig, _) = written(batches);
        let files =
            rig.disk.files().into_iter().filter(|(name, _)| name == "journal-0" || name == "journal-1");
        for (name, size) in files {
            for cut in (0..size).step_by(BLOCK / 2).map(Some).chain([None]) {
                let disk = rig.disk.copy();
                match cut {
                    Some(size) => disk.truncate(&name, size),
                    None => disk.remove(&name).unwrap(),
                }
                let after = Rig::on(disk);
                let is_whole = after.store.log(P).is_some_and(|log| log.end() == batches as i64);
                assert!(is_whole || is_disowned(&after.disk), "{name} is cut to {cut:?}");
                Identity::claim(&after.disk, BrokerId(1), 2).unwrap();
                assert!(!is_disowned(&after.after_power_cut(0).disk));
            }
        }
    }
}

#[test]
fn what_segments_hold_beyond_the_checkpoint_is_kept_when_the_wal_is_gone() {
    let mut ever_kept = 0;
    for batches in 20..80 {
        let (rig, batches) = written(batches);
        let disk = rig.disk.copy();
        let in_segments = rig.segment_files().into_iter().flat_map(|(name, size)| {
            let mut bytes = vec![0; size as usize];
            disk.open_existing(&name).unwrap().read_at(0, &mut bytes).unwrap();
            lost::records_in(&name, &bytes).batches
        });
        let in_segments = Vec::from_iter(in_segments.map(|it| it.batch.header().base_offset()));
        ["journal-0", "journal-1"].into_iter().for_each(|name| disk.remove(name).unwrap());
        let mut after = Rig::on(disk);
        after.wait(5);
        let (end, kept) = (after.store.log(P).map_or(0, |log| log.end()), offsets_kept(&after.disk));
        assert!(in_segments.iter().all(|offset| *offset < end || kept.contains(offset)), "{}", batches.len());
        ever_kept += kept.len();
    }
    assert!(ever_kept > 0);
}

#[test]
fn a_start_that_cannot_read_what_it_must_keep_says_so_and_keeps_it_later() {
    let mut refusals = 0;
    for batches in 40..60 {
        let (rig, _) = written(batches);
        ["journal-0", "journal-1"].into_iter().for_each(|name| rig.disk.remove(name).unwrap());
        let expected = offsets_kept(&Rig::on(rig.disk.copy()).disk);
        rig.segment_files().iter().for_each(|(name, size)| rig.disk.fail_reads(name, 0..*size, 5));
        if let Err(refusal) = Store::recover_with(&rig.disk, Limits::tiny()) {
            assert!(refusal.to_string().contains("its source is unreadable"), "{refusal}");
            refusals += 1;
        }
        rig.disk.stop_failing_reads();
        assert_eq!(offsets_kept(&Rig::on(rig.disk.copy()).disk), expected);
    }
    assert!(refusals > 0);
}

#[test]
fn a_damaged_last_write_is_a_loss_after_a_clean_stop_and_is_kept_after_a_crash() {
    for is_clean in [true, false] {
        let (rig, _) = written(3);
        if is_clean {
            rig.store.note_stop(&rig.disk).unwrap();
        }
        damage_frame(&rig.disk, 2);
        let after = rig.after_power_cut(0);
        assert_eq!((after.log().end(), is_disowned(&after.disk)), (2, is_clean));
        assert!(
            after.disk.files().iter().any(|(name, size)| name.ends_with(".lost") && *size == BLOCK as u64)
        );
    }
}

#[test]
fn after_a_clean_stop_no_harm_to_the_wal_loses_anything_unnoticed() {
    for_seeds(500, |seed| {
        let (mut rig, script) = scripted(seed, 600, 0..0);
        rig.settle();
        Identity::claim(&rig.disk, BrokerId(1), 1).unwrap();
        rig.store.note_stop(&rig.disk).unwrap();
        let mut rng = SmallRng::seed_from_u64(seed);
        let files = Vec::from_iter(rig.disk.files().into_iter().filter(|it| it.0.starts_with("journal-")));
        let (name, size) = &files[rng.random_range(0..files.len())];
        let at = rng.random_range(0..*size) / 4096 * 4096 + rng.random_range(0..100);
        match rng.random_range(0..3) {
            0 => rig.disk.truncate(name, at),
            1 => rig.disk.remove(name).and_then(|()| rig.disk.sync_names()).unwrap(),
            _ => rig.disk.flip_bit(name, at * 8),
        }
        let mut after = rig.after_power_cut(seed);
        let seen = observe(&mut after);
        let is_damaged = after.store.partitions().any(|id| after.store.log(id).unwrap().is_damaged());
        let is_whole = script.once_was(rig.store.synced(), &seen);
        assert!(is_whole || is_damaged || is_disowned(&after.disk), "{name}");
    });
}

#[test]
fn no_power_cut_makes_a_sound_disk_count_as_another() {
    for_seeds(2, |seed| {
        for call in 0..scripted(seed, 600, 0..0).0.disk.calls() {
            let (rig, _) = scripted(seed, 600, call..u64::MAX);
            rig.disk.cut_power(call);
            Identity::claim(&rig.disk, BrokerId(1), 1).unwrap();
            assert!(!is_disowned(&Rig::on(rig.disk.copy()).disk), "call {call}");
        }
    });
}

#[test]
fn the_records_of_a_store_that_has_lost_both_checkpoints_can_be_read_even_if_it_loses_them_again() {
    let (mut rig, _) = written(60);
    let mut kept_files = 0;
    for accidents in 1..=2 {
        rig.wait(5);
        ["checkpoint-0", "checkpoint-1"].into_iter().for_each(|copy| rig.disk.flip_bit(copy, 1));
        let segments = rig.segment_files().len();
        rig = rig.after_power_cut(0);
        kept_files += segments;
        let is_segment = |name: &str| name.contains(".log.") && name.ends_with(".lost");
        assert_eq!(rig.disk.files().iter().filter(|(name, _)| is_segment(name)).count(), kept_files);
        let is_copy = |name: &str| name.starts_with("checkpoint") && name.ends_with(".lost");
        assert_eq!(rig.disk.files().iter().filter(|(name, _)| is_copy(name)).count(), 2 * accidents);
        assert_eq!(offsets_kept(&rig.disk), (0..60).collect());
        rig.lead(P, keep_all());
        rig.fill(60);
    }
}

#[test]
fn of_two_brokers_that_claim_one_folder_the_later_is_refused() {
    let disk = MemoryDisk::new();
    Identity::claim(&disk, BrokerId(1), 1).unwrap();
    assert!(Identity::claim(&disk, BrokerId(2), 2).is_err());
}

/// Another store, on a copy of the disk where these bytes of one file give EIO.
fn with_bad_sector(rig: &Rig, name: &str, bytes: Range<u64>) -> io::Result<Rig> {
    let disk = rig.disk.copy();
    disk.fail_reads(name, bytes, 5);
    Ok(Rig::with(Store::recover_with(&disk, Limits::tiny())?, disk))
}

#[test]
fn a_copy_of_the_checkpoint_that_cannot_be_read_is_made_anew_unless_it_is_the_last() {
    let (mut rig, batches) = written(60);
    rig.wait(5);
    for (bad, other) in [("checkpoint-0", "checkpoint-1"), ("checkpoint-1", "checkpoint-0")] {
        let after = with_bad_sector(&rig, bad, 0..10).unwrap();
        after.disk.flip_bit(other, 99);
        let mut after = after.after_power_cut(0);
        assert_eq!((after.read_all(P), is_disowned(&after.disk)), (batches.clone(), false));
        after.disk.flip_bit(other, 99);
        assert!(with_bad_sector(&after, bad, 0..10).is_err());
    }
}

#[test]
fn a_block_of_the_wal_that_cannot_be_read_stops_a_start_only_if_it_may_hold_a_frame() {
    let (rig, batches) = written(3);
    rig.disk.open("journal-0").unwrap().resize(8 * BLOCK as u64).unwrap();
    for block in 0..8 {
        let after = with_bad_sector(&rig, "journal-0", block * BLOCK as u64..block * BLOCK as u64 + 512);
        assert_eq!(after.is_ok(), block > 3, "block {block}");
        if let Ok(mut after) = after {
            assert_eq!((after.read_all(P), is_disowned(&after.disk)), (batches.clone(), false));
        }
    }
}

/// `journal/bugs/start-is-refused-for-good.md`
#[test]
fn beside_a_torn_frame_an_unreadable_block_stops_a_start_only_where_the_next_would_begin() {
    let (rig, batches) = written(3);
    rig.disk.open("journal-0").unwrap().resize(8 * BLOCK as u64).unwrap();
    damage_frame(&rig.disk, 2);
    for block in 0..8 {
        let after = with_bad_sector(&rig, "journal-0", block * BLOCK as u64..block * BLOCK as u64 + 512);
        assert_eq!(after.is_ok(), block > 3, "block {block}");
        if let Ok(mut after) = after {
            assert_eq!((after.read_all(P), is_disowned(&after.disk)), (batches[..2].to_vec(), false));
            assert!(after.disk.open_existing("journal-torn.lost").is_ok());
        }
    }
}

#[test]
fn an_unreadable_frame_behind_one_that_has_lost_its_last_block_is_not_overwritten() {
    let (mut rig, _) = written(1);
    for offset in 1..31 {
        rig.store.append(rig.now, P, NewBatch::wrap(&[7; 100], 1, 0, None).place(offset, Default::default()));
    }
    rig.settle();
    rig.append(None);
    rig.disk.open_existing("journal-0").unwrap().write_at(2 * BLOCK as u64, &[0; BLOCK]).unwrap();
    assert!(with_bad_sector(&rig, "journal-0", 3 * BLOCK as u64..4 * BLOCK as u64).is_err());
    assert!(offsets_kept(&Rig::on(rig.disk.copy()).disk).contains(&31));
}

/// `journal/bugs/start-is-refused-for-good.md`
#[test]
#[should_panic(expected = "a start needs no room")]
fn a_start_on_a_full_disk_keeps_what_lies_behind_damage() {
    let (rig, _) = written(5);
    damage_frame(&rig.disk, 1);
    rig.disk.fill_despite_reserve(0);
    assert!(Store::recover_with(&rig.disk, Limits::tiny()).is_ok(), "a start needs no room");
    assert!(offsets_kept(&rig.disk).is_superset(&[2, 3, 4].into()));
}

#[test]
fn unreadable_blocks_behind_a_damaged_frame_are_not_overwritten() {
    let (rig, _) = written(4);
    damage_frame(&rig.disk, 1);
    rig.disk.fail_reads("journal-0", 2 * BLOCK as u64..4 * BLOCK as u64, 5);
    assert!(Store::recover_with(&rig.disk, Limits::tiny()).is_err());
    rig.disk.stop_failing_reads();
    assert_eq!(offsets_kept(&rig.after_power_cut(0).disk), [2, 3].into());
}

#[test]
fn a_start_that_is_refused_leaves_no_segments_behind() {
    let (rig, _) = written(12);
    rig.disk.fail_reads("journal-0", 11 * BLOCK as u64..11 * BLOCK as u64 + 1, 5);
    let before = rig.disk.list().unwrap();
    assert!(Store::recover_with(&rig.disk, Limits::tiny()).is_err());
    assert_eq!(rig.disk.list().unwrap(), before);
}

#[test]
fn zeros_in_place_of_frames_that_are_a_few_seconds_old_are_a_loss_even_after_a_crash() {
    let (mut rig, _) = written(2);
    rig.commit_all();
    rig.wait(3);
    rig.disk.open_existing("journal-0").unwrap().write_at(0, &[0; 3 * BLOCK]).unwrap();
    assert!(is_disowned(&Rig::on(rig.disk.copy()).disk));
}

/// As [`written`], for a log that no other disk holds.
fn written_alone(batches: usize) -> Rig {
    let (mut rig, _) = written(0);
    for _ in 0..batches {
        rig.store.demand_commit_record();
        rig.append(None);
    }
    rig
}

#[test]
fn zeros_in_place_of_the_last_frames_are_a_loss_even_after_a_crash() {
    for (batches, zeroed) in [(1, 1), (3, 1), (3, 3), (4, 1), (4, 2)] {
        let rig = written_alone(batches);
        rig.disk.cut_power(0);
        let wal = rig.disk.open_existing("journal-0").unwrap();
        wal.write_at(((batches - zeroed) * BLOCK) as u64, &vec![0; zeroed * BLOCK]).unwrap();
        let after = Rig::on(rig.disk.copy());
        assert!(is_disowned(&after.disk), "zeros in place of the last frames went unnoticed");
        Identity::claim(&after.disk, BrokerId(1), 2).unwrap();
        assert!(!is_disowned(&after.after_power_cut(0).disk), "the loss is found twice");
    }
}

#[test]
fn a_damaged_last_write_with_a_commit_record_is_a_loss_even_after_a_crash() {
    let rig = written_alone(3);
    damage_frame(&rig.disk, 2);
    assert!(is_disowned(&rig.after_power_cut(0).disk));
}

#[test]
fn unreadable_frames_behind_a_zeroed_header_are_not_overwritten() {
    let rig = written_alone(4);
    rig.disk.open_existing("journal-0").unwrap().write_at(BLOCK as u64, &[0; 512]).unwrap();
    rig.disk.fail_reads("journal-0", 2 * BLOCK as u64..4 * BLOCK as u64, 5);
    assert!(Store::recover_with(&rig.disk, Limits::tiny()).is_err());
    rig.disk.stop_failing_reads();
    assert_eq!(offsets_kept(&rig.after_power_cut(0).disk), [2, 3].into());
}

#[test]
fn a_power_cut_around_a_commit_record_is_no_loss_and_leaves_the_commit_record_before_it() {
    for (call, seed) in (0..8).flat_map(|call| (0..20).map(move |seed| (call, seed))) {
        let mut rig = written_alone(3);
        rig.disk.fail_calls(rig.disk.calls() + call..u64::MAX);
        rig.store.demand_commit_record();
        rig.append(None);
        rig.disk.fail_calls(0..0);
        rig.disk.cut_power(seed);
        assert!(!is_disowned(&Rig::on(rig.disk.copy()).disk), "call {call}");
        rig.disk.open_existing("journal-0").unwrap().write_at(2 * BLOCK as u64, &[0; 2 * BLOCK]).unwrap();
        assert!(is_disowned(&Rig::on(rig.disk.copy()).disk), "call {call}");
    }
}

#[test]
fn the_sound_batches_of_a_block_that_has_lost_its_header_are_kept() {
    for block in 1..5 {
        let rig = written_alone(5);
        damage_frame(&rig.disk, 1);
        rig.disk.open_existing("journal-0").unwrap().write_at(block * BLOCK as u64, &[0; 16]).unwrap();
        assert_eq!(offsets_kept(&Rig::on(rig.disk.copy()).disk), [2, 3, 4].into(), "block {block}");
    }
    let rig = written_alone(5);
    rig.disk.flip_bit("journal-0", 4 * BLOCK as u64 * 8);
    assert_eq!(offsets_kept(&Rig::on(rig.disk.copy()).disk), [4].into());
}

#[test]
fn a_damaged_last_write_whose_commit_record_cannot_be_read_is_a_loss() {
    let rig = written_alone(3);
    damage_frame(&rig.disk, 2);
    let after = with_bad_sector(&rig, "frames-acknowledged", 0..2 * BLOCK as u64).unwrap();
    assert!(is_disowned(&after.disk));
}

/// `journal/bugs/start-deletes-an-operators-file.md`
#[test]
fn a_start_leaves_files_alone_whose_names_only_resemble_a_segments() {
    let names =
        ["recovered-2027-01-08.log", "broker-3.log", "2027-01-08.log", "copy-1-0-7.log", "1-0-+7.index"];
    let mut rig = Rig::new(keep_all());
    rig.fill(100);
    rig.wait(5);
    names.iter().for_each(|name| drop(rig.disk.open(name).unwrap()));
    let mut rig = Rig::on(rig.disk.copy());
    rig.lead(P, keep_all());
    rig.fill(1);
    rig.wait(5);
    names.iter().for_each(|name| assert!(rig.disk.open_existing(name).is_ok(), "{name}"));
}

#[test]
fn a_follower_that_has_missed_a_raise_marks_its_folder_with_the_first_transaction() {
    let mut rig = Rig::at(shoal_base::Version::V9, keep_all());
    let is_marked = |rig: &Rig| rig.disk.list().unwrap().iter().any(|name| name.ends_with("format.10"));
    rig.fill(1);
    assert!(!is_marked(&rig));
    let mut batch = shoal_base::NewBatch::wrap(&[7; 30], 1, 0, None);
    batch.set_transactional();
    let batch = batch.place(rig.log().end(), Default::default());
    rig.store.append(rig.now, P, batch);
    rig.store.set_version(shoal_base::Version::V9);
    rig.fill(1);
    assert!(is_marked(&rig));
}

/// `journal/bugs/restart-ages-records-after-an-unsteady-clock.md`
#[test]
fn a_start_ages_no_log_of_a_store_that_alone_has_seen_the_wall_clock_dip() {
    DEALS.set(&[(2, 0)]);
    let mut rig = Rig::new(keep_all());
    let (busy, idle) = (partition(0), partition(1));
    for _ in 0..60 {
        rig.poll();
        let dipped = Now { at: rig.now.at + Duration::from_millis(900), unix_ms: 0 };
        rig.store.of(busy).timekeeper().time(dipped);
        rig.tick(Duration::from_secs(1));
    }
    let [busy, idle] = [busy, idle].map(|id| rig.store.of(id).timekeeper().uptime_ms());
    assert!(idle <= busy + 1000, "a start would give both {idle} ms, where one has {busy}");
}
