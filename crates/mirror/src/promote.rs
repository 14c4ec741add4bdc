//! Ending a mirror's hold on its topics, so that producers may write to them.
//!
//! A source that cannot be [closed](crate::closing) is only seen to be quiet, before and after.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use shoal_base::{LeaderEpoch, Offset};
use shoal_metadata::{Closure, CommitCopy, CopyNote, MirrorChange};
use shoal_status::MirroredTopic;
use tokio::time::{Instant, sleep};

use crate::catalog::{Catalog, Selection};
use crate::closing::{Closing, cannot_close};
use crate::cluster::{Cluster, DOUBTS, ENDS};
use crate::commits::{self, Commit, Ends, Groups, end_in, ends_of, without_ends};
use crate::ends::{Key, Sink, Source};
use crate::mirror::{Mirror, first_and_count, has_members_here};
use crate::plan::Plan;

/// For so long the source must take no write.
const QUIET: Duration = Duration::from_secs(2);
const MAY_BE_CLOSED: &str = "the source may be closed; run this again, or `shoal mirror reopen` there";
const UNNOTED: &str = "before cluster version 11 nothing here tells whether a compacted copy keeps deleted keys; see the mirror's warnings";

/// What a look at the source has found, or why it is still in use.
type Finding<T> = std::result::Result<T, String>;

/// How some partitions stand at a source that no longer uses them.
struct Rest {
    groups: Groups,
    starts: Vec<Offset>,
}

impl Mirror {
    /// Copies the rest first, and waits so long for the source to fall quiet. Gives the topics' names.
    pub async fn promote(
        &mut self,
        patience: Duration,
        may_stay_open: bool,
        mut warn: impl FnMut(String),
    ) -> Result<Vec<String>> {
        let (catalog, plan) = self.first_look().await?;
        ensure!(
            !plan.copies.is_empty(),
            "no topic of that source is mirrored here; run `shoal mirror` first"
        );
        let mut plan = self.planner.carry_out_whole(&catalog, plan).await?;
        let (source, target) = (self.source.clone(), self.target.clone());
        self.copy_flawless(&plan.mirrored(), plan.compacted()).await?;
        let holding =
            if target.notes().await?.are_kept { source.holding_topics().await? } else { Vec::new() };

        let give_up = Instant::now() + patience;
        let closing = Closing { source: &source, target: &target, may_stay_open };
        let (keys, ends, groups, ((copied, starts), stays_open)) = loop {
            let (began, keys, groups) = (Instant::now(), plan.mirrored(), source.groups().await?);
            let ends = self.copy_flawless(&keys, Vec::new()).await?;
            sleep(QUIET.saturating_sub(began.elapsed())).await;
            match close_unused(&closing, &keys, async || self.settle(&plan, &ends, &groups).await).await? {
                Ok(found) => break (keys, ends, groups, found),
                Err(objection) => ensure!(Instant::now() < give_up, "nothing was promoted: {objection}"),
            }
            let (catalog, next) = self.look().await?;
            plan = self.planner.carry_out_whole(&catalog, next).await?;
        };
        let copies = plan.copies.values().filter(|(_, copy)| !copy.mirror.is_promoted);
        let held = Vec::from_iter(keys.iter().filter(|key| holding.contains(&key.topic.text)).cloned());
        let promoted = async {
            if !held.is_empty() {
                target.note_unread(&held).await?;
            }
            target.promote(copies.map(|(topic, copy)| (copy, topic.epoch)), &keys).await
        }
        .await;
        match &stays_open {
            None => promoted.context(MAY_BE_CLOSED)?,
            Some(why) => promoted.map(|()| warn(why.clone()))?,
        }

        // A mirror that was running may have put an older commit over ours, until the promotion stopped it. And a
        // promotion that was interrupted here is finished by the next, but the groups of a forced one have gone back on purpose.
        let (notes, earlier) = (target.notes().await?, plan.keys(|_, copy| copy.mirror.is_promoted));
        let has_all = self.left_behind(&earlier).await?.is_empty();
        let all = plan.keys(|_, copy| {
            !copy.mirror.is_promoted || has_all && !notes.has(Some(copy.id), CopyNote::SEALED)
        });
        if stays_open.is_none()
            && let Some(why) = self.close_promoted(earlier, &all, &groups).await?
        {
            warn(why);
        }
        let (reached, present) =
            (ends_of(&all, target.ends_at_promotion(&all).await?), target.safe_groups().await?);
        let occupied =
            target.commit(&commits::lacking(&source.groups().await?, &present, &reached), false).await?;
        if let Some(key) = moved(&keys, &ends, &source.ends(&keys).await?) {
            bail!(
                "the topics are promoted, but {key} has since been written to at the source, and those records are not here"
            );
        }
        let now = Vec::from_iter(source.locate_all(&keys).await?.iter().map(|it| it.bounds.start));
        if let Some(key) = moved(&keys, &starts, &now) {
            warn(format!("the source has just expired or deleted records of {key}, which are still here"));
        }
        let now = source.catalog(&self.planner.options.selection, copied.access.is_some()).await?;
        ensure!(
            plan.outline.has_all_of(&now.outline()),
            "the topics are promoted, but the source has since gained partitions, which are not here"
        );
        if let Some(what) = now.change_since(&copied, &keys.iter().map(|it| &*it.topic.text).collect()) {
            bail!(
                "the topics are promoted, but the source has since changed {what}; make that change here too"
            );
        }
        ensure!(
            occupied.is_empty(),
            "the topics are promoted, but the groups {occupied:?} lack their last commits; stop them here, and run this again"
        );
        Ok(plan.copies.into_keys().collect())
    }

