//! The target as a mirror's flow sees it. The [`Writer`] sends each piece into its copy, or into that one's stage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use shoal_base::{LeaderEpoch, Offset, Skip};
use shoal_cuts::{Entry, Place, Route, Tails, Writer};
use shoal_metadata::Fact;
use tokio::sync::Notify;
use uuid::Uuid;

use crate::cluster::Staged;
use crate::ends::{
    Bounds, Cursor, Fetched, Key, Limits, Located, Open, Outcome, Piece, Sink, Source, Tail, is_stand_in,
};

pub(crate) const MADE_UP: &str =
    "has a tombstone that was made up since the last cut, so a transaction may be here in part";
const GONE: &str = "its copy has been deleted or promoted";
const OF_A_DRILL: &str = "the source is a standby, and may have taken these records in a drill";
pub(crate) const LOST: &str =
    "the copy has lost records that its stage does not have: delete the copy, and mirror the topic again";

pub(crate) struct Intake {
    pub staged: Staged,
    writer: Mutex<Writer>,
    /// As the [plans](crate::plan::Plan::barred_epochs) have told them. The deletion of a drill's topic lifts none.
    barred_epochs: Mutex<BTreeMap<Uuid, Option<LeaderEpoch>>>,
    /// A stage has more for its copy.
    pub has_more: Notify,
    /// The partitions with a made-up tombstone that no cut has passed, each with the end of its piece.
    ///
    /// Such a tombstone is a plain record, and may stand for a part of a transaction whose other markers no cut covers. No
    /// forced promotion could abort it, so it is a flaw until a cut is done.
    pub made_up: tokio::sync::Mutex<BTreeMap<Key, Offset>>,
}

pub(super) fn place_of(key: &Key) -> Place {
    Place { topic: key.topic.source_id, index: key.index }
}

pub(super) fn flaw_of(key: &Key, has_made_up: bool) -> Fact {
    let words = format!("{key} {MADE_UP}");
    Fact::Flaw { topic: key.topic.copy_id, index: key.index as u32, words: has_made_up.then_some(words) }
}

impl Intake {
    pub fn new(staged: Staged, writer: Writer) -> Arc<Self> {
        let (barred_epochs, has_more, made_up) = Default::default();
        Arc::new(Self { staged, writer: writer.into(), barred_epochs, has_more, made_up })
    }

    pub fn barred_epochs(&self) -> MutexGuard<'_, BTreeMap<Uuid, Option<LeaderEpoch>>> {
        self.barred_epochs.lock().expect("nobody panics with the lock")
    }

    pub fn writer(&self) -> MutexGuard<'_, Writer> {
        self.writer.lock().expect("nobody panics with the lock")
    }

    /// `None` if the key's copy has been replaced since, so that the news is of no use.
    pub fn tell<T>(&self, key: &Key, news: impl FnOnce(&mut Writer, Place) -> T) -> Option<T> {
        let (mut writer, place) = (self.writer(), place_of(key));
        (writer.copy_of(place) == Some(key.topic.copy_id)).then(|| news(&mut writer, place))
    }

    /// A cut with these ends is done.
    pub async fn settle_made_up(&self, ends: &BTreeMap<Place, Offset>) -> Result<()> {
        let mut made_up = self.made_up.lock().await;
        let passed = made_up.iter().filter(|&(key, end)| ends.get(&place_of(key)) >= Some(end));
        let passed = Vec::from_iter(passed.map(|(key, _)| key.clone()));
        self.staged.cluster.note_facts(passed.iter().map(|key| flaw_of(key, false)).collect()).await?;
        made_up.retain(|key, _| !passed.contains(key));
        Ok(())
    }

    /// These partitions are about to use their stages for the first time.
    async fn make_stages(&self, keys: &[&Key]) -> Result<()> {
        let target = &self.staged.cluster;
        let lacking = BTreeSet::from_iter(
            keys.iter().filter(|it| self.staged.stage_of(it).is_none()).map(|it| it.topic.copy_id),
        );
        let made = crate::at_once(Vec::from_iter(lacking), |copy| target.make_stage(copy)).await;
        if !made.is_empty() {
            self.staged.learn(&target.mirrored().await?);
        }
        target.locate_all(&Vec::from_iter(keys.iter().filter_map(|it| self.staged.stage_of(it)))).await?;
        made.into_iter().collect()
    }

    fn route(&self, Piece { key, from, batches, is_thinned }: &Piece) -> Outcome<Route> {
        let barred = self.barred_epochs().get(&key.topic.source_id).copied().flatten();
        if barred.is_some_and(|first| {
            batches.headers().any(|it| first <= it.leader_epoch() && !Skip::is_placeholder(it))
        }) {
            return Err(OF_A_DRILL.into());
        }
        let has_gap = *is_thinned || batches.has_gaps(*from) || batches.headers().any(is_stand_in);
        let entries = batches.each().filter_map(Entry::of).collect();
        let route = self.tell(key, |writer, place| {
            writer.route(shoal_cuts::Piece { place, from: *from, has_gap, entries })
        });
        route.flatten().ok_or(GONE.into())
    }
}

