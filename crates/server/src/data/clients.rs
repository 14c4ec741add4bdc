//! All the clients' sockets. The scheduler says whose turn it is, and this does the reading and writing.

use std::io::{self, ErrorKind};
use std::mem;
use std::net::{IpAddr, SocketAddr};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use mio::Registry;
use shoal_base::{BrokerId, Moment, Now};
use shoal_node::clients::{self, Moves};
use shoal_node::{
    ClientLimits, ConnectionId, DataInput, DataPlane, Driver, Expected, Incoming, Lap, Origin, Recompression,
    Request, Tenant,
};

use super::connection::Connection;
use super::io_threads::IoThreads;
use super::parse_pool::ParsePool;
use crate::certified_clients::{Shown, Watch};
use crate::clock::{self, Stopwatch};
use crate::events::Source;
use crate::listeners::Terms;
use crate::log_throttle::LogThrottle;
use crate::net::{Scratch, Stream};

/// That a TLS acceptor has yet to hear of. It reads them at every handshake, and does without any further ones.
const MOST_UNREAD_PROOFS: usize = 4096;

type Client = clients::Client<Connection>;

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
    fn delay_of_unread(&mut self, _: Moment, _: ConnectionId, _head: &[u8], _bytes: usize) -> Duration {
        Duration::ZERO
    }
    fn followers_of(&self, _: &mut Request, _: &mut Vec<(BrokerId, u64)>) {}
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

    fn followers_of(&self, request: &mut Request, all: &mut Vec<(BrokerId, u64)>) {
        DataPlane::followers_of(self, request, all)
    }

    fn delay_of_unread(&mut self, now: Moment, id: ConnectionId, head: &[u8], bytes: usize) -> Duration {
        DataPlane::delay_of_unread(self, now, id, head, bytes)
    }

    fn recompression(&mut self, id: ConnectionId, request: &mut Request) -> Option<Recompression> {
        DataPlane::recompression(self, id, request)
    }
}

pub struct Clients {
    all: clients::Clients<Connection>,
    pub watch: Option<Watch>,
    tls_acceptors: Vec<SyncSender<IpAddr>>,
    limits: Limits,
    last_id: u64,
    stopwatch: Stopwatch,
    crowding: LogThrottle,
    nonsense: LogThrottle,
}

impl Deref for Clients {
    type Target = clients::Clients<Connection>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl DerefMut for Clients {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.all
    }
}

impl Clients {
    pub fn new(limits: Limits) -> Self {
        let (watch, last_id, stopwatch, crowding, nonsense) = Default::default();
        Self {
            all: clients::Clients::new(limits.clients),
            watch,
            tls_acceptors: Vec::new(),
            limits,
            last_id,
            stopwatch,
            crowding,
            nonsense,
        }
    }

    /// For a TLS acceptor: the address of each client that proves who it is from now on.
    pub fn proofs(&mut self) -> Receiver<IpAddr> {
        let (sender, receiver) = sync_channel(MOST_UNREAD_PROOFS);
        self.tls_acceptors.push(sender);
        receiver
    }

    /// The client has logged in.
    pub fn note_login(&self, id: ConnectionId) {
        if let Some(client) = self.scheduler.socket(id) {
            self.tell_of_proof(client.address);
        }
    }

    fn tell_of_proof(&self, from: SocketAddr) {
        self.tls_acceptors.iter().for_each(|acceptor| _ = acceptor.try_send(from.ip()));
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
        if certificate.is_some() {
            self.tell_of_proof(from);
        }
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
            let chain = stream.tls().and_then(|tls| tls.peer_certificates()).filter(|it| !it.is_empty());
            let shown = chain.map(|chain| Arc::new(Shown { by: id, chain: chain.to_vec() }));
            if let Some((watch, shown)) = self.watch.as_ref().zip(shown.as_ref()) {
                _ = watch.send(Arc::downgrade(shown));
            }
            self.scheduler.open(now, id, tenant, Client::new(now, id, Connection::new(stream, shown), from));
            news.push(DataInput::ClientConnected(id, origin));
        }
        news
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
            let Self { all: clients::Clients { scheduler, moves, .. }, stopwatch, nonsense, .. } = self;
            scheduler
                .serve(now.at, &mut Visitor { now, plane, scratch, threads, moves, nonsense, stopwatch });
        }
    }
}

struct Visitor<'a, P> {
    now: Now,
    plane: &'a mut P,
    scratch: &'a mut Scratch,
    nonsense: &'a mut LogThrottle,
    stopwatch: &'a mut Stopwatch,
    threads: &'a mut IoThreads,
    moves: &'a mut Moves<Connection>,
}

impl<P: Plane> Driver<Client> for Visitor<'_, P> {
    fn expect(&self, id: ConnectionId) {
        self.plane.expect(id);
    }

    fn read(&mut self, _: ConnectionId, client: &mut Client, most: usize) -> io::Result<()> {
        self.moves.read(self.now.at, client, self.scratch, most, self.threads)
    }

    fn take(&mut self, client: &mut Client, expected: Expected) -> io::Result<Option<Incoming>> {
        client.take(expected)
    }

    fn recompression(&mut self, id: ConnectionId, request: &mut Request) -> Option<Recompression> {
        self.plane.recompression(id, request)
    }

    fn delay(&mut self, id: ConnectionId, request: &Request) -> Duration {
        self.plane.delay(self.now.at, id, request)
    }

    fn followers_of(&mut self, request: &mut Request, all: &mut Vec<(BrokerId, u64)>) {
        self.plane.followers_of(request, all)
    }

    fn delay_of_unread(&mut self, id: ConnectionId, client: &Client) -> Duration {
        client
            .head()
            .map_or(Duration::ZERO, |(head, bytes)| self.plane.delay_of_unread(self.now.at, id, head, bytes))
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
        if matches!(why.kind(), ErrorKind::InvalidData | ErrorKind::OutOfMemory) && self.nonsense.is_due() {
            tracing::warn!("closed the connection of client {}: {why}", client.address);
        }
        self.moves.see_off(self.now.at, client);
        self.plane.handle(self.now, DataInput::ClientGone(id));
    }

    fn lap(&mut self, client: &mut Client) -> Lap {
        Lap { here: self.stopwatch.lap(), elsewhere: mem::take(&mut client.time_ahead) }
    }
}
