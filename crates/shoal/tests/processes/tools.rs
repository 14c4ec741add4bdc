//! Kafka's own tools, unchanged. Each is the class that its script in Kafka's `bin` starts.

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};

use shoal_local_cluster::Process;

use crate::foreign::java;
use crate::harness::{Cluster, Expect, PATIENCE, eventually};

const TOPICS: &str = "TopicCommand";
const CONFIGS: &str = "ConfigCommand";
const FEATURES: &str = "FeatureCommand";
const GROUPS: &str = "consumer.group.ConsumerGroupCommand";
const CONSUMER: &str = "consumer.ConsoleConsumer";
const REASSIGN: &str = "reassign.ReassignPartitionsCommand";

impl Cluster {
    pub fn start_tool(&self, class: &str, arguments: &str, input: &str) -> Process {
        static RUNS: AtomicU32 = AtomicU32::new(0);
        let name = format!("tool-{}", RUNS.fetch_add(1, Ordering::Relaxed));
        let (java, input) = (java("java-tools"), self.file(&name, input));
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"exec "$@" < "$0""#, &input]).arg(java.get_program()).args(java.get_args());
        shell.arg(format!("org.apache.kafka.tools.{class}")).args(["--bootstrap-server", &self.bootstrap()]);
        self.folder.start(&name, shell.args(arguments.split_whitespace()))
    }

    /// Runs a tool, and expects these texts in what it prints. Each run of white space counts as one space.
    #[track_caller]
    pub fn tool(&self, class: &str, arguments: &str, expected: &[&str]) -> String {
        let output = self.start_tool(class, arguments, "").succeeds();
        let words = Vec::from_iter(output.split_whitespace()).join(" ");
        // Some tools print a failure and still end well.
        let is_clean = !words.contains("Exception") && !words.contains("Error");
        assert!(
            is_clean && expected.iter().all(|text| words.contains(text)),
            "{arguments}: {expected:?}\n{output}"
        );
        words
    }

    fn type_in(&self, topic: &str, lines: &str) {
        self.start_tool("ConsoleProducer", &format!("--topic {topic}"), lines).succeeds();
    }

    pub fn file(&self, name: &str, text: &str) -> String {
        let path = self.folder.join(name);
        fs::write(&path, text).unwrap();
        path.to_str().unwrap().to_owned()
    }
}

#[test]
fn topics_are_created_grown_and_deleted() {
    let cluster = Cluster::of(3);
    let create = "--create --topic trips --partitions 2 --replication-factor 3 --config retention.ms=7000";
    cluster.tool(TOPICS, create, &["Created topic trips."]);
    cluster.tool(TOPICS, "--alter --topic trips --partitions 5", &[]);
    cluster.tool(TOPICS, "--describe", &["PartitionCount: 5 ReplicationFactor: 3", "retention.ms=7000"]);
    cluster.tool(TOPICS, "--delete --topic trips", &[]);
    assert!(!cluster.tool(TOPICS, "--list", &[]).contains("trips"));
}

#[test]
fn the_cluster_version_is_a_feature() {
    let cluster = Cluster::of(1);
    cluster.tool(
        FEATURES,
        "describe",
        &["Feature: shoal.version SupportedMinVersion: 11", "FinalizedVersionLevel: 13"],
    );
    cluster.tool(FEATURES, "upgrade --feature shoal.version=13", &["shoal.version was upgraded to 13"]);
    let refusal = cluster.start_tool(FEATURES, "upgrade --feature shoal.version=99", "").fails();
    assert!(refusal.contains("Cluster version 99 is not supported by broker 0"), "{refusal}");
    assert!(cluster.shell("shoal raise-version 13; ! shoal raise-version 12").contains("cannot be lowered"));
}

#[test]
fn configs_of_a_topic_and_of_the_cluster_are_changed() {
    let mut cluster = Cluster::of(3);
    cluster.create_topic("trips", 1);
    cluster.tool(CONFIGS, "--topic trips --alter --add-config cleanup.policy=compact", &["Completed"]);
    cluster.tool(CONFIGS, "--topic trips --describe", &["cleanup.policy=compact"]);
    cluster.tool(CONFIGS, "--broker-defaults --alter --add-config num.partitions=7", &["Completed"]);
    cluster.tool(CONFIGS, "--broker-defaults --describe", &["num.partitions=7"]);
    let refusal = cluster
        .start_tool(CONFIGS, "--topic trips --alter --add-config unclean.leader.election.enable=true", "")
        .fails();
    assert!(refusal.contains("InvalidConfigurationException"), "{refusal}");
}

