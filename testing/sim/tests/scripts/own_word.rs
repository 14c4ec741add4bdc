//! An old disk, a new one or a new process is not believed on its own word, and an override loses no more than it must.

use std::time::Duration;

use shoal_base::BrokerId;
use shoal_metadata::ReplicaState;
use shoal_sim::{Backup, Drive, Setup, Sim, TopicPartition, ms, script_from_nothing, secs};

use crate::cast::*;

#[test]
fn the_second_copy_of_a_partition_that_is_being_widened_does_not_lead_on_its_own_word() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A]).await;
        sim.crash(C);
        sim.reassign_at(A, &partition, Some(&[A, B, C])).await.unwrap();
        let has_arrived = || sim.state_of(&partition).unwrap().in_sync().any(|broker| broker == B);
        sim.expect(FAILOVER, "B is in sync", has_arrived).await;
        sim.sleep(ms(200)).await;
        let copy = sim.copy_disks(B);
        let last = producer.write().await;
        blackout(sim);
        sim.restore(&copy, Drive::BOTH);
        sim.all_but(&[A, C]).into_iter().for_each(|broker| sim.start(broker));
        sim.expect(FAILOVER, "A is fenced", || !sim.image().is_live(A)).await;
        sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(&partition).is_none()).await;
        assert!(waiting_for(sim, &partition).starts_with("waiting for broker 5 to return"));

        sim.say_gone(C).await.unwrap();
        sim.start(A);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
    });
}

#[test]
fn a_single_copy_waits_for_its_disk_to_be_mounted() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A]).await;
        sim.crash(A);
        let unmounted = sim.copy_disks(A);
        sim.wipe(A, &[Drive::Logs]);
        sim.start(A);
        sim.expect(FAILOVER, "it is blank", || sim.state_of(&partition).unwrap().is_all_blank()).await;
        sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(&partition).is_none()).await;
        assert!(waiting_for(sim, &partition).starts_with("waiting for a disk to be mounted again"));

        sim.restore(&unmounted, &[Drive::Logs]);
        sim.start(A);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
        assert_eq!(sim.image().losses().raised, 0);
    });
}

/// C is out of sync on record, and has more than B, which is in sync on record and was restored.
#[test]
fn a_forced_leader_is_the_copy_that_reports_most() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let copy = sim.copy_disks(B);
        let last = producer.write().await;
        drop_follower(sim, &partition, C).await;
        sim.cut_power(A);
        sim.restore(&copy, Drive::BOTH);
        sim.sleep(secs(4)).await;
        [B, C].into_iter().for_each(|broker| sim.start(broker));
        sim.sleep(secs(4)).await;
        assert_eq!(
            (sim.leader_of(&partition), replica_state(sim, &partition, C)),
            (None, ReplicaState::Behind)
        );

        while sim.leader_of(&partition).is_none() {
            _ = sim.force_leader(&partition).await;
        }
        assert_eq!(sim.leader_of(&partition), Some(C));
        sim.start(A);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
    });
}

#[test]
fn a_newcomer_does_not_take_the_id_of_a_live_broker_that_it_cannot_reach() {
    script_from_nothing(Setup::of(4), async |sim| {
        let (founders, newcomer) = ([0, 1, 2].map(BrokerId), BrokerId(3));
        founders.iter().for_each(|&broker| sim.start(broker));
        let are_registered = || founders.iter().all(|&broker| sim.image().is_live(broker));
        sim.expect(FAILOVER, "the cluster forms", are_registered).await;
        let victim = *founders.iter().find(|&&broker| Some(broker) != sim.controller()).unwrap();
        let run = sim.image().broker(victim).unwrap().incarnation();

        sim.cut(&[newcomer], &[victim]);
        sim.give_id(newcomer, victim);
        sim.start(newcomer);
        sim.expect(FOR_GOOD, "the newcomer exits", || !sim.is_up(newcomer)).await;
        assert!(sim.image().is_current(victim, run));
        sim.give_id(newcomer, newcomer);
        sim.wipe(newcomer, Drive::BOTH);
    });
}

