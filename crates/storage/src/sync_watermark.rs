//! What the machine remembers of its disk of logs, so that the restart of a process need not cast doubt on it.
//!
//! Each run puts its name on the disk. After each sync, and before the store hears of it, the count of frames goes into
//! a sync watermark in the machine's memory. A run that finds both that name and that many frames has lost nothing, and is a *verified restart*.
//! The count alone would not do, since another run may have reached it on another copy of the folder.

use std::io;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use shoal_base::{Incarnation, decode, encode};
use shoal_disk::Disk;

use crate::identity::Identity;

/// Beyond it each verified restart takes the place of the last. The line begins anew with every run that writes a frame.
const LONGEST_LINE: usize = 32;

#[derive(Serialize, Deserialize)]
struct Note<Line> {
    /// The runs since whose start the disk has lost nothing, the newest last.
    line: Line,
    frames: u64,
}

/// The WAL and the checkpoints share it. Until a run has begun, it notes nothing.
#[derive(Clone, Default)]
pub(crate) struct SyncWatermark(Option<(Incarnation, Arc<Mutex<u64>>)>);

impl SyncWatermark {
    /// Also returns the earlier runs whose verified restart this one is.
    pub fn begin(
        disk: &dyn Disk,
        me: Incarnation,
        frames: u64,
        is_sound: bool,
    ) -> io::Result<(Self, Vec<Incarnation>)> {
        let last = Identity::last_run(disk)?;
        let is_honoured = |it: &Note<Vec<_>>| {
            is_sound && last.is_some_and(|run| it.line.contains(&run)) && it.frames <= frames
        };
        let earlier =
            decode(&disk.sync_watermark()).ok().filter(is_honoured).map_or(Vec::new(), |note| note.line);
        let line = Vec::from_iter(earlier.iter().take(LONGEST_LINE - 1).chain([&me]));
        // The sync watermark names both runs before the folder changes from one to the other.
        disk.leave_sync_watermark(&encode(&Note { line, frames }));
        Identity::replace_run(disk, last, me)?;
        Ok((Self(Some((me, Arc::new(Mutex::new(frames))))), earlier))
    }

    pub fn run(&self) -> Option<Incarnation> {
        self.0.as_ref().map(|(run, _)| *run)
    }

    /// The disk has synced so many frames, or a checkpoint in their place.
    pub fn note(&self, disk: &dyn Disk, frames: u64) {
        let Some((me, noted)) = &self.0 else { return };
        let mut noted = noted.lock().expect("a panic ends the process");
        if *noted < frames {
            *noted = frames;
            disk.leave_sync_watermark(&encode(&Note { line: [me].as_slice(), frames }));
        }
    }
}

#[cfg(test)]
shoal_golden::pin!("storage-memo": Note<Vec<Incarnation>>);
