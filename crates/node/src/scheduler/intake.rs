//! How much is read from sockets before it can go in.
//!
//! A crowd's large requests, each read a piece at a time, would fill the memory for clients before any was whole. So once input
//! takes half of that, only a few connections at a time have a *place*, which lets them finish a request. TCP holds the others
//! back. Small requests need no place, and nor does a tenant that holds little.

use std::time::Duration;

use shoal_base::Moment;

use super::connection::{Resource, State};
use super::fair_queue::Key;
use super::{Scheduler, Socket};

/// What a driver reads at once, at most.
pub const WHOLE_READ: usize = 256 << 10;
/// What any connection may read, until it holds as much.
const SHORT_READ: usize = 8 << 10;
const PLACES: usize = 16;
/// If it then waits for its client, a connection loses its place, and is read as its bytes come.
const PLACE_LASTS: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Intake {
    /// The sum of every connection's `counted_input`.
    bytes: usize,
    /// When each is to be looked at, and its connection's slot.
    places: Vec<(Moment, usize)>,
}

impl<S: Socket> Scheduler<S> {
    /// Whether nothing may be read without asking.
    pub fn rations_reads(&self) -> bool {
        self.intake.bytes > self.limits.held_bytes / 2
    }

    /// `None` if it must wait for a place.
    pub(super) fn most_to_read(&self, Key { tenant, slot }: Key) -> Option<usize> {
        let (connection, share) =
            (&self.connections[slot], || self.limits.held_bytes / 8 / self.tenants.len());
        let is_free = !self.rations_reads()
            || connection.is_slow
            || self.intake.places.iter().any(|&(_, it)| it == slot)
            || self.tenants[tenant].input_bytes + WHOLE_READ <= share();
        if is_free { Some(WHOLE_READ) } else { (connection.input_bytes() < SHORT_READ).then_some(SHORT_READ) }
    }

    pub(super) fn count_input(&mut self, slot: usize, bytes: usize) {
        let connection = &mut self.connections[slot];
        let before = std::mem::replace(&mut connection.counted_input, bytes);
        if bytes != before {
            for sum in [&mut self.intake.bytes, &mut self.tenants[connection.tenant].input_bytes] {
                *sum = *sum + bytes - before;
            }
        }
    }

    /// Its request has gone in, or never will.
    pub(super) fn leave_intake(&mut self, slot: usize) {
        self.connections[slot].is_slow = false;
        self.intake.places.retain(|&(_, it)| it != slot);
    }

    pub(super) fn give_places(&mut self, now: Moment) {
        self.intake.places.retain_mut(|(until, slot)| {
            let connection = &mut self.connections[*slot];
            if *until <= now {
                *until = now + PLACE_LASTS;
                connection.is_slow = matches!(connection.state, State::Idle | State::Throttled { .. });
            }
            !connection.is_slow
        });
        while self.can_give_place()
            && let Some(key) = self.dequeue(now, Resource::Memory)
        {
            self.queues[Resource::Memory].charge_connection(key, WHOLE_READ as u64);
            self.queues[Resource::Memory].charge_tenant(key.tenant, WHOLE_READ as u64);
            self.intake.places.push((now + PLACE_LASTS, key.slot));
            self.settle(now, key.slot);
        }
    }

    pub(super) fn intake_deadline(&self) -> Option<Moment> {
        let looks = self.intake.places.iter().map(|&(until, _)| until);
        looks.chain(self.can_give_place().then_some(Moment::START)).min()
    }

    fn can_give_place(&self) -> bool {
        let most = if self.intake.bytes > self.limits.held_bytes / 4 * 3 { 1 } else { PLACES };
        self.intake.places.len() < most && !self.queues[Resource::Memory].is_empty()
    }
}
