//! Changes while the audit log is behind.

use std::sync::Arc;

use shoal_api::AuditProgress;
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::create_topics_request::CreatableTopic;
use shoal_kafka_codec::messages::{CreateTopicsRequest, TopicName};
use shoal_metadata::Delta;

use crate::cluster::{Client, Cluster};
use crate::locked::locked_api;

fn ask_for_a_change_behind(bytes: usize) -> (Cluster, Client, Arc<AuditProgress>) {
    let (mut cluster, log) = (Cluster::new(1), Arc::<AuditProgress>::default());
    cluster.brokers[0].api = locked_api(0, log.clone());
    cluster.show_image(0, &Delta::everything());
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
