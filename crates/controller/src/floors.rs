//! Records that one replica has deleted must not return with a leader that has not heard of it.

use shoal_base::{BrokerId, LeaderEpoch, PartitionId, mark};
use shoal_metadata::{Floor, LogReport, Record};

use crate::draft::Draft;
use crate::tiers;

/// Ignores a floor that is covered by one on record.
pub fn raise(draft: &mut Draft, id: PartitionId, floor: Floor) {
    let known = draft.image().topic(id.topic).map_or(&[][..], |topic| topic.floors_of(id.index));
    if floor.offset > 0 && !known.iter().any(|known| known.covers(floor, draft.image().election_history(id)))
    {
        draft.push(Record::FloorRaised(id, floor));
    }
}

/// Only the present leader is believed, since a former one's offsets may be of another history.
pub fn hear(draft: &mut Draft, leader: BrokerId, deleted: &[(PartitionId, LeaderEpoch, Floor)]) {
    for &(id, epoch, floor) in deleted {
        if draft.image().partition(id).is_some_and(|it| it.leader == Some(leader) && it.epoch == epoch) {
            raise(draft, id, floor);
        }
    }
}

/// For an election among restarted replicas, whose winner may have an old disk. It takes a record only where
/// their starts differ, which outside of such accidents they do for a few milliseconds at a time.
pub fn even_out(draft: &mut Draft, id: PartitionId, winner: &LogReport, reports: &[LogReport]) {
    recall_tier_start(draft, id, winner, reports);
    for report in reports.iter().filter(|report| report.start > winner.start && report.stamp <= winner.stamp)
    {
        // The stamp keeps the floor from covering what later leaders wrote at the same offsets.
        if let Some(epoch) = report.stamp {
            mark!("controller: an election's winner has missed a deletion");
            raise(draft, id, Floor { offset: report.start, epoch });
        }
    }
}

/// Metadata that has gone back would have the winner serve deleted records from the object store.
///
/// A tier's start names no epoch. So a log is believed only if the winner has no record of a later epoch than it has agreed
/// with, since those may have taken the deleted offsets. A winner that has such records has seen the deletion itself.
fn recall_tier_start(draft: &mut Draft, id: PartitionId, winner: &LogReport, reports: &[LogReport]) {
    let image = draft.image();
    let reach = |report: &LogReport| {
        let (epoch, winners) = (report.stamp.max(report.last_epoch)?, winner.last_epoch?);
        let floor = Floor { offset: report.tier_start.min(winner.end), epoch };
        (winners <= epoch).then(|| floor.reach(winners, image.election_history(id)))
    };
    let start = reports.iter().filter_map(reach).max().filter(|_| image.is_tiered(id.topic));
    if let Some((offset, partition)) = start.zip(image.partition(id)) {
        _ = tiers::delete_records(draft, id, Floor { offset, epoch: partition.epoch });
    }
}
