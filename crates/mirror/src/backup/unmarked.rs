//! A tiered partition that has lost every disk goes on behind its last object, which may lack the markers of its transactions.
//! Only a reader of committed records still learns their outcomes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, anyhow};
use shoal_base::Offset;

use super::absent::Absent;
use super::records::Records;
use crate::cluster::Cluster;
use crate::ends::{Key, Open};
use crate::verify::Reader;

/// The source's last stable offsets, where the backup has open transactions.
pub struct Stable(BTreeMap<Key, Offset>);

impl Stable {
    pub async fn read(source: &Cluster, backup: &Records, keys: &[Key], absent: &mut Absent) -> Result<Self> {
        let mut keys = keys.to_vec();
        keys.retain(|key| !backup.manifest().log(key).open.is_empty());
        source
            .ask_present(&keys, absent, |keys| async move { source.ends_now(&keys, true).await })
            .await
            .map(Self)
    }

    /// The backup has since reached later ends. Gives the producers whose committed records still lack a marker in it.
    pub async fn unmarked(
        self,
        source: &Arc<Cluster>,
        backup: &Records,
        absent: &Absent,
    ) -> Result<BTreeSet<(Key, i64)>> {
        let mut committed = BTreeSet::new();
        for (key, stable) in self.0.into_iter().filter(|(key, _)| !absent.has(key)) {
            let open = Vec::from_iter(backup.manifest().log(&key).open_transactions());
            for Open { producer, offsets } in open.into_iter().filter(|it| it.offsets.end <= stable) {
                let last = offsets.end - 1..offsets.end;
                let mut reader = Reader::new(source.clone(), key.clone(), last, true);
                let found =
                    reader.peek().await.map_err(|words| anyhow!("cannot read {key} again: {words}"))?;
                if found.is_some() && reader.take().is_some_and(|it| it.header().record_count() > 0) {
                    committed.insert((key.clone(), producer.id));
                }
            }
        }
        Ok(committed)
    }
}
