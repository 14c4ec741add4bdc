//! librdkafka, through kcat.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::process::Command;

use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use shoal_base::Batch;
use shoal_client::{Target, check};
use shoal_local_cluster::Process;
use shoal_records::Codec;

use crate::foreign;
use crate::harness::{Cluster, Expect, Folder, eventually};

#[test]
fn every_codec_is_stored_as_sent_and_reads_back() {
    let mut cluster = Cluster::of(3);
    for codec in Codec::ALL {
        let name = format!("{codec:?}").to_lowercase();
        cluster.create_topic(&name, 1);
        let kcat = Kcat { folder: &cluster.folder, bootstrap: cluster.bootstrap(), topic: &name };
        kcat.produce(0..2_000, &["-z", &name]);
        kcat.expect(0..2_000);
        // Unless it finds certain API versions, librdkafka quietly sends everything plain.
        assert!(stored_codecs(&cluster, &name).contains(&codec), "no batch is stored as {name}");
    }
}

#[test]
fn a_consumer_reads_in_its_rack_and_carries_on_when_that_follower_is_killed() {
    read_at_a_follower_that_is_killed(false, |kcat, rack| {
        let mut python = Command::new("python3");
        python
            .env("PYTHONPATH", foreign::fetched("python-client"))
            .arg(foreign::source("clients/python/in_rack.py"));
        kcat.folder.start("consumer", python.args([&kcat.bootstrap, kcat.topic, rack, "20000"]))
    });
}

/// Its old librdkafka stays with a dead follower for five minutes: see `journal/follower-reads.md`.
#[test]
fn kcat_reads_in_its_rack_and_carries_on_when_that_follower_restarts() {
    read_at_a_follower_that_is_killed(true, |kcat, rack| {
        kcat.consumer(&["-E", "-c", "20000", "-X", &format!("client.rack={rack}")])
    });
}

fn read_at_a_follower_that_is_killed(returns: bool, consume: fn(&Kcat, &str) -> Process) {
    let (mut cluster, folder) = (Cluster::of(3), Folder::new());
    cluster.create_topic("trips", 1);
    let (kcat, follower) =
        (Kcat { folder: &folder, bootstrap: cluster.bootstrap(), topic: "trips" }, cluster.a_follower());
    kcat.produce(0..10_000, &[]);
    let mut consumer = consume(&kcat, &cluster.layout().rack(follower));
    cluster.await_consumers_at(follower);
    cluster.kill(&[follower]);
    kcat.produce(10_000..20_000, &["-E"]);
    if returns {
        cluster.revive(&[follower]).unwrap();
    }
    assert_read(&consumer.succeeds(), 0..20_000);
}

#[test]
fn a_producer_and_a_consumer_carry_on_when_their_leader_is_killed() {
    let (mut cluster, folder) = (Cluster::of(3), Folder::new());
    cluster.create_topic("trips", 1);
    let kcat = Kcat { folder: &folder, bootstrap: cluster.bootstrap(), topic: "trips" };
    let mut consumer = kcat.consumer(&["-c", "20000"]);
    let pipe = folder.join("pipe");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    // With -E, kcat does not give up when it has lost the only broker that it was connected to.
    let mut producer = kcat.producer(&["-E", "-l", pipe.to_str().unwrap()]);

    let mut pipe = File::create(pipe).unwrap();
    pipe.write_all(lines(0..10_000).as_bytes()).unwrap();
    eventually("the first records", || cluster.end_offset("trips") > 0);
    pipe.write_all(lines(10_000..15_000).as_bytes()).unwrap();
    cluster.kill_a_leader();
    pipe.write_all(lines(15_000..20_000).as_bytes()).unwrap();
    drop(pipe);

    producer.succeeds();
    assert_read(&consumer.succeeds(), 0..20_000);
    kcat.expect(0..20_000);
}

/// kcat on a topic of one partition, where the record at offset N says N.
pub struct Kcat<'a> {
    pub folder: &'a Folder,
    pub bootstrap: String,
    pub topic: &'a str,
}

