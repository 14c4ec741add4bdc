//! The store's side of the cluster's [timelines](shoal_metadata::Ownership): opening the current one, and carrying out a claim.
//!
//! - **Opening** puts the timeline into `CLUSTER/timelines`, and lists that folder. So any timeline that appears later is a clone's.
//! - **A claim** opens the timeline again. If the store has moved, it then reads every recorded object. At last it puts
//!   `ID.ended` for each other timeline on record, which stops a cluster that still has that one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Offset, PartitionId, mark};
use shoal_metadata::{BadObject, Image, Ownership, TierRequest, TimelineId, TimelineReport, words};
use shoal_storage::History;

use crate::access::Sightings;
use crate::job::{Failure, Outcome, Place, Work};
use crate::lanes::{Lane, Lanes};
use crate::leading::recorded_history;
use crate::listing::PAGE;
use crate::name::partition_folder;
use crate::sharing::OldOwnershipRecords;

pub const MOST_JOBS: usize = 16;
/// A claim fails once its jobs have done nothing else for so long.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(30);
/// A job of a claim begins no further object once it has read so much.
const BYTES_A_JOB: u64 = 16 << 20;
const OBJECTS_A_JOB: usize = 16;
const BEGAN_TEXT: &str = "A Shoal cluster has begun this timeline. Do not delete this object.\n";
const ENDED_TEXT: &str = "A Shoal cluster has claimed this store, and has ended this timeline.\n";
const PROBE_TEXT: &str = "This folder shows that the store lists its keys in order.\n";

/// What the folder of the timelines holds.
#[derive(Default)]
pub struct Register {
    began: BTreeMap<TimelineId, i64>,
    ended: BTreeSet<TimelineId>,
}

#[derive(Default)]
pub struct Timelines {
    /// The timeline that this broker has opened, and what it found.
    opened: Option<(TimelineId, Register)>,
    claim: Option<Claim>,
    /// Each with the number of its claim.
    under_way: BTreeMap<u64, (Option<u64>, Task)>,
    /// What jobs have come across, until the metadata shows it.
    seen: Sightings,
}

/// Only the controller's broker has one, and the next begins again.
struct Claim {
    number: u64,
    stage: Stage,
    /// What is left of the stage.
    tasks: Vec<Task>,
    failing_since: Option<Moment>,
}

#[derive(PartialEq)]
enum Stage {
    Opening,
    Verifying,
    Ending,
    /// With the reason, if it has failed.
    Over(Option<String>),
}

enum Task {
    Open(TimelineId),
    /// From this offset on, and with what its objects have shown of its history.
    Verify(PartitionId, Offset, Option<History>),
    /// The first object that waits to be set aside. No record says how many follow it.
    FindUnsaved(PartitionId),
    End(TimelineId),
}

impl Timelines {
    pub fn note(&mut self, mut seen: Sightings) {
        self.seen.met.append(&mut seen.met);
        self.seen.due.append(&mut seen.due);
        self.seen.ended = seen.ended.or(self.seen.ended);
    }

    pub fn has_due_objects(&self) -> bool {
        !self.seen.due.is_empty()
    }

    pub fn forget_settled(&mut self, ownership: &Ownership) {
        self.seen.met.retain(|it| !ownership.timelines.contains_key(it));
        self.seen.due.retain(|&it| {
            !ownership.owns(it) && ownership.relation_of(it) != shoal_metadata::Relation::Clone
        });
        self.seen.ended.take_if(|it| Some(*it) != ownership.current());
        self.opened.take_if(|it| Some(it.0) != ownership.current());
    }

    /// For a broker that has the store on record, or one that may become that.
    pub fn open(&mut self, now: Moment, image: &Image, me: BrokerId, lanes: &mut Lanes) {
        let ownership = &image.tiers.ownership;
        if let Some(timeline) = ownership.current().filter(|_| !ownership.is_open && self.opened.is_none())
            && lanes.has_room(now, Lane::Timelines, 1)
        {
            self.begin(now, image, me, None, Task::Open(timeline), lanes);
        }
    }

    /// `location` is this broker's, and `None` unless it is the controller.
    pub fn claim(
        &mut self,
        now: Moment,
        image: &Image,
        me: BrokerId,
        location: Option<&str>,
        lanes: &mut Lanes,
    ) {
        let ownership = &image.tiers.ownership;
        let Some(((wanted, timeline), location)) =
            ownership.claim.as_ref().zip(ownership.current()).zip(location)
        else {
            return self.claim = None;
        };
        let mut claim = self.claim.take().filter(|it| it.number == wanted.number).unwrap_or_else(|| Claim {
            number: wanted.number,
            stage: match location == wanted.location {
                true => Stage::Opening,
                false => Stage::Over(Some(format!("broker {me} has the store {location}; try again"))),
            },
            tasks: vec![Task::Open(timeline)],
            failing_since: None,
        });
        while !matches!(claim.stage, Stage::Over(_)) && lanes.has_room(now, Lane::Timelines, MOST_JOBS) {
            if let Some(task) = claim.tasks.pop() {
                self.begin(now, image, me, Some(claim.number), task, lanes);
            } else if !self.under_way.is_empty() || self.unrecorded(ownership).is_some() {
                break;
            } else {
                (claim.stage, claim.tasks) = self.stage_after(&claim.stage, image);
            }
        }
        self.claim = Some(claim);
    }

