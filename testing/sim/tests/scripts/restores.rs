//! The metadata or the logs are put back to a backup just after a write was acknowledged.

use shoal_base::BrokerId;
use shoal_metadata::ReplicaState;
use shoal_node::quorum::Copies;
use shoal_sim::{Backup, Drive, JobKind, Sim, TopicPartition, ms, secs};

use crate::cast::*;

pub fn back_up(sim: &Sim) -> Vec<Backup> {
    sim.brokers().into_iter().map(|broker| sim.copy_disks(broker)).collect()
}

async fn expect_records_set_aside(sim: &Sim, broker: BrokerId, logs: u32) {
    let alarming = || sim.image().broker(broker).unwrap().set_aside.committed_files;
    sim.expect(FOR_GOOD, "the records are set aside with an alarm", || alarming() == logs).await;
    assert!(sim.image().losses().open() > 0);
    let files = sim.files(broker, Drive::Logs);
    let mut set_aside = files.iter().filter(|(name, _)| name.starts_with("set-aside."));
    assert!(set_aside.all(|&(_, size)| size > 0), "a file that was set aside is empty: {files:?}");
}

/// Seed 140040318 of e89a9c4e. The new leader has deleted its own records at those offsets, and its followers are to do the same.
#[test]
fn a_deletion_in_a_restored_cluster_spares_the_last_write_of_the_lost_history() {
    apart(async |sim| {
        Way::Command.prepare(sim).await;
        let (first, _) = written(sim, "t", &[A, B, C]).await;
        // C sets one log aside at a time, so the other is still to be copied when any word of a deletion comes.
        let added = [1, 2].map(|index| TopicPartition { index, ..first.clone() });
        let grow = async || {
            while sim.grow_topic("t", 3, false).await.is_err() {}
            for partition in &added {
                // No replica leaves, so both histories stay in their first epoch.
                let others = Vec::from_iter(sim.state_of(partition).unwrap().brokers().filter(|&it| it != C));
                sim.reassign_at(A, partition, Some(&[others, vec![C]].concat())).await.unwrap();
            }
            sim.sleep(secs(1)).await;
            [sim.producer(&added[0]).await, sim.producer(&added[1]).await]
        };
        let backups = back_up(sim);
        sim.waive_all();
        for mut producer in grow().await {
            assert_eq!(producer.write().await, 0);
        }
        blackout(sim);
        sim.restore_all_metadata(&backups);
        backups[..C.0 as usize].iter().for_each(|backup| sim.restore(backup, &[Drive::Logs]));
        sim.all_but(&[C]).into_iter().for_each(|broker| sim.start(broker));
        sim.expect(FAILOVER, "C is fenced", || sim.controller().is_some() && !sim.image().is_live(C)).await;
        for (mut producer, partition) in grow().await.into_iter().zip(&added) {
            assert_eq!(producer.write().await, 0);
            while sim.delete_records(sim.leader_of(partition).unwrap(), partition, -1).await.is_err() {}
        }
        sim.delay_jobs(C, JobKind::Segments, ms(200));
        sim.start(C);
        expect_records_set_aside(sim, C, 2).await;
    });
}

/// Seed 140040531 of e89a9c4e. By the old metadata B never had a replica, so no election has done without it.
#[test]
fn a_write_to_a_replica_that_the_restored_metadata_never_knew_raises_an_alarm() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A]).await;
        let backups = back_up(sim);
        sim.reassign(&partition, Some(&[B])).await.unwrap();
        let knows_of_b = || leader_in(&sim.image_of(A).unwrap(), &partition) == Some(B);
        sim.expect(FAILOVER, "A takes no more writes", knows_of_b).await;
        sim.sleep(ms(100)).await;
        assert_eq!(producer.write().await, 1);
        blackout(sim);
        sim.waive_all();
        sim.restore_all_metadata(&backups);
        sim.heal();
        sim.expect(FAILOVER, "A leads again", || sim.leader_of(&partition) == Some(A)).await;
        expect_records_set_aside(sim, B, 1).await;
    });
}

/// Seed 150013111 of c22cd685. The metadata has yet to record that the disks had got further than their backups.
#[test]
fn copies_of_every_log_wait_for_an_operator_unless_their_brokers_had_stopped() {
    for replicas in [&[A][..], &[A, B, C]] {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", replicas).await;
            let backups = Vec::from_iter(replicas.iter().map(|&broker| sim.copy_disks(broker)));
            producer.write().await;
            blackout(sim);
            sim.waive_all();
            backups.iter().for_each(|backup| sim.restore_files(backup));
            for _ in 0..2 {
                blackout(sim);
                sim.heal();
                sim.sleep(secs(5)).await;
                sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(&partition).is_none()).await;
            }
            assert!(waiting_for(sim, &partition).contains("copied files that may lack the last writes"));
            sim.force_leader(&partition).await.unwrap();
            assert_eq!(sim.image().losses().open(), 1);
        });
    }
}

#[test]
fn a_copy_from_just_before_a_clean_stop_does_not_pass_for_a_move() {
    // The last write must come just after a report of frames.
    for pause in [0, 250, 500, 750] {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A]).await;
            sim.sleep(secs(3)).await;
            producer.write().await;
            sim.sleep(ms(pause)).await;
            let backup = sim.copy_disks(A);
            producer.write().await;
            sim.terminate(A);
            sim.expect(FAILOVER, "it exits", || !sim.is_up(A)).await;
            sim.waive_all();
            sim.restore_files(&backup);
            sim.start(A);
            sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(&partition).is_none()).await;
            sim.force_leader(&partition).await.unwrap();
        });
    }
}

