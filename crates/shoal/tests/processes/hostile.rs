//! What a stranger, or a user without rights, can do to the others on a broker that requires logins.

use std::collections::{HashMap, VecDeque};
use std::io::{self, ErrorKind, Read, Write as _};
use std::net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, RecvFlags, SocketFlags, SocketType};
use shoal_auth::scram::Opening;
use shoal_auth::{Hash, Password};
use shoal_local_cluster::Locks;
use shoal_records::Codec;

use crate::bad_frames::{batch, framed, send};
use crate::costs::{allow_many_files, data_thread_cpu};
use crate::harness::{Cluster, Folder, eventually};
use crate::logins::{ADMIN_PASSWORD, with_passwords};

const PASSWORD: &str = "heron-41c9d0-heron";
const ATTACK_LASTS: Duration = Duration::from_secs(8);
/// No measure of speed. A broker that a flood has frozen answers nobody for as long as the flood lasts.
const FROZEN: Duration = Duration::from_secs(4);

#[test]
fn a_user_without_rights_cannot_freeze_a_broker() {
    let locked = Locked::of(1);
    let links = Vec::from_iter((0..2000).map(|_| locked.log_in(0, "nobody")));
    let wait = locked.longest_wait_beside(links, &frame(&ApiVersionsRequest::default(), 0, ""));
    assert!(wait < FROZEN, "another user's write waited {wait:?}");
}

#[test]
fn nor_can_a_stranger() {
    let locked = Locked::of(1);
    let links = Vec::from_iter((0..2000).map(|_| send(locked.address(0), &[])));
    let wait = locked.longest_wait_beside(links, &frame(&ApiVersionsRequest::default(), 0, ""));
    assert!(wait < FROZEN, "a user's write waited {wait:?}");
}

#[test]
fn a_broker_that_strangers_keep_busy_names_them_and_is_not_taken_for_ill() {
    let locked = Locked::of(3);
    let (controller, events) = (locked.cluster.controller().unwrap(), || locked.as_admin("shoal events"));
    let mut request = ApiVersionsRequest::default();
    request.unknown_tagged_fields.extend((0..1500).map(|tag| (128 + tag, Bytes::new())));
    let links = Vec::from_iter((0..600).map(|_| send(locked.address(controller), &[])));
    let elections = events().matches("became controller").count();
    let began = Instant::now();
    flood(links, &frame(&request, 3, ""), || began.elapsed() > ATTACK_LASTS);
    let events = events();
    assert!(
        !events.contains(" demoted") && events.matches("became controller").count() == elections,
        "{events}"
    );
    assert!(
        locked.cluster.process(controller).output().contains("from clients that have not logged in take")
    );
}

/// The second is counted in the data thread's CPU time. The flood keeps that thread busy, so on a quiet machine it is a
/// second of the clock, while waits for a core do not count. So is the second for which the flood runs before the first
/// login.
#[test]
fn strangers_at_thousands_of_addresses_do_not_hold_up_a_login() {
    let locked = Locked::of(1);
    let link_from = |host: u32| {
        let socket = net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
        net::bind(&socket, &SocketAddr::from((Ipv4Addr::from_bits(0x7f4e_0001 + host), 0))).unwrap();
        net::connect(&socket, &locked.address(0)).unwrap();
        TcpStream::from(socket)
    };
    let mut request = ApiVersionsRequest::default();
    request.unknown_tagged_fields.extend((0..1500).map(|tag| (128 + tag, Bytes::new())));
    let (links, began) = (Vec::from_iter((0..2000).map(link_from)), Instant::now());
    let counts_from = data_thread_cpu(&locked.cluster) + Duration::from_secs(1);
    let (mut longest, mut most_work) = (Duration::ZERO, Duration::ZERO);
    scope(|scope| {
        scope.spawn(|| flood(links, &frame(&request, 3, ""), || began.elapsed() > ATTACK_LASTS));
        while began.elapsed() < ATTACK_LASTS {
            sleep(Duration::from_secs(1));
            let (sent, mut work) = (Instant::now(), Duration::ZERO);
            locked
                .log_in_and(0, "good", |link| work += locked.work_until_answered(link, counts_from))
                .unwrap();
            (longest, most_work) = (longest.max(sent.elapsed()), most_work.max(work));
        }
    });
    println!("the longest login took {longest:?}, and none waited for more than {most_work:?} of work");
    assert!(longest < FROZEN && most_work < Duration::from_secs(1));
}

