//! Producer state stays within its budget, the right producers give way, and none is taken for a new one.

use shoal_base::{Batch, LeaderEpoch, NewBatch, Offset, PartitionId, ProducerOwner, Retention, Sequence};
use shoal_disk::MemoryDisk;
use shoal_records::{BatchBuilder, Codec};
use shoal_storage::SequenceCheck::{self, Duplicate, Next, OutOfOrder, Unknowable};
use shoal_storage::Store;

use crate::rig::{P, Rig, keep_all, partition};

const BUDGET: u64 = 32 << 10;

fn batch(producer: i64, epoch: i16, first: i32, timestamp: i64) -> NewBatch {
    let mut batch = BatchBuilder::default();
    batch.push(timestamp, Some(b"key"), Some(b"value"));
    batch.finish(Codec::None, Some(Sequence { producer, epoch, first, last: first }))
}

fn rig(logs: u32, retention: Retention) -> Rig {
    let mut rig = Rig::new(retention);
    (0..logs).for_each(|index| rig.store.open(partition(index), retention));
    rig.store.set_producer_budget(BUDGET);
    rig
}

fn append(rig: &mut Rig, id: PartitionId, batch: NewBatch) {
    let batch: Batch = batch.place(rig.store.log(id).unwrap().end(), LeaderEpoch(0));
    rig.store.append(rig.now, id, batch);
    rig.store.commit(id, Offset::MAX);
}

/// Each writes so many batches, dated 100.
fn write(rig: &mut Rig, id: PartitionId, producers: impl IntoIterator<Item = i64>, batches: i32) {
    for producer in producers {
        (0..batches).for_each(|first| append(rig, id, batch(producer, 0, first, 100)));
    }
    rig.settle();
}

fn check(rig: &Rig, id: PartitionId, batch: NewBatch) -> SequenceCheck {
    rig.store.log(id).unwrap().check_batch(batch.header())
}

fn is_remembered(rig: &Rig, id: PartitionId, producer: i64, first: i32) -> bool {
    matches!(check(rig, id, batch(producer, 0, first, 100)), Duplicate { .. })
}

#[test]
fn a_flood_in_every_log_spares_the_steady_producers_of_one() {
    for batches in [1, 3, 15] {
        let mut rig = rig(20, keep_all());
        write(&mut rig, P, 0..80, 16);
        for round in 1..10 {
            (0..20).for_each(|log| write(&mut rig, partition(log), round * 100..round * 100 + 10, batches));
            assert!(rig.store.producer_usage().bytes <= BUDGET);
        }
        assert!(rig.store.producer_usage().evictions > 1500);
        assert!((0..80).all(|producer| is_remembered(&rig, P, producer, 15)));
    }
}

#[test]
fn a_flood_in_one_log_spares_the_newcomers_of_another() {
    let mut rig = rig(2, keep_all());
    write(&mut rig, P, 0..50, 1);
    write(&mut rig, partition(1), 0..5000, 1);
    assert!((0..50).all(|producer| is_remembered(&rig, P, producer, 0)));
}

#[test]
fn steady_producers_that_are_gone_leave_room_for_newcomers() {
    let mut rig = rig(1, keep_all());
    write(&mut rig, P, 0..200, 16);
    write(&mut rig, P, 1000..1015, 1);
    assert!((1000..1015).all(|producer| is_remembered(&rig, P, producer, 0)));
}

