//! What is durable of a group's work in one partition. Locks are not: they end with their leader.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_base::{LeaderEpoch, Offset};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// No record from here on is settled, or has had a delivery that failed.
    pub(crate) end: Offset,
    /// In order. Every other record before the end is settled.
    pub(crate) unsettled: Vec<Unsettled>,
    /// Of the leader that has last changed it. No record before the end is of a later one.
    pub(crate) epoch: Option<LeaderEpoch>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Unsettled {
    pub offsets: Range<Offset>,
    /// Those that have ended. One that its leader's loss cuts short may never have reached a member, and does not count.
    pub deliveries: u16,
    /// Set if all that is left to do is their dead letters.
    pub death: Option<Death>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Death {
    Rejected,
    TooManyDeliveries,
}

impl Progress {
    pub fn at(start: Offset) -> Self {
        Self { end: start, ..Self::default() }
    }

    pub fn epoch(&self) -> Option<LeaderEpoch> {
        self.epoch
    }

    /// The records of which only the dead letters are left to write.
    pub(crate) fn dead(&self) -> impl Iterator<Item = &Unsettled> {
        self.unsettled.iter().filter(|it| it.death.is_some())
    }

    /// All before this is settled.
    pub fn start(&self) -> Offset {
        self.unsettled.first().map_or(self.end, |first| first.offsets.start)
    }

    /// How many of these offsets are not settled.
    pub fn lag(&self, log: Range<Offset>) -> i64 {
        let within = |it: &Range<Offset>| (it.end.min(log.end) - it.start.max(log.start)).max(0);
        self.unsettled.iter().map(|it| within(&it.offsets)).sum::<i64>() + within(&(self.end..Offset::MAX))
    }

    /// Makes new again all records from this one on.
    pub fn cut_back(&mut self, end: Offset) {
        self.end = self.end.min(end);
        self.unsettled.retain(|it| it.offsets.start < end);
        self.unsettled.iter_mut().for_each(|it| it.offsets.end = it.offsets.end.min(end));
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.unsettled)
    }
}
