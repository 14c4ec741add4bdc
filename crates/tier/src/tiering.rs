//! All the tiered partitions of one decider: inputs only take note, and `poll` acts on them.

use std::collections::BTreeMap;
use std::mem::{self, discriminant};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{
    BrokerId, ClusterTime, Decider, Moment, Now, Offset, PartitionId, Sender, Version, earliest,
};
use shoal_metadata::{Floor, Image, StoreId, StoreTrouble, Tier, TierRequest};
use shoal_storage::{Lsn, Pick, Query, Reader, Store};

use crate::access::{Access, Rights};
use crate::colleagues::{Budgets, Colleagues, Word};
use crate::job::{Done, Job, Outcome};
use crate::lanes::{Lane, Lanes};
use crate::leading::{Clock, Leading};
use crate::reads::{Place, Reads, Remote};
use crate::sharing::{self, Sharing};
use crate::timelines::Timelines;
use crate::upkeep::Upkeep;

/// News for the controller waits so long for company, and is repeated after so long.
const GATHER: Duration = Duration::from_millis(100);
const ASK_AGAIN: Duration = Duration::from_secs(2);
/// Between reads of what was found missing or corrupt, in case it has been put back.
const TEST_AGAIN: Duration = Duration::from_secs(3);

pub enum Output {
    Job(Job),
    Ask(TierRequest),
    /// A read of this partition may now give a different answer.
    Readable(PartitionId),
    /// So many bytes have been read for uploads.
    Gathered(usize),
    /// For [`Tiering::handle_word`], of each of the broker's deciders.
    Word(Word),
}

/// Since the broker started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub uploads: u64,
    pub bytes_uploaded: u64,
    pub bytes_read: u64,
    pub failures: u64,
    /// Of the partitions that it leads now.
    pub bytes_not_uploaded: u64,
    /// It has found objects that are due to go, and that the cluster does not own yet.
    pub has_due_objects: bool,
}

pub struct Tiering {
    me: Sender,
    colleagues: Colleagues,
    /// Of this broker's store, if it has one.
    location: Option<String>,
    is_controller: bool,
    lanes: Lanes,
    leading: Leading,
    reads: Reads,
    upkeep: Upkeep,
    sharing: Sharing,
    timelines: Timelines,
    /// Followers keep time too, so that a change of leader loses none.
    clocks: FxHashMap<PartitionId, Clock>,
    /// The starts that followers remember and the metadata has forgotten.
    forgotten_starts: BTreeMap<PartitionId, Floor>,
    trouble: Option<StoreTrouble>,
    /// Something has happened that the marker, deleted topics or the controller may have to know of.
    is_stirred: bool,
    stir_at: Option<Moment>,
    ask_at: Option<Moment>,
    test_at: Option<Moment>,
    written: Lsn,
    counts: Counts,
}

impl Tiering {
    pub fn new(me: Sender, decider: Decider, budgets: Budgets) -> Self {
        let (lanes, leading, reads, upkeep, clocks, written, counts) = Default::default();
        let (location, is_controller, is_stirred) = (None, false, false);
        let (trouble, stir_at, ask_at, test_at) = (None, None, None, None);
        Self {
            me,
            colleagues: Colleagues::new(decider, budgets),
            location,
            is_controller,
            lanes,
            leading,
            reads,
            upkeep,
            sharing: Sharing::default(),
            timelines: Timelines::default(),
            clocks,
            forgotten_starts: BTreeMap::new(),
            trouble,
            is_stirred,
            stir_at,
            ask_at,
            test_at,
            written,
            counts,
        }
    }

    /// From now on its driver runs jobs.
    pub fn use_store(&mut self, location: String) {
        self.location = Some(location);
    }

    pub fn has_store(&self) -> bool {
        self.location.is_some()
    }

    pub fn handle_controller(&mut self, controller: Option<BrokerId>) {
        (self.is_controller, self.is_stirred) = (controller == Some(self.me.id), true);
    }

