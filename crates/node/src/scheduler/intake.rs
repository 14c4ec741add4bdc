//! How much is read from sockets before it can go in.
//!
//! A crowd's large requests, each read a piece at a time, would fill the memory for clients before any was whole. So once input
//! takes half of that, a connection needs a *place*, which is the promise of memory for the rest of its request. TCP holds the
//! others back. Small requests need no place, and nor does a tenant that holds little.
//!
//! A write that waits for its quota has no place, and stays unread until its turn. Its tenant's other clients may have no quota.
//!
//! Only a client that has stopped amid a request, while others wait for its memory, loses its connection.

use std::cmp::Reverse;
use std::io::{self, ErrorKind};
use std::mem;
use std::time::Duration;

use shoal_base::Moment;

use super::connection::{Resource, State};
use super::fair_queue::{Key, Priority};
use super::tenants::TenantId;
use super::{Driver, Scheduler, Socket};

/// What a driver reads at once, at most.
pub const WHOLE_READ: usize = 256 << 10;
/// What any connection may read, until it holds as much.
const SHORT_READ: usize = 8 << 10;
/// Stock clients send no larger ones by default. These pass the huge ones that wait.
const USUAL_REQUEST: usize = 2 << 20;

// These are in eighths of the memory for clients.
const RATIONED_FROM: usize = 4;
/// Any request gets a place. The largest then ends below the next mark.
const OPEN_UP_TO: usize = 5;
/// Each tenant gets one place for a usual request and one for a huge one, of half the rest at most. So nobody shuts it out.
const RESERVE_UP_TO: usize = 7;
/// Clients that have stopped may keep this, as long as others get on.
const LEFT_TO_THE_STOPPED: usize = 1;

/// While anybody waits for a place.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A client that has not sent this much more in so many looks loses its place, and then counts as stopped.
const HEADWAY: usize = 16 << 10;
const LOOKS_OF_A_PLACE: u8 = 2;
const LOOKS_UNTIL_STOPPED: u8 = 40;

#[derive(Default)]
pub struct Intake {
    /// These three are the sums over every [`Input`].
    bytes: usize,
    promised: usize,
    places: usize,
    /// Their next request did not fit, so they are suspended in the queue.
    passed_over: Vec<TenantId>,
    /// Since those were.
    was_place_left: bool,
    next_look: Moment,
}

/// One connection's part.
#[derive(Default)]
pub struct Input {
    /// What has been read, and is yet to go in.
    pub bytes: usize,
    promised: usize,
    has_place: bool,
    /// Of the request for which it has last waited.
    is_usual: bool,
    /// `bytes` at its last headway, and the looks that have since found it waiting for its client.
    mark: usize,
    idle_looks: u8,
}

impl<S: Socket> Scheduler<S> {
    /// Whether nothing may be read without asking.
    pub fn rations_reads(&self) -> bool {
        self.intake.bytes + self.intake.promised > self.eighths(RATIONED_FROM)
    }

    /// Requests can grow as they are decoded, and short reads add up.
    pub(super) fn has_input_overflowed(&self) -> bool {
        self.intake.bytes > self.eighths(RESERVE_UP_TO).midpoint(self.limits.held_bytes)
    }

    fn eighths(&self, count: usize) -> usize {
        self.limits.held_bytes / 8 * count
    }

    fn room_below(&self, eighths: usize) -> usize {
        self.eighths(eighths).saturating_sub(self.intake.bytes + self.intake.promised)
    }

    /// `None` if it must wait for a place.
    pub(super) fn most_to_read(&self, Key { tenant, slot }: Key) -> Option<usize> {
        let share = || (self.eighths(1) / self.tenants.len()).min(self.room_below(RESERVE_UP_TO));
        if !self.rations_reads() || self.tenants[tenant].input_bytes + WHOLE_READ <= share() {
            return Some(WHOLE_READ);
        }
        let connection = &self.connections[slot];
        match connection.socket.missing_bytes() {
            Some(missing) if connection.input.has_place => Some(missing.clamp(SHORT_READ, WHOLE_READ)),
            Some(_) if connection.input_bytes() >= SHORT_READ => None,
            _ => Some(SHORT_READ),
        }
    }

    pub(super) fn await_place(&mut self, now: Moment, slot: usize) {
        let is_usual = self.connections[slot].missing_bytes() <= USUAL_REQUEST;
        self.connections[slot].input.is_usual = is_usual;
        self.enqueue(now, slot, Resource::Memory, if is_usual { Priority::Urgent } else { Priority::Normal });
    }

    pub(super) fn count_input(&mut self, slot: usize, bytes: usize) {
        let connection = &mut self.connections[slot];
        let before = mem::replace(&mut connection.input.bytes, bytes);
        if bytes != before {
            for sum in [&mut self.intake.bytes, &mut self.tenants[connection.tenant].input_bytes] {
                *sum = *sum + bytes - before;
            }
        }
        if connection.input.has_place {
            let missing = connection.missing_bytes();
            self.intake.promised += missing;
            self.intake.promised -= mem::replace(&mut connection.input.promised, missing);
        }
    }

