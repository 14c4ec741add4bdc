//! Shows that a copy is equal to its source, by reading both as consumers do. It changes nothing, and trusts nothing that
//! the mirror has noted.

mod markers;
mod partition;
mod patience;
mod reader;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use shoal_base::Offset;
use tokio::time::{Instant, sleep};

pub(crate) use self::markers::LostMarkers;
use self::partition::{Compared, Rules};
use self::patience::Patience;
pub(crate) use self::reader::{Reader, Side};
use crate::cluster::Cluster;
use crate::commits::Groups;
use crate::ends::{Key, Outcome};
use crate::mirror::Mirror;
use crate::plan::Plan;

/// A running mirror brings over within this what the source had when the comparison began.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    pub topics: usize,
    pub partitions: usize,
    pub records: u64,
    pub commits: usize,
    /// Those that the preview has told of.
    pub expected: Vec<String>,
    /// If there is none, all that a mirror copies is equal.
    pub differences: Vec<String>,
}

impl Mirror {
    pub async fn verify(&mut self) -> Result<Verdict> {
        let (_, plan) = self.first_look().await?;
        let (keys, groups) = (plan.keys(|_, _| true), self.source.groups().await?);
        let mut verdict = Verdict { topics: plan.copies.len(), partitions: keys.len(), ..Verdict::default() };
        // A partition that the copy lacks is among what is pending.
        let ours = self.target.catalog(&self.planner.options.selection, false).await?;
        let has_copy =
            |key: &&Key| ours.topics.get(&key.topic.text).is_some_and(|it| key.index < it.partitions);
        let keys = Vec::from_iter(keys.iter().filter(has_copy).cloned());

        let is_promoted = |key: &Key| plan.copies[&key.topic.text].1.mirror.is_promoted;
        let (promoted, mirrored): (Vec<_>, Vec<_>) = keys.iter().cloned().partition(is_promoted);
        let of_bounds = [self.await_bounds(&mirrored).await?, self.left_behind(&promoted).await?].concat();
        let promoted_at =
            BTreeMap::from_iter(promoted.iter().zip(self.target.ends_at_promotion(&promoted).await?));
        let rules = |key: &Key| Rules {
            is_compacted: plan.copies[&key.topic.text].0.is_compacted(),
            promoted_at: promoted_at.get(key).copied(),
        };
        let (records, of_records) = compare(&self.source, &self.target, &keys, rules).await?;
        let (commits, of_commits) = self.compare_commits(&plan, &groups).await?;
        let pending = self.await_steps(plan.pending()).await?;
        (verdict.records, verdict.commits) = (records, commits);
        verdict.differences = [
            plan.preview.obstacles.clone(),
            pending,
            of_records.into_values().collect(),
            of_bounds,
            of_commits,
        ]
        .concat();
        verdict.expected = plan.preview.differences;
        Ok(verdict)
    }

    /// Tells of the copies that do not come to start and end where their sources do now.
    async fn await_bounds(&self, keys: &[Key]) -> Result<Vec<String>> {
        let (wanted, mut least, mut since) = (self.source.locate_all(keys).await?, i128::MAX, Instant::now());
        let mut patience = Patience::new()?;
        loop {
            let is_over = patience.is_over(self).await?;
            let (mut behind, mut lag) = (Vec::new(), 0);
            for ((key, theirs), ours) in keys.iter().zip(&wanted).zip(self.target.locate_all(keys).await?) {
                let (theirs, ours) = (theirs.bounds, ours.bounds);
                for (verb, theirs, ours) in
                    [("starts", theirs.start, ours.start), ("ends", theirs.end, ours.end)]
                {
                    if ours < theirs {
                        behind
                            .push(format!("the copy of {key} {verb} at {ours}, and the source at {theirs}"));
                        lag += i128::from(theirs - ours);
                    }
                }
            }
            if lag < least {
                (least, since) = (lag, Instant::now());
            }
            if behind.is_empty() || is_over && since.elapsed() > CATCH_UP_TIMEOUT {
                return Ok(behind);
            }
            sleep(BETWEEN_LOOKS).await;
        }
    }

