//! A gap in a producer's sequence is called one only once it has lasted.
//!
//! Nearly every gap is made by a fault: one batch was refused, or went to a dead leader, and the next has arrived.
//! Told that this is out of order, librdkafka takes a new epoch and renumbers all that is unacknowledged, in every
//! partition, so whatever was stored but not yet confirmed is stored twice. Told to retry, it fills the gap.

use std::time::Duration;

use shoal_base::Moment;
use shoal_replication::Refusal;

use crate::failure::Failure;

/// On the wire, this is all that tells a young gap from an overload, which often causes one.
pub const GAP_MESSAGE: &str = "An earlier batch is missing. Send that again first.";
/// A producer that retries for this long has no batch to fill the gap with.
const LASTING: Duration = Duration::from_secs(10);
/// Longer than clients wait between retries.
const FORGIVEN: Duration = Duration::from_secs(3);

/// The first and the last of one connection's latest run of gaps.
#[derive(Default)]
pub(crate) struct Gaps(Option<(Moment, Moment)>);

impl Gaps {
    pub fn refuse(&mut self, now: Moment) -> Failure {
        let first = self.0.filter(|&(_, last)| now - last < FORGIVEN).map_or(now, |(first, _)| first);
        self.0 = Some((first, now));
        if now - first < LASTING {
            Failure::overloaded(GAP_MESSAGE)
        } else {
            Refusal::OutOfOrderSequence.into()
        }
    }
}
