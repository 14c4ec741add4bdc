//! An id is its owner, this broker's registration ordinal and then a counter. No ordinal is given twice, so ids are
//! unique without a word to the controller or the disk. Metadata that was rolled back does give one twice, and an id has
//! room for only half a million, so each run counts from a random place.

use shoal_base::{ProducerEpoch, ProducerOwner};
use shoal_replication::Replicas;

#[derive(Default)]
pub struct ProducerIds {
    given: u32,
}

impl ProducerIds {
    pub fn next(&mut self, replicas: &Replicas, owner: ProducerOwner) -> Option<i64> {
        let run = replicas.own_registration()?;
        self.given = self.given.checked_add(1)?;
        let count = ((run.incarnation().0 >> 33) as u32).checked_add(self.given)?;
        Some(owner.id(run.ordinal, count))
    }

    /// One by which a leader finds the coordinator, when all that it has is a batch in its log.
    pub fn next_at_home(&mut self, replicas: &Replicas, owner: ProducerOwner, home: u32) -> Option<i64> {
        std::iter::from_fn(|| self.next(replicas, owner))
            .find(|&id| ProducerEpoch { id, epoch: 0 }.home() == home)
    }
}
