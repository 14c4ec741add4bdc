//! Random faults under a stream of decisions. `QUORUM_SEEDS=100..5000` runs other seeds.

use std::ops::Range;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use shoal_disk::MemoryDisk;
use shoal_metadata::{BrokerState, Record, Settings};

use crate::world::{World, id, ms};

fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(given) = std::env::var("QUORUM_SEEDS") else { return usual };
    let (from, to) = given.split_once("..").expect("QUORUM_SEEDS is FROM..TO");
    from.parse().unwrap()..to.parse().unwrap()
}

/// An entry that does not compress, and soon pushes others out of memory and has the log file rewritten.
pub fn ballast(world: &mut World) -> Record {
    let noise = (0..400_000).map(|_| world.rng.sample(rand::distr::Alphanumeric) as char).collect();
    Record::SettingsChanged(Box::new(Settings {
        given: [(String::new(), noise)].into(),
        ..Settings::default()
    }))
}

fn strike(world: &mut World, forgetful: usize, copies: &mut Vec<MemoryDisk>) {
    let size = world.machines.len();
    let anyone = world.rng.random_range(0..size);
    let target = world.leader().filter(|_| world.rng.random_bool(0.4)).unwrap_or(anyone);
    let later = world.now + ms(world.rng.random_range(0..3000));
    match world.rng.random_range(0..20) {
        0 => world.crash(target),
        1 => world.cut_power(target),
        2 if world.rng.random_bool(0.3) => (0..size).for_each(|n| world.cut_power(n)),
        2..=4 => world.start_all(),
        5 => world.isolate(&[target, anyone]),
        6 => world.cuts.extend([(target, anyone), (anyone, world.rng.random_range(0..size))]),
        7 | 8 => world.cuts.clear(),
        9 => world.machines[target].paused_until = later,
        10 => world.machines[target].disk_hung_until = later,
        11 | 12 => (0..size).for_each(|n| world.report_lost(n, target, ms(n as u64 * 7 % 10))),
        13 => copies.push(world.machines[forgetful].disk.copy()),
        14 | 15 => {
            let copy = copies.choose(&mut world.rng).unwrap().copy();
            world.restart_with(forgetful, copy);
        }
        16 => {
            world.crash(forgetful);
            let disk = &world.machines[forgetful].disk;
            if let Some((name, size)) = disk.files().into_iter().filter(|it| it.1 > 0).choose(&mut world.rng)
            {
                disk.flip_bit(&name, world.rng.random_range(0..size * 8));
            }
        }
        17 if world.machines[target].process.is_some() => {
            let aside = world.rng.random();
            world.with(target, |process, _| process.quorum.step_aside(aside));
        }
        _ => {
            let count = *[3, 5].choose(&mut world.rng).unwrap();
            let voters = (0..size).map(id).sample(&mut world.rng, count);
            if let Some(leader) = world.leader() {
                world.with(leader, |process, _| process.quorum.want_voters(voters));
            }
        }
    }
}

/// Every broker that believes it leads is given something to decide.
fn load(world: &mut World) {
    let leaders: Vec<_> = world.running().filter(|(_, it)| it.quorum.can_propose()).map(|(n, _)| n).collect();
    for leader in leaders {
        let anyone = id(world.rng.random_range(0..world.machines.len()));
        let records = match world.rng.random_range(0..60) {
            0 => vec![ballast(world), Record::SettingsChanged(Box::default())],
            1..=3 => vec![Record::HealthChanged(anyone, BrokerState::Fenced.into())],
            4..=12 => vec![Record::HealthChanged(anyone, BrokerState::Serving.into())],
            _ => Vec::new(),
        };
        if world.machines[leader].paused_until <= world.now {
            world.decide(leader, records);
        }
    }
}

fn heal(world: &mut World) {
    world.cuts.clear();
    world.mishaps = 0.0;
    world.start_all();
    // Until late messages have arrived and pauses have ended.
    world.run(ms(3000));
    for n in 0..world.machines.len() {
        world.with(n, |process, _| process.quorum.step_aside(false));
    }
    world.settle();
}

/// One disk is forgetful in each episode, and the cluster heals between episodes.
fn storm(seed: u64, has_sync_watermarks: bool) -> World {
    let (size, seeds) = [(3, 3), (5, 5), (7, 3), (9, 5)][seed as usize % 4];
    let mut world = World::formed(seed, size, seeds);
    world.has_sync_watermarks = has_sync_watermarks;
    let mut copies: Vec<_> =
        world.machines.iter().map(|it| vec![MemoryDisk::new(), it.disk.copy()]).collect();
    for _ in 0..3 {
        let forgetful = world.rng.random_range(0..size);
        world.mishaps = *[0.0, 0.02, 0.15].choose(&mut world.rng).unwrap();
        world.latency.end = ms(*[2, 10, 60].choose(&mut world.rng).unwrap());
        world.sync_time.end = ms(*[4, 20, 150].choose(&mut world.rng).unwrap());
        for _ in 0..40 {
            strike(&mut world, forgetful, &mut copies[forgetful]);
            for _ in 0..world.rng.random_range(0..8) {
                load(&mut world);
                let span = ms(world.rng.random_range(0..80));
                world.run(span);
            }
        }
        heal(&mut world);
    }
    world
}

#[test]
fn every_broker_applies_a_prefix_of_one_order_and_the_cluster_heals() {
    let (mut entries, mut elections) = (0, 0);
    for (seed, has_sync_watermarks) in seeds(0..200).flat_map(|seed| [(seed, false), (seed, true)]) {
        let world = std::panic::catch_unwind(|| storm(seed, has_sync_watermarks));
        let world = world.unwrap_or_else(|_| panic!("replay with QUORUM_SEEDS={seed}..{}", seed + 1));
        entries += world.ledger.newest_index();
        elections += world.ledger.elections();
    }
    println!("{entries} entries, {elections} elections");
}

#[test]
fn one_seed_gives_one_trace() {
    let trace = |world: World| (world.now, world.machines.iter().map(|it| it.sent_bytes).collect::<Vec<_>>());
    assert_eq!(trace(storm(3, true)), trace(storm(3, true)));
}

/// A peer that lies can make brokers disagree, or stop with a sentence. It must not make one panic.
#[test]
fn garbled_messages_cause_no_panic() {
    for seed in seeds(0..300) {
        let mut world = World::formed(seed, 7, 5);
        world.garbling = 0.1;
        for round in 0..150 {
            load(&mut world);
            if round % 15 == 0 {
                let n = world.rng.random_range(0..7);
                world.restart_with(n, MemoryDisk::new());
            }
            world.run(ms(40));
        }
    }
}
