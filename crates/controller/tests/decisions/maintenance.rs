//! A broker's leave to stop.

use shoal_base::{BrokerId, Version, Work};
use shoal_metadata::{Admin, BrokerState, NewPartitions, Obstacles, Record, RefusalKind, Request};

use crate::world::{P, World, ids};

/// Brokers 0, 1 and 2 vote. There are 30 partitions of each of these replication factors.
fn world(brokers: i32, replication_factors: &[u16]) -> World {
    let mut world = World::new(brokers, 3);
    world.admin(Admin::RaiseVersion(Version::V12)).unwrap();
    world.controller.choose_voters(world.now, &world.image, &ids(0..3));
    for &copies in replication_factors {
        let partitions = NewPartitions::Placed { count: Some(30), copies: Some(copies) };
        world.create_as(&format!("of{copies}"), partitions).unwrap();
    }
    world.run_to_rest();
    world
}

fn maintain(world: &mut World, broker: i32, begins: bool) -> Result<(), RefusalKind> {
    world.admin(Admin::Maintenance { broker: BrokerId(broker), begins })
}

fn obstacles(world: &World, broker: i32) -> Obstacles {
    world.image.obstacles_to_stopping(BrokerId(broker), &ids(0..3))
}

fn led_by(world: &World, broker: i32) -> usize {
    world.image.partitions().filter(|(_, it)| it.leader == Some(BrokerId(broker))).count()
}

#[test]
fn a_broker_leads_nothing_through_a_restart_keeps_its_replicas_and_gets_its_leaders_back() {
    let world = &mut world(3, &[3]);
    maintain(world, 1, true).unwrap();
    world.run_to_rest();
    assert_eq!((led_by(world, 1), obstacles(world, 1)), (0, Obstacles::default()));
    world.restart([1]);
    world.run_to_rest();
    assert_eq!((led_by(world, 1), world.copies_begun), (0, 0));
    maintain(world, 1, false).unwrap();
    world.run_to_rest();
    assert_eq!(led_by(world, 1), 10);
}

#[test]
fn a_second_broker_is_refused_unless_it_is_of_the_same_rack() {
    let world = &mut world(6, &[3]);
    maintain(world, 3, true).unwrap();
    assert_eq!(maintain(world, 4, true), Err(RefusalKind::InvalidRequest));
    assert_eq!(obstacles(world, 4).absent, [BrokerId(3)].into());
    assert_eq!(maintain(world, 0, true), Ok(()));
}

#[test]
fn a_broker_is_refused_until_one_that_was_down_is_in_sync_again() {
    let world = &mut world(6, &[3]);
    world.send(4, Request::HandOver);
    assert_eq!(maintain(world, 5, true), Err(RefusalKind::InvalidRequest));
    assert_eq!(obstacles(world, 4), Obstacles::default(), "it is down already");
    world.restart([4]);
    assert_eq!(maintain(world, 5, true), Err(RefusalKind::InvalidRequest));
    world.run_to_rest();
    assert_eq!(maintain(world, 5, true), Ok(()));
}

#[test]
fn a_voter_is_refused_if_the_others_are_no_majority() {
    let world = &mut world(4, &[]);
    maintain(world, 1, true).unwrap();
    assert_eq!(maintain(world, 2, true), Err(RefusalKind::InvalidRequest));
    assert_eq!(maintain(world, 3, true), Ok(()));
}

#[test]
fn replicas_without_a_spare_move_first_and_their_replication_factor_stays() {
    let world = &mut world(3, &[1, 2, 3]);
    assert_eq!(obstacles(world, 1).without_spare.len(), 30);
    maintain(world, 1, true).unwrap();
    world.run_to_rest();
    assert_eq!((obstacles(world, 1), world.copies_begun), (Obstacles::default(), 30));
    world.send(1, Request::HandOver);
    for topic in world.image.topics() {
        for (_, partition) in topic.partitions() {
            assert_eq!(format!("of{}", partition.replicas.len()), topic.name);
            let live = partition.in_sync().filter(|&it| world.image.is_live(it)).count();
            assert!(live >= topic.config.min_in_sync_of(partition), "{partition:?}");
        }
    }
}

#[test]
fn a_broker_is_refused_if_such_a_replica_has_nowhere_to_go() {
    let world = &mut world(3, &[]);
    let config = [("min.insync.replicas".to_owned(), "3".to_owned())].into();
    let partitions = NewPartitions::Placed { count: Some(1), copies: Some(3) };
    world.admin(Admin::CreateTopic { name: "strict".into(), partitions, config }).unwrap();
    assert_eq!(maintain(world, 1, true), Err(RefusalKind::InvalidRequest));
}

