//! A follower that is needed fills up while its leader holds a write that it lacks.

use shoal_base::BrokerId;
use shoal_metadata::ReplicaState;
use shoal_sim::{Drive, JobKind, Producer, Setup, Sim, TopicPartition, ms, secs};
use shoal_storage::Limits;

use crate::cast::{A, B, C, FAILOVER, FOR_GOOD, apart, apart_on, replica_state};

const WRITTEN: i64 = 3000;

/// Each replica has one segment.
async fn stock_up(sim: &Sim, replicas: &[BrokerId]) -> (TopicPartition, Producer) {
    let partition = sim.create_partition_with("t", replicas, &[("retention.ms", "-1")]).await;
    let mut producer = sim.producer(&partition).await;
    // Batches this small share no file, so nothing is copied into further segments.
    producer.record_bytes = 60;
    for _ in 0..WRITTEN {
        producer.write().await;
    }
    sim.sleep(secs(3)).await;
    (partition, producer)
}

/// The write is one batch of so many records.
async fn write_in_vain(sim: &Sim, partition: &TopicPartition, mut producer: Producer, records: u32) {
    let end = sim.log_of(A, partition).unwrap().end;
    producer.record_bytes = 8000;
    if records >= 50 {
        // Fifty must never fit into the room that B has left.
        producer.least_record_bytes = Limits::tiny().margin().div_ceil(50);
    }
    producer.enqueue(records).await;
    producer.request_timeout = ms(50);
    assert!(producer.try_write_at(A).await.is_err());
    assert_eq!(sim.log_of(A, partition).unwrap().end, end + i64::from(records));
}

fn fill_b(sim: &Sim) {
    sim.fill_disk(B, Drive::Logs, Limits::tiny().margin() - 1);
}

async fn expect_the_end_at(sim: &Sim, partition: &TopicPartition, end: i64) {
    let mut consumer = sim.consumer(partition);
    consumer.read_to(end).await;
    let is_told = async { while consumer.latest_offset().await != Some(end) {} };
    sim.within(FAILOVER, "the latest offset is known", is_told).await;
}

async fn restart_with_a_write_that_b_lacks(sim: &Sim, records: u32) -> TopicPartition {
    let (partition, producer) = stock_up(sim, &[A, B]).await;
    sim.crash(B);
    fill_b(sim);
    write_in_vain(sim, &partition, producer, records).await;
    // A checkpoint puts the write into the segment of those before it.
    sim.sleep(secs(3)).await;
    sim.crash(A);
    [A, B].into_iter().for_each(|broker| sim.start(broker));
    sim.expect_readable(&partition).await;
    partition
}

#[test]
fn it_takes_that_write_from_its_new_leader_so_that_the_end_is_known() {
    apart(async |sim| {
        let partition = restart_with_a_write_that_b_lacks(sim, 2).await;
        assert_eq!(sim.log_of(B, &partition).unwrap().end, WRITTEN + 2);
    });
}

#[test]
fn if_the_write_does_not_fit_a_shorter_retention_frees_what_lies_before_it() {
    apart(async |sim| {
        let partition = restart_with_a_write_that_b_lacks(sim, 50).await;
        sim.sleep(secs(5)).await;
        assert!(sim.lacks_room_to_vouch(&partition));
        sim.configure_topic("t", &[("retention.ms", "1000".to_owned())]).await;
        sim.within(FOR_GOOD, "it takes writes", async { sim.producer(&partition).await.write().await }).await;
    });
}

/// Seed 9504672 of 012eb55.
#[test]
fn a_successor_cuts_the_write_so_that_the_end_is_known() {
    apart(async |sim| {
        let (partition, producer) = stock_up(sim, &[A, C, B]).await;
        fill_b(sim);
        sim.cut(&[A], &[B]);
        write_in_vain(sim, &partition, producer, 50).await;
        sim.crash(A);
        sim.expect(FAILOVER, "C leads", || sim.leader_of(&partition) == Some(C)).await;
        assert_eq!(sim.log_of(C, &partition).unwrap().end, WRITTEN + 50);
        assert_eq!(replica_state(sim, &partition, B), ReplicaState::Trusted);
        expect_the_end_at(sim, &partition, WRITTEN).await;
    });
}

