//! The last abort that each partition has confirmed. A forced leader may have that transaction's records without its marker, and
//! would let the producer's next commit take them along.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_base::{Marker, PartitionId, ProducerEpoch};

/// They are part of each record of their transactional id.
const MOST_KEPT: usize = 256;

#[derive(Default, Serialize, Deserialize)]
pub struct PastAborts {
    /// A log knows the numbers of markers by this id.
    producer: i64,
    numbers: BTreeMap<PartitionId, u64>,
}

impl PastAborts {
    pub fn len(&self) -> usize {
        self.numbers.len()
    }

    pub fn add(&mut self, partition: PartitionId, abort: Marker) {
        if std::mem::replace(&mut self.producer, abort.producer.id) != abort.producer.id {
            self.numbers.clear();
        }
        self.numbers.insert(partition, abort.number);
        if self.numbers.len() > MOST_KEPT
            && let Some((&oldest, _)) = self.numbers.iter().min_by_key(|it| it.1)
        {
            self.numbers.remove(&oldest);
        }
    }

    pub fn reminder(&self, producer: ProducerEpoch, partition: PartitionId) -> Option<Marker> {
        let number = self.numbers.get(&partition).filter(|_| producer.id == self.producer)?;
        Some(Marker::reminder(producer, *number))
    }
}
