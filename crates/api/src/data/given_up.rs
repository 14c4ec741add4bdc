//! The batches that a connection was told to give up, and what may take their places.
//!
//! A client whose producer was evicted uses the same sequence for its next records, or begins a new epoch. To the log either can look like a
//! retry with a new date, and it would refuse them for days. Either shows that the client has read the refusal, so on
//! this connection, and only here, the sequence is taken to be free. The same record under the same sequence shows
//! nothing, since a client may send again without having read its answer.
//!
//! A transaction that begins with a used sequence may be work that is done again, or a late copy of an earlier one's
//! batch. Most clients take a new epoch when that is refused. KafkaJS aborts, and sends the same sequence once more. A late
//! copy cannot come both before and after that abort.

use std::collections::BTreeMap;

use shoal_base::{Offset, PartitionId, Sequence};
use shoal_replication::{Replicas, Shown};

/// A producer that is pushed out is refused once more.
const MOST_NOTED: usize = 256;

/// By partition and producer, the earliest batch that was refused for an eviction, or the last for its sequence.
#[derive(Default)]
pub(crate) struct GivenUp(BTreeMap<(PartitionId, i64), Refused>);

#[derive(Clone, Copy)]
struct Refused {
    epoch: i16,
    first: i32,
    cause: Cause,
}

#[derive(Clone, Copy)]
pub(crate) enum Cause {
    /// See [`shoal_records::Validated::first_record`].
    Evicted {
        first_record: u32,
    },
    Reused {
        log_end: Offset,
    },
}

impl GivenUp {
    pub fn note(&mut self, id: PartitionId, batch: Sequence, cause: Cause) {
        if self.0.len() == MOST_NOTED {
            self.0.pop_first();
        }
        let refused = Refused { epoch: batch.epoch, first: batch.first, cause };
        let earliest = self.0.entry((id, batch.producer)).or_insert(refused);
        if matches!(cause, Cause::Reused { .. })
            || batch.epoch > earliest.epoch
            || batch.epoch == earliest.epoch && batch.first < earliest.first
        {
            *earliest = refused;
        }
    }

    pub fn shown(&self, replicas: &Replicas, id: PartitionId, batch: Sequence, record: u32) -> Shown {
        let Some(it) = self.0.get(&(id, batch.producer)) else { return Shown::None };
        let last_marker =
            || Some(replicas.log(id)?.transactions().last_markers().get(&batch.producer)?.offset);
        match it.cause {
            Cause::Evicted { first_record }
                if (batch.epoch, batch.first) == (it.epoch, it.first) && record != first_record
                    || batch.epoch > it.epoch && batch.first == 0 =>
            {
                Shown::Replacement
            }
            Cause::Reused { log_end } if last_marker() >= Some(log_end) => Shown::Redone,
            _ => Shown::None,
        }
    }

    /// What replaces a batch may be stored, and then be retried like any other.
    pub fn forget(&mut self, id: PartitionId, batch: Sequence) {
        self.0.remove(&(id, batch.producer));
    }
}
