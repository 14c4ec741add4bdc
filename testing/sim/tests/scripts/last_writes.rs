//! Faults that strike just as a write is acknowledged. They show what its second round is for: see `journal/one-round.md`.

use shoal_base::BrokerId;
use shoal_sim::{Cut, Drive, JobKind, Producer, Setup, Sim, TopicPartition, ms, secs};
use shoal_storage::Limits;

use crate::cast::*;

/// A and the holder sync offset 1, and the third replica never gets it.
async fn write_past(sim: &Sim, partition: &TopicPartition, producer: &mut Producer, holder: BrokerId) {
    sim.cut(&[A], &[if holder == B { C } else { B }]);
    producer.request_timeout = ms(20);
    producer.try_write_at(A).await.unwrap_err();
    assert_eq!(sim.log_of(holder, partition).map(|it| (it.committed, it.end)), Some((1, 2)));
}

#[test]
fn a_write_waits_for_two_syncs_on_every_disk_and_for_no_timer() {
    for slow in [A, B, C] {
        apart_on(Setup { storage: Limits::default(), ..Setup::of(8) }, async move |sim| {
            let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
            for pause in (5..30).step_by(5).map(ms) {
                let began = sim.now();
                sim.pause_disk(slow, Drive::Logs, pause);
                producer.write().await;
                assert!(
                    (pause..pause + ms(8)).contains(&(sim.now() - began)),
                    "{:?}",
                    sim.now() - began - pause
                );
            }
            let began = sim.now();
            sim.delay_jobs(slow, JobKind::Wal, ms(50));
            producer.write().await;
            assert!(sim.now() - began >= ms(100));
        });
    }
}

/// Where the other follower is elected first, a whole epoch passes in between.
#[test]
fn the_survivor_of_three_serves_the_last_write() {
    for (survivor, other) in [(B, C), (C, B)] {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            let last = producer.write().await;
            sim.crash(A);
            sim.cut_power(other);
            sim.within(FAILOVER, "it serves", sim.consumer(&partition).read_to(last + 1)).await;
            assert_eq!(sim.leader_of(&partition), Some(survivor));
        });
    }
}

#[test]
fn a_lone_replica_that_has_restarted_serves_the_last_write() {
    for survivor in [A, B] {
        apart(async move |sim| {
            sim.keep_sync_watermarks_of_logs();
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            let last = producer.write().await;
            sim.crash(survivor);
            [A, B, C].into_iter().filter(|&it| it != survivor).for_each(|broker| sim.cut_power(broker));
            sim.start(survivor);
            sim.sleep(FAILOVER).await;
            sim.within(FAILOVER, "it serves", sim.consumer(&partition).read_to(last + 1)).await;
        });
    }
}

#[test]
fn a_setting_that_comes_after_the_blackout_gives_up_no_record_without_an_alarm() {
    apart(async |sim| {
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
        sim.expect(FAILOVER, "C sets the record aside", || file().ends_with(".t-0.1-2.committed")).await;
        assert_eq!(sim.image().losses().open(), 1);
    });
}

#[test]
fn a_reverted_leader_yields_to_the_follower_that_has_the_last_write() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let snapshot = sim.copy_disks(B);
        let last = producer.write().await;
        sim.filter(&sim.all_but(&[B]), &[B], Cut::Udp);
        sim.revert(&snapshot);
        sim.crash(A);
        sim.expect(FAILOVER, "C leads", || sim.leader_of(&partition) == Some(C)).await;
        sim.heal();
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, last + 1);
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

#[test]
fn nor_does_a_replica_that_is_removed_while_it_cannot_reach_that_leader() {
    apart(async move |sim| {
        let fourth = sim.voters()[0];
        let (partition, mut producer) = written(sim, "t", &[A, B, C, fourth]).await;
        sim.cut(&[A], &[fourth]);
        write_past(sim, &partition, &mut producer, C).await;
        sim.cut(&[A], &[C]);
        sim.reassign(&partition, Some(&[A, B, fourth])).await.unwrap();
        assert_eq!(lose_the_leader_as_c_is_removed(sim, &partition).await, None);
    });
}

#[test]
fn no_leader_yields_to_a_follower_that_has_written_over_a_committed_record() {
    apart(async |sim| {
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

/// B is reverted and elected. A has the last write, but has restarted with a full disk.
#[test]
fn a_reverted_leader_yields_to_a_full_holder() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        let snapshot = sim.copy_disks(B);
        let last = producer.write().await;
        sim.waive_all();
        sim.filter(&sim.all_but(&[B]), &[B], Cut::Udp);
        sim.revert(&snapshot);
        sim.crash(A);
        sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;
        sim.fill_disk(A, Drive::Logs, 0);
        sim.start(A);
        sim.sleep(ms(1000)).await;
        sim.heal();
        sim.settle().await;
        let is_kept = [A, B].iter().all(|&it| sim.log_of(it, &partition).unwrap().end > last);
        assert!(is_kept, "the last write outlasts a reverted leader");
    });
}

/// A syncs offset 1 and crashes. Either its followers have confirmed that record and are then reverted, or it never reached them.
/// Only the high watermark on A's disk tells the two apart.
#[test]
fn a_leader_that_returns_with_one_more_record_raises_an_alarm_only_if_it_was_acknowledged() {
    for (followers, is_loss) in [(&[B][..], true), (&[B], false), (&[B, C], true), (&[B, C], false)] {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            if !followers.contains(&C) {
                drop_follower(sim, &partition, C).await;
            }
            let snapshots = Vec::from_iter(followers.iter().map(|&it| sim.copy_disks(it)));
            if is_loss {
                sim.waive_all();
                assert_eq!(producer.write().await, 1);
                sim.crash(A);
                // A witness that had pinged them since the snapshot would otherwise give them away.
                sim.filter(&sim.voters(), followers, Cut::Udp);
                snapshots.iter().for_each(|it| sim.revert(it));
            } else {
                sim.cut(&[A], followers);
                producer.request_timeout = ms(20);
                producer.try_write_at(A).await.unwrap_err();
                sim.crash(A);
            }
            sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;
            if !followers.contains(&C) {
                sim.start(C);
            }
            assert_eq!(
                sim.within(FAILOVER, "writes resume", sim.producer(&partition).await.write()).await,
                1
            );
            sim.heal();
            sim.sleep(secs(10)).await;
            let files = sim.image().broker(A).unwrap().set_aside.clone();
            assert_eq!((files.committed_files, files.unconfirmed_files), (is_loss.into(), 0));
            assert_eq!(sim.image().losses().open() > 0, is_loss);
        });
    }
}

/// Just after a blackout the controller drops nobody, and the new leader must. C's confirmation is all that happens to it.
#[test]
fn an_idle_leader_drops_a_dead_member_once_its_other_follower_has_confirmed() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        blackout(sim);
        sim.heal();
        sim.settle().await;
        let leader = sim.leader_of(&partition).unwrap();
        [A, B, C].into_iter().for_each(|it| sim.delay_jobs(it, JobKind::Wal, ms(100)));
        sim.crash(leader);
        sim.expect(FAILOVER, "another leads", || sim.leader_of(&partition) != Some(leader)).await;
        let is_in_sync = || sim.state_of(&partition).unwrap().in_sync().any(|it| it == leader);
        assert!(is_in_sync());
        sim.expect(secs(1), "it is dropped", || !is_in_sync()).await;
    });
}
