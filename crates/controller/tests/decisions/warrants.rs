//! Requests that are decided later than they were checked.

use std::time::Duration;

use shoal_base::Moment;
use shoal_metadata::{
    Acl, AclFilter, Admin, Caller, Issued, ListEdit, NameFilter, NewPartitions, Operation, RefusalKind,
    ResourceKind, Rule, Warrant,
};

use crate::world::{P, World};

fn ask(world: &mut World, at: Moment, user: Option<&str>, admin: Admin) -> Result<(), RefusalKind> {
    let caller = user.map(|user| Caller { principal: format!("User:{user}"), host: [10, 0, 0, 1].into() });
    world.controller.handle_warranted(
        0,
        admin,
        Warrant { issued: Issued { term: 1, at, ..Issued::default() }, caller },
    );
    world.commit().remove(0)
}

fn retention(value: &str) -> Admin {
    let changes = [("retention.ms".to_owned(), Some(value.to_owned()))].into();
    Admin::ConfigureTopic { topic: P.topic, changes, replace: false }
}

fn right(operation: Operation) -> Acl {
    let (name, principal) = (ResourceKind::CLUSTER_NAME.into(), "User:ann".into());
    let rule = Rule { host: "*".into(), operation, allow: true };
    Acl { kind: ResourceKind::Cluster, name, prefixed: false, principal, rule }
}

fn revocation() -> Admin {
    let (kind, name, principal, host, operation, allow) = Default::default();
    Admin::DeleteAcls(AclFilter {
        kind,
        name,
        name_filter: NameFilter::Bearing,
        principal,
        host,
        operation,
        allow,
    })
}

/// It has looked up its topic's name only now, so the name may be that of another topic than its client meant.
#[test]
fn a_request_that_was_held_at_its_broker_is_obeyed_only_if_no_other_can_have_been_meanwhile() {
    for (held_for, other_before, is_obeyed) in [(3, 2, false), (3, 4, true), (0, 1, true), (6, 7, false)] {
        let mut world = World::with_one_partition(4);
        world.replace_controller();
        let began = world.now.at;
        if other_before <= 5 {
            world.now.at = began + Duration::from_secs(5 - other_before);
            let at = world.now.at;
            ask(&mut world, at, None, retention("1")).unwrap();
        }
        world.now.at = began + Duration::from_secs(5);
        let issued = Issued { term: 1, at: world.now.at, held_for: Duration::from_secs(held_for) };
        world.controller.handle_warranted(0, Admin::DeleteTopic(P.topic), Warrant { issued, caller: None });
        assert_eq!(world.commit().remove(0).is_ok(), is_obeyed, "{held_for} {other_before}");
    }
}

/// Its broker's image reached the echo late, and by then had the new topic.
#[test]
fn a_request_does_not_delete_a_topic_that_was_created_after_its_echo() {
    let mut world = World::with_one_partition(4);
    let [early, late, last] = [0, 1, 2].map(|seconds| world.now.at + Duration::from_secs(seconds));
    world.now.at = last;
    let partitions = NewPartitions::Placed { count: Some(1), copies: None };
    let creation = Admin::CreateTopic { name: "new".into(), partitions, config: [].into() };
    ask(&mut world, late, None, creation.clone()).unwrap();
    let deletion = Admin::DeleteTopic(world.image.topic_named("new").unwrap().id);
    assert_eq!(ask(&mut world, early, None, deletion.clone()), Err(RefusalKind::NoController));
    assert!(ask(&mut world, last, None, creation).is_err());
    assert_eq!(ask(&mut world, late, None, deletion), Ok(()), "a creation that failed bars nothing");
}

#[test]
fn nor_one_that_was_created_while_it_was_held_by_a_request_that_was_held_too_or_on_first_use() {
    for is_first_use in [false, true] {
        let mut world = World::with_one_partition(4);
        let held = |at, seconds| Warrant {
            issued: Issued { term: 1, at, held_for: Duration::from_secs(seconds) },
            caller: None,
        };
        let partitions = NewPartitions::Placed { count: Some(1), copies: None };
        let creation = Admin::CreateTopic { name: "new".into(), partitions, config: [].into() };
        world.now.at = world.now.at + Duration::from_secs(5);
        match is_first_use {
            true => world.controller.handle_admin(0, creation),
            false => world.controller.handle_warranted(0, creation, held(world.now.at, 1)),
        }
        world.commit().remove(0).unwrap();
        world.now.at = world.now.at + Duration::from_secs(2);
        let deletion = Admin::DeleteTopic(world.image.topic_named("new").unwrap().id);
        world.controller.handle_warranted(0, deletion, held(world.now.at, 4));
        assert_eq!(world.commit().remove(0), Err(RefusalKind::NoController));
    }
}

#[test]
fn a_warrant_runs_out() {
    let mut world = World::with_one_partition(4);
    let issued = world.now.at;
    world.now.at = issued + Duration::from_secs(8);
    assert_eq!(ask(&mut world, issued, None, retention("1")), Err(RefusalKind::NoController));
}