/// B goes by an old measure of its disk, and takes the write from either leader. It then has it in memory only.
#[test]
fn so_it_does_if_the_follower_has_taken_the_write_and_found_no_room() {
    for is_from_successor in [false, true] {
        apart(async move |sim| {
            let (partition, producer) = stock_up(sim, &[A, C, B]).await;
            if is_from_successor {
                sim.cut(&[A, C], &[B]);
            } else {
                fill_b(sim);
            }
            write_in_vain(sim, &partition, producer, 50).await;
            sim.crash(A);
            if is_from_successor {
                sim.expect(FAILOVER, "C leads", || sim.leader_of(&partition) == Some(C)).await;
                sim.repair(&[C], &[B]);
                let has_it = || sim.log_of(B, &partition).unwrap().end > WRITTEN;
                // Neither may store the write in the moment before the disk is filled.
                [JobKind::Wal, JobKind::Segments].into_iter().for_each(|kind| sim.delay_jobs(B, kind, ms(5)));
                sim.expect(secs(2), "B takes the write", has_it).await;
                sim.fill_disk_despite_reserve(B, Drive::Logs, 0);
            }
            assert_eq!(sim.log_of(B, &partition).unwrap().end, WRITTEN + 50);
            expect_the_end_at(sim, &partition, WRITTEN).await;
        });
    }
}

#[test]
fn its_leader_cuts_the_write_so_that_a_later_restart_finds_no_doubt() {
    for does_b_restart_first in [false, true] {
        apart(async move |sim| {
            let (partition, producer) = stock_up(sim, &[A, B]).await;
            if does_b_restart_first {
                sim.crash(B);
            }
            fill_b(sim);
            write_in_vain(sim, &partition, producer, 50).await;
            sim.start(B);
            sim.sleep(secs(3)).await;
            [A, B].into_iter().for_each(|broker| sim.crash(broker));
            [A, B].into_iter().for_each(|broker| sim.start(broker));
            expect_the_end_at(sim, &partition, WRITTEN).await;
        });
    }
}

#[test]
fn writes_that_keep_coming_do_not_bring_one_epoch_after_another() {
    apart(async |sim| {
        let (partition, mut producer) = stock_up(sim, &[A, B]).await;
        let writers = [(); 8].map(|()| {
            let partition = partition.clone();
            sim.spawn(async move |sim| {
                let mut producer = sim.producer(&partition).await;
                loop {
                    _ = producer.try_write_at(A).await;
                }
            })
        });
        producer.write().await;
        fill_b(sim);
        sim.delay_metadata(B, ms(100));
        sim.sleep(secs(5)).await;
        let epoch = || sim.state_of(&partition).unwrap().epoch;
        let renewed = epoch();
        sim.expect_throughout(secs(5), "the epoch stays", || epoch() == renewed).await;
        writers.into_iter().for_each(|writer| sim.cancel(writer));
    });
}

/// The leader cannot tell this from a write that B never had.
#[test]
fn a_write_that_b_lacks_because_its_disk_is_old_is_not_cut() {
    apart(async |sim| {
        let (partition, mut producer) = stock_up(sim, &[A, B]).await;
        let old = sim.copy_disks(B);
        producer.record_bytes = 8000;
        // Records are of random sizes, and fifty may fit.
        producer.enqueue(200).await;
        producer.flush().await;
        sim.cut_power(A);
        sim.restore(&old, &[Drive::Logs]);
        fill_b(sim);
        [A, B].into_iter().for_each(|broker| sim.start(broker));
        sim.sleep(FOR_GOOD).await;
        assert!(sim.lacks_room_to_vouch(&partition));
        sim.repair_disk(B, Drive::Logs);
        expect_the_end_at(sim, &partition, WRITTEN + 200).await;
    });
}

/// B's only segment ends with records that are not known to be committed, so no start below them frees it.
#[test]
fn if_both_restart_too_soon_the_follower_skips_the_write_once_it_has_expired() {
    apart(async |sim| {
        let (partition, producer) = stock_up(sim, &[A, B]).await;
        sim.cut_one_way(&[B], &[A]);
        write_in_vain(sim, &partition, producer, 8).await;
        assert_eq!(sim.log_of(B, &partition).unwrap().end, WRITTEN + 8);
        sim.cut(&[A], &[B]);
        // Records are of random sizes, and fifty often fit.
        write_in_vain(sim, &partition, sim.producer(&partition).await, 200).await;
        sim.sleep(secs(3)).await;
        [A, B].into_iter().for_each(|broker| sim.crash(broker));
        sim.repair(&[A], &[B]);
        fill_b(sim);
        [A, B].into_iter().for_each(|broker| sim.start(broker));
        sim.sleep(secs(5)).await;
        assert!(sim.lacks_room_to_vouch(&partition));
        sim.configure_topic("t", &[("retention.ms", "1000".to_owned())]).await;
        sim.within(FOR_GOOD, "it takes writes", async { sim.producer(&partition).await.write().await }).await;
    });
}

