//! Who may change the store. A run deletes nothing until it knows that its cluster owns the store, and uploads nothing until the
//! other brokers have the same one. The marker shows neither, since it is copied along with a cluster or a store.
//!
//! Both are shown by *cards* in the folder `CLUSTER/owner`. A card's name says that its author knows of one run of one broker.
//!
//! - **The store is ours** if it has a card of our [`Lineage`], or the *deed* by which an operator gives it to that. A store
//!   without cards belongs to a cluster that has not branched, or, if it has no records, to one that did so
//!   at version 11, whose original would have left cards. Machines and addresses prove
//!   nothing: a drill may have the same. A clone has even the same lineage, so a run that is to delete must also [hold the store](crate::pulse).
//! - **The store is shared** once a few *sponsors* have each put a card of this run in it. No copy of the store has those.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, Incarnation, Moment, Sender, Version, decode, earliest, encode};
use shoal_metadata::{Broker, Image, Lineage, StoreTrouble, TierRequest};

use crate::job::{Failure, MOST_KEYS, Outcome, Place, Work};
use crate::lanes::{Lane, Lanes};
use crate::pulse::Pulse;

pub const MOST_JOBS: usize = 1;
pub const SPONSORS: usize = 3;
/// A run that lacks a card looks again after a quarter of the time that it has waited, within these bounds.
const LOOK_AGAIN: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(4));
/// Then it reports trouble.
const PATIENCE: Duration = Duration::from_secs(12);
const CARD_TEXT: &str = "This folder says which Shoal cluster may change the objects beside it.\n";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Card {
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
    /// An earlier one has found records without cards.
    is_unknown: bool,
    /// Each broker's newest run, with its ordinal, and whether to give it a card.
    runs: Vec<(BrokerId, u32, Incarnation, bool)>,
}

/// Whose the store is.
pub enum Roll {
    /// With the authors of this run's cards.
    Ours {
        authors: BTreeSet<BrokerId>,
        has_deed: bool,
    },
    Theirs,
    /// It has records but no cards, and this cluster has branched.
    Unknown,
}

/// What a run may do besides reading, or what a job needs.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Rights {
    /// It takes no card, since deleting may be what lets a full store take one.
    pub delete: bool,
    pub upload: bool,
}

impl Rights {
    pub fn cover(self, needed: Self) -> bool {
        self.delete >= needed.delete && self.upload >= needed.upload
    }
}

#[derive(Default)]
pub struct Owner {
    has_failed: bool,
    under_way: Option<RollCall>,
    /// The last job that ended well, and when.
    last: Option<(RollCall, Moment)>,
    /// Those whose card of this run it has seen. `None` unless the store is known to be ours.
    authors: Option<BTreeSet<BrokerId>>,
    is_unknown: bool,
    is_shared: bool,
    pulse: Pulse,
    waiting_since: Option<Moment>,
    look_at: Option<Moment>,
    pub trouble: Option<StoreTrouble>,
}

pub fn folder_of(image: &Image) -> Arc<str> {
    format!("{}/owner", image.cluster.0).into()
}

/// The live brokers that may reach a store with the marker. Any other changes no store.
fn users(image: &Image) -> impl Iterator<Item = BrokerId> {
    let may_reach =
        |id: &BrokerId| matches!(image.tiers.troubles.get(id), None | Some(StoreTrouble::Unshared));
    image.brokers().filter(|it| it.is_live()).map(Broker::id).filter(may_reach)
}

fn is_reported(image: &Image, trouble: &StoreTrouble) -> bool {
    image.tiers.troubles.iter().any(|(&id, it)| it == trouble && image.is_live(id))
}

impl Owner {
    /// While two brokers have different stores, nothing tells which is the right one.
    pub fn rights(&self, image: &Image) -> Rights {
        let is_ours = self.authors.is_some() && !is_reported(image, &StoreTrouble::Unshared);
        let is_undoubted = is_ours && !self.pulse.is_doubted();
        let upload = match image.version < Version::V11 {
            true => is_undoubted || self.is_unknown,
            false => is_undoubted && self.is_shared,
        };
        Rights { delete: is_ours && self.pulse.holds_store, upload }
    }

