//! What a pass costs, and that it is right when its keys do not fit in memory. The rig has room for nine.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{Batch, LeaderEpoch, Retention};
use shoal_records::{BatchBuilder, Codec};

use crate::compaction::{compacted, put, records, table};
use crate::faults::for_seeds;
use crate::rig::{LANES, P, Rig};

fn put_each(rig: &mut Rig, keys: impl IntoIterator<Item = u8>, value: u8) {
    keys.into_iter().for_each(|key| drop(put(rig, &[(key, Some(value))], Codec::None, None)));
    rig.wait(5);
    rig.commit_all();
}

fn scratch_file(rig: &Rig) -> Option<(String, u64)> {
    rig.disk.files().into_iter().find(|(name, _)| name.ends_with(".keys"))
}

/// For some seconds, with a look after every job.
fn watch(rig: &mut Rig, mut look: impl FnMut(&mut Rig)) {
    for _ in 0..2000 {
        rig.tick(Duration::from_millis(3));
        rig.poll();
        for lane in LANES {
            rig.run_one(lane);
            rig.report_one();
        }
        look(rig);
    }
}

#[test]
fn just_the_last_record_of_each_key_is_left() {
    for_seeds(40, |seed| {
        let retention = Retention { least_dirty_ppm: 0, tombstone_life: Duration::MAX, ..compacted() };
        let (mut rng, mut rig, mut left) = (SmallRng::seed_from_u64(seed), Rig::new(retention), Vec::new());
        for _ in 0..6 {
            for _ in 0..1 << rng.random_range(0..8) {
                let pair = |_| {
                    (
                        rng.random::<u8>() >> rng.random_range(0..4),
                        rng.random_ratio(4, 5).then(|| rng.random()),
                    )
                };
                let pairs = Vec::from_iter((0..1 + seed % 5).map(pair));
                for record in put(&mut rig, &pairs, Codec::None, None) {
                    left.retain(|&(_, key, _)| key != record.1);
                    left.push(record);
                }
            }
            rig.commit_all();
            rig.wait(10);
            assert_eq!(records(&rig.read_all(P)), left);
            assert_eq!(scratch_file(&rig), None);
        }
    });
}

#[test]
fn a_log_is_copied_once_however_many_keys_it_has() {
    let mut rig = Rig::new(compacted());
    put_each(&mut rig, (0..=255).flat_map(|key| [key, key]), 0);
    let (before, mut seen) = (rig.segment_files(), BTreeSet::new());
    watch(&mut rig, |rig| seen.extend(rig.segment_files().into_iter().map(|(name, _)| name)));
    rig.wait(10);
    assert_eq!(records(&rig.read_all(P)).len(), 256);
    assert_eq!(seen, before.into_iter().chain(rig.segment_files()).map(|(name, _)| name).collect());
}

#[test]
fn segments_that_lose_nothing_are_left_alone() {
    let mut rig = Rig::new(Retention { least_dirty_ppm: 0, ..compacted() });
    put_each(&mut rig, 0..=255, 0);
    let before = rig.segment_files();
    put_each(&mut rig, [100], 1);
    rig.wait(10);
    assert_eq!(records(&rig.read_all(P)).len(), 256);
    assert!(before.len() > 20);
    assert_eq!(before.iter().filter(|file| !rig.segment_files().contains(file)).count(), 1);
}

#[test]
fn small_segments_are_merged_although_they_lose_nothing() {
    let mut rig = Rig::new(Retention { least_dirty_ppm: 0, segment_bytes: 1 << 20, ..compacted() });
    (0..200).for_each(|key| put_each(&mut rig, [key], 0));
    rig.wait(10);
    assert_eq!(records(&rig.read_all(P)).len(), 200);
    assert!(rig.segment_files().len() <= 8);
}

#[test]
fn a_pass_waits_for_the_dirty_ratio_or_else_for_the_longest_lag() {
    let (hour, minute) = (Duration::from_hours(1), Duration::from_secs(60));
    for (least_dirty_ppm, longest_compaction_lag, left) in
        [(190_000, hour, 200), (210_000, hour, 250), (990_000, minute, 200)]
    {
        let mut rig = Rig::new(Retention { least_dirty_ppm, longest_compaction_lag, ..compacted() });
        put_each(&mut rig, 0..200, 0);
        put_each(&mut rig, 0..50, 1);
        rig.wait(60);
        assert_eq!(records(&rig.read_all(P)).len(), left);
    }
}

#[test]
fn a_flipped_bit_in_the_scratch_file_costs_no_record() {
    for bit in (0..2000).step_by(31) {
        let (mut rig, mut bit) = (Rig::new(compacted()), Some(bit));
        put_each(&mut rig, (0..100).chain(0..100), 0);
        watch(&mut rig, |rig| {
            if let Some((name, _)) = scratch_file(rig) {
                bit.take().into_iter().for_each(|bit| rig.disk.flip_bit(&name, bit));
            }
        });
        rig.wait(10);
        assert_eq!((bit, scratch_file(&rig)), (None, None));
        assert!(records(&rig.read_all(P)).iter().map(|it| it.0).eq(100..200));
    }
}

#[test]
fn a_crash_leaves_no_scratch_file() {
    let (mut rig, mut crashed) = (Rig::new(compacted()), None);
    put_each(&mut rig, (0..100).chain(0..100), 0);
    watch(&mut rig, |rig| crashed = crashed.take().or(scratch_file(rig).map(|_| rig.disk.copy())));
    let mut after = Rig::on(crashed.unwrap());
    after.wait(1);
    assert_eq!((scratch_file(&after), table(&records(&after.read_all(P))).len()), (None, 100));
}

#[test]
fn a_disk_without_room_for_all_the_keys_is_compacted_in_several_passes() {
    let mut rig = Rig::new(Retention { least_dirty_ppm: 0, ..compacted() });
    let pairs = Vec::from_iter((0..40).map(|key| (key, Some(0))));
    (0..100).for_each(|_| drop(put(&mut rig, &pairs, Codec::Zstd, None)));
    rig.wait(5);
    rig.commit_all();
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + (80 << 10)));
    rig.wait(60);
    assert_eq!(records(&rig.read_all(P)).len(), 40);
}

#[test]
fn the_marker_of_a_transaction_neither_replaces_nor_is_replaced() {
    let mut rig = Rig::new(compacted());
    for is_marker in [false, true, false, true] {
        let mut builder = BatchBuilder::default();
        builder.push(0, Some(&[1]), Some(&[0]));
        let mut bytes = builder.finish(Codec::None, None).place(rig.log().end(), LeaderEpoch(0)).to_vec();
        bytes[22] |= u8::from(is_marker) << 5;
        let checksum = shoal_base::crc32c(&bytes[21..]);
        bytes[17..21].copy_from_slice(&checksum.to_be_bytes());
        rig.store.append(rig.now, P, Batch::copy_from(&bytes).unwrap());
    }
    rig.commit_all();
    rig.wait(10);
    assert!(records(&rig.read_all(P)).iter().map(|it| it.0).eq(1..4));
}
