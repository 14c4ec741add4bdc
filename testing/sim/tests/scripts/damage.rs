//! Bad reads and bad bits, on one disk or on all. They cost no record that any copy can read.

use std::collections::BTreeSet;

use shoal_base::{Batch, BrokerId, Offset};
use shoal_metadata::ReplicaState;
use shoal_sim::{Drive, HANG, JobKind, Producer, Setup, Sim, TopicPartition, ms, secs};

use crate::cast::*;
use crate::restores::back_up;

const EIO: i32 = 5;
const EUCLEAN: i32 = 117;
/// Long enough for the scrub.
const FOUND: std::time::Duration = secs(120);

/// Most of its records have left memory.
async fn on_disk(sim: &Sim, replicas: &[BrokerId]) -> (TopicPartition, Producer) {
    let (partition, mut producer) = written(sim, "t", replicas).await;
    producer.record_bytes = 100;
    for _ in 0..100 {
        producer.write().await;
    }
    sim.sleep(secs(5)).await;
    (partition, producer)
}

fn segment_with(sim: &Sim, broker: BrokerId, byte: u64) -> String {
    let mut files = sim.files(broker, Drive::Logs).into_iter();
    files.find(|(name, size)| name.ends_with(".log") && *size > byte).unwrap().0
}

/// The first batch begins at `byte` 4, as it did before segments had a preamble and longer seals.
pub fn flip(sim: &Sim, broker: BrokerId, byte: u64) {
    let byte = byte + 38;
    sim.flip_bit(broker, Drive::Logs, &segment_with(sim, broker, byte), 8 * byte);
}

async fn await_finding(sim: &Sim, partition: &TopicPartition, broker: BrokerId) {
    sim.expect(FOUND, "the damage is found", || !sim.damage_of(broker, partition).is_empty()).await;
}

async fn await_repairing(sim: &Sim, partition: &TopicPartition, brokers: &[BrokerId]) {
    let is_well = |&it: &BrokerId| {
        sim.damage_of(it, partition).is_empty() && replica_state(sim, partition, it) == ReplicaState::Trusted
    };
    sim.expect(FAILOVER, "all are mended and trusted", || brokers.iter().all(is_well)).await;
}

#[test]
fn copies_that_are_all_damaged_in_different_records_repair_each_other() {
    for replicas in [&[A, B][..], &[A, B, C]] {
        apart(async move |sim| {
            let (partition, mut producer) = on_disk(sim, replicas).await;
            replicas.iter().zip([100, 1000, 2000]).for_each(|(&broker, byte)| flip(sim, broker, byte));
            await_finding(sim, &partition, A).await;
            sim.sleep(FOUND).await;
            await_repairing(sim, &partition, replicas).await;
            producer.write().await;
        });
    }
}

/// `journal/bugs/a-damaged-count-ends-a-range.md`. The flip adds 256 to the last offset of the first batch.
#[test]
fn a_batch_that_seems_to_end_later_than_it_does_is_found_and_repaired() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A, B, C]).await;
        // With a peer to ask, it could be repaired before anybody looks.
        sim.cut(&[B], &[A, C]);
        flip(sim, B, 29);
        await_finding(sim, &partition, B).await;
        sim.heal();
        sim.sleep(FOUND).await;
        await_repairing(sim, &partition, &[A, B, C]).await;
    });
}

#[test]
fn reads_that_fail_for_a_moment_on_every_disk_cost_nothing() {
    for error in [EIO, EUCLEAN] {
        apart(async move |sim| {
            let (partition, _) = on_disk(sim, &[A, B, C]).await;
            [A, B, C].into_iter().for_each(|broker| sim.fail_reads(broker, error));
            await_finding(sim, &partition, A).await;
            sim.sleep(secs(2)).await;
            sim.heal();
            await_repairing(sim, &partition, &[A, B, C]).await;
        });
    }
}

/// One read fails, and the next one hangs. Nothing says that the records are lost.
#[test]
fn a_passing_error_raises_no_alarm_while_it_cannot_be_tested_again() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A]).await;
        sim.fail_reads(A, EIO);
        await_finding(sim, &partition, A).await;
        sim.delay_jobs(A, JobKind::Reads, HANG);
        sim.stop_failing_reads(A);
        sim.sleep(FOR_GOOD).await;
        sim.heal();
        await_repairing(sim, &partition, &[A]).await;
        assert_eq!(sim.image().losses().raised, 0);
    });
}

#[test]
fn a_file_that_its_file_system_calls_corrupt_is_replaced() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A, B, C]).await;
        sim.fail_reads(A, EUCLEAN);
        await_finding(sim, &partition, A).await;
        await_repairing(sim, &partition, &[A, B, C]).await;
    });
}

