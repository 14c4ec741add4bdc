//! A seeded source has transactions, and compacts as eagerly as it may. Its copy is slow, loses answers and is killed.

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_records::{Records, marker_of, retain};

use super::*;

pub fn record(key: u8, value: Option<&[u8]>, producer: Option<i64>) -> NewBatch {
    let mut builder = BatchBuilder::default();
    builder.push(1, Some(&[key]), value);
    let mut batch = builder
        .finish(Codec::None, producer.map(|producer| Sequence { producer, epoch: 0, first: 0, last: 0 }));
    producer.inspect(|_| batch.set_transactional());
    batch
}

pub fn marker(id: i64, commits: bool) -> NewBatch {
    marker_batch(
        Marker { producer: ProducerEpoch { id, epoch: 0 }, number: 1, commits, coordinator_epoch: 0 },
        1,
    )
}

impl Log {
    pub fn append(&mut self, batch: NewBatch) {
        self.batches.push(batch.place(self.bounds.end, LeaderEpoch(0)));
        self.bounds.end += 1;
    }

    /// As a replica derives them: the keys of committed records by their offsets, each with whether it has a value, and the last stable offset.
    pub fn committed(&self) -> (BTreeMap<Offset, (u8, bool)>, Offset) {
        let (mut open, mut ended) = (BTreeMap::<_, Vec<&Batch>>::new(), Vec::new());
        for batch in &self.batches {
            match batch.header().transactional_producer() {
                None => ended.push(batch),
                Some(_) if batch.header().aborts_all() => open.clear(),
                Some(producer) if batch.header().is_control() => {
                    let commits = marker_of(batch).is_none_or(|it| it.commits);
                    ended.extend(open.remove(&producer.id).filter(|_| commits).into_iter().flatten());
                }
                Some(producer) => open.entry(producer.id).or_default().push(batch),
            }
        }
        let mut keys = BTreeMap::new();
        for mut records in ended.iter().map(|batch| Records::of(batch).unwrap()) {
            while let Some(record) = records.next_record().unwrap() {
                keys.insert(record.offset, (record.key.unwrap()[0], record.value.is_some()));
            }
        }
        (keys, open.values().map(|it| it[0].header().base_offset()).fold(self.bounds.end, Offset::min))
    }

    pub fn values(&self) -> BTreeMap<u8, Offset> {
        let (keys, stable) = self.committed();
        let last =
            keys.range(..stable).map(|(&offset, &(key, has_value))| (key, has_value.then_some(offset)));
        BTreeMap::from_iter(last).into_iter().filter_map(|(key, offset)| Some((key, offset?))).collect()
    }

    /// Whether some transaction that is open in this copy must be aborted before an offset, and the source leaves too few free.
    fn lacks_room_in(&self, source: &Self) -> bool {
        let producer_of = |batch: &Batch| batch.header().transactional_producer().map(|it| it.id);
        let offset_of = |batch: &Batch| batch.header().base_offset();
        let (end, (kept, _)) = (self.bounds.end, source.committed());
        let deadline = |producer| {
            let ours = self.batches.iter().rev().filter(|it| producer_of(it) == Some(producer));
            let open = Vec::from_iter(ours.take_while(|it| !it.header().is_control()));
            let theirs =
                source.batches.iter().filter(|it| offset_of(it) >= end && producer_of(it) == Some(producer));
            let mut theirs = theirs.filter(|it| it.header().is_control() || it.header().record_count() > 0);
            // Otherwise a marker that is there ends it, or can be made to.
            let next = theirs.next().filter(|it| !it.header().is_control())?;
            let commits = theirs.find(|it| it.header().is_control()).and_then(|it| marker_of(it))?.commits;
            let has_vanished = !open.is_empty() && open.iter().all(|it| !kept.contains_key(&offset_of(it)));
            (has_vanished && commits).then(|| offset_of(next))
        };
        let free_before =
            |offset| (end..offset).filter(|&at| source.batches.iter().all(|it| offset_of(it) != at)).count();
        let deadlines = BTreeSet::from_iter((1..=3).filter_map(deadline));
        deadlines.into_iter().enumerate().any(|(earlier, deadline)| free_before(deadline) <= earlier)
    }

