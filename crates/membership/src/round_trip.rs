//! How long an answer may take, estimated as TCP does (RFC 6298), so that a slow network stretches every wait.

use std::time::Duration;

use crate::timing::ms;

/// Keeps the stretched waits far inside the 15 s that a failover is promised to take.
const LONGEST: Duration = ms(1000);

#[derive(Clone, Copy, Debug, Default)]
pub struct RoundTrip {
    mean: Duration,
    deviation: Duration,
}

impl RoundTrip {
    pub fn sample(&mut self, took: Duration) {
        // One stalled peer must not slow the next verdict, so it takes a run of samples to move us far.
        let took = took.min(self.bound() * 2 + ms(5));
        self.deviation = (self.deviation * 3 + self.mean.abs_diff(took)) / 4;
        self.mean = (self.mean * 7 + took) / 8;
    }

    /// Nearly every answer that comes at all comes within this.
    pub fn bound(self) -> Duration {
        (self.mean + self.deviation * 4).min(LONGEST)
    }
}
