//! What is left of the producers that a log evicted for lack of memory: enough to tell that a batch is not
//! one of theirs.
//!
//! A retry keeps the id of its original. It also keeps either its epoch and sequence, though it may be dated or cut
//! anew, or else its first timestamp: a client takes a new epoch after each batch that fails, and renumbers those behind
//! it. A batch that exceeds the bounds in both ways is new. This compares what producers wrote, and trusts no clock.
//!
//! Writers choose all those numbers, so each owner of ids has bounds of its own, and can spoil only those.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_base::{Offset, ProducerOwner, Sequence};

use super::producer_ids::ProducerIds;

/// One for each batch that a producer can have in doubt: five with its leader, and five with the one before.
const EPOCHS_IN_DOUBT: i16 = 10;
/// An entry of a generation's map. The first is not counted, since nothing can be done about it.
const GROUP_BYTES: u64 = 100;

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
struct Group {
    ids: ProducerIds,
    bounds: Bounds,
    highest_sequence: i32,
}

impl Group {
    fn with(mut self, other: Self) -> Self {
        self.ids.add_all(other.ids);
        let highest_sequence = self.highest_sequence.max(other.highest_sequence);
        Self { ids: self.ids, bounds: self.bounds.with(other.bounds), highest_sequence }
    }
}

/// The group under `None` has ids of any owner.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
struct Generation(BTreeMap<Option<ProducerOwner>, Group>);

/// The first two are what earlier versions wrote. They did not note sequences.
#[derive(Serialize, Deserialize)]
enum Stored {
    Empty,
    Pooled(ProducerIds, Bounds),
    ByOwner(BTreeMap<Option<ProducerOwner>, Group>),
}

impl From<Stored> for Generation {
    fn from(stored: Stored) -> Self {
        Self(match stored {
            Stored::Empty => BTreeMap::new(),
            Stored::Pooled(ids, bounds) => [(None, Group { ids, bounds, highest_sequence: i32::MAX })].into(),
            Stored::ByOwner(groups) => groups,
        })
    }
}

impl From<Generation> for Stored {
    fn from(Generation(groups): Generation) -> Self {
        if groups.is_empty() { Self::Empty } else { Self::ByOwner(groups) }
    }
}

impl Generation {
    fn bytes_of_groups(&self) -> u64 {
        self.0.len().saturating_sub(1) as u64 * GROUP_BYTES
    }

    /// The owner with most ids pays, unless it is the number of owners that takes the room.
    fn coarsen(&mut self) {
        let of_groups = self.bytes_of_groups();
        match self.0.values_mut().max_by_key(|group| group.ids.bytes()) {
            Some(largest) if largest.ids.bytes() >= of_groups => largest.ids.coarsen(),
            _ => {
                let pooled = mem::take(&mut self.0).into_values().reduce(Group::with);
                self.0.extend(pooled.map(|group| (None, group)));
            }
        }
    }
}

/// The bounds last until every producer within them would have expired anyway. There are two generations,
/// so that the older one can expire while evictions go on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "[Generation; 2]", into = "[Generation; 2]")]
pub(super) struct Evicted(
    /// The older and the newer. Most logs never evict, and a broker may have 200,000 of them.
    Option<Box<[Generation; 2]>>,
);

impl From<[Generation; 2]> for Evicted {
    fn from(both: [Generation; 2]) -> Self {
        Self(both.iter().any(|it| !it.0.is_empty()).then(|| Box::new(both)))
    }
}

impl From<Evicted> for [Generation; 2] {
    fn from(Evicted(both): Evicted) -> Self {
        both.map(|both| *both).unwrap_or_default()
    }
}

impl Evicted {
    pub fn add(&mut self, producer: i64, bounds: Bounds, highest_sequence: i32) {
        let first = || Group { ids: ProducerIds::default(), bounds, highest_sequence };
        let [_, newer] = &mut **self.0.get_or_insert_default();
        let group = newer.0.entry(Some(ProducerOwner::of_id(producer))).or_insert_with(first);
        group.ids.add(producer);
        group.bounds = group.bounds.with(bounds);
        group.highest_sequence = group.highest_sequence.max(highest_sequence);
    }

    pub fn is_empty(&self) -> bool {
        self.groups().next().is_none()
    }

    pub fn covers(&self, producer: i64) -> bool {
        self.covering(producer).next().is_some()
    }

