//! Writing and reading.

use bytes::Bytes;
use shoal_base::Sequence;
use shoal_kafka_codec::messages::*;
use shoal_records::{BatchBuilder, Codec};
use uuid::Uuid;

use super::probe::{Probe, named};
use super::samples::{add, of};

/// The newest version of Produce and Fetch that names topics.
const BY_NAME: i16 = 12;
const KEPT: (&str, &str) = ("retention.ms", "-1");

pub fn script(probe: &mut Probe) {
    probe.create("log", &[KEPT]);
    writes(probe);
    reads(probe);
    offsets(probe);
    idempotence(probe);
    deletions(probe);
}

fn batch(times: &[i64], bytes: usize, codec: Codec, sequence: Option<Sequence>) -> Vec<u8> {
    let mut builder = BatchBuilder::default();
    times.iter().for_each(|&time| builder.push(time, None, Some(&vec![7; bytes])));
    builder.finish(codec, sequence).to_vec()
}

pub fn produce(topic: &'static str, index: i32, records: impl Into<Bytes>) -> ProduceRequest {
    of(|it: &mut ProduceRequest| {
        (it.acks, it.timeout_ms, add(&mut it.topic_data).name) = (-1, 10_000, named(topic));
        let partition = add(&mut it.topic_data[0].partition_data);
        (partition.index, partition.records) = (index, Some(records.into()));
    })
}

fn writes(probe: &mut Probe) {
    probe.create("small", &[KEPT, ("max.message.bytes", "200")]);
    probe.create("compacted", &[("cleanup.policy", "compact")]);
    probe.create("stamped", &[("message.timestamp.type", "LogAppendTime")]);
    let plain = batch(&[1000, 3000, 2000], 10, Codec::None, None);
    let altered = |at: usize, byte: u8| of(|it: &mut Vec<u8>| (*it = plain.clone(), it[at] = byte).0);
    for version in 3..=BY_NAME {
        probe.ask_as("three records", version, produce("log", 0, plain.clone()));
    }
    let zstd = batch(&[5000], 500, Codec::Zstd, None);
    probe.ask_as("zstd in version 6", 6, produce("small", 0, zstd.clone()));
    probe.ask(
        "an unknown topic id",
        of(|it: &mut ProduceRequest| {
            *it = produce("log", 0, plain.clone());
            it.topic_data[0].topic_id = Uuid::from_u128(99);
        }),
    );
    for (what, request) in [
        ("zstd", produce("small", 0, zstd)),
        ("an unknown topic", produce("nothing", 0, plain.clone())),
        ("an unknown partition", produce("log", 1, plain.clone())),
        ("a negative partition", produce("log", -1, plain.clone())),
        ("acks of 2", produce("log", 0, plain.clone()).with_acks(2)),
        ("no bytes", produce("log", 0, "")),
        ("a batch cut short", produce("log", 0, plain[..plain.len() - 1].to_vec())),
        ("two batches at once", produce("log", 0, plain.repeat(2))),
        ("a wrong checksum", produce("log", 0, altered(70, 99))),
        ("an old format", produce("log", 0, altered(16, 1))),
        ("the broker's own time", produce("stamped", 0, plain.clone())),
        ("a base offset of its own", produce("stamped", 0, altered(7, 5))),
        ("too large a batch", produce("small", 0, batch(&[1], 300, Codec::None, None))),
        ("no key for a compacted topic", produce("compacted", 0, plain.clone())),
        ("a time in the far future", produce("compacted", 0, keyed(1 << 50))),
    ] {
        probe.ask_as(what, BY_NAME, request);
    }
}

fn keyed(time: i64) -> Vec<u8> {
    let mut builder = BatchBuilder::default();
    builder.push(time, Some(b"key"), None);
    builder.finish(Codec::None, None).to_vec()
}

fn fetch(topic: &'static str, index: i32, offset: i64, epoch: i32, max_bytes: i32) -> FetchRequest {
    of(|it: &mut FetchRequest| {
        add(&mut it.topics).topic = named(topic);
        let asked = add(&mut it.topics[0].partitions);
        (asked.partition, asked.fetch_offset) = (index, offset);
        (asked.current_leader_epoch, asked.partition_max_bytes) = (epoch, max_bytes);
    })
}

