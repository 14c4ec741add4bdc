//! No client can stop a broker by asking for too much.
//!
//! These tests look at the broker's CPU time, at its memory and at the order of answers. None of those depends
//! on how busy the machine is.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Encodable, Request};
use rustix::net::{AddressFamily, SocketType};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use shoal_base::crc32c;
use shoal_records::Codec;

use crate::bad_frames::{answer_before_close, batch, framed, peak_memory_mb, produce, send};
use crate::harness::{Cluster, PATIENCE};
use crate::http::get;

#[test]
fn a_fetch_of_many_partitions_under_a_long_name_is_turned_away() {
    let cluster = lone_broker();
    let request =
        frame(&FetchRequest::default().with_topics(vec![fetch_topic("a".repeat(4_000_000), 60_000)]), 12);
    let cpu = cpu_of(&cluster, || {
        assert_eq!(answer_before_close(send(cluster.layout().address(0), &request)), [0; 0])
    });
    assert!(cpu < Duration::from_secs(2), "it took {cpu:?}");
    write_a_record(&cluster);
}

#[test]
fn idle_connections_keep_little_in_fetch_sessions() {
    let cluster = lone_broker();
    let before_mb = peak_memory_mb(&cluster);
    let mut idle = Vec::new();
    for name_bytes in [30_000, 1000] {
        let topics =
            (0..20_000_000 / name_bytes).map(|number| fetch_topic(format!("{number:a>name_bytes$}"), 1));
        let request = frame(&FetchRequest::default().with_session_epoch(0).with_topics(topics.collect()), 12);
        for _ in 0..24 {
            let mut socket = send(cluster.layout().address(0), &request);
            // The longer names may be turned away. The shorter must be answered, or no session would be tested.
            assert!(read_answer(&mut socket).is_ok() || name_bytes > 1000);
            idle.push(socket);
        }
    }
    let grown_mb = peak_memory_mb(&cluster) - before_mb;
    assert!(grown_mb < 400, "the broker grew by {grown_mb} MB");
}

#[test]
fn requests_that_wait_behind_a_long_poll_count_for_what_they_take_decoded() {
    let cluster = lone_broker();
    let long_poll = frame(&FetchRequest::default().with_min_bytes(1).with_max_wait_ms(i32::MAX), 12);
    let tagged = MetadataRequestTopic::default().with_unknown_tagged_field(0, vec![0; 12].into());
    let bulky = frame(&MetadataRequest::default().with_topics(Some(vec![tagged; 100_000])), 9);
    let before_mb = peak_memory_mb(&cluster);
    let _waiting = [(); 40].map(|()| {
        let socket = send(cluster.layout().address(0), &[&long_poll[..], &bulky].concat());
        write_a_record(&cluster);
        socket
    });
    let grown_mb = peak_memory_mb(&cluster) - before_mb;
    assert!(grown_mb < 1000, "the broker grew by {grown_mb} MB");
}

#[test]
fn a_pipeline_of_decompression_bombs_does_not_hold_up_a_writer() {
    writer_overtakes_bombs(1, 100);
}

#[test]
fn nor_do_bombs_on_many_connections() {
    writer_overtakes_bombs(100, 1);
    writer_overtakes_bombs(30, 20);
}

/// The bombs are for a topic that does not exist, so they take no rights. Most are still unanswered when a write has been.
fn writer_overtakes_bombs(connections: usize, bombs_each: usize) {
    let cluster = lone_broker();
    let bombs = produce_frame(bomb(), "none").repeat(bombs_each);
    let mut attackers = Vec::from_iter((0..connections).map(|_| send(cluster.layout().address(0), &[])));
    let mut writer = send(cluster.layout().address(0), &[]);
    let write = produce_frame(batch(Codec::None, 1, 100), "trips");
    attackers.iter_mut().for_each(|socket| socket.write_all(&bombs).unwrap());
    let answer_bytes = read_first_answer(&mut attackers);
    for _ in 0..3 {
        writer.write_all(&write).unwrap();
        read_answer(&mut writer).unwrap();
    }
    let unread_bytes = attackers.iter().map(|socket| rustix::io::ioctl_fionread(socket).unwrap() as usize);
    let answered = 1 + unread_bytes.sum::<usize>() / answer_bytes;
    println!("{answered} of {} bombs came first", connections * bombs_each);
    assert!(answered < connections * bombs_each / 2, "{answered} bombs came first");
}

