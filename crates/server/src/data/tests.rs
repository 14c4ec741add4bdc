//! Clients over real loopback sockets, with the test in the data plane's place.

mod io_threads;

use std::cell::Cell;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{Frame, Moment, Now, earliest};
use shoal_node::{ClientLimits, ConnectionId, DataInput, Load, Pressure, Request};

use super::clients::{Clients, Limits, Plane};
use super::io_threads::{IoThread, IoThreads, Reports};
use crate::clock;
use crate::events::{Reactor, Source};
use crate::net::{Listener, Port, Scratch, length_prefix};

/// ApiVersions v0, and Produce v3 with no topics.
const ASK: &[u8] = &[0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 1, 0, 0];
const PRODUCE: &[u8] =
    &[0, 0, 0, 22, 0, 0, 0, 3, 0, 0, 0, 1, 0, 0, 255, 255, 255, 255, 0, 0, 0, 9, 0, 0, 0, 0];
/// The same with acks=0.
const PRODUCE_UNANSWERED: &[u8] =
    &[0, 0, 0, 22, 0, 0, 0, 3, 0, 0, 0, 1, 0, 0, 255, 255, 0, 0, 0, 0, 0, 9, 0, 0, 0, 0];

thread_local! {
    /// Whether the brokers that this test makes give their sockets to an I/O thread.
    static HELPED: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Seen {
    Ask(ConnectionId),
    Produce(ConnectionId),
    Gone(ConnectionId),
}

impl Plane for Vec<DataInput> {
    fn handle(&mut self, _: Now, input: DataInput) {
        self.push(input);
    }

    fn recompression(&mut self, _: ConnectionId, _: &mut Request) -> Option<shoal_node::Recompression> {
        None
    }

    fn delay(&mut self, _: Moment, _: ConnectionId, _: &Request) -> Duration {
        Duration::ZERO
    }
}

fn limits(clients: ClientLimits) -> Limits {
    Limits { clients }
}

struct Broker {
    address: SocketAddr,
    reactor: Reactor<()>,
    listener: Listener,
    terms: crate::listeners::Terms,
    clients: Clients,
    scratch: Scratch,
    seen: Vec<Seen>,
    threads: IoThreads,
    /// The test runs their turns.
    helpers: Vec<IoThread>,
    /// They arrive a turn late, so events and replies cross them.
    reports: Vec<Reports>,
}

impl Broker {
    fn new() -> Self {
        Self::with(Limits::new(1000))
    }

    fn with(limits: Limits) -> Self {
        let (reactor, port) = (Reactor::new().unwrap(), Port::bind(([127, 0, 0, 1], 0).into()).unwrap());
        let (address, listener) = (port.address, port.listen(reactor.registry()).unwrap());
        let mut threads = IoThreads::up_to(2);
        threads.employ(usize::from(HELPED.get()));
        Self {
            address,
            reactor,
            listener,
            terms: Default::default(),
            clients: Clients::new(limits),
            scratch: Scratch::default(),
            seen: vec![],
            threads,
            helpers: Vec::new(),
            reports: Vec::new(),
        }
    }

    /// Returns the connection that it accepted, if any.
    fn turn(&mut self) -> Option<ConnectionId> {
        let (now, mut inputs, mut connected) = (clock::now(), Vec::new(), None);
        let due = std::mem::take(&mut self.reports);
        self.clients.move_connections(now.at, self.reactor.registry(), &mut self.threads);
        self.threads.send(Duration::ZERO);
        self.helpers.append(&mut self.threads.new);
        for helper in &mut self.helpers {
            helper.turn(Some(now.at), &mut |reports| self.reports.push(reports));
        }
        self.clients.flush(now.at, clock::moment);
        let deadline = earliest([Some(now.at + Duration::from_millis(1)), self.clients.scheduler.deadline()]);
        self.reactor.wait(deadline, &mut Vec::new());
        self.clients.take_back(now.at);
        for (source, id, event) in self.reactor.events() {
            match source {
                Source::Client => self.clients.note(now.at, ConnectionId(id), |it| it.note(event.into())),
                _ => self.listener.note(),
            }
        }
        for reports in due {
            _ = self.clients.handle_reports(
                now.at,
                self.reactor.registry(),
                reports.clients,
                &mut self.threads,
            );
        }
        self.clients.serve(now, &mut self.scratch, &mut inputs, &mut self.threads);
        while let Some(job) = self.clients.scheduler.next_parse_job(now.at) {
            self.clients.handle_parsed(now.at, job.run(&|| false), Duration::ZERO);
        }
        for (stream, from) in self.listener.accept(now.at) {
            inputs.extend(self.clients.admit(now.at, self.reactor.registry(), stream, from, self.terms));
        }
        for input in inputs {
            match input {
                DataInput::ClientConnected(id, _) => connected = Some(id),
                DataInput::ClientRequest(id, request) if request.pipelines() => {
                    self.seen.push(Seen::Produce(id))
                }
                DataInput::ClientRequest(id, _) => self.seen.push(Seen::Ask(id)),
                DataInput::ClientGone(id) => self.seen.push(Seen::Gone(id)),
                DataInput::ClientGaveUp(id) => self.clients.scheduler.handle_reply(now.at, id, |_| {}),
                _ => unreachable!(),
            }
        }
        connected
    }

    fn set_congested(&mut self, is_congested: bool) {
        self.clients.scheduler.set_pressure(Pressure { is_congested, ..Pressure::default() });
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
        self.clients.flush(clock::moment(), clock::moment);
        assert_eq!(self.clients.scheduler.deadline(), None, "it would spin");
    }

    fn connect_as(&mut self, user: &str) -> (TcpStream, ConnectionId) {
        let (socket, id) = self.connect(&[]);
        self.clients.scheduler.welcome(clock::moment(), id, user.to_owned());
        (socket, id)
    }

    /// An empty one stands for silence.
    fn reply(&mut self, id: ConnectionId, reply: impl Into<Bytes>) {
        let frame = Some(reply.into()).filter(|it| !it.is_empty()).map(Into::into).unwrap_or_default();
        self.clients.reply(clock::moment(), id, frame, &mut self.threads);
    }
}

#[test]
fn produce_requests_overlap_and_any_other_goes_in_alone() {
    let mut broker = Broker::new();
    let (mut socket, id) = broker.connect(&[PRODUCE, PRODUCE, ASK, ASK, PRODUCE]);
    broker.expect(&[Seen::Produce(id), Seen::Produce(id)]);
    broker.reply(id, "a");
    broker.expect(&[]);
    broker.reply(id, "");
    broker.expect(&[Seen::Ask(id)]);
    broker.reply(id, "b");
    broker.expect(&[Seen::Ask(id)]);
    broker.reply(id, "c");
    broker.expect(&[Seen::Produce(id)]);

    broker.clients.close(clock::moment(), id);
    broker.expect(&[]);
    let mut replies = Vec::new();
    socket.read_to_end(&mut replies).unwrap();
    assert_eq!(replies, b"\0\0\0\x01a\0\0\0\x01b\0\0\0\x01c");
}

#[test]
fn requests_read_ahead_go_in_by_the_same_rules_and_before_the_error_behind_them() {
    let mut broker = Broker::new();
    broker.threads.employ(1);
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
    broker.clients.reply(clock::moment(), id, reply, &mut broker.threads);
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
fn writes_whose_answers_nobody_will_hear_are_dropped() {
    let mut broker = Broker::new();
    broker.set_congested(true);
    let (socket, id) = broker.connect(&[PRODUCE, PRODUCE]);
    broker.expect(&[]);
    drop(socket);
    broker.expect(&[Seen::Gone(id)]);
    broker.set_congested(false);
    broker.expect(&[]);
    let mut load = Load::default();
    broker.clients.scheduler.report(&mut load);
    assert_eq!(load.shedding.gave_up, 1);
}

#[test]
fn a_muted_client_is_answered_but_not_read() {
    let mut broker = Broker::new();
    let (mut socket, id) = broker.connect(&[PRODUCE]);
    broker.expect(&[Seen::Produce(id)]);
    let until = clock::moment() + Duration::from_millis(200);
    broker.clients.scheduler.mute(id, until);
    broker.reply(id, "a");
    socket.write_all(PRODUCE).unwrap();
    broker.turn();
    socket.read_exact(&mut [0; 5]).unwrap();
    broker.until(|broker| broker.seen == [Seen::Produce(id)]);
    assert!(clock::moment() >= until);
}

#[test]
fn what_was_produced_without_acks_before_a_hang_up_still_goes_in() {
    let mut broker = Broker::new();
    broker.set_congested(true);
    let (socket, id) = broker.connect(&[PRODUCE_UNANSWERED, PRODUCE_UNANSWERED]);
    drop(socket);
    broker.expect(&[]);
    broker.set_congested(false);
    broker.expect(&[Seen::Produce(id), Seen::Produce(id), Seen::Gone(id)]);
}

#[test]
fn a_dismissed_client_hears_of_it_at_once_and_its_writes_that_are_held_back_still_go_in() {
    for does_read in [true, false] {
        let mut broker = Broker::new();
        broker.set_congested(true);
        let (mut socket, id) = broker.connect(&[PRODUCE_UNANSWERED]);
        broker.expect(&[]);
        socket.write_all(&PRODUCE_UNANSWERED.repeat(99)).unwrap();
        broker.clients.dismiss(clock::moment(), id, &mut broker.threads);
        let later = clock::moment() + Duration::from_millis(1100);
        broker.until(|_| clock::moment() > later);
        if does_read {
            socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
            assert_eq!(socket.read(&mut [0]).unwrap(), 0);
        } else {
            broker.clients.dismiss(clock::moment(), id, &mut broker.threads);
            broker.until(|_| socket.write_all(ASK).is_err());
        }
        broker.set_congested(false);
        broker.expect(&[vec![Seen::Produce(id); 100], vec![Seen::Gone(id)]].concat());
    }
}

#[test]
fn producers_take_turns_when_room_is_short_and_others_do_not_wait() {
    let mut broker = Broker::with(limits(ClientLimits { producing_bytes: 1, ..Default::default() }));
    let (_greedy, greedy) = broker.connect(&[PRODUCE; 10]);
    broker.expect(&[Seen::Produce(greedy)]);
    let (_modest, modest) = broker.connect(&[ASK, PRODUCE]);
    broker.expect(&[Seen::Ask(modest)]);
    broker.reply(modest, "answer");
    broker.expect(&[]);
    let mut unanswered = greedy;
    let order = [(); 3].map(|()| {
        broker.reply(unanswered, "done");
        broker.until(|broker| !broker.seen.is_empty());
        unanswered = if broker.seen[0] == Seen::Produce(modest) { modest } else { greedy };
        broker.expect(&[Seen::Produce(unanswered)]);
        unanswered
    });
    assert!([[greedy, modest, greedy], [modest, greedy, greedy]].contains(&order), "{order:?}");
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
            broker.reply(id, "");
            answered += 1;
        }
    }
    writer.join().unwrap().unwrap();
}

