//! Tiered topics on a real S3 server, as clients and operators see them.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{DeleteRecordsRequest, ListOffsetsRequest, TopicName};
use shoal_client::{Target, check};
use shoal_local_cluster::Locks;

use crate::foreign::{fetched, source};
use crate::harness::{Cluster, Expect, Folder, PATIENCE, eventually};
use crate::kcat::{kcat, records};
use crate::s3::{S3, Weather};

const TOPIC: &str = "trips";
const TIERED: &str = "--set remote.storage.enable=true --set local.retention.ms=1000";
const EARLIEST: i64 = -2;
const GREATEST_TIME: i64 = -3;
const EARLIEST_LOCAL: i64 = -4;
const LATEST_TIERED: i64 = -5;
const EARLIEST_PENDING_UPLOAD: i64 = -6;

struct Tiered {
    cluster: Cluster,
    s3: S3,
}

#[test]
fn clients_see_one_log_through_a_kill_and_the_loss_of_a_disk() {
    let mut it = Tiered::start();
    it.write_and_trim(0..20_000);
    let between = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as i64;
    it.cluster.kill_a_leader();
    it.write_and_trim(20_000..40_000);
    it.write(40_000..41_000);
    it.expect(0..41_000);
    assert_eq!(
        (it.offset_at(EARLIEST), it.offset_at(0), it.offset_at(between)),
        ((0, 0), (0, 0), (20_000, 1))
    );
    assert!(it.offset_at(GREATEST_TIME).0 >= 40_000);

    let dead = (0..3).find(|&broker| it.cluster.view(broker).is_err()).unwrap();
    fs::remove_dir_all(it.cluster.layout().data_dir(dead)).unwrap();
    it.cluster.revive(&[dead]).unwrap();
    it.await_status("Healthy");
    it.cluster.kill(&[(dead + 1) % 3]);
    it.write(41_000..42_000);
    it.expect(0..42_000);
}

#[test]
fn writes_go_on_while_the_store_is_away_and_nothing_is_trimmed() {
    let it = Tiered::start();
    it.write_and_trim(0..1_000);
    for (weather, offsets) in [(Weather::Refusing, 1_000..2_000), (Weather::Silent, 2_000..3_000)] {
        it.s3.set_weather(weather);
        it.write(offsets.clone());
        it.await_status("the object store is away or slow");
        assert_eq!((it.offset_at(EARLIEST).0, it.offset_at(EARLIEST_LOCAL).0), (0, offsets.start));
        let edge = [LATEST_TIERED, EARLIEST_PENDING_UPLOAD].map(|time| it.offset_at(time).0);
        assert_eq!(edge, [offsets.start - 1, offsets.start]);
        let newest = format!("-C -t {TOPIC} -q -e -o {}", offsets.start);
        assert_eq!(
            it.cluster
                .folder
                .start(&format!("{weather:?}"), &mut kcat(&it.cluster, &newest))
                .succeeds()
                .lines()
                .count(),
            1_000
        );
        it.await_alarm("shoal_cluster_object_store_failing");

        it.s3.set_weather(Weather::Delay(Default::default()));
        it.await_status("Healthy");
        it.await_trimming(offsets.end);
    }
    it.expect(0..3_000);
    assert!(!it.cluster.shell("shoal events").contains("demoted"));
}

#[test]
fn a_corrupt_or_missing_object_is_not_served_and_raises_an_alarm_until_it_is_put_back() {
    let mut it = Tiered::start();
    (0..3).for_each(|round| it.write_and_trim(round * 1_000..(round + 1) * 1_000));
    let holds = |path: &&PathBuf, offset| offsets_of(path).contains(&offset);
    for (offset, word) in [(1_000, "corrupt or refused"), (2_999, "missing")] {
        let path = it.objects().iter().find(|path| holds(path, offset)).unwrap().clone();
        let (sound, mut flipped) = (fs::read(&path).unwrap(), fs::read(&path).unwrap());
        // It is of a batch's offset, which the batch's own checksum leaves out.
        flipped[7] ^= 1;
        if word == "missing" { fs::remove_file(&path) } else { fs::write(&path, flipped) }.unwrap();
        it.restart();
        let mut consumer =
            it.cluster.folder.start(word, &mut kcat(&it.cluster, "-C -t trips -q -u -e -f %o\\n"));
        it.await_status(&format!("are {word} in trips"));
        it.await_alarm("shoal_cluster_bad_objects");
        let served = || Vec::from_iter(consumer.output().lines().filter_map(|line| line.parse::<i64>().ok()));
        eventually("the records before it", || served().len() as i64 >= offsets_of(&path).start);
        assert!(served().into_iter().eq(0..offsets_of(&path).start));

        fs::write(&path, sound).unwrap();
        assert!(consumer.succeeds().lines().filter_map(|line| line.parse::<i64>().ok()).eq(0..3_000));
        it.await_status("Healthy");
    }
}

