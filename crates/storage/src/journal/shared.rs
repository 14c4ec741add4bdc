//! Frames that are kept, so that their batches are written only once.
//!
//! A frame that is large, and nearly all large batches, goes to a *shared file* in place of the two that
//! take turns. Segments then hold only where those batches lie. Frames grow that large only when bytes
//! come fast for the disk, which is just when a second copy cannot be afforded.

use std::io;
use std::num::NonZeroU32;
use std::ops::Range;

use postcard::experimental::serialized_size;
use serde::{Deserialize, Serialize};
use shoal_base::{Batch, PartitionId};
use shoal_disk::File;

use super::frame;
use crate::change::{Change, Entry};
use crate::limits::Limits;

const PREFIX: &str = "journal-shared-";

/// Shared files are numbered in the order of their writing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
#[derive(Clone, Copy)]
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

fn large_batch<'a>((_, change): &'a Entry, limits: &Limits) -> Option<&'a Batch> {
    let Change::Append { batch, .. } = change else { return None };
    Some(&batch.0).filter(|batch| batch.len() as u64 >= limits.large_batch)
}

/// The rest of a shared frame is still copied to segments, and here it is waste.
pub(super) fn is_worth_sharing(entries: &[Entry], payload: usize, limits: &Limits) -> bool {
    let large = || entries.iter().filter_map(|entry| large_batch(entry, limits)).map(|batch| batch.len());
    payload as u64 >= limits.large_frame && large().sum::<usize>() >= payload / 8 * 7
}

/// A frame that is safely stored, and where if it is shared.
pub(crate) struct Written {
    pub entries: Vec<Entry>,
    pub(super) shared_at: Option<(Cursor, u64)>,
}

impl Written {
    /// The shared file that it is in, and that file's size with it.
    pub fn extent(&self) -> Option<(SharedFile, u64)> {
        self.shared_at.map(|(at, size)| (at.file, at.position + size))
    }

    /// The batches that need not be written again.
    pub fn spots(&self, limits: &Limits) -> Vec<(PartitionId, &Batch, Spot)> {
        let Some((at, _)) = self.shared_at else { return Vec::new() };
        let mut end = serialized_size(&self.entries.len()).expect("our own types always encode");
        let spots = self.entries.iter().filter_map(|entry| {
            end += serialized_size(entry).expect("our own types always encode");
            let batch = large_batch(entry, limits)?;
            let position = u32::try_from(at.position + frame::position_of(end - batch.len())).ok()?;
            Some((entry.0, batch, Spot { file: at.file, position: NonZeroU32::new(position)? }))
        });
        spots.collect()
    }
}
