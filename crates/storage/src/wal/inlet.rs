//! A store's end of the WAL. Changes gather here without a lock, and are handed in together.

use std::mem;
use std::time::Duration;

use shoal_base::{PartitionId, Version};

use super::payload::Part;
use super::{FRAME_WEIGHT, Lsn, SharedFile, Tally, Wal, Written};
use crate::change::Change;

/// The memory of synced parts that the stores keep for later ones, all together. Large batches are in none.
const KEPT_BYTES: usize = 4 << 20;

/// What the stores decide by. Each goes by its own copy, which is as old as its last turn.
#[derive(Clone, Copy)]
pub(crate) struct Status {
    /// The active cluster version, and the least that the folder is marked with.
    pub version: Version,
    pub marked: Version,
    pub frames: u64,
    pub length: u64,
    pub synced: Tally,
    pub used_bytes: u64,
    pub first_unused_shared_file: SharedFile,
    /// Whether whole frames are queueing for a shared file.
    pub has_shared_backlog: bool,
    pub may_be_overtaken: bool,
    pub has_unstored: bool,
    /// Of all writes so far.
    pub quickest: Duration,
    pub(super) has_room_to_spare: bool,
    pub(super) is_stuck: bool,
    pub(super) is_saturated: bool,
    pub(super) is_sharing: bool,
    /// Of all stores' changes that are not synced, of this one's, and of those that are in no frame yet.
    pub(super) weight: u64,
    pub(super) own_weight: u64,
    pub(super) gathered_weight: u64,
    /// With so much more weight there would be a frame to write.
    pub(super) lacking_weight: Option<u64>,
}

pub(crate) struct Inlet {
    store: usize,
    stores: usize,
    large_batch: u64,
    pub status: Status,
    part: Part,
    /// For the next change.
    needs_commit_record: bool,
    spare: Vec<Vec<u8>>,
    spare_bytes: usize,
    written: Lsn,
    synced: Lsn,
}

impl Inlet {
    pub fn new(wal: &Wal, store: usize) -> Self {
        Self {
            store,
            stores: wal.weights.len(),
            large_batch: wal.limits.large_batch,
            status: wal.status(store),
            part: Part::default(),
            needs_commit_record: false,
            spare: Vec::new(),
            spare_bytes: 0,
            written: Lsn::default(),
            synced: Lsn::default(),
        }
    }

    pub fn push(&mut self, id: PartitionId, change: &Change) {
        self.push_with(id, change, self.large_batch);
    }

    /// A batch of `large_batch` bytes or more gets a spot, if its frame is shared.
    pub fn push_with(&mut self, id: PartitionId, change: &Change, large_batch: u64) {
        self.part.push(id, change, large_batch);
        self.part.summary.has_medium |= large_batch < self.large_batch;
        self.part.summary.needs_commit_record |= mem::take(&mut self.needs_commit_record);
        self.written.0 += 1;
    }

    /// Whether its changes should be handed in now, so that their frame does not grow too large.
    pub fn fills_a_frame(&self) -> bool {
        self.status.gathered_weight + self.part.summary.weight >= FRAME_WEIGHT.get()
    }

    pub fn hand_in(&mut self, wal: &mut Wal) {
        wal.raise_version(self.status.version);
        if !self.part.is_empty() {
            // The next is likely to be as long, and growing to that would copy it once more.
            let bytes = self.spare.pop().inspect(|it| self.spare_bytes -= it.capacity());
            let bytes = bytes.unwrap_or_else(|| Vec::with_capacity(self.part.bytes.len() / 8 * 9));
            let part = mem::replace(&mut self.part, Part { bytes, ..Part::default() });
            wal.take(Part { store: self.store, last: self.written, ..part });
        }
    }

    /// To be called only after [`Self::hand_in`].
    pub fn look_at(&mut self, wal: &Wal) {
        self.status = wal.status(self.store);
    }

    pub fn note_stored(&mut self, Written { part: Part { last, mut bytes, .. }, .. }: Written) {
        self.note_synced(last);
        if self.spare_bytes + bytes.capacity() <= KEPT_BYTES / self.stores {
            bytes.clear();
            self.spare_bytes += bytes.capacity();
            self.spare.push(bytes);
        }
    }

    pub fn note_synced(&mut self, last: Lsn) {
        assert!(last <= self.written, "only a change that was made is synced");
        self.synced = self.synced.max(last);
    }

    /// A writer may be waiting for the next change.
    pub fn note_writer(&mut self) {
        self.part.summary.is_awaited = true;
    }

    pub fn demand_commit_record(&mut self) {
        self.needs_commit_record = true;
    }

    pub fn version(&self) -> Version {
        self.status.version
    }

    /// The next write marks the folder first.
    pub fn raise_version(&mut self, version: Version) {
        self.status.version = self.status.version.max(version);
    }

    pub fn written(&self) -> Lsn {
        self.written
    }

    pub fn synced(&self) -> Lsn {
        self.synced
    }

    /// Bytes of frames since the last checkpoint began.
    pub fn length(&self) -> u64 {
        self.status.length
    }

    /// Of all stores.
    pub fn unsynced_weight(&self) -> u64 {
        self.status.weight + self.part.summary.weight
    }

    pub fn own_unsynced_weight(&self) -> u64 {
        self.status.own_weight + self.part.summary.weight
    }

    /// Of the changes that have yet to be handed in.
    pub fn untold_weight(&self) -> u64 {
        self.part.summary.weight
    }

    /// Until then no segment may be written. Recovery would take a segment with neither a frame nor a checkpoint
    /// for all that is left of a store that has lost both.
    pub fn has_begun(&self) -> bool {
        self.status.frames > 0
    }

    /// Whether a large batch of this change is likely to get a spot, and has none yet.
    pub fn may_yet_share(&self, change: Lsn) -> bool {
        self.status.is_sharing && !self.is_stuck() && change > self.synced
    }

    /// Whether the last frame with records is shared.
    pub fn is_sharing(&self) -> bool {
        self.status.is_sharing
    }

    pub fn is_saturated(&self) -> bool {
        self.status.is_saturated
    }

    /// Whether the last write found no room.
    pub fn is_stuck(&self) -> bool {
        self.status.is_stuck
    }

    /// Whether a file is much longer than it would have to be on a full disk.
    pub fn has_room_to_spare(&self) -> bool {
        self.status.has_room_to_spare
    }

    /// With other stores, one of those may begin the next frame at any time, so no change should stay here.
    pub fn has_frame_to_write(&self) -> bool {
        self.stores > 1 && !self.part.is_empty()
            || self.status.lacking_weight.is_some_and(|weight| self.part.summary.weight >= weight)
    }
}
