//! The target as a flow sees it. From a marker on, a partition's batches are only held in memory, and the flow reads on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use shoal_base::Offset;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use super::passing::{Doubt, Passing};
use super::queue::Queue;
use super::{TICK, Unchecked};
use crate::cluster::Cluster;
use crate::ends::{Batches, Cursor, Fetched, Key, Limits, Located, Open, Outcome, Piece, Sink, Source, Tail};

/// What may be held, beyond one round of each lane.
const ROOM: usize = 256 << 20;
const BYTES_A_WRITE: usize = 32 << 20;
/// A backlog's piece waits so long for those before it to be written.
const DRAINING: Duration = Duration::from_secs(2);
const NO_ROOM: &str = "its transactions wait for the copies of other partitions";

pub struct Gate {
    source: Arc<Cluster>,
    pub target: Arc<Cluster>,
    pub passing: Passing,
    pub unchecked: Unchecked,
    held: Mutex<Held>,
}

#[derive(Default)]
pub struct Held {
    /// Of every partition that has been attached.
    pub queues: BTreeMap<Key, Queue>,
    pub round: u64,
    /// The topics whose markers need not wait, since the target has noted that they may be torn.
    pub unguarded: BTreeSet<Uuid>,
    /// The source's topics that were seen not to be mirrored into it, which they then never are.
    originals: BTreeSet<Uuid>,
}

impl Gate {
    pub fn new(source: Arc<Cluster>, target: Arc<Cluster>) -> Self {
        let (passing, unchecked, held) = Default::default();
        Self { source, target, passing, unchecked, held }
    }

    /// Notes what a source that is a standby has noted of these partitions' topics. Gives those that are mirrored into it.
    pub async fn inherit_flaws(&self, keys: &[Key]) -> Result<BTreeSet<Uuid>> {
        let mut topics = BTreeMap::from_iter(keys.iter().map(|key| (key.topic.source_id, key.topic.copy_id)));
        topics.retain(|topic, _| !self.held().originals.contains(topic));
        if topics.is_empty() {
            return Ok(BTreeSet::new());
        }
        let mirrored = self.source.standby_topics().await?;
        self.held().originals.extend(topics.keys().filter(|topic| !mirrored.contains(topic)));
        let flaws = self.source.flaws_of(&mirrored).await?;
        for (doubt, found) in [
            (Doubt::Inherited, flaws.of_records),
            (Doubt::InheritedTear, flaws.tears),
            (Doubt::InheritedGuess, flaws.guesses),
        ] {
            let found = found.iter().filter_map(|(topic, words)| {
                Some((*topics.get(topic)?, format!("the source is a standby, where {words}")))
            });
            self.passing.note(&self.target, doubt, found.collect()).await?;
        }
        Ok(mirrored)
    }

    /// Before they count as read, since that lets the markers of other partitions through.
    async fn note_gaps(&self, pieces: &[Piece]) -> Result<()> {
        let thinned = pieces.iter().filter(|it| it.is_thinned).map(|Piece { key: Key { topic, .. }, .. }| {
            let words = format!(
                "{} may lack keys and parts of transactions, since the source had compacted records whose successors \
                 were yet to be copied",
                topic.text
            );
            (topic.copy_id, words)
        });
        self.passing.note(&self.target, Doubt::Replaced, thinned.collect()).await?;
        let unchecked = Vec::from_iter(pieces.iter().filter(|it| it.may_lack_a_tombstone()));
        self.unchecked.note(&self.target, &unchecked).await
    }