    /// Tells of the records that the source has beyond the promotion of these partitions.
    pub(crate) async fn left_behind(&self, keys: &[Key]) -> Result<Vec<String>> {
        let ends = self.target.ends_at_promotion(keys).await?.into_iter().zip(self.source.ends(keys).await?);
        let longer = keys.iter().zip(ends).filter(|(_, (ours, theirs))| ours < theirs);
        let tell = async |(key, (ours, theirs)): (&Key, (Offset, Offset))| {
            let has_records = has_records(&self.source, key, ours..theirs).await;
            let has_records = has_records.map_err(|words| anyhow::anyhow!("cannot read {key}: {words}"))?;
            Ok(has_records
                .then(|| format!("{key} was promoted at offset {ours}, and the source ends at {theirs}")))
        };
        crate::at_once(longer, tell).await.into_iter().filter_map(Result::transpose).collect()
    }

    /// Gives those that no running mirror takes.
    async fn await_steps(&mut self, mut pending: Vec<String>) -> Result<Vec<String>> {
        let give_up = Instant::now() + CATCH_UP_TIMEOUT;
        while !pending.is_empty() && Instant::now() < give_up {
            sleep(BETWEEN_LOOKS).await;
            let still = std::collections::BTreeSet::from_iter(self.look().await?.1.pending());
            pending.retain(|step| still.contains(step));
        }
        Ok(pending)
    }

    /// A group may be at work, so a copied commit is right if it lies between the source's of `before` and of now.
    async fn compare_commits(&self, plan: &Plan, before: &Groups) -> Result<(usize, Vec<String>)> {
        let (released, mut patience) = (self.target.copies().await?.released, Patience::new()?);
        loop {
            let is_last = patience.is_over(self).await?;
            let (mut ours, mut after) = (self.target.groups().await?, self.source.groups().await?);
            after.retain(|name, _| ours.get(name).is_none_or(|it| !it.is_share_group));
            [&mut ours, &mut after].into_iter().for_each(|it| it.retain(|name, _| !released.contains(name)));
            let (mut count, mut differences) = (0, Vec::new());
            for (name, group) in before {
                for (topic, index, first) in
                    group.all().filter(|(topic, ..)| plan.copies.contains_key(*topic))
                {
                    let [ours, last] =
                        [&ours, &after].map(|groups| groups.get(name).and_then(|it| it.get(topic, index)));
                    let Some(last) = last else { continue };
                    if let Some(own) = ours.filter(|ours| !ours.is_copied) {
                        let is_behind = own.offset < last.offset && !plan.copies[topic].1.mirror.is_promoted;
                        differences.extend(is_behind.then(|| {
                            format!(
                                "in {topic}-{index}, group {name:?} has committed {} at the source, and itself {} here, \
                                 which no mirror replaces: delete the group on the side that is not to count",
                                last.offset, own.offset
                            )
                        }));
                        continue;
                    }
                    let between = first.offset.min(last.offset)..=first.offset.max(last.offset);
                    let is_right = ours.is_some_and(|ours| between.contains(&ours.offset));
                    if is_right && first == last && ours.is_some_and(|ours| ours.note != last.note) {
                        differences.push(format!(
                            "in {topic}-{index}, the commit of group {name:?} has other metadata here"
                        ));
                    }
                    count += 1;
                    differences.extend((!is_right).then(|| {
                        let ours = ours.map_or("nothing".to_owned(), |it| it.offset.to_string());
                        format!("in {topic}-{index}, group {name:?} has committed {} at the source, and {ours} here", last.offset)
                    }));
                }
            }
            for (name, group) in self.source.deleted_commits(&after, &ours, &plan.mirrored()).await {
                differences.extend(group.all().map(|(topic, index, _)| {
                    format!("in {topic}-{index}, group {name:?} has a commit only here")
                }));
            }
            if differences.is_empty() || is_last {
                return Ok((count, differences));
            }
            sleep(BETWEEN_LOOKS).await;
        }
    }
}

