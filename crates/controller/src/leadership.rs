//! What follows for a partition from the state of its brokers: who leads, and who leaves the in-sync set.

use std::cmp::Reverse;
use std::fmt;

use shoal_base::{BrokerId, LeaderEpoch, PartitionId};
use shoal_metadata::{Fitness, Motion, Partition, Standing, Task};

use crate::draft::{Candidate, Draft, Lead};
use crate::words;

/// Restores the rule that a leader is live and trusted, then lets go of whatever replicas it safely can.
pub fn settle(draft: &Draft, partition: &mut Partition) {
    complete_move(draft, partition);
    elect(draft, partition);
    // After a blackout the members that would remain only look live. If one of them never came back, the
    // member dropped here would be missed as the second witness. Leaders, who hear them, may still shrink.
    if !draft.history.is_after_blackout(draft.now()) {
        shrink(draft, partition);
    }
}

/// The best leader among the `allowed` brokers. Counting what each has gained spreads a dead broker's load.
pub fn successor(
    draft: &Draft,
    partition: &Partition,
    allowed: impl Fn(BrokerId) -> bool,
) -> Option<BrokerId> {
    let able = partition.replicas.iter().filter(|replica| draft.can_lead(replica) && allowed(replica.broker));
    let ranked = able.filter_map(|replica| {
        let Candidate { fitness, gained } = draft.candidate(replica.broker)?;
        let is_leaving = replica.motion == Motion::Leaving;
        let is_second_choice = partition.load_leader != Some(replica.broker);
        Some(((Reverse(fitness), is_leaving, is_second_choice, gained), replica.broker))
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
fn complete_move(draft: &Draft, partition: &mut Partition) {
    if !partition.is_moving() {
        return;
    }
    let remaining = || partition.replicas.iter().filter(|replica| replica.motion != Motion::Leaving);
    let arrived = remaining().all(|it| it.motion == Motion::Staying || it.standing == Standing::Trusted);
    let able = remaining().filter(|replica| draft.can_lead(replica)).count();
    if arrived && able >= remaining().count().min(2) {
        partition.replicas.retain(|replica| replica.motion != Motion::Leaving);
        partition.replicas.iter_mut().for_each(|replica| replica.motion = Motion::Staying);
        partition.replicas.shrink_to_fit();
    }
}

fn elect(draft: &Draft, partition: &mut Partition) {
    let sitting = partition.leader.and_then(|leader| partition.replica(leader));
    let sitting = sitting.filter(|replica| draft.can_lead(replica)).map(|replica| replica.broker);
    partition.leader = match sitting {
        Some(leader) if draft.is_serving(leader) => sitting,
        Some(leader) => {
            let is_better =
                |fitness| fitness > draft.fitness(leader) && Fitness::may(fitness, Task::StoreWrites);
            successor(draft, partition, |broker| is_better(draft.fitness(broker))).or(sitting)
        }
        None => successor(draft, partition, |_| true),
    };
}

/// Drops the members that writes would wait for in vain, while enough live and trusted ones remain. A member
/// that is only slow, or a suspect that serves, is left to its leader, who sees how the others are doing.
fn shrink(draft: &Draft, partition: &mut Partition) {
    let able = partition.replicas.iter().filter(|replica| draft.can_lead(replica)).count();
    let Some(mut spare) = able.checked_sub(partition.least_in_sync()) else { return };
    for replica in &mut partition.replicas {
        if !replica.is_in_sync()
            || partition.leader == Some(replica.broker)
            || draft.fitness(replica.broker).may(Task::StoreWrites)
        {
            continue;
        }
        if draft.can_lead(replica) {
            let Some(fewer) = spare.checked_sub(1) else { continue };
            spare = fewer;
        }
        replica.standing = Standing::Behind;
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
