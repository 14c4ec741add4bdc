//! A broker's end of its clients' connections: the real scheduler, over sockets that are queues and a processor whose
//! time is made up.
//!
//! As in the server, a socket is now and then lent to another thread, and a request now and then needs the parse pool.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::mem;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{BrokerId, Frame, Moment, Now, earliest};
use shoal_node::{
    ClientLimits, ConnectionId, DataInput, DataPlane, Driver, Incoming, Lap, Origin, ParseJob, Recompression,
    Request, Scheduler, Tenant,
};

use super::streams::Segment;
use super::{Plane, Socket, World};
use crate::check::{Shares, Wait};
use crate::dice::micros;
use crate::promise::broken;
use crate::{Dice, ms};

/// What a processor of the usual speed takes for one read or one request, beside their bytes.
const CALL: Duration = micros(3);
/// A write's bytes are only copied, and those of any other request are decoded and answered.
const NANOS_A_BYTE_WRITTEN: u32 = 1;
const NANOS_A_BYTE_ASKED: u32 = 4;
const LENDING: f64 = 0.1;
const COSTLY: f64 = 0.02;
const LONGEST_PARSE: Duration = ms(3);
/// To look at a waiting request counts as work, if it is then left alone for this long.
const SHORTEST_REST: Duration = ms(1);
pub(super) const HONEST_USERS: [&str; 2] = ["app0", "app1"];

#[derive(Default)]
pub struct Port {
    /// The last part of its address.
    host: u16,
    /// What is in the kernel, and what has been read from there.
    unread: VecDeque<Bytes>,
    read: VecDeque<Bytes>,
    has_hung_up: bool,
    /// The probes that the client has yet to acknowledge.
    probes: usize,
    is_lent: bool,
    moved_at: Moment,
    is_flooder: bool,
    muted_until: Moment,
    /// The correlation id of each request that has arrived and is unanswered, oldest first.
    unanswered: VecDeque<Bytes>,
    /// When each of those that have gone in did so, if it is a write.
    handled: VecDeque<Option<Duration>>,
    /// Present while an honest client's request waits for nothing but its turn.
    pub wait: Option<Wait>,
}

impl Port {
    pub fn oldest_unanswered_write(&self) -> Option<Duration> {
        self.handled.front().copied().flatten()
    }
}

impl shoal_node::Socket for Port {
    fn address(&self) -> IpAddr {
        [10, 1, (self.host >> 8) as u8, self.host as u8].into()
    }

    fn has_input(&self) -> bool {
        !self.is_lent && (self.has_hung_up || !self.unread.is_empty() || !self.read.is_empty())
    }

    fn is_lent(&self) -> bool {
        self.is_lent
    }

    fn has_hung_up(&self) -> bool {
        self.has_hung_up && !self.is_lent
    }

    fn is_broken(&self) -> bool {
        false
    }

    fn is_acknowledged(&self) -> bool {
        !self.is_lent && self.probes == 0
    }

    fn unwritten_bytes(&self) -> usize {
        0
    }

    fn held_bytes(&self) -> usize {
        self.read.iter().map(Bytes::len).sum()
    }

    fn moved_at(&self) -> Moment {
        self.moved_at
    }
}

pub struct Clients {
    pub scheduler: Scheduler<Port>,
    pub shares: Shares,
    /// They come back in the next turn.
    lent: Vec<ConnectionId>,
    /// Each with when it will be done, and how long it will have taken.
    parsing: Vec<(Moment, Duration, ParseJob)>,
}

impl Clients {
    pub fn new() -> Self {
        let (shares, lent, parsing) = Default::default();
        Self { scheduler: Scheduler::new(ClientLimits::default()), shares, lent, parsing }
    }

    pub fn deadline(&self) -> Option<Moment> {
        let returns = (!self.lent.is_empty()).then_some(Moment::START);
        earliest([self.scheduler.deadline(), returns, self.parsing.iter().map(|&(done, ..)| done).min()])
    }
}

struct Visitor<'a> {
    now: Now,
    plane: &'a mut DataPlane,
    dice: &'a mut Dice,
    slowness: u32,
    shares: &'a mut Shares,
    lent: &'a mut Vec<ConnectionId>,
    lap: Duration,
    spent: Duration,
    has_put_off: bool,
    /// Each request that has gone in, and whether it is a write.
    handled: Vec<(ConnectionId, bool)>,
    closed: Vec<ConnectionId>,
}

