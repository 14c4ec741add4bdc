//! Fetch. A consumer long-polls up to thousands of partitions of which one or two have news, so nothing
//! here scans a session or the waiting fetches: news of a partition marks the cursors that watch it, and
//! a fetch looks only at marked cursors.
//!
//! A session (KIP-227) belongs to its connection. Clients start a new one whenever they reconnect, so
//! sessions need no eviction policy, and no client can touch another's. A fetch without a session gets
//! one that lasts until it is answered.

mod cursor;
mod remote;
mod response;
mod session;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{Moment, Now, PartitionId, Threshold, mark, threshold};
use shoal_replication::{Refusal, Replicas, Waiter};
use shoal_wire::ErrorCode;
use shoal_wire::messages::{FetchRequest, FetchResponse};
use slab::Slab;

pub(crate) use self::remote::FetchMessage;
use self::remote::{Proxies, Word};
use self::session::{Poll, Session, cursor_bytes};
use crate::alarms::Alarms;
use crate::connections::Connections;
use crate::handler::{Call, Handler};
use crate::shards::{Message, Outbox};
use crate::{Api, ConnectionId};

/// The memory of all sessions together, which is enough for about 250,000 partitions. Beyond this, consumers
/// must name all their partitions in every fetch.
const MAX_SESSION_BYTES: usize = 96 << 20;
/// The records that all waiting fetches hold. Beyond this, a fetch does not wait for its minimum.
const MAX_GATHERED_BYTES: usize = 64 << 20;
/// One write or one moment can end thousands of waits. A poll goes through this many bytes of cursors and
/// responses, and leaves the other fetches for the next.
const BYTES_A_POLL: Threshold<usize> = threshold!("api: bytes of fetches in one poll", 32 << 20, 1);
/// Of one response, unless its first batch alone is larger. Writers wait while it is put together.
const MAX_BYTES: Threshold<usize> = threshold!("api: bytes of a fetch", 2 << 20, 512);

const NO_SESSION: i32 = 0;
const OPENING_EPOCH: i32 = 0;
const CLOSING_EPOCH: i32 = -1;

/// A cursor's session, and its key there.
type Place = (ConnectionId, usize);

/// The ways from a notice back to the cursors that it concerns.
#[derive(Default)]
struct Watch {
    partitions: BTreeSet<(PartitionId, Place)>,
    /// By waiter.
    confirmations: Slab<Place>,
    /// For other shards.
    unsent: Vec<(u8, FetchMessage)>,
    /// Numbers the reads among those.
    last_serial: u64,
}

pub(crate) struct Fetches {
    sessions: FxHashMap<ConnectionId, Session>,
    /// The sum of [`Session::kept_bytes`].
    session_bytes: usize,
    /// The sum of [`Session::gathered_bytes`].
    gathered_bytes: usize,
    last_session: i32,
    watch: Watch,
    proxies: Proxies,
    woken: VecDeque<ConnectionId>,
    /// The time of the last poll, if that left some of the woken.
    behind_since: Option<Moment>,
    alarms: Alarms,
}

impl Handler for FetchRequest {
    fn handle(self: Box<Self>, api: &mut Api, Call { now, replicas, to }: Call<'_>) {
        let (fetches, connection) = (&mut api.fetches, to.connection);
        match fetches.session_for(&self, connection, to.header.version >= 13) {
            Ok(session) => {
                let wait = if self.min_bytes > 0 { self.max_wait_ms.max(0) } else { 0 };
                let due = now.at + Duration::from_millis(wait as u64);
                let max_bytes = MAX_BYTES.get().min(self.max_bytes.max(0) as usize);
                let incremental = self.session_epoch > 0;
                let poll = Poll::new(to, incremental, due, self.min_bytes.max(1) as usize, max_bytes);
                let poll = poll.shared_out(api.connections.shard.count > 1);
                session.begin(poll, api.pace.between_trickles(now.at));
                fetches.attempt(now, connection, replicas, &mut api.connections);
            }
            Err(error) => {
                api.connections.respond(to, &FetchResponse::default().with_error_code(error.code()))
            }
        }
    }
}

impl Fetches {
    pub fn new(seed: u64) -> Self {
        Self {
            sessions: FxHashMap::default(),
            session_bytes: 0,
            gathered_bytes: 0,
            last_session: seed as i32 & i32::MAX,
            watch: Watch::default(),
            proxies: Proxies::default(),
            woken: VecDeque::new(),
            behind_since: None,
            alarms: Alarms::default(),
        }
    }

    pub fn wake(&mut self, id: PartitionId) {
        let watchers = self.watch.partitions.range((id, (ConnectionId(0), 0))..);
        for &(_, (connection, key)) in watchers.take_while(|&&(watched, _)| watched == id) {
            match self.sessions.get_mut(&connection) {
                Some(session) => self.woken.extend(session.mark(key).then_some(connection)),
                None => self.proxies.mark((connection, key)),
            }
        }
    }