    /// Tombstones go at once, and a marker only after its records. Any batch that is emptied may stay as a header, and the last does.
    pub fn compact(&mut self, rng: &mut SmallRng) {
        let (values, stable, mut awaited) = (self.values(), self.committed().1, BTreeSet::new());
        self.batches.retain_mut(|batch| {
            let (header, offset) = (batch.header(), batch.header().base_offset());
            let producer = header.transactional_producer().map(|it| it.id);
            if values.values().any(|&it| it == offset) {
                awaited.insert(producer);
                return true;
            }
            if offset >= stable || header.is_control() && (awaited.remove(&producer) || rng.random_bool(0.3))
            {
                return true;
            }
            *batch = retain(batch, |_| false).unwrap();
            offset + 1 == self.bounds.end || rng.random_bool(0.3)
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_has_the_outcomes_of_its_source_or_stops_and_says_so() {
    for seed in 0..5000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let side =
            |every| Arc::new(Memory { fails_every: Some(every), is_compacted: true, ..Memory::default() });
        let (source, sink, mut running) = (side(29), side(23), None);
        for _ in 0..80 {
            let producer = rng.random_range(1..=3);
            match rng.random_range(0..20) {
                0..7 => source.log().append(record(rng.random_range(0..6), Some(b""), Some(producer))),
                7..9 => source.log().append(record(rng.random_range(0..6), Some(b""), None)),
                9..14 => source.log().append(marker(producer, rng.random())),
                14..16 => source.log().compact(rng),
                16 => running = None,
                _ => {
                    running.get_or_insert_with(|| flow(&source, &sink, None));
                    sleep(rng.random_range(1..8) * TICK).await;
                }
            }
        }
        drop(running);
        let healed = |side: Arc<Memory>| {
            Arc::new(Memory {
                log: std::mem::take(&mut *side.log()).into(),
                is_compacted: true,
                ..Memory::default()
            })
        };
        let (source, sink) = (healed(source), healed(sink));
        (1..=3).for_each(|producer| source.log().append(marker(producer, true)));
        let end = source.log().bounds.end;
        match flow(&source, &sink, Some(end)).finish(drop).await {
            Ok(()) => {
                assert_eq!(sink.log().values(), source.log().values(), "in seed {seed}");
                assert_eq!(sink.log().committed().1, end, "in seed {seed}");
            }
            Err(error) => {
                assert!(error.to_string().contains("mirror the topic again"), "in seed {seed}: {error}");
                assert!(
                    sink.log().lacks_room_in(&source.log()),
                    "in seed {seed} it has stopped without need"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_emptied_batch_that_has_outlasted_its_marker_opens_no_transaction() {
    let (source, sink) = (transactions("r"), Arc::<Memory>::default());
    source.log().batches.iter_mut().for_each(|batch| *batch = retain(batch, |_| false).unwrap());
    source.push(2, "plain");
    flow(&source, &sink, Some(3)).finish(drop).await.unwrap();
    assert!(!sink.log().batches[0].header().is_transactional());
}

#[tokio::test(start_paused = true)]
async fn another_history_is_noticed_though_compaction_has_removed_the_batch_at_the_copys_end() {
    for history in ["first", "second"] {
        let (source, sink) = (Memory::of([1, 2, 30], history), Memory::of(0..20, "first"));
        assert_eq!(flow(&source, &sink, Some(31)).finish(drop).await.is_ok(), history == "first");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hole_of_one_offset_aborts_any_number_of_transactions_and_deletes_nothing() {
    let [source, sink, chained] =
        [(); 3].map(|()| Arc::new(Memory { is_compacted: true, ..Memory::default() }));
    let open_three = |log: &mut Log| (1..=3).for_each(|id| log.append(record(id as u8, Some(b""), Some(id))));
    for side in [&source, &sink] {
        side.log().append(record(0, Some(b""), None));
        open_three(&mut side.log());
    }
    // Nothing tells whose abort was at offset 4.
    source.log().append(marker(2, false));
    source.log().bounds.start = 5;
    open_three(&mut source.log());
    (1..=3).for_each(|id| source.log().append(marker(id, true)));
    keeping_flow(&source, &sink, Some(11)).finish(drop).await.unwrap();
    keeping_flow(&sink, &chained, Some(11)).finish(drop).await.unwrap();
    for copy in [sink, chained] {
        assert_eq!(copy.log().bounds, Bounds { start: 0, end: 11 });
        assert_eq!(Vec::from_iter(copy.log().committed().0.into_keys()), [0, 5, 6, 7]);
    }
}
