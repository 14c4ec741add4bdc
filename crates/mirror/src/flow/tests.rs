//! A flow between logs in memory, whose calls fail by turns.

mod overtaken;
mod tombstones;

use std::sync::atomic::AtomicU32;

use shoal_base::{Batch, Marker, ProducerEpoch, Sequence};
use shoal_records::{BatchBuilder, Codec, marker_batch};
use uuid::Uuid;

use super::*;
use crate::ends::{Batches, Cursor, Digest, Fetched, Limits, Name, Open};

/// One partition. A read gives two batches at most.
#[derive(Default)]
struct Memory {
    log: Mutex<Log>,
    /// Every call of so many does its work and then fails.
    fails_every: Option<u32>,
    calls: AtomicU32,
    is_compacted: bool,
    tombstone_life: Option<Duration>,
}

#[derive(Default)]
struct Log {
    batches: Vec<Batch>,
    bounds: Bounds,
    epoch: i32,
}

impl Memory {
    fn of(offsets: impl IntoIterator<Item = Offset>, value: &str) -> Arc<Self> {
        let memory = Self::default();
        offsets.into_iter().for_each(|offset| memory.push(offset, value));
        memory.into()
    }

    fn push(&self, offset: Offset, value: &str) {
        let mut builder = BatchBuilder::default();
        builder.push(0, None, Some(value.as_bytes()));
        let mut log = self.log();
        log.batches.push(builder.finish(Codec::None, None).place(offset, LeaderEpoch(0)));
        log.bounds.end = offset + 1;
    }

    fn log(&self) -> MutexGuard<'_, Log> {
        self.log.lock().unwrap()
    }

    fn answer<T>(&self, value: T) -> Outcome<T> {
        let call = self.calls.fetch_add(1, Relaxed);
        if self.fails_every.is_some_and(|every| call % every == 1) {
            Err("no answer".into())
        } else {
            Ok(value)
        }
    }
}

impl Source for Memory {
    async fn open_transactions(&self, _: &Key) -> Outcome<Vec<Open>> {
        let mut open = BTreeMap::new();
        for batch in self.log().batches.iter().map(Batch::header) {
            match batch.transactional_producer() {
                Some(_) if batch.aborts_all() => open.clear(),
                Some(producer) if batch.is_control() => _ = open.remove(&producer.id),
                Some(producer) => {
                    _ = open
                        .entry(producer.id)
                        .or_insert(Open { producer, offsets: batch.base_offset()..Offset::MAX })
                }
                None => {}
            }
        }
        self.answer(open.into_values().collect())
    }

    async fn tombstone_life(&self, _: &Key) -> Outcome<Option<Duration>> {
        self.answer(self.tombstone_life)
    }

    async fn locate(&self, _: &[Key]) -> Vec<Outcome<Located>> {
        let Log { bounds, epoch, .. } = *self.log();
        vec![self.answer(Located { server: 0, epoch, bounds })]
    }

    async fn read(&self, cursors: &[Cursor], _: Limits) -> Vec<Outcome<Fetched>> {
        sleep(TICK).await;
        let log = self.log();
        let read = |cursor: &Cursor| {
            if ![-1, log.epoch].contains(&cursor.epoch) || cursor.offset < log.bounds.start {
                return Err("it has moved on".to_owned());
            }
            let next = log.batches.iter().filter(|it| it.header().end_offset() > cursor.offset).take(2);
            let batches = Batches::verify(Vec::from_iter(next.map(|it| &it[..])).concat().into())?;
            self.answer(Fetched { batches, bounds: log.bounds, ..Fetched::default() })
        };
        cursors.iter().map(read).collect()
    }
}

impl Sink for Memory {
    async fn tails(&self, _: &[Key]) -> Vec<Outcome<Tail>> {
        let log = self.log();
        vec![
            self.answer(Tail {
                bounds: log.bounds,
                last: log.batches.last().map(|it| Digest::of(it.header())),
            }),
        ]
    }

