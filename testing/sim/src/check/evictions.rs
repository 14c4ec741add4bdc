//! A producer is refused for an eviction only if its batch could be mistaken for one that was sent before.

use std::collections::BTreeMap;

use shoal_base::Sequence;

use crate::TopicPartition;

/// What the brokers may have remembered of a producer.
#[derive(Clone, Copy)]
pub struct Reach {
    pub sequence: Sequence,
    pub timestamp: i64,
}

/// By partition and producer, its batches in the order in which they were made.
#[derive(Default)]
pub struct Evictions(BTreeMap<TopicPartition, BTreeMap<i64, Vec<Reach>>>);

impl Evictions {
    /// Returns the batch's number.
    pub fn note_batch(&mut self, partition: &TopicPartition, batch: Reach) -> usize {
        let batches =
            self.0.entry(partition.clone()).or_default().entry(batch.sequence.producer).or_default();
        batches.push(batch);
        batches.len() - 1
    }

    /// Of a batch that was sent only once, and so before any that its producer made later.
    pub fn may_be_mistaken(&self, partition: &TopicPartition, producer: i64, number: usize) -> bool {
        let producers = &self.0[partition];
        let (earlier, batch) = (&producers[&producer][..number], producers[&producer][number]);
        let others = producers.iter().filter(|&(&id, _)| id != producer).flat_map(|(_, batches)| batches);
        let mut all = earlier.iter().chain(others);
        // Bounds that have been coarsened cover whole givers, and the earlier ones too.
        all.clone().any(|it| it.sequence.producer >> 32 >= producer >> 32)
            && all.any(|it| it.timestamp >= batch.timestamp || it.sequence.last >= batch.sequence.first)
    }
}