    pub fn held(&self) -> MutexGuard<'_, Held> {
        self.held.lock().expect("nobody panics with the lock")
    }

    /// Tries once to write the first held batches that begin before these offsets. Gives the failures.
    pub async fn write_held(&self, goals: &[(Key, Offset)]) -> Vec<(Key, String)> {
        let pieces = Vec::from_iter(goals.iter().filter_map(|(key, goal)| {
            let held = self.held();
            let queue = held.queues.get(key)?;
            let batches = queue.batches(0..*goal, BYTES_A_WRITE / goals.len());
            (!batches.is_empty()).then(|| Piece {
                key: key.clone(),
                from: queue.written,
                batches,
                is_thinned: false,
            })
        }));
        let mut failures = Vec::new();
        for (Piece { key, batches, .. }, outcome) in pieces.iter().zip(self.target.write(&pieces).await) {
            match (outcome, self.held().queues.get_mut(key).zip(batches.end())) {
                (Ok(()), Some((queue, end))) => queue.release(end),
                (outcome, _) => failures.extend(outcome.err().map(|words| (key.clone(), words))),
            }
        }
        failures
    }

    /// Finds out what failed writes have stored. Gives the partitions whose copies have lost records, and forgets those.
    pub async fn review(&self, keys: &[Key]) -> Vec<Key> {
        let (tails, mut lost) = (self.target.tails(keys).await, Vec::new());
        let mut held = self.held();
        for (key, end) in keys.iter().zip(tails).filter_map(|(key, tail)| Some((key, tail.ok()?.bounds.end)))
        {
            match held.queues.get_mut(key) {
                Some(queue) if queue.written <= end => queue.release(end),
                _ => lost.extend(held.queues.remove_entry(key).map(|(key, _)| key)),
            }
        }
        lost
    }

    /// What it tells of a partition that holds any batch.
    fn of_holding<T>(&self, key: &Key, tell: impl FnOnce(&Queue) -> T) -> Option<T> {
        self.held().queues.get(key).filter(|it| !it.is_empty()).map(tell)
    }

    /// Parts each into what is written at once, and what is held.
    fn part(&self, pieces: &[Piece]) -> Vec<Outcome<(Batches, Batches)>> {
        let Held { queues, unguarded, .. } = &mut *self.held();
        let mut is_full = None;
        let parted = pieces.iter().map(|Piece { key, from, batches, .. }| {
            let queue =
                queues.get(key).filter(|it| it.tail.bounds.end == *from).ok_or("the copy has moved")?;
            let (mut rest, is_guarded) = (batches.clone(), !unguarded.contains(&key.topic.copy_id));
            let front = rest.take_while(|it| queue.is_empty() && !(is_guarded && it.is_control()));
            let wants_room = !rest.is_empty()
                && *is_full.get_or_insert_with(|| queues.values().map(|it| it.bytes).sum::<usize>() > ROOM);
            queues.get_mut(key).expect("it has just been found").wants_room = wants_room;
            if wants_room { Err(NO_ROOM.into()) } else { Ok((front, rest)) }
        });
        parted.collect()
    }
}

impl Source for Gate {
    async fn open_transactions(&self, key: &Key) -> Outcome<Vec<Open>> {
        let open = self.of_holding(key, |queue| {
            let open = queue.open.values();
            open.map(|it| Open { producer: it.producer, offsets: it.offsets.start..Offset::MAX }).collect()
        });
        match open {
            Some(open) => Ok(open),
            None => self.target.open_transactions(key).await,
        }
    }

    async fn locate(&self, keys: &[Key]) -> Vec<Outcome<Located>> {
        self.target.locate(keys).await
    }

    async fn read(&self, cursors: &[Cursor], limits: Limits) -> Vec<Outcome<Fetched>> {
        let mut all = Vec::new();
        for cursor in cursors {
            let held = self.of_holding(&cursor.key, |queue| {
                let bounds = queue.tail.bounds;
                (queue.written <= cursor.offset).then(|| Fetched {
                    batches: queue.batches(cursor.offset..Offset::MAX, limits.bytes),
                    bounds,
                    ..Fetched::default()
                })
            });
            match held.flatten() {
                Some(fetched) => all.push(Ok(fetched)),
                None => all.extend(self.target.read(std::slice::from_ref(cursor), limits).await),
            }
        }
        all
    }
}

