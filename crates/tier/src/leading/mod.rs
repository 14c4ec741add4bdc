//! What a leader does for its tiered partitions: it uploads, lets objects expire, and asks the controller to record both.

mod expiry;
mod gap;
mod scrub;
mod survey;
mod unmarked;
mod uploads;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{
    ClusterTime, LeaderEpoch, Moment, Now, Offset, PartitionId, Retention, Threshold, Version, earliest,
    threshold,
};
use shoal_metadata::{
    Announced, BadObject, Image, Tier, TierEpochs, TierProposal, TierRequest, Topic, Unmarked,
};
use shoal_storage::{History, Log, Store};

use self::expiry::Expiry;
pub use self::gap::{Shortfall, recorded_history};
use self::scrub::Scrub;
pub use self::scrub::Step;
use self::survey::Survey;
pub use self::uploads::Upload;
use self::uploads::{Progress, Uploads};
use crate::job::{Outcome, Work};
use crate::lanes::{Lane, Lanes};
use crate::listing::Listing;
use crate::name::partition_folder;
use crate::reads::Finding;

const MOST_SWEEPS: usize = 4;
const MOST_SCRUBS: usize = 2;
pub const MOST_JOBS: usize = uploads::MOST + MOST_SWEEPS + MOST_SCRUBS;
/// Between two looks at every partition, while anything is written, and at most.
const REVIEW: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(600);
/// A start that moves often has its object written again only once in this time, or in a third of the erasure deadline.
const LONGEST_ERASURE_DELAY_MS: Threshold<u64> =
    threshold!("tier: milliseconds until a cut object is erased", 3_600_000, 1);

pub struct Led {
    pub epoch: LeaderEpoch,
    /// Tells its jobs from those of an earlier time of leading.
    tenure: u64,
    pub folder: Arc<str>,
    recorded: Tier,
    announced: Announced,
    /// What has been checked or decided. It is never behind `recorded`.
    pub wanted: Tier,
    /// Of the last upload that has counted, or of the tier as it was on record.
    unmarked: Unmarked,
    pub bad_objects: Vec<BadObject>,
    clock: Clock,
    retention: Retention,
    uploads: Progress,
    expiry: Expiry,
    survey: Survey,
    scrub: Scrub,
    is_listing: bool,
    /// The generation of access in which a job has first left work undone for want of a right.
    held: Option<u64>,
    /// It is queued for a step of the scrub, or that is under way.
    is_scrubbing: bool,
    /// What objects have shown of the epoch entries that the log has forgotten.
    traced: Option<Box<History>>,
}

/// A reading of a tier's clock, and this broker's uptime when it first knew of that.
#[derive(Clone, Copy, Default)]
pub struct Clock {
    pub reading_ms: i64,
    pub uptime_ms: i64,
    /// What had been uploaded in all when this run first knew of the tier.
    pub first_bytes: u64,
}

#[derive(Default)]
pub struct Leading {
    pub led: BTreeMap<PartitionId, Led>,
    tenures: u64,
    pub uploads: Uploads,
    /// Those that need a page of names.
    to_list: BTreeSet<PartitionId>,
    last_listed: Option<PartitionId>,
    scrub_period: Duration,
    erasure_delay: Duration,
    to_scrub: VecDeque<(PartitionId, u64)>,
    scrubs: BTreeMap<u64, (PartitionId, u64)>,
    listings: BTreeMap<u64, (PartitionId, u64, Purpose)>,
    /// Those whose metadata may not show what is wanted.
    pub unrecorded: BTreeSet<PartitionId>,
    pub has_news: bool,
    /// Those that have found something expired, and wait to hear that their settings were in force.
    pub unconfirmed: BTreeSet<PartitionId>,
    review_at: Option<Moment>,
    pub bytes_not_uploaded: u64,
}

enum Purpose {
    /// With the tier as it was on record.
    Sweep(Tier),
    /// With the local start.
    Gap(Offset),
    Survey,
    Erasure,
    /// With the offset from which it counts, and the tier's bytes where it stops.
    Count(Offset, u64),
}

impl Led {
    /// The time by which its objects age.
    fn time(&self, local: ClusterTime) -> ClusterTime {
        ClusterTime { uptime_ms: self.clock.reading_ms + (local.uptime_ms - self.clock.uptime_ms), ..local }
    }

    /// Whether the log starts beyond what is known to be in the store.
    pub fn has_gap(&self, log: &Log) -> bool {
        self.wanted.end < log.start()
    }

