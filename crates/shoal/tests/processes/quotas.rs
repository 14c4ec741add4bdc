//! Quotas that Kafka's own tool sets hold for Java and for librdkafka, whose time-outs are one second.

use std::process::Command;

use crate::foreign::{fetched, java, source};
use crate::harness::{Cluster, Expect};

const CONFIGS: &str = "ConfigCommand";
const PRODUCER_RATE: f64 = 400_000.0;
const CONSUMER_RATE: f64 = 200_000.0;

#[test]
fn java_is_held_to_its_quotas() {
    is_held_to_its_quotas(|| {
        let mut java = java("java-client");
        java.arg(source("clients/java/Greedy.java"));
        java
    });
}

#[test]
fn librdkafka_is_held_to_its_quotas() {
    is_held_to_its_quotas(librdkafka);
}

#[test]
fn librdkafka_loses_no_write_although_it_sends_more_than_its_time_out_allows() {
    is_held_to_its_quotas(|| {
        let mut python = librdkafka();
        python.env("OVERSENDS", "yes");
        python
    });
}

fn librdkafka() -> Command {
    let mut python = Command::new("python3");
    python.env("PYTHONPATH", fetched("python-client")).arg(source("clients/python/greedy.py"));
    python
}

/// The program goes as fast as it may, and prints the bytes a second that it got once its burst was spent.
fn is_held_to_its_quotas(program: fn() -> Command) {
    let cluster = Cluster::of(1);
    cluster.shell("shoal topic create trips --partitions 4 --copies 1");
    let quotas = format!("producer_byte_rate={PRODUCER_RATE},consumer_byte_rate={CONSUMER_RATE}");
    cluster.tool(CONFIGS, &format!("--client greedy --alter --add-config {quotas}"), &["Completed"]);
    cluster.tool(
        CONFIGS,
        "--client greedy --describe",
        &["producer_byte_rate=400000", "consumer_byte_rate=200000"],
    );

    for (action, quota) in [("produce", PRODUCER_RATE), ("consume", CONSUMER_RATE)] {
        let output = cluster.folder.start(action, program().args([action, &cluster.bootstrap()])).succeeds();
        let figure = |name| -> f64 {
            let line = output.lines().find_map(|line| line.strip_prefix(name));
            line.and_then(|line| line.trim().parse().ok()).unwrap_or_else(|| panic!("no {name}\n{output}"))
        };
        println!("{action}: {} bytes a second", figure("rate:"));
        assert!((figure("rate:") / quota - 1.0).abs() < 0.1, "{action} at a quota of {quota}:\n{output}");
        assert!(figure("throttled:") > 0.0 && figure("troubles:") == 0.0, "{action}:\n{output}");
    }
}

#[test]
fn the_command_and_kafkas_tool_see_the_same_quotas() {
    let cluster = Cluster::of(3);
    cluster.shell("shoal quota set --for-user ann --for-client '*' --produce 7000");
    cluster.tool(CONFIGS, "--user ann --client-defaults --describe", &["producer_byte_rate=7000"]);
    cluster.tool(CONFIGS, "--user-defaults --alter --add-config consumer_byte_rate=9000", &["Completed"]);
    cluster.shell("shoal quota delete --for-user ann --for-client '*'");
    let listing = cluster.shell("shoal quota");
    assert_eq!(
        Vec::from_iter(listing.lines().skip(1).flat_map(str::split_whitespace)),
        ["*", "-", "-", "9000"]
    );

    let refusal =
        cluster.start_tool(CONFIGS, "--user ann --alter --add-config request_percentage=5", "").fails();
    assert!(refusal.contains("enforces only"), "{refusal}");
}