#[test]
fn a_request_does_not_undo_one_that_was_issued_later() {
    let mut world = World::with_one_partition(4);
    let (early, late) = (world.now.at, world.now.at + Duration::from_millis(1));
    world.now.at = late;
    for (first, second) in
        [(retention("1"), retention("-1")), (Admin::CreateAcl(right(Operation::All)), revocation())]
    {
        assert_eq!(ask(&mut world, late, None, second), Ok(()));
        assert_eq!(ask(&mut world, early, None, first), Err(RefusalKind::NoController));
    }
    let changes = [("segment.ms".to_owned(), Some("1000".to_owned()))].into();
    let unrelated = Admin::ConfigureTopic { topic: P.topic, changes, replace: false };
    assert_eq!(ask(&mut world, early, None, unrelated), Ok(()));
}

#[test]
fn rights_are_checked_when_the_request_is_decided() {
    let mut world = World::with_one_partition(4);
    let issued = world.now.at;
    world.admin(Admin::CreateAcl(right(Operation::Alter))).unwrap();
    let grab = || Admin::CreateAcl(right(Operation::All));
    assert_eq!(ask(&mut world, issued, Some("ann"), Admin::Rehearse(Box::new(grab()))), Ok(()));
    assert_eq!(ask(&mut world, issued, Some("ann"), retention("1")), Err(RefusalKind::ForbiddenOnTopic));
    world.admin(revocation()).unwrap();
    assert_eq!(ask(&mut world, issued, Some("ann"), grab()), Err(RefusalKind::ForbiddenOnCluster));
}

#[test]
fn the_answer_lists_the_acls_that_were_deleted() {
    let mut world = World::with_one_partition(4);
    world.controller.handle_admin(1, Admin::CreateAcl(right(Operation::Alter)));
    world.controller.handle_admin(2, revocation());
    world.controller.handle_admin(3, revocation());
    let decision = world.controller.decide(world.now, &world.image);
    assert_eq!(decision.deleted_acls, [(2, vec![right(Operation::Alter)])].into());
}

#[test]
fn a_list_is_edited_as_it_is_when_the_request_is_decided() {
    let mut world = World::with_one_partition(4);
    let edit = |name: &str, edit| Admin::EditTopicLists {
        topic: P.topic,
        changes: [].into(),
        edits: [(name.to_owned(), edit)].into(),
    };
    for (change, expected) in [
        (ListEdit::Append("delete".into()), "delete"),
        (ListEdit::Append("compact".into()), "delete,compact"),
        (ListEdit::Subtract("delete".into()), "compact"),
        (ListEdit::Append("compact".into()), "compact"),
        (ListEdit::Subtract("compact".into()), ""),
    ] {
        world.admin(edit("cleanup.policy", change)).unwrap();
        assert_eq!(world.image.topic(P.topic).unwrap().config.given["cleanup.policy"], expected);
    }
    assert_eq!(
        world.admin(edit("retention.ms", ListEdit::Append("1".into()))),
        Err(RefusalKind::InvalidConfig)
    );
}

#[test]
fn one_users_backlog_neither_delays_nor_crowds_out_the_request_of_another() {
    let mut world = World::with_one_partition(4);
    world.admin(Admin::CreateAcl(right(Operation::Create))).unwrap();
    let issued = Issued { term: 1, at: world.now.at, ..Issued::default() };
    let ann = Caller { principal: "User:ann".into(), host: [10, 0, 0, 1].into() };
    let partitions = NewPartitions::Placed { count: Some(30_000), copies: Some(3) };
    let costly = Admin::CreateTopic { name: "large".into(), partitions, config: [].into() };
    for _ in 0..250_000 {
        let warrant = Warrant { issued, caller: Some(ann.clone()) };
        world.controller.handle_warranted(0, Admin::Rehearse(Box::new(costly.clone())), warrant);
    }
    world.controller.handle_warranted(1, retention("1"), Warrant { issued, caller: None });
    let replies = world.controller.decide(world.now, &world.image).replies;
    assert!(replies.iter().any(|(token, reply)| *token == 1 && reply.is_ok()));
}

#[test]
fn a_costly_request_of_one_user_does_not_come_between_any_two_cheap_ones_of_another() {
    let mut world = World::with_one_partition(4);
    world.admin(Admin::CreateAcl(right(Operation::Create))).unwrap();
    let issued = Issued { term: 1, at: world.now.at, ..Issued::default() };
    let ann = Caller { principal: "User:ann".into(), host: [10, 0, 0, 1].into() };
    let partitions = NewPartitions::Placed { count: Some(60_000), copies: Some(3) };
    let costly = Admin::CreateTopic { name: "large".into(), partitions, config: [].into() };
    for number in 0..100 {
        let warrant = Warrant { issued, caller: Some(ann.clone()) };
        world.controller.handle_warranted(0, Admin::Rehearse(Box::new(costly.clone())), warrant);
        let acl = Acl { principal: format!("User:{number}"), ..right(Operation::Describe) };
        world.controller.handle_warranted(1, Admin::CreateAcl(acl), Warrant { issued, caller: None });
    }
    let mut done = 0;
    for _ in 0..2 {
        let replies = world.controller.decide(world.now, &world.image).replies;
        done += replies.iter().filter(|(token, reply)| *token == 1 && reply.is_ok()).count();
        world.now.at = world.now.at + Duration::from_millis(200);
    }
    assert_eq!(done, 100);
}
