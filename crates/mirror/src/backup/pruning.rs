//! Deleting old backups while others are being made.
//!
//! A running backup has a *claim*, which lists the objects that it takes over. It writes that, and then looks whether the backup
//! that it builds on is still there. A pruning deletes manifests, and then reads the claims and the manifests that are left.
//! Each writes before it reads, so at least one of them sees the other.
//!
//! A backup that was killed leaves its claim. One whose number lies below every kept backup's would itself be pruned, so its
//! claim is deleted. If it is still running, it finds that out after it has written its manifest, and withdraws that.

use std::collections::BTreeSet;
use std::io;

use anyhow::{Context, Result, bail};
use shoal_bucket::Bucket;

use super::manifest::Manifest;
use super::store::{MANIFESTS, RECORDS, Store, key_of, number_of};

const CLAIMS: &str = "running";

fn claim_of(name: &str) -> String {
    format!("{CLAIMS}/{name}.json")
}

impl Store {
    /// Gives `false` if the `last` backup has been pruned meanwhile, so that its objects may go at any time.
    pub(super) async fn claim(&self, name: &str, last: Option<&Manifest>) -> Result<bool> {
        let objects = BTreeSet::from_iter(last.iter().flat_map(|it| it.extents()).map(|it| &it.object));
        let (key, bytes) = (claim_of(name), serde_json::to_vec(&objects)?);
        self.call(move |bucket| bucket.put(&key, bytes.into())).await.context("cannot write to the store")?;
        Ok(match last {
            Some(last) => self.names_in(MANIFESTS).await?.contains(&last.name),
            None => true,
        })
    }

    /// A claim that stays behind only keeps objects for longer.
    pub(super) async fn release(&self, name: &str) {
        let key = claim_of(name);
        _ = self.call(move |bucket| bucket.delete(&[key])).await;
    }

    /// Writes the manifest of a backup that has a claim.
    pub(super) async fn publish(&self, manifest: &Manifest) -> Result<()> {
        self.write(manifest).await?;
        // Release 0.5.0 prunes without reading claims.
        let (claims, objects) = (self.names_in(CLAIMS).await?, self.objects().await?);
        if !claims.contains(&manifest.name) || !manifest.extents().all(|extent| objects.hold(extent)) {
            self.delete(std::slice::from_ref(&manifest.name)).await?;
            bail!("no backup was made: another backup's --keep has deleted objects that this one needs");
        }
        Ok(())
    }

    /// Deletes what is older than so many backups that [count](Manifest::counts), and then the objects that no other needs. Gives how many backups went.
    pub async fn prune(&self, keep: usize) -> Result<usize> {
        let (mut old, mut whole, mut oldest) = (self.names().await?, 0, None);
        while let Some(name) = old.pop_if(|_| whole < keep) {
            // Another pruning has taken it, and keeps a later one.
            let Some(manifest) = self.read_if_kept(&name).await? else { return Ok(0) };
            (whole, oldest) = (whole + usize::from(manifest.counts()), number_of(&name));
        }
        self.delete(&old).await?;
        let deleted = old.len();
        let is_earlier = move |name: &str| {
            number_of(name).is_some_and(|it| Some(it) < oldest) || old.iter().any(|it| it == name)
        };
        let outdated = Vec::from_iter(
            self.names_in(CLAIMS).await?.iter().filter(|it| number_of(it) < oldest).map(|it| claim_of(it)),
        );
        self.call(move |bucket| bucket.delete(&outdated)).await?;

        // A backup with any later number may still be under way, and would be among those that are kept.
        let is_of_earlier = move |key: &str| is_earlier(key.split('/').nth(1).unwrap_or_default());
        let objects = self.objects().await?;
        let needed = loop {
            if let Some(needed) = self.needed_objects().await? {
                break needed;
            }
        };
        let unneeded =
            Vec::from_iter(objects.into_keys().filter(|key| is_of_earlier(key) && !needed.contains(key)));
        let delete = move |bucket: &Bucket| {
            [RECORDS, MANIFESTS, CLAIMS]
                .iter()
                .try_for_each(|it| bucket.discard_unfinished_if(it, &is_of_earlier))?;
            bucket.delete(&unneeded)
        };
        self.call(delete).await.map(|()| deleted)
    }

    /// Of all running and kept backups, in this order, since a claim goes only once its manifest is there.
    ///
    /// `None` if a backup has gone meanwhile. A later claim may have taken its objects over.
    async fn needed_objects(&self) -> Result<Option<BTreeSet<String>>> {
        let mut needed = BTreeSet::new();
        for name in self.names_in(CLAIMS).await? {
            if let Some(bytes) = self.get_if_kept(claim_of(&name)).await? {
                let objects: Vec<String> = serde_json::from_slice(&bytes)
                    .with_context(|| format!("{} in {self} is damaged", claim_of(&name)))?;
                needed.extend(objects);
            }
        }
        for name in self.names_in(MANIFESTS).await? {
            let Some(manifest) = self.read_if_kept(&name).await? else { return Ok(None) };
            needed.extend(manifest.extents().map(|extent| extent.object.clone()));
        }
        Ok(Some(needed))
    }

    /// `None` if it has just been pruned.
    pub(super) async fn read_if_kept(&self, name: &str) -> Result<Option<Manifest>> {
        let reading =
            async { self.get_if_kept(key_of(name)).await?.map(|it| Manifest::decode(&it)).transpose() };
        reading.await.with_context(|| format!("cannot read backup {name}"))
    }

    pub(super) async fn get_if_kept(&self, key: String) -> Result<Option<bytes::Bytes>> {
        let get = move |bucket: &Bucket| match bucket.get(&key) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            outcome => outcome.map(Some),
        };
        self.call(get).await
    }
}
