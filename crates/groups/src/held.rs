//! Answers that are decided, and wait for replication to show that they are true.

use std::collections::VecDeque;

use shoal_replication::Waiter;

use crate::{Outcome, Ticket};

/// An append or a confirmation, and the answers that need it and every one before it.
struct Gate {
    waiter: Waiter,
    open: bool,
    answers: Vec<(Ticket, Outcome)>,
}

#[derive(Default)]
pub struct Held(VecDeque<Gate>);

impl Held {
    pub fn add_gate(&mut self, waiter: Waiter) {
        self.0.push_back(Gate { waiter, open: false, answers: Vec::new() });
    }

    /// Behind the newest gate.
    pub fn hold(&mut self, answers: &mut Vec<(Ticket, Outcome)>) {
        if !answers.is_empty() {
            self.0.back_mut().expect("no answer goes unconfirmed").answers.append(answers);
        }
    }

    pub fn awaits(&self, waiter: Waiter) -> bool {
        self.position(waiter).is_some()
    }

    /// A confirmation needs no disk, so it may overtake an append, whose records its answers may have read.
    pub fn open(&mut self, waiter: Waiter, released: &mut impl Extend<(Ticket, Outcome)>) {
        if let Some(position) = self.position(waiter) {
            self.0[position].open = true;
        }
        while let Some(gate) = self.0.pop_front_if(|gate| gate.open) {
            released.extend(gate.answers);
        }
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.0.iter().flat_map(|gate| &gate.answers).map(|&(ticket, _)| ticket)
    }

    fn position(&self, waiter: Waiter) -> Option<usize> {
        self.0.binary_search_by_key(&waiter, |gate| gate.waiter).ok()
    }
}
