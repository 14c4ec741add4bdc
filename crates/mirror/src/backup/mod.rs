//! Backups: a mirror into an object store that ends, and a mirror out of it that is then promoted.

mod absent;
mod alarms;
mod cut;
mod inheriting;
mod making;
mod manifest;
mod pruning;
mod records;
mod restoring;
mod sifting;
mod standby;
mod store;
mod unmarked;

use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, bail};
use serde::Serialize;
use shoal_base::Offset;
use shoal_metadata::CutScope;

use self::making::copy_to_a_cut;
use self::manifest::{Log, Manifest};
use self::records::Records;
pub use self::restoring::Wanted;
pub use self::store::Store;
use self::store::number_of;
use crate::catalog::Selection;
use crate::cluster::Cluster;
use crate::mirror::News;
use crate::plan::Options;

#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    pub name: String,
    pub began_unix_ms: i64,
    /// Of a standby's backup: it has all that the standby's source had acknowledged by then.
    pub cut_unix_ms: Option<i64>,
    pub cluster: String,
    pub bytes: u64,
    pub groups: usize,
    /// A transaction may be there in part, or it has another flaw.
    pub may_be_torn: bool,
    /// Release 0.4.0 has made it of a standby that could not vouch for every transaction.
    pub is_doubted: bool,
    pub partitions: Vec<Reach>,
}

/// A partition has every record from `start` up to `end`, and none from there on.
#[derive(Clone, Debug, Serialize)]
pub struct Reach {
    pub topic: String,
    pub partition: usize,
    pub start: Offset,
    pub end: Offset,
}

impl Summary {
    fn of(manifest: &Manifest, selection: &Selection) -> Self {
        let logs = || manifest.logs.iter().filter(|(topic, _)| selection.has(topic));
        let partitions = logs().flat_map(|(topic, logs)| {
            let reach = |(partition, log): (_, &Log)| Reach {
                topic: topic.clone(),
                partition,
                start: log.bounds.start,
                end: log.end(),
            };
            logs.iter().enumerate().map(reach)
        });
        Self {
            name: manifest.name.clone(),
            began_unix_ms: manifest.began_unix_ms,
            cut_unix_ms: manifest.cut_unix_ms,
            cluster: manifest.catalog.cluster.clone(),
            bytes: logs()
                .flat_map(|(_, logs)| logs)
                .flat_map(Log::all_extents)
                .map(|extent| extent.bytes)
                .sum(),
            groups: manifest.groups.len(),
            may_be_torn: manifest.may_be_torn,
            is_doubted: manifest.doubt.is_some(),
            partitions: partitions.collect(),
        }
    }
}

impl Store {
    /// The oldest first.
    pub async fn list(&self) -> Result<Vec<Summary>> {
        let mut summaries = Vec::new();
        for name in self.names().await? {
            summaries.push(Summary::of(&self.read(&name).await?, &Selection::default()));
        }
        Ok(summaries)
    }

    async fn last_whole(&self) -> Result<Option<Manifest>> {
        for name in self.names().await?.iter().rev() {
            if let Some(manifest) = self.read_if_kept(name).await?.filter(|it| !it.may_be_torn) {
                return Ok(Some(manifest));
            }
        }
        Ok(None)
    }

    /// Unless it is to be `full`, it copies only what the last backup lacks.
    pub async fn back_up(
        &self,
        source: Arc<Cluster>,
        options: &Options,
        full: bool,
        report: impl FnMut(News),
    ) -> Result<Summary> {
        let (name, last) = loop {
            let last_name = self.names().await?.pop();
            let last = match &last_name {
                Some(name) if full => self.read(name).await.ok(),
                Some(name) => {
                    match self.read_if_kept(name).await.context("add --full to do without the last backup")? {
                        None => continue,
                        last => last,
                    }
                }
                None => None,
            };
            let number = last_name.and_then(|name| number_of(&name)).map_or(1, |last| last.saturating_add(1));
            let name = format!("{number}-{:08x}", getrandom::u32().map_err(|error| anyhow::anyhow!(error))?);
            if self.claim(&name, last.as_ref().filter(|_| !full)).await.context("no backup was made")? {
                break (name, last);
            }
            self.release(&name).await;
        };
        let outcome = self.make(name.clone(), last, source, options, full, report).await;
        self.release(&name).await;
        outcome
    }

