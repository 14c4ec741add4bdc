//! The peer port over real loopback sockets, with the test in the control plane's place.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{BrokerId, Incarnation, Moment, Sender, earliest};
use shoal_node::{ControlInput, DataInput, Knock};

use super::{PeerPort, Peers, Reception};
use crate::events::Reactor;
use crate::mail::DataMail;
use crate::net::{Port, Scratch};
use crate::peer::Channel;
use crate::peer::{Arrival, Channels};
use crate::{Secret, clock};

/// Only so that a failing test ends.
const PATIENCE: Duration = Duration::from_secs(60);

struct Broker {
    address: SocketAddr,
    reactor: Reactor<()>,
    peers: Peers,
    heard: Vec<ControlInput>,
    data: Reactor<DataMail>,
    for_data: Vec<DataMail>,
}

impl Broker {
    fn new() -> Self {
        Self::start(([127, 0, 0, 1], 0).into(), "secret", &[])
    }

    fn start(address: SocketAddr, secret: &str, join: &[SocketAddr]) -> Self {
        // The port that TCP chose may be taken for UDP.
        Self::on((0..10).find_map(|_| PeerPort::bind(address).ok()).unwrap(), secret, join)
    }

    fn on(port: PeerPort, secret: &str, join: &[SocketAddr]) -> Self {
        let address = port.tcp.address;
        let me = Sender { id: BrokerId(0), incarnation: Incarnation(clock::random()), address };
        let (reactor, data) = (Reactor::new().unwrap(), Reactor::new().unwrap());
        let (secret, reception) =
            (Secret::new(secret.as_bytes()), Reception::new(Moment::START, address, join));
        let peers =
            Peers::listen(reactor.registry(), port, me, secret, None, reception, data.mailbox()).unwrap();
        Self { address, reactor, peers, heard: Vec::new(), data, for_data: Vec::new() }
    }

    fn turn(&mut self) {
        self.peers.flush(clock::moment());
        let soon = clock::moment() + Duration::from_millis(1);
        self.reactor.wait(earliest([Some(soon), self.peers.deadline()]), &mut Vec::new());
        self.reactor
            .events()
            .for_each(|(source, id, event)| self.peers.note(clock::moment(), source, id, event));
        self.peers.read(clock::moment(), &mut self.heard);
        self.data.wait(Some(Moment::START), &mut self.for_data);
    }

    fn send(&mut self, to: SocketAddr, message: impl Into<Bytes>) {
        self.peers.send_message(clock::moment(), to, message.into());
    }

    fn messages(&self) -> Vec<&Bytes> {
        let payload = |input| match input {
            &ControlInput::Message(ref bytes) | &ControlInput::Datagram(ref bytes) => Some(bytes),
            _ => None,
        };
        self.heard.iter().filter_map(payload).collect()
    }

    fn disconnections(&self, from: SocketAddr) -> usize {
        self.heard
            .iter()
            .filter(|input| matches!(input, ControlInput::Disconnected(at) if *at == from))
            .count()
    }
}

fn run<const N: usize>(mut brokers: [&mut Broker; N], mut done: impl FnMut(&mut [&mut Broker; N]) -> bool) {
    let give_up = clock::moment() + PATIENCE;
    while !done(&mut brokers) {
        assert!(clock::moment() < give_up, "it never happened");
        brokers.iter_mut().for_each(|broker| broker.turn());
    }
}

/// Nothing listens there, and no other test can be given the port, as it is on a loopback address of its own.
fn vacant(last_byte: u8) -> SocketAddr {
    TcpListener::bind(SocketAddr::from(([127, 0, 77, last_byte], 0))).unwrap().local_addr().unwrap()
}

#[test]
fn messages_large_and_small_arrive_whole_and_in_order() {
    let (mut a, mut b) = (Broker::new(), Broker::new());
    let sent: Vec<Bytes> =
        [0, 1, 5000, 20 << 20, 3].map(|length| (0..length).map(|at| (at % 251) as u8).collect()).into();
    sent.iter().for_each(|message| a.send(b.address, message.clone()));
    run([&mut a, &mut b], |[_, b]| b.messages().len() == sent.len());
    assert!(b.messages().into_iter().eq(&sent));
}

