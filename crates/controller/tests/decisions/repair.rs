//! What the cluster does for itself.

use std::time::Duration;

use shoal_base::BrokerId;
use shoal_metadata::{Admin, NewPartitions, ReassignmentRole, RefusalKind, Request, Topic};

use crate::world::{P, World, ids};

fn world(brokers: i32, racks: i32) -> World {
    let mut world = World::new(brokers, racks);
    world.create(4, 90);
    world.run_to_rest();
    world
}

fn held_by(world: &World, broker: i32) -> usize {
    world.image.partitions().filter(|(_, partition)| partition.replica(BrokerId(broker)).is_some()).count()
}

fn assert_whole(world: &World, racks: usize) {
    for (_, partition) in world.image.partitions() {
        let live = partition.in_sync().filter(|&broker| world.image.is_live(broker)).count();
        assert_eq!(
            (partition.replicas.len(), live, world.racks_of(partition)),
            (3, 3, racks),
            "{partition:?}"
        );
        assert_eq!(partition.leader, partition.brokers().next());
    }
}

#[test]
fn leadership_goes_back_in_steps_once_the_broker_is_steady() {
    let mut world = world(3, 3);
    world.fence([1]);
    world.restart([1]);
    world.run(3);
    assert_eq!(world.leaders().least, 0);
    world.run(1);
    assert!((1..120).contains(&world.leaders().least));
    world.run_to_rest();
    assert_whole(&world, 3);
    assert_eq!(world.last_event(), "preferred replicas are in sync and steady; 120 leaders moved back");
}

#[test]
fn repairs_wait_while_a_verdict_is_expected_but_not_for_ever() {
    let mut world = world(3, 3);
    world.fence([1]);
    world.restart([1]);
    world.run(3);
    let mut expect_verdict_for = |tenths| {
        for _ in 0..tenths {
            world.now.at = world.now.at + Duration::from_millis(100);
            world.controller.expect_verdict(world.now);
            world.commit();
        }
        world.leaders().least
    };
    assert_eq!(expect_verdict_for(15), 0);
    assert!(expect_verdict_for(15) > 0);
}

#[test]
fn the_topic_of_groups_gains_copies_as_a_cluster_of_one_grows() {
    let mut world = World::new(1, 1);
    world.create_as(Topic::OF_GROUPS, NewPartitions::Placed { count: Some(50), copies: None }).unwrap();
    (1..4).for_each(|broker| world.queue_start(broker, format!("other-{broker}")));
    world.commit();
    world.run_to_rest();
    assert_whole(&world, 3);
}

#[test]
fn so_does_any_topic_whose_count_of_copies_nobody_chose() {
    let mut world = World::new(1, 1);
    world.create_as("default", NewPartitions::Placed { count: Some(40), copies: None }).unwrap();
    world.create_as("one", NewPartitions::Placed { count: Some(4), copies: Some(1) }).unwrap();
    world.create_as("placed", NewPartitions::Assigned(vec![ids([0])])).unwrap();
    for (broker, default) in [(1, 2), (2, 3), (3, 3)] {
        world.queue_start(broker, format!("other-{broker}"));
        world.commit();
        world.run_to_rest();
        for (name, copies) in [("default", default), ("one", 1), ("placed", 1)] {
            let mut partitions = world.image.topic_named(name).unwrap().partitions();
            assert!(partitions.all(|(_, it)| it.in_sync().count() == copies), "{name}");
        }
    }
}

#[test]
fn a_flapping_broker_is_given_no_leadership() {
    let mut world = world(3, 3);
    for _ in 0..10 {
        world.fence([1]);
        world.send(1, Request::Return);
        world.run(2);
    }
    assert_eq!(world.leader_moves, 120);
}

#[test]
fn a_dead_brokers_copies_are_rebuilt_after_the_wait_and_a_few_at_a_time() {
    let mut world = world(9, 3);
    world.sizes = world.image.partitions().map(|(id, _)| (id, 1 << 30)).collect();
    world.report_disks();
    world.fence([4]);
    world.wait(299_000);
    assert_eq!(world.copies_begun, 0);
    world.wait(60_000);
    let replicas = world.image.partitions().flat_map(|(_, partition)| &partition.replicas);
    let arriving = replicas.filter(|replica| replica.reassignment_role == ReassignmentRole::Arriving);
    assert_eq!(world.spread(arriving.map(|replica| replica.broker)).most, 8);
    world.run_to_rest();
    assert_whole(&world, 3);
    assert_eq!(world.copies_begun, 120);
}

#[test]
fn a_rebuild_is_redirected_when_its_target_dies_too() {
    let mut world = world(9, 3);
    world.set("rebuild.after.ms", "1000");
    world.fence([4]);
    world.wait(5000);
    world.fence([7]);
    world.run_to_rest();
    assert_whole(&world, 3);
}

