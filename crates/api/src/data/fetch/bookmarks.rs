//! How far fetches have got in long runs of batches without records.
//!
//! One fetch passes over only so many, and then sends the last. KafkaJS does not move on for that, and kafka-go must not get it.
//! Both ask for the same offset again, and that fetch goes on from where the last one ended. kafka-go connects anew first,
//! so a bookmark belongs to no connection.

use std::collections::BTreeMap;

use bytes::Bytes;
use shoal_base::{Batches, LeaderEpoch, Offset, PartitionId};
use shoal_partitions::Isolation;

/// To lose one only costs the time to pass its batches again.
const MOST: usize = 1 << 15;

/// What must be the same for a bookmark to hold.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Asked {
    pub offset: Offset,
    pub isolation: Isolation,
    pub epoch: LeaderEpoch,
}

#[derive(Default)]
pub(super) struct Bookmarks {
    by_partition: BTreeMap<PartitionId, BTreeMap<Asked, Batches>>,
    count: usize,
}

impl Bookmarks {
    /// No record lies between the offset and the end of `last`.
    pub fn set(&mut self, id: PartitionId, asked: Asked, last: &Batches) {
        if self.get(id, asked).is_some_and(|known| known.end_offset() >= last.end_offset()) {
            return;
        }
        if self.count >= MOST {
            *self = Self::default();
        }
        let last = Batches::of_verified(Bytes::copy_from_slice(last.bytes()), last.end_offset());
        let replaced = self.by_partition.entry(id).or_default().insert(asked, last);
        self.count += usize::from(replaced.is_none());
    }

    pub fn get(&self, id: PartitionId, asked: Asked) -> Option<Batches> {
        self.by_partition.get(&id)?.get(&asked).cloned()
    }

    pub fn has_any(&self, id: PartitionId) -> bool {
        self.by_partition.contains_key(&id)
    }
}
