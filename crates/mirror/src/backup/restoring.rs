//! A restore. It makes all its checks before it takes a term, and each topic remembers the backup that it came from.
//!
//! Its topics are mirrored ones until its last step. So they refuse producers, and groups wait for their commits.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use kafka_protocol::ResponseError::InvalidConfig;
use shoal_base::Offset;
use shoal_client::Scope;
use shoal_metadata::{Cut, CutId, CutPart, CutScope, Fact, Promotions, Purpose};
use shoal_status::MirroredTopic;

use super::manifest::{Log, Manifest};
use super::records::Records;
use super::store::number_of;
use super::{Store, Summary};
use crate::catalog::{Selection, backup_of, promotions};
use crate::cluster::{Arrived, Cluster};
use crate::commits::{self, Groups, ends_of};
use crate::ends::Key;
use crate::flow::{Deletions, Flow};
use crate::mirror::News;
use crate::plan::{Options, Plan, Planner};
use crate::uncopied::of_share_groups_behind_a_standby;

/// With it, a producer could make a topic before the restore does, or one that would bar its second run.
const MAKES_TOPICS: &str = "auto.create.topics.enable";
const KEEPS_ITS_OWN: &str =
    "this cluster is not new, so its settings, users, ACLs and quotas stay as they are";

/// Which backup is to be restored.
pub struct Wanted<'a> {
    /// Its name or number. Otherwise it is the newest whole one.
    pub name: Option<&'a str>,
    /// It may be one that an earlier release made of a standby which could not vouch for its transactions.
    pub accepts_loss: bool,
}

impl Store {
    /// One that was interrupted goes on where it was, with the backup that it had.
    ///
    /// No topic takes writes until `confirm` has agreed that its consumers were started anew.
    pub async fn restore(
        &self,
        wanted: Wanted<'_>,
        target: Arc<Cluster>,
        mut options: Options,
        confirm: impl FnOnce(&str) -> Result<()>,
        mut report: impl FnMut(News),
    ) -> Result<Summary> {
        let (copies, mirrors) = (target.copies().await?, target.mirrors().await?);
        let selection = options.selection.clone();
        let unfinished = mirrors.values().filter(|it| !it.mirror.is_promoted && selection.has(&it.name));
        let mut manifest = self.choose(wanted, unfinished.filter_map(backup_of), &mut report).await?;
        manifest.logs.values_mut().flatten().for_each(Log::join_stage);
        manifest.catalog.backup = Some(manifest.name.clone());
        let catalog = &manifest.catalog;
        selection.check_names("the backup", catalog.topics.keys()).map_err(|error| {
            anyhow!("{error}. If it was deleted before backup {}, name an earlier one with --backup; see `shoal backup list`", manifest.name)
        })?;
        self.check_objects(&manifest, &selection).await.context("nothing was restored")?;

        // The settings and rights of a cluster that may be at work are its own.
        let is_whole = selection.included.is_empty();
        let present = target.catalog(&Selection::default(), false).await?;
        let mut promoted = mirrors.values().filter(|it| it.mirror.is_promoted).peekable();
        let is_in_use = promoted.peek().is_some();
        // Urgent topics may have come first. Then only what is lacking is added.
        let lacks_the_rest = !copies.is_restored && present.cluster != catalog.cluster;
        let is_new = is_whole
            && lacks_the_rest
            && promoted.all(|it| copies.topics.get(&it.id).is_some_and(|it| it.is_alone));
        let promotions = promotions(&mirrors);
        options.with_access &= is_new;
        let planner_at = |target: &Arc<Cluster>| {
            let mut planner = Planner::new(target.clone(), options.clone());
            planner.owes_rights = is_new;
            planner
        };
        let mut plan = planner_at(&target).plan(catalog).await?;
        let behind_a_standby = manifest.cut_unix_ms.map(|_| of_share_groups_behind_a_standby());
        plan.preview.differences.extend(manifest.uncopied.iter().cloned().chain(behind_a_standby));
        plan.preview
            .differences
            .extend(commits::clashes(&manifest.groups, &target.groups().await?, |it| selection.has(it)));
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

        let begun = Vec::from_iter(unpromoted(&plan).map(|(copy, _)| copy.id));
        let target = target.take_term(Purpose::Restore, &begun).await?;
        let mut planner = planner_at(&target);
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

        let keys = plan.mirrored();
        self.restore_records(&manifest, &target, &keys, &mut report).await?;
        let ends = Vec::from_iter(keys.iter().map(|key| manifest.log(key).bounds.end));
        restore_commits(&manifest, &target, &plan, &ends).await?;

        // They come late, so that they do not slow the restore.
        for quota in
            manifest.quotas.iter().filter(|it| is_new && own_quotas.iter().all(|own| own.entity != it.entity))
        {
            target.set_quota(quota.clone(), target.stamp(promotions)).await?;
        }
        target.await_new_consumers(&keys, &ends, confirm).await.context("the records are restored")?;
        restore_settings(&target, late, promotions, &mut report).await?;
        let alone = unpromoted(&plan).filter(|_| !is_whole).map(|(copy, _)| Fact::Alone(copy.id));
        target.note_facts(alone.chain(is_new.then_some(Fact::Restored)).collect()).await?;
        let held =
            Vec::from_iter(keys.iter().filter(|key| manifest.holding.contains(&key.topic.text)).cloned());
        let unread = target.unread_topics(&held).await?;
        target
            .promote_copies(&Vec::from_iter(unpromoted(&plan)), &keys, |copy| unread.contains(&copy.name))
            .await?;
        target.end_term().await;
        ensure!(
            !is_partial,
            "the topics are restored, but no settings, users, ACLs or quotas are, since this cluster is in use"
        );
        Ok(Summary::of(&manifest, &selection))
    }

