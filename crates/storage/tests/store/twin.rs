//! A naive twin of the store, which keeps every batch in a vector, and a seeded script that drives both.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{Batch, LeaderEpoch, NewBatch, Offset, PartitionId, Sequence};
use shoal_storage::{Lookup, PastProducers, Pick, Query, Reader, SequenceCheck};

use crate::folder::{Deal, Places};
use crate::rig::{LANES, Rig, keep_all, partition};

const LOGS: u32 = 3;
const PRODUCERS: i64 = 3;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct NaiveLog {
    pub start: Offset,
    pub end: Offset,
    pub stamp: Option<LeaderEpoch>,
    pub batches: Vec<Batch>,
}

/// Logs that opening would make anew are left out.
pub type State = BTreeMap<PartitionId, NaiveLog>;

pub fn observe(rig: &mut Rig) -> State {
    let ids: Vec<_> = rig.store.partitions().collect();
    let logs = ids.into_iter().map(|id| {
        let batches = rig.read_all(id);
        let log = rig.store.log(id).unwrap();
        (id, NaiveLog { start: log.start(), end: log.end(), stamp: log.stamp(), batches })
    });
    logs.filter(|(_, log)| *log != NaiveLog::default()).collect()
}

pub struct Script {
    rng: SmallRng,
    state: State,
    /// Every state so far, with the LSNs that make it durable.
    history: Vec<(Places, State)>,
    epoch: LeaderEpoch,
    /// For each start that a log has had, the batches below it, whose producers the log still knows.
    deleted: BTreeMap<(PartitionId, Offset), Vec<Batch>>,
}

impl Script {
    pub fn new(seed: u64) -> Self {
        let (rng, history) = (SmallRng::seed_from_u64(seed), vec![Default::default()]);
        Self { rng, state: State::new(), history, epoch: LeaderEpoch(0), deleted: BTreeMap::new() }
    }

    /// Whether each store's logs are like what they were at some one time, since the last that was reported durable.
    pub fn once_held(
        &self,
        synced: Places,
        seen: &State,
        is_like: impl Fn(PartitionId, &NaiveLog, &NaiveLog) -> bool,
    ) -> bool {
        let deal = self.history.last().map(|(places, _)| places.deal).filter(|deal| deal.count > 0);
        let deal = deal.unwrap_or(Deal { count: 1, first: 0 });
        (0..deal.count).all(|store| {
            let durable =
                self.history.partition_point(|(places, _)| places.lsns[store] <= synced.lsns[store]) - 1;
            self.history[durable..].iter().any(|(_, state)| {
                let [held, seen] =
                    [state, seen].map(|it| it.iter().filter(|(id, _)| deal.owner(**id) == store));
                held.clone().map(|it| it.0).eq(seen.clone().map(|it| it.0))
                    && held.zip(seen).all(|((&id, held), (_, seen))| is_like(id, held, seen))
            })
        })
    }

    pub fn once_was(&self, synced: Places, seen: &State) -> bool {
        self.once_held(synced, seen, |_, held, seen| held == seen)
    }

    /// Holds a recovered store to the history, and goes on from the state that it came back in.
    pub fn resume(&mut self, rig: &mut Rig, synced: Places) {
        self.state = observe(rig);
        assert!(self.once_was(synced, &self.state), "recovered a state it should not");
        self.history = vec![(Places::default(), self.state.clone())];
        for id in self.state.keys() {
            assert!(!rig.store.log(*id).unwrap().is_damaged());
        }
    }

    pub fn step(&mut self, rig: &mut Rig) {
        let id = partition(self.rng.random_range(0..LOGS));
        rig.store.open(id, keep_all());
        match self.rng.random_range(0..100) {
            0..30 => self.change(rig, id),
            30..40 => self.compare(rig, id),
            40..55 => rig.poll(),
            55..78 => rig.run_one(LANES[self.rng.random_range(0..3)]),
            78..98 => rig.report_one(),
            _ => rig.tick(Duration::from_millis(self.rng.random_range(0..1500))),
        }
    }

