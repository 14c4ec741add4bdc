//! Where the front and a decider's thread meet.
//!
//! The front leaves orders there, and the thread reports. Between its turns the thread also leaves the whole decider there, so
//! that the front can borrow it. If it wants one that is at work, the thread puts that down after the order in hand.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::task::Waker;

use shoal_base::{Decider, Moment, Now, mark};
use shoal_replication::Output;
use shoal_storage::Stores;

use super::Syncs;
use super::portion::{Order, Portion, Report};

#[derive(Default)]
#[repr(align(128))]
pub(super) struct Desk {
    top: Mutex<Top>,
    put_down: Condvar,
    /// The front waits for the decider.
    is_wanted: AtomicBool,
    thread: OnceLock<Waker>,
}

#[derive(Default)]
struct Top {
    portion: Option<Box<Portion>>,
    orders: Vec<Order>,
    report: Report,
    /// The thread must take a turn, whatever the decider's deadline.
    is_stirred: bool,
}

impl Desk {
    fn top(&self) -> MutexGuard<'_, Top> {
        self.top.lock().expect("a panic ends the process")
    }

    /// Blocks for as long as the thread needs for its order in hand.
    pub fn borrow(&self) -> Box<Portion> {
        let mut top = self.top();
        if top.portion.is_none() {
            self.is_wanted.store(true, Ordering::Relaxed);
            top =
                self.put_down.wait_while(top, |top| top.portion.is_none()).expect("a panic ends the process");
            self.is_wanted.store(false, Ordering::Relaxed);
        }
        top.portion.take().expect("it has been put down")
    }

    /// Leaves the decider, if the front has it, and these orders. `is_stirred` if the front may have given it work in other ways.
    pub fn leave(&self, portion: Option<Box<Portion>>, orders: &mut Vec<Order>, is_stirred: bool) {
        let mut top = self.top();
        top.is_stirred |= is_stirred || !orders.is_empty();
        top.portion = portion.or(top.portion.take());
        if top.orders.is_empty() && !orders.is_empty() {
            std::mem::swap(&mut top.orders, orders);
        }
        top.orders.append(orders);
        let must_wake = top.is_stirred;
        drop(top);
        self.thread.get().filter(|_| must_wake).into_iter().for_each(Waker::wake_by_ref);
    }

    pub fn take_report(&self, all: &mut Report) {
        all.append(&mut self.top().report);
    }

    /// For a front that has the decider.
    pub fn take_orders(&self, portion: &mut Portion) {
        portion.orders.extend(self.top().orders.drain(..));
    }
}

/// Has the threads of these deciders take a turn.
pub(super) fn stir(desks: &[Desk], deciders: Stores) {
    deciders.iter().for_each(|index| desks[index].leave(None, &mut Vec::new(), true));
}

/// A decider's end of its desk, for the thread that takes its turns while it is away from the front.
pub struct Deciding {
    decider: Decider,
    desks: Arc<[Desk]>,
    syncs: Syncs,
    /// Whether the disk was congested, overwhelmed, and had enough to write, after the last turn.
    pressure: [bool; 3],
    /// These are empty between turns.
    orders: Vec<Order>,
    report: Report,
    outputs: Vec<Output>,
}

/// What has come of [`Deciding::take_turn`].
#[derive(Default)]
pub struct Turn {
    /// The front must be woken.
    pub has_reported: bool,
    /// The next turn is due then, unless the thread is woken sooner.
    pub deadline: Option<Moment>,
}

impl Deciding {
    pub(super) fn new(decider: Decider, desks: Arc<[Desk]>, syncs: Syncs) -> Self {
        let (pressure, orders, report, outputs) = Default::default();
        Self { decider, desks, syncs, pressure, orders, report, outputs }
    }

    pub fn decider(&self) -> Decider {
        self.decider
    }

    /// It is called whenever a turn has become due before its deadline.
    pub fn wake_with(&self, thread: Waker) {
        assert!(self.desks[self.decider.index()].thread.set(thread).is_ok(), "a decider has one thread");
    }

    /// For a driver that asks, and is not woken.
    pub fn is_woken(&self) -> bool {
        let top = self.desks[self.decider.index()].top();
        top.is_stirred && top.portion.is_some()
    }

    /// Does nothing while the front has the decider. `must_yield` is asked between orders, and stands for a front that wants it.
    pub fn take_turn(&mut self, clock: impl Fn() -> Now, mut must_yield: impl FnMut() -> bool) -> Turn {
        let desk = &self.desks[self.decider.index()];
        let is_wanted = || desk.is_wanted.load(Ordering::Relaxed);
        let mut top = desk.top();
        let portion = top.portion.take_if(|_| !is_wanted());
        top.is_stirred = portion.is_none();
        let Some(mut portion) = portion else { return Turn::default() };
        std::mem::swap(&mut top.orders, &mut self.orders);
        drop(top);

        portion.orders.extend(self.orders.drain(..));
        let (now, mut is_interrupted) = (clock(), false);
        while !is_interrupted && portion.carry_out_some(now) {
            is_interrupted = is_wanted() || must_yield();
        }
        mark!("partitions: a decider is put down in the middle of its turn", if is_interrupted);
        let mut deadline = None;
        if !is_interrupted {
            portion.finish_turn(clock(), &mut self.report, &mut self.outputs);
            self.report.outputs.extend(self.outputs.drain(..).map(|output| (self.decider, output)));
            deadline = portion.deadline();
        }

        let (mut has_reported, woken) = (!self.report.is_empty(), portion.replicas.take_wakes());
        // Writes may wait at the front for this to change. The first decider has a turn whenever it does.
        if self.decider.is_first() {
            let health = self.syncs.wal.health(now);
            let pressure = [health.congested, health.overwhelmed, self.syncs.wal.useful_room() == 0];
            has_reported |= std::mem::replace(&mut self.pressure, pressure) != pressure;
        }
        let mut top = desk.top();
        top.report.append(&mut self.report);
        top.portion = Some(portion);
        top.is_stirred |= is_interrupted;
        let is_awaited = is_wanted();
        drop(top);
        if is_awaited {
            desk.put_down.notify_one();
        }
        stir(&self.desks, woken);
        Turn { has_reported, deadline }
    }
}
