//! Keeps a standby's commits up to date. Each is copied at once, so that its group can move, and a [safe](CommitCopy) one
//! trails it, so that a forced promotion skips no work.
//!
//! Deletions, commits and the ends of compacted copies are read, and then the source's ends. All are safe once the copy has
//! reached that [horizon](crate::horizon).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use shoal_metadata::{CommitCopy, CopyNote};
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use crate::catalog::{Outline, Selection};
use crate::cluster::Cluster;
use crate::commits::{self, Commit, Groups, end_in, ends_of, find, select, without_ends};
use crate::ends::Key;
use crate::flow::{Deletions, Standing};
use crate::horizon::Horizon;
use crate::mirror::has_members_here;
use crate::whole::WholeFlow;

/// A mirror that keeps up has the records by then.
const SOON: Duration = Duration::from_millis(200);
const LASTING: Duration = Duration::from_secs(30);
/// Consumers that move wait for a look that is late by as much again, and by this.
const SLACK: Duration = Duration::from_secs(5);
/// Each is a change of the target's metadata.
const BETWEEN_COMPACTIONS: Duration = Duration::from_secs(5);
const KEEPING: &str = "no record expires here until every partition has been copied, so the disks may fill";

/// What the last plan has found.
#[derive(Clone, Default)]
pub struct Followed {
    /// The mirrored partitions, in order.
    pub keys: Vec<Key>,
    pub compacted: Vec<Key>,
    /// The source's topics that have a copy, though it be promoted.
    pub outline: Outline,
    /// Whether the target's cluster version lets it keep two commits.
    pub keeps_both: bool,
}

pub struct Trailing<'a> {
    source: &'a Cluster,
    target: &'a Cluster,
    selection: &'a Selection,
    whole: &'a WholeFlow,
    /// The source's at the last look, and when that ended.
    seen: (Groups, Instant),
    /// When every partition that is needed was last seen to be followed.
    all_copied: Instant,
    /// What the names of topics mean in the commits that wait or are safe.
    keys: Vec<Key>,
    waiting: Option<Waiting>,
    safe: Groups,
    /// Those that are safe.
    deletions: Deletions,
    /// Ends up to which compaction is safe, until the target has been told.
    compactable: Option<Vec<CopyNote>>,
    /// What it was last told, and when.
    allowed: (Vec<CopyNote>, Instant),
    /// Some that may not have been repeated yet, and when they were seen.
    awaited: (Deletions, Instant),
    /// When the look at the safe ones began, until the doubts from before it have been settled.
    unsettled: Option<Instant>,
    /// The target does not tell its safe commits, so this is what we have told it.
    told: Groups,
    announced: BTreeSet<Uuid>,
}

struct Waiting {
    /// `None` if the deletions of some partition were not known yet.
    looked: Option<Instant>,
    deletions: Deletions,
    compactable: Option<Vec<CopyNote>>,
    groups: Groups,
    horizon: Horizon,
    /// The topics of that moment whose ends the horizon still lacks.
    missing: Outline,
}

impl Waiting {
    /// Adds the ends of the topics that are being copied by now. One that is gone is awaited until a plan agrees.
    async fn complete(&mut self, source: &Cluster, followed: &Followed, now: &Outline, unsound: &[Key]) {
        let (missing, planned) = (&mut self.missing.0, &followed.outline.0);
        missing.retain(|topic, _| now.0.contains_key(topic) || planned.contains_key(topic));
        let unplanned = missing.iter().filter(|&(topic, partitions)| planned.get(topic) < Some(partitions));
        let mut left = BTreeSet::from_iter(unplanned.map(|(&topic, _)| topic));
        left.extend(unsound.iter().map(|key| key.topic.source_id));
        let is_ready = |topic| missing.contains_key(&topic) && !left.contains(&topic);
        let ready = Vec::from_iter(followed.keys.iter().filter(|key| is_ready(key.topic.source_id)).cloned());
        let ends = Vec::from_iter(ready.iter().zip(source.ends_now(&ready, false).await));
        left.extend(ends.iter().filter(|(_, end)| end.is_err()).map(|(key, _)| key.topic.source_id));
        let told = ends.into_iter().filter(|(key, _)| !left.contains(&key.topic.source_id));
        self.horizon.extend(told.filter_map(|(key, end)| Some((key.clone(), end.ok()?))));
        missing.retain(|topic, _| left.contains(topic));
    }

    fn is_complete(&self) -> bool {
        self.missing.0.is_empty()
    }
}

impl<'a> Trailing<'a> {
    pub fn new(
        source: &'a Cluster,
        target: &'a Cluster,
        selection: &'a Selection,
        whole: &'a WholeFlow,
    ) -> Self {
        let (waiting, safe, deletions, unsettled, told, announced) = Default::default();
        Self {
            source,
            target,
            selection,
            whole,
            seen: (Groups::new(), Instant::now()),
            all_copied: Instant::now(),
            keys: Vec::new(),
            waiting,
            safe,
            deletions,
            compactable: None,
            allowed: (Vec::new(), Instant::now()),
            awaited: (Deletions::default(), Instant::now()),
            unsettled,
            told,
            announced,
        }
    }

