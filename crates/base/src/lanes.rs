//! A broker's partitions are dealt among its deciders, by way of lanes (`journal/deciders.md`).
//!
//! A partition's lane is the same on every broker, so peers can speak of lanes. How many deciders share them is each
//! broker's own affair, and may change at a restart. Nothing that is stored depends on either.

use std::fmt;

use crate::PartitionId;

/// One of the 64 classes into which partitions fall.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lane(u8);

impl Lane {
    pub const COUNT: usize = 64;

    /// Peers depend on this never changing.
    ///
    /// Leaders are dealt round the brokers in order, so a plain remainder would give some deciders no leaders
    /// whenever the two counts have a common factor. A hash would be uneven for a few dozen partitions. Steps of an
    /// irrational fraction of a circle are nearly even for any stride. The angle's bits are reversed, so that the
    /// lanes of one decider make one arc.
    pub fn of(id: PartitionId) -> Self {
        const GOLDEN_RATIO: u32 = 0x9E37_79B9;
        const ROOT_OF_TWO: u32 = 0x6A09_E667;
        let angle = id.index.wrapping_mul(GOLDEN_RATIO).wrapping_add(id.topic.0.wrapping_mul(ROOT_OF_TWO));
        Self((angle.reverse_bits() % Self::COUNT as u32) as u8)
    }

    pub fn new(index: usize) -> Option<Self> {
        (index < Self::COUNT).then_some(Self(index as u8))
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT as u8).map(Self)
    }

    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// One of a broker's deciders, which knows how many there are. It owns the lanes with `lane % count == index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Decider {
    index: u8,
    count: u8,
}

impl Decider {
    /// The decider of a broker that has only one.
    pub const ONLY: Self = Self { index: 0, count: 1 };
    pub const MAX_COUNT: usize = 16;

    /// Nothing, unless `count` is a power of two up to [`Self::MAX_COUNT`], and `index` is below it.
    pub fn new(index: usize, count: usize) -> Option<Self> {
        (count.is_power_of_two() && count <= Self::MAX_COUNT && index < count)
            .then_some(Self { index: index as u8, count: count as u8 })
    }

    /// All of a broker's deciders, in order. Panics unless a broker can have so many.
    pub fn all(count: usize) -> impl DoubleEndedIterator<Item = Self> + ExactSizeIterator + Clone {
        assert!(Self::new(0, count).is_some(), "a broker cannot have {count} deciders");
        (0..count as u8).map(move |index| Self { index, count: count as u8 })
    }

    /// Which of `count` deciders has this partition.
    pub fn index_of(id: PartitionId, count: usize) -> usize {
        debug_assert!(count.is_power_of_two());
        Lane::of(id).index() & (count - 1)
    }

    pub fn index(self) -> usize {
        self.index.into()
    }

    pub fn count(self) -> usize {
        self.count.into()
    }

    /// The first also does what a broker does only once.
    pub fn is_first(self) -> bool {
        self.index == 0
    }

    pub fn owns(self, id: PartitionId) -> bool {
        self.owns_lane(Lane::of(id))
    }

    pub fn owns_lane(self, lane: Lane) -> bool {
        lane.0 & (self.count - 1) == self.index
    }
}

impl Default for Decider {
    fn default() -> Self {
        Self::ONLY
    }
}

impl fmt::Display for Decider {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index, self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TopicId;

    fn id(topic: u32, index: u32) -> PartitionId {
        PartitionId { topic: TopicId(topic), index }
    }

    #[test]
    fn every_decider_leads_its_part_of_a_topic_whatever_the_number_of_brokers() {
        for count in [2, 4, 8, 16] {
            for brokers in 1..=12 {
                let mut led = vec![0; count];
                for nth in 0..32 * count as u32 {
                    led[Decider::index_of(id(7, nth * brokers), count)] += 1;
                }
                let is_even = led.iter().all(|led| (26..=38).contains(led));
                assert!(is_even, "{count} deciders, {brokers} brokers: {led:?}");
            }
        }
    }

    #[test]
    fn a_partition_has_one_decider_and_a_lane_that_never_changes() {
        for id in (0..100).map(|nth| id(nth % 7, nth)) {
            let owners: Vec<_> = Decider::all(8).filter(|it| it.owns(id)).map(Decider::index).collect();
            assert_eq!(owners, [Decider::index_of(id, 8)]);
        }
        assert_eq!([id(0, 0), id(0, 1), id(1, 0), id(9, 77)].map(|id| Lane::of(id).index()), [0, 57, 22, 10]);
    }
}
