//! The clients of one I/O thread. Its turn is like the data thread's: replies first, and then requests, in a fair order.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_api::Borrower;
use shoal_base::{Moment, earliest, prefetch_value};
use slab::Slab;

use super::guest::Guest;
use super::messages::{Order, Orders, Reports};
use super::{ALLOWANCE, SHORT_ALLOWANCE, Transport};
use crate::{ConnectionId, FairQueue, Key, Priority};

/// What clients get of a turn. Replies come first, and reads get what is left, but an eighth at least.
const TURN: Duration = Duration::from_micros(400);
/// Of the fair queue, in microseconds.
const QUANTUM: u64 = 200;
/// A connection is read ahead of the others if it has been quiet for so many times their wait.
const QUIET_FOR_ROUNDS: u32 = 3;
/// While the wait is longer, requests are tried only briefly. So no crowd of costly ones holds up the others for long.
const LONG_WAIT: Duration = Duration::from_millis(20);

pub struct Guests<T> {
    guests: Slab<Guest<T>>,
    slots: FxHashMap<ConnectionId, usize>,
    unread: FairQueue,
    /// How long the last to be read in the ordinary way had waited.
    last_wait: Duration,
    /// Those that have something to write, longest waiting first.
    unflushed: VecDeque<ConnectionId>,
    fetches: Borrower,
    reports: Reports<T>,
}

impl<T> Default for Guests<T> {
    fn default() -> Self {
        Self {
            guests: Slab::new(),
            slots: FxHashMap::default(),
            unread: FairQueue::new(QUANTUM),
            last_wait: Duration::ZERO,
            unflushed: VecDeque::new(),
            fetches: Borrower::default(),
            reports: Reports::default(),
        }
    }
}

impl<T: Transport> Guests<T> {
    /// A hint that these will soon be changed.
    pub fn expect(&self, ids: impl Iterator<Item = ConnectionId>) {
        ids.filter_map(|id| self.slots.get(&id)).for_each(|&slot| prefetch_value(&self.guests[slot]));
    }

    /// For an event of the connection, which may have left since.
    pub fn note(&mut self, now: Moment, id: ConnectionId, change: impl FnOnce(&mut T)) {
        if let Some(&slot) = self.slots.get(&id) {
            change(&mut self.guests[slot].connection);
            self.settle(now, slot);
        }
    }

    pub fn carry_out(&mut self, now: Moment, registry: &T::Registry, orders: Orders<T>) {
        let Orders { list, bytes, for_sessions } = orders;
        let mut bytes = &bytes[..];
        for order in list {
            match order {
                Order::Adopt(id, tenant, requests, mut connection) => {
                    connection.register(registry, id);
                    let slot = self.guests.insert(Guest::new(now, id, tenant, requests, *connection));
                    self.slots.insert(id, slot);
                    self.settle(now, slot);
                }
                Order::ShortReply(id, length) => {
                    let reply = bytes.split_off(..length).expect("each short reply has its bytes");
                    self.update(now, id, |guest| {
                        guest.received += length as u64;
                        guest.connection.send_bytes(reply);
                    });
                }
                Order::Reply(id, frame) => self.update(now, id, |guest| {
                    guest.received += (frame.prefix_bytes().len() + frame.len()) as u64;
                    guest.connection.send(*frame);
                }),
                Order::Resume(id) => self.update(now, id, Guest::resume),
                Order::Recall(id) => self.hand_back(registry, id),
            }
        }
        let mut seated = Vec::new();
        for message in for_sessions {
            self.fetches.handle(now, message, |id, seat| {
                let slot = self.slots.get(&id).copied();
                seated.extend(slot);
                slot.is_some_and(|slot| self.guests[slot].take_seat(seat, &mut self.reports))
            });
        }
        seated.into_iter().for_each(|slot| self.settle(now, slot));
    }

