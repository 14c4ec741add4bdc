//! Moves the batches of many partitions from a source to a sink.
//!
//! A partition is *attached* by asking the sink where it ends and the source where it is. It then rides in a [lane](lane)
//! until anything goes wrong, whereupon it is dropped and attached again. So a crash, a new leader on either side and a
//! lost answer all take the one path that every start takes.

mod deletions;
mod lane;
mod outcomes;
mod probe;
pub mod rehearsal;
mod skips;
#[cfg(test)]
mod tests;
mod tombstones;

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, bail};
use serde::Serialize;
use shoal_base::{LeaderEpoch, NewBatch, Offset};
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

pub use self::deletions::Deletions;
use self::lane::Track;
pub(crate) use self::outcomes::stand_in;
pub(crate) use self::probe::Probe;
use crate::ends::{Bounds, Key, Located, Outcome, Piece, Sink, Source, Tail, is_stand_in};

const TICK: Duration = Duration::from_millis(50);
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const LAST_BACKOFF: Duration = Duration::from_secs(2);
/// A failover is over by then, and is no news.
pub(crate) const LASTING: Duration = Duration::from_secs(5);
/// For a copy that is to end, without any progress.
pub(crate) const PATIENCE: Duration = Duration::from_secs(45);
/// A broker answers one request of a connection at a time, and a connection over a long link is only as fast as its window.
const LANES_A_SERVER: usize = 8;
/// Beyond this a server gets only one.
const ENOUGH_LANES: usize = 48;
const SHORTER: &str = "the source ends before its copy does, so it has lost records that the copy has";

#[derive(Clone, Debug, Default, Serialize)]
pub struct Progress {
    pub partitions: usize,
    /// Those of which the lag is not known yet.
    pub unattached: usize,
    /// In offsets, which compaction may have emptied.
    pub lag: u64,
    pub bytes: u64,
    /// Offsets that the source deleted before they were copied.
    pub missed: u64,
    /// Those that have lasted, each with its partitions.
    pub troubles: BTreeMap<String, Vec<String>>,
}

/// It stops when it is dropped.
pub struct Flow {
    board: Arc<Board>,
    _supervisor: JoinSet<()>,
}

#[derive(Default)]
struct Board {
    partitions: Mutex<BTreeMap<Key, Arc<Partition>>>,
    bytes: AtomicU64,
    /// Those whose rounds are full.
    busy_lanes: AtomicUsize,
    new_goals: Notify,
}

struct Partition {
    key: Key,
    state: Mutex<State>,
    /// The bytes that have been [read again](probe).
    probed: AtomicU64,
}

#[derive(Default)]
struct State {
    /// `None` follows the source for ever.
    goal: Option<Offset>,
    is_unwanted: bool,
    /// It is being attached, or has a track.
    is_attached: bool,
    source: Bounds,
    copied: Option<Bounds>,
    /// The source's leader epoch in which it was seen to hold what the sink ends with, since it was last attached.
    joined_in: Option<i32>,
    /// The sink's start rises no further.
    allowed_start: Offset,
    /// The source has deleted records before this that the sink never got.
    hole_end: Offset,
    missed: u64,
    /// Where the source ended when the sink first got a piece that [may lack a tombstone](Piece::may_lack_a_tombstone).
    doubted_until: Option<Offset>,
    copying: Attempts,
    is_raising_start: bool,
    raising_start: Attempts,
}

#[derive(Default)]
struct Attempts {
    /// Since when they have failed, and how the last did.
    failure: Option<(Instant, String)>,
    next: Option<Instant>,
}

impl Attempts {
    fn note(&mut self, outcome: Outcome<()>) {
        let now = Instant::now();
        let since = self.failure.as_ref().map_or(now, |&(since, _)| since);
        self.next = outcome.is_err().then(|| now + ((now - since) / 2).clamp(FIRST_BACKOFF, LAST_BACKOFF));
        self.failure = outcome.err().map(|words| (since, words));
    }

