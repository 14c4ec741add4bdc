//! Copies a backup's records, up to a [cut](super::cut).
//!
//! The cut is taken last, when little is left to copy. Otherwise compaction would remove values before it for others
//! beyond it. If that happens all the same, the copy runs past the cut, and another is taken. So it is if records before the
//! cut are deleted before they are copied.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use shoal_base::Offset;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use super::absent::Absent;
use super::cut::Cut;
use super::inheriting::grow;
use super::manifest::Manifest;
use super::records::Records;
use super::sifting::sift;
use super::standby::Standby;
use super::unmarked::Stable;
use crate::catalog::{Catalog, Selection, Topic};
use crate::cluster::Cluster;
use crate::ends::Key;
use crate::flow::{Deletions, Flow};
use crate::mirror::News;

/// After so long without a whole cut, any backup is better than none.
const CUT_TIMEOUT: Duration = Duration::from_secs(45);
/// A cut that has failed is followed by a rest of so many times its length, in which commits go on.
const REST: u32 = 4;
/// Of attempts that have failed where they read a deleted topic again.
const MOST_RETRIES: u32 = 5;
const BETWEEN_LOOKS: Duration = Duration::from_secs(2);
const OVERTAKEN: &str = "records were deleted before they were copied, and it may lack what was made of them";

struct Making<'a, R> {
    source: &'a Arc<Cluster>,
    backup: &'a Arc<Records>,
    selection: &'a Selection,
    report: &'a mut R,
    flow: Flow,
    began: Instant,
    first_cut: Option<Instant>,
    /// The partitions that may have missed a tombstone.
    doubted: BTreeSet<Key>,
    /// When the last sifting of each began.
    sifted: BTreeMap<Key, Instant>,
    absent: Absent,
}

pub async fn copy_to_a_cut(
    source: &Arc<Cluster>,
    backup: &Arc<Records>,
    selection: &Selection,
    absent: Absent,
    report: &mut impl FnMut(News),
) -> Result<()> {
    let (flow, began) = (Flow::start(source.clone(), backup.clone()), Instant::now());
    let (first_cut, doubted, sifted) = Default::default();
    let mut making =
        Making { source, backup, selection, report, flow, began, first_cut, doubted, sifted, absent };
    let mut retries = 0..MOST_RETRIES;
    loop {
        let catalog = source.catalog(selection, false).await?;
        let keys = keys_of(&catalog, |_| true);
        match making.attempt(catalog).await {
            Ok(true) => return Ok(()),
            Ok(false) => {}
            Err(_)
                if retries.next().is_some()
                    && source.note_deletions(keys.iter(), &mut making.absent).await? => {}
            Err(error) => return Err(error),
        }
    }
}