#[test]
fn a_lost_rack_is_rebuilt_only_in_a_spare_rack_or_on_request() {
    let mut four = world(8, 4);
    four.fence([1, 5]);
    four.run_to_rest();
    assert_whole(&four, 3);

    let mut three = world(6, 3);
    three.fence([1, 4]);
    three.run_to_rest();
    assert_eq!(three.copies_begun, 0);
    for broker in ids([1, 4]) {
        three.admin(Admin::Drain { broker, cancel: false }).unwrap();
    }
    three.run_to_rest();
    assert_whole(&three, 2);
}

#[test]
fn new_brokers_get_their_share_of_every_topic() {
    let mut world = world(6, 3);
    (6..9).for_each(|id| world.queue_start(id, format!("rack{}", id % 3)));
    world.run_to_rest();
    assert_whole(&world, 3);
    assert!(
        world.copies().least >= 110 && world.leaders().least >= 35,
        "{:?} {:?}",
        world.copies(),
        world.leaders()
    );
    assert!(world.copies_begun <= 360, "no copy moves twice");
    for topic in world.image.topics() {
        assert!(world.spread(topic.partitions.iter().flat_map(|partition| partition.brokers())).least >= 15);
    }
}

#[test]
fn a_new_rack_gets_a_copy_of_everything() {
    let mut world = world(4, 2);
    (4..6).for_each(|id| world.queue_start(id, "rack2".to_owned()));
    world.run_to_rest();
    assert_whole(&world, 3);
}

#[test]
fn what_a_person_placed_is_not_balanced_away() {
    let mut world = World::new(9, 3);
    world.create_as("t", NewPartitions::Assigned(vec![ids([0, 3, 6]); 50])).unwrap();
    world.run_to_rest();
    assert_eq!((world.copies_begun, world.leader_moves), (0, 0));
}

#[test]
fn balancing_can_be_turned_off() {
    let mut world = world(3, 3);
    world.set("auto.leader.rebalance.enable", "false");
    world.set("auto.replica.rebalance.enable", "false");
    world.queue_start(3, "rack0".to_owned());
    world.restart([1]);
    world.run_to_rest();
    assert_eq!((world.copies_begun, world.leader_moves), (0, 120));
}

#[test]
fn a_drained_broker_is_emptied_and_forgotten_once_it_stops() {
    let mut world = world(6, 3);
    world.admin(Admin::Drain { broker: BrokerId(4), cancel: false }).unwrap();
    world.run_to_rest();
    world.restart([4]);
    world.run_to_rest();
    assert_eq!(held_by(&world, 4), 0);
    assert_whole(&world, 3);
    world.send(4, Request::HandOver);
    world.run_to_rest();
    assert!(world.image.broker(BrokerId(4)).is_none());

    world.queue_start(4, world.rack(BrokerId(1)).to_owned());
    world.commit();
    world.run_to_rest();
    assert_eq!(held_by(&world, 4), 0);
    world.admin(Admin::Drain { broker: BrokerId(4), cancel: true }).unwrap();
    world.restart([4]);
    world.run_to_rest();
    assert!(held_by(&world, 4) > 0);
}

#[test]
fn two_thousand_small_copies_are_drained_in_a_few_surveys() {
    let mut world = World::new(4, 3);
    world.create(4, 1000);
    world.run_to_rest();
    assert_eq!(held_by(&world, 3), 2000);
    world.admin(Admin::Drain { broker: BrokerId(3), cancel: false }).unwrap();
    world.run(3);
    assert_eq!(held_by(&world, 3), 0);
}

#[test]
fn thousands_of_leaders_go_back_within_seconds_but_not_at_once() {
    let mut world = World::new(3, 3);
    world.create(20, 1000);
    world.run_to_rest();
    world.fence([1]);
    world.restart([1]);
    world.run(5);
    assert!((1..2500).contains(&world.leaders().least));
    world.run(7);
    assert_whole(&world, 3);
}

#[test]
fn a_replica_that_owes_a_compaction_leads_only_if_no_other_can() {
    let mut world = World::with_one_partition(4);
    let leader = |world: &World| world.image.partition(P).unwrap().leader.unwrap().0;
    world.fence([1]);
    world.restart([1]);
    for _ in 0..10 {
        world.send(1, Request::ReportOwedCompactions(vec![P]));
        world.run(1);
    }
    assert_eq!(world.admin(Admin::ElectPreferred(P)), Err(RefusalKind::PreferredUnavailable));
    assert_eq!(leader(&world), 2);
    world.fence([2]);
    assert_eq!(leader(&world), 3);
    world.run(5);
    assert_eq!(leader(&world), 1);
    world.send(3, Request::ReportOwedCompactions(vec![P]));
    world.fence([1]);
    assert_eq!(leader(&world), 3);
}