/// What has succeeded is not durable, but a flow that starts afresh has a new gate.
impl Sink for Gate {
    async fn tails(&self, keys: &[Key]) -> Vec<Outcome<Tail>> {
        let ours = Vec::from_iter(keys.iter().map(|key| self.of_holding(key, |queue| queue.tail)));
        let others = keys.iter().zip(&ours).filter(|(_, ours)| ours.is_none());
        let others = Vec::from_iter(others.map(|(key, _)| key.clone()));
        let tails =
            self.target.tails(&others).await.into_iter().zip(self.target.ends_now(&others, true).await);
        let attach = |(key, (tail, stable)): (Key, (Outcome<Tail>, Outcome<Offset>))| async move {
            let tail = tail?;
            let has_open = stable? < tail.bounds.end;
            let open = if has_open { self.target.open_transactions(&key).await? } else { Vec::new() };
            self.held().queues.insert(key, Queue::new(tail, open));
            Ok(tail)
        };
        let mut theirs = crate::at_once(others.into_iter().zip(tails), attach).await.into_iter();
        ours.into_iter().filter_map(|ours| ours.map(Ok).or_else(|| theirs.next())).collect()
    }

    async fn write(&self, pieces: &[Piece]) -> Vec<Outcome<()>> {
        let keys = Vec::from_iter(pieces.iter().map(|it| it.key.clone()));
        if let Err(error) = self.note_gaps(pieces).await.and(self.inherit_flaws(&keys).await) {
            return vec![Err(format!("{error:#}")); pieces.len()];
        }
        let give_up = Instant::now() + DRAINING;
        let is_draining = |Piece { key, .. }: &Piece| {
            let held = self.held();
            held.unguarded.contains(&key.topic.copy_id)
                && held.queues.get(key).is_some_and(|it| !it.is_empty())
        };
        while pieces.iter().any(is_draining) && Instant::now() < give_up {
            sleep(TICK).await;
        }

        let parted = self.part(pieces);
        let fronts = Vec::from_iter(pieces.iter().zip(&parted).filter_map(|(piece, parted)| {
            let batches = parted.as_ref().ok().map(|(front, _)| front.clone()).filter(|it| !it.is_empty())?;
            Some(Piece { key: piece.key.clone(), batches, ..*piece })
        }));
        let mut outcomes = self.target.write(&fronts).await.into_iter();
        let Held { queues, round, .. } = &mut *self.held();
        let outcomes = pieces.iter().zip(parted).map(|(Piece { key, from, .. }, parted)| {
            let (front, rest) = parted?;
            let queue =
                queues.get_mut(key).filter(|it| it.tail.bounds.end == *from).ok_or("the copy has moved");
            if front.is_empty() {
                queue?.hold(rest, *round);
            } else {
                outcomes.next().expect("each has an outcome")?;
                let queue = queue?;
                queue.pass(&front, *round);
                queue.hold(rest, *round);
            }
            Ok(())
        });
        outcomes.collect()
    }

    async fn has_open_transaction(&self, key: &Key, end: Offset) -> Outcome<bool> {
        match self.of_holding(key, |queue| !queue.open.is_empty()) {
            Some(has_any) => Ok(has_any),
            None => self.target.has_open_transaction(key, end).await,
        }
    }

    async fn note_hole(&self, Key { topic, .. }: &Key) -> Outcome<()> {
        let words = format!(
            "the source deleted records of {} before they were copied, and what was made of them may be lacking too",
            topic.text
        );
        let noting = self.passing.note(&self.target, Doubt::Hole, [(topic.copy_id, words)].into());
        noting.await.map_err(|error| format!("{error:#}"))
    }

    /// Markers need not wait for the sake of records that are about to be deleted.
    async fn raise_starts(&self, starts: &[(Key, Offset)]) -> Vec<Outcome<()>> {
        self.write_held(starts).await;
        self.target.raise_starts(starts).await
    }
}
