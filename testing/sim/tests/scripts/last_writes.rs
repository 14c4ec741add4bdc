//! Faults that strike after a write is acknowledged in one round, and before any follower or disk knows that it is committed.

use shoal_base::{BrokerId, Offset};
use shoal_metadata::ReplicaState;
use shoal_sim::{Cut, Drive, JobKind, Producer, Setup, Sim, TopicPartition, ms, secs};
use shoal_storage::Limits;

use crate::cast::*;

fn served_by(sim: &Sim, broker: BrokerId, partition: &TopicPartition) -> Offset {
    sim.log_of(broker, partition).unwrap().committed
}

/// A and the holder sync offset 1, and the third replica never gets it.
async fn write_past(sim: &Sim, partition: &TopicPartition, producer: &mut Producer, holder: BrokerId) {
    sim.cut(&[A], &[if holder == B { C } else { B }]);
    producer.request_timeout = ms(20);
    producer.try_write_at(A).await.unwrap_err();
    assert_eq!(sim.log_of(holder, partition).map(|it| (it.committed, it.end)), Some((1, 2)));
}

#[test]
fn a_write_takes_one_sync_only_with_the_setting_and_an_operator() {
    apart_on(Setup { storage: Limits::default(), ..Setup::of(8) }, async |sim| {
        let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
        [A, B, C].into_iter().for_each(|it| sim.delay_jobs(it, JobKind::Wal, ms(50)));
        for (is_on, wait, syncs) in
            [(false, "-1", 2), (true, "-1", 1), (true, "86400000", 2), (true, "-1", 1), (false, "-1", 2)]
        {
            sim.configure_cluster(&[
                ("one.round.acks.enable", is_on.to_string()),
                ("auto.gone.after.ms", wait.to_owned()),
            ])
            .await;
            let mut waits = Vec::new();
            for _ in 0..5 {
                sim.sleep(ms(200)).await;
                let began = sim.now();
                producer.write().await;
                waits.push(sim.now() - began);
            }
            waits.sort();
            assert!(waits[0] >= ms(50) * syncs && (syncs == 2 || waits[2] < ms(100)), "{waits:?}");
        }
    });
}

/// Where the other follower is elected first, a whole epoch passes in between.
#[test]
fn the_survivor_of_three_serves_the_last_write() {
    for (survivor, other) in [(B, C), (C, B)] {
        apart_in_one_round(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            let last = committed_unbeknown(sim, &partition, &mut producer, &[B, C]).await;
            sim.crash(A);
            sim.cut_power(other);
            sim.within(FAILOVER, "it serves", sim.consumer(&partition).read_to(last + 1)).await;
            assert_eq!(sim.leader_of(&partition), Some(survivor));
            assert_eq!(
                [A, other].map(|it| replica_state(sim, &partition, it)),
                [ReplicaState::Suspect, ReplicaState::Behind]
            );
        });
    }
}

#[test]
fn a_paused_replica_does_not_lead_without_what_the_survivor_has_served() {
    for (survivor, paused) in [(B, C), (C, B)] {
        apart_in_one_round(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            write_past(sim, &partition, &mut producer, survivor).await;
            sim.pause(paused);
            sim.cut_power(A);
            sim.within(FAILOVER, "it serves", sim.consumer(&partition).read_to(2)).await;
            sim.wipe(survivor, Drive::BOTH);
            sim.resume(paused);
            sim.expect_throughout(FOR_GOOD, "it waits", || sim.leader_of(&partition) != Some(paused)).await;
            sim.heal();
            sim.within(FAILOVER, "A serves it", sim.consumer(&partition).read_to(2)).await;
        });
    }
}

/// B leads in between, and has A cut the record while C is cut off.
#[test]
fn a_survivor_does_not_serve_a_record_whose_second_copy_was_cut() {
    apart_in_one_round(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        write_past(sim, &partition, &mut producer, C).await;
        sim.isolate(&[A, C]);
        let is_alone = || sim.leader_of(&partition) == Some(B) && !sim.image().is_live(C);
        sim.repair(&[C], &sim.voters());
        sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;
        sim.isolate(&[C]);
        sim.expect(FAILOVER, "C is fenced", is_alone).await;
        sim.repair(&[A], &sim.all_but(&[A, C]));
        sim.delay_jobs(A, JobKind::Wal, ms(300));
        sim.expect(FAILOVER, "A cuts it", || sim.log_of(A, &partition).unwrap().end == 1).await;
        sim.isolate(&[A, B]);
        sim.cut(&[A], &[B]);
        assert_eq!(replica_state(sim, &partition, C), ReplicaState::Trusted);
        sim.repair(&[C], &sim.voters());
        sim.expect(FAILOVER, "C leads", || sim.leader_of(&partition) == Some(C)).await;
        sim.expect_throughout(secs(5), "one disk is too few", || served_by(sim, C, &partition) == 1).await;
    });
}

