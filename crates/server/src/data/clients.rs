//! All the clients: whose turn it is, and what they may cost together. A turn touches only those
//! with something to do.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use mio::Registry;
use rustc_hash::FxHashMap;
use shoal_base::{Frame, Moment, earliest};
use shoal_node::{AccountId, Admission, ConnectionId, DataInput, Origin, Shedding};

use super::accounts::{Accounts, Holder};
use super::client::{Client, Gate, Pause};
use super::connection::Connection;
use super::parse_pool::{Job, ParseLine, Parsed};
use crate::clock;
use crate::complaint::Complaint;
use crate::events::Source;
use crate::net::{Lend, Loan, Readiness, Scratch, Stream};

/// For a client whose machine has vanished, or that has stopped reading altogether.
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);
/// When a turn cannot serve everyone, a client stands as far back in line as if it had come this many times
/// later than it took to serve. So cheap requests overtake costly ones, but not for ever.
const COST_IN_LINE: u32 = 200;
/// What a turn gives to the clients that are not in the line of producers, while writes are shed. Thousands that have
/// timed out may connect again at once, and each must be read before it is known to be a producer.
const TURN_WHILE_SHEDDING: Duration = Duration::from_millis(1);
/// How many of the accounts that are held back are named in the metrics.
const ACCOUNTS_NAMED: usize = 10;

#[derive(Clone, Copy)]
pub struct Limits {
    pub connections: usize,
    /// Of unanswered produce requests. Beyond it, producers wait their turn.
    pub producing_bytes: usize,
    /// Of half-sent requests and unread replies. Waiting would not free these, and would let a few
    /// clients stop all others; so beyond it, the worst hoarder of the account that holds most is disconnected.
    pub held_bytes: usize,
    /// A client without a certificate is a stranger until it is welcomed.
    pub sasl: bool,
}

impl Limits {
    pub fn new(open_files: usize) -> Self {
        // The other files are for peers and logs, which clients must not be able to starve.
        Self {
            connections: open_files / 4 * 3,
            producing_bytes: 64 << 20,
            held_bytes: 512 << 20,
            sasl: false,
        }
    }
}

struct Seat {
    client: Client,
    account: AccountId,
    /// Whether it is in each of the lists of these names.
    active: bool,
    resting: bool,
    rests_until: Moment,
    /// It waits in the line of producers.
    wanting_room: bool,
    /// Its account had no time left for it, so it stays active.
    passed_over: bool,
    place_in_line: Moment,
}

impl Seat {
    /// Whether a socket thread may read for it.
    fn may_read(&self) -> bool {
        !self.resting && !self.passed_over
    }
}

#[derive(Default)]
struct Totals {
    held_bytes: usize,
}

impl Totals {
    /// Every change to a client goes through here, which keeps the sums right.
    fn track<T>(&mut self, client: &mut Client, change: impl FnOnce(&mut Client) -> T) -> T {
        self.subtract(client);
        let result = change(client);
        self.add(client);
        result
    }

    fn add(&mut self, client: &Client) {
        self.held_bytes += client.held_bytes();
    }

    fn subtract(&mut self, client: &Client) {
        self.held_bytes -= client.held_bytes();
    }
}

pub struct Clients {
    limits: Limits,
    seats: FxHashMap<u64, Box<Seat>>,
    /// Those that were closed while they were lent. Each is sent its last replies when it returns.
    parting: FxHashMap<u64, Client>,
    last_id: u64,
    /// Those that may have something to read or write.
    active: Vec<u64>,
    admission: Admission,
    /// Those that took too long or are over their quota, each with the end of its rest. Nothing is read from them until then.
    resting: BTreeSet<(Moment, u64)>,
    /// Whether anyone was passed over in the last turn.
    has_line: bool,
    newest_first: bool,
    parse_line: ParseLine,
    accounts: Accounts,
    totals: Totals,
    crowding: Complaint,
    nonsense: Complaint,
    slowness: Complaint,
}