impl Kcat<'_> {
    pub fn produce(&self, offsets: Range<u32>, options: &[&str]) {
        let input = self.folder.join("input");
        fs::write(&input, lines(offsets)).unwrap();
        self.producer(&[options, &["-l", input.to_str().unwrap()]].concat()).succeeds();
    }

    /// That the topic holds exactly these.
    pub fn expect(&self, offsets: Range<u32>) {
        assert_read(&self.consumer(&["-e"]).succeeds(), offsets);
    }

    fn producer(&self, options: &[&str]) -> Process {
        self.start("producer", &["-P", "-X", "enable.idempotence=true"], options)
    }

    fn consumer(&self, options: &[&str]) -> Process {
        let _ = fs::remove_file(self.folder.join("consumer.log"));
        self.start("consumer", &["-C", "-E", "-u", "-q", "-o", "beginning", "-f", "@%o %s\n"], options)
    }

    fn start(&self, name: &str, mode: &[&str], options: &[&str]) -> Process {
        let mut command = Command::new("kcat");
        self.folder
            .start(name, command.args(["-b", &self.bootstrap, "-t", self.topic]).args(mode).args(options))
    }
}

/// With -E, it does not give up when it has lost the only broker that it was connected to.
pub fn kcat(cluster: &Cluster, arguments: &str) -> Command {
    let mut kcat = Command::new("kcat");
    kcat.args(["-E", "-b", &cluster.bootstrap()]).args(arguments.split(' '));
    kcat
}

pub struct Record {
    pub offset: i64,
    pub key: String,
    pub value: Option<String>,
}

/// All that a topic holds, in order within each partition.
pub fn records(cluster: &Cluster, topic: &str) -> Vec<Record> {
    let _ = fs::remove_file(cluster.folder.join("records.log"));
    let mut kcat =
        kcat(cluster, &format!("-C -t {topic} -e -q -Z -X auto.offset.reset=earliest -f @%o,%k,%s\n"));
    let output = cluster.folder.start("records", &mut kcat).succeeds();
    let records = output.lines().filter_map(|line| {
        let [offset, key, value] = Vec::from_iter(line.strip_prefix('@')?.split(','))[..] else {
            panic!("{line}")
        };
        let value = (value != "NULL").then(|| value.to_owned());
        Some(Record { offset: offset.parse().unwrap(), key: key.to_owned(), value })
    });
    records.collect()
}

fn value(offset: u32) -> String {
    format!("{offset} and words enough for a codec to find something to save")
}

fn lines(offsets: Range<u32>) -> String {
    offsets.map(|offset| value(offset) + "\n").collect()
}

fn assert_read(output: &str, offsets: Range<u32>) {
    let mut records = output.lines().filter(|line| line.starts_with('@'));
    for offset in offsets {
        assert_eq!(records.next(), Some(format!("@{offset} {}", value(offset)).as_str()));
    }
    assert_eq!(records.next(), None);
}

pub fn stored_codecs(cluster: &Cluster, name: &str) -> Vec<Codec> {
    let fetched = cluster.ask(async |client| {
        let from_start = FetchPartition::default().with_partition_max_bytes(1 << 20);
        let topic = FetchTopic::default().with_topic_id(client.topic(name).await?.id);
        let request = FetchRequest::default().with_topics(vec![topic.with_partitions(vec![from_start])]);
        let read = |mut response: kafka_protocol::messages::FetchResponse| {
            let partition = response.responses.remove(0).partitions.remove(0);
            check(partition.error_code, None).map(|()| partition.records.unwrap_or_default())
        };
        client.call(Target::Leader(name, 0), &request, read).await
    });
    let mut batches = fetched.unwrap();
    std::iter::from_fn(|| Batch::split_from(&mut batches).ok())
        .map(|it| Codec::of(it.header()).unwrap())
        .collect()
}