    fn needs_listing(&self, log: &Log) -> bool {
        self.has_gap(log)
            || self.survey.has_work()
            || self.needs_sweep()
            || self.expiry.needs_erasure()
            || self.offset_to_count_from(log).is_some()
    }

    fn next_listing(&mut self, log: &Log, lanes: &Lanes) -> Option<(Purpose, Work)> {
        let history = self.history(log);
        if self.has_gap(log) && !matches!(self.survey, Survey::Looking(_)) {
            Some((Purpose::Gap(log.start()), Work::ListGap(history, self.wanted.end..log.start())))
        } else if !self.survey.is_at_rest() {
            Some((Purpose::Survey, self.survey.work(self.memory(log))?))
        } else if let Some(from) = self.offset_to_count_from(log).filter(|_| !self.needs_sweep()) {
            Some((Purpose::Count(from, self.wanted.bytes), Work::Count(history, from..self.wanted.end)))
        } else if self.expiry.needs_erasure() && !self.needs_sweep() {
            let attempt = (self.epoch, lanes.next_number());
            Some((Purpose::Erasure, Work::Erase(history, self.recorded.offsets(), attempt)))
        } else {
            let after = self.expiry.kept_until.clone();
            let work = Work::Sweep { history, memory: self.memory(log), after, start: self.recorded.start };
            Some((Purpose::Sweep(self.recorded), work))
        }
    }

    /// Takes up what was held back, if the broker's access has changed since.
    fn resume(&mut self, generation: u64) {
        if self.held.take_if(|it| *it < generation).is_some() {
            self.expiry.sweep_again();
            self.survey.resume(&self.folder);
        }
    }

    pub fn history(&self, log: &Log) -> History {
        let mut history = log.history_for(None);
        self.traced.iter().for_each(|it| _ = history.recall_all(it));
        history
    }

    fn extend(&mut self, log: &Log, tier: Tier) {
        let local_before = if self.wanted.is_empty() { log.end() } else { 0 };
        self.wanted = self.wanted.merged(Tier { local_before, ..tier });
    }

    pub fn note(&mut self, finding: Finding) {
        match finding {
            Finding::Bad(bad) => {
                let offsets = bad.offsets.start.max(self.wanted.start)..bad.offsets.end.min(self.wanted.end);
                // It may have been met in its middle first.
                if let Some(known) = self.bad_objects.iter_mut().find(|it| it.offsets.end == offsets.end) {
                    known.offsets.start = known.offsets.start.min(offsets.start);
                } else if !offsets.is_empty()
                    && self.bad_objects.len() < BadObject::MOST
                    && self.bad_object_in(&offsets).is_none()
                {
                    tracing::error!("in the folder {} of the object store, {bad}", self.folder);
                    self.bad_objects.push(BadObject { offsets, ..bad });
                }
            }
            Finding::Traced(mut history) => {
                self.traced.iter().for_each(|it| _ = history.recall_all(it));
                self.traced = Some(history.into());
            }
            Finding::Sound(offsets, object_end) => {
                let first = |it: &BadObject| it.offsets.start.max(self.wanted.start);
                for bad in self.bad_objects.iter_mut().filter(|it| offsets.contains(&first(it))) {
                    bad.offsets.start = object_end;
                }
                self.bad_objects.retain(|it| !it.offsets.is_empty());
            }
        }
    }
}

/// Whether the metadata could know who wrote the partition's objects, and does not.
fn lacks_epochs(image: &Image, id: PartitionId) -> bool {
    let has_objects = image.tiers.get(id).is_some_and(|it| !it.is_empty() && it.last.is_some());
    image.version >= Version::V12 && has_objects && image.tiers.epochs_of(id).is_none()
}

