//! What one disk can still give of a log, and where a batch lies on it.

use shoal_base::{Batch, BrokerId};
use shoal_disk::Disk;
use shoal_storage::Store;

use super::audit::read;
use crate::world::{Drive, World};
use crate::{Sim, TopicPartition};

/// Where a batch has the number of its format.
const MAGIC: usize = 16;

impl World {
    /// All that a start would find readable, past any damage.
    pub fn batches_on_disk(&self, broker: BrokerId, partition: &TopicPartition) -> Vec<Batch> {
        self.reads_of_disk(broker, partition).into_iter().flatten().flatten().collect()
    }

    /// `None` stands for an offset that is damaged.
    pub fn reads_of_disk(&self, broker: BrokerId, partition: &TopicPartition) -> Vec<Option<Vec<Batch>>> {
        let disk = self.machine(broker).device(Drive::Logs).disk.copy();
        disk.stop_failing_reads();
        disk.set_capacity(None);
        let mut store = Store::recover_with(&disk, self.setup.storage).expect("a disk that reads recovers");
        let (id, mut found) = (self.id_of(partition).expect("the topic exists"), Vec::new());
        let (mut from, end) = store.log(id).map_or((0, 0), |log| (log.start(), log.end()));
        while from < end {
            let batches = read(&mut store, &disk, id, from, end);
            from = batches.iter().flatten().last().map_or(from + 1, |last| last.header().end_offset());
            found.push(batches);
        }
        found
    }
}

impl Sim {
    pub fn batches_on_disk(&self, broker: BrokerId, partition: &TopicPartition) -> Vec<Batch> {
        self.world().batches_on_disk(broker, partition)
    }

    /// Damages the batch at this offset in the broker's segments.
    pub fn damage_batch(&self, broker: BrokerId, partition: &TopicPartition, offset: i64) {
        let mut batches = self.batches_on_disk(broker, partition);
        batches.retain(|batch| batch.header().end_offset() == offset + 1);
        for (batch, places) in batches.iter().zip(self.places_of(broker, &batches)) {
            for (name, at) in places.iter().filter(|(name, _)| crate::world::holds_segments(name)) {
                self.flip_bit(broker, Drive::Logs, name, 8 * (at + batch.len() as u64) - 1);
            }
        }
    }

    pub fn records_on_disk(&self, broker: BrokerId, partition: &TopicPartition) -> i32 {
        self.batches_on_disk(broker, partition).iter().map(|batch| batch.header().record_count()).sum()
    }

    /// For each batch, every file that holds it in one piece, and at which byte.
    pub(crate) fn places_of(&self, broker: BrokerId, batches: &[Batch]) -> Vec<Vec<(String, u64)>> {
        let disk = self.world().machine(broker).device(Drive::Logs).disk.copy();
        let mut places = vec![Vec::new(); batches.len()];
        for (name, size) in disk.files().into_iter().filter(|(name, _)| name != shoal_disk::Reserve::FILE) {
            let mut bytes = vec![0; size as usize];
            disk.open_existing(&name).and_then(|file| file.read_at(0, &mut bytes)).expect("the disk reads");
            for at in (MAGIC..bytes.len()).filter(|&at| bytes[at] == 2).map(|at| at - MAGIC) {
                if let Some(which) = batches.iter().position(|batch| bytes[at..].starts_with(batch)) {
                    places[which].push((name.clone(), at as u64));
                }
            }
        }
        places
    }
}
