//! Clients over real loopback sockets, with the test in the data plane's place.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{Frame, earliest};
use shoal_node::{ConnectionId, DataInput};

use super::accounts::SLICE;
use super::clients::{Clients, Limits};
use crate::clock;
use crate::events::{Reactor, Source};
use crate::net::{Listener, Port, Scratch, length_prefix};

/// ApiVersions v0, and Produce v3 with no topics.
const ASK: &[u8] = &[0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 1, 0, 0];
const PRODUCE: &[u8] =
    &[0, 0, 0, 22, 0, 0, 0, 3, 0, 0, 0, 1, 0, 0, 255, 255, 255, 255, 0, 0, 0, 9, 0, 0, 0, 0];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Seen {
    Ask(ConnectionId),
    Produce(ConnectionId),
    Gone(ConnectionId),
}

struct Broker {
    address: SocketAddr,
    reactor: Reactor<()>,
    listener: Listener,
    clients: Clients,
    scratch: Scratch,
    seen: Vec<Seen>,
    /// The crew goes first in every turn.
    helped: bool,
    /// The CPU time that handling a produce request takes.
    produce_takes: Duration,
}

impl Broker {
    fn new() -> Self {
        Self::with(Limits::new(1000))
    }

    fn with(limits: Limits) -> Self {
        let (reactor, port) = (Reactor::new().unwrap(), Port::bind(([127, 0, 0, 1], 0).into()).unwrap());
        let (address, listener) = (port.address, port.listen(reactor.registry()).unwrap());
        Self {
            address,
            reactor,
            listener,
            clients: Clients::new(limits),
            scratch: Scratch::default(),
            seen: vec![],
            helped: false,
            produce_takes: Duration::ZERO,
        }
    }

    /// Returns the connection that it accepted, if any.
    fn turn(&mut self) -> Option<ConnectionId> {
        let (now, mut inputs, mut connected) = (clock::moment(), Vec::new(), None);
        if self.helped {
            self.clients.flush_ahead(now);
        }
        self.clients.flush(now);
        let deadline = earliest([Some(now + Duration::from_millis(1)), self.clients.deadline()]);
        self.reactor.wait(deadline, &mut Vec::new());
        for (source, id, event) in self.reactor.events() {
            match source {
                Source::Client => _ = self.clients.note(id, event.into()),
                _ => self.listener.note(),
            }
        }
        if self.helped {
            self.clients.read_ahead(now);
        }
        self.clients.read(now, &mut self.scratch, &mut |input| {
            if matches!(&input, DataInput::ClientRequest(_, request) if request.pipelines())
                && !self.produce_takes.is_zero()
            {
                let is_done = clock::cpu_limit(self.produce_takes);
                while !is_done() {}
            }
            inputs.push(input);
        });
        for (stream, from) in self.listener.accept(now) {
            inputs.extend(self.clients.admit(now, self.reactor.registry(), stream, from));
        }
        for input in inputs {
            match input {
                DataInput::ClientConnected(id, _) => connected = Some(id),
                DataInput::ClientRequest(id, request) if request.pipelines() => {
                    self.seen.push(Seen::Produce(id))
                }
                DataInput::ClientRequest(id, _) => self.seen.push(Seen::Ask(id)),
                DataInput::ClientGone(id) => self.seen.push(Seen::Gone(id)),
                _ => unreachable!(),
            }
        }
        connected
    }

    fn until(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        let give_up = clock::moment() + Duration::from_secs(60);
        while !done(self) {
            assert!(clock::moment() < give_up, "it never happened; saw {:?}", self.seen);
            self.turn();
        }
    }

    fn connect(&mut self, requests: &[&[u8]]) -> (TcpStream, ConnectionId) {
        let mut socket = TcpStream::connect(self.address).unwrap();
        socket.write_all(&requests.concat()).unwrap();
        (socket, (0..60_000).find_map(|_| self.turn()).unwrap())
    }

    /// Exactly this happens next, and then the loop has nothing to do.
    #[track_caller]
    fn expect(&mut self, expected: &[Seen]) {
        self.until(|broker| broker.seen.len() >= expected.len());
        (0..20).for_each(|_| _ = self.turn());
        assert_eq!(std::mem::take(&mut self.seen), expected);
        self.clients.flush(clock::moment());
        assert_eq!(self.clients.deadline(), None, "it would spin");
    }

    fn connect_as(&mut self, user: &str) -> (TcpStream, ConnectionId) {
        let (socket, id) = self.connect(&[]);
        self.clients.welcome(id, user.to_owned());
        (socket, id)
    }

    fn reply(&mut self, id: ConnectionId, reply: impl Into<Bytes>) {
        self.clients.reply(id, reply.into().into());
    }
}

