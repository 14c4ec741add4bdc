//! Shows that a copy is equal to its source, by reading both as consumers do. It changes nothing, and trusts nothing that
//! the mirror has noted.

mod partition;
mod reader;
#[cfg(test)]
mod tests;

use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::commits::Groups;
use crate::ends::Key;
use crate::mirror::Mirror;
use crate::plan::Plan;

/// A running mirror brings over within this what the source had when the comparison began.
const PATIENCE: Duration = Duration::from_secs(10);
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    pub topics: usize,
    pub partitions: usize,
    pub records: u64,
    pub commits: usize,
    /// Those that the preview has told of.
    pub expected: Vec<String>,
    /// If there is none, both sides are equal.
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

        let (wanted, mut best, mut since) = (self.source.ends(&keys).await?, 0, Instant::now());
        let behind = loop {
            let ends = self.target.ends(&keys).await?;
            let behind = Vec::from_iter((0..keys.len()).filter(|&at| ends[at] < wanted[at]).map(|at| {
                format!("the copy of {} ends at {}, and the source at {}", keys[at], ends[at], wanted[at])
            }));
            let reached = ends.iter().zip(&wanted).map(|(&end, &wanted)| i128::from(end.min(wanted))).sum();
            if reached > best {
                (best, since) = (reached, Instant::now());
            }
            if behind.is_empty() || since.elapsed() > PATIENCE {
                break behind;
            }
            sleep(BETWEEN_LOOKS).await;
        };
        let Verdict { records, differences, .. } = self.compare(&plan, &keys).await?;
        let (commits, of_commits) = self.compare_commits(&plan, &groups).await?;
        (verdict.records, verdict.commits) = (records, commits);
        verdict.differences =
            [plan.preview.obstacles.clone(), plan.pending(), differences, behind, of_commits].concat();
        verdict.expected = plan.preview.differences;
        Ok(verdict)
    }

    /// As far as both sides reach.
    pub(crate) async fn compare(&self, plan: &Plan, keys: &[Key]) -> Result<Verdict> {
        let sides = [self.source.clone(), self.target.clone()];
        // The copy is asked first, since it follows the source.
        let ours = partition::extents(&self.target, keys).await?;
        let extents = partition::extents(&self.source, keys).await?.into_iter().zip(ours).map(<[_; 2]>::from);
        let compare = |(key, extents): (&Key, _)| {
            let (topic, copy) = &plan.copies[&key.topic.text];
            let rules =
                partition::Rules { is_compacted: topic.is_compacted(), is_promoted: copy.mirror.is_promoted };
            let (sides, key) = (sides.clone(), key.clone());
            async move {
                tokio::spawn(partition::compare(sides, key, extents, rules)).await.expect("no task panics")
            }
        };
        let mut verdict = Verdict::default();
        for (key, compared) in keys.iter().zip(crate::at_once(keys.iter().zip(extents), compare).await) {
            let compared = compared.map_err(|words| anyhow::anyhow!("cannot compare {key}: {words}"))?;
            verdict.records += compared.records;
            verdict
                .differences
                .extend(compared.difference.map(|difference| format!("in {key}, {difference}")));
        }
        Ok(verdict)
    }

    /// A group may be at work, so a copied commit is right if it lies between the source's of `before` and of now.
    async fn compare_commits(&self, plan: &Plan, before: &Groups) -> Result<(usize, Vec<String>)> {
        let give_up = Instant::now() + PATIENCE;
        loop {
            let (ours, after) = (self.target.groups().await?, self.source.groups().await?);
            let (mut count, mut differences) = (0, Vec::new());
            for (name, group) in before {
                for (topic, index, first) in
                    group.all().filter(|(topic, ..)| plan.copies.contains_key(*topic))
                {
                    let [ours, last] =
                        [&ours, &after].map(|groups| groups.get(name).and_then(|it| it.get(topic, index)));
                    let Some(last) = last.filter(|_| ours.is_none_or(|ours| ours.is_copied)) else {
                        continue;
                    };
                    let between = first.offset.min(last.offset)..=first.offset.max(last.offset);
                    let is_right = ours.is_some_and(|ours| between.contains(&ours.offset));
                    count += 1;
                    differences.extend((!is_right).then(|| {
                        let ours = ours.map_or("nothing".to_owned(), |it| it.offset.to_string());
                        format!("in {topic}-{index}, group {name:?} has committed {} at the source, and {ours} here", last.offset)
                    }));
                }
            }
            if differences.is_empty() || give_up <= Instant::now() {
                return Ok((count, differences));
            }
            sleep(BETWEEN_LOOKS).await;
        }
    }
}