/// The lost voters had dropped A and C from the in-sync set. By the successor's metadata they are still trusted, and the
/// record that they lack was read so late that B does not know it to be committed.
#[test]
fn what_a_leader_lacks_after_a_take_over_is_set_aside() {
    apart(async |sim| {
        let [lost @ .., successor] = voters::<5>(sim).await;
        let (partition, mut producer) = written(sim, "t", &[lost[1], B, A, C]).await;
        sim.isolate(&[successor, A, C]);
        let is_dropped = |&broker: &BrokerId| replica_state(sim, &partition, broker) == ReplicaState::Behind;
        sim.expect(FAILOVER, "they are dropped", || [A, C].iter().all(is_dropped)).await;
        committed_unbeknown(sim, &partition, &mut producer, &[B]).await;
        sim.cut_power(B);
        lost.iter().for_each(|&broker| sim.cut_power(broker));
        lost.iter().for_each(|&broker| sim.wipe(broker, Drive::BOTH));
        sim.waive_all();
        sim.waive_lost_decisions();
        sim.sleep(secs(5)).await;
        sim.restart_with_take_over(successor);
        sim.expect(FAILOVER, "it takes over", || sim.controller() == Some(successor)).await;
        let is_outvoted = || sim.leader_of(&partition).is_some_and(|leader| [A, C].contains(&leader));
        sim.expect(FAILOVER, "a copy that lacks the record leads", is_outvoted).await;

        sim.heal();
        sim.expect(FAILOVER, "B sets the record aside", || {
            sim.image().broker(B).unwrap().set_aside.unconfirmed_files == 1
        })
        .await;
    });
}

/// It is the same run as before, and trusted on record, so it would succeed its leader.
#[test]
fn a_machine_that_is_reverted_with_its_memory_restarts_and_must_be_vouched_for() {
    apart(async |sim| {
        // The simulator makes the memory anew from the disks. If those named this run and not yet the topic, which no
        // real memory would, B would set its log aside. So the story begins with a run that they do not name.
        sim.crash(B);
        sim.start(B);
        sim.settle().await;
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        let snapshot = sim.copy_disks(B);
        let last = producer.write().await;
        sim.sleep(secs(2)).await;
        sim.cut(&[A], &[B]);
        sim.revert(&snapshot);
        sim.sleep(secs(1)).await;
        sim.crash(A);
        sim.expect(FAILOVER, "A is fenced", || !sim.image().is_live(A)).await;
        sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(&partition).is_none()).await;
        sim.heal();
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
    });
}

/// By then the metadata shows that a disk has synced a write.
const RECORDED: Duration = secs(26);

/// No witness remembers B, and the only other copy is down.
fn revert_unwitnessed(since_the_write: Duration) {
    apart(async move |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        let snapshot = sim.copy_disks(B);
        producer.write().await;
        sim.sleep(since_the_write).await;
        sim.waive(&partition.topic);
        sim.isolate(&[B]);
        sim.crash(A);
        sim.revert(&snapshot);
        let voters = sim.voters();
        voters.iter().for_each(|&voter| sim.crash(voter));
        voters.iter().for_each(|&voter| sim.start(voter));
        sim.sleep(secs(10)).await;
        sim.repair(&[B], &sim.all_but(&[B]));
        let does_not_lead = || sim.leader_of(&partition) != Some(B);
        sim.expect_throughout(FOR_GOOD, "the reverted copy does not lead", does_not_lead).await;
    });
}

#[test]
fn a_reverted_machine_is_noticed_by_what_the_metadata_knows_of_its_disk() {
    revert_unwitnessed(secs(3));
}

/// Had it just been reverted, that would end its run before it could lead.
#[test]
fn the_decision_that_elects_a_broker_tells_it_how_far_its_disk_had_got() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        sim.sleep(RECORDED).await;
        let before_the_write = sim.image().disk_of(B).unwrap().mark.frames;
        producer.write().await;
        sim.sleep(REPORTED).await;
        sim.crash(A);
        sim.expect(FAILOVER, "B is elected", || sim.leader_of(&partition) == Some(B)).await;
        assert!(sim.image().disk_of(B).unwrap().mark.frames > before_the_write);
    });
}

/// The voters are down meanwhile, so that none hears of the write or remembers a pong. But C has the write.
#[test]
fn a_reverted_leader_learns_of_it_from_a_follower_and_cuts_nothing() {
    for reverted in [A, B] {
        apart(async move |sim| {
            // As above, the story begins with a run that the disks do not name.
            sim.crash(reverted);
            sim.start(reverted);
            sim.settle().await;
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            let (voters, snapshot) = (sim.voters(), sim.copy_disks(reverted));
            voters.iter().for_each(|&voter| sim.crash(voter));
            let last = producer.write().await;
            sim.sleep(ms(200)).await;
            sim.waive(&partition.topic);
            if reverted != A {
                sim.crash(A);
            }
            sim.revert(&snapshot);
            voters.iter().for_each(|&voter| sim.start(voter));
            let is_kept = || sim.log_of(C, &partition).is_some_and(|log| log.end > last);
            sim.expect_throughout(FOR_GOOD, "the follower keeps the write", is_kept).await;
            assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
        });
    }
}

