//! Moving a partition's copies: the new ones arrive first, and the old ones leave once they can be spared.
//! [`leadership::settle`] notices when that is. If none arrives, a copy that stays must first have been read through.

use std::collections::BTreeMap;

use shoal_base::{BrokerId, PartitionId};
use shoal_metadata::{Image, Partition, ReassignmentRole, Replica, ReplicaState};

use crate::draft::Draft;
use crate::leadership;

/// Heads for `destination`, in place of any move under way. To cancel is to head for where it began.
pub fn begin(draft: &mut Draft, id: PartitionId, before: &Partition, destination: &[BrokerId]) {
    let wanted = destination.iter().map(|&broker| match before.replica(broker) {
        Some(&replica) if replica.reassignment_role == ReassignmentRole::Arriving => replica,
        Some(&replica) => Replica { reassignment_role: ReassignmentRole::Staying, ..replica },
        None => Replica::new(broker, ReplicaState::Behind, ReassignmentRole::Arriving),
    });
    // An arrival that is already in sync may be one of the two that hold a write, so it leaves as any other.
    let unwanted = (before.replicas.iter())
        .filter(|replica| !destination.contains(&replica.broker))
        .filter(|replica| replica.reassignment_role != ReassignmentRole::Arriving || replica.is_in_sync())
        .map(|&replica| Replica { reassignment_role: ReassignmentRole::Leaving, ..replica });
    let load_leader = before.load_leader.filter(|broker| destination.contains(broker));
    let mut after = Partition { replicas: wanted.chain(unwanted).collect(), load_leader, ..*before };
    if after.in_sync().count() < after.lowest_min_isr() {
        start_from_the_arrival(&mut after);
    }
    leadership::settle(draft, id, &mut after);
    let began = original_assignment(draft.image(), id, before);
    let shows_it = |shown: Vec<_>| shown.len() == began.len() && shown.iter().all(|it| began.contains(it));
    let hidden = (after.is_moving() && !shows_it(origin(&after))).then_some(began);
    if hidden
        != draft.image().election_history(id).and_then(|election_history| election_history.origin.clone())
    {
        draft.edit_election_history(id, |election_history| election_history.origin = hidden);
    }
    if draft
        .image()
        .election_history(id)
        .is_some_and(|election_history| !election_history.stand_ins.is_empty())
    {
        let mut lasting = stand_ins(draft.image(), id, before);
        lasting.retain(|&to, &mut old| is_standing_in(&after, to, old));
        draft.edit_election_history(id, |election_history| election_history.stand_ins = lasting);
    }
    if after != *before {
        draft.change(id, before, after);
    }
}

/// The arrivals that have joined an operator's move and have yet to catch up, each with the old replica for which it stands in.
pub fn stand_ins(image: &Image, id: PartitionId, partition: &Partition) -> BTreeMap<BrokerId, BrokerId> {
    let recorded =
        image.election_history(id).into_iter().flat_map(|election_history| &election_history.stand_ins);
    recorded.map(|(&to, &old)| (to, old)).filter(|&(to, old)| is_standing_in(partition, to, old)).collect()
}

/// To be called once the move heads for `to`.
pub fn note_stand_in(draft: &mut Draft, id: PartitionId, to: BrokerId, old: BrokerId) {
    if draft.image().partition(id).is_some_and(|partition| is_standing_in(partition, to, old)) {
        draft.edit_election_history(id, |election_history| _ = election_history.stand_ins.insert(to, old));
    }
}

fn is_standing_in(partition: &Partition, to: BrokerId, old: BrokerId) -> bool {
    partition
        .replica(to)
        .is_some_and(|it| it.reassignment_role == ReassignmentRole::Arriving && !it.is_in_sync())
        && partition.replica(old).is_some_and(|it| it.reassignment_role == ReassignmentRole::Leaving)
}

/// Ends the moves that only take copies away, now that one which stays is known to be sound.
pub fn hear_verified(draft: &mut Draft, broker: BrokerId, verified: &[(PartitionId, u32)]) {
    for &(id, version) in verified {
        let current =
            draft.image().partition(id).filter(|it| it.version == version && it.awaits_word_of(broker));
        let Some(before) = current.cloned() else { continue };
        let mut after = before.clone();
        leadership::complete_move(draft, id.topic, &mut after);
        if after != before {
            leadership::settle(draft, id, &mut after);
            draft.change(id, &before, after);
        }
    }
}

/// A single copy has fallen behind an arrival, which alone holds the writes and is now to leave. Counted as two
/// copies, they would need a second report for an election, and only one is in sync to give any.
pub fn start_from_the_arrival(partition: &mut Partition) {
    partition
        .replicas
        .retain(|replica| replica.is_in_sync() || replica.reassignment_role != ReassignmentRole::Leaving);
    for replica in partition.replicas.iter_mut().filter(|replica| !replica.is_in_sync()) {
        replica.reassignment_role = ReassignmentRole::Arriving;
    }
}

/// What a cancellation returns to. Unlike [`origin`], it has no arrival that got in sync and was then not wanted.
pub fn original_assignment(image: &Image, id: PartitionId, partition: &Partition) -> Vec<BrokerId> {
    let recorded = image.election_history(id).and_then(|election_history| election_history.origin.clone());
    let is_current =
        |brokers: &Vec<_>| partition.is_moving() && brokers.iter().all(|&it| partition.replica(it).is_some());
    recorded.filter(is_current).unwrap_or_else(|| origin(partition))
}

pub fn origin(partition: &Partition) -> Vec<BrokerId> {
    let original =
        partition.replicas.iter().filter(|replica| replica.reassignment_role != ReassignmentRole::Arriving);
    original.map(|replica| replica.broker).collect()
}
