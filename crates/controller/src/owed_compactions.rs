//! The replicas whose readers would have to wait for a compaction, if they led.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, PartitionId, mark};

/// A broker repeats its word twice a second.
const BELIEVED_FOR: Duration = Duration::from_millis(1800);

#[derive(Default)]
pub struct OwedCompactions {
    believed_until: BTreeMap<(PartitionId, BrokerId), Moment>,
    prune_at: Moment,
}

impl OwedCompactions {
    pub fn hear(&mut self, now: Moment, from: BrokerId, owed: impl Iterator<Item = PartitionId>) {
        if self.prune_at <= now {
            self.believed_until.retain(|_, until| now < *until);
            self.prune_at = now + BELIEVED_FOR;
        }
        self.believed_until.extend(owed.map(|id| ((id, from), now + BELIEVED_FOR)));
    }

    /// Until when the replica is taken to owe one. `None` if it does not.
    pub fn until(&self, now: Moment, id: PartitionId, broker: BrokerId) -> Option<Moment> {
        let until = self.believed_until.get(&(id, broker)).copied().filter(|&until| now < until);
        mark!("controller: a replica that could lead owes a compaction", if until.is_some());
        until
    }
}
