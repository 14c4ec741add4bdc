//! What the controller must record, so that every replica deletes the same records.

use shoal_base::{LeaderEpoch, Offset, PartitionId};
use shoal_metadata::{ElectionHistory, Floor};
use shoal_replication::Refusal;

use crate::ReplicaHandle;

pub struct Deletion {
    pub floor: Floor,
    /// One for the records from before each unvouched election.
    pub earlier: Vec<Floor>,
    /// Where the log will then start.
    pub start: Offset,
}

impl ReplicaHandle {
    /// For the records before an offset that is at most the high watermark. It changes nothing.
    pub fn plan_deletion(&self, partition: PartitionId, before: Offset) -> Result<Deletion, Refusal> {
        let replicas = self.deciders.of(partition);
        let leading = replicas.leading(partition)?;
        if let Some(remote) = leading.log.remote() {
            // Every leader goes on from what its predecessors have uploaded, so only the present one's word is needed.
            let floor = Floor { offset: before.max(remote.start), epoch: leading.epoch };
            let start = floor.offset.max(leading.log.kept_from());
            return Ok(Deletion { floor, earlier: Vec::new(), start });
        }
        let offset = before.max(leading.log.start());
        let floor = Floor { offset, epoch: leading.log.epoch_at(offset - 1).unwrap_or(leading.epoch) };
        // A floor does not reach across an unvouched election, since other logs may have other records there. Ours is
        // the witness that the records from before it led up to the floor.
        let partings = replicas
            .image()
            .election_history(partition)
            .into_iter()
            .flat_map(ElectionHistory::recovery_epochs);
        let before_each = partings.filter(|&began| began <= floor.epoch).filter_map(|began| {
            let (epoch, end) = leading.log.end_of_epoch(LeaderEpoch(began.0.saturating_sub(1)))?;
            Some(Floor { offset: end.min(offset), epoch })
        });
        Ok(Deletion { floor, earlier: before_each.collect(), start: offset })
    }
}
