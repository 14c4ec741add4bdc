//! The batches that a connection was told to give up, because their producers were evicted.
//!
//! A client then uses the same sequence for its next records, or begins a new epoch. To the log either can look like a
//! retry with a new date, and it would refuse them for days. Either shows that the client has read the refusal, so on
//! this connection, and only here, the sequence is taken to be free. The same record under the same sequence shows
//! nothing, since a client may send again without having read its answer.

use std::collections::BTreeMap;

use shoal_base::{PartitionId, Sequence};

/// A producer that is pushed out is refused once more.
const MOST_NOTED: usize = 256;

/// By partition and producer, the earliest such batch.
#[derive(Default)]
pub(crate) struct GivenUp(BTreeMap<(PartitionId, i64), Refused>);

#[derive(Clone, Copy)]
struct Refused {
    epoch: i16,
    first: i32,
    /// See [`shoal_records::Validated::first_record`].
    first_record: u32,
}

impl GivenUp {
    pub fn note(&mut self, id: PartitionId, batch: Sequence, first_record: u32) {
        if self.0.len() == MOST_NOTED {
            self.0.pop_first();
        }
        let refused = Refused { epoch: batch.epoch, first: batch.first, first_record };
        let earliest = self.0.entry((id, batch.producer)).or_insert(refused);
        if batch.epoch > earliest.epoch || batch.epoch == earliest.epoch && batch.first < earliest.first {
            *earliest = refused;
        }
    }

    pub fn is_replaced_by(&self, id: PartitionId, batch: Sequence, first_record: u32) -> bool {
        self.0.get(&(id, batch.producer)).is_some_and(|it| {
            (batch.epoch, batch.first) == (it.epoch, it.first) && first_record != it.first_record
                || batch.epoch > it.epoch && batch.first == 0
        })
    }

    /// What replaces a batch may be stored, and then be retried like any other.
    pub fn forget(&mut self, id: PartitionId, batch: Sequence) {
        self.0.remove(&(id, batch.producer));
    }
}
