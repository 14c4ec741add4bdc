//! What must outlast the records that are deleted.

use shoal_base::BrokerId;
use shoal_sim::{Backup, Drive, JobKind, Setup, Sim, TopicPartition, ms, script, secs};

use crate::cast::*;

#[test]
fn a_replica_built_after_a_deletion_recognises_the_retry_of_a_deleted_batch() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        // The write is committed and read, but its producer never hears so.
        producer.request_timeout = ms(5);
        sim.delay_jobs(B, JobKind::Wal, ms(10));
        assert!(producer.try_write_at(A).await.is_err());
        sim.delay_jobs(B, JobKind::Wal, ms(0));
        sim.consumer(&partition).read_to(2).await;
        sim.delete_records(A, &partition, 2).await.unwrap();

        sim.wipe(B, Drive::BOTH);
        sim.start(B);
        sim.settle().await;
        sim.crash(A);
        sim.start(A);
        sim.settle().await;
        assert_eq!(sim.leader_of(&partition), Some(B));
        assert_eq!(sim.consumer(&partition).start().await, 2);
        producer.request_timeout = FAILOVER;
        assert_eq!(producer.try_write_at(B).await, Ok(1));
    });
}

#[test]
fn a_deletion_does_not_make_a_deposed_leaders_tail_pass_for_written() {
    apart(async |sim| {
        let (partition, mut refused) = written(sim, "t", &[A, B, C]).await;
        sim.cut(&[A], &[B, C]);
        refusal(sim, &mut refused, A, secs(5)).await;
        sim.expect(FAILOVER, "A resigns", || sim.leader_of(&partition) != Some(A)).await;
        let mut other = sim.producer(&partition).await;
        assert_eq!(other.write().await, 1);
        assert_eq!(sim.log_of(A, &partition).unwrap().end, 2, "A has another record there");

        // A hears of the deletion, and then meets a leader that has not.
        let leader = sim.leader_of(&partition).unwrap();
        let knows = |broker| !sim.image_of(broker).unwrap().topic_named("t").unwrap().floors.is_empty();
        // Its read index is already on its way when its metadata begins to be late.
        sim.delay_metadata(leader, ms(150));
        sim.spawn(async move |sim| {
            sim.sleep(ms(100)).await;
            sim.delay_metadata(leader, secs(10));
        });
        assert!(sim.delete_records(leader, &partition, 2).await.is_err(), "the answer is late too");
        sim.repair(&[A], &[B, C]);
        sim.sleep(secs(5)).await;
        assert!(knows(A) && !knows(leader));

        sim.heal();
        sim.settle().await;
        sim.expect(secs(60), "A leads again", || sim.leader_of(&partition) == Some(A)).await;
        sim.settle().await;
        assert_eq!(refused.try_write_at(A).await, Ok(2));
        assert_eq!(other.try_write_at(A).await, Ok(3));
    });
}

/// Both replicas get these disks, or empty ones, and a leader is forced among them.
async fn force_on(sim: &Sim, partition: &TopicPartition, disks: Option<&Backup>) {
    [A, B].into_iter().for_each(|broker| sim.cut_power(broker));
    match disks {
        Some(disks) => sim.restore(disks, &[Drive::Logs]),
        None => [A, B].into_iter().for_each(|broker| sim.wipe(broker, &[Drive::Logs])),
    }
    sim.start(A);
    sim.expect(FAILOVER, "nobody leads", || sim.leader_of(partition).is_none()).await;
    sim.sleep(secs(3)).await;
    sim.force_leader(partition).await.unwrap();
    sim.start(B);
    sim.settle().await;
}

/// Returns A's disks from before 8 more records and a compaction. They have all of the first 100.
async fn compacted_beyond_a_backup(sim: &Sim) -> (TopicPartition, Backup) {
    let lag = |ms: u32| [("min.compaction.lag.ms", ms.to_string())];
    let config = [("cleanup.policy", "compact"), ("segment.ms", "200"), ("min.compaction.lag.ms", "3600000")];
    let partition = sim.create_partition_with("t", &[A, B], &config).await;
    sim.waive("t");
    let mut producer = sim.producer(&partition).await;
    (producer.least_record_bytes, producer.record_bytes) = (2000, 2001);
    while producer.write().await < 99 {}
    let backup = sim.copy_disks(A);
    while producer.write().await < 107 {}
    sim.configure_topic("t", &lag(0)).await;
    sim.sleep(secs(30)).await;
    let kept = [A, B].map(|broker| sim.records_on_disk(broker, &partition));
    assert!(kept.iter().all(|&count| count < 50), "{kept:?}");
    sim.configure_topic("t", &lag(3_600_000)).await;
    (partition, backup)
}

