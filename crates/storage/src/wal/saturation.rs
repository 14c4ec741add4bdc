//! Whether the disk is *saturated*: so busy with bytes that it could not write each of them a second time.
//!
//! The WAL is always busy while writers wait for syncs, so only the time beyond its quickest write counts. Frames must be large
//! too, since a disk's syncs may vary for other reasons.

use std::time::Duration;

use shoal_base::{Moment, mark};

use crate::limits::Limits;

const WINDOW: Duration = Duration::from_millis(250);
const LEAST_WORK: Duration = Duration::from_micros(1);

#[derive(Default)]
pub(super) struct Saturation {
    pub is_on: bool,
    /// The weight that the WAL has lately stored in a second of work.
    rate: f64,
    pub quickest: Option<Duration>,
    /// When the present window's first write began.
    since: Option<Moment>,
    busy: Duration,
    frames: u64,
    bytes: u64,
    weight: u64,
}

impl Saturation {
    /// What the disk stores in this time, if it is saturated.
    pub fn weight_in(&self, time: Duration) -> Option<u64> {
        self.is_on.then_some((self.rate * time.as_secs_f64()) as u64)
    }

    /// A rest counts as part of the write after it.
    pub fn note_write(&mut self, began: Moment, now: Moment, (size, weight): (u64, u64), limits: &Limits) {
        let took = now - began;
        self.weight += weight;
        let quickest = *self.quickest.insert(self.quickest.map_or(took, |it| it.min(took)));
        (self.busy, self.frames, self.bytes) =
            (self.busy + (took - quickest), self.frames + 1, self.bytes + size);
        let window = now - *self.since.get_or_insert(began);
        if window < WINDOW {
            return;
        }
        // Writing once relieves the disk, so it takes less to stay saturated than to become so.
        let (least_busy, large_frames) = if self.is_on { (window / 3, 2) } else { (window / 2, 4) };
        let is_on = self.busy >= least_busy && self.bytes / self.frames >= large_frames * limits.large_frame;
        if is_on {
            mark!("storage: the disk is saturated");
        }
        let rate =
            self.weight as f64 / (self.busy + quickest * self.frames as u32).max(LEAST_WORK).as_secs_f64();
        *self = Self { is_on, rate: rate.midpoint(self.rate), quickest: self.quickest, ..Self::default() };
    }
}
