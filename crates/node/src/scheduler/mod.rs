//! Whose request is next, and how much is allowed. The server and the simulator both drive this.
//!
//! A broker is shared among [`Tenant`]s. Five things can be short, and each has a [`FairQueue`] in which a connection
//! waits for it: the data thread's time, a thread that parses costly requests, room among the unanswered writes, room at a follower, and memory for what is read.
//! The queues only decide who is next. How much there is to give is decided apart from them:
//!
//! - `visit`: the time that a turn has for clients, and what a tenant pays for a long request.
//! - `parsing`: the threads that parse.
//! - `room` and `window`: the writes that may be unanswered.
//! - `followers`: the writes that each follower may be owed.
//! - `intake`: the requests that may be half read.
//! - `eviction`: connections, and memory that only clients can free. Those cannot be waited for.
//!
//! A connection is in one [`State`] at a time, and so in one queue at most. One that is `light` goes first in each.
//! Outside the data thread's queue, a request costs its [memory](crate::Request::memory): its bytes, and about a
//! kilobyte for being a request.

mod connection;
mod driver;
mod eviction;
mod fair_queue;
mod followers;
mod intake;
mod light;
mod outages;
mod parsing;
mod probes;
mod room;
mod sorted;
mod tenants;
#[cfg(test)]
mod tests;
mod visit;
mod window;

use std::collections::BTreeSet;
use std::io;
use std::net::Shutdown;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_api::ConnectionId;
use shoal_base::{
    BrokerId, Moment, Strangers, Threshold, TokenBucket, earliest, mark, prefetch_value, threshold,
};
use shoal_status::{Load, Shedding};
use slab::Slab;

pub use self::connection::MAX_UNWRITTEN_BYTES;
use self::connection::{Connection, Resource, State};
pub use self::driver::{Driver, Incoming, Keepalive, Lap, Socket};
pub use self::fair_queue::{FairQueue, Key, Priority};
pub use self::followers::Followers;
use self::intake::Intake;
pub use self::intake::WHOLE_READ;
use self::light::LightRate;
use self::outages::Outages;
pub use self::parsing::{ParseJob, Parsed};
pub use self::room::Pressure;
use self::room::Room;
use self::tenants::Tenants;
pub use self::tenants::{Tenant, TenantId, line_of};

/// The cost of a request with one small record.
const SMALL_REQUEST: usize = 1536;
/// A client whose writes still fail so long after its dismissal may never read, and would go on writing to the wrong broker.
const NOTICES_WITHIN: Duration = Duration::from_secs(1);
const PRODUCING_BYTES: Threshold<usize> = threshold!("node: bytes of unanswered writes", 64 << 20, 8192);

#[derive(Clone, Copy)]
pub struct ClientLimits {
    pub connections: usize,
    /// Of unanswered produce requests. Beyond it, producers wait their turn.
    pub producing_bytes: usize,
    /// Of half-sent requests and unread replies. Beyond it, connections are closed.
    pub held_bytes: usize,
    /// The threads that parse costly requests. There must be two or more.
    pub parsers: usize,
}

impl Default for ClientLimits {
    fn default() -> Self {
        Self {
            connections: usize::MAX,
            producing_bytes: PRODUCING_BYTES.get(),
            held_bytes: 512 << 20,
            parsers: 3,
        }
    }
}

/// Whose throttling ends.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Connection(usize),
    Tenant(TenantId),
}

struct Queues {
    thread: FairQueue,
    room: FairQueue,
    parser: FairQueue,
    memory: FairQueue,
    followers: Followers,
}

impl Queues {
    fn new() -> Self {
        let [thread, room, parser, memory] =
            [Resource::Thread, Resource::Room, Resource::Parser, Resource::Memory]
                .map(|resource| FairQueue::new(resource.quantum()));
        Self { thread, room, parser, memory, followers: Followers::default() }
    }

    fn all(&mut self) -> impl Iterator<Item = &mut FairQueue> {
        let Self { thread, room, parser, memory, followers } = self;
        [thread, room, parser, memory].into_iter().chain(followers.queues.values_mut())
    }
}

impl Index<Resource> for Queues {
    type Output = FairQueue;

