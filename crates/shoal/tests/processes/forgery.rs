//! Someone who can listen and send on the brokers' network, but lacks their secret, changes nothing.

use std::collections::HashMap;
use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::{Arc, Mutex};
use std::thread::{sleep, spawn};
use std::time::Duration;

use kafka_protocol::messages::metadata_response::MetadataResponseTopic;
use shoal_local_cluster::{Locks, private_address};

use crate::certificates::Authority;
use crate::harness::{Cluster, Folder, PATIENCE, eventually};

/// The broker whose incoming traffic is recorded, and the one that is impersonated.
const TAPPED: u16 = 2;
const VICTIM: u16 = 1;
const REPLAYS: usize = 5000;

type Recording<T> = Arc<Mutex<Vec<T>>>;

/// A relay in front of a peer port, which keeps what is sent to it.
#[derive(Clone, Default)]
struct Tap {
    datagrams: Recording<(SocketAddr, Vec<u8>)>,
    streams: Recording<Vec<u8>>,
}

impl Tap {
    fn splice(cluster: &mut Cluster, broker: u16) -> Self {
        let front = private_address(1);
        let tap = Self::start(front, cluster.layout().peer_address(broker));
        cluster.kill(&[broker]);
        cluster.locks.environment.push(("SHOAL_PEER_ADVERTISE", front.to_string().into()));
        cluster.revive(&[broker]).unwrap();
        cluster.await_all("the return", PATIENCE, |view| view.live_brokers() == 3).unwrap();
        tap
    }

    fn datagrams_from(&self, sender: SocketAddr) -> Vec<Vec<u8>> {
        let all = self.datagrams.lock().unwrap();
        all.iter().filter(|(from, _)| *from == sender).map(|(_, datagram)| datagram.clone()).collect()
    }

    fn start(at: SocketAddr, to: SocketAddr) -> Self {
        let (tap, udp, tcp) = (Self::default(), UdpSocket::bind(at).unwrap(), TcpListener::bind(at).unwrap());
        let (of_udp, of_tcp) = (tap.clone(), tap.clone());
        spawn(move || of_udp.relay_datagrams(udp, to));
        spawn(move || tcp.incoming().flatten().for_each(|caller| _ = of_tcp.relay_stream(caller, to)));
        tap
    }

    fn relay_datagrams(&self, front: UdpSocket, to: SocketAddr) {
        let (mut backs, mut bytes) = (HashMap::new(), [0; 2048]);
        while let Ok((length, from)) = front.recv_from(&mut bytes) {
            self.datagrams.lock().unwrap().push((from, bytes[..length].to_vec()));
            let back = backs.entry(from).or_insert_with(|| {
                let back = UdpSocket::bind((to.ip(), 0)).unwrap();
                let (answers, front) = (back.try_clone().unwrap(), front.try_clone().unwrap());
                spawn(move || {
                    while let Ok(length) = answers.recv(&mut bytes) {
                        _ = front.send_to(&bytes[..length], from);
                    }
                });
                back
            });
            _ = back.send_to(&bytes[..length], to);
        }
    }

    fn relay_stream(&self, mut caller: TcpStream, to: SocketAddr) -> std::io::Result<()> {
        let mut callee = TcpStream::connect(to)?;
        let (mut answers, mut back, streams) =
            (callee.try_clone()?, caller.try_clone()?, self.streams.clone());
        let number = streams.lock().unwrap().len();
        streams.lock().unwrap().push(Vec::new());
        spawn(move || (std::io::copy(&mut answers, &mut back), back.shutdown(Shutdown::Both)));
        spawn(move || {
            let mut bytes = [0; 4096];
            while let Ok(length @ 1..) = caller.read(&mut bytes) {
                streams.lock().unwrap()[number].extend(&bytes[..length]);
                _ = callee.write_all(&bytes[..length]);
            }
            callee.shutdown(Shutdown::Both)
        });
        Ok(())
    }
}

/// With every leader, epoch and in-sync set.
fn topics(cluster: &Cluster) -> Vec<MetadataResponseTopic> {
    cluster.ask(async |client| client.metadata(None).await).unwrap().topics
}

fn lose_the_victim(cluster: &mut Cluster) {
    cluster.kill(&[VICTIM]);
    cluster.await_all("the loss", PATIENCE, |view| view.live_brokers() == 2).unwrap();
}

