//! An id is its owner, this broker's registration ordinal and then a counter. No ordinal is given twice, so ids are
//! unique without a word to the controller or the disk. Metadata that was rolled back does give one twice, and an id has
//! room for only half a million, so each run counts from a random place.
//!
//! A mirror brings the ids of another cluster, so each cluster numbers its ordinals from a place of its own.

use shoal_base::{ClusterId, ProducerEpoch, ProducerOwner, crc32c};
use shoal_replication::Replicas;

/// Those places lie from here on, and within half as much again. Earlier releases began at zero.
const FIRST_PLACE: u32 = 1 << 18;

/// What stands above the count in the ids of the run with that ordinal.
pub fn giver(cluster: ClusterId, ordinal: u32) -> u32 {
    ordinal.wrapping_add(FIRST_PLACE + crc32c(cluster.0.as_bytes()) % (FIRST_PLACE / 2))
}

#[derive(Default)]
pub struct ProducerIds {
    given: u32,
}

impl ProducerIds {
    pub fn next(&mut self, replicas: &Replicas, owner: ProducerOwner) -> Option<i64> {
        let run = replicas.own_registration()?;
        self.given = self.given.checked_add(1)?;
        let count = ((run.incarnation().0 >> 33) as u32).checked_add(self.given)?;
        Some(owner.id(giver(replicas.image().cluster, run.ordinal), count))
    }

    /// One by which a leader finds the coordinator, when all that it has is a batch in its log.
    pub fn next_at_home(&mut self, replicas: &Replicas, owner: ProducerOwner, home: u32) -> Option<i64> {
        std::iter::from_fn(|| self.next(replicas, owner))
            .find(|&id| ProducerEpoch { id, epoch: 0 }.home() == home)
    }
}
