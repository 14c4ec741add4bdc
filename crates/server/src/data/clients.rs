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
use super::io_threads::{IoThreads, Reports};
use super::parse_pool::ParsePool;
use crate::clock::{self, Stopwatch};
use crate::events::Source;
use crate::listeners::Terms;
use crate::log_throttle::LogThrottle;
use crate::net::{Readiness, Scratch, Stream};

/// Producers would wait behind such a write, so an I/O thread makes it even for a broker that is not busy.
const LONG_WRITE_BYTES: usize = 2 << 20;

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
    fn expect_requests(&self, _: &[Request]) {}
    fn handle(&mut self, now: Now, input: DataInput);
    fn delay(&mut self, now: Moment, id: ConnectionId, request: &Request) -> Duration;
    fn recompression(&mut self, id: ConnectionId, request: &mut Request) -> Option<Recompression>;
}

impl Plane for DataPlane {
    fn expect(&self, id: ConnectionId) {
        DataPlane::expect(self, id);
    }

    fn expect_requests(&self, requests: &[Request]) {
        Request::expect(requests, self.replicas());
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
    /// Those that are to go to an I/O thread at the end of the turn.
    leaving: Vec<ConnectionId>,
    /// Those that have come back in this turn. Only the next has this thread's events for them, which may tell of a hang-up.
    returning: Vec<(ConnectionId, Box<Connection>)>,
    parting: Parting,
    stopwatch: Stopwatch,
    crowding: LogThrottle,
}

impl Clients {
    pub fn new(limits: Limits) -> Self {
        let (last_id, unflushed, leaving, returning, parting, stopwatch, crowding) = Default::default();
        Self {
            scheduler: Scheduler::new(limits.clients),
            limits,
            last_id,
            unflushed,
            leaving,
            returning,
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
            client.note(readiness);
            self.unflushed.extend(client.must_be_listed().then_some(id));
        });
    }

    /// Gives the clients their part of a turn.
    pub fn serve(
        &mut self,
        now: Now,
        scratch: &mut Scratch,
        plane: &mut impl Plane,
        threads: &mut IoThreads,
    ) {
        self.scheduler.begin_turn(now.at);
        if self.scheduler.deadline().is_some_and(|due| due <= now.at) {
            self.stopwatch.restart(clock::moment());
            let Self { leaving, parting, stopwatch, .. } = self;
            self.scheduler
                .serve(now.at, &mut Visitor { now, plane, scratch, threads, leaving, parting, stopwatch });
        }
    }

    pub fn handle_reports(
        &mut self,
        now: Moment,
        registry: &Registry,
        reports: Reports,
        plane: &impl Plane,
        threads: &mut IoThreads,
    ) {
        self.scheduler.expect(reports.clients.iter().map(|&(id, ..)| id));
        plane.expect_requests(&reports.requests);
        let mut requests = reports.requests.into_iter();
        for (id, status, count) in reports.clients {
            let mut its_own = requests.by_ref().take(count);
            self.scheduler
                .update(now, id, |client| client.handle_status(now, id, status, &mut its_own, threads));
            its_own.for_each(drop);
        }
        for (id, mut connection) in reports.returned_clients {
            connection.register(registry, id);
            self.returning.push((id, connection));
        }
    }

    /// To be called after each wait for events, before those are noted.
    pub fn take_back(&mut self, now: Moment) {
        for (id, connection) in self.returning.drain(..) {
            if let Some(mut client) = self.parting.away.remove(&id) {
                client.take_back(*connection);
                client.flush(now);
                continue;
            }
            self.scheduler.update(now, id, |client| {
                client.take_back(*connection);
                self.unflushed.extend(client.must_be_listed().then_some(id));
            });
        }
    }

