//! Shows that the brokers have one store. The marker is copied along with a store, and one folder's name can hide two mounts.
//!
//! A few *attesting brokers* each put an *ownership record* into their store for every live broker's incarnation. A broker uploads once it sees
//! those of its own, which no earlier copy of the store can have.
//!
//! From cluster version 12 each timeline has a folder of ownership records. Below it they lie in `CLUSTER/owner`, where brokers of 0.4.0
//! write and await them too. They are then also all that keeps an adopted backup from uploading to its original's store.
//! A clone that runs 0.4.0 deletes whatever it likes if it finds an ownership record of its lineage there, so those are
//! [retired](OldOwnershipRecords).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, Incarnation, Moment, Sender, decode, encode};
use shoal_metadata::{Broker, Image, Lineage, StoreTrouble};

use crate::job::{Failure, MOST_KEYS, Outcome, Place, Work};
use crate::lanes::{Lane, Lanes};

pub const MOST_JOBS: usize = 1;
const ATTESTING_BROKERS: usize = 3;
/// A broker that lacks an ownership record looks again after a quarter of the time that it has waited, within these bounds.
const LOOK_AGAIN: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(4));
/// Then it reports trouble.
const OWNERSHIP_RECORD_TIMEOUT: Duration = Duration::from_secs(12);
const OLD_FOLDER: &str = "owner";
const NOBODY: Lineage = Lineage { leaps: u32::MAX, unix_ms: 0 };
const OWNERSHIP_RECORD_TEXT: &str = "This folder shows that a Shoal cluster's brokers share this store.\n";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OwnershipRecord {
    broker: BrokerId,
    ordinal: u32,
    run: Incarnation,
    author: BrokerId,
    lineage: Lineage,
}

/// What one job is to write and to look for.
#[derive(Clone, PartialEq)]
pub struct RollCall {
    me: Sender,
    lineage: Lineage,
    folder: Arc<str>,
    /// Each broker's newest incarnation, with its ordinal, and whether to give it an ownership record.
    runs: Vec<(BrokerId, u32, Incarnation, bool)>,
}

/// The ownership records from before cluster version 12, which give way to one of a lineage that no cluster has. To 0.4.0 the store is
/// then another cluster's.
pub struct OldOwnershipRecords {
    folder: String,
    /// Whose ownership records go, or `None` for all. A drill that rehearses the upgrade must leave its original's.
    lineage: Option<Lineage>,
}

impl OldOwnershipRecords {
    pub fn of(image: &Image, is_claim: bool) -> Self {
        Self {
            folder: format!("{}/{OLD_FOLDER}", image.cluster.0),
            lineage: (!is_claim).then(|| image.lineage()),
        }
    }
}

#[derive(Default)]
pub struct Sharing {
    under_way: Option<RollCall>,
    /// The last job that ended well, and when.
    last: Option<(RollCall, Moment)>,
    /// Those whose ownership record for this incarnation it has seen. `None` while the store may be another cluster's.
    authors: Option<BTreeSet<BrokerId>>,
    has_ownership_records: bool,
    waiting_since: Option<Moment>,
    pub look_at: Option<Moment>,
    pub trouble: Option<StoreTrouble>,
}

/// The live brokers that may reach the cluster's store. Any other changes no store.
fn users(image: &Image) -> impl Iterator<Item = BrokerId> {
    let may_reach =
        |id: &BrokerId| matches!(image.tiers.troubles.get(id), None | Some(StoreTrouble::Unshared));
    image.brokers().filter(|it| it.is_live()).map(Broker::id).filter(may_reach)
}

/// Whether the broker is an attesting broker, or would be without its trouble.
pub fn is_among_first(image: &Image, me: BrokerId) -> bool {
    users(image).nth(ATTESTING_BROKERS - 1).is_none_or(|last| me <= last)
}

/// While two brokers have different stores, nothing tells which is the right one.
pub fn is_in_dispute(image: &Image) -> bool {
    image.tiers.troubles.iter().any(|(&id, it)| *it == StoreTrouble::Unshared && image.is_live(id))
}

impl Sharing {
    pub fn is_shared(&self) -> bool {
        self.has_ownership_records && self.authors.is_some()
    }

    pub fn poll(&mut self, now: Moment, image: &Image, me: Sender, lanes: &mut Lanes) {
        let timeline = image.tiers.ownership.current();
        if timeline.is_none() && self.last.as_ref().is_some_and(|it| it.0.lineage != image.lineage()) {
            self.authors = None;
        }
        let attesting_brokers = Vec::from_iter(users(image).take(ATTESTING_BROKERS));
        // The first broker that returns from a blackout is the only attesting broker. Those that a take-over left behind may never return.
        let expected = image.brokers().filter(|it| !image.has_leapt_since(it));
        let fewest = if expected.count() < ATTESTING_BROKERS { 1 } else { 2 };
        let is_enough =
            |it: &BTreeSet<_>| it.len() >= fewest && attesting_brokers.iter().all(|id| it.contains(id));
        self.has_ownership_records |= self.authors.as_ref().is_some_and(is_enough);
        let lack = match self.authors {
            Some(_) => (!self.has_ownership_records).then_some(StoreTrouble::Unshared),
            None => Some(StoreTrouble::NotOwned),
        };
        let looked = self.last.as_ref().map(|it| it.1);
        self.waiting_since = self.waiting_since.or(looked.map(|_| now)).filter(|_| lack.is_some());
        let waited = self.waiting_since.zip(looked).map(|(since, at)| at.max(since) - since);
        self.trouble = lack.filter(|_| waited >= Some(OWNERSHIP_RECORD_TIMEOUT));

        let gets_ownership_record =
            |it: &Broker| it.id() == me.id || it.is_live() && attesting_brokers.contains(&me.id);
        let runs =
            image.brokers().map(|it| (it.id(), it.ordinal, it.incarnation(), gets_ownership_record(it)));
        let folder = timeline.map_or(OLD_FOLDER.to_owned(), |it| format!("cards-{it}"));
        let folder = format!("{}/{folder}", image.cluster.0).into();
        let call = RollCall { me, lineage: image.lineage(), folder, runs: runs.collect() };
        let is_awaited = attesting_brokers.contains(&me.id) && is_in_dispute(image);
        let pause = waited.map(|it| (it / 4).clamp(LOOK_AGAIN.0, LOOK_AGAIN.1));
        let due = match &self.last {
            Some((last, at)) if last.writes_as(&call) => {
                pause.or(is_awaited.then_some(LOOK_AGAIN.1)).map(|pause| *at + pause)
            }
            _ => Some(now),
        };
        self.look_at = due.filter(|&at| now < at);
        if due.is_some_and(|at| at <= now) && lanes.has_room(now, Lane::OwnershipRecords, MOST_JOBS) {
            lanes.begin(now, Lane::OwnershipRecords, &call.folder, Work::RollCall(call.clone().into()));
            self.under_way = Some(call);
        }
    }