/// Every answer that a consumer gets meanwhile is checked for a shorter log.
#[test]
fn a_lone_replica_that_has_restarted_serves_the_last_write_once_it_has_a_second() {
    for survivor in [A, B] {
        apart_in_one_round(async move |sim| {
            sim.keep_memos_of_logs();
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            let last = producer.write().await;
            sim.crash(survivor);
            [A, B, C].into_iter().filter(|&it| it != survivor).for_each(|broker| sim.cut_power(broker));
            sim.start(survivor);
            sim.sleep(FAILOVER).await;
            let mut consumer = sim.consumer(&partition);
            sim.within(secs(5), "it serves all before", consumer.read_to(last)).await;
            assert!(sim.timeout(secs(5), consumer.read_to(last + 1)).await.is_none());
            sim.start(C);
            sim.within(FAILOVER, "it serves", sim.consumer(&partition).read_to(last + 1)).await;
        });
    }
}

#[test]
fn a_copy_that_was_dropped_at_the_last_write_leads_two_old_disks() {
    apart_in_one_round(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let old = [A, B].map(|broker| sim.copy_disks(broker));
        let last = committed_unbeknown(sim, &partition, &mut producer, &[C]).await;
        drop_follower(sim, &partition, C).await;
        blackout(sim);
        old.iter().for_each(|copy| sim.restore(copy, Drive::BOTH));
        sim.all_but(&[C]).into_iter().for_each(|broker| sim.start(broker));
        sim.sleep(FOR_GOOD).await;
        sim.heal();
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
    });
}

#[test]
fn so_does_one_of_four_beside_a_leader_that_is_gone() {
    apart_in_one_round(async |sim| {
        Way::Command.prepare(sim).await;
        let [.., outsider] = voters::<5>(sim).await;
        let (partition, mut producer) = written(sim, "t", &[C, A, B, outsider]).await;
        let copies = [A, B].map(|broker| sim.copy_disks(broker));
        let last = producer.write().await;
        drop_follower(sim, &partition, outsider).await;
        sim.cut_power(C);
        copies.iter().for_each(|copy| sim.restore(copy, Drive::BOTH));
        [outsider, A, B].into_iter().for_each(|broker| sim.start(broker));
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
    });
}

#[test]
fn a_setting_that_comes_after_the_blackout_gives_up_no_record_without_an_alarm() {
    apart_in_one_round(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let copies = [A, B].map(|broker| sim.copy_disks(broker));
        producer.write().await;
        blackout(sim);
        sim.waive(&partition.topic);
        copies.iter().for_each(|copy| sim.restore(copy, Drive::BOTH));
        sim.all_but(&[C]).into_iter().for_each(|broker| sim.start(broker));
        sim.go_unattended().await;
        let is_outvoted = || !sim.image().is_live(C) && sim.leader_of(&partition).is_some();
        sim.expect(FAILOVER, "an old disk leads", is_outvoted).await;
        sim.start(C);
        let file = || sim.image().broker(C).unwrap().set_aside.newest_committed.clone().unwrap_or_default();
        sim.expect(FAILOVER, "C sets the record aside", || file().ends_with(".t-0.1-2.uncertain")).await;
        assert_eq!(sim.image().losses().open(), 1);
    });
}

#[test]
fn a_reverted_leader_makes_way_for_the_follower_that_has_the_last_write() {
    apart_in_one_round(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let snapshot = sim.copy_disks(B);
        let last = producer.write().await;
        sim.filter(&sim.all_but(&[B]), &[B], Cut::Udp);
        sim.revert(&snapshot);
        sim.crash(A);
        assert_eq!(served_by(sim, C, &partition), last);
        sim.expect(FAILOVER, "C leads", || sim.leader_of(&partition) == Some(C)).await;
        assert_eq!(sim.state_of(&partition).unwrap().epoch.0, 2, "B has led in between");
        sim.heal();
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
    });
}

/// With three replicas, the holder that returns has been dropped.
#[test]
fn and_for_one_that_has_restarted_since() {
    for replicas in [&[A, B][..], &[A, B, C]] {
        apart_in_one_round(async move |sim| {
            let (partition, mut producer) = written(sim, "t", replicas).await;
            let snapshot = sim.copy_disks(B);
            let last = producer.write().await;
            sim.filter(&sim.all_but(&[B]), &[B], Cut::Udp);
            sim.revert(&snapshot);
            sim.crash(A);
            sim.cut_power(C);
            sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;
            sim.start(A);
            sim.expect(FAILOVER, "it makes way", || sim.leader_of(&partition) == Some(A)).await;
            sim.heal();
            assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
        });
    }
}

