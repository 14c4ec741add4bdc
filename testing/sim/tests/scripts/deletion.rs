//! Replicas delete the same, and no one clock makes them do so early.

use std::time::Duration;

use shoal_base::BrokerId;
use shoal_metadata::{ClockState, ReplicaState};
use shoal_sim::{Bookmark, Drive, Group, JobKind, Protocol, Setup, Sim, TopicPartition, ms, script, secs};

use crate::cast::*;

const DAY_MS: i64 = 86_400_000;
const PURGES_SOON: &[(&str, &str)] =
    &[("cleanup.policy", "compact"), ("segment.ms", "200"), ("delete.retention.ms", "500")];

fn start(sim: &Sim, broker: BrokerId, partition: &TopicPartition) -> i64 {
    sim.log_of(broker, partition).unwrap().start
}

#[test]
fn a_clock_that_is_weeks_wrong_deletes_nothing_and_refuses_nothing_in_a_cluster_of_any_size() {
    for (brokers, days) in [1, 2, 3].into_iter().flat_map(|brokers| [(brokers, 20), (brokers, -20)]) {
        script(Setup::of(brokers), async move |sim| {
            let (victim, mut partitions) = (BrokerId(0), Vec::new());
            sim.settle().await;
            // With no grace, a record whose timestamp looks old would go at once.
            sim.configure_cluster(&[("retention.grace.ms", "0".to_owned())]).await;
            for kind in ["CreateTime", "LogAppendTime"] {
                let config = [("message.timestamp.type", kind), ("message.timestamp.before.max.ms", "60000")];
                partitions.push(sim.create_partition_with(kind, &[victim], &config).await);
            }
            for error_ms in [0, days * DAY_MS, 0] {
                sim.set_wall_clock_error(victim, error_ms);
                for partition in &partitions {
                    sim.within(secs(1), "a write is taken", sim.producer(partition).await.write()).await;
                }
                sim.sleep(secs(10)).await;
            }
            sim.set_wall_clock_error(victim, days * DAY_MS);
            sim.crash(victim);
            sim.start(victim);
            sim.settle().await;
            sim.sleep(FOR_GOOD).await;
            assert!(partitions.iter().all(|partition| start(sim, victim, partition) == 0));
        });
    }
}

/// As when a rack's time server is wrong. That nothing goes early is left to the checks of every run.
#[test]
fn no_two_of_five_voters_can_bring_the_date_forward_together() {
    for pair in (0..5).flat_map(|first| (0..first).map(move |second| [first, second])) {
        apart(async move |sim| {
            sim.configure_cluster(&[("retention.grace.ms", "0".to_owned())]).await;
            let partition = sim.create_partition_with("t", &[A, B, C], &[("retention.ms", "3600000")]).await;
            sim.producer(&partition).await.write().await;
            let mut wrong = pair.map(|seat| sim.voters()[seat]);
            wrong.iter().for_each(|&voter| sim.set_wall_clock_error(voter, 20 * DAY_MS));
            sim.sleep(FOR_GOOD).await;
            sim.consumer(&partition).read_to(1).await;

            wrong.sort();
            let image = sim.image();
            let named = image.brokers().filter(|it| it.clock != ClockState::Right).map(|it| it.id());
            assert_eq!(Vec::from_iter(named), wrong);
        });
    }
}

/// As when the machines have no batteries, and their time service starts late.
#[test]
fn clocks_that_come_up_far_behind_and_apart_refuse_no_right_timestamp_and_their_return_deletes_nothing() {
    script(Setup::of(3), async |sim| {
        let brokers = sim.brokers();
        sim.settle().await;
        sim.configure_cluster(&[("retention.grace.ms", "0".to_owned())]).await;
        let config = [("message.timestamp.type", "LogAppendTime")];
        let stamped = sim.create_partition_with("stamped", &brokers, &config).await;
        let dated = sim.create_partition("dated", &brokers).await;
        sim.sleep(secs(5)).await;
        for &broker in &brokers {
            sim.cut_power(broker);
            sim.set_wall_clock_error(broker, -8 * DAY_MS - 10_000 * i64::from(broker.0));
        }
        brokers.iter().for_each(|&broker| sim.start(broker));
        sim.sleep(secs(12)).await;
        sim.producer(&stamped).await.write().await;
        sim.within(secs(5), "a right timestamp is taken", sim.producer(&dated).await.write()).await;
        brokers.iter().for_each(|&broker| sim.set_wall_clock_error(broker, 0));
        sim.sleep(FOR_GOOD).await;
        assert_eq!(start(sim, brokers[0], &stamped), 0);
    });
}

