//! A peer that holds the secret and says what is well-formed and untrue.
//!
//! Nearly every field between brokers is a varint, so a lie puts another number in the place of one. Unlike an
//! edit of bytes, that leaves the rest of the message readable. Messages are picked by their length, so that a rare
//! kind is lied about as often as a heartbeat is. A liar may also stick to its story for a while.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use bytes::Bytes;
use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::*;
use shoal_records::Codec;

use crate::checksums::seal_batches;
use crate::cluster::{Cluster, Wire};
use crate::peers::{A_WHILE, story_and};
use crate::requests::{BY_NAME, TOPICS, create, encode, name, produce, with};

/// Two brokers that lie to each other for ever keep each other busy for ever, which is no finding.
const MOST_REPEATS: usize = 50;

/// A wire, and the length of a message on it.
type Shape = (usize, usize);

struct Lie {
    shape: Shape,
    /// It is told in these messages of that shape.
    turns: std::ops::Range<usize>,
    varint: usize,
    how: usize,
}

/// Tells a story with up to three lies, all of which follow from this number.
pub fn tell_lies(number: u64) {
    static SHAPES: LazyLock<Vec<(Shape, usize)>> = LazyLock::new(|| Vec::from_iter(story_with(&[])));
    let mut draws = (0..).map(|salt| mix(number << 8 | salt) as usize);
    let mut draw = || draws.next().expect("there is no last draw");
    let lies = (0..1 + draw() % 3).map(|_| {
        let (shape, count) = SHAPES[draw() % SHAPES.len()];
        let (first, repeats) = (draw() % count, [1, MOST_REPEATS][draw() % 2]);
        Lie { shape, turns: first..first + repeats, varint: draw(), how: draw() }
    });
    story_with(&Vec::from_iter(lies));
}

/// Returns how many messages had each shape.
fn story_with(lies: &[Lie]) -> BTreeMap<Shape, usize> {
    let mut counts = BTreeMap::new();
    let meddle = |wire: Wire, mut bytes: Bytes| {
        let shape = (wire as usize, bytes.len());
        let count = counts.entry(shape).or_default();
        for lie in lies.iter().filter(|lie| lie.shape == shape && lie.turns.contains(count)) {
            bytes = lie.tell_in(bytes.into()).into();
        }
        *count += 1;
        bytes
    };
    story_and(meddle, operate);
    counts
}

/// What an operator does once the story is over, so that its messages can be lied about too.
fn operate(cluster: &mut Cluster) {
    let (topic, timeout_ms) = (name(TOPICS[0]), 1000);
    let partitions = vec![with!(DeleteRecordsPartition, offset: 2)];
    let trimmed = with!(DeleteRecordsTopic, name: topic.clone(), partitions: partitions);
    let moved = |replicas: &[i32]| {
        let replicas = Some(replicas.iter().copied().map(BrokerId).collect());
        let partitions = vec![with!(ReassignablePartition, replicas: replicas)];
        let topics = vec![with!(ReassignableTopic, name: topic.clone(), partitions: partitions)];
        encode(&with!(AlterPartitionReassignmentsRequest, topics: topics, timeout_ms: timeout_ms), 0)
    };
    let requests = [
        encode(&with!(DeleteRecordsRequest, topics: vec![trimmed], timeout_ms: timeout_ms), 2),
        moved(&[1, 2]),
        moved(&[0, 1, 2]),
        encode(&with!(ElectLeadersRequest, topic_partitions: None, timeout_ms: timeout_ms), 2),
        encode(&create(TOPICS[1], 1, 2), 7),
        encode(&produce(TOPICS[1], 0, Codec::None), BY_NAME),
        encode(&with!(DeleteTopicsRequest, topic_names: vec![topic.clone()], timeout_ms: timeout_ms), 5),
    ];
    for request in requests {
        (0..cluster.len()).for_each(|broker| _ = cluster.ask(broker, request.clone()));
        cluster.pass(A_WHILE);
    }
}

impl Lie {
    fn tell_in(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        let varints = Vec::from_iter(bytes.split_inclusive(|byte| byte & 0x80 == 0).map(<[u8]>::len));
        let Some(which) = self.varint.checked_rem(varints.len()) else { return bytes };
        let start: usize = varints[..which].iter().sum();
        let place = start..start + varints[which];
        let truth = bytes[place.clone()].iter().rev().fold(0, |sum, byte| sum << 7 | u64::from(byte & 0x7f));
        let near = [1, 2, 4, 40, -1, -2, -4].map(|step| truth.wrapping_add_signed(step));
        let far = [0, 1, u32::MAX.into(), (u32::MAX - 1).into(), u64::MAX, u64::MAX - 1];
        let lies = [&near[..], &far].concat();
        bytes.splice(place, shoal_base::encode(&lies[self.how % lies.len()]));
        seal_batches(&mut bytes);
        bytes
    }
}

fn mix(number: u64) -> u32 {
    let spread = number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((spread ^ spread >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) as u32
}
