//! What will happen, in order of time, and in order of asking within one microsecond.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub struct Agenda<E> {
    /// Time, turn and slot. Events stay in their slots, so that the heap moves little.
    order: BinaryHeap<Reverse<(u64, u32, u32)>>,
    slots: Vec<Option<E>>,
    free: Vec<u32>,
    added: u32,
}

impl<E> Agenda<E> {
    pub fn new() -> Self {
        Self { order: BinaryHeap::new(), slots: Vec::new(), free: Vec::new(), added: 0 }
    }

    pub fn add(&mut self, at: Duration, event: E) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some(event);
        self.added += 1;
        self.order.push(Reverse((at.as_nanos() as u64, self.added, slot)));
    }

    /// In no order.
    pub fn events(&self) -> impl Iterator<Item = &E> {
        self.slots.iter().flatten()
    }

    pub fn next(&mut self) -> Option<(Duration, E)> {
        let Reverse((at, _, slot)) = self.order.pop()?;
        self.free.push(slot);
        Some((Duration::from_nanos(at), self.slots[slot as usize].take()?))
    }
}

/// A timer that is set far more often than it rings, and so keeps only its earliest time on the agenda.
#[derive(Clone, Copy, Default)]
pub struct Alarm(Option<Duration>);

impl Alarm {
    /// Whether the agenda needs an entry for this.
    pub fn set(&mut self, at: Duration) -> bool {
        let sooner = self.0.is_none_or(|set| at < set);
        if sooner {
            self.0 = Some(at);
        }
        sooner
    }

    pub fn rings(&mut self, now: Duration) -> bool {
        self.0.take_if(|at| *at <= now).is_some()
    }
}