#[test]
fn a_failed_read_does_not_cost_the_only_sound_copy() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A, B]).await;
        sim.fail_reads(A, EIO);
        flip(sim, B, 1000);
        await_finding(sim, &partition, A).await;
        sim.sleep(secs(2)).await;
        sim.heal();
        sim.sleep(FOUND).await;
        await_repairing(sim, &partition, &[A, B]).await;
    });
}

#[test]
fn a_damaged_copy_is_repaired_while_the_third_is_down_and_can_then_lead() {
    apart(async |sim| {
        let (partition, mut producer) = on_disk(sim, &[A, B, C]).await;
        drop_follower(sim, &partition, C).await;
        flip(sim, B, 1000);
        await_finding(sim, &partition, B).await;
        sim.sleep(secs(1)).await;
        await_repairing(sim, &partition, &[A, B]).await;
        sim.crash(A);
        sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;
        sim.start(C);
        producer.write().await;
    });
}

/// No alarm is raised either, since the copy that is down may have the record.
#[test]
fn a_damaged_copy_takes_writes_while_only_the_third_could_repair_it_and_nobody_vouches_for_it() {
    apart(async |sim| {
        let (partition, mut producer) = on_disk(sim, &[A, B, C]).await;
        drop_follower(sim, &partition, C).await;
        [A, B].into_iter().for_each(|broker| flip(sim, broker, 1000));
        await_finding(sim, &partition, A).await;
        await_finding(sim, &partition, B).await;
        // If both report at once, an election says which of them leads.
        sim.sleep(secs(1)).await;
        let suspect = if sim.leader_of(&partition) == Some(A) { B } else { A };
        let before = sim.log_of(suspect, &partition).unwrap().end;
        for written in 1..=20 {
            sim.within(FAILOVER, "a write is acknowledged", producer.write()).await;
            assert_eq!(sim.log_of(suspect, &partition).unwrap().end, before + written);
            let stays_suspect = || replica_state(sim, &partition, suspect) == ReplicaState::Suspect;
            sim.expect_throughout(secs(1), "nobody vouches for it", stays_suspect).await;
        }
        let reported = sim.image().broker(suspect).unwrap().unreadable.clone();
        assert_eq!((reported.copies, reported.caught_up.len()), (1, 1));
        sim.start(C);
        await_repairing(sim, &partition, &[A, B, C]).await;
    });
}

#[test]
fn a_record_that_no_copy_can_read_raises_one_alarm() {
    for replicas in [&[A][..], &[A, B, C]] {
        apart(async move |sim| {
            let (partition, mut producer) = on_disk(sim, replicas).await;
            sim.allow_alarms();
            replicas.iter().for_each(|&broker| flip(sim, broker, 1000));
            let alarms = || sim.image().losses().raised;
            sim.expect(FOUND, "there is an alarm", || alarms() > 0).await;
            sim.within(FAILOVER, "a write is acknowledged", producer.write()).await;
            sim.expect_throughout(FOR_GOOD, "there is no other", || alarms() == 1).await;
            assert!(replicas.iter().all(|&it| replica_state(sim, &partition, it) == ReplicaState::Trusted));
            // The audit reads everything.
            replicas.iter().filter(|&&it| it == A).for_each(|&broker| flip(sim, broker, 1000));
            await_repairing(sim, &partition, replicas).await;
        });
    }
}

#[test]
fn a_copy_that_finds_damage_only_after_the_others_have_purged_is_set_aside_and_fetched_again() {
    apart(async |sim| {
        let config = [("segment.ms", "200"), ("delete.retention.ms", "500")];
        let partition = sim.create_partition_with("t", &[A, B, C], &config).await;
        let mut producer = sim.producer(&partition).await;
        producer.record_bytes = 100;
        for written in 0..100 {
            producer.tombstone_share = if written < 50 { 0.0 } else { 1.0 };
            producer.write().await;
        }
        sim.sleep(secs(5)).await;
        [JobKind::Segments, JobKind::Reads].into_iter().for_each(|kind| sim.delay_jobs(B, kind, HANG));
        flip(sim, B, 1000);
        sim.configure_topic("t", &[("cleanup.policy", "compact".to_owned())]).await;
        let is_purged = |broker| sim.log_of(broker, &partition).unwrap().purged == 100;
        sim.expect(secs(20), "the others purge", || is_purged(A) && is_purged(C)).await;
        sim.heal();
        let files = || sim.image().broker(B).unwrap().set_aside.unconfirmed_files;
        sim.expect(FOUND, "it is set aside", || files() == 1).await;
        sim.settle().await;
        await_repairing(sim, &partition, &[A, B, C]).await;
        assert!(is_purged(B));
    });
}

#[test]
fn a_move_to_fewer_copies_keeps_what_the_others_cannot_read() {
    for stays in [A, B] {
        apart(async move |sim| {
            let (partition, _) = on_disk(sim, &[A, B]).await;
            flip(sim, stays, 1000);
            sim.reassign(&partition, Some(&[stays])).await.unwrap();
            await_move(sim, &partition).await;
            sim.sleep(FOUND).await;
            assert!(sim.damage_of(stays, &partition).is_empty(), "the only sound copy was removed");
        });
    }
}

