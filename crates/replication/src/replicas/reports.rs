//! What the data plane looks at about twice a second, and passes on to the controller.

use rustc_hash::FxHashSet;
use shoal_base::{BrokerId, Moment, Now, Version};
use shoal_metadata::{BrokerState, DiskUsage, Request, SetAside, Unreadable, UsageReport};
use shoal_storage::Certainty;
use std::time::Duration;

use super::Replicas;
use crate::asks::Asks;
use crate::role::Role;
use crate::usage::take_rates;

const REPORT_EVERY: Duration = Duration::from_secs(1);

/// What a health check has found, for the whole broker.
pub struct Checkup {
    /// The peers that we have lost.
    pub lost: Vec<BrokerId>,
    /// For the controller.
    pub requests: Vec<Request>,
    pub usage: Option<UsageReport>,
}

impl Replicas {
    /// To be called about twice a second, with all of a broker's deciders in order. Each must be polled next.
    pub fn check(now: Now, deciders: &mut [&mut Self]) -> Checkup {
        let (mut lost, mut asks) = (Vec::new(), Asks::default());
        for decider in deciders.iter_mut() {
            lost.extend(decider.check_links(now));
            decider.report_owed_compactions();
            decider.strays.review(&mut decider.cx, &mut decider.inquiries, &mut asks);
            decider.add_forgotten_skips(&mut asks);
        }
        lost.sort_unstable();
        lost.dedup();
        let mut requests = Vec::from_iter(asks.into_requests(deciders[0].cx.image.version));
        requests.extend(deciders[0].unreported_set_aside());
        requests.extend(Self::unreported_damage(deciders));
        requests.extend(Self::unreported_cramped_log(deciders));
        requests.extend(deciders[0].unreported_frames());
        Checkup { lost, requests, usage: Self::report_usage(deciders) }
    }

    /// What to tell the controller, if the disk has records that the metadata does not know of. An older disk is
    /// then not taken for it.
    fn unreported_frames(&mut self) -> Option<Request> {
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
    fn report_owed_compactions(&mut self) {
        let compacted = self.cx.image.topics().filter(|topic| topic.config.retention.compact);
        let compacted = FxHashSet::from_iter(compacted.map(|topic| topic.id));
        let ids = self.roles.keys().filter(|id| compacted.contains(&id.topic));
        ids.for_each(|&id| self.cx.report_if_compaction_is_owed(id));
    }

    /// What to tell the controller, if the metadata does not show whether a compaction waits for room.
    fn unreported_cramped_log(deciders: &[&mut Self]) -> Option<Request> {
        let (cx, first) =
            (&deciders[0].cx, deciders.iter().filter_map(|it| it.store().cramped_logs().next()).min());
        (cx.image.cramped_logs.get(&cx.me.id) != first.as_ref()).then_some(Request::ReportCrampedLog(first))
    }

    pub(super) fn take_owed_compactions(&mut self) -> Option<Request> {
        let owed = std::mem::take(&mut self.cx.owed_compactions);
        (!owed.is_empty()).then_some(Request::ReportOwedCompactions(owed))
    }

    /// What to tell the controller, if the metadata does not show the files that we have set aside.
    fn unreported_set_aside(&self) -> Option<Request> {
        let of =
            |certainty| self.cx.disk.store.set_aside_files().filter(move |file| file.certainty == certainty);
        let files = SetAside {
            committed_files: of(Certainty::Committed).count() as u32,
            unconfirmed_files: of(Certainty::Unconfirmed).count() as u32,
            newest_committed: of(Certainty::Committed)
                .max_by_key(|file| file.number)
                .map(|file| file.to_string()),
        };
        (self.own_registration()?.set_aside != files).then_some(Request::ReportSetAside(files))
    }

    /// Returns a report for the controller when one is due.
    fn report_usage(deciders: &mut [&mut Self]) -> Option<UsageReport> {
        let mut reporter = std::mem::take(&mut deciders[0].usage_reporter);
        let add_up = || deciders.iter().map(|it| it.store().stored_bytes()).sum();
        let disk = reporter.measure_disk(&deciders[0].cx, add_up);
        deciders.iter_mut().for_each(|decider| decider.review_room(disk));
        let report = reporter.end_period(&deciders[0].cx).and_then(|elapsed| {
            let led = deciders.iter_mut().flat_map(|it| take_rates(&it.cx, &mut it.roles, elapsed)).collect();
            reporter.report(&deciders[0].cx, led, disk)
        });
        deciders[0].usage_reporter = reporter;
        report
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
    fn check_links(&mut self, now: Now) -> Vec<BrokerId> {
        self.set_time(now);
        self.ping_leaders_of_readers();
        self.comparison.check_links(&mut self.cx, &mut self.roles)
    }

    /// What to tell the controller, if the metadata does not show what we cannot read.
    fn unreported_damage(deciders: &[&mut Self]) -> Option<Request> {
        let (reported, mut found) = (&deciders[0].own_registration()?.unreadable, Unreadable::default());
        deciders.iter().for_each(|it| it.repairs.add_unreadable(&it.cx, reported, &mut found));
        found.caught_up.truncate(Unreadable::MOST_LISTED);
        found.lost.truncate(Unreadable::MOST_LISTED);
        let as_of = deciders[0].cx.now.at - Moment::START;
        (found != *reported).then_some(Request::ReportUnreadable { found, as_of })
    }

    /// A log that was late for its election may remember skips that the metadata lacks.
    fn add_forgotten_skips(&mut self, asks: &mut Asks) {
        let (cx, ids) = (&self.cx, &mut self.with_forgotten_skips);
        ids.retain(|&id| self.roles.contains_key(&id) && cx.forgotten_skips(id).next().is_some());
        let ids = ids.iter().filter(|_| cx.image.version >= Version::V12);
        asks.forgotten_skips.extend(ids.flat_map(|&id| cx.forgotten_skips(id)));
    }
}
