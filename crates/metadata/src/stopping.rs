//! Whether a broker can stop without stopping a partition or the quorum. The controller, `shoal status --can-stop` and
//! `/can-stop` all go by this one rule.
//!
//! A broker in maintenance may stop at any moment, so no partition and no majority counts on it.

use std::collections::BTreeSet;

use shoal_base::{BrokerId, PartitionId};

use crate::{
    Broker, BrokerState, Fitness, Image, Partition, ReassignmentRole, Replica, ReplicaState, Topic, words,
};

/// What the stop of one broker would stop.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Obstacles {
    /// The voters that would be left are no majority.
    pub stops_quorum: bool,
    /// These would have too few in-sync replicas, until one that is absent has returned.
    pub short: Vec<PartitionId>,
    /// These need every replica that they have, so this broker's must move.
    pub without_spare: Vec<PartitionId>,
    /// The brokers that would otherwise make up for it: down, behind, full or in maintenance.
    pub absent: BTreeSet<BrokerId>,
}

impl Topic {
    /// Whether the partition takes no writes while any one of its replicas is down.
    pub fn has_no_spare(&self, partition: &Partition) -> bool {
        self.config.min_in_sync_of(partition) >= partition.destination().count()
    }

    /// Whether the partition would take no writes without this broker, now or once its move has ended.
    pub fn needs(
        &self,
        partition: &Partition,
        id: BrokerId,
        can_stand_in: impl Fn(BrokerId) -> bool,
    ) -> bool {
        let others = || partition.replicas.iter().filter(|it| it.broker != id && can_stand_in(it.broker));
        let is_sound = |it: &&Replica| it.replica_state == ReplicaState::Trusted;
        // A move under way may end at any moment, and its arrivals then count in place of those that leave.
        let will_be_sound = |it: &&Replica| match it.reassignment_role {
            ReassignmentRole::Staying => is_sound(it),
            ReassignmentRole::Arriving => true,
            ReassignmentRole::Leaving => false,
        };
        let is_needed_now = partition.holders().any(|it| it == id)
            && others().filter(is_sound).count() < self.config.min_in_sync_of(partition);
        let is_needed_later = partition.destination().any(|it| it == id)
            && others().filter(will_be_sound).count()
                < self.config.min_in_sync_among(partition.destination().count());
        is_needed_now || is_needed_later
    }
}

impl Broker {
    /// Whether others may stop because this one stores their partitions' writes.
    pub fn can_stand_in(&self) -> bool {
        let state = self.health.broker_state;
        state.can_store_writes() && state != BrokerState::Full && !self.in_maintenance
    }
}

impl Image {
    /// Visits every partition. A broker that is down has no obstacles.
    pub fn obstacles_to_stopping(&self, id: BrokerId, voters: &[BrokerId]) -> Obstacles {
        if self.is_live(id) { self.obstacles_to_absence(id, voters) } else { Obstacles::default() }
    }

    /// The same, whether or not it is up now.
    pub fn obstacles_to_absence(&self, id: BrokerId, voters: &[BrokerId]) -> Obstacles {
        let mut found = Obstacles::default();
        let votes = |it: &BrokerId| {
            self.broker(*it).is_some_and(|it| it.fitness() > Fitness::Stalled && !it.in_maintenance)
        };
        let other_voters = voters.iter().copied().filter(|&it| it != id);
        if voters.contains(&id) && 2 * other_voters.clone().filter(votes).count() <= voters.len() {
            found.stops_quorum = true;
            found.absent.extend(other_voters.filter(|it| !votes(it)));
        }
        let stand_ins = BTreeSet::from_iter(self.brokers().filter(|it| it.can_stand_in()).map(Broker::id));
        for topic in self.topics() {
            for (partition_id, partition) in topic.partitions().filter(|(_, it)| it.replica(id).is_some()) {
                if !topic.needs(partition, id, |it| stand_ins.contains(&it)) {
                    continue;
                }
                if topic.has_no_spare(partition) && partition.leader.is_some() {
                    found.without_spare.push(partition_id);
                } else {
                    found.short.push(partition_id);
                    let is_absent = |it: &&Replica| {
                        it.replica_state != ReplicaState::Trusted || !stand_ins.contains(&it.broker)
                    };
                    let absent = partition.replicas.iter().filter(is_absent).map(|it| it.broker);
                    found.absent.extend(absent.filter(|&it| it != id));
                }
            }
        }
        found
    }

    pub fn is_in_maintenance(&self, id: BrokerId) -> bool {
        self.broker(id).is_some_and(|it| it.in_maintenance)
    }

    /// Whether the stop of the brokers in maintenance would stop the partition even if all others were well, where its
    /// replicas are or where they are heading. Only the start of a maintenance may make this true.
    pub fn rests_on_maintenance(&self, topic: &Topic, partition: &Partition) -> bool {
        [ReassignmentRole::Arriving, ReassignmentRole::Leaving].into_iter().any(|left_out| {
            let replicas = partition.replicas.iter().filter(|it| it.reassignment_role != left_out);
            let (all, stopping) =
                (replicas.clone().count(), replicas.filter(|it| self.is_in_maintenance(it.broker)).count());
            stopping > 0 && all - stopping < topic.config.min_in_sync_among(all)
        })
    }
}

impl Obstacles {
    /// One clause for each kind. Without an image no topic is named.
    pub fn in_words(&self, image: Option<&Image>) -> Vec<String> {
        let partitions = |ids: &[PartitionId]| {
            image.map_or_else(|| words::count(ids.len(), "partition"), |image| words::partitions(image, ids))
        };
        let mut clauses = Vec::new();
        if self.stops_quorum {
            clauses.push("the voters would lose their majority, and the cluster its controller".to_owned());
        }
        if !self.short.is_empty() {
            clauses.push(format!("{} would have too few in-sync replicas", partitions(&self.short)));
        }
        if !self.without_spare.is_empty() {
            clauses.push(format!(
                "{} cannot take writes without every replica",
                partitions(&self.without_spare)
            ));
        }
        if !self.absent.is_empty() {
            let absent = words::brokers(&Vec::from_iter(self.absent.iter().copied()));
            clauses.push(format!("{absent} must first be up, in sync and out of maintenance"));
        }
        clauses
    }
}
