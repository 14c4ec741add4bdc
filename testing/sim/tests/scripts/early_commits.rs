//! Followers that find out for themselves that a record is committed: see `journal/early-commits.md`.

use shoal_base::{BrokerId, Versions};
use shoal_metadata::ReplicaState;
use shoal_sim::{Drive, Producer, Setup, Sim, TopicPartition, Weather, ms, secs};

use crate::cast::*;

const ONE_WAY_MS: u64 = 10;

fn with_quick_disks() -> Setup {
    Setup { network_delay: ms(1) / 20, disk_delay: ms(1) / 20, ..Setup::of(8) }
}

/// Long enough for the brokers to have measured their links.
async fn part_zones(sim: &Sim, producer: &mut Producer) {
    sim.set_weather(Weather { latency: ms(ONE_WAY_MS), ..Weather::default() });
    let until = sim.now() + secs(5);
    while sim.now() < until {
        producer.write().await;
    }
}

/// How often the next write crosses the network between brokers, one after the other.
async fn crossings(sim: &Sim, producer: &mut Producer) -> u64 {
    let began = sim.now();
    producer.write().await;
    (sim.now() - began).as_millis() as u64 / ONE_WAY_MS - 2
}

#[test]
fn a_write_takes_one_and_a_half_round_trips_with_three_in_sync_and_one_with_two() {
    apart_on(with_quick_disks(), async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        part_zones(sim, &mut producer).await;
        assert_eq!(crossings(sim, &mut producer).await, 3);
        drop_follower(sim, &partition, C).await;
        assert_eq!(crossings(sim, &mut producer).await, 2);
        sim.start(C);
        sim.settle().await;
        part_zones(sim, &mut producer).await;
        assert_eq!(crossings(sim, &mut producer).await, 3);
    });
}

#[test]
fn a_cut_between_the_followers_costs_half_a_round_trip_and_no_copy() {
    apart_on(with_quick_disks(), async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        part_zones(sim, &mut producer).await;
        sim.cut(&[B], &[C]);
        let until = sim.now() + FOR_GOOD;
        while sim.now() < until {
            assert_eq!(crossings(sim, &mut producer).await, 4);
        }
        assert_eq!(sim.state_of(&partition).unwrap().in_sync().count(), 3);
    });
}

#[test]
fn nothing_is_delegated_below_cluster_version_12() {
    for replicas in [&[A, B][..], &[A, B, C]] {
        apart_on(Setup { versions: Versions::OF_VERSION_11, ..with_quick_disks() }, async move |sim| {
            let (_, mut producer) = written(sim, "t", replicas).await;
            part_zones(sim, &mut producer).await;
            assert_eq!(crossings(sim, &mut producer).await, 4);
        });
    }
}

/// The followers commit the next record, and A hears from none of them. Returns the log's end.
async fn commit_unheard(
    sim: &Sim,
    partition: &TopicPartition,
    producer: &mut Producer,
    followers: &[BrokerId],
) -> i64 {
    let end = sim.log_of(A, partition).unwrap().end + 1;
    sim.cut_one_way(followers, &[A]);
    producer.enqueue(1).await;
    producer.work_for(ms(60)).await;
    assert_eq!(sim.log_of(A, partition).unwrap().committed, end - 1);
    assert!(followers.iter().all(|&it| sim.log_of(it, partition).unwrap().saved_commit == end));
    end
}

#[test]
fn no_reader_of_a_follower_gets_ahead_of_the_leader() {
    apart_on(with_quick_disks(), async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        part_zones(sim, &mut producer).await;
        sim.sleep(ms(100)).await;
        let end = commit_unheard(sim, &partition, &mut producer, &[B, C]).await;
        assert_eq!(sim.log_of(B, &partition).unwrap().committed, end - 1);

        // What B had sent is lost with its link, it can confirm nothing anew, and C is still unheard.
        sim.hang_disk(B, Drive::Logs);
        sim.reset_connections(B, 1.0);
        sim.repair(&[A], &[B]);
        sim.expect(secs(2), "B's session ends", || sim.log_of(B, &partition).unwrap().committed == end).await;
        sim.expect(ms(200), "A learns of it", || sim.log_of(A, &partition).unwrap().committed == end).await;
        assert_eq!(replica_state(sim, &partition, C), ReplicaState::Trusted);
    });
}

#[test]
fn a_lone_follower_serves_its_early_commit_also_after_checkpoints_and_a_restart() {
    for restarts in [false, true] {
        apart(async move |sim| {
            sim.keep_sync_watermarks_of_logs();
            let (_, mut elsewhere) = written(sim, "u", &[B, C]).await;
            let (partition, mut producer) = written(sim, "t", &[A, B]).await;
            let end = commit_unheard(sim, &partition, &mut producer, &[B]).await;
            sim.pause(A);
            if restarts {
                elsewhere.enqueue(300).await;
                elsewhere.work_for(ms(500)).await;
                let log = sim.log_of(B, &partition).unwrap();
                assert_eq!((log.committed, log.saved_commit), (end - 1, end));
                sim.crash(B);
                sim.start(B);
            }
            sim.cut_power(A);
            sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;
            sim.within(FAILOVER, "it serves", sim.consumer(&partition).read_to(end)).await;
        });
    }
}

#[test]
fn no_follower_commits_what_its_fellow_or_its_leader_has_not_synced() {
    for slow in [A, C] {
        apart_on(with_quick_disks(), async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            part_zones(sim, &mut producer).await;
            let end = sim.log_of(A, &partition).unwrap().end;
            sim.hang_disk(slow, Drive::Logs);
            producer.enqueue(1).await;
            producer.work_for(ms(80)).await;
            let log = sim.log_of(B, &partition).unwrap();
            assert_eq!((log.saved_commit, log.end), (end, end + 1));
        });
    }
}

/// C has the leader's high watermark, and no room for the record above it. B has committed that record.
#[test]
fn an_old_disk_that_lacks_an_early_commit_is_not_vouched_for_and_has_no_log_cut() {
    apart_on(with_quick_disks(), async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        part_zones(sim, &mut producer).await;
        sim.sleep(ms(100)).await;
        let backup = sim.copy_disks(C);
        let end = commit_unheard(sim, &partition, &mut producer, &[B, C]).await;
        sim.set_weather(Weather::default());
        // With B a suspect too, C cannot be spared.
        sim.crash(B);
        sim.start(B);
        sim.expect(secs(1), "B registers", || replica_state(sim, &partition, B) == ReplicaState::Suspect)
            .await;
        sim.sleep(ms(300)).await;
        sim.restore(&backup, &[Drive::Logs]);
        sim.fill_disk(C, Drive::Logs, 0);
        sim.repair(&[A], &[C]);
        sim.start(C);
        let is_trusted = || replica_state(sim, &partition, C) == ReplicaState::Trusted;
        sim.expect(secs(1), "C registers", || !is_trusted()).await;
        let is_whole = || !is_trusted() && sim.log_of(A, &partition).unwrap().end >= end;
        sim.expect_throughout(secs(2), "C stays out, and A keeps the record", is_whole).await;
        assert_eq!(sim.log_of(C, &partition).unwrap().end, end - 1);
    });
}
