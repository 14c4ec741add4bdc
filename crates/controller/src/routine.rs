//! In-sync proposals that no write waits for. When a rack returns there is one for every partition.
//!
//! Every broker applies every entry, and copies each page of its image that the entry touches. Leaders send
//! proposals that are scattered over all pages. So they are gathered here, and then decided on in one pass in the
//! order of their partitions. A pass is cut into entries, between which the controller is heard from.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{Moment, PartitionId, Sender, mark};
use shoal_metadata::{Image, InSyncProposal};

use crate::draft::RECORDS_WORTH_A_COMMIT;

/// How long the first proposal waits for company.
pub const ROUTINE_WAIT: Duration = Duration::from_millis(20);
/// The rest between two passes, for each partition of the cluster. It is about a hundred times what copying the
/// image costs a broker.
const REST_PER_PARTITION: Duration = Duration::from_micros(5);

#[derive(Default)]
pub struct RoutineProposals {
    /// A proposal that is repeated is kept once, so the partitions bound this.
    proposals: BTreeMap<PartitionId, (Sender, InSyncProposal)>,
    due: Option<Moment>,
    /// Where the pass that is under way goes on.
    resume_at: Option<PartitionId>,
    rest_until: Moment,
}

impl RoutineProposals {
    pub fn add(&mut self, now: Moment, from: Sender, proposal: InSyncProposal) {
        self.due.get_or_insert((now + ROUTINE_WAIT).max(self.rest_until));
        self.proposals.insert(proposal.partition, (from, proposal));
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.due
    }

    /// Those for the next entry.
    pub fn take(&mut self, now: Moment, image: &Image) -> Vec<(Sender, InSyncProposal)> {
        let Some((&first, _)) = self.proposals.first_key_value().filter(|_| self.due <= Some(now)) else {
            return Vec::new();
        };
        let from = self.resume_at.unwrap_or(first);
        let ahead = self.proposals.extract_if(from.., |_, _| true).map(|(_, proposal)| proposal);
        let taken = ahead.take(RECORDS_WORTH_A_COMMIT.get()).collect();
        self.resume_at = self.proposals.range(from..).next().map(|(&next, _)| next);
        mark!("controller: a pass over routine proposals takes several entries", if self.resume_at.is_some());
        if self.resume_at.is_none() {
            self.rest_until = now + REST_PER_PARTITION * image.partition_count() as u32;
            self.due = (!self.proposals.is_empty()).then_some(self.rest_until);
        }
        taken
    }
}
