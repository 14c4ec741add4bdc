//! What one frame says: the encoding of a list of [`Entry`].
//!
//! Each change is encoded as it is made, while it is in the cache, and nothing else is kept of it. Only a large batch
//! stays where it is, for the WAL's thread to copy.

use std::mem;

use shoal_base::{Batch, PartitionId, encode_onto, prefetch_room};

use crate::change::{Change, Entry, Stored};

/// Room for the count of entries, which comes first and is known last.
const COUNT_BYTES: usize = 10;

/// A large batch, and where it lies among the payload's bytes.
pub(super) struct Large {
    pub id: PartitionId,
    pub batch: Batch,
    pub position: usize,
}

#[derive(Default)]
pub(super) struct Payload {
    /// From `start` on, all but the large batches.
    bytes: Vec<u8>,
    start: usize,
    pub large: Vec<Large>,
    pub large_bytes: usize,
    entries: usize,
    pub has_records: bool,
    /// Whether a writer may be waiting for any of them.
    pub is_awaited: bool,
    pub has_commit: bool,
}

impl Payload {
    pub fn reusing(mut bytes: Vec<u8>) -> Self {
        bytes.clear();
        Self { bytes, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.entries == 0
    }

    /// A batch of `large_batch` bytes or more is large.
    pub fn push(&mut self, id: PartitionId, change: &Change, large_batch: u64) {
        if self.is_empty() {
            self.bytes.resize(COUNT_BYTES, 0);
        }
        self.entries += 1;
        prefetch_room(&self.bytes);
        self.has_records |= matches!(
            change,
            Change::Append { .. } | Change::Adopt(_) | Change::AdoptWith(..) | Change::AdoptKeyed(..)
        );
        self.has_commit |= matches!(change, Change::Commit(_));
        match change {
            Change::Append { arrived, committed, batch: Stored(batch) }
                if batch.len() as u64 >= large_batch =>
            {
                const APPEND: u32 = 0;
                encode_onto(&mut self.bytes, &(id, APPEND, arrived, committed, batch.len()));
                let position = self.len();
                self.large_bytes += batch.len();
                self.large.push(Large { id, batch: batch.clone(), position });
            }
            change => encode_onto(&mut self.bytes, &(id, change)),
        }
    }

    /// Nothing may be pushed after this.
    pub fn close(&mut self) {
        let count = shoal_base::encode(&self.entries);
        self.start = COUNT_BYTES - count.len();
        self.bytes[self.start..COUNT_BYTES].copy_from_slice(&count);
        self.large.iter_mut().for_each(|large| large.position -= self.start);
    }

    pub fn len(&self) -> usize {
        self.bytes.len() - self.start + self.large_bytes
    }

    pub fn pieces(&self) -> Vec<&[u8]> {
        let (mut pieces, mut rest, mut position) = (Vec::new(), &self.bytes[self.start..], 0);
        for large in &self.large {
            let before;
            (before, rest) = rest.split_at(large.position - position);
            pieces.extend([before, &large.batch]);
            position = large.position + large.batch.len();
        }
        pieces.push(rest);
        pieces
    }

    /// It must be closed.
    pub fn entries(&self) -> Vec<Entry> {
        shoal_base::decode(&self.pieces().concat()).expect("a payload is the encoding of its entries")
    }

    pub fn take_buffer(&mut self) -> Vec<u8> {
        mem::take(&mut self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::{ClusterTime, LeaderEpoch, NewBatch, TopicId};

    use super::*;

    fn entries(count: usize) -> impl Iterator<Item = Entry> {
        (0..count).map(|n| {
            let batch =
                Stored(NewBatch::wrap(&vec![n as u8; n * 37 % 300], 1, 0, None).place(0, LeaderEpoch(0)));
            let change = match n % 4 {
                3 => Change::Commit(1 << (n % 63)),
                _ => Change::Append { arrived: ClusterTime::default(), committed: n as i64, batch },
            };
            (PartitionId { topic: TopicId(7), index: n as u32 }, change)
        })
    }

    #[test]
    fn it_is_the_encoding_of_its_entries_whichever_are_large() {
        for (count, large_batch) in [(1, 0), (127, 200), (128, 200), (300, 0), (300, u64::MAX)] {
            let mut payload = Payload::reusing(vec![9; 50]);
            entries(count).for_each(|(id, change)| payload.push(id, &change, large_batch));
            payload.close();
            let whole = shoal_base::encode(&Vec::from_iter(entries(count)));
            assert_eq!((payload.len(), payload.pieces().concat()), (whole.len(), whole.clone()));
            assert!(payload.large.iter().all(|large| whole[large.position..].starts_with(&large.batch)));
        }
    }
}
