//! Each common client creates a topic, produces with compression, consumes in a group, and resumes from
//! its committed offsets after its coordinator is killed. The programs are in `tests/clients`.

use std::collections::BTreeSet;
use std::ops::Range;
use std::process::Command;

use rustix::process::Signal;
use shoal_local_cluster::Process;
use shoal_records::Codec;

use crate::foreign::{fetched, java, source};
use crate::harness::{Cluster, Expect, PATIENCE, eventually, shoal};
use crate::kcat::{self, stored_codecs};

const TOPIC: &str = "trips";
const GROUP: &str = "dispatch";

#[test]
fn java_with_the_classic_protocol() {
    resumes_in_its_group(&Program(|| java_member("classic")), Codec::Lz4);
}

#[test]
fn java_with_the_consumer_protocol() {
    resumes_in_its_group(&Program(|| java_member("consumer")), Codec::Lz4);
}

#[test]
fn python_with_the_classic_protocol() {
    resumes_in_its_group(&Program(|| python("classic")), Codec::Zstd);
}

#[test]
fn python_with_the_consumer_protocol() {
    resumes_in_its_group(&Program(|| python("consumer")), Codec::Zstd);
}

#[test]
fn franz_go() {
    resumes_in_its_group(&Program(franz), Codec::Snappy);
}

#[test]
fn sarama() {
    resumes_in_its_group(&Program(|| Command::new(fetched("go-clients/sarama"))), Codec::Zstd);
}

#[test]
fn kafkajs() {
    resumes_in_its_group(&Program(node), Codec::Gzip);
}

#[test]
fn kcat() {
    resumes_in_its_group(&Kcat, Codec::Lz4);
}

#[test]
fn java_and_franz_go_share_a_cooperative_group() {
    share_a_group(&Program(|| java_member("classic")), &Program(franz));
}

#[test]
fn python_and_java_share_a_consumer_group() {
    share_a_group(&Program(|| python("consumer")), &Program(|| java_member("consumer")));
}

#[test]
fn each_library_stays_in_a_group_that_changes_its_protocol_and_back() {
    let sarama = || Command::new(fetched("go-clients/sarama"));
    let classic: [fn() -> Command; 5] =
        [|| java_member("classic"), || python("classic"), franz, sarama, node];
    let newer: [fn() -> Command; 2] = [|| python("consumer"), || java_member("consumer")];
    std::thread::scope(|scope| {
        for (classic, newer) in classic.into_iter().zip(newer.into_iter().cycle()) {
            scope.spawn(move || stays_through_a_change_of_protocol(&Program(classic), &Program(newer)));
        }
    });
}

#[test]
fn each_library_goes_on_in_a_mirror_of_its_topic() {
    with_each_library(goes_on_in_a_mirror);
}

#[test]
fn each_library_that_fails_over_early_waits_for_the_promotion() {
    with_each_library(waits_for_a_forced_promotion);
}

fn with_each_library(story: fn(&Program)) {
    let programs: [fn() -> Command; 5] = [
        || java_member("consumer"),
        || python("classic"),
        franz,
        || Command::new(fetched("go-clients/sarama")),
        node,
    ];
    std::thread::scope(|scope| {
        programs.map(|program| scope.spawn(move || story(&Program(program)))).map(drop)
    });
}

/// The source is lost, and the consumer is started at the standby, where no mirror runs.
fn waits_for_a_forced_promotion(client: &Program) {
    let (mut source, copy) = (Cluster::of(1), Cluster::of(1));
    source.create_topic(TOPIC, 3);
    client.produce(&source, 0..1000);
    let first = source.folder.start("first", &mut client.consumer(&source));
    source.await_committed(GROUP, TOPIC, 1000);
    stop(first);
    client.produce(&source, 1000..2000);
    copy.shell(&format!("shoal mirror --once --from {}", source.bootstrap()));
    drop(source);
    let second = copy.folder.start("second", &mut client.consumer(&copy));
    eventually("the group to wait in vain", || copy.shell("shoal status").contains("release-group"));
    // A library that gives up after a few refusals has done so by then.
    copy.shell("sleep 20; shoal mirror promote --force --yes --consumers-restarted");
    client.produce(&copy, 2000..3000);
    copy.await_committed(GROUP, TOPIC, 3000);
    // The promotion removes the member, which may read on until it hears of that.
    assert_eq!(BTreeSet::from_iter(stop(second)), BTreeSet::from_iter(1000..3000));
}

