//! Compaction never loses a key's last value, and never brings back a deleted one.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{Batch, LeaderEpoch, NewBatch, Offset, Retention, Sequence};
use shoal_records::{BatchBuilder, Codec, Records};
use shoal_storage::{SequenceCheck, Unfitting};

use crate::faults::for_seeds;
use crate::rig::{LANES, P, Rig, keep_all};

/// An offset, a key, and a value or a tombstone.
type Record = (Offset, u8, Option<u8>);

pub fn compacted() -> Retention {
    let (segment_age, tombstone_life) = (Duration::from_secs(3), Duration::from_secs(30));
    Retention { compact: true, segment_age, tombstone_life, segment_bytes: 600, ..keep_all() }
}

pub fn put(
    rig: &mut Rig,
    pairs: &[(u8, Option<u8>)],
    codec: Codec,
    sequence: Option<Sequence>,
) -> Vec<Record> {
    let mut builder = BatchBuilder::default();
    for (key, value) in pairs {
        builder.push(rig.now.unix_ms, Some(&[*key]), value.as_ref().map(std::slice::from_ref));
    }
    let batch = builder.finish(codec, sequence).place(rig.log().end(), LeaderEpoch(0));
    rig.store.append(rig.now, P, batch.clone());
    records(&[batch])
}

pub fn records(batches: &[Batch]) -> Vec<Record> {
    let mut all = Vec::new();
    for batch in batches {
        let mut records = Records::of(batch).unwrap();
        while let Some(record) = records.next_record().unwrap() {
            all.push((record.offset, record.key.unwrap()[0], record.value.map(|value| value[0])));
        }
    }
    all
}

pub fn table(records: &[Record]) -> BTreeMap<u8, u8> {
    let last: BTreeMap<_, _> = records.iter().map(|&(_, key, value)| (key, value)).collect();
    last.into_iter().filter_map(|(key, value)| Some((key, value?))).collect()
}

#[test]
fn the_table_survives_truncations_and_power_cuts_in_every_codec() {
    const CODECS: [Codec; 5] = [Codec::None, Codec::Gzip, Codec::Snappy, Codec::Lz4, Codec::Zstd];
    for_seeds(60, |seed| {
        let (mut rng, mut rig) = (SmallRng::seed_from_u64(seed), Rig::new(compacted()));
        let mut written: Vec<Record> = Vec::new();
        for _ in 0..4000 {
            match rng.random_range(0..200) {
                0..20 => {
                    let pair = |_| (rng.random_range(0..20), rng.random_ratio(4, 5).then(|| rng.random()));
                    let pairs: Vec<_> = (0..3).map(pair).collect();
                    written.extend(put(&mut rig, &pairs, CODECS[rng.random_range(0..5)], None));
                }
                20..24 => rig.commit_all(),
                24..30 => rig.tick(Duration::from_secs(1)),
                30 => {
                    let committed = rig.log().committed();
                    rig.store.truncate(P, committed);
                    written.truncate(committed as usize);
                    rig.settle();
                }
                31 => {
                    rig = rig.after_power_cut(rng.random());
                    rig.lead(P, compacted());
                    written.truncate(rig.log().end() as usize);
                    let kept = records(&rig.read_all(P));
                    assert!(kept.iter().all(|record| written[record.0 as usize] == *record));
                    assert_eq!(table(&kept), table(&written));
                }
                32..80 => rig.poll(),
                80..150 => rig.run_one(LANES[rng.random_range(0..2)]),
                _ => rig.report_one(),
            }
        }
        rig.commit_all();
        rig.wait(100);
        let batches = rig.read_all(P);
        assert_eq!(batches.last().unwrap().header().end_offset(), rig.log().end());
        assert_eq!(table(&records(&batches)), table(&written));
        assert!(records(&batches).len() < written.len() / 4);
        assert_eq!(rig.segment_files().iter().map(|(_, size)| size).sum::<u64>(), rig.log().bytes());
    });
}

