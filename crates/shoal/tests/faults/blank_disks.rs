//! Brokers that come back without their disks, while some disk still has every record. Nothing may be lost,
//! and no alarm may say that anything was.

use std::fs;

use crate::limits::FAILOVER;
use crate::rig::{Broker, Cluster, Probe, Setup, Way, under_load, values, wait_for, without_load};

/// The replicas of the load's first partition.
fn first_replicas(cluster: &Cluster) -> [Broker; 3] {
    let replicas = &cluster.view_of(0).unwrap().partitions[0].replica_nodes;
    [0, 1, 2].map(|at| replicas[at].0)
}

/// A voter's disk learns that an entry is committed only with the next one. So one more decision comes first,
/// after which all know who the voters are.
fn black_out(cluster: &mut Cluster) {
    cluster.run(0, "topic create one-more --partitions 1");
    // Otherwise a copy that lags for a moment could leave this topic waiting for a disk that the story never brings back.
    cluster.run(0, "topic set one-more min.insync.replicas=3");
    cluster.produce(0, "one-more", &values("v", 1));
    cluster.cut_power(&cluster.running());
}

/// On a busy machine a slow follower leaves the in-sync set for a moment, and the story would be another one.
fn keep_all_three_in_sync(cluster: &mut Cluster) {
    let topic = cluster.view_of(0).unwrap().name.unwrap();
    cluster.run(0, &format!("topic set {} min.insync.replicas=3", topic.as_str()));
    cluster.await_whole();
}

#[test]
fn two_empty_disks_wait_for_the_third_copy() {
    without_load(9, |cluster| {
        let voters = cluster.await_voters(5);
        let written = values("v", 9000);
        cluster.run(0, "topic create t --partitions 90");
        cluster.produce(0, "t", &written);
        // Three brokers without a vote, of three racks, so that they alone can hold a partition.
        let [first, second, last] = [0, 1, 2]
            .map(|rack| cluster.rack_of(rack).into_iter().find(|broker| !voters.contains(broker)).unwrap());
        let mut probe = Probe::of_new_topic(cluster, "theirs", &[first, second, last]);
        probe.write_value(cluster, b"kept").unwrap();

        let others = cluster.all_but(&[last]);
        black_out(cluster);
        [first, second].into_iter().for_each(|broker| cluster.disk(broker).wipe());
        cluster.start(&others);
        let waiting = format!("waiting for broker {last} to return, which may hold more");
        cluster
            .await_status(voters[0], &["Failing.", &waiting, "came back with an empty or a different disk"]);
        wait_for("it is not ready", || cluster.http(first, "/readyz").filter(|(code, _)| *code == 503));
        cluster.await_alert("ShoalPartitionsOffline");
        assert!(cluster.run(voters[0], "events").contains("restarted with an empty or a different disk"));

        cluster.start(&[last]);
        cluster.run(0, "status --wait 60 --expect 9");
        wait_for("it is ready", || cluster.http(first, "/readyz").filter(|(code, _)| *code == 200));
        assert_eq!(cluster.consume(0, "t"), written);
        assert!(cluster.consume(0, "theirs").contains(&"kept".to_owned()));
    });
}

#[test]
fn two_missing_logs_folders_wait_for_the_third_copy_under_load() {
    miss_two_logs_folders(Way::Setting);
}

#[test]
fn two_missing_logs_folders_wait_even_for_a_copy_that_is_gone() {
    miss_two_logs_folders(Way::Command);
}

fn miss_two_logs_folders(way: Way) {
    under_load(Setup::of(6), |cluster| {
        way.prepare(cluster);
        cluster.await_voters(5);
        let [first, second, last] = first_replicas(cluster);
        let others = cluster.all_but(&[last]);
        keep_all_three_in_sync(cluster);
        black_out(cluster);
        [first, second].into_iter().for_each(|broker| cluster.disk(broker).unmount("logs"));
        cluster.start(&others);
        way.go_on_without(cluster, last);
        cluster.await_status(first, &[&format!("waiting for broker {last} to return, which may hold more")]);
        cluster.start(&[last]);
        cluster.run(0, "status --wait 60");
    });
}

/// The third copy is up all along, but has fallen behind.
#[test]
fn a_partition_whose_only_copies_in_sync_are_unmounted_waits_until_they_are_back() {
    under_load(Setup::of(3), |cluster| {
        let behind = cluster.not_the_controller();
        let in_sync = cluster.all_but(&[behind]);
        cluster.assert_failover(&[behind], FAILOVER, Cluster::kill);
        cluster.kill(&in_sync);
        in_sync.iter().for_each(|&broker| cluster.disk(broker).unmount("logs"));
        cluster.start(&cluster.everyone());
        cluster.await_status(behind, &["on all 6 partitions", "waiting for a disk to be mounted again"]);

        for broker in in_sync {
            cluster.kill(&[broker]);
            cluster.disk(broker).mount_again("logs");
            cluster.start(&[broker]);
        }
        cluster.run(0, "status --wait 60");
    });
}