/// As when the one time server is wrong. What is due by the time that has really passed still goes.
#[test]
fn clocks_that_leap_ahead_together_delete_nothing_early() {
    script(Setup::of(3), async |sim| {
        sim.settle().await;
        sim.configure_cluster(&[("retention.grace.ms", "0".to_owned())]).await;
        let (kept, _) = written(sim, "t", &sim.brokers()).await;
        let brief = sim.create_partition_with("u", &sim.brokers(), &[("retention.ms", "30000")]).await;
        sim.producer(&brief).await.write().await;
        sim.brokers().into_iter().for_each(|broker| sim.set_wall_clock_error(broker, 20 * DAY_MS));
        let starts = || [&kept, &brief].map(|partition| start(sim, sim.brokers()[0], partition));
        sim.expect_throughout(secs(25), "nothing goes early", || starts() == [0, 0]).await;
        sim.expect(secs(35), "what is due goes", || starts() == [0, 1]).await;
        sim.expect_throughout(FOR_GOOD, "the rest stays", || starts() == [0, 1]).await;
    });
}

#[test]
fn nor_do_they_if_every_broker_restarts() {
    script(Setup::of(3), async |sim| {
        sim.settle().await;
        sim.configure_cluster(&[("retention.grace.ms", "0".to_owned())]).await;
        let (partition, _) = written(sim, "t", &sim.brokers()).await;
        sim.waive("t");
        sim.brokers().into_iter().for_each(|broker| sim.set_wall_clock_error(broker, 20 * 86_400_000));
        sim.brokers().into_iter().for_each(|broker| sim.crash(broker));
        sim.brokers().into_iter().for_each(|broker| sim.start(broker));
        sim.settle().await;
        let is_kept = || sim.log_of(sim.brokers()[0], &partition).is_some_and(|log| log.start == 0);
        sim.expect_throughout(secs(60), "clocks that are wrong together delete nothing", is_kept).await;
    });
}

#[test]
fn clocks_that_are_behind_together_refuse_no_right_timestamp_and_their_return_deletes_nothing() {
    script(Setup::of(3), async |sim| {
        sim.settle().await;
        let (_, mut producer) = written(sim, "t", &sim.brokers()).await;
        let config = [("message.timestamp.type", "LogAppendTime")];
        let stamped = sim.create_partition_with("u", &sim.brokers(), &config).await;
        sim.brokers().into_iter().for_each(|broker| sim.set_wall_clock_error(broker, -20 * DAY_MS));
        sim.sleep(FOR_GOOD).await;
        sim.producer(&stamped).await.write().await;
        let outcome = producer.try_write_at(sim.brokers()[0]).await;
        sim.brokers().into_iter().for_each(|broker| sim.set_wall_clock_error(broker, 0));
        let is_kept = || start(sim, sim.brokers()[0], &stamped) == 0;
        sim.expect_throughout(FOR_GOOD, "what was stamped meanwhile stays", is_kept).await;
        assert!(outcome.is_ok(), "clocks that are behind together refuse no right timestamp");
    });
}

#[test]
fn a_blackout_after_idle_days_casts_no_doubt_on_the_date() {
    script(Setup::of(3), async |sim| {
        voters::<3>(sim).await;
        sim.sleep(secs(5)).await;
        sim.skip(secs(3 * 86_400));
        sim.sleep(secs(10)).await;
        blackout(sim);
        sim.heal();
        let is_believed = || sim.image().brokers().all(|it| it.clock == ClockState::Right);
        sim.expect_throughout(FOR_GOOD, "the date is believed", is_believed).await;
    });
}

#[test]
fn a_wrong_clock_does_not_stop_retention_and_is_put_on_record() {
    for brokers in [1, 2, 3] {
        script(Setup::of(brokers), async move |sim| {
            let leader = BrokerId(0);
            sim.settle().await;
            sim.set_wall_clock_error(leader, -20 * DAY_MS);
            sim.sleep(secs(1)).await;
            let config = [("retention.ms", "5000"), ("message.timestamp.type", "LogAppendTime")];
            let partition = sim.create_partition_with("t", &sim.brokers(), &config).await;
            sim.producer(&partition).await.write().await;
            sim.expect_throughout(ms(4900), "it is kept", || start(sim, leader, &partition) == 0).await;
            sim.expect(secs(3), "it expires", || start(sim, leader, &partition) == 1).await;

            let on_record = || sim.image().broker(leader).unwrap().clock;
            sim.sleep(secs(5)).await;
            match brokers {
                1 => assert_eq!(on_record(), ClockState::Right),
                2 => assert_eq!(on_record(), ClockState::Disputed),
                _ => {
                    assert!(matches!(on_record(), ClockState::Wrong { ahead_ms } if ahead_ms / DAY_MS <= -19))
                }
            }
            sim.set_wall_clock_error(leader, 0);
            sim.expect(secs(10), "it is right again", || on_record() == ClockState::Right).await;
        });
    }
}