    fn index(&self, resource: Resource) -> &FairQueue {
        match resource {
            Resource::Thread => &self.thread,
            Resource::Room => &self.room,
            Resource::Parser => &self.parser,
            Resource::Memory => &self.memory,
            Resource::Follower(id) => &self.followers.queues[&id],
        }
    }
}

impl IndexMut<Resource> for Queues {
    fn index_mut(&mut self, resource: Resource) -> &mut FairQueue {
        match resource {
            Resource::Thread => &mut self.thread,
            Resource::Room => &mut self.room,
            Resource::Parser => &mut self.parser,
            Resource::Memory => &mut self.memory,
            Resource::Follower(id) => {
                self.followers.queues.entry(id).or_insert_with(|| FairQueue::new(resource.quantum()))
            }
        }
    }
}

pub struct Scheduler<S> {
    limits: ClientLimits,
    /// Boxed, so that where one lies is known without touching it.
    connections: Slab<Box<Connection<S>>>,
    slots: FxHashMap<ConnectionId, usize>,
    tenants: Tenants,
    /// The connections of [`Tenant::Strangers`].
    strangers: Strangers<ConnectionId>,
    queues: Queues,
    timers: BTreeSet<(Moment, Timer)>,
    /// When to look next whether each probe has been acknowledged.
    probes: BTreeSet<(Moment, ConnectionId)>,
    outages: Outages,
    closing: Vec<ConnectionId>,
    /// Those whose client has hung up on a request that may yet be answered in this turn.
    lingering: Vec<ConnectionId>,
    /// Those whose unanswered request the driver is to give up.
    abandoned: Vec<ConnectionId>,
    light: LightRate,
    room: Room,
    room_is_next: bool,
    follower_is_next: bool,
    /// The followers of the write in hand, each with its bytes.
    needs: Vec<(BrokerId, u64)>,
    turn_began: Moment,
    /// What clients get of this turn.
    part: Duration,
    turn_left: Duration,
    /// What the last turn's replies took, and its visits.
    replying: Duration,
    visiting: Duration,
    /// Pays for the long visits of all tenants.
    long_visits: TokenBucket<800>,
    /// The latest [pass](tenants::Usage::pass_at) that has been given out.
    last_pass: Moment,
    /// No client is visited before then.
    rest_until: Moment,
    busy_parsers: usize,
    held_bytes: usize,
    intake: Intake,
    counts: Shedding,
}

impl<S: Socket> Scheduler<S> {
    pub fn new(limits: ClientLimits) -> Self {
        assert!(limits.parsers >= 2, "one parser is kept from each tenant");
        Self {
            limits,
            connections: Slab::new(),
            slots: FxHashMap::default(),
            tenants: Tenants::default(),
            strangers: Strangers::default(),
            queues: Queues::new(),
            timers: BTreeSet::new(),
            probes: BTreeSet::new(),
            outages: Outages::default(),
            closing: Vec::new(),
            lingering: Vec::new(),
            abandoned: Vec::new(),
            light: LightRate::default(),
            room: Room::new(limits.producing_bytes),
            room_is_next: false,
            follower_is_next: false,
            needs: Vec::new(),
            turn_began: Moment::START,
            part: visit::TURN.get(),
            turn_left: Duration::ZERO,
            replying: Duration::ZERO,
            visiting: Duration::ZERO,
            long_visits: TokenBucket::default(),
            last_pass: Moment::START,
            rest_until: Moment::START,
            busy_parsers: 0,
            held_bytes: 0,
            intake: Intake::default(),
            counts: Shedding::default(),
        }
    }

    /// If the broker [is full](Self::is_full), the driver first closes the connection that this one displaces.
    pub fn open(&mut self, now: Moment, id: ConnectionId, tenant: Tenant, socket: S) {
        if tenant == Tenant::Strangers {
            self.strangers.insert(id, socket.address());
        }
        let tenant = self.tenants.join(tenant, id);
        let slot = self.connections.insert(Box::new(Connection::new(now, id, tenant, socket)));
        self.slots.insert(id, slot);
        self.settle(now, slot);
    }

