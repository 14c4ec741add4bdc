//! Changes while the audit log is behind.

use std::sync::Arc;

use shoal_api::AuditProgress;
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::create_topics_request::CreatableTopic;
use shoal_kafka_codec::messages::offset_delete_request::{
    OffsetDeleteRequestPartition, OffsetDeleteRequestTopic,
};
use shoal_kafka_codec::messages::{
    CreateTopicsRequest, DeleteGroupsRequest, OffsetDeleteRequest, OffsetFetchRequest, TopicName,
};
use shoal_metadata::Delta;

use crate::cluster::{Client, Cluster};
use crate::groups::{commit, group, with_groups};
use crate::locked::locked_api;
use crate::requests::topic;

fn audited() -> (Cluster, Arc<AuditProgress>) {
    let (mut cluster, log) = (Cluster::new(1), Arc::<AuditProgress>::default());
    cluster.brokers[0].api = locked_api(0, log.clone());
    cluster.show_image(0, &Delta::everything());
    (cluster, log)
}

fn ask_for_a_change_behind(bytes: usize) -> (Cluster, Client, Arc<AuditProgress>) {
    let (mut cluster, log) = audited();
    log.note_queued(bytes);
    let topic = CreatableTopic::default()
        .with_name(TopicName("new".into()))
        .with_num_partitions(1)
        .with_replication_factor(1);
    let client = cluster.connect_as("ops");
    cluster.send(client, 7, &CreateTopicsRequest::default().with_topics(vec![topic]));
    cluster.wait(1000);
    assert!(cluster.asked.is_empty(), "the change went ahead of its line");
    (cluster, client, log)
}

#[test]
fn a_change_waits_until_its_line_is_written_or_the_log_has_failed() {
    for written in [100, 0] {
        let (mut cluster, _, log) = ask_for_a_change_behind(100);
        log.note_written(written);
        cluster.wait(10);
        assert_eq!(cluster.asked.len(), 1);
    }
}

#[test]
fn a_change_whose_line_stays_unwritten_is_refused_and_never_made() {
    let (mut cluster, client, log) = ask_for_a_change_behind(100);
    cluster.wait(5000);
    let answer = cluster.receive::<CreateTopicsRequest>(client, 7).unwrap();
    assert_eq!(answer.topics[0].error_code, ErrorCode::RequestTimedOut.code());
    log.note_written(100);
    cluster.wait(10);
    assert!(cluster.asked.is_empty());
}

#[test]
fn nothing_is_added_to_a_log_that_is_far_behind() {
    let (cluster, client, _) = ask_for_a_change_behind(17 << 20);
    assert!(cluster.has_closed(client));
}

fn has_offset(cluster: &mut Cluster) -> bool {
    let client = cluster.connect_as("ops");
    let all = OffsetFetchRequest::default().with_group_id(group()).with_topics(None);
    !cluster.call(client, 7, &all).topics.is_empty()
}

fn check_deletion<R: shoal_kafka_codec::Request>(request: &R, error: fn(R::Response) -> i16) {
    let (done, refused) = (Some(0), Some(ErrorCode::RequestTimedOut.code()));
    for (stall_ms, written, answer) in [(0, 100, done), (0, 0, done), (5000, 100, refused), (0, 100, None)] {
        let (cluster, log) = audited();
        let mut cluster = with_groups(cluster);
        let client = cluster.connect_as("ops");
        cluster.call(client, 8, &commit(&[(0, 0)]));
        log.note_queued(100);
        cluster.send(client, 0, request);
        cluster.wait(1000 + stall_ms);
        assert!(has_offset(&mut cluster), "the deletion went ahead of its line");
        if answer.is_none() {
            cluster.give_up(client);
        }
        log.note_written(written);
        cluster.wait(1000);
        assert_eq!(has_offset(&mut cluster), answer != done);
        if answer.is_some() {
            assert_eq!(cluster.receive::<R>(client, 0).map(error), answer);
        }
    }
}

#[test]
fn a_deletion_of_groups_waits_for_its_line() {
    let request = DeleteGroupsRequest::default().with_groups_names(vec![group()]);
    check_deletion(&request, |answer| answer.results[0].error_code);
}

#[test]
fn a_deletion_of_offsets_waits_for_its_line() {
    let named = OffsetDeleteRequestTopic::default()
        .with_name(topic())
        .with_partitions(vec![OffsetDeleteRequestPartition::default()]);
    let request = OffsetDeleteRequest::default().with_group_id(group()).with_topics(vec![named]);
    check_deletion(&request, |answer| answer.error_code);
}
