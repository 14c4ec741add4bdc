//! What is left of the producers that a log evicted for lack of memory: enough to tell that a batch is not
//! one of theirs.
//!
//! A retry carries the id, the epoch and the first timestamp of its original. A batch that exceeds all evicted
//! batches in its id or its timestamp is therefore new. This compares what producers wrote, and trusts no clock.
//!
//! A slightly higher epoch proves nothing. A client takes a new one after each batch that fails, and sends the batches
//! behind that one again under it, though they may have been stored.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_base::{Offset, Sequence};

use super::producer_ids::ProducerIds;

/// One for each batch that a producer can have in doubt: five with its leader, and five with the one before.
const EPOCHS_IN_DOUBT: i16 = 10;

/// The bounds of one producer's batches, or of many producers'.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Bounds {
    pub highest_epoch: i16,
    pub latest_timestamp: i64,
    pub base_offset: Offset,
    pub end_offset: Offset,
}

impl Bounds {
    fn with(self, other: Self) -> Self {
        Self {
            highest_epoch: self.highest_epoch.max(other.highest_epoch),
            latest_timestamp: self.latest_timestamp.max(other.latest_timestamp),
            base_offset: self.base_offset.min(other.base_offset),
            end_offset: self.end_offset.max(other.end_offset),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Generation {
    ids: ProducerIds,
    bounds: Bounds,
}

/// The bounds last until every producer within them would have expired anyway. There are two generations,
/// so that the older one can expire while evictions go on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Evicted {
    older: Option<Box<Generation>>,
    newer: Option<Box<Generation>>,
}

impl Evicted {
    pub fn add(&mut self, producer: i64, bounds: Bounds) {
        let newer =
            self.newer.get_or_insert_with(|| Box::new(Generation { ids: ProducerIds::default(), bounds }));
        newer.ids.add(producer);
        newer.bounds = newer.bounds.with(bounds);
    }

    pub fn is_empty(&self) -> bool {
        self.generations().next().is_none()
    }

    pub fn covers(&self, producer: i64) -> bool {
        self.generations().any(|generation| generation.ids.covers(producer))
    }

    /// False only if the batch is surely not one that an evicted producer has already written.
    pub fn may_hold(&self, sequence: Sequence, first_timestamp: i64) -> bool {
        self.generations().any(|Generation { ids, bounds }| {
            ids.covers(sequence.producer)
                && sequence.epoch <= bounds.highest_epoch.saturating_add(EPOCHS_IN_DOUBT)
                && first_timestamp <= bounds.latest_timestamp
        })
    }

    /// Where the batches lie that were remembered until their producers were evicted.
    pub fn offsets(&self) -> Range<Offset> {
        let all = self.generations().map(|generation| generation.bounds).reduce(Bounds::with);
        all.map_or(0..0, |all| all.base_offset..all.end_offset)
    }

    pub fn truncate(&mut self, to: Offset) {
        for Generation { bounds, .. } in self.generations_mut() {
            bounds.end_offset = bounds.end_offset.min(to);
        }
    }

    /// Moves the producers that have written nothing beyond `silent_from` to `expired`.
    pub fn expire(&mut self, silent_from: Offset, expired: &mut ProducerIds) {
        for slot in [&mut self.older, &mut self.newer] {
            if let Some(generation) = slot.take_if(|it| it.bounds.end_offset <= silent_from) {
                expired.add_all(generation.ids);
            }
        }
        if self.older.is_none() {
            self.older = self.newer.take();
        }
    }

    pub fn bytes(&self) -> u64 {
        self.generations().map(|generation| generation.ids.bytes()).sum()
    }

    pub fn coarsen(&mut self) {
        self.generations_mut().for_each(|generation| generation.ids.coarsen());
    }

    fn generations(&self) -> impl Iterator<Item = &Generation> {
        self.older.iter().chain(&self.newer).map(Box::as_ref)
    }

    fn generations_mut(&mut self) -> impl Iterator<Item = &mut Generation> {
        self.older.iter_mut().chain(&mut self.newer).map(Box::as_mut)
    }
}
