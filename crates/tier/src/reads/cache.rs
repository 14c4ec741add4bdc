//! What loads have brought, or are about to, by the offsets that it is about.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{Batches, Moment, Offset, PartitionId, Threshold, mark, threshold};
use shoal_storage::AbortedBatches;

use crate::listing::Listing;
use crate::name::Name;
use crate::object::Block;

const ROOM: Threshold<usize> = threshold!("tier: bytes of the cache", 256 << 20, 256 << 10);
/// What a slot counts for at least, which bounds their number.
pub const SMALLEST: usize = 2 << 10;
const LINGER: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Listing,
    Index,
    Block,
}

/// Values of ranges of offsets, which may overlap.
pub struct ByOffsets<T>(BTreeMap<(PartitionId, Kind, Offset), (Offset, T)>);

impl<T> Default for ByOffsets<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> ByOffsets<T> {
    pub fn find(&mut self, id: PartitionId, kind: Kind, offset: Offset) -> Option<(Range<Offset>, &mut T)> {
        let mut later = self.0.range_mut((id, kind, offset + 1)..=(id, kind, Offset::MAX));
        later.find(|(_, (from, _))| *from <= offset).map(|(key, (from, value))| (*from..key.2, value))
    }

    pub fn insert(&mut self, id: PartitionId, kind: Kind, offsets: Range<Offset>, value: T) -> Option<T> {
        self.0.insert((id, kind, offsets.end), (offsets.start, value)).map(|it| it.1)
    }

    /// Unless another has taken its place.
    pub fn remove(&mut self, id: PartitionId, kind: Kind, offsets: &Range<Offset>) {
        if self.0.get(&(id, kind, offsets.end)).is_some_and(|(from, _)| *from == offsets.start) {
            self.0.remove(&(id, kind, offsets.end));
        }
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(PartitionId, &T) -> bool) {
        self.0.retain(|key, (_, value)| keeps(key.0, value));
    }
}

pub struct Object {
    pub name: Name,
    pub blocks: Vec<Block>,
    pub aborted: Arc<AbortedBatches>,
}

#[derive(Clone)]
pub enum Cached {
    Listing(Arc<Listing>),
    Index(Arc<Object>),
    Block(Arc<[Batches]>, Arc<AbortedBatches>),
}

struct Slot {
    cached: Cached,
    bytes: usize,
    used: Moment,
    /// A reader has got to its end.
    is_passed: bool,
}

#[derive(Default)]
pub struct Cache {
    slots: ByOffsets<Slot>,
    bytes: usize,
    /// Of the slots that no reader has passed.
    pub wanted_bytes: usize,
    pub expire_at: Option<Moment>,
    /// How many other deciders read from the store now.
    pub others: usize,
}

impl Cache {
    /// This decider's share of the broker's.
    pub fn room(&self) -> usize {
        ROOM.get() / (1 + self.others)
    }

    /// For all that no reader has passed yet.
    pub fn room_ahead(&self) -> usize {
        self.room() / 4 * 3
    }

    pub fn get(
        &mut self,
        now: Moment,
        id: PartitionId,
        kind: Kind,
        offset: Offset,
    ) -> Option<(Range<Offset>, Cached)> {
        let (offsets, slot) = self.slots.find(id, kind, offset)?;
        slot.used = now;
        Some((offsets, slot.cached.clone()))
    }

    /// A reader has gone from the one offset to the other.
    pub fn note_passed(&mut self, id: PartitionId, Range { start, end }: Range<Offset>) {
        for kind in [Kind::Listing, Kind::Index, Kind::Block] {
            let slots = self.slots.0.range_mut((id, kind, start + 1)..=(id, kind, end));
            for (_, (_, slot)) in slots.filter(|(_, (_, slot))| !slot.is_passed) {
                (slot.is_passed, self.wanted_bytes) = (true, self.wanted_bytes - slot.bytes);
            }
        }
    }

    pub fn insert(&mut self, now: Moment, id: PartitionId, offsets: Range<Offset>, cached: Cached) {
        let (kind, bytes) = match &cached {
            Cached::Listing(listing) => (Kind::Listing, size_of_val(&*listing.objects)),
            Cached::Index(object) => {
                (Kind::Index, size_of_val(&*object.blocks) + 2 * object.name.index_bytes as usize)
            }
            Cached::Block(pieces, _) => (Kind::Block, pieces.iter().map(|it| it.len()).sum()),
        };
        let bytes = bytes.max(SMALLEST);
        if self.bytes + bytes > self.room() {
            self.evict(now, bytes);
        }
        let replaced =
            self.slots.insert(id, kind, offsets, Slot { cached, bytes, used: now, is_passed: false });
        (self.bytes, self.wanted_bytes) = (self.bytes + bytes, self.wanted_bytes + bytes);
        if let Some(old) = replaced {
            self.bytes -= old.bytes;
            self.wanted_bytes -= if old.is_passed { 0 } else { old.bytes };
        }
        self.expire_at.get_or_insert(now + LINGER);
    }

    /// It makes an eighth more room than is needed, since it looks at every slot. What has just come stays, until its
    /// reader has had a look.
    fn evict(&mut self, now: Moment, needed: usize) {
        mark!("tier: a load pushes out another");
        let rank = |slot: &Slot| (!slot.is_passed, slot.used);
        let mut slots = Vec::from_iter(self.slots.0.values().map(|(_, slot)| (rank(slot), slot.bytes)));
        slots.sort_unstable();
        let mut left = self.bytes + needed;
        let is_needed = |&(rank, bytes): &(_, usize)| {
            let was = left;
            left -= bytes;
            was > self.room() / 8 * 7 && rank < (true, now)
        };
        let last = slots.into_iter().take_while(is_needed).last().map(|(rank, _)| rank);
        self.retain(|_, slot| Some(rank(slot)) > last);
    }

    pub fn expire(&mut self, now: Moment) {
        self.retain(|_, slot| now < slot.used + LINGER);
        self.expire_at = (self.bytes > 0).then_some(now + LINGER / 2);
    }

    pub fn forget(&mut self, id: PartitionId) {
        if self.slots.0.range((id, Kind::Listing, 0)..=(id, Kind::Block, Offset::MAX)).next().is_some() {
            self.retain(|of, _| of != id);
        }
    }

    pub fn listings_of(&self, id: PartitionId) -> impl Iterator<Item = &Arc<Listing>> {
        let slots = self.slots.0.range((id, Kind::Listing, 0)..=(id, Kind::Listing, Offset::MAX));
        slots
            .filter_map(|(_, (_, slot))| if let Cached::Listing(it) = &slot.cached { Some(it) } else { None })
    }

    /// They would hide that an object has been put back, even one in whose place another was read.
    pub fn forget_names(&mut self, id: PartitionId) {
        self.retain(|of, slot| of != id || matches!(slot.cached, Cached::Block(..)));
    }

    fn retain(&mut self, keeps: impl Fn(PartitionId, &Slot) -> bool) {
        self.slots.retain(keeps);
        let slots = || self.slots.0.values().map(|(_, slot)| slot);
        self.bytes = slots().map(|it| it.bytes).sum();
        self.wanted_bytes = slots().filter(|it| !it.is_passed).map(|it| it.bytes).sum();
    }
}
