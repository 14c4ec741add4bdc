//! A seeded source has transactions with late markers. Its partitions are read at any pace, and after each batch that is written
//! the copy is judged as if it were promoted then.

use std::collections::VecDeque;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use shoal_base::{Batch, LeaderEpoch, Marker, NewBatch, ProducerEpoch, Sequence};
use shoal_records::{BatchBuilder, Codec, marker_batch, marker_of};

use super::*;
use crate::ends::{Name, Tail};

const PARTITIONS: usize = 4;

#[derive(Clone, Copy, PartialEq)]
enum Markers {
    Numbered,
    /// As Kafka's, whose next transaction begins only after all markers of the last.
    Timed,
    /// Likewise, but the brokers' clocks tell nothing.
    Alike,
}

#[derive(Default)]
struct Producer {
    number: u64,
    open: BTreeSet<usize>,
    unsent: VecDeque<(usize, Marker)>,
}

struct World {
    rng: SmallRng,
    markers: Markers,
    producers: [Producer; 3],
    /// Each batch with the number of its transaction.
    logs: [Vec<(Batch, u64)>; PARTITIONS],
    keys: Vec<Key>,
    queues: BTreeMap<Key, Queue>,
    round: u64,
    ties: Vec<Tie>,
    /// The source's ends at the last guess, until the copy is stable up to them.
    doubted_until: Option<[usize; PARTITIONS]>,
}

impl World {
    fn new(seed: u64, markers: Markers) -> Self {
        let name = Name { text: "trips".into(), source_id: Uuid::nil(), copy_id: Uuid::nil() };
        let keys = Vec::from_iter(name.keys(PARTITIONS as i32));
        let queues = keys.iter().map(|key| (key.clone(), Queue::new(Tail::default(), Vec::new()))).collect();
        let (producers, logs, round, ties, doubted_until) = Default::default();
        Self {
            rng: SmallRng::seed_from_u64(seed),
            markers,
            producers,
            logs,
            keys,
            queues,
            round,
            ties,
            doubted_until,
        }
    }

    fn append(&mut self, at: usize, batch: NewBatch, number: u64) {
        let offset = self.logs[at].len() as Offset;
        self.logs[at].push((batch.place(offset, LeaderEpoch(0)), number));
    }

    fn send_marker(&mut self, id: usize) -> bool {
        let Some((at, marker)) = self.producers[id].unsent.pop_front() else { return false };
        let (number, unix_ms) = match self.markers {
            Markers::Numbered => (marker.number, self.rng.random_range(1..100)),
            Markers::Timed => (0, 10 * marker.number as i64 + self.rng.random_range(0..4)),
            Markers::Alike => (0, self.rng.random_range(1..100)),
        };
        self.append(at, marker_batch(Marker { number, ..marker }, unix_ms), marker.number);
        true
    }

    fn end(&mut self, id: usize) {
        let Producer { number, open, unsent } = &mut self.producers[id];
        *number += 1;
        let (producer, commits) = (ProducerEpoch { id: id as i64, epoch: 0 }, self.rng.random_bool(0.8));
        let marker = Marker { producer, number: *number, commits, coordinator_epoch: 0 };
        unsent.extend(std::mem::take(open).into_iter().map(|at| (at, marker)));
    }

    /// The source and the reading go on for a while.
    fn go_on(&mut self) {
        for _ in 0..self.rng.random_range(0..30) {
            let (id, at) = (self.rng.random_range(0..3), self.rng.random_range(0..PARTITIONS));
            let is_in_the_way = |it: &(usize, Marker)| it.0 == at || self.markers != Markers::Numbered;
            match self.rng.random_range(0..10) {
                0..4 if !self.producers[id].unsent.iter().any(is_in_the_way) => {
                    let mut builder = BatchBuilder::default();
                    builder.push(1, None, Some(b""));
                    let sequence = Sequence { producer: id as i64, epoch: 0, first: 0, last: 0 };
                    let mut batch = builder.finish(Codec::None, Some(sequence));
                    batch.set_transactional();
                    self.producers[id].open.insert(at);
                    self.append(at, batch, self.producers[id].number + 1);
                }
                0..7 => _ = self.send_marker(id),
                7..9 => self.end(id),
                _ => self.read(at, self.logs[at].len()),
            }
        }
    }

    fn read(&mut self, at: usize, end: usize) {
        let queue = self.queues.get_mut(&self.keys[at]).unwrap();
        let unread = self.logs[at][..end].iter().skip(queue.tail.bounds.end as usize);
        queue.hold(unread.map(|(batch, _)| batch.clone()).collect(), self.round);
    }

    fn round(&mut self, meanwhile: fn(&mut Self), judge: impl Fn(&Self)) {
        self.round += 1;
        meanwhile(self);
        let is_settled = |&id: &i64| self.rng.random() && self.producers[id as usize].unsent.is_empty();
        let settled = BTreeSet::from_iter((0..3).filter(is_settled));
        meanwhile(self);
        let ends = self.logs.each_ref().map(Vec::len);
        meanwhile(self);
        (0..PARTITIONS).for_each(|at| self.read(at, ends[at]));
        let Order { steps, ties, guessed, .. } = order(&self.queues, self.round, &settled).unwrap();
        self.ties.extend(ties);
        self.doubted_until = (!guessed.is_empty()).then_some(ends).or(self.doubted_until);
        for step in steps {
            let each =
                step.iter().flat_map(|(key, goal)| (self.queues[key].written..*goal).map(move |_| key));
            let mut writes = Vec::from_iter(each);
            writes.shuffle(&mut self.rng);
            for key in writes {
                let queue = self.queues.get_mut(key).unwrap();
                queue.release(queue.written + 1);
                judge(self);
            }
        }
        self.doubted_until =
            self.doubted_until.filter(|ends| (0..PARTITIONS).any(|at| self.stable(at) < ends[at]));
    }

