//! Records that are close to being given up go to a member from one partition at a time, whichever leaders it reads from. A client
//! joins their answers, so one bad record would take the others with it, and a restart would leave most of them unseen.
//!
//! This is kept in memory only, and a new coordinator learns it from the next saves.

use std::collections::BTreeMap;

use shoal_base::{Moment, PartitionId};

use crate::Claimant;

#[derive(Default)]
pub struct Claims {
    /// With when each lock has surely ended, unless a later save renews the claim. Its leader may never speak again.
    granted: BTreeMap<Claimant, (PartitionId, Moment)>,
}

impl Claims {
    /// These are all that the partition has now.
    pub fn replace(&mut self, now: Moment, id: PartitionId, claimants: &[Claimant], until: Moment) {
        self.granted.retain(|_, &mut (at, end)| at != id && now < end);
        claimants.iter().for_each(|&it| _ = self.granted.entry(it).or_insert((id, until)));
    }

    pub fn is_granted(&self, id: PartitionId, claimant: Claimant) -> bool {
        self.granted.get(&claimant).is_some_and(|it| it.0 == id)
    }
}