#[test]
fn offsets_may_outgrow_32_bits_within_one_pass() {
    let mut rig = Rig::new(compacted());
    let mut written = Vec::new();
    for round in 0..6 {
        // A batch keeps its offsets, however few of its records are left.
        let mut builder = BatchBuilder::default();
        builder.push(rig.now.unix_ms, Some(&[200]), Some(&[round]));
        let wide =
            spanning(&builder.finish(Codec::None, None).place(rig.log().end(), LeaderEpoch(0)), i32::MAX);
        written.extend(records(std::slice::from_ref(&wide)));
        rig.store.append(rig.now, P, wide);
        for at in 0..20 {
            written.extend(put(&mut rig, &[((round + at) % 25, Some(round))], Codec::None, None));
        }
    }
    assert!(rig.log().end() > 1 << 33);
    rig.wait(5);
    rig.commit_all();
    rig.wait(100);
    let kept = records(&rig.after_power_cut(0).read_all(P));
    assert!(kept.len() < written.len() / 2 && kept.iter().all(|record| written.contains(record)));
    assert_eq!(table(&kept), table(&written));
}

/// The same batch, as if it had once held this many records.
fn spanning(batch: &Batch, offsets: i32) -> Batch {
    let mut bytes = batch.bytes().to_vec();
    bytes[23..27].copy_from_slice(&(offsets - 1).to_be_bytes());
    let checksum = shoal_base::crc32c(&bytes[21..]);
    bytes[17..21].copy_from_slice(&checksum.to_be_bytes());
    Batch::split_from(&mut bytes.into()).unwrap()
}

#[test]
fn power_can_fail_at_every_disk_call_of_a_pass() {
    let prepare = || {
        let mut rig = Rig::new(compacted());
        let written: Vec<_> =
            (0..40).flat_map(|at| put(&mut rig, &[(at % 11, Some(at))], Codec::None, None)).collect();
        rig.wait(5);
        rig.commit_all();
        (rig, written)
    };
    for call in 0.. {
        let (mut rig, written) = prepare();
        let stop = rig.disk.calls() + call;
        rig.disk.fail_calls(stop..u64::MAX);
        rig.wait(20);
        rig.disk.fail_calls(0..0);
        let kept = records(&rig.after_power_cut(call).read_all(P));
        assert_eq!(table(&kept), table(&written));
        if rig.disk.calls() <= stop {
            return assert!(kept.len() < 30);
        }
    }
}

/// Retention takes the first segment several times in the course of one pass.
#[test]
fn a_pass_goes_on_when_its_first_inputs_are_deleted() {
    let mut rig = Rig::new(compacted());
    let pair = |at: u32| ((at % 5) as u8, Some(at as u8).filter(|_| !at.is_multiple_of(7)));
    let written: Vec<_> = (0..600).flat_map(|at| put(&mut rig, &[pair(at)], Codec::None, None)).collect();
    rig.wait(5);
    rig.store.promise(P, 600);
    for round in 0.. {
        if !rig.log().must_compact_first(0) {
            break;
        }
        assert!(round < 1000, "no pass ends while the start rises");
        rig.store.raise_start(P, round / 2);
        rig.tick(Duration::from_millis(100));
        rig.poll();
        for lane in LANES {
            rig.run_one(lane);
            rig.report_one();
        }
    }
    rig.wait(5);
    assert!(rig.log().start() > 20, "segments have gone meanwhile");
    for mut rig in [rig.after_power_cut(0), rig] {
        assert_eq!(table(&records(&rig.read_all(P))), table(&written));
    }
}

#[test]
fn a_tombstone_outlives_its_values_and_then_goes_but_the_end_stays() {
    let mut rig = Rig::new(compacted());
    put(&mut rig, &[(1, Some(1)), (2, Some(2))], Codec::None, None);
    put(&mut rig, &[(1, None)], Codec::None, None);
    rig.commit_all();
    rig.wait(29);
    assert_eq!(records(&rig.read_all(P)), [(1, 2, Some(2)), (2, 1, None)]);
    rig.wait(15);
    let batches = rig.read_all(P);
    assert_eq!((records(&batches), batches[1].header().end_offset()), (vec![(1, 2, Some(2))], 3));
    rig.wait(5);
    assert_eq!(rig.store.deadline(), None);
}

