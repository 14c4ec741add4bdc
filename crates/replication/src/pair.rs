//! What a replica knows of the last writes, which `one.round.acks.enable` lets be acknowledged before it hears that they are committed.
//!
//! - **In memory it keeps its [`Pair`].** A follower confirms a record only once its leader has said that it has synced it too.
//!   So all that was acknowledged is known to be on two disks, and a replica that is left alone can serve it.
//! - **On its disk it keeps a waiver,** which says that it let writes be acknowledged that early. If an election does without
//!   it, it then raises an alarm for records that it cannot tell from acknowledged ones.
//!
//! `shoal_model::replicas` and `shoal_model::waivers` check these rules.

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, Incarnation, LeaderEpoch, Offset, PartitionId};
use shoal_metadata::ReassignmentRole;
use shoal_storage::Log;

use crate::context::Context;

/// The log is synced this far, with the stamp of this epoch, both here and by this run of that epoch's leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pair {
    pub epoch: LeaderEpoch,
    pub end: Offset,
    pub with: BrokerId,
    pub run: Incarnation,
}

impl Pair {
    pub fn rank(self) -> (LeaderEpoch, Offset) {
        (self.epoch, self.end)
    }

    /// Whether it has records that may have been acknowledged, and that the log does not know to be committed.
    pub fn matters_to(&self, log: &Log) -> bool {
        self.end.min(log.acknowledged_within()) > log.committed()
    }
}

impl Context {
    /// Whether acknowledgements need not wait until this replica has synced their high watermark. They must if a leader may be
    /// elected without an operator's word, and without this log as a candidate: under `auto.gone.after.ms`, or once it is removed.
    pub fn waives(&self, id: PartitionId) -> bool {
        let ours = self.image.partition(id).and_then(|partition| partition.replica(self.me.id));
        self.image.settings().takes_one_round()
            && ours.is_some_and(|it| it.reassignment_role != ReassignmentRole::Leaving)
    }

    /// Records the waiver, or ends it. Nothing beyond `acknowledged_within` can any more be acknowledged by an earlier one.
    pub fn note_waiver(&mut self, id: PartitionId, acknowledged_within: Offset) -> bool {
        let waives = self.waives(id);
        let until = if waives { Offset::MAX } else { self.log(id).waived_until().min(acknowledged_within) };
        self.store.waive(id, until);
        waives
    }
}