/// Whether any of these offsets has, or may have had, another batch than a marker. A closed source still takes those.
async fn has_records(side: &Arc<Cluster>, key: &Key, offsets: Range<Offset>) -> Outcome<bool> {
    let (mut reader, mut markers) = (Reader::new(side.clone(), key.clone(), offsets.clone(), false), 0);
    while reader.peek().await?.is_some() && reader.take().is_some_and(|it| it.header().is_control()) {
        markers += 1;
    }
    Ok(markers < offsets.end - offsets.start)
}

/// As far as both sides reach. Gives the number of records, and the first difference of each partition that has any.
async fn compare(
    source: &Arc<Cluster>,
    target: &Arc<Cluster>,
    keys: &[Key],
    rules: impl Fn(&Key) -> Rules,
) -> Result<(u64, BTreeMap<Key, String>)> {
    // The copy is asked first, since it follows the source.
    let ours = partition::extents(target, keys).await?;
    let extents = partition::extents(source, keys).await?.into_iter().zip(ours).map(<[_; 2]>::from);
    let compare = |(key, extents): (&Key, _)| {
        let comparing =
            partition::compare([source.clone(), target.clone()], key.clone(), extents, rules(key));
        async move { tokio::spawn(comparing).await.expect("no task panics") }
    };
    let (mut count, mut differences) = (0, BTreeMap::new());
    for (key, compared) in keys.iter().zip(crate::at_once(keys.iter().zip(extents), compare).await) {
        let Compared { records, difference } =
            compared.map_err(|words| anyhow::anyhow!("cannot compare {key}: {words}"))?;
        count += records;
        differences.extend(difference.map(|difference| (key.clone(), format!("in {key}, {difference}"))));
    }
    Ok((count, differences))
}

#[derive(Default)]
pub(crate) struct Audit {
    pub flaws: BTreeMap<Key, String>,
    /// Their copies differ, and are behind.
    pub postponed: Vec<Key>,
}

/// Compares mirrored partitions that compaction may have overtaken, since nothing else shows a tombstone that was missed.
/// The target remembers each flaw, for the day when the source is gone.
pub(crate) async fn audit(source: &Arc<Cluster>, target: &Arc<Cluster>, keys: &[Key]) -> Result<Audit> {
    if keys.is_empty() {
        return Ok(Audit::default());
    }
    let rules = |_: &Key| Rules { is_compacted: true, promoted_at: None };
    let (_, first) = compare(source, target, keys, rules).await?;
    // A copy that has yet to pass a gap still has the keys that it will delete there. A flaw outlasts that.
    let caught_up = await_stable_ends(source, target, first.keys().cloned().collect()).await?;
    let mut flaws = if caught_up.is_empty() {
        BTreeMap::new()
    } else {
        compare(source, target, &caught_up, rules).await?.1
    };
    let is_open = |key: &&Key| !caught_up.contains(key) || flaws.get(key).is_some_and(|it| *it != first[key]);
    let postponed = Vec::from_iter(first.keys().filter(is_open).cloned());
    flaws.retain(|key, _| !postponed.contains(key));
    let judged = Vec::from_iter(keys.iter().filter(|key| !postponed.contains(key)).cloned());
    target.note_flaws(&judged, &flaws).await?;
    flaws.values_mut().for_each(|flaw| *flaw += ": delete the copy, and mirror the topic again");
    Ok(Audit { flaws, postponed })
}

/// Gives the partitions whose copies soon reach the last stable offsets that the source has now.
async fn await_stable_ends(source: &Cluster, target: &Cluster, keys: Vec<Key>) -> Result<Vec<Key>> {
    if keys.is_empty() {
        return Ok(keys);
    }
    let (wanted, give_up) = (source.last_stable_offsets(&keys).await?, Instant::now() + CATCH_UP_TIMEOUT);
    loop {
        let ends = target.last_stable_offsets(&keys).await?.into_iter().zip(&wanted);
        let reached = keys.iter().zip(ends).filter(|(_, (ours, theirs))| ours >= theirs);
        let reached = Vec::from_iter(reached.map(|(key, _)| key.clone()));
        if reached.len() == keys.len() || give_up <= Instant::now() {
            return Ok(reached);
        }
        sleep(BETWEEN_LOOKS).await;
    }
}
