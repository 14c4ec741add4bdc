//! The job that stores one frame.

use std::sync::{Arc, Mutex};

use shoal_base::Version;
use shoal_disk::{Blocks, Disk, Reserve};

use super::writer::{Cut, Writer};
use super::{Frame, frame};
use crate::sync_watermark::SyncWatermark;
use crate::trouble::Trouble;

pub(crate) struct Write {
    pub(super) writer: Arc<Mutex<Writer>>,
    pub(super) frame: Frame,
    /// It was handed out while the write before it was in flight, and must not happen unless that one succeeds.
    pub(super) is_queued: bool,
    pub(super) blocks: Blocks,
    pub(super) is_encoded: bool,
    pub(super) reserve: Reserve,
    pub(super) sync_watermark: SyncWatermark,
    pub(super) must_measure: bool,
    pub(super) must_hint: bool,
    pub(super) cuts: [Cut; 2],
    pub(super) short_of: Option<u64>,
    pub(super) version: Version,
    pub report: Report,
}

/// What a write has done.
#[derive(Default)]
pub(crate) struct Report {
    pub(super) outcome: Outcome,
    pub(super) has_noted_shortness: bool,
    pub(super) marked: Option<Version>,
    /// How much of each of the two files that take turns has been written.
    pub(super) prepared: [u64; 2],
    /// Measured when asked, and whenever a file grows.
    pub free_bytes: Option<u64>,
    /// What is left of the reserve, if the write took some of it.
    pub reserve_bytes: Option<u64>,
}

#[derive(Default)]
pub(super) enum Outcome {
    /// The write before it failed.
    #[default]
    Skipped,
    Synced,
    Failed(Trouble),
}

impl Write {
    pub fn bytes(&self) -> u64 {
        self.frame.size
    }

    pub fn is_queued(&self) -> bool {
        self.is_queued
    }

    /// Copies the frame into blocks and computes its checksum. It needs no disk, so it can overlap the write before.
    pub fn encode(&mut self) {
        if !std::mem::replace(&mut self.is_encoded, true) {
            frame::encode(self.frame.mark.number, &self.frame.payload.pieces(), &mut self.blocks);
        }
    }

    pub fn run(&mut self, disk: &dyn Disk) {
        self.encode();
        let writer = Arc::clone(&self.writer);
        let mut writer = writer.try_lock().expect("the writes of a WAL run one at a time");
        match self.frame.payload.summary.is_awaited {
            true => disk.for_writers(self.frame.size as usize, &mut || writer.store(disk, self)),
            false => writer.store(disk, self),
        }
    }
}
