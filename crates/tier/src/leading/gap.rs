//! A leader's log and its tier should meet. These are the two ways in which they may not.
//!
//! **The log starts too late** if the topic had deleted records before it was tiered, or if metadata that was rolled back has
//! forgotten uploads. Only the store can say which.
//!
//! **The log ends too early,** or has other records, if an election has done without acknowledged ones. Those in the store
//! are not lost, so the log goes on behind them.

use shoal_base::{Offset, PartitionId, mark};
use shoal_metadata::{BadObject, LEAP, Tier, Tiers};
use shoal_storage::{Certainty, EpochEntry, History, Log, PastProducers, Store};

use super::Led;
use super::uploads::tier_up_to;
use crate::listing::{Listed, Listing};
use crate::name::Name;
use crate::reads::Finding;

impl Led {
    /// The log had this start when the listing was asked for.
    pub(super) fn close_gap(&mut self, log: &Log, local_start: Offset, listing: &Listing) {
        while self.wanted.end < local_start.min(listing.reach()) {
            let Tier { end: offset, local_before, .. } = self.wanted;
            let next = listing.next_boundary(offset).min(local_start).min(listing.reach());
            let is_deleted = self.wanted.is_empty() || offset < local_before;
            // A drill may have tiered the topic first, and its objects would bring deleted records back. They are set aside.
            // Only its adoption, by which the epochs leap, tells it from a past that the metadata has forgotten.
            let has_leapt = |it: &Name| it.upload.0.0.saturating_sub(self.epoch.0) > LEAP.cast_signed() / 2;
            let is_first_tier = self.wanted.is_empty() && log.is_newly_tiered();
            let is_foreign = |it: &Listed| it.is_unknown && is_first_tier && has_leapt(&it.name);
            let holder = listing.holder_of(offset).filter(|it| !is_foreign(it));
            // No local copy has gone for such an upload, so the records that the log lacks were deleted.
            let is_garbled = is_deleted && holder.is_some_and(|it| listing.garbled.contains(&it.name));
            if let Some(holder) = holder.filter(|_| !is_garbled) {
                mark!("tier: an object that the metadata has forgotten is found again");
                // It may not have been checked, so no more local copies may go for it.
                let (name, end) = (holder.name, holder.until.min(local_start));
                let last = if end == name.end { name.last } else { log.epoch_entry_at(end - 1) };
                self.extend(log, tier_up_to(&Name { end, last, ..name }));
            } else if is_garbled || is_deleted && listing.having(offset).all(is_foreign) {
                mark!("tier: a tier begins behind what was deleted earlier");
                self.wanted = self.wanted.starting_at(if self.wanted.is_empty() {
                    next
                } else {
                    next.min(local_before)
                });
            } else {
                self.extend(log, Tier { end: next, ..Tier::default() });
                self.note(Finding::Bad(BadObject { offsets: offset..next, is_missing: true }));
            }
        }
    }
}

/// Who wrote a tier's records, as far as the metadata knows. Before cluster version 12 it knows that only of the last.
pub fn recorded_history(tiers: &Tiers, id: PartitionId) -> History {
    let Tier { end, last, .. } = tiers.get(id).unwrap_or_default();
    let last = Vec::from_iter(last.map(|(epoch, writer)| (epoch, writer, end - 1)));
    let epochs = tiers.epochs_of(id).map_or(&last[..], |it| it);
    History::of(epochs.iter().map(|&(epoch, writer, from)| (EpochEntry { epoch, writer }, from)), end)
}

/// A log that lacks the last record of its tier.
pub struct Shortfall {
    history: History,
    /// Whether its own records may exist nowhere else.
    doubt: Option<Certainty>,
}

impl Shortfall {
    pub fn of(log: &Log, tiers: &Tiers, id: PartitionId) -> Option<Self> {
        let tier = tiers.get(id)?;
        let last = tier.last.map(|(epoch, writer)| EpochEntry { epoch, writer });
        let is_of_last = |offset| last.zip(log.epoch_entry_at(offset)).map(|(last, ours)| last.may_be(ours));
        let doubt = if log.end() < tier.end {
            (is_of_last(log.end() - 1) != Some(true)).then_some(Certainty::Unconfirmed)
        } else if log.start() <= tier.end && is_of_last(tier.end - 1) == Some(false) {
            Some(Certainty::Committed)
        } else {
            return None;
        };
        Some(Self { history: recorded_history(tiers, id), doubt })
    }

    /// Makes the log an empty one at the tier's end. Returns `false` while its records are being set aside.
    pub fn make_up(self, store: &mut Store, id: PartitionId) -> bool {
        if self.doubt.is_some_and(|doubt| !store.set_aside(id, 0, doubt)) {
            return false;
        }
        mark!("tier: a leader goes on behind the uploaded records that its log lacks");
        tracing::warn!(
            "the log of {id} lacks records that are in the object store, and goes on at offset {}",
            self.history.end
        );
        store.restart_at(id, self.history.end, PastProducers::default());
        store.expect(id, self.history);
        true
    }
}
