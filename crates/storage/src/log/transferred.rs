//! Adding whole segments to a log's end, in place of the batches that they hold.

use serde::{Deserialize, Serialize};
use shoal_base::{Batch, Offset};

use super::derived::Derived;
use super::producers::Producers;
use super::tail::Tail;
use super::{Log, SharedTransactions};
use crate::segment::Segment;

/// What a log will have [derived](super::derived) once it has a transfer's batches.
#[derive(Clone)]
pub(crate) struct Learnt {
    producers: Producers,
    gaps_before: Offset,
    /// They are stored beside it.
    pub transactions: SharedTransactions,
    /// See [`Log::purged`].
    purged: Offset,
}

shoal_base::stored_form! {
    struct Learnt {
        producers: Producers,
        gaps_before: Offset,
    }
    without transactions, purged
}

impl Learnt {
    /// The batch follows those that end at `end`.
    pub fn note(&mut self, batch: &Batch, end: Offset, high_watermark: Offset, producer_budget: u64) {
        let committed = high_watermark.min(end);
        let Self { producers, gaps_before, transactions, purged } = self;
        Derived { producers, gaps_before, transactions, purged: *purged }.note(batch, end, committed);
        self.transactions.commit(committed);
        while let Some(tier) = self.producers.bytes().giving_way(producer_budget) {
            self.producers.evict(tier);
        }
    }
}

/// Synced segments, and what the log knows once it has them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Transferred {
    pub segments: Vec<Segment>,
    pub learnt: Learnt,
}

impl Transferred {
    pub fn bytes(&self) -> u64 {
        size_of_val(&*self.segments) as u64 + self.learnt.producers.bytes().total()
    }
}

impl Log {
    pub(crate) fn learnt(&self) -> Learnt {
        Learnt {
            producers: self.state.producers.clone(),
            gaps_before: self.state.cleaning.gaps_before,
            transactions: self.shared_transactions(),
            purged: self.purged(),
        }
    }

    pub(super) fn is_continued_by(&self, Transferred { segments, .. }: &Transferred) -> bool {
        let ends = [self.end()].into_iter().chain(segments.iter().map(|segment| segment.end));
        self.tail.weight() == 0
            && ends.is_sorted_by(|earlier, later| earlier < later)
            && segments
                .iter()
                .all(|segment| segment.shared.is_none() && (0..segment.end).contains(&segment.base))
    }

    pub(super) fn add_segments(&mut self, Transferred { segments, learnt }: &Transferred) {
        let state = &mut self.state;
        state.segments.last_mut().into_iter().for_each(|last| last.open = false);
        state.segments.extend(segments.iter().map(|segment| segment.closed()));
        state.end = segments.last().map_or(state.end, |last| last.end);
        let Derived { producers, gaps_before, .. } = state.derived();
        // A replacement of earlier offsets may have left a gap since the transfer began.
        (*producers, *gaps_before) = (learnt.producers.clone(), learnt.gaps_before.max(*gaps_before));
        producers.recount();
        state.arrivals.forget_until(state.end);
        (self.tail, self.set_aside_from) = (Tail::starting_at(state.end), None);
    }

    /// About how much of the log from here on has left memory.
    pub fn bytes_on_disk_after(&self, from: Offset) -> u64 {
        let later = &self.segments()[self.segments().partition_point(|segment| segment.end <= from)..];
        later.iter().map(|segment| segment.bytes_within(from..self.tail.from())).sum()
    }
}