#[test]
fn a_flood_of_its_peer_port_does_not_get_the_controller_replaced() {
    let locked = Locked::of(3);
    let port = locked.cluster.layout().peer_address(locked.cluster.controller().unwrap());
    let mishaps = || {
        ["became controller", " fenced", " dead"]
            .map(|it| locked.as_admin("shoal events").matches(it).count())
    };
    let (before, began) = (mishaps(), Instant::now());
    scope(|scope| {
        for _ in 0..6 {
            scope.spawn(|| {
                let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
                while began.elapsed() < ATTACK_LASTS {
                    _ = socket.send_to(&[0; 2000], port);
                }
            });
        }
        let mut calls = VecDeque::new();
        while began.elapsed() < ATTACK_LASTS {
            let call = net::socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::NONBLOCK, None)
                .unwrap();
            // A reset leaves no port of this machine waiting.
            net::sockopt::set_socket_linger(&call, Some(Duration::ZERO)).unwrap();
            _ = net::connect(&call, &port);
            calls.push_front(call);
            calls.truncate(5000);
        }
    });
    assert_eq!(mishaps(), before, "{}", locked.as_admin("shoal events"));
}

#[test]
fn neither_a_long_time_out_nor_new_connections_nor_silence_lift_a_quota() {
    let locked = Locked::of(1);
    for (acks, rate) in [(-1, 100_000), (0, 100_001)] {
        locked.as_admin(&format!("shoal quota set --for-user good --produce {rate}"));
        let (before, began) = (locked.cluster.end_offset("trips"), Instant::now());
        let large =
            Write { batch: batch(Codec::None, 1, 500_000), timeout_ms: i32::MAX, acks, ..Write::small() };
        let codes = Vec::from_iter((0..40).map(|_| write_impatiently(locked.log_in(0, "good"), &large, 100)));
        // A second of burst, 15 s that it may owe, and the write that passes those.
        let stored = (locked.cluster.end_offset("trips") - before) as f64 * 500_000.0;
        assert!(stored <= f64::from(rate) * (began.elapsed().as_secs_f64() + 16.0) + 500_000.0, "{stored}");
        assert!(acks == 0 || codes.contains(&-1) && codes.iter().all(|&code| code <= 0), "{codes:?}");
        let load = locked.as_admin("shoal status --load");
        assert!(acks == 0 || load.contains("user \"good\" with client id \"*\" is"), "{load}");
    }
}

#[test]
fn writes_that_are_denied_spend_nobodys_quota() {
    let locked = Locked::of(1);
    locked.as_admin("shoal quota set --for-client backfill --produce 10000");
    let large = Write { batch: batch(Codec::None, 1, 900_000), client_id: "backfill", ..Write::small() };
    for _ in 0..5 {
        let code = write(&mut locked.log_in(0, "nobody"), &large);
        assert_eq!(code, ResponseError::TopicAuthorizationFailed.code());
    }
    let mut link = locked.log_in(0, "good");
    assert_eq!(write(&mut link, &large), 0);
    let end = locked.cluster.end_offset("trips");
    assert_eq!(write_impatiently(locked.log_in(0, "good"), &large, 2000), -1, "the quota is in force");
    assert_eq!(locked.cluster.end_offset("trips"), end);
}

/// `good` may write to `trips`, and `nobody` can only log in.
struct Locked {
    cluster: Cluster,
    /// The broker that leads `trips`.
    leader: u16,
    /// The stretched password for each salt, since stretching is slow on purpose.
    stretched: Mutex<HashMap<Vec<u8>, Vec<u8>>>,
}

