//! Work for the object store, as it is handed out and comes back. All that is done for each byte is done here, off the deciding thread.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use shoal_base::{Batches, BrokerId, LeaderEpoch, Offset, mark};
use shoal_metadata::{BadObject, StoreTrouble, TimelineId};
use shoal_storage::History;

use crate::access::{Access, Sightings};
use crate::deletion::Emptied;
use crate::erasure::thin;
use crate::leading::{Step, Upload};
use crate::listing::{Listed, Listing, PAGE, Past};
use crate::name::{Name, key_after};
use crate::object::{Block, Contents, Index, open, past_in, seal};
use crate::reads::Finding;
use crate::set_aside::Memory;
use crate::sharing::{OldOwnershipRecords, RollCall};
use crate::timelines::Register;
use crate::{leading, reads, sharing, timelines, upkeep};

/// No more are ever under way at once.
pub const MOST_JOBS: usize =
    reads::MOST_LOADS + leading::MOST_JOBS + upkeep::MOST_JOBS + sharing::MOST_JOBS + timelines::MOST_JOBS;
/// Stores list and delete no more in one request.
pub const MOST_KEYS: usize = 1000;
const LONGEST_MESSAGE: usize = 300;
const MARKER_TEXT: &str =
    "This object tells a Shoal cluster that its tiered topics are kept here. Do not delete it.\n";

/// Every call blocks. One that fails may have taken effect, or may yet. Only an object that is not there is `NotFound`, and
/// one that the store refuses to give is `PermissionDenied`.
pub trait ObjectStore {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()>;
    /// All of it, or a range.
    fn get(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Bytes>;
    /// The first keys in the folder that sort behind `after`, in order, each with its size.
    fn list(&self, folder: &str, after: &str, most: usize) -> io::Result<Vec<(String, u64)>>;
    fn delete(&self, keys: &[String]) -> io::Result<()>;
    /// Removes what puts have left that never ended, and that no listing shows, if it is meant. Its name is `KEY#NUMBER`.
    fn discard_unfinished(&self, _folder: &str, _is_meant: &dyn Fn(&str) -> bool) -> io::Result<()> {
        Ok(())
    }
}

pub struct Job {
    pub(crate) number: u64,
    pub(crate) access: Arc<Access>,
    pub(crate) folder: Arc<str>,
    pub(crate) work: Work,
}

pub(crate) enum Work {
    PutMarker,
    FindMarker,
    RollCall(Box<RollCall>),
    /// Puts the timeline under this key, once the store has listed a folder in order.
    Open {
        key: String,
        probe: String,
        ownership_records: OldOwnershipRecords,
    },
    End(TimelineId),
    /// Reads the objects of the first of these offsets.
    Verify(History, Range<Offset>),
    /// Looks for an object that begins at this offset and waits to be set aside, or for its receipt.
    FindUnsaved(Offset),
    Upload(Box<Upload>),
    /// With a time, it may skip objects that have nothing as late, among those before `before`.
    List {
        history: History,
        after: Offset,
        before: Offset,
        time: Option<i64>,
    },
    /// Lists these offsets, which lie between a tier and its log, and reads the objects there that were never checked.
    ListGap(History, Range<Offset>),
    Index(Box<Name>),
    /// Neighbours, without the batches that end after the offset.
    Blocks(Box<Name>, Vec<Block>, Offset),
    /// Deletes the objects behind a key that end by `start`, and lists the next.
    Sweep {
        history: History,
        memory: Memory,
        after: String,
        start: Offset,
    },
    /// With the offsets on record, and what tells this attempt from others.
    Erase(History, Range<Offset>, (LeaderEpoch, u64)),
    /// Looks behind a key for objects that the log lacks.
    Survey {
        memory: Memory,
        after: String,
        may_copy: bool,
    },
    /// Sets these aside, and deletes them.
    Displace(Vec<Name>),
    /// Adds up the sizes of the history's objects within these offsets.
    Count(History, Range<Offset>),
    Scrub(History, Step),
    /// Looks whether a folder that should be empty is.
    Peek,
    /// Deletes some more of a deleted topic's objects.
    Empty(Emptied),
}

pub struct Done {
    pub(crate) number: u64,
    pub(crate) outcome: Result<Outcome, Failure>,
    pub(crate) sightings: Sightings,
}

pub(crate) enum Outcome {
    Finished,
    /// The same job is to be handed out again.
    Unfinished,
    Listing(Listing),
    /// Of this broker's ownership records. `None` if the store may be another cluster's.
    Authors(Option<BTreeSet<BrokerId>>),
    Opened(Register),
    /// The objects up to this offset are sound. They may have added to the history.
    Verified(Offset, Option<History>),
    Absent(BadObject),
    /// Nothing was put, and the upload waits for the metadata. Uploads may be announced up to this offset.
    Unannounced(Box<Upload>, Offset),
    /// The job lacks a right that it needs.
    Held,
    Emptied(Emptied),
    /// Nothing is left to set aside, or to delete, up to this key.
    Surveyed(String),
    /// The log lacks an object that begins at this offset, and that has not been set aside.
    Lacking(Offset),
    /// Nothing was uploaded, since these have other records at its offsets, though their names fit the log.
    Rivals(Vec<Name>),
    /// These offsets have been read.
    Scrubbed(Range<Offset>, Vec<Finding>),
    Bytes(u64),
    Index(Index),
    /// `None` for each that is corrupt.
    Blocks(Vec<Option<Vec<Batches>>>),
    /// Another object may hold these offsets now: this one has been erased, or has just been found corrupt.
    Replaced,
    Bad {
        is_missing: bool,
    },
}

pub(crate) enum Failure {
    Away(io::Error),
    OtherStore,
}

impl Failure {
    pub fn trouble(&self) -> StoreTrouble {
        match self {
            Self::OtherStore => StoreTrouble::OtherStore,
            Self::Away(error) => {
                StoreTrouble::Away(error.to_string().chars().take(LONGEST_MESSAGE).collect())
            }
        }
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Away(error)
    }
}

pub(crate) struct Place<'a> {
    pub store: &'a dyn ObjectStore,
    pub access: &'a Access,
    pub folder: &'a str,
    pub sightings: RefCell<Sightings>,
}