/// The leader's own disk has room, and its log is never quiet.
#[test]
fn a_write_that_was_committed_after_the_last_append_is_read_although_the_end_is_unknown() {
    apart(async |sim| {
        let (partition, mut producer) = stock_up(sim, &[A, B]).await;
        let other = sim.producer(&partition).await;
        sim.delay_jobs(B, JobKind::Wal, ms(200));
        producer.enqueue(1).await;
        producer.work_for(ms(20)).await;
        sim.cut_one_way(&[A], &[B]);
        write_in_vain(sim, &partition, other, 50).await;
        sim.consumer(&partition).read_to(WRITTEN + 1).await;
        sim.crash(B);
        // Long enough for a sweep, and too short for a checkpoint.
        sim.sleep(ms(1200)).await;
        sim.crash(A);
        sim.repair(&[A], &[B]);
        fill_b(sim);
        [A, B].into_iter().for_each(|broker| sim.start(broker));
        sim.expect_readable(&partition).await;
        assert!(sim.lacks_room_to_vouch(&partition));
    });
}

/// See `journal/bugs/full-restart-hides-the-tail.md`. No broker can tell this story from the one in which B's disk is old.
#[test]
#[should_panic(expected = "the latest offset is known")]
fn the_end_is_known_although_both_restart_with_a_write_that_b_has_no_room_for() {
    apart(async |sim| {
        let partition = restart_with_a_write_that_b_lacks(sim, 50).await;
        expect_the_end_at(sim, &partition, WRITTEN).await;
    });
}

/// See `journal/bugs/full-cluster-stays-full.md`.
#[test]
#[should_panic(expected = "a topic is deleted from disks that keep no reserve")]
fn full_disks_that_keep_no_reserve_can_be_freed() {
    apart(async |sim| {
        stock_up(sim, &[A, B]).await;
        for broker in sim.brokers() {
            Drive::BOTH.iter().for_each(|&drive| sim.fill_disk_despite_reserve(broker, drive, 0));
        }
        sim.within(FOR_GOOD, "a topic is deleted from disks that keep no reserve", sim.delete_topic("t"))
            .await;
    });
}

/// Writes go on until they need a new file. Meanwhile the metadata log grows until it is due to be rewritten.
fn disks_without_inodes_are_freed(record_bytes: u64, decisions: u32) {
    let lowered = [("quorum: bytes between snapshots", 1)].into_iter().filter(|_| decisions > 0).collect();
    apart_on(Setup { lowered, ..Setup::of(8) }, async move |sim| {
        let (_, mut producer) = stock_up(sim, &[A, B]).await;
        let other = sim.create_partition("u", &[A, B]).await;
        [A, B].into_iter().for_each(|broker| sim.crash(broker));
        [A, B].into_iter().for_each(|broker| sim.start(broker));
        producer.write().await;
        for broker in sim.brokers() {
            Drive::BOTH.iter().for_each(|&drive| sim.use_up_inodes(broker, drive));
        }
        (producer.least_record_bytes, producer.record_bytes) = (record_bytes, record_bytes + 1);
        let writer = sim.spawn(async move |_| {
            loop {
                producer.enqueue(1).await;
            }
        });
        sim.sleep(secs(10)).await;
        sim.cancel(writer);
        for n in 0..decisions {
            let setting = [("rebuild.after.ms", (300_000 + n).to_string())];
            sim.within(FAILOVER, "a setting is changed", sim.configure_cluster(&setting)).await;
        }
        sim.within(FOR_GOOD, "a topic is deleted", sim.delete_topic("t")).await;
        let writes = async { sim.producer(&other).await.write().await };
        sim.within(FOR_GOOD, "writes resume", writes).await;
    });
}

#[test]
fn disks_without_inodes_can_be_freed_after_small_writes() {
    disks_without_inodes_are_freed(60, 0);
}

#[test]
fn disks_without_inodes_can_be_freed_after_large_writes() {
    disks_without_inodes_are_freed(20_000, 0);
}

#[test]
fn disks_without_inodes_can_be_freed_after_many_decisions() {
    disks_without_inodes_are_freed(60, 200);
}
