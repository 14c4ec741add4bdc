//! A backup as either end of a copy.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};

use shoal_base::{LeaderEpoch, Offset, ProducerEpoch, Skip, crc32c};
use shoal_cuts::settle;
use shoal_metadata::{Bound, CutPart};

use super::manifest::{Extent, Manifest};
use super::store::{RECORDS, Store};
use crate::ends::{
    Batches, Bounds, Cursor, Digest, Fetched, Key, Limits, Located, Open, Outcome, Piece, Sink, Source, Tail,
};
use crate::flow::stand_in;

/// Each write is one object, whatever the number of its partitions.
pub struct Records {
    store: Store,
    manifest: Mutex<Manifest>,
    objects: Arc<AtomicU64>,
    has_met_a_gap: AtomicBool,
    /// The offsets for which it has been given placeholders, since the cluster has given their records up.
    given_up: Mutex<Vec<(Key, Range<Offset>)>>,
}

impl Records {
    pub fn new(store: Store, manifest: Manifest) -> Self {
        let (objects, has_met_a_gap, given_up) = Default::default();
        Self { store, manifest: manifest.into(), objects, has_met_a_gap, given_up }
    }

    /// Another that goes on from the same logs, and leaves these as they are.
    pub fn fork(&self) -> Self {
        Self { objects: self.objects.clone(), ..Self::new(self.store.clone(), self.manifest().clone()) }
    }

    /// Whether compaction had thinned anything that it was given.
    pub fn has_met_a_gap(&self) -> bool {
        self.has_met_a_gap.load(Relaxed)
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn given_up(&self) -> Vec<(Key, Range<Offset>)> {
        self.given_up.lock().expect("nobody panics with the lock").clone()
    }

    /// Its logs end with the markers that they [lacked](super::manifest::Log::committed).
    pub fn completed(store: Store, mut manifest: Manifest) -> Self {
        manifest.logs.values_mut().flatten().for_each(|log| log.bounds.end += log.committed.len() as Offset);
        Self::new(store, manifest)
    }

    pub fn manifest(&self) -> MutexGuard<'_, Manifest> {
        self.manifest.lock().expect("nobody panics with the lock")
    }

    /// Stores them in one new object.
    pub async fn put(&self, parts: &[&Batches]) -> Outcome<Vec<Extent>> {
        let object = format!("{RECORDS}/{}/{}", self.manifest().name, self.objects.fetch_add(1, Relaxed));
        let (key, bytes) = (object.clone(), Vec::from_iter(parts.iter().map(|it| &it.bytes()[..])).concat());
        self.store
            .call(move |bucket| bucket.put(&key, bytes.into()))
            .await
            .map_err(|error| error.to_string())?;
        let mut next = 0;
        let extents = parts.iter().map(|batches| {
            let (position, bytes, checksum) = (next, batches.bytes().len() as u64, crc32c(batches.bytes()));
            next += bytes;
            Extent {
                object: object.clone(),
                position,
                bytes,
                checksum,
                end: batches.end().expect("each has a batch"),
            }
        });
        Ok(extents.collect())
    }

    pub async fn get(&self, extent: &Extent) -> Outcome<Batches> {
        let found = self.store.extent(extent).await.map_err(|error| error.to_string())?;
        Batches::verify(found.ok_or_else(|| format!("the object {} is damaged", extent.object))?)
    }
}

impl Sink for Records {
    /// A backup can drop the values instead: see [`super::sifting`].
    const GETS_MISSED_TOMBSTONES: bool = false;

    async fn tails(&self, keys: &[Key]) -> Vec<Outcome<Tail>> {
        let mut manifest = self.manifest();
        keys.iter()
            .map(|key| manifest.log_if_listed(key).map(|log| Tail { bounds: log.bounds, last: log.last }))
            .collect()
    }

