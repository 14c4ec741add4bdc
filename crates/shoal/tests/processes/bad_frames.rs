//! Hostile bytes get an error or a closed connection. The broker lives, stays small, and stores none of them.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream, UdpSocket};

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ApiKey, ProduceRequest};
use shoal_client::Target;
use shoal_records::{BatchBuilder, Codec};

use crate::harness::{Cluster, PATIENCE};

const TWO_BILLION: [u8; 4] = 2_000_000_000_i32.to_be_bytes();
const TWO_BILLION_AS_VARINT: [u8; 5] = [0x80, 0xa8, 0xd6, 0xb9, 0x07];
const BOMB_MB: usize = 256;

#[test]
fn a_malformed_or_oversized_frame_closes_the_connection() {
    let no_transaction_acks_and_timeout = [0xff, 0xff, 0xff, 0xff, 0, 0, 0, 100];
    let frames = [
        ("a negative size", vec![0xff; 4]),
        ("a size of two billion", TWO_BILLION.to_vec()),
        ("HTTP", b"GET / HTTP/1.1\r\n\r\n".to_vec()),
        ("nothing in it", framed(&[])),
        ("half a header", framed(&[0, 3, 0])),
        ("an unknown API", request(30_000, 0, &[])),
        ("an unknown version", request(ApiKey::Metadata as i16, 99, &[])),
        ("no body", request(ApiKey::Fetch as i16, 4, &[])),
        ("a string longer than the frame", request(ApiKey::Metadata as i16, 1, &[&[0, 0, 0, 1, 0x7f, 0xff]])),
        ("two billion topics", request(ApiKey::Metadata as i16, 1, &[&TWO_BILLION])),
        (
            "two billion topics, compactly",
            request(ApiKey::Metadata as i16, 12, &[&[0], &TWO_BILLION_AS_VARINT]),
        ),
        ("two billion new topics", request(ApiKey::CreateTopics as i16, 2, &[&TWO_BILLION])),
        (
            "two billion writes",
            request(ApiKey::Produce as i16, 3, &[&no_transaction_acks_and_timeout, &TWO_BILLION]),
        ),
        ("two billion reads", request(ApiKey::Fetch as i16, 4, &[&[0xff; 4], &[0; 13], &TWO_BILLION])),
    ];
    withstands(|cluster| {
        for (what, frame) in frames {
            assert_eq!(answer_before_close(send(cluster.layout().address(0), &frame)), [0; 0], "{what}");
        }
    });
}

#[test]
fn a_frame_that_is_cut_short_gets_no_answer() {
    let whole = request(ApiKey::Metadata as i16, 1, &[&[0xff; 4]]);
    withstands(|cluster| {
        for length in 0..whole.len() {
            let socket = send(cluster.layout().address(0), &whole[..length]);
            socket.shutdown(Shutdown::Write).unwrap();
            assert_eq!(answer_before_close(socket), [0; 0], "{length} bytes");
        }
        send(cluster.layout().address(0), &whole).read_exact(&mut [0; 8]).expect("the whole is answered");
    });
}

#[test]
fn a_batch_with_a_wrong_checksum_or_length_is_refused() {
    let sound = batch(Codec::None, 1, 100);
    let mut flipped = sound.to_vec();
    *flipped.last_mut().unwrap() ^= 1;
    withstands(|cluster| {
        assert_eq!(produce(cluster, flipped.into()), Some(ResponseError::CorruptMessage));
        assert!(produce(cluster, sound.slice(..sound.len() - 1)).is_some());
        assert!(produce(cluster, sound.slice(..30)).is_some());
    });
}

#[test]
fn a_decompression_bomb_is_refused() {
    let bombs = [batch(Codec::Zstd, BOMB_MB, 1 << 20), batch(Codec::Gzip, 1, BOMB_MB << 20)];
    withstands(|cluster| {
        for bomb in bombs {
            assert!(bomb.len() < 1_000_000, "it must not be refused for its size alone");
            assert!(produce(cluster, bomb).is_some());
        }
    });
}

#[test]
fn strangers_on_the_peer_port_are_sent_away() {
    withstands(|cluster| {
        let address = cluster.layout().peer_address(0);
        let datagrams = UdpSocket::bind((address.ip(), 0)).unwrap();
        for noise in [vec![], vec![0; 1_000], vec![0xff; 1_000], TWO_BILLION.repeat(100)] {
            datagrams.send_to(&noise, address).unwrap();
            answer_before_close(send(address, &noise));
        }
    });
}

fn withstands(attack: impl FnOnce(&Cluster)) {
    let mut cluster = Cluster::of(1);
    cluster.create_topic("trips", 1);
    let before_mb = peak_memory_mb(&cluster);
    attack(&cluster);
    cluster.check_alive().unwrap();
    let grown_mb = peak_memory_mb(&cluster) - before_mb;
    assert!(grown_mb < BOMB_MB / 2, "the broker grew by {grown_mb} MB");
    assert_eq!(produce(&cluster, batch(Codec::None, 1, 100)), None);
    assert_eq!(cluster.end_offset("trips"), 1, "only the sound record is stored");
}

pub fn peak_memory_mb(cluster: &Cluster) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.process(0).id())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    peak.unwrap().trim().parse::<usize>().unwrap() >> 10
}

pub fn framed(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_be_bytes(), bytes].concat()
}

fn request(key: i16, version: i16, body: &[&[u8]]) -> Vec<u8> {
    let correlation_id_and_no_client_id = [0, 0, 0, 1, 0xff, 0xff];
    framed(
        &[&key.to_be_bytes()[..], &version.to_be_bytes(), &correlation_id_and_no_client_id, &body.concat()]
            .concat(),
    )
}

pub fn send(address: SocketAddr, bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.write_all(bytes).unwrap();
    socket
}

pub fn answer_before_close(mut socket: TcpStream) -> Vec<u8> {
    let mut answer = Vec::new();
    if let Err(error) = socket.read_to_end(&mut answer) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset, "the connection should have been closed");
    }
    answer
}

pub fn batch(codec: Codec, records: usize, value_bytes: usize) -> Bytes {
    let (mut builder, zeros) = (BatchBuilder::default(), vec![0; value_bytes]);
    (0..records).for_each(|_| builder.push(0, None, Some(&zeros)));
    Bytes::copy_from_slice(&builder.finish(codec, None))
}

/// The error that the batch is refused with.
pub fn produce(cluster: &Cluster, batch: Bytes) -> Option<ResponseError> {
    let code = cluster.ask(async |client| {
        // Waits for the leader to be ready, so that what follows needs no retry.
        client.end_offset("trips", 0).await?;
        let data = vec![PartitionProduceData::default().with_records(Some(batch))];
        let topic = TopicProduceData::default().with_topic_id(client.topic("trips").await?.id);
        let request = ProduceRequest::default().with_acks(-1).with_timeout_ms(10_000);
        let request = request.with_topic_data(vec![topic.with_partition_data(data)]);
        let response = client.call_once(Target::Leader("trips", 0), &request).await;
        response.map(|response| response.responses[0].partition_responses[0].error_code)
    });
    ResponseError::try_from_code(code.unwrap())
}
