//! The official Java client, with its stock settings. `tests/java/Client.java` does its own checking.

use shoal_local_cluster::Process;

use crate::foreign;
use crate::harness::{Cluster, Expect};

fn java(cluster: &Cluster, arguments: &[&str]) -> Process {
    let mut java = foreign::java("java-client");
    cluster
        .folder
        .start("java", java.arg(foreign::source("java/Client.java")).arg(cluster.bootstrap()).args(arguments))
}

#[test]
fn producers_of_every_codec_and_a_consumer_carry_on_when_a_leader_is_killed() {
    let mut cluster = Cluster::of(3);
    cluster.create_topic("trips", 6);
    let stop = cluster.folder.join("stop");
    let mut client = java(&cluster, &["stream", "trips", stop.to_str().unwrap()]);
    client.prints("streaming");
    cluster.kill_a_leader();
    std::fs::write(stop, "").unwrap();
    client.succeeds();
}

#[test]
fn a_consumer_reads_in_its_rack_and_carries_on_when_that_follower_is_killed() {
    let mut cluster = Cluster::of(3);
    cluster.create_topic("trips", 1);
    let (stop, follower) = (cluster.folder.join("stop"), cluster.a_follower());
    let mut client =
        java(&cluster, &["stream", "trips", stop.to_str().unwrap(), &cluster.layout().rack(follower)]);
    client.prints("streaming");
    cluster.await_consumers_at(follower);
    cluster.kill(&[follower]);
    std::fs::write(stop, "").unwrap();
    client.succeeds();
}

#[test]
fn the_admin_client_describes_the_cluster_and_creates_and_deletes_a_topic() {
    java(&Cluster::of(3), &["administer"]).succeeds();
}
