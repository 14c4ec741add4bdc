//! More is forgotten than the promises allow for. Records may then leave their partition, but whatever a disk
//! still held can be read back, and the cluster is not called healthy until an operator has seen the alarm.

use std::thread::sleep;
use std::time::Duration;

use crate::rig::{Broker, Cluster, Probe, Way, values, wait_for, without_load};

/// A quiet partition's high watermark is on every replica's disk by then.
const SETTLED: Duration = Duration::from_secs(3);

/// Expects an alarm with these words, and ends it.
fn acknowledge(cluster: &Cluster, broker: Broker, words: &str) {
    cluster.await_status(broker, &["Degraded.", "acknowledged records may be lost"]);
    wait_for("the alarm is listed", || cluster.run(broker, "losses").contains(words).then_some(()));
    assert!(cluster.run(broker, "events").contains(words));
    cluster.await_alert("ShoalRecordsLost");
    // The brokers serve, so an open alarm must not take them out of a load balancer or stop a rolling restart.
    cluster.await_ready();
    cluster.run(broker, "losses acknowledge");
    cluster.run(broker, "status --wait 60");
}

/// A topic `t` on these brokers. Its first record is "probe".
fn create(cluster: &Cluster, replicas: &[Broker]) {
    Probe::of_new_topic(cluster, "t", replicas);
}

fn await_metric(cluster: &Cluster, name: &str, value: f64) {
    wait_for(&format!("{name} is {value}"), || cluster.metric(2, name).filter(|&it| it == value));
}

/// Brokers 0 and 1 come back from a blackout on backups, and 2 stays down. Returns what only that one holds.
fn restore_two_of_three(cluster: &mut Cluster, way: Way) -> Vec<String> {
    way.prepare(cluster);
    cluster.await_voters(5);
    create(cluster, &[0, 1, 2]);
    [0, 1].into_iter().for_each(|broker| cluster.back_up(broker));
    // Enough to reach segments, as well as memory.
    let newer = values(&"x".repeat(5000), 3000);
    cluster.produce(0, "t", &newer);
    sleep(SETTLED);
    cluster.cut_power(&cluster.everyone());
    [0, 1].into_iter().for_each(|broker| cluster.disk(broker).restore_part("logs"));
    cluster.start(&[0, 1, 3, 4]);
    way.go_on_without(cluster, 2);
    cluster.await_status(0, &["Failing.", "Broker 2 is dead", "came back with"]);
    newer
}

#[test]
fn two_restored_disks_wait_for_the_third_copy() {
    wait_for_the_third_copy(Way::Setting);
}

#[test]
fn two_restored_disks_wait_even_for_a_copy_that_is_gone() {
    wait_for_the_third_copy(Way::Command);
}

fn wait_for_the_third_copy(way: Way) {
    without_load(5, |cluster| {
        let newer = restore_two_of_three(cluster, way);
        sleep(Duration::from_secs(8));
        cluster.await_status(0, &["Failing.", "came back with"]);
        cluster.start(&[2]);
        cluster.run(0, "status --wait 60");
        assert_eq!(cluster.consume(0, "t").len(), 1 + newer.len());
    });
}

#[test]
fn the_last_copy_is_set_aside_when_two_old_disks_have_outvoted_it() {
    outvote_the_last_copy(Way::Setting);
}

#[test]
fn the_last_copy_is_set_aside_when_an_operator_has_given_it_up() {
    outvote_the_last_copy(Way::Command);
}

fn outvote_the_last_copy(way: Way) {
    without_load(5, |cluster| {
        let lost = restore_two_of_three(cluster, way);
        cluster.run(0, "force-leader t --yes");
        cluster.await_status(0, &["Every partition takes writes", "Broker 2 is dead"]);
        cluster.run(0, "losses acknowledge");
        cluster.produce(0, "t", &values("y", 10));

        cluster.start(&[2]);
        await_metric(cluster, "shoal_cluster_losses", 1.0);
        await_metric(cluster, "shoal_set_aside_files{records=\"committed\"}", 1.0);
        assert!(cluster.read_set_aside(2) == lost, "the file does not hold the records that were cut");
        acknowledge(cluster, 2, "broker 2 held committed records");
        await_metric(cluster, "shoal_cluster_losses", 0.0);

        // The file outlasts a restart, and raises no second alarm.
        cluster.cut_power(&[2]);
        cluster.start(&[2]);
        cluster.await_status(2, &["Healthy.", "set aside on broker 2"]);
        assert_eq!(cluster.read_set_aside(2).len(), lost.len());
    });
}