    pub fn handle_done(&mut self, now: Moment, outcome: Option<Outcome>) {
        let call = self.under_way.take().expect("the lane has one job");
        let Some(Outcome::Authors(authors)) = outcome else {
            // The attesting brokers may have failed too, and get their time again.
            return self.waiting_since = None;
        };
        let known = self.authors.take();
        self.waiting_since.take_if(|_| known.is_some() != authors.is_some());
        self.authors = authors.map(|it| &it | &known.unwrap_or_default());
        self.last = Some((call, now));
    }
}

impl RollCall {
    fn to_write(&self) -> impl Iterator<Item = (BrokerId, u32, Incarnation)> {
        self.runs.iter().filter(|it| it.3).map(|it| (it.0, it.1, it.2))
    }

    fn writes_as(&self, other: &Self) -> bool {
        (self.lineage, &self.folder) == (other.lineage, &other.folder) && self.to_write().eq(other.to_write())
    }

    /// An ownership record that is later than this broker's metadata is not.
    fn is_outdated(&self, ownership_record: &OwnershipRecord) -> bool {
        let of_broker = self.runs.iter().find(|it| it.0 == ownership_record.broker).map(|it| it.1);
        Some(ownership_record.ordinal) < of_broker.or_else(|| self.runs.iter().map(|it| it.1).max())
    }
}

impl OwnershipRecord {
    fn key(&self, folder: &str) -> String {
        format!("{folder}/{}.{}", self.broker, hex::encode(encode(self)))
    }

    fn parse(folder: &str, key: &str) -> Option<Self> {
        let ownership_record: Self = decode(&hex::decode(key.rsplit_once('.')?.1).ok()?).ok()?;
        (ownership_record.key(folder) == key).then_some(ownership_record)
    }
}

impl Place<'_> {
    pub fn retire(
        &self,
        OldOwnershipRecords { folder, lineage }: &OldOwnershipRecords,
    ) -> Result<(), Failure> {
        let is_due =
            |it: &OwnershipRecord| it.lineage != NOBODY && lineage.is_none_or(|ours| it.lineage == ours);
        let keys = self.keys(folder)?;
        let due =
            Vec::from_iter(keys.iter().filter_map(|key| OwnershipRecord::parse(folder, key)).filter(is_due));
        let Some(&first) = due.first() else { return Ok(()) };
        // This comes first, since 0.4.0 takes a store without ownership records for its own.
        self.store
            .put(&OwnershipRecord { lineage: NOBODY, ..first }.key(folder), OWNERSHIP_RECORD_TEXT.into())?;
        let keys = Vec::from_iter(due.iter().map(|it| it.key(folder)));
        Ok(keys.chunks(MOST_KEYS).try_for_each(|keys| self.store.delete(keys))?)
    }

    /// Returns the authors of this incarnation's ownership records, or `None` if the store may be another cluster's.
    pub fn call_roll(&self, call: &RollCall) -> Result<Option<BTreeSet<BrokerId>>, Failure> {
        let &RollCall { me, lineage, .. } = call;
        let keys = self.with_marker(|| self.keys(self.folder))?;
        let mut ownership_records =
            BTreeSet::from_iter(keys.iter().filter_map(|key| OwnershipRecord::parse(self.folder, key)));
        let has_timeline = self.access.ownership.current().is_some();
        let is_first = ownership_records.is_empty() && !lineage.has_branched();
        if !has_timeline && !is_first && ownership_records.iter().all(|it| it.lineage != lineage) {
            return Ok(None);
        }
        for (broker, ordinal, run) in call.to_write() {
            let ownership_record = OwnershipRecord { broker, ordinal, run, author: me.id, lineage };
            if ownership_records.insert(ownership_record) {
                self.store.put(&ownership_record.key(self.folder), OWNERSHIP_RECORD_TEXT.into())?;
            }
        }
        self.find_marker()?;
        let outdated = ownership_records.iter().filter(|it| has_timeline && call.is_outdated(it));
        let outdated = Vec::from_iter(outdated.map(|it| it.key(self.folder)));
        outdated.chunks(MOST_KEYS).try_for_each(|keys| self.store.delete(keys))?;
        let own = ownership_records.iter().filter(|it| (it.broker, it.run) == (me.id, me.incarnation));
        Ok(Some(own.map(|it| it.author).collect()))
    }
}

#[cfg(test)]
shoal_golden::pin!("tier-owner": OwnershipRecord);
