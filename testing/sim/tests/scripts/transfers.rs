//! Followers that are far behind, and are sent whole segments.

use std::time::Duration;

use shoal_base::marks::times_reached;
use shoal_metadata::ReplicaState;
use shoal_sim::{BadLink, Drive, JobKind, Producer, Setup, Sim, TopicPartition, ms, secs};

use crate::cast::*;

const ADOPTS: &str = "storage: a log adopts a transferred segment";
const BATCHES: i64 = 1000;

/// C has missed a thousand batches, and is still down.
fn far_behind(
    configs: &'static [(&str, &str)],
    story: impl AsyncFnOnce(&Sim, TopicPartition, Producer) + 'static,
) {
    let lowered = [("replication: bytes of a range", 8)].into();
    apart_on(Setup { lowered, ..Setup::of(8) }, async move |sim| {
        let partition = sim.create_partition_with("t", &[A, B, C], configs).await;
        let mut producer = sim.producer(&partition).await;
        producer.write().await;
        drop_follower(sim, &partition, C).await;
        (producer.least_record_bytes, producer.record_bytes) = (400, 400);
        for _ in 0..BATCHES {
            producer.write().await;
        }
        sim.sleep(secs(4)).await;
        story(sim, partition, producer).await;
    });
}

const SMALL_SEGMENTS: &[(&str, &str)] = &[("segment.bytes", "30000")];

fn end_at_c(sim: &Sim, partition: &TopicPartition) -> i64 {
    sim.log_of(C, partition).map_or(0, |log| log.end)
}

async fn is_back(sim: &Sim, partition: &TopicPartition, within: Duration) {
    sim.expect(within, "it is back", || replica_state(sim, partition, C) == ReplicaState::Trusted).await;
    assert_eq!(sim.batches_on_disk(C, partition), sim.batches_on_disk(B, partition));
}

#[test]
fn hundreds_of_ranges_take_only_a_few_round_trips() {
    far_behind(SMALL_SEGMENTS, async |sim, partition, _| {
        sim.set_uplink(C, BadLink { delay: ms(40), ..BadLink::default() });
        sim.start(C);
        sim.expect(secs(10), "it begins", || times_reached("replication: a transfer begins") > 0).await;
        sim.expect(25 * ms(40), "it has them all", || end_at_c(sim, &partition) > BATCHES).await;
        assert!(times_reached(ADOPTS) > 0 && times_reached("replication: a range overtakes another") > 0);
        is_back(sim, &partition, secs(5)).await;
    });
}

#[test]
fn a_transfer_that_meets_a_fault_halfway_leaves_a_copy_like_the_others() {
    let faults: [fn(&Sim); 7] = [
        |sim| sim.cut_power(C),
        |sim| sim.cut_power(A),
        |sim| sim.reset_connections(C, 0.5),
        |sim| sim.cut(&[A], &[C]),
        |sim| sim.fill_disk(C, Drive::Logs, 0),
        |sim| sim.fail_reads(A, 5),
        blackout,
    ];
    for fault in faults {
        far_behind(SMALL_SEGMENTS, async move |sim, partition, mut producer| {
            sim.delay_jobs(A, JobKind::Reads, ms(20));
            sim.start(C);
            sim.expect(secs(15), "it gets going", || end_at_c(sim, &partition) > BATCHES / 4).await;
            assert!(times_reached(ADOPTS) > 0 && end_at_c(sim, &partition) < BATCHES / 2);
            fault(sim);
            sim.sleep(secs(5)).await;
            sim.heal();
            is_back(sim, &partition, secs(60)).await;
            producer.write().await;
        });
    }
}

#[test]
fn a_copy_that_was_transferred_knows_its_producers_and_how_old_its_records_are() {
    far_behind(
        &[("segment.bytes", "30000"), ("retention.ms", "60000")],
        async |sim, partition, mut producer| {
            let mut other = sim.producer(&partition).await;
            for _ in 0..100 {
                other.write().await;
            }
            sim.sleep(secs(30)).await;
            sim.start(C);
            is_back(sim, &partition, secs(5)).await;
            assert!(times_reached(ADOPTS) > 0);
            sim.reassign(&partition, Some(&[C, A, B])).await.unwrap();
            sim.expect(FAILOVER, "it leads", || sim.leader_of(&partition) == Some(C)).await;
            sim.sleep(ms(500)).await;
            assert_eq!(producer.try_write_at(C).await.ok(), Some(BATCHES + 101));
            sim.expect(secs(35), "they expire in time", || {
                sim.log_of(C, &partition).unwrap().start >= BATCHES
            })
            .await;
        },
    );
}
