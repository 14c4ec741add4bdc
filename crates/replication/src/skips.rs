//! No record is given up until the metadata says so, and from then on no copy serves it.
//!
//! The leader asks for a [`Skip`], and only then puts empty batches in the place of those records. A copy that still has
//! them keeps them, but its readers get an empty batch too. Each log keeps the skips as well, in case the metadata goes back.

use std::cmp::Reverse;
use std::ops::Range;

use shoal_base::{Batch, Offset, PartitionId};
use shoal_metadata::Skip;
use shoal_storage::Log;

use crate::context::{Asked, Context};
use crate::timeouts::ASK_AGAIN_AT_LEISURE;

impl Context {
    pub fn skips_unreadable(&self, id: PartitionId) -> bool {
        self.image.topic(id.topic).is_some_and(|topic| topic.config.skips_unreadable)
    }

    /// What of our damage no copy can supply, and is yet to be given up.
    fn damage_to_give_up(&self, id: PartitionId) -> Vec<Range<Offset>> {
        let lost = self.image.lost_offsets(id).filter(|_| self.skips_unreadable(id));
        let mut ours =
            Vec::from_iter(lost.flat_map(|lost| self.damage_within(id, lost)).map(|it| it.offsets));
        for offsets in &mut ours {
            while let Some(skip) = self.skip_at(id, offsets.start).filter(|_| offsets.start < offsets.end) {
                offsets.start = skip.offsets.end;
            }
        }
        ours.retain(|offsets| !offsets.is_empty());
        ours
    }

    fn skip_at(&self, id: PartitionId, offset: Offset) -> Option<&Skip> {
        let first = self.damage_within(id, &(offset..offset + 1)).next()?;
        self.image.skips(id).iter().find(|skip| skip.covers(&first))
    }

    /// What to ask the controller for. That offsets count as damaged is not enough, since a skip is for ever: they must be
    /// among `bad_reads`, which have only just failed. The others are read again.
    pub fn wanted_skips(
        &mut self,
        id: PartitionId,
        bad_reads: &[Range<Offset>],
        reread: &mut Asked,
    ) -> Vec<Skip> {
        let mut wanted = Vec::new();
        let mut unproven = self.damage_to_give_up(id);
        unproven.retain(|offsets| {
            let Some(bad) = bad_reads.iter().find(|bad| bad.contains(&offsets.start)) else { return true };
            wanted.extend(self.damage_within(id, &(offsets.start..offsets.end.min(bad.end))));
            false
        });
        if !unproven.is_empty() && reread.again_after(self, ASK_AGAIN_AT_LEISURE) {
            unproven.into_iter().for_each(|offsets| self.disk.store.test_damage_at(id, offsets.start));
        }
        wanted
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

    /// Those that the log remembers, and the metadata lacks.
    pub fn forgotten_skips(&self, id: PartitionId) -> impl Iterator<Item = (PartitionId, Skip)> {
        let remembered = self.disk.store.log(id).map_or(&[][..], Log::skips);
        self.image.forgotten_skips(id, remembered).map(move |skip| (id, skip.clone()))
    }

    /// Writes the metadata's skips to the log. Returns whether the log has others, of which the controller must be told.
    pub fn keep_skips(&mut self, id: PartitionId) -> bool {
        let forgotten = Vec::from_iter(self.forgotten_skips(id).map(|(_, skip)| skip));
        self.disk.store.set_skips(id, [self.image.skips(id), &forgotten].concat());
        !forgotten.is_empty()
    }

    pub fn has_skips(&self, id: PartitionId) -> bool {
        !self.image.skips(id).is_empty() || !self.log(id).skips().is_empty()
    }

    /// To be done to whatever is read for a client.
    pub fn hide_skipped(&self, id: PartitionId, batches: &mut [Batch]) {
        Skip::hide(self.image.skips(id), &mut *batches);
        Skip::hide(self.log(id).skips(), batches);
    }
}
