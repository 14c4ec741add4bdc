//! Replicas that come back with an old disk, or that lack what another acknowledged.

use kafka_protocol::messages::EnvelopeRequest;
use shoal_base::BrokerId;
use shoal_metadata::ReplicaState;
use shoal_sim::{Drive, JobKind, Setup, Sim, TopicPartition, Weather, ms, script, secs};
use shoal_storage::Limits;

use crate::cast::*;

/// Execution 1.
#[test]
fn a_disk_restored_from_a_clean_stop_is_not_elected() {
    for way in Way::BOTH {
        apart(async move |sim| {
            if let Way::Setting = way {
                // A is back before that, and C is not.
                sim.configure_cluster(&[("auto.gone.after.ms", "30000".to_owned())]).await;
            }
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            sim.terminate(B);
            sim.expect(FAILOVER, "B stops cleanly", || !sim.is_up(B)).await;
            let copy = sim.copy_disks(B);
            sim.start(B);
            sim.settle().await;
            drop_follower(sim, &partition, C).await;
            if let Way::Command = way {
                sim.go_on_without(C).await;
            }
            let w = producer.write().await;

            sim.cut_power(A);
            sim.restore(&copy, Drive::BOTH);
            sim.start(B);
            sim.expect(FAILOVER, "A is fenced", || !sim.image().is_live(A)).await;
            assert_eq!(sim.log_of(B, &partition).unwrap().end, w, "B is the one live member, and lacks w");
            sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(&partition).is_none()).await;
            assert!(waiting_for(sim, &partition).starts_with("waiting for broker 5 to return"));

            sim.start(A);
            assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, w + 1);
        });
    }
}

/// Execution 2. B is a voter, so its old disk has the old metadata too.
#[test]
fn a_broker_rolled_back_to_before_it_led_does_not_follow_the_deposed_leader() {
    script(Setup::of(5), async |sim| {
        let [_, _, a, b, c] = voters(sim).await;
        let (partition, mut stale) = written(sim, "t", &[a, b, c]).await;
        let mut producer = sim.producer(&partition).await;
        drop_follower(sim, &partition, c).await;
        // One more decision, with which B's disk learns that C's leaving was committed.
        sim.create_partition("later", &[a, b]).await;
        sim.sleep(ms(100)).await;
        let copy = sim.copy_disks(b);
        sim.isolate(&[a]);
        sim.pause(a);
        sim.start(c);
        sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(b)).await;
        let w = producer.write().await;

        sim.isolate(&[b]);
        sim.restore(&copy, Drive::BOTH);
        sim.sleep(FOR_GOOD).await;
        sim.start(b);
        sim.repair(&[a], &[b]);
        sim.resume(a);
        sim.expect(FAILOVER, "they meet", || sim.has_heard(a, b) && sim.has_heard(b, a)).await;
        for broker in [a, b] {
            assert_eq!(leader_in(&sim.belief_of(broker).image, &partition), Some(a));
        }
        for _ in 0..5 {
            refusal(sim, &mut stale, a, secs(5)).await;
            sim.sleep(secs(1)).await;
        }
        assert!(sim.log_of(a, &partition).unwrap().end > w, "A put another record in w's place");
    });
}

/// Execution 5.
#[test]
fn a_restored_log_does_not_win_on_the_epoch_of_its_last_record() {
    apart(async |sim| {
        let (partition, mut first) = written(sim, "t", &[A, B]).await;
        let mut second = sim.producer(&partition).await;
        sim.cut(&[A], &[B]);
        refusal(sim, &mut first, A, secs(5)).await;
        sim.expect(FAILOVER, "A resigns", || sim.leader_of(&partition) == Some(B)).await;
        sim.sleep(ms(10)).await;
        refusal(sim, &mut second, B, secs(5)).await;
        let (copy, copied) = (sim.copy_disks(B), sim.log_of(B, &partition).unwrap());

        sim.crash(B);
        sim.heal();
        sim.consumer(&partition).read_to(2).await;
        sim.settle().await;
        let read = sim.log_of(A, &partition).unwrap();
        assert!(copied.last_epoch > read.last_epoch && copied.end == read.end, "{copied:?} {read:?}");

        sim.restore(&copy, Drive::BOTH);
        blackout(sim);
        sim.heal();
        sim.expect(FAILOVER, "nobody leads", || sim.leader_of(&partition).is_none()).await;
        sim.expect(FAILOVER, "one is elected", || sim.leader_of(&partition).is_some()).await;
        assert_eq!(sim.leader_of(&partition), Some(A));
    });
}

