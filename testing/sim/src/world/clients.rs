//! A broker's end of its clients' connections: the real scheduler, over sockets that are queues and a processor whose
//! time is made up.
//!
//! As in the server, a socket is now and then on an I/O thread, and a request now and then needs the parse pool.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::mem;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{BrokerId, Moment, Now, earliest};
use shoal_node::clients::{self, Client, Moves};
use shoal_node::{
    ClientLimits, ConnectionId, DataInput, DataPlane, Driver, Expected, Incoming, Lap, Origin, ParseJob,
    Recompression, Request, Socket as _, Tenant, ToClient,
};

use super::io_threads::IoThreads;
use super::streams::Segment;
use super::transport::{Asked, Kernel, Queues, Sent, Written};
use super::{Plane, Setup, Socket, World};
use crate::check::{Shares, Wait};
use crate::dice::micros;
use crate::ms;
use crate::promise::broken;

/// What a processor of the usual speed takes for one read or one request, beside their bytes.
const CALL: Duration = micros(3);
/// A write's bytes are only copied, and those of any other request are decoded and answered.
const NANOS_A_BYTE_WRITTEN: u32 = 1;
const NANOS_A_BYTE_ASKED: u32 = 4;
const LONGEST_PARSE: Duration = ms(3);
/// To look at a waiting request counts as work, if it is then left alone for this long.
const SHORTEST_REST: Duration = ms(1);
/// Its API key and version.
const OFFSET_COMMIT_OF_KAFKAJS: [u8; 4] = [0, 8, 0, 5];
pub(super) const HONEST_USERS: [&str; 2] = ["app0", "app1"];

#[derive(Default)]
pub struct Port {
    kernel: Rc<RefCell<Kernel>>,
    is_flooder: bool,
    is_dismissed: bool,
    muted_until: Moment,
    /// The unanswered requests that have gone in, or `None` for those that are no writes.
    handled: VecDeque<Option<Write>>,
    /// Present while an honest client's request waits for nothing but its turn.
    pub wait: Option<Wait>,
}

pub struct Write {
    pub since: Duration,
    pub timeout: Duration,
    pub partitions: Vec<shoal_base::PartitionId>,
}

impl Port {
    pub fn oldest_unanswered_write(&self) -> Option<&Write> {
        self.handled.front()?.as_ref()
    }
}

pub struct Clients {
    pub all: clients::Clients<Queues>,
    /// Of each connection that the scheduler has.
    pub ports: BTreeMap<ConnectionId, Port>,
    pub shares: Shares,
    pub(super) threads: IoThreads,
    written: Written,
    /// They wait for the replies before them. Each says whether it has a byte of its own.
    probes: Vec<(ConnectionId, bool)>,
    /// Each with when it will be done, and how long it will have taken.
    parsing: Vec<(Moment, Duration, ParseJob)>,
}

impl Clients {
    pub fn new(setup: &Setup) -> Self {
        let (ports, shares, written, probes, parsing) = Default::default();
        Self {
            all: clients::Clients::new(ClientLimits::default()),
            ports,
            shares,
            threads: IoThreads::new(setup),
            written,
            probes,
            parsing,
        }
    }

    /// When another thread has something for the data thread.
    pub fn deadline(&self) -> Option<Moment> {
        let parsed = self.parsing.iter().map(|&(done, ..)| done).min();
        earliest([self.threads.deadline(), parsed])
    }

    /// Checks the order of answers, and keeps the ports in step with what the turn is about to do.
    pub(super) fn observe(&mut self, host: BrokerId, id: ConnectionId, output: &ToClient) {
        let Some(port) = self.ports.get_mut(&id) else { return };
        match output {
            ToClient::Reply(frame) => {
                let answer = frame.to_bytes();
                port.handled.pop_front();
                let asked = port.kernel.borrow_mut().unanswered.pop_front();
                let asked = asked.expect("a reply answers a request");
                if !answer.is_empty() && !answer.starts_with(&asked) {
                    broken!(AnswerOrder, "broker {host} answered a later request before request {asked:x}");
                }
                port.kernel.borrow_mut().unsent.extend((!answer.is_empty()).then_some(asked));
            }
            // Without new bytes, the kernel may have acknowledged the last answer while its client was still there.
            ToClient::Probe(byte) => {
                port.kernel.borrow_mut().probes += 1;
                self.probes.push((id, byte.is_some()));
            }
            ToClient::Release => _ = port.handled.pop_front(),
            ToClient::Mute(until) => port.muted_until = port.muted_until.max(*until),
            ToClient::Dismiss => (port.is_dismissed, port.wait) = (true, None),
            ToClient::Close => _ = self.ports.remove(&id),
            ToClient::Welcome(_) | ToClient::ResetOnClose => {}
        }
    }
}