#[test]
fn only_a_batch_that_may_be_an_evicted_one_is_refused_wherever_the_state_has_been() {
    let mut leader = rig(1, keep_all());
    write(&mut leader, P, 0..1000, 1);
    leader.wait(5);
    let mut rebuilt = rig(1, keep_all());
    leader.store.raise_start(P, 1000);
    rebuilt.store.restart_at(P, 1000, leader.log().producers_before(leader.log().start()));
    rebuilt.settle();
    for rig in [&leader, &leader.after_power_cut(0), &rebuilt, &rebuilt.after_power_cut(0)] {
        assert!(rig.store.producer_usage().bytes <= BUDGET);
        assert_eq!(check(rig, P, batch(7, 0, 0, 100)), Unknowable);
        assert_eq!(check(rig, P, batch(7, 0, 1, 101)), Next, "it is dated later");
        for epoch in 1..=10 {
            assert_eq!(check(rig, P, batch(7, epoch, 0, 100)), Unknowable, "it may have been renumbered");
        }
        assert_eq!(check(rig, P, batch(7, 1, 0, 101)), Next, "it is of a new epoch, and dated later");
        assert_eq!(check(rig, P, batch(7, 11, 0, 100)), Next, "its epoch is much higher");
        assert_eq!(check(rig, P, batch(1000, 0, 0, 100)), Next, "its id is newer");
        assert_eq!(check(rig, P, batch(1000, 0, 1, 100)), OutOfOrder);
    }
    append(&mut leader, P, batch(7, 0, 2, 102));
    assert_eq!(check(&leader, P, batch(7, 0, 0, 100)), Unknowable, "it was stored");
    assert_eq!(check(&leader, P, batch(7, 0, 1, 101)), Unknowable, "it was passed over");
    assert_eq!(check(&leader, P, batch(7, 0, 4, 104)), OutOfOrder);
}

#[test]
fn a_few_fast_clocks_in_a_flood_get_no_other_producer_refused() {
    const HALF_AN_HOUR: i64 = 1_800_000;
    let mut rig = rig(1, keep_all());
    for producer in 0..5000 {
        let ahead = if producer % 100 == 50 { HALF_AN_HOUR } else { 0 };
        append(&mut rig, P, batch(producer, 0, 0, producer + ahead));
    }
    assert_eq!(check(&rig, P, batch(7, 0, 0, 7)), Unknowable, "it was evicted");
    assert_eq!(check(&rig, P, batch(7, 0, 1, 5000)), Next);
    assert!(matches!(check(&rig, P, batch(50, 0, 0, 50 + HALF_AN_HOUR)), Duplicate { .. }));

    // They give way like any others once the time has caught up with them.
    (5000..6000).for_each(|producer| append(&mut rig, P, batch(producer, 0, 0, producer + HALF_AN_HOUR)));
    assert_eq!(check(&rig, P, batch(50, 0, 0, 50 + HALF_AN_HOUR)), Unknowable);
}

#[test]
fn a_time_that_the_broker_stamps_on_a_retry_does_not_make_it_new() {
    let stamped = |producer, unix_ms| {
        let mut batch = batch(producer, 0, 0, 100);
        batch.set_log_append_time(unix_ms);
        batch
    };
    let mut rig = rig(1, keep_all());
    (0..1000).for_each(|producer| append(&mut rig, P, stamped(producer, 50)));
    assert_eq!(check(&rig, P, stamped(7, 9000)), Unknowable);
}

#[test]
fn evicted_producers_expire_like_any_others() {
    let mut rig = rig(1, keep_all());
    write(&mut rig, P, 0..1000, 1);
    rig.wait(23 * 3600);
    assert_eq!(check(&rig, P, batch(7, 0, 0, 100)), Unknowable);
    rig.wait(26 * 3600);
    assert_eq!(check(&rig, P, batch(7, 0, 5, 100)), Next);
    assert!(rig.store.producer_usage().bytes < 100);
}

#[test]
fn a_replica_built_from_a_compacted_log_learns_of_evicted_producers() {
    let compacted = Retention { compact: true, ..keep_all() };
    let mut leader = rig(1, compacted);
    write(&mut leader, P, 0..1000, 1);
    leader.wait(10);
    let (batches, mut follower) = (leader.read_all(P), rig(1, compacted));
    assert!(batches.iter().filter(|batch| batch.header().record_count() > 0).count() < 500);
    batches.into_iter().for_each(|batch| follower.store.append(follower.now, P, batch));
    assert!((0..1000).all(|producer| check(&follower, P, batch(producer, 0, 0, 100)) != Next));
}