/// Each address has an account of its own, so limits on accounts alone would let them fill every turn together.
#[test]
fn bombs_from_many_addresses_do_not_hold_up_a_cluster() {
    const BOMBS_EACH: usize = 20;
    let mut cluster = Cluster::of(3);
    cluster.create_topic("trips", 1);
    write_a_record(&cluster);
    let bombs = produce_frame(bomb(), "none").repeat(BOMBS_EACH);
    let pairs = (0..3).flat_map(|broker| (1..=12).map(move |host| (broker, [127, 0, 13, host])));
    let connect = |(broker, source)| connect_from(source, cluster.layout().address(broker));
    let mut attackers = Vec::from_iter(pairs.map(connect));

    let data_thread_before = data_thread_cpu(&cluster);
    let all_threads = cpu_of(&cluster, || {
        attackers.iter_mut().for_each(|socket| socket.write_all(&bombs).unwrap());
        let answer_bytes = read_first_answer(&mut attackers);
        // The large batch needs the same threads as the bombs.
        assert_eq!(produce(&cluster, batch(Codec::Zstd, 2000, 10_000)), None);
        (0..10).for_each(|_| write_a_record(&cluster));
        let unread_bytes =
            attackers.iter().map(|socket| rustix::io::ioctl_fionread(socket).unwrap() as usize);
        let answered = 1 + unread_bytes.sum::<usize>() / answer_bytes;
        assert!(answered < attackers.len() * BOMBS_EACH / 2, "{answered} bombs came first");
        // No attacker is starved either.
        attackers.iter_mut().for_each(|socket| _ = read_answer(socket).unwrap());
    });
    let data_thread = data_thread_cpu(&cluster) - data_thread_before;
    assert!(data_thread < all_threads / 4, "the data thread took {data_thread:?} of {all_threads:?}");
    cluster.shell("shoal status --wait 60");
    assert_eq!(get(&cluster, "http", "/readyz", &[]).0, 200);
}

#[test]
fn a_batch_that_takes_long_to_yield_nothing_is_given_up_on() {
    let cluster = lone_broker();
    // The decoder builds its tables anew for each block.
    let (gzip_header, four_empty_blocks) =
        ([0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0], [0x02, 0x08, 0x20, 0x80, 0x00]);
    let stream = [&gzip_header[..], &four_empty_blocks.repeat(6_000_000)].concat();
    let cpu = cpu_of(&cluster, || assert!(produce(&cluster, batch_around(Codec::Gzip, &stream)).is_some()));
    assert!(cpu < Duration::from_secs(5), "it took {cpu:?}");
}

#[test]
fn rehearsals_of_huge_topics_do_not_hold_up_the_controller() {
    let mut cluster = lone_broker();
    let huge = |number| {
        CreatableTopic::default()
            .with_name(TopicName(format!("huge-{number}").into()))
            .with_num_partitions(50_000)
            .with_replication_factor(1)
    };
    let request =
        CreateTopicsRequest::default().with_validate_only(true).with_topics((0..50_000).map(huge).collect());
    read_answer(&mut send(cluster.layout().address(0), &frame(&request, 7))).unwrap();
    cluster.create_topic("bills", 1);
}

#[test]
fn idle_strangers_on_the_peer_port_keep_no_broker_out() {
    allow_many_files();
    let mut cluster = Cluster::of(3);
    cluster.create_topic("trips", 3);
    cluster.kill(&[2]);
    let squat =
        |broker| [(); 2500].map(|()| TcpStream::connect(cluster.layout().peer_address(broker)).unwrap());
    let _idle = [squat(0), squat(1)];
    cluster.revive(&[2]).unwrap();
    cluster
        .await_all("that all is in sync", PATIENCE, |view| view.live_brokers() == 3 && view.is_in_sync())
        .unwrap();
}

pub fn allow_many_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}

fn lone_broker() -> Cluster {
    let mut cluster = Cluster::of(1);
    cluster.create_topic("trips", 1);
    cluster
}

fn write_a_record(cluster: &Cluster) {
    assert_eq!(produce(cluster, batch(Codec::None, 1, 100)), None);
}