    /// To be called once a turn, before the orders are sent.
    pub fn move_connections(&mut self, now: Moment, registry: &Registry, threads: &mut IoThreads) {
        for id in self.leaving.drain(..) {
            if let Some(tenant) = self.scheduler.tenant(id)
                && let Some(client) = self.scheduler.socket(id).filter(|client| client.may_leave())
                && let is_long = client.bytes_to_write() >= Some(LONG_WRITE_BYTES)
                && let Some(thread) = threads
                    .place_of_client(id.0)
                    .or_else(|| is_long.then(|| threads.place_of_long_write())?)
            {
                self.scheduler.update(now, id, |client| client.leave(id, tenant, thread, registry, threads));
            }
        }
        for id in self.parting.to_recall.drain(..) {
            self.parting.away.get_mut(&id).into_iter().for_each(|client| client.recall(id, threads));
        }
    }

    pub fn recall_all(&mut self, now: Moment, threads: &mut IoThreads) {
        self.leaving.clear();
        for id in Vec::from_iter(self.scheduler.ids()) {
            self.scheduler.update(now, id, |client| client.recall(id, threads));
        }
    }

    /// Only queues the reply. An empty one answers without a word, and one for a client that has gone is dropped.
    pub fn reply(&mut self, now: Moment, id: ConnectionId, frame: Frame, threads: &mut IoThreads) {
        self.leaving.extend((frame.len() >= LONG_WRITE_BYTES).then_some(id));
        self.scheduler.handle_reply(now, id, |client| {
            if !frame.is_empty() {
                client.send(id, frame, threads);
                self.unflushed.extend(client.must_be_listed().then_some(id));
            }
        });
    }

    /// Only this thread can see whether the client has acknowledged it.
    pub fn probe(&mut self, now: Moment, id: ConnectionId, frame: Option<Frame>, threads: &mut IoThreads) {
        self.scheduler.probe(now, id, |client| {
            client.recall(id, threads);
            frame.into_iter().for_each(|frame| client.send(id, frame, threads));
            self.unflushed.extend(client.must_be_listed().then_some(id));
        });
    }

    pub fn handle_parsed(&mut self, now: Moment, parsed: Parsed, took: Duration) {
        self.scheduler.update(now, parsed.id, |client| client.was_costly = took > ALLOWANCE);
        self.scheduler.handle_parsed(now, parsed, took);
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

    /// At once, if `flush` has left any, or a connection has come back.
    pub fn flush_deadline(&self) -> Option<Moment> {
        (!self.unflushed.is_empty() || !self.returning.is_empty()).then_some(Moment::START)
    }

    pub fn close(&mut self, now: Moment, id: ConnectionId) {
        if let Some(client) = self.scheduler.close(id) {
            self.parting.see_off(now, id, client);
        }
    }

    pub fn is_flushed(&self) -> bool {
        self.parting.away.is_empty()
            && self.scheduler.sockets().all(|it| !it.is_away() && it.unwritten_bytes() == 0)
    }
}

/// Clients whose connections have been closed.
#[derive(Default)]
struct Parting {
    /// Each is sent its last replies when it returns.
    away: FxHashMap<ConnectionId, Client>,
    to_recall: Vec<ConnectionId>,
    nonsense: LogThrottle,
}

impl Parting {
    fn see_off(&mut self, now: Moment, id: ConnectionId, mut client: Client) {
        if client.is_away() {
            self.away.insert(id, client);
            self.to_recall.push(id);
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
    threads: &'a mut IoThreads,
    leaving: &'a mut Vec<ConnectionId>,
}

impl<P: Plane> Driver<Client> for Visitor<'_, P> {
    fn expect(&self, id: ConnectionId) {
        self.plane.expect(id);
    }

    fn read(&mut self, id: ConnectionId, client: &mut Client, _: bool) -> io::Result<()> {
        if self.threads.place_of_client(id.0).is_some() && !client.is_away() {
            self.leaving.push(id);
        }
        client.read(self.now.at, id, self.scratch, self.threads)
    }

    fn take(&mut self, client: &mut Client, is_stranger: bool) -> io::Result<Option<Incoming>> {
        client.take(is_stranger)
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
        Lap { here: self.stopwatch.lap(), elsewhere: mem::take(&mut client.time_ahead) }
    }
}