#[test]
fn made_up_producer_ids_take_bounded_room() {
    let id = |giver: i64| giver << 32 | 7;
    let mut rig = rig(4, keep_all());
    (0..4).for_each(|log| write(&mut rig, partition(log), (1..10_000).map(id), 1));
    assert!(rig.store.producer_usage().bytes <= BUDGET);
    assert_eq!(check(&rig, P, batch(id(10_000), 0, 1, 101)), OutOfOrder);
    assert!((1..10_000).all(|giver| check(&rig, P, batch(id(giver), 0, 1, 101)) == Next));
    assert!((1..10_000).all(|giver| check(&rig, P, batch(id(giver), 0, 0, 100)) != Next));
}

#[test]
fn one_log_has_a_limit_of_its_own() {
    let mut rig = Rig::new(keep_all());
    write(&mut rig, P, 0..5000, 1);
    assert!(rig.log().producers_before(rig.log().start()).bytes() <= rig.store.producer_usage().bytes);
    assert!(rig.store.producer_usage().bytes <= 64 << 10);
}

/// 4,000 producers of 100 partitions each, and 120,000 replicas on 20 brokers.
#[test]
fn the_freight_networks_producers_fill_a_sixteenth_of_the_default_budget_on_twenty_brokers() {
    let disk = MemoryDisk::new();
    let mut rig = Rig::with(Store::recover(&disk).unwrap(), disk);
    for id in (0..6000).map(partition) {
        rig.store.open(id, Retention::default());
        write(&mut rig, id, 0..10, 7);
    }
    assert!(rig.store.producer_usage().bytes <= (256 << 20) / 16);
}

#[test]
fn a_gap_that_compaction_left_is_not_taken_for_an_eviction() {
    let mut rig = rig(1, keep_all());
    for first in 25..30 {
        rig.store.append(rig.now, P, batch(7, 0, first, 100).place(first.into(), LeaderEpoch(0)));
        let expected = if first < 29 { Unknowable } else { OutOfOrder };
        assert_eq!(check(&rig, P, batch(7, 0, 3, 100)), expected, "it may await five batches");
    }
}

#[test]
fn a_forged_flood_gets_no_producer_of_another_user_refused() {
    const AHEAD: i64 = 3_000_000;
    let [forger, honest] = ["mallory", "ann"].map(ProducerOwner::of_user);
    for (forger, honest) in [(forger, honest), (honest, forger), (ProducerOwner::NOBODY, honest)] {
        let mut rig = rig(1, keep_all());
        write(&mut rig, P, [honest.id(1, 5)], 1);
        for giver in 0..10_000 {
            append(&mut rig, P, batch(forger.id(giver, u32::MAX), i16::MAX, i32::MAX, AHEAD));
        }
        assert_eq!(check(&rig, P, batch(honest.id(1, 6), 0, 0, 101)), Next, "it is new");
        assert_eq!(check(&rig, P, batch(honest.id(1, 5), 0, 0, 100)), Unknowable, "it was evicted");
        assert_eq!(check(&rig, P, batch(honest.id(1, 5), 0, 1, 101)), Next, "it goes on");
    }
}

#[test]
fn an_evicted_producers_retry_is_refused_however_it_is_cut() {
    let mut rig = rig(1, keep_all());
    let sequence = Sequence { producer: 7, epoch: 0, first: 0, last: 2 };
    let mut three = BatchBuilder::default();
    (0..3).for_each(|_| three.push(100, Some(b"key"), Some(b"value")));
    append(&mut rig, P, three.finish(Codec::None, Some(sequence)));
    write(&mut rig, P, 8..1000, 1);
    assert_eq!(check(&rig, P, batch(7, 0, 2, 101)), Unknowable);
    assert_eq!(check(&rig, P, batch(7, 0, 3, 101)), Next);
}

#[test]
fn an_evicted_producers_retry_is_refused_whatever_its_date() {
    let mut leader = rig(1, keep_all());
    write(&mut leader, P, 0..1000, 1);
    leader.wait(5);
    assert!(
        check(&leader, P, batch(7, 0, 0, 101)) != Next,
        "a retry with a new timestamp passes for a new batch"
    );
}