impl Leading {
    /// For a partition that this broker leads, whenever its metadata may have changed.
    pub fn handle_metadata(
        &mut self,
        now: Moment,
        image: &Image,
        topic: &Topic,
        id: PartitionId,
        clock: Clock,
    ) {
        let (recorded, config) = (image.tiers.get(id).unwrap_or_default(), &topic.config);
        let retention = image.retention_of(topic);
        let reported = image.tiers.bad_objects_of(id);
        let found = reported.iter().find_map(BadObject::set_aside_from);
        let led = self.led.entry(id).or_insert_with(|| {
            self.tenures += 1;
            let epoch = topic.partitions[id.index as usize].epoch;
            let folder = partition_folder(image.cluster, topic.uuid, id.index);
            let is_surveyed = clock.first_bytes < recorded.bytes || epoch == image.first_epochs.of(id.topic);
            Led {
                epoch,
                tenure: self.tenures,
                survey: Survey::new(&folder, found, (!is_surveyed).then_some(recorded.end)),
                folder: folder.into(),
                recorded,
                announced: Announced::default(),
                wanted: recorded,
                unmarked: image.tiers.unmarked(id).cloned().unwrap_or_default(),
                bad_objects: reported.iter().filter(|it| it.set_aside_from().is_none()).cloned().collect(),
                clock,
                retention,
                uploads: Progress::default(),
                expiry: Expiry::default(),
                scrub: Scrub::beginning_with(
                    recorded.offsets().next_back().filter(|_| clock.first_bytes == recorded.bytes),
                ),
                is_listing: false,
                held: None,
                is_scrubbing: false,
                traced: None,
            }
        });
        (led.announced, self.uploads.is_stirred) = (image.tiers.announced(id), true);
        if led.retention != retention {
            led.expiry.call_off();
        }
        (led.retention, led.recorded, led.wanted) = (retention, recorded, led.wanted.merged(recorded));
        led.bad_objects.retain(|it| recorded.start < it.offsets.end);
        led.uploads.configure(config, image.local_bytes_while_filling(topic));
        // A proposal that was on its way may have raised an alarm that is over.
        if led.to_report() != reported || lacks_epochs(image, id) {
            self.unrecorded.insert(id);
            self.has_news = true;
        }
        self.review_soon(now);
    }

    pub fn review_soon(&mut self, now: Moment) {
        self.review_at = earliest([self.review_at, (!self.led.is_empty()).then_some(now + REVIEW)]);
    }

    pub fn stop(&mut self, id: PartitionId) -> bool {
        self.uploads.is_stirred = true;
        self.led.remove(&id).is_some()
    }

    /// What has changed is to be recorded, along with the time.
    pub fn note_change(&mut self, id: PartitionId, time: ClusterTime) {
        if let Some(led) = self.led.get_mut(&id) {
            led.wanted.clock_ms = led.wanted.clock_ms.max(led.time(time).uptime_ms);
            self.unrecorded.insert(id);
            self.has_news = true;
        }
    }

    pub fn poll(&mut self, now: Now, image: &Image, store: &mut Store, lanes: Option<&mut Lanes>) {
        let time = store.timekeeper().time(now);
        if std::mem::replace(&mut self.scrub_period, image.settings().scrub_period) != self.scrub_period {
            self.review_soon(now.at);
        }
        let erasure_delay =
            Duration::from_millis(LONGEST_ERASURE_DELAY_MS.get()).min(image.settings().erasure_deadline / 3);
        if std::mem::replace(&mut self.erasure_delay, erasure_delay) != erasure_delay {
            self.review_soon(now.at);
        }
        if self.review_at.take_if(|at| *at <= now.at).is_some() {
            let generation = lanes.as_ref().map_or(0, |it| it.access.generation);
            self.led.values_mut().filter(|it| !it.is_listing).for_each(|it| it.resume(generation));
            self.review(now.at, time, image, store);
        }
        let Some(lanes) = lanes else { return };
        self.uploads.poll(now, &mut self.led, image, store, lanes);
        while !self.to_list.is_empty() && lanes.has_room(now.at, Lane::Sweeps, MOST_SWEEPS) {
            // They take turns, so that one whose listing always fails holds up no other.
            let next = self.to_list.iter().find(|&&id| Some(id) > self.last_listed).or(self.to_list.first());
            let id = *next.expect("it is not empty");
            self.to_list.remove(&id);
            self.last_listed = Some(id);
            let Some((led, log)) = self.led.get_mut(&id).filter(|it| !it.is_listing).zip(store.log(id))
            else {
                continue;
            };
            let Some((purpose, work)) = led.next_listing(log, lanes) else { continue };
            led.is_listing = true;
            self.listings
                .insert(lanes.begin(now.at, Lane::Sweeps, &led.folder, work), (id, led.tenure, purpose));
        }
        while !self.to_scrub.is_empty() && lanes.has_room(now.at, Lane::Scrubs, MOST_SCRUBS) {
            let (id, tenure) = self.to_scrub.pop_front().expect("it is not empty");
            let Some((led, log)) = self.led.get_mut(&id).filter(|it| it.tenure == tenure).zip(store.log(id))
            else {
                continue;
            };
            let step = led.step_of_scrub(time);
            led.is_scrubbing = step.is_some();
            if let Some(work) = step.map(|step| Work::Scrub(led.history(log), step)) {
                self.scrubs.insert(lanes.begin(now.at, Lane::Scrubs, &led.folder, work), (id, tenure));
            }
        }
    }

