//! A change of a partition's leader or ISR, in two bytes. A rack's loss and its return have one for every partition.

use serde::{Deserialize, Serialize};
use shoal_base::LeaderEpoch;

use crate::{Partition, ReplicaState};

const LEADER_BITS: u32 = 3;
const NOBODY: u16 = 1;
const FIRST_REPLICA: u16 = 2;
const RAISES_EPOCH: u16 = 1 << LEADER_BITS;
const MOST_REPLICAS: usize = 6;

/// From the lowest bit up: who leads now, by its place among the replicas; whether the epoch rises by one; and two bits
/// for each replica's new state. The partition's version rises by one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionEdit(u16);

impl PartitionEdit {
    /// Leaves a partition as it is, with its version.
    pub const NONE: Self = Self(0);

    /// `None` if they differ in anything that an edit cannot say.
    pub fn between(before: &Partition, after: &Partition) -> Option<Self> {
        let mut bits = match after.leader {
            Some(leader) => {
                FIRST_REPLICA + after.brokers().take(MOST_REPLICAS).position(|it| it == leader)? as u16
            }
            None => NOBODY,
        };
        if after.epoch != before.epoch {
            bits |= RAISES_EPOCH;
        }
        for (replica, shift) in after.replicas.iter().zip(state_shifts()) {
            let state = match replica.replica_state {
                ReplicaState::Trusted => 0,
                ReplicaState::Suspect => 1,
                ReplicaState::Behind => 2,
            };
            bits |= state << shift;
        }
        let mut edited = before.clone();
        Self(bits).apply(&mut edited);
        (edited == *after).then_some(Self(bits))
    }

    pub fn is_none(self) -> bool {
        self.leader_bits() == 0
    }

    pub fn apply(self, partition: &mut Partition) {
        if !self.is_none() {
            EditSum { last: self, versions: 1, epochs: self.epochs() }.apply(partition);
        }
    }

    fn leader_bits(self) -> u16 {
        self.0 % (1 << LEADER_BITS)
    }

    fn epochs(self) -> u8 {
        u8::from(self.0 & RAISES_EPOCH != 0)
    }
}

fn state_shifts() -> impl Iterator<Item = u32> {
    (LEADER_BITS + 1..u16::BITS).step_by(2)
}

/// What a partition's edits so far add up to.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct EditSum {
    last: PartitionEdit,
    versions: u8,
    epochs: u8,
}

impl EditSum {
    pub fn is_full(self) -> bool {
        self.versions == u8::MAX
    }

    /// It must not be full.
    pub fn add(&mut self, edit: PartitionEdit) {
        *self = Self { last: edit, versions: self.versions + 1, epochs: self.epochs + edit.epochs() };
    }

    pub fn apply(self, partition: &mut Partition) {
        if self.versions == 0 {
            return;
        }
        for (replica, shift) in partition.replicas.iter_mut().zip(state_shifts()) {
            replica.replica_state = match (self.last.0 >> shift) % 4 {
                0 => ReplicaState::Trusted,
                1 => ReplicaState::Suspect,
                _ => ReplicaState::Behind,
            };
        }
        let place = self.last.leader_bits().checked_sub(FIRST_REPLICA);
        partition.leader = place.and_then(|place| partition.brokers().nth(place.into()));
        partition.epoch = LeaderEpoch(partition.epoch.0.saturating_add(self.epochs.into()));
        partition.version = partition.version.wrapping_add(self.versions.into());
    }
}