/// `journal/bugs/reverted-machine-stays-trusted.md`. Until A returns, both histories look the same.
#[test]
#[should_panic(expected = "an offset is given out again")]
fn a_reverted_follower_gives_no_offset_out_again_and_a_holder_that_returns_keeps_its_records() {
    let harm = harm();
    for is_reverted in [false, true] {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B]).await;
            let snapshot = sim.copy_disks(B);
            if is_reverted {
                producer.write().await;
                sim.waive(&partition.topic);
            }
            sim.isolate(&[B]);
            sim.crash(A);
            if is_reverted {
                sim.revert(&snapshot);
            }
            let voters = sim.voters();
            voters.iter().for_each(|&voter| sim.crash(voter));
            voters.iter().for_each(|&voter| sim.start(voter));
            sim.sleep(secs(10)).await;
            sim.repair(&[B], &sim.all_but(&[B]));
            sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;
            // Only a third copy can vouch for B without A, and so take A's place in the ISR.
            sim.reassign_at(B, &partition, Some(&[B, C, A])).await.unwrap();
            let mut another = sim.producer(&partition).await;
            let offset = sim.within(FAILOVER, "writes resume", another.write()).await;
            assert!(offset == 1 || is_reverted);
            harm.set(offset == 1 && is_reverted);
            assert_eq!(sim.image().losses().open(), 0);
            sim.start(A);
            sim.sleep(FOR_GOOD).await;
            let image = sim.image();
            assert_eq!(image.losses().open() > 0, is_reverted);
            assert_eq!(image.broker(A).unwrap().set_aside.committed_files, u32::from(is_reverted));
        });
    }
    assert!(!harm.get(), "an offset is given out again");
}

fn restore_device(sim: &Sim, backup: &Backup) {
    sim.restore(backup, Drive::BOTH);
}

/// Two disks are rolled back some time after a write. The third broker starts this much later than the others.
fn two_old_disks_and_a_late_third(
    restore: fn(&Sim, &Backup),
    since_the_write: Duration,
    late_by: Duration,
    way: Option<Way>,
) {
    apart(async move |sim| {
        if let Some(way) = way {
            way.prepare(sim).await;
        }
        let (partition, mut producer) = written(sim, "t", &[C, A, B]).await;
        let copies = [A, B].map(|broker| sim.copy_disks(broker));
        let last = producer.write().await;
        sim.sleep(since_the_write).await;
        blackout(sim);
        sim.waive(&partition.topic);
        copies.iter().for_each(|copy| restore(sim, copy));
        sim.all_but(&[C]).into_iter().for_each(|broker| sim.start(broker));
        sim.sleep(late_by).await;
        let waiting = waiting_for(sim, &partition);
        sim.start(C);
        sim.settle().await;
        sim.sleep(secs(2)).await;
        let is_kept = sim.log_of(A, &partition).is_some_and(|log| log.end > last);
        assert!(is_kept || sim.image().losses().open() > 0, "the last write is gone with no alarm");
        assert!(is_kept, "the good copy was outvoted");
        assert!(
            late_by < FOR_GOOD || waiting.starts_with("waiting for broker 7 to return, which may hold more")
        );
    });
}

#[test]
fn two_old_disks_give_a_third_copy_the_time_to_start_after_a_blackout() {
    two_old_disks_and_a_late_third(restore_device, Duration::ZERO, secs(4), None);
}

#[test]
fn two_disks_that_were_copied_from_backups_wait_for_the_third() {
    for way in Way::BOTH {
        two_old_disks_and_a_late_third(Sim::restore_files, Duration::ZERO, FOR_GOOD, Some(way));
    }
}

#[test]
fn two_snapshots_that_the_metadata_has_left_behind_wait_for_the_third() {
    for way in Way::BOTH {
        two_old_disks_and_a_late_third(restore_device, RECORDED, FOR_GOOD, Some(way));
    }
}