impl Locked {
    fn of(brokers: u16) -> Self {
        allow_many_files();
        let mut locks = with_passwords(Locks::default());
        locks.environment.retain(|&(name, _)| name != "SHOAL_LOG");
        let mut cluster = Cluster::locked(brokers, Folder::new(), locks);
        cluster.create_topic("trips", 1);
        let leader = cluster.view(0).unwrap().leaders().next().flatten().unwrap();
        let locked = Self { cluster, leader, stretched: Mutex::default() };
        for user in ["nobody", "good"] {
            locked.as_admin(&format!("echo {PASSWORD} | shoal user set {user}"));
        }
        locked.as_admin("shoal acl allow good write --topic trips");
        eventually("the rights", || {
            locked.try_to_log_in(leader, "good").is_ok_and(|mut link| write(&mut link, &Write::small()) == 0)
        });
        locked
    }

    fn as_admin(&self, line: &str) -> String {
        self.cluster.shell(&format!("export SHOAL_USER=admin SHOAL_PASSWORD={ADMIN_PASSWORD}; {line}"))
    }

    fn address(&self, broker: u16) -> SocketAddr {
        self.cluster.layout().address(broker)
    }

    fn log_in(&self, broker: u16, user: &str) -> TcpStream {
        self.try_to_log_in(broker, user).unwrap()
    }

    fn try_to_log_in(&self, broker: u16, user: &str) -> io::Result<TcpStream> {
        self.log_in_and(broker, user, |_| {})
    }

    /// `meanwhile` is called between each request and the reading of its answer.
    fn log_in_and(
        &self,
        broker: u16,
        user: &str,
        mut meanwhile: impl FnMut(&TcpStream),
    ) -> io::Result<TcpStream> {
        let (mut link, hash) = (send(self.address(broker), &[]), Hash::Sha256);
        link.set_nodelay(true)?;
        let handshake = SaslHandshakeRequest::default().with_mechanism(hash.mechanism().into());
        link.write_all(&frame(&handshake, 1, ""))?;
        meanwhile(&link);
        receive::<SaslHandshakeRequest>(&mut link, 1)?;
        let mut say = |words: String| {
            let request = SaslAuthenticateRequest::default().with_auth_bytes(words.into());
            link.write_all(&frame(&request, 1, ""))?;
            meanwhile(&link);
            let answer = receive::<SaslAuthenticateRequest>(&mut link, 1)?;
            if answer.error_code == 0 { Ok(answer.auth_bytes) } else { Err(io::Error::other("refused")) }
        };
        let opening = Opening::new(user, "nonce".into());
        let challenge = say(opening.write())?;
        let stretch = |salt: &[u8], iterations| {
            let mut known = self.stretched.lock().unwrap();
            let entry = known.entry(salt.into());
            entry.or_insert_with(|| hash.stretch(&Password::new(PASSWORD), salt, iterations)).clone()
        };
        say(opening.prove(hash, &challenge, stretch).unwrap().0)?;
        Ok(link)
    }

    /// What the first broker's data thread is seen to do while the link is known to lack its answer. Whatever it does
    /// while this thread waits for a core, before the first look or after the last, is left out.
    fn work_until_answered(&self, link: &TcpStream, counts_from: Duration) -> Duration {
        let (before, mut seen) = (data_thread_cpu(&self.cluster).max(counts_from), Duration::ZERO);
        loop {
            let work = data_thread_cpu(&self.cluster).saturating_sub(before);
            if net::recv(link, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT).err() != Some(Errno::AGAIN) {
                return seen;
            }
            seen = work;
            sleep(Duration::from_millis(1));
        }
    }

    /// `good` writes now and then, while `links` are kept supplied with `request`.
    fn longest_wait_beside(&self, links: Vec<TcpStream>, request: &[u8]) -> Duration {
        let (mut link, is_over) = (self.log_in(self.leader, "good"), AtomicBool::new(false));
        let (began, mut longest) = (Instant::now(), Duration::ZERO);
        scope(|scope| {
            scope.spawn(|| {
                flood(links, request, || began.elapsed() > ATTACK_LASTS);
                is_over.store(true, Ordering::Relaxed);
            });
            while !is_over.load(Ordering::Relaxed) {
                sleep(Duration::from_millis(20));
                let sent = Instant::now();
                assert_eq!(write(&mut link, &Write::small()), 0);
                longest = longest.max(sent.elapsed());
            }
        });
        longest
    }
}

