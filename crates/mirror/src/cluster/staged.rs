//! A standby's partitions as whole logs: each is its copy, and from the copy's end on its stage.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, RwLock};
use std::time::Duration;

use shoal_base::Offset;
use shoal_metadata::Topic;
use uuid::Uuid;

use super::{Cluster, Mirrored};
use crate::ends::{Bounds, Cursor, Fetched, Key, Limits, Located, Name, Open, Outcome, Source};
use crate::flow::Probe;

/// How far a stage has been searched for open transactions, and those that were open there by their producers.
type Searched = (Offset, BTreeMap<i64, Open>);

pub(crate) struct Staged {
    pub cluster: Arc<Cluster>,
    /// By the ids of their copies.
    stages: RwLock<HashMap<Uuid, Arc<Name>>>,
    /// The ids of the copies that have had a leader by force since their last cut.
    overridden: RwLock<HashSet<Uuid>>,
    searched: Mutex<BTreeMap<Key, Searched>>,
}

impl Staged {
    pub fn new(cluster: Arc<Cluster>, mirrored: &Mirrored) -> Self {
        let (stages, overridden, searched) = Default::default();
        let staged = Self { cluster, stages, overridden, searched };
        staged.learn(mirrored);
        staged
    }

    /// A copy keeps its stage for as long as it is mirrored.
    pub fn learn(&self, mirrored: &Mirrored) {
        let stages = mirrored.topics.values().filter_map(|copy| {
            let id = mirrored.of(copy).stage?;
            Some((copy.id, Name { text: Topic::stage_name(&copy.name), source_id: id, copy_id: id }.into()))
        });
        self.stages.write().expect("nobody panics with the lock").extend(stages);
        let overridden =
            mirrored.topics.values().filter(|it| mirrored.of(it).lost.as_ref() == Some(&it.name));
        *self.overridden.write().expect("nobody panics with the lock") = overridden.map(|it| it.id).collect();
    }

    /// Where the stage goes on, if the copy has lost the records before that. The stage's bounds were read before the copy's end.
    ///
    /// A stage starts at 0 until it is first trimmed, wherever its first batch lies. A gap before that is the source's own,
    /// unless the copy has had a leader by force.
    pub async fn end_of_hole(&self, key: &Key, copy_end: Offset, stage: Bounds) -> Outcome<Option<Offset>> {
        let from = copy_end.max(stage.start);
        let is_overridden =
            self.overridden.read().expect("nobody panics with the lock").contains(&key.topic.copy_id);
        let goes_on = match self.stage_of(key).filter(|_| is_overridden && from < stage.end) {
            None => from,
            Some(key) => {
                let probe =
                    Probe { end: &*self.cluster, key: &key, epoch: -1, start: 0, bytes: &AtomicU64::new(0) };
                probe.read(from).await?.headers().next().map_or(from, |it| it.base_offset().max(from))
            }
        };
        Ok((copy_end < goes_on).then_some(goes_on))
    }

    /// The partitions with a [hole](Self::end_of_hole), each with its offsets.
    pub async fn holes(&self, keys: &[Key]) -> anyhow::Result<BTreeMap<Key, Range<Offset>>> {
        let (keys, stages): (Vec<_>, Vec<_>) =
            keys.iter().filter_map(|key| Some((key.clone(), self.stage_of(key)?))).unzip();
        let (stages, ends) = (self.cluster.locate_all(&stages).await?, self.cluster.ends(&keys).await?);
        let mut holes = BTreeMap::new();
        for (key, (stage, end)) in keys.into_iter().zip(stages.into_iter().zip(ends)) {
            let ask =
                |keys: Vec<Key>| async move { vec![self.end_of_hole(&keys[0], end, stage.bounds).await] };
            let found = self.cluster.insist(std::slice::from_ref(&key), ask).await?[0];
            holes.extend(found.map(|goes_on| (key, end..goes_on)));
        }
        Ok(holes)
    }

    /// The cluster may be either end of the key.
    pub fn stage_of(&self, Key { topic, index }: &Key) -> Option<Key> {
        let stages = self.stages.read().expect("nobody panics with the lock");
        let topic = stages.get(&topic.copy_id).or(stages.get(&topic.source_id))?.clone();
        Some(Key { topic, index: *index })
    }

    /// Asks about the stages of these partitions, and gives `None` for those without one.
    pub async fn ask_stages<T, F: Future<Output = Vec<Outcome<T>>>>(
        &self,
        keys: &[Key],
        ask: impl FnOnce(Vec<Key>) -> F,
    ) -> Vec<Outcome<Option<T>>> {
        let stages = Vec::from_iter(keys.iter().map(|key| self.stage_of(key)));
        let asked = Vec::from_iter(stages.iter().flatten().cloned());
        let mut told = if asked.is_empty() { Vec::new() } else { ask(asked).await }.into_iter();
        stages.into_iter().map(|stage| stage.and_then(|_| told.next()).transpose()).collect()
    }

