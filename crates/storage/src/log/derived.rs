//! What a log derives from its batches: their producers, their transactions, and the gaps that compaction has left between them.
//!
//! A log and a transfer learn it by the same [`Derived::note`], and so does a replay. [`Change::alters_derived`] names the changes
//! that a transfer cannot outlast, since its adoption would undo them.
//!
//! It follows from the batches only if the log has had all markers. One that was given up is missing from every later copy, which
//! then takes the producer's next marker for that transaction's, until its leader corrects it. No pass runs meanwhile.
//!
//! [`Change::alters_derived`]: crate::change::Change::alters_derived

use shoal_base::{Batch, Offset, Skip};

use super::producers::Producers;
use super::{Log, SharedTransactions, State};

/// It borrows its parts, since the stored forms of a log and of a transfer have them in different places.
pub(super) struct Derived<'a> {
    pub producers: &'a mut Producers,
    pub gaps_before: &'a mut Offset,
    pub transactions: &'a mut SharedTransactions,
    /// See [`Log::purged`].
    pub purged: Offset,
}

impl Derived<'_> {
    /// The batch follows those that end at `end`.
    #[inline]
    pub fn note(self, batch: &Batch, end: Offset, committed: Offset) {
        let header = batch.header();
        if header.base_offset() > end {
            *self.gaps_before = header.base_offset();
        }
        self.producers.note(header, committed, *self.gaps_before);
        // A first batch may lack the records before the start, which is no gap.
        if Offset::from(header.record_count()) < header.end_offset() - header.base_offset().max(end) {
            *self.gaps_before = header.end_offset();
        }
        self.transactions.note(batch, self.purged);
    }

    pub fn truncate(self, to: Offset) {
        *self.gaps_before = to.min(*self.gaps_before);
        self.producers.truncate(to);
        self.transactions.truncate(to);
    }
}

impl State {
    #[inline]
    pub(super) fn derived(&mut self) -> Derived<'_> {
        let Self { producers, transactions, cleaning, .. } = self;
        Derived { producers, gaps_before: &mut cleaning.gaps_before, transactions, purged: cleaning.purged }
    }
}

/// How far the outcomes of a log's transactions can be relied on. A crash forgets it, and a leader tells it again in each session.
#[derive(Clone, Copy, Default)]
pub(super) struct Corrections {
    /// No marker that the log has missed before this offset is still to be made up for.
    pub told_until: Offset,
    /// Of those that have changed an outcome.
    pub count: u64,
}

impl Log {
    /// Whether it may yet be told that a transaction has had another outcome. A leader has nobody to ask.
    pub(super) fn awaits_correction(&self, skips: &[Skip]) -> bool {
        let (untold, known) =
            (self.corrections.told_until.max(self.start())..self.end(), self.transactions());
        !self.leads
            && !untold.is_empty()
            && skips.iter().any(|it| it.offsets.start < untold.end && untold.start < it.offsets.end)
            && (!known.open().is_empty() || known.last_markers().values().any(|it| it.offset >= self.start()))
    }

    /// It gives each transaction up to its end the same outcome as its leader does.
    pub(crate) fn rely_on_outcomes(&mut self) {
        self.corrections.told_until = self.end();
    }

    pub(super) fn take_correction(&mut self, theirs: &SharedTransactions, purged: Offset) {
        let before = self.shared_transactions();
        self.correct_transactions(theirs, purged);
        self.corrections.count += u64::from(!before.get().has_outcomes_of(self.transactions()));
        self.rely_on_outcomes();
    }
}