    pub fn handle_word(&mut self, word: Word) {
        self.colleagues.hear(word);
        self.is_stirred = true;
    }

    pub fn handle_image(&mut self) {
        self.is_stirred = true;
    }

    /// For a partition of which this broker has a replica, whenever its metadata may have changed.
    pub fn handle_partition(&mut self, now: Now, image: &Image, store: &Store, id: PartitionId, leads: bool) {
        let Some(topic) = image.topic(id.topic).filter(|it| it.config.tiering.is_enabled) else {
            return self.stop_leading(id);
        };
        let Tier { clock_ms: reading_ms, bytes: first_bytes, .. } = image.tiers.get(id).unwrap_or_default();
        let seen = Clock { reading_ms, uptime_ms: store.timekeeper().time(now).uptime_ms, first_bytes };
        let clock = self.clocks.entry(id).or_insert(seen);
        if clock.reading_ms != reading_ms {
            *clock = Clock { first_bytes: clock.first_bytes, ..seen };
        }
        if leads {
            self.leading.handle_metadata(now.at, image, topic, id, *clock);
            if !image.tiers.bad_objects_of(id).is_empty() {
                self.test_at.get_or_insert(now.at + TEST_AGAIN);
            }
        }
    }

    /// A log that is known to be of the leader's history tells metadata that has gone back how
    /// far the partition had deleted.
    pub fn recall_start(
        &mut self,
        now: Now,
        image: &Image,
        store: &Store,
        id: PartitionId,
        is_of_history: bool,
    ) {
        let Some((log, partition)) = store.log(id).zip(image.partition(id)) else { return };
        let offset = log.tier_start();
        if !is_of_history || log.remote().is_none_or(|it| offset <= it.start) {
            self.forgotten_starts.remove(&id);
        } else if let Some(led) = self.leading.led.get_mut(&id) {
            led.wanted = led.wanted.starting_at(offset);
            self.leading.note_change(id, store.timekeeper().time(now));
        } else {
            self.forgotten_starts.insert(id, Floor { offset, epoch: partition.epoch });
            self.is_stirred = true;
        }
    }

    pub fn stop_leading(&mut self, id: PartitionId) {
        if self.leading.stop(id) {
            self.reads.forget(id);
        }
    }

    /// The broker has no replica of it any more.
    pub fn forget(&mut self, id: PartitionId) {
        self.clocks.remove(&id);
        self.forgotten_starts.remove(&id);
    }

    /// For records before the local start of a partition that this broker leads.
    pub fn look_up(&mut self, now: Moment, store: &Store, query: &Query) -> Remote {
        let led = self.leading.led.get(&query.id).zip(store.log(query.id));
        match (led, query.pick) {
            (Some((led, log)), Pick::AsLateAs(time))
                if led.wanted.max_timestamp < time && !led.has_gap(log) =>
            {
                Remote::Passed
            }
            (Some((led, log)), _) if self.has_store() => {
                self.reads.look_up(&Place { now, id: query.id, led, log }, query)
            }
            _ => Remote::Unavailable,
        }
    }

    /// Like [`Log::max_timestamp_before`](shoal_storage::Log::max_timestamp_before), of the objects. An error says why it is not known yet.
    pub fn max_timestamp_before(
        &mut self,
        now: Moment,
        store: &Store,
        id: PartitionId,
        time: i64,
    ) -> Result<Option<i64>, Remote> {
        match self.leading.led.get(&id).zip(store.log(id)).filter(|_| self.has_store()) {
            Some((led, log)) => self.reads.max_timestamp_before(&Place { now, id, led, log }, time),
            None => Ok(None),
        }
    }

    /// Begins what a look-up is about to need, if the store has time. Returns whether that is here or on its way.
    pub fn load_ahead(&mut self, now: Moment, store: &Store, query: &Query) -> bool {
        let led = self.leading.led.get(&query.id).zip(store.log(query.id)).filter(|_| self.has_store());
        led.filter(|(led, _)| query.pick.time_and_bytes().0 <= Some(led.wanted.max_timestamp))
            .is_some_and(|(led, log)| self.reads.load_ahead(&Place { now, id: query.id, led, log }, query))
    }