    fn review(&mut self, now: Moment, time: ClusterTime, image: &Image, store: &Store) {
        let (mut rest, mut changed) = (LONGEST_REST, Vec::new());
        self.bytes_not_uploaded = 0;
        for (&id, led) in &mut self.led {
            let log = store.log(id).expect("a leader's log is open");
            led.survey.handle_recorded(&led.folder, image, id);
            rest = led.expiry.review_sweep(time).map_or(rest, |it| it.min(rest));
            rest = led.expiry.review_erasure(time, self.erasure_delay).map_or(rest, |it| it.min(rest));
            if !led.is_listing && led.needs_listing(log) {
                self.to_list.insert(id);
            }
            if led.has_gap(log) {
                // Whatever a store that is away may hold of the gap is older than the local records.
                let me = image.partition(id).and_then(|it| it.leader);
                if led.wanted.is_empty() && me.is_some_and(|me| image.tiers.troubles.contains_key(&me)) {
                    led.review_expiry(log, time);
                    self.unconfirmed.extend(led.expiry.is_found().then_some(id));
                }
                if log.is_newly_tiered() && led.wanted.untiered_start().is_some_and(|it| it < log.start()) {
                    led.wanted.local_before = log.start();
                    changed.push(id);
                }
                rest = REVIEW;
                continue;
            }
            self.bytes_not_uploaded += log.estimated_bytes_after(led.wanted.end);
            let may_upload = !led.survey.holds_up_uploads();
            let upload_in = may_upload.then(|| self.uploads.review(now, time, id, led, log)).flatten();
            let (expiry_in, clock_in) = (led.review_expiry(log, time), led.time_until_clock_is_due(time));
            self.unconfirmed.extend(led.expiry.is_found().then_some(id));
            changed.extend((clock_in == Some(Duration::ZERO)).then_some(id));
            led.scrub.configure(self.scrub_period);
            let scrub_in = led.review_scrub(time);
            if scrub_in == Some(Duration::ZERO) && !std::mem::replace(&mut led.is_scrubbing, true) {
                self.to_scrub.push_back((id, led.tenure));
            }
            rest = [upload_in, expiry_in, clock_in, scrub_in].into_iter().flatten().fold(rest, Duration::min);
        }
        changed.into_iter().for_each(|id| self.note_change(id, time));
        self.review_at = (!self.led.is_empty()).then_some(now + rest.max(REVIEW));
    }

    pub fn handle_upload(&mut self, now: Now, number: u64, outcome: Option<Outcome>, store: &Store) -> u64 {
        if let Some(Outcome::Unannounced(upload, until)) = outcome {
            self.uploads.park(number, upload, until);
            self.has_news = true;
            return 0;
        }
        let is_checked = matches!(outcome, Some(Outcome::Finished));
        let has_found = match (outcome, self.uploads.sender_of(number, &mut self.led)) {
            (Some(Outcome::Rivals(rivals)), Some(led)) => led.survey.handle_rivals(rivals),
            _ => false,
        };
        let (id, bytes) = self.uploads.handle_done(number, is_checked, &mut self.led, store);
        if bytes > 0 || has_found {
            self.note_change(id, store.timekeeper().time(now));
        }
        self.review_soon(now.at);
        bytes
    }

