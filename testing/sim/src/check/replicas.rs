//! The rule that promises 1 and 2 rest on: any replica that could be elected holds all that clients know of.
//!
//! A client would notice a breach only if that very replica were elected next, which takes far more seeds.

use shoal_base::{BrokerId, LeaderEpoch, Offset, PartitionId};
use shoal_metadata::ReplicaState;
use shoal_storage::Generation;

use crate::TopicPartition;
use crate::promise::broken;
use crate::world::World;

impl World {
    pub fn check_trusted_replicas(&self) {
        let (image, ledger) = (&self.checks.order.newest, &self.checks.ledger);
        // A reverted run is trusted until somebody notices.
        for broker in self.brokers().filter(|&it| self.machine(it).reverts_to.is_none()) {
            let Some(process) = self.process(broker).filter(|it| image.is_current(broker, it.incarnation))
            else {
                continue;
            };
            for (id, log) in process.data.replicas().logs() {
                let replica_state =
                    image.partition(id).and_then(|it| it.replica(broker)).map(|it| it.replica_state);
                let Some(topic) =
                    image.topic(id.topic).filter(|_| replica_state == Some(ReplicaState::Trusted))
                else {
                    continue;
                };
                let partition = TopicPartition { topic: topic.name.as_str().into(), index: id.index as i32 };
                if ledger.is_closed(&partition) {
                    continue;
                }
                if log.generation() != Generation::First
                    && !self.checks.excuses.may_seem_to_have_lost(&partition)
                {
                    broken!(
                        Durability,
                        "nothing was given up, but {partition} is {:?} on broker {broker}",
                        log.generation()
                    );
                }
                let (has, needs) = (log.end(), ledger.end(&partition));
                if has < needs {
                    broken!(
                        Durability,
                        "broker {broker} is trusted with {partition} up to {has}, but clients know of {needs}"
                    );
                }
                if log.has_early_commit() {
                    self.check_early_commit(broker, id, log.saved_commit());
                }
                if let Some((offset, epoch)) =
                    ledger.furthest_read(&partition).filter(|&(offset, _)| offset >= log.start())
                    && !agrees(log.epoch_at(offset), epoch, ledger.was_ever_compacted(&partition))
                {
                    broken!(
                        Offsets,
                        "broker {broker} is trusted with {partition}, but its offset {offset} is not of epoch {epoch}"
                    );
                }
            }
        }
    }

    /// A follower that has found records to be committed would serve them alone, and raise an alarm if a leader lacked them.
    fn check_early_commit(&self, by: BrokerId, id: PartitionId, committed: Offset) {
        let image = &self.checks.order.newest;
        let replicas = image.partition(id).into_iter().flat_map(|it| &it.replicas);
        for broker in replicas.filter(|it| it.replica_state == ReplicaState::Trusted).map(|it| it.broker) {
            let process = self.process(broker).filter(|it| image.is_current(broker, it.incarnation));
            if let Some(log) = process.and_then(|it| it.data.replicas().log(id))
                && log.end() < committed
                && self.machine(broker).reverts_to.is_none()
            {
                broken!(
                    Durability,
                    "broker {by} has committed {id:?} up to {committed}, but broker {broker} is trusted with only {}",
                    log.end()
                );
            }
        }
    }
}

/// A replica that was sent a compacted log counts each gap as part of the next batch's epoch.
fn agrees(held: Option<LeaderEpoch>, read: LeaderEpoch, is_compacted: bool) -> bool {
    if is_compacted { held >= Some(read) } else { held == Some(read) }
}
