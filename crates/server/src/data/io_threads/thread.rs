//! One I/O thread. Its turn is like the data thread's: links first, then replies, and then requests, in a fair order.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{Moment, earliest, prefetch_value};
use shoal_node::{ConnectionId, FairQueue, Key, LinkId, Priority};
use slab::Slab;

use super::guest::Guest;
use super::messages::{Order, Orders, Reports};
use crate::clock;
use crate::data::connection::{ALLOWANCE, SHORT_ALLOWANCE};
use crate::events::{Mailbox, Reactor, Source};
use crate::net::Scratch;
use crate::peer::{Arrival, Channels};

/// What clients get of a turn. Replies come first, and reads get what is left, but an eighth at least.
const TURN: Duration = Duration::from_micros(400);
/// Of the fair queue, in microseconds.
const QUANTUM: u64 = 200;
/// A connection is read ahead of the others if it has been quiet for so many times their wait.
const QUIET_FOR_ROUNDS: u32 = 3;
/// While the wait is longer, requests are tried only briefly. So no crowd of costly ones holds up the others for long.
const LONG_WAIT: Duration = Duration::from_millis(20);
const PUBLISH_CPU_EVERY: Duration = Duration::from_millis(5);

pub struct IoThread {
    reactor: Reactor<Orders>,
    links: Channels,
    guests: Slab<Guest>,
    slots: FxHashMap<ConnectionId, usize>,
    unread: FairQueue,
    /// How long the last to be read in the ordinary way had waited.
    last_wait: Duration,
    /// Those that have something to write, longest waiting first.
    unflushed: VecDeque<ConnectionId>,
    scratch: Scratch,
    pace: Duration,
    reports: Reports,
}