    /// The connection has logged in.
    pub fn welcome(&mut self, now: Moment, id: ConnectionId, user: String) {
        let Some(&slot) = self.slots.get(&id) else { return };
        self.leave_tenant(slot);
        self.strangers.note_proof(self.connections[slot].socket.address());
        self.connections[slot].sends_bare_tokens = false;
        self.connections[slot].tenant = self.tenants.join(Tenant::User(user), id);
        self.settle(now, slot);
    }

    /// Nothing more of it goes in until then. Its replies still go out.
    pub fn mute(&mut self, id: ConnectionId, until: Moment) {
        if let Some(&slot) = self.slots.get(&id) {
            let muted_until = &mut self.connections[slot].muted_until;
            *muted_until = until.max(*muted_until);
        }
    }

    /// It is closed once nothing more has arrived. Until then only its writes that want no answer go in, which a quota can
    /// make take minutes. So this returns what of its socket to shut at once, for the client to notice.
    pub fn dismiss(&mut self, now: Moment, id: ConnectionId) -> Option<Shutdown> {
        let slot = *self.slots.get(&id)?;
        let since = *self.connections[slot].dismissed_at.get_or_insert(now);
        self.abandon(slot);
        self.settle(now, slot);
        Some(if now - since < NOTICES_WITHIN { Shutdown::Write } else { Shutdown::Both })
    }

    pub fn close(&mut self, id: ConnectionId) -> Option<S> {
        let slot = self.slots.remove(&id)?;
        self.leave_tenant(slot);
        let connection = self.connections.remove(slot);
        self.held_bytes -= connection.counted_bytes;
        self.room.in_flight -= connection.producing_bytes();
        Some(connection.socket)
    }

    pub fn socket(&self, id: ConnectionId) -> Option<&S> {
        Some(&self.connections[*self.slots.get(&id)?].socket)
    }

    pub fn tenant(&self, id: ConnectionId) -> Option<TenantId> {
        Some(self.connections[*self.slots.get(&id)?].tenant)
    }

    pub fn ids(&self) -> impl Iterator<Item = ConnectionId> {
        self.connections.iter().map(|(_, connection)| connection.id)
    }

    /// A hint that these will soon be changed. Hints that are given together wait for memory together.
    pub fn expect(&self, ids: impl Iterator<Item = ConnectionId>) {
        ids.filter_map(|id| self.slots.get(&id)).for_each(|&slot| self.prefetch(slot));
    }

    /// The same for some that will soon be answered. What they point to is fetched once they have arrived.
    pub fn expect_replies(&self, ids: impl Iterator<Item = ConnectionId> + Clone) {
        self.expect(ids.clone());
        ids.filter_map(|id| self.slots.get(&id)).for_each(|&slot| self.connections[slot].expect_end());
    }

    fn prefetch(&self, slot: usize) {
        prefetch_value::<Connection<S>>(&self.connections[slot]);
    }

    pub fn sockets(&self) -> impl Iterator<Item = &S> {
        self.connections.iter().map(|(_, connection)| &connection.socket)
    }

    /// Every change to a socket goes through here. `None` if the connection has been closed.
    pub fn update<T>(
        &mut self,
        now: Moment,
        id: ConnectionId,
        change: impl FnOnce(&mut S) -> T,
    ) -> Option<T> {
        let slot = *self.slots.get(&id)?;
        let result = change(&mut self.connections[slot].socket);
        self.settle(now, slot);
        Some(result)
    }

    /// The connection's oldest request has its answer, which `send` gives to the socket.
    pub fn handle_reply(&mut self, now: Moment, id: ConnectionId, send: impl FnOnce(&mut S)) {
        let Some(&slot) = self.slots.get(&id) else { return };
        if let Some((cost, since)) = self.connections[slot].end() {
            self.room.handle_answer(now, cost, now - since);
        }
        let connection = &mut self.connections[slot];
        connection.has_sent_ahead = connection.socket.has_input();
        send(&mut connection.socket);
        self.settle(now, slot);
    }

    pub fn set_pressure(&mut self, pressure: Pressure) {
        self.room.pressure = pressure;
    }

    /// For [`DataPlane::tell_balances`](crate::DataPlane::tell_balances).
    pub fn followers(&mut self) -> &mut Followers {
        &mut self.queues.followers
    }