    /// Gives the clients their part of a turn.
    pub fn serve(&mut self, clock: &impl Fn() -> Moment, scratch: &mut T::Scratch) -> Reports<T> {
        let until = clock() + Duration::from_micros(shoal_base::knob!("IOTURN", 400));
        self.write_until(clock, until);
        self.fetches.begin_turn(clock());
        self.answer_until(clock, until.max(clock() + TURN / 4));
        self.read_until(clock, until.max(clock() + TURN / 8), scratch);
        // The fetches that have just been read say here what they need of the data thread.
        self.answer_until(clock, until.max(clock() + TURN / 8));
        self.reports.of_sessions = self.fetches.take_report().map(Box::new);
        std::mem::take(&mut self.reports)
    }

    /// When [`Self::serve`] next has something to do.
    pub fn deadline(&self) -> Option<Moment> {
        let is_behind = !self.unread.is_empty() || !self.unflushed.is_empty() || !self.reports.is_empty();
        earliest([is_behind.then_some(Moment::START), self.fetches.deadline()])
    }

    fn update(&mut self, now: Moment, id: ConnectionId, change: impl FnOnce(&mut Guest<T>)) {
        let slot = *self.slots.get(&id).expect("a client stays until it is recalled");
        change(&mut self.guests[slot]);
        self.settle(now, slot);
    }

    /// After any change to a connection, has it wait for what it now needs.
    fn settle(&mut self, now: Moment, slot: usize) {
        let guest = &mut self.guests[slot];
        guest.stop_unless_sound(&mut self.reports);
        self.unflushed.extend(guest.must_be_listed().then_some(guest.id));
        if guest.wants_read() && guest.queued_at.is_none() {
            let is_quiet = self.last_wait > TURN && now - guest.read_at > QUIET_FOR_ROUNDS * self.last_wait;
            guest.queued_at = Some(now);
            guest.goes_first = is_quiet;
            let priority = if is_quiet { Priority::Urgent } else { Priority::Normal };
            self.unread.push(Key { tenant: guest.tenant, slot }, priority);
        }
    }

    fn hand_back(&mut self, registry: &T::Registry, id: ConnectionId) {
        self.fetches.give_back(id);
        let slot = self.slots.remove(&id).expect("a client is recalled once");
        let Guest { tenant, mut connection, queued_at, .. } = self.guests.remove(slot);
        if queued_at.is_some() {
            self.unread.remove(Key { tenant, slot });
        }
        self.unread.forget_connection(slot);
        connection.deregister(registry);
        self.reports.returned.push((id, Box::new(connection)));
    }

    fn write_until(&mut self, clock: &impl Fn() -> Moment, until: Moment) {
        while clock() < until
            && let Some(id) = self.unflushed.pop_front()
        {
            if let Some(guest) = self.slots.get(&id).map(|&slot| &mut self.guests[slot]) {
                guest.is_listed = false;
                guest.write(&mut self.reports);
            }
        }
    }

    /// Looks at the fetches that have been woken. A response is written at once, while its records are in the cache.
    fn answer_until(&mut self, clock: &impl Fn() -> Moment, until: Moment) {
        while self.fetches.has_woken()
            && let now = clock()
            && now < until
        {
            if let Some((id, frame)) = self.fetches.attempt_next(now) {
                let guest = &mut self.guests[self.slots[&id]];
                guest.connection.send_own_answer(frame);
                guest.write(&mut self.reports);
            }
        }
    }

    fn read_until(&mut self, clock: &impl Fn() -> Moment, until: Moment, scratch: &mut T::Scratch) {
        let mut now = clock();
        while now < until
            && let Some(key) = self.unread.pop()
        {
            self.unread.peek().into_iter().for_each(|next| prefetch_value(&self.guests[next]));
            let guest = &mut self.guests[key.slot];
            let waited = now - guest.queued_at.take().expect("it was in the queue");
            if !guest.goes_first {
                self.last_wait = waited;
            }
            if guest.wants_read() {
                let allowance = if waited > LONG_WAIT { SHORT_ALLOWANCE } else { ALLOWANCE };
                guest.read(clock, allowance, scratch, &mut self.fetches, &mut self.reports);
            }
            let began = std::mem::replace(&mut now, clock());
            // An interrupt or another thread makes many a read look dear, which must not cost its connection a round.
            let cost = (now - began).as_micros() as u64;
            self.unread.charge_connection(key, cost.min(QUANTUM));
            self.unread.charge_tenant(key.tenant, cost);
            self.settle(now, key.slot);
        }
    }
}
