//! A backup as either end of a copy.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

use shoal_base::{Offset, ProducerEpoch, crc32c};

use super::manifest::{Extent, Manifest};
use super::store::{RECORDS, Store};
use crate::ends::{
    Batches, Cursor, Digest, Fetched, Key, Limits, Located, Outcome, Piece, Sink, Source, Tail,
};

/// One that is being made. Each write is one object, whatever the number of its partitions.
pub struct Writer {
    store: Store,
    manifest: Mutex<Manifest>,
    objects: AtomicU64,
}

impl Writer {
    pub fn new(store: Store, manifest: Manifest) -> Self {
        Self { store, manifest: manifest.into(), objects: AtomicU64::new(0) }
    }

    pub fn manifest(&self) -> MutexGuard<'_, Manifest> {
        self.manifest.lock().expect("nobody panics with the lock")
    }
}

impl Sink for Writer {
    async fn tails(&self, keys: &[Key]) -> Vec<Outcome<Tail>> {
        let manifest = self.manifest();
        keys.iter()
            .map(|key| manifest.log(key))
            .map(|log| Ok(Tail { bounds: log.bounds, last: log.last }))
            .collect()
    }

    async fn write(&self, pieces: &[Piece]) -> Vec<Outcome<()>> {
        if pieces.is_empty() {
            return Vec::new();
        }
        let object = format!("{RECORDS}/{}/{}", self.manifest().name, self.objects.fetch_add(1, Relaxed));
        let bytes = Vec::from_iter(pieces.iter().map(|piece| &piece.batches.bytes()[..])).concat();
        let key = object.clone();
        if let Err(error) = self.store.call(move |bucket| bucket.put(&key, bytes.into())).await {
            return vec![Err(error.to_string()); pieces.len()];
        }
        let mut position = 0;
        let outcomes = pieces.iter().map(|Piece { key, from, batches }| {
            let last = batches.headers().last().map(Digest::of).expect("a piece has a batch");
            let (bytes, checksum) = (batches.bytes().len() as u64, crc32c(batches.bytes()));
            let mut manifest = self.manifest();
            let log = manifest.log_mut(key);
            assert_eq!(log.bounds.end, *from, "a backup has one writer");
            batches.headers().for_each(|batch| log.note_transaction(batch));
            log.extents.push(Extent { object: object.clone(), position, bytes, checksum, end: last.end });
            (log.bounds.end, log.last, position) = (last.end, Some(last), position + bytes);
            Ok(())
        });
        outcomes.collect()
    }

    async fn has_open_transaction(&self, key: &Key, _: Offset) -> Outcome<bool> {
        Ok(!self.manifest().log(key).open.is_empty())
    }

    /// A transaction goes with its records here.
    async fn open_producers(&self, _: &Key) -> Outcome<Vec<ProducerEpoch>> {
        Ok(Vec::new())
    }

    async fn raise_starts(&self, starts: &[(Key, Offset)]) -> Vec<Outcome<()>> {
        let mut manifest = self.manifest();
        for (key, start) in starts {
            let log = manifest.log_mut(key);
            log.bounds.start = log.bounds.start.max(*start);
            log.extents.retain(|extent| extent.end > *start);
            log.open.retain(|_, end| *end > *start);
        }
        vec![Ok(()); starts.len()]
    }
}

pub struct Reader {
    pub store: Store,
    pub manifest: Manifest,
}

impl Source for Reader {
    async fn locate(&self, keys: &[Key]) -> Vec<Outcome<Located>> {
        keys.iter()
            .map(|key| Ok(Located { server: 0, epoch: 0, bounds: self.manifest.log(key).bounds }))
            .collect()
    }

    /// One extent of each partition, as far as the limit allows.
    async fn read(&self, cursors: &[Cursor], limits: Limits) -> Vec<Outcome<Fetched>> {
        let mut bytes = 0;
        let chosen = Vec::from_iter(cursors.iter().map(|cursor| {
            let log = self.manifest.log(&cursor.key);
            let extent = log.extents.get(log.extents.partition_point(|it| it.end <= cursor.offset));
            let extent = extent.filter(|_| bytes < limits.bytes as u64).inspect(|it| bytes += it.bytes);
            (cursor.offset, log.bounds, extent.cloned())
        }));
        let read = |(offset, bounds, extent): (_, _, Option<Extent>)| async move {
            let Some(extent) = extent else {
                return Ok(Fetched { bounds, ..Fetched::default() });
            };
            let found = self.store.extent(&extent).await.map_err(|error| error.to_string())?;
            let found = found.ok_or_else(|| format!("the object {} is damaged", extent.object))?;
            let mut batches = Batches::verify(found)?;
            batches.take_while(|batch| batch.end_offset() <= offset);
            Ok(Fetched { batches, bounds, ..Fetched::default() })
        };
        crate::at_once(chosen, read).await
    }
}
