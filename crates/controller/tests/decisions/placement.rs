//! Where new partitions go.

use std::collections::BTreeSet;

use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use shoal_base::BrokerId;
use shoal_metadata::{Admin, NewPartitions};

use crate::traffic::Traffic;
use crate::world::{P, World};

proptest! {
    #[test]
    fn copies_use_as_many_racks_as_they_can(
        racks in prop::collection::vec(0..5, 1..40),
        topics in prop::collection::vec((1..80u32, 1..6u16), 1..5),
    ) {
        let mut world = World::with_racks(racks.iter().copied());
        for (name, (count, copies)) in topics.into_iter().enumerate() {
            let copies = Some(copies.min(racks.len() as u16));
            world.create_as(&name.to_string(), NewPartitions::Placed { count: Some(count), copies }).unwrap();
        }
        let distinct = (0..5).filter(|rack| racks.contains(rack)).count();
        for (_, partition) in world.image.partitions() {
            prop_assert_eq!(world.racks_of(partition), distinct.min(partition.replicas.len()));
        }
        prop_assert!(world.leaders().gap() <= 1);
    }

    #[test]
    fn topics_on_even_racks_are_balanced_and_need_no_repair(
        racks in 1..6,
        per_rack in 1..7,
        topics in prop::collection::vec(1..200u32, 1..8),
    ) {
        let mut world = World::new(racks * per_rack, racks);
        topics.into_iter().for_each(|partitions| world.create(1, partitions));
        for topic in world.image.topics() {
            prop_assert!(world.spread(topic.partitions.iter().filter_map(|partition| partition.leader)).gap() <= 1);
        }
        world.run_to_rest();
        prop_assert_eq!((world.leader_moves, world.copies_begun), (0, 0));
    }
}

/// The property above once failed on each of these inputs.
#[test]
fn a_topic_whose_last_partitions_have_little_choice_leaves_no_gap_to_close() {
    for topics in [&[64, 154][..], &[96, 2], &[101, 91, 1]] {
        let mut world = World::new(24, 4);
        topics.iter().for_each(|&partitions| world.create(1, partitions));
        world.run_to_rest();
        assert_eq!((world.leader_moves, world.copies_begun), (0, 0), "{topics:?}");
    }
}

#[test]
fn nor_does_it_in_a_larger_cluster() {
    let mut world = World::new(72, 6);
    [1, 235, 63, 306, 24, 78].into_iter().for_each(|partitions| world.create(1, partitions));
    world.run_to_rest();
    assert_eq!(world.copies_begun, 0, "a new topic's copy is moved at once");
}

#[test]
fn nor_does_a_small_topic_after_large_ones() {
    let mut world = World::new(78, 6);
    [309, 197, 19, 2].into_iter().for_each(|partitions| world.create(1, partitions));
    world.run_to_rest();
    assert_eq!(world.copies_begun, 0, "a new topic's copy is moved at once");
}

#[test]
fn nor_does_the_last_of_many_small_topics() {
    let mut world = World::new(54, 6);
    [8, 16, 236, 160, 47, 6].into_iter().for_each(|partitions| world.create(1, partitions));
    world.run_to_rest();
    assert_eq!(world.copies_begun, 0, "a new topic's copy is moved at once");
}

#[test]
#[ignore = "a measurement"]
fn how_many_of_many_clusters_move_a_copy_at_once() {
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..12_000 {
        let (racks, per_rack) = (rng.random_range(1..8), rng.random_range(1..15));
        let topics = Vec::from_iter((0..rng.random_range(1..8)).map(|_| {
            let most = if rng.random() { 320 } else { 20 };
            rng.random_range(1..most)
        }));
        let mut world = World::new(racks * per_rack, racks);
        topics.iter().for_each(|&partitions| world.create(1, partitions));
        world.run_to_rest();
        if (world.leader_moves, world.copies_begun) != (0, 0) {
            println!("{} brokers in {racks} racks, with {topics:?}", racks * per_rack);
        }
    }
}

#[test]
fn the_same_partition_of_many_topics_is_spread_over_all_brokers() {
    for partitions in [10, 30, 60] {
        let mut world = World::new(30, 3);
        world.create(60, partitions);
        for index in 0..partitions as usize {
            let leaders = world.image.topics().filter_map(|topic| topic.partitions[index].leader);
            assert_eq!(world.spread(leaders).gap(), 0, "partition {index} of {partitions}");
        }
    }
}

#[test]
fn each_topic_with_enough_partitions_has_a_leader_in_every_zone_also_after_growth() {
    let check = |world: &World| {
        for topic in world.image.topics().filter(|topic| topic.partitions.len() >= 3) {
            let zones = BTreeSet::from_iter(topic.partitions.iter().map(|it| world.rack(it.leader.unwrap())));
            assert_eq!(zones.len(), 3, "{}", topic.name);
        }
    };
    let mut world = World::with_racks([0, 1, 2, 2, 1, 0]);
    [1, 3, 4, 2, 3, 5].into_iter().cycle().take(60).for_each(|partitions| world.create(1, partitions));
    check(&world);
    (6..9).for_each(|id| world.queue_start(id, world.rack(BrokerId(id - 6)).to_owned()));
    world.commit();
    world.run_to_rest();
    check(&world);
    assert!(world.copies_begun > 0 && world.leaders().gap() <= 4, "{}", world.leaders().gap());
}

#[test]
fn a_topic_that_grows_stays_balanced() {
    let mut world = World::new(9, 3);
    world.create(1, 4);
    world.admin(Admin::AddPartitions { topic: P.topic, total: 9, assigned: None }).unwrap();
    assert_eq!((world.leaders().gap(), world.copies().gap()), (0, 0));
}

