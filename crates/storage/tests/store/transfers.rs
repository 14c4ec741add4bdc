//! One store's segments, copied to another in ranges.

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{Batch, BrokerId, Offset, Sequence};
use shoal_disk::Disk;
use shoal_storage::{Identity, Lane, ReceivedRange};

use crate::rig::{P, PREAMBLE, Rig, keep_all, stored};

const BATCHES: usize = 90;
/// The follower has these from its WAL.
const HELD: usize = 5;

/// Three producers take turns.
fn sequence(offset: usize) -> Sequence {
    Sequence { producer: offset as i64 % 3, epoch: 0, first: offset as i32 / 3, last: offset as i32 / 3 }
}

/// The leader's batches, all of its ranges that a follower lacks, and that follower.
fn begun() -> (Vec<Batch>, Vec<ReceivedRange>, Rig) {
    let (mut leader, mut follower) = (Rig::new(keep_all()), Rig::new(keep_all()));
    let batches: Vec<_> = (0..BATCHES).map(|offset| leader.append(Some(sequence(offset)))).collect();
    leader.wait(10);
    batches[..HELD].iter().for_each(|batch| follower.store.append(follower.now, P, batch.clone()));
    follower.settle();
    follower.store.begin_receiving(follower.now.at, P, 0);
    (batches, ranges(&mut leader, HELD as Offset), follower)
}

pub fn ranges(leader: &mut Rig, mut from: Offset) -> Vec<ReceivedRange> {
    let next = || {
        let plan = leader.store.plan_range(leader.now, P, from, 500)?;
        leader.store.load_range(P, from..plan.until, plan.expected_bytes)?;
        leader.settle();
        let (loaded, arrived) = (leader.store.next_range()?, leader.store.timekeeper().time(leader.now));
        from = loaded.until;
        let ends_segment = plan.rest_of_segment.is_none();
        Some(ReceivedRange {
            batches: loaded.batches,
            until: from,
            high_watermark: from,
            arrived,
            ends_segment,
        })
    };
    std::iter::from_fn(next).collect()
}

/// It has just a prefix, knows just that prefix's producers, and keeps no file besides. Returns its length.
fn assert_is_prefix(rig: &mut Rig, batches: &[Batch]) -> usize {
    rig.store.open(P, keep_all());
    let end = rig.log().end() as usize;
    assert_eq!(rig.read_all(P), batches[..end]);
    for offset in end - 3..end {
        assert_eq!(rig.log().end_of_producer(sequence(offset).producer), Some(offset as Offset + 1));
    }
    assert!((end.saturating_sub(15)..end).all(|offset| rig.log().originals(sequence(offset)).count() == 1));
    rig.wait(5);
    let in_files: u64 = rig.segment_files().iter().map(|(_, size)| size).sum();
    assert!(
        in_files <= end.max(HELD) as u64 * stored(&batches[0]) + PREAMBLE * rig.segment_files().len() as u64,
        "{:?}",
        rig.segment_files()
    );
    end
}

#[test]
fn a_power_cut_at_any_moment_leaves_a_prefix_with_all_that_was_synced() {
    for seed in 0..10 {
        let (batches, ranges, mut rig) = begun();
        let (last, mut ranges, mut rng) =
            (ranges.last().unwrap().until, ranges.into_iter(), SmallRng::seed_from_u64(seed));
        let mut adopted = vec![(rig.store.written(), HELD as Offset)];
        assert!(last > 70);
        for step in 0.. {
            assert!(step < 5000, "it never ends");
            rig.tick(std::time::Duration::from_millis(2));
            rig.poll();
            match rng.random_range(0..8) {
                0 => ranges.next().into_iter().for_each(|range| rig.store.receive(P, range, 0)),
                1 => rig.run_one(Lane::Wal),
                2 => rig.run_one(Lane::Background),
                3 | 4 => rig.run_newest(Lane::Transfer),
                _ => rig.report_one(),
            }
            let until = rig.store.adopt_segments(P);
            adopted.extend(until.map(|until| (rig.store.written(), until)));
            let (_, synced) = *adopted.iter().rfind(|(lsn, _)| *lsn <= rig.store.synced()).unwrap();
            assert!(assert_is_prefix(&mut rig.after_power_cut(step), &batches) >= synced as usize);
            if synced == last {
                break;
            }
        }
        assert_eq!(assert_is_prefix(&mut rig, &batches), last as usize);
    }
}

