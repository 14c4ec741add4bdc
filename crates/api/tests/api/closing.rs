//! How connections end, and what ends with them.

use shoal_kafka_codec::messages::{ApiVersionsRequest, ListOffsetsRequest, MetadataRequest};
use shoal_status::Modes;

use crate::cluster::{Broker, Client, Cluster};
use crate::requests::{produce, small, topic};
use crate::samples::{add, of};

fn closed_at(cluster: &mut Cluster, broker: usize) -> Vec<(&'static str, u64)> {
    let Broker { api, replicas, .. } = &mut cluster.brokers[broker];
    let mut closed = api.load(cluster.now, replicas.handle(), Modes::default()).closed_connections;
    closed.retain(|&(_, count)| count > 0);
    closed
}

/// Its client has meant another broker, so it is closed a second later.
fn misrouted(cluster: &mut Cluster, broker: usize) -> Client {
    let ours = ApiVersionsRequest::default().with_cluster_id(Some(cluster.image.cluster.to_string().into()));
    let client = cluster.connect(broker);
    assert_eq!(cluster.call(client, 5, &ours.with_node_id(99)).error_code, 0);
    client
}

#[test]
fn each_connection_is_counted_once_under_its_first_reason() {
    let mut cluster = Cluster::new(1);
    let (leaving, drained, lost) = (cluster.connect(2), cluster.connect(2), misrouted(&mut cluster, 2));
    for _ in 0..2 {
        cluster.send(drained, 9, &produce(&[(0, &small())]).with_acks(0));
    }
    cluster.wait(1000);
    [leaving, drained, lost].into_iter().for_each(|client| cluster.hang_up(client));
    assert_eq!(
        closed_at(&mut cluster, 2),
        [("gone", 1), ("misrouted", 1), ("unacknowledged_write_failed", 1)]
    );
}

#[test]
fn a_timer_ends_with_its_connection() {
    let mut cluster = Cluster::new(1);
    let client = misrouted(&mut cluster, 0);
    assert!(cluster.brokers[0].deadline().is_some());
    cluster.hang_up(client);
    assert_eq!(cluster.brokers[0].deadline(), None);
}

#[test]
fn a_look_up_ends_when_the_broker_closes_its_connection() {
    let mut cluster = Cluster::new(1);
    let client = misrouted(&mut cluster, 0);
    cluster.silent = true;
    let request = of(|it: &mut ListOffsetsRequest| {
        add(&mut it.topics).name = topic();
        add(&mut it.topics[0].partitions).timestamp = -1;
    });
    cluster.send(client, 7, &request);
    cluster.wait(990);
    assert!(cluster.frame(client).is_none() && cluster.closed.is_empty());
    cluster.wait(10);
    assert_eq!((&cluster.closed[..], cluster.brokers[0].deadline()), (&[client.id][..], None));
}

#[test]
fn a_close_that_franz_go_would_take_for_a_missing_login_is_a_reset() {
    for (software, has_had_an_answer, is_reset) in [
        ("kgo", false, true),
        ("rpk", false, true),
        ("kgo", true, false),
        ("apache-kafka-java", false, false),
    ] {
        let mut cluster = Cluster::new(1);
        let client = misrouted(&mut cluster, 0);
        cluster.call(client, 3, &ApiVersionsRequest::default().with_client_software_name(software.into()));
        if has_had_an_answer {
            cluster.call(client, 12, &MetadataRequest::default());
        }
        cluster.wait(1000);
        assert_eq!(
            (&cluster.closed[..], !cluster.reset.is_empty()),
            (&[client.id][..], is_reset),
            "{software}"
        );
    }
}
