//! All the clients: whose turn it is, and what they may cost together. A turn touches only those
//! with something to do.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use mio::Registry;
use mio::event::Event;
use rustc_hash::FxHashMap;
use shoal_base::{Frame, Moment};
use shoal_node::{ConnectionId, DataInput, Origin};

use super::client::{Client, Pause};
use crate::complaint::Complaint;
use crate::crew;
use crate::events::Source;
use crate::net::{Scratch, Stream};

/// For a client whose machine has vanished, or that has stopped reading altogether.
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
pub struct Limits {
    pub connections: usize,
    /// Of unanswered produce requests. Beyond it, producers wait their turn.
    pub producing_bytes: usize,
    /// Of half-sent requests and unread replies. Waiting would not free these, and would let a few
    /// clients stop all others; so beyond it, the worst hoarder is disconnected.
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
    /// Whether it is in each of the lists of these names.
    active: bool,
    wanting_room: bool,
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
    totals: Totals,
    congested: bool,
    crowding: Complaint,
    nonsense: Complaint,
}

impl Clients {
    pub fn new(limits: Limits) -> Self {
        let (seats, active, wanting_room, totals, crowding, nonsense) = Default::default();
        Self { limits, seats, last_id: 0, active, wanting_room, totals, congested: false, crowding, nonsense }
    }

    pub fn admit(
        &mut self,
        now: Moment,
        registry: &Registry,
        mut stream: Stream,
        from: SocketAddr,
    ) -> Option<DataInput> {
        if self.seats.len() >= self.limits.connections {
            if self.crowding.is_due() {
                let limit = self.limits.connections;
                tracing::warn!("turning clients away at {limit} connections; raise the limit on open files");
            }
            return None;
        }
        self.last_id += 1;
        stream.tune(GIVE_UP_AFTER).ok()?;
        stream.register(registry, Source::Client.token(self.last_id)).ok()?;
        let certificate = stream.tls().and_then(|tls| shoal_tls::subject(tls.peer_certificates()?.first()?));
        let stranger = self.limits.sasl && certificate.is_none();
        let origin = Origin { address: from, encrypted: stream.tls().is_some(), certificate };
        let seat =
            Seat { client: Client::new(now, stream, from, stranger), active: false, wanting_room: false };
        self.seats.insert(self.last_id, Box::new(seat));
        Some(DataInput::ClientConnected(ConnectionId(self.last_id), origin))
    }

    pub fn welcome(&mut self, ConnectionId(id): ConnectionId) {
        if let Some((client, _)) = self.activate(id) {
            client.stranger = false;
        }
    }

    pub fn note(&mut self, id: u64, event: &Event) {
        if let Some((client, _)) = self.activate(id) {
            client.framed.stream.note(event);
        }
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
        self.share(|client, scratch| client.read_ahead(now, scratch));
    }

    /// The same for `flush`.
    pub fn flush_ahead(&mut self, now: Moment) {
        self.share(|client, _| client.flush(now));
    }

    pub fn read(&mut self, now: Moment, scratch: &mut Scratch, inputs: &mut Vec<DataInput>) {
        for _ in 0..self.wanting_room.len() {
            if self.room() == 0 {
                break;
            }
            let id = self.wanting_room.pop_front().expect("counted");
            if let Some(seat) = self.seats.get_mut(&id) {
                seat.wanting_room = false;
                self.activate(id);
                self.serve(now, id, scratch, inputs);
            }
        }
        for at in 0..self.active.len() {
            self.serve(now, self.active[at], scratch, inputs);
        }
        while self.totals.held_bytes > self.limits.held_bytes {
            self.evict_hoarder(now, inputs);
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
            seat.active = !seat.wanting_room && seat.client.wants_turn();
            seat.active
        });
    }

    pub fn close(&mut self, ConnectionId(id): ConnectionId) {
        if let Some(seat) = self.seats.remove(&id) {
            let Seat { mut client, wanting_room, .. } = *seat;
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
        (can_go_on || self.totals.held_bytes > self.limits.held_bytes).then_some(Moment::START)
    }

    fn share(&mut self, work: impl Fn(&mut Client, &mut Scratch) + Sync) {
        let Self { seats, active, totals, .. } = self;
        active.iter().filter_map(|id| seats.get(id)).for_each(|seat| totals.subtract(&seat.client));
        crew::share(seats, active, |seat, scratch| work(&mut seat.client, scratch));
        active.iter().filter_map(|id| seats.get(id)).for_each(|seat| totals.add(&seat.client));
    }

    fn room(&self) -> usize {
        if self.congested {
            0
        } else {
            self.limits.producing_bytes.saturating_sub(self.totals.producing_bytes)
        }
    }

    fn serve(&mut self, now: Moment, id: u64, scratch: &mut Scratch, inputs: &mut Vec<DataInput>) {
        let room = self.room();
        let Some(seat) = self.seats.get_mut(&id) else { return };
        let take = |request| inputs.push(DataInput::ClientRequest(ConnectionId(id), request));
        match self.totals.track(&mut seat.client, |client| client.serve(now, scratch, room, take)) {
            Ok(Pause::Room) if !mem::replace(&mut seat.wanting_room, true) => self.wanting_room.push_back(id),
            Ok(_) => {}
            Err(error) => self.disconnect(id, &error, inputs),
        }
    }

    /// A slow reader of much data goes before a quick one.
    fn evict_hoarder(&mut self, now: Moment, inputs: &mut Vec<DataInput>) {
        let harm = |client: &Client| client.held_bytes() as u128 * (1 + (now - client.moved_at).as_millis());
        let (&id, _) =
            self.seats.iter().max_by_key(|(_, seat)| harm(&seat.client)).expect("someone holds it");
        let why = "memory for clients ran short, and it held the most for longest";
        self.disconnect(id, &io::Error::new(ErrorKind::OutOfMemory, why), inputs);
    }

    fn disconnect(&mut self, id: u64, why: &io::Error, inputs: &mut Vec<DataInput>) {
        if matches!(why.kind(), ErrorKind::InvalidData | ErrorKind::OutOfMemory) && self.nonsense.is_due() {
            tracing::warn!("closed the connection of client {}: {why}", self.seats[&id].client.address);
        }
        self.close(ConnectionId(id));
        inputs.push(DataInput::ClientGone(ConnectionId(id)));
    }

    fn activate(&mut self, id: u64) -> Option<(&mut Client, &mut Totals)> {
        let seat = self.seats.get_mut(&id)?;
        if !mem::replace(&mut seat.active, true) {
            self.active.push(id);
        }
        Some((&mut seat.client, &mut self.totals))
    }
}
