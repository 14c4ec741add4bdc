//! Who has lately written to a partition, and whose transactions are open there.

use std::collections::BTreeMap;

use shoal_base::Offset;
use shoal_storage::Log;

/// What is unknown is -1, as in Kafka.
pub struct Producer {
    pub id: i64,
    pub epoch: i16,
    pub last_sequence: i32,
    pub last_timestamp: i64,
    pub coordinator_epoch: i32,
    /// Where its open transaction begins.
    pub transaction_start: Offset,
}

pub(super) fn producers_of(log: &Log) -> Vec<Producer> {
    let unknown = |id| Producer {
        id,
        epoch: 0,
        last_sequence: -1,
        last_timestamp: -1,
        coordinator_epoch: -1,
        transaction_start: -1,
    };
    let mut states = BTreeMap::new();
    for (last, last_timestamp) in log.last_batches() {
        let state = Producer {
            epoch: last.epoch,
            last_sequence: last.last,
            last_timestamp,
            ..unknown(last.producer)
        };
        states.insert(last.producer, state);
    }
    for (&id, marker) in log.transactions().last_markers() {
        let state = states.entry(id).or_insert_with(|| unknown(id));
        if state.epoch < marker.epoch {
            (state.epoch, state.last_sequence) = (marker.epoch, -1);
        }
        if log.end_of_producer(id) <= Some(marker.offset) {
            state.last_timestamp = marker.timestamp;
        }
        state.coordinator_epoch = marker.coordinator_epoch;
    }
    for (&id, open) in log.transactions().open() {
        let state = states.entry(id).or_insert_with(|| unknown(id));
        state.epoch = state.epoch.max(open.epoch);
        state.transaction_start = open.first;
    }
    states.into_values().collect()
}