/// The metadata knows of nothing newer, but the log of another partition does.
#[test]
fn two_snapshots_that_lack_a_record_of_another_partition_wait_for_the_third() {
    apart_going_on(async |sim| {
        let [.., witness] = voters::<5>(sim).await;
        let (partition, mut producer) = written(sim, "t", &[C, A, B]).await;
        let (_, mut elsewhere) = written(sim, "u", &[witness, A, B]).await;
        let copies = [A, B].map(|broker| sim.copy_disks(broker));
        let last = producer.write().await;
        elsewhere.write().await;
        blackout(sim);
        copies.iter().for_each(|copy| restore_device(sim, copy));
        sim.all_but(&[C]).into_iter().for_each(|broker| sim.start(broker));
        sim.expect(FAILOVER, "the election begins", || sim.leader_of(&partition).is_none()).await;
        sim.expect_throughout(FOR_GOOD, "no old disk leads", || sim.leader_of(&partition).is_none()).await;
        // By now they have caught up in the other partition, and its logs show nothing.
        blackout(sim);
        sim.all_but(&[C]).into_iter().for_each(|broker| sim.start(broker));
        sim.expect_throughout(FOR_GOOD, "nor after a restart", || sim.leader_of(&partition).is_none()).await;
        assert!(
            waiting_for(sim, &partition).starts_with("waiting for broker 7 to return, which may hold more")
        );

        sim.start(C);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
    });
}

/// By then the controller has heard that a disk has synced a write, though it may not have recorded that.
const REPORTED: Duration = secs(2);

#[test]
fn two_snapshots_that_the_controller_knows_to_be_old_wait_for_the_third() {
    apart_going_on(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[C, A, B]).await;
        let copies = [A, B].map(|broker| sim.copy_disks(broker));
        let last = producer.write().await;
        sim.sleep(REPORTED).await;
        sim.cut_power(C);
        copies.iter().for_each(|copy| restore_device(sim, copy));
        [A, B].into_iter().for_each(|broker| sim.start(broker));
        sim.expect(FAILOVER, "the election begins", || sim.leader_of(&partition).is_none()).await;
        sim.expect_throughout(FOR_GOOD, "no old disk leads", || sim.leader_of(&partition).is_none()).await;
        sim.start(C);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
    });
}

/// Nothing that is up shows that they are old.
#[test]
fn two_old_disks_do_not_outvote_a_third_copy_that_returns_much_later() {
    two_old_disks_and_a_late_third(restore_device, Duration::ZERO, FOR_GOOD, None);
}

#[test]
fn one_restored_disk_beside_a_sound_one_needs_no_third() {
    apart_going_on(async |sim| {
        let (_, mut producer) = written(sim, "t", &[C, A, B]).await;
        let copy = sim.copy_disks(A);
        let last = producer.write().await;
        sim.sleep(RECORDED).await;
        blackout(sim);
        sim.restore_files(&copy);
        sim.all_but(&[C]).into_iter().for_each(|broker| sim.start(broker));
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
    });
}

#[test]
fn copies_that_have_all_gone_back_wait_for_a_newer_disk() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let copies = [A, B, C].map(|broker| sim.copy_disks(broker));
        let last = producer.write().await;
        sim.sleep(RECORDED).await;
        blackout(sim);
        let newer = sim.copy_disks(C);
        copies.iter().for_each(|copy| sim.restore_files(copy));
        sim.heal();
        sim.expect(FAILOVER, "the election begins", || sim.leader_of(&partition).is_none()).await;
        sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(&partition).is_none()).await;
        assert!(waiting_for(sim, &partition).starts_with("waiting for a newer disk"));

        sim.restore(&newer, &[Drive::Logs]);
        sim.start(C);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
    });
}

#[test]
fn a_snapshot_stays_old_whatever_it_writes_and_the_right_disk_ends_the_wait() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A]).await;
        let snapshot = sim.copy_disks(A);
        producer.write().await;
        sim.sleep(RECORDED).await;
        sim.cut_power(A);
        let right = sim.copy_disks(A);
        sim.restore(&snapshot, &[Drive::Logs]);
        for _ in 0..3 {
            sim.start(A);
            sim.sleep(RECORDED).await;
            assert!(waiting_for(sim, &partition).starts_with("waiting for a newer disk"));
            sim.crash(A);
        }
        let disk = sim.image().disk_of(A).unwrap();
        assert!(Some(disk.mark.frames) >= disk.short_of(), "it has counted those frames again");

        sim.restore(&right, &[Drive::Logs]);
        sim.start(A);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 2);
    });
}

#[test]
fn disks_that_were_replaced_and_rebuilt_are_witnesses_though_their_single_copies_still_wait() {
    apart_going_on(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[C, A, B]).await;
        for (topic, broker) in [("a", A), ("b", B)] {
            written(sim, topic, &[broker]).await;
            sim.waive(topic);
        }
        for broker in [A, B] {
            sim.wipe(broker, &[Drive::Logs]);
            sim.start(broker);
            sim.sleep(secs(10)).await;
            assert_eq!(replica_state(sim, &partition, broker), ReplicaState::Trusted);
        }
        blackout(sim);
        sim.all_but(&[C]).into_iter().for_each(|broker| sim.start(broker));
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
        sim.delete_topic("a").await;
        sim.delete_topic("b").await;
    });
}