#[test]
fn a_lone_broker_counts_the_time_of_all_its_runs() {
    script(Setup::of(1), async |sim| {
        let alone = BrokerId(0);
        let partition = sim.create_partition_with("t", &[alone], &[("retention.ms", "60000")]).await;
        sim.producer(&partition).await.write().await;
        for _ in 0..4 {
            assert_eq!(start(sim, alone, &partition), 0);
            sim.sleep(secs(19)).await;
            sim.cut_power(alone);
            sim.start(alone);
            sim.settle().await;
        }
        sim.expect(secs(2), "it has expired", || start(sim, alone, &partition) == 1).await;
    });
}

#[test]
fn a_coordinator_with_a_wrong_clock_expires_no_offsets() {
    for (when_committed, afterwards) in [(0, 20), (-20, 0)] {
        for brokers in [1, 3] {
            script(Setup::of(brokers), async move |sim| {
                let (partition, _) = written(sim, "t", &[BrokerId(0)]).await;
                sim.configure_cluster(&[("offsets.retention.minutes", "2".to_owned())]).await;
                let bookmark = Bookmark { group: "g".into(), partition };
                let coordinator = sim.coordinator(&bookmark).await;
                sim.set_wall_clock_error(coordinator, when_committed * DAY_MS);
                sim.sleep(secs(2)).await;
                let offset = sim.commit(&mut sim.connect(coordinator), &bookmark).await.unwrap();
                sim.set_wall_clock_error(coordinator, afterwards * DAY_MS);
                sim.sleep(secs(60)).await;
                assert_eq!(sim.committed(&mut sim.connect(coordinator), &bookmark).await, Ok(Some(offset)));
            });
        }
    }
}

#[test]
fn a_start_that_the_leader_shows_is_already_on_its_followers_disks() {
    apart(async |sim| {
        let partition = sim.create_partition_with("t", &[A, B, C], &[("retention.ms", "3000")]).await;
        sim.producer(&partition).await.write().await;
        [B, C].into_iter().for_each(|follower| sim.slow_disk(follower, Drive::Logs, ms(150)));
        while start(sim, A, &partition) == 0 {
            sim.sleep(ms(1) / 10).await;
        }
        blackout(sim);
        sim.all_but(&[A]).into_iter().for_each(|broker| sim.start(broker));
        let has_returned = |broker| sim.log_of(broker, &partition).is_some();
        sim.expect(FAILOVER, "the followers return", || has_returned(B) && has_returned(C)).await;
        assert_eq!([B, C].map(|follower| start(sim, follower, &partition)), [1, 1]);
    });
}

#[test]
fn a_leader_elected_with_an_old_disk_honours_what_was_deleted_since() {
    apart(async |sim| {
        let partition = sim.create_partition_with("t", &[A, B], &[("retention.ms", "5000")]).await;
        sim.producer(&partition).await.write().await;
        sim.sleep(secs(1)).await;
        let backup = sim.copy_disks(A);
        sim.expect(secs(10), "it expires", || start(sim, A, &partition) == 1).await;
        sim.sleep(secs(1)).await;

        sim.crash(B);
        sim.restore(&backup, &[Drive::Logs]);
        [A, B].into_iter().for_each(|broker| sim.start(broker));
        while sim.image_of(A).and_then(|image| leader_in(&image, &partition)) != Some(A)
            || sim.log_of(A, &partition).is_none()
        {
            sim.sleep(ms(1) / 10).await;
        }
        assert_eq!(start(sim, A, &partition), 1);
    });
}

#[test]
fn a_leader_that_missed_a_deletion_takes_the_start_from_its_follower() {
    apart(async |sim| {
        let config = [("retention.bytes", "1")];
        let partition = sim.create_partition_with("t", &[A, B, C], &config).await;
        let mut producer = sim.producer(&partition).await;
        producer.write().await;
        producer.write().await;
        // Only C hears of the deletion, and B is elected before its own sweep could make it.
        sim.cut(&[A], &[B]);
        sim.expect(secs(2), "C deletes", || start(sim, C, &partition) == 1).await;
        sim.crash(A);
        assert_eq!(start(sim, B, &partition), 0);
        sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;
        sim.expect(ms(500), "B deletes", || start(sim, B, &partition) == 1).await;
    });
}

