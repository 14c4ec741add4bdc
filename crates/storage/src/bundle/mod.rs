//! Small pieces of many segments that share one file, and one sync.
//!
//! A piece that is not worth a write and a sync of its segment's own file goes to the current *bundle*. The segment's bytes and
//! positions stay what they would have been, and a [`Table`] says which stretches lie in which bundle. Every job sees the disk
//! through that table, so reads, repairs and copies know nothing of bundles. Later, *unbundling* gathers all pieces of a
//! file, and writes them to it at once. A bundle goes when no durable checkpoint names it. See journal/bundles.md.

mod unbundling;
mod view;
mod writing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};

pub(crate) use self::unbundling::Unbundling;
pub(crate) use self::view::View;
pub(crate) use self::writing::{salvage, write};

const PREFIX: &str = "bundle-";

/// Bundles are numbered in the order of their writing. Each checkpoint ends one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Bundle(pub u32);

impl Bundle {
    pub fn name(self) -> String {
        format!("{PREFIX}{}", self.0)
    }

    pub fn parse(name: &str) -> Option<Self> {
        name.strip_prefix(PREFIX)?.parse().ok().map(Self).filter(|it| it.is_possible() && it.name() == name)
    }

    /// Also of one that a start has renamed.
    pub fn is_meant_by(name: &str) -> bool {
        name.starts_with(PREFIX)
    }

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    fn is_possible(self) -> bool {
        self.0 < 1 << 31
    }
}

/// A stretch of a segment's file, or of its index, that lies in a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    position: u64,
    len: u32,
    bundle: Bundle,
    /// In the bundle.
    at: u64,
}

impl Extent {
    fn end(self) -> u64 {
        self.position + u64::from(self.len)
    }

    fn end_in_bundle(self) -> u64 {
        self.at + u64::from(self.len)
    }
}

/// The table as a checkpoint holds it: each file's extents, in order.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Saved(Vec<(String, Vec<Extent>)>);

impl Saved {
    pub const NONE: Self = Self(Vec::new());

    pub fn is_possible(&self) -> bool {
        let is_possible = |it: &Extent| it.position < 1 << 62 && it.at < 1 << 62 && it.bundle.is_possible();
        self.0.iter().all(|(_, extents)| {
            extents.iter().all(is_possible) && extents.is_sorted_by(|a, b| a.end() <= b.position)
        })
    }

    pub fn bundles(&self) -> BTreeSet<Bundle> {
        self.0.iter().flat_map(|(_, extents)| extents).map(|it| it.bundle).collect()
    }
}

/// What the store decides by. A round brings it back.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    pub files: u64,
    /// Of their extents.
    pub bytes: u64,
    /// Those that have any extent, and the first of them.
    pub bundles: usize,
    pub oldest: Option<Bundle>,
}

/// It is a part of the disk's state: only jobs use it, and only the background's rounds change it. Its lock is never held across
/// a system call.
#[derive(Clone, Default)]
pub(crate) struct Table(Arc<Mutex<Contents>>);

#[derive(Default)]
struct Contents {
    files: BTreeMap<String, Vec<Extent>>,
    bytes: u64,
    /// Each that is on the disk.
    bundles: BTreeMap<Bundle, Filling>,
    /// The files with extents of an earlier run. A start closes every segment, so only an unbundling writes to them.
    inherited: BTreeSet<String>,
    /// Those that have refused an unbundling. They are not written again.
    unwritable: BTreeSet<String>,
}

#[derive(Clone, Copy, Default)]
struct Filling {
    extents: usize,
    /// Known only of those that this run has written.
    size: u64,
}

impl Contents {
    fn add(&mut self, name: String, extent: Extent) {
        let extents = self.files.entry(name).or_default();
        assert!(extents.last().is_none_or(|last| last.end() <= extent.position), "a segment only grows");
        extents.push(extent);
        self.bytes += u64::from(extent.len);
        self.bundles.entry(extent.bundle).or_default().extents += 1;
    }

    fn remove(&mut self, name: &str, mut goes: impl FnMut(&Extent) -> bool) {
        let Some(extents) = self.files.get_mut(name) else { return };
        for extent in extents.extract_if(.., |it| goes(it)) {
            self.bytes -= u64::from(extent.len);
            self.bundles.get_mut(&extent.bundle).expect("an extent's bundle is known").extents -= 1;
        }
        if extents.is_empty() {
            self.files.remove(name);
            self.inherited.remove(name);
            self.unwritable.remove(name);
        }
    }
}

impl Table {
    /// Leaves out the files that no log names, which were about to be removed.
    pub fn restore(saved: Saved, named: &BTreeSet<String>) -> Self {
        let mut contents = Contents::default();
        // A bundle that the checkpoint names must outlast that checkpoint.
        contents.bundles.extend(saved.bundles().into_iter().map(|it| (it, Filling::default())));
        for (name, extents) in saved.0.into_iter().filter(|(name, _)| named.contains(name)) {
            extents.into_iter().for_each(|extent| contents.add(name.clone(), extent));
            contents.inherited.insert(name);
        }
        Self(Arc::new(Mutex::new(contents)))
    }

    fn lock(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("a panic ends the broker")
    }

    fn extents_of(&self, name: &str) -> Vec<Extent> {
        self.lock().files.get(name).cloned().unwrap_or_default()
    }

    pub fn has(&self, bundle: Bundle) -> bool {
        self.lock().bundles.contains_key(&bundle)
    }

    pub fn load(&self) -> Load {
        let contents = self.lock();
        let mut used = contents.bundles.iter().filter(|(_, it)| it.extents > 0).map(|(&bundle, _)| bundle);
        let (files, bundles) = (contents.files.len() as u64, used.clone().count());
        Load { files, bytes: contents.bytes, bundles, oldest: used.next() }
    }

    /// For the checkpoint that has ended the bundles before this one.
    pub fn save(&self, before: Bundle) -> Saved {
        let contents = self.lock();
        let files = contents.files.iter().map(|(name, extents)| {
            (name.clone(), extents[..extents.partition_point(|it| it.bundle < before)].to_vec())
        });
        Saved(files.filter(|(_, extents)| !extents.is_empty()).collect())
    }

    /// Once that checkpoint is durable, gives the bundles that it has ended and does not name.
    pub fn take_unneeded(&self, before: Bundle, named: &BTreeSet<Bundle>) -> Vec<Bundle> {
        let mut contents = self.lock();
        let unneeded = contents.bundles.extract_if(..before, |bundle, _| !named.contains(bundle));
        unneeded
            .inspect(|(_, it)| assert_eq!(it.extents, 0, "an ended bundle gains no extent"))
            .map(|it| it.0)
            .collect()
    }
}