struct Visitor<'a> {
    now: Now,
    plane: &'a mut DataPlane,
    slowness: u32,
    shares: &'a mut Shares,
    ports: &'a mut BTreeMap<ConnectionId, Port>,
    moves: &'a mut Moves<Queues>,
    threads: &'a mut IoThreads,
    lap: Duration,
    spent: Duration,
    has_put_off: bool,
    /// The world's own time.
    at: Duration,
}

impl Visitor<'_> {
    fn port(&mut self, id: ConnectionId) -> &mut Port {
        self.ports.get_mut(&id).expect("the scheduler has it")
    }
}

impl Driver<Client<Queues>> for Visitor<'_> {
    fn read(&mut self, _: ConnectionId, client: &mut Client<Queues>, most: usize) -> io::Result<()> {
        self.lap += CALL;
        self.moves.read(self.now.at, client, &mut (), most, self.threads)
    }

    fn take(&mut self, client: &mut Client<Queues>, expected: Expected) -> io::Result<Option<Incoming>> {
        let incoming = client.take(expected)?;
        let wait = self.port(client.id).wait.take_if(|_| incoming.is_some());
        self.shares.check(wait);
        Ok(incoming)
    }

    fn recompression(&mut self, id: ConnectionId, request: &mut Request) -> Option<Recompression> {
        self.plane.recompression(id, request)
    }

    fn followers_of(&mut self, request: &mut Request, all: &mut Vec<(BrokerId, u64)>) {
        self.plane.followers_of(request, all)
    }

    fn delay(&mut self, id: ConnectionId, request: &Request) -> Duration {
        let delay = self.plane.delay(self.now.at, id, request);
        self.has_put_off |= delay >= SHORTEST_REST;
        delay
    }

    fn handle(&mut self, id: ConnectionId, mut request: Request) {
        let nanos = if request.pipelines() { NANOS_A_BYTE_WRITTEN } else { NANOS_A_BYTE_ASKED };
        self.lap += CALL + Duration::from_nanos(request.memory() as u64) * nanos;
        let write = request.pipelines().then(|| Write {
            since: self.at,
            timeout: request.write_timeout().unwrap_or(Duration::MAX),
            partitions: request.appends_to(self.plane.replicas().image()),
        });
        self.port(id).handled.push_back(write);
        self.plane.handle(self.now, DataInput::ClientRequest(id, request));
    }

    fn give_up(&mut self, id: ConnectionId) {
        self.plane.handle(self.now, DataInput::ClientGaveUp(id));
    }

    fn acknowledge(&mut self, id: ConnectionId) {
        self.plane.handle(self.now, DataInput::ClientAcknowledged(id));
    }

    fn disconnect(&mut self, id: ConnectionId, client: Client<Queues>, why: io::Error) {
        let port = self.ports.remove(&id).expect("the scheduler had it");
        assert!(
            port.kernel.borrow().has_hung_up || port.is_flooder || port.is_dismissed,
            "our clients speak the protocol, but {why}"
        );
        self.moves.see_off(self.now.at, client);
        self.plane.handle(self.now, DataInput::ClientGone(id));
    }

    fn lap(&mut self, client: &mut Client<Queues>) -> Lap {
        let here = mem::take(&mut self.lap) * self.slowness;
        self.spent += here;
        self.shares.count(self.ports[&client.id].is_flooder, here);
        Lap { here, elsewhere: mem::take(&mut client.time_ahead) }
    }
}

impl World {
    /// Clients that do not flood are spread over two addresses, or two users. A user shows its certificate.
    pub(super) fn admit_client(&mut self, host: BrokerId, socket: Socket, flooder: Option<Tenant>) -> Origin {
        let hosts = if flooder == Some(Tenant::Strangers) { self.setup.strangers_addresses } else { 2 };
        let (id, number) = (ConnectionId(socket.number()), socket.stream as u16 % hosts);
        let address = SocketAddr::from(([10, 1, (number >> 8) as u8, number as u8], socket.stream as u16));
        let port = Port { is_flooder: flooder.is_some(), ..Port::default() };
        let encrypted = self.setup.has_logins;
        let tenant = flooder.unwrap_or_else(|| match encrypted {
            true => Tenant::User(HONEST_USERS[number as usize].to_owned()),
            false => Tenant::Address(address.ip()),
        });
        let certificate = match &tenant {
            Tenant::User(user) if encrypted => Some(user.clone()),
            _ => None,
        };
        self.with_clients(host, |clients, now| {
            let queues = Queues::new(id, Rc::clone(&port.kernel), Rc::clone(&clients.written));
            clients.ports.insert(id, port);
            clients.all.scheduler.open(now, id, tenant, Client::new(now, id, queues, address))
        });
        Origin { encrypted, certificate, ..SocketAddr::from(([10, 1, 0, 1], socket.stream as u16)).into() }
    }