    async fn write(&self, pieces: &[Piece]) -> Vec<Outcome<()>> {
        let write = |Piece { from, batches, .. }: &Piece| {
            let (mut log, mut batches) = (self.log(), batches.clone());
            assert_eq!(*from, log.bounds.end, "a flow that is alone never guesses wrong");
            // Compaction's gaps are judged by what a reader gets.
            let is_open = !self.is_compacted
                && log
                    .batches
                    .last()
                    .is_some_and(|it| it.header().is_transactional() && !it.header().is_control());
            assert!(
                !(is_open && batches.has_gaps(*from) && log.bounds.start < *from),
                "a later marker could end a transaction that the copy still has"
            );
            log.bounds.end = batches.end().unwrap();
            log.batches.extend(std::iter::from_fn(|| batches.pop_front()));
            self.answer(())
        };
        pieces.iter().map(write).collect()
    }

    async fn has_open_transaction(&self, _: &Key, _: Offset) -> Outcome<bool> {
        let log = self.log();
        let last = log.batches.iter().map(Batch::header).rfind(|it| it.is_transactional());
        self.answer(last.is_some_and(|it| !it.is_control()))
    }

    async fn raise_starts(&self, starts: &[(Key, Offset)]) -> Vec<Outcome<()>> {
        self.log().bounds.start = starts[0].1;
        vec![self.answer(())]
    }
}

fn keys() -> Vec<Key> {
    Name { text: "trips".into(), source_id: Uuid::nil(), copy_id: Uuid::nil() }.keys(1).collect()
}

fn keeping_flow(source: &Arc<Memory>, sink: &Arc<Memory>, goal: Option<Offset>) -> Flow {
    let flow = Flow::start(source.clone(), sink.clone());
    flow.copy(keys().into_iter().map(|key| (key, goal)));
    flow
}

/// It repeats every deletion at once.
fn flow(source: &Arc<Memory>, sink: &Arc<Memory>, goal: Option<Offset>) -> Flow {
    let flow = keeping_flow(source, sink, goal);
    flow.repeat(&Deletions::of(&keys(), [Offset::MAX]));
    flow
}

#[tokio::test(start_paused = true)]
async fn neither_time_nor_a_hole_makes_a_flow_delete() {
    for (start, end, hole_end) in [(5, 60, 0), (50, 50, 50), (50, 60, 50)] {
        let (source, sink) = (Memory::of(start..end, "first"), Memory::of(0..10, "first"));
        source.log().bounds = Bounds { start, end };
        let flow = keeping_flow(&source, &sink, Some(end));
        sleep(Duration::from_mins(70)).await;
        assert_eq!(sink.log().bounds, Bounds { start: 0, end });
        assert_eq!(flow.overtaking_deletions().start_of(&keys()[0]), hole_end);
        flow.repeat(&flow.seen_deletions());
        flow.finish(drop).await.unwrap();
        assert_eq!(sink.log().bounds, Bounds { start, end });
    }
}

#[tokio::test(start_paused = true)]
async fn a_hole_of_only_a_marker_has_room_for_an_abort() {
    let (source, sink) = (transactions("rm"), transactions("r"));
    source.log().bounds.start = 2;
    keeping_flow(&source, &sink, Some(2)).finish(drop).await.unwrap();
    let log = sink.log();
    assert!(log.batches[1].header().is_control() && log.bounds == Bounds { start: 0, end: 2 });
}

#[tokio::test(start_paused = true)]
async fn lost_answers_on_both_sides_store_nothing_twice() {
    for every in 3..9 {
        let failing = |every| Arc::new(Memory { fails_every: Some(every), ..Memory::default() });
        let (source, sink) = (failing(every + 1), failing(every));
        (5..40).filter(|offset| offset % 7 != 0).for_each(|offset| source.push(offset, "first"));
        source.log().bounds.start = 5;
        flow(&source, &sink, Some(40)).finish(drop).await.unwrap();
        assert_eq!(sink.log().batches, source.log().batches);
        assert_eq!(sink.log().bounds, Bounds { start: 5, end: 40 });
    }
}

#[tokio::test(start_paused = true)]
async fn a_source_that_has_lost_records_and_written_others_is_not_followed() {
    let (source, sink) = (Memory::of(0..10, "first"), Arc::<Memory>::default());
    let flow = flow(&source, &sink, None);
    sleep(PATIENCE).await;
    *source.log() = Log { epoch: 1, ..Log::default() };
    for (end, words) in [(8, "ends before its copy"), (10, "other records"), (20, "other records")] {
        let begin = source.log().bounds.end;
        (begin..end).for_each(|offset| source.push(offset, "second"));
        sleep(PATIENCE).await;
        assert!(flow.progress().troubles.keys().any(|it| it.contains(words)), "{:?}", flow.progress());
        assert_eq!(sink.log().batches, Memory::of(0..10, "first").log().batches);
    }
}

