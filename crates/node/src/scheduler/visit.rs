//! A turn's share for clients: the visits to those that are next, and what each is charged.
//!
//! A write needs about five turns, its own broker's and its followers', on its way to an answer. If each turn served
//! every client, a broker that is short of CPU would make the write wait five times for all the others. With short
//! turns it waits once, in the queue. Meanwhile its client's next requests join it, and share its read and its reply.
//!
//! Replies come first, and visits get the time that is left. So there is one queue, and not a second for the replies.
//!
//! The time is measured rather than predicted, so it covers whatever a parser or a handler does, including what nobody
//! thought of.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::mem;
use std::time::Duration;

use shoal_api::{ConnectionId, Request};
use shoal_base::{Moment, Threshold, mark, threshold};

use super::connection::{Resource, State};
use super::fair_queue::{Key, Priority};
use super::tenants::TenantId;
use super::{Driver, Incoming, Lap, Queues, SMALL_REQUEST, Scheduler, Socket, Tenant, Timer};

/// What all clients together get of a turn, for their replies and their visits. The one that is under way is finished.
pub const TURN: Threshold<Duration> =
    threshold!("node: the clients' part of a turn", Duration::from_millis(1), Duration::from_micros(5));
/// The most that clients get of a demoted broker's turn.
const LONGEST_PART: Duration = Duration::from_millis(250);
/// However long replies take, visits get one part in so many of the clients' time.
const LEAST_FOR_VISITS: u32 = 8;
/// What one visit takes in, so that one read and one write serve all the small requests that a producer has in flight.
const VISIT_BYTES: usize = 16 * SMALL_REQUEST;
/// Added to each visit for what it causes later and is not measured, which is mostly a write on its socket.
const OVERHEAD: Duration = Duration::from_micros(10);
/// Replication waits for a visit too. So a tenant whose visits are longer than this is throttled, once its bucket for
/// them is empty, until they are one part in so many of the time.
pub const LONG_VISIT: Duration = Duration::from_millis(20);
const TIME_TO_LONG_VISITS: u32 = 4;
/// The same for all tenants together, or four of them would fill each other's pauses.
const TIME_TO_ALL_LONG_VISITS: u32 = 2;
/// In [`Request::decoded_memory`], which makes about 16,000 fields. While those are used up, such a request waits even if
/// its tenant has yet to make a long visit. Otherwise tenants that begin together would each get one, back to back.
const MANY_FIELDS: usize = 2 << 20;
/// For all tenants together. A pass that is not used runs out, so that they cannot be saved up for a burst.
const PASS_EVERY: Duration = Duration::from_millis(500);
const PASS_LASTS: Duration = Duration::from_secs(2);
/// Even while its bucket lasts, it pauses for the few turns that a write needs. Otherwise each of those would wait for a visit.
/// Once the bucket of all tenants is empty, they all do.
const AFTER_A_LONG_VISIT: Duration = Duration::from_millis(5);
/// A visit that takes longer than this holds up the broker's answers to its peers, who are therefore told that it is
/// busy. Shorter ones only use up the clients' part of the turn.
const NOTICED_VISIT: Duration = Duration::from_millis(4);
/// While others wait, they get this many times what all strangers together get.
const OTHERS_TO_STRANGERS: u64 = 4;

impl<S: Socket> Scheduler<S> {
    /// For how long the driver may write replies in one turn. The rest wait for the next.
    pub fn time_for_replies(&self) -> Duration {
        self.part
    }

    /// The next turn's visits get that much less.
    pub fn charge_for_replies(&mut self, took: Duration) {
        self.replying = took;
    }

    /// Links go first since writes wait for them, and on a starved broker they take all the time there is. Once that is
    /// demoted, it is its clients who wait, to be told of their new leaders. So they then get as much as all else took.
    pub(super) fn time_for_visits(&mut self, now: Moment) -> Duration {
        let (replying, visiting) = (mem::take(&mut self.replying), mem::take(&mut self.visiting));
        let all_else = (now - mem::replace(&mut self.turn_began, now)).saturating_sub(replying + visiting);
        let most = if self.room.pressure.is_demoted { LONGEST_PART } else { TURN.get() };
        self.part = all_else.clamp(TURN.get(), most);
        self.part.saturating_sub(replying).max(self.part / LEAST_FOR_VISITS)
    }

