//! When the disk counts as full, and how the store keeps the room that it needs in order to make more.
//!
//! The store takes no more records while free space is short of a margin, or of what its [`Reserve`] lacks.
//! The reserve is as large as everything that the store may still have to write, so a disk that another
//! program fills to the last byte can still store what was taken in, record a deletion, and take a checkpoint.

use std::io;
use std::sync::Arc;

use shoal_base::{Moment, Offset, PartitionId, mark};
use shoal_disk::{BLOCK, Disk, Reserve};

use super::Store;
use crate::background::Garbage;
use crate::limits::Limits;
use crate::segment::{Holes, Segment};
use crate::wal::SharedFile;

/// Of the whole folder, as any store last found them.
#[derive(Clone, Copy)]
pub(super) struct Measures {
    /// The reserve's size and the free space.
    pub reserved_bytes: u64,
    pub free_bytes: u64,
    /// The most that the reserve has been asked to hold.
    asked_bytes: u64,
    /// What unbundling all would take, before it frees anything.
    pub bundled_bytes: u64,
    /// It has a log in which transactions are ended, which retention may have to wait for.
    keeps_decisions: bool,
}

impl Measures {
    pub fn of(disk: &dyn Disk) -> io::Result<Self> {
        Ok(Self {
            reserved_bytes: Reserve::size_on(disk),
            free_bytes: disk.free_bytes()?,
            asked_bytes: 0,
            bundled_bytes: 0,
            keeps_decisions: false,
        })
    }

    pub fn note(&mut self, free_bytes: Option<u64>, reserved_bytes: Option<u64>) {
        self.free_bytes = free_bytes.unwrap_or(self.free_bytes);
        self.reserved_bytes = reserved_bytes.unwrap_or(self.reserved_bytes);
    }
}

pub(super) struct Room {
    pub measures: Measures,
    pub measure_at: Option<Moment>,
    /// Whether records were deleted that the WAL's files may still hold. Other stores pass it on to the keeper.
    pub has_deleted: bool,
    /// Segments that have been removed since the last round, and are to have holes made.
    pub removed: Vec<Segment>,
}

impl Room {
    pub fn with(measures: Measures) -> Self {
        Self { measures, measure_at: None, has_deleted: false, removed: Vec::new() }
    }
}

impl Store {
    pub(super) fn note_free_bytes(&mut self, measured: Option<u64>) {
        self.meet(|state| state.measures.note(measured, None));
    }

    /// The weight of all stores' batches that no segment holds yet.
    pub(super) fn without_segment(&self) -> u64 {
        let others = &self.seat.others;
        others.unflushed + others.flushing + self.tails.unflushed + self.tails.flushing_weight
    }

    /// Whether the last write of the WAL, or the last round of any store, found no room.
    pub(super) fn is_stuck(&self) -> bool {
        self.wal.is_stuck() || self.background.is_stuck() || self.seat.others.stuck > 0
    }

    /// The sizes of all logs.
    pub fn stored_bytes(&self) -> u64 {
        self.logs.values().map(|log| log.bytes()).sum()
    }

    /// How many more bytes of batches could be taken in before the disk counts as full, as last measured.
    /// It allows for all that the batches in memory may yet take: in the WAL, in segments and in the reserve.
    pub fn usable_bytes(&self) -> u64 {
        let unwritten = self.wal.unsynced_weight() + self.without_segment();
        let growth = ahead_of(self.room_needed()).saturating_sub(self.room.measures.reserved_bytes);
        self.room.measures.free_bytes.saturating_sub(self.limits.margin + unwritten + growth)
    }

    pub(super) fn is_full(&self) -> bool {
        self.is_stuck() || !self.has_room_for(0)
    }

    /// Whether so many more bytes could be written without the disk counting as full.
    pub(super) fn has_room_for(&self, bytes: u64) -> bool {
        self.spare_room() >= Some(bytes)
    }

    pub(super) fn spare_room(&self) -> Option<u64> {
        let lacking = self.room_needed().saturating_sub(self.room.measures.reserved_bytes);
        self.room.measures.free_bytes.checked_sub(self.limits.margin + lacking)
    }

    /// Whether a batch of this size could be stored, in the WAL and then in a segment, and leave the store the
    /// room that it needs in order to make more. That may be so on a disk that counts as full, thanks to the margin.
    /// It must be asked for every batch, since one turn can bring more than the margin.
    pub fn can_store(&self, bytes: usize) -> bool {
        let (has, needs) =
            (self.room.measures.free_bytes + self.room.measures.reserved_bytes, self.room_needed());
        // Each other store may have taken in as much as this one, and not yet said so.
        let unseen = (self.limits.stores as u64 - 1) * self.wal.untold_weight();
        !self.is_stuck() && has >= needs + 2 * (unseen + bytes as u64)
    }

    /// From now on the reserve holds a margin too, since another program may take the one that is free.
    pub fn keep_room_for_decisions(&mut self) {
        self.meet(|state| state.measures.keeps_decisions = true);
    }

    pub fn has_half_its_margin(&self) -> bool {
        // A batch takes room twice.
        self.can_store(self.limits.margin as usize / 4)
    }

    /// From where on this log's batches were taken in on an old measure of the disk, and have found no room there.
    pub fn unstored_from(&self, id: PartitionId) -> Option<Offset> {
        self.wal.status.has_unstored.then(|| self.seat.lock().wal.unstored_from(id))?
    }

