//! What clients and operators ask for.

use shoal_base::{BrokerId, LeaderEpoch, TopicId};
use shoal_metadata::{
    Acl, Admin, DeletionReport, Floor, NewPartitions, Operation, RefusalKind, Request, ResourceKind, Rule,
};

use crate::world::{P, World, ids};

fn placed(count: u32, copies: u16) -> NewPartitions {
    NewPartitions::Placed { count: Some(count), copies: Some(copies) }
}

fn create(name: &str, partitions: NewPartitions) -> Admin {
    Admin::CreateTopic { name: name.to_owned(), partitions, config: [].into() }
}

fn configure(name: &str, value: Option<&str>, replace: bool) -> Admin {
    Admin::ConfigureTopic {
        topic: P.topic,
        changes: [(name.to_owned(), value.map(str::to_owned))].into(),
        replace,
    }
}

fn reassign(brokers: &[i32]) -> Admin {
    Admin::Reassign { partition: P, replicas: Some(ids(brokers.iter().copied())) }
}

const CANCEL: Admin = Admin::Reassign { partition: P, replicas: None };

#[test]
fn a_refusal_names_its_kind_and_leaves_no_trace() {
    use RefusalKind::*;
    let mut world = World::with_one_partition(4);
    let before = world.image.clone();
    let grow = |total, assigned| Admin::AddPartitions { topic: P.topic, total, assigned };
    for (admin, kind) in [
        (create("t", placed(1, 1)), TopicExists),
        (create("..", placed(1, 1)), InvalidName),
        (create("a/b", placed(1, 1)), InvalidName),
        (create(&"x".repeat(250), placed(1, 1)), InvalidName),
        (create("u", placed(0, 1)), InvalidPartitions),
        (create("u", placed(u32::MAX, 1)), InvalidPartitions),
        (create("u", placed(1, 0)), InvalidCopies),
        (create("u", placed(1, 5)), InvalidCopies),
        (create("u", NewPartitions::Assigned(vec![])), InvalidPartitions),
        (create("u", NewPartitions::Assigned(vec![ids([1, 2]), ids([1])])), InvalidAssignment),
        (grow(1, None), InvalidPartitions),
        (grow(2, Some(vec![])), InvalidAssignment),
        (Admin::DeleteTopic(TopicId(9)), UnknownTopic),
        (configure("unclean.leader.election.enable", Some("true"), false), InvalidConfig),
        (reassign(&[]), InvalidAssignment),
        (reassign(&[1, 1, 2]), InvalidAssignment),
        (reassign(&[1, 2, 9]), InvalidAssignment),
        (CANCEL, NoReassignment),
        (Admin::ElectPreferred(P), ElectionNotNeeded),
        (Admin::ElectUnvouched(P, Vec::new()), ElectionNotNeeded),
        (Admin::Drain { broker: BrokerId(9), cancel: false }, UnknownBroker),
    ] {
        assert_eq!(world.admin(admin.clone()), Err(kind), "{admin:?}");
    }
    assert_eq!(world.image, before);
}

#[test]
fn a_request_sees_those_before_it_but_not_their_rehearsals() {
    let mut world = World::new(3, 3);
    let real = create("t", placed(3, 3));
    for admin in [Admin::Rehearse(Box::new(real.clone())), real.clone(), real] {
        world.controller.handle_admin(0, admin);
    }
    assert_eq!(world.commit(), [Ok(()), Ok(()), Err(RefusalKind::TopicExists)]);
    assert_eq!(world.last_event(), "topic t created with 3 partitions of 3 copies");
}

#[test]
fn costly_requests_are_decided_a_few_at_a_time_and_a_backlog_is_turned_away() {
    let mut world = World::new(3, 3);
    for _ in 0..1000 {
        world.controller.handle_admin(0, Admin::Rehearse(Box::new(create("t", placed(30_000, 3)))));
    }
    let mut replies = world.commit();
    assert_eq!(replies, [Ok(()); 2]);
    assert_eq!(world.commit(), [], "the controller rests");

    let began = world.now.at;
    while replies.len() < 1000 {
        world.now.at = world.controller.deadline().expect("requests are waiting");
        replies.extend(world.commit());
    }
    assert_eq!((world.now.at - began).as_secs(), 8);
    assert_eq!(replies.last(), Some(&Err(RefusalKind::NoController)));
    assert_eq!(world.admin(create("t", placed(3, 3))), Ok(()));
}