    /// Visits connections until nobody waits, or the turn's time is spent. It may be called again in the same turn.
    pub fn serve(&mut self, now: Moment, driver: &mut impl Driver<S>) {
        while let Some(id) = self.closing.pop() {
            self.disconnect(id, ErrorKind::UnexpectedEof.into(), driver);
        }
        self.abandoned.drain(..).for_each(|id| driver.give_up(id));
        self.look_for_acknowledgements(now, driver);
        self.give_places(now, driver);
        self.review_followers(now, driver);
        while self.is_behind() && !self.turn_left.is_zero() {
            // The two queues alternate, so that neither can keep the thread from the other.
            self.room_is_next = !self.room_is_next;
            let call =
                self.next_call().filter(|_| self.room_is_next || self.queues[Resource::Thread].is_empty());
            self.follower_is_next ^= call.is_some();
            if let Some(Resource::Follower(id)) = call {
                self.queues.followers.note_called(id);
            }
            let resource = call.unwrap_or(Resource::Thread);
            let key = self.dequeue(now, resource).expect("someone waits");
            // Both arrive while the kernel reads this one's socket.
            self.queues[resource].peek().into_iter().for_each(|next| self.prefetch(next));
            driver.expect(self.connections[key.slot].id);
            let outcome = self.visit(now, key, call, driver);
            let Lap { here, elsewhere } = driver.lap(&mut self.connections[key.slot].socket);
            match self.connections[key.slot].socket.is_away() {
                true => self.charge(now, key, here, elsewhere + OVERHEAD),
                false => self.charge(now, key, here + OVERHEAD, elsewhere),
            }
            match outcome {
                Ok(()) => self.settle(now, key.slot),
                Err(why) => self.disconnect(self.connections[key.slot].id, why, driver),
            }
        }
        mark!("node: clients are left for the next turn", if self.is_behind());
        self.evict_hoarders(now, driver);
    }

    /// A poll that took so long has built large answers for these connections. Each pays its part as if for a visit.
    pub fn charge_for_answers(&mut self, now: Moment, connections: &[ConnectionId], took: Duration) {
        let mut parts = BTreeMap::new();
        for key in connections.iter().filter_map(|id| self.slots.get(id)).map(|&slot| self.key(slot)) {
            parts.entry(key.tenant).or_insert((key, Duration::ZERO)).1 += took / connections.len() as u32;
        }
        parts.into_values().for_each(|(key, part)| self.charge(now, key, part, Duration::ZERO));
    }

    /// Reads at most once, and hands over a few requests. `call` is the room that it has waited for.
    fn visit(
        &mut self,
        now: Moment,
        key: Key,
        call: Option<Resource>,
        driver: &mut impl Driver<S>,
    ) -> io::Result<()> {
        let is_stranger = self.tenants[key.tenant].tenant == Tenant::Strangers;
        let (mut bytes_left, mut has_read) = (VISIT_BYTES, false);
        loop {
            if self.connections[key.slot].has_given_up() {
                self.abandon(key.slot);
            }
            bytes_left = bytes_left.saturating_sub(self.skip(key.slot).unwrap_or(0));
            let connection = &mut self.connections[key.slot];
            if bytes_left == 0 || connection.state == State::Closing || connection.is_blocked() {
                return Ok(());
            }
            if connection.is_drained() {
                return Err(io::Error::other("a write with acks=0 has failed"));
            }
            if now < connection.muted_until {
                let until = connection.muted_until;
                self.throttle(key.slot, until);
                return Ok(());
            }
            if connection.awaits_socket() {
                connection.state = State::Lent;
                return Ok(());
            }
            match connection
                .next
                .take()
                .transpose()
                .map_err(|why| io::Error::new(ErrorKind::InvalidData, why))?
            {
                Some(Incoming::Request(mut request)) => {
                    if let Some(work) = driver.recompression(connection.id, &mut request) {
                        connection.next = Some(Ok(Incoming::Unconverted(Box::new((request, work)))));
                        continue;
                    }
                    request.is_followed = connection.socket.has_input() || connection.socket.is_lent();
                    request.was_sent_ahead = connection.has_sent_ahead;
                    self.outages.note(now, connection, &mut request);
                    let is_dear = request.decoded_memory() >= MANY_FIELDS;
                    let debt = if is_dear { self.wait_of_long_list(now, key.tenant) } else { Duration::ZERO };
                    let connection = &mut self.connections[key.slot];
                    let delay = if debt.is_zero() { driver.delay(connection.id, &request) } else { debt };
                    connection.muted_until = now + delay;
                    // A delay that is finer than the clock would be asked for again and again.
                    let delay = connection.muted_until - now;
                    let admitted = delay.is_zero().then(|| self.admit(now, key, &mut request, call, driver));
                    if admitted == Some(Ok(())) {
                        bytes_left = bytes_left.saturating_sub(request.memory());
                        driver.handle(self.connections[key.slot].id, request);
                        continue;
                    }
                    self.connections[key.slot].next = Some(Ok(Incoming::Request(request)));
                    if let Some(Err(room)) = admitted {
                        self.counts.held += 1;
                        self.enqueue(now, key.slot, room, self.priority(now, key.slot));
                        return Ok(());
                    }
                }
                Some(costly) => {
                    connection.next = Some(Ok(costly));
                    self.enqueue(now, key.slot, Resource::Parser, Priority::UrgentTenant);
                    return Ok(());
                }
                None => match connection.take(driver, is_stranger)? {
                    Some(incoming) => connection.hold(incoming),
                    None if has_read || !connection.socket.has_input() => return Ok(()),
                    None => {
                        has_read = true;
                        let Some(most) = self.most_to_read(key) else {
                            self.await_place(now, key.slot);
                            return Ok(());
                        };
                        let connection = &mut self.connections[key.slot];
                        driver.read(connection.id, &mut connection.socket, most)?;
                    }
                },
            }
        }
    }