/// Nothing but the copy that is out of sync shows that the two disks are old.
#[test]
fn two_old_disks_do_not_outvote_a_copy_that_is_up_and_out_of_sync() {
    apart_going_on(async |sim| {
        let [.., outsider] = voters::<5>(sim).await;
        let (partition, mut producer) = written(sim, "t", &[C, A, B, outsider]).await;
        let copies = [A, B].map(|broker| sim.copy_disks(broker));
        let last = producer.write().await;
        drop_follower(sim, &partition, outsider).await;
        sim.cut_power(C);
        copies.iter().for_each(|copy| sim.restore(copy, Drive::BOTH));
        [outsider, A, B].into_iter().for_each(|broker| sim.start(broker));
        sim.expect(FAILOVER, "the election begins", || sim.leader_of(&partition).is_none()).await;
        sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(&partition).is_none()).await;
        assert!(waiting_for(sim, &partition).ends_with("which is out of sync"));

        sim.start(C);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
    });
}

/// A take-over gives up decisions, and no records.
#[test]
fn nor_do_they_after_a_take_over() {
    apart(async |sim| {
        let [lost @ .., successor, outsider] = voters::<5>(sim).await;
        let (partition, mut producer) = written(sim, "t", &[C, A, B, outsider]).await;
        let copies = [A, B].map(|broker| sim.copy_disks(broker));
        let last = producer.write().await;
        drop_follower(sim, &partition, outsider).await;
        lost.iter().for_each(|&broker| sim.cut_power(broker));
        sim.cut_power(C);
        copies.iter().for_each(|copy| sim.restore(copy, Drive::BOTH));
        [outsider, A, B].into_iter().for_each(|broker| sim.start(broker));
        sim.sleep(secs(5)).await;
        sim.restart_with_take_over(successor);
        sim.expect(FAILOVER, "it takes over", || sim.controller() == Some(successor)).await;
        sim.expect(FAILOVER, "the election begins", || sim.leader_of(&partition).is_none()).await;
        sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(&partition).is_none()).await;

        sim.start(C);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
        lost.iter().for_each(|&broker| sim.wipe(broker, Drive::BOTH));
    });
}

#[test]
fn two_old_disks_do_not_outvote_a_copy_that_was_just_removed() {
    apart_going_on(async |sim| {
        let [.., removed] = voters::<5>(sim).await;
        let (partition, mut producer) = written(sim, "t", &[C, A, B, removed]).await;
        let copies = [A, B].map(|broker| sim.copy_disks(broker));
        producer.write().await;
        sim.reassign(&partition, Some(&[C, A, B])).await.unwrap();
        sim.expect(FAILOVER, "the move ends", || !sim.state_of(&partition).unwrap().is_moving()).await;
        sim.waive(&partition.topic);
        sim.cut_power(C);
        copies.iter().for_each(|copy| sim.restore(copy, Drive::BOTH));
        [A, B].into_iter().for_each(|broker| sim.start(broker));
        sim.expect(FAILOVER, "the election begins", || sim.leader_of(&partition).is_none()).await;
        sim.expect_throughout(FOR_GOOD, "no old disk leads", || sim.leader_of(&partition).is_none()).await;
    });
}

/// Its log is never compared with the leader's, since it has been replaced by the time that it returns.
#[test]
fn a_copy_that_missed_an_override_raises_no_alarm_for_what_the_winner_had() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        producer.write().await;
        [A, B].into_iter().for_each(|broker| sim.cut_power(broker));
        sim.start(B);
        sim.sleep(FAILOVER).await;
        sim.force_leader(&partition).await.unwrap();
        sim.reassign_at(B, &partition, Some(&[B, C])).await.unwrap();
        sim.expect(FAILOVER, "A is replaced", || sim.state_of(&partition).unwrap().replica(A).is_none())
            .await;
        sim.start(A);
        sim.sleep(FOR_GOOD).await;
        assert_eq!(sim.image().losses().raised, 1, "only the override raises an alarm");
    });
}

