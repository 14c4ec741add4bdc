//! Names that move, and addresses that are used again.

use shoal_base::ClusterId;
use shoal_disk::MemoryDisk;

use crate::world::{World, id, ms};

/// Machines 0 to 3 are a cluster whose only seed, 0, has died. The others have not started.
fn cluster_with_a_dead_seed(machines: usize) -> (World, Option<ClusterId>) {
    let mut world = World::alone(machines);
    world.grow(1..4);
    world.machines[0].join = vec![0];
    world.move_voters(&[1, 2, 3]);
    world.crash(0);
    let cluster = world.quorum(1).cluster();
    (world, cluster)
}

#[test]
fn a_seed_that_is_replaced_under_its_name_rejoins() {
    let (mut world, cluster) = cluster_with_a_dead_seed(5);
    world.machines[4].join = vec![4];
    world.start(4);
    world.look_up(4, &[4], &[]);
    world.run(ms(60_000));
    (1..4).for_each(|n| world.look_up(n, &[4], &[]));
    world.run(ms(10_000));
    assert_eq!(world.quorum(4).cluster(), cluster);
}

#[test]
fn founders_at_a_dead_seeds_address_wait_for_word_of_where_they_belong() {
    let (mut world, cluster) = cluster_with_a_dead_seed(6);
    for n in [0, 4, 5] {
        world.machines[n].join = vec![0, 4, 5];
        world.restart_with(n, MemoryDisk::new());
    }
    world.run(ms(30_000));
    assert_eq!([0, 4, 5].map(|n| world.quorum(n).cluster()), [None; 3]);
    let advice = format!("--cluster-id {}", cluster.unwrap());
    assert!(world.quorum(0).waiting_for().unwrap().contains(&advice));

    world.machines[0].pinned = cluster;
    world.start(0);
    world.settle();
}

#[test]
fn a_cluster_that_has_stopped_calling_keeps_nobody_from_founding() {
    let (mut world, cluster) = cluster_with_a_dead_seed(5);
    for n in [0, 4] {
        world.machines[n].join = vec![0, 4];
        world.restart_with(n, MemoryDisk::new());
    }
    world.run(ms(3000));
    (1..4).for_each(|n| world.crash(n));
    (world.ledger, world.init_at) = (Default::default(), Some(world.now));
    world.settle();
    assert_ne!(world.quorum(0).cluster(), cluster);
}

#[test]
fn a_wiped_voter_rejoins_by_its_list_although_every_seed_is_dead() {
    let (mut world, cluster) = cluster_with_a_dead_seed(4);
    world.restart_with(3, MemoryDisk::new());
    world.settle();
    assert_eq!(world.quorum(3).cluster(), cluster);
}

#[test]
fn a_name_without_an_address_stops_a_founding_but_no_joining() {
    let mut world = World::new(1, 3, 2);
    for n in 0..2 {
        world.start(n);
        world.look_up(n, &[0, 1], &["gone"]);
    }
    world.run(ms(20_000));
    assert!(world.quorum(0).waiting_for().unwrap().contains("gone to resolve"));
    (0..2).for_each(|n| world.look_up(n, &[0, 1], &[]));
    world.settle();

    world.start(2);
    world.look_up(2, &[0], &["gone"]);
    world.settle();
}

#[test]
fn founders_that_each_know_themselves_by_the_lowest_address_found_one_cluster() {
    let mut world = World::new(1, 3, 3);
    world.machines.iter_mut().for_each(|machine| machine.calls_itself_by_alias = true);
    world.start_all();
    world.settle();
    assert_eq!(world.quorum(2).voters(), [0, 1, 2].map(id));
}

#[test]
fn a_pinned_broker_that_finds_no_member_names_the_pin() {
    let mut world = World::new(1, 1, 1);
    world.machines[0].pinned = Some(ClusterId::default());
    world.start(0);
    world.run(ms(2000));
    assert!(world.quorum(0).waiting_for().unwrap().contains("SHOAL_CLUSTER_ID"));
}

/// Nothing that these seeds can see differs from the first start of a new cluster.
#[test]
fn seeds_that_are_all_wiped_and_cut_off_found_no_second_cluster() {
    let (mut world, cluster) = cluster_with_a_dead_seed(4);
    world.isolate(&[0]);
    world.run(ms(10));
    world.restart_with(0, MemoryDisk::new());
    world.run(ms(10_000));
    assert_eq!(world.quorum(0).cluster(), None);
    world.cuts.clear();
    world.settle();
    assert_eq!(world.quorum(0).cluster(), cluster);
}

#[test]
fn a_restarted_lone_voter_waits_for_a_name_that_has_no_address() {
    let mut world = World::formed(1, 1, 1);
    world.start(0);
    world.look_up(0, &[0], &["later-voter"]);
    world.run(ms(20_000));
    assert_eq!(world.leader(), None);
    assert!(world.quorum(0).waiting_for().unwrap().contains("an answer from later-voter"));
    world.look_up(0, &[0], &[]);
    world.settle();
}

#[test]
fn a_member_none_of_whose_names_resolves_finds_its_cluster() {
    let mut world = World::formed(1, 4, 3);
    world.machines[3].join.clear();
    world.start(3);
    world.look_up(3, &[], &["gone"]);
    world.settle();
}

#[test]
fn a_wiped_seed_whose_list_is_part_of_the_others_rejoins_under_its_own_id() {
    let mut world = World::alone(4);
    (0..4).for_each(|n| world.machines[n].join = (0..=n).collect());
    world.grow(1..4);
    world.machines[0].join = vec![0];
    world.move_voters(&[1, 2, 3]);
    world.restart_with(0, MemoryDisk::new());
    world.settle();
}