/// The two histories of `journal/bugs/unseen-damage-is-a-second-disk.md`. In the second no disk has the record any more.
#[test]
#[should_panic(expected = "a record is lost")]
fn a_wipe_costs_nothing_even_if_a_bit_of_the_other_copy_has_just_flipped() {
    let harm = harm();
    for has_rotted in [false, true] {
        apart(async move |sim| {
            let (partition, _) = on_disk(sim, &[A, B]).await;
            if has_rotted {
                flip(sim, A, 1000);
            }
            assert!(sim.damage_of(A, &partition).is_empty());
            sim.wipe(B, &[Drive::Logs]);
            sim.start(B);
            if has_rotted {
                await_alarm(sim).await;
                assert_eq!(give_up(sim, &partition, A).await, 1);
            }
            sim.sleep(FAILOVER).await;
            let lost = 101 - sim.records_on_disk(B, &partition);
            assert!((0..=i32::from(has_rotted)).contains(&lost));
            harm.set(lost > 0);
        });
    }
    assert!(!harm.get(), "a record is lost");
}

async fn await_move(sim: &Sim, partition: &TopicPartition) {
    sim.expect(FAILOVER, "the move ends", || !sim.state_of(partition).unwrap().is_moving()).await;
}

#[test]
fn a_replica_that_returns_to_its_old_log_verifies_it_before_the_other_leaves() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A, B]).await;
        sim.reassign_at(A, &partition, Some(&[A])).await.unwrap();
        await_move(sim, &partition).await;
        flip(sim, B, 1000);
        sim.reassign(&partition, Some(&[B])).await.unwrap();
        sim.sleep(FOUND).await;
        await_move(sim, &partition).await;
        assert!(sim.damage_of(B, &partition).is_empty(), "the only sound copy was removed");
    });
}

#[test]
fn a_move_to_fewer_copies_waits_for_the_only_sound_one_to_come_back() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A, B]).await;
        sim.crash(B);
        flip(sim, A, 1000);
        sim.reassign_at(A, &partition, Some(&[A])).await.unwrap();
        sim.sleep(secs(1)).await;
        sim.expect_throughout(FOR_GOOD, "the move waits", || sim.state_of(&partition).unwrap().is_moving())
            .await;
        sim.start(B);
        await_move(sim, &partition).await;
        assert!(sim.damage_of(A, &partition).is_empty());
    });
}

/// All that is damaged on any of the brokers, once they have had time to find and to repair.
async fn what_stays_damaged(sim: &Sim, partition: &TopicPartition, brokers: &[BrokerId]) -> Vec<i64> {
    sim.sleep(FOUND).await;
    assert!(brokers.iter().all(|&it| replica_state(sim, partition, it) == ReplicaState::Trusted));
    let offsets: BTreeSet<_> =
        brokers.iter().flat_map(|&it| sim.damage_of(it, partition)).flatten().collect();
    assert_eq!(sim.image().losses().raised, 1);
    sim.delete_topic("t").await;
    offsets.into_iter().collect()
}

#[test]
fn a_record_that_is_lost_does_not_keep_others_in_its_segment_from_being_repaired() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A, B, C]).await;
        sim.allow_alarms();
        [A, B, C].into_iter().for_each(|broker| flip(sim, broker, 1000));
        sim.expect(FOUND, "there is an alarm", || sim.image().losses().raised > 0).await;
        [A, B, C].into_iter().zip([2000, 2500, 3000]).for_each(|(broker, byte)| flip(sim, broker, byte));
        assert_eq!(what_stays_damaged(sim, &partition, &[A, B, C]).await.len(), 1);
    });
}

#[test]
fn a_copy_that_has_lost_a_segment_gets_all_of_it_that_the_other_can_read() {
    for (emptied, other) in [(A, B), (B, A)] {
        apart(async move |sim| {
            let (partition, _) = on_disk(sim, &[A, B]).await;
            sim.allow_alarms();
            sim.cut(&[A], &[B]);
            flip(sim, other, 1000);
            await_finding(sim, &partition, other).await;
            sim.sleep(secs(1)).await;
            sim.truncate_file(emptied, Drive::Logs, &segment_with(sim, emptied, 1000), 0);
            sim.repair(&[A], &[B]);
            assert_eq!(what_stays_damaged(sim, &partition, &[A, B]).await.len(), 1);
        });
    }
}

/// Lets the partition skip what nobody can read. Returns how many offsets it then lacks.
async fn give_up(sim: &Sim, partition: &TopicPartition, leader: BrokerId) -> usize {
    let lost = sim.damage_of(leader, partition).into_iter().flatten().count();
    sim.waive(&partition.topic);
    sim.configure_topic("t", &[("unclean.record.skip.enable", "true".to_owned())]).await;
    lost
}

