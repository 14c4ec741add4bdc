//! What brokers say of a peer that answers later than their other peers do.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{BrokerId, Incarnation};

/// How long a broker took to confirm a write, beside how long others took.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lag {
    pub took: Duration,
    pub others_took: Duration,
}

impl Lag {
    /// Whether the others were prompt. Where all are slow, chance can make one of them twice as slow for a while.
    pub fn is_alone(self) -> bool {
        self.others_took < Duration::from_millis(250)
    }
}

impl fmt::Display for Lag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (took, others_took) = (self.took.as_millis(), self.others_took.as_millis());
        write!(f, "its peers waited {took} ms for it, and {others_took} ms for others")
    }
}

/// One broker's word to the voters about one of its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Complaint {
    pub about: BrokerId,
    pub incarnation: Incarnation,
    pub grievance: Grievance,
    pub lag: Lag,
    /// How many peers the sender has timed lately. About as many are in a position to time the accused.
    pub peers: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grievance {
    /// A write is waiting for it right now. That may be a stall which passes.
    Overdue,
    /// It answers, but so often late that writers feel it.
    Slow,
}
