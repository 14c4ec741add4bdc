//! A broker's data plane is made of one or more shards, each on a thread of its own.

use crate::PartitionId;

/// One of a broker's shards. It talks only to the shard with the same index on other brokers, so every broker of
/// a cluster must have the same count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shard {
    pub index: u8,
    pub count: u8,
}

impl Shard {
    /// The whole data plane of a broker that is not sharded.
    pub const ONLY: Self = Self { index: 0, count: 1 };
    /// The index of the shard that also does what a broker does only once: groups, metadata and administration.
    pub const FIRST: u8 = 0;
    /// An index and a count share one byte of a link's greeting.
    pub const MAX_COUNT: u8 = 15;

    pub fn all(count: u8) -> impl DoubleEndedIterator<Item = Self> {
        (0..count).map(move |index| Self { index, count })
    }

    pub fn is_first(self) -> bool {
        self.index == Self::FIRST
    }

    /// The index of the shard that a partition falls to. Data folders depend on this never changing.
    ///
    /// Leaders are dealt round the brokers in order, so a plain remainder would give some shards no leaders
    /// whenever the two counts have a common factor. A hash would be uneven for a few dozen partitions. Steps of an
    /// irrational fraction of a circle are nearly even for any stride.
    pub fn spread(self, id: PartitionId) -> u8 {
        const GOLDEN_RATIO: u32 = 0x9E37_79B9;
        const ROOT_OF_TWO: u32 = 0x6A09_E667;
        let angle = id.index.wrapping_mul(GOLDEN_RATIO).wrapping_add(id.topic.0.wrapping_mul(ROOT_OF_TWO));
        ((u64::from(angle) * u64::from(self.count)) >> u32::BITS) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TopicId;

    #[test]
    fn every_shard_leads_its_part_of_a_topic_whatever_the_number_of_brokers() {
        for (count, brokers) in (2..=8).flat_map(|count| (1..=9).map(move |brokers| (count, brokers))) {
            let (shard, mut led) = (Shard { index: 0, count }, vec![0; count.into()]);
            for nth in 0..32 * u32::from(count) {
                led[usize::from(shard.spread(PartitionId { topic: TopicId(7), index: nth * brokers }))] += 1;
            }
            assert!(
                led.iter().all(|led| (26..=38).contains(led)),
                "{count} shards, {brokers} brokers: {led:?}"
            );
        }
    }
}
