//! A broker's I/O threads, which run the real code. They come and go far more often than real ones, and take their turns
//! between the data thread's, so that orders, reports and events cross in every way.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use shoal_base::{Moment, earliest};
use shoal_node::ConnectionId;
use shoal_node::clients::{Guests, Orders, Reports, Threads};

use super::Setup;
use super::transport::Queues;
use crate::Dice;
use crate::dice::micros;

/// How often a request changes the number of threads.
const CHANGING: f64 = 0.02;
/// How often a thread misses its turn, or its reports miss the data thread's.
const LATE: f64 = 0.25;
/// How often a request has one thread's orders or reports held up, for up to [`Setup::io_delay`].
const HOLDING_UP: f64 = 0.05;

pub struct IoThreads {
    employed: usize,
    is_fixed: bool,
    longest_delay: Duration,
    all: [IoThread; 2],
}

#[derive(Default)]
struct IoThread {
    orders: Orders<Queues>,
    guests: Guests<Queues>,
    reports: VecDeque<Reports<Queues>>,
    /// Until then it gets no orders, and goes on with what it has.
    orders_due: Moment,
    reports_due: Moment,
}

impl IoThread {
    fn deadline(&self) -> Option<Moment> {
        earliest([(!self.orders.is_empty()).then_some(self.orders_due), self.guests.deadline()])
    }
}

impl IoThreads {
    pub fn new(setup: &Setup) -> Self {
        Self {
            employed: setup.io_threads.unwrap_or(0),
            is_fixed: setup.io_threads.is_some(),
            longest_delay: setup.io_delay,
            all: Default::default(),
        }
    }

    /// Something has arrived for this connection. Unless their number is fixed, there is no thread for three fifths of the time.
    pub fn note(&mut self, now: Moment, id: ConnectionId, dice: &mut Dice) {
        self.all.iter_mut().for_each(|thread| thread.guests.note(now, id, |_| {}));
        if !self.is_fixed && dice.chance(CHANGING) {
            self.employed = dice.between(0, 4).saturating_sub(2) as usize;
        }
        if !self.longest_delay.is_zero() && dice.chance(HOLDING_UP) {
            let IoThread { orders_due, reports_due, .. } = &mut self.all[dice.between(0, 1) as usize];
            let due = if dice.chance(0.5) { orders_due } else { reports_due };
            if *due <= now {
                *due = now + dice.up_to(self.longest_delay);
            }
        }
    }

    pub fn hold_orders(&mut self, until: Moment) {
        self.all.iter_mut().for_each(|thread| thread.orders_due = until);
    }

    pub fn take_turns(&mut self, now: Moment, dice: &mut Dice) {
        for thread in self.all.iter_mut().filter(|thread| thread.deadline().is_some_and(|at| at <= now)) {
            if dice.chance(LATE) {
                continue;
            }
            let (time, step) = (Cell::new(now), dice.up_to(micros(40)));
            if thread.orders_due <= now {
                thread.guests.carry_out(now, &(), thread.orders.take());
            }
            let reports = thread.guests.serve(&|| time.replace(time.get() + step), &mut ());
            thread.reports.extend((!reports.is_empty()).then_some(reports));
        }
    }

    pub fn take_reports(&mut self, now: Moment, dice: &mut Dice) -> Vec<Reports<Queues>> {
        let due =
            self.all.iter_mut().filter(|thread| !thread.reports.is_empty() && thread.reports_due <= now);
        due.filter(|_| !dice.chance(LATE)).flat_map(|thread| thread.reports.drain(..)).collect()
    }

    pub fn deadline(&self) -> Option<Moment> {
        let of =
            |it: &IoThread| earliest([it.deadline(), (!it.reports.is_empty()).then_some(it.reports_due)]);
        self.all.iter().filter_map(of).min()
    }
}

impl Threads<Queues> for IoThreads {
    fn place_of(&self, id: ConnectionId) -> Option<usize> {
        (super::Socket::numbered(id.0).stream as usize).checked_rem(self.employed)
    }

    fn place_of_long_write(&mut self) -> Option<usize> {
        Some(0)
    }

    fn orders(&mut self, thread: usize) -> &mut Orders<Queues> {
        &mut self.all[thread].orders
    }
}