impl Source for Intake {
    async fn locate(&self, keys: &[Key]) -> Vec<Outcome<Located>> {
        self.staged.locate(keys).await
    }

    async fn read(&self, cursors: &[Cursor], limits: Limits) -> Vec<Outcome<Fetched>> {
        self.staged.read(cursors, limits).await
    }

    async fn open_transactions(&self, key: &Key) -> Outcome<Vec<Open>> {
        self.staged.open_transactions(key).await
    }
}

impl Sink for Intake {
    async fn tails(&self, keys: &[Key]) -> Vec<Outcome<Tail>> {
        // The stage comes first, since what is trimmed from it is in the copy by then.
        let target = &self.staged.cluster;
        let stages = self.staged.ask_stages(keys, |stages| async move { target.tails(&stages).await }).await;
        let attach = async |key: &Key, stage: Outcome<Option<Tail>>, copy: Outcome<Tail>| {
            let (stage, copy) = (stage?.unwrap_or_default(), copy?);
            let Bounds { start: copy_start, end: copy_end } = copy.bounds;
            let Bounds { start: stage_start, end: stage_end } = stage.bounds;
            if self.staged.end_of_hole(key, copy_end, stage.bounds).await?.is_some() {
                return Err(LOST.into());
            }
            self.tell(key, |it, place| {
                it.handle_attached(place, Tails { copy_start, copy_end, stage_start, stage_end })
            });
            let longer = if copy_end < stage_end { stage } else { copy };
            Ok(Tail { bounds: Bounds { start: copy_start, ..longer.bounds }, ..longer })
        };
        let mut tails = Vec::new();
        for ((key, stage), copy) in keys.iter().zip(stages).zip(target.tails(keys).await) {
            tails.push(attach(key, stage, copy).await);
        }
        self.has_more.notify_one();
        tails
    }

    async fn write(&self, pieces: &[Piece]) -> Vec<Outcome<()>> {
        const FIRST: Outcome<Route> = Ok(Route::Stage { log_end: 0 });
        let routes = Vec::from_iter(pieces.iter().map(|it| self.route(it)));
        let first = Vec::from_iter(
            pieces.iter().zip(&routes).filter(|(_, route)| **route == FIRST).map(|(it, _)| &it.key),
        );
        let failure = if first.is_empty() { None } else { self.make_stages(&first).await.err() };
        let mut routed = Vec::new();
        let routes = Vec::from_iter(pieces.iter().zip(routes).map(|(piece, route)| {
            routed.push(match route.clone()? {
                Route::Copy => piece.clone(),
                Route::Stage { log_end } => {
                    let why = || failure.as_ref().map_or(GONE.into(), |error| format!("{error:#}"));
                    Piece {
                        key: self.staged.stage_of(&piece.key).ok_or_else(why)?,
                        from: log_end,
                        ..piece.clone()
                    }
                }
            });
            route
        }));
        let mut written = self.staged.cluster.write(&routed).await.into_iter();
        let outcomes = pieces.iter().zip(routes).map(|(Piece { key, batches, .. }, route)| {
            let (route, end) = (route?, batches.end().expect("a piece has a batch"));
            written.next().expect("each that was routed has an outcome")?;
            self.tell(key, |writer, place| writer.handle_stored(place, route, end));
            (route != Route::Copy).then(|| self.has_more.notify_one());
            Ok(())
        });
        outcomes.collect()
    }

    async fn has_open_transaction(&self, key: &Key, end: Offset) -> Outcome<bool> {
        Ok(self.open_transactions(key).await?.iter().any(|it| it.offsets.start < end))
    }

    async fn note_made_up(&self, Piece { key, batches, .. }: &Piece) -> Outcome<()> {
        let mut made_up = self.made_up.lock().await;
        if !made_up.contains_key(key) {
            self.staged
                .cluster
                .note_facts(vec![flaw_of(key, true)])
                .await
                .map_err(|error| format!("{error:#}"))?;
        }
        made_up.insert(key.clone(), batches.end().expect("a piece has a batch"));
        Ok(())
    }

    /// A flow asks for this only for a copy that is empty. Its start waits for a cut, like every other.
    async fn raise_starts(&self, starts: &[(Key, Offset)]) -> Vec<Outcome<()>> {
        vec![Ok(()); starts.len()]
    }
}
