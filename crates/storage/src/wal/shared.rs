//! Frames that are kept, so that their batches are written only once.
//!
//! A frame that is large, and nearly all large batches, goes to a *shared file* in place of the two that
//! take turns. Segments then hold only where those batches lie. Frames grow that large only when bytes
//! come fast for the disk, which is just when a second copy cannot be afforded.

use std::io;
use std::num::NonZeroU32;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_base::{Batch, PartitionId};
use shoal_disk::File;

use super::frame;
use super::payload::{Large, Part, Payload, Summary};
use crate::change::{Change, Entry};
use crate::limits::Limits;

const PREFIX: &str = "journal-shared-";

/// Shared files are numbered in the order of their writing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SharedFile(pub u32);

impl SharedFile {
    pub fn name(self) -> String {
        format!("{PREFIX}{}", self.0)
    }

    pub fn parse(name: &str) -> Option<Self> {
        name.strip_prefix(PREFIX)?.parse().ok().map(Self)
    }
}

/// Where a batch begins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Spot {
    pub file: SharedFile,
    pub position: NonZeroU32,
}

impl Spot {
    /// The part of the file that a batch of this length takes.
    pub fn extent(self, len: usize) -> Range<u64> {
        let start = self.position.get().into();
        start..start + frame::span(start, len) as u64
    }

    /// Where a later spot of the same file lies in what is read from here.
    pub fn distance_to(self, later: Self) -> Option<usize> {
        let [from, to] = [self, later].map(|spot| frame::payload_before(spot.position.get() as usize));
        to.checked_sub(from).filter(|_| self.file == later.file)
    }

    pub fn read(self, file: &dyn File, len: usize) -> io::Result<Vec<u8>> {
        frame::read_payload(file, self.position.get().into(), len)
    }
}

/// Where the next shared frame goes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub file: SharedFile,
    pub position: u64,
}

impl Cursor {
    pub const FIRST: Self = Self { file: SharedFile(0), position: 0 };

    pub fn after(self, frame_size: u64) -> Self {
        Self { position: self.position + frame_size, ..self }
    }

    pub fn in_next_file(self) -> Self {
        Self { file: SharedFile(self.file.0 + 1), position: 0 }
    }
}

/// The rest of a shared frame is still copied to segments, and here it is waste. Where a second write is dear, more of that is
/// accepted, but not the quarter at which shared files are copied out. So are smaller frames, whose padding then counts.
pub(super) fn is_worth_sharing(payload: &Payload, limits: &Limits, is_saturated: bool) -> bool {
    let (len, Summary { large_bytes, has_medium, .. }) = (payload.len(), payload.summary);
    if (len as u64) < limits.large_frame {
        let padded = frame::size_for(len) as usize;
        return has_medium && len as u64 >= limits.large_frame / 4 && large_bytes >= padded / 4 * 3;
    }
    large_bytes >= if is_saturated || has_medium { len / 5 * 4 } else { len / 8 * 7 }
}

/// A frame as a start finds it.
pub(crate) struct Replayed {
    pub entries: Vec<Entry>,
    pub(super) len: usize,
    pub(super) shared_at: Option<(Cursor, u64)>,
}

impl Replayed {
    pub fn into_written(self, limits: &Limits) -> Written {
        let (mut payload, mut part) = (Payload::default(), Part::default());
        if self.shared_at.is_some() {
            let least = self.least_with_spot(limits);
            self.entries.iter().for_each(|(id, change)| part.push(*id, change, least));
        }
        payload.add(part);
        payload.close();
        // If an earlier format encoded it otherwise, the batches lie elsewhere, and are better written again.
        let shared_at = self.shared_at.filter(|_| payload.len() == self.len);
        Written::parts_of(payload, shared_at).next().expect("it has one part")
    }

    /// A frame that its large batches alone would not have made shared was shared for its medium ones.
    fn least_with_spot(&self, limits: &Limits) -> u64 {
        let sizes = self.entries.iter().filter_map(|(_, change)| match change {
            Change::Append { batch, .. } => Some(batch.0.len()),
            _ => None,
        });
        let large_bytes: usize = sizes.filter(|&size| size as u64 >= limits.large_batch).sum();
        if large_bytes >= self.len / 5 * 4 { limits.large_batch } else { limits.medium_batch }
    }
}

/// A part that is safely stored, and where if its frame is shared.
pub(crate) struct Written {
    pub(super) part: Part,
    /// In its frame's payload.
    position: usize,
    shared_at: Option<(Cursor, u64)>,
}

impl Written {
    pub(super) fn parts_of(payload: Payload, shared_at: Option<(Cursor, u64)>) -> impl Iterator<Item = Self> {
        payload.into_parts().map(move |(position, part)| Self { part, position, shared_at })
    }

    pub fn store(&self) -> usize {
        self.part.store
    }

    /// The shared file that it is in, and that file's size with it.
    pub fn extent(&self) -> Option<(SharedFile, u64)> {
        self.shared_at.map(|(at, size)| (at.file, at.position + size))
    }

    /// The batches that need not be written again.
    pub fn spots(&self) -> impl Iterator<Item = (PartitionId, &Batch, Spot)> {
        self.part.large.iter().filter_map(|Large { id, batch, position }| {
            let (at, _) = self.shared_at?;
            let position = u32::try_from(at.position + frame::position_of(self.position + position)).ok()?;
            Some((*id, batch, Spot { file: at.file, position: NonZeroU32::new(position)? }))
        })
    }
}
