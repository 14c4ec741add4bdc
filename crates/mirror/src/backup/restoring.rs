//! A restore. It makes all its checks before its first change, and each topic remembers the backup that it came from.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use kafka_protocol::ResponseError::InvalidConfig;
use shoal_client::Scope;
use shoal_metadata::{CopyNote, Promotions};

use super::manifest::Manifest;
use super::records::Records;
use super::store::number_of;
use super::{Store, Summary};
use crate::catalog::{Selection, backup_of, promotions};
use crate::cluster::Cluster;
use crate::commits::{self, ends_of};
use crate::flow::{Deletions, Flow};
use crate::mirror::News;
use crate::plan::{Options, Plan, Planner};

/// With it, a producer could make a topic before the restore does.
const MAKES_TOPICS: &str = "auto.create.topics.enable";
/// Names of [notes](crate::cluster::Notes).
const WHOLE: &str = "whole";
const ALONE: &str = "alone";
const KEEPS_ITS_OWN: &str =
    "this cluster is not new, so its settings, users, ACLs and quotas stay as they are";

impl Store {
    /// The newest whole backup, unless one is named. One that was interrupted goes on where it was, with the backup that it had.
    pub async fn restore(
        &self,
        name: Option<&str>,
        target: Arc<Cluster>,
        mut options: Options,
        mut report: impl FnMut(News),
    ) -> Result<Summary> {
        let (names, mirrors, selection) =
            (self.names().await?, target.mirrors().await?, options.selection.clone());
        let unfinished = mirrors.values().filter(|it| !it.mirror.is_promoted && selection.has(&it.name));
        let name =
            name.or(unfinished.filter_map(backup_of).find(|&begun| names.iter().any(|it| it == begun)));
        let mut manifest = match name {
            Some(name) => {
                let found = names.iter().rfind(|it| *it == name || number_of(it) == name.parse().ok());
                self.read(
                    found
                        .with_context(|| format!("{self} has no backup {name:?}; see `shoal backup list`"))?,
                )
                .await?
            }
            None => self.newest_whole(&names, &mut report).await?,
        };
        manifest.catalog.backup = Some(manifest.name.clone());
        let catalog = &manifest.catalog;
        selection.check_names("the backup", catalog.topics.keys())?;
        self.check_objects(&manifest, &selection).await.context("nothing was restored")?;

        // The settings and rights of a cluster that may be at work are its own.
        let is_whole = selection.included.is_empty();
        let (notes, present) = (target.notes().await?, target.catalog(&Selection::default(), false).await?);
        let mut promoted = mirrors.values().filter(|it| it.mirror.is_promoted).peekable();
        let is_in_use = promoted.peek().is_some();
        // Urgent topics may have come first. Then only what is lacking is added.
        let lacks_the_rest = !notes.has(None, WHOLE) && present.cluster != catalog.cluster;
        let is_new = is_whole && lacks_the_rest && promoted.all(|it| notes.has(Some(it.id), ALONE));
        let promotions = promotions(&mirrors);
        options.with_access &= is_new;
        let mut planner = Planner::new(target.clone(), options);
        planner.owes_rights = is_new;
        let plan = planner.plan(catalog).await?;
        report(News::Preview(plan.preview.clone()));
        plan.preview.refuse_obstacles()?;
        if is_whole {
            // An earlier attempt may have made those that are left out now.
            let mirrors = target.mirrors().await?;
            let is_restored = |name: &String| {
                catalog.topics.get(name).zip(mirrors.get(name)).is_some_and(|(topic, copy)| {
                    catalog.is_copied_as(topic, copy)
                        && (copy.mirror.is_promoted || backup_of(copy).is_some())
                })
            };
            ensure!(
                present.topics.keys().all(is_restored),
                "this cluster has topics of its own; use a new one, or name some with --topics"
            );
        }
        check_earlier_restores(&target, &manifest, &plan).await?;
        manifest.warning().into_iter().map(News::Warning).for_each(&mut report);
        if is_whole && !lacks_the_rest && plan.preview.new_topics > 0 {
            report(News::Warning(KEEPS_ITS_OWN.into()));
        }

        let is_partial = is_whole && !is_new && lacks_the_rest && plan.preview.new_topics > 0;
        let (own_settings, own_quotas) = match is_new && is_in_use {
            true => (target.settings().await?, target.needed("read the quotas", target.quotas().await)?),
            false => Default::default(),
        };
        let settings = manifest
            .settings
            .clone()
            .into_iter()
            .filter(|(name, _)| is_new && !own_settings.contains_key(name));
        let (late, early) = settings.partition(|(name, _)| name == MAKES_TOPICS);
        restore_settings(&target, early, promotions, &mut report).await?;
        let plan = planner.plan(catalog).await?;
        ensure!(
            !is_new || plan.stamp.promotions == promotions,
            "a topic has been promoted meanwhile; run the restore again"
        );
        let plan = planner.carry_out_whole(catalog, plan).await?;
        // Another restore may have made some of the topics meanwhile.
        check_earlier_restores(&target, &manifest, &plan).await?;
        restore_settings(&target, late, promotions, &mut report).await?;

        // Commits come before records. So a consumer that is running finds its commit, or else an empty log.
        let keys = plan.mirrored();
        let ends = Vec::from_iter(keys.iter().map(|key| manifest.log(key).bounds.end));
        target.note_ends(CopyNote::REUSED, &keys, &ends).await?;
        let restored = ends_of(&keys, ends.clone());
        let lacking = commits::lacking(&manifest.groups, &target.groups().await?, &restored);
        let occupied = target.commit(&lacking, true).await?;
        ensure!(
            occupied.is_empty(),
            "the groups {occupied:?} have members; stop those, and run the restore again"
        );
        let records = Arc::new(Records::completed(self.clone(), manifest.clone()));
        let goals = Vec::from_iter(keys.iter().map(|key| Some(records.manifest().log(key).bounds.end)));
        let flow = Flow::start(records, target.clone());
        flow.copy(keys.iter().cloned().zip(goals));
        flow.repeat(&Deletions::of(&keys, keys.iter().map(|key| manifest.log(key).bounds.start)));
        flow.finish(|progress| report(News::Progress(progress))).await?;

        // A consumer may have committed its place in the deleted topic before the brokers knew these ends.
        if notes.are_kept {
            target.commit(&commits::taken_back(&target.groups().await?, &restored), true).await?;
            let holding = keys.iter().filter(|key| manifest.holding.contains(&key.topic.text));
            target.note_unread(&Vec::from_iter(holding.cloned())).await?;
        }

        // They come late, so that they do not slow the restore.
        for quota in
            manifest.quotas.iter().filter(|it| is_new && own_quotas.iter().all(|own| own.entity != it.entity))
        {
            target.set_quota(quota.clone(), target.stamp(promotions)).await?;
        }
        let note =
            |topic, name: &str| CopyNote { topic, name: name.into(), text: Some(manifest.name.clone()) };
        let alone = plan.copies.values().filter(|(_, copy)| !is_whole && !copy.mirror.is_promoted);
        let done = alone.map(|(_, copy)| note(Some(copy.id), ALONE)).chain(is_new.then(|| note(None, WHOLE)));
        target.note(done.filter(|_| notes.are_kept)).await?;
        target
            .promote(plan.copies.values().map(|(topic, copy)| (copy, topic.epoch)), &plan.keys(|_, _| true))
            .await?;
        ensure!(
            !is_partial,
            "the topics are restored, but no settings, users, ACLs or quotas are, since this cluster is in use"
        );
        Ok(Summary::of(&manifest, &selection))
    }

