//! Whether the disk is *saturated*: so busy with bytes that it could not write each of them a second time.
//!
//! Neither sign says so alone. The WAL is always busy while many small writes wait for syncs, and frames are also large when
//! only the data thread is slow.

use std::time::Duration;

use shoal_base::{Moment, mark};

use crate::limits::Limits;

const WINDOW: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Saturation {
    pub is_on: bool,
    /// When the present window's first write began.
    since: Option<Moment>,
    busy: Duration,
    frames: u64,
    bytes: u64,
}

impl Saturation {
    pub fn note_write(&mut self, began: Moment, now: Moment, size: u64, limits: &Limits) {
        (self.busy, self.frames, self.bytes) =
            (self.busy + (now - began), self.frames + 1, self.bytes + size);
        let window = now - *self.since.get_or_insert(began);
        if window < WINDOW {
            return;
        }
        // Writing once relieves the disk, so it takes less to stay saturated than to become so.
        let (quarters, large_frames) = if self.is_on { (2, 2) } else { (3, 4) };
        let is_on = 4 * self.busy >= quarters * window
            && self.bytes / self.frames >= large_frames * limits.large_frame;
        if is_on {
            mark!("storage: the disk is saturated");
        }
        *self = Self { is_on, ..Self::default() };
    }
}