    /// Has these recorded offsets of a partition that it leads read from the store. Returns whether all have been found sound.
    pub fn prove(&mut self, now: Moment, id: PartitionId, offsets: Range<Offset>) -> bool {
        self.leading.review_soon(now);
        self.leading.led.get_mut(&id).is_some_and(|led| led.prove(offsets))
    }

    /// The first of these offsets that the store is known to lack, of a partition that it leads.
    pub fn first_bad(&self, id: PartitionId, offsets: Range<Offset>) -> Option<Offset> {
        Some(self.leading.led.get(&id)?.bad_object_in(&offsets)?.offsets.start.max(offsets.start))
    }

    /// For a client that has gone.
    pub fn forget_reader(&mut self, reader: Reader) {
        self.reads.forget_reader(reader);
    }

    pub fn handle_done(&mut self, now: Now, image: &Image, store: &Store, done: Done) {
        let Done { number, outcome, mut sightings } = done;
        if let Some(key) = sightings.suspect.take() {
            Arc::make_mut(&mut self.lanes.access).add_suspect(key);
        }
        let lane = self.lanes.finish(now.at, number, &outcome);
        let held = sightings.held;
        self.is_stirred |= !sightings.met.is_empty();
        self.timelines.note(sightings);
        self.is_stirred |= lane != Lane::Reads || outcome.is_err() || self.trouble.is_some();
        match lane {
            Lane::Reads => self.reads.handle_done(now.at, number, outcome.ok()),
            Lane::Upkeep => self.upkeep.handle_done(now.at, image, outcome.ok(), held),
            Lane::OwnershipRecords => self.sharing.handle_done(now.at, outcome.ok()),
            Lane::Timelines => self.timelines.handle_done(now.at, image, number, outcome),
            Lane::Sweeps => self.leading.handle_listing(now, number, outcome.ok(), held, store),
            Lane::Scrubs => {
                for (id, finding) in self.leading.handle_scrub(now.at, number, outcome.ok()) {
                    self.reads.handle_scrubbed(id, finding);
                }
            }
            Lane::Uploads => {
                self.counts.uploads += u64::from(matches!(outcome, Ok(Outcome::Finished)));
                self.counts.bytes_uploaded += self.leading.handle_upload(now, number, outcome.ok(), store);
            }
        }
    }

    /// Whether something has expired, and waits for [`Self::confirm`].
    pub fn awaits_confirmation(&self) -> bool {
        !self.leading.unconfirmed.is_empty()
    }

    /// The settings in the image were in force at this time.
    pub fn confirm(&mut self, now: Now, store: &Store, confirmed: ClusterTime) {
        self.leading.confirm(confirmed, store.timekeeper().time(now), store);
    }

    pub fn hold_uploads_until(&mut self, until: Option<Moment>) {
        self.leading.uploads.rests_until = until;
    }

