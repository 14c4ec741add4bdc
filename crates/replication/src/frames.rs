//! Tells the controller how far this broker's disk has got, so that an older one is not taken for it.

use std::time::Duration;

use shoal_metadata::Request;

use crate::Replicas;

/// The controller records these only a few times a minute, but also whenever a decision could turn on them.
const REPORT_EVERY: Duration = Duration::from_secs(1);

impl Replicas {
    /// What to tell the controller, if the disk has records that the metadata does not know of.
    pub fn unreported_frames(&mut self) -> Option<Request> {
        let recorded = self.own_registration()?.registration.disk?.mark.frames;
        let frames = self.cx.store.frames_with_records();
        let is_due = frames > recorded && self.frames_reported.again_after(&self.cx, REPORT_EVERY);
        is_due.then_some(Request::ReportFrames(frames))
    }
}
