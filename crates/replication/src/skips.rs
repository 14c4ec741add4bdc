//! No record is given up until the metadata says so, and from then on no copy serves it.
//!
//! The leader asks for a [`Skip`], and only then puts empty batches in the place of those records. A copy that still has
//! them keeps them, but its readers get an empty batch too.

use std::cmp::Reverse;
use std::ops::Range;

use shoal_base::{Batch, NewBatch, Offset, PartitionId};
use shoal_metadata::Skip;

use crate::context::Context;

impl Context {
    pub fn skips_unreadable(&self, id: PartitionId) -> bool {
        self.image.topic(id.topic).is_some_and(|topic| topic.config.skips_unreadable)
    }

    /// What of our damage no copy can supply, and is yet to be given up. Bytes that the disk refuses to read may be sound.
    pub fn wanted_skips(&self, id: PartitionId) -> Vec<Skip> {
        let lost = self.image.lost_offsets(id).filter(|_| self.skips_unreadable(id));
        let ours = lost.flat_map(|lost| self.damage_within(id, lost));
        let is_new = |wanted: &Skip| !self.image.skips(id).iter().any(|skip| skip.covers(wanted));
        ours.filter(|it| !self.store.is_refused(id, &it.offsets)).filter(is_new).collect()
    }

    /// What of our damage has been given up. Of two that begin together, the longer comes first.
    pub fn given_up_damage(&self, id: PartitionId) -> Vec<Range<Offset>> {
        let within = |skip: &'_ Skip| {
            Vec::from_iter(self.damage_within(id, &skip.offsets).filter(|it| skip.covers(it)))
        };
        let mut found = Vec::from_iter(self.image.skips(id).iter().flat_map(within).map(|it| it.offsets));
        found.sort_by_key(|offsets| Reverse(offsets.end));
        found
    }

    fn damage_within(&self, id: PartitionId, bounds: &Range<Offset>) -> impl Iterator<Item = Skip> {
        let log = self.log(id);
        let clipped = log.damage().map(|it| it.start.max(bounds.start)..it.end.min(bounds.end));
        clipped.filter(|it| !it.is_empty()).filter_map(|offsets| {
            Some(Skip { epochs: log.epoch_at(offsets.start)?..=log.epoch_at(offsets.end - 1)?, offsets })
        })
    }

    /// To be done to whatever is read for a client.
    pub fn hide_skipped<'a>(&self, id: PartitionId, batches: impl IntoIterator<Item = &'a mut Batch>) {
        let skips = self.image.skips(id);
        for batch in batches.into_iter().filter(|it| skips.iter().any(|skip| skip.hides(it.header()))) {
            *batch = NewBatch::empty().place(batch.header().end_offset() - 1, batch.header().leader_epoch());
        }
    }
}