impl<R: FnMut(News)> Making<'_, R> {
    /// Gives whether it was the last.
    async fn attempt(&mut self, catalog: Catalog) -> Result<bool> {
        let (source, selection) = (self.source, self.selection);
        let (plain, keys) = (keys_of(&catalog, |topic| !topic.is_compacted()), keys_of(&catalog, |_| true));
        Standby::read(source, selection).await?;
        self.backup.manifest().follow(catalog.clone())?;
        // Compacted topics come late, so that they are seldom read for longer than a tombstone lives.
        let ends = source.ends_of_present(&plain, &mut self.absent).await?;
        self.copy(&keys.iter().map(|key| (key.clone(), ends.get(key).copied().unwrap_or(0))).collect())
            .await?;
        self.copy_to_the_ends(&keys).await?;
        self.gather_doubts(&source.catalog(selection, false).await?);
        // No backup ends before its next cut, so these need not wait.
        self.flow.repeat(&self.flow.seen_deletions());
        if !self.doubted.is_empty() {
            self.sift(&keys).await?;
        }

        let deletions = Deletions(source.starts_of_present(&keys, &mut self.absent).await?);
        self.flow.repeat(&deletions);
        let earlier = Standby::read(source, selection).await?;
        let holding = source.holding_topics().await?;
        let stable = Stable::read(source, self.backup, &keys, &mut self.absent).await?;
        let cutting = Instant::now();
        let is_last = self.first_cut.get_or_insert(cutting).elapsed() > CUT_TIMEOUT;
        let Cut { groups, mut ends, is_whole } = source.cut(&keys, &mut self.absent).await?;
        let rest = if is_whole { Duration::ZERO } else { REST * cutting.elapsed() };
        let (later, standby, ()) = tokio::try_join!(
            source.catalog(selection, false),
            Standby::read(source, selection),
            self.copy(&ends)
        )?;
        self.gather_doubts(&later);
        let overtaking = self.flow.overtaking_deletions();
        let is_overtaken = overtaking.go_beyond(&deletions);
        if is_overtaken {
            // Even a backup that is flawed has every record from its starts to its ends.
            self.flow.repeat(&overtaking);
            self.copy(&ends).await?;
        }
        ends.retain(|key, _| !self.absent.has(key));
        let unmarked = stable.unmarked(source, self.backup, &self.absent).await?;
        let report = |progress| (self.report)(News::Progress(progress));
        let has_stages =
            standby.add_stages(source, selection, self.backup, ends.clone().into_iter(), report).await?;
        {
            let mut manifest = self.backup.manifest();
            let has_overrun = ends.iter().any(|(key, &end)| manifest.log(key).bounds.end != end);
            let has_grown = !catalog.outline().has_all_of(&later.outline());
            for key in ends.keys() {
                let log = manifest.log_mut(key);
                let committed =
                    log.open_transactions().filter(|it| unmarked.contains(&(key.clone(), it.producer.id)));
                log.committed = committed.map(|it| (it.producer.id, it.producer.epoch)).collect();
            }
            let inherited = standby
                .verdict
                .objections
                .iter()
                .map(|flaw| format!("its cluster is a standby, where {flaw}"));
            let lacking = self.absent.flaw();
            manifest.flaws =
                inherited.chain(is_overtaken.then(|| OVERTAKEN.into())).chain(lacking.clone()).collect();
            manifest.cut_unix_ms = earlier.verdict.unix_ms;
            manifest.may_be_torn = !is_whole
                || !has_stages
                || !standby.has_the_topics_of(&earlier)
                || has_grown
                || has_overrun
                || !self.doubted.is_empty()
                || !manifest.flaws.is_empty();
            manifest.groups = groups;
            manifest.holding = holding.into_iter().filter(|it| catalog.topics.contains_key(it)).collect();
            if is_last || lacking.is_some() || !manifest.may_be_torn {
                let Manifest { catalog, logs, holding, .. } = &mut *manifest;
                catalog.topics.retain(|_, it| !self.absent.deleted.contains(&it.id));
                logs.retain(|name, _| catalog.topics.contains_key(name));
                holding.retain(|name| catalog.topics.contains_key(name));
                return Ok(true);
            }
        }
        sleep(rest.min(CUT_TIMEOUT)).await;
        Ok(false)
    }

    async fn copy_to_the_ends(&mut self, keys: &[Key]) -> Result<()> {
        let ends = self.source.ends_of_present(keys, &mut self.absent).await?;
        self.copy(&ends).await
    }

    /// A topic that is deleted meanwhile is left out, and the others go on.
    async fn copy(&mut self, ends: &BTreeMap<Key, Offset>) -> Result<()> {
        let Self { source, flow, absent, report, .. } = self;
        let aim = |absent: &Absent| {
            flow.copy(
                ends.iter().filter(|(key, _)| !absent.has(key)).map(|(key, &end)| (key.clone(), Some(end))),
            );
        };
        aim(absent);
        let watching = async {
            loop {
                sleep(BETWEEN_LOOKS).await;
                let unfinished = flow.unfinished();
                if source.note_deletions(unfinished.iter(), absent).await.unwrap_or(false) {
                    aim(absent);
                }
            }
        };
        tokio::select! {
            outcome = flow.finish(|progress| report(News::Progress(progress))) => outcome,
            never = watching => never,
        }
    }

    /// A tombstone outlives its value by `delete.retention.ms`, so a gap that is met sooner has hidden none that matters.
    fn gather_doubts(&mut self, later: &Catalog) {
        let mut manifest = self.backup.manifest();
        let may_have_missed = |key: &Key| {
            let since = self.sifted.get(key).unwrap_or(&self.began);
            let mut configs =
                [&manifest.catalog, later].into_iter().filter_map(|it| it.topics.get(&key.topic.text));
            configs.any(|it| !it.is_compacted() || it.may_purge_within(since.elapsed()))
        };
        self.doubted.extend(self.flow.take_doubts().into_iter().filter(may_have_missed));
        self.doubted.retain(|key| manifest.log_if_listed(key).is_ok() && !self.absent.has(key));
    }

    /// The copy keeps up meanwhile, or it would be overtaken again.
    async fn sift(&mut self, keys: &[Key]) -> Result<()> {
        self.flow.copy(keys.iter().filter(|it| !self.absent.has(it)).map(|key| (key.clone(), None)));
        while let Some(key) = self.doubted.first().cloned() {
            let began = Instant::now();
            sift(self.source, self.backup, &key)
                .await
                .map_err(|words| anyhow!("cannot read {key} again: {words}"))?;
            self.doubted.remove(&key);
            self.sifted.insert(key, began);
        }
        self.copy_to_the_ends(keys).await
    }
}

/// In order.
fn keys_of(catalog: &Catalog, is_wanted: impl Fn(&Topic) -> bool) -> Vec<Key> {
    let topics = catalog.topics.iter().filter(|(_, topic)| is_wanted(topic));
    topics.flat_map(|(name, topic)| topic.keys(name, Uuid::max())).collect()
}

impl Manifest {
    /// Takes over the topics and partitions that the cluster has now.
    fn follow(&mut self, Catalog { topics, .. }: Catalog) -> Result<()> {
        self.logs.retain(|name, _| topics.get(name).is_some_and(|it| it.id == self.catalog.topics[name].id));
        for (name, topic) in &topics {
            grow(self.logs.entry(name.clone()).or_default(), name, topic)?;
        }
        for log in self.logs.values_mut().flatten() {
            (log.committed, log.stage, log.bound) = Default::default();
        }
        self.catalog.topics = topics;
        Ok(())
    }
}
