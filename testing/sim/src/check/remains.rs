//! A broker's logs as a power cut would leave them. Harm that a fault has done to a file excuses only what lay in it.

use shoal_base::{Batch, BrokerId, Offset, PartitionId};
use shoal_disk::MemoryDisk;
use shoal_storage::Store;

use super::audit::read;
use crate::TopicPartition;
use crate::promise::broken;
use crate::world::{Drive, Rot, World};

pub struct Remains {
    pub store: Store,
    pub disk: MemoryDisk,
    pub rot: Rot,
    broker: BrokerId,
}

/// What can be read of one log.
pub struct Held {
    /// Each begins at that offset, and ends at damage or at the end.
    pub stretches: Vec<(Offset, Vec<Batch>)>,
    pub is_whole: bool,
}

impl World {
    pub fn remains_of(&mut self, broker: BrokerId) -> Remains {
        let device = self.machine(broker).device(Drive::Logs);
        let (disk, rot) = (device.disk.copy(), device.rot.clone());
        disk.cut_power(self.dice.seed());
        let store = Store::recover_with(&disk, self.setup.storage).expect("a disk that works recovers");
        Remains { store, disk, rot, broker }
    }
}

/// Where a read that has failed at this offset can go on.
pub(super) fn end_of_damage(store: &Store, id: PartitionId, offset: Offset) -> Option<Offset> {
    store.log(id)?.damage().map(|it| it.end).filter(|&end| offset < end).min()
}

impl Remains {
    /// For a replica that is in sync, and must reach `end`. No batch is read that ends after `until`.
    pub fn read(&mut self, id: PartitionId, partition: &TopicPartition, end: Offset, until: Offset) -> Held {
        let mut position = self.store.log(id).map_or(0, |log| log.start());
        let mut held = Held { stretches: vec![(position, Vec::new())], is_whole: true };
        while position < end {
            let batches = read(&mut self.store, &self.disk, id, position, until).unwrap_or_default();
            if let Some(last) = batches.last() {
                position = last.header().end_offset();
                held.stretches.last_mut().expect("it begins with one").1.extend(batches);
                continue;
            }
            held.is_whole = false;
            let log = self.store.log(id);
            match end_of_damage(&self.store, id, position) {
                // Damage is found by reading, and a follower's old records may not have been read yet.
                Some(next) if self.rot.is_any() => position = next,
                None if self.rot.is_beyond_segments() && log.is_none_or(|log| log.end() <= position) => break,
                _ => broken!(
                    Durability,
                    "broker {} is in sync, but its disk lacks offset {position} of {partition}",
                    self.broker
                ),
            }
            held.stretches.push((position, Vec::new()));
        }
        held
    }
}