#[test]
fn objects_go_with_their_records_and_with_their_topic() {
    let it = Tiered::start();
    (0..3).for_each(|round| it.write_and_trim(round * 1_000..(round + 1) * 1_000));
    let partition = DeleteRecordsPartition::default().with_offset(1_500);
    let topic =
        DeleteRecordsTopic::default().with_name(TopicName(TOPIC.into())).with_partitions(vec![partition]);
    let request = DeleteRecordsRequest::default().with_topics(vec![topic]).with_timeout_ms(10_000);
    let deleted = it.cluster.ask(async |client| {
        client
            .call(Target::Leader(TOPIC, 0), &request, |it| check(it.topics[0].partitions[0].error_code, None))
            .await
    });
    deleted.unwrap();
    it.expect(1_500..3_000);
    eventually("dead objects to go", || it.objects().iter().all(|path| offsets_of(path).end > 1_500));

    it.cluster.shell("shoal topic set trips retention.bytes=100000");
    eventually("the size to count", || it.offset_at(EARLIEST).0 >= 2_000);
    assert!(it.offset_at(EARLIEST).0 <= 2_200);
    it.cluster.shell("shoal topic set trips retention.ms=2000");
    eventually("every object to expire", || it.objects().is_empty());
    assert_eq!(it.offset_at(EARLIEST).0, 3_000);

    it.cluster.shell("shoal topic set trips retention.ms=-1");
    it.write_and_trim(3_000..3_100);
    it.cluster.shell("shoal topic delete trips --yes");
    eventually("the topic's objects to go", || it.objects().is_empty());
}

#[test]
fn aborted_records_stay_hidden_in_the_store() {
    let it = Tiered::start();
    let mut python = Command::new("python3");
    python.env("PYTHONPATH", fetched("python-client")).arg(source("clients/python/aborting.py"));
    it.cluster.folder.start("producer", python.args([&it.cluster.bootstrap(), TOPIC, "20"])).succeeds();
    it.await_trimming(20 * 1_001);
    for (isolation, step) in [("read_committed", 2), ("read_uncommitted", 1)] {
        let mut consumer =
            kcat(&it.cluster, &format!("-C -t trips -q -e -f %k\\n -X isolation.level={isolation}"));
        let keys = it.cluster.folder.start(isolation, &mut consumer).succeeds();
        assert!(
            keys.lines()
                .map(|key| key.parse::<i32>().unwrap())
                .eq((0..20).step_by(step).flat_map(|key: i32| [key; 1_000]))
        );
    }
}

#[test]
fn a_config_that_would_not_be_honoured_is_refused_with_its_cause() {
    let refusal = |cluster: &Cluster, words: &str| cluster.shell(&format!("! shoal topic {words} 2>&1"));
    assert!(refusal(&Cluster::of(1), &format!("create a {TIERED}")).contains("--object-store"));

    let mut it = Tiered::start();
    it.write_and_trim(0..100);
    for (words, cause) in [
        ("create a --set local.retention.ms=1000", "need remote.storage.enable=true"),
        ("create a --set remote.storage.enable=true --set cleanup.policy=compact", "stays local"),
        ("set trips cleanup.policy=compact,delete", "stays local"),
        ("set trips remote.log.delete.on.disable=true", "must be false"),
        ("set trips remote.storage.enable=false local.retention.ms=-2", "stays tiered"),
    ] {
        assert!(refusal(&it.cluster, words).contains(cause), "{words}");
    }

    // A folder of its own takes uploads as readily as the right store would.
    let stray = it.cluster.folder.join("stray");
    it.cluster.locks.environment.push(("SHOAL_OBJECT_STORE", stray.clone().into()));
    it.restart();
    it.write(100..200);
    it.await_status("lacks the cluster's marker");
    assert!(refusal(&it.cluster, &format!("create a {TIERED}")).contains("every broker"));
    assert!(!stray.exists() && it.offset_at(EARLIEST_LOCAL).0 == 100);
}