/// Execution 6.
#[test]
fn a_follower_that_has_only_a_new_leaders_high_watermark_is_not_admitted() {
    apart_on(Setup { storage: Limits::default(), ..Setup::of(8) }, async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let (other, _) = written(sim, "u", &[A, B]).await;
        drop_follower(sim, &partition, C).await;
        // B may then be owed all that follows.
        let warming = sim.writers(&other, 1, 500_000, ms(0)).await;
        sim.expect(secs(1), "B has confirmed much", || warming.acknowledged_bytes() >= 8_000_000).await;
        warming.stop(sim);
        sim.sleep(ms(50)).await;
        // More than a follower is fed in one round. A commits and serves it all, and B is never told.
        [A, B].into_iter().for_each(|it| sim.hang_disk(it, Drive::Logs));
        producer.record_bytes = 2000;
        for _ in 0..5 {
            producer.enqueue(2000).await;
        }
        producer.work_for(ms(100)).await;
        sim.cut_one_way(&[A], &[B]);
        [A, B].into_iter().for_each(|it| sim.repair_disk(it, Drive::Logs));
        sim.within(secs(1), "A serves it all", sim.consumer(&partition).read_to(10_001)).await;
        sim.cut_power(A);
        sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;

        sim.set_weather(Weather { latency: ms(10), ..Weather::default() });
        sim.start(C);
        sim.expect(FAILOVER, "C is fed", || sim.log_of(C, &partition).is_some_and(|it| it.end > 1)).await;
        sim.cut_one_way(&[B], &[C]);
        let is_behind = || replica_state(sim, &partition, C) == ReplicaState::Behind;
        sim.expect_throughout(secs(2), "C stays out", is_behind).await;
        let [b, c] = [B, C].map(|broker| sim.log_of(broker, &partition).unwrap());
        assert!(b.committed <= c.end && c.end < b.end && b.end == 10_001, "{b:?} {c:?}");

        sim.crash(B);
        sim.expect_throughout(FOR_GOOD, "C does not lead", || sim.leader_of(&partition) != Some(C)).await;
    });
}

/// Execution 7.
#[test]
fn a_replica_that_has_reported_takes_nothing_more_from_the_old_leader() {
    apart_going_on(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.pause(A);
        sim.delay_metadata(A, secs(30));
        [B, C].into_iter().for_each(|broker| sim.cut_power(broker));
        sim.start(B);
        sim.expect(FAILOVER, "nobody leads", || sim.leader_of(&partition).is_none()).await;
        sim.sleep(ms(100)).await;
        assert!(sim.image_of(B) == Some(sim.image()), "B is in the leaderless epoch, and has reported");

        sim.resume(A);
        assert_eq!(leader_in(&sim.image_of(A).unwrap(), &partition), Some(A));
        refusal(sim, &mut producer, A, secs(5)).await;
        assert_eq!([A, B].map(|broker| sim.log_of(broker, &partition).unwrap().end), [2, 1]);
        sim.start(C);
        sim.within(FAILOVER, "writes resume", producer.flush()).await;
    });
}

/// Execution 7, where the old leader is elected again in between.
#[test]
fn a_report_from_before_the_last_write_elects_nobody() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        let copy = sim.copy_disks(A);
        sim.isolate(&[A]);
        sim.crash(B);
        sim.start(B);
        sim.expect(FAILOVER, "nobody leads", || sim.leader_of(&partition).is_none()).await;
        // B repeats its report, and one copy takes until the next leaderless epoch.
        sim.delay_metadata(sim.controller().unwrap(), FOR_GOOD);
        sim.sleep(ms(400)).await;
        let arrival = sim.now() + FOR_GOOD;
        sim.heal();
        let w = producer.write().await;
        sim.settle().await;

        sim.pause(B);
        sim.expect(FAILOVER, "B is fenced", || !sim.image().is_live(B)).await;
        sim.restore(&copy, Drive::BOTH);
        sim.start(A);
        sim.expect(FAILOVER, "A is back", || sim.log_of(A, &partition).is_some()).await;
        assert_eq!(sim.log_of(A, &partition).unwrap().end, w, "as far as B once reported");
        assert!(sim.now() + secs(1) < arrival);
        sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(&partition).is_none()).await;
    });
}

/// Execution 9.
#[test]
fn two_replicas_are_enough_after_a_blackout() {
    for missing in [A, B, C] {
        apart_going_on(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            let w = producer.write().await;
            blackout(sim);
            sim.all_but(&[missing]).into_iter().for_each(|broker| sim.start(broker));
            sim.expect(FAILOVER, "no trusted replica is left", || sim.leader_of(&partition).is_none()).await;
            assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, w + 1);
            sim.consumer(&partition).read_to(w + 2).await;
            assert!(!sim.is_up(missing));
        });
    }
}

