//! Consumers that name their rack, and read from the follower there (KIP-392). The consumer's own checks do the judging
//! where a story asserts little.

use shoal_base::BrokerId;
use shoal_metadata::ReplicaState;
use shoal_sim::{Consumer, Drive, JobKind, Sim, TopicPartition, ms, secs};

use crate::cast::*;

/// It has read the first record at this follower.
async fn reader_at(sim: &Sim, partition: &TopicPartition, follower: BrokerId) -> Consumer {
    let mut consumer = sim.consumer(partition);
    consumer.rack = sim.rack_name(follower);
    sim.within(secs(1), "the first record is read", consumer.read_to(1)).await;
    assert_eq!(consumer.preferred(), Some(follower));
    consumer
}

#[test]
fn a_consumer_gets_each_record_in_its_rack_within_five_milliseconds() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let mut consumer = reader_at(sim, &partition, C).await;
        for _ in 0..50 {
            let offset = producer.write().await;
            sim.within(ms(5), "the record is read", consumer.read_to(offset + 1)).await;
        }
        assert_eq!(sim.tally_of("clients: fetches that a follower served"), 51);
    });
}

#[test]
fn a_follower_serves_no_record_that_another_lacks() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let mut consumer = reader_at(sim, &partition, C).await;
        sim.cut(&[A], &[B]);
        producer.enqueue(1).await;
        producer.work_for(ms(20)).await;
        assert_eq!(sim.log_of(C, &partition).unwrap().end, 2);
        sim.timeout(ms(30), consumer.poll()).await;
        assert_eq!(consumer.position, 1);
    });
}

#[test]
fn a_follower_that_has_missed_a_deletion_does_not_serve_the_record() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        let mut consumer = reader_at(sim, &partition, C).await;
        sim.delay_metadata(C, secs(60));
        sim.delete_records(A, &partition, 1).await.unwrap();
        assert_eq!(sim.log_of(C, &partition).unwrap().start, 0, "C has not heard");
        consumer.position = 0;
        consumer.poll().await;
        assert_eq!(consumer.position, 0);
    });
}

#[test]
fn nor_does_one_whose_leader_has_missed_it_too() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        let mut consumer = reader_at(sim, &partition, C).await;
        sim.pause(A);
        sim.pause(C);
        sim.isolate(&[A, C]);
        sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;
        sim.sleep(secs(2)).await;
        sim.delete_records(B, &partition, 1).await.unwrap();
        sim.resume(A);
        sim.resume(C);
        consumer.position = 0;
        consumer.poll().await;
        assert_eq!((consumer.position, sim.log_of(C, &partition).unwrap().start), (0, 0));
    });
}

/// A and C know of no other replica in sync, and agree with each other.
#[test]
fn nor_do_both_when_a_replica_that_was_only_proposed_has_come_to_lead() {
    for reads_at in [A, C] {
        apart(async move |sim| {
            let (partition, _) = written(sim, "t", &[A, B, C]).await;
            drop_follower(sim, &partition, B).await;
            sim.cut(&[A], &[B]);
            sim.start(B);
            sim.sleep(secs(3)).await;
            [A, C].into_iter().for_each(|broker| sim.delay_metadata(broker, secs(60)));
            sim.repair(&[A], &[B]);
            sim.expect(FAILOVER, "B is admitted", || {
                replica_state(sim, &partition, B) == ReplicaState::Trusted
            })
            .await;
            sim.isolate(&[A, C]);
            sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;
            sim.sleep(secs(2)).await;
            sim.delete_records(B, &partition, 1).await.unwrap();
            let mut consumer = sim.consumer(&partition);
            consumer.prefer(reads_at);
            consumer.poll().await;
            assert_eq!((consumer.position, sim.log_of(reads_at, &partition).unwrap().start), (0, 0));
        });
    }
}

#[test]
fn a_follower_that_has_yet_to_compact_serves_no_value_that_its_leader_has_removed() {
    apart(async |sim| {
        let config = [("cleanup.policy", "compact"), ("segment.ms", "200")];
        let partition = sim.create_partition_with("t", &[A, B, C], &config).await;
        sim.sleep(secs(1)).await;
        sim.delay_jobs(C, JobKind::Segments, secs(2));
        let mut producer = sim.producer(&partition).await;
        producer.record_bytes = 1;
        producer.enqueue(20).await;
        producer.flush().await;
        producer.tombstone_share = 1.0;
        producer.enqueue(60).await;
        producer.flush().await;
        sim.sleep(secs(3)).await;
        assert_eq!(replica_state(sim, &partition, C), ReplicaState::Trusted);
        for broker in [A, C] {
            let mut consumer = sim.consumer(&partition);
            consumer.max_bytes = 1;
            consumer.prefer(broker);
            consumer.poll().await;
            assert!(consumer.position > 20 || sim.tally_of("clients: fetches that a follower served") == 0);
        }
    });
}

#[test]
fn a_consumer_leaves_a_follower_that_fails_and_returns_once_it_is_well() {
    let faults: [fn(&Sim); 5] = [
        |sim| sim.crash(C),
        |sim| sim.cut_power(C),
        |sim| sim.isolate(&[C]),
        |sim| sim.hang_disk(C, Drive::Logs),
        |sim| {
            sim.delay_metadata(C, secs(20));
            sim.cut(&[A], &[C]);
        },
    ];
    for fault in faults {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            let mut consumer = reader_at(sim, &partition, C).await;
            fault(sim);
            producer.write().await;
            sim.within(secs(5), "the next record is read", consumer.read_to(2)).await;
            sim.heal();
            let returning = async {
                while consumer.preferred() != Some(C) {
                    consumer.poll().await;
                }
            };
            sim.within(secs(60), "it returns", returning).await;
            let served = sim.tally_of("clients: fetches that a follower served");
            producer.write().await;
            sim.within(secs(1), "the last record is read", consumer.read_to(3)).await;
            assert_eq!(sim.tally_of("clients: fetches that a follower served"), served + 1);
        });
    }
}

#[test]
fn a_follower_that_is_not_trusted_serves_nothing_and_is_sent_nobody() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.hang_disk(C, Drive::Logs);
        producer.write().await;
        sim.sleep(ms(100)).await;
        assert_eq!(replica_state(sim, &partition, C), ReplicaState::Behind);
        let mut consumer = sim.consumer(&partition);
        consumer.prefer(C);
        consumer.poll().await;
        assert_eq!((consumer.position, consumer.preferred()), (0, None));
        consumer.poll().await;
        assert_eq!((consumer.position, consumer.preferred()), (2, None));
    });
}