#[test]
fn a_copy_that_was_removed_before_a_take_over_raises_no_alarm() {
    apart(async |sim| {
        let [lost @ .., successor] = voters::<5>(sim).await;
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        sim.reassign(&partition, Some(&[A, B])).await.unwrap();
        sim.expect(FAILOVER, "C is removed", || sim.state_of(&partition).unwrap().replica(C).is_none()).await;
        sim.sleep(ms(500)).await;
        sim.crash(C);
        lost.iter().for_each(|&broker| sim.cut_power(broker));
        sim.sleep(secs(5)).await;
        sim.restart_with_take_over(successor);
        sim.expect(FAILOVER, "it takes over", || sim.controller() == Some(successor)).await;
        sim.start(C);
        sim.sleep(FOR_GOOD).await;
        assert_eq!(sim.image().losses().raised, 1, "only the take-over raises an alarm");
        lost.iter().for_each(|&broker| sim.wipe(broker, Drive::BOTH));
    });
}

#[test]
fn an_override_falls_back_on_a_copy_that_was_just_removed() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A]).await;
        sim.reassign(&partition, Some(&[B])).await.unwrap();
        sim.expect(FAILOVER, "A is removed", || sim.state_of(&partition).unwrap().replica(A).is_none()).await;
        sim.waive(&partition.topic);
        sim.wipe(B, &[Drive::Logs]);
        sim.start(B);
        sim.sleep(FAILOVER).await;
        sim.force_leader(&partition).await.unwrap();
        let holds = |leader| sim.log_of(leader, &partition).is_some_and(|log| log.committed == 1);
        let what = "the records that the removed copy held are served";
        sim.expect(FAILOVER, what, || sim.leader_of(&partition).is_some_and(holds)).await;
        let is_home = || sim.state_of(&partition).unwrap().brokers().eq([B]) && holds(B);
        sim.expect(FAILOVER, "they move to where the partition belongs", is_home).await;
    });
}

/// A and B have committed other records at offsets 1 and 2, and B's log is dropped without being compared.
#[test]
fn an_override_that_undoes_another_has_the_records_in_between_set_aside() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        sim.waive(&partition.topic);
        sim.sleep(secs(2)).await;
        let backup = sim.copy_disks(B);
        while producer.write().await < 5 {}
        sim.sleep(secs(2)).await;
        [A, B].into_iter().for_each(|broker| sim.crash(broker));
        sim.restore(&backup, &[Drive::Logs]);
        let is_removed = |broker| sim.state_of(&partition).unwrap().replica(broker).is_none();
        let force_and_replace = async |winner, loser, newcomer| {
            sim.start(winner);
            sim.sleep(FAILOVER).await;
            sim.force_leader(&partition).await.unwrap();
            sim.reassign_at(winner, &partition, Some(&[winner, newcomer])).await.unwrap();
            sim.expect(FAILOVER, "the loser is replaced", || is_removed(loser)).await;
        };
        force_and_replace(B, A, C).await;
        let mut producer = sim.producer(&partition).await;
        assert_eq!([producer.write().await, producer.write().await], [1, 2]);
        sim.sleep(secs(2)).await;
        [B, C].into_iter().for_each(|broker| sim.crash(broker));
        sim.wipe(C, &[Drive::Logs]);
        sim.start(C);
        force_and_replace(A, B, C).await;

        sim.start(B);
        sim.sleep(FOR_GOOD).await;
        assert_eq!(sim.image().broker(B).unwrap().set_aside.committed_files, 1);
    });
}

#[test]
fn a_single_copy_that_an_override_has_brought_back_takes_writes_alone() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A]).await;
        sim.reassign(&partition, Some(&[B])).await.unwrap();
        sim.expect(FAILOVER, "A is removed", || sim.state_of(&partition).unwrap().replica(A).is_none()).await;
        sim.cut_power(B);
        sim.sleep(FAILOVER).await;
        while sim.leader_of(&partition).is_none() {
            _ = sim.force_leader(&partition).await;
        }
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
    });
}

/// A copy that has missed these writes can then no longer be compared with the leader's.
async fn delete_past(sim: &Sim, partition: &TopicPartition, producer: &mut shoal_sim::Producer) {
    producer.write().await;
    let last = producer.write().await;
    while sim.delete_records(sim.leader_of(partition).unwrap_or(A), partition, last).await.is_err() {
        sim.sleep(ms(100)).await;
    }
}

pub async fn take_over(sim: &Sim, successor: BrokerId, lost: &[BrokerId]) {
    lost.iter().for_each(|&broker| sim.cut_power(broker));
    sim.sleep(secs(5)).await;
    sim.restart_with_take_over(successor);
    sim.expect(FAILOVER, "it takes over", || sim.controller() == Some(successor)).await;
    sim.expect(FAILOVER, "it serves", || sim.belief_of(successor).is_trusted).await;
    sim.sleep(secs(1)).await;
}