#[test]
fn a_single_copy_that_is_moved_after_a_clean_stop_needs_no_operator() {
    apart(async |sim| {
        let (_, mut producer) = written(sim, "t", &[A]).await;
        sim.terminate(A);
        sim.expect(FAILOVER, "it exits", || !sim.is_up(A)).await;
        sim.clear_memory(A);
        sim.restore_folders(&sim.copy_disks(A));
        sim.start(A);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
    });
}

/// Seed 150127680 of 2e6e3dc2. B has a stamp, and C, which is still catching up, has none.
#[test]
fn an_override_prefers_a_copy_whose_committed_records_reach_beyond_a_stamped_one() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, BrokerId(4)]).await;
        drop_follower(sim, &partition, B).await;
        (producer.record_bytes, producer.least_record_bytes) = (30_000, 30_000);
        for _ in 0..150 {
            producer.write().await;
        }
        sim.configure_cluster(&[("rebuild.bytes.per.second", 100_000.to_string())]).await;
        // Not of any broker, since B is down.
        sim.reassign_at(A, &partition, Some(&[BrokerId(4), A, B])).await.unwrap();
        _ = sim.elect_preferred_leaders().await;
        sim.expect(FAILOVER, "a new epoch begins", || sim.leader_of(&partition) == Some(BrokerId(4))).await;
        sim.reassign_at(A, &partition, Some(&[BrokerId(4), A, B, C])).await.unwrap();
        let committed = || sim.log_of(C, &partition).map_or(0, |it| it.committed);
        sim.expect(FOR_GOOD, "C overtakes B", || committed() > 1).await;
        sim.sleep(ms(100)).await;
        assert!(committed() < 151);

        blackout(sim);
        sim.waive_all();
        [A, BrokerId(4)].into_iter().for_each(|broker| sim.wipe(broker, &[Drive::Logs]));
        sim.heal();
        sim.sleep(secs(5)).await;
        sim.force_leader(&partition).await.unwrap();
        assert_eq!(sim.leader_of(&partition), Some(C));
    });
}

/// Seed 150126261 of 2e6e3dc2. The metadata still names the disks that A and B once had.
#[test]
fn folders_that_are_moved_need_no_override_although_their_disks_were_once_replaced() {
    for pair in [[A, B], [BrokerId(1), BrokerId(2)], [BrokerId(3), BrokerId(4)]] {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &pair).await;
            for broker in pair {
                sim.wipe(broker, &[Drive::Logs]);
                sim.heal();
                sim.settle().await;
                assert_eq!(replica_state(sim, &partition, broker), ReplicaState::Trusted);
            }
            blackout(sim);
            back_up(sim).iter().for_each(|backup| sim.restore_folders(backup));
            sim.brokers().into_iter().for_each(|broker| sim.start(broker));
            sim.adopt(Copies::Moved).await;
            assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
        });
    }
}

/// Seed 7311999 of 4cce615. The override makes one of A's replicas a suspect again, long after all were vouched for.
#[test]
fn an_override_revives_no_doubt_about_a_disk_that_was_restored_earlier() {
    apart(async |sim| {
        let (forced, _) = written(sim, "forced", &[A, B]).await;
        let (other, _) = written(sim, "other", &[A, B]).await;
        sim.restore_files(&sim.copy_disks(A));
        sim.start(A);
        sim.settle().await;

        sim.waive_all();
        sim.crash(A);
        sim.restore_files(&sim.copy_disks(B));
        sim.start(B);
        sim.sleep(secs(5)).await;
        sim.force_leader(&forced).await.unwrap();
        sim.cut(&[A], &[B]);
        sim.start(A);
        sim.expect(secs(3), "A leads by its sound disk", || sim.leader_of(&other) == Some(A)).await;
    });
}

#[test]
fn snapshots_of_every_copy_wait_for_an_operator_if_they_lack_a_write_of_three_seconds_ago() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let snapshots = [A, B, C].map(|broker| sim.copy_disks(broker));
        producer.write().await;
        sim.sleep(secs(3)).await;
        blackout(sim);
        sim.waive_all();
        snapshots.iter().for_each(|snapshot| sim.restore(snapshot, Drive::BOTH));
        sim.heal();
        sim.sleep(FOR_GOOD).await;
        assert!(waiting_for(sim, &partition).contains("less than before"));
        sim.force_leader(&partition).await.unwrap();
    });
}

#[test]
fn a_copy_from_before_a_clean_stop_does_not_pass_for_a_move_though_the_last_report_is_lost() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A]).await;
        lose_counts_of_frames(sim);
        let backup = sim.copy_disks(A);
        producer.write().await;
        sim.terminate(A);
        sim.expect(FAILOVER, "it exits", || !sim.is_up(A)).await;
        sim.waive_all();
        sim.restore_files(&backup);
        sim.start(A);
        sim.expect_throughout(FOR_GOOD, "nobody leads", || sim.leader_of(&partition).is_none()).await;
        sim.force_leader(&partition).await.unwrap();
    });
}

#[test]
fn a_folder_that_is_moved_after_a_clean_stop_without_a_controller_needs_no_operator() {
    apart(async |sim| {
        let (_, mut producer) = written(sim, "t", &[A]).await;
        for broker in [sim.all_but(&[A]), vec![A]].concat() {
            sim.terminate(broker);
            sim.expect(FAILOVER, "it exits", || !sim.is_up(broker)).await;
        }
        sim.clear_memory(A);
        sim.restore_folders(&sim.copy_disks(A));
        sim.heal();
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
    });
}