    /// Whether an evicted producer may have written records under this epoch and sequence, whatever their date.
    ///
    /// Ids that were coarsened cover some that are yet to be given out, so a new producer may be refused once too.
    pub fn may_hold_sequence(&self, sequence: Sequence) -> bool {
        self.covering(sequence.producer)
            .any(|it| sequence.epoch <= it.bounds.highest_epoch && sequence.first <= it.highest_sequence)
    }

    /// Whether one may have written a batch of this date, whatever its sequence was then.
    pub fn may_hold_date(&self, sequence: Sequence, first_timestamp: i64) -> bool {
        self.covering(sequence.producer).any(|Group { bounds, .. }| {
            sequence.epoch <= bounds.highest_epoch.saturating_add(EPOCHS_IN_DOUBT)
                && first_timestamp <= bounds.latest_timestamp
        })
    }

    /// Where the batches lie that were remembered until their producers were evicted.
    pub fn offsets(&self) -> Range<Offset> {
        let all = self.groups().map(|group| group.bounds).reduce(Bounds::with);
        all.map_or(0..0, |all| all.base_offset..all.end_offset)
    }

    pub fn truncate(&mut self, to: Offset) {
        for Group { bounds, .. } in self.generations_mut().flat_map(|it| it.0.values_mut()) {
            bounds.end_offset = bounds.end_offset.min(to);
        }
    }

    /// Moves the producers that have written nothing beyond `silent_from` to `expired`.
    pub fn expire(&mut self, silent_from: Offset, expired: &mut ProducerIds) {
        for Generation(groups) in self.generations_mut() {
            let silent = groups.extract_if(.., |_, group| group.bounds.end_offset <= silent_from);
            silent.for_each(|(_, group)| expired.add_all(group.ids));
        }
        if let Some([older, newer]) = self.0.as_deref_mut().filter(|[older, _]| older.0.is_empty()) {
            mem::swap(older, newer);
        }
    }

    pub fn bytes(&self) -> u64 {
        let of_ids: u64 = self.groups().map(|group| group.ids.bytes()).sum();
        of_ids + self.generations().map(Generation::bytes_of_groups).sum::<u64>()
    }

    /// If it takes any memory, it takes less afterwards.
    pub fn coarsen(&mut self) {
        self.generations_mut().for_each(Generation::coarsen);
    }

    fn generations(&self) -> impl Iterator<Item = &Generation> {
        self.0.as_deref().into_iter().flatten()
    }

    fn generations_mut(&mut self) -> impl Iterator<Item = &mut Generation> {
        self.0.as_deref_mut().into_iter().flatten()
    }

    fn groups(&self) -> impl Iterator<Item = &Group> {
        self.generations().flat_map(|it| it.0.values())
    }

    fn covering(&self, producer: i64) -> impl Iterator<Item = &Group> {
        let keys = [None, Some(ProducerOwner::of_id(producer))];
        let groups = self.generations().flat_map(move |it| keys.map(|key| it.0.get(&key)));
        groups.flatten().filter(move |group| group.ids.covers(producer))
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::{decode, encode};

    use super::*;

    const BOUNDS: Bounds = Bounds { highest_epoch: 0, latest_timestamp: 100, base_offset: 3, end_offset: 9 };

    #[test]
    fn the_bounds_of_an_earlier_version_are_read() {
        let mut ids = ProducerIds::default();
        ids.add(7);
        let evicted: Evicted = decode(&encode(&(None::<()>, Some((ids, BOUNDS))))).unwrap();
        let batch = |producer| Sequence { producer, epoch: 0, first: 5000, last: 5000 };
        assert!(evicted.may_hold_sequence(batch(7)) && evicted.may_hold_date(batch(7), 100));
        assert!(!evicted.covers(8) && evicted.offsets() == (3..9));
    }

    #[test]
    fn ids_of_any_number_of_owners_shrink_to_nothing_and_stay_covered() {
        let (mut evicted, ids) = (Evicted::default(), (0..4096).map(|owner| owner << 51 | 7));
        ids.clone().for_each(|id| evicted.add(id, BOUNDS, 0));
        while let before @ 1.. = evicted.bytes() {
            evicted.coarsen();
            assert!(evicted.bytes() < before);
        }
        assert!(ids.into_iter().all(|id| evicted.covers(id)));
    }
}