impl Driver<Port> for Visitor<'_> {
    fn read(&mut self, id: ConnectionId, port: &mut Port, is_stranger: bool) -> io::Result<()> {
        self.lap += CALL;
        if port.unread.is_empty() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        port.read.append(&mut port.unread);
        port.moved_at = self.now.at;
        port.is_lent = !is_stranger && self.dice.chance(LENDING);
        self.lent.extend(port.is_lent.then_some(id));
        Ok(())
    }

    fn take(&mut self, port: &mut Port, is_stranger: bool) -> io::Result<Option<Incoming>> {
        let Some(frame) = port.read.pop_front() else { return Ok(None) };
        self.shares.check(port.wait.take());
        Ok(Some(if !is_stranger && self.dice.chance(COSTLY) {
            Incoming::Costly(frame)
        } else {
            let request = if is_stranger { Request::parse_login(frame) } else { Request::parse(frame) };
            Incoming::Request(request.map_err(io::Error::other)?)
        }))
    }

    fn recompression(&mut self, id: ConnectionId, request: &mut Request) -> Option<Recompression> {
        self.plane.recompression(id, request)
    }

    fn delay(&mut self, id: ConnectionId, request: &Request) -> Duration {
        let delay = self.plane.delay(self.now.at, id, request);
        self.has_put_off |= delay >= SHORTEST_REST;
        delay
    }

    fn handle(&mut self, id: ConnectionId, request: Request) {
        let nanos = if request.pipelines() { NANOS_A_BYTE_WRITTEN } else { NANOS_A_BYTE_ASKED };
        self.lap += CALL + Duration::from_nanos(request.memory() as u64) * nanos;
        self.handled.push((id, request.pipelines()));
        self.plane.handle(self.now, DataInput::ClientRequest(id, request));
    }

    fn give_up(&mut self, id: ConnectionId) {
        self.plane.handle(self.now, DataInput::ClientGaveUp(id));
    }

    fn acknowledge(&mut self, id: ConnectionId) {
        self.plane.handle(self.now, DataInput::ClientAcknowledged(id));
    }

    fn disconnect(&mut self, id: ConnectionId, port: Port, why: io::Error) {
        assert!(port.has_hung_up || port.is_flooder, "our clients speak the protocol, but {why}");
        self.closed.push(id);
        self.plane.handle(self.now, DataInput::ClientGone(id));
    }

    fn lap(&mut self, port: &mut Port) -> Lap {
        let here = mem::take(&mut self.lap) * self.slowness;
        self.spent += here;
        self.shares.count(port.is_flooder, here);
        Lap { here, elsewhere: Duration::ZERO }
    }
}

impl World {
    /// Clients that do not flood are spread over two addresses, or two users. A user shows its certificate.
    pub(super) fn admit_client(&mut self, host: BrokerId, socket: Socket, flooder: Option<Tenant>) -> Origin {
        let hosts = if flooder == Some(Tenant::Strangers) { self.setup.strangers_addresses } else { 2 };
        let port =
            Port { host: socket.stream as u16 % hosts, is_flooder: flooder.is_some(), ..Port::default() };
        let encrypted = self.setup.has_logins;
        let tenant = flooder.unwrap_or_else(|| match encrypted {
            true => Tenant::User(HONEST_USERS[port.host as usize].to_owned()),
            false => Tenant::Address(shoal_node::Socket::address(&port)),
        });
        let certificate = match &tenant {
            Tenant::User(user) if encrypted => Some(user.clone()),
            _ => None,
        };
        self.with_clients(host, |clients, now| {
            clients.scheduler.open(now, ConnectionId(socket.number()), tenant, port)
        });
        Origin { encrypted, certificate, ..SocketAddr::from(([10, 1, 0, 1], socket.stream as u16)).into() }
    }

    pub(super) fn welcome(&mut self, host: BrokerId, id: ConnectionId, user: String) {
        self.with_clients(host, |clients, now| clients.scheduler.welcome(now, id, user));
    }

