//! Some partitions of one server. Each round reads their next batches while it writes those of the round before.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_base::{Offset, Skip};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::Instant;

use super::probe::Probe;
use super::tombstones::Tombstones;
use super::{Board, Partition, outcomes, skips};
use crate::ends::{Cursor, Density, Digest, Fetched, Limits, Located, Outcome, Piece, Sink, Source, Tail};

/// What all lanes read in a round. They hold about three times as much.
const BYTES_OF_ALL: usize = 128 << 20;
const MOST_BYTES: usize = 16 << 20;
const FIRST_BYTES: usize = 2 << 20;
const LEAST_BYTES: usize = 64 << 10;
/// Rounds grow while they take under half of this, and shrink if they take longer. So a narrow link times nothing out.
const LONGEST_ROUND: Duration = Duration::from_secs(3);
const LONG_POLL: Duration = Duration::from_millis(500);
pub(super) const PARTED: &str =
    "the source has other records than its copy at the same offsets, so it has lost some that the copy has";

/// A partition's place in a lane. When it is dropped, the partition is attached again.
pub(super) struct Track {
    pub partition: Arc<Partition>,
    epoch: i32,
    /// Of the sink, once it has all that has been read.
    end: Offset,
    read_at: Offset,
    /// The sink's last batch, until it has been compared with the source's.
    unchecked: Option<Digest>,
    density: Option<Density>,
    tombstones: Tombstones,
}

impl Drop for Track {
    fn drop(&mut self) {
        self.partition.state().is_attached = false;
    }
}

impl Track {
    pub fn new(partition: Arc<Partition>) -> Self {
        let tombstones = Tombstones::default();
        Self { partition, epoch: -1, end: 0, read_at: 0, unchecked: None, density: None, tombstones }
    }

    pub fn begin(&mut self, Tail { bounds, last }: Tail, source: Located) {
        (self.epoch, self.end) = (source.epoch, bounds.end);
        self.unchecked = last.filter(|last| last.end == bounds.end && source.bounds.start < bounds.end);
        self.read_at = source.bounds.start.max(bounds.end - Offset::from(self.unchecked.is_some()));
        self.tombstones = Tombstones::of_sink(bounds);
        if self.unchecked.is_none() {
            self.partition.state().join(self.epoch);
        }
    }

    pub fn cursor(&self) -> Cursor {
        let (key, end) = (self.partition.key.clone(), self.partition.state().source.end);
        Cursor { key, offset: self.read_at, epoch: self.epoch, end, density: self.density }
    }

    fn is_over(&self) -> bool {
        let state = self.partition.state();
        state.is_unwanted || self.unchecked.is_none() && state.goal.is_some_and(|goal| self.end >= goal)
    }

    /// Gives what to write next, if anything.
    pub async fn advance(
        &mut self,
        source: &impl Source,
        sink: &impl Sink,
        fetched: Fetched,
    ) -> Outcome<Option<Piece>> {
        let (partition, epoch) = (self.partition.clone(), self.epoch);
        let probe =
            |start| Probe { end: source, key: &partition.key, epoch, start, bytes: &partition.probed };
        let (start, copied) = {
            let state = partition.state();
            (state.source.start.max(fetched.bounds.start), state.copied.unwrap_or_default())
        };
        let lacks_our_last = fetched
            .batches
            .headers()
            .next()
            .is_some_and(|it| it.base_offset() >= self.end || it.record_count() == 0);
        if self.unchecked.is_some()
            && lacks_our_last
            && probe(start.max(copied.start)).has_parted_from(sink, self.end).await?
        {
            return Err(PARTED.into());
        }
        let Some(piece) = self.take(fetched)? else { return Ok(None) };
        if !skips::hole_before(&piece, start).is_empty() {
            partition.state().hole_end = start;
        }
        let piece = skips::prepare(sink, piece, start).await?;
        let end = partition.state().source.end;
        let piece = outcomes::mend(&probe(start), sink, piece, end).await?;
        let piece = self.tombstones.fill(&probe(start), sink, copied.start, piece).await?;
        self.end = piece.batches.end().expect("a piece has a batch");
        self.read_at = self.end;
        Ok(Some(piece))
    }