#[test]
fn a_follower_purges_as_soon_as_it_is_told_unless_it_is_elected_first() {
    for is_elected in [false, true] {
        let mut rig = Rig::new(Retention { segment_age: Duration::from_hours(1), ..compacted() });
        rig.store.stop_leading(P);
        put(&mut rig, &[(1, Some(1)), (2, Some(2))], Codec::None, None);
        put(&mut rig, &[(1, None)], Codec::None, None);
        rig.commit_all();
        rig.wait(100);
        assert_eq!(records(&rig.read_all(P)).len(), 3);

        rig.store.purge_before(P, 3);
        if is_elected {
            rig.store.begin_leading(P);
            rig.wait(29);
            assert_eq!(records(&rig.read_all(P)), [(1, 2, Some(2)), (2, 1, None)]);
        }
        rig.wait(10);
        assert_eq!((records(&rig.read_all(P)), rig.log().purged()), (vec![(1, 2, Some(2))], 3));
    }
}

#[test]
fn what_is_uncommitted_or_within_the_lag_replaces_nothing() {
    for (lag, committed) in [(0, 1), (60, 2)] {
        let mut rig = Rig::new(Retention { compaction_lag: Duration::from_secs(lag), ..compacted() });
        for value in [1, 2] {
            put(&mut rig, &[(1, Some(value))], Codec::None, None);
            rig.store.commit(P, committed);
            rig.wait(30);
        }
        assert_eq!(records(&rig.read_all(P)).len(), 2);
        rig.commit_all();
        rig.wait(60);
        assert_eq!(records(&rig.read_all(P)), [(1, 1, Some(2))]);
    }
}

#[test]
fn a_replica_built_from_a_compacted_log_knows_its_producers() {
    // Once every segment has closed, one pass covers them all. Before, it misses the last segment, whose
    // three records are then too few to be worth another.
    for (closing_time, first_kept) in [(5, 17), (0, 15)] {
        let sequence = |first| Sequence { producer: 7, epoch: 0, first, last: first };
        // The counts are those of this version's segments.
        let mut leader = Rig::at(shoal_base::Version::V11, compacted());
        (0..9).for_each(|first| drop(put(&mut leader, &[(1, Some(0))], Codec::None, Some(sequence(first)))));
        (0..9).for_each(|value| drop(put(&mut leader, &[(1, Some(value))], Codec::None, None)));
        leader.wait(closing_time);
        leader.commit_all();
        leader.wait(10);
        let (batches, mut follower) = (leader.read_all(P), Rig::new(compacted()));
        let kept = (first_kept..18).map(|offset| (offset, 1, Some(offset as u8 - 9)));
        assert_eq!(records(&batches), kept.collect::<Vec<_>>());
        batches.into_iter().for_each(|batch| follower.store.append(follower.now, P, batch));
        assert_eq!(follower.log().check_sequence(sequence(9)), SequenceCheck::Next);
        assert!(matches!(follower.log().check_sequence(sequence(4)), SequenceCheck::Duplicate { .. }));
    }
}

#[test]
fn old_records_are_not_kept_young_by_merging_them_with_new_ones() {
    let max_age = Some(Duration::from_secs(60));
    let mut rig = Rig::new(Retention { delete: true, max_age, segment_bytes: 1 << 20, ..compacted() });
    for key in 0..250 {
        put(&mut rig, &[(key, Some(0))], Codec::None, None);
        rig.commit_all();
        rig.wait(1);
        assert!(rig.log().end() - rig.log().start() < 70, "the log still starts at {}", rig.log().start());
    }
}

#[test]
fn a_gap_between_two_epochs_may_have_been_the_earlier_ones() {
    let mut rig = Rig::new(keep_all());
    for (offset, epoch) in [(40, 1), (100, 3)] {
        let batch = NewBatch::wrap(&[0; 10], 1, 0, None).place(offset, LeaderEpoch(epoch));
        rig.store.append(rig.now, P, batch);
    }
    let ends = [0, 1, 2, 3].map(|epoch| rig.log().first_batch_after(LeaderEpoch(epoch)));
    assert_eq!(ends, [40, 100, 100, 101]);
}