    pub fn handle_confirmed(&mut self, waiter: Waiter, outcome: Result<(), Refusal>) {
        let (connection, key) = self.watch.confirmations.remove(waiter.0 as usize);
        if self.sessions.get_mut(&connection).is_some_and(|session| session.confirm(key, waiter, outcome)) {
            self.woken.push_back(connection);
        }
        self.proxies.confirm((connection, key), waiter, outcome);
    }

    pub fn handle_message(&mut self, FetchMessage(place, word): FetchMessage) {
        let (connection, key) = place;
        match word {
            Word::Read(read) => self.proxies.handle_read(place, read, &mut self.watch),
            Word::Forget => self.proxies.forget(place, &mut self.watch),
            Word::Answer(serial, answer) => {
                let Some(session) = self.sessions.get_mut(&connection) else { return };
                if session.take_answer(key, serial, answer) && self.woken.back() != Some(&connection) {
                    self.woken.push_back(connection);
                }
            }
        }
    }

    pub fn send_messages(&mut self, outbox: &mut Outbox) {
        self.watch.unsent.drain(..).for_each(|(shard, message)| outbox.send(shard, Message::Fetch(message)));
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        if let Some(session) = self.sessions.remove(&connection) {
            self.session_bytes -= session.kept_bytes();
            self.gathered_bytes -= session.gathered_bytes();
            session.end(&mut self.watch, &mut self.alarms);
        }
    }

    pub fn poll(&mut self, now: Now, replicas: &mut Replicas, connections: &mut Connections) {
        self.proxies.poll(now, replicas, &mut self.watch);
        self.woken.extend(std::iter::from_fn(|| self.alarms.take_due(now.at)));
        let mut handled_bytes = 0;
        while handled_bytes < BYTES_A_POLL.get()
            && let Some(connection) = self.woken.pop_front()
        {
            handled_bytes += self.attempt(now, connection, replicas, connections);
        }
        mark!("api: fetches wait for the next poll", if !self.woken.is_empty());
        self.behind_since = (!self.woken.is_empty()).then_some(now.at);
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.behind_since.or(self.alarms.next())
    }

    /// The connection's session, changed as the request says.
    fn session_for(
        &mut self,
        request: &FetchRequest,
        connection: ConnectionId,
        by_id: bool,
    ) -> Result<&mut Session, ErrorCode> {
        let named_bytes: usize =
            request.topics.iter().map(|topic| topic.partitions.len() * cursor_bytes(topic.topic.len())).sum();
        let afresh = matches!(request.session_epoch, OPENING_EPOCH | CLOSING_EPOCH);
        if afresh {
            self.forget(connection);
            let mut id = NO_SESSION;
            if request.session_epoch == OPENING_EPOCH && self.session_bytes + named_bytes <= MAX_SESSION_BYTES
            {
                self.last_session = successor(self.last_session);
                id = self.last_session;
            }
            self.sessions.insert(connection, Session::new(connection, id, by_id));
        } else if self.session_bytes + named_bytes > 2 * MAX_SESSION_BYTES {
            // Sessions have grown far past the room that they were opened in, so this one starts over.
            self.forget(connection);
        }
        let session = self.sessions.get_mut(&connection).ok_or(ErrorCode::FetchSessionIdNotFound)?;
        if !afresh {
            session.advance(request.session_id, request.session_epoch, by_id)?;
        }
        self.session_bytes -= session.kept_bytes();
        session.update(request, &mut self.watch);
        self.session_bytes += session.kept_bytes();
        Ok(session)
    }

    /// Answers the connection's fetch if it is time to. Returns how many bytes that went through.
    fn attempt(
        &mut self,
        now: Now,
        connection: ConnectionId,
        replicas: &mut Replicas,
        connections: &mut Connections,
    ) -> usize {
        let Some(session) = self.sessions.get_mut(&connection) else { return 0 };
        let marked_bytes = session.marked() * cursor_bytes(0);
        let gathered_before = session.gathered_bytes();
        self.gathered_bytes -= gathered_before;
        let may_hold = MAX_GATHERED_BYTES.saturating_sub(self.gathered_bytes);
        let Some((to, frame)) = session.attempt(now, may_hold, replicas, &mut self.watch, &mut self.alarms)
        else {
            self.gathered_bytes += session.gathered_bytes();
            return marked_bytes + session.gathered_bytes().saturating_sub(gathered_before);
        };
        let response_bytes = frame.len();
        connections.fetched_bytes += response_bytes as u64;
        connections.reply(to, frame);
        if session.id == NO_SESSION {
            self.forget(connection);
        }
        marked_bytes + response_bytes
    }
}

/// Sessions' ids and epochs are positive, and wrap to one.
fn successor(number: i32) -> i32 {
    number.checked_add(1).unwrap_or(1)
}
