//! One folder of an object store, which holds the backups of one cluster.

use std::collections::HashMap;
use std::io;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use shoal_base::crc32c;
use shoal_bucket::Bucket;

use super::manifest::{Extent, Manifest};

pub const MANIFESTS: &str = "backups";
pub const RECORDS: &str = "records";

#[derive(Clone)]
pub struct Store(Bucket);

/// The size of each object of records, by its key.
pub struct Objects(HashMap<String, u64>);

impl Objects {
    pub fn into_keys(self) -> impl Iterator<Item = String> {
        self.0.into_keys()
    }

    pub fn hold(&self, extent: &Extent) -> bool {
        self.0.get(&extent.object).is_some_and(|&size| extent.position + extent.bytes <= size)
    }
}

impl Store {
    pub fn open(url: &str) -> Result<Self> {
        Ok(Self(Bucket::open(url).context("cannot open the store")?))
    }

    pub(super) async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Bucket) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let bucket = self.0.clone();
        let outcome = tokio::task::spawn_blocking(move || call(&bucket)).await?;
        outcome.map_err(|error| anyhow!("{}: {error}", self.0))
    }

    /// Of the backups that have a file in this folder.
    pub(super) async fn names_in(&self, folder: &'static str) -> Result<Vec<String>> {
        let entries = self
            .call(move |bucket| bucket.list(folder, "", usize::MAX))
            .await
            .context("cannot list the backups")?;
        let names = entries.iter().filter_map(|it| it.key.rsplit('/').next()?.strip_suffix(".json"));
        Ok(names.filter(|name| number_of(name).is_some()).map(str::to_owned).collect())
    }

    /// The oldest first.
    pub(super) async fn names(&self) -> Result<Vec<String>> {
        let mut names = self.names_in(MANIFESTS).await?;
        names.sort_by_key(|name| number_of(name));
        // Backups that overlap get the same number. The one that began later promises more.
        for twins in names.chunk_by_mut(|a, b| number_of(a) == number_of(b)).filter(|it| it.len() > 1) {
            let mut began = HashMap::new();
            for name in twins.iter() {
                let bytes = self.get_if_kept(key_of(name)).await?.unwrap_or_default();
                began.insert(name.clone(), Manifest::decode(&bytes).ok().map(|it| it.began_unix_ms));
            }
            twins.sort_by_key(|name| began[name]);
        }
        Ok(names)
    }

    /// `None` if it is damaged.
    pub(super) async fn extent(&self, extent: &Extent) -> Result<Option<Bytes>> {
        let (key, range) = (extent.object.clone(), extent.position..extent.position + extent.bytes);
        let found = self.call(move |bucket| bucket.get_range(&key, range)).await?;
        Ok((crc32c(&found) == extent.checksum).then_some(found))
    }

    /// Only their manifests.
    pub(super) async fn delete(&self, names: &[String]) -> Result<()> {
        let manifests = Vec::from_iter(names.iter().map(|name| key_of(name)));
        self.call(move |bucket| bucket.delete(&manifests)).await
    }

    pub(super) async fn read(&self, name: &str) -> Result<Manifest> {
        let key = key_of(name);
        let bytes = self.call(move |bucket| bucket.get(&key)).await;
        bytes.and_then(|bytes| Manifest::decode(&bytes)).with_context(|| format!("cannot read backup {name}"))
    }

    pub(super) async fn write(&self, manifest: &Manifest) -> Result<()> {
        let (key, bytes) = (key_of(&manifest.name), manifest.encode());
        self.call(move |bucket| bucket.put(&key, bytes.into()))
            .await
            .context("cannot write the backup's manifest")
    }

    pub(super) async fn objects(&self) -> Result<Objects> {
        let entries = self
            .call(|bucket| bucket.list(RECORDS, "", usize::MAX))
            .await
            .context("cannot list the records")?;
        Ok(Objects(entries.into_iter().map(|it| (it.key, it.bytes)).collect()))
    }
}

impl std::fmt::Display for Store {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

pub fn key_of(name: &str) -> String {
    format!("{MANIFESTS}/{name}.json")
}

pub fn number_of(name: &str) -> Option<u32> {
    name.split_once('-')?.0.parse().ok()
}