    /// One look at the commits and deletions. Gives warnings.
    pub async fn look(&mut self, followed: &Followed) -> Vec<String> {
        let mut warnings = self.copy(followed).await.unwrap_or_else(|error| vec![format!("{error:#}")]);
        let (flow, (awaited, since)) = (&self.whole.flow, &self.awaited);
        let repeated = flow.repeated_deletions();
        if followed.keys.iter().all(|key| awaited.start_of(key) <= repeated.start_of(key)) {
            self.awaited = (flow.seen_deletions(), Instant::now());
        } else if since.elapsed() > LASTING {
            warnings.push(KEEPING.into());
        }
        warnings
    }

    async fn copy(&mut self, followed: &Followed) -> Result<Vec<String>> {
        let (source, target, keys) = (self.source, self.target, &followed.keys);
        let topics = BTreeSet::from_iter(keys.iter().map(|key| key.topic.copy_id));
        let new = Vec::from_iter(&topics - &std::mem::replace(&mut self.announced, topics.clone()));
        let began = target.tell_commits_copied(&new, &BTreeMap::new(), SLACK).await;

        let flow = &self.whole.flow;
        if let Some(looked) =
            self.unsettled.take_if(|_| !self.deletions.go_beyond(&flow.repeated_deletions()))
        {
            self.whole.settle_doubts(keys, looked, looked).await?;
        }
        let (looked, mut before, deletions) = (Instant::now(), flow.standings(), flow.seen_deletions());
        let is_keeping = deletions.go_beyond(&flow.repeated_deletions());
        let compactable = self.compacted_ends_if_due(followed).await;
        let (has_doubts, mirrored) = self.whole.look_for_doubts(keys).await?;
        // The source's are read last, so that they are the newer.
        let (present, listed) = (target.groups().await?, source.groups().await?);
        self.forget_outdated(keys, &listed);
        // Commits name their topics, and those names may be other topics' by now, or another cluster's.
        let outline = source.outline(self.selection).await?;
        // Or the source may have lost records, and given out their offsets again.
        let standings = flow.standings();
        let (sound, unsound): (Vec<_>, Vec<_>) = keys.iter().cloned().partition(|key| {
            let joined_in = standings.get(key).and_then(|it| it.joined_in);
            outline.0.contains_key(&key.topic.source_id)
                && joined_in.is_some()
                && joined_in >= source.epoch_of(key)
        });
        // A group that has moved keeps its own commit, and learns when the source's is safe.
        let none = Groups::new();
        let spared = if followed.keeps_both { &none } else { &present };
        let newest = commits::wanted(&listed, spared, &without_ends(&sound));
        let are_sound = unsound.iter().all(|key| !outline.0.contains_key(&key.topic.source_id));
        // While the safe commits stand still, the target's own operator may delete past them.
        if self.waiting.is_some() || !unsound.is_empty() {
            for (key, start) in keys.iter().zip(target.starts_now(keys).await) {
                if let Some((standing, start)) = before.get_mut(key).zip(start.ok()) {
                    standing.start = standing.start.max(start);
                }
            }
        }
        if self.waiting.is_none()
            && are_sound
            && (is_keeping
                || has_doubts
                || compactable.is_some()
                || !commits::lacking(&newest, &self.safe, &without_ends(keys)).is_empty())
        {
            // A standby may lack the output of its newest commits.
            let mut groups = listed.clone();
            source.fallback(keys, &mirrored).await?.take_back(&mut groups, &listed);
            let groups = commits::wanted(&groups, spared, &without_ends(&sound));
            let looked = before.values().all(|it| it.joined_in.is_some()).then_some(looked);
            // Output may lie in a partition that is not being copied yet, but in none that is made later.
            let (horizon, mut missing) = (Horizon::at(Vec::new()), followed.outline.clone());
            missing.0.extend(&outline.0);
            self.waiting = Some(Waiting { looked, deletions, compactable, groups, horizon, missing });
        }
        if let Some(waiting) = self.waiting.as_mut().filter(|it| !it.is_complete()) {
            waiting.complete(source, followed, &outline, &unsound).await;
        }
        if are_sound && self.waiting.as_ref().is_none_or(Waiting::is_complete) {
            self.all_copied = Instant::now();
        }
        self.review(keys).await;
        let mut warnings = self.write(followed, &before, &listed, &newest, &present).await?;
        target.commit(&source.deleted_commits(&listed, &present, &sound).await, true).await?;
        let period = self.seen.1.elapsed().min(LASTING);
        let lacking = commits::lacking(&listed, &present, &without_ends(&unsound));
        let behind = unsound
            .iter()
            .filter(|key| lacking.values().any(|it| it.get(&key.topic.text, key.index).is_some()));
        let copied = &topics - &BTreeSet::from_iter(behind.map(|key| key.topic.copy_id));
        target.tell_commits_copied(&Vec::from_iter(copied), &began, 2 * period + SLACK).await;

        if self.waiting.as_ref().is_some_and(Waiting::is_complete) {
            sleep(SOON).await;
            self.review(keys).await;
            match &self.waiting {
                None => warnings = self.write(followed, &before, &listed, &newest, &present).await?,
                Some(Waiting { horizon, .. }) if horizon.since.elapsed() > LASTING => warnings.push(format!(
                    "a forced promotion would take groups far back, since the copy of {} is behind or has an open transaction",
                    horizon.awaited().expect("it is waited for")
                )),
                Some(_) => {}
            }
        }
        if self.all_copied.elapsed() > LASTING && !listed.is_empty() {
            warnings.push(
                "a forced promotion would take groups far back, since some partition is not being copied"
                    .into(),
            );
        }
        self.seen = (listed, Instant::now());
        Ok(warnings)
    }

