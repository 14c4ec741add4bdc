//! Outputs that are decided, and wait for replication to show that they are true.

use std::collections::VecDeque;

use shoal_partitions::Waiter;

/// An append or a confirmation, and the outputs that need it and every one before it.
struct Gate<Output> {
    waiter: Waiter,
    open: bool,
    outputs: Vec<Output>,
}

pub struct Held<Output>(VecDeque<Gate<Output>>);

impl<Output> Held<Output> {
    pub fn new() -> Self {
        Self(VecDeque::new())
    }

    pub fn add_gate(&mut self, waiter: Waiter) {
        self.0.push_back(Gate { waiter, open: false, outputs: Vec::new() });
    }

    /// Behind the newest gate.
    pub fn hold(&mut self, outputs: &mut Vec<Output>) {
        if !outputs.is_empty() {
            self.0.back_mut().expect("no output goes unconfirmed").outputs.append(outputs);
        }
    }

    pub fn awaits(&self, waiter: Waiter) -> bool {
        self.position(waiter).is_some()
    }

    /// A confirmation needs no disk, so it may overtake an append, whose records its outputs may have read.
    pub fn open(&mut self, waiter: Waiter, mut release: impl FnMut(Output)) {
        if let Some(position) = self.position(waiter) {
            self.0[position].open = true;
        }
        while let Some(gate) = self.0.pop_front_if(|gate| gate.open) {
            gate.outputs.into_iter().for_each(&mut release);
        }
    }

    pub fn into_outputs(self) -> impl Iterator<Item = Output> {
        self.0.into_iter().flat_map(|gate| gate.outputs)
    }

    fn position(&self, waiter: Waiter) -> Option<usize> {
        self.0.binary_search_by_key(&waiter, |gate| gate.waiter).ok()
    }
}