async fn assert_both_hold_the_backup(sim: &Sim, partition: &TopicPartition) {
    sim.sleep(secs(2)).await;
    assert_eq!([A, B].map(|broker| sim.records_on_disk(broker, partition)), [100, 100]);
}

#[test]
fn a_compacted_copy_that_loses_its_end_gets_back_the_records_which_that_had_replaced() {
    apart(async |sim| {
        let (partition, backup) = compacted_beyond_a_backup(sim).await;
        force_on(sim, &partition, Some(&backup)).await;
        assert_both_hold_the_backup(sim, &partition).await;
        let files = sim.image().broker(B).unwrap().set_aside.clone();
        assert_eq!((files.committed_files, files.unconfirmed_files), (1, 0));
    });
}

#[test]
fn but_not_before_its_leader_has_been_read() {
    apart(async |sim| {
        let (partition, backup) = compacted_beyond_a_backup(sim).await;
        [A, B].into_iter().for_each(|broker| sim.cut_power(broker));
        sim.restore(&backup, &[Drive::Logs]);
        sim.start(A);
        sim.sleep(secs(8)).await;
        sim.force_leader(&partition).await.unwrap();
        sim.fail_reads(A, 5);
        sim.start(B);
        sim.sleep(secs(5)).await;
        assert!(
            sim.records_on_disk(B, &partition) > 0,
            "a copy was emptied although its leader cannot be read"
        );
        // Nor may the leader be repaired with the other's holes.
        sim.sleep(secs(30)).await;
        sim.stop_failing_reads(A);
        sim.settle().await;
        assert_both_hold_the_backup(sim, &partition).await;
    });
}

#[test]
fn an_outdated_copy_is_no_successor_and_keeps_its_records_if_its_leader_dies_midway() {
    apart(async |sim| {
        let (partition, backup) = compacted_beyond_a_backup(sim).await;
        [A, B].into_iter().for_each(|broker| sim.cut_power(broker));
        sim.restore(&backup, &[Drive::Logs]);
        sim.start(A);
        sim.sleep(secs(8)).await;
        sim.force_leader(&partition).await.unwrap();
        sim.start(B);
        sim.expect(FAILOVER, "it has begun", || {
            shoal_base::marks::times_reached("storage: a part of an outdated segment is fetched") > 0
        })
        .await;
        sim.cut_power(A);
        sim.sleep(FOR_GOOD).await;
        assert_ne!(sim.leader_of(&partition), Some(B));
        let held = sim.records_on_disk(B, &partition);
        assert!((1..100).contains(&held), "{held}");
        sim.start(A);
        sim.settle().await;
        assert_both_hold_the_backup(sim, &partition).await;
    });
}

#[test]
fn a_copy_whose_lost_end_has_replaced_nothing_is_only_cut() {
    apart(async |sim| {
        let config = [("cleanup.policy", "compact"), ("min.compaction.lag.ms", "3600000")];
        let partition = sim.create_partition_with("t", &[A, B], &config).await;
        sim.waive("t");
        let mut producer = sim.producer(&partition).await;
        while producer.write().await < 99 {}
        let backup = sim.copy_disks(A);
        while producer.write().await < 107 {}
        force_on(sim, &partition, Some(&backup)).await;
        assert_both_hold_the_backup(sim, &partition).await;
        let files = sim.image().broker(B).unwrap().set_aside.clone();
        assert_eq!((files.committed_files, files.unconfirmed_files), (1, 0));
    });
}

#[test]
fn half_a_copy_of_a_compacted_log_is_replaced_although_it_need_not_be_cut() {
    let lowered = [("replication: bytes in flight on a link", 256)].into();
    apart_on(Setup { lowered, ..Setup::of(8) }, async |sim| {
        let (partition, backup) = compacted_beyond_a_backup(sim).await;
        sim.wipe(B, &[Drive::Logs]);
        sim.delay_jobs(B, JobKind::Wal, ms(20));
        sim.start(B);
        let end = || sim.log_of(B, &partition).map_or(0, |log| log.end);
        sim.expect(FAILOVER, "B has begun to copy", || end() > 0).await;
        sim.cut_power(A);
        sim.sleep(secs(1)).await;
        assert!(end() <= 100, "{}", end());
        sim.cut_power(B);
        sim.sleep(secs(5)).await;
        force_on(sim, &partition, Some(&backup)).await;
        assert_both_hold_the_backup(sim, &partition).await;
    });
}

