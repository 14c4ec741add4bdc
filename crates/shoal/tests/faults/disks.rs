//! Disks that are full, or that fail.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use kafka_protocol::ResponseError;

use crate::limits::FAILOVER;
use crate::rig::{Cluster, Probe, Setup, under_load, wait_for, without_load};

#[test]
fn a_full_disk_refuses_hands_over_still_starts_and_recovers() {
    under_load(Setup::of(3), |cluster| {
        let victim = cluster.controller();
        let mut only_copy = Probe::of_new_topic(cluster, "only-copy", &[victim]);
        cluster.assert_failover(&[victim], FAILOVER, |cluster, _| cluster.disk(victim).fill());
        cluster.await_log(victim, "the disk ");
        assert_eq!(only_copy.assert_refused(cluster), ResponseError::KafkaStorageError);

        cluster.kill(&[victim]);
        cluster.disk(victim).fill();
        cluster.start(&[victim]);
        wait_for("it serves with a full disk", || cluster.view_of(victim));
        cluster.await_writes(victim);
        cluster.disk(victim).make_room();
    });
}

#[test]
fn a_new_broker_on_a_full_disk_waits_for_room() {
    without_load(3, |cluster| {
        let victim = cluster.not_the_controller();
        cluster.kill(&[victim]);
        cluster.disk(victim).wipe();
        // The file system frees the blocks only with its next commit.
        cluster.disk(victim).freeze();
        cluster.disk(victim).thaw();
        cluster.disk(victim).fill();
        cluster.start(&[victim]);
        cluster.await_log(victim, "waiting for free space in which to make");
        cluster.disk(victim).make_room();
        cluster.await_healthy();
    });
}

#[test]
fn a_broker_that_has_no_room_to_keep_what_lies_behind_damage_waits_for_some() {
    without_load(3, |cluster| {
        let victim = cluster.not_the_controller();
        let mut probe = Probe::of_new_topic(cluster, "probe", &[0, 1, 2]);
        (0..3).for_each(|_| _ = wait_for("a write", || probe.write_value(cluster, &[7; 200_000]).ok()));
        cluster.kill(&[victim]);
        let logs = cluster.disk(victim).data().join("logs");
        let wal = File::options().write(true).open(logs.join("journal-0")).unwrap();
        wal.write_all_at(&[0xFF; 8], 16).and_then(|()| wal.sync_all()).unwrap();
        _ = fs::remove_file(logs.join("reserve"));
        cluster.disk(victim).freeze();
        cluster.disk(victim).thaw();
        cluster.disk(victim).fill();
        cluster.start(&[victim]);
        cluster.await_log(victim, "waiting for free space in which to recover the logs");
        cluster.disk(victim).make_room();
        cluster.await_healthy();
        assert!(logs.join("journal-frames.lost").exists());
    });
}

#[test]
fn every_disk_fills_and_writes_resume_when_there_is_room() {
    under_load(Setup::of(3), |cluster| {
        let mut probe = Probe::of_new_topic(cluster, "probe", &[0, 1, 2]);
        (0..3).for_each(|broker| cluster.disk(broker).fill());
        wait_for("writes are refused", || probe.write(cluster).err());
        // Writes stop with the second, so the third may never use up the room that its WAL had taken.
        let complains = |&broker: &i32| cluster.log_of(broker).contains("the disk ");
        wait_for("two brokers say why", || ((0..3).filter(complains).count() >= 2).then_some(()));
        // Whichever broker leads by now must name the cause.
        let causes = [ResponseError::KafkaStorageError, ResponseError::NotEnoughReplicas];
        let mut probes = [0, 1, 2].map(|broker| probe.at(cluster, broker));
        wait_for("all refuse, and one says why", || {
            let refusals = probes.each_mut().map(|probe| probe.assert_refused(cluster));
            refusals.into_iter().find(|refusal| causes.contains(refusal))
        });
        (0..3).for_each(|broker| cluster.disk(broker).make_room());
    });
}

#[test]
fn a_broker_whose_syncs_fail_leaves_service_and_says_why() {
    under_load(Setup::of(3), |cluster| {
        for choose in [Cluster::not_the_controller, Cluster::controller] {
            let victim = choose(cluster);
            cluster.assert_failover(&[victim], FAILOVER, |cluster, _| cluster.disk(victim).fail());
            assert_eq!(cluster.await_exit(victim).code(), Some(1));
            assert!(cluster.await_log(victim, "\nerror: ").contains("disk"));
            cluster.disk(victim).remount();
            cluster.start(&[victim]);
            cluster.await_whole();
        }
    });
}