/// The ids of so many runs of brokers do not fit, and are coarsened.
fn after_a_flood_from_many_givers() -> Rig {
    let mut rig = rig(1, keep_all());
    write(&mut rig, P, (1..1000).map(|giver| giver << 32 | 7), 1);
    rig
}

/// `journal/bugs/coarsened-ids-refuse-newcomers.md`
#[test]
#[should_panic(expected = "a new producer is refused")]
fn a_new_producer_can_begin_although_ids_were_coarsened() {
    let check = check(&after_a_flood_from_many_givers(), P, batch(1 << 32 | 8, 0, 0, 101));
    assert!(check == Next, "a new producer is refused");
}

#[test]
fn a_new_producer_can_begin_after_one_refusal_although_ids_were_coarsened() {
    let rig = after_a_flood_from_many_givers();
    assert_eq!(check(&rig, P, batch(1 << 32 | 8, 0, 0, 101)), Unknowable);
    for epoch in [0, 1] {
        assert_eq!(rig.log().check_replacement(batch(1 << 32 | 8, epoch, 0, 102).header()), Next);
    }
    assert_eq!(check(&rig, P, batch(1000 << 32 | 8, 0, 0, 101)), Next, "its giver is newer");
}

/// The log is in the same state whether id 7 or id 8 has written.
#[test]
fn a_first_batch_is_stored_once_although_ids_were_coarsened() {
    let check = check(&after_a_flood_from_many_givers(), P, batch(1 << 32 | 7, 0, 0, 101));
    assert!(check != Next, "a first batch with a new timestamp passes for a new one");
}

/// `journal/bugs/forged-producers.md`
#[test]
#[should_panic(expected = "a forged flood gets a new producer refused")]
fn without_logins_a_forged_flood_gets_no_new_producer_refused() {
    let (mut rig, id) = (rig(1, keep_all()), |count| ProducerOwner::NOBODY.id(1, count));
    write(&mut rig, P, (u32::MAX - 1000..=u32::MAX).map(id), 1);
    assert!(check(&rig, P, batch(id(5), 0, 0, 101)) == Next, "a forged flood gets a new producer refused");
}

#[test]
fn steady_producers_keep_their_last_batches_before_any_is_evicted() {
    let mut rig = rig(1, keep_all());
    write(&mut rig, P, 0..240, 16);
    for (first, producer) in (16..20).flat_map(|first| (0..240).map(move |producer| (first, producer))) {
        assert_eq!(check(&rig, P, batch(producer, 0, first, 100)), Next, "batch {first} of {producer}");
        append(&mut rig, P, batch(producer, 0, first, 100));
    }
    assert!(rig.store.producer_usage().bytes <= BUDGET && rig.store.producer_usage().evictions == 0);
    assert!(is_remembered(&rig, P, 0, 19));
    assert_eq!(check(&rig, P, batch(0, 0, 15, 100)), Unknowable);
}

#[test]
fn old_batches_of_an_earlier_leader_are_forgotten_once_half_of_the_budget_is_used() {
    for (producers, are_kept) in [(40, true), (60, false)] {
        let mut rig = rig(1, keep_all());
        for (first, producer) in
            (0..8).flat_map(|first| (0..producers).map(move |producer| (first, producer)))
        {
            let (end, epoch) = (rig.store.log(P).unwrap().end(), LeaderEpoch(i32::from(first >= 3)));
            rig.store.append(rig.now, P, batch(producer, 0, first, 100).place(end, epoch));
            rig.store.commit(P, Offset::MAX);
        }
        for (producer, waits) in [(100, 5), (101, 700), (102, 5)] {
            assert!(is_remembered(&rig, P, 0, 2) || producer == 102);
            let end = rig.store.log(P).unwrap().end();
            rig.store.append(rig.now, P, batch(producer, 0, 0, 100).place(end, LeaderEpoch(1)));
            rig.store.commit(P, Offset::MAX);
            rig.settle();
            rig.wait(waits);
        }
        assert_eq!(is_remembered(&rig, P, 0, 2), are_kept);
        assert!((3..8).all(|first| is_remembered(&rig, P, 0, first)));
    }
}