#[test]
fn recorded_gossip_and_peer_messages_are_worthless_played_again_or_altered() {
    let mut cluster = Cluster::of(3);
    let (tap, target) = (Tap::splice(&mut cluster, TAPPED), cluster.layout().peer_address(TAPPED));
    let answers = Tap::splice(&mut cluster, VICTIM);
    cluster.create_topic("trips", 6);
    let (victim, bystander) = (cluster.layout().peer_address(VICTIM), cluster.layout().peer_address(0));
    let earlier = tap.datagrams_from(victim).len();
    eventually("gossip to record", || tap.datagrams_from(victim).len() > earlier + 100);
    let (attacker, recorded) = (UdpSocket::bind((target.ip(), 0)).unwrap(), tap.datagrams_from(victim));
    let replay = || {
        for (count, datagram) in recorded[earlier..].iter().cycle().take(REPLAYS).enumerate() {
            let mut altered = datagram.clone();
            altered[count % datagram.len()] ^= 1;
            [datagram, &altered]
                .into_iter()
                .for_each(|datagram| _ = attacker.send_to(datagram, target).unwrap());
            sleep(Duration::from_micros(100));
        }
    };

    // Each ping that was believed would earn the victim an answer, beyond what any peer sends it anyway.
    answers.datagrams.lock().unwrap().clear();
    replay();
    let [answered, usual] = [target, bystander].map(|from| answers.datagrams_from(from).len());
    assert!(answered < usual + REPLAYS / 10, "{answered} datagrams, where another peer sent {usual}");

    // Nor do the dead come back.
    lose_the_victim(&mut cluster);
    cluster.await_all("new leaders", PATIENCE, |view| view.is_led_without(&[VICTIM])).unwrap();
    let before = topics(&cluster);
    replay();
    let streams = tap.streams.lock().unwrap().clone();
    let streams = Vec::from_iter(streams.into_iter().filter(|stream| stream.len() > 100));
    assert!(!streams.is_empty());
    for stream in streams {
        let (mut socket, mut answer) = (TcpStream::connect(target).unwrap(), Vec::new());
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        _ = socket.write_all(&stream);
        assert!(
            socket
                .read_to_end(&mut answer)
                .err()
                .is_none_or(|error| error.kind() == ErrorKind::ConnectionReset)
        );
        assert!(answer.iter().skip(32).all(|&byte| byte == 0), "more than a greeting and a rejection");
    }
    cluster.await_all("no change", Duration::ZERO, |view| view.live_brokers() == 2).unwrap();
    assert_eq!(topics(&cluster), before);
}

/// It has the victim's disk and address, so all that it says is well formed and would be welcome.
#[test]
fn an_impostor_with_everything_but_the_secret_is_not_heard() {
    let mut cluster = Cluster::of(3);
    cluster.create_topic("trips", 6);
    lose_the_victim(&mut cluster);
    cluster.await_all("new leaders", PATIENCE, |view| view.is_led_without(&[VICTIM])).unwrap();
    let before = topics(&cluster);

    cluster.locks.environment = vec![("SHOAL_CLUSTER_SECRET", "a guess that is long enough".into())];
    cluster.revive(&[VICTIM]).unwrap();
    eventually("the impostor to give up", || cluster.check_alive().is_err());
    cluster.await_all("no change", Duration::ZERO, |view| view.live_brokers() == 2).unwrap();
    assert_eq!(topics(&cluster), before);

    cluster.locks.environment.clear();
    cluster.revive(&[VICTIM]).unwrap();
    cluster
        .await_all("the true return", PATIENCE, |view| view.live_brokers() == 3 && view.is_in_sync())
        .unwrap();
}

#[test]
fn an_eavesdropper_reads_what_brokers_say_only_if_they_have_no_certificates() {
    for encrypted in [false, true] {
        let folder = Folder::new();
        let locks = if encrypted { Authority::new(&folder, "authority").locks() } else { Locks::default() };
        let mut cluster = Cluster::locked(3, folder, locks);
        let (tap, name) = (Tap::splice(&mut cluster, TAPPED), "merger-plans");
        cluster.create_topic(name, 6);
        let mut heard = tap.streams.lock().unwrap().concat();
        tap.datagrams.lock().unwrap().iter().for_each(|(_, datagram)| heard.extend(datagram));
        assert_eq!(heard.windows(name.len()).any(|bytes| bytes == name.as_bytes()), !encrypted);
    }
}
