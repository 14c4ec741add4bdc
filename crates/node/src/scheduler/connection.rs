//! One client's connection: what it waits for, and the rule for when its next request may go in.
//!
//! Produce requests overlap, so that their syncs do. Any other request goes in alone, once all before it are answered
//! and mostly written, so a client that does not read holds at most one large reply. While a request waits nothing
//! more is read, and TCP pushes back on the client.
//!
//! A client that has hung up waits for nothing. Its writes that want no answer still go in, and all else is skipped.

use std::collections::VecDeque;
use std::io;

use shoal_api::{ConnectionId, Expected, Malformed, Request};
use shoal_base::{BrokerId, Moment, prefetch_value};

use super::driver::{Driver, Incoming, Socket};
use super::intake::Input;
use super::light::Allowance;
use super::tenants::TenantId;

pub const MAX_UNWRITTEN_BYTES: usize = 64 << 10;
/// In [`Request::memory`].
const LARGEST_STEP_OF_A_LOGIN: usize = 4096;
/// Of one connection's unanswered produce requests.
const MAX_PRODUCING_BYTES: usize = 16 << 20;
/// Microseconds of its visits that a connection may pay for in later rounds.
const MOST_UNPAID: u64 = 20_000;

/// What there can be too little of. Each has a fair queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    /// The data thread's time.
    Thread,
    /// Room among the unanswered writes.
    Room,
    /// A thread of the parse pool.
    Parser,
    /// A place in the [intake](super::intake).
    Memory,
    /// Room among what this [follower](super::followers) is owed.
    Follower(BrokerId),
}

impl Resource {
    /// The quantum of its queue, which is about what an ordinary client takes at once. Threads are counted in microseconds, and
    /// the others in bytes.
    pub const fn quantum(self) -> u64 {
        match self {
            Self::Thread => 200,
            Self::Parser => 100_000,
            Self::Room | Self::Follower(_) => super::SMALL_REQUEST as u64,
            Self::Memory => super::WHOLE_READ as u64,
        }
    }