    fn stage_after(&self, stage: &Stage, image: &Image) -> (Stage, Vec<Task>) {
        let ownership = &image.tiers.ownership;
        match stage {
            Stage::Opening if ownership.is_moving() => {
                let tiers = image.topics().flat_map(|it| image.tiers.of_topic(it.id));
                let recorded = tiers.map(|(id, _)| Task::Verify(id, 0, None));
                // An operator whose old store is gone gives those up by acknowledging the alarm.
                let unsaved = image.tiers.awaiting_set_aside().filter(|_| image.losses().open() > 0);
                (Stage::Verifying, recorded.chain(unsaved.map(Task::FindUnsaved)).collect())
            }
            // Only those on record, since a listing that ran late could show this cluster's own next timeline.
            Stage::Opening | Stage::Verifying => {
                let has_ended = |id| self.opened.as_ref().is_some_and(|it| it.1.ended.contains(&id));
                let others =
                    ownership.timelines.keys().copied().filter(|&it| Some(it) != ownership.current());
                let to_end = others.filter(|&it| it != TimelineId::LEGACY && !has_ended(it));
                (Stage::Ending, to_end.map(Task::End).collect())
            }
            Stage::Ending | Stage::Over(_) => (Stage::Over(None), Vec::new()),
        }
    }

    fn begin(
        &mut self,
        now: Moment,
        image: &Image,
        me: BrokerId,
        claim: Option<u64>,
        task: Task,
        lanes: &mut Lanes,
    ) {
        let mut folder = Arc::from(lanes.access.timelines.as_str());
        let work = match &task {
            Task::Open(id) => {
                let began = image.tiers.ownership.timelines[id].began_unix_ms.unwrap_or_default();
                // Each broker has keys of its own, since some stores take only one write a second to a key.
                let probe = format!("{}/probe-{me}", image.cluster.0);
                let ownership_records = OldOwnershipRecords::of(image, claim.is_some());
                Work::Open { key: format!("{folder}/{id}.{began}.{me}"), probe, ownership_records }
            }
            Task::Verify(id, from, traced) => {
                let Some((topic, tier)) = image.topic(id.topic).zip(image.tiers.get(*id)) else { return };
                let Some(offsets) = Some(tier.start.max(*from)..tier.end).filter(|it| !it.is_empty()) else {
                    return;
                };
                folder = partition_folder(image.cluster, topic.uuid, id.index).into();
                Work::Verify(traced.clone().unwrap_or_else(|| recorded_history(&image.tiers, *id)), offsets)
            }
            Task::FindUnsaved(id) => {
                let from = image.tiers.bad_objects_of(*id).iter().find_map(BadObject::set_aside_from);
                let Some((topic, from)) = image.topic(id.topic).zip(from) else { return };
                folder = partition_folder(image.cluster, topic.uuid, id.index).into();
                Work::FindUnsaved(from)
            }
            Task::End(id) => Work::End(*id),
        };
        self.under_way.insert(lanes.begin(now, Lane::Timelines, &folder, work), (claim, task));
    }

    pub fn handle_done(
        &mut self,
        now: Moment,
        image: &Image,
        number: u64,
        outcome: Result<Outcome, Failure>,
    ) {
        let (of_claim, task) = self.under_way.remove(&number).expect("the job is of this lane");
        let mut claim = self.claim.as_mut().filter(|it| Some(it.number) == of_claim);
        claim.iter_mut().filter(|_| outcome.is_ok()).for_each(|it| it.failing_since = None);
        match (task, outcome, claim) {
            (Task::Open(timeline), Ok(Outcome::Opened(found)), _) => self.opened = Some((timeline, found)),
            (Task::Verify(id, _, known), Ok(Outcome::Verified(until, traced)), Some(claim)) => {
                claim.tasks.push(Task::Verify(id, until, traced.or(known)));
            }
            (Task::Verify(id, ..), Ok(Outcome::Absent(bad)), Some(claim)) => {
                mark!("tier: a claim finds that the new store lacks an object");
                let name = words::partitions(image, &[id]);
                claim.stage = Stage::Over(Some(format!(
                    "in the new store, {bad} in {name}; copy the old one again, or give those records up with DeleteRecords"
                )));
            }
            (Task::FindUnsaved(id), Ok(Outcome::Absent(_)), Some(claim)) => {
                let name = words::partitions(image, &[id]);
                claim.stage = Stage::Over(Some(format!(
                    "the new store lacks objects of {name} that wait to be set aside; copy the old one again, or give those records up by acknowledging the loss alarms"
                )));
            }
            (task, Err(failure), Some(claim)) => {
                claim.tasks.push(task);
                if *claim.failing_since.get_or_insert(now) + CLAIM_TIMEOUT <= now {
                    claim.stage = Stage::Over(Some(failure.trouble().to_string()));
                }
            }
            _ => {}
        }
    }