    /// Closes what earlier promotions have left open, or gives the reason. Those that are not `whole` here may be in use there.
    async fn close_promoted(
        &self,
        mut keys: Vec<Key>,
        whole: &[Key],
        earlier: &Groups,
    ) -> Result<Option<String>> {
        const PARTED: &str =
            "some topics were promoted by force, or have been written to there since their promotion";
        if keys.is_empty() {
            return Ok(None);
        }
        let closing = Closing { source: &self.source, target: &self.target, may_stay_open: true };
        let (closures, named) = (closing.closures(&keys).await?, &self.planner.options.selection.included);
        let has = |key: &Key, closure| closures.get(&key.topic.source_id) == Some(&closure);
        keys.retain(|key| !has(key, Closure::Closed));
        let spared = |key: &Key| match &key.topic.text {
            _ if whole.binary_search(key).is_err() => Some(PARTED.to_owned()),
            name if has(key, Closure::Reopened) && named.iter().all(|it| it.trim() != name) => {
                Some(format!("{name} has been reopened there, and --topics does not name it"))
            }
            _ => None,
        };
        let why_spared = keys.iter().find_map(spared).as_deref().map(cannot_close);
        keys.retain(|key| spared(key).is_none());
        let ends = self.target.ends_at_promotion(&keys).await?;
        Ok(match close_unused(&closing, &keys, async || self.rest(&keys, &ends, earlier).await).await? {
            Ok((_, stays_open)) => stays_open.or(why_spared),
            Err(objection) => Some(cannot_close(&objection)),
        })
    }

    /// Gives the ends that it has reached.
    async fn copy_flawless(&self, keys: &[Key], doubted: Vec<Key>) -> Result<Vec<Offset>> {
        let (ends, flow) = self.catch_up(keys, drop).await?;
        let flaws = flow.audit(&mut BTreeSet::from_iter(doubted)).await?;
        ensure!(flaws.is_empty(), "nothing was promoted: {}", flaws.join("; "));
        Ok(ends)
    }

