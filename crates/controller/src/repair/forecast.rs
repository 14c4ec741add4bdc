//! Finding out, before a broker is lost, that the others would have no room for its replicas.

use shoal_base::{BrokerId, PartitionId};
use shoal_metadata::{Partition, Record};

use super::mover::{Mover, without};
use crate::draft::Draft;
use crate::layout::HostIndex;
use crate::words;

/// A warning ends only once the replicas would fit with so much of each disk to spare, since retention makes
/// the disks' use go up and down.
const PERCENT_TO_SPARE: u64 = 3;

/// Puts on record which brokers could not be rebuilt or drained for lack of room.
pub fn review(draft: &mut Draft, mover: &Mover) {
    let image = draft.image().clone();
    let is_unheard = |id| image.is_live(id) && mover.room.spare(id, 0).is_none();
    if mover.layout.hosts.iter().any(|host| is_unheard(host.id)) {
        return;
    }
    let mut held = vec![Vec::new(); mover.layout.hosts.len()];
    for (id, partition) in image.partitions().filter(|&(id, _)| mover.room.size(id) > 0) {
        mover.layout.seats(partition.destination()).iter().for_each(|&seat| held[seat].push((id, partition)));
    }
    let (mut raised, mut ended) = (Vec::new(), Vec::new());
    for (seat, broker) in image.brokers().enumerate() {
        let percent = mover.room.percent - if broker.is_irreplaceable { PERCENT_TO_SPARE } else { 0 };
        let is_irreplaceable = !would_fit(draft, mover, seat, &held[seat], percent);
        if is_irreplaceable != broker.is_irreplaceable {
            draft.push(Record::RoomForecast(broker.id(), is_irreplaceable));
            if is_irreplaceable { &mut raised } else { &mut ended }.push(broker.id());
        }
    }
    if !raised.is_empty() {
        draft.note_trouble(format!("there is no room to rebuild the copies of {}", words::brokers(&raised)));
    }
    if !ended.is_empty() {
        draft.note(format!("there is room again to rebuild the copies of {}", words::brokers(&ended)));
    }
}

/// Whether each of these replicas that the racks allow to leave the seat would find a disk.
fn would_fit(
    draft: &Draft,
    mover: &Mover,
    from: HostIndex,
    replicas: &[(PartitionId, &Partition)],
    percent: u64,
) -> bool {
    let spare = |id: BrokerId| mover.room.spare(id, percent).filter(|_| draft.image().is_live(id));
    let mut hosts = vec![Vec::new(); mover.racks.len()];
    for (seat, host) in mover.layout.hosts.iter().enumerate().filter(|(_, host)| !host.draining) {
        hosts[host.rack].extend(spare(host.id).map(|spare| (seat, spare)));
    }
    let total: u64 = replicas.iter().map(|&(id, _)| mover.room.size(id)).sum();
    if hosts.iter().flatten().all(|&(seat, spare)| seat == from || spare >= total) {
        return true;
    }
    replicas.iter().all(|&(id, partition)| {
        let (group, size) = (mover.layout.seats(partition.destination()), mover.room.size(id));
        let mut has_host = false;
        for rack in mover.best_racks(&without(&group, from)) {
            for (_, spare) in hosts[rack].iter_mut().filter(|(seat, _)| !group.contains(seat)) {
                has_host = true;
                if size <= *spare {
                    *spare -= size;
                    return true;
                }
            }
        }
        !has_host
    })
}
