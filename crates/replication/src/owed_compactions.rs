//! Tells the controller which logs must be compacted before they can be read, so that it lets others lead meanwhile.

use shoal_base::PartitionId;
use shoal_metadata::Request;

use crate::Replicas;
use crate::context::Context;

impl Context {
    /// The report leaves with the next poll, and so before the sync that lets a leader vouch for the log.
    pub fn report_if_compaction_is_owed(&mut self, id: PartitionId) {
        let log = self.log(id);
        self.owed_compactions.extend(log.must_compact_first(log.start()).then_some(id));
    }
}

impl Replicas {
    /// To be called twice a second, since the controller soon forgets.
    pub fn report_owed_compactions(&mut self) {
        self.roles.keys().for_each(|&id| self.cx.report_if_compaction_is_owed(id));
    }

    pub(crate) fn take_owed_compactions(&mut self) -> Option<Request> {
        let owed = std::mem::take(&mut self.cx.owed_compactions);
        (!owed.is_empty()).then_some(Request::ReportOwedCompactions(owed))
    }
}
