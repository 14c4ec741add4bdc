//! Who holds a partition, who may be believed about it, and who leads it.

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, DiskId, LeaderEpoch};
use smallvec::SmallVec;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaState {
    /// In sync: it holds every acknowledged write.
    Trusted,
    /// In sync on record, but it has restarted or found damage since a leader vouched for it.
    Suspect,
    /// Not in sync. Writes do not wait for it.
    Behind,
}

/// A replica's part in a reassignment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReassignmentRole {
    Staying,
    Arriving,
    Leaving,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub broker: BrokerId,
    pub replica_state: ReplicaState,
    pub reassignment_role: ReassignmentRole,
    /// The disk with the copy that was vouched for, while its broker runs on another. Only a suspect has one.
    pub missing_disk: Option<DiskId>,
}

impl Replica {
    pub fn new(broker: BrokerId, replica_state: ReplicaState, reassignment_role: ReassignmentRole) -> Self {
        Self { broker, replica_state, reassignment_role, missing_disk: None }
    }

    pub fn is_in_sync(&self) -> bool {
        self.replica_state != ReplicaState::Behind
    }
}

/// The controller keeps one of these for every partition of the cluster, so it is small and flat. `packed.rs` knows
/// its encoding.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// The preferred leader comes first, unless there is a `load_leader`.
    #[serde(deserialize_with = "crate::careful::replicas")]
    pub replicas: SmallVec<[Replica; 3]>,
    /// Always a trusted replica.
    pub leader: Option<BrokerId>,
    pub epoch: LeaderEpoch,
    /// Grows with every change, so that a request made from an older view can be told.
    pub version: u32,
    /// Set once the partition has been moved for its load: the replica that should lead it from then on.
    pub load_leader: Option<BrokerId>,
}

/// A derived one would clone the replicas one by one, and a rack's fence copies every partition twice.
impl Clone for Partition {
    fn clone(&self) -> Self {
        Self { replicas: SmallVec::from_slice(&self.replicas), ..*self }
    }
}

impl Partition {
    /// Every replica of an empty partition holds all of it.
    pub fn new(brokers: impl IntoIterator<Item = BrokerId>) -> Self {
        let replica = |broker| Replica::new(broker, ReplicaState::Trusted, ReassignmentRole::Staying);
        let replicas: SmallVec<_> = brokers.into_iter().map(replica).collect();
        let leader = replicas.first().map(|first: &Replica| first.broker);
        Self { replicas, leader, epoch: LeaderEpoch(0), version: 0, load_leader: None }
    }

    pub fn replica(&self, broker: BrokerId) -> Option<&Replica> {
        self.replicas.iter().find(|replica| replica.broker == broker)
    }

    /// The replica that leads when all is well.
    pub fn preferred(&self) -> &Replica {
        self.load_leader.and_then(|broker| self.replica(broker)).unwrap_or(&self.replicas[0])
    }

    pub fn brokers(&self) -> impl Iterator<Item = BrokerId> + '_ {
        self.replicas.iter().map(|replica| replica.broker)
    }

    pub fn in_sync(&self) -> impl Iterator<Item = BrokerId> + '_ {
        self.replicas.iter().filter(|replica| replica.is_in_sync()).map(|replica| replica.broker)
    }

    /// Those that clients are told are in sync. An operator takes each for a whole copy, so a suspect is left out until its
    /// leader has vouched for it. Without a leader, they are those whose disks the partition waits for.
    pub fn listed_in_sync(&self) -> impl Iterator<Item = BrokerId> + Clone + '_ {
        let is_listed = |it: &&Replica| match self.leader {
            Some(_) => it.replica_state == ReplicaState::Trusted,
            None => it.is_in_sync() && it.missing_disk.is_none(),
        };
        self.replicas.iter().filter(is_listed).map(|replica| replica.broker)
    }

    /// Those that may hold an acknowledged write. One that is out of sync may have been dropped only a moment before the
    /// others went down.
    pub fn holders(&self) -> impl Iterator<Item = BrokerId> + '_ {
        let holds = |it: &&Replica| it.is_in_sync() || it.reassignment_role != ReassignmentRole::Arriving;
        self.replicas.iter().filter(holds).map(|replica| replica.broker)
    }

    /// The in-sync replicas whose brokers have come back with an empty or a different disk.
    pub fn blank(&self) -> impl Iterator<Item = BrokerId> + '_ {
        self.replicas.iter().filter(|replica| replica.missing_disk.is_some()).map(|replica| replica.broker)
    }

    /// Whether no broker has a disk that is known to hold all acknowledged writes.
    pub fn is_all_blank(&self) -> bool {
        self.blank().count() == self.in_sync().count()
    }

    /// Whether a reassignment is under way.
    pub fn is_moving(&self) -> bool {
        self.replicas.iter().any(|replica| replica.reassignment_role != ReassignmentRole::Staying)
    }

    /// Whether a move only takes copies away. Nothing then reads those that stay, so it waits until one has been verified.
    pub fn is_narrowing(&self) -> bool {
        self.is_moving()
            && self.replicas.iter().all(|replica| replica.reassignment_role != ReassignmentRole::Arriving)
    }

    /// Whether such a move can end on this broker's word.
    pub fn awaits_word_of(&self, broker: BrokerId) -> bool {
        self.is_narrowing()
            && self
                .replica(broker)
                .is_some_and(|replica| replica.reassignment_role == ReassignmentRole::Staying)
    }

    /// Where the copies will be once any reassignment is over.
    pub fn destination(&self) -> impl Iterator<Item = BrokerId> + '_ {
        self.replicas
            .iter()
            .filter(|replica| replica.reassignment_role != ReassignmentRole::Leaving)
            .map(|replica| replica.broker)
    }

    /// The same as [`Self::lowest_min_isr`], now or once any reassignment is over.
    pub fn smallest_isr(&self) -> usize {
        self.lowest_min_isr().min(self.destination().count().max(1))
    }

    /// The fewest replicas that must hold a write: two, unless the partition has a single copy.
    pub fn lowest_min_isr(&self) -> usize {
        self.replicas
            .iter()
            .filter(|replica| replica.reassignment_role != ReassignmentRole::Arriving)
            .count()
            .clamp(1, 2)
    }
}
