//! Requests that are decided later than they were checked.

use std::num::NonZero;
use std::time::Duration;

use shoal_auth::{Credential, Hash};
use shoal_base::{BrokerId, Moment};
use shoal_metadata::{
    Acl, AclFilter, Admin, Author, Caller, EntityName, FencingToken, Issued, ListEdit, NameFilter,
    NewPartitions, Operation, Plan, QuotaEntity, QuotaKey, RefusalKind, ResourceKind, Rule,
};

use crate::world::{P, World};

fn ask(world: &mut World, at: Moment, user: Option<&str>, admin: Admin) -> Result<(), RefusalKind> {
    let caller = user.map(|user| Caller { principal: format!("User:{user}"), host: [10, 0, 0, 1].into() });
    world.controller.handle_with_fencing_token(
        0,
        admin,
        FencingToken { issued: Issued { term: 1, at }, caller, ..FencingToken::default() },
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

/// A connection that opens now, as a function that asks over it.
fn connect(world: &World, author: u64) -> impl Fn(&mut World, Admin) -> Result<(), RefusalKind> + use<> {
    let fencing_token =
        FencingToken { author: Author(author), present_at: world.image.index, ..FencingToken::default() };
    move |world, admin| {
        let issued = Issued { term: 1, at: world.now.at };
        world.controller.handle_with_fencing_token(
            0,
            admin,
            FencingToken { issued, ..fencing_token.clone() },
        );
        world.commit().remove(0)
    }
}

fn creation() -> Admin {
    let partitions = NewPartitions::Placed { count: Some(1), copies: None };
    Admin::CreateTopic { name: "new".into(), partitions, config: [].into() }
}

/// Most of the later requests ask for what is so already.
#[test]
fn a_request_undoes_none_that_another_connection_has_made_since_even_under_another_controller() {
    let setting = |value: Option<&str>| Admin::ConfigureCluster {
        changes: [("num.partitions".to_owned(), value.map(str::to_owned))].into(),
        replace: false,
    };
    let quota = |rate| Admin::ChangeQuotas {
        entity: QuotaEntity { user: EntityName::Default, client_id: EntityName::Absent },
        changes: [(QuotaKey::ProducerByteRate, NonZero::new(rate))].into(),
    };
    let password = |salt: u8| Admin::SetCredential {
        user: "ann".into(),
        hash: Hash::Sha256,
        credential: Some(Credential::of_stretched(Hash::Sha256, &[0; 32], &[salt], NonZero::<u32>::MIN)),
    };
    let drain = |cancel| Admin::Drain { broker: BrokerId(1), cancel };
    let move_to = |broker| Admin::Reassign { partition: P, replicas: Some(vec![BrokerId(broker)]) };
    for (late, later) in [
        (retention("1"), retention("-1")),
        (retention("1"), Admin::ConfigureTopic { topic: P.topic, changes: [].into(), replace: true }),
        (setting(Some("7")), setting(None)),
        (quota(1), quota(0)),
        (password(1), password(2)),
        (drain(false), drain(true)),
        (move_to(1), move_to(3)),
        (Admin::CreateAcl(right(Operation::All)), revocation()),
        (revocation(), Admin::CreateAcl(right(Operation::All))),
    ] {
        let mut world = World::with_one_partition(4);
        let [old, other] = [1, 2].map(|author| connect(&world, author));
        other(&mut world, later).unwrap();
        world.replace_controller();
        assert_eq!(old(&mut world, late.clone()), Err(RefusalKind::Fenced), "{late:?}");
        assert_eq!(connect(&world, 1)(&mut world, late), Ok(()), "its client has been present since");
    }
}

#[test]
fn a_request_does_not_reach_a_topic_that_was_created_since_by_another_or_on_first_use() {
    for is_first_use in [false, true] {
        let mut world = World::with_one_partition(4);
        let [old, other] = [1, 2].map(|author| connect(&world, author));
        if is_first_use { world.admin(creation()) } else { other(&mut world, creation()) }.unwrap();
        let (topic, young) = (world.image.topic_named("new").unwrap().id, connect(&world, 3));
        let changes = [("retention.ms".to_owned(), Some("1".to_owned()))].into();
        for late in [Admin::DeleteTopic(topic), Admin::ConfigureTopic { topic, changes, replace: false }] {
            assert_eq!(old(&mut world, late), Err(RefusalKind::Fenced));
        }
        assert_eq!(other(&mut world, creation()), Err(RefusalKind::TopicExists));
        assert_eq!(
            young(&mut world, Admin::DeleteTopic(topic)),
            Ok(()),
            "a creation that failed bars nothing"
        );
    }
}

#[test]
fn a_request_is_not_fenced_by_its_own_connection_nor_if_it_undoes_nothing() {
    let mut world = World::with_one_partition(4);
    let [old, other] = [1, 2].map(|author| connect(&world, author));
    assert_eq!(["1", "2"].map(|value| other(&mut world, retention(value))), [Ok(()); 2]);
    let changes = [("segment.ms".to_owned(), Some("1000".to_owned()))].into();
    assert_eq!(old(&mut world, Admin::ConfigureTopic { topic: P.topic, changes, replace: false }), Ok(()));
    assert_eq!(["2", "3"].map(|value| old(&mut world, retention(value))), [Ok(()), Err(RefusalKind::Fenced)]);
}

#[test]
fn a_fencing_token_runs_out() {
    let mut world = World::with_one_partition(4);
    let issued = world.now.at;
    world.now.at = issued + Duration::from_secs(8);
    assert_eq!(ask(&mut world, issued, None, retention("1")), Err(RefusalKind::NoController));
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
    let issued = Issued { term: 1, at: world.now.at };
    let ann = Caller { principal: "User:ann".into(), host: [10, 0, 0, 1].into() };
    let partitions = NewPartitions::Placed { count: Some(30_000), copies: Some(3) };
    let costly = Admin::CreateTopic { name: "large".into(), partitions, config: [].into() };
    for _ in 0..250_000 {
        let fencing_token = FencingToken { issued, caller: Some(ann.clone()), ..FencingToken::default() };
        world.controller.handle_with_fencing_token(
            0,
            Admin::Rehearse(Box::new(costly.clone())),
            fencing_token,
        );
    }
    world.controller.handle_with_fencing_token(
        1,
        retention("1"),
        FencingToken { issued, caller: None, ..FencingToken::default() },
    );
    let replies = world.controller.decide(world.now, &world.image).replies;
    assert!(replies.iter().any(|(token, reply)| *token == 1 && reply.is_ok()));
}

#[test]
fn a_costly_request_of_one_user_does_not_come_between_any_two_cheap_ones_of_another() {
    let mut world = World::with_one_partition(4);
    world.admin(Admin::CreateAcl(right(Operation::Create))).unwrap();
    let issued = Issued { term: 1, at: world.now.at };
    let ann = Caller { principal: "User:ann".into(), host: [10, 0, 0, 1].into() };
    let partitions = NewPartitions::Placed { count: Some(60_000), copies: Some(3) };
    let costly = Admin::CreateTopic { name: "large".into(), partitions, config: [].into() };
    for number in 0..100 {
        let fencing_token = FencingToken { issued, caller: Some(ann.clone()), ..FencingToken::default() };
        world.controller.handle_with_fencing_token(
            0,
            Admin::Rehearse(Box::new(costly.clone())),
            fencing_token,
        );
        let acl = Acl { principal: format!("User:{number}"), ..right(Operation::Describe) };
        world.controller.handle_with_fencing_token(
            1,
            Admin::CreateAcl(acl),
            FencingToken { issued, caller: None, ..FencingToken::default() },
        );
    }
    let mut done = 0;
    for _ in 0..2 {
        let replies = world.controller.decide(world.now, &world.image).replies;
        done += replies.iter().filter(|(token, reply)| *token == 1 && reply.is_ok()).count();
        world.now.at = world.now.at + Duration::from_millis(200);
    }
    assert_eq!(done, 100);
}

#[test]
fn a_fenced_request_is_grave_if_it_destroys_or_grants() {
    let changes = |name: &str, value: &str| [(name.to_owned(), Some(value.to_owned()))].into();
    let config =
        |name, value| Admin::ConfigureTopic { topic: P.topic, changes: changes(name, value), replace: false };
    let setting = |name, value| Admin::ConfigureCluster { changes: changes(name, value), replace: false };
    for (grave, mild) in [
        (retention("1000"), retention("-1")),
        (config("retention.bytes", "1000"), config("retention.bytes", "2000")),
        (config("cleanup.policy", "compact,delete"), config("cleanup.policy", "delete")),
        (setting("log.retention.ms", "1000"), setting("log.retention.ms", "2000")),
        (setting("offsets.retention.minutes", "1"), setting("offsets.retention.minutes", "2")),
        (Admin::CreateAcl(right(Operation::All)), revocation()),
    ] {
        for (late, later) in [(&grave, &mild), (&mild, &grave)] {
            let mut world = World::with_one_partition(4);
            connect(&world, 2)(&mut world, later.clone()).unwrap();
            let issued = Issued { term: 1, at: world.now.at };
            let fencing_token = FencingToken { issued, author: Author(1), ..FencingToken::default() };
            world.controller.handle_with_fencing_token(0, late.clone(), fencing_token);
            let (_, reply) = world.controller.decide(world.now, &world.image).replies.remove(0);
            assert_eq!(reply.unwrap_err().fenced.unwrap().grave_index > 0, *late == grave, "{late:?}");
        }
    }
}

fn default_retention(unit: &str, value: &str) -> Admin {
    let changes = [(format!("log.retention.{unit}"), Some(value.to_owned()))].into();
    Admin::ConfigureCluster { changes, replace: false }
}

#[test]
fn a_plan_is_fenced_by_anothers_change_of_what_it_rests_on_and_never_by_its_own_steps() {
    let allow = |operation| Admin::CreateAcl(right(operation));
    for (step, other, is_fenced) in [
        (revocation(), allow(Operation::Describe), true),
        (allow(Operation::Alter), revocation(), true),
        (default_retention("ms", "5000"), retention("7000"), true),
        (retention("5000"), default_retention("hours", "1"), true),
        (retention("5000"), retention("7000"), true),
        (retention("5000"), revocation(), false),
        (revocation(), default_retention("hours", "1"), false),
    ] {
        let mut world = World::with_one_partition(4);
        world.admin(Admin::RaiseVersion(Plan::SINCE)).unwrap();
        let plan = Plan { index: world.image.index, author: Author(7) };
        let planned = |step| Admin::Planned(plan, Box::new(step));
        for own in
            [allow(Operation::Read), retention("9000"), default_retention("ms", "9000"), retention("8000")]
        {
            world.admin(planned(own)).unwrap();
        }
        world.admin(other).unwrap();
        assert_eq!(world.admin(planned(step.clone())).is_err(), is_fenced, "{step:?}");
    }
}

#[test]
fn a_default_retention_of_zero_is_refused_in_every_unit() {
    let mut world = World::with_one_partition(4);
    for (unit, zero) in [("ms", "0"), ("minutes", " 00"), ("hours", "+0")] {
        assert_eq!(world.admin(default_retention(unit, zero)), Err(RefusalKind::InvalidConfig));
        world.admin(default_retention(unit, "-1")).unwrap();
    }
}

#[test]
fn a_plan_is_fenced_after_any_number_of_other_decisions_and_not_by_them() {
    for is_fenced in [false, true] {
        let mut world = World::with_one_partition(4);
        world.admin(Admin::RaiseVersion(Plan::SINCE)).unwrap();
        let plan = Plan { index: world.image.index, author: Author(7) };
        if is_fenced {
            world.admin(Admin::CreateAcl(right(Operation::Read))).unwrap();
        }
        let groups = (0..4000).map(|it| Admin::ConfigureGroup {
            group: format!("g{it}"),
            changes: Default::default(),
            replace: true,
        });
        groups.for_each(|it| world.admin(it).unwrap());
        world.admin(Admin::Planned(plan, Box::new(retention("5000")))).unwrap();
        assert_eq!(world.admin(Admin::Planned(plan, Box::new(revocation()))).is_err(), is_fenced);
    }
}