/// What `shoal` sends for the operator's override.
async fn force_leader(sim: &Sim, at: BrokerId, partition: &TopicPartition) -> bool {
    let json = format!(r#"{{"ask":"force_leaders","topic":"{}","partitions":[0]}}"#, partition.topic);
    let request = EnvelopeRequest::default().with_request_data(json.into());
    sim.connect(at).call(&request, 0, secs(5)).await.unwrap().error_code == 0
}

#[test]
fn the_override_lets_an_unvouched_replica_lead_and_its_log_becomes_the_truth() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        assert!(!force_leader(sim, B, &partition).await, "it has a leader");
        let copy = sim.copy_disks(B);
        drop_follower(sim, &partition, C).await;
        let w = producer.write().await;
        producer.write().await;
        sim.cut_power(A);
        sim.restore(&copy, Drive::BOTH);
        [B, C].into_iter().for_each(|broker| sim.start(broker));
        sim.sleep(FOR_GOOD).await;
        assert!(waiting_for(sim, &partition).starts_with("waiting for broker 5 to return"));

        sim.waive(&partition.topic);
        assert!(force_leader(sim, C, &partition).await);
        assert_eq!(sim.leader_of(&partition), Some(B));
        let mut producer = sim.producer(&partition).await;
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, w, "w is given up");

        sim.start(A);
        sim.settle().await;
        let [a, b] = [A, B].map(|broker| sim.log_of(broker, &partition).unwrap());
        assert_eq!((a.end, a.last_epoch), (w + 1, b.last_epoch));
    });
}

#[test]
fn the_override_loses_nothing_if_the_unvouched_disk_was_sound() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        drop_follower(sim, &partition, C).await;
        let w = producer.write().await;
        [A, B].into_iter().for_each(|broker| sim.cut_power(broker));
        [B, C].into_iter().for_each(|broker| sim.start(broker));
        sim.sleep(FOR_GOOD).await;
        assert_eq!(sim.leader_of(&partition), None);
        assert!(force_leader(sim, C, &partition).await);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, w + 1);
    });
}

#[test]
fn a_replica_that_is_left_alone_serves_the_last_write() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        let last = producer.write().await;
        sim.isolate(&[A]);
        sim.cut_power(A);
        let (what, mut consumer) =
            ("the lone replica serves the last acknowledged record", sim.consumer(&partition));
        sim.within(FOR_GOOD, what, consumer.read_to(last + 1)).await;
    });
}

#[test]
fn a_replica_that_leads_alone_after_a_restart_serves_the_last_write() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        let last = producer.write().await;
        sim.waive("t");
        [A, B].into_iter().for_each(|broker| sim.cut_power(broker));
        sim.start(A);
        sim.expect(FAILOVER, "nobody leads", || sim.leader_of(&partition).is_none()).await;
        sim.sleep(secs(3)).await;
        sim.force_leader(&partition).await.unwrap();
        let (what, mut consumer) =
            ("the forced leader serves the last acknowledged record", sim.consumer(&partition));
        sim.within(FOR_GOOD, what, consumer.read_to(last + 1)).await;
    });
}

/// Rounds of a fixed size carried about 340 batches for each round trip and sync, and these writers make more.
#[test]
fn a_follower_catches_up_under_a_load_that_outruns_rounds_of_a_fixed_size() {
    apart_on(Setup { storage: Limits::default(), disk_delay: ms(1), ..Setup::of(8) }, async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        sim.delay_jobs(C, JobKind::Wal, ms(150));
        drop_follower(sim, &partition, C).await;
        let writers = [(); 3].map(|()| {
            let partition = partition.clone();
            sim.spawn(async move |sim| {
                let mut producer = sim.producer(&partition).await;
                loop {
                    producer.enqueue(1).await;
                    producer.work_for(ms(1)).await;
                }
            })
        });
        sim.sleep(ms(300)).await;
        sim.start(C);
        let end = |broker| sim.log_of(broker, &partition).map_or(0, |log| log.end);
        sim.expect(secs(4), "it catches up", || end(A) - end(C) < 50).await;
        writers.into_iter().for_each(|writer| sim.cancel(writer));
    });
}

/// A round once took only what one read had brought of each partition.
#[test]
fn a_follower_catches_up_with_one_busy_partition_whose_records_have_left_memory() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.delay_jobs(C, JobKind::Wal, ms(150));
        drop_follower(sim, &partition, C).await;
        producer.record_bytes = 100;
        let writer = sim.spawn(async move |_| {
            loop {
                producer.enqueue(1).await;
                producer.work_for(ms(5)).await;
            }
        });
        sim.sleep(secs(5)).await;
        sim.start(C);
        let end = |broker| sim.log_of(broker, &partition).map_or(0, |log| log.end);
        sim.expect(secs(8), "it catches up", || end(A) - end(C) < 10).await;
        sim.cancel(writer);
    });
}
