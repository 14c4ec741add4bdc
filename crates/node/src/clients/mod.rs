//! Where each client's socket is: on the data thread, or on one of a busy broker's I/O threads.
//!
//! An I/O thread ([`Guests`]) reads, parses and checks writes and fetches, and writes what it is given. It also answers the fetches of
//! the sessions that it is [lent](shoal_api::Borrower). At any other request, an error or a hang-up it stops, and the data thread ([`Clients`]) recalls the connection. So the rules for
//! those are written once, and always see the socket itself. The server and the simulator drive both ends.

mod client;
mod guest;
mod guests;
mod messages;
mod transport;

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{Frame, Moment, mark};

pub use self::client::Client;
pub use self::guests::Guests;
pub use self::messages::{Orders, Reports};
pub use self::transport::{ALLOWANCE, Ahead, SHORT_ALLOWANCE, Threads, Transport};
use crate::{ClientLimits, ConnectionId, DataInput, Parsed, Scheduler, Socket, ToClient};

/// Producers would wait behind such a write, so an I/O thread makes it even for a broker that is not busy.
const LONG_WRITE_BYTES: usize = 2 << 20;

pub struct Clients<T> {
    pub scheduler: Scheduler<Client<T>>,
    pub moves: Moves<T>,
    /// Those that have something to write, longest waiting first.
    unflushed: VecDeque<ConnectionId>,
    /// Those that have come back in this turn. Only the next has this thread's events for them, which may tell of a hang-up.
    returning: Vec<(ConnectionId, Box<T>)>,
    /// No connection has left since all were recalled.
    has_recalled_all: bool,
}

impl<T: Transport> Clients<T> {
    pub fn new(limits: ClientLimits) -> Self {
        let (leaving, closed, to_recall, unflushed, returning) = Default::default();
        Self {
            scheduler: Scheduler::new(limits),
            moves: Moves { leaving, closed, to_recall },
            unflushed,
            returning,
            has_recalled_all: false,
        }
    }

    /// For an event of the connection, which may have left since.
    pub fn note(&mut self, now: Moment, id: ConnectionId, change: impl FnOnce(&mut T)) {
        self.scheduler.update(now, id, |client| {
            client.note(change);
            self.unflushed.extend(client.must_be_listed().then_some(id));
        });
    }

    /// Returns what is for the data plane, which must have it before the next [`Self::take_back`].
    #[must_use]
    pub fn handle_reports(
        &mut self,
        now: Moment,
        registry: &T::Registry,
        reports: Reports<T>,
        threads: &mut impl Threads<T>,
    ) -> Option<DataInput> {
        self.scheduler.expect(reports.clients.iter().map(|&(id, ..)| id));
        let mut requests = reports.requests.into_iter();
        for (id, status, count) in reports.clients {
            let mut its_own = requests.by_ref().take(count);
            self.scheduler.update(now, id, |client| client.handle_status(now, status, &mut its_own, threads));
            its_own.for_each(drop);
        }
        for (id, mut connection) in reports.returned {
            connection.register(registry, id);
            self.returning.push((id, connection));
        }
        reports.of_sessions.map(DataInput::Borrower)
    }