/// Writes a value and then a tombstone for most keys. The audit finds any value that a replica keeps.
#[test]
fn a_replica_that_was_away_for_a_tombstones_whole_life_does_not_keep_the_value() {
    for is_restored in [false, true] {
        apart(async move |sim| {
            let partition = sim.create_partition_with("t", &[A, B, C], PURGES_SOON).await;
            let mut producer = sim.producer(&partition).await;
            producer.record_bytes = 1;
            producer.enqueue(20).await;
            producer.flush().await;
            sim.sleep(ms(100)).await;
            let backup = sim.copy_disks(C);
            if !is_restored {
                drop_follower(sim, &partition, C).await;
            }
            producer.tombstone_share = 1.0;
            producer.enqueue(60).await;
            producer.flush().await;
            let is_purged = |broker| sim.log_of(broker, &partition).unwrap().purged == 80;
            sim.expect(secs(10), "the others purge", || is_purged(A) && is_purged(B)).await;
            if is_restored {
                sim.restore(&backup, Drive::BOTH);
            }
        });
    }
}

#[test]
fn a_slow_rebuild_ends_although_tombstones_expire_all_the_while() {
    let smallest_rounds = [("replication: bytes of a round", 1)].into();
    apart_on(Setup { lowered: smallest_rounds, ..Setup::of(8) }, async |sim| {
        let partition = sim.create_partition_with("t", &[A, B], PURGES_SOON).await;
        // Compaction leaves a batch for each of a few keys, and the last five of each producer.
        for _ in 0..30 {
            let mut producer = sim.producer(&partition).await;
            for _ in 0..5 {
                producer.write().await;
            }
        }
        let mut producer = sim.producer(&partition).await;
        (producer.record_bytes, producer.tombstone_share) = (2000, 0.2);
        for _ in 0..200 {
            producer.write().await;
        }
        sim.sleep(secs(2)).await;
        sim.configure_cluster(&[("rebuild.bytes.per.second", "1024".to_owned())]).await;
        sim.delay_jobs(C, JobKind::Wal, ms(200));
        sim.reassign(&partition, Some(&[A, B, C])).await.unwrap();

        let (end_at, mut copied) = (|broker| sim.log_of(broker, &partition).map_or(0, |log| log.end), 0);
        let began = sim.now();
        producer.tombstone_share = 1.0;
        while copied < end_at(A) {
            producer.write().await;
            sim.sleep(ms(700)).await;
            assert!(end_at(C) >= copied, "the rebuild has had to start over");
            copied = end_at(C);
        }
        assert!(sim.now() - began > secs(20), "the rebuild must outlast many purges");
    });
}

/// The check of commits judges the answer. It once excused any old offset, whether or not its group had members.
#[test]
fn no_offset_expires_while_its_group_has_a_member() {
    script(Setup::of(3), async |sim| {
        let (partition, _) = written(sim, "t", &[BrokerId(0)]).await;
        sim.configure_cluster(&[("offsets.retention.minutes", "1".to_owned())]).await;
        let bookmark = Bookmark { group: "g".into(), partition: partition.clone() };
        let (protocol, partitions) = (Protocol::Consumer, [partition].into());
        let group = Group { name: "g".into(), protocol, partitions, rebalance_timeout: secs(4) };
        let mut member = sim.member(&group, None);
        while member.owned().is_empty() {
            _ = member.poll().await;
            sim.sleep(ms(100)).await;
        }
        member.commit().await.unwrap();
        for _ in 0..200 {
            member.poll().await.unwrap();
            sim.sleep(secs(1)).await;
        }
        sim.committed(&mut sim.connect(sim.coordinator(&bookmark).await), &bookmark).await.unwrap();
    });
}

/// The first answer that the broker gives.
async fn earliest_at(sim: &Sim, broker: BrokerId, partition: &TopicPartition) -> i64 {
    loop {
        match sim.earliest_offset(broker, partition).await {
            Ok(earliest) => return earliest,
            Err(_) => sim.sleep(ms(1)).await,
        }
    }
}

#[test]
fn the_earliest_offset_does_not_go_back_with_a_follower_that_was_not_waited_for() {
    apart(async |sim| {
        let partition = sim.create_partition_with("t", &[A, B], &[("retention.ms", "8000")]).await;
        sim.producer(&partition).await.write().await;
        sim.sleep(ms(100)).await;
        sim.pause(B);
        sim.expect(FAILOVER, "A deletes alone", || start(sim, A, &partition) == 1).await;
        assert_eq!(sim.within(secs(1), "A answers", earliest_at(sim, A, &partition)).await, 1);
        sim.crash(A);
        sim.configure_topic("t", &[("retention.ms", "-1".to_owned())]).await;
        assert_eq!(start(sim, B, &partition), 0);
        sim.resume(B);
        assert_eq!(sim.within(FAILOVER, "B answers", earliest_at(sim, B, &partition)).await, 1);
    });
}

