//! By default restarted replicas wait for every holder. `failover` tells the same stories with `auto.gone.after.ms`.

use std::time::Duration;

use shoal_base::{BrokerId, LeaderEpoch, Versions};
use shoal_metadata::{Admin, LogReport, NewPartitions, RefusalKind, Request};

use crate::world::{P, World, ids};

const AN_HOUR: u64 = 3_600_000;

fn world() -> World {
    let mut world = World::with_one_partition(4);
    world.set("rebuild.after.ms", "86400000");
    world
}

fn gone(world: &World, broker: i32) -> Admin {
    let broker = BrokerId(broker);
    Admin::Gone { broker, since: world.image.broker(broker).map_or(Duration::ZERO, |it| it.health.since) }
}

/// Each is a broker, a stamp and an end. They are repeated after an hour.
fn report_for_long(world: &mut World, reports: &[(i32, i32, i64)]) {
    for wait in [AN_HOUR, 0] {
        reports.iter().for_each(|&(from, stamp, end)| world.report(from, stamp, end));
        world.wait(wait);
    }
}

fn report(world: &World, end: i64) -> LogReport {
    let (epoch, stamp) = (world.p().epoch, Some(LeaderEpoch(0)));
    LogReport {
        partition: P,
        epoch,
        stamp,
        start: 0,
        promised: 0,
        committed: 0,
        end,
        committed_within: None,
        last_epoch: None,
        tier_start: 0,
        was_trusted: false,
    }
}

#[test]
fn all_reports_elect_by_stamp_before_length() {
    let mut world = world();
    world.restart([1, 2, 3]);
    for _ in 0..7 {
        world.report(3, 0, 0);
        world.send(3, Request::ReportDamage(vec![P]));
    }
    report_for_long(&mut world, &[(1, 6, 100), (2, 7, 40)]);
    assert_eq!(world.show(), "1? 2? 3?");
    world.report(3, 0, 0);
    assert_eq!(world.show(), "1? 2* 3?");
}

#[test]
fn two_replicas_wait_through_any_time_and_controller_until_the_third_is_gone() {
    let mut world = world();
    world.restart([0, 1, 2]);
    world.fence([3]);
    for _ in 0..2 {
        report_for_long(&mut world, &[(1, 0, 5), (2, 0, 5)]);
        assert_eq!(world.show(), "1? 2? 3");
        world.replace_controller();
    }
    assert_eq!(world.image.awaited(), [(BrokerId(3), 1)].into());
    world.admin(gone(&world, 3)).unwrap();
    world.replace_controller();
    [1, 2].into_iter().for_each(|broker| world.report(broker, 0, 5));
    assert_eq!(world.show(), "1* 2? 3");
}

#[test]
fn a_dead_broker_with_the_furthest_log_is_waited_for_until_it_is_gone() {
    let mut world = world();
    world.restart([1, 2, 3]);
    world.report(1, 0, 9);
    world.fence([1]);
    report_for_long(&mut world, &[(2, 0, 5), (3, 0, 6)]);
    assert_eq!(world.show(), "1? 2? 3?");
    world.admin(gone(&world, 1)).unwrap();
    world.report(3, 0, 6);
    assert_eq!(world.show(), "1? 2? 3*");
}

#[test]
fn a_damaged_log_yields_to_no_blank_one_and_a_dropped_replica_is_waited_for() {
    let mut world = world();
    world.fence([3]);
    world.restart([1, 2]);
    let blank = LogReport { stamp: None, ..report(&world, 0) };
    world.send(2, Request::ReportLogs(vec![blank]));
    report_for_long(&mut world, &[(1, 0, 5)]);
    assert_eq!(world.show(), "1? 2? 3-");
    world.admin(gone(&world, 3)).unwrap();
    world.send(1, Request::ReportLogs(vec![LogReport { end: LogReport::YIELDS, ..blank }]));
    assert_eq!(world.show(), "1? 2? 3-");
    world.report(1, 0, 5);
    assert_eq!(world.show(), "1* 2? 3-");
}

#[test]
fn a_promise_that_was_recalled_outlasts_a_broker_that_is_gone() {
    let mut world = world();
    let tell = |world: &mut World, broker, promised, end| {
        let report = LogReport { promised, committed: 9, ..report(world, end) };
        world.send(broker, Request::ReportLogs(vec![report]));
    };
    for (promised_by_2, is_gone) in [(7, false), (0, false), (0, true)] {
        world.restart([1, 2, 3]);
        if is_gone {
            world.fence([2]);
            world.admin(gone(&world, 2)).unwrap();
        } else {
            tell(&mut world, 2, promised_by_2, 9);
        }
        tell(&mut world, 1, 0, 10);
        tell(&mut world, 3, 0, 9);
        assert_eq!(world.show(), "1* 2? 3?");
        assert_eq!(world.image.election_history(P).map_or(0, |it| it.forgotten_promise), 7);
    }
}

