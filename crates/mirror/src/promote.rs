//! Ending a mirror's hold on its topics, so that producers may write to them.
//!
//! Nothing here can stop the source's producers, so they are only seen to have stopped, before and after.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use shoal_base::{LeaderEpoch, Offset};
use shoal_metadata::MirrorChange;
use shoal_status::MirroredTopic;
use tokio::time::{Instant, sleep};

use crate::catalog::Selection;
use crate::cluster::Cluster;
use crate::commits::{self, Ends, Groups, end_in};
use crate::ends::{Key, Source};
use crate::mirror::{Mirror, ends_of, first_and_count, has_members_here};

/// For so long the source must take no write.
const QUIET: Duration = Duration::from_secs(2);

impl Mirror {
    /// Copies the rest first, and waits so long for the source to fall quiet. Gives the topics' names.
    pub async fn promote(&mut self, patience: Duration) -> Result<Vec<String>> {
        let (catalog, plan) = self.first_look().await?;
        ensure!(
            !plan.copies.is_empty(),
            "no topic of that source is mirrored here; run `shoal mirror` first"
        );
        let plan = self.planner.carry_out_whole(&catalog, plan).await?;
        let (source, target, keys) = (&*self.source, &*self.target, plan.mirrored());
        self.catch_up(&keys, drop).await?;
        // A mirror that was away for longer than a tombstone lives has missed it, and only a comparison shows that.
        let compacted = plan.keys(|topic, copy| topic.is_compacted() && !copy.mirror.is_promoted);
        if let Some(difference) = self.compare(&plan, &compacted).await?.differences.first() {
            bail!("nothing was promoted: {difference}; delete the copy, and mirror the topic again");
        }

        let give_up = Instant::now() + patience;
        let ends = loop {
            let began = Instant::now();
            let ends = self.catch_up(&keys, drop).await?;
            sleep(QUIET.saturating_sub(began.elapsed())).await;
            match self.objection(&keys, &ends).await? {
                None => break ends,
                Some(objection) => ensure!(Instant::now() < give_up, "nothing was promoted: {objection}"),
            }
        };
        let copies = plan.copies.values().filter(|(_, copy)| !copy.mirror.is_promoted);
        target.promote(copies.map(|(topic, copy)| (copy, topic.epoch)), &keys).await?;

        // A mirror that was running may have put an older commit over ours, until the promotion stopped it. And a
        // promotion that was interrupted here is finished by the next.
        let all = plan.keys(|_, _| true);
        let (reached, present) = (ends_of(&all, target.ends(&all).await?), target.groups().await?);
        target.commit(&commits::lacking(&source.groups().await?, &present, &reached), false).await?;
        if let Some(key) = moved(&keys, &ends, &source.ends(&keys).await?) {
            bail!(
                "the topics are promoted, but {key} has since been written to at the source, and those records are not here"
            );
        }
        Ok(plan.copies.into_keys().collect())
    }

    /// Copies the commits, unless there is a reason not to promote. The copies have these ends.
    async fn objection(&self, keys: &[Key], ends: &[Offset]) -> Result<Option<String>> {
        let (by_name, groups) = (ends_of(keys, ends.iter().copied()), self.source.groups().await?);
        let lacking = commits::lacking(&groups, &self.target.groups().await?, &by_name);
        let occupied = self.target.commit(&lacking, true).await?;
        let stable = self.source.last_stable_offsets(keys).await?;
        Ok(if let Some(key) = moved(keys, ends, &self.source.ends(keys).await?) {
            Some(format!("{key} is still being written to at the source; stop its producers"))
        } else if let Some(key) = moved(keys, ends, &stable) {
            Some(format!("{key} has an open transaction at the source; end it, or let it time out"))
        } else if let Some(group) = still_reading(&groups, &by_name) {
            Some(format!(
                "group {group:?} has members at the source, and records left to read; stop them, or let them finish"
            ))
        } else {
            occupied.first().map(|group| has_members_here(group) + "; stop those here for a moment")
        })
    }
}

fn moved(keys: &[Key], before: &[Offset], after: &[Offset]) -> Option<String> {
    let moved = Vec::from_iter(
        keys.iter().zip(before.iter().zip(after)).filter(|(_, (before, after))| before != after),
    );
    moved.first().map(|(key, _)| first_and_count(key, moved.len()))
}

/// What such a group commits later would not be copied.
fn still_reading<'a>(groups: &'a Groups, ends: &Ends) -> Option<&'a String> {
    let is_behind = |(topic, index, commit): (&String, i32, &commits::Commit)| {
        end_in(ends, topic, index) > Some(commit.offset)
    };
    groups.iter().find(|(_, group)| group.has_members && group.all().any(is_behind)).map(|(name, _)| name)
}

/// For when the source is gone. What had not been copied is given up. Gives the topics' names.
pub async fn promote_by_force(target: &Cluster, selection: &Selection) -> Result<Vec<String>> {
    let (catalog, mut mirrors) = (target.catalog(selection, false).await?, target.mirrors().await?);
    mirrors.retain(|name, _| catalog.topics.contains_key(name));
    selection.check_names("the mirror", mirrors.keys())?;
    ensure!(!mirrors.is_empty(), "no topic is mirrored here");
    let keys = Vec::from_iter(
        mirrors.values().flat_map(|copy| catalog.topics[&copy.name].keys(&copy.name, copy.id)),
    );
    // A group that was further on at the source would pass over what is written here next.
    let take_back = async |only_while_mirrored| {
        let (ends, groups) = (ends_of(&keys, target.ends(&keys).await?), target.groups().await?);
        target.commit(&commits::lacking(&groups, &groups, &ends), only_while_mirrored).await
    };
    take_back(true).await?;
    target.promote(mirrors.values().map(|copy| (copy, 0)), &keys).await?;
    take_back(false).await?;
    Ok(mirrors.into_keys().collect())
}

impl Cluster {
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
