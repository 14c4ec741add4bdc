//! A control thread that gets a small share of a processor, in bursts, in a cluster with much more metadata.

use std::time::Duration;

use shoal_node::{ControlInput, ControlOutput};

use crate::Dice;

/// A message longer than this carries an entry, a snapshot or a batch of requests.
const ORDINARY_BYTES: usize = 256;

#[derive(Clone, Copy, Debug)]
pub struct Starvation {
    /// Each turn waits for the processor for at least half of this, and at most all of it.
    pub wait: Duration,
    /// What a turn takes for each kilobyte of metadata that it reads or writes. A simulated cluster is small, so
    /// this is how it stands for a large one.
    pub per_kilobyte: Duration,
}

impl Starvation {
    pub(super) fn of_reading(self, inputs: &[ControlInput]) -> Duration {
        let lengths = inputs.iter().map(|it| if let ControlInput::Message(it) = it { it.len() } else { 0 });
        self.of_bytes(lengths.map(|length| length.saturating_sub(ORDINARY_BYTES)).sum())
    }

    /// An entry is made once, however many it is sent to.
    pub(super) fn of_writing(self, outputs: &[ControlOutput], dice: &mut Dice) -> Duration {
        let lengths =
            outputs.iter().map(|it| if let ControlOutput::Message(_, it) = it { it.len() } else { 0 });
        dice.span(self.wait / 2, self.wait)
            + self.of_bytes(lengths.max().unwrap_or(0).saturating_sub(ORDINARY_BYTES))
    }

    fn of_bytes(self, bytes: usize) -> Duration {
        self.per_kilobyte * bytes as u32 / 1024
    }
}
