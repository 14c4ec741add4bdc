//! How the transactions in some pieces of logs have ended, as far as those pieces show it.

use std::collections::BTreeMap;

use shoal_base::{Batch, Offset, PartitionId};
use shoal_records::marker_of;

/// What a file tells of a batch's place.
#[derive(Clone, Copy, Default)]
pub struct Origin<'a> {
    pub log: Option<PartitionId>,
    /// By the file's name.
    pub partition: Option<&'a str>,
    /// Its log had nothing between it and the batch before, even if compaction has left a gap there.
    pub is_next_in_log: bool,
}

#[derive(Default)]
pub struct Outcomes<'a> {
    logs: BTreeMap<(Option<PartitionId>, Option<&'a str>), Log>,
    of_batches: Vec<Option<bool>>,
}

#[derive(Default)]
struct Log {
    end: Offset,
    /// By producer id, the places of its undecided batches in [`Outcomes::of_batches`].
    open: BTreeMap<i64, Vec<usize>>,
}

impl<'a> Outcomes<'a> {
    pub fn note(&mut self, origin: Origin<'a>, batch: &Batch) {
        let (log, header) = (self.logs.entry((origin.log, origin.partition)).or_default(), batch.header());
        // A marker may be missing here, and the next one would be another transaction's.
        if header.base_offset() != log.end && !origin.is_next_in_log {
            log.open.clear();
        }
        log.end = header.end_offset();
        let Some(producer) = header.transactional_producer() else { return };
        if header.aborts_all() {
            std::mem::take(&mut log.open)
                .into_values()
                .flatten()
                .for_each(|at| self.of_batches[at] = Some(false));
        } else if header.is_control() {
            let commits = marker_of(batch.bytes()).map(|marker| marker.commits);
            log.open.remove(&producer.id).into_iter().flatten().for_each(|at| self.of_batches[at] = commits);
        } else {
            log.open.entry(producer.id).or_default().push(self.of_batches.len());
            self.of_batches.push(None);
        }
    }

    /// Whether it has committed, for each batch of a transaction's records in the order of [`Self::note`].
    pub fn of_each_batch(self) -> impl Iterator<Item = Option<bool>> {
        self.of_batches.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::{LeaderEpoch, Marker, NewBatch, ProducerEpoch, Sequence};
    use shoal_records::marker_batch;

    use super::*;

    /// Each is an offset, and a marker's outcome or else a record. None is known to follow the one before.
    fn outcomes_of(batches: &[(Offset, Option<bool>)]) -> Vec<Option<bool>> {
        let (mut outcomes, producer) = (Outcomes::default(), ProducerEpoch { id: 7, epoch: 0 });
        for &(offset, commits) in batches {
            let mut record =
                NewBatch::wrap(&[], 1, 0, Some(Sequence { producer: 7, epoch: 0, first: 0, last: 0 }));
            record.set_transactional();
            let marker = commits.map(|commits| {
                marker_batch(Marker { producer, number: 1, commits, coordinator_epoch: 0 }, 0)
            });
            outcomes.note(Origin::default(), &marker.unwrap_or(record).place(offset, LeaderEpoch(0)));
        }
        outcomes.of_each_batch().collect()
    }

    #[test]
    fn a_marker_decides_only_what_surely_is_its_own() {
        let whole = [(0, None), (1, Some(false)), (2, None), (3, Some(true)), (4, None)];
        assert_eq!(outcomes_of(&whole), [Some(false), Some(true), None]);
        assert_eq!(outcomes_of(&[(0, None), (2, None), (3, Some(true))]), [None, Some(true)]);
    }
}
