//! What brokers tell of the logs that a partition's election history is about.

use shoal_base::{BrokerId, LeaderEpoch, PartitionId};
use shoal_metadata::LogReport;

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
