//! What a leader has asked of the controller. It only ever proposes: the in-sync set changes when the metadata says so.

use shoal_base::{BrokerId, Incarnation, PartitionId};
use shoal_metadata::InSyncProposal;
use smallvec::SmallVec;

use crate::context::Asked;

#[derive(Default)]
pub struct Proposer {
    /// Of the metadata that the leader's followers reflect.
    version: u32,
    /// Stands until the metadata shows a later version, since until then it may still take effect.
    pub proposal: Option<Box<InSyncProposal>>,
    pub asked: Asked,
}

impl Proposer {
    /// Returns whether the version is new, which settles any proposal.
    pub fn settle(&mut self, version: u32) -> bool {
        let settled = self.version != version;
        if settled {
            (self.version, self.proposal) = (version, None);
        }
        settled
    }

    pub fn propose(&mut self, partition: PartitionId, members: SmallVec<[(BrokerId, Incarnation); 3]>) {
        assert!(self.proposal.is_none(), "a proposal that may still take effect is not replaced");
        self.proposal = Some(Box::new(InSyncProposal { partition, version: self.version, members }));
        self.asked = Asked::default();
    }
}