#[test]
fn no_broker_is_given_more_replicas_than_it_can_hold() {
    let mut world = World::new(3, 3);
    assert_eq!(world.admin(create("large", placed(199_999, 3))), Ok(()));
    let by_hand = NewPartitions::Assigned(vec![ids([1]); 2]);
    for too_many in [placed(2, 3), by_hand] {
        assert_eq!(world.admin(create("more", too_many)), Err(RefusalKind::InvalidPartitions));
    }
    assert_eq!(world.admin(create("more", placed(1, 3))), Ok(()));
}

#[test]
fn a_topic_made_again_is_another_topic() {
    let mut world = World::with_one_partition(4);
    let old = world.image.topic_named("t").unwrap().clone();
    world.admin(Admin::DeleteTopic(old.id)).unwrap();
    let report = DeletionReport { topics: vec![("t".to_owned(), old.id)], coordinators: Vec::new() };
    world.send(old.partitions[0].replicas[1].broker.0, Request::ReportDeletions(report));
    world.admin(create("t", placed(1, 3))).unwrap();
    let new = world.image.topic_named("t").unwrap();
    assert!(new.id != old.id && new.uuid != old.uuid);
}

#[test]
fn configs_are_merged_restored_or_replaced() {
    let mut world = World::with_one_partition(4);
    for (admin, left) in [
        (configure("retention.ms", Some("5"), false), vec!["retention.ms"]),
        (configure("segment.ms", Some("5"), false), vec!["retention.ms", "segment.ms"]),
        (configure("retention.ms", None, false), vec!["segment.ms"]),
        (configure("flush.ms", Some("5"), true), vec!["flush.ms"]),
    ] {
        world.admin(admin).unwrap();
        assert_eq!(world.image.topic(P.topic).unwrap().config.given.keys().collect::<Vec<_>>(), left);
    }
}

#[test]
fn a_floor_only_rises() {
    let mut world = World::with_one_partition(4);
    let floor = |offset, epoch| Floor { offset, epoch: LeaderEpoch(epoch) };
    let mut floors_after = |floor| {
        world.admin(Admin::DeleteRecords { partition: P, floor, earlier: vec![] }).unwrap();
        world.image.topic(P.topic).unwrap().floors_of(0).to_vec()
    };
    assert_eq!(floors_after(floor(7, 0)), [floor(7, 0)]);
    assert_eq!(floors_after(floor(3, 0)), [floor(7, 0)]);
    // A later leader's offsets may name other records, so neither floor replaces the other.
    assert_eq!(floors_after(floor(3, 1)), [floor(7, 0), floor(3, 1)]);
    assert_eq!(floors_after(floor(7, 1)), [floor(7, 1)]);
}

#[test]
fn a_reassignment_completes_when_the_last_arrival_is_trusted() {
    let mut world = World::with_one_partition(6);
    world.admin(reassign(&[4, 5, 3])).unwrap();
    assert_eq!(world.show(), "4-+ 5-+ 3 1*> 2>");
    world.propose(1, [1, 2, 3, 4]);
    assert_eq!(world.show(), "4+ 5-+ 3 1*> 2>");
    world.propose(1, [1, 2, 3, 4, 5]);
    assert_eq!(world.show(), "4* 5 3");
}

#[test]
fn no_copy_leaves_while_it_is_one_of_the_last_two_in_sync() {
    let mut world = World::with_one_partition(6);
    world.admin(reassign(&[1, 4, 5])).unwrap();
    world.propose(1, [1, 4]);
    world.admin(CANCEL).unwrap();
    world.verify();
    assert_eq!(world.show(), "1* 2- 3- 4>");
    world.propose(1, [1, 2, 4]);
    world.verify();
    assert_eq!(world.show(), "1* 2 3-");
}

#[test]
fn a_move_that_only_takes_copies_away_ends_on_the_present_word_of_one_that_stays() {
    let mut world = World::with_one_partition(4);
    let before = world.p().version;
    world.admin(reassign(&[2])).unwrap();
    let now = world.p().version;
    for (from, version) in [(2, before), (1, now), (0, now)] {
        world.send(from, shoal_metadata::Request::ReportVerified(vec![(P, version)]));
        assert_eq!(world.show(), "2 1*> 3>");
    }
    world.verify();
    assert_eq!(world.show(), "2*");
}

