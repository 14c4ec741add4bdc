//! The leaky bucket in which the time adds up for which one peer [keeps writers waiting](crate::peer_health).

use std::time::Duration;

use shoal_base::{Lateness, Moment};

/// An ordinary machine's hiccups are shorter than this. So much harm fills the bucket, too.
pub const OVERDUE: Duration = Duration::from_millis(500);

/// The bucket leaks this share of the time that passes.
const LEAK: f64 = 0.025;

/// One late answer adds at most this much, so that it takes several hiccups to fill the bucket, however long they are.
const MOST_AT_ONCE: Duration = Duration::from_millis(120);

/// What we hold against one peer.
#[derive(Default)]
pub struct Harm {
    level: Duration,
    /// A moving average of its answers.
    pub typical: Duration,
    /// When an answer of it last took so long that a follower could miss its time for a new session.
    pub slow_at: Option<Moment>,
    /// When the peer's answers were last weighed.
    as_of: Moment,
    /// With whether it was of a long pause.
    pub reported: Option<(Moment, (Lateness, bool))>,
}

impl Harm {
    /// Weighs the longest answer since the last call, which was `late_by` so much. Returns whether the bucket overflows.
    pub fn add(&mut self, now: Moment, late_by: Duration) -> bool {
        let passed = now - std::mem::replace(&mut self.as_of, now);
        // Writes that wait at the same time count once.
        let level = self.level.saturating_sub(passed.mul_f64(LEAK)) + late_by.min(passed).min(MOST_AT_ONCE);
        self.level = level.min(OVERDUE);
        level > OVERDUE
    }
}