async fn await_alarm(sim: &Sim) {
    sim.allow_alarms();
    sim.expect(FOUND, "there is an alarm", || sim.image().losses().raised > 0).await;
}

#[test]
fn writes_go_on_when_one_disk_is_wiped_and_the_other_is_damaged_once_the_record_is_given_up() {
    for is_the_last in [false, true] {
        apart(async move |sim| {
            let (partition, mut producer) = on_disk(sim, &[A, B]).await;
            sim.wipe(B, &[Drive::Logs]);
            let mut segments =
                sim.files(A, Drive::Logs).into_iter().filter(|(name, _)| name.ends_with(".log"));
            let (name, size) = segments.next_back().unwrap();
            sim.flip_bit(A, Drive::Logs, &name, 8 * if is_the_last { size - 1 } else { 1000 });
            sim.start(B);
            await_alarm(sim).await;
            let waits = || replica_state(sim, &partition, B) != ReplicaState::Trusted;
            sim.expect_throughout(FOR_GOOD, "no record is given up unasked", waits).await;
            assert_eq!(give_up(sim, &partition, A).await, 1);
            sim.within(FAILOVER, "a copy is built past a lost record", producer.write()).await;
            await_repairing(sim, &partition, &[A, B]).await;
            assert!(sim.files(A, Drive::Logs).iter().any(|(name, _)| name.ends_with(".damaged")));
            assert_eq!([A, B].map(|broker| sim.records_on_disk(broker, &partition)), [101; 2]);
        });
    }
}

#[test]
#[should_panic(expected = "writes go on past a lost record without an operator")]
fn writes_go_on_by_themselves_when_one_disk_is_wiped_and_the_other_is_damaged() {
    apart(async |sim| {
        let (_, mut producer) = on_disk(sim, &[A, B]).await;
        sim.wipe(B, &[Drive::Logs]);
        flip(sim, A, 1000);
        sim.start(B);
        await_alarm(sim).await;
        sim.waive("t");
        sim.within(FOR_GOOD, "writes go on past a lost record without an operator", producer.write()).await;
    });
}

#[test]
fn a_move_that_waits_for_a_dead_copy_ends_once_the_record_is_given_up() {
    apart(async |sim| {
        let (partition, mut producer) = on_disk(sim, &[A, B]).await;
        sim.crash(B);
        flip(sim, A, 1000);
        sim.reassign_at(A, &partition, Some(&[A])).await.unwrap();
        await_finding(sim, &partition, A).await;
        give_up(sim, &partition, A).await;
        await_alarm(sim).await;
        await_move(sim, &partition).await;
        producer.write().await;
        assert_eq!(sim.records_on_disk(A, &partition), 101);
    });
}

/// Only its first leader has any records, and one of them is damaged. None was acknowledged.
async fn stillborn(sim: &Sim, replicas: &[BrokerId]) -> TopicPartition {
    sim.cut(&[A], &replicas[1..]);
    let partition = sim.create_partition("t", replicas).await;
    // It is too long to stay in a checkpoint, and too short for a shared file.
    for _ in 0..3 {
        sim.scribble(&partition, 20).await;
    }
    sim.sleep(secs(2)).await;
    blackout(sim);
    flip(sim, A, 100);
    sim.heal();
    partition
}

#[test]
fn a_damaged_leader_yields_to_two_followers_that_never_had_anything() {
    apart(async |sim| {
        let partition = stillborn(sim, &[A, B, C]).await;
        sim.expect(FAILOVER, "another leads", || sim.leader_of(&partition).is_some_and(|it| it != A)).await;
        sim.producer(&partition).await.write().await;
    });
}

/// The follower may have an old disk, for all that anybody can tell.
#[test]
fn a_damaged_leader_that_has_yielded_in_vain_raises_an_alarm_and_can_be_overridden() {
    apart(async |sim| {
        let partition = stillborn(sim, &[A, B]).await;
        await_alarm(sim).await;
        let leads = || sim.leader_of(&partition) == Some(A);
        sim.expect_throughout(FOR_GOOD, "the elections end", leads).await;
        give_up(sim, &partition, A).await;
        await_repairing(sim, &partition, &[A, B]).await;
        sim.producer(&partition).await.write().await;
    });
}

/// Seed 9001123, on the first form of the check. A repair lasts only once a checkpoint has named the new file.
#[test]
fn a_move_to_fewer_copies_waits_until_a_repair_would_outlast_a_power_cut() {
    apart_on(Setup { disk_delay: ms(15), ..Setup::of(8) }, async |sim| {
        let (partition, _) = on_disk(sim, &[A, B]).await;
        flip(sim, B, 1000);
        sim.reassign(&partition, Some(&[B])).await.unwrap();
        await_finding(sim, &partition, B).await;
        while !sim.damage_of(B, &partition).is_empty() {
            sim.sleep(ms(1)).await;
        }
        sim.delay_jobs(B, JobKind::Segments, ms(500));
        await_move(sim, &partition).await;
        assert_eq!(sim.records_on_disk(B, &partition), 101, "the move ended before the mend was saved");
        sim.heal();
    });
}