#[test]
fn so_is_half_a_transfer() {
    let lowered = [("replication: bytes of a range", 1), ("replication: ranges of a segment", 1)].into();
    apart_on(Setup { lowered, ..Setup::of(8) }, async |sim| {
        let (partition, backup) = compacted_beyond_a_backup(sim).await;
        sim.wipe(B, &[Drive::Logs]);
        sim.delay_jobs(A, JobKind::Reads, ms(50));
        sim.start(B);
        let end = || sim.log_of(B, &partition).map_or(0, |log| log.end);
        sim.expect(FAILOVER, "B has adopted a segment", || end() > 0).await;
        sim.cut_power(A);
        sim.delay_jobs(A, JobKind::Reads, ms(0));
        sim.sleep(secs(1)).await;
        assert!(end() <= 100 && sim.tally_of("storage: jobs of transfers") > 0, "{}", end());
        sim.cut_power(B);
        sim.sleep(secs(5)).await;
        force_on(sim, &partition, Some(&backup)).await;
        assert_both_hold_the_backup(sim, &partition).await;
    });
}

#[test]
fn a_deletion_between_two_forced_elections_spares_the_records_that_come_back() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        sim.waive("t");
        for _ in 1..10 {
            producer.write().await;
        }
        let first = sim.copy_disks(A);
        force_on(sim, &partition, None).await;
        let mut producer = sim.producer(&partition).await;
        for offset in 0..8 {
            assert_eq!(producer.write().await, offset);
        }
        sim.delete_records(sim.leader_of(&partition).unwrap(), &partition, 8).await.unwrap();

        force_on(sim, &partition, Some(&first)).await;
        let extents = || [A, B].map(|broker| sim.log_of(broker, &partition).map(|it| it.start..it.end));
        assert_eq!(extents(), [Some(0..10), Some(0..10)]);

        // Nor does that deletion stand in for one that is asked of these records.
        sim.delete_records(sim.leader_of(&partition).unwrap(), &partition, 5).await.unwrap();
        sim.expect(secs(1), "they are deleted", || extents() == [Some(5..10), Some(5..10)]).await;
    });
}

/// The disk that wins the second election has missed both the first one and the deletion.
#[test]
fn records_that_were_deleted_between_two_forced_elections_stay_deleted() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        sim.waive("t");
        for _ in 1..10 {
            producer.write().await;
        }
        let first = sim.copy_disks(A);
        force_on(sim, &partition, Some(&first)).await;
        let mut producer = sim.producer(&partition).await;
        for offset in 10..15 {
            assert_eq!(producer.write().await, offset);
        }
        sim.delete_records(sim.leader_of(&partition).unwrap(), &partition, 12).await.unwrap();

        force_on(sim, &partition, Some(&first)).await;
        let extents = [A, B].map(|broker| sim.log_of(broker, &partition).map(|it| it.start..it.end));
        assert_eq!(extents, [Some(10..10), Some(10..10)]);
    });
}

/// The first election after the deletion is among empty disks, and casts doubt on all. The floor is older, and must not be doubted.
#[test]
fn a_deletion_reaches_an_absent_replica_however_many_forced_elections_follow() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.waive("t");
        for _ in 1..10 {
            producer.write().await;
        }
        sim.sleep(secs(1)).await;
        drop_follower(sim, &partition, C).await;
        producer.write().await;
        sim.cut_power(B);
        sim.crash(A);
        sim.start(A);
        let force_anew = async || {
            sim.cut_power(A);
            sim.start(A);
            sim.sleep(secs(6)).await;
            sim.force_leader(&partition).await.unwrap();
            sim.sleep(secs(1)).await;
        };
        force_anew().await;
        sim.start(B);
        sim.within(FAILOVER, "it takes a write", producer.write()).await;
        sim.delete_records(A, &partition, 12).await.unwrap();
        sim.cut_power(B);
        for _ in 0..10 {
            sim.cut_power(A);
            sim.wipe(A, &[Drive::Logs]);
            force_anew().await;
        }
        sim.cut_power(A);
        sim.start(C);
        sim.sleep(secs(10)).await;
        sim.force_leader(&partition).await.unwrap();
        sim.sleep(secs(1)).await;
        assert_eq!(sim.log_of(C, &partition).unwrap().start, 10, "deleted records are served");
    });
}

