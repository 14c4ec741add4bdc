//! The threads of a broker's deciders, which run the real code. The deciders leave and come home far more often than real ones.
//! Their turns fall between the data thread's in any order, may be late, and may stop after any order, as when the front borrows one.

use std::time::Duration;

use shoal_base::{BrokerId, Decider, Now};
use shoal_node::{DataInput, DataPlane, Deciding};
use shoal_storage::Done;

use super::agenda::Alarm;
use super::drives::Work;
use super::turns::{MOST_IDLE_TURNS, WAKING};
use super::{Event, Plane, World};
use crate::dice::micros;
use crate::promise::broken;
use crate::trace::Stamp;

/// How often a turn of the data thread sends deciders that wander away, or brings them home.
const MOVING: f64 = 0.01;
/// How often a thread is held up, for up to [`Setup::decider_delay`](super::Setup::decider_delay).
const HOLDING_UP: f64 = 0.03;
/// How often it stops after an order.
const INTERRUPTED: f64 = 0.05;

/// Which threads take the deciders' turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deciders {
    AtHome,
    Away,
    Wandering,
}

pub struct DeciderThread {
    deciding: Deciding,
    due: Option<Duration>,
    alarm: Alarm,
    /// Until then it takes no turn.
    held_until: Duration,
    idle_turns: u32,
}

impl DeciderThread {
    pub fn all_of(data: &DataPlane) -> Vec<Self> {
        let new = |deciding| Self {
            deciding,
            due: None,
            alarm: Alarm::default(),
            held_until: Duration::ZERO,
            idle_turns: 0,
        };
        data.deciding().into_iter().map(new).collect()
    }
}

impl World {
    /// At the start of the data thread's turn.
    pub(super) fn move_deciders(&mut self, broker: BrokerId) {
        let (place, now) = (self.setup.place_of_deciders, self.machine(broker).clock.read(self.now));
        let moves = place == Deciders::Wandering && self.dice.chance(MOVING);
        if let Some(process) = self.process_mut(broker) {
            let are_away = process.data.replicas().are_away();
            process.data.set_deciders_away(now, place == Deciders::Away || are_away != moves);
        }
    }

    /// At the end of any thread's turn.
    pub(super) fn wake_deciders(&mut self, broker: BrokerId) {
        let Some(process) = self.process_mut(broker).filter(|it| it.data.replicas().are_away()) else {
            return;
        };
        process.data.send_orders();
        for index in 0..process.decider_threads.len() {
            let Some(thread) = self.process(broker).map(|it| &it.decider_threads[index]) else { return };
            let due = match thread.deciding.is_woken() {
                true => Some(self.now + micros(1) + self.dice.up_to(WAKING)),
                false => thread.due,
            };
            due.into_iter().for_each(|at| self.decider_by(broker, index, at));
        }
    }

    /// A write of the WAL has ended. The threads of a process that is paused hear nothing.
    pub(super) fn finish_sync(&mut self, broker: BrokerId, done: Done) {
        let now = self.machine(broker).clock.read(self.now);
        let Some(process) = self.process_mut(broker) else { return };
        process.unreported_syncs.push(done);
        if !process.data_thread.paused {
            self.report_syncs(broker, now);
            self.wake_deciders(broker);
        }
    }

    pub(super) fn report_syncs(&mut self, broker: BrokerId, now: Now) {
        let Some(process) = self.process_mut(broker).filter(|it| !it.unreported_syncs.is_empty()) else {
            return;
        };
        let (syncs, ended) = (process.data.replicas().syncs(), std::mem::take(&mut process.unreported_syncs));
        for done in ended.into_iter().filter_map(|done| syncs.finish(now, done)) {
            self.tell_data(broker, DataInput::Disk(Decider::ONLY, done));
        }
    }

    fn decider_by(&mut self, broker: BrokerId, index: usize, at: Duration) {
        let now = self.now;
        let Some(thread) = self.process_mut(broker).map(|it| &mut it.decider_threads[index]) else { return };
        let due =
            *thread.due.insert(thread.due.map_or(at, |due| due.min(at)).max(thread.held_until).max(now));
        if thread.alarm.set(due) {
            self.agenda.add(due, Event::DecidersTurn(broker, index));
        }
    }

    pub(super) fn take_deciders_turn(&mut self, broker: BrokerId, index: usize) {
        let (at, longest_delay) = (self.now, self.setup.decider_delay);
        let machine = &mut self.machines[broker.0 as usize];
        let now = machine.clock.read(at);
        let Some(process) = machine.process.as_deref_mut() else { return };
        let Some(thread) = process.decider_threads.get_mut(index) else { return };
        // The data thread's next turn wakes those that were paused with it.
        if !thread.alarm.rings(at) || process.data_thread.paused {
            return;
        }
        match thread.due.take().map(|due| due.max(thread.held_until)) {
            Some(later) if later > at => return self.decider_by(broker, index, later),
            Some(_) => Stamp { at, broker: Some(broker) }.set(),
            None => return,
        }
        // A check may have borrowed it.
        process.data.send_orders();
        let was_woken = thread.deciding.is_woken();
        let turn = thread.deciding.take_turn(|| now, || self.dice.chance(INTERRUPTED));
        if !longest_delay.is_zero() && self.dice.chance(HOLDING_UP) {
            thread.held_until = at + self.dice.up_to(longest_delay);
        }
        thread.due = turn.deadline.map(|deadline| machine.clock.when(deadline).max(at + micros(1)));
        let is_idle = turn.deadline.is_some_and(|deadline| deadline <= now.at) && !was_woken;
        thread.idle_turns = if is_idle { thread.idle_turns + 1 } else { 0 };
        if thread.idle_turns > MOST_IDLE_TURNS {
            broken!(Survival, "the thread of decider {index} of broker {broker} spins");
        }
        if let Some(sync) = process.data.replicas().syncs().next(now) {
            self.submit_job(broker, Work::Logs(Decider::ONLY, sync));
        }
        if turn.has_reported {
            self.nudge(broker, Plane::Data);
        }
        self.wake_deciders(broker);
    }
}