#[test]
fn a_damaged_copy_that_hears_no_metadata_ends_only_one_epoch() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A, B, C]).await;
        sim.delay_metadata(A, secs(300));
        flip(sim, A, 100);
        await_finding(sim, &partition, A).await;
        sim.expect(FAILOVER, "another leads", || sim.leader_of(&partition).is_some_and(|it| it != A)).await;
        let epoch = || sim.state_of(&partition).unwrap().epoch;
        let first = epoch();
        sim.expect_throughout(secs(5), "one damaged copy ends one epoch", || epoch() == first).await;
    });
}

/// Seed 45000436 of 0272723. It repeats its report of the damage, and each one voided the reports of the others.
#[test]
fn a_damaged_copy_that_hears_no_metadata_holds_up_no_election() {
    apart_going_on(async |sim| {
        let (partition, _) = on_disk(sim, &[A, B, C]).await;
        sim.delay_metadata(A, secs(300));
        flip(sim, A, 100);
        await_finding(sim, &partition, A).await;
        [B, C].into_iter().for_each(|broker| sim.crash(broker));
        [B, C].into_iter().for_each(|broker| sim.start(broker));
        sim.sleep(secs(1)).await;
        let is_led = || sim.leader_of(&partition).is_some_and(|leader| leader != A);
        sim.expect(FAILOVER, "the two sound copies elect a leader", is_led).await;
    });
}

/// A's damage has been found and given up, and B is down.
async fn give_up_without_b(sim: &Sim, destination: &[BrokerId]) -> TopicPartition {
    let (partition, _) = on_disk(sim, &[A, B]).await;
    sim.allow_alarms();
    sim.crash(B);
    flip(sim, A, 1000);
    await_finding(sim, &partition, A).await;
    sim.reassign_at(A, &partition, Some(destination)).await.unwrap();
    give_up(sim, &partition, A).await;
    partition
}

#[test]
fn no_record_is_given_up_while_a_copy_that_stays_is_down() {
    apart(async |sim| {
        let partition = give_up_without_b(sim, &[A, B]).await;
        sim.sleep(FOR_GOOD).await;
        sim.heal();
        await_repairing(sim, &partition, &[A, B]).await;
        sim.sleep(secs(3)).await;
        assert_eq!([A, B].map(|broker| sim.records_on_disk(broker, &partition)), [101; 2]);
    });
}

/// The offsets of the records that this broker serves.
async fn served_by(sim: &Sim, broker: BrokerId, partition: &TopicPartition) -> Vec<Offset> {
    let (mut from, mut served) = (0, Vec::new());
    while from < sim.log_of(broker, partition).unwrap().committed {
        let mut records = sim.fetch_at(broker, partition, from).await.unwrap().records.unwrap_or_default();
        while let Ok(batch) = Batch::split_from(&mut records) {
            from = batch.header().end_offset();
            served.extend((batch.header().base_offset()..).take(batch.header().record_count() as usize));
        }
    }
    served
}

/// B has come back with the record that A has given up.
async fn assert_both_serve_the_same(sim: &Sim, partition: &TopicPartition) {
    sim.sleep(FOR_GOOD).await;
    assert_eq!([A, B].map(|broker| sim.records_on_disk(broker, partition)), [100, 101]);
    let of_a = served_by(sim, A, partition).await;
    sim.crash(A);
    sim.expect(FAILOVER, "B leads", || leader_in(&sim.image_of(B).unwrap(), partition) == Some(B)).await;
    assert!(of_a.len() == 100 && of_a == served_by(sim, B, partition).await, "the copies differ");
}

#[test]
fn a_record_that_was_given_up_stays_so_when_a_move_is_cancelled() {
    apart(async |sim| {
        let partition = give_up_without_b(sim, &[A, C]).await;
        sim.slow_disk(C, Drive::Logs, ms(50));
        while !sim.damage_of(A, &partition).is_empty() {
            sim.sleep(ms(1)).await;
        }
        sim.crash(C);
        sim.reassign_at(A, &partition, None).await.unwrap();
        sim.heal();
        assert_both_serve_the_same(sim, &partition).await;
    });
}

async fn give_up_before_b_is_mounted(sim: &Sim, partition: &TopicPartition) {
    sim.crash(B);
    let backup = sim.copy_disks(B);
    sim.wipe(B, &[Drive::Logs]);
    flip(sim, A, 1000);
    sim.start(B);
    await_alarm(sim).await;
    give_up(sim, partition, A).await;
    await_repairing(sim, partition, &[A, B]).await;
    sim.configure_topic("t", &[("unclean.record.skip.enable", "false".to_owned())]).await;
    sim.restore(&backup, &[Drive::Logs]);
    sim.start(B);
}

