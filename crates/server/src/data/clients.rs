//! All the clients' sockets. The [`Scheduler`] says whose turn it is, and this does the reading and writing.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use mio::Registry;
use rustc_hash::FxHashMap;
use shoal_base::{Frame, Moment, Now};
use shoal_node::{
    ClientLimits, ConnectionId, DataInput, DataPlane, Driver, Incoming, Lap, Origin, Parsed, Recompression,
    Request, Scheduler, Socket, Tenant,
};

use super::client::Client;
use super::connection::{ALLOWANCE, Connection};
use super::parse_pool::ParsePool;
use crate::clock::{self, Stopwatch};
use crate::events::Source;
use crate::listeners::Terms;
use crate::log_throttle::LogThrottle;
use crate::net::{Lend, Loan, Readiness, Scratch, Stream, Task};

#[derive(Clone, Copy)]
pub struct Limits {
    pub clients: ClientLimits,
}

impl Limits {
    pub fn new(connections: usize) -> Self {
        let parsers = ParsePool::threads();
        Self { clients: ClientLimits { connections, parsers, ..ClientLimits::default() } }
    }
}

/// Where requests go. Tests take the data plane's place.
pub trait Plane {
    fn expect(&self, _: ConnectionId) {}
    fn handle(&mut self, now: Now, input: DataInput);
    fn delay(&mut self, now: Moment, id: ConnectionId, request: &Request) -> Duration;
    fn recompression(&mut self, id: ConnectionId, request: &mut Request) -> Option<Recompression>;
}

impl Plane for DataPlane {
    fn expect(&self, id: ConnectionId) {
        DataPlane::expect(self, id);
    }

    fn handle(&mut self, now: Now, input: DataInput) {
        DataPlane::handle(self, now, input);
    }

    fn delay(&mut self, now: Moment, id: ConnectionId, request: &Request) -> Duration {
        DataPlane::delay(self, now, id, request)
    }

    fn recompression(&mut self, id: ConnectionId, request: &mut Request) -> Option<Recompression> {
        DataPlane::recompression(self, id, request)
    }
}

pub struct Clients {
    pub scheduler: Scheduler<Client>,
    limits: Limits,
    last_id: u64,
    /// Those that have something to write, longest waiting first.
    unflushed: VecDeque<ConnectionId>,
    parting: Parting,
    stopwatch: Stopwatch,
    crowding: LogThrottle,
}

impl Clients {
    pub fn new(limits: Limits) -> Self {
        let (last_id, unflushed, parting, stopwatch, crowding) = Default::default();
        Self {
            scheduler: Scheduler::new(limits.clients),
            limits,
            last_id,
            unflushed,
            parting,
            stopwatch,
            crowding,
        }
    }

    /// Returns the news for the data plane: of this client unless it was turned away, and of any that made room.
    pub fn admit(
        &mut self,
        now: Moment,
        registry: &Registry,
        mut stream: Stream,
        from: SocketAddr,
        terms: Terms,
    ) -> Vec<DataInput> {
        let certificate = stream.tls().and_then(|tls| shoal_tls::subject(tls.peer_certificates()?.first()?));
        let tenant = match &certificate {
            Some(subject) => Tenant::User(subject.clone()),
            None if terms.demands_identity => Tenant::Strangers,
            None => Tenant::Address(from.ip()),
        };
        let mut news = Vec::new();
        if self.scheduler.is_full() {
            if self.crowding.is_due() {
                let limit = self.limits.clients.connections;
                tracing::warn!("turning clients away at {limit} connections; raise the limit on open files");
            }
            let Some(displaced) = self.scheduler.displaced_by(&tenant) else { return news };
            self.close(now, displaced);
            news.push(DataInput::ClientGone(displaced));
        }
        self.last_id += 1;
        let (id, token) = (ConnectionId(self.last_id), Source::Client.token(self.last_id));
        if stream.tune().and_then(|()| stream.register(registry, token)).is_ok() {
            let origin = Origin {
                address: from,
                encrypted: stream.tls().is_some(),
                certificate,
                listener: terms.listener,
                may_be_anonymous: !terms.demands_identity,
            };
            self.scheduler.open(now, id, tenant, Client::new(now, stream, from));
            news.push(DataInput::ClientConnected(id, origin));
        }
        news
    }

