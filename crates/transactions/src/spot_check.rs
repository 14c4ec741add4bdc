//! While a loss alarm is open, our log may have lost decisions although the metadata shows no cause. So a new coordinator
//! asks the partitions of each open transaction for their last markers. One that the log lacks calls for an [inquest](crate::inquest).

use shoal_base::{Marker, PartitionId};

use crate::state::Partitions;

pub struct SpotCheck {
    /// Of the transaction that is open on record.
    number: u64,
    pub unheard: Partitions,
    /// Some partition has its marker, or a later one.
    pub has_ended: bool,
}

impl SpotCheck {
    pub fn new(number: u64, unheard: Partitions) -> Self {
        Self { number, unheard, has_ended: false }
    }

    pub fn handle_last_marker(&mut self, partition: PartitionId, last: Option<Marker>) {
        self.unheard.remove(&partition);
        self.has_ended |= last.is_some_and(|it| it.number >= self.number);
    }
}