#[test]
fn a_record_that_was_given_up_stays_so_when_a_disk_is_mounted_late() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A, B]).await;
        give_up_before_b_is_mounted(sim, &partition).await;
        assert_both_serve_the_same(sim, &partition).await;
    });
}

/// `journal/bugs/deletion-that-no-replica-reports-is-forgotten.md`
#[test]
fn a_record_that_was_given_up_stays_so_when_the_metadata_goes_back() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A, B]).await;
        let backups = back_up(sim);
        give_up_before_b_is_mounted(sim, &partition).await;
        sim.sleep(FOR_GOOD).await;
        blackout(sim);
        sim.restore_all_metadata(&backups);
        sim.heal();
        assert_both_serve_the_same(sim, &partition).await;
    });
}

/// The only log that remembers comes too late for the election.
#[test]
fn a_late_log_puts_a_forgotten_skip_back_on_record() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A, B]).await;
        let backups = back_up(sim);
        give_up_before_b_is_mounted(sim, &partition).await;
        sim.crash(B);
        sim.sleep(FOR_GOOD).await;
        blackout(sim);
        sim.waive_all();
        sim.restore_all_metadata(&backups);
        sim.restore(&backups[B.0 as usize], &[Drive::Logs]);
        sim.all_but(&[A]).into_iter().for_each(|broker| sim.start(broker));
        sim.sleep(FOR_GOOD).await;
        sim.force_leader(&partition).await.unwrap();
        sim.sleep(secs(2)).await;
        assert_eq!(served_by(sim, B, &partition).await.len(), 101);
        sim.start(A);
        sim.sleep(FOR_GOOD).await;
        sim.crash(A);
        sim.sleep(secs(5)).await;
        assert_eq!(served_by(sim, B, &partition).await.len(), 100, "the copies differ");
    });
}

#[test]
fn a_record_that_was_given_up_replaces_no_value_in_any_copy() {
    give_up_a_value(false);
}

#[test]
fn nor_in_one_that_was_compacted_before_the_record_was_given_up() {
    give_up_a_value(true);
}

/// B may lead at any moment, and may have dropped what the lost record had replaced.
#[test]
fn no_reader_gets_past_a_skip_until_the_in_sync_copies_have_the_leaders_holes() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A, B]).await;
        sim.configure_topic("t", &[("cleanup.policy", "compact".into()), ("segment.ms", "100".into())]).await;
        sim.sleep(FOR_GOOD).await;
        for broker in [A, B] {
            let (last, size) =
                sim.files(broker, Drive::Logs).into_iter().rfind(|it| it.0.ends_with(".log")).unwrap();
            sim.flip_bit(broker, Drive::Logs, &last, 8 * (size - 1));
        }
        await_alarm(sim).await;
        sim.sleep(secs(15)).await;
        let leader = sim.leader_of(&partition).unwrap();
        let follower = if leader == A { B } else { A };
        sim.delay_jobs(follower, JobKind::Segments, secs(2));
        give_up(sim, &partition, leader).await;
        sim.expect_throughout(secs(4), "readers are stopped", || {
            !sim.damage_of(leader, &partition).is_empty()
        })
        .await;
        assert_eq!(shoal_base::marks::times_reached("replication: a leader begins a generation"), 1);
        sim.heal();
        await_repairing(sim, &partition, &[A, B]).await;
    });
}

fn give_up_a_value(has_b_compacted: bool) {
    apart(async move |sim| {
        let (partition, _) = on_disk(sim, &[A, B]).await;
        if has_b_compacted {
            sim.crash(A);
            sim.configure_topic("t", &[("cleanup.policy", "compact".into()), ("segment.ms", "100".into())])
                .await;
            sim.sleep(FOR_GOOD).await;
            sim.configure_topic("t", &[("cleanup.policy", "delete".into())]).await;
            sim.start(A);
            sim.expect(secs(120), "A leads again", || sim.leader_of(&partition) == Some(A)).await;
            sim.settle().await;
        }
        sim.crash(B);
        let backup = sim.copy_disks(B);
        sim.wipe(B, &[Drive::Logs]);
        let (last, size) = sim.files(A, Drive::Logs).into_iter().rfind(|it| it.0.ends_with(".log")).unwrap();
        sim.flip_bit(A, Drive::Logs, &last, 8 * (size - 1));
        sim.start(B);
        await_alarm(sim).await;
        give_up(sim, &partition, A).await;
        await_repairing(sim, &partition, &[A, B]).await;
        sim.restore(&backup, &[Drive::Logs]);
        sim.start(B);
        sim.configure_topic("t", &[("cleanup.policy", "compact".into()), ("segment.ms", "100".into())]).await;
        // Otherwise either copy may leave its last segment for later.
        sim.configure_topic("t", &[("max.compaction.lag.ms", "5000".into())]).await;
        sim.sleep(FOR_GOOD).await;
        let of_a = served_by(sim, A, &partition).await;
        sim.crash(A);
        sim.expect(FAILOVER, "B leads", || leader_in(&sim.image_of(B).unwrap(), &partition) == Some(B)).await;
        let of_b = served_by(sim, B, &partition).await;
        assert!(of_a == of_b, "the copies serve other values: {of_a:?} and {of_b:?}");
    });
}