#[test]
fn a_crash_is_reported_unasked_and_a_restart_is_reached_again() {
    let address = vacant(1);
    let (mut a, mut b) = (Broker::new(), Broker::start(address, "secret", &[]));
    a.send(address, "hello");
    a.peers.send_datagram(clock::moment(), address, "gossip".into());
    run([&mut a, &mut b], |[_, b]| b.messages().len() == 2);

    drop(b);
    run([&mut a], |[a]| a.disconnections(address) == 1);
    a.send(address, "refused");
    run([&mut a], |[a]| a.disconnections(address) == 2);

    let mut b = Broker::start(address, "secret", &[]);
    a.send(address, "hello again");
    a.peers.send_datagram(clock::moment(), address, "more gossip".into());
    run([&mut a, &mut b], |[_, b]| b.messages().len() == 2);
    assert!(b.messages().iter().all(|&message| message == "hello again" || message == "more gossip"));
}

#[test]
fn a_flood_that_fills_the_kernels_buffer_crowds_out_no_acquaintance() {
    let (mut a, mut b) = (Broker::new(), Broker::new());
    a.peers.send_datagram(clock::moment(), b.address, "hello".into());
    run([&mut a, &mut b], |[_, b]| b.messages().len() == 1);
    assert!(PeerPort::bind(b.address).is_err() && UdpSocket::bind(b.address).is_err());
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    for length in [2000, 60, 1] {
        (0..20_000).for_each(|_| _ = stranger.send_to(&vec![0; length], b.address));
    }
    a.peers.send_datagram(clock::moment(), b.address, "ping".into());
    run([&mut b], |[b]| b.messages().len() == 2);
}

#[test]
fn a_knock_tells_a_stalled_broker_from_a_dead_one_and_leaves_nothing_behind() {
    let (mut a, mut stalled, dead) = (Broker::new(), Broker::new(), vacant(2));
    a.peers.knock(clock::moment(), stalled.address);
    run([&mut a], |[a]| a.heard.len() == 1);
    a.peers.knock(clock::moment(), dead);
    run([&mut a], |[a]| a.heard.len() == 2);
    assert!(matches!(a.heard[0], ControlInput::Knocked(at, Knock::Accepted) if at == stalled.address));
    assert!(matches!(a.heard[1], ControlInput::Knocked(at, Knock::Refused) if at == dead));

    stalled.turn();
    run([&mut stalled], |[stalled]| stalled.peers.deadline().is_none());
    assert!(stalled.heard.is_empty() && a.peers.deadline().is_none());
}

/// Strangers connect until the kernel ignores one. Nobody may accept meanwhile.
fn fill_queue(port: &Port) -> Vec<TcpStream> {
    port.shorten_queue();
    let first = TcpStream::connect(port.address).unwrap();
    let more =
        std::iter::from_fn(|| TcpStream::connect_timeout(&port.address, Duration::from_millis(300)).ok());
    more.chain([first]).collect()
}

#[test]
fn a_stalled_broker_whose_queue_strangers_have_filled_is_not_taken_for_a_dead_machine() {
    let port = (0..10).find_map(|_| PeerPort::bind(([127, 0, 0, 1], 0).into()).ok()).unwrap();
    let same_port = port.tcp.try_clone().unwrap();
    let (mut a, mut stalled) = (Broker::new(), Broker::on(port, "secret", &[]));
    a.send(stalled.address, "hello");
    stalled.send(a.address, "hello");
    run([&mut a, &mut stalled], |both| both.iter().all(|it| it.messages().len() == 1));
    a.heard.clear();
    let _strangers = fill_queue(&same_port);

    let (mut next_knock, address) = (Moment::START, stalled.address);
    run([&mut a], |[a]| {
        if clock::moment() >= next_knock {
            a.peers.knock(clock::moment(), address);
            next_knock = clock::moment() + Duration::from_millis(20);
        }
        !a.heard.is_empty()
    });
    assert!(matches!(a.heard[0], ControlInput::Knocked(at, Knock::Accepted) if at == address));

    (0..20).for_each(|_| stalled.turn());
    assert_eq!(stalled.messages(), ["hello"], "a probe is no message");
}

