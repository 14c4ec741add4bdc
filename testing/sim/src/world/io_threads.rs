//! A broker's I/O threads, which run the real code. They come and go far more often than real ones, and take their turns
//! between the data thread's, so that orders, reports and events cross in every way.

use std::cell::Cell;
use std::collections::VecDeque;

use shoal_base::{Moment, earliest};
use shoal_node::ConnectionId;
use shoal_node::clients::{Guests, Orders, Reports, Threads};

use super::transport::Queues;
use crate::Dice;
use crate::dice::micros;

/// How often a request changes the number of threads.
const CHANGING: f64 = 0.02;
/// How often a thread misses its turn, or its reports miss the data thread's.
const LATE: f64 = 0.25;

#[derive(Default)]
pub struct IoThreads {
    employed: usize,
    all: [IoThread; 2],
}

#[derive(Default)]
struct IoThread {
    orders: Orders<Queues>,
    guests: Guests<Queues>,
    reports: VecDeque<Reports<Queues>>,
}

impl IoThread {
    fn deadline(&self) -> Option<Moment> {
        earliest([(!self.orders.is_empty()).then_some(Moment::START), self.guests.deadline()])
    }
}

impl IoThreads {
    /// Something has arrived for this connection. For three fifths of the time there is no thread.
    pub fn note(&mut self, now: Moment, id: ConnectionId, dice: &mut Dice) {
        self.all.iter_mut().for_each(|thread| thread.guests.note(now, id, |_| {}));
        if dice.chance(CHANGING) {
            self.employed = dice.between(0, 4).saturating_sub(2) as usize;
        }
    }

    pub fn take_turns(&mut self, now: Moment, dice: &mut Dice) {
        for thread in self.all.iter_mut().filter(|thread| thread.deadline().is_some_and(|at| at <= now)) {
            if dice.chance(LATE) {
                continue;
            }
            let (time, step) = (Cell::new(now), dice.up_to(micros(40)));
            thread.guests.carry_out(now, &(), thread.orders.take());
            let reports = thread.guests.serve(&|| time.replace(time.get() + step), &mut ());
            thread.reports.extend((!reports.is_empty()).then_some(reports));
        }
    }

    pub fn take_reports(&mut self, dice: &mut Dice) -> Vec<Reports<Queues>> {
        let heard = self.all.iter_mut().filter(|thread| !thread.reports.is_empty() && !dice.chance(LATE));
        heard.flat_map(|thread| thread.reports.drain(..)).collect()
    }

    pub fn deadline(&self) -> Option<Moment> {
        let of = |it: &IoThread| if it.reports.is_empty() { it.deadline() } else { Some(Moment::START) };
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