    pub fn poll(&mut self, now: Now, image: &Image, store: &mut Store, mut output: impl FnMut(Output)) {
        if image.index == 0 || !self.has_store() && image.tiers.store.is_none() {
            return;
        }
        if mem::replace(&mut self.written, store.written()) != store.written() {
            self.leading.review_soon(now.at);
        }
        let is_stirred = mem::take(&mut self.is_stirred) | self.stir_at.take_if(|at| *at <= now.at).is_some();
        if is_stirred && self.has_store() {
            self.poll_store(now.at, image);
        }
        let Colleagues { me, budgets, .. } = &self.colleagues;
        self.leading.uploads.share(|is_busy| budgets.uploads.note(*me, is_busy));
        self.reads.share(|is_busy| budgets.reads.note(*me, is_busy));
        self.leading.poll(now, image, store, self.location.is_some().then_some(&mut self.lanes));
        // A test takes a listing, an index and a block, which the next epoch forgets. So each follows the last at once.
        let has_bad_objects = |id| self.leading.led.get(id).is_some_and(|it| !it.bad_objects.is_empty());
        let goes_on = self.test_at.is_some() && self.reads.loads.woken.iter().any(has_bad_objects);
        if self.test_at.take_if(|at| *at <= now.at).is_some() || goes_on {
            self.test_bad_objects(now.at, store);
        }
        self.reads.poll(now.at, &mut self.lanes);
        self.note_findings(now, store);
        if is_stirred {
            self.review_trouble(now.at, image);
        }
        if is_stirred || !self.lanes.jobs.is_empty() {
            self.stir_at =
                earliest([self.lanes.deadline(now.at), self.upkeep.deadline(now.at), self.sharing.look_at]);
        }
        if mem::take(&mut self.leading.has_news) || is_stirred && self.requests(image).next().is_some() {
            // Tiered topics are refused until the store is on record.
            let gather = if image.tiers.store.is_some() { GATHER } else { Duration::ZERO };
            self.ask_at = earliest([self.ask_at, Some(now.at + gather)]);
        }
        if self.ask_at.take_if(|at| *at <= now.at).is_some() {
            let moves = self.leading.requests(image, store);
            for request in Vec::from_iter(self.requests(image).chain(moves)) {
                self.ask_at = Some(now.at + ASK_AGAIN);
                output(Output::Ask(request));
            }
        }
        if let bytes @ 1.. = mem::take(&mut self.leading.uploads.bytes_gathered) {
            output(Output::Gathered(bytes as usize));
        }
        self.colleagues.words.drain(..).map(Output::Word).for_each(&mut output);
        self.lanes.jobs.drain(..).map(Output::Job).for_each(&mut output);
        self.reads.loads.woken.drain(..).map(Output::Readable).for_each(output);
    }

    /// This broker's location, if another is on record.
    fn elsewhere(&self, image: &Image) -> Option<&String> {
        self.location
            .as_ref()
            .filter(|&ours| image.tiers.ownership.location.as_ref().is_some_and(|it| it != ours))
    }

    /// Works out what this broker may do in the store, and hands out the jobs that are of no partition.
    fn poll_store(&mut self, now: Moment, image: &Image) {
        let (own, ownership) = (StoreId(self.me.incarnation.0), &image.tiers.ownership);
        self.timelines.forget_settled(ownership);
        // Until it shows this incarnation, the metadata may be from before an adoption.
        let is_known = image.tiers.store.is_some() && image.is_current(self.me.id, self.me.incarnation);
        let is_between_timelines = image.version >= Version::V12 && ownership.current().is_none();
        let is_in_place = is_known && !is_between_timelines && self.elsewhere(image).is_none();
        // The job for the ownership records needs the new metadata, and the rights need the ownership records' new state.
        self.grant(now, image, own, self.lanes.access.rights);
        let is_first = self.colleagues.me.is_first();
        match is_in_place && is_first {
            true => self.sharing.poll(now, image, self.me, &mut self.lanes),
            false => (self.sharing.look_at, self.sharing.trouble) = (None, None),
        }
        if is_first {
            self.colleagues.note_ownership_records(image, self.sharing.is_shared());
        }
        let may_change = is_in_place && !sharing::is_in_dispute(image);
        let is_shared = may_change && self.colleagues.is_shared(image);
        let rights = Rights {
            delete: may_change && ownership.location.is_some(),
            upload: is_shared && (ownership.is_open || image.version < Version::V12),
        };
        self.grant(now, image, own, rights);
        if !is_first {
            return;
        }
        if is_shared && sharing::is_among_first(image, self.me.id) {
            self.timelines.open(now, image, self.me.id, &mut self.lanes);
        }
        let of_controller = self.location.as_deref().filter(|_| self.is_controller);
        self.timelines.claim(now, image, self.me.id, of_controller, &mut self.lanes);
        self.upkeep.poll(now, image, own, self.is_controller, &mut self.lanes);
    }

