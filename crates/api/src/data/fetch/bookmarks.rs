//! How far fetches have got in long runs of batches without records.
//!
//! One fetch passes over only so many, and then sends the last. KafkaJS does not move on for that, and kafka-go must not get it.
//! Both ask for the same offset again, and that fetch goes on from where the last one ended.

use std::collections::BTreeMap;

use bytes::Bytes;
use shoal_base::{Batches, LeaderEpoch, Offset, PartitionId};
use shoal_replication::Isolation;

use crate::ConnectionId;

/// To lose one only costs the time to pass its batches again.
const MOST: usize = 1 << 15;

/// What must be the same for a bookmark to hold.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Asked {
    pub offset: Offset,
    pub isolation: Isolation,
    pub epoch: LeaderEpoch,
}

#[derive(Default)]
pub(super) struct Bookmarks {
    by_connection: BTreeMap<ConnectionId, BTreeMap<PartitionId, (Asked, Batches)>>,
    count: usize,
}

impl Bookmarks {
    /// No record lies between the offset and the end of `last`.
    pub fn set(&mut self, connection: ConnectionId, id: PartitionId, asked: Asked, last: &Batches) {
        if self.count >= MOST {
            *self = Self::default();
        }
        let last = Batches::of_verified(Bytes::copy_from_slice(last.bytes()), last.end_offset());
        let replaced = self.by_connection.entry(connection).or_default().insert(id, (asked, last));
        self.count += usize::from(replaced.is_none());
    }

    pub fn get(&self, connection: ConnectionId, id: PartitionId, asked: Asked) -> Option<Batches> {
        let (was_asked, last) = self.by_connection.get(&connection)?.get(&id)?;
        (*was_asked == asked).then(|| last.clone())
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.count -= self.by_connection.remove(&connection).map_or(0, |it| it.len());
    }

    pub fn has_any(&self, connection: ConnectionId) -> bool {
        self.by_connection.contains_key(&connection)
    }
}
