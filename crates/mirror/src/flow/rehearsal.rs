//! Finds the partitions in which a flow would stop until a person has acted. It takes a flow's first steps, and writes nothing.

use std::sync::Arc;
use std::time::Duration;

use shoal_base::Offset;

use super::lane::{PARTED, Track};
use super::outcomes::NO_ROOM;
use super::skips::GIVEN_UP;
use super::{Partition, SHORTER, join};
use crate::ends::{Cursor, Fetched, Key, Limits, Located, Open, Outcome, Piece, Sink, Source, Tail};

const STOPS: [&str; 4] = [SHORTER, PARTED, NO_ROOM, GIVEN_UP];
const LIMITS: Limits = Limits { bytes: 256 << 10, wait: Duration::from_millis(500), only_committed: false };
const PARTITIONS_A_READ: usize = 200;
/// A cold read or a quota may leave an answer empty.
const MOST_EMPTY_ANSWERS: usize = 10;

/// Gives for each why it would stop, if it would.
pub async fn stops(
    source: &impl Source,
    sink: &Arc<impl Sink>,
    keys: &[Key],
) -> Vec<Outcome<Option<String>>> {
    let sink = &Untouched(sink.clone());
    let outcomes = crate::at_once(keys.chunks(PARTITIONS_A_READ), |keys| rehearse(source, sink, keys)).await;
    let sort = |outcome: Outcome<()>| match outcome {
        Err(words) if STOPS.iter().any(|stop| words.starts_with(stop)) => Ok(Some(words)),
        outcome => outcome.map(|()| None),
    };
    outcomes.into_iter().flatten().map(sort).collect()
}

async fn rehearse(source: &impl Source, sink: &impl Sink, keys: &[Key]) -> Vec<Outcome<()>> {
    let (tails, located) = (sink.tails(keys).await, source.locate(keys).await);
    let (mut outcomes, mut tracks) = (Vec::new(), Vec::new());
    for (at, (tail, located)) in tails.into_iter().zip(located).enumerate() {
        let mut track = Track::new(Partition::new(&keys[at]));
        outcomes.push(tail.and_then(|tail| join(&track.partition, tail, located?)).map(|(tail, located)| {
            track.begin(tail, located);
            tracks.push((at, track));
        }));
    }
    let mut empty_answers = 0;
    loop {
        tracks.retain(|(_, track)| track.cursor().offset < track.cursor().end);
        if tracks.is_empty() || empty_answers == MOST_EMPTY_ANSWERS {
            tracks.iter().for_each(|&(at, _)| outcomes[at] = Err("the source gives no record".into()));
            return outcomes;
        }
        let read = source.read(&Vec::from_iter(tracks.iter().map(|(_, it)| it.cursor())), LIMITS).await;
        empty_answers += usize::from(read.iter().flatten().all(|it| it.batches.is_empty()));
        for ((at, mut track), fetched) in std::mem::take(&mut tracks).into_iter().zip(read) {
            match async { track.advance(source, sink, fetched?).await }.await {
                Ok(None) => tracks.push((at, track)),
                outcome => outcomes[at] = outcome.map(drop),
            }
        }
    }
}

/// A sink that takes every change, and makes none.
struct Untouched<S>(Arc<S>);

impl<S: Sink> Source for Untouched<S> {
    async fn open_transactions(&self, key: &Key) -> Outcome<Vec<Open>> {
        self.0.open_transactions(key).await
    }

    async fn locate(&self, keys: &[Key]) -> Vec<Outcome<Located>> {
        self.0.locate(keys).await
    }

    async fn read(&self, cursors: &[Cursor], limits: Limits) -> Vec<Outcome<Fetched>> {
        self.0.read(cursors, limits).await
    }
}

impl<S: Sink> Sink for Untouched<S> {
    const GETS_MISSED_TOMBSTONES: bool = false;

    async fn tails(&self, keys: &[Key]) -> Vec<Outcome<Tail>> {
        self.0.tails(keys).await
    }

    async fn write(&self, pieces: &[Piece]) -> Vec<Outcome<()>> {
        vec![Ok(()); pieces.len()]
    }

    async fn has_open_transaction(&self, key: &Key, end: Offset) -> Outcome<bool> {
        self.0.has_open_transaction(key, end).await
    }

    async fn raise_starts(&self, starts: &[(Key, Offset)]) -> Vec<Outcome<()>> {
        vec![Ok(()); starts.len()]
    }
}