    /// To be called after each wait for events, before those are noted.
    pub fn take_back(&mut self, now: Moment) {
        for (id, connection) in self.returning.drain(..) {
            if let Some(mut client) = self.moves.closed.remove(&id) {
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
    pub fn move_connections(&mut self, now: Moment, registry: &T::Registry, threads: &mut impl Threads<T>) {
        // An I/O thread would read a whole request without asking.
        let is_rationed = self.scheduler.rations_reads();
        if !std::mem::replace(&mut self.has_recalled_all, is_rationed) && is_rationed {
            self.recall_all(now, threads);
        }
        for id in self.moves.leaving.drain(..).filter(|_| !is_rationed) {
            if let Some(tenant) = self.scheduler.tenant(id)
                && let Some(client) = self.scheduler.socket(id).filter(|client| client.may_leave())
                && let is_long = client.bytes_to_write() >= Some(LONG_WRITE_BYTES)
                && let Some(thread) =
                    threads.place_of(id).or_else(|| is_long.then(|| threads.place_of_long_write())?)
            {
                self.scheduler.update(now, id, |client| client.leave(tenant, thread, registry, threads));
            }
        }
        for id in self.moves.to_recall.drain(..) {
            self.moves.closed.get_mut(&id).into_iter().for_each(|client| client.recall(threads));
        }
    }

    pub fn recall_all(&mut self, now: Moment, threads: &mut impl Threads<T>) {
        self.moves.leaving.clear();
        for id in Vec::from_iter(self.scheduler.ids()) {
            self.scheduler.update(now, id, |client| client.recall(threads));
        }
    }

    pub(crate) fn carry_out(
        &mut self,
        now: Moment,
        id: ConnectionId,
        output: ToClient,
        threads: &mut impl Threads<T>,
    ) {
        match output {
            ToClient::Reply(frame) => self.reply(now, id, frame, threads),
            ToClient::Welcome(user) => self.scheduler.welcome(now, id, user),
            ToClient::Mute(until) => self.scheduler.mute(id, until),
            ToClient::Probe(frame) => self.probe(now, id, frame, threads),
            ToClient::ResetOnClose => self.note(now, id, T::reset_on_close),
            ToClient::Dismiss => self.dismiss(now, id, threads),
            ToClient::Close => self.close(now, id),
            ToClient::Release => self.reply(now, id, Frame::default(), threads),
        }
    }

    /// Only queues the reply. [Silence](Frame::is_silence) answers without a word, and one for a client that has gone is dropped.
    pub fn reply(&mut self, now: Moment, id: ConnectionId, frame: Frame, threads: &mut impl Threads<T>) {
        self.moves.leaving.extend((frame.len() >= LONG_WRITE_BYTES).then_some(id));
        self.scheduler.handle_reply(now, id, |client| {
            if !frame.is_silence() {
                client.send(frame, threads);
                self.unflushed.extend(client.must_be_listed().then_some(id));
            }
        });
    }

    /// Only this thread can see whether the client has acknowledged it.
    pub fn probe(
        &mut self,
        now: Moment,
        id: ConnectionId,
        frame: Option<Frame>,
        threads: &mut impl Threads<T>,
    ) {
        self.scheduler.probe(now, id, |client| {
            client.recall(threads);
            frame.into_iter().for_each(|frame| client.send(frame, threads));
            self.unflushed.extend(client.must_be_listed().then_some(id));
        });
    }

    pub fn handle_parsed(&mut self, now: Moment, parsed: Parsed, took: Duration) {
        self.scheduler.update(now, parsed.id, |client| client.was_costly = took > ALLOWANCE);
        self.scheduler.handle_parsed(now, parsed, took);
    }

    /// Writes to as many clients as a turn has time for.
    pub fn flush(&mut self, now: Moment, clock: impl Fn() -> Moment) {
        let (began, mut took) = (clock(), Duration::ZERO);
        while took < self.scheduler.time_for_replies()
            && let Some(id) = self.unflushed.pop_front()
        {
            self.scheduler.update(now, id, |client| client.flush(now));
            took = clock() - began;
        }
        self.scheduler.charge_for_replies(took);
    }

    /// At once, if `flush` has left any, or a connection has come back.
    pub fn flush_deadline(&self) -> Option<Moment> {
        (!self.unflushed.is_empty() || !self.returning.is_empty()).then_some(Moment::START)
    }

    pub fn dismiss(&mut self, now: Moment, id: ConnectionId, threads: &mut impl Threads<T>) {
        if let Some(how) = self.scheduler.dismiss(now, id) {
            self.scheduler.update(now, id, |client| client.shut(how, threads));
        }
    }

    pub fn close(&mut self, now: Moment, id: ConnectionId) {
        if let Some(client) = self.scheduler.close(id) {
            self.moves.see_off(now, client);
        }
    }

    pub fn is_flushed(&self) -> bool {
        self.moves.closed.is_empty()
            && self.scheduler.sockets().all(|it| !it.is_away() && it.unwritten_bytes() == 0)
    }
}

/// What a turn's visits leave for [`Clients::move_connections`].
pub struct Moves<T> {
    /// Those that are to go to an I/O thread.
    leaving: Vec<ConnectionId>,
    /// Those that were closed while they were away. Each is sent its last replies when it returns.
    closed: FxHashMap<ConnectionId, Client<T>>,
    to_recall: Vec<ConnectionId>,
}

impl<T: Transport> Moves<T> {
    /// For [`crate::Driver::read`].
    pub fn read(
        &mut self,
        now: Moment,
        client: &mut Client<T>,
        scratch: &mut T::Scratch,
        most: usize,
        threads: &mut impl Threads<T>,
    ) -> io::Result<()> {
        if !client.is_away() && threads.place_of(client.id).is_some() {
            self.leaving.push(client.id);
        }
        client.read(now, scratch, most, threads)
    }

    /// For [`crate::Driver::disconnect`].
    pub fn see_off(&mut self, now: Moment, mut client: Client<T>) {
        if client.is_away() {
            mark!("node: a connection is closed while an I/O thread has it");
            self.to_recall.push(client.id);
            self.closed.insert(client.id, client);
        } else {
            client.flush(now);
        }
    }
}
