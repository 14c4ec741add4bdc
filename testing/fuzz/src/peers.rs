//! What brokers send each other once they have shown that they hold the secret. The input edits the
//! messages of a short story, in which a cluster is founded, takes writes, loses a broker and gets it back.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use shoal_records::Codec;

use crate::checksums::seal_batches;
use crate::cluster::{Cluster, Disks, Wire, empty_disks};
use crate::edits::Edits;
use crate::requests::{BY_NAME, TOPICS, create, encode, fetch, find_time, produce};

const BROKERS: usize = 3;
pub const A_WHILE: Duration = Duration::from_millis(200);

pub fn gossip(input: &[u8]) {
    run(input, Wire::Gossip);
}

pub fn control(input: &[u8]) {
    run(input, Wire::Control);
}

pub fn replication(input: &[u8]) {
    run(input, Wire::Replication);
}

fn run(input: &[u8], target: Wire) {
    static MESSAGES: LazyLock<[usize; 3]> = LazyLock::new(|| {
        let mut counts = [0; 3];
        let acknowledged = story(|wire, bytes| {
            counts[wire as usize] += 1;
            bytes
        });
        assert!(acknowledged, "left alone, the story ends with a write");
        counts
    });
    let (edits, mut passed) = (Edits::read(input, MESSAGES[target as usize]), 0);
    story(|wire, bytes| {
        if wire != target {
            return bytes;
        }
        let mut bytes = Vec::from(bytes);
        if edits.apply(passed, &mut bytes) {
            seal_batches(&mut bytes);
        }
        passed += 1;
        bytes.into()
    });
}

fn story(meddle: impl FnMut(Wire, Bytes) -> Bytes) -> bool {
    story_and(meddle, |_| {})
}

/// Whether the last write before the sequel was acknowledged.
pub fn story_and(meddle: impl FnMut(Wire, Bytes) -> Bytes, sequel: impl FnOnce(&mut Cluster)) -> bool {
    let mut cluster = Cluster::start(empty_disks(BROKERS), meddle);
    cluster.await_serving(10 * A_WHILE);
    cluster.ask(0, encode(&create(TOPICS[0], 3, 3), 7));
    let mut numbers = 0..;
    let mut write = |cluster: &mut Cluster| {
        cluster.pass(A_WHILE);
        let number = numbers.next().expect("there is no last number");
        let mut acknowledged = false;
        for broker in 0..BROKERS {
            let answer = cluster.ask(broker, encode(&produce(TOPICS[0], number, Codec::None), BY_NAME));
            let offset = [&[0; 2][..], &i64::from(number).to_be_bytes()].concat();
            acknowledged |= answer.is_some_and(|it| it.windows(offset.len()).any(|part| part == offset));
            cluster.ask(broker, encode(&fetch(TOPICS[0], 0), BY_NAME));
            cluster.ask(broker, encode(&find_time(TOPICS[0], -1), 7));
        }
        acknowledged
    };
    write(&mut cluster);
    cluster.kill(0);
    write(&mut cluster);
    cluster.disks[0] = Disks::default();
    cluster.restart(0);
    cluster.await_serving(10 * A_WHILE);
    write(&mut cluster);
    cluster.restart(1);
    cluster.await_serving(10 * A_WHILE);
    let acknowledged = write(&mut cluster);
    sequel(&mut cluster);
    acknowledged
}
