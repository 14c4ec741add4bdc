//! While a loss alarm is open, our log may have lost decisions. So a new coordinator asks the partitions of each open transaction for
//! their last markers, before it decides anything about it.

use shoal_base::{Marker, PartitionId};

use crate::state::Partitions;

pub struct Inquest {
    /// Of the transaction that is open on record.
    number: u64,
    pub unheard: Partitions,
    /// Some partition has its marker, or a later one.
    pub has_ended: bool,
    pub commit: Option<Marker>,
}

impl Inquest {
    pub fn new(number: u64, unheard: Partitions) -> Self {
        Self { number, unheard, has_ended: false, commit: None }
    }

    pub fn handle_last_marker(&mut self, partition: PartitionId, last: Option<Marker>) {
        self.unheard.remove(&partition);
        self.has_ended |= last.is_some_and(|it| it.number >= self.number);
        self.commit = self.commit.or(last.filter(|it| it.number == self.number && it.commits));
    }
}
