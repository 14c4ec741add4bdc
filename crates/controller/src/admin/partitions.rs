//! An operator's requests about one partition.

use std::cmp::Reverse;

use shoal_base::{BrokerId, Offset, PartitionId};
use shoal_metadata::{
    Broker, Crowding, Floor, Image, Partition, Racks, ReassignmentRole, Record, RefusalKind, Replica,
    ReplicaState, Task,
};

use super::{Answer, check_assignment, find_partition, refuse};
use crate::draft::Draft;
use crate::recovery::{self, Reports};
use crate::repair::Room;
use crate::{disks, election_histories, floors, reassignment};

pub fn raise_floor(draft: &mut Draft, id: PartitionId, floor: Floor) -> Answer {
    find_partition(draft.image(), id)?;
    floors::raise(draft, id, floor);
    Ok(())
}

pub fn reassign(
    draft: &mut Draft,
    room: &mut Room,
    id: PartitionId,
    destination: Option<Vec<BrokerId>>,
) -> Answer {
    let mut before = find_partition(draft.image(), id)?;
    let destination = match destination {
        Some(brokers) => {
            check_assignment(draft.image(), &brokers)?;
            check_racks(draft.image(), &before, &brokers)?;
            book_room(room, id, &before, &brokers)?;
            draft.push(Record::PartitionsPinned(id.topic, id.index..id.index + 1));
            if before.load_leader.is_some() {
                draft.change(id, &before, Partition { load_leader: None, ..before.clone() });
                before = find_partition(draft.image(), id)?;
            }
            brokers
        }
        None if before.is_moving() => reassignment::original_assignment(draft.image(), id, &before),
        None => return refuse(RefusalKind::NoReassignment, "The partition is not being reassigned."),
    };
    reassignment::begin(draft, id, &before, &destination);
    // The whole move is now the operator's.
    if draft.image().election_history(id).is_some() {
        draft.edit_election_history(id, |election_history| election_history.stand_ins.clear());
    }
    Ok(())
}

/// A person may put replicas into any racks, and the balancer then leaves them. But a change of the replication factor must not
/// crowd one rack for good because another is away for now, as it would by any tool that chooses among the brokers that serve.
fn check_racks(image: &Image, before: &Partition, destination: &[BrokerId]) -> Answer {
    let earlier = Vec::from_iter(before.destination());
    if earlier.len() == destination.len() {
        return Ok(());
    }
    let (had, has) =
        (|it: &&Broker| earlier.contains(&it.id()), |it: &&Broker| destination.contains(&it.id()));
    let is_passed_over = |it: &Crowding| {
        let is_new =
            it.crowded.iter().any(|it| has(it) && !had(it)) || it.spared.iter().any(|it| had(it) && !has(it));
        is_new && it.spared.iter().all(|it| has(it) || !it.may(Task::FillGap))
    };
    let racks = Racks::of(image);
    let Some(Crowding { crowded, spared }) = racks.crowdings(destination).into_iter().find(is_passed_over)
    else {
        return Ok(());
    };
    let (crowded, spared) = (crowded[0].rack(), spared[0].rack());
    let message = format!(
        "Rack {crowded} would keep a replica that belongs in rack {spared}, which is out of service; wait for it, or drain its brokers."
    );
    refuse(RefusalKind::InvalidAssignment, message)
}

/// A broker that has not reported, as when it is down, is taken at the operator's word. If its report then shows
/// too little room, the move is called off.
fn book_room(room: &mut Room, id: PartitionId, before: &Partition, destination: &[BrokerId]) -> Answer {
    let added = || destination.iter().copied().filter(|&broker| before.replica(broker).is_none());
    if let Some(broker) = added().find(|&broker| room.is_too_large(id, broker)) {
        let message = format!(
            "The disk of broker {broker} would be over {}% full; make room, or raise move.max.disk.percent.",
            room.percent
        );
        return refuse(RefusalKind::InvalidAssignment, message);
    }
    added().for_each(|broker| room.book(id, broker));
    Ok(())
}

pub fn elect_preferred(draft: &mut Draft, id: PartitionId) -> Answer {
    let before = find_partition(draft.image(), id)?;
    let first = before.replicas[0];
    if before.leader == Some(first.broker) {
        return refuse(RefusalKind::ElectionNotNeeded, "The preferred replica already leads.");
    }
    if first.replica_state != ReplicaState::Trusted || !draft.is_serving(first.broker) {
        let message =
            format!("Broker {} is down, full, demoted or not in sync; try again later.", first.broker);
        return refuse(RefusalKind::PreferredUnavailable, message);
    }
    if draft.owes_compaction(id, first.broker) {
        let message =
            format!("Broker {} must compact its copy before it can serve it; try again later.", first.broker);
        return refuse(RefusalKind::PreferredUnavailable, message);
    }
    draft.change(id, &before, Partition { leader: Some(first.broker), load_leader: None, ..before.clone() });
    Ok(())
}

