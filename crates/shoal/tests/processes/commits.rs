//! A committed offset never goes back, while groups commit as fast as they can and brokers are killed.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::thread;
use std::time::Duration;

use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::{GroupId, OffsetCommitRequest, TopicName};
use shoal_client::{BrokerId, Client, Config, Target};

use crate::group::{committed, coordinator};
use crate::harness::{Cluster, PATIENCE, eventually};

const GROUPS: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
const PARTITIONS: i32 = 50;

#[test]
fn offsets_only_grow_through_the_kill_of_each_broker_and_of_all_at_once() {
    let mut cluster = Cluster::of(3);
    cluster.create_topic("trips", PARTITIONS);
    let (acknowledged, done) = (GROUPS.map(|_| AtomicI64::new(0)), AtomicBool::new(false));
    thread::scope(|scope| {
        let _done = SetOnDrop(&done);
        let groups = Vec::from_iter(GROUPS.iter().zip(&acknowledged).map(|(group, acknowledged)| {
            let (config, done) = (Config::new(cluster.layout().bootstrap()), &done);
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            scope.spawn(move || runtime.block_on(commit_and_check(config, group, acknowledged, done)))
        }));
        let await_progress = || {
            let goals = acknowledged.each_ref().map(|count| count.load(Relaxed) + 100);
            eventually("every group to commit", || {
                assert!(!groups.iter().any(|group| group.is_finished()), "a group's check failed");
                acknowledged.iter().zip(goals).all(|(count, goal)| count.load(Relaxed) >= goal)
            });
        };
        await_progress();
        for victims in [&[0][..], &[1], &[2], &[0, 1, 2]] {
            cluster.kill(victims);
            if victims.len() == 1 {
                await_progress();
            }
            cluster.revive(victims).unwrap();
            cluster
                .await_all("all in sync", PATIENCE, |view| view.live_brokers() == 3 && view.is_in_sync())
                .unwrap();
            await_progress();
        }
    });
}

/// Each attempt has a higher offset than the last, and one that failed may still have taken effect.
async fn commit_and_check(config: Config, group: &'static str, acknowledged: &AtomicI64, done: &AtomicBool) {
    let client = Client::new(Config { request_timeout: PATIENCE, ..config });
    let (mut offset, mut floor) = (0, 0);
    while !done.load(Relaxed) {
        tokio::time::sleep(Duration::from_millis(10)).await;
        let Some(at) = coordinator(&client, group).await else { continue };
        // It commits only after a read, or a new commit would hide the loss of an old one.
        while let Some(sum) = committed(&client, at, group, "trips").await.filter(|_| !done.load(Relaxed)) {
            assert!(
                (floor..=offset * i64::from(PARTITIONS)).contains(&sum),
                "{group} read {sum} after {floor}"
            );
            (offset, floor) = (offset + 1, sum);
            if commit(&client, at, group, offset).await == Some(true) {
                floor = offset * i64::from(PARTITIONS);
                acknowledged.fetch_add(1, Relaxed);
            }
        }
    }
}

async fn commit(client: &Client, at: BrokerId, group: &'static str, offset: i64) -> Option<bool> {
    let position = OffsetCommitRequestPartition::default().with_committed_offset(offset);
    let partitions = (0..PARTITIONS).map(|index| position.clone().with_partition_index(index)).collect();
    let topic =
        OffsetCommitRequestTopic::default().with_name(TopicName("trips".into())).with_partitions(partitions);
    let request =
        OffsetCommitRequest::default().with_group_id(GroupId(group.into())).with_topics(vec![topic]);
    let response = client.call_once(Target::Broker(at), &request).await.ok()?;
    Some(response.topics[0].partitions.iter().all(|partition| partition.error_code == 0))
}

/// So that the groups stop even if the test fails.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
