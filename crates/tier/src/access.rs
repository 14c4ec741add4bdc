//! What a job may see and change in the store. Every object with records is put and deleted through here.
//!
//! - A job deletes only objects whose [timeline](Ownership) the cluster owns, and does not see those of a clone.
//! - Before it puts or deletes, it looks whether another cluster has claimed the store.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use shoal_base::mark;
use shoal_metadata::{Ownership, Relation, TimelineId};

use crate::job::{Failure, Place};
use crate::name::Name;

const MOST_SUSPECTS: usize = 1024;

#[derive(Clone, Default)]
pub struct Access {
    pub marker: String,
    /// The folder of the timelines.
    pub timelines: String,
    pub ownership: Arc<Ownership>,
    pub rights: Rights,
    /// It rises when the rights or the owned timelines change. Work that was held back is then tried again.
    pub generation: u64,
    /// The keys of the objects that this broker has lately found corrupt. Readers prefer any other with the same offsets.
    pub suspects: Arc<VecDeque<String>>,
}

/// What a broker may do besides reading.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Rights {
    /// It takes no put, since deleting may be what makes room for one.
    pub delete: bool,
    pub upload: bool,
}

/// What a job has come across, besides its outcome.
#[derive(Default)]
pub struct Sightings {
    /// Timelines that are not on record.
    pub met: BTreeSet<TimelineId>,
    /// Timelines with objects that would have gone, if the cluster owned them.
    pub due: BTreeSet<TimelineId>,
    /// The job's own timeline, if another cluster has ended it.
    pub ended: Option<TimelineId>,
    /// The job's generation of access, if it has left work undone for want of a right.
    pub held: Option<u64>,
    /// The key of an object that it has found corrupt, and that was no suspect yet.
    pub suspect: Option<String>,
}

impl Access {
    pub fn add_suspect(&mut self, key: String) {
        let suspects = Arc::make_mut(&mut self.suspects);
        suspects.push_back(key);
        suspects.drain(..suspects.len().saturating_sub(MOST_SUSPECTS));
    }

    pub fn key_of_end(&self, timeline: TimelineId) -> String {
        format!("{}/{timeline}.ended", self.timelines)
    }
}

impl Place<'_> {
    /// `None` for a clone's object, and for a key that no broker has made.
    pub fn see(&self, key: &str) -> Option<Name> {
        let (name, ownership) = (Name::of_key(key)?, &self.access.ownership);
        if !ownership.timelines.contains_key(&name.timeline) && name.timeline != TimelineId::LEGACY {
            self.sightings.borrow_mut().met.insert(name.timeline);
        }
        (ownership.relation_of(name.timeline) != Relation::Clone).then_some(name)
    }

    /// Whether the object may be a drill's, which has the log's batches but its own outcomes of transactions.
    pub fn is_unknown(&self, name: &Name) -> bool {
        self.access.ownership.relation_of(name.timeline) == Relation::Unknown
    }

    pub fn is_suspect(&self, name: &Name) -> bool {
        !self.access.suspects.is_empty() && self.access.suspects.contains(&name.key(self.folder))
    }

    /// For an object that is corrupt. Returns whether that is news. The job is then to be tried again, since the store may have
    /// a sound one with the same records: an upload that was garbled can land after the one that is on record.
    pub fn begin_to_suspect(&self, name: &Name) -> bool {
        let is_news = !self.is_suspect(name);
        self.sightings.borrow_mut().suspect = is_news.then(|| name.key(self.folder));
        is_news
    }

    /// For an object that is due to go. If it must stay, that is noted.
    pub fn may_delete(&self, name: &Name) -> bool {
        let is_owned = self.access.ownership.owns(name.timeline);
        mark!("tier: an object that is due to go waits for a claim", if !is_owned);
        self.sightings.borrow_mut().due.extend((!is_owned).then_some(name.timeline));
        self.unless_held(is_owned && self.access.rights.delete)
    }

    /// Likewise, for one that is due to be written again in part.
    pub fn may_rewrite(&self, name: &Name) -> bool {
        self.may_delete(name) && self.unless_held(self.access.rights.upload)
    }

    /// Only its owner sets an object aside. A drill would otherwise copy all that its original goes on uploading.
    pub fn may_set_aside(&self, name: &Name) -> bool {
        let Rights { delete, upload } = self.access.rights;
        self.unless_held(self.access.ownership.owns(name.timeline) && delete && upload)
    }

    pub fn unless_held(&self, is_allowed: bool) -> bool {
        if !is_allowed {
            self.sightings.borrow_mut().held = Some(self.access.generation);
        }
        is_allowed
    }

    pub fn delete(&self, keys: &[String]) -> Result<(), Failure> {
        let is_ours = |key: &String| Name::of_key(key).is_some_and(|it| self.may_delete(&it));
        if !keys.iter().all(is_ours) {
            return Err(io::Error::other("a cluster deletes only its own objects").into());
        }
        if !keys.is_empty() {
            self.check_not_ended()?;
            self.store.delete(keys)?;
        }
        Ok(())
    }

    /// Removes what puts have left that never ended, of the objects that are due to go.
    pub fn discard_unfinished(&self, is_due: impl Fn(&Name) -> bool) -> io::Result<()> {
        let name_in = |file: &str| self.see(file.rsplit_once('#')?.0);
        let is_meant = |file: &str| name_in(file).is_some_and(|it| is_due(&it) && self.may_delete(&it));
        self.store.discard_unfinished(self.folder, &is_meant)
    }

    pub fn put(&self, key: &str, bytes: Bytes) -> Result<(), Failure> {
        if !self.access.rights.upload {
            return Err(io::Error::other("only a broker with the cluster's store changes it").into());
        }
        self.check_not_ended()?;
        Ok(self.store.put(key, bytes)?)
    }

    /// The timeline for the name of a new object.
    pub fn timeline(&self) -> TimelineId {
        self.access.ownership.current().unwrap_or(TimelineId::LEGACY)
    }

    fn check_not_ended(&self) -> Result<(), Failure> {
        let Some(timeline) = self.access.ownership.current() else { return Ok(()) };
        let is_ended = || Ok(self.get_if_there(&self.access.key_of_end(timeline), None)?.is_some());
        if is_ended()? && self.with_marker(is_ended)? {
            self.sightings.borrow_mut().ended = Some(timeline);
            return Err(io::Error::other("another copy of this cluster has claimed it").into());
        }
        Ok(())
    }
}
