//! How long replication waits for things. None of these can cost a right answer.

use std::time::Duration;

pub use shoal_base::failover::{
    LOST_FOR_GOOD, OUT_OF_TOUCH, READ_BARRIER_TIMEOUT, SLOW, UNREACHABLE, WRITE_TIMEOUT,
};
use shoal_base::{Moment, RoundTrip};

/// A coordinator's write waits this long while its partition makes progress, as Kafka's `offsets.commit.timeout.ms` says.
pub const OWN_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// Between looks at whatever is outstanding.
pub const REVIEW: Duration = Duration::from_millis(25);
/// A follower this close may be waited for, so that it can join the in-sync set of a busy partition.
pub const PROMPT: Duration = Duration::from_millis(100);
/// A link this quiet is worth a look by the failure detector.
pub const QUIET: Duration = Duration::from_millis(150);
/// For a trusted follower to open a session. With a new link that takes several round trips, and the leader may be the slow one.
pub const NEW_SESSION: Duration = Duration::from_secs(1);
/// Before a request to the controller is repeated.
pub const ASK_AGAIN: Duration = Duration::from_millis(300);
/// The same, if no write waits for it. When a rack returns there is one for every partition, and a
/// controller that is slow to answer them must not be sent them all again and again.
pub const ASK_AGAIN_AT_LEISURE: Duration = Duration::from_secs(2);

/// Measures how late others are, and starts again after each stall of this process, which then cannot tell
/// who was late. So it is not for a client's wait, which would never end at a broker that keeps stalling.
#[derive(Clone, Copy, Default)]
pub struct Stopwatch {
    now: Moment,
    awake_since: Moment,
    /// What of any peer's lateness is the network's.
    pub round_trip: RoundTrip,
}

impl Stopwatch {
    pub fn now(&self) -> Moment {
        self.now
    }

    /// `due` is when the driver was asked to call again.
    pub fn advance(&mut self, now: Moment, due: Option<Moment>) {
        if due.is_some_and(|due| now - due > PROMPT) {
            self.awake_since = now;
        }
        self.now = now;
    }

    /// For how long a peer may lack a working link. That includes the time to set one up.
    pub fn unreachable(&self) -> Duration {
        UNREACHABLE + self.round_trip.with_connecting()
    }

    pub fn since(&self, then: Moment) -> Duration {
        self.now - then.max(self.awake_since)
    }
}