/// It moves before the producers, and runs through the promotion.
fn goes_on_in_a_mirror(client: &Program) {
    let (mut source, copy) = (Cluster::of(1), Cluster::of(1));
    source.create_topic(TOPIC, 3);
    client.produce(&source, 0..1000);
    let first = source.folder.start("first", &mut client.consumer(&source));
    source.await_committed(GROUP, TOPIC, 1000);
    stop(first);
    client.produce(&source, 1000..2000);
    let mirror = format!("mirror --from {} --bootstrap {}", source.bootstrap(), copy.bootstrap());
    let mut mirror = copy.folder.start("mirror", &mut shoal(&mirror));
    mirror.prints("caught up");
    let second = copy.folder.start("second", &mut client.consumer(&copy));
    copy.await_committed(GROUP, TOPIC, 2000);
    copy.shell(&format!("shoal mirror promote --from {}", source.bootstrap()));
    client.produce(&copy, 2000..3000);
    copy.await_committed(GROUP, TOPIC, 3000);
    assert_eq!(stop(second), Vec::from_iter(1000..3000));
}

fn stays_through_a_change_of_protocol(classic: &Program, newer: &Program) {
    let mut cluster = Cluster::of(1);
    cluster.create_topic(TOPIC, 3);
    let mut written = 0;
    let mut write_and_await = || {
        // Every library reads gzip.
        Program(node).produce(&cluster, written..written + 100);
        written += 100;
        cluster.await_committed(GROUP, TOPIC, written.into());
    };
    let speaks = |protocol: &str| {
        cluster
            .shell("shoal group list --json")
            .replace(' ', "")
            .contains(&format!(r#""protocol":"{protocol}""#))
    };
    let first = cluster.folder.start("first", &mut classic.consumer(&cluster));
    write_and_await();
    let second = cluster.folder.start("second", &mut newer.consumer(&cluster));
    eventually("the second member to read", || {
        write_and_await();
        second.output().contains("freight")
    });
    assert!(speaks("consumer"));
    let before = first.output().matches("freight").count();
    write_and_await();
    assert!(first.output().matches("freight").count() > before, "the classic member has no partition");
    let mut read = stop(second);
    eventually("the group to be a classic one again", || speaks("classic"));
    write_and_await();
    read.extend(stop(first));
    assert_eq!(read.iter().filter(|&&number| number < 100).count(), 100, "one went back past a commit");
    assert_eq!(BTreeSet::from_iter(read), BTreeSet::from_iter(0..written));
}

/// The second takes partitions from the first, and then all of them when the first leaves.
fn share_a_group(first: &Program, second: &Program) {
    let mut cluster = Cluster::of(3);
    cluster.create_topic(TOPIC, 3);
    let mut written = 0;
    let mut write_and_await = || {
        Kcat.produce(&cluster, written..written + 100);
        written += 100;
        cluster.await_committed(GROUP, TOPIC, written.into());
    };
    let first = cluster.folder.start("first", &mut first.consumer(&cluster));
    write_and_await();
    let second = cluster.folder.start("second", &mut second.consumer(&cluster));
    eventually("the second member to read", || {
        write_and_await();
        second.output().contains("freight")
    });
    let mut read = BTreeSet::from_iter(stop(first));
    write_and_await();
    let taken_over = stop(second);
    assert!(taken_over[0] >= 100, "it went back past the first member's commit");
    read.extend(taken_over);
    assert_eq!(read, BTreeSet::from_iter(0..written));
}

/// With no offset a consumer starts at the beginning, so a lost one shows as records read twice.
fn resumes_in_its_group(client: &dyn Client, codec: Codec) {
    let mut cluster = Cluster::of(3);
    client.create(&mut cluster);
    cluster.await_all("the topic", PATIENCE, |view| view.has_topic(TOPIC)).unwrap();
    client.produce(&cluster, 0..1000);
    assert!(stored_codecs(&cluster, TOPIC).contains(&codec), "no batch is stored as {codec:?}");

    // A member lives through the loss of its coordinator.
    let first = cluster.folder.start("first", &mut client.consumer(&cluster));
    cluster.await_committed(GROUP, TOPIC, 1000);
    let killed = cluster.kill_coordinator(GROUP);
    client.produce(&cluster, 1000..2000);
    cluster.await_committed(GROUP, TOPIC, 2000);
    let read = stop(first);
    assert_eq!(BTreeSet::from_iter(read.iter().copied()), BTreeSet::from_iter(0..2000));
    assert_eq!(read.iter().filter(|&&number| number < 1000).count(), 1000, "it went back past its commit");

    // A new member finds the offsets at yet another coordinator.
    cluster.revive(&[killed]).unwrap();
    cluster.await_all("all in sync", PATIENCE, |view| view.live_brokers() == 3 && view.is_in_sync()).unwrap();
    client.produce(&cluster, 2000..3000);
    cluster.kill_coordinator(GROUP);
    let second = cluster.folder.start("second", &mut client.consumer(&cluster));
    cluster.await_committed(GROUP, TOPIC, 3000);
    assert_eq!(stop(second), Vec::from_iter(2000..3000));
}

/// The numbers that it read, in order of size.
fn stop(mut consumer: Process) -> Vec<u32> {
    assert_eq!(consumer.exit_status(), None, "it ended early:\n{}", consumer.output());
    consumer.signal(Signal::TERM);
    eventually("the consumer to leave", || consumer.exit_status().is_some());
    let output = consumer.output();
    let values = output.lines().filter_map(|line| line.strip_prefix('@'));
    let mut numbers = Vec::from_iter(values.map(|value| value.replace(" freight", "").parse().unwrap()));
    numbers.sort_unstable();
    numbers
}

trait Client {
    fn create(&self, cluster: &mut Cluster);
    fn produce(&self, cluster: &Cluster, numbers: Range<u32>);
    fn consumer(&self, cluster: &Cluster) -> Command;
}

struct Program(fn() -> Command);

impl Program {
    fn step(&self, cluster: &Cluster, step: &str) -> Command {
        let mut command = self.0();
        command.arg(cluster.bootstrap()).args(step.split(' '));
        command
    }
}

impl Client for Program {
    fn create(&self, cluster: &mut Cluster) {
        cluster.folder.start("create", &mut self.step(cluster, "create")).succeeds();
    }

    fn produce(&self, cluster: &Cluster, Range { start, end }: Range<u32>) {
        cluster
            .folder
            .start("produce", &mut self.step(cluster, &format!("produce {start} {end}")))
            .succeeds();
    }

    fn consumer(&self, cluster: &Cluster) -> Command {
        self.step(cluster, "consume")
    }
}

fn java_member(protocol: &str) -> Command {
    let mut java = java("java-client");
    java.arg(source("java/Member.java")).env("GROUP_PROTOCOL", protocol);
    java
}

fn python(protocol: &str) -> Command {
    let mut python = Command::new("python3");
    python.arg(source("clients/python/client.py")).env("GROUP_PROTOCOL", protocol);
    python.env("PYTHONPATH", fetched("python-client"));
    python
}

fn franz() -> Command {
    Command::new(fetched("go-clients/franz"))
}

fn node() -> Command {
    let mut node = Command::new("node");
    node.arg(source("clients/node/client.js")).env("NODE_PATH", fetched("node-client/node_modules"));
    node
}

struct Kcat;

impl Client for Kcat {
    /// It cannot.
    fn create(&self, cluster: &mut Cluster) {
        cluster.create_topic(TOPIC, 3);
    }

    fn produce(&self, cluster: &Cluster, numbers: Range<u32>) {
        let input = cluster.folder.join("input");
        let lines: String =
            numbers.map(|number| format!("{number}:{number}{}\n", " freight".repeat(20))).collect();
        std::fs::write(&input, lines).unwrap();
        cluster
            .folder
            .start("produce", kcat::kcat(cluster, "-P -t trips -K: -z lz4 -l").arg(input))
            .succeeds();
    }

    fn consumer(&self, cluster: &Cluster) -> Command {
        let settings = "-X auto.offset.reset=earliest -X auto.commit.interval.ms=100";
        kcat::kcat(cluster, &format!("-u -f @%s\n {settings} -G dispatch trips"))
    }
}