    async fn write(&self, pieces: &[Piece]) -> Vec<Outcome<()>> {
        if pieces.is_empty() {
            return Vec::new();
        }
        self.has_met_a_gap.fetch_or(pieces.iter().any(|it| it.is_thinned), Relaxed);
        let extents = match self.put(&Vec::from_iter(pieces.iter().map(|piece| &piece.batches))).await {
            Ok(extents) => extents,
            Err(words) => return vec![Err(words); pieces.len()],
        };
        let outcomes = pieces.iter().zip(extents).map(|(Piece { key, from, batches, .. }, extent)| {
            let mut manifest = self.manifest();
            let log = manifest.log_if_listed(key)?;
            assert_eq!(log.bounds.end, *from, "a backup has one writer");
            batches.headers().for_each(|batch| log.note_transaction(batch));
            let placeholders = batches.headers().filter(|&it| Skip::is_placeholder(it));
            let given_up = placeholders.map(|it| (key.clone(), it.base_offset()..it.end_offset()));
            self.given_up.lock().expect("nobody panics with the lock").extend(given_up);
            (log.bounds.end, log.last) = (extent.end, batches.headers().last().map(Digest::of));
            log.extents.push(extent);
            Ok(())
        });
        outcomes.collect()
    }

    async fn has_open_transaction(&self, key: &Key, _: Offset) -> Outcome<bool> {
        Ok(!self.manifest().log(key).open.is_empty())
    }

    async fn raise_starts(&self, starts: &[(Key, Offset)]) -> Vec<Outcome<()>> {
        let mut manifest = self.manifest();
        for (key, start) in starts {
            let Ok(log) = manifest.log_if_listed(key) else { continue };
            log.bounds.start = log.bounds.start.max(*start);
            log.extents.retain(|extent| extent.end > *start);
            log.open.retain(|_, end| *end > *start);
            log.began.retain(|id, _| log.open.contains_key(id));
        }
        vec![Ok(()); starts.len()]
    }
}

impl Source for Records {
    /// A transaction goes with its records here.
    async fn open_transactions(&self, key: &Key) -> Outcome<Vec<Open>> {
        Ok(self.manifest().log_if_listed(key)?.open_transactions().collect())
    }

    async fn locate(&self, keys: &[Key]) -> Vec<Outcome<Located>> {
        self.tails(keys)
            .await
            .into_iter()
            .map(|tail| Ok(Located { server: 0, epoch: 0, bounds: tail?.bounds }))
            .collect()
    }

    /// One extent of each partition, as far as the limit allows.
    async fn read(&self, cursors: &[Cursor], limits: Limits) -> Vec<Outcome<Fetched>> {
        let mut bytes = 0;
        let chosen = Vec::from_iter(cursors.iter().map(|cursor| {
            let mut manifest = self.manifest();
            let log = manifest.log_if_listed(&cursor.key)?;
            let extent = log.extents.get(log.extents.partition_point(|it| it.end <= cursor.offset));
            let committed = if extent.is_none() { log.committed.clone() } else { Vec::new() };
            let extent = extent.filter(|_| bytes < limits.bytes as u64).inspect(|it| bytes += it.bytes);
            Ok((cursor.offset, log.bounds, extent.cloned(), committed, log.bound.clone()))
        }));
        let read = |chosen: Outcome<(_, Bounds, Option<Extent>, Vec<_>, Option<Bound>)>| async move {
            let (offset, bounds, extent, committed, bound) = chosen?;
            let markers = (bounds.end - committed.len() as Offset..).zip(committed);
            let commit = |(at, (id, epoch))| stand_in(ProducerEpoch { id, epoch }, true, at, LeaderEpoch(0));
            let mut batches = match extent {
                Some(extent) => self.get(&extent).await?,
                None => markers.map(commit).collect(),
            };
            batches.take_while(|batch| batch.end_offset() <= offset);
            if let Some(bound) = bound {
                let cut = CutPart { bounds: vec![bound], ..CutPart::default() };
                batches = batches.split().map(|batch| settle(batch, Some(&cut), 0)).collect();
            }
            Ok(Fetched { batches, bounds, ..Fetched::default() })
        };
        crate::at_once(chosen, read).await
    }
}
