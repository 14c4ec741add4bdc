//! What a slow network adds to every wait for a peer.
//!
//! The fixed waits suit a quick network, where all of this is zero. `membership` measures it, and the rest of a broker is told.

use std::time::Duration;

use crate::failover::{LONGEST_ROUND_TRIP, TRIPS_TO_CONNECT};

/// The fixed waits have room for a round trip of this length.
const QUICK: Duration = Duration::from_millis(10);
/// And for a spike of this length.
const SMALL_SPIKE: Duration = Duration::from_millis(50);
/// The first spike looks just like a failure. A network that is not quick has queues, and those come to hold so many times more.
const TIMES_THE_USUAL: u32 = 20;
/// Each of hundreds of links is timed with every write, so some meet a longer spike before the monitors have seen any.
const TIMES_FOR_AN_ANSWER: u32 = 30;
const TIMES_FOR_A_RACK: u32 = 6;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RoundTrip {
    /// For pacing: a repeat that comes sooner only adds to the load.
    pub usual: Duration,
    /// For patience: the network alone can explain so much silence.
    pub longest: Duration,
    /// The part of that which has been seen, and is not merely expected.
    pub spike: Duration,
}

impl RoundTrip {
    /// From a typical round trip, and the longest of late.
    pub fn of(typical: Duration, spike: Duration) -> Self {
        let usual = typical.saturating_sub(QUICK).min(LONGEST_ROUND_TRIP);
        let spike = (spike.saturating_sub(SMALL_SPIKE) * 2).min(LONGEST_ROUND_TRIP);
        Self { usual, longest: (usual * TIMES_THE_USUAL).clamp(spike, LONGEST_ROUND_TRIP), spike }
    }

    /// For peers that are far away, and give no reason to expect spikes.
    pub fn steady(typical: Duration) -> Self {
        let Self { usual, longest, spike } = Self::of(typical, Duration::ZERO);
        Self { usual, longest: longest.min(2 * usual), spike }
    }

    pub fn max(self, other: Self) -> Self {
        Self {
            usual: self.usual.max(other.usual),
            longest: self.longest.max(other.longest),
            spike: self.spike.max(other.spike),
        }
    }

    /// How much silence of a whole rack the network can explain. A spike at all of its machines at once is seldom the first.
    pub fn of_a_rack(self) -> Duration {
        (self.usual * TIMES_FOR_A_RACK).clamp(self.spike, self.longest)
    }

    /// How much of a follower's lateness the network can explain.
    pub fn of_an_answer(self) -> Duration {
        (self.usual * TIMES_FOR_AN_ANSWER).min(LONGEST_ROUND_TRIP).max(self.longest)
    }

    /// Whether a network with this round trip could not keep all answers within that time. A spike on a broker's own link
    /// raises its usual one to many times the median, so only answers as on a quick network show that.
    pub fn is_belied_by(self, longest_answer: Duration) -> bool {
        longest_answer < self.usual.min(2 * QUICK)
    }

    /// What a question and its answer take if they need a new connection.
    pub fn with_connecting(self) -> Duration {
        self.longest.max(self.usual * (TRIPS_TO_CONNECT + 1))
    }
}
