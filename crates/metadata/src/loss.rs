//! Acknowledged records that are gone or may be, and records that brokers have set aside.

use std::ops::Range;

use imbl::Vector;
use serde::{Deserialize, Serialize};
use shoal_base::{Offset, PartitionId};

use crate::Image;

const LOSSES_KEPT: usize = 100;

/// The alarms that no operator has acknowledged yet. While there is one, the cluster is not healthy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// In words, oldest first. If there are too many, the oldest are only counted.
    newest: Vector<String>,
    /// Since the cluster was founded.
    pub raised: u64,
    acknowledged: u64,
}

impl Losses {
    pub fn open(&self) -> u64 {
        self.raised.saturating_sub(self.acknowledged)
    }

    pub fn texts(&self) -> impl DoubleEndedIterator<Item = &String> {
        self.newest.iter()
    }

    pub(crate) fn raise(&mut self, text: String) {
        self.raised = self.raised.saturating_add(1);
        self.newest.push_back(text);
        self.trim();
    }

    pub(crate) fn acknowledge(&mut self, through: u64) {
        self.acknowledged = self.acknowledged.max(through.min(self.raised));
        self.trim();
    }

    fn trim(&mut self) {
        while self.newest.len() as u64 > self.open().min(LOSSES_KEPT as u64) {
            self.newest.pop_front();
        }
    }
}

/// The files of records that one broker has set aside in its logs folder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetAside {
    pub committed_files: u32,
    /// Their records lay above the high watermark that the broker knew of.
    pub unconfirmed_files: u32,
    /// The name of the last file of committed records. A new name raises an alarm, unless its number is lower.
    pub newest_committed: Option<String>,
}

impl SetAside {
    /// The number in that name, as in `set-aside.7.orders-0.100-250.committed`. The broker's next file has a higher one.
    pub fn newest_number(&self) -> Option<u32> {
        self.newest_committed.as_ref()?.split('.').nth(1)?.parse().ok()
    }
}

/// What one broker has found damaged, and has yet to repair.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unreadable {
    pub copies: u32,
    /// Some of those, which have caught up with their leaders, and so take writes though nobody vouches for them.
    pub caught_up: Vec<PartitionId>,
    /// Committed offsets that no other replica could supply. A new entry raises an alarm.
    pub lost: Vec<(PartitionId, Range<Offset>)>,
}

impl Image {
    /// The offsets that a replica of this partition has reported as lost.
    pub fn lost_offsets(&self, id: PartitionId) -> impl Iterator<Item = &Range<Offset>> {
        let holders = self.partition(id).into_iter().flat_map(|partition| partition.brokers());
        let lost = holders.filter_map(|holder| self.broker(holder)).flat_map(|it| &it.unreadable.lost);
        lost.filter(move |(of, _)| *of == id).map(|(_, offsets)| offsets)
    }
}

impl Unreadable {
    pub const MOST_LISTED: usize = 16;
}