    /// Until the metadata shows it.
    pub fn request(&self, image: &Image) -> Option<TierRequest> {
        let shared = self.pulse.copy_of.filter(|&it| it == image.lineage());
        shared.filter(|_| image.version >= Version::V11).map(TierRequest::BranchFrom)
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.look_at, self.pulse.look_at])
    }

    pub fn poll(&mut self, now: Moment, image: &Image, me: Sender, lanes: &mut Lanes) {
        (self.look_at, self.pulse.look_at) = (None, None);
        // Until it shows this run, the metadata may be from before an adoption.
        if image.tiers.store.is_none() || !image.is_current(me.id, me.incarnation) {
            return;
        }
        if self.last.as_ref().is_some_and(|it| it.0.lineage != image.lineage()) {
            self.authors = None;
        }
        if self.authors.is_some() {
            self.pulse.poll(now, image, me, lanes);
        }
        let (sponsors, has_cards) =
            (Vec::from_iter(users(image).take(SPONSORS)), image.version >= Version::V11);
        // The first broker that returns from a blackout is the only sponsor. Those that a take-over left behind may never return.
        let expected = image.brokers().filter(|it| !image.has_leapt_since(it));
        let fewest = if expected.count() < SPONSORS { 1 } else { 2 };
        let is_enough = |it: &BTreeSet<_>| it.len() >= fewest && sponsors.iter().all(|id| it.contains(id));
        self.is_shared |= self.authors.as_ref().is_some_and(is_enough);
        let lack = match self.authors {
            Some(_) if self.pulse.copy_of.is_none() => {
                (has_cards && !self.is_shared).then_some(StoreTrouble::Unshared)
            }
            _ => Some(StoreTrouble::NotOwned),
        };
        let looked = self.last.as_ref().map(|it| it.1);
        self.waiting_since = self.waiting_since.or(looked.map(|_| now)).filter(|_| lack.is_some());
        let waited = self.waiting_since.zip(looked).map(|(since, at)| at.max(since) - since);
        self.trouble = lack.filter(|_| waited >= Some(PATIENCE) || self.pulse.copy_of.is_some());
        let overdue_at = self.pulse.overdue_at();
        if overdue_at.is_some_and(|at| at <= now) {
            self.trouble.get_or_insert(StoreTrouble::Doubted);
        }

        // A store that takes no card can still show whose it is.
        let writes = has_cards && (self.authors.is_some() || !self.has_failed);
        let gets_card =
            |it: &Broker| writes && (it.id() == me.id || it.is_live() && sponsors.contains(&me.id));
        let runs = image.brokers().map(|it| (it.id(), it.ordinal, it.incarnation(), gets_card(it)));
        let call =
            RollCall { me, lineage: image.lineage(), is_unknown: self.is_unknown, runs: runs.collect() };
        let is_awaited = sponsors.contains(&me.id) && is_reported(image, &StoreTrouble::Unshared);
        let pause = waited.map(|it| (it / 4).clamp(LOOK_AGAIN.0, LOOK_AGAIN.1));
        let due = match &self.last {
            Some((last, at)) if last.writes_as(&call) => {
                pause.or(is_awaited.then_some(LOOK_AGAIN.1)).map(|pause| *at + pause)
            }
            _ => Some(now),
        };
        self.look_at = earliest([due, overdue_at].map(|it| it.filter(|&at| now < at)));
        if due.is_some_and(|at| at <= now) && lanes.has_room(now, Lane::Owner, MOST_JOBS) {
            lanes.begin(now, Lane::Owner, &folder_of(image), Work::RollCall(call.clone().into()));
            self.under_way = Some(call);
        }
    }

    pub fn handle_done(&mut self, now: Moment, outcome: Option<Outcome>) {
        let call = self.under_way.take().expect("the lane has one job");
        let Some(Outcome::Roll(roll)) = outcome else {
            // The sponsors may have failed too, and get their time again.
            return (self.waiting_since, self.has_failed) = (None, true);
        };
        self.is_unknown = matches!(roll, Roll::Unknown);
        let known = self.authors.take().unwrap_or_default();
        if let Roll::Ours { authors, has_deed } = roll {
            self.authors = Some(&authors | &known);
            // Only a deed leads to cards of a copy's own lineage.
            if has_deed || self.pulse.copy_of.is_some_and(|it| it != call.lineage) {
                self.pulse.take_store();
            }
        }
        self.last = Some((call, now));
    }

    pub fn handle_pulse(&mut self, now: Moment, outcome: Option<Outcome>) {
        let (call, _) = self.last.as_ref().expect("the cards come first");
        self.pulse.handle_done(now, call.me, call.lineage, outcome);
    }
}