#[test]
fn the_preferred_replica_is_elected_only_when_in_sync() {
    let mut world = World::with_one_partition(4);
    world.restart([1]);
    assert_eq!(world.admin(Admin::ElectPreferred(P)), Err(RefusalKind::PreferredUnavailable));
    world.propose(2, [1, 2, 3]);
    world.admin(Admin::ElectPreferred(P)).unwrap();
    assert_eq!(world.show(), "1* 2 3");
}

#[test]
fn a_drain_that_could_never_end_is_refused() {
    let mut world = World::with_one_partition(4);
    world.admin(Admin::Drain { broker: BrokerId(0), cancel: false }).unwrap();
    assert_eq!(
        world.admin(Admin::Drain { broker: BrokerId(1), cancel: false }),
        Err(RefusalKind::InvalidRequest)
    );
}

#[test]
fn the_metadata_stops_growing_at_its_limit_and_can_still_be_made_smaller() {
    let mut world = World::with_one_partition(4);
    let acl = |number: usize| {
        let rule = Rule { host: "*".into(), operation: Operation::Read, allow: true };
        let principal = format!("User:{number:060000}");
        Admin::CreateAcl(Acl {
            principal,
            kind: ResourceKind::Topic,
            name: "t".into(),
            prefixed: false,
            rule,
        })
    };
    for number in 0..2000 {
        if number % 100 == 0 {
            world.wait(1000);
        }
        _ = world.admin(acl(number));
    }
    assert!((60 << 20..=64 << 20).contains(&shoal_base::encode(&world.image).len()));
    assert_eq!(world.admin(acl(2000)), Err(RefusalKind::InvalidRequest));
    assert_eq!(world.admin(configure("retention.ms", Some("1000"), false)), Ok(()));
    assert_eq!(world.admin(Admin::DeleteTopic(P.topic)), Ok(()));
}

#[test]
fn a_move_that_was_changed_is_cancelled_to_where_it_began() {
    let mut world = World::with_one_partition(6);
    let began = Vec::from_iter(world.p().brokers().map(|broker| broker.0));
    let [arrived, absent, _] = Vec::from_iter((0..6).filter(|it| !began.contains(it)))[..] else { panic!() };
    world.admin(reassign(&[began[0], arrived, absent])).unwrap();
    world.propose(began[0], began.iter().copied().chain([arrived]));
    assert_eq!(world.p().in_sync().count(), 4);
    world.admin(reassign(&[began[0], began[1], absent])).unwrap();
    world.replace_controller();
    world.admin(CANCEL).unwrap();
    world.verify();
    assert_eq!(Vec::from_iter(world.p().brokers()), ids(began));
}

#[test]
fn removing_the_newer_set_aside_file_raises_no_alarm_for_the_older() {
    let mut world = World::with_one_partition(4);
    let from = world.image.broker(BrokerId(1)).unwrap().registration.sender();
    for (committed_files, newest, alarms) in [(2, 2, 1), (1, 1, 1), (2, 3, 2), (1, 4, 3)] {
        let newest_committed = Some(format!("set-aside.{newest}.t-0.0-1.committed"));
        let files = shoal_metadata::SetAside { committed_files, unconfirmed_files: 0, newest_committed };
        world.controller.handle_request(world.now, from, shoal_metadata::Request::ReportSetAside(files));
        world.commit();
        assert_eq!(world.image.losses().raised, alarms);
    }
}

#[test]
fn the_first_key_for_decoys_stays_and_is_no_user() {
    let mut world = World::with_one_partition(4);
    let last_event = world.image.last_event();
    for key in ["first", "second"] {
        let (user, hash) = (shoal_metadata::Access::DECOY.into(), shoal_auth::Hash::Sha256);
        let credential = Some(shoal_auth::Credential::decoy(hash, key.as_bytes()));
        world.admin(Admin::SetCredential { user, hash, credential }).unwrap();
    }
    assert_eq!(world.image.access().decoy_key(), Some(&b"first"[..]));
    assert_eq!((world.image.access().users().count(), world.image.last_event()), (0, last_event));
}

#[test]
fn a_missing_topic_is_named_once_and_only_so_many_in_an_hour() {
    let mut world = World::new(3, 3);
    world.create(1, 1);
    let before = world.image.last_event();
    for name in ["topic0", "tirps", "tirps"] {
        world.send(0, Request::ReportMissingTopic(name.into()));
        world.run(1);
    }
    assert!(world.image.last_event() == before + 1 && world.last_event().contains("topic tirps"));
    (0..100).for_each(|number| world.send(0, Request::ReportMissingTopic(format!("t{number}"))));
    world.run(1);
    assert_eq!(world.image.last_event(), before + 20);
}
