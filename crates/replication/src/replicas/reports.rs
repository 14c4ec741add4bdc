//! What the data plane looks at about twice a second, and passes on to the controller.

use rustc_hash::FxHashSet;
use shoal_base::{BrokerId, Now, Version};
use shoal_metadata::{BrokerState, DiskUsage, Request, SetAside, UsageReport};
use shoal_storage::Certainty;
use std::time::Duration;

use super::Replicas;
use crate::role::Role;

const REPORT_EVERY: Duration = Duration::from_secs(1);

impl Replicas {
    /// What to tell the controller, if the disk has records that the metadata does not know of. An older disk is
    /// then not taken for it.
    pub fn unreported_frames(&mut self) -> Option<Request> {
        let recorded = self.own_registration()?.registration.disk?.mark.frames;
        let frames = self.cx.disk.store.frames_with_records();
        let is_due = frames > recorded
            && (self.has_stopped() || self.frames_reported.again_after(&self.cx, REPORT_EVERY));
        is_due.then_some(Request::ReportFrames(frames))
    }

    /// The last count of frames cannot wait for the next health check, since the process is about to exit.
    pub fn last_frames(&mut self) -> Option<Request> {
        self.has_stopped().then(|| self.unreported_frames()).flatten()
    }

    fn has_stopped(&self) -> bool {
        self.own_registration().is_some_and(|it| it.health.broker_state == BrokerState::Stopped)
    }

    /// To be called twice a second, since the controller soon forgets.
    pub fn report_owed_compactions(&mut self) {
        let compacted = self.cx.image.topics().filter(|topic| topic.config.retention.compact);
        let compacted = FxHashSet::from_iter(compacted.map(|topic| topic.id));
        let ids = self.roles.keys().filter(|id| compacted.contains(&id.topic));
        ids.for_each(|&id| self.cx.report_if_compaction_is_owed(id));
    }

    /// What to tell the controller, if the metadata does not show whether a compaction waits for room.
    pub fn unreported_cramped_log(&self) -> Option<Request> {
        let (image, first) = (&self.cx.image, self.cx.disk.store.cramped_logs().next());
        (image.cramped_logs.get(&self.cx.me.id) != first.as_ref()).then_some(Request::ReportCrampedLog(first))
    }

    pub(super) fn take_owed_compactions(&mut self) -> Option<Request> {
        let owed = std::mem::take(&mut self.cx.owed_compactions);
        (!owed.is_empty()).then_some(Request::ReportOwedCompactions(owed))
    }

    /// What to tell the controller, if the metadata does not show the files that we have set aside.
    pub fn unreported_set_aside(&self) -> Option<Request> {
        let of =
            |certainty| self.cx.disk.store.set_aside_files().filter(move |file| file.certainty == certainty);
        let files = SetAside {
            committed_files: of(Certainty::Committed).count() as u32,
            unconfirmed_files: of(Certainty::Unconfirmed).count() as u32,
            newest_committed: of(Certainty::Committed)
                .max_by_key(|file| file.number)
                .map(ToString::to_string),
        };
        (self.own_registration()?.set_aside != files).then_some(Request::ReportSetAside(files))
    }

    /// Returns a report for the controller when one is due.
    pub fn report_usage(&mut self, now: Now) -> Option<UsageReport> {
        self.set_time(now);
        let disk = self.usage_reporter.measure_disk(&self.cx);
        self.review_room(disk);
        self.usage_reporter.report(&self.cx, &mut self.roles, disk)
    }

    /// A replica stops arriving when only a third is left of the room that moves are to leave. The controller calls
    /// its move off at half, so it does not wait for ever.
    fn review_room(&mut self, disk: DiskUsage) {
        self.cx.disk.room_for_writes =
            disk.capacity() / 300 * (100 - self.cx.image.settings().move_disk_percent);
        for role in self.roles.values_mut() {
            if let Role::Follower(follower) = role {
                follower.review_room(&mut self.cx);
            }
        }
    }

    /// Returns the peers that we have lost.
    pub fn check_links(&mut self, now: Now) -> Vec<BrokerId> {
        self.set_time(now);
        self.ping_leaders_of_readers();
        self.comparison.check_links(&mut self.cx, &mut self.roles)
    }

    /// What to tell the controller, if the metadata does not show what we cannot read.
    pub fn unreported_damage(&self) -> Option<Request> {
        self.repairs.unreported(&self.cx, &self.own_registration()?.unreadable)
    }

    /// What to tell the controller, if a log that was late for its election remembers skips that the metadata lacks.
    pub fn unreported_skips(&mut self) -> Option<Request> {
        let (cx, ids) = (&self.cx, &mut self.with_forgotten_skips);
        ids.retain(|&id| self.roles.contains_key(&id) && cx.forgotten_skips(id).next().is_some());
        let skips = Vec::from_iter(ids.iter().flat_map(|&id| cx.forgotten_skips(id)));
        (!skips.is_empty() && cx.image.version >= Version::V12)
            .then_some(Request::ReportLogsAndDeletions { logs: Vec::new(), skips })
    }

    pub fn review_strays(&mut self, now: Now) -> Vec<Request> {
        self.set_time(now);
        self.strays.review(&mut self.cx, &mut self.inquiries)
    }
}
