//! What brokers tell of the logs that a partition's lineage is about.

use shoal_base::{BrokerId, LeaderEpoch, PartitionId};
use shoal_metadata::Inheritance;

use crate::draft::Draft;

/// The epochs keep a late report from being taken for one about a later removal.
pub fn hear_dropped(draft: &mut Draft, broker: BrokerId, dropped: &[(PartitionId, LeaderEpoch)]) {
    for &(id, epoch) in dropped {
        if draft.image().leftovers(id).any(|leftover| leftover == (broker, epoch)) {
            draft.edit_lineage(id, |lineage| {
                lineage.end_leftover(broker);
                lineage.end_absence(broker);
            });
        }
    }
}

/// Only the present leader is believed, since a former one's log may be of another history.
pub fn hear_inheritance(
    draft: &mut Draft,
    leader: BrokerId,
    news: &[(PartitionId, LeaderEpoch, Inheritance)],
) {
    for &(id, epoch, inheritance) in news {
        if draft.image().partition(id).is_some_and(|it| it.leader == Some(leader) && it.epoch == epoch) {
            draft.edit_lineage(id, |lineage| lineage.note_inheritance(inheritance));
        }
    }
}
