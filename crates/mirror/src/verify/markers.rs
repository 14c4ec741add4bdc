//! Finds the transactions that have ended at the source, and whose markers it has lost. A promotion would abort them.
//!
//! That is so in a tiered partition that lost every disk before cluster version 12. The source still knows their outcomes
//! from its objects, but a copy has no offset for a marker of its own.

use std::collections::BTreeMap;
use std::slice;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use shoal_base::Offset;

use super::Reader;
use crate::cluster::Cluster;
use crate::ends::{Key, Outcome, Source};

const LOST: &str = "the source has lost the marker";

#[derive(Default)]
pub(crate) struct LostMarkers {
    /// The copies' last stable offsets at the last search. One that has moved since is held up by no lost marker.
    stable: BTreeMap<Key, Offset>,
}

impl LostMarkers {
    /// Gives a flaw for each of these partitions that has one. The target notes them, and forgets those that have passed.
    pub async fn search(
        &mut self,
        source: &Arc<Cluster>,
        target: &Cluster,
        keys: &[Key],
    ) -> Result<BTreeMap<Key, String>> {
        let ends = target.ends(keys).await?;
        let stable = BTreeMap::from_iter(keys.iter().cloned().zip(target.last_stable_offsets(keys).await?));
        let is_held = |(key, end): &(&Key, Offset)| {
            stable[*key] < *end && self.stable.get(*key).is_none_or(|before| *before == stable[*key])
        };
        let (held, ends): (Vec<_>, Vec<_>) =
            keys.iter().zip(ends).filter(is_held).map(|(key, end)| (key.clone(), end)).unzip();
        let theirs = if held.is_empty() { Vec::new() } else { source.last_stable_offsets(&held).await? };
        let ended = held.iter().zip(ends).zip(theirs).filter(|((key, _), theirs)| stable[*key] < *theirs);
        let search = async |((key, end), _): ((&Key, Offset), Offset)| {
            let lacks_it = lacks_marker(source, target, key, stable[key], end).await;
            let words = format!(
                "in {key}, {LOST} of the transaction at offset {}: move the topic by a backup and a restore, or add --exclude",
                stable[key]
            );
            Ok(lacks_it
                .map_err(|words| anyhow!("cannot read {key} again: {words}"))?
                .then(|| (key.clone(), words)))
        };
        let found = crate::at_once(ended, search).await.into_iter().filter_map(Result::transpose);
        let flaws = found.collect::<Result<BTreeMap<_, _>>>()?;

        let noted = target.copies().await?.topics;
        let is_ours = |key: &&Key| {
            let flaw = noted.get(&key.topic.copy_id).and_then(|it| it.flaws.get(&(key.index as u32)));
            flaw.map_or(flaws.contains_key(*key), |it| it.contains(LOST))
        };
        target.note_flaws(&Vec::from_iter(keys.iter().filter(is_ours).cloned()), &flaws).await?;
        self.stable = stable;
        Ok(flaws)
    }
}

/// The transaction at `first` has ended at the source, and the copy has no marker for it before `end`. Gives whether the source
/// has none from there on either. Where the source has deleted or compacted anything, the flow gives it an outcome.
async fn lacks_marker(
    source: &Arc<Cluster>,
    target: &Cluster,
    key: &Key,
    first: Offset,
    end: Offset,
) -> Outcome<bool> {
    let open = target.open_transactions(key).await?;
    let Some(producer) = open.iter().find(|it| it.offsets.start == first).map(|it| it.producer.id) else {
        return Ok(false);
    };
    let bounds = source.locate(slice::from_ref(key)).await.remove(0)?.bounds;
    let (mut reader, mut at) = (Reader::new(source.clone(), key.clone(), end..bounds.end, false), end);
    while reader.peek().await?.is_some() {
        let batch = reader.take().expect("every batch is read");
        let header = batch.header();
        let is_its =
            header.aborts_all() || header.transactional_producer().is_some_and(|it| it.id == producer);
        if header.base_offset() != at || header.is_thinned() || header.is_control() && is_its {
            return Ok(false);
        }
        at = header.end_offset();
    }
    Ok(bounds.start <= first && at == bounds.end)
}
