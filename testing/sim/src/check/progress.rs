//! Liveness beyond a new leader: while some brokers stay down, the rest do all that they safely can.

use shoal_base::{BrokerId, Offset, PartitionId};
use shoal_metadata::{Partition, ReplicaState};
use shoal_storage::Log;

use super::liveness::NEW_LEADER_WITHIN;
use super::order::describe;
use crate::promise::broken;
use crate::world::World;
use crate::{Sim, ms};

impl Sim {
    /// Whether no disk hides damage, which would be a reason to wait.
    pub(crate) fn is_sound(&self) -> bool {
        let world = self.world();
        world.brokers().all(|broker| world.machine(broker).devices.iter().all(|device| !device.rot.is_any()))
    }

    /// The brokers that run must be well, and be enough for the quorum. Within 15 s each is registered. And each
    /// partition that has two of them in sync has a leader that has vouched for all of them and serves what
    /// clients knew of. It waits for no member that is down.
    ///
    /// A member that is catching up takes the time that it needs: the 15 s begin anew whenever its log grows.
    pub async fn expect_progress(&self) {
        let (mut since, mut caught_up) = (self.now(), 0);
        since += self.world().past_is_heard_for();
        let known: Vec<_> = {
            let (partitions, world) = (self.partitions(), self.world());
            partitions.iter().filter_map(|it| Some((world.id_of(it)?, world.checks.ledger.end(it)))).collect()
        };
        loop {
            let Some(wait) = self.world().needless_wait(&known) else { return };
            let held = self.world().held_by_suspects_that_lag();
            if std::mem::replace(&mut caught_up, held) < held {
                since = since.max(self.now());
            }
            if self.now() > since + NEW_LEADER_WITHIN {
                broken!(Progress, "after {NEW_LEADER_WITHIN:?} with no new fault, {wait}");
            }
            self.sleep(ms(20)).await;
        }
    }
}

impl World {
    /// The sum of the log ends of those that are short of their leader's.
    fn held_by_suspects_that_lag(&self) -> Offset {
        let suspects = self.checks.order.newest.partitions().flat_map(|(id, partition)| {
            let suspects = partition.replicas.iter().filter(|it| it.replica_state == ReplicaState::Suspect);
            suspects.filter_map(move |it| Some((self.log(it.broker, id)?, self.log(partition.leader?, id)?)))
        });
        suspects
            .filter(|(theirs, leaders)| theirs.end() < leaders.end())
            .map(|(theirs, _)| theirs.end())
            .sum()
    }

    fn log(&self, broker: BrokerId, id: PartitionId) -> Option<&Log> {
        self.process(broker)?.data.replicas().logs().find(|(held, _)| *held == id).map(|(_, log)| log)
    }

    fn needless_wait(&self, known: &[(PartitionId, Offset)]) -> Option<String> {
        let image = &self.checks.order.newest;
        for broker in self.brokers() {
            let Some(process) = self.process(broker) else { continue };
            let is_registered = image.is_live(broker) && image.is_current(broker, process.incarnation);
            let is_trusted = process.control.is_trusted() || !self.voters().contains(&broker);
            if !is_registered || !is_trusted {
                return Some(format!("broker {broker} does not count, with {:?}", process.control.status()));
            }
        }
        known.iter().find_map(|&(id, end)| {
            let partition = image.partition(id)?;
            let lack = self.lack_of(id, partition, end)?;
            Some(format!("partition {id} {lack}: {}", describe(partition)))
        })
    }

    fn lack_of(&self, id: PartitionId, partition: &Partition, known_end: Offset) -> Option<String> {
        let runs = |broker: &BrokerId| self.process(*broker).is_some();
        let (up, down): (Vec<_>, Vec<_>) = partition.in_sync().partition(runs);
        let is_trusted = |it: &BrokerId| {
            partition.replica(*it).is_some_and(|it| it.replica_state == ReplicaState::Trusted)
        };
        // Logs that have never met a leader look like disks from before their topic.
        let are_blank =
            known_end == 0 && up.iter().all(|&it| self.log(it, id).is_some_and(|it| it.stamp().is_none()));
        let lacks_a_witness = (up.len() < 2 || are_blank) && !down.is_empty() && !up.iter().any(is_trusted);
        if up.len() < partition.lowest_min_isr() || lacks_a_witness {
            return None;
        }
        let Some(leader) = partition.leader.filter(runs) else {
            return Some("has no leader".to_owned());
        };
        if partition.replicas.iter().any(|it| runs(&it.broker) && it.replica_state == ReplicaState::Suspect) {
            return Some("has a member that nobody has vouched for".to_owned());
        }
        if !down.is_empty() {
            return Some("still waits for a member that is down".to_owned());
        }
        let readable = self.log(leader, id).map_or(0, Log::committed);
        (readable < known_end)
            .then(|| format!("is readable up to {readable}, but clients know of {known_end}"))
    }
}