    fn is_due(&self) -> bool {
        self.next.is_none_or(|next| next <= Instant::now())
    }
}

impl Partition {
    fn new(key: &Key) -> Arc<Self> {
        Arc::new(Self { key: key.clone(), state: Mutex::default(), probed: AtomicU64::new(0) })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nobody panics with the lock")
    }
}

impl State {
    fn has_reached_goal(&self) -> bool {
        self.joined_in.is_some()
            && self.goal.zip(self.copied).is_some_and(|(goal, copied)| copied.end >= goal)
    }

    fn is_finished(&self) -> bool {
        self.has_reached_goal() && self.due_start().is_none()
    }

    fn due_start(&self) -> Option<Offset> {
        let Bounds { start, end } = self.copied.filter(|_| self.joined_in.is_some())?;
        Some(self.wanted_start()).filter(|&theirs| start < theirs && theirs <= end)
    }

    fn wanted_start(&self) -> Offset {
        self.source.start.min(self.allowed_start)
    }

    fn allow_start(&mut self, start: Offset) {
        self.allowed_start = self.allowed_start.max(start);
    }

    fn join(&mut self, epoch: i32) {
        self.joined_in = Some(epoch);
    }

    fn trouble(&self) -> Option<&(Instant, String)> {
        self.copying.failure.as_ref().or(self.raising_start.failure.as_ref())
    }
}

impl Flow {
    /// The sink deletes only what it is told to [repeat](Self::repeat).
    pub fn start(source: Arc<impl Source>, sink: Arc<impl Sink>) -> Self {
        let (board, mut supervisor) = (Arc::<Board>::default(), JoinSet::new());
        supervisor.spawn(supervise(board.clone(), source, sink));
        Self { board, _supervisor: supervisor }
    }

    /// These partitions and no others, each up to an offset or for ever.
    pub fn copy(&self, goals: impl IntoIterator<Item = (Key, Option<Offset>)>) {
        let mut partitions = self.board.partitions.lock().expect("nobody panics with the lock");
        let mut before = std::mem::take(&mut *partitions);
        for (key, goal) in goals {
            let partition = before.remove(&key).unwrap_or_else(|| Partition::new(&key));
            partition.state().goal = goal;
            partitions.insert(key, partition);
        }
        before.values().for_each(|partition| partition.state().is_unwanted = true);
        self.board.new_goals.notify_one();
    }

    /// The partitions whose sources have been seen to hold what the sink ends with, each with the source's leader epoch then.
    pub fn joined(&self) -> impl Iterator<Item = (Key, i32)> {
        self.board.all().into_iter().filter_map(|it| Some((it.key.clone(), it.state().joined_in?)))
    }

    /// As far as the flow has seen them.
    pub fn source_ends(&self) -> impl Iterator<Item = (Key, Offset)> {
        self.board.all().into_iter().map(|it| (it.key.clone(), it.state().source.end))
    }

    /// The bytes that partitions without a trouble have [read again](probe).
    pub fn probed(&self) -> u64 {
        let untroubled = self.board.all().into_iter().filter(|it| it.state().trouble().is_none());
        untroubled.map(|it| it.probed.load(Relaxed)).sum()
    }

    pub fn progress(&self) -> Progress {
        let mut progress = Progress { bytes: self.board.bytes.load(Relaxed), ..Progress::default() };
        for partition in self.board.all() {
            let state = partition.state();
            let copied = state.copied.unwrap_or_default().end.max(state.source.start);
            progress.partitions += 1;
            progress.unattached += usize::from(state.joined_in.is_none() || state.copying.failure.is_some());
            progress.lag += (state.goal.unwrap_or(state.source.end) - copied).max(0) as u64;
            progress.missed += state.missed;
            if let Some((_, words)) = state.trouble().filter(|(since, _)| since.elapsed() >= LASTING) {
                progress.troubles.entry(words.clone()).or_default().push(partition.key.to_string());
            }
        }
        progress
    }