    fn written(&self, at: usize) -> Offset {
        self.queues[&self.keys[at]].written
    }

    fn stable(&self, at: usize) -> usize {
        let (end, mut open) = (self.written(at) as usize, BTreeMap::new());
        for (offset, (batch, _)) in self.logs[at][..end].iter().enumerate() {
            let id = batch.header().transactional_producer().unwrap().id;
            match batch.header().is_control() {
                true => _ = open.remove(&id),
                false => _ = open.entry(id).or_insert(offset),
            }
        }
        open.into_values().min().unwrap_or(end)
    }

    /// How many records of each transaction a reader gets from logs that end so, if the `owed` markers are added.
    fn committed(&self, end: impl Fn(usize) -> Offset, owed: &[(usize, i64)]) -> BTreeMap<(i64, u64), usize> {
        let mut counts = BTreeMap::new();
        for (at, log) in self.logs.iter().enumerate() {
            let mut commits = BTreeMap::from_iter(owed.iter().filter(|it| it.0 == at).map(|it| (it.1, true)));
            for (batch, number) in log[..end(at) as usize].iter().rev() {
                let id = batch.header().transactional_producer().unwrap().id;
                if batch.header().is_control() {
                    commits.insert(id, marker_of(batch).unwrap().commits);
                } else if commits.get(&id) == Some(&true) {
                    *counts.entry((id, *number)).or_default() += 1;
                }
            }
        }
        counts
    }

    fn assert_whole(&self, seed: u64) {
        self.assert_whole_at(|at| self.written(at), seed);
    }

    fn assert_whole_at(&self, written: impl Fn(usize) -> Offset + Copy, seed: u64) {
        let owed = self.ties.iter().flat_map(|tie| {
            tie.owed(move |(_, at)| Some(written(at as usize))).map(|it| (it.place.1 as usize, tie.producer))
        });
        let (ours, all) = (self.committed(written, &Vec::from_iter(owed)), self.logs.iter().flatten());
        let mut records = BTreeMap::<_, usize>::new();
        for (batch, number) in all {
            let transaction = (batch.header().transactional_producer().unwrap().id, *number);
            if batch.header().is_control() {
                assert!(
                    !ours.contains_key(&transaction) || marker_of(batch).unwrap().commits,
                    "in seed {seed}"
                );
            } else if ours.contains_key(&transaction) {
                *records.entry(transaction).or_default() += 1;
            }
        }
        assert_eq!(ours, records, "in seed {seed}");
    }

    fn run(mut self, seed: u64, judge: impl Fn(&Self)) {
        (0..5).for_each(|_| self.round(Self::go_on, &judge));
        for id in 0..3 {
            self.end(id);
            while self.send_marker(id) {}
        }
        (0..2).for_each(|_| self.round(|_| {}, &judge));
        assert!(self.queues.values().all(Queue::is_empty), "the copy has stopped in seed {seed}");
    }
}

#[test]
fn a_promotion_at_any_moment_finds_each_transaction_whole_or_not_at_all() {
    for seed in 0..150 {
        for markers in [Markers::Numbered, Markers::Timed] {
            World::new(seed, markers).run(seed, |world| world.assert_whole(seed));
        }
    }
}

#[test]
fn whatever_the_clocks_say_a_transaction_is_torn_only_under_a_doubt() {
    for seed in 0..500 {
        World::new(seed, Markers::Alike).run(seed, |world| {
            if world.doubted_until.is_none() {
                world.assert_whole(seed);
            }
        });
        World::new(seed, Markers::Numbered).run(seed, |world| assert_eq!(world.doubted_until, None));
    }
}

#[test]
fn ends_of_different_moments_are_completed_to_whole_transactions() {
    for seed in 0..150 {
        let (moments, rng) = (RefCell::new(Vec::new()), RefCell::new(SmallRng::seed_from_u64(seed)));
        World::new(seed, Markers::Numbered).run(seed, |world| {
            let (mut moments, mut rng) = (moments.borrow_mut(), rng.borrow_mut());
            moments.push(Vec::from_iter((0..PARTITIONS).map(|at| world.written(at))));
            let any_end =
                |at: usize| (place_of(&world.keys[at]), moments[rng.random_range(0..moments.len())][at]);
            let mut ends = (0..PARTITIONS).map(any_end).collect();
            ties::extend_to_records(&world.ties, &mut ends);
            world.assert_whole_at(|at| ends[&place_of(&world.keys[at])], seed);
        });
    }
}

#[test]
fn markers_that_nothing_tells_apart_are_all_copied() {
    (0..500).for_each(|seed| World::new(seed, Markers::Alike).run(seed, |_| {}));
}
