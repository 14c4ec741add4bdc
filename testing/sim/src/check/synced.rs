//! The other half of the rule in `replicas`: what a trusted replica must hold, it must hold on its disk. That disk
//! must also say that every acknowledged record is committed, or the replica could not serve them if it were left alone.
//!
//! A replica that acknowledges too early loses nothing unless every copy loses power within that moment. So this
//! check cuts the power of a copy of each disk, just as a client hears that its write is safe.

use shoal_metadata::ReplicaState;
use shoal_storage::Store;

use crate::promise::broken;
use crate::world::{Drive, World};
use crate::{Dice, TopicPartition};

/// The share of acknowledgements that are checked. Each check recovers several whole stores.
const SAMPLE: f64 = 0.01;

impl World {
    pub fn sample_synced_copies(&mut self, partition: &TopicPartition) {
        // It has dice of its own, so that looking does not change the run.
        let dice = &mut Dice::new(self.setup.seed ^ self.now.as_micros() as u64);
        if !dice.chance(SAMPLE) || self.checks.ledger.is_closed(partition) {
            return;
        }
        let image = self.checks.order.newest.clone();
        let Some((id, state)) = self.id_of(partition).and_then(|id| Some((id, image.partition(id)?))) else {
            return;
        };
        let needs = self.checks.ledger.end(partition);
        // A disk that has gone back may win an election with all the records and an older high watermark.
        let entries = self.checks.ledger.entries(partition).filter(|_| self.checks.ever_forgetful.is_empty());
        let acknowledged =
            entries.filter(|(_, it)| it.acknowledged.is_some()).map(|(at, _)| at + 1).max().unwrap_or(0);
        let trusted = state.replicas.iter().filter(|replica| replica.replica_state == ReplicaState::Trusted);
        for broker in trusted.map(|replica| replica.broker) {
            let is_current = self.process(broker).is_some_and(|it| image.is_current(broker, it.incarnation));
            let device = self.machine(broker).device(Drive::Logs);
            let is_reverted = self.machine(broker).reverts_to.is_some();
            if !is_current || is_reverted || device.rot.is_beyond_segments() || device.failing || device.full
            {
                continue;
            }
            let disk = device.disk.copy();
            disk.stop_failing_reads();
            disk.cut_power(dice.seed());
            let store = Store::recover_with(&disk, self.setup.storage).expect("a sound disk recovers");
            let log = store.log(id).filter(|log| !log.is_damaged() || device.rot.is_any());
            let (has, knows) = log.map_or((0, 0), |log| (log.end(), log.committed()));
            if has < needs {
                broken!(
                    Durability,
                    "a power cut would leave broker {broker} with {partition} up to {has}, but clients know of {needs}"
                );
            }
            if knows < acknowledged {
                broken!(
                    Durability,
                    "after a power cut broker {broker} could serve {partition} only up to {knows}, but {acknowledged} records are acknowledged"
                );
            }
            self.tally.add("disk: copies checked after an acknowledgement", 1);
        }
    }
}