impl IoThread {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            reactor: Reactor::new()?,
            links: Channels::new(shoal_node::LARGEST_FRAME),
            guests: Slab::new(),
            slots: FxHashMap::default(),
            unread: FairQueue::new(QUANTUM),
            last_wait: Duration::ZERO,
            unflushed: VecDeque::new(),
            scratch: Scratch::default(),
            pace: Duration::ZERO,
            reports: Reports::default(),
        })
    }

    pub fn mailbox(&self) -> Mailbox<Orders> {
        self.reactor.mailbox()
    }

    /// It adds its CPU time to `cpu_nanos`. Without connections it sleeps, until the process ends.
    pub fn run(mut self, cpu_nanos: Arc<AtomicU64>, mut report: impl FnMut(Reports)) {
        crate::recycling::begin_on_this_thread();
        let (mut cpu, mut published_at) = (Duration::ZERO, Moment::START);
        loop {
            let began = self.turn(self.deadline().or_else(|| self.links.next_look_at_windows()), &mut report);
            if began - published_at >= PUBLISH_CPU_EVERY {
                let before = std::mem::replace(&mut cpu, clock::thread_cpu());
                cpu_nanos.fetch_add((cpu - before).as_nanos() as u64, Ordering::Relaxed);
                published_at = began;
            }
            // It sleeps rather than waits for events, so that nobody pays for waking it.
            if self.deadline().is_none() {
                thread::sleep(began + self.pace - clock::moment());
            }
        }
    }

    fn deadline(&self) -> Option<Moment> {
        let is_behind = !self.unread.is_empty() || !self.unflushed.is_empty();
        earliest([self.links.deadline(), is_behind.then_some(Moment::START)])
    }

    /// Returns when its work began.
    pub fn turn(&mut self, deadline: Option<Moment>, report: &mut impl FnMut(Reports)) -> Moment {
        let mut mail = Vec::new();
        self.reactor.wait(deadline, &mut mail);
        let began = clock::moment();
        self.note_events(began);
        mail.into_iter().for_each(|orders| self.carry_out(began, orders));

        self.links.flush();
        self.links.read(&mut self.scratch, |id, arrival| self.reports.links.push((LinkId(id), arrival)));
        self.links.take_progress(|id| self.reports.progressed.push(LinkId(id)));
        self.links.flush();
        if !self.reports.links.is_empty() {
            report(std::mem::take(&mut self.reports));
        }

        let until = clock::moment() + TURN;
        self.write_until(until);
        self.read_until(until.max(clock::moment() + TURN / 8));
        if !self.reports.is_empty() {
            report(std::mem::take(&mut self.reports));
        }
        began
    }

    fn note_events(&mut self, now: Moment) {
        let mut stirred = Vec::new();
        for (source, id, event) in self.reactor.events() {
            match (source, self.slots.get(&ConnectionId(id))) {
                (Source::Channel, _) => self.links.note(id, event),
                (Source::Client, Some(&slot)) => {
                    prefetch_value(&self.guests[slot]);
                    stirred.push((slot, event.into()));
                }
                _ => {}
            }
        }
        for (slot, readiness) in stirred {
            self.guests[slot].connection.note(readiness);
            self.settle(now, slot);
        }
    }

    fn carry_out(&mut self, now: Moment, Orders { list, bytes, pace }: Orders) {
        let mut bytes = &bytes[..];
        self.pace = pace;
        for order in list {
            match order {
                Order::AdoptClient(id, tenant, mut connection) => {
                    connection.register(self.reactor.registry(), id);
                    let slot = self.guests.insert(Guest::new(now, id, tenant, *connection));
                    self.slots.insert(id, slot);
                    self.settle(now, slot);
                }
                Order::ShortReply(id, length) => {
                    let reply = bytes.split_off(..length).expect("each short reply has its bytes");
                    self.update(now, id, |guest| {
                        guest.received += length as u64;
                        guest.connection.framed.send_bytes(reply);
                    });
                }
                Order::Reply(id, frame) => self.update(now, id, |guest| {
                    guest.received += (frame.prefix_bytes().len() + frame.len()) as u64;
                    guest.connection.framed.send(*frame);
                }),
                Order::Resume(id) => self.update(now, id, Guest::resume),
                Order::RecallClient(id) => self.hand_back(id),
                Order::AdoptLink(id, channel) => {
                    if self.links.adopt(self.reactor.registry(), id.0, *channel).is_err() {
                        self.reports.links.push((id, Arrival::End));
                    }
                }
                Order::Send(id, frame) => self.links.send(id.0, &frame),
                // It may have ended meanwhile, which has been reported.
                Order::RecallLink(id) => {
                    let channel = self.links.give_up(self.reactor.registry(), id.0);
                    self.reports.returned_links.extend(channel.map(|it| (id, Box::new(it))));
                }
            }
        }
    }

    fn update(&mut self, now: Moment, id: ConnectionId, change: impl FnOnce(&mut Guest)) {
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

    fn hand_back(&mut self, id: ConnectionId) {
        let slot = self.slots.remove(&id).expect("a client is recalled once");
        let Guest { tenant, mut connection, queued_at, .. } = self.guests.remove(slot);
        if queued_at.is_some() {
            self.unread.remove(Key { tenant, slot });
        }
        self.unread.forget_connection(slot);
        connection.deregister(self.reactor.registry());
        self.reports.returned_clients.push((id, Box::new(connection)));
    }

    fn write_until(&mut self, until: Moment) {
        while clock::moment() < until
            && let Some(id) = self.unflushed.pop_front()
        {
            if let Some(guest) = self.slots.get(&id).map(|&slot| &mut self.guests[slot]) {
                guest.is_listed = false;
                guest.write(&mut self.reports);
            }
        }
    }

    fn read_until(&mut self, until: Moment) {
        let mut now = clock::moment();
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
                guest.read(allowance, &mut self.scratch, &mut self.reports);
            }
            let began = std::mem::replace(&mut now, clock::moment());
            // An interrupt or another thread makes many a read look dear, which must not cost its connection a round.
            let cost = (now - began).as_micros() as u64;
            self.unread.charge_connection(key, cost.min(QUANTUM));
            self.unread.charge_tenant(key.tenant, cost);
            self.settle(now, key.slot);
        }
    }
}