#[test]
fn records_are_typed_in_counted_deleted_and_printed() {
    let mut cluster = Cluster::of(3);
    cluster.create_topic("trips", 1);
    cluster.type_in("trips", "Oslo\nRiga\nBern\n");
    cluster.tool("GetOffsetShell", "--topic trips", &["trips:0:3"]);
    let cut = cluster
        .file("cut.json", r#"{"version":1,"partitions":[{"topic":"trips","partition":0,"offset":1}]}"#);
    cluster.tool("DeleteRecordsCommand", &format!("--offset-json-file {cut}"), &["trips-0 low_watermark: 1"]);
    cluster.tool("GetOffsetShell", "--topic trips --time earliest", &["trips:0:1"]);
    cluster.tool(CONSUMER, "--topic trips --from-beginning --max-messages 2", &["Riga Bern"]);
    let dirs = cluster.tool("LogDirsCommand", "--describe --topic-list trips", &[]);
    assert_eq!(dirs.matches(r#""partition":"trips-0""#).count(), 3, "{dirs}");
    let request = shoal_kafka_codec::messages::DescribeLogDirsRequest::default();
    let told =
        cluster.ask(async |client| client.call(shoal_client::Target::Any, &request, Ok).await).unwrap();
    let (usable, total) = (told.results[0].usable_bytes, told.results[0].total_bytes);
    assert!(1 << 20 < usable && usable < total, "{usable} of {total}");
}

#[test]
fn a_classic_group_is_described_reset_and_deleted() {
    manages_a_group("classic", "range");
}

#[test]
fn a_consumer_group_is_described_reset_and_deleted() {
    manages_a_group("consumer", "uniform");
}

fn manages_a_group(protocol: &str, assignor: &str) {
    let mut cluster = Cluster::of(3);
    cluster.create_topic("trips", 1);
    cluster.type_in("trips", "Oslo\nRiga\nBern\n");
    let member = format!("--topic trips --group dispatch --command-property group.protocol={protocol}");
    let mut consumer = cluster.start_tool(CONSUMER, &format!("{member} --from-beginning"), "");
    cluster.await_committed("dispatch", "trips", 3);
    cluster.tool(GROUPS, &format!("--list --state stable --type {protocol}"), &["dispatch"]);
    cluster.tool(GROUPS, "--describe --group dispatch", &["dispatch trips 0 3 3 0", "console-consumer"]);
    cluster.tool(GROUPS, "--describe --group dispatch --state", &[&format!("{assignor} Stable 1")]);
    consumer.signal(rustix::process::Signal::TERM);
    eventually("the consumer to leave", || consumer.exit_status().is_some());

    cluster.tool(
        GROUPS,
        "--reset-offsets --group dispatch --topic trips --to-offset 2 --execute",
        &["trips 0 2"],
    );
    cluster.tool(CONSUMER, &format!("{member} --max-messages 1"), &["Bern"]);
    cluster.tool(GROUPS, "--delete-offsets --group dispatch --topic trips", &["trips 0 Successful"]);
    cluster.await_committed("dispatch", "trips", 0);
    cluster.tool(GROUPS, "--delete --group dispatch", &["was successful"]);
    assert!(!cluster.tool(GROUPS, "--list", &[]).contains("dispatch"));
}

#[test]
fn a_partition_is_reassigned_and_its_preferred_leader_elected() {
    let mut cluster = Cluster::of(4);
    cluster.tool(CONFIGS, "--broker-defaults --alter --add-config auto.leader.rebalance.enable=false", &[]);
    cluster.tool(TOPICS, "--create --topic trips --replica-assignment 0:1:2", &[]);
    cluster.type_in("trips", "Oslo\n");
    let plan = r#"{"version":1,"partitions":[{"topic":"trips","partition":0,"replicas":[3,0,1]}]}"#;
    let plan = format!("--reassignment-json-file {}", cluster.file("plan.json", plan));
    cluster.tool(REASSIGN, &format!("--execute {plan}"), &["Successfully started"]);
    eventually("the move", || {
        cluster.tool(REASSIGN, &format!("--verify {plan}"), &[]).contains("is completed")
    });
    cluster.tool(TOPICS, "--describe", &["Leader: 0 Replicas: 3,0,1"]);

    cluster.tool(
        "LeaderElectionCommand",
        "--election-type preferred --all-topic-partitions",
        &["Successfully"],
    );
    cluster.await_all("the preferred leader", PATIENCE, |view| view.leaders().eq([Some(3)])).unwrap();
    assert_eq!(cluster.end_offset("trips"), 1);
}

#[test]
fn the_quorum_is_described() {
    let cluster = Cluster::of(3);
    let leader = format!("LeaderId: {}", cluster.controller().unwrap());
    cluster.tool("MetadataQuorumCommand", "describe --status", &[&leader, "CurrentVoters"]);
    cluster.tool("MetadataQuorumCommand", "describe --replication", &["Leader", "Follower"]);
}

#[test]
fn both_performance_tests_move_every_record() {
    let mut cluster = Cluster::of(3);
    cluster.create_topic("trips", 6);
    let load = "--topic trips --num-records 50000";
    cluster.tool(
        "ProducerPerformance",
        &format!("{load} --record-size 100 --throughput -1"),
        &["50000 records sent"],
    );
    cluster.tool("ConsumerPerformance", &format!("{load} --timeout 120000"), &[", 50000, "]);
}