impl RollCall {
    fn to_write(&self) -> impl Iterator<Item = (BrokerId, u32, Incarnation)> {
        self.runs.iter().filter(|it| it.3).map(|it| (it.0, it.1, it.2))
    }

    fn writes_as(&self, other: &Self) -> bool {
        self.lineage == other.lineage && self.to_write().eq(other.to_write())
    }

    /// A card that is later than this broker's metadata is not.
    fn is_outdated(&self, card: &Card) -> bool {
        let of_broker = self.runs.iter().find(|it| it.0 == card.broker).map(|it| it.1);
        let newest = of_broker.or_else(|| self.runs.iter().map(|it| it.1).max());
        (card.lineage, Some(card.ordinal)) < (self.lineage, newest)
    }
}

impl Card {
    fn key(&self, folder: &str) -> String {
        format!("{folder}/{}.{}", self.broker, hex::encode(encode(self)))
    }

    fn parse(folder: &str, key: &str) -> Option<Self> {
        let card: Self = decode(&hex::decode(key.rsplit_once('.')?.1).ok()?).ok()?;
        (card.key(folder) == key).then_some(card)
    }
}

impl Place<'_> {
    pub fn call_roll(&self, call: &RollCall) -> Result<Roll, Failure> {
        let &RollCall { me, lineage, .. } = call;
        let keys = self.with_marker(|| self.keys())?;
        let mut cards = BTreeSet::from_iter(keys.iter().filter_map(|key| Card::parse(self.folder, key)));
        let deed =
            |to: Lineage| Some(format!("{}/{}", self.folder, to.deed())).filter(|it| keys.contains(it));
        let undated = |leaps| deed(Lineage { leaps, unix_ms: 0 });
        let is_given = deed(lineage).is_some() || lineage.began_undated() && undated(lineage.leaps).is_some();
        let is_first = cards.is_empty()
            && (!lineage.has_branched()
                || !lineage.began_undated() && !call.is_unknown && !self.has_records()?);
        if !is_first && !is_given && cards.iter().all(|it| it.lineage != lineage) {
            return Ok(if cards.is_empty() { Roll::Unknown } else { Roll::Theirs });
        }
        for (broker, ordinal, run) in call.to_write() {
            let card = Card { broker, ordinal, run, author: me.id, lineage };
            if cards.insert(card) {
                self.store.put(&card.key(self.folder), CARD_TEXT.into())?;
            }
        }
        // Only behind the new ones, so that the store is never without an owner.
        if call.to_write().next().is_some() {
            self.find_marker()?;
            let outdated =
                cards.iter().filter(|it| call.is_outdated(it) || is_given && it.lineage != lineage);
            let outdated = Vec::from_iter(outdated.map(|it| it.key(self.folder)));
            // A deed without a date would fit any drill of the same backups.
            let mut deeds = Vec::from_iter((1..=lineage.leaps).filter_map(undated).chain(deed(lineage)));
            deeds.dedup();
            outdated.chunks(MOST_KEYS).chain(deeds.chunks(1)).try_for_each(|keys| self.store.delete(keys))?;
        }
        let own = cards.iter().filter(|it| (it.broker, it.run) == (me.id, me.incarnation));
        Ok(Roll::Ours { authors: own.map(|it| it.author).collect(), has_deed: is_given })
    }

    /// The folders of topics sort before this one.
    fn has_records(&self) -> Result<bool, Failure> {
        let (cluster, _) = self.folder.split_once('/').expect("it lies in the cluster's folder");
        self.with_marker(|| {
            Ok(self.store.list(cluster, "", 1)?.iter().any(|(key, _)| key.as_str() < self.folder))
        })
    }

    fn keys(&self) -> Result<Vec<String>, Failure> {
        let mut keys = Vec::new();
        loop {
            let found = self.store.list(self.folder, keys.last().map_or("", String::as_str), MOST_KEYS)?;
            let is_last = found.len() < MOST_KEYS;
            keys.extend(found.into_iter().map(|(key, _)| key));
            if is_last {
                return Ok(keys);
            }
        }
    }
}

#[cfg(test)]
shoal_golden::pin!("tier-owner": Card);
