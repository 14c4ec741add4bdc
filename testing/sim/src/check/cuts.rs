//! No cut keeps a partition waiting for 15 s if enough sound replicas reach each other and the controller.
//!
//! Whatever its direction, and whether it drops everything, one protocol or only large packets, a cut between a leader
//! and a member of its in-sync set must cost one of them its place.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, LeaderEpoch, Offset, PartitionId};
use shoal_metadata::{Partition, ReplicaState};

use super::liveness::NEW_LEADER_WITHIN;
use super::order::describe;
use crate::promise::broken;
use crate::secs;
use crate::world::World;

/// A partition counts as written to for this long after a write was seen waiting.
const IDLE_AFTER: Duration = secs(2);

#[derive(Default)]
pub struct Cuts {
    /// Since when each follower has been in sync on record, and cut from the leader of that epoch.
    cut_off: BTreeMap<(PartitionId, LeaderEpoch, BrokerId), Duration>,
    /// When writes were last seen waiting, and where they ended. They are forgotten once all of them have committed.
    waiting: BTreeMap<PartitionId, (Duration, Offset)>,
}

impl World {
    /// A link that hangs at the large packets of other partitions does no harm to an idle one.
    pub(super) fn is_cut_off(&self, id: PartitionId, leader: BrokerId, follower: BrokerId) -> bool {
        let is_written =
            self.checks.liveness.cuts.waiting.get(&id).is_some_and(|&(at, _)| self.now - at < IDLE_AFTER);
        !self.network.connects(leader, follower)
            || is_written && self.network.hangs(self.now, leader, follower)
    }

    pub(super) fn check_cuts(&mut self) {
        let image = self.checks.order.newest.clone();
        let before = std::mem::take(&mut self.checks.liveness.cuts.cut_off);
        for (id, partition) in image.partitions() {
            let Some(leader) = partition.leader else { continue };
            let log = self.process(leader).and_then(|process| process.data.replicas().log(id));
            if let Some((committed, end)) = log.map(|log| (log.committed(), log.end())) {
                let waiting = &mut self.checks.liveness.cuts.waiting;
                if waiting.get(&id).is_some_and(|&(_, until)| committed >= until) {
                    waiting.remove(&id);
                } else if committed < end {
                    waiting.insert(id, (self.now, end));
                }
            }
            for follower in partition.in_sync() {
                if !self.is_cut_off(id, leader, follower) {
                    continue;
                }
                let key = (id, partition.epoch, follower);
                let since = before.get(&key).copied().unwrap_or(self.now);
                self.checks.liveness.cuts.cut_off.insert(key, since);
                let minimum = image.topic(id.topic).map_or(0, |topic| topic.config.min_in_sync_of(partition));
                if self.now - since > NEW_LEADER_WITHIN
                    && self.sound_replicas(partition) >= minimum
                    && self.has_steady_majority()
                {
                    let state = describe(partition);
                    broken!(
                        NewLeader,
                        "partition {id} has waited for broker {follower} since {since:?}: {state}"
                    );
                }
            }
        }
    }

    fn sound_replicas(&self, partition: &Partition) -> usize {
        let trusted = partition.replicas.iter().filter(|it| it.replica_state == ReplicaState::Trusted);
        trusted.filter(|it| self.could_serve(it.broker) && self.is_registered(it.broker)).count()
    }
}