#[test]
fn a_batch_that_compaction_has_thinned_counts_as_a_gap() {
    let mut rig = Rig::new(keep_all());
    rig.store.append(rig.now, P, NewBatch::wrap(&[0; 10], 1, 0, None).place(0, LeaderEpoch(1)));
    // As in a folder of format 8, which has noted no basis.
    let inferred = |rig: &mut Rig| {
        rig.settle();
        rig.after_power_cut(0).log().provenance().whole_from()
    };
    assert_eq!(inferred(&mut rig), 0);
    rig.store.append(rig.now, P, NewBatch::empty().place(1, LeaderEpoch(1)));
    assert_eq!(inferred(&mut rig), 2);
}

/// Seed 160049626 of 8960b1b6. A follower whose basis is cut off counts as outdated, and loses its stamp.
#[test]
fn a_gap_that_a_mirror_has_left_among_uncommitted_batches_is_no_basis() {
    let (mut rig, epoch) = (Rig::new(keep_all()), LeaderEpoch(1));
    rig.store.expect(P, shoal_storage::History::of_leader(epoch, shoal_base::Incarnation(7), 0));
    rig.store.append(rig.now, P, NewBatch::wrap(&[0; 10], 1, 0, None).place(5, epoch));
    rig.settle();
    assert_eq!(rig.after_power_cut(0).log().provenance().whole_from(), 0);
}

/// One log compacts and purges, while its twin cannot, being damaged in the batch that has the tombstone.
#[test]
fn no_patch_is_taken_that_lacks_a_tombstone_whose_value_is_still_held() {
    let mut sound = Rig::new(keep_all());
    put(&mut sound, &[(1, Some(1))], Codec::None, None);
    put(&mut sound, &[(1, None)], Codec::None, None);
    for value in 0..200 {
        put(&mut sound, &[(2, Some(value))], Codec::None, None);
        sound.settle();
    }
    sound.commit_all();
    sound.wait(5);
    let mut damaged = sound.after_power_cut(0);
    damaged.disk.flip_bit(&damaged.segment_files()[0].0, 8 * 138);
    damaged.read_all(P);
    sound.lead(P, compacted());
    sound.wait(60);

    let wanted = damaged.store.wanted_patches(P).remove(0);
    assert!(wanted == (1..2) && sound.log().purged() >= 2);
    let patch = sound.ask(|store| store.patch(P, wanted.clone())).unwrap();
    assert_eq!(damaged.store.repair(damaged.now.at, P, patch), Err(Unfitting));
}

#[test]
fn a_leader_that_is_elected_again_does_not_at_once_purge_what_its_predecessors_readers_may_need() {
    let mut rig = Rig::new(Retention { tombstone_life: Duration::from_secs(300), ..compacted() });
    put(&mut rig, &[(1, Some(1)), (2, Some(2))], Codec::None, None);
    put(&mut rig, &[(1, None)], Codec::None, None);
    rig.commit_all();
    rig.wait(20);
    rig.store.stop_leading(P);
    rig.wait(400);
    rig.store.begin_leading(P);
    rig.wait(29);
    assert_eq!(records(&rig.read_all(P)), [(1, 2, Some(2)), (2, 1, None)]);
    rig.wait(15);
    assert_eq!(records(&rig.read_all(P)), [(1, 2, Some(2))]);
}

#[test]
fn a_deleted_value_goes_within_a_day_however_little_a_pass_gains() {
    let mut rig = Rig::new(Retention { tombstone_life: Duration::from_hours(100), ..compacted() });
    (0..=250).for_each(|key| drop(put(&mut rig, &[(key, Some(0))], Codec::None, None)));
    rig.wait(5);
    rig.commit_all();
    rig.wait(20);
    put(&mut rig, &[(1, None)], Codec::None, None);
    rig.commit_all();
    rig.wait(100);
    let holds_the_value = |rig: &mut Rig| records(&rig.read_all(P)).contains(&(1, 1, Some(0)));
    assert!(holds_the_value(&mut rig));
    rig.tick(Duration::from_hours(24));
    rig.wait(20);
    assert!(!holds_the_value(&mut rig));
}

