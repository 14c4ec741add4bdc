//! A comparison of a compacted partition in memory, which is written to, copied and compacted between any two calls.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{LeaderEpoch, NewBatch, Offset};
use shoal_records::{BatchBuilder, Codec};
use uuid::Uuid;

use super::partition::{Extent, Rules, compare};
use super::reader::Side;
use crate::ends::{Batches, Cursor, Fetched, Key, Limits, Located, Name, Open, Outcome, Source};

const FIRST_END: Offset = 20;
const KEYS: u8 = 4;

struct World {
    dice: SmallRng,
    /// Each record's key, and whether it is a tombstone.
    written: Vec<(u8, bool)>,
    /// The source's and the copy's.
    logs: [Log; 2],
    /// How often a write is a tombstone, and how often the mirror catches up.
    tombstones: f64,
    copying: f64,
}

#[derive(Default)]
struct Log {
    records: BTreeMap<Offset, (u8, bool)>,
    end: Offset,
}

struct View(Arc<Mutex<World>>, usize);

impl World {
    fn catch_up(&mut self, side: usize) {
        let log = &mut self.logs[side];
        log.records.extend((0..).zip(self.written.iter().copied()).skip(log.end as usize));
        log.end = self.written.len() as Offset;
    }

    fn write(&mut self) {
        self.written.push((self.dice.random_range(0..KEYS), self.dice.random_bool(self.tombstones)));
        self.catch_up(0);
    }

    /// A tombstone goes only once the copy has it.
    fn compact(&mut self, side: usize) {
        let (copied, records) = (self.logs[1].end, &mut self.logs[side].records);
        let last = BTreeMap::from_iter(records.iter().map(|(&offset, &(key, _))| (key, offset)));
        records.retain(|&at, (key, is_tombstone)| last[key] == at && !(*is_tombstone && at < copied));
    }

    fn go_on(&mut self) {
        (0..self.dice.random_range(0..4)).for_each(|_| self.write());
        if self.dice.random_bool(self.copying) {
            self.catch_up(1);
        }
        for side in 0..2 {
            if self.dice.random_bool(0.5) {
                self.compact(side);
            }
        }
    }
}

impl View {
    fn look(&self) -> MutexGuard<'_, World> {
        let mut world = self.0.lock().unwrap();
        world.go_on();
        world
    }
}

impl Source for View {
    async fn open_transactions(&self, _: &Key) -> Outcome<Vec<Open>> {
        unreachable!("a comparison only reads")
    }

    async fn locate(&self, _: &[Key]) -> Vec<Outcome<Located>> {
        unreachable!("no read fails")
    }

    async fn read(&self, cursors: &[Cursor], _: Limits) -> Vec<Outcome<Fetched>> {
        let log = &self.look().logs[self.1];
        let batches = log.records.range(cursors[0].offset..).map(|(&offset, &(key, is_tombstone))| {
            let mut builder = BatchBuilder::default();
            builder.push(0, Some(&[key]), (!is_tombstone).then_some(b"value"));
            builder.finish(Codec::None, None).place(offset, LeaderEpoch(0))
        });
        let last = Some(log.end - 1).filter(|last| !log.records.contains_key(last));
        let batches = batches.chain(last.map(|last| NewBatch::empty().place(last, LeaderEpoch(0))));
        let batches = Batches::concat(&Vec::from_iter(batches.take(3).map(Batches::from)));
        vec![Ok(Fetched { batches, ..Fetched::default() })]
    }
}

impl Side for View {
    fn role(&self) -> &str {
        "a side"
    }

    fn patience(&self) -> Duration {
        Duration::ZERO
    }

    async fn last_stable(&self, _: &Key) -> Outcome<Offset> {
        Ok(self.look().logs[self.1].end)
    }
}

/// The first record's key is never written again. If it `is_lost`, only the copy has it.
async fn difference(seed: u64, tombstones: f64, is_lost: bool) -> Option<String> {
    let (dice, copying) = (SmallRng::seed_from_u64(seed), [0.0, 0.3, 1.0][seed as usize % 3]);
    let mut world =
        World { dice, written: vec![(KEYS, false)], logs: Default::default(), tombstones, copying };
    (1..FIRST_END).for_each(|_| world.write());
    world.catch_up(1);
    world.logs[0].records.retain(|&offset, _| offset > 0 || !is_lost);
    let world = Arc::new(Mutex::new(world));
    let sides = [0, 1].map(|side| Arc::new(View(world.clone(), side)));
    let mut keys = Name { text: "stock".into(), source_id: Uuid::nil(), copy_id: Uuid::nil() }.keys(1);
    let extents = [(); 2].map(|()| Extent { start: 0, stable: FIRST_END..FIRST_END, end: FIRST_END });
    let rules = Rules { is_compacted: true, promoted_at: None };
    compare(sides, keys.next().unwrap(), extents, rules).await.unwrap().difference
}

#[tokio::test]
async fn compaction_that_overtakes_a_comparison_makes_no_difference() {
    for seed in 0..1000 {
        assert_eq!(difference(seed, 0.0, false).await, None, "seed {seed}");
    }
}

#[tokio::test]
async fn nor_does_a_tombstone_that_comes_and_goes_meanwhile() {
    for seed in 0..1000 {
        assert_eq!(difference(seed, 0.3, false).await, None, "seed {seed}");
    }
}

#[tokio::test]
async fn a_value_that_only_the_copy_has_is_found_amid_all_that() {
    for seed in 0..100 {
        let found = difference(seed, 0.3, true).await;
        assert_eq!(found.as_deref(), Some("the record at offset 0 is its key's last value only in the copy"));
    }
}