    /// The partitions that may have missed a tombstone since the last call. One that follows for ever first passes those gaps.
    pub fn take_doubts(&self) -> Vec<Key> {
        let is_doubted = |partition: &Arc<Partition>| {
            let mut state = partition.state();
            let reached =
                if state.goal.is_some() { Offset::MAX } else { state.copied.unwrap_or_default().end };
            state.doubted_until.take_if(|until| *until <= reached).is_some()
        };
        self.board.all().into_iter().filter(is_doubted).map(|it| it.key.clone()).collect()
    }

    /// The partitions for which [`Self::finish`] waits.
    pub fn unfinished(&self) -> Vec<Key> {
        self.board.all().into_iter().filter(|it| !it.state().is_finished()).map(|it| it.key.clone()).collect()
    }

    /// Waits until every partition has reached its goal, and has deleted what it may.
    pub async fn finish(&self, mut report: impl FnMut(Progress)) -> Result<()> {
        let (mut best, mut probed, mut since) = ((0, u64::MAX, usize::MAX), 0, Instant::now());
        loop {
            let mut left = self.board.all();
            left.retain(|partition| !partition.state().is_finished());
            let progress = self.progress();
            let probing = self.probed();
            if std::mem::replace(&mut probed, probing) < probing {
                since = Instant::now();
            }
            let reached = (progress.bytes, progress.lag, left.len());
            report(progress);
            let Some(first) = left.iter().find(|it| it.state().trouble().is_some()).or(left.first()) else {
                return Ok(());
            };
            if reached.0 > best.0 || reached.1 < best.1 || reached.2 < best.2 {
                (best, since) = (reached, Instant::now());
            } else if since.elapsed() > PATIENCE {
                let trouble = first.state().trouble().map(|(_, words)| words.clone());
                let trouble =
                    trouble.unwrap_or("the source gives no record where it says that it has some".into());
                bail!("cannot copy {}: {trouble}", crate::mirror::first_and_count(&first.key, left.len()));
            }
            sleep(TICK).await;
        }
    }
}

impl Board {
    fn all(&self) -> Vec<Arc<Partition>> {
        self.partitions.lock().expect("nobody panics with the lock").values().cloned().collect()
    }
}

async fn supervise(board: Arc<Board>, source: Arc<impl Source>, sink: Arc<impl Sink>) {
    let mut lanes = HashMap::<i32, Vec<UnboundedSender<Track>>>::new();
    let (mut attaching, mut tasks, mut lane_count) = (JoinSet::new(), JoinSet::new(), 0);
    loop {
        let (mut detached, mut starts) = (Vec::new(), Vec::new());
        for partition in board.all() {
            let mut state = partition.state();
            if !state.is_attached && !state.has_reached_goal() && state.copying.is_due() {
                state.is_attached = true;
                detached.push(Track::new(partition.clone()));
            }
            if let Some(start) =
                state.due_start().filter(|_| !state.is_raising_start && state.raising_start.is_due())
            {
                state.is_raising_start = true;
                starts.push((partition.clone(), start));
            }
        }
        if !detached.is_empty() {
            attaching.spawn(attach(detached, source.clone(), sink.clone()));
        }
        if !starts.is_empty() {
            tasks.spawn(raise_starts(starts, sink.clone()));
        }
        tokio::select! {
            () = sleep(TICK) => {}
            () = board.new_goals.notified() => {}
            Some(ended) = tasks.join_next() => ended.expect("no task panics"),
            Some(attached) = attaching.join_next() => {
                for (server, track) in attached.expect("no task panics") {
                    let its = lanes.entry(server).or_default();
                    if its.is_empty() || its.len() < LANES_A_SERVER && lane_count < ENOUGH_LANES {
                        let (sender, arrivals) = unbounded_channel();
                        tasks.spawn(lane::run(board.clone(), source.clone(), sink.clone(), arrivals));
                        lane_count += 1;
                        its.insert(0, sender);
                    }
                    _ = its[0].send(track);
                    its.rotate_left(1);
                }
            }
        }
    }
}