#[test]
fn a_topic_made_while_a_rack_is_down_keeps_a_place_for_it() {
    let mut world = World::new(6, 3);
    world.fence([1, 4, 5]);
    world.create(1, 12);
    for (_, partition) in world.image.partitions() {
        assert_eq!(world.racks_of(partition), 3);
        assert_eq!(partition.in_sync().filter(|&broker| world.image.is_live(broker)).count(), 2);
        assert_eq!(partition.in_sync().count(), 2);
    }
}

/// With two cells of 30 brokers, and enough copies on each broker that one topic is a small part of them.
fn filled_cells() -> World {
    let mut world = World::new(60, 3);
    world.create(8, 180);
    world
}

#[test]
fn in_a_large_cluster_a_racks_loss_gives_a_topic_hardly_a_leader_that_its_clients_do_not_know() {
    let mut world = filled_cells();
    world.create(40, 18);
    // Of 1,440 followers, a few go elsewhere to keep the copies even.
    assert!(world.strange_followers()[8..].iter().sum::<usize>() < 15, "{:?}", world.strange_followers());
    for topic in world.image.topics() {
        assert!(world.spread(topic.partitions.iter().filter_map(|it| it.leader)).gap() <= 1);
    }
    world.run_to_rest();
    assert_eq!((world.leader_moves, world.copies_begun), (0, 0));
    assert!(world.peers().most <= 20, "{:?}", world.peers());
}

#[test]
fn the_first_topic_of_a_large_cluster_has_copies_on_every_broker() {
    let mut world = World::new(60, 3);
    world.create(1, 20);
    assert!(
        world.copies().gap() <= 2 && world.copies().least + world.copies().most <= 2,
        "{:?}",
        world.copies()
    );
}

#[test]
fn cells_spread_the_same_partition_of_many_topics_over_all_brokers() {
    let mut world = World::new(60, 3);
    world.create(240, 20);
    for index in 0..20 {
        let spread = world.spread(world.image.topics().filter_map(|topic| topic.partitions[index].leader));
        assert!(spread.most <= 8, "partition {index}: {spread:?}");
    }
}

#[test]
fn small_topics_leave_a_dead_brokers_load_to_many_peers() {
    let mut world = filled_cells();
    world.create(2000, 3);
    let led = world.leaders().most;
    world.fence([4]);
    assert!(world.leaders().most <= led + led / 8, "{led}, and then {:?}", world.leaders());
}

proptest! {
    #[test]
    fn topics_in_cells_use_all_racks_and_need_hardly_any_repair(
        racks in 2..6,
        per_rack in 4..14,
        topics in prop::collection::vec(prop_oneof![1..20u32, 1..400u32], 1..16),
    ) {
        let mut world = World::new(racks * per_rack, racks);
        world.set("placement.peers", "6");
        topics.into_iter().for_each(|partitions| world.create(1, partitions));
        for (_, partition) in world.image.partitions() {
            prop_assert_eq!(world.racks_of(partition), racks.min(3) as usize);
        }
        world.run_to_rest();
        // With so few peers, one cluster in a thousand moves a copy.
        prop_assert!(world.leader_moves + world.copies_begun <= 2);
    }
}

#[test]
#[ignore = "a measurement"]
fn what_a_placement_costs_in_a_failure_and_under_a_hot_topic() {
    for peers in ["20", "12", "8"] {
        let full_size = || {
            let mut world = World::new(300, 3);
            world.set("placement.peers", peers);
            world.create(400, 100);
            world.run_to_rest();
            world
        };
        let mut world = full_size();
        let copysets =
            BTreeSet::from_iter(world.image.partitions().map(|it| BTreeSet::from_iter(it.1.brokers())));
        let strangers = world.strange_followers().iter().sum::<usize>() / 400;
        println!(
            "{peers}: peers {:?}, {} copysets, {strangers} strange followers",
            world.peers(),
            copysets.len()
        );
        let most_led_without = |dead| {
            world.fence([dead]);
            let most = world.leaders().most;
            world.restart([dead]);
            world.run_to_rest();
            most
        };
        println!("    a broker dies: {:?}", (1..300).step_by(15).map(most_led_without).max());
        world.fence((1..300).step_by(3));
        println!("    a rack dies: {:?}", world.leaders());

        let mut traffic = Traffic::none(1);
        let world = full_size();
        for topic in world.image.topics() {
            traffic.rng = SmallRng::seed_from_u64(1);
            traffic.add_keyed(topic, 3750.0, 200_000, 0.9);
        }
        println!("    all topics share their keys: {:.2?}", [traffic.led(&world), traffic.held(&world)]);

        let one_hot = |rank: u32| if rank == 1 { 44.0 } else { 1.0 };
        let zipf = |rank: u32| f64::from(rank).powf(-0.9);
        for (name, weight) in [("a tenth in one topic", one_hot as fn(u32) -> f64), ("Zipf", zipf)] {
            let (mut world, mut traffic) = (full_size(), Traffic::none(1));
            let mut ranks = Vec::from_iter(1..=400);
            ranks.shuffle(&mut SmallRng::seed_from_u64(peers.parse().unwrap()));
            let sum: f64 = (1..=400).map(weight).sum();
            for (rank, topic) in ranks.into_iter().zip(world.image.topics()) {
                let rate = 15_000.0 * weight(rank) / sum;
                traffic.rates.extend(topic.partitions().map(|(id, _)| (id, rate)));
            }
            let busiest = |it: &Traffic, world: &World| [it.led(world).most, it.held(world).most];
            let before = busiest(&traffic, &world);
            let even = traffic.run_until_even(&mut world, 90);
            let (after, moves) = (busiest(&traffic, &world), (world.leader_moves, world.copies_begun));
            println!("    {name}: {before:.2?}, even after {even:?}, at {after:.2?} with {moves:?} moves");
        }
    }
}