#[test]
fn a_broker_is_gone_only_for_the_absence_that_was_meant() {
    let mut world = world();
    assert_eq!(world.admin(gone(&world, 9)), Err(RefusalKind::UnknownBroker));
    assert_eq!(world.admin(gone(&world, 3)), Err(RefusalKind::PreferredUnavailable));
    for has_restarted in [false, true] {
        world.fence([3]);
        let late = gone(&world, 3);
        world.admin(late.clone()).unwrap();
        assert!(world.image.is_gone(BrokerId(3)));
        world.wait(100);
        if has_restarted {
            world.restart([3])
        } else {
            world.send(3, Request::Return)
        }
        world.fence([3]);
        assert_eq!(world.admin(late), Err(RefusalKind::PreferredUnavailable));
        assert!(!world.image.is_gone(BrokerId(3)));
    }
}

#[test]
fn a_verified_restart_keeps_its_replica_state_but_not_its_epoch() {
    let mut world = world();
    world.resume(1);
    assert_eq!((world.show().as_str(), world.p().epoch.0), ("1 2* 3", 1));
    world.fence([1, 3]);
    world.resume(2);
    assert_eq!((world.show().as_str(), world.p().epoch.0), ("1 2* 3", 2));
    world.restart([2]);
    world.resume(2);
    assert_eq!(world.show(), "1 2? 3");
}

/// Every broker but the `dead` restarts, and is heard.
fn blackout(world: &mut World, dead: &[i32]) {
    world.admin(Admin::RaiseVersion(Versions::SUPPORTED.newest)).unwrap();
    world.controller.handle_witnesses(true, Vec::new());
    world.commit();
    let back = Vec::from_iter(world.image.brokers().map(|it| it.id().0).filter(|id| !dead.contains(id)));
    world.restart(back.iter().copied());
    world.controller.handle_witnesses(true, ids(back));
    world.commit();
    world.fence(dead.iter().copied());
    world.replace_controller();
}

#[test]
fn a_dead_broker_holds_expiry_after_a_blackout_however_full_a_disk_is() {
    let mut world = world();
    blackout(&mut world, &[3]);
    world.capacities.insert(BrokerId(1), 1000);
    for bytes in [500, 950] {
        world.sizes.insert(P, bytes);
        world.report_disks();
        world.wait(AN_HOUR);
        assert!(world.image.holds_expiry());
    }
    world.admin(gone(&world, 3)).unwrap();
    assert!(!world.image.holds_expiry());
}

#[test]
fn an_election_after_a_blackout_waits_while_the_unheard_could_hold_a_whole_isr() {
    // Broker n stands in rack n % racks.
    let table: [(i32, &[i32], &[i32], bool); 7] = [
        (3, &[1, 2], &[4], false),
        (1, &[1, 2], &[4], false),
        (3, &[1, 2], &[3, 6], false),
        (3, &[1, 2], &[4, 5], true),
        (2, &[1, 2], &[3, 5], true),
        (1, &[1, 2], &[3, 4], true),
        (3, &[1], &[4], true),
    ];
    for (racks, replicas, dead, waits) in table {
        let mut world = World::new(7, racks);
        world.create_as("t", NewPartitions::Assigned(vec![ids(replicas.iter().copied())])).unwrap();
        blackout(&mut world, dead);
        let reports = Vec::from_iter(replicas.iter().map(|&it| (it, 0, 5)));
        report_for_long(&mut world, &reports);
        assert_eq!(world.p().leader.is_none(), waits, "{replicas:?} without {dead:?}, in {racks} racks");
        if waits {
            assert!(world.image.awaited().into_keys().eq(ids(dead.iter().copied())));
            assert!(world.image.waiting_for(P).unwrap().starts_with("waiting to hear from broker"));
            world.admin(gone(&world, dead[0])).unwrap();
            report_for_long(&mut world, &reports);
            assert!(world.p().leader.is_some());
        }
    }
}

#[test]
fn a_partition_whose_members_are_all_gone_names_the_override() {
    let mut world = world();
    world.fence([1, 2, 3]);
    for broker in [1, 2, 3] {
        assert!(world.image.waiting_for(P).unwrap().ends_with("to return: no in-sync replica is up"));
        world.admin(gone(&world, broker)).unwrap();
    }
    assert!(world.image.waiting_for(P).unwrap().starts_with("waiting for `shoal force-leader`"));
}