/// Gives those that can go on, each with its server.
async fn attach(tracks: Vec<Track>, source: Arc<impl Source>, sink: Arc<impl Sink>) -> Vec<(i32, Track)> {
    let keys = Vec::from_iter(tracks.iter().map(|track| track.partition.key.clone()));
    // In this order the source has all that the sink has, even while another mirror is at work.
    let tails = sink.tails(&keys).await;
    let located = source.locate(&keys).await;
    let (mut attached, mut emptied) = (Vec::new(), Vec::new());
    for ((mut track, tail), located) in tracks.into_iter().zip(tails).zip(located) {
        match tail.and_then(|tail| join(&track.partition, tail, located?)) {
            Ok((tail, Located { bounds: Bounds { start, end }, .. }))
                if start == end && tail.bounds.end < end =>
            {
                // The source has deleted all that it had, and only a batch can move a log's end.
                let batches = NewBatch::empty().place(end - 1, LeaderEpoch(0)).into();
                let piece = Piece {
                    key: track.partition.key.clone(),
                    from: tail.bounds.end,
                    batches,
                    is_thinned: false,
                };
                match skips::prepare(&*sink, piece, start).await {
                    Ok(piece) => emptied.push((piece, track)),
                    Err(words) => track.partition.state().copying.note(Err(words)),
                }
            }
            Ok((tail, located)) => {
                track.begin(tail, located);
                attached.push((located.server, track));
            }
            Err(words) => track.partition.state().copying.note(Err(words)),
        }
    }
    let (pieces, tracks): (Vec<_>, Vec<_>) = emptied.into_iter().unzip();
    for ((piece, track), outcome) in pieces.iter().zip(tracks).zip(sink.write(&pieces).await) {
        track.partition.state().note_written(piece, outcome);
    }
    attached
}

fn join(partition: &Partition, tail: Tail, located: Located) -> Outcome<(Tail, Located)> {
    let mut state = partition.state();
    (state.source, state.copied, state.joined_in) = (located.bounds, Some(tail.bounds), None);
    if located.bounds.end < tail.bounds.end {
        return Err(SHORTER.into());
    }
    if tail.bounds.end < located.bounds.start {
        state.hole_end = located.bounds.start;
    }
    // That deletes nothing.
    if tail.bounds.start == tail.bounds.end {
        state.allow_start(located.bounds.start);
    }
    Ok((tail, located))
}

impl State {
    fn note_written(&mut self, piece: &Piece, outcome: Outcome<()>) {
        if piece.may_lack_a_tombstone() {
            self.doubted_until.get_or_insert(self.source.end);
        }
        if let (Ok(()), Some(copied), Some(end)) = (&outcome, &mut self.copied, piece.batches.end()) {
            let first =
                piece.batches.headers().find(|&it| !is_stand_in(it)).filter(|it| it.record_count() > 0);
            let deleted_until = first.map_or(end, |it| it.base_offset()).min(self.source.start);
            self.missed += if piece.from > 0 { (deleted_until - piece.from).max(0) as u64 } else { 0 };
            copied.end = end;
        }
        self.copying.note(outcome);
    }
}

async fn raise_starts(starts: Vec<(Arc<Partition>, Offset)>, sink: Arc<impl Sink>) {
    let asked = Vec::from_iter(starts.iter().map(|(partition, start)| (partition.key.clone(), *start)));
    for ((partition, start), outcome) in starts.into_iter().zip(sink.raise_starts(&asked).await) {
        let mut state = partition.state();
        if let (Ok(()), Some(copied)) = (&outcome, &mut state.copied) {
            copied.start = copied.start.max(start);
        }
        state.is_raising_start = false;
        state.raising_start.note(outcome);
    }
}