fn away_through_a_take_over(is_replaced: bool) {
    apart(async move |sim| {
        let [lost @ .., successor] = voters::<5>(sim).await;
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        drop_follower(sim, &partition, C).await;
        delete_past(sim, &partition, &mut producer).await;
        take_over(sim, successor, &lost).await;
        if is_replaced {
            sim.reassign_at(successor, &partition, Some(&[A, B])).await.unwrap();
            sim.expect(FAILOVER, "C is removed", || sim.state_of(&partition).unwrap().replica(C).is_none())
                .await;
        }
        sim.start(C);
        sim.sleep(FOR_GOOD).await;
        assert_eq!(sim.log_of(C, &partition), sim.log_of(B, &partition).filter(|_| !is_replaced));
        assert_eq!(sim.image().losses().raised, 1, "only the take-over raises an alarm");
        lost.iter().for_each(|&broker| sim.wipe(broker, Drive::BOTH));
    });
}

#[test]
fn a_copy_that_missed_a_take_over_and_must_start_over_raises_no_alarm() {
    away_through_a_take_over(false);
}

#[test]
fn a_copy_that_missed_a_take_over_and_was_replaced_raises_no_alarm() {
    away_through_a_take_over(true);
}

/// The lost voters alone knew of the epoch in which C's log ends, and the leader has deleted its records.
#[test]
fn nor_does_one_whose_last_epoch_was_forgotten_by_the_take_over_and_deleted_by_the_leader() {
    apart_going_on(async |sim| {
        let [lost @ .., successor] = voters::<5>(sim).await;
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.isolate(&[successor]);
        for (leader, order) in [(B, [B, A, C]), (A, [A, B, C])] {
            sim.reassign_at(lost[0], &partition, Some(&order)).await.unwrap();
            while sim.leader_of(&partition) != Some(leader) {
                _ = sim.elect_preferred_leaders().await;
                sim.sleep(ms(100)).await;
            }
            producer.write().await;
            if leader == B {
                drop_follower(sim, &partition, C).await;
            }
        }
        delete_past(sim, &partition, &mut producer).await;
        // No running broker remembers those decisions.
        [A, B].into_iter().for_each(|broker| sim.wipe(broker, &[Drive::Metadata]));
        lost.iter().for_each(|&broker| sim.wipe(broker, Drive::BOTH));
        sim.waive_all();
        sim.waive_lost_decisions();
        take_over(sim, successor, &lost).await;
        sim.repair(&[successor], &sim.brokers());
        [A, B].into_iter().for_each(|broker| sim.start(broker));
        producer.write().await;
        let alarms = sim.image().losses().raised;
        sim.start(C);
        sim.sleep(FOR_GOOD).await;
        assert_eq!(sim.log_of(C, &partition), sim.log_of(B, &partition));
        assert_eq!(sim.image().losses().raised, alarms, "the leader had all that C holds");
    });
}

/// The lost voters had dropped A and C from the in-sync set, and B is replaced before it returns.
#[test]
fn a_copy_that_missed_a_take_over_raises_an_alarm_for_what_the_leader_lacks() {
    apart(async |sim| {
        let [lost @ .., successor] = voters::<5>(sim).await;
        let (partition, mut producer) = written(sim, "t", &[lost[1], B, A, C]).await;
        sim.isolate(&[successor, A, C]);
        let is_dropped = |&broker: &BrokerId| replica_state(sim, &partition, broker) == ReplicaState::Behind;
        sim.expect(FAILOVER, "they are dropped", || [A, C].iter().all(is_dropped)).await;
        producer.write().await;
        sim.cut_power(B);
        lost.iter().for_each(|&broker| sim.wipe(broker, Drive::BOTH));
        sim.waive_all();
        sim.waive_lost_decisions();
        take_over(sim, successor, &lost).await;
        sim.reassign_at(successor, &partition, Some(&[A, C])).await.unwrap();
        sim.expect(FOR_GOOD, "B is removed", || sim.state_of(&partition).unwrap().replica(B).is_none()).await;

        sim.heal();
        let file = || sim.image().broker(B).unwrap().set_aside.newest_committed.clone().unwrap_or_default();
        sim.expect(FOR_GOOD, "B sets that record aside", || file().ends_with(".t-0.1-2.committed")).await;
    });
}