    async fn newest_whole(&self, names: &[String], report: &mut impl FnMut(News)) -> Result<Manifest> {
        ensure!(!names.is_empty(), "{self} has no backup");
        for name in names.iter().rev() {
            let manifest = self.read(name).await?;
            if !manifest.may_be_torn {
                return Ok(manifest);
            }
            let why = manifest.flaws.first().map_or("it may hold a transaction in part", String::as_str);
            report(News::Warning(format!(
                "backup {name} is passed over, since {why}; --backup takes it all the same"
            )));
        }
        bail!("{self} has no whole backup; name one with --backup")
    }
}

/// Fails unless each topic that is there already has, or can be given, just what this backup has.
async fn check_earlier_restores(target: &Cluster, manifest: &Manifest, plan: &Plan) -> Result<()> {
    let mut is_resumed = false;
    for (name, (_, copy)) in plan.copies.iter().filter(|(_, (_, copy))| !copy.mirror.is_promoted) {
        match backup_of(copy) {
            Some(begun) if begun == manifest.name => {}
            Some(other) => bail!(
                "topic {name} has a part of backup {other}; go on with that one, or delete the topic first"
            ),
            None => bail!(
                "topic {name} may be a mirror's, and newer than this backup; name others with --topics, or delete it first"
            ),
        }
        is_resumed = true;
    }
    for (name, (_, copy)) in &plan.copies {
        if let Some(other) = backup_of(copy).filter(|&it| it != manifest.name) {
            bail!("topic {name} has been restored before, from backup {other}; delete the topic first");
        }
    }
    // Those that an interrupted restore has promoted may be in use by now.
    let promoted = plan
        .keys(|_, copy| copy.mirror.is_promoted && !(is_resumed && backup_of(copy) == Some(&manifest.name)));
    for (key, located) in promoted.iter().zip(target.locate_all(&promoted).await?) {
        let (log, present) = (manifest.log(key), located.bounds);
        // Each transaction that was open gets a marker.
        let ends = log.bounds.end..=log.bounds.end + log.open.len() as i64;
        ensure!(
            present.start <= log.bounds.start && ends.contains(&present.end),
            "{key} has been restored before, and differs from this backup; delete the topic first"
        );
    }
    Ok(())
}

/// One may be valid only once another is there, so those that are refused are tried again while any is taken.
async fn restore_settings(
    target: &Cluster,
    mut settings: BTreeMap<String, String>,
    promotions: Promotions,
    report: &mut impl FnMut(News),
) -> Result<()> {
    loop {
        let mut refused = BTreeMap::new();
        for (name, value) in &settings {
            match target
                .configure(Scope::Cluster, &[(name.clone(), Some(value.clone()))], target.stamp(promotions))
                .await
            {
                Err(error) if error.code() == Some(InvalidConfig) => _ = refused.insert(name.clone(), error),
                outcome => target.needed("restore the settings", outcome)?,
            }
        }
        if refused.len() == settings.len() {
            for (name, error) in refused {
                report(News::Warning(format!("the setting {name} is left out. {error}")));
            }
            return Ok(());
        }
        settings.retain(|name, _| refused.contains_key(name));
    }
}
