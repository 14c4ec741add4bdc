//! Creating and deleting topics.

use kafka_protocol::ResponseError::{
    InvalidPartitions, InvalidReplicationFactor, InvalidTopicException, TopicAlreadyExists,
    UnknownTopicOrPartition,
};

use crate::harness::{Cluster, FAILOVER, Folder, PATIENCE, new_topic};
use crate::kcat::Kcat;

#[test]
fn a_topic_that_is_deleted_and_made_again_starts_empty() {
    let (mut cluster, folder) = (Cluster::of(3), Folder::new());
    let kcat = Kcat { folder: &folder, bootstrap: cluster.bootstrap(), topic: "trips" };
    cluster.create_topic("trips", 1);
    kcat.produce(0..100, &[]);

    cluster.ask(async |client| client.delete_topic("trips").await).unwrap();
    cluster.await_all("that the topic is gone", PATIENCE, |view| !view.has_topic("trips")).unwrap();
    cluster.create_topic("trips", 1);
    assert_eq!(cluster.end_offset("trips"), 0);
    kcat.produce(0..10, &[]);
    kcat.expect(0..10);
}

#[test]
fn impossible_requests_get_kafkas_errors() {
    let mut cluster = Cluster::of(3);
    cluster.create_topic("trips", 1);
    let impossible = [
        (new_topic("trips", 1, 3), TopicAlreadyExists),
        (new_topic("four-copies", 1, 4), InvalidReplicationFactor),
        (new_topic("no-partitions", 0, 3), InvalidPartitions),
        (new_topic("../escape", 1, 3), InvalidTopicException),
    ];
    for (topic, expected) in impossible {
        let refusal = cluster.ask(async |client| client.create_topic(&topic).await).unwrap_err();
        assert_eq!(refusal.code(), Some(expected), "{topic:?}");
    }
    let refusal = cluster.ask(async |client| client.delete_topic("unknown").await).unwrap_err();
    assert_eq!(refusal.code(), Some(UnknownTopicOrPartition));
}

#[test]
fn consume_reads_from_the_only_copy_left() {
    let mut cluster = Cluster::of(5);
    cluster.create_topic("trips", 1);
    cluster.shell("echo Oslo | shoal produce trips && shoal consume trips");
    let described = cluster.shell("shoal topic describe trips --json");
    let copies = serde_json::from_str::<serde_json::Value>(&described).unwrap()[0]["copies"].take();
    let doomed = [0, 1].map(|nth| copies[nth].as_u64().unwrap() as u16);
    cluster.shell("until shoal status | grep 'voters *0, 1, 2, 3, 4'; do sleep 0.1; done");
    // Followers hear that the last write is committed some 25 ms later, and no request shows when they have.
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.kill(&doomed);
    cluster.await_all("a new leader", FAILOVER, |view| view.is_led_without(&doomed)).unwrap();
    assert_eq!(cluster.shell("shoal consume trips"), "Oslo\n");
}
