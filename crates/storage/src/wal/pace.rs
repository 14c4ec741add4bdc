//! How fast the WAL goes on a [saturated](super::saturation) disk. See journal/sharing-a-slow-disk.md.
//!
//! A backlog keeps the WAL at the device without a pause, and other work then gets one call for each frame. That work frees the
//! memory and the WAL, so writers would run into a wall. Instead the WAL *yields*: it rests after a frame, and the longer the
//! further that work is behind. Writers are admitted by the rate that is left.

use std::time::Duration;

use shoal_base::{Moment, mark};

/// At this debt the WAL rests for as long as it has written.
const EVEN_DEBT: f64 = 0.25;
const LONGEST_REST: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Pace {
    /// How far the work beside the WAL has gone towards holding writers back, from 0 to 1. It is zero unless some is under way.
    pub debt: f64,
    pub(super) rests_until: Option<Moment>,
    /// If a rest has kept the next write waiting.
    pub(super) rested_since: Option<Moment>,
}

impl Pace {
    /// After a write that took so long.
    pub(super) fn begin_rest(&mut self, now: Moment, took: Duration) {
        if self.debt > 0.0 {
            mark!("storage: the WAL yields to other work");
            let odds = |debt: f64| debt / (1.0 - debt).max(0.01);
            self.rests_until = Some(now + took.mul_f64(odds(self.debt) / odds(EVEN_DEBT)).min(LONGEST_REST));
            self.rested_since = Some(now);
        }
    }

    /// Returns whether a rest has ended.
    pub fn review_rest(&mut self, now: Moment) -> bool {
        self.rests_until.take_if(|until| *until <= now || self.debt == 0.0).is_some()
    }
}