#[test]
fn a_promise_outlasts_a_power_cut_and_is_kept_though_younger_records_share_its_segment() {
    let lagging = Retention { compaction_lag: Duration::from_hours(1), ..compacted() };
    let mut rig = Rig::new(lagging);
    for pair in [(1, Some(1)), (1, None), (2, Some(1)), (2, Some(2))] {
        put(&mut rig, &[pair], Codec::None, None);
    }
    rig.store.promise(P, 2);
    rig.settle();
    let mut rig = rig.after_power_cut(0);
    rig.lead(P, lagging);
    assert!(rig.log().must_compact_first(0));
    rig.commit_all();
    rig.wait(10);
    assert!(!rig.log().must_compact_first(0));
    assert_eq!(records(&rig.read_all(P)), [(1, 1, None), (2, 2, Some(1)), (3, 2, Some(2))]);
}

#[test]
fn a_promise_that_came_with_a_purge_outlasts_a_power_cut() {
    let mut rig = Rig::new(compacted());
    for pair in [(1, Some(1)), (1, None)] {
        put(&mut rig, &[pair], Codec::None, None);
    }
    rig.store.purge_before(P, 2);
    rig.store.promise(P, 2);
    rig.settle();
    assert_eq!(rig.after_power_cut(0).log().promised(), 2);
}

/// The high watermark of a lone leader stays where it is. What lies above it may yet be cut, or committed.
#[test]
fn a_promise_is_kept_although_its_segment_ends_with_batches_that_are_not_committed() {
    let cases = [2, 3, 9, 30].into_iter().flat_map(|committed| [1, 2, 30].map(|more| (committed, more)));
    for ((committed, uncommitted), segment_bytes) in cases.flat_map(|it| [(it, 600), (it, 1 << 20)]) {
        let retention = Retention { segment_bytes, ..compacted() };
        let mut rig = Rig::new(retention);
        let value = |offset: u8| (offset != 1).then_some(offset);
        let key = |offset: u8| if offset < 2 { 0 } else { 1 + offset % 3 };
        let pairs = (0..committed + uncommitted).map(|offset| (key(offset), value(offset)));
        let written = Vec::from_iter(pairs.flat_map(|pair| put(&mut rig, &[pair], Codec::None, None)));
        let (below, above) = written.split_at(committed.into());
        rig.store.commit(P, committed.into());
        rig.store.promise(P, 2);
        rig.wait(10);
        assert!(!rig.log().must_compact_first(0), "{committed} {uncommitted} {segment_bytes}");
        assert_eq!(rig.log().committed(), committed.into());

        for mut rig in [rig.after_power_cut(0), rig] {
            let kept = records(&rig.read_all(P));
            assert!(kept[0].0 > 0 && kept.ends_with(above));
            rig.store.truncate(P, committed.into());
            let batches = rig.read_all(P);
            assert_eq!(batches.last().unwrap().header().end_offset(), committed.into());
            assert_eq!(table(&records(&batches)), table(below));
        }
    }
}

/// Seed 78023879 of 806633e. A replica that has yet to compact purges as it does so, whatever the age of its records.
#[test]
fn a_tombstone_outlasts_a_lag_that_was_raised_after_its_first_pass() {
    let lagging = Retention { compaction_lag: Duration::from_secs(100), ..compacted() };
    let (mut leader, mut follower) = (Rig::new(compacted()), Rig::new(lagging));
    follower.store.stop_leading(P);
    for rig in [&mut leader, &mut follower] {
        put(rig, &[(1, Some(1)), (2, Some(2)), (1, None)], Codec::None, None);
        rig.commit_all();
        rig.wait(20);
    }
    assert_eq!(leader.log().aging_before(), 3);
    leader.store.open(P, lagging);
    let mut held_after = |seconds| {
        leader.wait(seconds);
        follower.store.purge_before(P, leader.log().cutoffs().purge);
        follower.wait(10);
        records(&follower.read_all(P))
    };
    assert!(held_after(79).contains(&(2, 1, None)), "the tombstone is younger than the lag");
    assert_eq!(held_after(3), [(1, 2, Some(2))]);
}

