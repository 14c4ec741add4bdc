//! The newest batches of a log, in memory.
//!
//! Small ones are packed side by side. They stay for seconds, and by the time that they are flushed and freed,
//! an allocation or a count of references for each would be several cache misses for each.

use std::collections::VecDeque;
use std::ops::Range;
use std::{iter, mem, ptr};

use bytes::Bytes;
use shoal_base::{Batch, BatchHeader, Batches, Offset, Threshold, prefetch, threshold};

use super::Fingerprint;
use crate::wal::Spot;

/// What a batch costs in memory beyond its bytes: its slot here, and room that is not used yet.
const OVERHEAD: u64 = 128;
pub(crate) const PACKED_BELOW: Threshold<usize> = threshold!("storage: bytes of a packed batch", 2 << 10, 64);
const LARGEST_PACK: usize = 8 << 10;
const HEADERS_AHEAD: usize = 12;
const FINGERPRINTS_KEPT: usize = 1024;

/// Positions count the bytes of all the batches that the tail has held, less those that were truncated.
#[derive(Default)]
pub(crate) struct Tail {
    batches: VecDeque<Slot>,
    /// In order. Each is valid up to the position of the next.
    packs: VecDeque<Pack>,
    /// The pack that is being filled, which ends at `end_position`.
    open: Vec<u8>,
    end_position: u64,
    /// Every batch of the log that ends after this is here.
    from: Offset,
    /// Of the batches just before `from`, without a gap, if some replica may not have known them for committed when they were evicted.
    evicted: Vec<Fingerprint>,
    pub known_commit: KnownCommit,
    /// This many at the front have been given a place in a segment.
    flushed: usize,
    unflushed_bytes: u64,
    /// Where the last batch without records ends.
    empty_until: Offset,
}

/// A high watermark that every in-sync replica has probably synced, and from which one that restarts will be compared.
/// A replica syncs in order. So once a batch is committed, all have the high watermark from before that batch.
#[derive(Default)]
pub(crate) struct KnownCommit {
    known: Offset,
    /// It is known once the batch that ends at `witness` is committed.
    next: Offset,
    witness: Offset,
}

impl KnownCommit {
    pub fn note_append(&mut self, end: Offset, committed: Offset) {
        if self.witness <= committed || end <= self.witness {
            *self = Self { known: self.given(committed), next: committed, witness: end };
        }
    }

    pub fn given(&self, committed: Offset) -> Offset {
        committed.min(if self.witness <= committed { self.next } else { self.known })
    }
}

#[derive(Clone, Copy)]
struct Slot {
    /// So that a search touches no batch.
    end: Offset,
    position: u64,
}

struct Pack {
    position: u64,
    bytes: Bytes,
    /// For a batch that is a pack by itself, once a shared file holds it.
    spot: Option<Spot>,
}

/// A batch on its way to a segment.
pub(crate) struct Packed<'a> {
    pub pack: &'a Bytes,
    pub at: usize,
    pub spot: Option<Spot>,
}

impl Packed<'_> {
    pub fn header(&self) -> BatchHeader<'_> {
        BatchHeader::of_verified(&self.pack[self.at..])
    }
}

impl Tail {
    pub fn starting_at(from: Offset) -> Self {
        Self { from, ..Self::default() }
    }

    pub fn from(&self) -> Offset {
        self.from
    }

    pub fn push(&mut self, batch: &Batch) {
        assert!(
            self.batches.back().is_none_or(|last| last.end < batch.header().end_offset()),
            "a tail is in order"
        );
        let position = self.end_position;
        if batch.len() < PACKED_BELOW.get() {
            self.pack(batch);
        } else {
            self.close_pack();
            self.packs.push_back(Pack { position, bytes: batch.bytes().clone(), spot: None });
        }
        self.batches.push_back(Slot { end: batch.header().end_offset(), position });
        self.end_position += batch.len() as u64;
        self.unflushed_bytes += batch.len() as u64;
        if batch.header().record_count() == 0 {
            self.empty_until = self.empty_until.max(batch.header().end_offset());
        }
    }