#[test]
fn nor_when_two_leaders_fail_within_one_deletion() {
    apart(async |sim| {
        let partition = sim.create_partition_with("t", &[A, B, C], &[("retention.bytes", "1")]).await;
        let mut producer = sim.producer(&partition).await;
        producer.write().await;
        producer.write().await;
        sim.cut(&[A, B], &[C]);
        sim.expect(secs(2), "B deletes", || start(sim, B, &partition) == 1).await;
        sim.crash(A);
        sim.configure_topic("t", &[("retention.bytes", "-1".to_owned())]).await;
        assert_eq!(sim.within(FAILOVER, "B answers", earliest_at(sim, B, &partition)).await, 1);
        sim.crash(B);
        assert_eq!(sim.within(FAILOVER, "C answers", earliest_at(sim, C, &partition)).await, 1);
    });
}

/// B misses a purge, and leads before it has compacted.
fn read_from_a_leader_that_missed_a_purge(pass_takes: Duration, read_within: Option<Duration>) {
    apart(async move |sim| {
        let partition = sim.create_partition_with("t", &[A, B, C], PURGES_SOON).await;
        let mut producer = sim.producer(&partition).await;
        producer.record_bytes = 1;
        producer.enqueue(20).await;
        producer.flush().await;
        producer.tombstone_share = 1.0;
        producer.enqueue(60).await;
        producer.flush().await;
        sim.sleep(ms(100)).await;
        drop_follower(sim, &partition, B).await;
        sim.expect(secs(10), "A purges", || sim.log_of(A, &partition).unwrap().purged == 80).await;
        sim.start(B);
        sim.expect(FAILOVER, "B is back", || replica_state(sim, &partition, B) == ReplicaState::Trusted)
            .await;
        sim.delay_jobs(B, JobKind::Segments, pass_takes);
        sim.terminate(A);
        sim.terminate(C);
        while sim.leader_of(&partition) != Some(B) {
            sim.sleep(ms(1)).await;
        }
        sim.sleep(ms(5)).await;

        let served = || sim.tally_of("clients: records read");
        let (mut consumer, before, began) = (sim.consumer(&partition), served(), sim.now());
        consumer.max_bytes = 1;
        consumer.read_to(20).await;
        assert!(served() == before, "a value was served whose tombstone is gone from the other replicas");
        assert!(read_within.is_none_or(|it| sim.now() - began < it), "its readers wait for the pass");
    });
}

#[test]
fn a_new_leader_serves_no_value_whose_tombstone_another_has_purged() {
    read_from_a_leader_that_missed_a_purge(ms(100), None);
}

#[test]
fn nor_does_one_that_takes_long_to_compact() {
    read_from_a_leader_that_missed_a_purge(secs(7), None);
}

/// `journal/bugs/leader-must-compact-first.md`
#[test]
#[should_panic(expected = "its readers wait for the pass")]
fn a_leader_that_owes_a_compaction_serves_its_readers_meanwhile() {
    read_from_a_leader_that_missed_a_purge(secs(7), Some(secs(5)));
}

#[test]
fn leadership_goes_back_only_once_the_replica_has_compacted_however_soon_it_is_asked_for() {
    apart(async move |sim| {
        let partition = sim.create_partition_with("t", &[A, B, C], PURGES_SOON).await;
        let mut producer = sim.producer(&partition).await;
        (producer.record_bytes, producer.tombstone_share) = (1, 0.7);
        producer.enqueue(80).await;
        producer.flush().await;
        drop_follower(sim, &partition, A).await;
        sim.expect(secs(20), "B purges", || sim.log_of(B, &partition).unwrap().purged == 80).await;
        sim.delay_jobs(A, JobKind::Segments, ms(700));
        sim.start(A);
        let began = sim.now();
        while sim.leader_of(&partition) != Some(A) {
            assert!(sim.now() - began < secs(60), "it never leads again");
            _ = sim.elect_preferred_leaders().await;
        }
        sim.expect(secs(1), "A knows", || leader_in(&sim.image_of(A).unwrap(), &partition) == Some(A)).await;
        sim.within(ms(500), "it is read at once", sim.consumer(&partition).read_to(80)).await;
    });
}

/// That disk has every record, but has forgotten the promise to compact them.
#[test]
fn nor_does_an_election_beside_an_old_disk_bring_such_a_value_back() {
    apart(async |sim| {
        let partition = sim.create_partition_with("t", &[A, B], PURGES_SOON).await;
        let mut producer = sim.producer(&partition).await;
        producer.record_bytes = 1;
        sim.delay_jobs(A, JobKind::Segments, ms(300));
        producer.enqueue(20).await;
        producer.flush().await;
        producer.tombstone_share = 1.0;
        producer.enqueue(60).await;
        producer.flush().await;
        let backup = sim.copy_disks(A);
        sim.expect(secs(10), "B purges", || sim.log_of(B, &partition).unwrap().purged == 80).await;
        [A, B].into_iter().for_each(|broker| sim.cut_power(broker));
        sim.restore(&backup, &[Drive::Logs]);
        sim.expect(FAILOVER, "nobody leads", || sim.state_of(&partition).unwrap().leader.is_none()).await;
        sim.delay_jobs(A, JobKind::Segments, ms(500));
        [A, B].into_iter().for_each(|broker| sim.start(broker));
        sim.expect(FAILOVER, "one leads", || sim.leader_of(&partition).is_some()).await;

        let served = || sim.tally_of("clients: records read");
        let (mut consumer, before) = (sim.consumer(&partition), served());
        consumer.max_bytes = 1;
        consumer.read_to(20).await;
        assert!(served() == before, "a value was served whose tombstone is gone from the other replica");
    });
}