    fn change(&mut self, rig: &mut Rig, id: PartitionId) {
        let mut log = self.state.remove(&id).unwrap_or_default();
        let (rng, store) = (&mut self.rng, &mut rig.store);
        let somewhere = rng.random_range(log.start..=log.end);
        match rng.random_range(0..100) {
            0..4 => {
                let boundaries = log.batches.iter().map(|batch| batch.header().base_offset());
                let to = boundaries.filter(|&base| base >= somewhere).min().unwrap_or(log.end);
                store.truncate(id, to);
                log.batches.retain(|batch| batch.header().end_offset() <= to);
                log.end = to;
            }
            4..6 => {
                let mut deleted = self.deleted.get(&(id, log.start)).cloned().unwrap_or_default();
                log.start += (somewhere - log.start) / 2;
                store.raise_start(id, log.start);
                deleted.extend(log.batches.extract_if(.., |batch| batch.header().end_offset() <= log.start));
                self.deleted.insert((id, log.start), deleted);
            }
            6 if rng.random() => {
                store.restart_at(id, somewhere + 5, PastProducers::default());
                self.deleted.remove(&(id, somewhere + 5));
                log = NaiveLog { start: somewhere + 5, end: somewhere + 5, ..NaiveLog::default() };
            }
            6 => {
                store.remove(id);
                log = NaiveLog::default();
            }
            7..12 => {
                self.epoch = self.epoch.next();
                store.stamp(id, self.epoch);
                log.stamp = Some(self.epoch);
            }
            _ => {
                let gap = if rng.random_ratio(1, 20) { 3 } else { 0 };
                let size = if rng.random_ratio(1, 30) { 9000 } else { rng.random_range(1..300) };
                let sequence = Sequence {
                    producer: rng.random_range(0..PRODUCERS),
                    epoch: 0,
                    first: rng.random_range(0..1 << 30),
                    last: 0,
                };
                let bytes = vec![rng.random(); size];
                let batch =
                    NewBatch::wrap(&bytes, rng.random_range(1..4), rng.random_range(0..1000), Some(sequence));
                let batch = batch.place(log.end + gap, self.epoch);
                log.end = batch.header().end_offset();
                store.append(rig.now, id, batch.clone());
                log.batches.push(batch);
            }
        }
        self.state.extend((log != NaiveLog::default()).then_some((id, log)));
        self.history.push((store.written(), self.state.clone()));
    }

    fn compare(&mut self, rig: &mut Rig, id: PartitionId) {
        let Some(naive) = self.state.get(&id) else { return };
        let (from, before) =
            (self.rng.random_range(naive.start..=naive.end), self.rng.random_range(0..naive.end + 9));
        let visible = || naive.batches.iter().filter(|batch| batch.header().end_offset() <= before);
        let wanted: Vec<_> = visible().filter(|batch| batch.header().end_offset() > from).cloned().collect();
        match rig.store.read(id, from, before, 500) {
            Lookup::Found(found) => {
                assert!(wanted.starts_with(&found) && found.is_empty() == wanted.is_empty());
                assert!(found.len() == 1 || found.iter().map(|batch| batch.len()).sum::<usize>() <= 500);
            }
            other => assert_eq!(other, Lookup::Loading),
        }
        let time = self.rng.random_range(7..=10) * 100;
        match rig.store.look_up(&Query {
            reader: Reader::Client(0),
            id,
            offsets: 0..before,
            pick: Pick::AsLateAs(time),
        }) {
            Lookup::Found(found) => {
                let wanted = visible().find(|batch| batch.header().max_timestamp() >= time).cloned();
                assert_eq!(Vec::from_iter(found.into_batches()), Vec::from_iter(wanted))
            }
            other => assert_eq!(other, Lookup::Loading),
        }

        let log = rig.store.log(id).unwrap();
        assert_eq!((log.start(), log.end(), log.stamp()), (naive.start, naive.end, naive.stamp));
        // A producer's last five batches of each leader epoch are known, or all if a leader after the first
        // took no more than ten, and up to forty altogether.
        let mut taken = BTreeMap::new();
        for batch in self.deleted.get(&(id, naive.start)).into_iter().flatten().chain(&naive.batches) {
            let header = batch.header();
            *taken.entry((header.sequence().unwrap().producer, header.leader_epoch())).or_insert(0) += 1;
        }
        let (mut seen, mut known) = (BTreeMap::new(), [0; PRODUCERS as usize]);
        for header in naive.batches.iter().rev().map(Batch::header) {
            assert_eq!(log.epoch_at(header.end_offset() - 1), Some(header.leader_epoch()));
            let sequence = header.sequence().unwrap();
            let in_epoch = seen.entry((sequence.producer, header.leader_epoch())).or_insert(0);
            *in_epoch += 1;
            let is_new_leader =
                header.leader_epoch().0 > 0 && taken[&(sequence.producer, header.leader_epoch())] <= 10;
            let is_kept = *in_epoch <= 5 || is_new_leader;
            known[sequence.producer as usize] += usize::from(is_kept);
            let (base_offset, end_offset, max_timestamp) =
                (header.base_offset(), header.end_offset(), header.max_timestamp());
            let expected = match (is_kept, known[sequence.producer as usize]) {
                (true, ..=40) => SequenceCheck::Duplicate { base_offset, end_offset, max_timestamp },
                _ => SequenceCheck::OutOfOrder,
            };
            assert_eq!(log.check_sequence(sequence), expected);
        }
    }
}