/// Sends the request again and again on every link, and reads the answers.
fn flood(links: Vec<TcpStream>, request: &[u8], is_over: impl Fn() -> bool) {
    let (requests, mut answers) = (request.repeat(16_384_usize.div_ceil(request.len())), vec![0; 1 << 16]);
    for link in &links {
        link.set_nonblocking(true).unwrap();
        rustix::net::sockopt::set_socket_send_buffer_size(link, 32_768).unwrap();
    }
    let mut links = Vec::from_iter(links.into_iter().map(|link| (link, 0)));
    while !is_over() {
        links.retain_mut(|(link, sent)| {
            _ = link.read(&mut answers);
            let written = link.write(&requests[*sent % requests.len()..]).map(|count| *sent += count);
            written.err().is_none_or(|error| error.kind() == ErrorKind::WouldBlock)
        });
        sleep(Duration::from_millis(10));
    }
}

struct Write {
    batch: Bytes,
    client_id: &'static str,
    timeout_ms: i32,
    acks: i16,
}

impl Write {
    fn small() -> Self {
        Self { batch: batch(Codec::None, 1, 100), client_id: "", timeout_ms: 30_000, acks: -1 }
    }
}

/// Returns the error code, which is -1 too if the connection was lost.
fn write(link: &mut TcpStream, what: &Write) -> i16 {
    try_write(link, what).unwrap_or(-1)
}

fn try_write(link: &mut TcpStream, Write { batch, client_id, timeout_ms, acks }: &Write) -> io::Result<i16> {
    let topic = TopicProduceData::default()
        .with_name(TopicName("trips".into()))
        .with_partition_data(vec![PartitionProduceData::default().with_records(Some(batch.clone()))]);
    let request =
        ProduceRequest::default().with_acks(*acks).with_timeout_ms(*timeout_ms).with_topic_data(vec![topic]);
    if *acks == 0 {
        return link.write_all(&frame(&request, 9, client_id)).map(|()| 0);
    }
    call(link, &request, 9, client_id).map(|answer| answer.responses[0].partition_responses[0].error_code)
}

/// Hangs up on a write that is held back, and only then returns -1: a closed connection would spend a retry too.
fn write_impatiently(mut link: TcpStream, what: &Write, patience_ms: u64) -> i16 {
    link.set_read_timeout(Some(Duration::from_millis(patience_ms))).unwrap();
    try_write(&mut link, what).unwrap_or_else(|error| {
        assert_eq!(error.kind(), io::ErrorKind::WouldBlock, "the write was not held back");
        -1
    })
}

fn call<R: Request>(
    link: &mut TcpStream,
    request: &R,
    version: i16,
    client_id: &'static str,
) -> io::Result<R::Response> {
    link.write_all(&frame(request, version, client_id))?;
    receive::<R>(link, version)
}

fn receive<R: Request>(link: &mut TcpStream, version: i16) -> io::Result<R::Response> {
    let mut length = [0; 4];
    link.read_exact(&mut length)?;
    let mut answer = vec![0; u32::from_be_bytes(length) as usize];
    link.read_exact(&mut answer)?;
    let mut answer = Bytes::from(answer);
    ResponseHeader::decode(&mut answer, R::Response::header_version(version)).unwrap();
    Ok(R::Response::decode(&mut answer, version).unwrap())
}

fn frame<R: Request>(request: &R, version: i16, client_id: &'static str) -> Vec<u8> {
    let mut bytes = BytesMut::new();
    let header = RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
    header.with_client_id(Some(client_id.into())).encode(&mut bytes, R::header_version(version)).unwrap();
    request.encode(&mut bytes, version).unwrap();
    framed(&bytes)
}