impl Clients {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            seats: FxHashMap::default(),
            parting: FxHashMap::default(),
            last_id: 0,
            active: Vec::new(),
            admission: Admission::new(limits.producing_bytes),
            resting: BTreeSet::new(),
            has_line: false,
            newest_first: false,
            parse_line: ParseLine::default(),
            accounts: Accounts::default(),
            totals: Totals::default(),
            crowding: Complaint::default(),
            nonsense: Complaint::default(),
            slowness: Complaint::default(),
        }
    }

    /// Returns the news for the data plane: of this client unless it was turned away, and of any that made room.
    pub fn admit(
        &mut self,
        now: Moment,
        registry: &Registry,
        mut stream: Stream,
        from: SocketAddr,
    ) -> Vec<DataInput> {
        let certificate = stream.tls().and_then(|tls| shoal_tls::subject(tls.peer_certificates()?.first()?));
        let holder = match &certificate {
            Some(subject) => Holder::User(subject.clone()),
            None if self.limits.sasl => Holder::Strangers,
            None => Holder::Address(from.ip()),
        };
        let mut news = Vec::new();
        if self.seats.len() >= self.limits.connections
            && !self.make_room(&holder, &mut |gone| news.push(gone))
        {
            return news;
        }
        self.last_id += 1;
        let token = Source::Client.token(self.last_id);
        if stream.tune(GIVE_UP_AFTER).and_then(|()| stream.register(registry, token)).is_err() {
            return news;
        }
        let origin = Origin { address: from, encrypted: stream.tls().is_some(), certificate };
        let seat = Seat {
            client: Client::new(now, stream, from, holder == Holder::Strangers),
            account: self.accounts.join(holder),
            active: false,
            wanting_room: false,
            resting: false,
            rests_until: now,
            passed_over: false,
            place_in_line: now,
        };
        self.seats.insert(self.last_id, Box::new(seat));
        news.push(DataInput::ClientConnected(ConnectionId(self.last_id), origin));
        news
    }

    pub fn welcome(&mut self, ConnectionId(id): ConnectionId, user: String) {
        let Some(seat) = self.seats.get_mut(&id) else { return };
        seat.client.stranger = false;
        let account = self.accounts.join(Holder::User(user));
        self.accounts.leave(mem::replace(&mut seat.account, account));
        self.activate(id);
    }

    /// Reads nothing more from it until then. Its replies still go out.
    pub fn mute(&mut self, ConnectionId(id): ConnectionId, until: Moment) {
        if self.seats.contains_key(&id) {
            self.rest(id, until);
        }
    }

    /// Returns whether the client is still here.
    pub fn note(&mut self, id: u64, readiness: Readiness) -> bool {
        self.activate(id).map(|(client, _)| client.note(readiness)).is_some()
    }

    /// While true, produce requests wait. Others still go in.
    pub fn set_congested(&mut self, congested: bool) {
        self.admission.set_congested(congested);
    }

    /// How long clients now wait before they get here, which counts towards the wait of their writes.
    pub fn set_wait_outside(&mut self, wait: Duration) {
        self.admission.set_wait_outside(wait);
    }

    pub fn is_shedding(&self) -> bool {
        self.admission.is_shedding()
    }

    pub fn shedding(&self) -> Shedding {
        let named = |(account, held)| Some((self.accounts.holder(account)?.to_string(), held));
        let most_held = self.admission.most_held(ACCOUNTS_NAMED).into_iter().filter_map(named).collect();
        Shedding { most_held, ..self.admission.report() }
    }

    /// Hands out the socket work that is due, if it comes to `least_calls`. `read` and `flush` do the rest.
    pub fn lend(&mut self, now: Moment, lend: Lend, least_calls: usize) -> Vec<Loan<Connection>> {
        let task = |&id: &u64| {
            // One that was away when it was called from the line would lose its place.
            let seat = self.seats.get(&id).filter(|seat| !seat.wanting_room)?;
            let is_barred = self.accounts.barred_until(now, seat.account).is_some();
            seat.client.task(id, lend, seat.may_read() && !is_barred && !self.is_shedding())
        };
        let tasks: Vec<_> = self.active.iter().filter_map(task).collect();
        Loan::divide(now, &tasks, least_calls, |id| {
            self.seats.get_mut(&id).expect("it has a task").client.lend()
        })
    }

    pub fn take_back(&mut self, now: Moment, loan: Loan<Connection>) {
        for (id, connection) in loan.into_connections() {
            if let Some((client, totals)) = self.activate(id) {
                totals.track(client, |client| client.take_back(now, connection));
            } else {
                let mut client = self.parting.remove(&id).expect("a lent client is kept");
                client.take_back(now, connection);
                client.flush(now);
            }
        }
    }

    /// `handle` is to do a request's work at once, so that the time goes on the right account.
    pub fn read(&mut self, now: Moment, scratch: &mut Scratch, handle: &mut impl FnMut(DataInput)) {
        while let Some(&(until, id)) = self.resting.first()
            && until <= now
        {
            self.resting.pop_first();
            if let Some(seat) = self.seats.get_mut(&id) {
                seat.resting = false;
                self.activate(id);
            }
        }
        if mem::take(&mut self.has_line) {
            self.line_up(now);
        }
        self.admission.begin_turn(now);
        self.call_producers(now, scratch, handle);
        let mut light = 0;
        if self.is_shedding() {
            // Light producers go first, and do not share the short turn.
            self.active.sort_by_cached_key(|&id| !self.admission.is_light(ConnectionId(id)));
            light = self.active.partition_point(|&id| self.admission.is_light(ConnectionId(id)));
        }
        for at in 0..self.active.len() {
            if at == light && self.is_shedding() {
                self.accounts.shorten_turn(TURN_WHILE_SHEDDING);
            }
            self.serve(now, self.active[at], scratch, handle);
        }
        self.accounts.end_turn(now);
        while self.totals.held_bytes > self.limits.held_bytes {
            self.evict_hoarder(now, handle);
        }
    }

    /// Only queues the reply. One for a client that has gone is dropped.
    pub fn reply(&mut self, now: Moment, ConnectionId(id): ConnectionId, frame: Frame) {
        self.admission.handle_reply(now, ConnectionId(id));
        if let Some((client, totals)) = self.activate(id) {
            totals.track(client, |client| client.reply(frame));
        }
    }

    /// A request that was too costly to parse here, for a thread that is free.
    pub fn next_to_parse(&mut self) -> Option<Job> {
        self.parse_line.next()
    }

    pub fn handle_parsed(&mut self, now: Moment, parsed: Parsed) {
        self.parse_line.charge(now, &parsed);
        if let Some((client, totals)) = self.activate(parsed.client) {
            totals.track(client, |client| client.parser.take_back(parsed.request, parsed.took));
        }
    }

    pub fn flush(&mut self, now: Moment) {
        self.active.retain(|id| {
            let Some(seat) = self.seats.get_mut(id) else { return false };
            self.totals.track(&mut seat.client, |client| client.flush(now));
            seat.active = seat.passed_over || !seat.wanting_room && !seat.resting && seat.client.wants_turn();
            seat.active
        });
    }

    pub fn close(&mut self, ConnectionId(id): ConnectionId) {
        self.parse_line.leave(id);
        if let Some(seat) = self.seats.remove(&id) {
            let Seat { mut client, account, rests_until, .. } = *seat;
            self.resting.remove(&(rests_until, id));
            self.accounts.leave(account);
            self.totals.subtract(&client);
            if client.is_lent() {
                self.parting.insert(id, client);
            } else {
                client.flush(clock::moment());
            }
            self.admission.handle_gone(ConnectionId(id));
        }
    }

    pub fn is_flushed(&self) -> bool {
        self.parting.is_empty() && self.seats.values().all(|seat| seat.client.is_flushed())
    }

    pub fn deadline(&self) -> Option<Moment> {
        if !self.active.is_empty() || self.totals.held_bytes > self.limits.held_bytes {
            return Some(Moment::START);
        }
        earliest([self.resting.first().map(|&(until, _)| until), self.admission.deadline()])
    }

    /// Serves the line of producers while there is room.
    fn call_producers(&mut self, now: Moment, scratch: &mut Scratch, handle: &mut impl FnMut(DataInput)) {
        while let Some(ConnectionId(id)) = self.admission.call_next() {
            self.seats.get_mut(&id).expect("a client leaves the line when it goes").wanting_room = false;
            self.activate(id);
            self.serve(now, id, scratch, handle);
            // Part of a large request takes no room, so going on would read a part from everybody.
            let is_unfinished = |seat: &Seat| !seat.wanting_room && !seat.resting && seat.client.wants_turn();
            if self.seats.get(&id).is_some_and(|seat| is_unfinished(seat)) {
                break;
            }
        }
        self.admission.end_calls();
    }

    fn serve(&mut self, now: Moment, id: u64, scratch: &mut Scratch, handle: &mut impl FnMut(DataInput)) {
        let Some(seat) = self.seats.get_mut(&id).filter(|seat| !seat.resting) else { return };
        if seat.client.is_lent() {
            // Its return makes it active again.
            seat.passed_over = false;
            return;
        }
        if let Some(until) = self.accounts.barred_until(now, seat.account) {
            return self.rest(id, until);
        }
        let time_left = self.accounts.time_left(seat.account);
        seat.passed_over = time_left.is_zero();
        if seat.passed_over {
            self.has_line = true;
            return;
        }
        seat.client.parser.is_hurried = self.accounts.is_turn_long();
        let began = clock::moment();
        let take = |request| handle(DataInput::ClientRequest(ConnectionId(id), request));
        let gate = Gate { admission: &mut self.admission, id: ConnectionId(id), account: seat.account };
        let served = self
            .totals
            .track(&mut seat.client, |client| client.serve(now, scratch, gate, began + time_left, take));
        let ended = clock::moment();
        if let Some(frame) = seat.client.parser.hand_over() {
            self.parse_line.join(id, self.accounts.holder(seat.account).expect("it has an account"), frame);
        }

        self.accounts.spend(seat.account, ended - began);
        let took = (ended - began) + seat.client.take_time_ahead();
        seat.place_in_line = ended + took * COST_IN_LINE;
        let rests_until = self.accounts.rest(ended, seat.account, took);
        match served {
            Ok(pause) => seat.wanting_room |= pause == Pause::Room,
            Err(error) => return self.disconnect(id, &error, handle),
        }
        if let Some(until) = rests_until {
            if self.slowness.is_due() {
                let address = self.seats[&id].client.address;
                tracing::warn!(
                    "client {address} kept this broker busy for {took:.0?}, and must wait {:.0?}",
                    until - ended
                );
            }
            self.rest(id, until);
        }
    }

    /// Puts the active clients in order, with those that were lately costly at the back. The others go oldest
    /// first and newest first by turns. The first order starves nobody. The second lets a client past a crowd of
    /// connections whose cost is not yet known.
    fn line_up(&mut self, now: Moment) {
        let place = |id: &u64| self.seats.get(id).map_or(now, |seat| seat.place_in_line);
        self.active.sort_by_cached_key(place);
        self.newest_first = !self.newest_first;
        if self.newest_first {
            let due = self.active.partition_point(|id| place(id) <= now);
            self.active[..due].reverse();
        }
    }

    fn rest(&mut self, id: u64, until: Moment) {
        let seat = self.seats.get_mut(&id).expect("only a connected client rests");
        seat.resting = true;
        seat.passed_over = false;
        self.resting.remove(&(seat.rests_until, id));
        seat.rests_until = seat.rests_until.max(until);
        self.resting.insert((seat.rests_until, id));
    }

    /// Closes the quietest connection of whoever must make room. Returns whether anyone had to.
    fn make_room(&mut self, newcomer: &Holder, handle: &mut impl FnMut(DataInput)) -> bool {
        let limit = self.limits.connections;
        if self.crowding.is_due() {
            tracing::warn!("turning clients away at {limit} connections; raise the limit on open files");
        }
        let Some(account) = self.accounts.must_make_room(newcomer, limit) else { return false };
        let quietest = self.seats_of(account).min_by_key(|&(id, client)| (client.moved_at, id));
        let (id, _) = quietest.expect("an account has a connection");
        self.disconnect(id, &ErrorKind::ConnectionAborted.into(), handle);
        true
    }

    /// Of the account that holds most, a slow reader of much data goes before a quick one.
    fn evict_hoarder(&mut self, now: Moment, handle: &mut impl FnMut(DataInput)) {
        let mut held = FxHashMap::<AccountId, usize>::default();
        for seat in self.seats.values() {
            *held.entry(seat.account).or_default() += seat.client.held_bytes();
        }
        let (account, _) = held.into_iter().max_by_key(|&(_, bytes)| bytes).expect("someone holds it");
        let harm = |client: &Client| client.held_bytes() as u128 * (1 + (now - client.moved_at).as_millis());
        let (id, _) = self.seats_of(account).max_by_key(|(_, client)| harm(client)).expect("it holds some");
        let why = "memory for clients ran short, and it held the most for longest";
        self.disconnect(id, &io::Error::new(ErrorKind::OutOfMemory, why), handle);
    }

    fn seats_of(&self, account: AccountId) -> impl Iterator<Item = (u64, &Client)> {
        self.seats
            .iter()
            .filter(move |(_, seat)| seat.account == account)
            .map(|(&id, seat)| (id, &seat.client))
    }

    fn disconnect(&mut self, id: u64, why: &io::Error, handle: &mut impl FnMut(DataInput)) {
        if matches!(why.kind(), ErrorKind::InvalidData | ErrorKind::OutOfMemory) && self.nonsense.is_due() {
            tracing::warn!("closed the connection of client {}: {why}", self.seats[&id].client.address);
        }
        self.close(ConnectionId(id));
        handle(DataInput::ClientGone(ConnectionId(id)));
    }

    fn activate(&mut self, id: u64) -> Option<(&mut Client, &mut Totals)> {
        let seat = self.seats.get_mut(&id)?;
        if !mem::replace(&mut seat.active, true) {
            self.active.push(id);
        }
        Some((&mut seat.client, &mut self.totals))
    }
}
