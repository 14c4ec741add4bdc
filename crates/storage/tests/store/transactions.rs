//! What a log knows of transactions, against a twin that keeps every batch and works it out afresh.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{
    Batch, Incarnation, LeaderEpoch, Marker, Offset, ProducerEpoch, Retention, Sequence, Skip, marks,
};
use shoal_records::{BatchBuilder, Codec, marker_batch, marker_of};
use shoal_storage::{AbortedBatches, Generation, Log};

use crate::compaction::{compacted, records, table};
use crate::faults::for_seeds;
use crate::rig::{LANES, P, Rig, keep_all};
use crate::transfers::ranges;

const PRODUCERS: i64 = 3;

fn write(rig: &mut Rig, producer: Option<i64>, key: u8, value: Option<u8>) -> Batch {
    let mut builder = BatchBuilder::default();
    builder.push(rig.now.unix_ms, Some(&[key]), value.as_ref().map(std::slice::from_ref));
    let first = rig.log().end() as i32;
    let mut batch = builder
        .finish(Codec::None, producer.map(|producer| Sequence { producer, epoch: 0, first, last: first }));
    if producer.is_some() {
        batch.set_transactional();
    }
    append(rig, batch.place(rig.log().end(), LeaderEpoch(0)))
}

fn end(rig: &mut Rig, id: i64, commits: bool) -> Batch {
    let number = rig.log().end() as u64 + 1;
    let marker = Marker { producer: ProducerEpoch { id, epoch: 0 }, number, commits, coordinator_epoch: 0 };
    append(rig, marker_batch(marker, rig.now.unix_ms).place(rig.log().end(), LeaderEpoch(0)))
}

fn append(rig: &mut Rig, batch: Batch) -> Batch {
    rig.store.append(rig.now, P, batch.clone());
    batch
}

/// Every batch that the log was given and has not cut off. Each takes one offset.
struct Twin(Vec<Batch>);

impl Twin {
    /// The marker that ends the transaction of the batch here, if there is one before `end`.
    fn marker_after(&self, at: usize, end: Offset) -> Option<Marker> {
        let producer = self.0[at].header().transactional_producer();
        self.0[..end as usize].iter().skip(at).filter_map(|it| marker_of(it)).find(|it| {
            Some(it.producer) == producer || producer.is_some() && it.producer == ProducerEpoch::ALL
        })
    }

    fn last_stable(&self, log: &Log) -> Offset {
        let is_open = |&at: &usize| {
            self.0[at].header().is_transactional() && self.marker_after(at, log.committed()).is_none()
        };
        (0..log.committed() as usize)
            .find(is_open)
            .map_or(log.committed(), |at| log.start().max(at as Offset))
    }

    fn check(&self, rig: &mut Rig) {
        let batches = rig.read_all(P);
        let log = rig.log();
        let stable = log.last_stable();
        assert_eq!(stable, self.last_stable(log));
        for id in 0..PRODUCERS {
            let last = self.0.iter().filter_map(|it| marker_of(it)).rfind(|it| it.producer.id == id);
            let number = last.map_or(0, |it| it.number);
            let transactions = log.transactions();
            assert!(transactions.last_number(id) == number || transactions.may_have_forgotten(id, number));
        }
        for batch in
            batches.iter().filter(|it| it.header().is_transactional() && it.header().record_count() > 0)
        {
            let marker = self.marker_after(batch.header().base_offset() as usize, log.end());
            assert!(marker.is_none_or(|marker| batches.iter().any(|it| marker_of(it) == Some(marker))));
        }
        let is_served = |it: &Batch| {
            let (header, at) = (it.header(), it.header().base_offset());
            at < stable
                && !header.is_control()
                && !AbortedBatches::of(log.aborted_within(at..at + 1)).contains(header)
        };
        let served = records(&Vec::from_iter(batches.into_iter().filter(is_served)));
        let is_visible = |&at: &usize| {
            !self.0[at].header().is_control() && self.marker_after(at, log.end()).is_none_or(|it| it.commits)
        };
        let visible = (log.start() as usize..stable as usize).filter(is_visible).map(|at| self.0[at].clone());
        let visible = records(&Vec::from_iter(visible));
        if log.retention.is_some_and(|it| it.compact) {
            assert!(served.iter().all(|it| visible.contains(it)), "an aborted record is served");
            assert_eq!(table(&served), table(&visible));
        } else {
            assert_eq!(served, visible);
        }
    }
}

