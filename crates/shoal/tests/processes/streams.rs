//! Kafka Streams, which leans on groups, internal topics, compaction and DeleteRecords all at once.

use std::collections::BTreeMap;
use std::fs;

use rustix::process::Signal;
use shoal_local_cluster::Process;

use crate::foreign::{java, source};
use crate::harness::{Cluster, Expect, eventually};
use crate::kcat::{kcat, records};

const GROUP: &str = "word-count";
const ROUND: i64 = 2_000;
/// Each line has these words, this often.
const WORDS: [(&str, i64); 3] = [("truck", 3), ("customs", 2), ("invoice", 1)];

#[test]
fn a_word_count_is_right_across_the_kill_of_its_coordinator_and_the_loss_of_its_state() {
    let mut cluster = Cluster::of(3);
    cluster.create_topic("lines", 4);
    cluster.create_topic("counts", 4);
    let mut first = word_count(&cluster, "first");
    write_round(&cluster).succeeds();
    expect_counts(&cluster, 1);

    // Nothing is lost here. Nor does anything count twice, since both Streams and kcat are idempotent.
    let mut writing = write_round(&cluster);
    cluster.kill_coordinator(GROUP);
    writing.succeeds();
    expect_counts(&cluster, 2);

    // A new instance has only the changelog and the committed offsets to go by.
    first.signal(Signal::TERM);
    eventually("the first instance to stop", || first.exit_status().is_some());
    let _second = word_count(&cluster, "second");
    write_round(&cluster).succeeds();
    expect_counts(&cluster, 3);
}

fn word_count(cluster: &Cluster, name: &str) -> Process {
    let mut java = java("java-tools");
    java.arg(source("java/tools/WordCount.java")).arg(cluster.bootstrap()).arg(cluster.folder.join(name));
    cluster.folder.start(name, &mut java)
}

fn write_round(cluster: &Cluster) -> Process {
    let line =
        Vec::from_iter(WORDS.iter().flat_map(|&(word, times)| (0..times).map(move |_| word))).join(" ");
    let input = cluster.folder.join("input");
    fs::write(&input, String::from_iter((0..ROUND).map(|key| format!("{key}:{line}\n")))).unwrap();
    cluster
        .folder
        .start("producer", kcat(cluster, "-P -t lines -K: -X enable.idempotence=true -l").arg(input))
}

fn expect_counts(cluster: &Cluster, rounds: i64) {
    let expected = BTreeMap::from(
        WORDS.map(|(word, times)| (word.to_owned(), Some((times * ROUND * rounds).to_string()))),
    );
    let words: i64 = WORDS.iter().map(|(_, times)| times * ROUND * rounds).sum();
    // Streams commits only what it has finished with.
    let repartition = "word-count-KSTREAM-AGGREGATE-STATE-STORE-0000000003-repartition";
    cluster.await_committed(GROUP, "lines", ROUND * rounds);
    eventually("every word to be counted", || cluster.committed(GROUP, repartition) >= Some(words));
    let latest =
        BTreeMap::from_iter(records(cluster, "counts").into_iter().map(|record| (record.key, record.value)));
    assert_eq!(latest, expected);
}
