//! An operator's act meets a fault: a setting changes behind a broker's back, or a disk is mounted too late.
//! Nothing may be deleted by a setting, a leader or a folder whose time is over.

use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::rig::{Cluster, OwnTopic, wait_for, without_load};

const RECORD: (&str, Option<&str>) = ("key", Some("value"));

fn start_without_logs(cluster: &mut Cluster) {
    let all = cluster.everyone();
    cluster.kill(&all);
    all.iter().for_each(|&broker| cluster.disk(broker).unmount("logs"));
    cluster.start(&all);
    cluster.await_status(0, &["waiting for a disk to be mounted again"]);
}

/// The follower has left the ISR by the time that the leader freezes, so the leader waits for nobody when it thaws.
#[test]
fn a_frozen_leader_deletes_nothing_by_a_retention_that_was_lengthened_meanwhile() {
    const RETENTION: Duration = Duration::from_secs(25);
    without_load(5, |cluster| {
        cluster.await_voters(5);
        let topic =
            OwnTopic::create(cluster, "t", 2, &[("retention.ms", &RETENTION.as_millis().to_string())]);
        let [leader, follower] = topic.replicas(cluster);
        let witness = cluster.all_but(&[leader, follower])[0];
        let await_event = |cluster: &Cluster, broker| {
            let is_fenced = || cluster.run(witness, "events").contains(&format!("broker {broker} fenced"));
            wait_for("it is fenced", || is_fenced().then_some(()));
        };
        let began = Instant::now();
        topic.write(cluster, &[RECORD; 100]);

        cluster.pause(&[follower]);
        await_event(cluster, follower);
        cluster.pause(&[leader]);
        cluster.resume(&[follower]);
        await_event(cluster, leader);
        cluster.run(witness, "topic set t retention.ms=604800000");
        assert!(began.elapsed() < RETENTION, "the records expired before the change");

        sleep(RETENTION + Duration::from_secs(2) - began.elapsed());
        cluster.resume(&[leader]);
        for broker in [follower, leader] {
            topic.hand_to(cluster, broker);
            sleep(Duration::from_secs(2));
            assert_eq!(topic.read(cluster).len(), 100);
        }
    });
}

#[test]
fn a_disk_that_is_mounted_under_a_running_broker_stops_it_and_is_not_written_to() {
    without_load(3, |cluster| {
        // Enough to reach segments and a checkpoint, whose names a new store uses as well.
        let (all, value) = (cluster.everyone(), "v".repeat(10_000));
        let fill = |cluster: &Cluster, topic: &OwnTopic| {
            (0..60).for_each(|_| _ = topic.write(cluster, &[("key", Some(value.as_str())); 50]));
        };
        let topic = OwnTopic::create(cluster, "t", 3, &[]);
        fill(cluster, &topic);
        start_without_logs(cluster);
        let other = OwnTopic::create(cluster, "other", 3, &[]);
        fill(cluster, &other);

        // Each broker stops by itself, and writes as it does so.
        let mounts = Vec::from_iter(all.iter().map(|&broker| cluster.disk(broker).mount_late("logs")));
        let files =
            |cluster: &Cluster| Vec::from_iter(all.iter().map(|&it| cluster.disk(it).files_in("logs")));
        let before = files(cluster);
        all.iter().for_each(|&broker| assert_eq!(cluster.await_exit(broker).code(), Some(1)));
        assert_eq!(files(cluster), before);

        drop(mounts);
        cluster.start(&all);
        assert_eq!(other.read(cluster).len(), 3000);
        cluster.kill(&all);
        all.iter().for_each(|&broker| cluster.disk(broker).mount_again("logs"));
        cluster.start(&all);
        assert_eq!(topic.read(cluster).len(), 3000);
    });
}

/// A replica that was rebuilt never held a record from before its start, by which to tell whose start that is.
#[test]
fn a_log_start_from_before_a_forced_election_spares_what_is_written_after_it() {
    without_load(3, |cluster| {
        let topic = OwnTopic::create(cluster, "t", 3, &[]);
        let [absent, present, _] = topic.replicas(cluster);
        topic.write(cluster, &[RECORD; 100]);
        topic.delete_records(cluster, 60);
        cluster.stop(absent);
        cluster.disk(absent).wipe();
        cluster.start(&[absent]);
        topic.hand_to(cluster, absent);

        start_without_logs(cluster);
        cluster.stop(absent);
        cluster.run(present, "force-leader t --yes");
        [50, 10, 40]
            .into_iter()
            .for_each(|count| _ = topic.write(cluster, &vec![("key", Some("new")); count]));
        cluster.disk(absent).mount_again("logs");
        cluster.start(&[absent]);
        topic.hand_to(cluster, absent);
        assert_eq!(topic.read(cluster).len(), 100);
    });
}

#[test]
fn a_replica_that_missed_a_purge_raises_no_alarm_once_the_topic_is_no_longer_compacted() {
    without_load(3, |cluster| {
        let config = [("cleanup.policy", "compact"), ("segment.ms", "500"), ("delete.retention.ms", "1000")];
        let topic = OwnTopic::create(cluster, "t", 3, &config);
        let [leader, _, absent] = topic.replicas(cluster);
        topic.write(cluster, &[("driver", Some("personal")), RECORD]);
        // Later batches tell the follower that the first is committed.
        (0..5).for_each(|_| _ = topic.write(cluster, &[RECORD]));
        cluster.stop(absent);
        topic.write(cluster, &[("driver", None)]);
        wait_for("it is purged", || topic.read(cluster).iter().all(|it| it.key != "driver").then_some(()));

        cluster.run(leader, "topic set t cleanup.policy=delete");
        cluster.start(&[absent]);
        topic.hand_to(cluster, absent);
        assert!(topic.read(cluster).iter().all(|record| record.key != "driver"));
        assert!(!cluster.log_of(absent).contains("set aside"));
        cluster.await_healthy();
    });
}

#[test]
fn records_of_a_compacted_topic_expire_although_it_is_written_all_the_while() {
    without_load(3, |cluster| {
        let config = [("cleanup.policy", "compact,delete"), ("retention.ms", "8000"), ("segment.ms", "500")];
        let topic = OwnTopic::create(cluster, "t", 3, &config);
        let mut keys = 0..;
        wait_for("the first records expire", || {
            topic.write(cluster, &[(&keys.next().unwrap().to_string(), Some("value"))]);
            sleep(Duration::from_millis(100));
            (topic.start(cluster) > 20).then_some(())
        });
    });
}
