//! What the failure detectors tell the controller.

use crate::{BrokerId, Incarnation, Lag, Sender, Stall};

/// A detector's finding. It is repeated for as long as it holds and the metadata does not show it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// A majority of the witnesses finds these brokers dead, stuck or unreachable.
    Dead { brokers: Vec<(BrokerId, Incarnation)>, evidence: String },
    /// It answers, but a majority of the witnesses has seen its stall last.
    Stalled(Sender, Stall),
    /// Its peers agree that it keeps writers waiting.
    Lagging(Sender, Lag),
    /// It has kept writers waiting for longer than a passing stall would.
    Slow(Sender, Lag),
    /// Its peers have not complained of it for the length of its probation.
    Prompt(Sender),
}