/// No replica that has promised is up to report it.
#[test]
fn nor_does_a_forced_leader_that_was_away_for_the_tombstones_whole_life() {
    apart(async |sim| {
        let partition = sim.create_partition_with("t", &[A, B, C], PURGES_SOON).await;
        let mut producer = sim.producer(&partition).await;
        producer.record_bytes = 1;
        sim.delay_jobs(B, JobKind::Segments, ms(300));
        producer.enqueue(20).await;
        producer.flush().await;
        producer.tombstone_share = 1.0;
        producer.enqueue(60).await;
        producer.flush().await;
        drop_follower(sim, &partition, B).await;
        sim.expect(secs(10), "A purges", || sim.log_of(A, &partition).unwrap().purged == 80).await;
        [A, C].into_iter().for_each(|broker| sim.crash(broker));
        sim.expect(FAILOVER, "nobody leads", || sim.leader_of(&partition).is_none()).await;
        sim.delay_jobs(B, JobKind::Segments, secs(3));
        sim.start(B);
        sim.sleep(secs(1)).await;
        sim.waive("t");
        sim.force_leader(&partition).await.unwrap();

        let served = || sim.tally_of("clients: records read");
        let (mut consumer, before) = (sim.consumer(&partition), served());
        consumer.max_bytes = 1;
        consumer.read_to(20).await;
        assert!(served() == before, "a value was served whose tombstone is gone from the other replicas");
    });
}

/// Whatever the leader in between has served, its reader has a tombstone's whole life in which to reach the tombstone.
#[test]
fn a_tombstone_outlives_the_last_read_of_its_value_from_any_leader() {
    apart(async |sim| {
        let life = secs(30);
        let config = [PURGES_SOON[0], PURGES_SOON[1], ("delete.retention.ms", "30000")];
        let partition = sim.create_partition_with("t", &[A, B, C], &config).await;
        let mut producer = sim.producer(&partition).await;
        producer.record_bytes = 1;
        producer.enqueue(20).await;
        producer.flush().await;
        producer.tombstone_share = 1.0;
        producer.enqueue(60).await;
        producer.flush().await;
        sim.sleep(ms(100)).await;
        drop_follower(sim, &partition, B).await;
        sim.sleep(life - secs(8)).await;
        // Or C would be chosen.
        sim.lose_requests(B, |it| matches!(it, shoal_metadata::Request::ReportOwedCompactions(_)));
        sim.start(B);
        sim.expect(FAILOVER, "B is back", || replica_state(sim, &partition, B) == ReplicaState::Trusted)
            .await;
        sim.delay_jobs(B, JobKind::Segments, secs(1));
        sim.terminate(A);
        sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;

        let served = || sim.tally_of("clients: records read");
        let (mut consumer, before) = (sim.consumer(&partition), served());
        consumer.max_bytes = 1;
        consumer.read_to(1).await;
        let has_read_a_value = served() > before && consumer.position <= 20;
        sim.start(A);
        sim.terminate(B);
        sim.sleep(life - secs(5)).await;
        assert!(
            !has_read_a_value || sim.log_of(C, &partition).unwrap().purged == 0,
            "the tombstone went early"
        );
    });
}

/// Its readers would have to wait, if it were bound to what it cannot do.
#[test]
fn tombstones_do_not_age_while_a_trusted_follower_has_yet_to_compact() {
    apart(async |sim| {
        let partition = sim.create_partition_with("t", &[A, B, C], PURGES_SOON).await;
        sim.sleep(secs(1)).await;
        sim.delay_jobs(B, JobKind::Segments, secs(2));
        let mut producer = sim.producer(&partition).await;
        producer.tombstone_share = 1.0;
        producer.enqueue(20).await;
        producer.flush().await;
        let is_purged = |broker| sim.log_of(broker, &partition).unwrap().purged == 20;
        sim.expect_throughout(secs(6), "the tombstones stay", || !is_purged(A)).await;
        sim.delay_jobs(B, JobKind::Segments, Duration::ZERO);
        sim.expect(FAILOVER, "they go everywhere", || [A, B, C].into_iter().all(is_purged)).await;
    });
}

