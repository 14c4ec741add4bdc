//! Copies on their way: to a disk without room, at a set pace, or through a slow link.

use shoal_base::BrokerId;
use shoal_metadata::{ReassignmentRole, ReplicaState};
use shoal_sim::{BadLink, HANG, JobKind, NewTopic, Setup, Sim, TopicPartition, script, secs};

use crate::cast::*;

const D: BrokerId = BrokerId(0);

/// Each is of about 64 KB.
async fn write_batches(sim: &Sim, partition: &TopicPartition, count: u32) {
    let mut producer = sim.producer(partition).await;
    producer.record_bytes = 8000;
    for _ in 0..count {
        producer.enqueue(64).await;
        producer.flush().await;
    }
}

/// The controller's word comes too late. Seed 15000996 of 69e32b3.
#[test]
fn the_last_batch_that_it_takes_leaves_a_twentieth_of_the_disk_to_new_writes() {
    for room in (550_000..630_000).step_by(20_000) {
        apart(async move |sim| {
            lose_counts_of_frames(sim);
            let (resident, moving) =
                (sim.create_partition("r", &[C, B]).await, sim.create_partition("m", &[A, B]).await);
            write_batches(sim, &resident, 77).await;
            // Files that C has no more use for go at its next checkpoint, and must not add to the room later.
            for _ in 0..3 {
                sim.sleep(secs(3)).await;
                write_batches(sim, &resident, 1).await;
            }
            write_batches(sim, &moving, 20).await;
            sim.cut(&[A], &[C]);
            sim.reassign(&moving, Some(&[A, B, C])).await.unwrap();
            sim.expect(FAILOVER, "the move begins", || sim.log_of(C, &moving).is_some()).await;
            [A, C].into_iter().for_each(|broker| sim.delay_metadata(broker, secs(60)));
            sim.leave_room(C, room);
            // This makes C measure its disk. A large batch would take a random part of the room.
            sim.producer(&resident).await.write().await;
            sim.sleep(secs(3)).await;
            sim.repair(&[A], &[C]);
            sim.sleep(secs(10)).await;

            let [ours, theirs] = [C, A].map(|broker| sim.log_of(broker, &moving).unwrap().end);
            assert!(0 < ours && ours < theirs, "{ours} of {theirs} records came");
            let disk = sim.usage_of(C);
            assert!(disk.free_bytes >= disk.capacity() / 20, "{disk:?} is left of {room} bytes");
            sim.grow_disks();
        });
    }
}

#[test]
fn a_higher_rate_of_rebuilding_applies_at_once() {
    apart(async |sim| {
        let partition = sim.create_partition("t", &[A, B]).await;
        write_batches(sim, &partition, 40).await;
        sim.configure_cluster(&[("rebuild.bytes.per.second", 1024.to_string())]).await;
        sim.reassign(&partition, Some(&[A, C])).await.unwrap();
        let is_moving = || sim.state_of(&partition).unwrap().is_moving();
        sim.sleep(secs(5)).await;
        assert!(is_moving());
        sim.configure_cluster(&[("rebuild.bytes.per.second", 100_000_000.to_string())]).await;
        sim.expect(secs(2), "the move ends", || !is_moving()).await;
    });
}

#[test]
fn a_batch_that_takes_longer_on_a_link_than_a_link_may_be_silent_arrives() {
    apart(async |sim| {
        let partition = sim.create_partition("t", &[A, B, C]).await;
        sim.configure_cluster(&[("slow.broker.detection.enable", false.to_string())]).await;
        drop_follower(sim, &partition, C).await;
        write_batches(sim, &partition, 1).await;
        sim.set_uplink(A, BadLink { bytes_per_second: Some(3000), ..BadLink::default() });
        sim.start(C);
        let has_it = || replica_state(sim, &partition, C) == ReplicaState::Trusted;
        sim.expect_throughout(secs(9), "the batch is on its way", || !has_it()).await;
        sim.expect(secs(60), "it has arrived", has_it).await;
    });
}