    /// A commit vouches for nothing once it is deleted, its group has gone back, or its topic's name is another's.
    fn forget_outdated(&mut self, keys: &[Key], listed: &Groups) {
        let earlier = std::mem::replace(&mut self.keys, keys.to_vec());
        let (kept, gone): (Vec<_>, Vec<_>) =
            earlier.into_iter().partition(|key| keys.binary_search(key).is_ok());
        let kept = without_ends(&kept);
        let if_valid = |name: &str, topic: &str, index, commit: &Commit| {
            let newest = end_in(&kept, topic, index).and(find(listed, name, topic, index))?;
            (commit.offset <= newest.offset).then(|| commit.clone())
        };
        self.safe = select(&self.safe, if_valid);
        if let Some(waiting) = &mut self.waiting {
            waiting.groups = select(&waiting.groups, if_valid);
            // A deleted copy is made again, unless the source has lost that topic too.
            for key in gone {
                let partitions = waiting.missing.0.entry(key.topic.source_id).or_default();
                *partitions = (key.index + 1).max(*partitions);
            }
        }
    }

    async fn compacted_ends_if_due(&self, followed: &Followed) -> Option<Vec<CopyNote>> {
        let is_due = self.waiting.is_none() && self.allowed.1.elapsed() > BETWEEN_COMPACTIONS;
        (is_due && followed.keeps_both && !followed.compacted.is_empty()).then_some(())?;
        let ends = self.target.all_ends_now(&followed.compacted).await?;
        self.source.allowance(&ends).await.ok().filter(|it| *it != self.allowed.0)
    }

    async fn review(&mut self, mirrored: &[Key]) {
        let Some(Waiting { horizon, .. }) = &mut self.waiting else { return };
        horizon.review(self.source, self.target, |key| mirrored.binary_search(key).is_ok()).await;
        if let Some(reached) = self.waiting.take_if(|it| it.is_complete() && it.horizon.awaited().is_none()) {
            (self.safe, self.deletions, self.unsettled) = (reached.groups, reached.deletions, reached.looked);
            self.compactable = reached.compactable;
        }
    }

    async fn write(
        &mut self,
        followed: &Followed,
        before: &BTreeMap<Key, Standing>,
        listed: &Groups,
        newest: &Groups,
        present: &Groups,
    ) -> Result<Vec<String>> {
        let has_stopped = |(name, group): &(&String, &commits::Group)| {
            !group.has_members && self.seen.0.get(*name).is_some_and(|seen| seen.commits == group.commits)
        };
        let stopped = BTreeSet::from_iter(listed.iter().filter(has_stopped).map(|(name, _)| name.as_str()));
        let starts = before.iter().map(|(key, it)| self.deletions.start_of(key).max(it.start));
        let starts = ends_of(&Vec::from_iter(before.keys().cloned()), starts);
        let wanted = select(newest, |name, topic, index, newest| {
            let safe = find(&self.safe, name, topic, index);
            // Where only one is kept, a group that has stopped may be about to move, and any other needs the safe one.
            let commit = if followed.keeps_both || stopped.contains(name) { newest } else { safe? };
            // The target would keep its old safe commit, and nobody knows how far back the group has been.
            let has_gone_back =
                find(present, name, topic, index).is_some_and(|it| it.is_copied && commit.offset < it.offset);
            let safe = safe.map(|it| it.offset).or(has_gone_back.then_some(0));
            // A consumer that is sent before the log's start may skip all.
            let start = end_in(&starts, topic, index).filter(|_| safe < Some(commit.offset)).unwrap_or(0);
            Some(Commit { how: Some(CommitCopy::Newest { safe, start }), ..commit.clone() })
        });
        let news = select(&wanted, |name, topic, index, commit| {
            let is_there = find(present, name, topic, index)
                .is_some_and(|it| !it.is_copied || (it.offset, &it.note) == (commit.offset, &commit.note));
            (!is_there || find(&self.told, name, topic, index) != Some(commit)).then(|| commit.clone())
        });
        let occupied = self.target.commit(&news, true).await?;
        self.whole.flow.repeat(&self.deletions);
        self.told = wanted;
        if let Some(ends) = self.compactable.take() {
            self.target.allow_compaction(&ends).await?;
            self.allowed = (ends, Instant::now());
        }
        Ok(occupied.iter().map(|group| has_members_here(group)).collect())
    }
}
