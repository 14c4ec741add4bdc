//! Copies a backup's records, up to a [cut](super::cut).
//!
//! The cut is taken last, when little is left to copy. Otherwise compaction would remove values before it for others
//! beyond it. If that happens all the same, the copy runs past the cut, and another is taken.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use shoal_base::Offset;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use super::cut::Cut;
use super::manifest::{Log, Manifest};
use super::records::Writer;
use crate::catalog::{Catalog, Selection, Topic};
use crate::cluster::Cluster;
use crate::ends::Key;
use crate::flow::Flow;
use crate::mirror::News;

/// After so long without a whole cut, any backup is better than none.
const PATIENCE: Duration = Duration::from_secs(45);
/// A cut that has failed is followed by a rest of so many times its length, in which commits go on.
const REST: u32 = 4;

pub async fn copy_to_a_cut(
    source: &Arc<Cluster>,
    writer: &Arc<Writer>,
    selection: &Selection,
    report: &mut impl FnMut(News),
) -> Result<()> {
    let flow = Flow::start(source.clone(), writer.clone());
    let mut copy = async |keys: &[Key], ends: &[Offset]| {
        flow.copy(keys.iter().cloned().zip(ends.iter().copied().map(Some)));
        flow.finish(|progress| report(News::Progress(progress))).await
    };
    // Compacted topics come late, since each must be read to the cut within the life of a tombstone.
    let plain = keys_of(&writer.manifest().catalog, |topic| !topic.is_compacted());
    copy(&plain, &source.ends(&plain).await?).await?;
    let mut first_cut = None;
    loop {
        let (began, catalog) = (Instant::now(), source.catalog(selection, false).await?);
        let keys = keys_of(&catalog, |_| true);
        writer.manifest().follow(catalog);
        copy(&keys, &source.ends(&keys).await?).await?;

        let cutting = Instant::now();
        let is_last = first_cut.get_or_insert(cutting).elapsed() > PATIENCE;
        let Cut { groups, ends, is_whole } = source.cut(&keys).await?;
        let rest = if is_whole { Duration::ZERO } else { REST * cutting.elapsed() };
        let (catalog, ()) = tokio::try_join!(source.catalog(selection, false), copy(&keys, &ends))?;
        let has_grown = keys_of(&catalog, |_| true).iter().any(|key| keys.binary_search(key).is_err());
        {
            let mut manifest = writer.manifest();
            let overrun = keys.iter().zip(ends).filter(|(key, end)| manifest.log(key).bounds.end != *end);
            let overrun = Vec::from_iter(overrun.map(|(key, _)| key));
            (manifest.groups, manifest.may_be_torn) = (groups, !is_whole || has_grown || !overrun.is_empty());
            if is_last || !manifest.may_be_torn {
                return Ok(());
            }
            for key in overrun {
                if manifest.catalog.topics[&key.topic.text].may_purge_within(began.elapsed()) {
                    *manifest.log_mut(key) = Log::default();
                    flow.copy([]);
                }
            }
        }
        sleep(rest.min(PATIENCE)).await;
    }
}

/// In order.
fn keys_of(catalog: &Catalog, is_wanted: impl Fn(&Topic) -> bool) -> Vec<Key> {
    let topics = catalog.topics.iter().filter(|(_, topic)| is_wanted(topic));
    topics.flat_map(|(name, topic)| topic.keys(name, Uuid::max())).collect()
}

impl Manifest {
    /// Takes over the topics and partitions that the cluster has now.
    fn follow(&mut self, Catalog { topics, .. }: Catalog) {
        self.logs.retain(|name, _| topics.get(name).is_some_and(|it| it.id == self.catalog.topics[name].id));
        for (name, topic) in &topics {
            self.logs.entry(name.clone()).or_default().resize(topic.partitions as usize, Log::default());
        }
        self.catalog.topics = topics;
    }
}