/// `journal/bugs/peer-flood-replaces-controller.md`
#[test]
#[should_panic(expected = "a flooded machine seems dead")]
fn nor_is_one_with_which_there_is_no_standing_connection() {
    let (mut a, flooded) = (Broker::new(), Port::bind(([127, 0, 0, 1], 0).into()).unwrap());
    let _strangers = fill_queue(&flooded);
    a.peers.knock(clock::moment(), flooded.address);
    run([&mut a], |[a]| a.peers.deadline().is_none());
    assert!(!a.heard.is_empty(), "a flooded machine seems dead");
}

#[test]
fn a_wrong_secret_delivers_nothing_and_only_the_newcomer_gives_up() {
    let mut member = Broker::new();
    let mut newcomer = Broker::start(([127, 0, 0, 1], 0).into(), "another", &[member.address]);
    newcomer.peers.send_datagram(clock::moment(), member.address, "gossip".into());
    newcomer.send(member.address, "hello");
    run([&mut newcomer, &mut member], |[newcomer, _]| newcomer.peers.reception.deadline().is_some());
    assert!(member.heard.is_empty() && member.peers.reception.deadline().is_none());
}

#[test]
fn strangers_are_thrown_out_whether_they_babble_or_keep_silent() {
    let (mut a, mut b) = (Broker::new(), Broker::new());
    let mut strangers = [(); 2].map(|()| TcpStream::connect(b.address).unwrap());
    strangers[0].write_all(&[0xff; 1000]).unwrap();
    a.send(b.address, "hello");
    for mut stranger in strangers {
        stranger.set_nonblocking(true).unwrap();
        run([&mut a, &mut b], |_| match stranger.read(&mut [0]) {
            Ok(count) => count == 0 || panic!("it was answered"),
            Err(error) => error.kind() != std::io::ErrorKind::WouldBlock,
        });
    }
    assert_eq!(b.messages(), ["hello"]);
}

fn ends_of_link(a: &mut Broker, b: &mut Broker) -> [Channel; 2] {
    a.peers.dial_link(clock::moment(), b.address);
    run([&mut *a, &mut *b], |[a, b]| a.for_data.len() + b.for_data.len() == 2);
    [(a.for_data.pop(), Some(b.address)), (b.for_data.pop(), None)].map(|(mail, expected)| {
        let Some(DataMail::Link(channel, dialled)) = mail else { panic!("no link") };
        assert_eq!(dialled, expected);
        *channel
    })
}

pub fn link_ends() -> [Channel; 2] {
    ends_of_link(&mut Broker::new(), &mut Broker::new())
}

#[test]
fn a_dial_for_data_ends_in_a_link_at_both_data_threads_or_in_a_failure() {
    let (mut a, mut b, stalled) = (Broker::new(), Broker::new(), Broker::new());
    for to in [vacant(3), stalled.address] {
        a.peers.dial_link(clock::moment(), to);
        run([&mut a], |[a]| !a.for_data.is_empty());
        assert!(matches!(a.for_data.pop(), Some(DataMail::Input(DataInput::DialFailed(at))) if at == to));
    }

    let (mut reactor, mut links) = (Reactor::<()>::new().unwrap(), Channels::new(100));
    let [from, to] = ends_of_link(&mut a, &mut b).map(|end| links.add(reactor.registry(), end).unwrap());
    links.send(from, &Bytes::from("records").into());
    links.send(from, &Bytes::from(vec![0; 101]).into());
    let mut arrivals = Vec::new();
    while arrivals.len() < 3 {
        links.flush();
        reactor.wait(links.deadline(), &mut Vec::new());
        reactor.events().for_each(|(_, id, event)| links.note(id, event));
        links.read(&mut Scratch::default(), |id, arrival| arrivals.push((id, arrival)));
    }
    assert_eq!(arrivals, [(to, Arrival::Frame("records".into())), (to, Arrival::End), (from, Arrival::End)]);
}
