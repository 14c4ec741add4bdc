//! Disks that fill by being used: by producers, or by the cluster's own repairs.

use std::thread;

use shoal_status::Health;

use crate::rig::{Cluster, Probe, wait_for, without_load};

const ALL: &[i32] = &[0, 1, 2];
const BATCH: usize = 256 << 10;

/// Brokers 0 and 3 share a rack, so only broker 0 can take the copies of broker 3.
#[test]
fn a_rebuild_that_does_not_fit_is_foretold_and_stops_no_write() {
    without_load(4, |cluster| {
        cluster.run(0, "settings set rebuild.after.ms=1000");
        let mut kept = Probe::of_new_topic(cluster, "kept", ALL);
        let mut small = Probe::of_new_topic(cluster, "small", &[3, 1, 2]);
        let mut large = Probe::of_new_topic(cluster, "large", &[3, 1, 2]);
        cluster.run(0, "topic set kept min.insync.replicas=3");
        for (probe, megabytes) in [(&mut kept, 100), (&mut small, 4), (&mut large, 100)] {
            for _ in 0..(megabytes << 20) / BATCH {
                wait_for("a write is acknowledged", || probe.write_value(cluster, &[7; BATCH]).ok());
            }
        }
        cluster.disk(0).fill_but_for(80 << 20);
        cluster.await_status(1, &["no room to rebuild or drain the copies of broker 3"]);
        let irreplaceable = |cluster: &Cluster| cluster.metric(1, "shoal_cluster_brokers_irreplaceable");
        wait_for("the metrics say so", || (irreplaceable(cluster) == Some(1.0)).then_some(()));
        cluster.await_alert("ShoalNoRoomToRebuild");

        cluster.kill(&[3]);
        let events = |cluster: &Cluster| cluster.run(1, "events");
        wait_for("the small copy is rebuilt", || {
            wait_for("a write is acknowledged", || kept.write(cluster).ok());
            assert!(!events(cluster).contains("ran out of disk space"));
            events(cluster).contains("finished moving 1 copy").then_some(())
        });
        assert_eq!(cluster.status_at(1).unwrap().partitions.short, 1);

        cluster.start(&[3]);
        cluster.await_healthy();
        kept.await_acknowledgement(cluster);
        cluster.disk(0).make_room();
        wait_for("the warning ends", || (irreplaceable(cluster) == Some(0.0)).then_some(()));
    });
}

#[test]
fn all_that_was_acknowledged_is_read_from_disks_that_producers_have_filled() {
    without_load(3, |cluster| {
        let (probe, end) = fill_by_writing(cluster);
        let assert_readable = |cluster: &Cluster, reach_leader: &dyn Fn() -> Option<Probe>| {
            wait_for("all is read", || reach_leader()?.read_up_to(cluster, end).ok());
            assert!(cluster.block_on(cluster.patient_client().end_offset("bulk", 0)).unwrap() >= end);
        };
        assert_readable(cluster, &|| Some(probe.at(cluster, cluster.leader_of("bulk")?)));
        cluster.kill(ALL);
        cluster.start(ALL);
        // A broker that has just been started may be named before it listens.
        assert_readable(cluster, &|| probe.at_leader(cluster));
    });
}

#[test]
fn a_shorter_retention_frees_disks_that_producers_have_filled_with_one_segment() {
    without_load(3, |cluster| {
        let (probe, _) = fill_by_writing(cluster);
        cluster.run(0, "topic set bulk retention.ms=1000");
        wait_for("it takes writes", || probe.at(cluster, cluster.leader_of("bulk")?).write(cluster).ok());
        cluster.await_healthy();
    });
}

/// The first leader is full first, and its followers soon after, with several writes in flight. Returns the end of
/// what was acknowledged.
fn fill_by_writing(cluster: &Cluster) -> (Probe, i64) {
    cluster.disk(0).fill_but_for(72 << 20);
    [1, 2].into_iter().for_each(|broker| cluster.disk(broker).fill_but_for(96 << 20));
    let (probe, mut end) = (Probe::of_new_topic(cluster, "bulk", ALL), 0);
    wait_for("writes are refused for lack of room", || {
        let leader = cluster.leader_of("bulk")?;
        let write = || {
            let mut probe = probe.at(cluster, leader);
            std::iter::from_fn(|| probe.write_value(cluster, &[7; BATCH]).ok())
                .last()
                .map_or(0, |last| last + 1)
        };
        let ends = thread::scope(|scope| [(); 4].map(|()| scope.spawn(write)).map(|it| it.join().unwrap()));
        end = ends.into_iter().fold(end, i64::max);
        cluster.status_at(0).filter(|it| it.health == Health::Failing && it.partitions.out_of_space == 1)
    });
    (probe, end)
}