    /// `None` stands for the end of the stream.
    pub(super) fn receive_request(&mut self, host: BrokerId, socket: Socket, frame: Option<Bytes>) {
        self.with_clients(host, |Clients { scheduler, shares, .. }, now| {
            scheduler.update(now, ConnectionId(socket.number()), |port| {
                let Some(frame) = frame else { return (port.has_hung_up, port.wait) = (true, None) };
                if !port.is_flooder && port.unanswered.is_empty() && port.muted_until <= now {
                    port.wait = Some(shares.begin_wait());
                }
                port.unanswered.push_back(frame.slice(4..8));
                port.unread.push_back(frame);
            })
        });
        self.nudge(host, Plane::Data);
    }

    /// Gives the clients their part of a turn, and returns the processor's time that this took, and whether it was work.
    pub(super) fn serve_clients(&mut self, host: BrokerId, now: Now) -> (Duration, bool) {
        let machine = &mut self.machines[host.0 as usize];
        let Some(process) = &mut machine.process else { return (Duration::ZERO, false) };
        let Clients { scheduler, shares, lent, parsing } = &mut process.clients;
        for id in lent.drain(..) {
            scheduler.update(now.at, id, |port| port.is_lent = false);
        }
        for (_, took, job) in parsing.extract_if(.., |&mut (done, ..)| done <= now.at) {
            scheduler.handle_parsed(now.at, job.run(&|| false), took);
        }

        let (plane, dice, slowness) = (&mut process.data, &mut self.dice, machine.slowness);
        let (lap, spent, has_put_off, handled, closed) = Default::default();
        let mut visitor =
            Visitor { now, plane, dice, slowness, shares, lent, lap, spent, has_put_off, handled, closed };
        scheduler.begin_turn(now.at);
        scheduler.serve(now.at, &mut visitor);
        let Visitor { spent, has_put_off, handled, closed, .. } = visitor;

        while let Some(job) = scheduler.next_parse_job(now.at) {
            let takes = self.dice.up_to(LONGEST_PARSE);
            parsing.push((now.at + takes, takes, job));
        }
        for (id, is_write) in handled {
            scheduler.update(now.at, id, |port| port.handled.push_back(is_write.then_some(self.now)));
        }
        closed.into_iter().for_each(|id| self.close(Socket::numbered(id.0)));
        (spent, has_put_off || !spent.is_zero())
    }

    pub(super) fn reply(&mut self, host: BrokerId, id: ConnectionId, frame: Frame) {
        let answer = frame.to_bytes();
        self.with_clients(host, |clients, now| {
            clients.scheduler.handle_reply(now, id, |port| {
                port.handled.pop_front();
                let asked = port.unanswered.pop_front().expect("a reply answers a request");
                if !answer.is_empty() && !answer.starts_with(&asked) {
                    broken!(AnswerOrder, "broker {host} answered a later request before request {asked:x}");
                }
            });
        });
        if !answer.is_empty() {
            self.write(Socket::numbered(id.0), answer);
        }
    }

    /// Without new bytes, the kernel may have acknowledged the last answer while its client was still there.
    pub(super) fn probe(&mut self, host: BrokerId, id: ConnectionId, has_new_bytes: bool) {
        self.with_clients(host, |clients, now| clients.scheduler.probe(now, id, |port| port.probes += 1));
        self.send_segment(Socket::numbered(id.0), Segment::Probe { has_new_bytes });
    }

    pub(super) fn receive_acknowledgement(&mut self, host: BrokerId, socket: Socket) {
        self.with_clients(host, |clients, now| {
            clients.scheduler.update(now, ConnectionId(socket.number()), |port| port.probes -= 1)
        });
    }

    pub(super) fn mute(&mut self, host: BrokerId, id: ConnectionId, until: Moment) {
        self.with_clients(host, |clients, now| {
            clients.scheduler.mute(id, until);
            clients.scheduler.update(now, id, |port| port.muted_until = until.max(port.muted_until));
        });
    }

    pub(super) fn dismiss(&mut self, host: BrokerId, id: ConnectionId) {
        self.with_clients(host, |clients, _| clients.scheduler.close(id));
        self.close(Socket::numbered(id.0));
    }

    fn with_clients<T>(&mut self, host: BrokerId, change: impl FnOnce(&mut Clients, Moment) -> T) {
        let now = self.machine(host).clock.read(self.now).at;
        self.process_mut(host).map(|process| change(&mut process.clients, now));
    }
}
