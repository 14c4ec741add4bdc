//! Nothing is deleted or compacted by a setting that is no longer in force.
//!
//! The store finds what has expired by the settings in our image, which may be old. A finding therefore waits for an
//! [read index](crate::barrier), and is dropped if the settings or the leader change meanwhile. So whatever goes had expired, at
//! some moment, by the settings that the cluster had at that moment. Without a controller nothing goes.

use std::collections::BTreeMap;

use shoal_base::{ClusterTime, PartitionId, mark};
use shoal_storage::Expiry;

/// Each waits for the read index of the number that comes with it.
#[derive(Default)]
pub struct Expiries {
    found: BTreeMap<PartitionId, (u64, Expiry)>,
    time_in_question: Option<(u64, ClusterTime)>,
    pub confirmed_time: Option<ClusterTime>,
}

impl Expiries {
    pub fn await_read_index(&self) -> bool {
        !self.found.is_empty() || self.time_in_question.is_some()
    }

    pub fn call_off(&mut self, id: PartitionId) {
        let dropped = self.found.remove(&id);
        mark!("replication: what had expired is spared, since the metadata was out of date", if dropped.is_some());
    }

    /// An earlier finding keeps its place. Carrying it out makes the store look again.
    pub fn note(&mut self, id: PartitionId, round: u64, expiry: Expiry) {
        self.found.entry(id).or_insert((round, expiry));
    }

    pub fn is_time_in_question(&self) -> bool {
        self.time_in_question.is_some()
    }

    pub fn note_time(&mut self, round: u64, time: ClusterTime) {
        self.time_in_question.get_or_insert((round, time));
    }

    /// Returns the findings that may now be carried out.
    pub fn confirm(&mut self, has_read_index: impl Fn(u64) -> bool) -> Vec<(PartitionId, Expiry)> {
        if let Some((_, time)) = self.time_in_question.take_if(|(round, _)| has_read_index(*round)) {
            self.confirmed_time = Some(time);
        }
        let confirmed = self.found.extract_if(.., |_, (round, _)| has_read_index(*round));
        confirmed.map(|(id, (_, expiry))| (id, expiry)).collect()
    }
}
