//! Whether a log may be vouched for, as far as [damage](crate::damage) and [verification](crate::verification) go.

use std::ops::Range;

use shoal_base::{Offset, PartitionId};
use shoal_metadata::ReassignmentRole;

use crate::context::Context;

impl Context {
    /// Whether the log lacks anything that another copy may have. What has raised an alarm does not count against it.
    pub fn needs_repairing(&self, id: PartitionId) -> bool {
        let is_lost = |ours: &Range<Offset>| {
            self.image.lost_offsets(id).any(|lost| lost.start <= ours.start && ours.end <= lost.end)
        };
        self.log(id).damage().any(|ours| !is_lost(&ours))
    }

    /// Whether no leader may vouch for this log, since it lacks or may lack something that another copy has.
    pub fn may_need_repairing(&self, id: PartitionId) -> bool {
        self.needs_repairing(id)
            || self.log(id).is_outdated()
            || !self.disk.store.is_sound(id) && self.is_arriving(id)
    }

    pub fn is_arriving(&self, id: PartitionId) -> bool {
        let ours = self.image.partition(id).and_then(|it| it.replica(self.me.id));
        ours.is_some_and(|replica| {
            replica.reassignment_role == ReassignmentRole::Arriving && !replica.is_in_sync()
        })
    }
}