    /// To be called once a turn, before [`Self::serve`].
    pub fn begin_turn(&mut self, now: Moment) {
        let for_visits = self.time_for_visits(now);
        self.turn_left = if now < self.rest_until { Duration::ZERO } else { for_visits };
        for id in std::mem::take(&mut self.lingering) {
            if let Some(&slot) = self.slots.get(&id).filter(|&&slot| self.connections[slot].lingers) {
                self.abandon(slot);
                self.settle(now, slot);
            }
        }
        self.look_for_outages(now);
        self.light.advance(now);
        self.room.advance(now, self.light.has_light_producers(now), !self.queues[Resource::Room].is_empty());
        while let Some(&(until, timer)) = self.timers.first()
            && until <= now
        {
            self.timers.pop_first();
            match timer {
                Timer::Tenant(tenant) => self.suspend(tenant, false),
                Timer::Connection(slot) => {
                    self.connections[slot].state = State::Idle;
                    self.settle(now, slot);
                }
            }
        }
        self.tenants.review(now, |gone| self.queues.all().for_each(|queue| queue.forget_tenant(gone)));
    }

    /// When the driver must next take a turn.
    pub fn deadline(&self) -> Option<Moment> {
        let is_any_leaving =
            [&self.closing, &self.lingering, &self.abandoned].iter().any(|it| !it.is_empty());
        if is_any_leaving || self.held_bytes > self.limits.held_bytes {
            return Some(Moment::START);
        }
        earliest([
            self.is_behind().then_some(self.rest_until),
            self.timers.first().map(|&(until, _)| until),
            self.probes.first().map(|&(at, _)| at),
            self.outages.deadline(),
            self.intake_deadline(),
            self.queues.followers.deadline(),
            self.room.window.deadline(self.room.in_flight),
        ])
    }

    /// How many connections wait for the data thread.
    pub fn backlog(&self) -> usize {
        self.queues[Resource::Thread].len()
    }

    pub fn is_shedding(&self) -> bool {
        self.room.window.size().is_some()
    }

    /// Adds what only the scheduler knows to the data plane's answer to a health check.
    pub fn report(&self, load: &mut Load) {
        let waiting = self.queues[Resource::Room].len() + self.queues.followers.waiting;
        load.shedding = Shedding { window_bytes: self.room.window.size(), waiting, ..self.counts };
        load.busiest.clone_from(&self.tenants.busiest);
        load.kept_busy = self.tenants.kept_busy.into_iter().max().filter(|&time| time > visit::LONG_VISIT);
    }

    /// Whether anyone could be visited now.
    fn is_behind(&self) -> bool {
        !self.queues[Resource::Thread].is_empty() || self.next_call().is_some()
    }

    /// The queue for room whose first write could go in now. That for the broker's room alternates with the followers'.
    fn next_call(&self) -> Option<Resource> {
        let room = (!self.queues[Resource::Room].is_empty()).then_some(Resource::Room);
        let follower = self.queues.followers.next().map(Resource::Follower);
        if self.follower_is_next { follower.or(room) } else { room.or(follower) }
            .filter(|_| self.room.is_free())
    }

    /// After any change to a connection, counts its memory again and has it wait for what it now needs.
    fn settle(&mut self, now: Moment, slot: usize) {
        let connection = &mut self.connections[slot];
        let held_bytes = connection.held_bytes();
        self.held_bytes = self.held_bytes + held_bytes - connection.counted_bytes;
        connection.counted_bytes = held_bytes;
        self.lingering.extend(connection.begin_to_linger().then_some(connection.id));
        if connection.has_given_up() {
            self.abandon(slot);
        }
        self.count_input(slot, self.connections[slot].input_bytes());
        let connection = &self.connections[slot];
        match connection.state {
            State::Idle if connection.wants_visit() => {
                let priority = match self.priority(now, slot) {
                    Priority::Urgent if self.tenants[connection.tenant].overtaking.is_spent() => {
                        Priority::UrgentTenant
                    }
                    priority => priority,
                };
                self.connections[slot].overtakes = priority == Priority::Urgent;
                self.enqueue(now, slot, Resource::Thread, priority);
            }
            // It has waited once for this visit already.
            State::Lent if !connection.socket.is_lent() => {
                self.enqueue(now, slot, Resource::Thread, Priority::Resumed)
            }
            _ => {}
        }
    }