    fn grant(&mut self, now: Moment, image: &Image, own: StoreId, rights: Rights) {
        let (before, ownership) = (&self.lanes.access, Arc::clone(&image.tiers.ownership));
        let has_gained =
            ownership.timelines.keys().any(|&it| ownership.owns(it) && !before.ownership.owns(it));
        let has_changed = has_gained || rights != before.rights;
        let generation = before.generation + u64::from(has_changed);
        let marker = image.tiers.store.unwrap_or(own).marker(image.cluster);
        let timelines = format!("{}/timelines", image.cluster.0);
        let suspects = Arc::clone(&before.suspects);
        self.lanes.access = Access { marker, timelines, ownership, rights, generation, suspects }.into();
        if has_changed {
            self.leading.review_soon(now);
        }
    }

    fn note_findings(&mut self, now: Now, store: &Store) {
        for (id, finding) in mem::take(&mut self.reads.loads.findings) {
            let Some(led) = self.leading.led.get_mut(&id) else { continue };
            let before = led.bad_objects.clone();
            led.note(finding);
            if led.bad_objects != before {
                self.leading.note_change(id, store.timekeeper().time(now));
            }
        }
    }

    fn test_bad_objects(&mut self, now: Moment, store: &Store) {
        for (&id, led) in self.leading.led.iter().filter(|_| self.location.is_some()) {
            let log = store.log(id).expect("a leader's log is open");
            for bad in &led.bad_objects {
                self.reads.test(&Place { now, id, led, log }, bad.offsets.start.max(led.wanted.start));
                self.test_at = Some(now + TEST_AGAIN);
            }
        }
    }

    /// An error's words may differ each time, so those on record stay for as long as the trouble does.
    fn review_trouble(&mut self, now: Moment, image: &Image) {
        let own = self.lanes.trouble(now);
        if !self.colleagues.me.is_first() {
            if own.as_ref().map(discriminant) != self.trouble.as_ref().map(discriminant) {
                self.colleagues.words.push(Word::Trouble(self.colleagues.me.index(), own.clone()));
                self.trouble = own;
            }
            return;
        }
        let trouble = match (self.colleagues.gravest(own), self.elsewhere(image)) {
            _ if !self.has_store() => Some(StoreTrouble::NotConfigured),
            (Some(StoreTrouble::OtherStore), _) => Some(StoreTrouble::OtherStore),
            (_, Some(location)) => Some(StoreTrouble::Elsewhere(location.clone())),
            (failure, None) => failure.or_else(|| self.sharing.trouble.clone()),
        };
        if trouble.as_ref().map(discriminant) != self.trouble.as_ref().map(discriminant) {
            match &trouble {
                Some(trouble) => tracing::warn!("{trouble}"),
                None => tracing::info!("the object store no longer fails"),
            }
            self.trouble = trouble;
        }
    }

    fn requests(&self, image: &Image) -> impl Iterator<Item = TierRequest> {
        let is_news =
            self.colleagues.me.is_first() && image.tiers.troubles.get(&self.me.id) != self.trouble.as_ref();
        let trouble = is_news.then(|| TierRequest::ReportTrouble(self.trouble.clone()));
        let starts = Vec::from_iter(self.forgotten_starts.iter().map(|(&id, &start)| (id, start)));
        let starts = (!starts.is_empty()).then_some(TierRequest::RecallStarts(starts));
        let of_timelines =
            self.timelines.requests(&image.tiers.ownership, self.location.as_deref().unwrap_or_default());
        self.upkeep.requests(image).chain(of_timelines).chain(trouble).chain(starts)
    }

    pub fn counts(&self) -> Counts {
        let (bytes_read, failures) = (self.reads.loads.bytes_read, self.lanes.failures);
        let (bytes_not_uploaded, has_due_objects) =
            (self.leading.bytes_not_uploaded, self.timelines.has_due_objects());
        Counts { bytes_read, failures, bytes_not_uploaded, has_due_objects, ..self.counts }
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.leading.deadline(), self.reads.deadline(), self.stir_at, self.ask_at, self.test_at])
    }
}