    /// The cursors are at their copies' ends, or were a moment ago.
    async fn read_stages(
        &self,
        cursors: &[Cursor],
        stages: &[Cursor],
        limits: Limits,
    ) -> Vec<Outcome<Fetched>> {
        let mut read = self.cluster.read(stages, limits).await;
        // A stage lacks what has gone straight into its copy, and what has been trimmed. That is no gap in the log.
        let is_doubtful = |&at: &usize| {
            let first = read[at].as_ref().map(|it| it.batches.headers().next().map(|it| it.base_offset()));
            first.is_err() || first.is_ok_and(|first| first > Some(cursors[at].offset))
        };
        let doubtful = Vec::from_iter((0..read.len()).filter(is_doubtful));
        if !doubtful.is_empty() {
            let keys = Vec::from_iter(doubtful.iter().map(|&at| cursors[at].key.clone()));
            for (at, end) in doubtful.into_iter().zip(self.cluster.ends_now(&keys, false).await) {
                match end {
                    Ok(end) if end <= cursors[at].offset => {}
                    end => read[at] = end.map(|_| Fetched::default()),
                }
            }
        }
        read
    }
}

impl Source for Staged {
    async fn locate(&self, keys: &[Key]) -> Vec<Outcome<Located>> {
        let stages =
            self.ask_stages(keys, |stages| async move { self.cluster.ends_now(&stages, false).await }).await;
        let located = self.cluster.locate(keys).await.into_iter().zip(stages).map(|(copy, stage)| {
            let Located { bounds: Bounds { start, end }, server, epoch } = copy?;
            Ok(Located { bounds: Bounds { start, end: end.max(stage?.unwrap_or(0)) }, server, epoch })
        });
        located.collect()
    }

    async fn read(&self, cursors: &[Cursor], limits: Limits) -> Vec<Outcome<Fetched>> {
        let has_stage = cursors.iter().any(|it| self.stage_of(&it.key).is_some());
        let wait = if has_stage { Duration::ZERO } else { limits.wait };
        let mut read = self.cluster.read(cursors, Limits { wait, ..limits }).await;
        let at_end = cursors.iter().zip(&read).enumerate().filter_map(|(at, (cursor, fetched))| {
            fetched.as_ref().ok().filter(|it| it.batches.is_empty() && it.bounds.end <= cursor.offset)?;
            Some((at, (cursor.clone(), Cursor::at(self.stage_of(&cursor.key)?, cursor.offset))))
        });
        let (places, (cursors, stages)): (Vec<_>, (Vec<_>, Vec<_>)) = at_end.unzip();
        for (at, staged) in places.into_iter().zip(self.read_stages(&cursors, &stages, limits).await) {
            let copy = read[at].as_ref().expect("only those that were read are here").bounds;
            read[at] = staged
                .map(|it| Fetched { bounds: Bounds { end: copy.end.max(it.bounds.end), ..copy }, ..it });
        }
        read
    }

    /// A stage begins at its copy's end, so its own brokers do not know of the transactions that were open there.
    async fn open_transactions(&self, key: &Key) -> Outcome<Vec<Open>> {
        let keys = std::slice::from_ref(key);
        if self.stage_of(key).is_none() {
            return self.cluster.open_transactions(key).await;
        }
        let copy_end = self.cluster.ends_now(keys, false).await.remove(0)?;
        let end = self.locate(keys).await.remove(0)?.bounds.end;
        let searched = self.searched.lock().expect("nobody panics with the lock").remove(key);
        // The copy may have grown meanwhile. Going over its newest batches again changes nothing.
        let (mut at, mut open) = match searched.filter(|&(at, _)| copy_end <= at) {
            Some(searched) => searched,
            None => (
                copy_end,
                self.cluster
                    .open_transactions(key)
                    .await?
                    .into_iter()
                    .map(|it| (it.producer.id, it))
                    .collect(),
            ),
        };
        let probe = Probe { end: self, key, epoch: -1, start: 0, bytes: &AtomicU64::new(0) };
        while at < end {
            for batch in probe.read(at).await?.headers() {
                match batch.transactional_producer() {
                    Some(_) if batch.aborts_all() => open.clear(),
                    Some(producer) if batch.is_control() => _ = open.remove(&producer.id),
                    Some(producer) => {
                        open.entry(producer.id)
                            .or_insert(Open { producer, offsets: batch.base_offset()..Offset::MAX });
                    }
                    None => {}
                }
                at = batch.end_offset();
            }
        }
        let found = open.values().cloned().collect();
        self.searched.lock().expect("nobody panics with the lock").insert(key.clone(), (at, open));
        Ok(found)
    }

    async fn tombstone_life(&self, key: &Key) -> Outcome<Option<Duration>> {
        self.cluster.tombstone_life(key).await
    }
}