    async fn make(
        &self,
        name: String,
        last: Option<Manifest>,
        source: Arc<Cluster>,
        options: &Options,
        full: bool,
        mut report: impl FnMut(News),
    ) -> Result<Summary> {
        let began_unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64;
        let catalog = source.catalog(&options.selection, options.with_access).await?;
        // A named topic of an earlier backup may have been deleted since, and a schedule must go on all the same.
        let named_before = last.iter().flat_map(|last| last.logs.keys().chain(&last.deleted));
        let ever_named = Vec::from_iter(catalog.topics.keys().chain(named_before).cloned());
        options.selection.check_names("the cluster", ever_named.iter())?;
        source
            .idle_exclusions(&options.selection)
            .await?
            .into_iter()
            .map(News::Warning)
            .for_each(&mut report);
        // The newest backup is the one that is restored, and the older ones are pruned.
        if last.as_ref().is_some_and(|last| last.catalog.cluster != catalog.cluster) {
            bail!("{self} has the backups of another cluster; give each cluster a folder of its own");
        }
        let mut last_topics = last.iter().flat_map(|last| last.logs.keys());
        if let Some(topic) = last_topics.find(|topic| !options.selection.has(topic)) {
            bail!(
                "the last backup in {self} has topic {topic}, which this one would leave out; give each choice of topics a folder of its own"
            );
        }
        if catalog.access.is_none()
            && last.iter().flat_map(|last| &last.catalog.access).any(|it| it.is_enforced)
        {
            bail!(
                "the last backup in {self} has users and ACLs, which this one would leave out; give it a folder of its own"
            );
        }
        if catalog.access.iter().flat_map(|access| access.users.values()).any(Vec::is_empty) {
            bail!(
                "only a super user of Shoal can read the users' credentials; log in as one, or add --without-access"
            );
        }

        let mut manifest = Manifest {
            name,
            began_unix_ms,
            settings: source.settings().await?,
            quotas: source.needed("read the quotas", source.quotas().await)?,
            catalog,
            ..Manifest::default()
        };
        let last = last.unwrap_or_default();
        let earlier_topics = Vec::from_iter(last.logs.keys().chain(manifest.catalog.topics.keys()).cloned());
        let last = if full { Manifest::default() } else { last };
        source.check_topics(&earlier_topics, &manifest).await.context("no backup was made")?;
        source.check_gone_topics(&last, &manifest).await.context("no backup was made")?;
        let absent = self
            .begin_logs(&source, &mut manifest, &last, &mut report)
            .await
            .context("no backup was made")?;

        let writer = Arc::new(Records::new(self.clone(), manifest));
        copy_to_a_cut(&source, &writer, &options.selection, absent, &mut report)
            .await
            .context("no backup was made")?;
        writer.check_given_up(&last).await.context("no backup was made")?;
        let mut manifest = writer.manifest().clone();
        source.discount_moves(&mut manifest.catalog).await;
        manifest.groups.retain(|_, group| {
            group.commits.retain(|topic, _| manifest.catalog.topics.contains_key(topic));
            !group.commits.is_empty()
        });
        let lacking = options.selection.names_without(manifest.catalog.topics.keys());
        let deleted = lacking.filter_map(|name| ever_named.iter().find(|it| CutScope::fits(name, it)));
        manifest.deleted = deleted.cloned().collect();
        manifest.uncopied = source.uncopied_groups_if_told().await;
        self.heed_drill(&source, &mut manifest, full).await.context("no backup was made")?;
        // A recovery raises its alarm in the decision by which it loses anything, so this is read last.
        let alarm = source.alarm().await.context("no backup was made")?;
        self.heed_alarm(alarm, &mut manifest, full, &mut report).await.context("no backup was made")?;
        manifest
            .warning()
            .into_iter()
            .chain(manifest.uncopied.clone())
            .map(News::Warning)
            .for_each(&mut report);
        let all = Selection::default();
        source.check_topics(&earlier_topics, &manifest).await.context("no backup was made")?;
        manifest.lineage = source.check_gone_topics(&last, &manifest).await.context("no backup was made")?;
        self.check_objects(&manifest, &all).await.context("no backup was made")?;
        self.publish(&manifest).await?;
        Ok(Summary::of(&manifest, &all))
    }

    async fn check_objects(&self, manifest: &Manifest, selection: &Selection) -> Result<()> {
        let objects = self.objects().await?;
        for (topic, logs) in manifest.logs.iter().filter(|(topic, _)| selection.has(topic)) {
            if let Some(extent) = logs.iter().flat_map(Log::all_extents).find(|extent| !objects.hold(extent))
            {
                bail!(
                    "{} is missing from {self} or is cut short, and it held records of {topic}",
                    extent.object
                );
            }
        }
        Ok(())
    }
}