    pub fn note(&mut self, now: Moment, id: ConnectionId, readiness: Readiness) {
        self.scheduler.update(now, id, |client| {
            client.connection.note(readiness);
            self.unflushed.extend(client.must_be_listed().then_some(id));
        });
    }

    /// Gives the clients their part of a turn. With `least_calls` it leaves reads to socket threads, if they come to that.
    pub fn serve(
        &mut self,
        now: Now,
        scratch: &mut Scratch,
        plane: &mut impl Plane,
        least_calls: Option<usize>,
    ) -> Vec<Loan<Connection>> {
        self.scheduler.begin_turn(now.at);
        if self.scheduler.deadline().is_none_or(|due| due > now.at) {
            return Vec::new();
        }
        let put_off = self.visit(now, scratch, plane, least_calls.is_some());
        let calls = put_off.iter().map(|(task, _)| task.calls).sum();
        let loans = Loan::share(now.at, calls, put_off.into_iter());
        if loans.is_empty() || least_calls.is_some_and(|least| calls >= least) {
            return loans;
        }
        for mut loan in loans {
            loan.run(scratch);
            self.take_back(now.at, loan);
        }
        self.visit(now, scratch, plane, false);
        Vec::new()
    }

    /// Hands out the writes of `least_bytes` or more that are due, if they come to `least_calls`. `flush` does the rest.
    pub fn lend_writers(
        &mut self,
        now: Moment,
        least_bytes: usize,
        least_calls: usize,
    ) -> Vec<Loan<Connection>> {
        let task = |&id: &ConnectionId| {
            let bytes = self.scheduler.socket(id)?.bytes_to_write().filter(|&bytes| bytes >= least_bytes);
            Lend::ReadersAndWriters.task(id.0, None, bytes)
        };
        let tasks = Vec::from_iter(self.unflushed.iter().filter_map(task));
        Loan::divide(now, &tasks, least_calls, |id| {
            self.scheduler.update(now, ConnectionId(id), Client::lend).expect("it has a task")
        })
    }

    pub fn take_back(&mut self, now: Moment, loan: Loan<Connection>) {
        self.scheduler.expect(loan.ids().map(ConnectionId));
        for (id, connection) in loan.into_connections() {
            let id = ConnectionId(id);
            if let Some(mut client) = self.parting.lent.remove(&id) {
                client.take_back(now, connection);
                client.flush(now);
                continue;
            }
            self.scheduler.update(now, id, |client| {
                client.take_back(now, connection);
                self.unflushed.extend(client.must_be_listed().then_some(id));
            });
        }
    }

    pub fn handle_parsed(&mut self, now: Moment, parsed: Parsed, took: Duration) {
        self.scheduler.update(now, parsed.id, |client| client.was_costly = took > ALLOWANCE);
        self.scheduler.handle_parsed(now, parsed, took);
    }

    /// Only queues the reply. An empty one answers without a word, and one for a client that has gone is dropped.
    pub fn reply(&mut self, now: Moment, id: ConnectionId, frame: Frame) {
        self.scheduler.handle_reply(now, id, |client| {
            if !frame.is_empty() {
                client.connection.send(frame);
                self.unflushed.extend(client.must_be_listed().then_some(id));
            }
        });
    }

    pub fn probe(&mut self, now: Moment, id: ConnectionId, frame: Option<Frame>) {
        self.scheduler.probe(now, id, |client| {
            frame.into_iter().for_each(|frame| client.connection.send(frame));
            self.unflushed.extend(client.must_be_listed().then_some(id));
        });
    }

    /// Writes to as many clients as a turn has time for.
    pub fn flush(&mut self, now: Moment) {
        let (began, mut took) = (clock::moment(), Duration::ZERO);
        while took < self.scheduler.time_for_replies()
            && let Some(id) = self.unflushed.pop_front()
        {
            self.scheduler.update(now, id, |client| client.flush(now));
            took = clock::moment() - began;
        }
        self.scheduler.charge_for_replies(took);
    }

    /// At once, if `flush` has left any.
    pub fn flush_deadline(&self) -> Option<Moment> {
        (!self.unflushed.is_empty()).then_some(Moment::START)
    }