impl Job {
    /// What it is counted among.
    pub fn kind(&self) -> &'static str {
        match self.work {
            Work::RollCall(_) => "tier: roll calls",
            Work::Open { .. } | Work::End(_) | Work::Verify(..) | Work::FindUnsaved(_) => {
                "tier: jobs for timelines"
            }
            Work::Scrub(..) => "tier: steps of the scrub",
            _ => "tier: jobs",
        }
    }

    /// Blocks.
    pub fn run(self, store: &dyn ObjectStore) -> Done {
        let place =
            Place { store, access: &self.access, folder: &self.folder, sightings: RefCell::default() };
        let outcome = match self.work {
            // These look for the marker themselves: readers only when something is amiss.
            Work::PutMarker
            | Work::FindMarker
            | Work::RollCall(_)
            | Work::Verify(..)
            | Work::Upload(..)
            | Work::List { .. }
            | Work::ListGap(..)
            | Work::Scrub(..)
            | Work::Index(_)
            | Work::Blocks(..) => place.run(self.work),
            work => place.with_marker(|| place.run(work)),
        };
        Done { number: self.number, outcome, sightings: place.sightings.take() }
    }
}

impl Place<'_> {
    fn run(&self, work: Work) -> Result<Outcome, Failure> {
        match work {
            Work::PutMarker => self.store.put(&self.access.marker, MARKER_TEXT.into())?,
            Work::FindMarker => self.find_marker()?,
            Work::RollCall(call) => return self.call_roll(&call).map(Outcome::Authors),
            Work::Open { key, probe, ownership_records } => {
                self.retire(&ownership_records)?;
                return self.open_timeline(&key, &probe).map(Outcome::Opened);
            }
            Work::FindUnsaved(from) => return self.find_unsaved(from),
            Work::End(timeline) => self.end_timeline(timeline)?,
            Work::Verify(history, offsets) => {
                return self.doubting(|| self.verify(&history, offsets.clone()));
            }
            Work::Upload(upload) => return self.look_and_upload(upload),
            Work::List { history, after, before, time } => {
                return self.doubting(|| self.search(&history, after, before, time).map(Outcome::Listing));
            }
            Work::ListGap(history, gap) => return self.doubting(|| self.list_gap(&history, &gap)),
            Work::Index(name) => return self.doubting(|| self.read_index(&name)),
            Work::Blocks(name, blocks, until) => {
                return self.doubting(|| self.read_blocks(&name, &blocks, until));
            }
            Work::Sweep { history, memory, after, start } => {
                return self.sweep(&history, &memory, &after, start);
            }
            Work::Erase(history, recorded, attempt) => return self.erase(&history, recorded, attempt),
            Work::Survey { memory, after, may_copy } => return self.survey(&memory, &after, may_copy),
            Work::Scrub(history, step) => return self.doubting(|| self.scrub(&history, &step)),
            Work::Displace(rivals) => return self.displace(&rivals),
            Work::Count(history, offsets) => return self.count(&history, offsets).map(Outcome::Bytes),
            Work::Peek => {
                if self.store.list(self.folder, "", 1)?.iter().any(|(key, _)| self.see(key).is_some()) {
                    return Ok(Outcome::Lacking(0));
                }
            }
            Work::Empty(emptied) => return self.empty(emptied),
        }
        Ok(Outcome::Finished)
    }

    /// A wrong bucket, or a folder that is not mounted, takes uploads and lacks objects as readily as the right one.
    pub fn find_marker(&self) -> Result<(), Failure> {
        match self.store.get(&self.access.marker, None) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Err(Failure::OtherStore),
            found => Ok(found.map(drop)?),
        }
    }

    /// What a folder lacks counts only if the store was the right one before and after, and says no when it lacks something.
    pub fn with_marker<T>(&self, work: impl FnOnce() -> Result<T, Failure>) -> Result<T, Failure> {
        let check = || {
            self.find_marker()?;
            match self.store.get(&format!("{}.absent", self.access.marker), None) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                Err(error) => Err(Failure::Away(error)),
                Ok(_) => {
                    Err(io::Error::other("something answers in its place, even for keys that do not exist")
                        .into())
                }
            }
        };
        check()?;
        let outcome = work()?;
        check().map(|()| outcome)
    }

    /// Bad news is believed only the second time, [with the marker](Self::with_marker).
    fn doubting(&self, read: impl Fn() -> Result<Outcome, Failure>) -> Result<Outcome, Failure> {
        let outcome = read()?;
        let is_bad = match &outcome {
            Outcome::Listing(page) => page.holder_of(page.after).is_none() || !page.garbled.is_empty(),
            Outcome::Blocks(blocks) => blocks.iter().any(Option::is_none),
            Outcome::Scrubbed(_, findings) => findings.iter().any(|it| matches!(it, Finding::Bad(_))),
            outcome => matches!(outcome, Outcome::Bad { .. } | Outcome::Absent(_)),
        };
        if is_bad { self.with_marker(read) } else { Ok(outcome) }
    }

    /// It checks the object the way that a reader will come to it. The marker is found between two sights of the object, so
    /// the two are in one store even if a folder was unmounted or mounted meanwhile.
    pub fn upload(&self, mut name: Name, mut contents: Contents) -> Result<(), Failure> {
        // An erasure must not make a drill's object one of this cluster's.
        if !self.is_unknown(&name) {
            name.timeline = self.timeline();
        }
        thin(&mut name, &mut contents.pieces);
        let object = seal(&mut name, contents);
        let key = name.key(self.folder);
        self.put(&key, object.clone())?;
        let listed = self.store.list(self.folder, &key[..key.len() - 1], 1)?;
        self.find_marker()?;
        if listed != [(key.clone(), object.len() as u64)] || self.store.get(&key, None)? != object {
            mark!("tier: an upload fails its check");
            return Err(io::Error::other("an object was not read back as it was written").into());
        }
        Ok(())
    }

    pub fn get_if_there(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Option<Bytes>> {
        match self.store.get(key, range) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            found => found.map(Some),
        }
    }

    pub fn read(&self, name: &Name, range: Range<u64>) -> io::Result<Option<Bytes>> {
        self.get_object(name, Some(range))
    }

    /// `None` if the object is missing. One that the store refuses, as it does an archived one, is as bad as a corrupt one.
    pub fn get_object(&self, name: &Name, range: Option<Range<u64>>) -> io::Result<Option<Bytes>> {
        match self.get_if_there(&name.key(self.folder), range) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(Some(Bytes::new())),
            found => found,
        }
    }

    /// [Sees](Self::see) only the objects that lie directly in the job's folder.
    pub fn see_here(&self, key: &str) -> Option<Name> {
        self.see(key).filter(|_| key.rsplit_once('/').is_some_and(|it| it.0 == self.folder))
    }

    /// All of a folder that has few.
    pub fn keys(&self, folder: &str) -> Result<Vec<String>, Failure> {
        let mut keys = Vec::new();
        loop {
            let found = self.store.list(folder, keys.last().map_or("", String::as_str), MOST_KEYS)?;
            let is_last = found.len() < MOST_KEYS;
            keys.extend(found.into_iter().map(|(key, _)| key));
            if is_last {
                return Ok(keys);
            }
        }
    }

    fn bytes_of_index(&self, name: &Name) -> io::Result<Option<Bytes>> {
        self.read(name, name.bytes..name.bytes.saturating_add(name.index_bytes.into()))
    }

    pub fn read_past(&self, name: &Name) -> io::Result<Past> {
        let index = self.bytes_of_index(name)?.filter(|it| Index::read(name, it).is_some());
        Ok(index.map_or(Past::Unreadable, |it| past_in(&it).map_or(Past::Untold, Past::Told)))
    }

    fn read_index(&self, name: &Name) -> Result<Outcome, Failure> {
        let Some(bytes) = self.bytes_of_index(name)? else { return self.fate_of(name) };
        Ok(match Index::read(name, &bytes) {
            Some(index) => Outcome::Index(index),
            None if self.begin_to_suspect(name) => Outcome::Replaced,
            None => Outcome::Bad { is_missing: false },
        })
    }

    fn read_blocks(&self, name: &Name, blocks: &[Block], until: Offset) -> Result<Outcome, Failure> {
        let (from, total) = (blocks[0].position, blocks.iter().map(|it| u64::from(it.bytes)).sum::<u64>());
        let Some(mut bytes) = self.read(name, from..from + total)? else { return self.fate_of(name) };
        let read = |block: &Block| block.read(bytes.split_to(bytes.len().min(block.bytes as usize)), until);
        let blocks = Vec::from_iter(blocks.iter().map(read));
        let is_news = blocks.iter().any(Option::is_none) && self.begin_to_suspect(name);
        Ok(if is_news { Outcome::Replaced } else { Outcome::Blocks(blocks) })
    }

    /// It comes to the object as a reader would, and stops behind the first offsets that are bad.
    fn scrub(&self, history: &History, step: &Step) -> Result<Outcome, Failure> {
        let Range { start, end } = step.offsets;
        let page = self.list(history, start, PAGE.get())?;
        let bad_until = |until, is_missing| Some(BadObject { offsets: start..until, is_missing });
        let (until, bad) = match page.source_of(start) {
            None => (end, bad_until(page.next_held(start).min(page.reach()), true)),
            Some(it) if !it.has_its_size => (it.until, bad_until(it.until, false)),
            Some(it) if step.is_inherited && it.name.base < start => (it.until, None),
            Some(it) => match self.first_flaw(&it.name, start..it.until)? {
                Some(bad) if !bad.is_missing && self.begin_to_suspect(&it.name) => {
                    return Ok(Outcome::Unfinished);
                }
                bad => (it.until, bad),
            },
        };
        let until = bad.as_ref().map_or(until, |it| it.offsets.end).min(end);
        let bad = bad
            .map(|it| BadObject { offsets: it.offsets.start..until, ..it })
            .filter(|it| !it.offsets.is_empty());
        let findings = page.traced.map(Finding::Traced).into_iter().chain(bad.map(Finding::Bad));
        Ok(Outcome::Scrubbed(start..until, findings.collect()))
    }

    /// An object of this timeline that the metadata lacks has not been forgotten: its upload was never recorded.
    fn list_gap(&self, history: &History, gap: &Range<Offset>) -> Result<Outcome, Failure> {
        let mut page = self.list(history, gap.start, PAGE.get())?;
        let current = self.access.ownership.current();
        for it in page.objects.iter().filter(|it| Some(it.name.timeline) == current && it.name.base < gap.end)
        {
            if !it.has_its_size || self.first_flaw(&it.name, it.name.base..it.name.end)?.is_some() {
                page.garbled.push(it.name);
            }
        }
        Ok(Outcome::Listing(page))
    }

    pub fn first_flaw(&self, name: &Name, mut offsets: Range<Offset>) -> Result<Option<BadObject>, Failure> {
        let Some(object) = self.read(name, 0..name.bytes + u64::from(name.index_bytes))? else {
            return Ok(Some(BadObject { offsets, is_missing: true }));
        };
        for (end, batches) in open(name, object) {
            let end = end.clamp(offsets.start, offsets.end);
            if batches.is_none() && offsets.start < end {
                return Ok(Some(BadObject { offsets: offsets.start..end, is_missing: false }));
            }
            offsets.start = end;
        }
        Ok(None)
    }

    /// Passes on each name, and whether its object has the size that it says. Returns the last key, if more may follow.
    pub fn list_once(
        &self,
        after: &str,
        most: usize,
        mut each: impl FnMut(Name, bool),
    ) -> io::Result<Option<String>> {
        let mut found = self.store.list(self.folder, after, most)?;
        for (key, bytes) in &found {
            if let Some(name) = self.see_here(key) {
                each(name, name.bytes.checked_add(name.index_bytes.into()) == Some(*bytes));
            }
        }
        let is_full = found.len() == most;
        Ok(found.pop().filter(|_| is_full).map(|(key, _)| key))
    }

    pub fn list(&self, history: &History, after: Offset, most: usize) -> io::Result<Listing> {
        let mut page = Listing { after, ..Listing::default() };
        let mut last_key = Some(key_after(self.folder, after));
        while let Some(key) = last_key.filter(|_| !page.is_enough_for(most)) {
            last_key = self.list_once(&key, most, |name, has_its_size| {
                _ = page.push(history, name, has_its_size, self.is_unknown(&name))
            })?;
            page.is_whole = last_key.is_none();
        }
        let page = page.trace(history, most, |name| self.read_past(name))?;
        let suspects = page.objects.iter().map(|it| it.name).filter(|it| self.is_suspect(it)).collect();
        Ok(Listing { suspects, ..page })
    }

    /// The greatest timestamp before an object only rises, so a search by time takes few requests however much is kept.
    fn search(
        &self,
        history: &History,
        after: Offset,
        before: Offset,
        time: Option<i64>,
    ) -> Result<Listing, Failure> {
        let mut page = self.list(history, after, PAGE.get())?;
        let traced = page.traced.take();
        let history = traced.as_ref().unwrap_or(history);
        let is_early = |it: &&Listed| Some(it.name.max_timestamp_before) < time;
        let last = page.chain().next_back().filter(|_| !page.is_whole).filter(is_early);
        if let Some(last) = last {
            mark!("tier: a search by time bisects the names");
            let (mut low, mut high, step) = (last.name.base, before, ((page.reach() - after) / 2).max(1));
            while high - low > step {
                let middle = low + (high - low) / 2;
                match self.list(history, middle, 1)?.chain().next().filter(is_early) {
                    Some(found) if (low + 1..high).contains(&found.name.base) => low = found.name.base,
                    _ => high = middle,
                }
            }
            page = self.list(history, low, PAGE.get())?;
        }
        Ok(Listing { traced, ..page })
    }

    /// Of objects that overlap, it takes those that prove the most.
    fn count(&self, history: &History, offsets: Range<Offset>) -> Result<u64, Failure> {
        let mut bytes_until = BTreeMap::from([(offsets.start, 0)]);
        let mut last_key = Some(key_after(self.folder, offsets.start));
        while let Some(key) = last_key {
            last_key = self.list_once(&key, MOST_KEYS, |name, _| {
                let until = |offset| bytes_until.range(..=offset).next_back().map(|(_, &bytes)| bytes);
                let bytes = until(name.base).map(|it| name.bytes.saturating_add(it)).max(until(name.end));
                if name.end <= name.agrees_until(history).min(offsets.end) {
                    bytes_until.extend(bytes.map(|it| (name.end, it)));
                }
            })?;
        }
        Ok(bytes_until.into_values().max().unwrap_or(0))
    }
}

impl std::fmt::Debug for Job {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Job({})", self.number)
    }
}

impl std::fmt::Debug for Done {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Done({})", self.number)
    }
}
