//! The batches that a connection was told to give up, because their producers were evicted.
//!
//! A client then uses the same sequence for its next records, or begins a new epoch. To the log either can look like a
//! retry with a new date, and it would refuse them for days. But stock clients do not retry after that error, and
//! connect anew if they give up on an answer. So on this connection, and only here, the sequence is taken to be free.

use std::collections::BTreeMap;

use shoal_base::{PartitionId, Sequence};

/// A producer that is pushed out is refused once more.
const MOST_NOTED: usize = 256;

/// By partition and producer, the epoch and the first sequence of the earliest such batch.
#[derive(Default)]
pub(crate) struct GivenUp(BTreeMap<(PartitionId, i64), (i16, i32)>);

impl GivenUp {
    pub fn note(&mut self, id: PartitionId, batch: Sequence) {
        if self.0.len() == MOST_NOTED {
            self.0.pop_first();
        }
        let earliest = self.0.entry((id, batch.producer)).or_insert((batch.epoch, batch.first));
        if earliest.0 != batch.epoch || batch.first < earliest.1 {
            *earliest = (batch.epoch, batch.first);
        }
    }

    /// It is so only once, since what replaces a batch may be stored, and then be retried like any other.
    pub fn is_replaced_by(&mut self, id: PartitionId, batch: Sequence) -> bool {
        let key = (id, batch.producer);
        let follows = |&(epoch, first): &(i16, i32)| {
            (batch.epoch, batch.first) == (epoch, first) || batch.epoch > epoch && batch.first == 0
        };
        self.0.get(&key).is_some_and(follows) && self.0.remove(&key).is_some()
    }
}
