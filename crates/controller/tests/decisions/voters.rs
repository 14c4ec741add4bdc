//! Who holds the metadata quorum.

use proptest::prelude::*;
use shoal_base::BrokerId;
use shoal_metadata::{Admin, Request};

use crate::world::{World, ids};

fn choose(world: &mut World, current: &[BrokerId]) -> Vec<BrokerId> {
    world.controller.choose_voters(world.now, &world.image, current)
}

fn largest_rack(world: &World, voters: &[BrokerId]) -> usize {
    let mates = |&voter| voters.iter().filter(|&&other| world.rack(other) == world.rack(voter)).count();
    voters.iter().map(mates).max().unwrap()
}

proptest! {
    #[test]
    fn voters_survive_any_rack_where_racks_allow_and_then_stay(
        racks in prop::collection::vec(0..6, 1..15),
        founders in 1..6i32,
    ) {
        let mut world = World::with_racks(racks.iter().copied());
        let voters = choose(&mut world, &ids(0..founders.min(racks.len() as i32)));
        prop_assert!(voters.contains(&BrokerId(0)));
        prop_assert!(voters.len() >= racks.len().min(3));
        if (0..6).filter(|rack| racks.contains(rack)).count() >= 3 {
            prop_assert!(2 * largest_rack(&world, &voters) < voters.len());
        }
        prop_assert_eq!(choose(&mut world, &voters), voters);
    }
}

#[test]
fn there_are_five_voters_or_three_in_a_smaller_cluster() {
    for (brokers, racks, voters) in
        [(1, 1, 1), (3, 3, 3), (4, 3, 3), (5, 3, 5), (5, 1, 5), (6, 2, 5), (300, 3, 5)]
    {
        assert_eq!(choose(&mut World::new(brokers, racks), &ids([0])).len(), voters);
    }
}

#[test]
fn a_founder_that_has_yet_to_register_keeps_its_seat() {
    assert_eq!(choose(&mut World::new(1, 3), &ids(0..3)), ids(0..3));
}

#[test]
fn founders_that_never_register_leave_no_lone_voter() {
    for (registered, voters) in [(1, 3), (2, 2)] {
        let mut world = World::new(registered, 3);
        world.wait(600_000);
        assert_eq!(choose(&mut world, &ids(0..3)), ids(0..voters));
    }
}

#[test]
fn a_voter_is_replaced_when_it_stays_dead_or_drains() {
    let mut world = World::new(12, 3);
    world.fence([2]);
    world.wait(9000);
    assert_eq!(choose(&mut world, &ids(0..5)), ids(0..5));
    world.wait(1000);
    assert_eq!(choose(&mut world, &ids(0..5)), ids([0, 1, 3, 4, 5]));
    world.wait(1000);
    assert_eq!(
        world.last_event(),
        "the voters are to be brokers 0, 1, 3, 4, 5; broker 2 has been down for over 10 s"
    );
    world.admin(Admin::Drain { broker: BrokerId(0), cancel: false }).unwrap();
    assert_eq!(choose(&mut world, &ids([0, 1, 3, 4, 5])), ids([1, 3, 4, 5, 6]));
}

#[test]
fn a_lost_rack_hands_no_other_a_majority() {
    for lost in [1, 2] {
        let mut world = World::new(9, 3);
        world.fence([lost, lost + 3, lost + 6]);
        world.wait(600_000);
        let voters = choose(&mut world, &ids(0..5));
        assert_eq!((voters.len(), largest_rack(&world, &voters)), (5, 2));
        [lost, lost + 3, lost + 6].into_iter().for_each(|broker| world.send(broker, Request::Return));
        assert_eq!(choose(&mut world, &voters), voters);
    }
}
