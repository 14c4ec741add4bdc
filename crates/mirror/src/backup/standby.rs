//! A backup of a standby holds what a forced promotion would leave: the copies, their stages, and the bounds of the last cut.
//!
//! It reads the starts, the commits and the copies' ends, then the cut, and then the stages. So the cut covers every marker
//! before those ends and all that the starts and commits rest on, and the stages have all that the cut covers.
//!
//! What lay in a stage is kept apart from the rest, and no later backup takes it over. A forced promotion may still write an abort
//! in the place of a commit marker there. See journal/backups-of-standbys.md.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use shoal_base::Offset;
use shoal_cuts::{Objection, Verdict};
use shoal_metadata::{Bound, CutHead};
use uuid::Uuid;

use super::Store;
use super::manifest::Manifest;
use super::records::Records;
use crate::catalog::Selection;
use crate::cluster::{Cluster, LACKS_A_TOPIC, Mirrored, Staged, drilled_in_words, objections};
use crate::ends::{Key, Source};
use crate::flow::{Deletions, Flow, Progress};

/// The chosen topics that are still mirrored into a cluster. A live cluster has none.
#[derive(Default)]
pub(super) struct Standby {
    mirrored: Mirrored,
    topics: Vec<Uuid>,
    cuts: Vec<Option<CutHead>>,
    /// Any objection is a flaw in the records.
    pub verdict: Verdict,
}

impl Standby {
    /// Fails unless each of them has a valid cut.
    pub async fn read(source: &Cluster, selection: &Selection) -> Result<Self> {
        let all = source.mirrors_if_any().await?;
        let Some(first) = all.iter().find(|it| !it.mirror.is_promoted && selection.has(&it.name)) else {
            return Ok(Self::default());
        };
        let (mirrored, verdict) =
            source.standing(selection).await.with_context(|| format!("topic {} is mirrored", first.name))?;
        let (topics, cuts): (Vec<_>, _) =
            mirrored.unpromoted(selection).map(|it| (it.id, mirrored.of(it).cut)).unzip();
        if verdict.unix_ms.is_none() && !topics.is_empty() {
            bail!(
                "this cluster is a standby, where {}. Let its mirror catch up, or promote it",
                objections(&verdict)
            );
        }
        Ok(Self { mirrored, topics, cuts, verdict })
    }

    pub fn has_the_topics_of(&self, other: &Self) -> bool {
        self.topics == other.topics
    }

    /// Gives the backup's logs their stages and bounds. They end at the copies' `ends`, which were read before this was.
    /// Gives whether the stages were read before a later cut had deleted or compacted any of their records.
    pub async fn add_stages(
        &self,
        source: &Arc<Cluster>,
        selection: &Selection,
        backup: &Records,
        ends: impl Iterator<Item = (Key, Offset)>,
        report: impl FnMut(Progress),
    ) -> Result<bool> {
        let staged = &Arc::new(Staged::new(source.clone(), &self.mirrored));
        let (keys, ends): (Vec<_>, Vec<_>) = ends.filter(|(key, _)| staged.stage_of(key).is_some()).unzip();
        if keys.is_empty() {
            return Ok(true);
        }
        let located = source.insist(&keys, |keys| async move { staged.locate(&keys).await }).await?;
        let longer = Arc::new(backup.fork());
        let flow = Flow::start(staged.clone(), longer.clone());
        flow.copy(keys.iter().cloned().zip(located.iter().map(|it| Some(it.bounds.end))));
        flow.finish(report).await?;
        let has_hole = flow.overtaking_deletions().go_beyond(&Deletions::default());
        drop(flow);
        for (key, end) in keys.iter().zip(ends) {
            let bound = self.mirrored.view.topics[&key.topic.source_id].part.bounds.get(key.index as usize);
            let bound = at_least(bound.cloned().unwrap_or_default(), end);
            backup.manifest().log_mut(key).add_stage(longer.manifest().log(key), bound);
        }
        // A gap that is no newer than our cut is one that a forced promotion would have too.
        let now = Self::read(source, selection).await?;
        Ok(!has_hole && now.has_the_topics_of(self) && (!longer.has_met_a_gap() || now.cuts == self.cuts))
    }
}

impl Store {
    /// A backup that chooses no mirrored topic claims nothing of a source. But it must not take the place of one that does,
    /// only because a drill has promoted or deleted its topics.
    pub(super) async fn heed_drill(
        &self,
        source: &Cluster,
        manifest: &mut Manifest,
        full: bool,
    ) -> Result<()> {
        if manifest.cut_unix_ms.is_some()
            || source.mirrors_if_any().await?.iter().all(|it| it.mirror.is_promoted)
        {
            return Ok(());
        }
        let last = self.last_whole().await.or_else(|error| if full { Ok(None) } else { Err(error) })?;
        let last = last.filter(|it| it.cut_unix_ms.is_some());
        let (Some(last), all) = (last, Selection::default()) else { return Ok(()) };
        let (mirrored, verdict) = source.standing(&all).await?;
        let (had, has) = (|name| last.logs.contains_key(name), |name| manifest.logs.contains_key(name));
        let drilled = mirrored.drilled(&all).filter(|it| had(&it.name)).map(|it| drilled_in_words(&it.name));
        let may_return = verdict.objections.contains(&Objection::Flaw(LACKS_A_TOPIC.into()));
        let lacking =
            last.logs.keys().filter(|&it| !has(it) && (may_return || mirrored.topics.contains_key(it)));
        let flaws = Vec::from_iter(
            drilled.chain(lacking.map(|it| format!("{it} may have been deleted for a drill"))),
        );
        manifest.may_be_torn |= !flaws.is_empty();
        manifest.flaws.extend(flaws.iter().map(|it| format!("its cluster is a standby, where {it}")));
        Ok(())
    }
}

/// A cut names no bound for the markers of a first copy, and covers them all the same.
fn at_least(Bound { before, mut producers }: Bound, end: Offset) -> Bound {
    producers.iter_mut().for_each(|(_, bound)| *bound = end.max(*bound));
    Bound { before: before.max(end), producers }
}
