//! One pass over every partition, which finds what state each is in and what each broker holds.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_base::BrokerId;
use shoal_metadata::{Broker, BrokerState, Image, ReassignmentRole, ReplicaState};

/// A partition counts as at most one of `offline`, `read_only` and `short`: the worst that holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub total: usize,
    /// Without a leader.
    pub offline: usize,
    /// With a leader, but too few working copies that are in sync and have room to take a write.
    pub read_only: usize,
    /// Those of the read-only that have a copy on a full disk.
    #[serde(default)]
    pub out_of_space: usize,
    /// Those of `read_only` that would have enough if a leader had vouched for every live member of the ISR.
    /// They take writes if those members keep up.
    pub unvouched: usize,
    /// Taking writes, with fewer copies than it should have.
    pub short: usize,
    pub moving: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TopicSummary {
    pub name: String,
    pub copies: usize,
    pub partitions: Counts,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Holdings {
    /// Whether it can do its part in a write.
    works: bool,
    full: bool,
    pub leaders: usize,
    pub copies: usize,
    /// Copies that it ought to have in sync, and has not.
    pub behind: usize,
}

pub(crate) struct Census {
    pub partitions: Counts,
    pub topics: Vec<TopicSummary>,
    pub brokers: FxHashMap<BrokerId, Holdings>,
}

impl Census {
    pub fn of(image: &Image) -> Self {
        let nothing_yet = |broker: &Broker| Holdings {
            works: broker.health.broker_state.can_store_writes(),
            full: broker.health.broker_state == BrokerState::Full,
            ..Holdings::default()
        };
        let mut brokers: FxHashMap<_, _> =
            image.brokers().map(|broker| (broker.id(), nothing_yet(broker))).collect();
        let (mut partitions, mut topics) = (Counts::default(), Vec::new());
        for topic in image.topics() {
            let mut counts = Counts { total: topic.partitions.len(), ..Counts::default() };
            for (id, partition) in topic.partitions() {
                let (mut sound, mut has_full_copy, mut has_full_leader) = (0, false, false);
                let mut damaged = 0;
                for replica in &partition.replicas {
                    let holder = brokers.entry(replica.broker).or_default();
                    let is_sound = holder.works && replica.replica_state == ReplicaState::Trusted;
                    let leads = partition.leader == Some(replica.broker);
                    // A full broker stays in sync on record if it cannot be spared, but stores nothing.
                    sound += usize::from(is_sound && !holder.full);
                    let is_only_damaged = replica.replica_state == ReplicaState::Suspect
                        && image
                            .broker(replica.broker)
                            .is_some_and(|it| it.unreadable.caught_up.contains(&id));
                    damaged += usize::from(is_only_damaged && holder.works && !holder.full);
                    has_full_copy |= holder.full;
                    has_full_leader |= holder.full && leads;
                    holder.copies += 1;
                    holder.leaders += usize::from(leads);
                    holder.behind +=
                        usize::from(!is_sound && replica.reassignment_role != ReassignmentRole::Arriving);
                }
                // A copy on its way makes a partition no weaker than it was.
                let had = partition
                    .replicas
                    .iter()
                    .filter(|it| it.reassignment_role != ReassignmentRole::Arriving)
                    .count();
                let min_isr = topic.config.min_in_sync_of(partition);
                if partition.leader.is_none() {
                    counts.offline += 1;
                } else if has_full_leader || sound + damaged < min_isr {
                    let working = partition.in_sync().filter(|member| brokers[member].works).count();
                    counts.read_only += 1;
                    counts.out_of_space += usize::from(has_full_copy);
                    counts.unvouched += usize::from(!has_full_copy && working >= min_isr);
                } else if sound < had {
                    counts.short += 1;
                }
                counts.moving += usize::from(partition.is_moving());
            }
            partitions.add(counts);
            let copies = topic.partitions.front().map_or(0, |first| first.destination().count());
            topics.push(TopicSummary { name: topic.name.clone(), copies, partitions: counts });
        }
        topics.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        Self { partitions, topics, brokers }
    }
}

impl Counts {
    fn add(&mut self, other: Self) {
        self.total += other.total;
        self.offline += other.offline;
        self.read_only += other.read_only;
        self.out_of_space += other.out_of_space;
        self.unvouched += other.unvouched;
        self.short += other.short;
        self.moving += other.moving;
    }
}
