//! All the clients: whose turn it is, and what they may cost together. A turn touches only those
//! with something to do.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use mio::Registry;
use rustc_hash::FxHashMap;
use shoal_base::{Frame, Moment, Shard};
use shoal_node::{ConnectionId, DataInput, Origin};

use super::accounts::{AccountId, Accounts, Holder};
use super::client::{Client, Pause};
use crate::complaint::Complaint;
use crate::events::Source;
use crate::net::{Readiness, Scratch, Stream};
use crate::{clock, crew};

/// For a client whose machine has vanished, or that has stopped reading altogether.
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);
/// When a turn cannot serve everyone, a client stands as far back in line as if it had come this many times
/// later than it took to serve. So cheap requests overtake costly ones, but not for ever.
const COST_IN_LINE: u32 = 200;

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

    fn divided_by(self, shards: usize) -> Self {
        // One request of the greatest size must still fit.
        let held_bytes = (self.held_bytes / shards).max(self.held_bytes / 2);
        let (connections, producing_bytes) = (self.connections / shards, self.producing_bytes / shards);
        Self { connections, producing_bytes, held_bytes, ..self }
    }
}

struct Seat {
    client: Client,
    account: AccountId,
    /// Whether it is in each of the lists of these names.
    active: bool,
    wanting_room: bool,
    resting: bool,
    /// Its account had no time left for it, so it stays active.
    passed_over: bool,
    place_in_line: Moment,
}

#[derive(Default)]
struct Totals {
    producing_bytes: usize,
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
        self.producing_bytes += client.producing_bytes();
        self.held_bytes += client.held_bytes();
    }

    fn subtract(&mut self, client: &Client) {
        self.producing_bytes -= client.producing_bytes();
        self.held_bytes -= client.held_bytes();
    }
}

pub struct Clients {
    limits: Limits,
    seats: FxHashMap<u64, Box<Seat>>,
    last_id: u64,
    /// Those that may have something to read or write.
    active: Vec<u64>,
    /// First come, first served.
    wanting_room: VecDeque<u64>,
    /// Those that took too long, each with the end of its rest. Nothing is read from them until then.
    resting: BTreeSet<(Moment, u64)>,
    /// Whether anyone was passed over in the last turn.
    has_line: bool,
    newest_first: bool,
    accounts: Accounts,
    totals: Totals,
    congested: bool,
    crowding: Complaint,
    nonsense: Complaint,
    slowness: Complaint,
}

impl Clients {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            seats: FxHashMap::default(),
            last_id: 0,
            active: Vec::new(),
            wanting_room: VecDeque::new(),
            resting: BTreeSet::new(),
            has_line: false,
            newest_first: false,
            accounts: Accounts::default(),
            totals: Totals::default(),
            congested: false,
            crowding: Complaint::default(),
            nonsense: Complaint::default(),
            slowness: Complaint::default(),
        }
    }

    /// With this shard's part of the broker's limits.
    pub fn of_shard(shard: Shard, limits: Limits) -> Self {
        Self { last_id: ConnectionId::first_on(shard).0, ..Self::new(limits.divided_by(shard.count.into())) }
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

    /// Returns whether the client is still here.
    pub fn note(&mut self, id: u64, readiness: Readiness) -> bool {
        self.activate(id).map(|(client, _)| client.framed.stream.note(readiness)).is_some()
    }

    /// While true, produce requests wait. Others still go in.
    pub fn set_congested(&mut self, congested: bool) {
        self.congested = congested;
    }

    pub fn active(&self) -> usize {
        self.active.len()
    }

    /// A job for the crew, after which `read` has little left to do.
    pub fn read_ahead(&mut self, now: Moment) {
        self.share(|seat, scratch| {
            if !seat.resting {
                seat.client.read_ahead(now, scratch);
            }
        });
    }

    /// The same for `flush`.
    pub fn flush_ahead(&mut self, now: Moment) {
        self.share(|seat, _| seat.client.flush(now));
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
        for _ in 0..self.wanting_room.len() {
            if self.room() == 0 {
                break;
            }
            let id = self.wanting_room.pop_front().expect("counted");
            if let Some(seat) = self.seats.get_mut(&id) {
                seat.wanting_room = false;
                self.activate(id);
                self.serve(now, id, scratch, handle);
            }
        }
        for at in 0..self.active.len() {
            self.serve(now, self.active[at], scratch, handle);
        }
        self.accounts.end_turn(now);
        while self.totals.held_bytes > self.limits.held_bytes {
            self.evict_hoarder(now, handle);
        }
    }

    /// Only queues the reply. One for a client that has gone is dropped.
    pub fn reply(&mut self, ConnectionId(id): ConnectionId, frame: Frame) {
        if let Some((client, totals)) = self.activate(id) {
            totals.track(client, |client| client.reply(frame));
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
        if let Some(seat) = self.seats.remove(&id) {
            let Seat { mut client, account, wanting_room, .. } = *seat;
            self.accounts.leave(account);
            self.totals.subtract(&client);
            client.framed.flush();
            if wanting_room {
                self.wanting_room.retain(|&other| other != id);
            }
        }
    }

    pub fn is_flushed(&self) -> bool {
        self.seats.values().all(|seat| seat.client.framed.unwritten_bytes() == 0)
    }

    pub fn deadline(&self) -> Option<Moment> {
        let can_go_on = !self.active.is_empty() || !self.wanting_room.is_empty() && self.room() > 0;
        if can_go_on || self.totals.held_bytes > self.limits.held_bytes {
            return Some(Moment::START);
        }
        self.resting.first().map(|&(until, _)| until)
    }

    fn share(&mut self, work: impl Fn(&mut Seat, &mut Scratch) + Sync) {
        let Self { seats, active, totals, .. } = self;
        active.iter().filter_map(|id| seats.get(id)).for_each(|seat| totals.subtract(&seat.client));
        crew::share(seats, active, work);
        active.iter().filter_map(|id| seats.get(id)).for_each(|seat| totals.add(&seat.client));
    }

    fn room(&self) -> usize {
        if self.congested {
            0
        } else {
            self.limits.producing_bytes.saturating_sub(self.totals.producing_bytes)
        }
    }

    fn serve(&mut self, now: Moment, id: u64, scratch: &mut Scratch, handle: &mut impl FnMut(DataInput)) {
        let room = self.room();
        let Some(seat) = self.seats.get_mut(&id).filter(|seat| !seat.resting) else { return };
        if let Some(until) = self.accounts.barred_until(now, seat.account) {
            return self.rest(id, until);
        }
        let time_left = self.accounts.time_left(seat.account);
        seat.passed_over = time_left.is_zero();
        if seat.passed_over {
            self.has_line = true;
            return;
        }
        let began = clock::moment();
        let take = |request| handle(DataInput::ClientRequest(ConnectionId(id), request));
        let served = self
            .totals
            .track(&mut seat.client, |client| client.serve(now, scratch, room, began + time_left, take));
        let ended = clock::moment();

        self.accounts.spend(seat.account, ended - began);
        let took = (ended - began) + mem::take(&mut seat.client.time_ahead);
        seat.place_in_line = ended + took * COST_IN_LINE;
        let rests_until = self.accounts.rest(ended, seat.account, took);
        match served {
            Ok(Pause::Room) if !mem::replace(&mut seat.wanting_room, true) => self.wanting_room.push_back(id),
            Ok(_) => {}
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
        self.resting.insert((until, id));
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