#[test]
fn a_single_copy_that_comes_back_blank_waits_for_its_disk_or_for_an_operator() {
    without_load(3, |cluster| {
        create(cluster, &[1]);
        let start_unmounted = |cluster: &mut Cluster| {
            cluster.stop(1);
            cluster.disk(1).unmount("logs");
            cluster.start(&[1]);
            cluster.await_status(0, &["Failing.", "waiting for a disk to be mounted again"]);
        };
        start_unmounted(cluster);
        cluster.stop(1);
        cluster.disk(1).mount_again("logs");
        cluster.start(&[1]);
        cluster.run(0, "status --wait 60");
        assert_eq!(cluster.consume(0, "t"), ["probe"]);

        start_unmounted(cluster);
        assert!(cluster.run(0, "force-leader --yes").contains("every acknowledged write"));
        acknowledge(cluster, 0, "operator's override");
        cluster.produce(0, "t", &values("meanwhile", 5));
        assert_eq!(cluster.consume(0, "t"), values("meanwhile", 5));
    });
}

#[test]
fn a_topic_that_rolled_back_metadata_has_forgotten_is_set_aside_and_no_new_topic_inherits_it() {
    without_load(3, |cluster| {
        let all = cluster.everyone();
        cluster.await_voters(3);
        all.iter().for_each(|&broker| cluster.back_up(broker));
        let forgotten = values("v", 1000);
        cluster.run(0, "topic create t --partitions 1");
        cluster.produce(0, "t", &forgotten);
        cluster.cut_power(&all);

        // Broker 2 meets its old logs only after their topic's id has been given out again.
        all.iter().for_each(|&broker| cluster.disk(broker).restore_part("metadata"));
        cluster.disk(2).unmount("logs");
        cluster.start(&all);
        cluster.await_status(0, &["2 loss alarms"]);
        cluster.run(0, "topic create heir --partitions 1");
        cluster.stop(2);
        cluster.disk(2).mount_again("logs");
        cluster.start(&[2]);

        acknowledge(cluster, 0, "broker 2 held committed records");
        all.iter().for_each(|&broker| assert_eq!(cluster.read_set_aside(broker), forgotten));
        assert_eq!(cluster.consume(0, "heir"), [""; 0]);
    });
}

#[test]
fn a_copy_that_was_rebuilt_elsewhere_is_set_aside_if_the_others_have_been_lost_since() {
    without_load(5, |cluster| {
        cluster.await_voters(5);
        create(cluster, &[0, 2, 4]);
        cluster.produce(0, "t", &values("v", 1000));
        let held = cluster.consume(0, "t");
        sleep(SETTLED);
        cluster.kill(&[4]);
        cluster.run(0, "drain 4");

        let others = cluster.running();
        cluster.kill(&others);
        others.iter().for_each(|&broker| cluster.disk(broker).unmount("logs"));
        cluster.start(&others);
        cluster.await_status(0, &["Failing.", "waiting for a disk to be mounted again"]);
        cluster.await_unready(0, "copies are behind");
        assert!(cluster.run(0, "force-leader --yes").contains("every acknowledged write"));

        // Had it been up, the override would have fallen back on it.
        cluster.start(&[4]);
        cluster.await_status(0, &["set aside on broker 4"]);
        assert_eq!(cluster.read_set_aside(4), held);
        acknowledge(cluster, 0, "operator's override");
    });
}

/// Three are rolled back and one is empty. The fifth has another history from then on, which it must give up.
#[test]
fn a_topic_that_four_of_five_voters_have_forgotten_is_set_aside() {
    forget_a_topic_on_four_of_five(Way::Setting);
}

#[test]
fn a_forgotten_topic_is_set_aside_once_the_fifth_voter_is_gone() {
    forget_a_topic_on_four_of_five(Way::Command);
}

fn forget_a_topic_on_four_of_five(way: Way) {
    without_load(5, |cluster| {
        way.prepare(cluster);
        let all = cluster.everyone();
        cluster.await_voters(5);
        cluster.run(0, "topic create earlier --partitions 1");
        cluster.produce(0, "earlier", &values("v", 1));
        all.iter().for_each(|&broker| cluster.back_up(broker));
        create(cluster, &[0, 1, 2]);
        cluster.produce(0, "t", &values("v", 1000));
        let forgotten = cluster.consume(0, "t");
        cluster.cut_power(&all);

        [0, 1, 3].into_iter().for_each(|broker| cluster.disk(broker).restore_part("metadata"));
        cluster.disk(2).unmount("metadata");
        cluster.start(&[0, 1, 2, 3]);
        way.go_on_without(cluster, 4);
        cluster.await_status(0, &["3 loss alarms"]);
        (0..3).for_each(|broker| assert_eq!(cluster.read_set_aside(broker), forgotten));

        cluster.disk(4).unmount("metadata");
        cluster.start(&[4]);
        acknowledge(cluster, 0, "held committed records");
    });
}
