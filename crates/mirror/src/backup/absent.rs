//! A partition that cannot be read holds up no other. If its topic has been deleted, the backup goes on without that.
//! If it stays without a leader, it keeps what has been copied so far, and the backup is not whole.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail};
use shoal_base::Offset;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use crate::catalog::Selection;
use crate::cluster::{Cluster, NO_LEADER};
use crate::ends::{Key, Outcome, Source};
use crate::first_and_count;

const BACKOFF: Duration = Duration::from_millis(200);

/// Each stays so for the rest of the backup.
#[derive(Default)]
pub struct Absent {
    /// By the ids of their topics.
    pub deleted: BTreeSet<Uuid>,
    leaderless: BTreeSet<Key>,
}

impl Absent {
    pub fn has(&self, key: &Key) -> bool {
        self.deleted.contains(&key.topic.source_id) || self.leaderless.contains(key)
    }

    pub fn flaw(&self) -> Option<String> {
        let lacking =
            Vec::from_iter(self.leaderless.iter().filter(|it| !self.deleted.contains(&it.topic.source_id)));
        let partitions = first_and_count(lacking.first()?, lacking.len());
        Some(format!("it lacks the newest records of {partitions}, which had no leader"))
    }
}

impl Cluster {
    /// Gives whether the topic of any of these has been deleted since that was last asked.
    pub(super) async fn note_deletions(
        &self,
        keys: impl Iterator<Item = &Key>,
        absent: &mut Absent,
    ) -> Result<bool> {
        let (listed, before) = (self.outline(&Selection::default()).await?.0, absent.deleted.len());
        absent.deleted.extend(keys.map(|it| it.topic.source_id).filter(|it| !listed.contains_key(it)));
        Ok(absent.deleted.len() > before)
    }

    pub(super) async fn ends_of_present(
        &self,
        keys: &[Key],
        absent: &mut Absent,
    ) -> Result<BTreeMap<Key, Offset>> {
        self.ask_present(keys, absent, |keys| async move { self.ends_now(&keys, false).await }).await
    }

    pub(super) async fn starts_of_present(
        &self,
        keys: &[Key],
        absent: &mut Absent,
    ) -> Result<BTreeMap<Key, Offset>> {
        let ask = |keys: Vec<Key>| async move {
            self.locate(&keys).await.into_iter().map(|it| Ok(it?.bounds.start)).collect()
        };
        self.ask_present(keys, absent, ask).await
    }

    /// As [`Self::insist`], but it leaves out those that are absent, or turn out to be.
    pub(super) async fn ask_present<T, F: Future<Output = Vec<Outcome<T>>>>(
        &self,
        keys: &[Key],
        absent: &mut Absent,
        ask: impl Fn(Vec<Key>) -> F,
    ) -> Result<BTreeMap<Key, T>> {
        let (mut found, give_up) = (BTreeMap::new(), Instant::now() + self.client.config().patience);
        let mut left = Vec::from_iter(keys.iter().filter(|it| !absent.has(it)).cloned());
        while !left.is_empty() {
            let mut failed = BTreeMap::new();
            for (key, outcome) in left.iter().cloned().zip(ask(left.clone()).await) {
                match outcome {
                    Ok(it) => _ = found.insert(key, it),
                    Err(words) => _ = failed.insert(key, words),
                }
            }
            if !failed.is_empty() {
                self.note_deletions(failed.keys(), absent).await?;
                failed.retain(|key, _| !absent.has(key));
            }
            if give_up <= Instant::now() {
                if let Some((key, words)) = failed.iter().find(|(_, words)| !words.starts_with(NO_LEADER)) {
                    bail!("{key}: {words}");
                }
                absent.leaderless.extend(std::mem::take(&mut failed).into_keys());
            }
            left = failed.into_keys().collect();
            if !left.is_empty() {
                sleep(BACKOFF).await;
            }
        }
        found.retain(|key, _| !absent.has(key));
        Ok(found)
    }
}
