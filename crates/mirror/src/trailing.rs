//! A running group's commits trail the records, so that a standby never has an offset without what was made of its input.
//!
//! Commits are read, and then the source's ends. They are written once the copy is stable up to those. After a forced
//! promotion a group so repeats some work, and skips none. A group that has stopped may be about to move, and does not wait.

use std::time::Duration;

use anyhow::Result;
use shoal_base::Offset;
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::commits::{self, Groups};
use crate::ends::Key;
use crate::mirror::{has_members_here, without_ends};

/// A mirror that keeps up has the records by then.
const SOON: Duration = Duration::from_millis(200);
/// A transaction that is still open at the source so long after commits were read has made none of them.
const MARKERS_WITHIN: Duration = Duration::from_secs(3);
const LASTING: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Trailing {
    /// At the last look.
    seen: Groups,
    waiting: Option<Waiting>,
}

struct Waiting {
    groups: Groups,
    since: Instant,
    /// Those that the copy has yet to reach.
    ends: Vec<(Key, Offset)>,
}

impl Trailing {
    /// One look at the commits in these partitions, which are in order. Gives warnings.
    pub async fn copy(&mut self, source: &Cluster, target: &Cluster, keys: &[Key]) -> Result<Vec<String>> {
        let write = async |groups: &Groups, present: &Groups| {
            let occupied =
                target.commit(&commits::lacking(groups, present, &without_ends(keys)), true).await?;
            anyhow::Ok(Vec::from_iter(occupied.iter().map(|group| has_members_here(group))))
        };
        // The source's are read last, so that they are the newer.
        let (present, groups) = (target.groups().await?, source.groups().await?);
        let seen = std::mem::replace(&mut self.seen, groups.clone());
        let (stopped, running): (Groups, Groups) = groups.into_iter().partition(|(name, group)| {
            !group.has_members && seen.get(name).is_some_and(|seen| seen.commits == group.commits)
        });
        if let Some(waiting) = &mut self.waiting {
            waiting.groups.retain(|name, _| running.contains_key(name));
            waiting.ends.retain(|(key, _)| keys.binary_search(key).is_ok());
        }
        let mut warnings = write(&stopped, &present).await?;
        if self.waiting.as_ref().is_none_or(|waiting| waiting.groups.is_empty()) {
            self.waiting = None;
            let groups = commits::lacking(&running, &present, &without_ends(keys));
            if !groups.is_empty() {
                let ends = keys.iter().cloned().zip(source.ends(keys).await?).collect();
                self.waiting = Some(Waiting { groups, since: Instant::now(), ends });
                sleep(SOON).await;
            }
        }
        let Some(waiting) = &mut self.waiting else { return Ok(warnings) };
        waiting.forget_reached(source, target).await?;
        match waiting.ends.first() {
            None => {
                warnings.extend(write(&waiting.groups, &present).await?);
                self.waiting = None;
            }
            Some((key, _)) if waiting.since.elapsed() > LASTING => warnings
                .push(format!("the commits of running groups wait until the copy of {key} has caught up")),
            Some(_) => {}
        }
        Ok(warnings)
    }
}

impl Waiting {
    async fn forget_reached(&mut self, source: &Cluster, target: &Cluster) -> Result<()> {
        let keys = Vec::from_iter(self.ends.iter().map(|(key, _)| key.clone()));
        let mut reached = target.last_stable_offsets(&keys).await?;
        if self.since.elapsed() > MARKERS_WITHIN {
            let (ends, theirs) = (target.ends(&keys).await?, source.last_stable_offsets(&keys).await?);
            for ((ours, end), theirs) in reached.iter_mut().zip(ends).zip(theirs) {
                *ours = if theirs <= *ours { end } else { *ours };
            }
        }
        let mut reached = reached.into_iter();
        self.ends.retain(|&(_, end)| reached.next() < Some(end));
        Ok(())
    }
}