    /// `None` stands for the end of the stream.
    pub(super) fn receive_request(&mut self, host: BrokerId, socket: Socket, frame: Option<Bytes>) {
        let (id, machine) = (ConnectionId(socket.number()), &mut self.machines[host.0 as usize]);
        let now = machine.clock.read(self.now).at;
        let Some(process) = &mut machine.process else { return };
        let Clients { all, ports, shares, threads, .. } = &mut process.clients;
        match (ports.get_mut(&id), frame) {
            (None, _) => {}
            (Some(port), None) => (port.kernel.borrow_mut().has_hung_up, port.wait) = (true, None),
            (Some(port), Some(frame)) => {
                if !port.is_flooder
                    && !port.is_dismissed
                    && port.handled.is_empty()
                    && port.kernel.borrow().unanswered.is_empty()
                    && port.muted_until <= now
                {
                    port.wait = Some(shares.begin_wait());
                }
                port.kernel.borrow_mut().is_kafkajs |= frame.starts_with(&OFFSET_COMMIT_OF_KAFKAJS);
                port.kernel.borrow_mut().unanswered.push_back(frame.slice(4..8));
                port.kernel
                    .borrow_mut()
                    .unread
                    .push_back(Asked { frame, is_costly: self.dice.chance(self.setup.costly_requests) });
            }
        }
        all.note(now, id, |_| {});
        threads.note(now, id, &mut self.dice);
        self.nudge(host, Plane::Data);
    }

    /// Gives the clients their part of a turn, and returns the processor's time that this took, and whether it was work.
    pub(super) fn serve_clients(&mut self, host: BrokerId, now: Now) -> (Duration, bool) {
        let machine = &mut self.machines[host.0 as usize];
        let Some(process) = &mut machine.process else { return (Duration::ZERO, false) };
        let Clients { all, ports, shares, threads, parsing, .. } = &mut process.clients;
        threads.take_turns(now.at, &mut self.dice);
        all.take_back(now.at);
        for reports in threads.take_reports(now.at, &mut self.dice) {
            let input = all.handle_reports(now.at, &(), reports, threads);
            input.into_iter().for_each(|input| process.data.handle(now, input));
        }
        for (_, took, job) in parsing.extract_if(.., |&mut (done, ..)| done <= now.at) {
            all.handle_parsed(now.at, job.run(&|| false), took);
        }

        let clients::Clients { scheduler, moves, .. } = all;
        let (plane, slowness, at) = (&mut process.data, machine.slowness, self.now);
        let (lap, spent, has_put_off) = Default::default();
        let mut visitor =
            Visitor { now, plane, slowness, shares, ports, moves, threads, lap, spent, has_put_off, at };
        scheduler.begin_turn(now.at);
        scheduler.serve(now.at, &mut visitor);
        let Visitor { spent, has_put_off, .. } = visitor;
        (spent, has_put_off || !spent.is_zero())
    }

    pub(super) fn begin_parsing(&mut self, host: BrokerId, job: ParseJob) {
        let takes = self.dice.up_to(LONGEST_PARSE);
        self.with_clients(host, |clients, now| clients.parsing.push((now + takes, takes, job)));
    }

    pub(super) fn run_io_threads(&mut self, host: BrokerId, now: Moment) {
        if let Some(process) = &mut self.machines[host.0 as usize].process {
            process.clients.threads.take_turns(now, &mut self.dice);
        }
    }

    /// Ends the data thread's turn.
    pub(super) fn flush_clients(&mut self, host: BrokerId, now: Moment) {
        let Some(process) = self.process_mut(host) else { return };
        let Clients { all, written, probes, .. } = &mut process.clients;
        all.flush(now, || now);
        let is_next =
            |id| all.scheduler.socket(id).is_none_or(|it| !it.is_away() && it.unwritten_bytes() == 0);
        let probes = Vec::from_iter(probes.extract_if(.., |&mut (id, _)| is_next(id)));
        for (id, sent) in written.take() {
            let socket = Socket::numbered(id.0);
            match sent {
                Sent::Reply(reply) => self.write(socket, reply),
                Sent::Shutdown => self.send_segment(socket, Segment::Close),
                Sent::Close => self.close(socket),
                Sent::Reset => {
                    self.lose_unsent(socket);
                    self.close(socket);
                }
            }
        }
        for (id, has_new_bytes) in probes {
            self.send_segment(Socket::numbered(id.0), Segment::Probe { has_new_bytes });
        }
    }

    pub(super) fn receive_acknowledgement(&mut self, host: BrokerId, socket: Socket) {
        self.with_clients(host, |clients, _| {
            clients
                .ports
                .get(&ConnectionId(socket.number()))
                .inspect(|port| port.kernel.borrow_mut().probes -= 1);
        });
    }

    pub(crate) fn hold_orders(&mut self, host: BrokerId, time: Duration) {
        self.with_clients(host, |clients, now| clients.threads.hold_orders(now + time));
        self.nudge(host, Plane::Data);
    }

    fn with_clients<T>(&mut self, host: BrokerId, change: impl FnOnce(&mut Clients, Moment) -> T) {
        let now = self.machine(host).clock.read(self.now).at;
        self.process_mut(host).map(|process| change(&mut process.clients, now));
    }
}
