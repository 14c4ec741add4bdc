//! What runs out: the memory for producers, and the room on every disk.

use kafka_protocol::ResponseError;
use shoal_metadata::BrokerState;
use shoal_sim::{Drive, JobKind, Setup, Sim, Trouble, ms, script, secs};

use crate::cast::*;

#[test]
fn the_retry_of_an_evicted_producer_is_refused_and_that_of_a_steady_one_recognised() {
    apart(async |sim| {
        sim.limit_producer_state(4096).await;
        let (partition, mut steady) = written(sim, "t", &[A, B]).await;
        for _ in 0..20 {
            steady.write().await;
        }
        // Both writes are committed, but their producers never hear so.
        let mut brief = sim.producer(&partition).await;
        sim.delay_jobs(B, JobKind::Wal, ms(10));
        for producer in [&mut steady, &mut brief] {
            producer.request_timeout = ms(5);
            assert!(producer.try_write_at(A).await.is_err());
            producer.request_timeout = FAILOVER;
            sim.sleep(ms(100)).await;
        }
        sim.delay_jobs(B, JobKind::Wal, ms(0));
        sim.consumer(&partition).read_to(23).await;
        for _ in 0..100 {
            sim.producer(&partition).await.write().await;
        }
        assert_eq!(steady.try_write_at(A).await, Ok(21));
        assert_eq!(brief.try_write_at(A).await, Err(Trouble::Refused(ResponseError::UnknownServerError)));

        let is_on_record = || sim.image().broker(A).unwrap().refusals.evicted;
        sim.expect(FAILOVER, "the refusal is on record", is_on_record).await;
        sim.expect(secs(310), "it is forgotten", || !is_on_record()).await;
    });
}

#[test]
fn a_broker_is_rebuilt_although_the_state_of_its_producers_is_more_than_a_frame_holds() {
    let lowered = [("replication: bytes of a full frame", 1)].into();
    apart_on(Setup { lowered, largest_frame: 2048, ..Setup::of(8) }, async |sim| {
        // Each log's state fits in a frame, and that of all takes several.
        let mut partitions = Vec::new();
        for number in 0..20 {
            let (partition, _) = written(sim, &format!("t{number}"), &[A, B]).await;
            for _ in 0..20 {
                sim.producer(&partition).await.write().await;
            }
            sim.delete_records(A, &partition, 21).await.unwrap();
            partitions.push(partition);
        }
        sim.wipe(B, Drive::BOTH);
        sim.start(B);
        sim.settle().await;
        assert!(partitions.iter().all(|partition| sim.log_of(B, partition).is_some_and(|log| log.end == 21)));
    });
}

#[test]
fn a_cluster_that_restarts_again_and_again_on_full_disks_recovers_once_a_topic_is_deleted() {
    script(Setup::of(3), async |sim| {
        let everyone = sim.brokers();
        let (_, mut kept) = written(sim, "kept", &everyone).await;
        let (_, mut bulk) = written(sim, "bulk", &everyone).await;
        bulk.record_bytes = 150;
        for _ in 0..3000 {
            bulk.write().await;
        }
        for _ in 0..5 {
            blackout(sim);
            fill_every_disk(sim);
            everyone.iter().for_each(|&broker| sim.start(broker));
            let is_full = |broker| {
                sim.image_of(broker)?.broker(broker).map(|it| it.health.broker_state == BrokerState::Full)
            };
            let all_are_full = || everyone.iter().all(|&broker| is_full(broker) == Some(true));
            sim.expect(FAILOVER, "all register, and say that they are full", all_are_full).await;
            sim.sleep(secs(1)).await;
        }
        fill_every_disk(sim);
        sim.within(FAILOVER, "the topic is deleted", sim.delete_topic("bulk")).await;
        sim.within(FAILOVER, "writes resume", kept.write()).await;
    });
}

fn fill_every_disk(sim: &Sim) {
    for broker in sim.brokers() {
        Drive::BOTH.iter().for_each(|&drive| sim.fill_disk(broker, drive, 0));
    }
}
