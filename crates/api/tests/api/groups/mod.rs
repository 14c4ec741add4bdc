//! Consumer groups. Broker 0 coordinates at first, and broker 1 can take over.

mod bounds;
mod classic;
mod consumer;
mod late_commits;
mod offsets;

use shoal_base::{BrokerId, PartitionId};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use shoal_kafka_codec::messages::*;
use shoal_metadata::{Partition, Record, Topic};
use shoal_status::UNLISTED_TAG;
use uuid::Uuid;

pub use self::consumer::join_request;
use crate::cluster::{Cluster, TOPIC};

const OK: i16 = 0;

pub fn group() -> GroupId {
    GroupId("dispatch".into())
}

pub fn cluster(partitions: usize) -> Cluster {
    with_groups(Cluster::new(partitions))
}

pub fn with_groups(mut cluster: Cluster) -> Cluster {
    cluster.create(Topic::OF_GROUPS, Uuid::from_u128(1), 50);
    cluster
}

fn home(cluster: &Cluster) -> PartitionId {
    shoal_groups::home_of(&cluster.image, &group()).unwrap()
}

pub fn succession(cluster: &Cluster, leader: i32) -> Record {
    let before = cluster.image.partition(home(cluster)).unwrap().clone();
    let (leader, epoch, version) = (Some(BrokerId(leader)), before.epoch.next(), before.version + 1);
    Record::PartitionChanged(home(cluster), Partition { leader, epoch, version, ..before })
}

fn move_coordinator(cluster: &mut Cluster, to: i32) {
    cluster.commit([succession(cluster, to)]);
    cluster.wait(100);
}

/// As an outsider.
pub fn commit(offsets: &[(i32, i64)]) -> OffsetCommitRequest {
    let partitions = offsets.iter().map(|&(index, offset)| {
        OffsetCommitRequestPartition::default().with_partition_index(index).with_committed_offset(offset)
    });
    let topic = OffsetCommitRequestTopic::default().with_name(TopicName(TOPIC.into()));
    OffsetCommitRequest::default()
        .with_group_id(group())
        .with_topics(vec![topic.with_partitions(partitions.collect())])
}

fn commit_as(cluster: &mut Cluster, broker: usize, member: &str, epoch: i32, partition: i32) -> i16 {
    let request = commit(&[(partition, 1)]).with_member_id(member.to_owned().into());
    cluster.ask(broker, 9, &request.with_generation_id_or_member_epoch(epoch)).topics[0].partitions[0]
        .error_code
}

/// Each group's name, state and type.
fn listed(cluster: &mut Cluster, broker: usize) -> Vec<String> {
    let response = cluster.ask(broker, 5, &ListGroupsRequest::default());
    assert_eq!(response.error_code, OK);
    response
        .groups
        .iter()
        .map(|it| format!("{} {} {}", *it.group_id, it.group_state, it.group_type))
        .collect()
}

#[test]
fn the_first_use_of_a_group_creates_the_topic() {
    let mut cluster = Cluster::new(1);
    let find = FindCoordinatorRequest::default().with_key(group().0);
    for _ in 0..2 {
        assert_eq!(cluster.ask(0, 0, &find).error_code, ErrorCode::CoordinatorNotAvailable.code());
    }
    assert_eq!(cluster.asked.len(), 1);

    cluster.create(Topic::OF_GROUPS, Uuid::from_u128(1), 50);
    move_coordinator(&mut cluster, 1);
    assert_eq!(cluster.ask(2, 0, &find).host.as_str(), "host1");
}

/// The next coordinator is asked before the move, and the last one after it.
#[test]
fn lists_that_a_moving_group_slips_between_say_that_they_do_not_cover_it() {
    let unlisted = |cluster: &mut Cluster, broker, name: &'static str| {
        let request = ListGroupsRequest::default().with_unknown_tagged_field(UNLISTED_TAG, name.into());
        let tags = cluster.ask(broker, 5, &request).unknown_tagged_fields;
        u64::from_be_bytes(tags[&UNLISTED_TAG][..].try_into().unwrap())
    };
    for name in ["", "dispatch"] {
        let mut cluster = cluster(1);
        let before = unlisted(&mut cluster, 1, name);
        move_coordinator(&mut cluster, 1);
        let [old, new] = [0, 1].map(|broker| unlisted(&mut cluster, broker, name));
        assert_eq!((before & old, new & old), (1 << home(&cluster).index, 0));
        assert!(cluster.ask(1, 5, &ListGroupsRequest::default()).unknown_tagged_fields.is_empty());
    }
}