    /// A hint. The batch will go to memory that nothing has touched for seconds.
    pub fn expect_push(&self, bytes: usize) {
        self.batches.back().inspect(|&last| prefetch(ptr::from_ref(last).cast(), 2 * size_of::<Slot>()));
        if bytes <= self.open.capacity() - self.open.len() {
            prefetch(self.open.as_ptr_range().end, bytes);
        }
    }

    /// Packs grow with the tail, so that a quiet log holds little room.
    fn pack(&mut self, batch: &Batch) {
        if self.open.spare_capacity_mut().len() < batch.len() {
            self.close_pack();
            let size = (self.unflushed_bytes as usize).next_power_of_two() / 2;
            self.open.reserve_exact(size.clamp(batch.len(), LARGEST_PACK));
        }
        self.open.extend_from_slice(batch);
    }

    fn close_pack(&mut self) {
        if !self.open.is_empty() {
            // A large batch closes a pack early, and no limit counts the room that is left in it.
            if self.open.len() < self.open.capacity() / 4 * 3 {
                self.open.shrink_to_fit();
            }
            let position = self.open_position();
            self.packs.push_back(Pack { position, bytes: mem::take(&mut self.open).into(), spot: None });
        }
    }

    fn open_position(&self) -> u64 {
        self.end_position - self.open.len() as u64
    }

    /// The number of the closed pack that has this position, if any, and how far into its pack that lies.
    fn locate(&self, position: u64) -> (Option<usize>, usize) {
        if let Some(at) = position.checked_sub(self.open_position()) {
            return (None, at as usize);
        }
        let number = partition_near_end(&self.packs, |pack| pack.position <= position) - 1;
        (Some(number), (position - self.packs[number].position) as usize)
    }

    fn bytes_of(&self, slot: &Slot) -> &[u8] {
        let (pack, at) = self.locate(slot.position);
        let bytes = &pack.map_or(&self.open[..], |number| &self.packs[number].bytes)[at..];
        &bytes[..BatchHeader::of_verified(bytes).size()]
    }

    fn batch_of(&self, slot: &Slot) -> Batch {
        let (pack, at) = self.locate(slot.position);
        let within = |bytes: &[u8]| at..at + BatchHeader::of_verified(&bytes[at..]).size();
        Batch::of_verified(match pack.map(|number| &self.packs[number].bytes) {
            Some(bytes) => bytes.slice(within(bytes)),
            None => Bytes::copy_from_slice(&self.open[within(&self.open)]),
        })
    }

    /// A truncation may have put another batch in its place meanwhile.
    pub fn note_spot(&mut self, batch: &Batch, spot: Spot) {
        let is_it = |held: &[u8]| held.as_ptr() == batch.as_ptr() || held == &batch[..];
        let slot = self.batches.get(self.first_ending_after(batch.header().end_offset() - 1));
        let Some(&Slot { position, .. }) = slot.filter(|slot| is_it(self.bytes_of(slot))) else { return };
        // A medium batch is packed with others, and a spot belongs to a whole pack.
        if position >= self.open_position() {
            self.close_pack();
        }
        self.split_pack(position + batch.len() as u64);
        let number = self.split_pack(position).expect("its pack is closed");
        self.packs[number].spot = Some(spot);
    }

    /// Has a pack begin at this position, if that lies in a closed one, and gives its number.
    fn split_pack(&mut self, position: u64) -> Option<usize> {
        let (number, at) = self.locate(position);
        if at == 0 {
            return number;
        }
        let bytes = self.packs[number?].bytes.slice(at..);
        self.packs.insert(number? + 1, Pack { position, bytes, spot: None });
        Some(number? + 1)
    }

    pub fn ending_after(&self, offset: Offset) -> impl Iterator<Item = Batch> {
        self.batches.range(self.first_ending_after(offset)..).map(|slot| self.batch_of(slot))
    }