    /// Copies the commits and the starts, unless there is a reason not to promote. Gives the source's catalog and those starts.
    async fn settle(
        &mut self,
        plan: &Plan,
        ends: &[Offset],
        earlier: &Groups,
    ) -> Result<Finding<(Catalog, Vec<Offset>)>> {
        let keys = &plan.mirrored();
        let Rest { groups, starts } = match self.rest(keys, ends, earlier).await? {
            Ok(rest) => rest,
            Err(objection) => return Ok(Err(objection)),
        };
        let (catalog, next) = self.look().await?;
        if !plan.outline.has_all_of(&next.outline) {
            return Ok(Err("the source is still gaining topics or partitions".into()));
        }
        if let Some(step) = next.pending().first() {
            return Ok(Err(format!("the source is still being changed: {step}")));
        }
        // All are written, since each is safe now, and begins to age.
        let present = self.target.groups().await?;
        self.target.commit(&self.source.deleted_commits(&groups, &present, keys).await, true).await?;
        let wanted = commits::wanted(&groups, &present, &ends_of(keys, ends.iter().copied()));
        if let Some(group) = self.target.commit(&wanted, true).await?.first() {
            return Ok(Err(has_members_here(group) + "; stop those here for a moment"));
        }
        // A start that has moved is no objection, since retention never rests.
        self.target.follow_starts(keys, &starts).await?;
        Ok(Ok((catalog, starts)))
    }

    /// The copies have these ends, and the source had the `earlier` groups a while ago.
    async fn rest(&self, keys: &[Key], ends: &[Offset], earlier: &Groups) -> Result<Finding<Rest>> {
        // In this order, a transaction that commits meanwhile shows in one of them.
        let (pending, groups) = (self.source.group_in_transaction(keys).await?, self.source.groups().await?);
        let (stable, located) =
            (self.source.last_stable_offsets(keys).await?, self.source.locate_all(keys).await?);
        let starts = Vec::from_iter(located.iter().map(|it| it.bounds.start));
        let by_name = |offsets: &[Offset]| ends_of(keys, offsets.iter().copied());
        let earlier = commits::wanted(earlier, &Groups::new(), &without_ends(keys));
        Ok(if let Some(key) = moved(keys, ends, &Vec::from_iter(located.iter().map(|it| it.bounds.end))) {
            Err(format!("{key} is still being written to at the source; stop its producers"))
        } else if let Some(key) = moved(keys, ends, &self.source.log_ends(keys).await?) {
            Err(format!(
                "{key} has records that the source does not serve yet; stop its producers, and bring its replicas back in sync"
            ))
        } else if let Some(key) = moved(keys, ends, &stable) {
            Err(format!("{key} has an open transaction at the source; end it, or let it time out"))
        } else if let Some(group) = pending {
            Err(format!(
                "group {group:?} has offsets in an open transaction at the source; end it, or let it time out"
            ))
        } else if let Some(group) = still_reading(&groups, &by_name(&starts), &by_name(ends)) {
            Err(format!(
                "group {group:?} has members at the source, and records left to read; stop them, or let them finish"
            ))
        } else if let Some(group) = commits::lacking(&groups, &earlier, &without_ends(keys)).keys().next() {
            Err(format!("group {group:?} is still committing at the source; stop it, or let it finish"))
        } else {
            Ok(Rest { groups, starts })
        })
    }
}

/// Closes these partitions' topics, unless a look before or after that objects. Gives the last look, and any reason why they stay open.
async fn close_unused<T>(
    source: &Closing<'_>,
    keys: &[Key],
    mut look: impl AsyncFnMut() -> Result<Finding<T>>,
) -> Result<Finding<(T, Option<String>)>> {
    let first = match look().await? {
        Ok(first) => first,
        Err(objection) => return Ok(Err(objection)),
    };
    let last = match source.close(keys).await {
        Ok(None) => look().await.map(|last| last.map(|it| (it, None))),
        stays_open => stays_open.map(|why| Ok((first, why))),
    };
    if !matches!(last, Ok(Ok(_))) {
        source.open(keys).await.context(MAY_BE_CLOSED)?;
    }
    last
}

fn moved(keys: &[Key], before: &[Offset], after: &[Offset]) -> Option<String> {
    let moved = Vec::from_iter(
        keys.iter().zip(before.iter().zip(after)).filter(|(_, (before, after))| before != after),
    );
    moved.first().map(|(key, _)| first_and_count(key, moved.len()))
}

