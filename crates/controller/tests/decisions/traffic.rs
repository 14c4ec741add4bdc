//! Make-believe traffic, and the reports that brokers would send about it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{BrokerId, PartitionId, TopicId};
use shoal_metadata::{DiskUsage, Partition, Topic, Usage, UsageReport};

use crate::world::World;

pub struct Traffic {
    /// Writes a second. The partitions that are not named have none.
    pub rates: BTreeMap<PartitionId, f64>,
    /// Each report of a partition is off by up to this part.
    pub noise: f64,
    /// The size of a write. It is 300 bytes in the topics that are not named.
    pub write_bytes: BTreeMap<TopicId, f64>,
    pub stored_bytes: BTreeMap<PartitionId, u64>,
    pub free_bytes: BTreeMap<BrokerId, u64>,
    pub stalled: BTreeSet<BrokerId>,
    pub rng: SmallRng,
    seconds: u64,
}

impl Traffic {
    pub fn none(seed: u64) -> Self {
        let (rates, write_bytes, stored_bytes, free_bytes, stalled) = Default::default();
        let rng = SmallRng::seed_from_u64(seed);
        Self { rates, noise: 0.1, write_bytes, stored_bytes, free_bytes, stalled, rng, seconds: 0 }
    }

    /// Adds `total` writes a second to the chosen partitions, whose rates differ by up to a factor of two.
    pub fn add(&mut self, world: &World, total: f64, chosen: impl Fn(PartitionId, &Partition) -> bool) {
        let chosen = world.image.partitions().filter(|&(id, partition)| chosen(id, partition));
        let weights: Vec<_> = chosen.map(|(id, _)| (id, self.rng.random_range(1.0..2.0))).collect();
        let sum: f64 = weights.iter().map(|(_, weight)| weight).sum();
        for (id, weight) in weights {
            *self.rates.entry(id).or_default() += total * weight / sum;
        }
    }

    /// Adds writes whose keys fall on random partitions of a topic, and are popular by Zipf's law.
    pub fn add_keyed(&mut self, topic: &Topic, total: f64, keys: u32, zipf: f64) {
        let popularity = Vec::from_iter((1..=keys).map(|rank| f64::from(rank).powf(-zipf)));
        let (sum, mut rates) = (popularity.iter().sum::<f64>(), vec![0.0; topic.partitions.len()]);
        for part in popularity {
            rates[self.rng.random_range(0..topic.partitions.len())] += total * part / sum;
        }
        self.rates.extend(topic.partitions().map(|(id, _)| id).zip(rates));
    }

    pub fn run(&mut self, world: &mut World, seconds: u64) {
        for _ in 0..seconds {
            self.seconds += 1;
            if self.seconds.is_multiple_of(UsageReport::period(&world.image).as_secs()) {
                self.report(world);
            }
            world.run(1);
        }
    }

    /// Runs for so long, and returns the second from which the busiest leader stayed within a fifth of the mean.
    pub fn run_until_even(&mut self, world: &mut World, seconds: u64) -> Option<u64> {
        (1..=seconds).fold(None, |since, second| {
            self.run(world, 1);
            (self.led(world).most <= 1.2).then(|| since.unwrap_or(second))
        })
    }

    fn report(&mut self, world: &mut World) {
        let mut reports = BTreeMap::new();
        for id in world.image.brokers().filter(|broker| broker.is_live()).map(|broker| broker.id()) {
            let free_bytes = self.free_bytes.get(&id).copied().unwrap_or(1 << 50);
            let held = self
                .stored_bytes
                .iter()
                .filter(|&(&it, _)| world.image.partition(it).unwrap().in_sync().any(|it| it == id));
            let disk = DiskUsage { stored_bytes: held.map(|(_, bytes)| bytes).sum(), free_bytes };
            reports.insert(
                id,
                UsageReport { partitions: Vec::new(), disk, stalled: self.stalled.contains(&id) },
            );
        }
        for (id, partition) in world.image.partitions() {
            let rate =
                self.rates.get(&id).unwrap_or(&0.0) * (1.0 + self.noise * self.rng.random_range(-1.0..1.0));
            let (writes, bytes) =
                (rate.round() as u32, (rate * self.write_bytes.get(&id.topic).unwrap_or(&300.0)) as u64);
            let stored_bytes = self.stored_bytes.get(&id).copied().unwrap_or(0);
            let usage =
                Usage { writes, written_bytes: bytes, reads: writes, read_bytes: bytes, stored_bytes };
            if let Some(report) = partition.leader.and_then(|leader| reports.get_mut(&leader)) {
                report.partitions.push((id, usage));
            }
        }
        let began = Instant::now();
        for (id, report) in reports {
            world.controller.handle_usage(world.now, &world.image, world.sender(id.0), &report);
        }
        world.reading_reports = world.reading_reports.max(began.elapsed());
    }

    pub fn led(&self, world: &World) -> Extremes {
        self.extremes(world, |partition| partition.leader.into_iter().collect())
    }

    pub fn held(&self, world: &World) -> Extremes {
        self.extremes(world, |partition| partition.in_sync().collect())
    }

    fn extremes(&self, world: &World, carriers: impl Fn(&Partition) -> Vec<BrokerId>) -> Extremes {
        let live = world.image.brokers().filter(|broker| broker.is_live());
        let mut loads: BTreeMap<_, _> = live.map(|broker| (broker.id(), 0.0)).collect();
        for (&id, rate) in &self.rates {
            for broker in carriers(world.image.partition(id).unwrap()) {
                loads.entry(broker).and_modify(|load| *load += rate);
            }
        }
        let mean = loads.values().sum::<f64>() / loads.len() as f64;
        let ratios = || loads.values().map(|load| load / mean);
        Extremes { least: ratios().fold(f64::MAX, f64::min), most: ratios().fold(0.0, f64::max) }
    }
}

/// Of the live brokers' loads, with 1 for their mean.
#[derive(Debug)]
pub struct Extremes {
    pub least: f64,
    pub most: f64,
}