/// Its log is more than eight elections old, and the leader has deleted it all.
#[test]
fn a_very_old_backup_raises_no_alarm() {
    apart(async |sim| {
        let [.., removed] = voters::<5>(sim).await;
        let (partition, mut producer) = written(sim, "t", &[A, B, C, removed]).await;
        sim.reassign(&partition, Some(&[A, B, C])).await.unwrap();
        sim.expect(FAILOVER, "the move ends", || !sim.state_of(&partition).unwrap().is_moving()).await;
        let mut backups = Vec::new();
        for _ in 0..10 {
            [A, B, C].into_iter().for_each(|broker| sim.cut_power(broker));
            backups.push(sim.copy_disks(C));
            sim.heal();
            producer.write().await;
            sim.settle().await;
        }
        delete_past(sim, &partition, &mut producer).await;
        sim.restore_files(&backups[1]);
        sim.start(C);
        sim.sleep(secs(5)).await;
        assert_eq!(sim.image().losses().raised, 0);
    });
}

/// The old leader knows of a later high watermark than the winner, which has those records all the same.
#[test]
fn a_copy_that_missed_an_override_raises_no_alarm_for_the_winners_tail() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        committed_unbeknown(sim, &partition, &mut producer, &[B]).await;
        sim.sleep(ms(100)).await;
        [A, B].into_iter().for_each(|broker| sim.cut_power(broker));
        sim.start(B);
        sim.sleep(FAILOVER).await;
        sim.force_leader(&partition).await.unwrap();
        sim.reassign_at(B, &partition, Some(&[B, C])).await.unwrap();
        sim.expect(FAILOVER, "A is replaced", || sim.state_of(&partition).unwrap().replica(A).is_none())
            .await;
        sim.heal();
        sim.sleep(FOR_GOOD).await;
        assert_eq!(sim.image().losses().raised, 1, "only the override raises an alarm");
    });
}

#[test]
fn an_operator_can_bring_back_a_copy_that_was_just_removed() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A]).await;
        sim.reassign(&partition, Some(&[B])).await.unwrap();
        sim.expect(FAILOVER, "A is removed", || sim.state_of(&partition).unwrap().replica(A).is_none()).await;
        sim.wipe(B, &[Drive::Logs]);
        sim.start(B);
        sim.sleep(FAILOVER).await;
        sim.reassign(&partition, Some(&[A, B])).await.unwrap();
        sim.sleep(secs(1)).await;
        sim.force_leader(&partition).await.unwrap();
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
    });
}

/// No log of a partition contradicts the old metadata, so only the brokers without a vote can tell.
#[test]
fn a_setting_that_every_voter_has_forgotten_raises_an_alarm() {
    apart(async |sim| {
        sim.settle().await;
        let backups = Vec::from_iter(sim.voters().into_iter().map(|voter| sim.copy_disks(voter)));
        sim.configure_cluster(&[("rebuild.after.ms", "600000".to_owned())]).await;
        sim.sleep(secs(2)).await;
        blackout(sim);
        sim.allow_alarms();
        sim.restore_all_metadata(&backups);
        sim.heal();
        let has_alarm =
            || sim.image().losses().texts().any(|text| text.contains("the metadata has gone back"));
        sim.expect(FAILOVER, "the loss raises an alarm", has_alarm).await;
        sim.settle().await;
    });
}

/// `journal/bugs/rollback-unseen.md`. Both histories leave the same bytes on the replicas' disks.
#[test]
#[should_panic(expected = "the rollback is not noticed")]
fn a_rollback_of_every_copy_raises_an_alarm_and_a_blackout_none() {
    let harm = harm();
    for goes_back in [false, true] {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            let copies = [A, B, C].map(|broker| sim.copy_disks(broker));
            if goes_back {
                assert_eq!(producer.write().await, 1);
            }
            blackout(sim);
            if goes_back {
                sim.waive(&partition.topic);
                copies.iter().for_each(|copy| sim.restore(copy, Drive::BOTH));
            }
            sim.heal();
            sim.settle().await;
            sim.sleep(FOR_GOOD).await;
            assert_eq!(sim.producer(&partition).await.write().await, 1);
            let is_quiet = sim.image().losses().raised == 0;
            assert!(is_quiet || goes_back);
            harm.set(is_quiet && goes_back);
        });
    }
    assert!(!harm.get(), "the rollback is not noticed");
}

/// The ledger fails a run in which two producers get one id.
#[test]
fn a_registration_that_is_given_out_twice_repeats_no_producer_id() {
    shoal_sim::script(Setup::of(3), async |sim| {
        let nowhere = shoal_sim::TopicPartition { topic: "none".into(), index: 0 };
        let backups = Vec::from_iter(sim.brokers().into_iter().map(|broker| sim.copy_disks(broker)));
        for _ in 0..2 {
            blackout(sim);
            sim.restore_all_metadata(&backups);
            sim.heal();
            sim.settle().await;
            for _ in 0..30 {
                sim.producer(&nowhere).await;
            }
        }
    });
}