    /// Its request has gone in, or never will.
    pub(super) fn leave_intake(&mut self, slot: usize) {
        self.connections[slot].input.idle_looks = 0;
        self.leave_place(slot);
    }

    pub(super) fn leave_place(&mut self, slot: usize) {
        let connection = &mut self.connections[slot];
        if mem::take(&mut connection.input.has_place) {
            self.intake.promised -= mem::take(&mut connection.input.promised);
            self.intake.places -= 1;
            self.tenants[connection.tenant].places[usize::from(connection.input.is_usual)] -= 1;
            self.intake.was_place_left = true;
        }
    }

    pub(super) fn give_places(&mut self, now: Moment, driver: &mut impl Driver<S>) {
        let is_look_due = self.next_look().is_some_and(|at| at <= now);
        if is_look_due {
            self.intake.next_look = now + LOOK_EVERY;
            self.look_at_senders(driver);
        }
        if is_look_due || self.may_fit_more() {
            self.intake.was_place_left = false;
            for tenant in self.intake.passed_over.drain(..) {
                self.queues[Resource::Memory].set_suspended(tenant, false);
            }
        }
        while let Some(slot) = self.queues[Resource::Memory].peek() {
            let (tenant, missing) = (self.connections[slot].tenant, self.connections[slot].missing_bytes());
            let delay = driver.delay_of_unread(self.connections[slot].id, &self.connections[slot].socket);
            if now < now + delay {
                self.dequeue(now, Resource::Memory);
                self.throttle(slot, now + delay);
                continue;
            }
            let kind = usize::from(self.connections[slot].input.is_usual);
            let fits_reserve =
                self.tenants[tenant].places[kind] == 0 && missing <= self.room_below(RESERVE_UP_TO) / 2;
            if self.is_open() || fits_reserve {
                self.dequeue(now, Resource::Memory);
                self.queues[Resource::Memory].charge_connection(Key { tenant, slot }, missing as u64);
                self.queues[Resource::Memory].charge_tenant(tenant, missing as u64);
                let had_place = mem::replace(&mut self.connections[slot].input.has_place, true);
                assert!(!had_place, "one that has a place waits for none");
                self.intake.places += 1;
                self.tenants[tenant].places[kind] += 1;
                self.settle(now, slot);
            } else {
                self.queues[Resource::Memory].set_suspended(tenant, true);
                self.intake.passed_over.push(tenant);
            }
        }
    }

    /// Without any place, every request might stay half read for good.
    fn is_open(&self) -> bool {
        self.room_below(OPEN_UP_TO) > 0 || self.intake.places == 0
    }

    fn may_fit_more(&self) -> bool {
        !self.intake.passed_over.is_empty() && (self.intake.was_place_left || self.is_open())
    }

    fn look_at_senders(&mut self, driver: &mut impl Driver<S>) {
        let (mut paused, mut stopped, mut stopped_places) = (Vec::new(), Vec::new(), 0);
        for (slot, connection) in
            self.connections.iter_mut().filter(|(_, it)| it.input.has_place || it.input.bytes >= SHORT_READ)
        {
            let is_idle = connection.state == State::Idle && connection.awaits_client();
            let input = &mut connection.input;
            if input.bytes.abs_diff(input.mark) >= HEADWAY {
                (input.mark, input.idle_looks) = (input.bytes, 0);
            } else if is_idle {
                input.idle_looks = input.idle_looks.saturating_add(1);
                paused.extend((input.has_place && input.idle_looks >= LOOKS_OF_A_PLACE).then_some(slot));
                if input.idle_looks >= LOOKS_UNTIL_STOPPED {
                    stopped_places += usize::from(input.has_place);
                    stopped.push((Reverse((input.has_place, input.bytes + input.promised)), connection.id));
                }
            }
        }
        // Beyond this, what is half read without a promise would leave no room to finish it.
        if self.intake.bytes < self.eighths(OPEN_UP_TO) {
            paused.into_iter().for_each(|slot| self.leave_place(slot));
        }
        let mut held: usize = stopped.iter().map(|&(Reverse((_, bytes)), _)| bytes).sum();
        let do_none_get_on = stopped_places >= self.intake.places;
        stopped.sort_unstable();
        for (Reverse((_, bytes)), id) in stopped {
            if held > self.eighths(LEFT_TO_THE_STOPPED) || do_none_get_on && !self.is_open() {
                held -= bytes;
                let why = "memory for clients ran short, and it had stopped amid a request";
                self.disconnect(id, io::Error::new(ErrorKind::OutOfMemory, why), driver);
            }
        }
    }

    fn next_look(&self) -> Option<Moment> {
        let is_anybody_waiting =
            !(self.intake.passed_over.is_empty() && self.queues[Resource::Memory].is_empty());
        is_anybody_waiting.then_some(self.intake.next_look)
    }

    pub(super) fn intake_deadline(&self) -> Option<Moment> {
        let is_due = !self.queues[Resource::Memory].is_empty() || self.may_fit_more();
        if is_due { Some(Moment::START) } else { self.next_look() }
    }
}
