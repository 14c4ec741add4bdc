//! What a mirror must know of a batch, and which batches a cut holds back.

use shoal_base::{Batch, BatchHeader, LeaderEpoch, Marker, Offset, ProducerEpoch};
use shoal_metadata::CutPart;
use shoal_records::{marker_batch, marker_of};

/// A batch of a transaction. No decision depends on any other batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    Records(ProducerEpoch),
    /// Kafka's markers all have the number 0.
    Commit {
        producer: ProducerEpoch,
        number: u64,
        offset: Offset,
    },
    Abort(ProducerEpoch),
}

impl Entry {
    /// The bytes must be one verified batch.
    pub fn of(batch: &[u8]) -> Option<Self> {
        let header = BatchHeader::of_verified(batch);
        let producer = header.transactional_producer()?;
        Some(match marker_of(batch) {
            _ if !header.is_control() => Self::Records(producer),
            Some(Marker { commits: true, number, .. }) => {
                Self::Commit { producer, number, offset: header.base_offset() }
            }
            _ => Self::Abort(producer),
        })
    }

    /// Whether this is a commit marker that the topic's last cut does not cover. Such a marker never enters a copy.
    pub fn is_uncovered(self, cut: Option<&CutPart>, index: i32) -> bool {
        let Self::Commit { producer, offset, .. } = self else { return false };
        !cut.is_some_and(|cut| cut.covers(index as u32, producer.id, offset))
    }
}

/// The batch as a forced promotion or a restore writes it: an uncovered commit marker becomes an abort.
///
/// The abort has no timestamp, so a second run writes the same bytes.
pub fn settle(batch: Batch, cut: Option<&CutPart>, index: i32) -> Batch {
    match Entry::of(&batch).filter(|entry| entry.is_uncovered(cut, index)) {
        Some(Entry::Commit { producer, number, offset }) => {
            let abort = Marker { producer, number, commits: false, coordinator_epoch: -1 };
            marker_batch(abort, 0).place(offset, LeaderEpoch(0))
        }
        _ => batch,
    }
}