/// A new replica, which gets what has left the leader's memory in ranges if `by_transfer`.
fn copy_of(leader: &mut Rig, by_transfer: bool) -> Rig {
    let retention = leader.log().retention.unwrap();
    // Retention that is switched off keeps both logs as they are.
    leader.store.open(P, keep_all());
    let (mut copy, log) = (Rig::new(keep_all()), leader.log());
    if log.start() > 0 {
        copy.store.restart_at(P, log.start(), log.producers_before(log.start()));
    }
    copy.store.continue_from(P, log.cutoffs(), log.purged(), 0);
    if by_transfer {
        copy.store.begin_receiving(copy.now.at, P, 0);
        for mut range in ranges(leader, copy.log().end()) {
            range.high_watermark = leader.log().committed();
            copy.store.receive(P, range, 0);
        }
        copy.wait(1);
        copy.store.adopt_segments(P);
    }
    let from = copy.log().end();
    leader
        .read_all(P)
        .into_iter()
        .filter(|it| it.header().end_offset() > from)
        .for_each(|it| _ = append(&mut copy, it));
    copy.store.commit(P, leader.log().committed());
    copy.store.save_commit(P);
    copy.settle();
    leader.store.open(P, retention);
    let mut copy = copy.after_power_cut(0);
    copy.lead(P, retention);
    copy
}

/// With `aborts_all`, some markers abort every open transaction.
fn run(retention: Retention, aborts_all: bool) {
    for_seeds(40, |seed| {
        let (mut rng, mut rig) = (SmallRng::seed_from_u64(seed), Rig::new(retention));
        let mut twin = Twin(Vec::new());
        for _ in 0..2500 {
            let producer = rng.random_range(0..PRODUCERS);
            match rng.random_range(0..200) {
                0..20 => {
                    let (producer, value) = (
                        rng.random_ratio(4, 5).then_some(producer),
                        rng.random_ratio(4, 5).then(|| rng.random()),
                    );
                    twin.0.push(write(&mut rig, producer, rng.random_range(0..10), value));
                }
                20 if aborts_all => twin.0.push(end(&mut rig, ProducerEpoch::ALL.id, false)),
                20..28 => twin.0.push(end(&mut rig, producer, rng.random())),
                28..34 => rig.store.commit(P, rig.log().end() - rng.random_range(0..4)),
                34..42 => rig.tick(Duration::from_secs(1)),
                42 | 43 => rig.store.truncate(P, rng.random_range(rig.log().committed()..=rig.log().end())),
                44 if !retention.compact => rig.store.raise_start(P, rig.log().committed() - 10),
                45 => {
                    rig.settle();
                    rig = rig.after_power_cut(rng.random());
                    rig.lead(P, retention);
                }
                46 => {
                    let mut copy = copy_of(&mut rig, rng.random());
                    // It need not know of a committed transaction that began before its start.
                    if copy.log().last_stable() == rig.log().last_stable() || rig.log().start() == 0 {
                        twin.check(&mut copy);
                    }
                }
                47 | 48 => twin.check(&mut rig),
                49..90 => rig.poll(),
                90..150 => rig.run_one(LANES[rng.random_range(0..2)]),
                _ => rig.report_one(),
            }
            twin.0.truncate(rig.log().end() as usize);
        }
        twin.0.extend((0..PRODUCERS).map(|id| end(&mut rig, id, false)));
        rig.commit_all();
        rig.wait(100);
        twin.check(&mut rig);
        if retention.compact {
            // One pass removes the last records of transactions, and the next their markers.
            for _ in 0..2 {
                twin.0.extend((0..100).map(|key| write(&mut rig, None, key % 10, Some(0))));
                rig.commit_all();
                rig.wait(100);
            }
            let batches = rig.read_all(P);
            assert_eq!(
                batches
                    .iter()
                    .filter(|it| it.header().is_transactional() && it.header().record_count() > 0)
                    .count(),
                PRODUCERS as usize
            );
            assert_eq!(rig.log().aborted_within(0..Offset::MAX).count(), 0);
        }
    });
}

#[test]
fn truncation_retention_power_cuts_and_copies_keep_what_is_stable_and_what_was_aborted() {
    run(keep_all(), false);
}

#[test]
fn so_does_compaction_which_leaves_only_last_values_and_last_markers() {
    run(compacted(), false);
}

#[test]
fn one_marker_aborts_every_open_transaction_through_all_of_those() {
    run(keep_all(), true);
    run(compacted(), true);
}

#[test]
fn a_log_that_forgets_a_last_marker_says_so_and_keeps_those_of_open_transactions() {
    let mut rig = Rig::new(keep_all());
    end(&mut rig, 0, true);
    write(&mut rig, Some(0), 0, Some(0));
    end(&mut rig, 1, true);
    assert!(!rig.log().transactions().may_have_forgotten(9999, 1));
    (2..500).for_each(|id| _ = end(&mut rig, id, true));
    let transactions = rig.log().transactions();
    assert_eq!((transactions.last_markers().len(), transactions.last_number(0)), (257, 1));
    assert!(transactions.may_have_forgotten(1, 3));
}

#[test]
fn a_copy_that_begins_at_a_later_start_knows_what_was_open_there_and_the_markers_before() {
    let mut rig = Rig::new(keep_all());
    end(&mut rig, 1, true);
    write(&mut rig, Some(0), 0, Some(0));
    write(&mut rig, None, 0, Some(0));
    rig.commit_all();
    rig.store.raise_start(P, 2);
    assert_eq!(copy_of(&mut rig, false).log().transactions(), rig.log().transactions());
}