    /// As [`Self::ending_after`] the start of `offsets`. Those that end within them come a pack at a time, and untouched.
    pub fn runs(&self, offsets: Range<Offset>) -> impl Iterator<Item = Batches> {
        let (mut next, wanted) =
            (self.first_ending_after(offsets.start), self.first_ending_after(offsets.end));
        iter::from_fn(move || {
            let first = self.batches.get(next)?;
            let (pack, at) = self.locate(first.position);
            let end_of =
                |number: usize| self.packs.get(number + 1).map_or(self.open_position(), |it| it.position);
            let pack_end =
                if first.end > self.empty_until { pack.map_or(self.end_position, end_of) } else { 0 };
            next += 1;
            while next < wanted && self.batches[next].position < pack_end {
                next += 1;
            }
            let within = at..at + (self.end_position - self.bytes_from(next) - first.position) as usize;
            let bytes = match pack {
                Some(number) => self.packs[number].bytes.slice(within),
                None => Bytes::copy_from_slice(&self.open[within]),
            };
            Some(Batches::of_verified(bytes, self.batches[next - 1].end))
        })
    }

    pub fn bytes_ending_after(&self, offset: Offset) -> u64 {
        self.bytes_from(self.first_ending_after(offset))
    }

    fn bytes_from(&self, number: usize) -> u64 {
        self.batches.get(number).map_or(0, |slot| self.end_position - slot.position)
    }

    fn first_ending_after(&self, offset: Offset) -> usize {
        partition_near_end(&self.batches, |slot| slot.end <= offset)
    }

    pub fn unflushed(&self) -> impl Iterator<Item = Batch> {
        self.batches.range(self.flushed..).map(|slot| self.batch_of(slot))
    }

    pub fn unflushed_headers(&self) -> impl Iterator<Item = BatchHeader<'_>> {
        self.batches.range(self.flushed..).map(|slot| BatchHeader::of_verified(self.bytes_of(slot)))
    }

    pub fn has_unflushed_spot(&self) -> bool {
        let start = self.end_position - self.unflushed_bytes;
        self.packs.iter().rev().take_while(|pack| pack.position >= start).any(|pack| pack.spot.is_some())
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.unflushed_bytes
    }

    /// The memory that the unflushed batches take.
    pub fn weight(&self) -> u64 {
        self.unflushed_bytes + (self.batches.len() - self.flushed) as u64 * OVERHEAD
    }

    /// Counts batches as flushed, and returns them. Unless it must take `all`, it leaves those behind the
    /// last that has a spot, since theirs are likely to follow.
    pub fn flush(&mut self, all: bool) -> impl Iterator<Item = Packed<'_>> {
        self.close_pack();
        let (first, start) = (self.flushed, self.end_position - self.unflushed_bytes);
        let mut unflushed = self.packs.iter().rev().take_while(|pack| !all && pack.position >= start);
        let last = unflushed.find(|pack| pack.spot.is_some()).map_or(u64::MAX, |pack| pack.position);
        self.flushed = partition_near_end(&self.batches, |slot| slot.position <= last);
        self.unflushed_bytes = self.bytes_from(self.flushed);
        let (number, slots) = (self.locate(start).0.unwrap_or(0), self.batches.range(first..self.flushed));
        let batches = in_packs(&self.packs, number, slots);
        // Nothing has touched their headers for a second.
        let mut ahead = batches.clone();
        ahead.by_ref().take(HEADERS_AHEAD).for_each(drop);
        batches.inspect(move |_| {
            if let Some(Packed { pack, at, .. }) = ahead.next() {
                prefetch(pack[at..].as_ptr(), BatchHeader::SIZE);
            }
        })
    }

    pub fn truncate(&mut self, to: Offset) {
        self.close_pack();
        let kept = self.first_ending_after(to);
        self.end_position -= self.bytes_from(kept);
        self.batches.truncate(kept);
        while self.packs.pop_back_if(|pack| pack.position >= self.end_position).is_some() {}
        self.flushed = self.flushed.min(kept);
        self.unflushed_bytes = self.bytes_from(self.flushed);
        self.from = self.from.min(to);
        self.evicted.retain(|it| it.end <= to);
    }

    pub fn raise_start(&mut self, start: Offset) {
        self.drop_first(self.first_ending_after(start));
        self.from = self.from.max(start);
        self.evicted.retain(|it| it.end > start);
    }

    /// Lets go of flushed batches up to `offset`, which must be readable from their segments by now.
    pub fn evict(&mut self, offset: Offset, committed: Offset) {
        let count = self.first_ending_after(offset).min(self.flushed);
        self.from = count.checked_sub(1).map_or(self.from, |last| self.batches[last].end);
        self.evicted = self.fingerprints_through(count, committed);
        self.drop_first(count);
    }

    /// The next leader compares the batches that are not committed, and must be able to when this disk's reads hang.
    fn fingerprints_through(&self, count: usize, committed: Offset) -> Vec<Fingerprint> {
        let mut kept = Vec::from_iter(self.evicted.iter().copied().filter(|it| it.end > committed));
        for number in self.first_ending_after(committed).max(count.saturating_sub(FINGERPRINTS_KEPT))..count {
            match Fingerprint::of(BatchHeader::of_verified(self.bytes_of(&self.batches[number]))) {
                Some(fingerprint) => kept.push(fingerprint),
                None => kept.clear(),
            }
        }
        kept.drain(..kept.len().saturating_sub(FINGERPRINTS_KEPT));
        kept.shrink_to_fit();
        kept
    }

    /// For a checkpoint, since a restart evicts all that is flushed.
    pub fn flushed_fingerprints(&self, committed: Offset) -> Vec<Fingerprint> {
        self.fingerprints_through(self.flushed, committed)
    }

    pub fn restore_fingerprints(&mut self, flushed: Vec<Fingerprint>) {
        if flushed.last().is_some_and(|last| last.end == self.from) {
            self.evicted = flushed;
        }
    }

    pub fn evicted_fingerprints(&self, from: Offset) -> &[Fingerprint] {
        match self.evicted.first() {
            Some(first) if first.base <= from => {
                &self.evicted[self.evicted.partition_point(|it| it.end <= from)..]
            }
            _ => &[],
        }
    }

    fn drop_first(&mut self, count: usize) {
        self.batches.drain(..count);
        self.flushed = self.flushed.saturating_sub(count);
        self.unflushed_bytes = self.bytes_from(self.flushed);
        if self.batches.is_empty() {
            self.open = Vec::new();
        }
        let (first_needed, _) = self.locate(self.end_position - self.bytes_from(0));
        self.packs.drain(..first_needed.unwrap_or(self.packs.len()));
        shrink(&mut self.batches);
        shrink(&mut self.packs);
    }
}