/// Both were rebuilt in the folder under the mount point, so the disks that return are old.
#[test]
fn two_disks_that_are_mounted_again_over_newer_folders_wait_for_the_third_copy() {
    mount_two_disks_again(Way::Setting);
}

#[test]
fn two_disks_that_are_mounted_again_wait_even_for_a_copy_that_is_gone() {
    mount_two_disks_again(Way::Command);
}

fn mount_two_disks_again(way: Way) {
    under_load(Setup::of(6), |cluster| {
        way.prepare(cluster);
        cluster.await_voters(5);
        let [first, second, last] = first_replicas(cluster);
        for broker in [first, second] {
            cluster.stop(broker);
            cluster.disk(broker).unmount("logs");
            cluster.start(&[broker]);
            cluster.await_whole();
        }
        let others = cluster.all_but(&[last]);
        keep_all_three_in_sync(cluster);
        black_out(cluster);
        [first, second].into_iter().for_each(|broker| cluster.disk(broker).mount_again("logs"));
        cluster.start(&others);
        way.go_on_without(cluster, last);
        cluster.await_status(first, &[&format!("waiting for broker {last} to return, which may hold more")]);
        cluster.start(&[last]);
        cluster.run(0, "status --wait 60");
    });
}

#[test]
fn two_of_three_voters_come_back_empty_and_wait_for_the_third_and_a_second_disk() {
    under_load(Setup::of(3), |cluster| {
        black_out(cluster);
        [0, 1].into_iter().for_each(|broker| cluster.disk(broker).unmount(""));
        cluster.start(&[0, 1]);
        cluster.await_log(0, "waiting for an answer from");
        cluster.start(&[2]);
        // The third cannot tell whether the others decided anything without it.
        cluster.await_status(2, &["Failing.", "the disks of voters 0, 1", "--take-over"]);
        cluster.kill(&[0]);
        cluster.disk(0).mount_again("");
        cluster.start(&[0]);
        cluster.run(2, "status --wait 60");
    });
}

#[test]
fn two_old_and_two_empty_voters_wait_for_the_fifth() {
    under_load(Setup::of(5), |cluster| {
        cluster.await_voters(5);
        cluster.run(0, "topic create earlier --partitions 1");
        cluster.produce(0, "earlier", &values("v", 1));
        [0, 1].into_iter().for_each(|broker| cluster.back_up(broker));
        let written = values("v", 1000);
        cluster.run(0, "topic create later --partitions 1");
        cluster.produce(0, "later", &written);
        black_out(cluster);

        [0, 1].into_iter().for_each(|broker| cluster.disk(broker).restore_part("metadata"));
        [2, 3].into_iter().for_each(|broker| cluster.disk(broker).unmount("metadata"));
        cluster.start(&[0, 1, 2, 3]);
        let why = "came back with empty metadata folders";
        cluster.await_status(0, &["Failing.", "waiting for voters 4 to return", why]);
        assert!(cluster.http(0, "/readyz").is_some_and(|(code, text)| code == 503 && text.contains(why)));
        cluster.await_alert("ShoalNoController");

        cluster.start(&[4]);
        cluster.run(0, "status --wait 60");
        assert_eq!(cluster.consume(0, "later").len(), written.len());
    });
}

#[test]
fn brokers_that_all_lack_their_metadata_found_no_new_cluster() {
    under_load(Setup::of(3), |cluster| {
        let all = cluster.everyone();
        black_out(cluster);
        all.iter().for_each(|&broker| cluster.disk(broker).unmount("metadata"));
        cluster.start(&all);
        cluster.await_log(0, "metadata folder is missing or empty");
        cluster.await_status(0, &["Failing.", "metadata folder is missing or empty"]);

        cluster.kill(&all);
        all.iter().for_each(|&broker| cluster.disk(broker).mount_again("metadata"));
        cluster.start(&all);
        cluster.run(0, "status --wait 60");
    });
}

#[test]
fn a_broker_does_not_start_on_the_logs_of_another() {
    under_load(Setup::of(3), |cluster| {
        cluster.stop(1);
        cluster.disk(1).unmount("logs");
        cluster.back_up(2);
        let (theirs, ours) = (cluster.disk(2).backup().join("logs"), cluster.disk(1).data().join("logs"));
        std::os::unix::fs::symlink(theirs, &ours).unwrap();
        cluster.start(&[1]);
        assert!(!cluster.await_exit(1).success());
        cluster.await_log(1, "the logs folder belongs to broker 2, not 1");

        fs::remove_file(ours).unwrap();
        cluster.disk(1).mount_again("logs");
        cluster.start(&[1]);
    });
}