/// What such a group commits later would not be copied.
fn still_reading<'a>(groups: &'a Groups, starts: &Ends, ends: &Ends) -> Option<&'a String> {
    let is_behind = |group: &commits::Group| {
        let assigned =
            group.assigned.iter().flat_map(|(topic, indexes)| indexes.iter().map(move |&it| (topic, it)));
        assigned.chain(group.all().map(|(topic, index, _)| (topic, index))).any(|(topic, index)| {
            end_in(ends, topic, index)
                > group.get(topic, index).map(|it| it.offset).or(end_in(starts, topic, index))
        })
    };
    groups.iter().find(|(_, group)| group.has_members && is_behind(group)).map(|(name, _)| name)
}

/// For when the source is gone. What had not been copied is given up. Gives the topics' names.
pub async fn promote_by_force(
    target: &Cluster,
    selection: &Selection,
    mut tell: impl FnMut(String),
) -> Result<Vec<String>> {
    let (catalog, mut mirrors) = (target.catalog(selection, false).await?, target.mirrors().await?);
    mirrors.retain(|name, _| catalog.topics.contains_key(name));
    selection.check_names("the mirror", mirrors.keys())?;
    ensure!(!mirrors.is_empty(), "no topic is mirrored here");
    let keys = Vec::from_iter(
        mirrors.values().flat_map(|copy| catalog.topics[&copy.name].keys(&copy.name, copy.id)),
    );
    // No consumer is to wait for commits from a source that is gone.
    target
        .tell_commits_copied(
            &Vec::from_iter(mirrors.values().map(|it| it.id)),
            &Default::default(),
            Duration::ZERO,
        )
        .await;
    let (present, back) = target.groups_taken_back(&keys, &without_ends(&keys)).await?;
    let goes_back = |name: &String| {
        back[name].all().any(|(topic, index, it)| {
            present[name].get(topic, index).is_some_and(|was| it.offset < was.offset)
        })
    };
    let running = Vec::from_iter(back.keys().filter(|&name| present[name].has_members && goes_back(name)));
    ensure!(
        running.is_empty(),
        "nothing was promoted: the groups {running:?} run here beyond the copy's end, or beyond their copied output, and would skip work; \
         stop them for a moment"
    );
    target.commit(&back, true).await?;
    for (name, group) in target.groups().await? {
        for (topic, index, now) in group.all() {
            if let Some(was) =
                commits::find(&present, &name, topic, index).filter(|was| was.offset > now.offset)
            {
                tell(format!(
                    "group {name:?} goes back from {} to {} in {topic}-{index}",
                    was.offset, now.offset
                ));
            }
        }
    }
    let mirrored = Vec::from_iter(mirrors.values().filter(|it| !it.mirror.is_promoted));
    if target.notes().await?.are_kept {
        let keys =
            Vec::from_iter(keys.iter().filter(|it| !mirrors[&it.topic.text].mirror.is_promoted).cloned());
        target.seal(&mirrored, &keys).await?;
        target.complete_transactions(&keys).await?;
        target.note_unread(&keys).await?;
    } else if mirrored.iter().any(|it| catalog.topics[&it.name].is_compacted()) {
        tell(UNNOTED.into());
    }
    target.promote(mirrors.values().map(|copy| (copy, 0)), &keys).await?;
    // A mirror may have been at work until then.
    let copied = ends_of(&keys, target.ends_at_promotion(&keys).await?);
    target.commit(&target.groups_taken_back(&keys, &copied).await?.1, true).await?;

    let notes = target.notes().await?;
    // An interrupted run has sealed those that it promoted, and may have told of none.
    let forced = Vec::from_iter(mirrors.values().filter(|it| notes.has(Some(it.id), CopyNote::SEALED)));
    let doubts = forced.iter().flat_map(|it| notes.under(Some(it.id), DOUBTS)).map(|(_, text)| text);
    let flaws =
        Vec::from_iter(forced.iter().flat_map(|it| notes.flaws(it.id)).chain(BTreeSet::from_iter(doubts)));
    ensure!(flaws.is_empty(), "the topics are promoted, but the mirror had found that {}", flaws.join("; "));
    Ok(mirrors.into_keys().collect())
}

