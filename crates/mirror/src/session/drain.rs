//! Moves batches from the stages into their copies.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use shoal_base::Offset;
use shoal_cuts::{Entry, Route};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Session;
use super::intake::{Intake, place_of};
use crate::cluster::Staged;
use crate::ends::{Batches, Cursor, Key, Limits, Outcome, Piece, Sink, Source};

const LIMITS: Limits = Limits { bytes: 8 << 20, wait: Duration::from_millis(500), only_committed: false };
/// With [`LIMITS`], this bounds the memory. A slow leader holds up only the partitions that share a move with its own.
const MOST_MOVES: usize = 16;
pub(crate) const PARTITIONS_A_MOVE: usize = 64;
/// Each look goes over all partitions.
const BETWEEN_LOOKS: Duration = Duration::from_millis(5);
const BACKOFF: Duration = Duration::from_millis(200);

impl Staged {
    /// Reads each stage at its copy's end, and writes into the copy what `admit` makes of that. Gives the copies' new ends.
    pub(crate) async fn drain(
        &self,
        ends: &[(Key, Offset)],
        admit: impl Fn(&Key, Batches) -> Batches,
    ) -> Vec<Outcome<Offset>> {
        let cursor = |(key, end): &(Key, _)| Cursor::at(self.stage_of(key).expect("it has batches"), *end);
        let read = self.cluster.read(&Vec::from_iter(ends.iter().map(cursor)), LIMITS).await;
        let pieces = Vec::from_iter(ends.iter().zip(read).map(|((key, from), fetched)| {
            Ok(Piece {
                key: key.clone(),
                from: *from,
                batches: admit(key, fetched?.batches),
                is_thinned: false,
            })
        }));
        let filled = Vec::from_iter(pieces.iter().flatten().filter(|it| !it.batches.is_empty()).cloned());
        let mut written = self.cluster.write(&filled).await.into_iter();
        let end_after = |piece: Outcome<Piece>| match piece.map(|it| (it.from, it.batches.end()))? {
            (_, Some(end)) => written.next().expect("each has an outcome").map(|()| end),
            (from, None) => Ok(from),
        };
        pieces.into_iter().map(end_after).collect()
    }
}

impl Session {
    pub(super) async fn keep_draining(&self) -> Infallible {
        let (mut moves, mut moving) = (JoinSet::new(), BTreeSet::new());
        loop {
            let due = Vec::from_iter(self.intake.writer().drainable().filter(|(it, _)| !moving.contains(it)));
            let due =
                Vec::from_iter(due.into_iter().filter_map(|(place, end)| Some((self.key_of(place)?, end))));
            let size =
                due.len().div_ceil(MOST_MOVES / 2).clamp(1, PARTITIONS_A_MOVE).max(due.len() / MOST_MOVES);
            for ends in due.chunks(size).take(MOST_MOVES - moves.len()) {
                moving.extend(ends.iter().map(|(key, _)| place_of(key)));
                moves.spawn(self.intake.clone().drain(ends.to_vec()));
            }
            tokio::select! {
                () = self.intake.has_more.notified() => sleep(BETWEEN_LOOKS).await,
                Some(moved) = moves.join_next() => {
                    for (key, trouble) in moved.expect("no task panics") {
                        moving.remove(&place_of(&key));
                        self.note_drain(key, trouble);
                    }
                }
            }
        }
    }
}

impl Intake {
    /// Gives each partition's trouble.
    async fn drain(self: Arc<Self>, ends: Vec<(Key, Offset)>) -> BTreeMap<Key, Option<String>> {
        let admit = |key: &Key, mut batches: Batches| {
            let entries = Vec::from_iter(batches.each().map(Entry::of));
            let mut admitted =
                0..self.tell(key, |it, place| it.admit(place, entries.into_iter())).unwrap_or(0);
            batches.take_while(|_| admitted.next().is_some())
        };
        let outcomes = self.staged.drain(&ends, admit).await;
        let mut outcomes = BTreeMap::from_iter(ends.into_iter().map(|(key, _)| key).zip(outcomes));
        let troubles = outcomes.iter().map(|(key, outcome)| (key.clone(), outcome.clone().err())).collect();
        // A leader has moved, or a write whose answer was lost has taken the copy further.
        let failed =
            Vec::from_iter(outcomes.iter().filter(|(_, it)| it.is_err()).map(|(key, _)| key.clone()));
        if !failed.is_empty() {
            sleep(BACKOFF).await;
            let target = &self.staged.cluster;
            _ = target
                .refresh(&Vec::from_iter(failed.iter().filter_map(|it| self.staged.stage_of(it))))
                .await;
            outcomes.extend(failed.iter().cloned().zip(target.ends_now(&failed, false).await));
        }
        for (key, end) in outcomes.iter().filter_map(|(key, end)| Some((key, *end.as_ref().ok()?))) {
            self.tell(key, |writer, place| writer.handle_stored(place, Route::Copy, end));
        }
        troubles
    }
}