#[test]
fn records_are_not_given_up_while_their_disk_only_refuses_to_read_them() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A]).await;
        sim.configure_topic("t", &[("unclean.record.skip.enable", "true".to_owned())]).await;
        sim.fail_reads(A, EIO);
        await_alarm(sim).await;
        sim.sleep(FOR_GOOD).await;
        sim.heal();
        sim.expect(FOUND, "all can be read again", || sim.damage_of(A, &partition).is_empty()).await;
        assert_eq!(served_by(sim, A, &partition).await.len(), 101);
    });
}

/// Only the first batch is bad, but for a while the rest of its segment counts as damaged too.
async fn assert_only_the_first_is_given_up(sim: &Sim, partition: &TopicPartition) {
    sim.expect(FOUND, "all can be read again", || sim.damage_of(A, partition).is_empty()).await;
    assert_eq!(served_by(sim, A, partition).await, Vec::from_iter(1..101));
}

#[test]
fn sound_records_are_not_given_up_with_a_bad_one_when_their_disk_stops_refusing() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A]).await;
        sim.waive(&partition.topic);
        sim.configure_topic("t", &[("unclean.record.skip.enable", "true".to_owned())]).await;
        sim.fail_reads(A, EIO);
        await_alarm(sim).await;
        sim.delay_jobs(A, JobKind::Reads, ms(200));
        flip(sim, A, 10);
        sim.stop_failing_reads(A);
        assert_only_the_first_is_given_up(sim, &partition).await;
    });
}

#[test]
fn records_are_not_given_up_if_their_file_has_just_been_put_back() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A]).await;
        sim.waive(&partition.topic);
        let (backup, file) = (sim.copy_disks(A), segment_with(sim, A, 10));
        sim.truncate_file(A, Drive::Logs, &file, 0);
        await_alarm(sim).await;
        sim.put_file_back(&backup, &file);
        flip(sim, A, 10);
        sim.configure_topic("t", &[("unclean.record.skip.enable", "true".to_owned())]).await;
        assert_only_the_first_is_given_up(sim, &partition).await;
    });
}

/// Seed 93001456 of a tree after eaaf552.
#[test]
fn a_passing_read_error_is_taken_back_although_readers_keep_that_log_busy() {
    let lowered = [("storage: cold reads in flight", 1)].into();
    apart_on(Setup { lowered, ..Setup::of(8) }, async |sim| {
        let partition = sim.create_partition_with("t", &[A], &[("segment.bytes", "2048")]).await;
        let mut producer = sim.producer(&partition).await;
        while producer.write().await < 3000 {}
        sim.sleep(secs(5)).await;
        sim.fail_reads(A, EUCLEAN);
        sim.timeout(ms(200), sim.consumer(&partition).read_to(1)).await;
        let is_damaged = || sim.damage_of(A, &partition).iter().any(|it| it.contains(&0));
        assert!(is_damaged());
        sim.stop_failing_reads(A);
        sim.delay_jobs(A, JobKind::Reads, ms(200));
        let readers = [1000, 2000].map(|position| {
            let mut consumer = sim.consumer(&partition);
            consumer.position = position;
            sim.spawn(async move |_| consumer.read_to(3000).await)
        });
        sim.expect(secs(3), "it is read again", || !is_damaged()).await;
        readers.into_iter().for_each(|reader| sim.cancel(reader));
    });
}

/// Seed 97015435 of d6bdc8e.
#[test]
fn once_one_segment_can_be_read_again_the_others_are_tried_without_a_pause() {
    apart(async |sim| {
        let partition = sim.create_partition_with("t", &[A], &[("segment.bytes", "2048")]).await;
        let mut producer = sim.producer(&partition).await;
        producer.record_bytes = 100;
        for _ in 0..300 {
            producer.write().await;
        }
        sim.sleep(secs(5)).await;
        sim.allow_alarms();
        sim.fail_reads(A, EIO);
        let damaged = || sim.damage_of(A, &partition).len();
        sim.expect(3 * FOUND, "many segments count as damaged", || damaged() >= 12).await;
        let most = damaged();
        sim.stop_failing_reads(A);
        sim.expect(secs(10), "one can be read again", || damaged() < most).await;
        sim.expect(ms(400), "all can be read again", || damaged() == 0).await;
    });
}