fn reads(probe: &mut Probe) {
    const ALL: i32 = 1 << 20;
    for version in 4..=BY_NAME {
        probe.ask_as("from the middle of a batch", version, fetch("log", 0, 25, -1, ALL));
    }
    probe.ask_as("zstd in version 9", 9, fetch("small", 0, 0, -1, ALL));
    probe.ask(
        "an unknown topic id",
        of(|it: &mut FetchRequest| {
            *it = fetch("log", 0, 0, -1, ALL);
            it.topics[0].topic_id = Uuid::from_u128(99);
        }),
    );
    for (what, request) in [
        ("at the end", fetch("log", 0, 30, -1, ALL)),
        ("past the end", fetch("log", 0, 31, -1, ALL)),
        ("a negative offset", fetch("log", 0, -1, -1, ALL)),
        ("room for less than a batch", fetch("log", 0, 0, -1, 1)),
        ("only what is committed", fetch("log", 0, 27, -1, ALL).with_isolation_level(1)),
        ("the right epoch", fetch("log", 0, 27, 0, ALL)),
        ("a future epoch", fetch("log", 0, 0, 5, ALL)),
        ("an unknown topic", fetch("nothing", 0, 0, -1, ALL)),
        ("an unknown partition", fetch("log", 1, 0, -1, ALL)),
        ("an unknown session", fetch("log", 0, 0, -1, ALL).with_session_id(7).with_session_epoch(3)),
    ] {
        probe.ask_as(what, BY_NAME, request);
    }
    let session =
        probe.ask_as("a new session", BY_NAME, fetch("log", 0, 30, -1, ALL).with_session_epoch(0)).session_id;
    for (what, epoch) in
        [("a session without news", 1), ("a session's epoch again", 1), ("a session's end", -1)]
    {
        probe.ask_as(
            what,
            BY_NAME,
            FetchRequest::default().with_session_id(session).with_session_epoch(epoch),
        );
    }
}

fn list(topic: &'static str, time: i64, epoch: i32) -> ListOffsetsRequest {
    of(|it: &mut ListOffsetsRequest| {
        (it.replica_id, add(&mut it.topics).name) = (BrokerId(-1), named(topic));
        let asked = add(&mut it.topics[0].partitions);
        (asked.timestamp, asked.current_leader_epoch) = (time, epoch);
    })
}

fn offsets(probe: &mut Probe) {
    probe.create("empty", &[]);
    for (topic, time) in ["log", "empty", "nothing"]
        .into_iter()
        .flat_map(|topic| [-6, -5, -4, -3, -2, -1, 0, 2500, 9000].map(|time| (topic, time)))
    {
        probe.ask(&format!("time {time} of {topic}"), list(topic, time, -1));
    }
    probe.ask_as("version 1", 1, list("log", -1, -1));
    probe.ask_as("the greatest time in version 6", 6, list("log", -3, -1));
    probe.ask("a time that means nothing", list("log", -99, -1));
    probe.ask("a future epoch", list("log", -1, 5));
    probe.ask(
        "a partition twice",
        of(|it: &mut ListOffsetsRequest| {
            *it = list("log", -1, -1);
            add(&mut it.topics[0].partitions);
        }),
    );
    for (topic, epoch, current) in
        [("log", 0, -1), ("log", 1, -1), ("log", -1, -1), ("log", 0, 5), ("empty", 0, 0), ("nothing", 0, -1)]
    {
        probe.ask(
            &format!("epoch {epoch} of {topic} in {current}"),
            of(|it: &mut OffsetForLeaderEpochRequest| {
                add(&mut it.topics).topic = named(topic);
                let asked = add(&mut it.topics[0].partitions);
                (asked.leader_epoch, asked.current_leader_epoch) = (epoch, current);
            }),
        );
    }
}

fn idempotence(probe: &mut Probe) {
    probe.create("once", &[KEPT]);
    let init = InitProducerIdRequest::default().with_transactional_id(None);
    crate::harness::eventually("producer ids", || probe.ask("", init.clone()).error_code == 0);
    let producer = probe.ask("a new producer", init.clone()).producer_id.0;
    probe.ask("an id without an epoch", init.clone().with_producer_id(ProducerId(5)));
    probe.ask("an empty transactional id", init.with_transactional_id(Some(Default::default())));
    for (what, epoch, first) in [
        ("a first sequence", 0, 0),
        ("the next sequence", 0, 2),
        ("a repeat", 0, 0),
        ("a gap", 0, 9),
        ("an overlap", 0, 3),
        ("a new epoch that does not start at 0", 1, 4),
        ("a new epoch", 1, 0),
        ("an old epoch", 0, 4),
    ] {
        // A new epoch that repeats a record of the last is refused, which `docs/guarantees.md` says.
        let sequence = Sequence { producer, epoch, first, last: first + 1 };
        let records = batch(&[1, 2], 10 + epoch as usize, Codec::None, Some(sequence));
        probe.ask_as(what, BY_NAME, produce("once", 0, records));
    }
}

fn deletions(probe: &mut Probe) {
    for (topic, offset) in
        [("log", 4), ("log", 2), ("log", 99), ("log", -5), ("compacted", 0), ("nothing", 0), ("once", -1)]
    {
        probe.ask(
            &format!("{topic} before {offset}"),
            of(|it: &mut DeleteRecordsRequest| {
                (it.timeout_ms, add(&mut it.topics).name) = (10_000, named(topic));
                add(&mut it.topics[0].partitions).offset = offset;
            }),
        );
    }
    probe.ask("the start after a deletion", list("log", -2, -1));
    probe.ask("a time after a deletion", list("log", 0, -1));
    probe.ask_as("what was deleted", BY_NAME, fetch("log", 0, 3, -1, 1));
    probe.ask_as("what was spared of a batch", BY_NAME, fetch("log", 0, 4, -1, 1));
}
