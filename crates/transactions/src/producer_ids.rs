//! An id is its owner, this broker's registration ordinal and then a counter. No ordinal is given twice, so ids are
//! unique without a word to the controller or the disk. Metadata that was rolled back does give one twice, and an id has
//! room for only half a million, so each run counts from a random place.
//!
//! A mirror brings the ids of another cluster, so each cluster numbers its ordinals from a place of its own.

use std::collections::BTreeMap;

use shoal_base::{ClusterId, Incarnation, ProducerEpoch, ProducerOwner, crc32c};
use shoal_partitions::ReplicaHandle;

/// Those places lie from here on, and within half as much again. Earlier releases began at zero.
const FIRST_PLACE: u32 = 1 << 18;

/// What stands above the count in the ids of the run with that ordinal.
pub fn giver(cluster: ClusterId, ordinal: u32) -> u32 {
    ordinal.wrapping_add(FIRST_PLACE + crc32c(cluster.0.as_bytes()) % (FIRST_PLACE / 2))
}

#[derive(Default)]
pub struct ProducerIds {
    /// Each owner has a count of its own, so that none can use up another's.
    given: BTreeMap<ProducerOwner, u32>,
}

impl ProducerIds {
    pub fn next(&mut self, replicas: &ReplicaHandle, owner: ProducerOwner) -> Option<i64> {
        let run = replicas.own_registration()?;
        let count = self.next_count(run.incarnation(), owner)?;
        Some(owner.id(giver(replicas.image().cluster, run.ordinal), count))
    }

    fn next_count(&mut self, run: Incarnation, owner: ProducerOwner) -> Option<u32> {
        let given = self.given.entry(owner).or_default();
        *given = given.checked_add(1)?;
        ((run.0 >> 33) as u32).checked_add(*given)
    }

    /// One by which a leader finds the coordinator, when all that it has is a batch in its log.
    pub fn next_at_home(&mut self, replicas: &ReplicaHandle, owner: ProducerOwner, home: u32) -> Option<i64> {
        std::iter::from_fn(|| self.next(replicas, owner))
            .find(|&id| ProducerEpoch { id, epoch: 0 }.home() == home)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gets_an_id_after_a_flood_of_eves(user: &str) -> bool {
        let mut ids = ProducerIds { given: [(ProducerOwner::of_user("eve"), u32::MAX)].into() };
        ids.next_count(Incarnation(0), ProducerOwner::of_user(user)).is_some()
    }

    #[test]
    fn no_user_uses_up_the_ids_of_another() {
        assert!(gets_an_id_after_a_flood_of_eves("ann"));
    }

    /// See `journal/bugs/producer-ids-run-out.md`.
    #[test]
    #[should_panic(expected = "its ids have run out")]
    fn a_user_never_uses_up_its_own_ids() {
        assert!(gets_an_id_after_a_flood_of_eves("eve"), "its ids have run out");
    }
}