/// B's promise of the last epoch is synced after it has asked to follow in the next, of which A has yet to hear.
#[test]
fn a_late_promise_does_not_keep_a_follower_from_its_next_session() {
    apart(async |sim| {
        let partition = sim.create_partition_with("t", &[A, B, C], PURGES_SOON).await;
        sim.slow_disk(B, Drive::Logs, ms(30));
        sim.delay_metadata(A, ms(400));
        let (mut producer, until) = (sim.producer(&partition).await, sim.now() + secs(60));
        producer.tombstone_share = 1.0;
        sim.spawn(async move |sim| {
            while sim.now() < until {
                producer.enqueue(1).await;
                sim.sleep(ms(10)).await;
            }
            producer.flush().await;
        });
        for host in [BrokerId(0), C].into_iter().cycle().take_while(|_| sim.now() < until) {
            sim.reassign(&partition, Some(&[A, B, host])).await.unwrap();
            sim.expect(FAILOVER, "the move ends", || !sim.state_of(&partition).unwrap().is_moving()).await;
            sim.sleep(secs(3)).await;
            let follows = || replica_state(sim, &partition, B) == ReplicaState::Trusted;
            sim.expect(FAILOVER, "B follows again", follows).await;
        }
    });
}

/// C was sent a gap in place of the first epoch, and misses a deletion that ends in it.
#[test]
fn nor_with_a_copy_that_has_a_gap_where_the_deletion_ends() {
    apart(async |sim| {
        let config = [("cleanup.policy", "compact,delete"), ("segment.ms", "200")];
        let partition = sim.create_partition_with("t", &[A, B], &config).await;
        let mut producer = sim.producer(&partition).await;
        // A producer's last batches of an epoch are kept for its retries, until later epochs take their place.
        for _ in 0..12 {
            for _ in 0..20 {
                producer.write().await;
            }
            sim.sleep(secs(3)).await;
            let leader = sim.leader_of(&partition).unwrap();
            sim.crash(leader);
            sim.start(leader);
        }
        producer.write().await;
        sim.reassign(&partition, Some(&[A, C])).await.unwrap();
        sim.expect(FOR_GOOD, "the move ends", || !sim.state_of(&partition).unwrap().is_moving()).await;
        while sim.leader_of(&partition) != Some(A) {
            _ = sim.elect_preferred_leaders().await;
            sim.sleep(ms(100)).await;
        }
        sim.sleep(secs(2)).await;
        sim.isolate(&[C]);
        sim.sleep(secs(5)).await;
        sim.delete_records(A, &partition, 5).await.unwrap();
        sim.crash(A);
        sim.repair(&[C], &sim.brokers());
        sim.expect(FOR_GOOD, "C leads", || sim.leader_of(&partition) == Some(C)).await;
        sim.sleep(secs(3)).await;
        assert_eq!(start(sim, C, &partition), 5, "the earliest offset has gone back");
    });
}

/// A is deposed, and hears nothing of it. Its lease was renewed as late as can be.
async fn depose_unheard(sim: &Sim) -> (TopicPartition, BrokerId) {
    let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
    written(sim, "other", &[A, BrokerId(0)]).await;
    sim.delay_metadata(A, secs(60));
    producer.write().await;
    sim.cut(&[A], &[B, C]);
    sim.reassign_at(BrokerId(0), &partition, Some(&[B, C, A])).await.unwrap();
    let _ = sim.elect_preferred_leaders().await;
    sim.expect(FAILOVER, "A is deposed", || sim.leader_of(&partition).is_some_and(|it| it != A)).await;
    (partition.clone(), sim.leader_of(&partition).unwrap())
}

#[test]
fn the_earliest_offset_does_not_go_back_at_a_deposed_leader() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        written(sim, "other", &[A, BrokerId(0)]).await;
        sim.delay_metadata(A, secs(60));
        sim.cut(&[A], &[B, C]);
        producer.write().await;
        sim.delete_records(sim.leader_of(&partition).unwrap(), &partition, 1).await.unwrap();
        let earliest = sim.earliest_offset(A, &partition).await;
        assert!(earliest != Ok(0), "a deposed leader gives an earliest offset from the past");
    });
}

#[test]
fn a_deposed_leader_serves_no_record_that_its_successor_has_said_is_deleted() {
    apart(async |sim| {
        let (partition, successor) = depose_unheard(sim).await;
        while sim.delete_records(successor, &partition, 1).await.is_err() {
            sim.sleep(ms(1)).await;
        }
        assert!(sim.fetch_at(A, &partition, 0).await.is_err(), "a deleted record was served");
    });
}