#[test]
fn a_move_does_not_end_while_the_topics_minimum_needs_the_replica_that_leaves() {
    apart(async |sim| {
        let partition = sim.create_partition_with("t", &[A, B, C], &[("min.insync.replicas", "3")]).await;
        let mut producer = sim.producer(&partition).await;
        producer.write().await;
        drop_follower(sim, &partition, B).await;
        while sim.reassign(&partition, Some(&[A, B, D])).await.is_err() {}
        sim.expect(FAILOVER, "D has arrived", || replica_state(sim, &partition, D) == ReplicaState::Trusted)
            .await;
        sim.within(secs(2), "A, C and D take writes", producer.write()).await;
        sim.start(B);
        sim.expect(FAILOVER, "the move ends", || !sim.state_of(&partition).unwrap().is_moving()).await;
    });
}

#[test]
fn a_demoted_follower_that_the_topics_minimum_needs_stays_in_sync_while_it_is_replaced() {
    apart(async |sim| {
        let partition = sim.create_partition_with("t", &[A, B, C], &[("min.insync.replicas", "3")]).await;
        let mut producer = sim.producer(&partition).await;
        write_batches(sim, &partition, 20).await;
        sim.configure_cluster(&[("rebuild.bytes.per.second", 1024.to_string())]).await;
        sim.delay_jobs(C, JobKind::Segments, HANG);
        while !sim.image().broker_state(C).unwrap().is_demoted() {
            write_batches(sim, &partition, 1).await;
            sim.sleep(secs(1)).await;
        }
        sim.reassign(&partition, Some(&[A, B, D])).await.unwrap();
        for _ in 0..10 {
            sim.within(secs(1), "writes go on", producer.write()).await;
            sim.sleep(secs(1)).await;
        }
        assert!(sim.state_of(&partition).unwrap().is_moving());
        sim.reassign(&partition, None).await.unwrap();
    });
}

#[test]
fn a_move_whose_arrival_cannot_reach_the_leader_ends() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B]).await;
        sim.cut(&[A], &[C]);
        sim.reassign(&partition, Some(&[A, C])).await.unwrap();
        let has_ended = || !sim.state_of(&partition).unwrap().is_moving();
        sim.expect(secs(120), "the move is finished or called off", has_ended).await;
    });
}

#[test]
fn a_move_outlasts_a_cut_of_under_a_minute() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B]).await;
        sim.cut(&[A], &[C]);
        sim.reassign(&partition, Some(&[A, C])).await.unwrap();
        sim.sleep(secs(50)).await;
        sim.heal();
        let has_moved = || sim.state_of(&partition).unwrap().brokers().eq([A, C]);
        sim.expect(FAILOVER, "the move is finished", has_moved).await;
    });
}

#[test]
fn a_rebuild_whose_arrival_cannot_reach_the_leader_goes_to_another_broker() {
    script(Setup::of(9), async |sim| {
        voters::<5>(sim).await;
        sim.configure_cluster(&[("rebuild.after.ms", 5000.to_string())]).await;
        sim.configure_cluster(&[("rebuild.bytes.per.second", 100_000.to_string())]).await;
        let topic = NewTopic { name: "t".into(), partitions: 1, copies: 3, config: Vec::new() };
        let partition = sim.create_topic(&topic).await.remove(0);
        let state = || sim.state_of(&partition).unwrap();
        let (leader, dead) = (state().leader.unwrap(), state().brokers().last().unwrap());
        sim.crash(dead);
        write_batches(sim, &partition, 10).await;
        sim.expect(secs(60), "the rebuild begins", || state().is_moving()).await;
        let arrival = state()
            .replicas
            .iter()
            .find(|it| it.reassignment_role == ReassignmentRole::Arriving)
            .unwrap()
            .broker;
        sim.cut(&[leader], &[arrival]);
        let is_rebuilt = || state().brokers().all(|it| it != dead && it != arrival);
        sim.expect(secs(90), "the copy is rebuilt elsewhere", is_rebuilt).await;
    });
}
