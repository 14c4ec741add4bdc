//! Which objects in the object store a cluster may delete.
//!
//! A clone of a cluster has the same disks as a cluster that returns from a blackout, so neither can tell which it is.
//! Both therefore begin a new *timeline*, as PostgreSQL does after a recovery. Each object's name has the timeline that
//! uploaded it, and a cluster deletes only the objects of its current timeline, and those that an operator has claimed for it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A random number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimelineId(pub u64);

impl TimelineId {
    /// Of the objects that were uploaded before cluster version 12.
    pub const LEGACY: Self = Self(0);
}

impl fmt::Display for TimelineId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for TimelineId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// How a timeline is related to the cluster's current one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relation {
    Current,
    Ancestor,
    /// The store had it when one of the cluster's timelines began. It is a clone's, or a past that the metadata has lost.
    Unknown,
    /// It appeared in the store while the cluster was running. Its objects are never read, deleted or alarmed about.
    Clone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub relation: Relation,
    /// It is not known of a timeline that was only met in the name of an object.
    pub began_unix_ms: Option<i64>,
    /// The current timeline may delete its objects.
    pub is_owned: bool,
    /// Some of its objects hold deleted records, and stay because it is not owned.
    pub has_due_objects: bool,
}

impl Timeline {
    pub fn new(relation: Relation, began_unix_ms: Option<i64>) -> Self {
        Self { relation, began_unix_ms, is_owned: relation == Relation::Current, has_due_objects: false }
    }
}

/// An operator's `shoal store claim`, while the controller's broker carries it out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreClaim {
    /// The index of the metadata at which it was accepted.
    pub number: u64,
    /// Where every live broker has its store. If that is not the location on record, the store is being moved.
    pub location: String,
}

/// It is empty until the cluster has version 12 and a store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    /// The store's URL and endpoint. A broker that has another only reads.
    pub location: Option<String>,
    pub timelines: BTreeMap<TimelineId, Timeline>,
    /// Whether the current timeline is in the store, and all that the store had before it are on record. Until then nothing is uploaded.
    pub is_open: bool,
    pub claim: Option<StoreClaim>,
    /// Why the last claim has failed, if it has.
    pub claim_failure: Option<String>,
}

impl Ownership {
    pub fn current(&self) -> Option<TimelineId> {
        self.timelines.iter().find(|it| it.1.relation == Relation::Current).map(|it| *it.0)
    }

    pub fn owns(&self, id: TimelineId) -> bool {
        self.timelines.get(&id).is_some_and(|it| it.is_owned)
    }

    /// What a timeline that is not on record would be recorded as.
    pub fn relation_of(&self, id: TimelineId) -> Relation {
        match self.timelines.get(&id) {
            Some(timeline) => timeline.relation,
            None if id == TimelineId::LEGACY => Relation::Ancestor,
            None if self.is_open => Relation::Clone,
            None => Relation::Unknown,
        }
    }

    /// Records the timeline, unless it is known.
    pub fn meet(&mut self, id: TimelineId, began_unix_ms: Option<i64>) -> &mut Timeline {
        let relation = self.relation_of(id);
        let timeline = self.timelines.entry(id).or_insert(Timeline::new(relation, None));
        timeline.began_unix_ms = timeline.began_unix_ms.or(began_unix_ms);
        timeline
    }

    /// Gives up every object. The cluster then has no timeline, until its controller begins one.
    pub fn end_timeline(&mut self) {
        for timeline in self.timelines.values_mut() {
            timeline.is_owned = false;
            if timeline.relation == Relation::Current {
                timeline.relation = Relation::Ancestor;
            }
        }
        self.is_open = false;
        self.fail_claim("the cluster has begun a new timeline".to_owned());
    }

    pub fn fail_claim(&mut self, why: String) {
        if self.claim.take().is_some() {
            self.claim_failure = Some(why);
        }
    }

    pub fn has_due_objects(&self) -> bool {
        self.timelines.values().any(|it| it.has_due_objects)
    }

    pub fn is_moving(&self) -> bool {
        self.claim.as_ref().is_some_and(|it| Some(&it.location) != self.location.as_ref())
    }
}

/// What a broker has found in the store. It counts only while the timeline that it is sent with is the current one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimelineReport {
    /// The sender has put the timeline into the store at this location, and then found these there, each with its date.
    Opened { location: String, found: BTreeMap<TimelineId, i64> },
    /// These have objects in the store.
    Met(BTreeSet<TimelineId>),
    /// These have objects that would be deleted, if they were owned.
    Due(BTreeSet<TimelineId>),
    /// Another cluster has claimed the store.
    Ended,
    /// The claim of this number has been carried out, or has failed for this reason.
    Claimed { number: u64, failure: Option<String> },
}