impl Cluster {
    /// Deletes what these mirrored partitions have before those starts.
    async fn follow_starts(&self, keys: &[Key], starts: &[Offset]) -> Result<()> {
        let ours = self.locate_all(keys).await?;
        let behind =
            keys.iter().zip(starts).zip(ours).filter(|((_, start), ours)| ours.bounds.start < **start);
        let wanted = &BTreeMap::from_iter(behind.map(|((key, &start), _)| (key.clone(), start)));
        let raise = |keys: Vec<Key>| async move {
            self.raise_starts(&Vec::from_iter(keys.iter().map(|key| (key.clone(), wanted[key])))).await
        };
        self.insist(&Vec::from_iter(wanted.keys().cloned()), raise).await.map(drop)
    }

    /// What has been held for a group may be long overdue, and would go as soon as its topic is promoted.
    pub(crate) async fn note_unread(&self, keys: &[Key]) -> Result<()> {
        let (groups, ends) = (self.safe_groups().await?, self.ends(keys).await?);
        let ends = ends_of(keys, ends);
        let commits = groups.values().flat_map(|group| group.all());
        let behind = commits.filter(|(topic, index, it)| Some(it.offset) < end_in(&ends, topic, *index));
        let names = BTreeSet::from_iter(behind.map(|(topic, ..)| topic));
        let unread = keys.iter().filter(|key| names.contains(&key.topic.text)).map(|key| key.topic.copy_id);
        self.note(
            BTreeSet::from_iter(unread).into_iter().map(|it| CopyNote::mark(it, CopyNote::UNREAD, true)),
        )
        .await
    }

    /// The groups as they are, and what takes each back to its safe commit, within the log and within what was `copied`.
    async fn groups_taken_back(&self, keys: &[Key], copied: &Ends) -> Result<(Groups, Groups)> {
        let (groups, located) = (self.groups().await?, self.locate_all(keys).await?);
        let starts = ends_of(keys, located.iter().map(|it| it.bounds.start));
        let ends = ends_of(keys, located.iter().map(|it| it.bounds.end));
        let safe = self.safe_groups().await?;
        let back = commits::select(&groups, |name, topic, index, commit| {
            let [start, end, copied] = [&starts, &ends, copied].map(|it| end_in(it, topic, index));
            let offset = commit.offset.min(if commit.is_copied { end.min(copied)? } else { end? });
            // The brokers see to the safe commits of the groups that have not moved.
            let moved = commits::find(&safe, name, topic, index).filter(|it| !it.is_copied);
            let offset = offset.min(moved.map_or(offset, |it| it.offset).max(start?));
            let how = Some(CommitCopy::TakeBack { from: commit.offset, start: start? });
            (commit.is_copied || offset < commit.offset).then(|| Commit { offset, how, ..commit.clone() })
        });
        Ok((groups, back))
    }

    /// Each topic comes with its source's highest epoch. It returns once all these partitions' leaders take writes.
    pub(crate) async fn promote(
        &self,
        topics: impl Iterator<Item = (&MirroredTopic, i32)>,
        keys: &[Key],
    ) -> Result<()> {
        let promote = async |(copy, epoch): (&MirroredTopic, i32)| {
            let change = MirrorChange::Promote { topic: copy.id, source_epoch: LeaderEpoch(epoch) };
            self.needed(&format!("promote {}", copy.name), self.change_mirror(change).await)
        };
        crate::at_once(topics, promote).await.into_iter().collect::<Result<()>>()?;
        self.await_first_epochs(keys).await?;
        self.note_ends(ENDS, keys, &self.ends_at_promotion(keys).await?).await?;
        self.forget_ties().await
    }

    /// Until the leaders of these partitions are in the first epochs that their topics have now.
    pub(crate) async fn await_first_epochs(&self, keys: &[Key]) -> Result<()> {
        let mirrors = &self.mirrors().await?;
        let ask = |keys: Vec<Key>| async move {
            let located = self.locate(&keys).await.into_iter().zip(keys);
            let checked = located.map(|(located, key)| match mirrors.get(&key.topic.text) {
                Some(copy) if located?.epoch < copy.mirror.first_epoch.0 => {
                    Err("its leader has not heard of the promotion".into())
                }
                _ => Ok(()),
            });
            checked.collect()
        };
        self.insist(keys, ask).await.map(drop)
    }
}