    /// The backups that are `begun` are those of which the target has a part.
    async fn choose<'a>(
        &self,
        Wanted { name, accepts_loss }: Wanted<'a>,
        mut begun: impl Iterator<Item = &'a str>,
        report: &mut impl FnMut(News),
    ) -> Result<Manifest> {
        let names = self.names().await?;
        let manifest = match name.or(begun.find(|&begun| names.iter().any(|it| it == begun))) {
            Some(name) => {
                let found = names.iter().rfind(|it| *it == name || number_of(it) == name.parse().ok());
                let lacks_it = || format!("{self} has no backup {name:?}; see `shoal backup list`");
                self.read(found.with_context(lacks_it)?).await?
            }
            None => self.newest_whole(&names, report).await?,
        };
        if let Some(doubt) = manifest.doubt.as_ref().filter(|_| !accepts_loss) {
            bail!(
                "nothing was restored: backup {} may hold a transaction in part, since {doubt}. Name another with --backup, or add --accept-loss",
                manifest.name
            );
        }
        Ok(manifest)
    }

    async fn restore_records(
        &self,
        manifest: &Manifest,
        target: &Arc<Cluster>,
        keys: &[Key],
        report: &mut impl FnMut(News),
    ) -> Result<()> {
        let copies = target.copies().await?.topics;
        if let Some(key) = keys
            .iter()
            .find(|key| copies.get(&key.topic.copy_id).and_then(|it| it.term) != Some(target.term()))
        {
            bail!("another restore is at work on topic {}", key.topic.text);
        }
        let records = Arc::new(Records::completed(self.clone(), manifest.clone()));
        let goals = Vec::from_iter(keys.iter().map(|key| Some(records.manifest().log(key).bounds.end)));
        let flow = Flow::start(records, target.clone());
        flow.copy(keys.iter().cloned().zip(goals));
        flow.repeat(&Deletions::of(keys, keys.iter().map(|key| manifest.log(key).bounds.start)));
        flow.finish(|progress| report(News::Progress(progress))).await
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

/// Each comes with the highest leader epoch of its topic in the backup.
fn unpromoted(plan: &Plan) -> impl Iterator<Item = (&MirroredTopic, i32)> {
    plan.copies.values().filter(|(_, copy)| !copy.mirror.is_promoted).map(|(topic, copy)| (copy, topic.epoch))
}

/// The backup is the restore's one cut. It comes after the records, so a forced promotion refuses a restore that lacks any.
async fn restore_commits(manifest: &Manifest, target: &Cluster, plan: &Plan, ends: &[Offset]) -> Result<()> {
    let (keys, id) = (plan.mirrored(), CutId { term: target.term(), number: 1 });
    let parts = unpromoted(plan).map(|(copy, _)| CutPart { topic: copy.id, ..CutPart::default() }).collect();
    // It has no topic but those that it names.
    let scope = CutScope { included: Vec::new(), excluded: vec!["*".into()] };
    target
        .record_cut(
            &Cut { id, unix_ms: manifest.cut_unix_ms.unwrap_or(manifest.began_unix_ms), scope, parts },
            plan.stamp.serial,
        )
        .await?;
    let commits = commits::wanted(&manifest.groups, &Groups::new(), &ends_of(&keys, ends.iter().copied()));
    target.write_commits(id, &commits, &keys, async |_| Groups::new()).await?;
    target.finish_cut(id, &Arrived::default()).await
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