    pub fn handle_listing(
        &mut self,
        now: Now,
        number: u64,
        outcome: Option<Outcome>,
        held: Option<u64>,
        store: &Store,
    ) {
        let (id, tenure, purpose) = self.listings.remove(&number).expect("the job is of this lane");
        let Some((led, log)) = self.led.get_mut(&id).filter(|it| it.tenure == tenure).zip(store.log(id))
        else {
            return;
        };
        let time = store.timekeeper().time(now);
        (led.is_listing, led.held) = (false, led.held.or(held));
        if let Some(Outcome::Listing(Listing { traced: Some(history), .. })) = &outcome {
            led.note(Finding::Traced(history.clone()));
        }
        match (purpose, outcome) {
            (Purpose::Sweep(recorded), Some(Outcome::Listing(listing))) => {
                led.handle_sweep(log, time, recorded, &listing);
                self.unconfirmed.extend(led.expiry.is_found().then_some(id));
                self.to_list.extend(led.offset_to_count_from(log).map(|_| id));
            }
            (Purpose::Sweep(_), Some(Outcome::Surveyed(key))) => {
                led.expiry.kept_until = key;
                self.to_list.insert(id);
            }
            (Purpose::Count(from, total), Some(Outcome::Bytes(bytes))) => {
                led.handle_count(log, (from, total.saturating_sub(bytes)));
                self.to_list.insert(id);
            }
            (Purpose::Gap(local_start), Some(Outcome::Listing(listing))) => {
                led.close_gap(log, local_start, &listing);
                led.expiry.forget_counts();
                self.note_change(id, time);
            }
            (Purpose::Erasure, Some(Outcome::Finished)) => {
                // The sweep finds what had to wait.
                led.expiry.cut = None;
                led.expiry.sweep_again();
            }
            (Purpose::Survey, Some(outcome)) | (_, Some(outcome @ Outcome::Lacking(_))) => {
                let before = led.to_report();
                led.survey.handle_outcome(&led.folder, outcome, led.held.is_some());
                self.to_list.extend(led.needs_listing(log).then_some(id));
                if led.to_report() != before {
                    self.note_change(id, time);
                }
            }
            _ => _ = self.to_list.insert(id),
        }
        self.review_soon(now.at);
    }

    /// Returns what the job has found, with its partition.
    pub fn handle_scrub(
        &mut self,
        now: Moment,
        number: u64,
        outcome: Option<Outcome>,
    ) -> Vec<(PartitionId, Finding)> {
        let (id, tenure) = self.scrubs.remove(&number).expect("the job is of this lane");
        self.review_soon(now);
        self.to_scrub.push_back((id, tenure));
        let led = self.led.get_mut(&id).filter(|it| it.tenure == tenure);
        let (Some(led), Some(Outcome::Scrubbed(read, findings))) = (led, outcome) else { return Vec::new() };
        led.scrub.handle_read(read, !findings.iter().any(|it| matches!(it, Finding::Bad(_))));
        findings.into_iter().map(|it| (id, it)).collect()
    }

    /// What had expired at the `confirmed` time, by today's settings, may go.
    pub fn confirm(&mut self, confirmed: ClusterTime, time: ClusterTime, store: &Store) {
        for id in std::mem::take(&mut self.unconfirmed) {
            let Some((led, log)) = self.led.get_mut(&id).zip(store.log(id)) else { continue };
            if led.carry_out_expiry(log, confirmed) {
                self.note_change(id, time);
            } else if led.expiry.is_found() {
                self.unconfirmed.insert(id);
            }
        }
    }

    /// Those that the metadata does not show yet.
    pub fn requests(&mut self, image: &Image, store: &Store) -> impl Iterator<Item = TierRequest> + use<> {
        let mut proposals = Vec::new();
        self.unrecorded.retain(|&partition| {
            let Some((led, log)) = self.led.get(&partition).zip(store.log(partition)) else {
                return false;
            };
            let epoch_entries = log.epoch_entries_within(led.wanted.offsets());
            let epochs = TierEpochs::from_iter(epoch_entries.map(|(it, from)| (it.epoch, it.writer, from)));
            let has_epochs = epochs.last().map(|it| (it.0, it.1)) == led.wanted.last;
            let is_shown = led.recorded.merged(led.wanted) == led.recorded
                && led.to_report() == image.tiers.bad_objects_of(partition)
                && !(has_epochs && lacks_epochs(image, partition));
            if !is_shown {
                let (epoch, tier, bad_objects) = (led.epoch, led.wanted, led.to_report());
                proposals.push((
                    TierProposal { partition, epoch, tier, bad_objects },
                    epochs,
                    led.unmarked.clone(),
                ));
            }
            !is_shown
        });
        let moves = (!proposals.is_empty()).then(|| match image.version < Version::V12 {
            true => TierRequest::Move(proposals.into_iter().map(|it| it.0).collect()),
            false => TierRequest::MoveWithEpochs(proposals),
        });
        let announcements = Some(self.uploads.announcements(&self.led)).filter(|it| !it.is_empty());
        moves.into_iter().chain(announcements.map(TierRequest::Announce))
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.review_at, self.uploads.go_on_at])
    }
}
