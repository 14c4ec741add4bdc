//! What tells a batch from another at the same offsets.

use serde::{Deserialize, Serialize};
use shoal_base::{BatchHeader, LeaderEpoch, Offset};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub base: Offset,
    pub end: Offset,
    epoch: LeaderEpoch,
    checksum: u32,
}

impl Fingerprint {
    /// `None` if compaction has thinned the batch.
    pub fn of(header: BatchHeader) -> Option<Self> {
        let (base, end) = (header.base_offset(), header.end_offset());
        let is_whole = Offset::from(header.record_count()) == end - base;
        is_whole.then(|| Self { base, end, epoch: header.leader_epoch(), checksum: header.checksum() })
    }
}