    /// Gives what is new to the sink, if anything is.
    fn take(&mut self, Fetched { mut batches, bounds, density, .. }: Fetched) -> Outcome<Option<Piece>> {
        let mut state = self.partition.state();
        state.source.start = state.source.start.max(bounds.start);
        state.source.end = state.source.end.max(bounds.end);
        if !batches.is_empty() {
            self.density = density;
            let held = batches.take_while(|it| it.base_offset() < self.end);
            // If the source has no batch there, compaction has removed it.
            if let Some(theirs) = held.headers().last().map(Digest::of)
                && self.unchecked.map_or(theirs.end > self.end, |ours| !ours.may_be(theirs))
            {
                return Err(PARTED.into());
            }
            (self.unchecked, self.read_at) = (None, self.read_at.max(self.end));
            state.join(self.epoch);
        }
        let mut batches = skips::until_next_skip(batches);
        if let Some(goal) = state.goal.map(|goal| goal.max(self.read_at + Offset::from(self.end < goal))) {
            let wanted = batches.clone().take_while(|it| it.base_offset() < goal);
            let ends_in_gap =
                wanted.bytes().len() < batches.bytes().len() && wanted.end().unwrap_or(self.read_at) < goal;
            // Compaction may have removed a key's value for one that lies beyond the goal.
            if ends_in_gap || wanted.has_gaps(self.read_at) {
                state.goal = Some(goal.max(state.source.end));
            } else {
                batches = wanted;
            }
        }
        let Some(end) = batches.end() else {
            if state.joined_in.is_some() && state.copied.is_some_and(|copied| copied.end >= state.source.end)
            {
                state.copying.note(Ok(()));
            }
            return Ok(None);
        };
        let is_thinned = batches.has_gaps(self.read_at) && !batches.headers().all(Skip::is_placeholder);
        self.read_at = end;
        Ok(Some(Piece {
            key: self.partition.key.clone(),
            from: mem::replace(&mut self.end, end),
            batches,
            is_thinned,
        }))
    }
}

pub(super) async fn run(
    board: Arc<Board>,
    source: Arc<impl Source>,
    sink: Arc<impl Sink>,
    mut arrivals: UnboundedReceiver<Track>,
) {
    // The pieces belong to the last of the tracks, in order.
    let (mut tracks, mut pieces, mut bytes) = (Vec::new(), Vec::new(), FIRST_BYTES);
    loop {
        let mut new = Vec::new();
        if tracks.is_empty() || !arrivals.is_empty() {
            arrivals.recv_many(&mut new, usize::MAX).await;
            tracks.splice(..0, new);
        }
        let is_read = Vec::from_iter(tracks.iter().map(|track| !track.is_over()));
        let cursors =
            tracks.iter().zip(&is_read).filter(|(_, is_read)| **is_read).map(|(track, _)| track.cursor());
        bytes =
            bytes.min(BYTES_OF_ALL / board.busy_lanes.load(Relaxed).max(1)).clamp(LEAST_BYTES, MOST_BYTES);
        let (cursors, began) = (Vec::from_iter(cursors), Instant::now());
        let writing = async {
            let outcomes = sink.write(&pieces).await;
            let failed = outcomes.iter().map(Result::is_err).collect::<Vec<_>>();
            for ((track, piece), outcome) in
                tracks[tracks.len() - pieces.len()..].iter().zip(&pieces).zip(outcomes)
            {
                board
                    .bytes
                    .fetch_add(outcome.as_ref().map_or(0, |()| piece.batches.bytes().len() as u64), Relaxed);
                track.partition.state().note_written(piece, outcome);
            }
            failed
        };
        let limits = Limits { bytes, wait: LONG_POLL, only_committed: false };
        let written: usize = pieces.iter().map(|piece| piece.batches.bytes().len()).sum();
        let is_busy = usize::from(written >= bytes / 4);
        board.busy_lanes.fetch_add(is_busy, Relaxed);
        let (read, failed) = tokio::join!(source.read(&cursors, limits), writing);
        board.busy_lanes.fetch_sub(is_busy, Relaxed);
        match began.elapsed() {
            took if took > LONGEST_ROUND => bytes /= 2,
            _ if is_busy == 0 => bytes = (bytes / 2).max(bytes.min(FIRST_BYTES)),
            took if took < LONGEST_ROUND / 2 => bytes *= 2,
            _ => {}
        }

        // Those that got something go last, so that all get their turn at a response's room.
        let failed = std::iter::repeat_n(false, tracks.len() - pieces.len()).chain(failed);
        let (mut read, mut served) = (read.into_iter(), Vec::new());
        pieces.clear();
        for ((mut track, is_read), has_failed) in mem::take(&mut tracks).into_iter().zip(is_read).zip(failed)
        {
            let Some(fetched) = is_read.then(|| read.next()).flatten().filter(|_| !has_failed) else {
                continue;
            };
            let taken = async { track.advance(&*source, &*sink, fetched?).await }.await;
            match taken {
                Ok(None) => tracks.push(track),
                Ok(Some(piece)) => {
                    pieces.push(piece);
                    served.push(track);
                }
                Err(words) => track.partition.state().copying.note(Err(words)),
            }
        }
        tracks.extend(served);
    }
}