    /// What this broker has found when it opened the timeline, until the metadata shows it.
    fn unrecorded(&self, ownership: &Ownership) -> Option<&BTreeMap<TimelineId, i64>> {
        let found = &self.opened.as_ref()?.1.began;
        let is_shown = (ownership.is_open || ownership.is_moving())
            && found.keys().all(|it| ownership.timelines.contains_key(it));
        (!is_shown).then_some(found)
    }

    /// Until the metadata shows them.
    pub fn requests(&self, ownership: &Ownership, location: &str) -> Vec<TierRequest> {
        let Some(timeline) = ownership.current() else { return Vec::new() };
        let is_heard = ownership.location.as_ref().is_none_or(|it| it == location) || self.claim.is_some();
        let opened = self.unrecorded(ownership).filter(|_| is_heard);
        let is_shown = |id: &&TimelineId| ownership.timelines.get(id).is_some_and(|it| it.has_due_objects);
        let due = BTreeSet::from_iter(self.seen.due.iter().filter(|it| !is_shown(it)).copied());
        let reports = [
            opened
                .map(|found| TimelineReport::Opened { location: location.to_owned(), found: found.clone() }),
            (!self.seen.met.is_empty()).then(|| TimelineReport::Met(self.seen.met.clone())),
            (!due.is_empty()).then_some(TimelineReport::Due(due)),
            self.seen.ended.map(|_| TimelineReport::Ended),
            self.claim.as_ref().and_then(|claim| match &claim.stage {
                Stage::Over(failure) => {
                    Some(TimelineReport::Claimed { number: claim.number, failure: failure.clone() })
                }
                _ => None,
            }),
        ];
        reports.into_iter().flatten().map(|it| TierRequest::OfTimeline(timeline, it)).collect()
    }
}

impl Place<'_> {
    pub fn open_timeline(&self, key: &str, probe: &str) -> Result<Register, Failure> {
        self.probe_order(probe)?;
        self.store.put(key, BEGAN_TEXT.into())?;
        let mut found = Register::default();
        for key in self.keys(self.folder)? {
            let mut parts = key[self.folder.len()..].trim_start_matches('/').split('.');
            match (parts.next().and_then(|it| it.parse().ok()), parts.next()) {
                (Some(id), Some("ended")) => _ = found.ended.insert(id),
                (Some(id), Some(date)) => found.began.extend(date.parse().ok().map(|date| (id, date))),
                _ => {}
            }
        }
        Ok(found)
    }

    /// Listings are the index of the objects, and an upload's own check lists only one key.
    fn probe_order(&self, folder: &str) -> io::Result<()> {
        let keys = Vec::from_iter((0..8).map(|number| format!("{folder}/{number}")));
        let is_in_order =
            || io::Result::Ok(self.store.list(folder, &keys[1], 5)?.iter().map(|it| &it.0).eq(&keys[2..7]));
        if !is_in_order()? {
            keys.iter().try_for_each(|key| self.store.put(key, PROBE_TEXT.into()))?;
            if !is_in_order()? {
                return Err(io::Error::other("the store does not list its keys in order"));
            }
        }
        Ok(())
    }

    pub fn end_timeline(&self, timeline: TimelineId) -> io::Result<()> {
        self.store.put(&self.access.key_of_end(timeline), ENDED_TEXT.into())
    }

    /// Reads some objects as a reader would. A copy can have the right name and size, and be garbled all the same.
    pub fn verify(&self, history: &History, offsets: Range<Offset>) -> Result<Outcome, Failure> {
        let page = self.list(history, offsets.start, PAGE.get())?;
        let (mut next, mut bytes) = (offsets.start, 0);
        for _ in 0..OBJECTS_A_JOB {
            if next >= offsets.end.min(page.reach()) || bytes >= BYTES_A_JOB {
                break;
            }
            let bad_until =
                |until: Offset, is_missing| BadObject { offsets: next..until.min(offsets.end), is_missing };
            let bad = match page.source_of(next) {
                None => bad_until(page.next_held(next), true),
                Some(it) if !it.has_its_size => bad_until(it.until, false),
                Some(it) => match self.first_flaw(&it.name, next..it.until.min(offsets.end))? {
                    // The next job may find a sound twin.
                    Some(bad) if !bad.is_missing && self.begin_to_suspect(&it.name) => break,
                    Some(bad) => bad,
                    None => {
                        (next, bytes) = (it.until, bytes + it.name.bytes);
                        continue;
                    }
                },
            };
            return Ok(Outcome::Absent(bad));
        }
        Ok(Outcome::Verified(next, page.traced))
    }
}