#[tokio::test(start_paused = true)]
async fn equal_ends_alone_are_no_finished_copy() {
    let (source, sink) = (Memory::of(0..10, "first"), Memory::of(0..10, "second"));
    let error = flow(&source, &sink, Some(10)).finish(drop).await.unwrap_err();
    assert!(error.to_string().contains("trips-0: the source has other records"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_retention_has_overtaken_starts_where_its_source_does_and_says_so() {
    for end in [50, 60] {
        let (source, sink) = (Memory::of(50..end, "first"), Memory::of(0..10, "first"));
        source.log().bounds = Bounds { start: 50, end };
        let flow = flow(&source, &sink, Some(end));
        flow.finish(drop).await.unwrap();
        assert_eq!((sink.log().bounds, flow.progress().missed), (Bounds { start: 50, end }, 40));
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_with_gaps_goes_on_to_the_records_that_may_have_made_them() {
    for (lacking, end) in [(3, 30), (-1, 10)] {
        let (source, sink) =
            (Memory::of((0..30).filter(|&it| it != lacking), "first"), Arc::<Memory>::default());
        flow(&source, &sink, Some(10)).finish(drop).await.unwrap();
        assert_eq!(sink.log().bounds.end, end);
    }
}

/// `r` is a record of a transaction, `m` its marker, and `-` was given up.
fn transactions(shape: &str) -> Arc<Memory> {
    let batches = shape.chars().zip(0..).map(|(kind, at)| match kind {
        'r' => {
            let mut builder = BatchBuilder::default();
            builder.push(0, None, Some(b"first"));
            let mut batch =
                builder.finish(Codec::None, Some(Sequence { producer: 7, epoch: 0, first: at, last: at }));
            batch.set_transactional();
            batch
        }
        'm' => {
            let producer = ProducerEpoch { id: 7, epoch: 0 };
            marker_batch(Marker { producer, number: at as u64, commits: true, coordinator_epoch: 0 }, 1)
        }
        _ => NewBatch::empty(),
    });
    let batches = batches.zip(0..).map(|(it, at)| it.place(at, LeaderEpoch(0))).collect();
    let log = Log { batches, bounds: Bounds { start: 0, end: shape.len() as Offset }, epoch: 0 };
    Arc::new(Memory { log: log.into(), ..Memory::default() })
}

#[tokio::test(start_paused = true)]
async fn a_copy_stops_where_a_marker_may_have_been_given_up_until_the_source_deletes_that() {
    for (shape, had, at) in [("r-rm", "", 1), ("rr-rm", "", 2), ("r-rm", "r", 1), ("-rm--r-rm", "", 6)] {
        let (source, sink, end) = (transactions(shape), transactions(had), shape.len() as Offset);
        let flow = flow(&source, &sink, Some(end));
        let error = flow.finish(drop).await.unwrap_err().to_string();
        let words = format!("trips-0: the source has given up records among offsets {at} to {at}");
        assert!(error.contains(&words), "{error}");
        assert_eq!(sink.log().bounds.end, at);

        source.log().bounds.start = at + 1;
        flow.finish(drop).await.unwrap();
        assert_eq!(sink.log().bounds, Bounds { start: at + 1, end });
    }
}

#[tokio::test(start_paused = true)]
async fn a_transaction_whose_marker_was_deleted_unseen_does_not_stay_open() {
    let (source, sink) = (transactions("rm"), transactions("r"));
    source.push(2, "plain");
    source.log().bounds.start = 2;
    flow(&source, &sink, Some(3)).finish(drop).await.unwrap();
    let log = sink.log();
    assert!(log.batches[1].header().is_control() && log.bounds == Bounds { start: 2, end: 3 });
}

#[tokio::test(start_paused = true)]
async fn a_copy_ends_just_at_its_goal_unless_a_gap_reaches_that() {
    for (lacking, end) in [(8, 30), (9, 9), (-1, 9)] {
        let (source, sink) =
            (Memory::of((0..30).filter(|&it| it != lacking), "first"), Arc::<Memory>::default());
        flow(&source, &sink, Some(9)).finish(drop).await.unwrap();
        assert_eq!(sink.log().bounds.end, end);
    }
}