pub fn cluster_with(s3: &S3, brokers: u16) -> Cluster {
    let mut environment = vec![("SHOAL_OBJECT_STORE", S3::URL.into())];
    environment.extend(s3.variables().into_iter().map(|(name, value)| (&*name.leak(), value.into())));
    let mut cluster = Cluster::start(brokers, 3, Folder::new(), Locks { environment, ..Locks::default() });
    cluster.await_object_store().unwrap();
    cluster
}

impl Tiered {
    fn start() -> Self {
        let s3 = S3::start();
        let mut cluster = cluster_with(&s3, 3);
        cluster.shell(&format!("shoal topic create {TOPIC} --partitions 1 {TIERED}"));
        cluster.await_all("the topic", PATIENCE, |view| view.has_topic(TOPIC)).unwrap();
        Self { cluster, s3 }
    }

    /// It also empties the brokers' caches.
    fn restart(&mut self) {
        self.cluster.kill(&[0, 1, 2]);
        self.cluster.revive(&[0, 1, 2]).unwrap();
        self.cluster.await_all("leaders", PATIENCE, |view| view.is_led_without(&[])).unwrap();
    }

    fn write(&self, offsets: Range<i64>) {
        let input = self.cluster.folder.join("input");
        fs::write(&input, String::from_iter(offsets.map(|offset| format!("{offset:0100}\n")))).unwrap();
        let mut kcat =
            kcat(&self.cluster, "-P -t trips -X enable.idempotence=true -X batch.num.messages=50 -l");
        self.cluster.folder.start("producer", kcat.arg(input)).succeeds();
    }

    fn write_and_trim(&self, offsets: Range<i64>) {
        self.write(offsets.clone());
        self.await_trimming(offsets.end);
    }

    fn await_trimming(&self, end: i64) {
        eventually("the local copies to go", || self.offset_at(EARLIEST_LOCAL).0 == end);
    }

    fn expect(&self, offsets: Range<i64>) {
        let read = records(&self.cluster, TOPIC).into_iter().map(|record| (record.offset, record.value));
        assert!(read.eq(offsets.map(|offset| (offset, Some(format!("{offset:0100}"))))));
    }

    /// With its leader epoch.
    fn offset_at(&self, time: i64) -> (i64, i32) {
        let partition = ListOffsetsPartition::default().with_timestamp(time);
        let topic =
            ListOffsetsTopic::default().with_name(TopicName(TOPIC.into())).with_partitions(vec![partition]);
        let request = ListOffsetsRequest::default().with_replica_id((-1).into()).with_topics(vec![topic]);
        let found = self.cluster.ask(async |client| {
            let found = client.call(Target::Leader(TOPIC, 0), &request, |mut response| {
                let found = response.topics.remove(0).partitions.remove(0);
                check(found.error_code, None).map(|()| (found.offset, found.leader_epoch))
            });
            found.await
        });
        found.unwrap()
    }

    fn await_status(&self, words: &str) {
        eventually(words, || self.cluster.shell("shoal status 2>&1; true").contains(words));
    }

    fn await_alarm(&self, name: &str) {
        eventually(name, || (0..3).all(|broker| self.cluster.metric(broker, name) > 0));
    }

    fn objects(&self) -> Vec<PathBuf> {
        let inside = |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path());
        inside(self.s3.folder()).flat_map(inside).flat_map(inside).flat_map(inside).collect()
    }
}

fn offsets_of(object: &Path) -> Range<i64> {
    let (end, base) = object.file_prefix().unwrap().to_str().unwrap().split_once('-').unwrap();
    base.parse().unwrap()..end.parse().unwrap()
}