    /// What the store may yet write if it takes in no more records.
    fn room_needed(&self) -> u64 {
        let (batches, others) = (self.without_segment(), &self.seat.others);
        // Each log that is flushed may begin a block of its segment, however little it has. With more it begins one of its index.
        let blocks = BLOCK as u64 * (others.tails + self.tails.count())
            + (BLOCK as u64 * self.count_of_logs()).min(batches);
        // A checkpoint is kept twice, and encodes a producer in under half of its memory.
        let new_producers =
            self.producer_bytes().saturating_sub(others.producers_saved + self.producers.most_saved);
        let checkpoints = 2 * self.limits.carried.min(batches) + new_producers;
        let last_resort = if self.has_stored_much() { self.limits.last_resort() } else { 0 };
        self.wal.unsynced_weight()
            + batches
            + blocks
            + checkpoints
            + last_resort
            + self.room.measures.bundled_bytes
    }

    /// Of all stores.
    pub(super) fn producer_bytes(&self) -> u64 {
        self.seat.others.producers.total() + self.producers.used.total()
    }

    /// Until then no deletion could free anything, so an idle broker keeps no reserve.
    fn has_stored_much(&self) -> bool {
        self.upkeep.last_file() > 0 || self.wal.has_room_to_spare() || self.room.measures.keeps_decisions
    }

    /// The WAL's files are kept at their largest size, since overwriting is cheap. But they may be all
    /// that holds a deleted log's records, so after a deletion on a full disk each checkpoint cuts the one that
    /// it frees. Giving that room back any sooner would only hand it to whatever has filled the disk.
    pub(super) fn should_shrink_wal(&self) -> bool {
        self.room.has_deleted && self.wal.has_room_to_spare() && self.is_full()
    }

    /// Returns the size that the reserve should have, and whether that is worth a round of its own. It grows
    /// ahead of the need, in a few large steps, and stays at its largest, since a burst gives no warning.
    pub(super) fn plan_reserve(&mut self) -> (Option<u64>, bool) {
        if !self.has_stored_much() {
            return (None, false);
        }
        let (needed, extra) =
            (self.room_needed(), u64::from(self.room.measures.keeps_decisions) * self.limits.margin);
        let has_grown = needed + extra > self.room.measures.asked_bytes;
        if has_grown {
            let asked = ahead_of(needed) + extra;
            self.meet(|state| state.measures.asked_bytes = state.measures.asked_bytes.max(asked));
        }
        // What it takes beyond the need must not make the disk count as full.
        let affordable = (self.room.measures.reserved_bytes + self.room.measures.free_bytes)
            .saturating_sub(2 * self.limits.margin);
        (Some(self.room.measures.asked_bytes.min(affordable).max(needed)), has_grown)
    }

    /// A shared file goes only once no segment points into it, and moving the last few out takes room. So where
    /// room is short, a segment that is removed first has holes made where its batches lie in those files.
    pub(super) fn should_make_holes(&self, segment: &Segment) -> bool {
        let shared_bytes = || self.seat.lock().shared_files.values().map(|it| it.size).sum::<u64>();
        segment.shared.is_some() && (self.is_stuck() || !self.has_room_for(shared_bytes() / 4))
    }

    /// Holes in the files that recovery may replay must wait for a checkpoint, which may be waiting for room. So nothing else
    /// waits with them: a segment is kept for its pointers only if those stand for more than its own file takes.
    pub(super) fn free_removed_segments(&mut self) {
        let (removed, replayed_from) = (std::mem::take(&mut self.room.removed), self.sharing.replayed_from);
        self.make_holes(&removed, replayed_from);
        let is_kept = |segment: &Segment| {
            segment.shared.is_some_and(|it| it.last >= replayed_from && it.bytes >= segment.size)
        };
        let (kept, spent): (Vec<_>, Vec<_>) = removed.into_iter().partition(is_kept);
        self.checkpoints.awaiting_holes.extend(kept);
        self.remove_when_synced(spent.iter().map(Garbage::of));
    }

    /// Recovery must not replay the segments' batches in the files before that one.
    pub(super) fn make_holes(&mut self, segments: &[Segment], before: SharedFile) {
        let spans = segments.iter().filter_map(|it| Some((it.shared?.first, it.shared?.last)));
        let Some((first, last)) = spans.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))) else { return };
        mark!("storage: a removed segment's batches are punched out of shared files");
        let (holes, end) = (Arc::new(Holes::of(segments)), before.0.min(last.0 + 1));
        self.remove_when_synced(
            (first.0..end).map(|it| Garbage::SharedBatches(Arc::clone(&holes), SharedFile(it))),
        );
    }
}

/// The size to which the reserve grows when so much is needed.
fn ahead_of(needed: u64) -> u64 {
    needed + needed / 4
}

impl Limits {
    /// With less free space than this, the disk counts as full.
    pub fn margin(&self) -> u64 {
        self.margin
    }

    /// The part of the reserve that no batch may use. On a full disk a checkpoint comes after each short
    /// WAL and frees its file for reuse, so with this much the WAL can go on for ever.
    pub(crate) fn last_resort(&self) -> u64 {
        2 * (self.short_wal + self.wal_growth)
    }
}
