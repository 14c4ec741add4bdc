//! How many writes may be unanswered at once.
//!
//! Every queue on a write's way lies between its admission and its answer: the leader's disk, the links, and the
//! followers' threads and disks. So one limit on what is unanswered keeps all of them short, whichever is the bottleneck.
//! The excess waits in its producers' sockets, where it delays nobody else.

use std::time::Duration;

use shoal_base::Moment;

use super::window::Window;

/// This goes in however slow or busy the disk is, so that one which hangs gets writes refused, and other leaders' batches
/// never shut out this broker's own producers. Between the two it is a part of what the disk can bear, since every leader has as much.
const LEAST_BYTES: (usize, usize) = (1 << 20, 8 << 20);
const LEAST_PART: usize = 5;

/// What the data plane says about taking more writes.
#[derive(Clone, Copy, Default)]
pub struct Pressure {
    /// The disk is so far behind that every produce request must wait.
    pub is_congested: bool,
    /// How much of a flood the disk can have before it, if none is to become overdue.
    pub bearable_bytes: Option<usize>,
    /// How much more the disk can use now, beside what it has from this broker's producers and from other leaders.
    pub useful_bytes: Option<usize>,
    /// The cluster's settings let a [`Window`] hold heavy producers back.
    pub may_shed: bool,
    /// This broker has lost its leaderships for being slow.
    pub is_demoted: bool,
}

pub struct Room {
    /// The bound on `in_flight` that holds for everybody.
    limit: usize,
    pub pressure: Pressure,
    /// The cost of all unanswered produce requests.
    pub in_flight: usize,
    pub window: Window,
}

impl Room {
    pub fn new(limit: usize) -> Self {
        Self { limit, pressure: Pressure::default(), in_flight: 0, window: Window::default() }
    }

    pub fn advance(&mut self, now: Moment, has_light_producers: bool, has_queue: bool) {
        if self.pressure.may_shed {
            self.window.advance(now, self.in_flight, has_light_producers, has_queue);
        } else {
            self.window = Window::default();
        }
    }

    pub fn admit(&mut self, cost: usize) {
        self.in_flight += cost;
        self.pressure.useful_bytes = self.pressure.useful_bytes.map(|bytes| bytes.saturating_sub(cost));
    }

    pub fn handle_answer(&mut self, now: Moment, cost: usize, waited: Duration) {
        self.window.note_answer(now, cost, waited, self.in_flight);
        self.in_flight -= cost;
    }

    /// Whether a light producer may write.
    pub fn is_open(&self) -> bool {
        !self.pressure.is_congested && self.in_flight < self.limit
    }

    /// Whether any producer may.
    pub fn is_free(&self) -> bool {
        let Pressure { bearable_bytes, useful_bytes, .. } = self.pressure;
        let suits_the_disk =
            bearable_bytes.is_none_or(|bytes| self.in_flight < bytes) && useful_bytes != Some(0);
        let least = (bearable_bytes.unwrap_or(usize::MAX) / LEAST_PART).clamp(LEAST_BYTES.0, LEAST_BYTES.1);
        self.is_open()
            && (suits_the_disk || self.in_flight < least)
            && self.window.size().is_none_or(|size| self.in_flight < size)
    }
}
