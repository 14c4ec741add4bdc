//! The agent's decisions in a seeded world. `world` asserts throughout that only an address without a live broker is refused or
//! closed, that this ends with the lease, and that no connection is closed while it receives data.

mod world;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use rand::RngExt;
use shoal_agent::decide::{FORGET_AFTER, LONGEST_BLOCK};
use shoal_base::ClusterId;
use shoal_status::Presence;

use crate::world::{World, ms};

fn settled(seed: u64, size: usize) -> World {
    let mut world = World::new(seed, size, 3, seed % 2 == 1);
    world.run(ms(5000));
    world.connect_clients();
    world
}

fn lose_power(world: &mut World, ids: &[usize]) {
    ids.iter().for_each(|&id| world.brokers[id].is_running = false);
    world.run(ms(220));
    let since_ms = world.age_ms();
    ids.iter().for_each(|&id| world.brokers[id].entry.presence = Presence::Fenced { since_ms });
    world.commit();
}

fn is_freed(world: &World, id: usize) -> bool {
    let broker = &world.brokers[id];
    world.is_refused(broker.address())
        && world.clients.iter().all(|it| it.incarnation != broker.entry.incarnation)
}

/// One step of the weather. Without `fences` the roster keeps every broker live, whatever happens to it.
fn make_trouble(world: &mut World, fences: bool) {
    let (id, since_ms) = (world.dice.random_range(0..world.brokers.len()), world.age_ms());
    let spare_machine = IpAddr::from([10, 0, 0, world.dice.random_range(1..14)]);
    let is_spare = world.brokers.iter().all(|it| it.entry.machine != spare_machine || !it.is_running);
    match world.dice.random_range(0..if fences { 14 } else { 7 }) {
        0 => world.is_cut_off = world.dice.random_bool(0.3),
        1 => world.is_frozen = world.dice.random_bool(0.3),
        2 => world.longest_delay = ms([10, 10, 300, 3000][world.dice.random_range(0..4)]),
        3 => world.brokers[id].lag = ms([0, 0, 150, 1000][world.dice.random_range(0..4)]),
        4 => world.brokers[id].is_firewalled = world.dice.random_bool(0.3),
        5 => world.commit(),
        6 if !fences => world.brokers[id].is_running = world.dice.random_bool(0.7),
        7 => lose_power(world, &[id]),
        8 | 9 => {
            let presence = [Presence::Fenced { since_ms }, Presence::Stopped { since_ms }][id % 2];
            world.brokers[id].entry.presence = presence;
            world.commit();
        }
        10 if world.brokers[id].is_running => {
            world.brokers[id].entry.presence = Presence::Live;
            world.commit();
        }
        _ if fences && is_spare => world.restart(id, spare_machine),
        _ => {}
    }
    world.connect_clients();
    let time = ms([20, 200, 3000][world.dice.random_range(0..3)]).mul_f64(world.dice.random());
    world.run(time);
}

#[test]
fn whatever_happens_it_does_no_harm_and_then_works_again() {
    let (mut closed, mut spared) = (0, 0);
    for seed in 0..300 {
        println!("seed {seed}");
        let mut world = settled(seed, 3 + seed as usize % 7);
        (0..100).for_each(|_| make_trouble(&mut world, true));
        (closed, spared) = (closed + world.closed, spared + world.spared);

        (world.is_cut_off, world.is_frozen, world.longest_delay) = (false, false, ms(10));
        for id in 0..world.brokers.len() {
            (world.brokers[id].lag, world.brokers[id].is_firewalled) = (ms(0), false);
            world.restart(id, IpAddr::from([10, 0, 0, id as u8 + 1]));
        }
        world.run(ms(10_000));
        world.connect_clients();
        assert!(world.brokers.iter().all(|it| !world.is_refused(it.address())));
        let victim = world.dice.random_range(0..world.brokers.len());
        lose_power(&mut world, &[victim]);
        world.run(ms(450));
        assert!(is_freed(&world, victim));
    }
    assert!(closed > 3000 && spared > 3000, "{closed} closed, and {spared} spared");
}

#[test]
fn nothing_is_closed_while_nothing_is_fenced() {
    for seed in 0..100 {
        let mut world = settled(seed, 3 + seed as usize % 7);
        for _ in 0..100 {
            make_trouble(&mut world, false);
            assert!(world.brokers.iter().all(|it| !world.is_refused(it.address())), "seed {seed}");
        }
        assert_eq!(world.closed, 0, "seed {seed}");
    }
}