    /// From now on it is only searched for writes that want no answer. A stranger can have sent none.
    fn abandon(&mut self, slot: usize) {
        let connection = &mut self.connections[slot];
        if std::mem::replace(&mut connection.is_abandoned, true) {
            return;
        }
        let (id, is_stranger) = (connection.id, self.tenants[connection.tenant].tenant == Tenant::Strangers);
        self.abandoned.extend(connection.is_asking().then_some(id));
        let waited_for_room =
            matches!(connection.state, State::Queued { resource, .. } if resource.is_room());
        if self.skip(slot).is_some() || is_stranger {
            mark!("node: a producer gives up while it waits for room", if waited_for_room);
            self.counts.gave_up += u64::from(waited_for_room);
            self.withdraw(slot);
        }
        if is_stranger {
            self.closing.push(id);
            self.connections[slot].state = State::Closing;
        }
    }

    fn skip(&mut self, slot: usize) -> Option<usize> {
        self.connections[slot].skip().inspect(|_| self.leave_intake(slot))
    }

    fn priority(&self, now: Moment, slot: usize) -> Priority {
        let Connection { allowance, last_cost, .. } = &*self.connections[slot];
        if self.light.covers(now, allowance, *last_cost) { Priority::Urgent } else { Priority::Normal }
    }

    fn key(&self, slot: usize) -> Key {
        Key { tenant: self.connections[slot].tenant, slot }
    }

    fn enqueue(&mut self, now: Moment, slot: usize, resource: Resource, priority: Priority) {
        let key = self.key(slot);
        match self.tenants[key.tenant].tenant {
            Tenant::Strangers => {
                let Connection { socket, requests, .. } = &*self.connections[slot];
                self.queues[resource].push_in_line(key, line_of(socket.address(), *requests))
            }
            _ => self.queues[resource].push(key, priority),
        }
        self.queues.followers.waiting += usize::from(matches!(resource, Resource::Follower(_)));
        self.connections[slot].state = State::Queued { resource, since: now };
    }

    fn dequeue(&mut self, now: Moment, resource: Resource) -> Option<Key> {
        let key = self.queues[resource].pop()?;
        self.queues.followers.waiting -= usize::from(matches!(resource, Resource::Follower(_)));
        let connection = &mut self.connections[key.slot];
        let State::Queued { since, .. } = connection.state else { unreachable!("it was in a queue") };
        connection.allowance.forfeit(now, now - since);
        connection.state = State::Idle;
        Some(key)
    }

    /// It gives up its place in the intake, which would otherwise be its tenant's only one for so long.
    fn throttle(&mut self, slot: usize, until: Moment) {
        self.leave_place(slot);
        self.connections[slot].state = State::Throttled { until };
        self.timers.insert((until, Timer::Connection(slot)));
    }

    /// Takes the connection out of its queue, or cancels its timer.
    fn withdraw(&mut self, slot: usize) {
        let key = self.key(slot);
        match self.connections[slot].state {
            State::Queued { resource, .. } => {
                self.queues[resource].remove(key);
                self.queues.followers.waiting -= usize::from(matches!(resource, Resource::Follower(_)));
            }
            State::Throttled { until } => _ = self.timers.remove(&(until, Timer::Connection(slot))),
            _ => return,
        }
        self.connections[slot].state = State::Idle;
    }

    fn leave_tenant(&mut self, slot: usize) {
        self.withdraw(slot);
        self.count_input(slot, 0);
        self.leave_intake(slot);
        self.queues.all().for_each(|queue| queue.forget_connection(slot));
        let Connection { id, tenant, .. } = *self.connections[slot];
        self.tenants[tenant].connections.remove(&id);
        self.strangers.remove(id);
    }

    fn suspend(&mut self, tenant: TenantId, is_suspended: bool) {
        self.queues[Resource::Thread].set_suspended(tenant, is_suspended);
        self.queues[Resource::Room].set_suspended(tenant, is_suspended);
        self.queues.followers.queues.values_mut().for_each(|queue| queue.set_suspended(tenant, is_suspended));
    }

    fn disconnect(&mut self, id: ConnectionId, why: io::Error, driver: &mut impl Driver<S>) {
        if let Some(socket) = self.close(id) {
            driver.disconnect(id, socket, why);
        }
    }
}
