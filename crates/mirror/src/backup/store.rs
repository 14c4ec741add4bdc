//! One folder of an object store, which holds the backups of one cluster.

use std::collections::{BTreeSet, HashMap};
use std::io;

use anyhow::{Context, Result, anyhow};
use shoal_bucket::Bucket;

use super::manifest::{Extent, Manifest};

const MANIFESTS: &str = "backups";
pub const RECORDS: &str = "records";

#[derive(Clone)]
pub struct Store(Bucket);

/// The size of each object of records, by its key.
pub struct Objects(HashMap<String, u64>);

impl Objects {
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

    /// The oldest first.
    pub(super) async fn names(&self) -> Result<Vec<String>> {
        let entries = self
            .call(|bucket| bucket.list(MANIFESTS, "", usize::MAX))
            .await
            .context("cannot list the backups")?;
        let names = entries.iter().filter_map(|it| it.key.rsplit('/').next()?.strip_suffix(".json"));
        let mut names = Vec::from_iter(names.filter(|name| number_of(name).is_some()).map(str::to_owned));
        names.sort_by_key(|name| number_of(name));
        Ok(names)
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

    /// Deletes all but the newest backups, and then the objects that none of those needs. Gives how many backups went.
    pub async fn prune(&self, keep: usize) -> Result<usize> {
        let names = self.names().await?;
        let (old, kept) = names.split_at(names.len().saturating_sub(keep));
        let mut needed = BTreeSet::new();
        for name in kept {
            needed.extend(self.read(name).await?.extents().map(|extent| extent.object.clone()));
        }
        let manifests = Vec::from_iter(old.iter().map(|name| key_of(name)));
        self.call(move |bucket| bucket.delete(&manifests)).await?;
        // A backup that is under way has at least the newest number.
        let newest = kept.last().and_then(|name| number_of(name));
        let is_of_earlier =
            |key: &String| key.split('/').nth(1).and_then(number_of).is_some_and(|it| Some(it) < newest);
        let objects = self.objects().await?.0.into_keys();
        let unneeded = Vec::from_iter(objects.filter(|key| is_of_earlier(key) && !needed.contains(key)));
        self.call(move |bucket| bucket.delete(&unneeded)).await.map(|()| old.len())
    }
}

impl std::fmt::Display for Store {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

fn key_of(name: &str) -> String {
    format!("{MANIFESTS}/{name}.json")
}

pub fn number_of(name: &str) -> Option<u32> {
    name.split_once('-')?.0.parse().ok()
}