#[test]
fn produce_requests_overlap_and_any_other_goes_in_alone() {
    let mut broker = Broker::new();
    let (mut socket, id) = broker.connect(&[PRODUCE, PRODUCE, ASK, ASK, PRODUCE]);
    broker.expect(&[Seen::Produce(id), Seen::Produce(id)]);
    broker.reply(id, "a");
    broker.expect(&[]);
    broker.clients.reply(id, Frame::default());
    broker.expect(&[Seen::Ask(id)]);
    broker.reply(id, "b");
    broker.expect(&[Seen::Ask(id)]);
    broker.reply(id, "c");
    broker.expect(&[Seen::Produce(id)]);

    broker.clients.close(id);
    let mut replies = Vec::new();
    socket.read_to_end(&mut replies).unwrap();
    assert_eq!(replies, b"\0\0\0\x01a\0\0\0\x01b\0\0\0\x01c");
}

#[test]
fn requests_read_ahead_go_in_by_the_same_rules_and_before_the_error_behind_them() {
    let mut broker = Broker { helped: true, ..Broker::new() };
    let (mut socket, id) = broker.connect(&[ASK, ASK, &PRODUCE.repeat(40), &[0xff; 4]]);
    broker.expect(&[Seen::Ask(id)]);
    broker.reply(id, "a");
    broker.expect(&[Seen::Ask(id)]);
    broker.reply(id, "b");
    broker.expect(&[vec![Seen::Produce(id); 40], vec![Seen::Gone(id)]].concat());

    let mut replies = Vec::new();
    socket.read_to_end(&mut replies).unwrap();
    assert_eq!(replies, b"\0\0\0\x01a\0\0\0\x01b");
}

#[test]
fn a_client_that_does_not_read_gets_nothing_more_until_it_does() {
    let mut broker = Broker::new();
    let (mut socket, id) = broker.connect(&[ASK, ASK]);
    broker.expect(&[Seen::Ask(id)]);
    let mut reply = Frame::default();
    (0..6000).for_each(|piece| reply.push(vec![piece as u8; [61, 20_000][piece % 2]].into()));
    let expected = [&length_prefix(reply.len())[..], &reply.to_bytes()].concat();
    broker.clients.reply(id, reply);
    broker.expect(&[]);

    let reader = thread::spawn(move || {
        let mut received = vec![0; expected.len()];
        socket.read_exact(&mut received).unwrap();
        assert!(received == expected);
        socket
    });
    broker.until(|_| reader.is_finished());
    broker.expect(&[Seen::Ask(id)]);
    reader.join().unwrap();
}

#[test]
fn a_hang_up_during_a_long_poll_is_noticed() {
    let mut broker = Broker::new();
    for requests in [&[ASK][..], &[ASK, ASK]] {
        let (socket, id) = broker.connect(requests);
        broker.expect(&[Seen::Ask(id)]);
        drop(socket);
        broker.expect(&[Seen::Gone(id)]);
    }
}

#[test]
fn what_was_produced_before_a_hang_up_still_goes_in() {
    let mut broker = Broker::new();
    broker.clients.set_congested(true);
    let (socket, id) = broker.connect(&[PRODUCE, PRODUCE]);
    drop(socket);
    broker.expect(&[]);
    broker.clients.set_congested(false);
    broker.expect(&[Seen::Produce(id), Seen::Produce(id), Seen::Gone(id)]);
}

#[test]
fn producers_take_turns_when_room_is_short_and_others_do_not_wait() {
    let mut broker = Broker::with(Limits { producing_bytes: 1, ..Limits::new(1000) });
    let (_greedy, greedy) = broker.connect(&[PRODUCE; 10]);
    broker.expect(&[Seen::Produce(greedy)]);
    let (_modest, modest) = broker.connect(&[ASK, PRODUCE]);
    broker.expect(&[Seen::Ask(modest)]);
    broker.reply(modest, "answer");
    broker.expect(&[]);
    for (answered, next) in [(greedy, greedy), (greedy, modest), (modest, greedy)] {
        broker.reply(answered, "done");
        broker.expect(&[Seen::Produce(next)]);
    }
}

#[test]
fn one_producer_cannot_have_unboundedly_many_requests_unanswered() {
    let mut broker = Broker::new();
    let (mut socket, id) = broker.connect(&[]);
    let writer = thread::spawn(move || socket.write_all(&PRODUCE.repeat(50_000)).map(|()| socket));
    let mut answered = 0;
    while answered < 50_000 {
        (0..20).for_each(|_| _ = broker.turn());
        assert!(broker.seen.len() <= 16 << 10);
        for seen in std::mem::take(&mut broker.seen) {
            assert_eq!(seen, Seen::Produce(id));
            broker.clients.reply(id, Frame::default());
            answered += 1;
        }
    }
    writer.join().unwrap().unwrap();
}

#[test]
fn nonsense_closes_the_connection() {
    let mut broker = Broker::new();
    for nonsense in [&[0x7f, 0, 0, 0][..], &[0xff; 4], &[0; 4], &[0, 0, 0, 2, 9, 9]] {
        let (_socket, id) = broker.connect(&[nonsense]);
        broker.expect(&[Seen::Gone(id)]);
    }
}