/// `journal/bugs/maintenance-gives-leave-that-it-should-refuse.md`
#[test]
fn a_broker_at_which_a_needed_replica_arrives_cannot_stop_until_that_goes_elsewhere() {
    let world = &mut world(6, &[]);
    world.create_as("t", NewPartitions::Assigned(vec![ids([3, 4])])).unwrap();
    world.admin(Admin::Reassign { partition: P, replicas: Some(ids([3, 5])) }).unwrap();
    maintain(world, 5, true).unwrap();
    assert_eq!(obstacles(world, 5).without_spare, [P]);
    world.wait(1000);
    assert!(world.p().replica(BrokerId(5)).is_none(), "{}", world.show());
}

#[test]
fn a_broker_that_is_down_is_refused_beside_another() {
    let world = &mut world(6, &[3]);
    maintain(world, 3, true).unwrap();
    world.send(4, Request::HandOver);
    assert_eq!(maintain(world, 4, true), Err(RefusalKind::InvalidRequest));
}

#[test]
fn a_demoted_voter_is_no_part_of_the_majority() {
    let world = &mut world(4, &[]);
    let demoted = Record::HealthChanged(BrokerId(1), BrokerState::Demoted(Work::MetadataDisk).into());
    world.image.apply(demoted, &mut Default::default());
    assert!(obstacles(world, 2).stops_quorum);
}

fn reassign(world: &mut World, to: &[i32]) -> Result<(), RefusalKind> {
    world.admin(Admin::Reassign { partition: P, replicas: Some(ids(to.iter().copied())) })
}

/// `journal/bugs/topic-replicas-takes-back-a-leave-to-stop.md`
#[test]
fn no_later_request_takes_back_a_leave_to_stop() {
    let world = &mut world(6, &[]);
    world.create_as("t", NewPartitions::Assigned(vec![ids([3, 4, 5])])).unwrap();
    maintain(world, 4, true).unwrap();
    world.run_to_rest();
    let strict = |key: &str| [(key.to_owned(), Some("3".to_owned()))].into();
    let pair = || vec![ids([3, 4])];
    for admin in [
        Admin::Reassign { partition: P, replicas: Some(ids([3, 4])) },
        Admin::Reassign { partition: P, replicas: Some(ids([4])) },
        Admin::ConfigureTopic { topic: P.topic, changes: strict("min.insync.replicas"), replace: false },
        Admin::ConfigureCluster { changes: strict("min.insync.replicas"), replace: false },
        Admin::CreateTopic {
            name: "u".into(),
            partitions: NewPartitions::Assigned(pair()),
            config: [].into(),
        },
    ] {
        assert_eq!(world.admin(Admin::Rehearse(admin.clone().into())), Err(RefusalKind::InvalidRequest));
        assert_eq!(world.admin(admin), Err(RefusalKind::InvalidRequest));
        assert_eq!(obstacles(world, 4), Obstacles::default());
    }
    world.create_as("u", NewPartitions::Placed { count: Some(9), copies: Some(2) }).unwrap();
    assert_eq!((reassign(world, &[3, 5]), obstacles(world, 4)), (Ok(()), Obstacles::default()));
}

#[test]
fn a_broker_that_is_down_takes_no_place_beside_one_with_leave_but_stops_no_new_topic() {
    let world = &mut world(6, &[]);
    world.create_as("t", NewPartitions::Assigned(vec![ids([3, 4, 5])])).unwrap();
    maintain(world, 4, true).unwrap();
    world.send(2, Request::HandOver);
    assert_eq!(reassign(world, &[3, 4, 2]), Err(RefusalKind::InvalidRequest));
    assert_eq!(world.create_as("u", NewPartitions::Assigned(vec![ids([3, 4, 2])])), Ok(()));
}

#[test]
fn a_drain_leaves_no_broker_with_leave_as_one_of_two_voters() {
    let world = &mut world(3, &[]);
    maintain(world, 1, true).unwrap();
    world.admin(Admin::Drain { broker: BrokerId(2), cancel: false }).unwrap();
    let voters = |world: &mut World| world.controller.choose_voters(world.now, &world.image, &ids(0..3));
    assert_eq!(voters(world), ids(0..3));
    maintain(world, 1, false).unwrap();
    assert_eq!(voters(world), ids(0..2));
}

/// `journal/bugs/topic-replicas-pins-two-replicas-to-one-rack.md`
#[test]
fn a_change_of_the_replication_factor_does_not_pass_over_a_rack_that_is_away() {
    let world = &mut world(6, &[]);
    world.create_as("t", NewPartitions::Assigned(vec![ids([0, 1])])).unwrap();
    [2, 5].into_iter().for_each(|it| maintain(world, it, true).unwrap());
    assert_eq!(reassign(world, &[0, 1, 3]), Err(RefusalKind::InvalidAssignment));
    assert_eq!(reassign(world, &[0, 1, 2, 3]), Ok(()));
    assert_eq!(reassign(world, &[0, 1, 3]), Err(RefusalKind::InvalidAssignment));
    maintain(world, 5, false).unwrap();
    assert_eq!(reassign(world, &[0, 1, 3]), Ok(()), "this is a person's choice");
}
