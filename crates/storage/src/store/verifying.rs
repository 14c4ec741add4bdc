//! Reads a log through at once, for when other copies are about to be given up on the strength of it.
//!
//! The scrub would get there too, but may take days. Here one read follows another, for one log at a time.

use std::collections::BTreeMap;
use std::ops::Range;

use shoal_base::{Offset, PartitionId};

use super::{Lookup, Store};
use crate::segment::{Segment, Source};

/// For each log that is being verified, the offsets that have yet to be read.
#[derive(Default)]
pub(super) struct Unverified(BTreeMap<PartitionId, Range<Offset>>);

impl Store {
    /// Begins afresh. What reaches its segments later has been verified on its way in.
    pub fn verify(&mut self, id: PartitionId) {
        let log = &self.logs[&id];
        let on_disk = log.start()..log.segments().last().map_or(0, |last| last.end);
        self.stop_verifying(id);
        if !on_disk.is_empty() {
            // What an earlier read has left in memory says nothing of the disk as it is now.
            self.forget_past(id);
            self.unverified.0.insert(id, on_disk);
        }
    }

    /// For one that is likely to be damaged. It widens what is under way.
    pub(super) fn verify_segment(&mut self, Segment { file, base, end, .. }: Segment) {
        self.forget_past(file.partition);
        let rest = self.unverified.0.entry(file.partition).or_insert(base..end);
        *rest = rest.start.min(base)..rest.end.max(end);
    }

    pub fn stop_verifying(&mut self, id: PartitionId) {
        self.unverified.0.remove(&id);
    }

    /// Once it no longer is, the log knows of all damage that it had when [`Store::verify`] was called.
    pub fn is_verifying(&self, id: PartitionId) -> bool {
        self.unverified.0.contains_key(&id)
    }

    /// Whether the log has no damage that is known, or that [`Store::verify`] has yet to find, or that a crash would bring back.
    pub fn is_sound(&self, id: PartitionId) -> bool {
        let log = &self.logs[&id];
        !self.is_verifying(id) && !log.is_damaged() && !log.is_outdated() && !self.has_unsaved_repair(id)
    }

    /// Whoever asks for a load, a verification may pass over what it has brought.
    pub(super) fn source_for(&self, id: PartitionId) -> Source {
        if self.is_verifying(id) { Source::Device } else { Source::Cache }
    }

    pub(super) fn go_on_verifying(&mut self) {
        while let Some((id, mut rest)) = self.unverified.0.pop_first() {
            // On a full disk a flush may wait for the very room that the move is to make.
            let awaits_flush = !self.evict_early(id, rest.end) && !self.background.is_stuck();
            if awaits_flush || !self.read_through(id, &mut rest) {
                self.unverified.0.insert(id, rest);
                return;
            }
        }
    }

    /// Passes over all of `rest` that has been loaded or is known to be damaged. Returns `false` if it has asked for more.
    pub(super) fn read_through(&mut self, id: PartitionId, rest: &mut Range<Offset>) -> bool {
        while let Some(log) = self.logs.get(&id) {
            let before = rest.end.min(log.tail.from());
            rest.start = rest.start.max(log.start());
            rest.start = match self.read(id, rest.start, before, usize::MAX) {
                Lookup::Loading => return false,
                Lookup::Found(batches) => match batches.last() {
                    Some(last) => last.header().end_offset(),
                    None => break,
                },
                Lookup::Damaged => {
                    let next = self.logs[&id].damage().find(|damage| damage.end > rest.start);
                    next.map_or(before, |damage| damage.end)
                }
            };
        }
        true
    }
}