/// The disk goes back too soon for the metadata to know how far it had got, so no operator is asked.
#[test]
fn an_old_deletion_holds_for_a_restored_disk_that_nobody_notices_and_spares_what_is_written_to_it() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A]).await;
        sim.waive("t");
        let backup = sim.copy_disks(A);
        for _ in 1..10 {
            producer.write().await;
        }
        sim.delete_records(A, &partition, 10).await.unwrap();
        sim.cut_power(A);
        sim.restore(&backup, &[Drive::Logs]);
        sim.start(A);

        let mut producer = sim.producer(&partition).await;
        let first = sim.within(FAILOVER, "it serves with no operator", producer.write()).await;
        for _ in 1..5 {
            producer.write().await;
        }
        // Every broker looks at all its partitions again when a topic is made, and when it starts.
        written(sim, "unrelated", &[A, B, C]).await;
        let extent = || sim.log_of(A, &partition).map(|it| it.start..it.end);
        assert_eq!(extent(), Some(first..first + 5));
        sim.delete_records(A, &partition, first + 2).await.unwrap();
        sim.crash(A);
        sim.start(A);
        sim.settle().await;
        assert_eq!(extent(), Some(first + 2..first + 5));
    });
}

/// `journal/bugs/timestamps-stand-still.md`. The ledger fails the run if a record goes before its time.
#[test]
fn a_leaders_clock_that_is_set_back_makes_no_record_expire_early() {
    apart(async |sim| {
        let config =
            [("message.timestamp.type", "LogAppendTime"), ("retention.ms", "3000"), ("segment.ms", "100")];
        let partition = sim.create_partition_with("t", &[A, B, C], &config).await;
        let mut producer = sim.producer(&partition).await;
        for days in 1..=8 {
            sim.set_wall_clock_error(A, -days * 86_400_000);
            for _ in 0..5 {
                sim.sleep(ms(110)).await;
                producer.write().await;
            }
        }
        sim.sleep(secs(6)).await;
        assert!(sim.log_of(A, &partition).unwrap().start > 0);
    });
}

/// Seed 45004921 of 0272723. Brokers rightly refuse a timestamp that is far ahead of all their clocks, so healing must
/// leave too few clocks behind for that, whichever broker a story stops next.
#[test]
fn healing_leaves_clocks_by_which_any_two_brokers_take_writes() {
    for stopped in (0..3).map(BrokerId) {
        script(Setup::of(3), async move |sim| {
            voters::<3>(sim).await;
            let (_, mut producer) = written(sim, "t", &sim.brokers()).await;
            for (broker, hours) in sim.brokers().into_iter().zip([2, 300, 350]) {
                sim.set_wall_clock_error(broker, -hours * 3_600_000);
            }
            blackout(sim);
            sim.heal();
            sim.settle().await;
            sim.terminate(stopped);
            sim.sleep(secs(10)).await;
            sim.within(FAILOVER, "it takes a write", producer.write()).await;
        });
    }
}

/// One wrong clock of two is enough to keep the date from being agreed again.
#[test]
fn records_expire_once_two_clocks_that_were_behind_together_agree_again() {
    script(Setup::of(2), async |sim| {
        let partition = sim.create_partition_with("t", &sim.brokers(), &[("retention.ms", "300")]).await;
        sim.brokers().into_iter().for_each(|broker| sim.set_wall_clock_error(broker, -970_000_000));
        sim.sleep(secs(3)).await;
        sim.heal();
        sim.producer(&partition).await.write().await;
    });
}

#[test]
fn retention_by_size_counts_what_a_topics_codec_adds_to_tiny_batches() {
    for codec in ["gzip", "snappy", "lz4", "zstd"] {
        script(Setup::of(3), async move |sim| {
            let config =
                [("compression.type", codec), ("retention.bytes", "4000"), ("segment.bytes", "1024")];
            let partition = sim.create_partition_with("t", &sim.brokers(), &config).await;
            let mut producer = sim.producer(&partition).await;
            (producer.least_record_bytes, producer.record_bytes) = (1, 1);
            while sim.log_of(BrokerId(0), &partition).is_none_or(|log| log.start < 100) {
                producer.write().await;
                sim.sleep(ms(200)).await;
            }
        });
    }
}
