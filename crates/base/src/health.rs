//! The one report in which a broker tells the controller what is late: its own work, or its peers' answers.
//!
//! A report holds only measurements. `controller/src/health` says what follows from them.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{BrokerId, Incarnation, RoundTrip, Stall};

/// A broker that finds nothing late sends none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthReport {
    /// Counts the reports of one incarnation, since they can overtake each other.
    pub serial: u64,
    /// The worst of its own late work.
    pub stall: Option<Stall>,
    /// For so much of a second, costly requests of clients have kept its data thread, or their writes have filled its link.
    pub kept_busy: Option<Duration>,
    /// A partition that it leads has for seconds acknowledged no write, because all were overdue.
    pub fails_writes: bool,
    pub peers: PeerHealth,
}

impl HealthReport {
    pub fn has_own_trouble(&self) -> bool {
        self.stall.is_some() || self.kept_busy.is_some() || self.fails_writes
    }
}

/// What a broker has found on its replication links since its last report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerHealth {
    /// How many peers it has timed lately. About as many are in a position to time any one of them.
    pub timed: usize,
    pub late: Vec<LatePeer>,
    /// Most of its peers give one late answer after another, which points to a queue on its own link.
    pub are_most_queued: bool,
    /// It has for seconds had no working link to these.
    pub lost: Vec<BrokerId>,
}

impl PeerHealth {
    /// Drops lateness beside the others that a spike can explain. If the link of the broker that has measured that is slow, every peer seems so to
    /// it. So its own lateness is not excused where the reporter finds the others prompt.
    pub fn excuse(&mut self, round_trip: RoundTrip, measured_by: BrokerId) {
        self.late.retain(|&LatePeer { id, lag, .. }| {
            lag.took > lag.others_took + round_trip.of_an_answer()
                || id == measured_by && round_trip.is_belied_by(lag.others_took)
        });
    }
}

/// A peer that confirms writes much later than the others do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatePeer {
    pub id: BrokerId,
    pub incarnation: Incarnation,
    pub lateness: Lateness,
    pub lag: Lag,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lateness {
    /// A write is waiting for it, but no longer yet than an ordinary machine may pause.
    Paused,
    /// A write has waited for longer than that.
    Overdue,
    /// It answers, but so often late that writers feel it.
    Slow,
}

/// Shorter pauses are borne however often they come, as long as the typical write keeps within the tolerated wait.
pub fn long_pause(tolerated_wait: Duration) -> Duration {
    2 * tolerated_wait
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spikes_excuse_the_controller_too_but_its_own_slow_link_does_not() {
        let (me, ms) = (BrokerId(1), Duration::from_millis);
        let is_excused = |others_took| {
            let lag = Lag { took: ms(1100), others_took: ms(others_took) };
            let late =
                vec![LatePeer { id: me, incarnation: Incarnation(1), lateness: Lateness::Overdue, lag }];
            let mut report = PeerHealth { late, ..PeerHealth::default() };
            report.excuse(RoundTrip::of(ms(900), ms(900)), me);
            report.late.is_empty()
        };
        assert_eq!([4, 104].map(is_excused), [false, true]);
    }
}