    /// Whether only writes wait for it.
    pub fn is_room(self) -> bool {
        matches!(self, Self::Room | Self::Follower(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It waits for its client, or for an answer.
    Idle,
    Queued {
        resource: Resource,
        since: Moment,
    },
    /// Its visit goes on when another thread gives its socket back.
    Lent,
    /// Its visit goes on when the pool has parsed a frame of this size.
    Parsing {
        bytes: usize,
    },
    /// It is over its quota.
    Throttled {
        until: Moment,
    },
    /// The next turn closes it.
    Closing,
}

pub struct Connection<S> {
    pub id: ConnectionId,
    pub socket: S,
    pub tenant: TenantId,
    pub state: State,
    /// What has left the socket and has not gone in. It comes before all that is still in the socket.
    pub next: Option<Result<Incoming, Malformed>>,
    pub allowance: Allowance,
    /// The cost of its last request, which is the best guess for the next.
    pub last_cost: usize,
    /// Its next visit comes ahead of those to its tenant's other connections.
    pub overtakes: bool,
    unpaid: u64,
    /// What its visit had cost when its socket was lent.
    before_lending: u64,
    /// The client has hung up on the request that went in alone, which has until the next turn to be answered.
    pub lingers: bool,
    /// Nobody is left to hear the answers.
    pub is_abandoned: bool,
    /// Its socket had more to read when it was last answered.
    pub has_sent_ahead: bool,
    /// Since when its request has waited for the client's kernel to acknowledge all that was sent.
    pub probed_at: Option<Moment>,
    pub suspicion: super::outages::Suspicion,
    /// See [`Expected::BareToken`].
    pub sends_bare_tokens: bool,
    /// How many of its requests have gone in. One that is larger than any step of a login counts as several.
    pub requests: u64,
    /// Its last request was a write that wanted an answer, so what is unread probably is too. An admin request
    /// counts as one, since it must not be carried out for a client that has given up.
    awaits_writes: bool,
    /// Its quota, or the wait for a read index, lets nothing more be read until then.
    pub muted_until: Moment,
    /// What it adds to the scheduler's sum of [`Self::held_bytes`].
    pub counted_bytes: usize,
    pub input: Input,
    /// When the first of its writes that want no answer failed.
    pub dismissed_at: Option<Moment>,
    /// The cost of each unanswered produce request and when it went in, oldest first.
    producing: VecDeque<(usize, Moment)>,
    producing_bytes: usize,
    /// The cost of the unanswered request that went in alone.
    alone: Option<usize>,
}

impl<S: Socket> Connection<S> {
    pub fn new(now: Moment, id: ConnectionId, tenant: TenantId, socket: S) -> Self {
        Self {
            id,
            socket,
            tenant,
            state: State::Idle,
            next: None,
            allowance: Allowance::new(now),
            last_cost: super::SMALL_REQUEST,
            overtakes: false,
            unpaid: 0,
            before_lending: 0,
            lingers: false,
            is_abandoned: false,
            has_sent_ahead: false,
            probed_at: None,
            suspicion: Default::default(),
            sends_bare_tokens: false,
            requests: 0,
            awaits_writes: false,
            muted_until: now,
            counted_bytes: 0,
            input: Input::default(),
            dismissed_at: None,
            producing: VecDeque::new(),
            producing_bytes: 0,
            alone: None,
        }
    }

    /// Whether the client has hung up on what must not be carried out without it, or cannot be answered.
    pub fn has_given_up(&self) -> bool {
        self.socket.has_hung_up()
            && (self.socket.is_broken() || self.awaits_writes || self.changes_offsets_next())
    }

    /// Whether its visit must wait for its socket: to take a request, or to see that a commit has not been given up.
    pub fn awaits_socket(&self) -> bool {
        self.socket.is_lent() && (self.next.is_none() || self.changes_offsets_next())
    }

    fn changes_offsets_next(&self) -> bool {
        matches!(&self.next, Some(Ok(Incoming::Request(request))) if request.is_commit() || request.deletes_offsets())
    }

    /// Whether the client has just hung up on a request. One that only closes its own half still gets an answer that
    /// comes in this turn, as that to Metadata does.
    pub fn begin_to_linger(&mut self) -> bool {
        self.is_asking() && self.socket.has_hung_up() && !std::mem::replace(&mut self.lingers, true)
    }

    /// Whether a request that went in alone is unanswered.
    pub fn is_asking(&self) -> bool {
        self.alone.is_some()
    }

    /// Drops what is next if its client is gone and it is no write that wants no answer. Gives its size.
    pub fn skip(&mut self) -> Option<usize> {
        let is_unwanted =
            |next: &mut Result<Incoming, _>| next.as_ref().is_ok_and(|it| !it.is_unawaited_write());
        Some(self.next.take_if(|next| self.is_abandoned && is_unwanted(next))?.ok()?.memory())
    }

    /// Whether its next request, whatever that is, must wait for an answer or for the client to read.
    pub fn is_blocked(&self) -> bool {
        let most_producing = match &self.next {
            Some(Ok(Incoming::Request(request))) if !request.pipelines() && !self.is_abandoned => 0,
            _ => MAX_PRODUCING_BYTES,
        };
        self.alone.is_some()
            || self.producing_bytes > most_producing
            || self.socket.unwritten_bytes() > MAX_UNWRITTEN_BYTES && !self.is_abandoned
    }

    /// Whether it is dismissed, and all that had begun to arrive has gone in.
    pub fn is_drained(&self) -> bool {
        self.dismissed_at.is_some()
            && self.next.is_none()
            && !self.socket.is_away()
            && !self.socket.has_input()
            && self.socket.missing_bytes().is_none()
    }

    pub fn wants_visit(&self) -> bool {
        (self.next.is_some() || self.socket.has_input() || self.is_drained()) && !self.is_blocked()
    }

    /// The oldest request that its socket has read whole.
    pub fn take(&mut self, driver: &mut impl Driver<S>, is_stranger: bool) -> io::Result<Option<Incoming>> {
        let expected = match (self.sends_bare_tokens, is_stranger) {
            (true, _) => Expected::BareToken,
            (false, true) => Expected::Login,
            (false, false) => Expected::AnyRequest,
        };
        driver.take(&mut self.socket, expected)
    }

    /// Takes over what was next in the socket.
    pub fn hold(&mut self, incoming: Incoming) {
        if let Incoming::Request(request) = &incoming {
            (self.last_cost, self.awaits_writes) =
                (request.memory(), request.is_awaited_write() || request.awaits_read_index());
        }
        assert!(self.next.replace(Ok(incoming)).is_none(), "requests leave the socket one at a time");
    }

    pub fn begin(&mut self, now: Moment, request: &Request) {
        self.requests += request.memory().div_ceil(LARGEST_STEP_OF_A_LOGIN) as u64;
        self.sends_bare_tokens |= request.announces_bare_tokens();
        if request.pipelines() {
            self.producing.push_back((request.memory(), now));
            self.producing_bytes += request.memory();
        } else {
            self.alone = Some(request.memory());
        }
    }

    /// A hint that [`Self::end`] will soon be called.
    pub fn expect_end(&self) {
        self.producing.front().into_iter().for_each(prefetch_value);
    }

    /// Ends the oldest unanswered request. If that is a produce request, gives its cost and when it went in.
    pub fn end(&mut self) -> Option<(usize, Moment)> {
        (self.lingers, self.probed_at) = (false, None);
        if self.alone.take().is_some() {
            return None;
        }
        let (cost, since) = self.producing.pop_front().expect("there is one reply to each request");
        self.producing_bytes -= cost;
        Some((cost, since))
    }

    /// What to charge it now, after a visit of this cost. A visit is often dear through no fault of its client: an
    /// interrupt falls into it, or another thread's turn on the core. Charged at once, each quantum of that is a round to wait.
    pub fn take_due(&mut self, cost: u64) -> u64 {
        let (cost, quantum) = (std::mem::take(&mut self.before_lending) + cost, Resource::Thread.quantum());
        // Any charge would put the rest of its visit behind the whole round.
        if self.state == State::Lent && cost < quantum {
            self.before_lending = cost;
            return 0;
        }
        let owed = self.unpaid + cost;
        self.unpaid = owed.saturating_sub(quantum).min(MOST_UNPAID);
        owed - self.unpaid
    }

    pub fn producing_bytes(&self) -> usize {
        self.producing_bytes
    }

    /// What is yet to be read of the request that goes in next.
    pub fn missing_bytes(&self) -> usize {
        let is_whole = self.next.is_some() || matches!(self.state, State::Parsing { .. });
        if is_whole { 0 } else { self.socket.missing_bytes().unwrap_or(0) }
    }

    /// For one that is idle: whether it is for the client to send, to read, or to end a wait that it has asked for.
    pub fn awaits_client(&self) -> bool {
        !self.is_blocked() || self.is_asking() || self.socket.unwritten_bytes() > MAX_UNWRITTEN_BYTES
    }

    /// What has been read and is yet to go in, unless it lies behind a reply that is unread.
    pub fn input_bytes(&self) -> usize {
        let other = self.alone.unwrap_or(0) + self.socket.unwritten_bytes();
        let is_counted = self.next.is_some() || self.socket.unwritten_bytes() <= MAX_UNWRITTEN_BYTES;
        if is_counted { self.held_bytes().saturating_sub(other) } else { 0 }
    }

    /// The memory that closing it would set free.
    pub fn held_bytes(&self) -> usize {
        let next = match (&self.next, self.state) {
            (Some(Ok(incoming)), _) => incoming.memory(),
            (_, State::Parsing { bytes }) => bytes,
            _ => 0,
        };
        next + self.alone.unwrap_or(0) + self.socket.held_bytes()
    }
}