    pub fn close(&mut self, now: Moment, id: ConnectionId) {
        if let Some(client) = self.scheduler.close(id) {
            self.parting.see_off(now, id, client);
        }
    }

    pub fn is_flushed(&self) -> bool {
        self.parting.lent.is_empty()
            && self.scheduler.sockets().all(|it| !it.is_lent() && it.unwritten_bytes() == 0)
    }

    /// Returns the reads that were put off, and their connections.
    fn visit(
        &mut self,
        now: Now,
        scratch: &mut Scratch,
        plane: &mut impl Plane,
        lends: bool,
    ) -> Vec<(Task, Connection)> {
        self.stopwatch.restart(clock::moment());
        let (parting, stopwatch) = (&mut self.parting, &mut self.stopwatch);
        let mut visitor = Visitor { now, plane, scratch, parting, stopwatch, lends, put_off: Vec::new() };
        self.scheduler.serve(now.at, &mut visitor);
        visitor.put_off
    }
}

/// Clients whose connections have been closed.
#[derive(Default)]
struct Parting {
    /// Each is sent its last replies when it returns.
    lent: FxHashMap<ConnectionId, Client>,
    nonsense: LogThrottle,
}

impl Parting {
    fn see_off(&mut self, now: Moment, id: ConnectionId, mut client: Client) {
        if client.is_lent() {
            self.lent.insert(id, client);
        } else {
            client.flush(now);
        }
    }
}

struct Visitor<'a, P> {
    now: Now,
    plane: &'a mut P,
    scratch: &'a mut Scratch,
    parting: &'a mut Parting,
    stopwatch: &'a mut Stopwatch,
    lends: bool,
    put_off: Vec<(Task, Connection)>,
}

impl<P: Plane> Driver<Client> for Visitor<'_, P> {
    fn expect(&self, id: ConnectionId) {
        self.plane.expect(id);
    }

    /// A stranger's requests are never parsed ahead, since what may follow one depends on its answer.
    fn read(&mut self, id: ConnectionId, client: &mut Client, is_stranger: bool) -> io::Result<()> {
        client.moved_at = self.now.at;
        let connection = client.connection.get_mut().expect("a lent socket is not read");
        if !self.lends || is_stranger || client.was_costly {
            return connection.read(self.scratch);
        }
        let task = Lend::Readers.task(id.0, Some(connection.last_read), connection.framed.bytes_to_write());
        self.put_off.extend(task.map(|task| (task, client.lend())));
        Ok(())
    }

    fn take(&mut self, client: &mut Client, is_stranger: bool) -> io::Result<Option<Incoming>> {
        let connection = client.connection.get_mut().expect("nothing is taken from a lent socket");
        let was_costly = connection.has_request() && mem::take(&mut client.was_costly);
        connection.take(is_stranger, was_costly)
    }

    fn recompression(&mut self, id: ConnectionId, request: &mut Request) -> Option<Recompression> {
        self.plane.recompression(id, request)
    }

    fn delay(&mut self, id: ConnectionId, request: &Request) -> Duration {
        self.plane.delay(self.now.at, id, request)
    }

    fn handle(&mut self, id: ConnectionId, request: Request) {
        self.plane.handle(self.now, DataInput::ClientRequest(id, request));
    }

    fn give_up(&mut self, id: ConnectionId) {
        self.plane.handle(self.now, DataInput::ClientGaveUp(id));
    }

    fn acknowledge(&mut self, id: ConnectionId) {
        self.plane.handle(self.now, DataInput::ClientAcknowledged(id));
    }

    fn disconnect(&mut self, id: ConnectionId, client: Client, why: io::Error) {
        if matches!(why.kind(), ErrorKind::InvalidData | ErrorKind::OutOfMemory)
            && self.parting.nonsense.is_due()
        {
            tracing::warn!("closed the connection of client {}: {why}", client.address);
        }
        self.parting.see_off(self.now.at, id, client);
        self.plane.handle(self.now, DataInput::ClientGone(id));
    }

    fn lap(&mut self, client: &mut Client) -> Lap {
        let elsewhere = client.connection.get_mut().map(|here| mem::take(&mut here.time_ahead));
        Lap { here: self.stopwatch.lap(), elsewhere: elsewhere.unwrap_or_default() }
    }
}