#[test]
fn a_transfer_that_stops_leaves_the_log_and_the_disk_as_they_were() {
    type Fault = fn(&mut Rig, &mut ReceivedRange);
    let faults: [Fault; 5] = [
        |rig, _| rig.disk.set_capacity(Some(rig.disk.used_bytes())),
        |_, range| range.batches = range.batches.slice(1..),
        |_, range| range.batches = Bytes::from(range.batches.repeat(2)),
        |rig, _| rig.store.truncate(P, HELD as Offset - 1),
        |rig, _| rig.store.stop_receiving(P),
    ];
    for fault in faults {
        let (batches, ranges, mut rig) = begun();
        for (number, mut range) in ranges.into_iter().enumerate() {
            if number == 6 {
                fault(&mut rig, &mut range);
            }
            rig.settle();
            rig.store.receive(P, range, 0);
            rig.poll();
            rig.run_one(Lane::Transfer);
            rig.report_one();
            rig.poll();
        }
        assert_eq!((rig.store.received_until(P), rig.store.adopt_segments(P)), (None, None));
        assert_eq!(rig.store.health(rig.now).failed, None);
        assert!(assert_is_prefix(&mut rig, &batches) <= HELD);
    }
}

#[test]
fn a_start_knows_if_a_segment_is_missing_that_only_the_wal_names() {
    let (_, ranges, mut rig) = begun();
    ranges.into_iter().for_each(|range| rig.store.receive(P, range, 0));
    rig.wait(1);
    assert!(rig.store.adopt_segments(P).is_some());
    rig.settle();
    rig.disk.remove(&rig.segment_files().pop().unwrap().0).unwrap();
    assert!(Rig::on(rig.disk.copy()).log().is_damaged());
}

#[test]
fn a_store_that_loses_the_checkpoint_on_which_a_transfer_rests_starts_empty_as_another_disk() {
    let (_, ranges, mut rig) = begun();
    Identity::claim(&rig.disk, BrokerId(1), 1).unwrap();
    ranges.into_iter().for_each(|range| rig.store.receive(P, range, 0));
    rig.wait(1);
    assert!(rig.store.adopt_segments(P).is_some());
    rig.settle();
    ["checkpoint-0", "checkpoint-1"].into_iter().for_each(|copy| rig.disk.flip_bit(copy, 1));
    let after = Rig::on(rig.disk.copy());
    assert!(after.store.log(P).is_none() && Identity::read(&after.disk).unwrap().disk.is_none());
    let kept =
        after.disk.files().into_iter().filter(|(name, _)| name.contains(".log.") && name.ends_with(".lost"));
    assert_eq!(kept.count(), rig.segment_files().len());
}

#[test]
fn ranges_end_at_damage_and_the_log_then_knows_of_it() {
    let mut leader = Rig::new(keep_all());
    leader.fill(BATCHES);
    leader.wait(5);
    let (name, size) = leader.segment_files().remove(2);
    leader.disk.flip_bit(&name, size * 4 + 800);
    let until = ranges(&mut leader, 0).last().unwrap().until;
    assert_eq!(leader.log().damage().next(), Some(until..until + 1));
}

#[test]
fn a_transfer_writes_nothing_to_a_disk_that_has_filled_since_it_was_measured() {
    let (_, ranges, mut rig) = begun();
    rig.settle();
    let files = rig.segment_files();
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + 50_000));
    ranges.into_iter().for_each(|range| rig.store.receive(P, range, 0));
    rig.settle();
    assert_eq!((rig.store.received_until(P), rig.segment_files()), (None, files));
}

#[test]
fn catching_up_is_no_reason_for_old_data_to_take_turns() {
    let (batches, ranges, mut rig) = begun();
    let before = rig.disk.syncs_for_writers();
    let of_first_segment = 1 + ranges.iter().position(|range| range.ends_segment).unwrap();
    ranges.into_iter().take(of_first_segment).for_each(|range| rig.store.receive(P, range, 0));
    rig.wait(5);
    let end = rig.store.adopt_segments(P).unwrap() as usize;
    rig.store.stop_receiving(P);
    rig.store.append_old(rig.now, P, batches[end].clone());
    rig.settle();
    assert_eq!(rig.disk.syncs_for_writers(), before);

    rig.store.append(rig.now, P, batches[end + 1].clone());
    rig.settle();
    assert_eq!(rig.disk.syncs_for_writers(), before + 1);
}