#[test]
fn a_lag_that_has_passed_before_the_first_pass_is_not_waited_for_again() {
    let mut rig = Rig::new(Retention { compaction_lag: Duration::from_secs(100), ..compacted() });
    put(&mut rig, &[(1, Some(1)), (2, Some(2)), (1, None)], Codec::None, None);
    rig.commit_all();
    rig.wait(140);
    assert_eq!(records(&rig.read_all(P)), [(1, 2, Some(2))]);
}

/// A follower whose disk is full is told of purges that lie beyond its end.
#[test]
fn a_log_promises_nothing_beyond_its_end_and_keeps_what_it_promises_later() {
    let mut rig = Rig::new(compacted());
    rig.store.stop_leading(P);
    put(&mut rig, &[(1, Some(1))], Codec::None, None);
    rig.store.purge_before(P, 2);
    assert_eq!(rig.log().promised(), 1);
    put(&mut rig, &[(1, None)], Codec::None, None);
    rig.store.promise(P, 2);
    rig.settle();
    assert_eq!(rig.after_power_cut(0).log().promised(), 2);
}

/// 200 keys of 8 KB, of which every fifth has been deleted, on a disk with room for a quarter of them.
fn cramped(segment_bytes: u64) -> (Rig, Retention, BTreeMap<u8, u8>) {
    let mut rig = Rig::new(Retention { segment_bytes, ..keep_all() });
    for key in 0..200 {
        let mut builder = BatchBuilder::default();
        builder.push(0, Some(&[key]), Some(&[key; 8000]));
        rig.store.append(rig.now, P, builder.finish(Codec::None, None).place(key.into(), LeaderEpoch(0)));
        rig.settle();
    }
    (0..200).step_by(5).for_each(|key| drop(put(&mut rig, &[(key, None)], Codec::None, None)));
    rig.commit_all();
    rig.wait(5);
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + 400_000));
    let retention =
        Retention { segment_bytes, longest_compaction_lag: Duration::from_secs(1), ..compacted() };
    let wanted = table(&records(&rig.read_all(P)));
    rig.lead(P, retention);
    (rig, retention, wanted)
}

/// `journal/bugs/compaction-never-fits.md`
#[test]
fn a_log_that_is_larger_than_the_free_room_is_compacted_in_parts_between_which_the_power_may_fail() {
    let (mut rig, retention, wanted) = cramped(50_000);
    for step in 0..40_000 {
        rig.tick(Duration::from_millis(1));
        rig.poll();
        LANES.into_iter().for_each(|lane| rig.run_one(lane));
        LANES.into_iter().for_each(|_| rig.report_one());
        assert!(!rig.store.health(rig.now).full);
        if step < 4000 && step % 37 == 0 {
            let mut after = rig.after_power_cut(step);
            after.lead(P, retention);
            assert_eq!(table(&records(&after.read_all(P))), wanted);
        }
    }
    let left = records(&rig.read_all(P));
    assert_eq!((left.len(), table(&left)), (160, wanted));
}

#[test]
fn a_pass_without_room_for_one_segment_pauses_until_there_is_more() {
    let (mut rig, ..) = cramped(u64::MAX);
    rig.wait(5);
    assert!(rig.store.cramped_logs().eq([P]));
    let before = rig.disk.bytes_read();
    rig.wait(10);
    assert!(rig.disk.bytes_read() - before < rig.log().bytes(), "another pass has begun");
    rig.disk.set_capacity(None);
    rig.wait(60);
    assert_eq!((rig.store.cramped_logs().count(), records(&rig.read_all(P)).len()), (0, 160));
}

/// `journal/bugs/emptied-log-stays-cramped.md`
#[test]
fn a_log_that_is_emptied_waits_for_room_no_longer() {
    let (mut rig, ..) = cramped(u64::MAX);
    rig.wait(5);
    assert!(rig.store.cramped_logs().eq([P]));
    rig.store.raise_start(P, 240);
    rig.wait(60);
    assert_eq!(rig.store.cramped_logs().count(), 0);
}

