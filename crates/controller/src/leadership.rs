//! What follows for a partition from the state of its brokers: who leads, and who leaves the in-sync set.

use std::cmp::Reverse;
use std::fmt;

use shoal_base::{BrokerId, LeaderEpoch, PartitionId, TopicId};
use shoal_metadata::{BrokerState, Fitness, Partition, ReassignmentRole, Replica, ReplicaState, Task};

use crate::draft::{Candidate, Draft, Lead};
use crate::{health, words};

/// Restores the rule that a leader is live and trusted, then lets go of whatever replicas it safely can.
pub fn settle(draft: &Draft, id: PartitionId, partition: &mut Partition) {
    advance_move(draft, id, partition);
    // After a blackout the members that would remain only look live. If one of them never came back, the
    // member dropped here would be missed as the second witness. Leaders, who hear them, may still shrink.
    if !draft.history.is_after_blackout(draft.now()) {
        shrink(draft, id.topic, partition);
    }
}

/// As [`settle`], but it drops nobody from the in-sync set.
pub fn advance_move(draft: &Draft, id: PartitionId, partition: &mut Partition) {
    if !partition.is_narrowing() {
        complete_move(draft, id.topic, partition);
    }
    elect(draft, id, partition);
}

/// The best leader among the `allowed` brokers. Counting what each has gained spreads a dead broker's load.
pub fn successor(
    draft: &Draft,
    id: PartitionId,
    partition: &Partition,
    allowed: impl Fn(BrokerId) -> bool,
) -> Option<BrokerId> {
    let able = partition.replicas.iter().filter(|replica| draft.can_lead(replica) && allowed(replica.broker));
    let ranked = able.filter_map(|replica| {
        let Candidate { fitness, gained } = draft.candidate(replica.broker)?;
        let is_leaving = replica.reassignment_role == ReassignmentRole::Leaving;
        let is_second_choice = partition.load_leader != Some(replica.broker);
        Some((
            (
                Reverse(fitness),
                draft.owes_compaction(id, replica.broker),
                is_leaving,
                is_second_choice,
                gained,
            ),
            replica.broker,
        ))
    });
    ranked.min_by_key(|(rank, _)| *rank).map(|(_, broker)| broker)
}

/// The leader stays, and nothing else changes.
pub fn renew_epochs(draft: &mut Draft, leader: BrokerId, led: &[(PartitionId, LeaderEpoch)]) {
    for &(id, epoch) in led {
        let current = draft.image().partition(id).filter(|it| it.leader == Some(leader) && it.epoch == epoch);
        if let Some(before) = current.cloned() {
            draft.change(id, &before, Partition { epoch: epoch.next(), ..before.clone() });
        }
    }
}

/// Ends a move whose arrivals are trusted and whose destination can take writes. The leader may have left.
pub fn complete_move(draft: &Draft, topic: TopicId, partition: &mut Partition) {
    if !partition.is_moving() {
        return;
    }
    let remaining =
        || partition.replicas.iter().filter(|replica| replica.reassignment_role != ReassignmentRole::Leaving);
    // One that is about to be dropped from the in-sync set takes nobody's place.
    let has_arrived = |it: &Replica| {
        it.replica_state == ReplicaState::Trusted && draft.fitness(it.broker).may(Task::StoreWrites)
    };
    let arrived = remaining().all(|it| it.reassignment_role == ReassignmentRole::Staying || has_arrived(it));
    let able = remaining().filter(|replica| draft.can_lead(replica)).count();
    // Replicas that leave may be what keeps the partition at its topic's minimum.
    let with_leavers = partition.replicas.iter().filter(|replica| draft.can_lead(replica)).count();
    let minimum = draft.min_in_sync(topic, partition);
    let needed = if with_leavers >= minimum { minimum.max(2) } else { 2 };
    if arrived && able >= remaining().count().min(needed) {
        partition.replicas.retain(|replica| replica.reassignment_role != ReassignmentRole::Leaving);
        partition
            .replicas
            .iter_mut()
            .for_each(|replica| replica.reassignment_role = ReassignmentRole::Staying);
        partition.replicas.shrink_to_fit();
    }
}

fn elect(draft: &Draft, id: PartitionId, partition: &mut Partition) {
    let sitting = partition.leader.and_then(|leader| partition.replica(leader));
    let sitting = sitting.filter(|replica| draft.can_lead(replica)).map(|replica| replica.broker);
    // A leader that is no longer trusted counts among the replicas that could hold an election.
    partition.leader = sitting;
    partition.leader = match sitting {
        Some(leader) if draft.is_serving(leader) => sitting,
        Some(leader) => {
            let is_better =
                |fitness| fitness > draft.fitness(leader) && Fitness::may(fitness, Task::StoreWrites);
            successor(draft, id, partition, |broker| is_better(draft.fitness(broker))).or(sitting)
        }
        // A demoted broker that has made way for restarted replicas must not take the partition back before they elect.
        None => successor(draft, id, partition, |it| !health::must_make_way(draft, partition, it)),
    };
}

/// Drops the members that writes would wait for in vain, while enough live and trusted ones remain. A member
/// that is only slow, or a suspect that serves, is left to its leader, who sees how the others are doing. So is one
/// that is demoted for work that no write waits for, if the topic's minimum needs it.
fn shrink(draft: &Draft, topic: TopicId, partition: &mut Partition) {
    let able = partition.replicas.iter().filter(|replica| draft.can_lead(replica)).count();
    let Some(mut spare) = able.checked_sub(partition.lowest_min_isr()) else { return };
    let stores_writes = |replica: &Replica| {
        draft.can_lead(replica)
            && match draft.fitness(replica.broker) {
                Fitness::Stalled => {
                    draft.image().broker_state(replica.broker).is_some_and(BrokerState::can_store_writes)
                }
                fitness => fitness.may(Task::StoreWrites),
            }
    };
    for at in 0..partition.replicas.len() {
        let replica = &partition.replicas[at];
        let is_needed = || {
            partition.replicas.iter().filter(|it| stores_writes(it)).count()
                == draft.min_in_sync(topic, partition)
        };
        if !replica.is_in_sync()
            || partition.leader == Some(replica.broker)
            || draft.fitness(replica.broker).may(Task::StoreWrites)
            || stores_writes(replica) && is_needed()
        {
            continue;
        }
        if draft.can_lead(replica) {
            let Some(fewer) = spare.checked_sub(1) else { continue };
            spare = fewer;
        }
        partition.replicas[at].replica_state = ReplicaState::Behind;
    }
}

/// What a decision did to leaders, as the end of an event's sentence.
#[derive(Default)]
pub struct Tally {
    moved: usize,
    lost: usize,
}

impl Tally {
    pub fn add(&mut self, lead: Lead) {
        match lead {
            Lead::Kept => {}
            Lead::Moved => self.moved += 1,
            Lead::Lost => self.lost += 1,
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.moved > 0 {
            write!(f, "; {} moved", words::count(self.moved, "leader"))?;
        }
        if self.lost > 0 {
            write!(f, "; {} left without a leader", words::count(self.lost, "partition"))?;
        }
        Ok(())
    }
}
