//! Backups: a mirror into an object store that ends, and a mirror out of it that is then promoted.

mod cut;
mod making;
mod manifest;
mod records;
mod store;

use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use shoal_base::Offset;
use shoal_client::Scope;

use self::making::copy_to_a_cut;
use self::manifest::{Log, Manifest};
use self::records::{Reader, Writer};
pub use self::store::Store;
use self::store::number_of;
use crate::catalog::Selection;
use crate::cluster::Cluster;
use crate::commits;
use crate::ends::{Bounds, Key};
use crate::flow::Flow;
use crate::mirror::{News, ends_of};
use crate::plan::{Options, Planner};

const TORN: &str = "this backup may hold a transaction in part, since it found no moment at which all were whole; see \
                    docs/backup.md";

#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    pub name: String,
    pub began_unix_ms: i64,
    pub cluster: String,
    pub bytes: u64,
    pub groups: usize,
    /// A transaction may be there in part.
    pub may_be_torn: bool,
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
            let reach = |(partition, &Log { bounds: Bounds { start, end }, .. })| Reach {
                topic: topic.clone(),
                partition,
                start,
                end,
            };
            logs.iter().enumerate().map(reach)
        });
        Self {
            name: manifest.name.clone(),
            began_unix_ms: manifest.began_unix_ms,
            cluster: manifest.catalog.cluster.clone(),
            bytes: logs()
                .flat_map(|(_, logs)| logs)
                .flat_map(|log| &log.extents)
                .map(|extent| extent.bytes)
                .sum(),
            groups: manifest.groups.len(),
            may_be_torn: manifest.may_be_torn,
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

    /// Unless it is to be `full`, it copies only what the last backup lacks.
    pub async fn back_up(
        &self,
        source: Arc<Cluster>,
        options: &Options,
        full: bool,
        mut report: impl FnMut(News),
    ) -> Result<Summary> {
        let began_unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64;
        let last_name = self.names().await?.pop();
        let last = match &last_name {
            Some(name) if full => self.read(name).await.ok(),
            Some(name) => Some(self.read(name).await.context("add --full to do without the last backup")?),
            None => None,
        };
        let catalog = source.catalog(&options.selection, options.with_access).await?;
        options.selection.check_names("the cluster", catalog.topics.keys())?;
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
        if catalog.access.iter().flat_map(|access| access.users.values()).any(Vec::is_empty) {
            bail!(
                "only a super user of Shoal can read the users' credentials; log in as one, or add --without-access"
            );
        }

        let number = last_name.and_then(|name| number_of(&name)).map_or(1, |last| last.saturating_add(1));
        let mut manifest = Manifest {
            name: format!("{number}-{:08x}", getrandom::u32().map_err(|error| anyhow::anyhow!(error))?),
            began_unix_ms,
            settings: source.settings().await?,
            quotas: source.needed("read the quotas", source.quotas().await)?,
            catalog,
            ..Manifest::default()
        };
        self.begin_logs(&mut manifest, last.filter(|_| !full).unwrap_or_default()).await?;

        let writer = Arc::new(Writer::new(self.clone(), manifest));
        copy_to_a_cut(&source, &writer, &options.selection, &mut report)
            .await
            .context("no backup was made")?;
        let mut manifest = writer.manifest().clone();
        manifest.groups.retain(|_, group| {
            group.commits.retain(|topic, _| manifest.catalog.topics.contains_key(topic));
            !group.commits.is_empty()
        });
        if manifest.may_be_torn {
            report(News::Warning(TORN.into()));
        }
        self.check_objects(&manifest, &Selection::default()).await.context("no backup was made")?;
        self.write(&manifest).await.map(|()| Summary::of(&manifest, &Selection::default()))
    }

    /// A compacted topic begins afresh: the last backup may have values whose tombstones are gone by now.
    async fn begin_logs(&self, manifest: &mut Manifest, mut last: Manifest) -> Result<()> {
        let objects = self.objects().await?;
        for (name, topic) in &manifest.catalog.topics {
            let earlier = last.catalog.topics.get(name);
            let goes_on =
                earlier.is_some_and(|it| it.id == topic.id && !it.is_compacted()) && !topic.is_compacted();
            let mut logs = last.logs.remove(name).filter(|_| goes_on).unwrap_or_default();
            logs.resize(topic.partitions as usize, Log::default());
            for log in logs.iter_mut().filter(|log| !log.extents.iter().all(|extent| objects.hold(extent))) {
                *log = Log::default();
            }
            manifest.logs.insert(name.clone(), logs);
        }
        Ok(())
    }

    async fn check_objects(&self, manifest: &Manifest, selection: &Selection) -> Result<()> {
        let objects = self.objects().await?;
        for (topic, logs) in manifest.logs.iter().filter(|(topic, _)| selection.has(topic)) {
            if let Some(extent) =
                logs.iter().flat_map(|log| &log.extents).find(|extent| !objects.hold(extent))
            {
                bail!(
                    "{} is missing from {self} or is cut short, and it held records of {topic}",
                    extent.object
                );
            }
        }
        Ok(())
    }

    /// The newest backup, unless one is named. One that was interrupted goes on where it was.
    pub async fn restore(
        &self,
        name: Option<&str>,
        target: Arc<Cluster>,
        mut options: Options,
        mut report: impl FnMut(News),
    ) -> Result<Summary> {
        let is_named =
            |it: &&String| name.is_none_or(|name| *it == name || number_of(it) == name.parse().ok());
        let names = self.names().await?;
        let found = names.iter().rfind(is_named).with_context(|| match name {
            Some(name) => format!("{self} has no backup {name:?}; see `shoal backup list`"),
            None => format!("{self} has no backup"),
        });
        let manifest = self.read(found?).await?;
        let (catalog, selection) = (&manifest.catalog, options.selection.clone());
        selection.check_names("the backup", catalog.topics.keys())?;
        self.check_objects(&manifest, &selection).await.context("nothing was restored")?;

        // Single topics may go into a cluster that is at work, whose settings and rights are its own.
        let is_whole = selection.included.is_empty();
        options.with_access &= is_whole;
        let mut planner = Planner::new(target.clone(), options);
        let plan = planner.plan(catalog).await?;
        report(News::Preview(plan.preview.clone()));
        plan.preview.refuse_obstacles()?;
        if manifest.may_be_torn {
            report(News::Warning(TORN.into()));
        }
        if is_whole {
            let present = target.catalog(&Selection::default(), false).await?.topics;
            // An earlier attempt may have made those that are left out now.
            let mirrors = target.mirrors().await?;
            let is_restored = |name: &str| {
                mirrors
                    .get(name)
                    .zip(catalog.topics.get(name))
                    .is_some_and(|(copy, topic)| copy.mirror.source == catalog.source_of(topic))
            };
            let other = present.keys().find(|name| !is_restored(name));
            ensure!(
                other.is_none(),
                "this cluster has topics of its own; use a new one, or name some with --topics"
            );
            for (name, value) in &manifest.settings {
                let change = [(name.clone(), Some(value.clone()))];
                match target.client.change_settings(Scope::Cluster, &change).await {
                    Err(error) if error.code() == Some(kafka_protocol::ResponseError::InvalidConfig) => {
                        report(News::Warning(format!("the setting {name} is left out. {error}")));
                    }
                    outcome => target.needed("restore the settings", outcome)?,
                }
            }
        }
        let plan = planner.plan(catalog).await?;
        let plan = planner.carry_out_whole(catalog, plan).await?;

        let (keys, all) = (plan.mirrored(), plan.keys(|_, _| true));
        let ends_in = |keys: &[Key]| Vec::from_iter(keys.iter().map(|key| manifest.log(key).bounds.end));
        let promoted = plan.keys(|_, copy| copy.mirror.is_promoted);
        let present = promoted.iter().zip(target.ends(&promoted).await?);
        if let Some((key, _)) =
            present.zip(ends_in(&promoted)).find(|&((_, end), wanted)| end != wanted).map(|it| it.0)
        {
            bail!("{key} has been restored before, and differs from this backup; delete the topic first");
        }
        let flow =
            Flow::start(Arc::new(Reader { store: self.clone(), manifest: manifest.clone() }), target.clone());
        flow.copy(keys.iter().cloned().zip(ends_in(&keys).into_iter().map(Some)));
        flow.finish(|progress| report(News::Progress(progress))).await?;

        let lacking =
            commits::lacking(&manifest.groups, &target.groups().await?, &ends_of(&keys, ends_in(&keys)));
        for group in target.commit(&lacking, true).await? {
            report(News::Warning(format!("group {group:?} has members, so its commits are not restored")));
        }
        // They come late, so that they do not slow the restore.
        for quota in manifest.quotas.iter().filter(|_| is_whole) {
            if let Err(error) = target.set_quota(quota.clone()).await {
                report(News::Warning(format!("{error:#}")));
            }
        }
        target.promote(plan.copies.values().map(|(topic, copy)| (copy, topic.epoch)), &all).await?;
        Ok(Summary::of(&manifest, &selection))
    }
}