/// Seed 97002915 of d6bdc8e. Only A could repair B or feed C, and it hears no metadata.
#[test]
fn damage_in_the_winner_of_an_election_does_not_bring_back_a_demoted_leader() {
    apart_going_on(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let backup = sim.copy_disks(C);
        producer.record_bytes = 100;
        for _ in 0..100 {
            producer.write().await;
        }
        sim.sleep(secs(5)).await;
        sim.delay_metadata(A, secs(300));
        sim.crash(B);
        flip(sim, B, 1000);
        sim.restore(&backup, &[Drive::Logs]);
        [B, C].into_iter().for_each(|broker| sim.start(broker));
        let leader = || sim.leader_of(&partition);
        sim.expect(FAILOVER, "B is elected", || leader() == Some(B)).await;
        await_finding(sim, &partition, B).await;
        sim.expect_throughout(secs(3), "B serves what it can read", || leader() == Some(B)).await;
        sim.expect_throughout(FOR_GOOD, "A does not lead", || leader() != Some(A)).await;
    });
}

/// Seed 97015435 of d6bdc8e. Each spell is too short for an alarm, but together they rightly raise one.
#[test]
fn short_spells_of_failing_reads_pass_the_audit_although_reads_hang_between_them() {
    apart(async |sim| {
        let (partition, _) = on_disk(sim, &[A]).await;
        sim.fail_reads(A, EIO);
        sim.timeout(secs(1), sim.consumer(&partition).read_to(1)).await;
        for _ in 0..4 {
            sim.delay_jobs(A, JobKind::Reads, HANG);
            sim.stop_failing_reads(A);
            sim.sleep(secs(3)).await;
            sim.fail_reads(A, EIO);
            sim.delay_jobs(A, JobKind::Reads, ms(0));
            sim.sleep(secs(3)).await;
        }
    });
}

/// Both copies lose one record. A has it in a segment of its own, and B cannot tell it from the gap that follows it.
async fn lose_a_record_before_a_gap(sim: &Sim, may_skip: bool) -> TopicPartition {
    let (partition, mut producer) = written(sim, "t", &[A, B]).await;
    (producer.least_record_bytes, producer.record_bytes) = (1100, 1100);
    for _ in 0..60 {
        producer.write().await;
    }
    sim.configure_topic("t", &[("cleanup.policy", "compact".into()), ("segment.ms", "100".into())]).await;
    sim.sleep(FOR_GOOD).await;
    sim.configure_topic("t", &[("segment.bytes", "1024".into())]).await;
    sim.wipe(A, &[Drive::Logs]);
    sim.start(A);
    sim.sleep(FOR_GOOD).await;
    sim.expect(secs(120), "A leads again", || sim.leader_of(&partition) == Some(A)).await;
    // An erasure moves A's batches from shared files into its segments.
    sim.configure_cluster(&[("erasure.deadline.ms", "3000".to_owned())]).await;
    written(sim, "u", &[A, C]).await;
    sim.delete_topic("u").await;
    sim.sleep(FOR_GOOD).await;
    if may_skip {
        give_up(sim, &partition, A).await;
        // It is then not vouched for before the skip, and its copy takes longer to replace than B's to repair.
        sim.delay_metadata(A, ms(200));
        sim.delay_jobs(A, JobKind::Segments, ms(100));
    }
    let kept = Vec::from_iter(sim.batches_on_disk(B, &partition).iter().map(|it| it.header().base_offset()));
    let lost = kept.windows(2).find(|it| it[0] + 1 < it[1]).expect("compaction has left gaps")[0];
    [A, B].into_iter().for_each(|it| sim.damage_batch(it, &partition, lost));
    _ = sim.fetch_at(A, &partition, lost).await;
    await_alarm(sim).await;
    sim.sleep(secs(5)).await;
    partition
}

/// Seed 770003679 of 55896bb3.
#[test]
fn a_lost_record_before_a_gap_can_be_given_up() {
    apart(async |sim| {
        let partition = lose_a_record_before_a_gap(sim, true).await;
        await_repairing(sim, &partition, &[A, B]).await;
    });
}

#[test]
fn until_then_its_segment_is_mended_only_once() {
    apart(async |sim| {
        let partition = lose_a_record_before_a_gap(sim, false).await;
        let repairs = || shoal_base::marks::times_reached("storage: a damaged segment is repaired");
        sim.sleep(FOUND).await;
        assert_eq!(repairs(), 1);
        give_up(sim, &partition, B).await;
        await_repairing(sim, &partition, &[A, B]).await;
    });
}

/// Seed 770008255 of 55896bb3, and `journal/bugs/damaged-leader-yields-in-vain.md`.
#[test]
#[should_panic(expected = "writes go on without the records that nobody acknowledged")]
fn a_new_partition_needs_no_operator_if_its_follower_was_full_and_its_leader_is_damaged() {
    apart(async |sim| {
        sim.leave_room(B, 0);
        let partition = stillborn(sim, &[A, B]).await;
        sim.grow_disks();
        sim.allow_alarms();
        let what = "writes go on without the records that nobody acknowledged";
        sim.within(secs(90), what, async { sim.producer(&partition).await.write().await }).await;
    });
}