/// `journal/bugs/adoption-after-a-purge-revives-aborted-records.md`
#[test]
fn a_replay_that_lacks_a_purge_knows_what_was_aborted_though_it_adopts_a_later_transfer() {
    let (mut leader, mut follower) = (Rig::new(keep_all()), Rig::new(keep_all()));
    for rig in [&mut leader, &mut follower] {
        write(rig, Some(0), 0, Some(0));
        end(rig, 0, false);
        (0..40).for_each(|_| _ = write(rig, None, 1, Some(1)));
        rig.commit_all();
        rig.wait(10);
    }
    let held = follower.log().end();
    (0..100).for_each(|_| _ = write(&mut leader, None, 2, Some(2)));
    leader.wait(10);

    // An earlier attempt has saved all that the follower holds, so the next needs no checkpoint.
    follower.store.begin_receiving(follower.now.at, P, 0);
    follower.wait(10);
    follower.store.stop_leading(P);
    follower.store.open(P, compacted());
    follower.store.compact_before(P, held, &[]);
    follower.store.purge_before(P, held);
    follower.wait(1);
    assert_eq!(follower.log().aborted_within(0..held).count(), 0);
    follower.store.begin_receiving(follower.now.at, P, 0);
    ranges(&mut leader, held).into_iter().for_each(|range| follower.store.receive(P, range, 0));
    follower.settle();
    assert!(follower.store.adopt_segments(P).is_some());
    follower.settle();

    let mut after = follower.after_power_cut(0);
    let first = after.read_all(P).remove(0);
    assert!(after.log().end() > held, "the adoption is replayed");
    assert_eq!((first.header().base_offset(), first.header().record_count()), (0, 1), "the purge is not");
    assert!(AbortedBatches::of(after.log().aborted_within(0..held)).contains(first.header()));
}

/// A copy that lacks the commit at offset 1 takes its producer's later abort for that transaction's.
fn copy_without_a_commit() -> (Rig, Rig, [Skip; 1]) {
    let (mut leader, mut copy) = (Rig::new(keep_all()), Rig::new(keep_all()));
    let committed = write(&mut leader, Some(0), 0, Some(7));
    end(&mut leader, 0, true);
    let mut later = vec![write(&mut leader, Some(0), 1, Some(8)), end(&mut leader, 0, false)];
    later.extend((0..40).map(|_| write(&mut leader, None, 2, Some(9))));
    leader.commit_all();
    [committed].into_iter().chain(later).for_each(|it| _ = append(&mut copy, it));
    copy.commit_all();
    copy.wait(10);
    let skips = [Skip { offsets: 1..2, epochs: LeaderEpoch(0)..=LeaderEpoch(0) }];
    copy.store.stop_leading(P);
    copy.store.begin_generation(P, Generation::begun(Incarnation(1), copy.now.at, &skips));
    copy.store.open(P, compacted());
    copy.wait(10);
    (leader, copy, skips)
}

fn correct(copy: &mut Rig, leader: &Rig) {
    copy.store.correct_transactions(P, leader.log().transactions_until(leader.log().end()), 0);
}

fn compact(copy: &mut Rig, skips: &[Skip]) {
    let end = copy.log().end();
    copy.store.compact_before(P, end, skips);
    copy.wait(1);
}

fn assert_is_compacted_rightly(copy: &mut Rig) {
    let mut batches = copy.read_all(P);
    batches.retain(|it| !it.header().is_control());
    assert_eq!(records(&batches), [(0, 0, Some(7)), (43, 2, Some(9))]);
}

/// `journal/bugs/rebuilt-copy-compacts-a-committed-record-away.md`
#[test]
fn no_pass_begins_in_a_copy_that_may_have_missed_a_marker_until_it_is_corrected() {
    let (leader, mut copy, skips) = copy_without_a_commit();
    compact(&mut copy, &skips);
    assert!(marks::times_reached("storage: a pass waits until the log is told of its transactions") > 0);
    correct(&mut copy, &leader);
    compact(&mut copy, &skips);
    assert_is_compacted_rightly(&mut copy);
}

#[test]
fn a_correction_ends_the_pass_that_began_before_it() {
    let (leader, mut copy, skips) = copy_without_a_commit();
    copy.store.rely_on_outcomes(P);
    let end = copy.log().end();
    copy.store.compact_before(P, end, &skips);
    copy.poll();
    correct(&mut copy, &leader);
    copy.wait(1);
    compact(&mut copy, &skips);
    assert_is_compacted_rightly(&mut copy);
}

#[test]
fn a_correction_ends_the_transfer_that_would_undo_it() {
    let (leader, mut copy, _) = copy_without_a_commit();
    copy.store.begin_receiving(copy.now.at, P, 0);
    assert!(copy.store.received_until(P).is_some());
    correct(&mut copy, &leader);
    assert_eq!(copy.store.received_until(P), None);
}