/// The CPU time that the first broker uses meanwhile.
fn cpu_of(cluster: &Cluster, work: impl FnOnce()) -> Duration {
    let used =
        || cpu_in(&std::fs::read_to_string(format!("/proc/{}/stat", cluster.process(0).id())).unwrap());
    let before = used();
    work();
    used() - before
}

/// The CPU time that the first broker's data thread has used so far.
pub fn data_thread_cpu(cluster: &Cluster) -> Duration {
    let threads = std::fs::read_dir(format!("/proc/{}/task", cluster.process(0).id())).unwrap();
    let mut stats =
        threads.filter_map(|thread| std::fs::read_to_string(thread.ok()?.path().join("stat")).ok());
    cpu_in(&stats.find(|stat| stat.contains("(data)")).unwrap())
}

fn cpu_in(stat: &str) -> Duration {
    let user_and_system = stat.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
    Duration::from_millis(10 * user_and_system.map(|ticks| ticks.parse::<u64>().unwrap()).sum::<u64>())
}

fn connect_from(source: [u8; 4], broker: SocketAddr) -> TcpStream {
    let socket = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    rustix::net::bind(&socket, &SocketAddr::from((source, 0))).unwrap();
    rustix::net::connect(&socket, &broker).unwrap();
    let socket = TcpStream::from(socket);
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

fn frame<R: Request>(request: &R, version: i16) -> Vec<u8> {
    let mut bytes = BytesMut::new();
    let header = RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
    header.encode(&mut bytes, R::header_version(version)).unwrap();
    request.encode(&mut bytes, version).unwrap();
    framed(&bytes)
}

/// Returns its size.
fn read_answer(socket: &mut TcpStream) -> io::Result<usize> {
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let mut answer = vec![0; u32::from_be_bytes(length) as usize];
    socket.read_exact(&mut answer)?;
    Ok(length.len() + answer.len())
}

/// Waits for an answer on any of the sockets, and returns its size. A broker reads them in an order of its own, so the
/// first socket's answer may be among the last.
fn read_first_answer(sockets: &mut [TcpStream]) -> usize {
    let give_up = Instant::now() + PATIENCE;
    loop {
        if let Some(socket) =
            sockets.iter_mut().find(|socket| rustix::io::ioctl_fionread(socket).unwrap() > 0)
        {
            return read_answer(socket).unwrap();
        }
        assert!(Instant::now() < give_up, "no bomb is ever answered");
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn fetch_topic(name: String, partitions: i32) -> FetchTopic {
    let partitions = (0..partitions).map(|index| FetchPartition::default().with_partition(index));
    FetchTopic::default().with_topic(TopicName(name.into())).with_partitions(partitions.collect())
}

fn produce_frame(batch: Bytes, topic: &'static str) -> Vec<u8> {
    let topic = TopicProduceData::default()
        .with_name(TopicName(topic.into()))
        .with_partition_data(vec![PartitionProduceData::default().with_records(Some(batch))]);
    frame(&ProduceRequest::default().with_acks(-1).with_topic_data(vec![topic]), 9)
}

/// One record with 30 million empty headers, in two kilobytes.
fn bomb() -> Bytes {
    let varint = |number: u32| {
        let mut bytes = [0, 7, 14, 21].map(|shift| (number << 1 >> shift) as u8 | 0x80);
        bytes[3] &= 0x7f;
        bytes
    };
    let no_key_and_no_value = [0, 0, 0, 1, 1];
    let record = [&no_key_and_no_value[..], &varint(30_000_000), &vec![0; 60_000_000]].concat();
    let records = [&varint(record.len() as u32)[..], &record].concat();
    batch_around(Codec::Zstd, &zstd::bulk::compress(&records, 1).unwrap())
}

/// A batch with a sound header and checksum around any bytes.
fn batch_around(codec: Codec, stream: &[u8]) -> Bytes {
    let mut bytes = [&batch(codec, 1, 1)[..61], stream].concat();
    let length = bytes.len() as u32 - 12;
    bytes[8..12].copy_from_slice(&length.to_be_bytes());
    let checksum = crc32c(&bytes[21..]);
    bytes[17..21].copy_from_slice(&checksum.to_be_bytes());
    bytes.into()
}
