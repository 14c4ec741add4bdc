//! A copy that has passed a gap may have missed a tombstone. The target notes that first, in case the source is lost
//! before both have been compared.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use shoal_base::Offset;
use shoal_metadata::CopyNote;
use tokio::sync::Mutex;

use crate::cluster::{Cluster, DOUBTS, Notes};
use crate::ends::{Key, Piece};

/// The partitions that have such a note of ours, each with the end of its last thinned piece.
#[derive(Default)]
pub struct Unchecked(Mutex<BTreeMap<Key, Offset>>);

impl Unchecked {
    /// Before they are written.
    pub async fn note(&self, target: &Cluster, thinned: &[&Piece]) -> Result<()> {
        if thinned.is_empty() {
            return Ok(());
        }
        let mut noted = self.0.lock().await;
        let new = thinned.iter().filter(|it| !noted.contains_key(&it.key)).map(|Piece { key, .. }| {
            note_on(
                key,
                Some(format!(
                    "{key} may have keys that the source had deleted, since compaction overtook its copy"
                )),
            )
        });
        target.note_if_kept(new.collect()).await?;
        noted.extend(thinned.iter().filter_map(|it| Some((it.key.clone(), it.batches.end()?))));
        Ok(())
    }

    /// These have been compared with the source, each up to that offset. Gives those that have a gap beyond it.
    pub async fn settle(&self, target: &Cluster, compared: &[(Key, Offset)]) -> Result<BTreeSet<Key>> {
        let (mut noted, notes) = (self.0.lock().await, target.notes().await?);
        let mut settled = Vec::new();
        for (key, end) in compared {
            if noted.get(key).is_none_or(|thinned| thinned <= end) {
                noted.remove(key);
                settled.extend(is_noted(&notes, key).then(|| note_on(key, None)));
            }
        }
        target.note_if_kept(settled).await?;
        Ok(compared.iter().map(|(key, _)| key.clone()).filter(|key| noted.contains_key(key)).collect())
    }
}

pub fn is_noted(notes: &Notes, key: &Key) -> bool {
    notes.has(Some(key.topic.copy_id), &note_on(key, None).name)
}

fn note_on(key: &Key, text: Option<String>) -> CopyNote {
    CopyNote { topic: Some(key.topic.copy_id), name: format!("{DOUBTS}gap/{}", key.index), text }
}
