//! The brokers that hold copies of this one's partitions. Fellow followers count too, so that a failover finds its links ready.

use std::collections::BTreeSet;

use shoal_base::{BrokerId, Decider, PartitionId};
use shoal_metadata::{Delta, Image, Partition};

/// Finding them passes over every partition that we hold, and most entries only change some leaders or ISRs.
pub fn may_differ(me: BrokerId, earlier: &Image, image: &Image, delta: &Delta) -> bool {
    let has_moved = |&id: &PartitionId| {
        let (was, is) = (earlier.partition(id), image.partition(id));
        !was.zip(is).is_some_and(|(was, is)| was.brokers().eq(is.brokers()))
            && was.into_iter().chain(is).any(|it| it.replica(me).is_some())
    };
    let concerns_us = |&id| {
        let topics = earlier.topic(id).into_iter().chain(image.topic(id));
        topics.into_iter().any(|topic| !topic.partitions.held_by(me).is_empty())
    };
    delta.everything || delta.partitions.iter().any(has_moved) || delta.topics.iter().any(concerns_us)
}

/// Returns them in order, and the first of so many deciders that holds a partition.
pub fn find(me: BrokerId, image: &Image, deciders: usize) -> (Vec<BrokerId>, Option<usize>) {
    let held = Vec::from_iter(image.topics().flat_map(|topic| {
        topic.partitions.held_by(me).into_iter().map(|index| PartitionId { topic: topic.id, index })
    }));
    let mut partners = BTreeSet::new();
    partners.extend(held.iter().filter_map(|&id| image.partition(id)).flat_map(Partition::brokers));
    partners.remove(&me);
    (Vec::from_iter(partners), held.iter().map(|&id| Decider::index_of(id, deciders)).min())
}
