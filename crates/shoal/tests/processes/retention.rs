//! Retention and compaction, as a client sees them.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

use shoal_client::NewTopic;

use crate::harness::{Cluster, Expect, PATIENCE, eventually, new_topic};
use crate::kcat::{kcat, records};

const TOPIC: &str = "trips";
/// With its key and its share of a batch, a record takes a little more.
const VALUE_BYTES: usize = 100;

#[test]
fn old_records_are_deleted_and_offsets_go_on() {
    const RETENTION: Duration = Duration::from_secs(5);
    let mut cluster = cluster_with(&[("segment.ms", "500")]);
    let write_and_outlive = |cluster: &Cluster, offsets: Range<i64>| {
        let began = Instant::now();
        write(cluster, offsets.clone().map(|number| (number, value(number))));
        assert!(records(cluster, TOPIC).iter().map(|record| record.offset).eq(offsets.clone()));
        cluster.shell(&format!("shoal topic set {TOPIC} retention.ms={}", RETENTION.as_millis()));
        eventually("every record to expire", || {
            let kept = Vec::from_iter(records(cluster, TOPIC).iter().map(|record| record.offset));
            assert!(kept.iter().copied().eq(offsets.clone()) || began.elapsed() >= RETENTION, "{kept:?}");
            kept.is_empty()
        });
        assert_eq!(cluster.end_offset(TOPIC), offsets.end);
    };
    write_and_outlive(&cluster, 0..100);
    cluster.shell(&format!("shoal topic set {TOPIC} retention.ms=3600000"));
    cluster.kill_a_leader();
    write_and_outlive(&cluster, 100..101);
}

#[test]
fn a_partition_is_cut_to_its_size_from_the_front() {
    let cluster = cluster_with(&[("retention.bytes", "100000"), ("segment.bytes", "20000")]);
    write(&cluster, (0..5_000).map(|number| (number, value(number))));
    eventually("the partition to shrink", || records(&cluster, TOPIC).len() * VALUE_BYTES < 130_000);

    let kept = records(&cluster, TOPIC);
    assert!(kept.len() * VALUE_BYTES > 80_000, "only {} records are left", kept.len());
    for (record, offset) in kept.into_iter().rev().zip((0..5_000).rev()) {
        assert_eq!((record.offset, record.value), (offset, value(offset)));
    }
}

#[test]
fn compaction_keeps_each_keys_last_value_and_then_drops_the_tombstones() {
    let settings = [("cleanup.policy", "compact"), ("segment.ms", "500"), ("delete.retention.ms", "3000")];
    let mut cluster = cluster_with(&settings);
    write(&cluster, (0..2_000).map(|number| (number % 100, value(number))));
    write(&cluster, (0..10).map(|key| (key, None)));
    let expected = BTreeMap::from_iter(
        (1_910..2_000).map(|offset| ((offset % 100).to_string(), (offset, value(offset)))),
    );

    let is_compact = |cluster: &Cluster| {
        let kept = records(cluster, TOPIC);
        let count = kept.len();
        let mut last =
            BTreeMap::from_iter(kept.into_iter().map(|record| (record.key, (record.offset, record.value))));
        last.retain(|_, (_, value)| value.is_some());
        assert_eq!(last, expected, "the last values must be the same at every moment");
        count == expected.len()
    };
    eventually("compaction", || is_compact(&cluster));
    // Each replica compacts by itself.
    cluster.kill_a_leader();
    eventually("compaction on the new leader", || is_compact(&cluster));
}

/// Each topic gets large batches, which go to shared files, and a small one. Nothing is written after the deletions.
#[test]
fn what_is_deleted_leaves_every_file_of_an_idle_cluster_by_the_deadline() {
    const DEADLINE: Duration = Duration::from_secs(30);
    let cluster = Cluster::of(3);
    cluster.shell(&format!("shoal settings set erasure.deadline.ms={}", DEADLINE.as_millis()));
    let folders =
        Vec::from_iter((0..3).map(|it| cluster.layout().data_dir(it).display().to_string())).join(" ");
    let files_with = |text: &str| cluster.shell(&format!("grep -rlsF {text} {folders}; true"));
    for topic in ["dropped", "expired", "cut", "compacted"] {
        cluster.shell(&format!("shoal topic create {topic} --partitions 1"));
        cluster.shell(&format!("seq 20000 | sed s/$/:secret-of-{topic}/ | shoal produce {topic} -s:"));
        cluster.shell(&format!("printf '0:secret-of-{topic}\\nother:stays' | shoal produce {topic} -s:"));
        let files = files_with(&format!("secret-of-{topic}"));
        assert!(
            files.contains("journal-shared") && (files.contains("journal-0") || files.contains("journal-1")),
            "{files}"
        );
    }

    let cut = cluster.file("cut.json", r#"{"partitions":[{"topic":"cut","partition":0,"offset":20001}]}"#);
    cluster.tool("DeleteRecordsCommand", &format!("--offset-json-file {cut}"), &["low_watermark: 20001"]);
    cluster.ask(async |client| client.delete_topic("dropped").await).unwrap();
    cluster.shell("shoal topic set expired retention.ms=1ms");
    cluster.shell("seq 0 20000 | sed s/$/:new/ | shoal produce compacted -s:");
    cluster.shell("shoal topic set compacted cleanup.policy=compact max.compaction.lag.ms=1");
    let served = || cluster.shell("for topic in expired cut compacted; do shoal consume $topic; done");
    eventually("the records to be served no more", || !served().contains("secret"));

    let deleted = Instant::now();
    eventually("the files to be clean", || {
        let (waited, files) = (deleted.elapsed(), files_with("secret-of-"));
        assert!(files.is_empty() || waited < DEADLINE, "{files}");
        files.is_empty()
    });
    let left = served();
    assert_eq!((left.matches("stays").count(), left.matches("new").count()), (2, 20_001));
}

fn cluster_with(settings: &[(&str, &str)]) -> Cluster {
    let mut cluster = Cluster::of(3);
    let settings = settings.iter().map(|&(key, value)| (key.to_owned(), value.to_owned())).collect();
    let topic = NewTopic { settings, ..new_topic(TOPIC, 1, 3) };
    cluster.ask(async |client| client.create_topic(&topic).await).unwrap();
    cluster.await_all("the topic", PATIENCE, |view| view.has_topic(TOPIC)).unwrap();
    cluster
}

fn value(number: i64) -> Option<String> {
    Some(format!("{number:0VALUE_BYTES$}"))
}

fn write(cluster: &Cluster, records: impl IntoIterator<Item = (i64, Option<String>)>) {
    let input = cluster.folder.join("input");
    let lines = records.into_iter().map(|(key, value)| format!("{key}:{}\n", value.unwrap_or_default()));
    fs::write(&input, String::from_iter(lines)).unwrap();
    let mut kcat = kcat(cluster, "-P -t trips -K: -Z -X enable.idempotence=true -X batch.num.messages=50 -l");
    cluster.folder.start("producer", kcat.arg(input)).succeeds();
}
