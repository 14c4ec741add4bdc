//! No operator is answered from the past. A request that changes the cluster, or whose answer permits a destructive
//! step, goes to its handler only once a read index shows that our image has every decision from before it was read.
//!
//! So names, rights and refusals are all judged by a current image. Meanwhile the request waits in the scheduler, which
//! drops it if its client hangs up, and charges its handler's time to its tenant as that of any other request.

use std::time::Duration;

use shoal_base::Moment;
use shoal_metadata::Issued;
use shoal_partitions::{Arrival, ReplicaHandle};

/// Long enough for an election.
const GATE_TIMEOUT: Duration = Duration::from_secs(8);
const SHORT_PATIENCE: Duration = Duration::from_secs(2);
/// The scheduler looks again after a quarter of the wait so far, within these bounds.
const SHORTEST_DELAY: Duration = Duration::from_millis(1);
const LONGEST_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadIndexNeed {
    None,
    /// Its answer can say that it is unconfirmed, so without a controller it does not wait.
    Preferred,
    /// It is required, but another broker may have one sooner.
    Description,
    Required,
}

/// Of a connection's next request.
#[derive(Default)]
pub(crate) struct ReadIndexWait(Option<(Arrival, Moment)>);

impl ReadIndexWait {
    /// Zero once the request has its read index, or has waited long enough.
    pub fn delay(
        &mut self,
        now: Moment,
        need: ReadIndexNeed,
        has_controller: bool,
        replicas: &mut ReplicaHandle,
    ) -> Duration {
        let patience = match need {
            ReadIndexNeed::Required => GATE_TIMEOUT,
            ReadIndexNeed::Description => SHORT_PATIENCE,
            ReadIndexNeed::Preferred if has_controller => SHORT_PATIENCE,
            _ => return Duration::ZERO,
        };
        let (arrival, since) = *self.0.get_or_insert_with(|| (replicas.note_arrival(), now));
        if replicas.read_index_for(arrival).is_some() || now - since >= patience {
            return Duration::ZERO;
        }
        replicas.ask_for_read_index(arrival);
        ((now - since) / 4).clamp(SHORTEST_DELAY, LONGEST_DELAY)
    }

    /// For such a request, as it goes to its handler. Ends its wait, and gives its read index if that has come.
    pub fn leave(&mut self, replicas: &ReplicaHandle) -> Option<Issued> {
        let (arrival, _) = self.0.take()?;
        replicas.read_index_for(arrival)
    }
}