#[test]
fn a_request_that_goes_to_the_pool_keeps_its_place() {
    let padding = vec![0; 3 << 20];
    let costly = [&length_prefix(PRODUCE.len() - 4 + padding.len())[..], &PRODUCE[4..], &padding].concat();
    let mut broker = Broker::new();
    let (mut socket, id) = broker.connect(&[]);
    let sender = thread::spawn(move || socket.write_all(&[PRODUCE, &costly, ASK].concat()).map(|()| socket));
    broker.expect(&[Seen::Produce(id); 2]);
    let _socket = sender.join().unwrap().unwrap();
    (0..2).for_each(|_| broker.reply(id, ""));
    broker.expect(&[Seen::Ask(id)]);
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
    let mut broker = Broker::with(limits(ClientLimits { held_bytes: 20_000, ..Default::default() }));
    let (_hoarder, hoarder) = broker.connect(&[&length_prefix(1 << 20), &[0; 19_500]]);
    broker.expect(&[]);
    let (_socket, id) = broker.connect(&[ASK]);
    broker.expect(&[Seen::Ask(id), Seen::Gone(hoarder)]);
}

#[test]
fn clients_beyond_the_limit_are_turned_away() {
    let mut broker = Broker::with(limits(ClientLimits { connections: 1, ..Default::default() }));
    let _first = broker.connect(&[]);
    let mut second = TcpStream::connect(broker.address).unwrap();
    second.set_nonblocking(true).unwrap();
    broker.until(|_| matches!(second.read(&mut [0]), Ok(0)));
}

#[test]
fn when_the_places_are_taken_whoever_has_most_makes_room() {
    let mut broker = Broker::with(limits(ClientLimits { connections: 3, ..Default::default() }));
    broker.terms.demands_identity = true;
    let greedy = [(); 3].map(|()| broker.connect_as("greedy"));
    let (_stranger, stranger) = broker.connect(&[]);
    broker.expect(&[Seen::Gone(greedy[0].1)]);
    let _modest = broker.connect_as("modest");
    broker.expect(&[Seen::Gone(stranger)]);
}

#[test]
fn when_memory_runs_short_a_user_cannot_hide_behind_many_connections() {
    let mut broker = Broker::with(limits(ClientLimits { held_bytes: 20_000, ..Default::default() }));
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
fn time_in_which_the_thread_does_not_run_is_charged_to_nobody() {
    let mut stopwatch = clock::Stopwatch::default();
    stopwatch.restart(clock::moment());
    thread::sleep(Duration::from_millis(200));
    assert!(stopwatch.lap() < Duration::from_millis(50));
    let is_done = clock::cpu_limit(Duration::from_millis(50));
    while !is_done() {}
    assert!(stopwatch.lap() > Duration::from_millis(40));
}