pub fn elect_unvouched(draft: &mut Draft, reports: &Reports, id: PartitionId, up: &[BrokerId]) -> Answer {
    let image = draft.image();
    let before = find_partition(image, id)?;
    if before.leader.is_some() {
        return refuse(RefusalKind::ElectionNotNeeded, "The partition has a leader.");
    }
    if let Some(gone) = up.iter().find(|&&broker| !image.is_live(broker)) {
        let message =
            format!("Broker {gone} has gone down, so more may be at risk than was said; look again.");
        return refuse(RefusalKind::InvalidAssignment, message);
    }
    // A log that is left over from a removed replica stands as one that is out of sync, and on its way out.
    let mut copies = before.replicas.clone();
    for broker in image.strays(id).map(|(broker, _)| broker).chain(reports.reporters(image, id)) {
        if copies.iter().all(|copy| copy.broker != broker) {
            copies.push(Replica::new(broker, ReplicaState::Behind, ReassignmentRole::Leaving));
        }
    }
    let live = || copies.iter().filter(|replica| image.is_live(replica.broker));
    let merit = |replica: &Replica| {
        let report = reports.of(image, id, replica.broker);
        let is_blank = replica.missing_disk.is_some() || report.is_some_and(|report| report.is_blank());
        (replica.is_in_sync() && !is_blank, report.map(|report| report.reach()), replica.is_in_sync())
    };
    let Some(mut best) = live().min_by_key(|replica| Reverse(merit(replica))) else {
        return refuse(RefusalKind::PreferredUnavailable, "No replica of the partition is up; start one.");
    };
    // The record says only what a copy once held. What it reports is what it holds, and so counts for more.
    let reach = |replica: &Replica| reports.of(image, id, replica.broker).map(|report| report.reach());
    for rival in live() {
        if reach(best).is_some() && reach(rival) > reach(best) {
            best = rival;
        }
    }
    if let Some(broker) = reports.overtaker(image, id, best.broker) {
        best = live().find(|it| it.broker == broker).expect("whoever has reported has a copy");
    }
    let is_awaited = |it: &&Replica| match it.broker == best.broker {
        true => before.replica(it.broker).is_none() && reach(it).is_none(),
        false => !draft.is_demoted(it.broker) && reach(it).is_none(),
    };
    if let Some(silent) = live().find(is_awaited).map(|replica| replica.broker) {
        let message = format!("Broker {silent} has not said how far its log reaches; try again, or stop it.");
        return refuse(RefusalKind::PreferredUnavailable, message);
    }
    // From here on the winner's log is the truth, and no other is known to match it.
    // Nor is it known which epochs the absent ones have seen.
    let mut after = Partition { epoch: recovery::leap_past(draft, before.epoch), ..before.clone() };
    for replica in after.replicas.iter_mut().filter(|replica| replica.is_in_sync()) {
        replica.replica_state = ReplicaState::Suspect;
    }
    if before.replica(best.broker).is_none() {
        bring_back(&mut after, best.broker);
    }
    // Committed records are the same in every log, unless a decision that parted their histories has been forgotten.
    let report =
        reports.of(image, id, best.broker).filter(|it| it.stamp < Some(before.epoch) && !it.is_blank());
    // Where a recovery that the winner has missed has parted them, the other logs may have committed other records.
    let parted_from = report.and_then(|it| image.election_history(id)?.parted_from(it.stamp?, before.epoch));
    let committed = report.map_or(0, |it| it.committed).min(parted_from.unwrap_or(Offset::MAX));
    let others = reports.all_of(image, id);
    report.iter().for_each(|winner| floors::even_out(draft, id, winner, &others));
    before.in_sync().for_each(|broker| disks::end_doubt(draft, broker));
    let epoch = reports.crown(draft, id, &before, after, best.broker);
    draft.edit_election_history(id, |election_history| election_history.add_override(epoch, committed));
    report.iter().for_each(|winner| election_histories::recall_promise(draft, id, winner, &others));
    Ok(())
}

/// Gives a broker its replica again, until the others have caught up with it. A single copy needs no second to take writes,
/// so its move begins anew.
fn bring_back(partition: &mut Partition, broker: BrokerId) {
    let is_single = partition.lowest_min_isr() == 1;
    if is_single {
        partition.replicas.iter_mut().for_each(|replica| replica.replica_state = ReplicaState::Behind);
    }
    partition.replicas.push(Replica::new(broker, ReplicaState::Suspect, ReassignmentRole::Leaving));
    if is_single {
        reassignment::start_from_the_arrival(partition);
    }
}