#[test]
fn a_racks_clients_are_freed_at_once_and_a_lagging_broker_takes_no_fence_back() {
    for seed in 0..100 {
        let mut world = settled(seed, 9);
        [1, 4, 7].into_iter().for_each(|id| world.brokers[id].lag = ms(3000));
        lose_power(&mut world, &[0, 3, 6]);
        world.run(ms(200));
        for _ in 0..2000 {
            assert!([0, 3, 6].into_iter().all(|id| is_freed(&world, id)), "seed {seed}");
            world.run(ms(5));
        }
        assert_eq!(world.closed, 6, "seed {seed}");
    }
}

#[test]
fn a_stopped_broker_gets_time_for_its_last_answers() {
    let mut world = settled(0, 3);
    world.brokers[2].entry.presence = Presence::Stopped { since_ms: world.age_ms() };
    world.commit();
    world.run(ms(1200));
    assert!(world.closed == 0 && !world.is_refused(world.brokers[2].address()));
    world.brokers[2].is_running = false;
    world.run(ms(1000));
    assert!(is_freed(&world, 2));
}

#[test]
fn an_old_address_is_refused_until_a_live_broker_has_it_or_five_minutes_pass() {
    for seed in 0..2 {
        let mut world = settled(seed, 6);
        let [left, reused, dead] = [3, 4, 5].map(|id| world.brokers[id].address());
        // The first moves without ever being fenced.
        world.restart(3, IpAddr::from([10, 0, 1, 3]));
        lose_power(&mut world, &[4, 5]);
        world.run(ms(1000));
        assert_eq!([left, reused, dead].map(|it| world.is_refused(it)), [true; 3]);
        assert_eq!(world.closed, 6);
        world.restart(2, reused.ip());
        world.run(ms(100));
        assert_eq!([left, reused, dead].map(|it| world.is_refused(it)), [true, false, true]);
        world.run(LONGEST_BLOCK);
        assert_eq!([left, reused, dead].map(|it| world.is_refused(it)), [false; 3]);
    }
}

#[test]
fn an_agent_that_starts_long_after_a_fence_leaves_that_address_alone() {
    let mut world = World::new(0, 3, 3, false);
    world.is_frozen = true;
    lose_power(&mut world, &[2]);
    world.run(LONGEST_BLOCK);
    world.is_frozen = false;
    world.run(ms(1000));
    assert!(!world.is_refused(world.brokers[2].address()));
}

#[test]
fn another_clusters_roster_is_believed_only_from_a_seed_and_once_the_first_is_silent() {
    let mut world = settled(0, 9);
    let other = ClusterId("00000000-0000-0000-0000-000000000001".parse().unwrap());
    world.brokers.iter_mut().for_each(|it| it.cluster = other);
    world.brokers[..3].iter_mut().for_each(|it| it.is_firewalled = true);
    lose_power(&mut world, &[8]);
    world.run(2 * FORGET_AFTER);
    assert_eq!(world.closed, 0);
    world.brokers[0].is_firewalled = false;
    world.run(FORGET_AFTER);
    assert!(is_freed(&world, 8));
}

#[test]
fn it_keeps_its_lease_where_only_the_seeds_can_be_reached() {
    for seed in 0..20 {
        let mut world = World::new(seed, 60, 2, false);
        world.brokers[2..].iter_mut().for_each(|it| it.is_firewalled = true);
        world.run(ms(5000));
        lose_power(&mut world, &[59]);
        for absent in [0, 1, 0, 1] {
            (world.brokers[absent].is_firewalled, world.brokers[1 - absent].is_firewalled) = (false, false);
            world.run(ms(6000));
            world.brokers[absent].is_firewalled = true;
            for _ in 0..100 {
                world.run(ms(50));
                assert!(is_freed(&world, 59), "seed {seed}");
            }
        }
    }
}

#[test]
fn two_thousand_agents_spread_evenly_and_each_asks_three_racks() {
    let mut agents = BTreeMap::<_, usize>::new();
    for seed in 0..2000 {
        let world = settled(seed, 9);
        let asked =
            world.brokers.iter().filter(|it| world.requests.keys().any(|source| source.host == it.host()));
        let racks: BTreeSet<_> = asked.clone().map(|it| &it.entry.rack).collect();
        assert_eq!((world.requests.len(), racks.len()), (3, 3), "seed {seed}");
        asked.for_each(|it| *agents.entry(it.entry.id).or_default() += 1);
    }
    assert!(agents.len() == 9 && agents.values().all(|it| (580..750).contains(it)), "{agents:?}");
}