/// The slots lie in closed packs, from that of this number on.
fn in_packs<'a>(
    packs: &'a VecDeque<Pack>,
    mut number: usize,
    slots: impl Iterator<Item = &'a Slot> + Clone,
) -> impl Iterator<Item = Packed<'a>> + Clone {
    slots.map(move |slot| {
        while packs.get(number + 1).is_some_and(|next| next.position <= slot.position) {
            number += 1;
        }
        let Pack { position, bytes, spot } = &packs[number];
        Packed { pack: bytes, at: (slot.position - position) as usize, spot: *spot }
    })
}

/// Nearly every reader is at the very end, where a binary search would only collect cache misses. So this gallops from there.
fn partition_near_end<T>(items: &VecDeque<T>, is_early: impl Fn(&T) -> bool) -> usize {
    let (mut low, mut high, mut step) = (0, items.len(), 1);
    while low < high {
        let probe = if low == 0 { high.saturating_sub(step) } else { low.midpoint(high) };
        (low, high) = if is_early(&items[probe]) { (probe + 1, high) } else { (low, probe) };
        step *= 2;
    }
    low
}

fn shrink<T>(items: &mut VecDeque<T>) {
    if items.len() < items.capacity() / 4 {
        items.shrink_to(2 * items.len());
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::{LeaderEpoch, NewBatch};

    use super::*;

    #[test]
    fn small_batches_between_large_ones_take_little_more_memory_than_their_bytes() {
        let mut tail = Tail::default();
        for (offset, size) in (0..100).zip([100, PACKED_BELOW.get()].into_iter().cycle()) {
            tail.push(&NewBatch::wrap(&vec![0; size], 1, 0, None).place(offset, LeaderEpoch(0)));
        }
        let taken: usize =
            tail.packs.drain(..).map(|pack| pack.bytes.try_into_mut().unwrap().capacity()).sum();
        assert!(taken as u64 <= tail.weight(), "{taken}");
    }
}
