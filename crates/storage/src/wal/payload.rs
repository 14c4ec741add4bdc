//! What one frame says: the encoding of a list of [`Entry`], put together from the *parts* that the stores have handed in.
//!
//! Each change is encoded as it is made, while it is in the cache, and nothing else is kept of it. Only a large batch
//! stays where it is, for the WAL's thread to copy.

use shoal_base::{Batch, PartitionId, encode_onto, prefetch_room};

use super::Lsn;
use crate::change::{Change, Entry, Stored};

/// A large batch, and where it lies among its part's bytes.
pub(super) struct Large {
    pub id: PartitionId,
    pub batch: Batch,
    pub position: usize,
}

/// Changes of one store that follow each other.
#[derive(Default)]
pub(crate) struct Part {
    pub(super) store: usize,
    /// Its last change, as that store counts.
    pub(super) last: Lsn,
    /// All but the large batches.
    pub(super) bytes: Vec<u8>,
    pub(super) large: Vec<Large>,
    pub(super) summary: Summary,
}

/// Of a part, or of all parts of a frame.
#[derive(Clone, Copy, Default)]
pub(super) struct Summary {
    pub entries: u64,
    pub weight: u64,
    pub large_bytes: usize,
    /// Whether one of those is medium, which shows that a second write is dear.
    pub has_medium: bool,
    pub has_records: bool,
    /// Whether a writer may be waiting for any of them.
    pub is_awaited: bool,
    pub has_commit: bool,
    pub needs_commit_record: bool,
}

impl Part {
    pub(super) fn is_empty(&self) -> bool {
        self.summary.entries == 0
    }

    pub(super) fn len(&self) -> usize {
        self.bytes.len() + self.summary.large_bytes
    }

    /// A batch of `large_batch` bytes or more is large.
    pub(super) fn push(&mut self, id: PartitionId, change: &Change, large_batch: u64) {
        prefetch_room(&self.bytes);
        let summary = &mut self.summary;
        summary.entries += 1;
        summary.weight += change.weight();
        summary.has_records |= matches!(
            change,
            Change::Append { .. } | Change::Adopt(_) | Change::AdoptWith(..) | Change::AdoptKeyed(..)
        );
        summary.has_commit |= matches!(change, Change::Commit(_));
        match change {
            Change::Append { arrived, committed, batch: Stored(batch) }
                if batch.len() as u64 >= large_batch =>
            {
                const APPEND: u32 = 0;
                encode_onto(&mut self.bytes, &(id, APPEND, arrived, committed, batch.len()));
                let position = self.len();
                self.summary.large_bytes += batch.len();
                self.large.push(Large { id, batch: batch.clone(), position });
            }
            change => encode_onto(&mut self.bytes, &(id, change)),
        }
    }

    fn add_pieces<'a>(&'a self, pieces: &mut Vec<&'a [u8]>) {
        let (mut rest, mut position) = (&self.bytes[..], 0);
        for large in &self.large {
            let before;
            (before, rest) = rest.split_at(large.position - position);
            pieces.extend([before, &large.batch]);
            position = large.position + large.batch.len();
        }
        pieces.push(rest);
    }

    pub(super) fn entries(&self) -> Vec<Entry> {
        let count = shoal_base::encode(&self.summary.entries);
        let mut pieces = vec![&count[..]];
        self.add_pieces(&mut pieces);
        shoal_base::decode(&pieces.concat()).expect("a part is the encoding of its entries")
    }
}

#[derive(Default)]
pub(super) struct Payload {
    /// The count of entries, which comes first and is known last.
    count: Vec<u8>,
    pub parts: Vec<Part>,
    bytes_of_parts: usize,
    pub summary: Summary,
}

impl Payload {
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn add(&mut self, part: Part) {
        let (all, its) = (&mut self.summary, part.summary);
        all.entries += its.entries;
        all.weight += its.weight;
        all.large_bytes += its.large_bytes;
        all.has_medium |= its.has_medium;
        all.has_records |= its.has_records;
        all.is_awaited |= its.is_awaited;
        all.has_commit |= its.has_commit;
        all.needs_commit_record |= its.needs_commit_record;
        self.bytes_of_parts += part.len();
        self.parts.push(part);
    }

    /// Nothing may be added after this.
    pub fn close(&mut self) {
        self.count = shoal_base::encode(&self.summary.entries);
    }

    pub fn len(&self) -> usize {
        self.count.len() + self.bytes_of_parts
    }

    pub fn pieces(&self) -> Vec<&[u8]> {
        let mut pieces = vec![&self.count[..]];
        self.parts.iter().for_each(|part| part.add_pieces(&mut pieces));
        pieces
    }

    /// Each with where it begins.
    pub fn into_parts(self) -> impl Iterator<Item = (usize, Part)> {
        let mut next = self.count.len();
        self.parts.into_iter().map(move |part| {
            let position = next;
            next += part.len();
            (position, part)
        })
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
    fn it_is_the_encoding_of_its_entries_whichever_are_large_and_however_they_are_parted() {
        for (count, large_batch) in [(1, 0), (127, 200), (128, 200), (300, 0), (300, u64::MAX)] {
            for in_a_part in [1, 7, 300] {
                let (mut payload, all) = (Payload::default(), Vec::from_iter(entries(count)));
                for some in all.chunks(in_a_part) {
                    let mut part = Part::default();
                    some.iter().for_each(|(id, change)| part.push(*id, change, large_batch));
                    payload.add(part);
                }
                payload.close();
                let whole = shoal_base::encode(&all);
                assert_eq!((payload.len(), payload.pieces().concat()), (whole.len(), whole.clone()));
                for (at, part) in payload.into_parts() {
                    assert!(
                        part.large.iter().all(|large| whole[at + large.position..].starts_with(&large.batch))
                    );
                }
            }
        }
    }
}
