//! After a take-over, nothing on record says which of the older records the cluster still has. So leaders tell the
//! controller, and a log that cannot be compared with theirs waits for that before it takes any record for lost.

use shoal_base::PartitionId;
use shoal_metadata::Request;

use crate::Replicas;
use crate::role::Role;
use crate::safekeeping::PastOf;

impl Replicas {
    /// To be called with each state of a partition of ours.
    pub(crate) fn note_take_over(&mut self, id: PartitionId) {
        if self.cx.image.lineage(id).is_some_and(|lineage| lineage.has_take_over_after(None)) {
            self.taken_over.insert(id);
        }
    }

    /// To be called about twice a second. Returns what to tell the controller.
    pub fn review_inheritance(&mut self) -> Option<Request> {
        let (cx, mut news) = (&mut self.cx, Vec::new());
        self.taken_over.retain(|&id| match (self.roles.get_mut(&id), cx.image.lineage(id)) {
            (Some(Role::Leader(leader)), Some(lineage)) => {
                let log = cx.log(id);
                let unrecorded =
                    lineage.unrecorded_inheritance(&PastOf(log), leader.acknowledged.max(log.start()));
                news.extend(unrecorded.iter().map(|inheritance| (id, leader.epoch, inheritance.clone())));
                !unrecorded.is_empty() || !lineage.is_final()
            }
            (Some(Role::Follower(follower)), Some(lineage)) => {
                let is_pending = lineage.awaits_inheritance();
                if !is_pending && follower.is_setting_aside() {
                    follower.open_session(cx);
                }
                is_pending
            }
            _ => false,
        });
        (!news.is_empty()).then_some(Request::ReportInheritance(news))
    }
}