/// `journal/bugs/policy-change-brings-a-deleted-key-back.md`
#[test]
fn a_promise_is_kept_under_another_policy_and_nothing_behind_it_is_compacted() {
    let mut rig = Rig::new(keep_all());
    for pair in [(1, Some(1)), (2, Some(1)), (1, None), (2, Some(2)), (2, Some(3))] {
        put(&mut rig, &[pair], Codec::None, None);
    }
    rig.commit_all();
    rig.store.promise(P, 3);
    assert!(rig.log().must_compact_first(0));
    rig.wait(60);
    assert!(!rig.log().must_compact_first(0));
    assert!(records(&rig.read_all(P)).iter().map(|it| it.0).eq(1..5));
}

/// How many records are left of a batch of 70 MB, and of the next, which deletes one of its keys.
/// A further record whose key is that large makes it a batch that cannot be decoded.
fn counts_after_a_deletion_from_a_huge_batch(records: u8, has_huge_key: bool) -> Vec<i32> {
    let (mut rig, mut builder) =
        (Rig::new(Retention { least_dirty_ppm: 0, ..compacted() }), BatchBuilder::default());
    if has_huge_key {
        builder.push(0, Some(&vec![1; 70 << 20]), Some(b"v"));
    }
    (0..records)
        .for_each(|key| builder.push(0, Some(&[key]), Some(&vec![1; (70 << 20) / usize::from(records)])));
    rig.store.append(rig.now, P, builder.finish(Codec::Zstd, None).place(0, LeaderEpoch(0)));
    put(&mut rig, &[(0, None), (99, Some(1))], Codec::None, None);
    rig.commit_all();
    rig.wait(100);
    assert_eq!(rig.log().purged(), i64::from(records) + i64::from(has_huge_key) + 2);
    Vec::from_iter(rig.read_all(P).iter().map(|it| it.header().record_count()))
}

/// `journal/bugs/deleted-key-stays-in-a-huge-mirrored-batch.md`
#[test]
fn a_key_stays_deleted_although_its_batch_inflates_beyond_what_a_producer_may_send() {
    assert!(matches!(counts_after_a_deletion_from_a_huge_batch(1, true)[..], [2, 2] | [1, 1]));
}

#[test]
fn a_huge_batch_loses_a_deleted_value() {
    assert_eq!(counts_after_a_deletion_from_a_huge_batch(70, false), [69, 1]);
}

#[test]
fn a_huge_record_goes_when_it_is_deleted() {
    assert_eq!(
        counts_after_a_deletion_from_a_huge_batch(1, false).iter().sum::<i32>(),
        1,
        "the huge record stays"
    );
}

#[test]
fn no_record_beyond_the_limit_replaces_another() {
    let mut rig = Rig::new(compacted());
    let mut written = Vec::new();
    rig.store.limit_compaction(P, Some(0));
    for value in 0..3 {
        written.extend(put(&mut rig, &[(0, Some(value))], Codec::None, None));
        rig.commit_all();
        rig.wait(20);
    }
    for (limit, first) in [(Some(1), 0), (Some(2), 1), (None, 2)] {
        rig.store.limit_compaction(P, limit);
        rig.wait(20);
        assert_eq!(records(&rig.read_all(P)), written[first..]);
    }
}

#[test]
fn overdue_records_outlast_a_forced_promotion_but_not_for_good() {
    let by_age = Retention { delete: true, max_age: Some(Duration::from_secs(30)), ..keep_all() };
    let by_size = Retention { delete: true, max_bytes: Some(3000), ..keep_all() };
    for retention in [by_age, by_size, compacted()] {
        let mut rig = Rig::new(keep_all());
        let write = |rig: &mut Rig, count, seconds| {
            (0..count).for_each(|value| _ = put(rig, &[(0, Some(value))], Codec::None, None));
            rig.commit_all();
            rig.wait(seconds);
            records(&rig.read_all(P)).first().map(|it| it.0)
        };
        write(&mut rig, 200, 100);
        rig.lead(P, Retention { renewed_unix_ms: Some(rig.now.unix_ms), ..retention });
        assert_eq!(write(&mut rig, 5, 20), Some(0), "{retention:?}");
        assert_ne!(write(&mut rig, 200, 20), Some(0), "{retention:?}");
    }
}
