//! Kafka's configs of topics and brokers, with librdkafka and Kafka's own tools.

use std::process::Command;

use crate::foreign::{fetched, source};
use crate::harness::{Cluster, Expect, eventually};

const CONFIGS: &str = "ConfigCommand";

fn librdkafka(cluster: &Cluster, function: &str) -> String {
    let mut python = Command::new("python3");
    python.env("PYTHONPATH", fetched("python-client")).arg(source("clients/python/configs.py"));
    cluster.folder.start(function, python.args([function, &cluster.bootstrap()])).succeeds()
}

#[test]
fn all_of_kafkas_topic_configs_are_taken_and_a_broker_tells_what_tools_read() {
    librdkafka(&Cluster::of(1), "all_are_taken_and_told");
}

#[test]
fn one_copy_takes_writes_despite_a_minimum_of_two() {
    let cluster = Cluster::of(3);
    librdkafka(&cluster, "one_copy_takes_writes");
    let status = cluster.shell("shoal status");
    assert!(status.contains("Healthy"), "{status}");
}

#[test]
fn batches_are_stored_in_their_topics_codec() {
    let cluster = Cluster::of(1);
    librdkafka(&cluster, "batches_are_recompressed");
    let sizes = ["uncompressed", "zstd"].map(|topic| {
        let dirs = cluster.tool("LogDirsCommand", &format!("--describe --topic-list {topic}"), &[]);
        dirs.split(r#""size":"#).nth(1).and_then(|it| it.split(',').next()?.parse::<u64>().ok()).unwrap()
    });
    assert!(sizes[0] > 3_000_000 && sizes[1] < 100_000, "{sizes:?}");
}

#[test]
fn a_replaced_value_goes_by_the_longest_compaction_lag() {
    librdkafka(&Cluster::of(1), "compaction_has_a_deadline");
}

#[test]
fn topics_follow_the_clusters_defaults_unless_they_have_their_own() {
    let cluster = Cluster::of(3);
    librdkafka(&cluster, "before_the_default");
    let defaults = "log.retention.ms=1000,log.cleanup.policy=[compact,delete],default.replication.factor=2";
    cluster.tool(CONFIGS, &format!("--broker-defaults --alter --add-config {defaults}"), &["Completed"]);
    librdkafka(&cluster, "under_the_default");
    cluster.shell("shoal topic create later");
    cluster.tool("TopicCommand", "--describe --topic later", &["ReplicationFactor: 2", "retention.ms=1000"]);
}

#[test]
fn deletion_can_be_forbidden_and_shorter_sessions_allowed() {
    let cluster = Cluster::of(1);
    cluster.shell("shoal topic create trips");
    assert!(librdkafka(&cluster, "join_with_a_short_session").contains("INVALID_SESSION_TIMEOUT"));
    cluster.shell("shoal settings set group.min.session.timeout.ms=1000 'Delete.Topic.Enable = False'");
    assert!(librdkafka(&cluster, "join_with_a_short_session").contains("joined"));
    let refusal = cluster.start_tool("TopicCommand", "--delete --topic trips", "").fails();
    assert!(refusal.contains("TopicDeletionDisabledException"), "{refusal}");
    cluster.shell("shoal settings unset DELETE.TOPIC.ENABLE && shoal topic delete trips --yes");
}

/// Without ListConfigResources, the tool fails on a kind that has no entries.
#[test]
fn kafkas_tool_lists_what_has_configs() {
    Cluster::of(1).tool(CONFIGS, "--entity-type client-metrics --describe", &[]);
}

#[test]
fn an_event_names_the_topic_for_which_a_producer_waits() {
    let cluster = Cluster::of(1);
    let _producer = cluster.start_tool("ConsoleProducer", "--topic tirps", "Oslo\n");
    eventually("the event", || cluster.shell("shoal events").contains("keep asking for topic tirps"));
}