    /// For a request of [`MANY_FIELDS`]. Others may keep the shared bucket empty for ever, so each tenant that waits is
    /// also given a time at which one such request goes in regardless.
    fn wait_of_long_list(&mut self, now: Moment, tenant: TenantId) -> Duration {
        let (debt, pass) = (self.long_visits.debt(now), &mut self.tenants[tenant].pass_at);
        if debt.is_zero() || pass.take_if(|at| *at <= now).is_some_and(|at| now - at < PASS_LASTS) {
            return Duration::ZERO;
        }
        let at = *pass.get_or_insert_with(|| {
            self.last_pass = self.last_pass.max(now) + PASS_EVERY;
            self.last_pass
        });
        debt.min(at - now)
    }

    /// Counts the request as unanswered, or says what room it must wait for.
    fn admit(
        &mut self,
        now: Moment,
        key: Key,
        request: &mut Request,
        call: Option<Resource>,
        driver: &mut impl Driver<S>,
    ) -> Result<(), Resource> {
        let (connection, cost) = (&mut self.connections[key.slot], request.memory());
        if request.pipelines() {
            let (Queues { room: queue, followers, .. }, is_called) = (&mut self.queues, call.is_some());
            let is_light = || self.light.covers(now, &connection.allowance, cost);
            self.needs.clear();
            if !followers.has_to_spare(request.frame_bytes() as u64) {
                driver.followers_of(request, &mut self.needs);
                let has_waited = matches!(call, Some(Resource::Follower(_)));
                if let Some(follower) = followers.obstacle(&self.needs, has_waited, is_light()) {
                    mark!("node: a write waits for room at a follower");
                    return Err(Resource::Follower(follower));
                }
            }
            if !self.room.is_open() {
                return Err(Resource::Room);
            }
            if is_called || !(self.room.is_free() && queue.is_empty()) {
                if !is_called && !is_light() {
                    return Err(Resource::Room);
                }
                mark!("node: a light producer passes the queue for room", if !is_called);
                self.counts.passed += u64::from(!is_called);
                queue.charge_connection(key, cost as u64);
                queue.charge_tenant(key.tenant, cost as u64);
            }
            self.room.admit(cost);
            followers.admit(key, request, &self.needs);
        }
        self.light.spend(now, &mut connection.allowance, cost, request.pipelines());
        connection.begin(now, request);
        self.leave_intake(key.slot);
        Ok(())
    }

    fn charge(&mut self, now: Moment, key: Key, here: Duration, elsewhere: Duration) {
        self.turn_left = self.turn_left.saturating_sub(here);
        self.visiting += here;
        if here > NOTICED_VISIT || self.tenants[key.tenant].tenant == Tenant::Strangers {
            self.tenants.kept_busy[0] += here;
        }
        let (usage, queue) = (&mut self.tenants[key.tenant], &mut self.queues[Resource::Thread]);
        usage.time += here;
        let cost = (here + elsewhere).as_micros() as u64;
        let connection = &mut self.connections[key.slot];
        usage.overtaking.note_visit(cost, mem::take(&mut connection.overtakes));
        if usage.tenant == Tenant::Strangers {
            queue.charge_connection(key, cost);
            let others = queue.waiting_tenants().saturating_sub(1).max(1) as u64;
            queue.charge_tenant(key.tenant, (cost * OTHERS_TO_STRANGERS).div_ceil(others));
        } else {
            queue.charge_connection(key, connection.take_due(cost));
            queue.charge_tenant(key.tenant, cost);
        }
        if here > LONG_VISIT {
            usage.long_visits.take(now, TIME_TO_LONG_VISITS * here);
            self.long_visits.take(now, TIME_TO_ALL_LONG_VISITS * here);
            let debt = usage.long_visits.debt(now).max(self.long_visits.debt(now));
            let least = here + AFTER_A_LONG_VISIT;
            mark!("node: a tenant is throttled for its long visits", if debt > least);
            if !self.long_visits.debt(now).is_zero() {
                self.rest_until = now + least;
            }
            let until = now + debt.max(least);
            let before = mem::replace(&mut usage.throttled_until, until);
            self.timers.remove(&(before, Timer::Tenant(key.tenant)));
            self.timers.insert((until, Timer::Tenant(key.tenant)));
            self.suspend(key.tenant, true);
        }
    }
}
