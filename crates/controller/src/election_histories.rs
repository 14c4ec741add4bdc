//! What brokers tell of the logs that a partition's election history is about.

use std::slice;

use shoal_base::{BrokerId, LeaderEpoch, Offset, PartitionId};
use shoal_metadata::{ElectionHistory, LogReport, Skip};

use crate::draft::Draft;

/// The epochs keep a late report from being taken for one about a later removal.
pub fn hear_dropped(draft: &mut Draft, broker: BrokerId, dropped: &[(PartitionId, LeaderEpoch)]) {
    for &(id, epoch) in dropped {
        if draft.image().strays(id).any(|stray| stray == (broker, epoch)) {
            draft.edit_election_history(id, |election_history| election_history.end_stray(broker));
        }
    }
}

/// Tombstones age only once every in-sync replica has promised to serve no value that they replaced. A winner that has
/// promised less than another may have an old disk, so it is bound to as much. Only committed records of its own history count.
pub fn recall_promise(draft: &mut Draft, id: PartitionId, winner: &LogReport, reports: &[LogReport]) {
    let election_history = draft.image().election_history(id);
    let owed_to = |report: &LogReport| {
        let stamps = report.stamp.zip(winner.stamp).filter(|(its, winners)| its <= winners)?;
        let shared_before =
            election_history.and_then(|it| it.parted_from(stamps.0, stamps.1)).unwrap_or(winner.end);
        Some(report.promised.min(report.committed).min(shared_before).min(winner.end))
    };
    let owed = reports.iter().filter_map(owed_to).max();
    let forgotten = owed.filter(|&owed| owed > winner.promised.max(winner.start)).unwrap_or(0);
    // The last winner may have crashed before it synced what it owed, and whoever had made that promise may be gone.
    let on_record = election_history.map_or(0, |it| it.forgotten_promise);
    let forgotten = forgotten.max(on_record.min(winner.end));
    if forgotten != on_record {
        draft.edit_election_history(id, |election_history| election_history.forgotten_promise = forgotten);
    }
}

/// Binds every later leader, also a forced one that was away while the tombstones aged.
pub fn record_promises(draft: &mut Draft, leader: BrokerId, promises: &[(PartitionId, LeaderEpoch, Offset)]) {
    for &(id, epoch, before) in promises {
        if draft.image().partition(id).is_some_and(|it| it.leader == Some(leader) && it.epoch == epoch) {
            draft.edit_election_history(id, |it| it.forgotten_promise = it.forgotten_promise.max(before));
        }
    }
}

/// Any log is believed. A skip names its records' epochs, so it hides none of another history.
pub fn recall_skips(draft: &mut Draft, skips: &[(PartitionId, Skip)]) {
    for (id, skip) in skips {
        let image = draft.image();
        if image.partition(*id).is_some()
            && image.forgotten_skips(*id, slice::from_ref(skip)).next().is_some()
        {
            draft.edit_election_history(*id, |election_history| election_history.add_skip(skip.clone()));
        }
    }
}

pub fn sum_up(draft: &mut Draft, id: PartitionId) {
    let image = draft.image();
    if image.election_history(id).is_some_and(ElectionHistory::has_old_recoveries)
        && image.may_forget_history(id)
    {
        draft.edit_election_history(id, ElectionHistory::sum_up_old_recoveries);
    }
}
