//! Measurements for the WAL, which assert nothing about time. To print them:
//! `cargo test --release -p shoal-api costs -- --ignored --nocapture --test-threads 1`

use std::hint::black_box;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use shoal_api::Request;
use shoal_base::{Frame, TopicId};
use shoal_kafka_codec::messages::{FetchRequest, MetadataRequest, ProduceRequest, RequestHeader};
use shoal_kafka_codec::{Decodable, Encodable};
use shoal_metadata::{Delta, Image, Operation, Record, ResourceKind};

use crate::cluster::{Cluster, frame_of};
use crate::groups;
use crate::locked::allowing;
use crate::requests::{fetch, produce, small};

/// The best of five means, which a busy machine disturbs least.
fn time<T>(rounds: u32, mut work: impl FnMut() -> T) -> Duration {
    let mean = |_| {
        let start = Instant::now();
        (0..rounds).for_each(|_| _ = black_box(work()));
        start.elapsed() / rounds
    };
    (0..5).map(mean).min().unwrap()
}

#[test]
#[ignore = "a measurement"]
fn parsing_a_small_write() {
    let frame = frame_of(&produce(&[(0, &small())]), 13);
    let by_hand = time(100_000, || Request::parse(frame.clone()).unwrap());
    let by_library = time(100_000, || {
        let mut body = frame.clone();
        RequestHeader::decode(&mut body, 2).unwrap();
        let request: ProduceRequest =
            shoal_kafka_codec::decode(body, 13, usize::MAX, shoal_kafka_codec::Density::Usual)
                .unwrap()
                .message;
        let records = request.topic_data[0].partition_data[0].records.as_ref().unwrap();
        shoal_records::validate(records, &mut shoal_records::Allowance::of(0)).unwrap()
    });
    println!("decoded and validated: {by_hand:?} by hand, {by_library:?} by the library");
}

#[test]
#[ignore = "a measurement"]
fn a_write_that_wakes_a_session() {
    for partitions in [1, 100, 10_000] {
        let mut cluster = Cluster::new(partitions as usize);
        let (producer, consumer) = (cluster.connect(0), cluster.connect(0));
        let all = Vec::from_iter((0..partitions).map(|index| (index, 0)));
        let session =
            cluster.call(consumer, 17, &fetch(&all).with_session_epoch(0).with_max_wait_ms(0)).session_id;
        let (write, mut offset) = (frame_of(&produce(&[(0, &small())]), 13), 0);
        let round = time(2000, || {
            let read = fetch(&[(0, offset.into())]).with_session_id(session).with_session_epoch(offset + 1);
            cluster.send(consumer, 17, &read);
            cluster.submit(producer, Request::parse(write.clone()).unwrap());
            offset += 1;
            (cluster.frame(producer).unwrap(), cluster.receive::<FetchRequest>(consumer, 17).unwrap())
        });
        println!("fetch, write, replicate and answer both, in a session of {partitions}: {round:?}");
    }
}

#[test]
#[ignore = "a measurement"]
fn metadata_for_many_partitions() {
    for partitions in [2000, 40_000] {
        let mut cluster = Cluster::new(partitions);
        let (client, request) = (cluster.connect(2), MetadataRequest::default().with_topics(None));
        let response = cluster.call(client, 12, &request);
        let mut ask = |changed: &[TopicId]| -> Frame {
            let broker = &mut cluster.brokers[2];
            broker.api.handle_image(
                cluster.now,
                broker.replicas.image(),
                &Delta { topics: changed.into(), ..Delta::default() },
            );
            cluster.send(client, 12, &request);
            cluster.frame(client).unwrap()
        };
        let (cached, changed) = (time(1000, || ask(&[])), time(20, || ask(&[TopicId(0)])));
        let by_library = time(20, || response.clone().encode(&mut BytesMut::new(), 12).unwrap());
        println!(
            "{partitions} partitions: {cached:?} cached, {changed:?} after a change, {by_library:?} by the library"
        );
    }
}

#[test]
#[ignore = "a measurement"]
fn loading_a_coordinator() {
    let mut cluster = groups::cluster(100);
    for offset in 0..2000 {
        cluster.ask(0, 9, &groups::commit(&Vec::from_iter((0..100).map(|index| (index, offset)))));
    }
    let mut leaders = [1, 0].into_iter().cycle();
    let took = time(2, || cluster.commit([groups::succession(&cluster, leaders.next().unwrap())]));
    let bytes = cluster.brokers[0].replicas.logs().map(|(_, log)| log.bytes()).max().unwrap();
    println!("200,000 offsets in {bytes} bytes: {took:?}");
}

#[test]
#[ignore = "a measurement"]
fn joining_a_large_consumer_group() {
    for (members, partitions) in [(10, 100), (100, 1000), (1000, 10_000)] {
        let (mut cluster, mut ids) = (groups::cluster(partitions), 0..);
        let mut join = || cluster.ask(0, 1, &groups::join_request(&ids.next().unwrap().to_string()));
        (0..members).for_each(|_| _ = join());
        println!("{members} members, {partitions} partitions: {:?} a join", time(1, join));
    }
}

#[test]
#[ignore = "a measurement"]
fn checking_a_right() {
    for (users, each) in [(1, 1), (1000, 10), (10, 10_000)] {
        let mut image = Image::default();
        for (user, topic) in (0..users).flat_map(|user| (0..each).map(move |topic| (user, topic))) {
            let mut acl = allowing(
                &format!("user{user}"),
                Operation::Write,
                ResourceKind::Topic,
                &format!("topic{topic}"),
            );
            acl.prefixed = topic % 2 == 1;
            image.apply(Record::AclAdded(acl), &mut Delta::default());
        }
        let (host, name) = ([10, 0, 0, 1].into(), format!("topic{}", each / 2));
        let check = || {
            assert!(image.access().allows(
                "User:user0",
                host,
                Operation::Write,
                ResourceKind::Topic,
                black_box(&name)
            ))
        };
        println!("{users} users with {each} ACLs each: {:?}", time(100_000, check));
    }
}