/// It has synced the write, and never hears that its leader has.
#[test]
fn a_follower_that_misses_only_its_leaders_word_is_dropped() {
    apart_in_one_round(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.configure_cluster(&[("slow.broker.detection.enable", false.to_string())]).await;
        sim.hang_disk(A, Drive::Logs);
        producer.request_timeout = secs(5);
        producer.enqueue(1).await;
        producer.work_for(ms(100)).await;
        sim.cut_one_way(&[A], &[C]);
        sim.repair_disk(A, Drive::Logs);
        sim.within(ms(2600), "the write is acknowledged", producer.flush()).await;
        assert_eq!(replica_state(sim, &partition, C), ReplicaState::Behind);
    });
}

/// Only A and C have offset 1, so nobody has acknowledged it. Returns the file for which C raises an alarm.
async fn lose_the_leader_as_c_is_removed(sim: &Sim, partition: &TopicPartition) -> Option<String> {
    sim.expect(FAILOVER, "C is removed", || sim.state_of(partition).unwrap().replica(C).is_none()).await;
    sim.cut_power(A);
    sim.expect(FAILOVER, "another leads", || sim.leader_of(partition).is_some_and(|it| it != A)).await;
    assert_eq!(sim.producer(partition).await.write().await, 1);
    sim.sleep(FOR_GOOD).await;
    assert_eq!(sim.records_on_disk(C, partition), 0);
    sim.image().broker(C).unwrap().set_aside.newest_committed.clone()
}

#[test]
fn a_move_that_ends_just_before_its_leader_dies_raises_no_alarm() {
    apart_on(Setup::of(9), async |sim| {
        sim.take_one_round().await;
        let (arriving, (partition, mut producer)) = (BrokerId(8), written(sim, "t", &[A, B, C]).await);
        sim.hang_disk(arriving, Drive::Logs);
        sim.reassign(&partition, Some(&[A, B, arriving])).await.unwrap();
        sim.voters().into_iter().for_each(|voter| sim.hang_disk(voter, Drive::Metadata));
        sim.repair_disk(arriving, Drive::Logs);
        sim.sleep(ms(300)).await;
        sim.cut(&[A], &[arriving]);
        write_past(sim, &partition, &mut producer, C).await;
        sim.voters().into_iter().for_each(|voter| sim.repair_disk(voter, Drive::Metadata));
        assert_eq!(lose_the_leader_as_c_is_removed(sim, &partition).await, None);
    });
}

/// C does not reach its leader, and so cannot end its waiver.
fn drop_c_at_that_moment(judge: fn(Option<String>)) {
    apart_in_one_round(async move |sim| {
        let fourth = sim.voters()[0];
        let (partition, mut producer) = written(sim, "t", &[A, B, C, fourth]).await;
        sim.cut(&[A], &[fourth]);
        write_past(sim, &partition, &mut producer, C).await;
        sim.cut(&[A], &[C]);
        sim.reassign(&partition, Some(&[A, B, fourth])).await.unwrap();
        sim.allow_alarms();
        judge(lose_the_leader_as_c_is_removed(sim, &partition).await);
    });
}

#[test]
fn a_replica_that_is_dropped_at_that_moment_does_not_call_its_log_committed() {
    drop_c_at_that_moment(|file| assert!(file.is_none_or(|it| it.ends_with(".uncertain"))));
}

/// A known bug: `journal/bugs/uncertain-alarm-is-false.md`.
#[test]
#[should_panic(expected = "the alarm is false")]
fn nor_does_it_raise_an_alarm() {
    drop_c_at_that_moment(|file| assert_eq!(file, None, "the alarm is false"));
}

#[test]
fn no_leader_makes_way_for_a_follower_that_has_written_over_a_committed_record() {
    apart_in_one_round(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        let snapshot = sim.copy_disks(B);
        let last = producer.write().await;
        sim.consumer(&partition).read_to(last + 1).await;
        sim.reassign(&partition, Some(&[B, A])).await.unwrap();
        sim.elect_preferred_leaders().await.unwrap();
        sim.filter(&sim.all_but(&[B]), &[B], Cut::Udp);
        sim.cut(&[A], &[B]);
        sim.revert(&snapshot);
        while sim.log_of(B, &partition).is_none_or(|log| log.end <= last) {
            sim.timeout(ms(20), sim.scribble(&partition, 1)).await;
            sim.sleep(ms(10)).await;
        }
        sim.cut_power(B);
        sim.heal();
        sim.settle().await;
        sim.consumer(&partition).read_to(last + 1).await;
    });
}