#[test]
fn when_memory_runs_short_the_hoarder_goes() {
    let mut broker = Broker::with(Limits { held_bytes: 20_000, ..Limits::new(1000) });
    let (_hoarder, hoarder) = broker.connect(&[&length_prefix(1 << 20), &[0; 19_500]]);
    broker.expect(&[]);
    let (_socket, id) = broker.connect(&[ASK]);
    broker.expect(&[Seen::Ask(id), Seen::Gone(hoarder)]);
}

#[test]
fn clients_beyond_the_limit_are_turned_away() {
    let mut broker = Broker::with(Limits { connections: 1, ..Limits::new(1000) });
    let _first = broker.connect(&[]);
    let mut second = TcpStream::connect(broker.address).unwrap();
    second.set_nonblocking(true).unwrap();
    broker.until(|_| matches!(second.read(&mut [0]), Ok(0)));
}

#[test]
fn when_the_places_are_taken_whoever_has_most_makes_room() {
    let mut broker = Broker::with(Limits { connections: 3, sasl: true, ..Limits::new(1000) });
    let greedy = [(); 3].map(|()| broker.connect_as("greedy"));
    let (_stranger, stranger) = broker.connect(&[]);
    broker.expect(&[Seen::Gone(greedy[0].1)]);
    let _modest = broker.connect_as("modest");
    broker.expect(&[Seen::Gone(stranger)]);
}

#[test]
fn when_memory_runs_short_a_user_cannot_hide_behind_many_connections() {
    let mut broker = Broker::with(Limits { held_bytes: 20_000, ..Limits::new(1000) });
    let mut hold = |user, bytes| {
        let (mut socket, id) = broker.connect_as(user);
        socket.write_all(&[&length_prefix(1 << 20)[..], &vec![0; bytes]].concat()).unwrap();
        (0..20).for_each(|_| _ = broker.turn());
        (socket, id)
    };
    let _modest = hold("modest", 5_000);
    let greedy = [(); 4].map(|()| hold("greedy", 4_000));
    broker.expect(&[Seen::Gone(greedy[0].1)]);
}

#[test]
fn a_user_gets_one_slice_of_a_turn_however_many_connections_it_has() {
    let mut broker = Broker { produce_takes: SLICE, ..Broker::new() };
    let mut greedy = [(); 6].map(|()| broker.connect_as("greedy"));
    let (mut socket, modest) = broker.connect_as("modest");
    greedy.iter_mut().for_each(|(socket, _)| socket.write_all(PRODUCE).unwrap());
    socket.write_all(ASK).unwrap();
    let produced =
        |broker: &Broker| broker.seen.iter().filter(|seen| matches!(seen, Seen::Produce(_))).count();
    broker.until(|broker| produced(broker) > 0);
    assert_eq!(produced(&broker), 1);
    broker.until(|broker| broker.seen.contains(&Seen::Ask(modest)));
    assert!(broker.seen.len() <= 3, "{:?}", broker.seen);
    broker.until(|broker| broker.seen.len() == 7);
}

#[test]
fn a_newcomer_gets_past_a_costly_crowd_from_its_own_address() {
    let mut broker = Broker { produce_takes: SLICE, ..Broker::new() };
    let mut crowd = [(); 20].map(|()| broker.connect(&[]));
    crowd.iter_mut().for_each(|(socket, _)| socket.write_all(PRODUCE).unwrap());
    let (_socket, newcomer) = broker.connect(&[ASK]);
    broker.until(|broker| broker.seen.contains(&Seen::Ask(newcomer)));
    assert!(broker.seen.len() < 10, "{:?}", broker.seen);
}

#[test]
fn a_connection_that_takes_a_whole_slice_rests_and_then_goes_on() {
    let mut broker = Broker { produce_takes: 2 * SLICE, ..Broker::new() };
    let (mut socket, id) = broker.connect(&[]);
    socket.write_all(&PRODUCE.repeat(2)).unwrap();
    let began = clock::moment();
    broker.until(|broker| !broker.seen.is_empty());
    broker.clients.flush(clock::moment());
    assert!(broker.clients.deadline().is_some_and(|rests_until| rests_until > began + 6 * SLICE));
    broker.until(|broker| broker.seen == [Seen::Produce(id); 2]);
}

#[test]
fn a_user_does_not_escape_its_rests_by_connecting_again() {
    let mut broker = Broker { produce_takes: 14 * SLICE, ..Broker::new() };
    let (mut socket, id) = broker.connect_as("greedy");
    socket.write_all(PRODUCE).unwrap();
    let began = clock::moment();
    broker.until(|broker| !broker.seen.is_empty());
    broker.clients.close(id);

    let (mut socket, id) = broker.connect_as("greedy");
    socket.write_all(ASK).unwrap();
    broker.until(|broker| broker.seen.contains(&Seen::Ask(id)));
    // The work, and as much of twice that as goes beyond its credit of a second.
    assert!(clock::moment() - began > 3 * broker.produce_takes - Duration::from_secs(1));
}
