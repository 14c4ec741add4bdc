//! Full-size clusters. The figures in the journal come from
//! `cargo test --release -p shoal-controller scale -- --include-ignored --nocapture --test-threads 1`.

use std::collections::BTreeSet;
use std::mem;
use std::time::{Duration, Instant};

use shoal_base::{BrokerId, decode, encode};
use shoal_metadata::Delta;

use crate::world::World;

fn tell(world: &mut World, what: &str) {
    let (commits, slowest) = (mem::take(&mut world.commits), mem::take(&mut world.slowest));
    let (moves, begun) = (mem::take(&mut world.leader_moves), mem::take(&mut world.copies_begun));
    println!("{what}: {commits} commits, slowest {slowest:.1?}, {moves} leaders and {begun} copies moved");
    println!("    copies {:?}, leaders {:?}, peers {:?}", world.copies(), world.leaders(), world.peers());
}

fn life_of_a_cluster(brokers: i32, topics: u32, partitions: u32) {
    let mut world = World::new(brokers, 3);
    tell(&mut world, &format!("\n{brokers} brokers join"));
    world.create(topics, partitions);
    world.run_to_rest();
    assert_eq!((world.leader_moves, world.copies_begun), (0, 0));
    assert!(world.peers().least >= 16 && world.peers().most <= 32, "{:?}", world.peers());
    let copysets = world.image.partitions().map(|(_, partition)| BTreeSet::from_iter(partition.brokers()));
    let copysets = BTreeSet::from_iter(copysets).len();
    let within =
        world.image.topics().map(|topic| world.spread(topic.partitions.iter().flat_map(|it| it.brokers())));
    let within = within.map(|spread| spread.gap()).max().unwrap();
    tell(
        &mut world,
        &format!("{topics} topics of {partitions}, {copysets} copysets, gap in a topic {within}"),
    );

    let led = world.leaders().most;
    world.fence([4]);
    assert!(world.leaders().most <= led + led / 8, "{:?}", world.leaders());
    tell(&mut world, "a broker dies");
    world.restart([4]);
    world.run_to_rest();
    tell(&mut world, "it returns");

    let rack = || (1..brokers).step_by(3);
    world.fence(rack());
    assert_eq!(world.commits, 1);
    assert!(world.image.partitions().all(|(_, it)| it.leader.is_some() && it.in_sync().count() == 2));
    let event = world.last_event().to_owned();
    tell(&mut world, &event);
    world.restart(rack());
    let seconds = world.run_to_rest();
    assert!(world.leaders().gap() <= 1);
    tell(&mut world, &format!("the rack returns, at rest after {seconds} s"));

    world.set("rebuild.after.ms", "1000");
    world.fence([4]);
    let seconds = world.run_to_rest();
    assert!(world.image.partitions().all(|(_, partition)| partition.replica(BrokerId(4)).is_none()));
    tell(&mut world, &format!("a broker is rebuilt in {seconds} s"));

    for (first, last) in [(brokers, brokers + 1), (brokers + 1, brokers + brokers / 10)] {
        (first..last).for_each(|id| world.queue_start(id, format!("rack{}", id % 3)));
        let seconds = world.run_to_rest();
        assert!(world.copies().least * 10 >= world.copies().most * 8, "{:?}", world.copies());
        tell(&mut world, &format!("{} more brokers have their share in {seconds} s", last - first));
    }
}

#[test]
fn a_returning_rack_is_vouched_for_in_order_and_in_bounded_entries() {
    let mut world = World::new(30, 3);
    world.create(1, 25_000);
    let rack = || (1..30).step_by(3);
    world.fence(rack());
    world.restart(rack());
    // Leaders repeat themselves.
    (0..2).for_each(|_| world.queue_catch_ups());
    assert!(world.controller.decide(world.now, &world.image).records.is_empty());

    world.now.at = world.now.at + Duration::from_millis(20);
    for expected in [0..10_000, 10_000..20_000, 20_000..25_000] {
        let records = world.controller.decide(world.now, &world.image).records;
        let changed = records.iter().flat_map(|record| crate::world::changes(&world.image, record));
        assert!(changed.map(|(id, _)| id.index).eq(expected));
        records.into_iter().for_each(|record| world.image.apply(record, &mut Delta::default()));
    }
    assert!(world.image.partitions().all(|(_, it)| it.in_sync().count() == 3));
}

#[test]
fn a_registration_waits_for_no_survey() {
    let mut world = World::new(6, 3);
    world.create(1, 6);
    world.set("rebuild.after.ms", "1000");
    world.fence([4, 5]);
    world.now.at = world.now.at + Duration::from_secs(5);
    let has_surveyed =
        |world: &World| world.image.numbered_events().any(|(_, it)| it.text.contains("rebuilt"));
    world.queue_start(5, "rack2".to_owned());
    world.commit();
    assert!(world.image.is_live(BrokerId(5)) && !has_surveyed(&world));
    world.wait(50);
    assert!(has_surveyed(&world));
}

#[test]
fn three_hundred_brokers_live_through_it_all() {
    life_of_a_cluster(300, 40, 1000);
}

#[test]
#[ignore = "slow without optimisation"]
fn so_do_they_with_small_topics_or_one_huge_one() {
    life_of_a_cluster(300, 400, 100);
    life_of_a_cluster(300, 1, 40_000);
}

#[test]
#[ignore = "slow without optimisation"]
fn a_thousand_brokers_live_through_it_all() {
    life_of_a_cluster(1000, 200, 1000);
}

/// Makes one entry, with every page as encoded as the log leaves it, and tells of its steps.
fn time_an_entry(world: &mut World, what: &str) {
    let supplement = world.image.supplement();
    world.image = decode(&encode(&world.image)).unwrap();
    supplement.into_iter().for_each(|record| world.image.apply(record, &mut Delta::default()));
    let began = Instant::now();
    let records = world.controller.decide(world.now, &world.image).records;
    let decided = began.elapsed();
    let bytes = encode(&records);
    world.image.apply_encoded(&bytes, &mut Delta::default()).unwrap();
    println!(
        "{what}: decided in {decided:.1?}, {} bytes, applied in {:.1?}",
        bytes.len(),
        began.elapsed() - decided
    );
    world.image.index += 1;
}

#[test]
#[ignore = "a measurement"]
fn what_a_racks_loss_and_return_cost_the_controller() {
    let mut world = World::new(300, 3);
    world.create(400, 100);
    let rack = Vec::from_iter((1..300).step_by(3));
    let later = |world: &mut World, ms| world.now.at = world.now.at + Duration::from_millis(ms);
    for _ in 0..5 {
        world.run_to_rest();
        world.queue_verdict(rack.clone());
        time_an_entry(&mut world, "\nthe fence");
        later(&mut world, 500);
        time_an_entry(&mut world, "a survey");
        for some in rack.chunks(34) {
            some.iter().for_each(|&id| world.queue_start(id, "rack1".to_owned()));
            time_an_entry(&mut world, "34 brokers ask to register");
            later(&mut world, 300);
            time_an_entry(&mut world, "300 ms later");
        }
        world.queue_catch_ups();
        for _ in 0..5 {
            time_an_entry(&mut world, "rejoining");
            later(&mut world, 20);
        }
        for _ in 0..3 {
            later(&mut world, 2000);
            time_an_entry(&mut world, "leaders go back");
        }
    }
}