/// A's machine is suspended, and its monotonic clock does not count that time. Nor need its wall clock.
fn is_served_after_a_suspension(stops_the_wall_clock: bool) {
    apart(async move |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        producer.write().await;
        let suspended_at = sim.now();
        sim.set_clock_rate(A, 1);
        sim.pause(A);
        sim.isolate(&[A]);
        producer.write().await;
        sim.delete_records(sim.leader_of(&partition).unwrap(), &partition, 1).await.unwrap();
        if stops_the_wall_clock {
            sim.set_wall_clock_error(A, -((sim.now() - suspended_at).as_millis() as i64));
        }
        sim.set_clock_rate(A, 100);
        sim.resume(A);
        assert!(sim.fetch_at(A, &partition, 0).await.is_err(), "a deleted record was served");
    });
}

#[test]
fn a_leader_whose_monotonic_clock_stood_still_serves_no_deleted_record() {
    is_served_after_a_suspension(false);
}

#[test]
fn a_leader_whose_clocks_both_stood_still_serves_no_deleted_record() {
    is_served_after_a_suspension(true);
}

#[test]
fn a_deposed_leader_does_not_tell_a_consumer_that_its_successors_epoch_never_was() {
    apart(async |sim| {
        let (partition, successor) = depose_unheard(sim).await;
        let epoch = sim.state_of(&partition).unwrap().epoch.0;
        assert!(sim.end_of_epoch(A, &partition, epoch).await.is_err(), "the consumer is told to reset");
        assert_eq!(sim.end_of_epoch(successor, &partition, epoch + 1).await, Ok(-1));
    });
}

#[test]
fn a_fetch_tells_of_no_start_that_a_successor_may_lack() {
    apart(async |sim| {
        let partition = sim.create_partition_with("t", &[A, B], &[("retention.ms", "8000")]).await;
        sim.producer(&partition).await.write().await;
        sim.sleep(ms(100)).await;
        sim.pause(B);
        while start(sim, A, &partition) == 0 {
            sim.sleep(ms(1) / 10).await;
        }
        sim.delay_metadata(A, secs(1));
        assert_eq!(sim.fetch_at(A, &partition, 1).await.unwrap().log_start_offset, -1);
        sim.sleep(secs(2)).await;
        assert_eq!(sim.fetch_at(A, &partition, 1).await.unwrap().log_start_offset, 1);
    });
}

/// The deletion is tried at each moment of the election. The successor hears of the election, and of nothing after it.
#[test]
fn a_deletion_that_crosses_an_election_is_not_served_by_the_successor() {
    for step in 0..10 {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            producer.write().await;
            sim.reassign(&partition, Some(&[B, A, C])).await.unwrap();
            sim.sleep(ms(50)).await;
            let watched = partition.clone();
            sim.spawn(async move |sim| {
                while leader_in(&sim.image_of(B).unwrap(), &watched) != Some(B) {
                    sim.sleep(ms(1) / 50).await;
                }
                sim.delay_metadata(B, secs(1));
            });
            sim.spawn(async move |sim| _ = sim.elect_preferred_leaders().await);
            sim.sleep(ms(1) / 10 * step).await;
            if sim.delete_records(A, &partition, 1).await.is_ok() {
                let served = sim.fetch_at(B, &partition, 0).await.ok().and_then(|it| it.records);
                assert!(served.is_none_or(|it| it.is_empty()), "a deleted record was served");
            }
            sim.delay_metadata(B, Duration::ZERO);
        });
    }
}

#[test]
fn a_start_is_not_told_while_it_is_on_one_disk_alone() {
    apart(async |sim| {
        let partition = sim.create_partition_with("t", &[A, B], &[("retention.ms", "3000")]).await;
        sim.producer(&partition).await.write().await;
        sim.sleep(ms(2800)).await;
        sim.delay_jobs(A, JobKind::Wal, secs(5));
        sim.expect(secs(3), "A deletes", || start(sim, A, &partition) == 1).await;
        assert!(sim.earliest_offset(A, &partition).await.is_err(), "only B has synced the start");
        assert_eq!(sim.within(FAILOVER, "it is settled", sim.consumer(&partition).start()).await, 1);
    });
}

/// Seed 900007473 of bcb67db6.
#[test]
fn a_retry_is_recognised_by_a_copy_that_got_its_batch_after_an_erasure_had_cut_it() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.configure_cluster(&[("erasure.deadline.ms", "3000".to_owned())]).await;
        drop_follower(sim, &partition, B).await;
        sim.hang_disk(C, Drive::Logs);
        producer.enqueue(6).await;
        producer.work_for(ms(50)).await;
        sim.repair_disk(C, Drive::Logs);
        sim.sleep(secs(1)).await;
        sim.delete_records(A, &partition, 4).await.unwrap();
        sim.sleep(FOR_GOOD).await;
        sim.start(B);
        sim.settle().await;
        sim.crash(A);
        sim.sleep(secs(3)).await;
        assert_eq!(producer.try_write_at(B).await.unwrap(), 1);
    });
}
