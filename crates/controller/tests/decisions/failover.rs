//! Brokers fail, restart and resign, one short story each.

use std::time::Duration;

use shoal_base::{BrokerId, Incarnation, LeaderEpoch, Verdict};
use shoal_metadata::{
    Admin, BrokerState, Delta, LogReport, NewPartitions, Partition, Record, Request, Unreadable,
};

use crate::world::{P, World, ids};

fn world() -> World {
    World::with_one_partition(4)
}

fn unattended(wait_ms: &str) -> World {
    let mut world = world();
    world.set("auto.gone.after.ms", wait_ms);
    world
}

#[test]
fn a_dead_leader_is_replaced_and_dropped_in_one_commit() {
    let mut world = world();
    let commits = world.commits;
    world.fence([1]);
    assert_eq!((world.show().as_str(), world.commits), ("1- 2* 3", commits + 1));
    assert_eq!(world.last_event(), "broker 1 fenced: silent to 3 witnesses; 1 leader moved");
}

#[test]
fn a_partition_that_has_used_up_its_epochs_gets_no_more_leaders() {
    let mut world = world();
    let old = Partition { epoch: LeaderEpoch(i32::MAX - 2), ..world.p().clone() };
    world.image.apply(Record::PartitionChanged(P, old), &mut Delta::default());
    world.fence([1]);
    assert_eq!(world.show(), "1- 2* 3");
    world.fence([2]);
    world.restart([1, 2, 3]);
    [2, 3].into_iter().for_each(|broker| world.report(broker, i32::MAX - 1, 9));
    world.run_to_rest();
    assert_eq!((world.p().leader, world.p().epoch), (None, LeaderEpoch::LAST));
}

#[test]
fn the_last_two_members_stay_in_sync_dead_or_alive() {
    let mut world = world();
    world.fence([1]);
    world.fence([2]);
    assert_eq!(world.show(), "1- 2 3*");
    world.fence([3]);
    assert_eq!(world.show(), "1- 2 3");
    world.send(1, Request::Return);
    assert_eq!(world.show(), "1- 2 3");
    world.send(2, Request::Return);
    assert_eq!(world.show(), "1- 2* 3");
    world.propose(2, [1, 2]);
    assert_eq!(world.show(), "1 2* 3-");
}

#[test]
fn a_verdict_goes_first_and_voids_an_earlier_wish_to_return() {
    let mut world = world();
    world.queue(1, Request::ChangeInSync(vec![world.proposal(P, ids([1, 2]))]));
    world.queue(1, Request::Return);
    world.fence([1, 2]);
    assert_eq!(world.show(), "1 2 3*");
    assert!(!world.image.is_live(BrokerId(1)));
}

#[test]
fn a_verdict_that_is_stale_or_about_an_earlier_run_is_dropped() {
    let mut world = world();
    world.queue_verdict([1]);
    world.now.at = world.now.at + Duration::from_secs(1);
    world.controller.handle_verdict(
        world.now,
        Verdict { brokers: vec![(BrokerId(1), Incarnation(999))], evidence: String::new() },
    );
    world.commit();
    assert_eq!(world.show(), "1* 2 3");
}

#[test]
fn a_restart_ends_the_epoch_and_a_late_registration_changes_nothing() {
    let mut world = world();
    let old = world.image.broker(BrokerId(1)).unwrap().registration.clone();
    world.restart([1]);
    assert_eq!((world.show().as_str(), world.p().epoch), ("1? 2* 3", LeaderEpoch(1)));

    let before = world.image.clone();
    let new = before.broker(BrokerId(1)).unwrap().registration.clone();
    for (registration, replaces) in [(old.clone(), None), (new, Some(old.incarnation))] {
        world.controller.handle_request(
            world.now,
            registration.sender(),
            Request::Register {
                registration,
                replaces,
                versions: world.versions,
                listeners: Default::default(),
                is_verified_restart: false,
            },
        );
    }
    world.controller.handle_request(world.now, old.sender(), Request::HandOver);
    world.commit();
    assert_eq!(world.image, before);
}

#[test]
fn an_unsound_proposal_only_raises_the_version() {
    let mut world = world();
    let outdated = world.proposal(P, ids([1, 2, 3])).members;
    world.fence([3]);
    for members in [vec![1], vec![1, 1], vec![1, 0], vec![1, 2, 3]] {
        let version = world.p().version;
        world.propose(1, members);
        assert_eq!((world.show().as_str(), world.p().version), ("1* 2 3-", version + 1));
    }
    world.restart([3]);
    world.propose(1, [2, 3]);
    let mut proposal = world.proposal(P, []);
    proposal.members = outdated;
    world.send(1, Request::ChangeInSync(vec![proposal]));
    world.wait(20);
    assert_eq!(world.show(), "1* 2 3-");
}

#[test]
fn a_proposal_from_a_follower_or_an_older_version_is_ignored() {
    let mut world = world();
    let stale = world.proposal(P, ids([1, 2]));
    world.propose(1, [1, 3]);
    let before = world.p().clone();
    world.propose(3, [2, 3]);
    world.send(1, Request::ChangeInSync(vec![stale]));
    world.wait(20);
    assert_eq!(*world.p(), before);
}

#[test]
fn growth_waits_a_moment_for_company_but_a_shrink_does_not() {
    let mut world = world();
    world.send(1, Request::ChangeInSync(vec![world.proposal(P, ids([1, 2]))]));
    assert_eq!(world.show(), "1* 2 3-");
    world.send(1, Request::ChangeInSync(vec![world.proposal(P, ids([1, 2, 3]))]));
    assert_eq!(world.show(), "1* 2 3-");
    world.wait(20);
    assert_eq!(world.show(), "1* 2 3");
}

#[test]
fn two_reports_elect_by_stamp_before_length() {
    let mut world = unattended("3000");
    world.restart([1, 2, 3]);
    // Damage to a log that was reported begins an epoch. No log can have the stamp of one that has not begun.
    for _ in 0..7 {
        world.report(3, 0, 0);
        world.send(3, Request::ReportDamage(vec![P]));
    }
    world.report(1, 6, 100);
    world.report(1, 6, 100);
    assert_eq!(world.show(), "1? 2? 3?");
    world.report(2, 7, 40);
    assert_eq!(world.show(), "1? 2? 3?", "the third is up, and is given a moment");
    world.wait(5000);
    world.report(2, 7, 40);
    assert_eq!(world.show(), "1? 2* 3?");
}

#[test]
fn a_winner_is_bound_to_compact_as_far_as_any_other_had_promised() {
    for (first_end, shown, owed) in [(9, "1? 2* 3?", 0), (10, "1* 2? 3?", 7)] {
        let mut world = world();
        world.restart([1, 2, 3]);
        for (broker, promised, end) in [(1, 0, first_end), (2, 7, 9), (3, 0, 9)] {
            let (epoch, stamp) = (world.p().epoch, Some(LeaderEpoch(0)));
            let report = LogReport {
                partition: P,
                epoch,
                stamp,
                start: 0,
                promised,
                committed: 9,
                end,
                committed_within: None,
                last_epoch: None,
                tier_start: 0,
                was_trusted: false,
            };
            world.send(broker, Request::ReportLogs(vec![report]));
        }
        assert_eq!(world.show(), shown);
        assert_eq!(world.image.election_history(P).map_or(0, |it| it.forgotten_promise), owed);
    }
}

/// The winner crashes before it has synced the promise, and the replica that had made it stays away or has lost it.
#[test]
fn a_promise_that_was_recalled_outlasts_later_elections() {
    for reporters in [&[1, 2, 3][..], &[1, 3]] {
        let mut world = unattended("3000");
        for promised_by_2 in [7, 0] {
            world.restart([1, 2, 3]);
            for wait in [5000, 0] {
                for &broker in if promised_by_2 > 0 { &[1, 2, 3] } else { reporters } {
                    let (epoch, stamp) = (world.p().epoch, Some(LeaderEpoch(0)));
                    let (promised, end) = [(0, 10), (promised_by_2, 9), (0, 9)][broker as usize - 1];
                    let report = LogReport {
                        partition: P,
                        epoch,
                        stamp,
                        start: 0,
                        promised,
                        committed: 9,
                        end,
                        committed_within: None,
                        last_epoch: None,
                        tier_start: 0,
                        was_trusted: false,
                    };
                    world.send(broker, Request::ReportLogs(vec![report]));
                }
                world.wait(wait);
            }
            assert_eq!(world.show(), "1* 2? 3?");
            assert_eq!(world.image.election_history(P).map_or(0, |it| it.forgotten_promise), 7);
        }
    }
}

#[test]
fn a_report_dies_with_its_epoch_and_with_its_process() {
    let mut world = world();
    world.restart([1, 2, 3]);
    let early = LogReport {
        partition: P,
        epoch: LeaderEpoch(0),
        stamp: None,
        start: 0,
        promised: 0,
        committed: 0,
        end: 0,
        committed_within: None,
        last_epoch: None,
        tier_start: 0,
        was_trusted: false,
    };
    world.send(3, Request::ReportLogs(vec![early]));
    world.report(1, 0, 5);
    world.restart([1]);
    world.report(2, 0, 5);
    world.send(2, Request::ReportDamage(vec![P]));
    world.report(1, 0, 9);
    assert_eq!(world.show(), "1? 2? 3?");
}

#[test]
fn a_dead_broker_with_the_furthest_log_is_waited_for_unless_two_others_report() {
    let mut world = unattended("0");
    world.restart([1, 2, 3]);
    world.report(1, 0, 9);
    world.fence([1]);
    world.report(2, 0, 5);
    assert_eq!(world.show(), "1? 2? 3?");
    world.report(3, 0, 6);
    assert_eq!(world.show(), "1? 2? 3*");
}

#[test]
fn no_leader_is_forced_once_a_copy_that_the_operator_counted_on_is_down() {
    let mut world = world();
    world.fence([1, 2, 3]);
    world.restart([1]);
    world.report(1, 0, 5);
    assert!(world.admin(Admin::ElectUnvouched(P, vec![BrokerId(1), BrokerId(2)])).is_err());
    world.admin(Admin::ElectUnvouched(P, vec![BrokerId(1)])).unwrap();
}

#[test]
fn any_two_replicas_that_outlive_a_blackout_recover() {
    let mut world = unattended("3000");
    world.restart([0]);
    world.fence([1]);
    world.restart([1]);
    world.restart([2]);
    world.fence([3]);
    world.report(1, 0, 5);
    world.report(2, 0, 5);
    assert_eq!(world.show(), "1? 2? 3", "the third may be starting, and is given a moment");
    world.wait(5000);
    world.report(2, 0, 5);
    assert_eq!(world.show(), "1* 2? 3");
}

#[test]
fn a_change_of_controller_after_a_blackout_does_not_end_the_wait_for_the_third() {
    let mut world = unattended("3000");
    world.wait(60_000);
    world.restart([0, 1, 2]);
    world.fence([3]);
    for is_replaced in [false, true] {
        if is_replaced {
            world.wait(1000);
            world.replace_controller();
        }
        world.report(1, 0, 5);
        world.report(2, 0, 5);
        assert_eq!(world.show(), "1? 2? 3", "the third may be starting");
    }
    world.wait(5000);
    world.report(2, 0, 5);
    assert_eq!(world.show(), "1* 2? 3");
}

#[test]
fn a_controller_whose_own_broker_stayed_up_waits_for_the_third_too() {
    for is_replaced in [false, true] {
        let mut world = world();
        world.wait(60_000);
        world.fence([1, 2, 3]);
        world.restart([1, 2]);
        if is_replaced {
            world.replace_controller();
        }
        world.report(1, 0, 5);
        world.report(2, 0, 5);
        assert_eq!(world.p().leader, None, "the third may be starting");
        world.wait(4000);
        world.restart([3]);
        world.report(3, 0, 9);
        assert_eq!(world.show(), "1? 2? 3*");
    }
}

#[test]
fn a_verdict_that_comes_before_the_registrations_after_a_blackout_drops_no_copy() {
    let mut world = world();
    world.controller.handle_own_restart(world.now);
    world.fence([3]);
    world.restart([0, 1, 2]);
    assert_eq!(world.p().in_sync().count(), 3);
}

#[test]
fn a_lone_suspect_waits_for_a_witness_or_an_operator() {
    let mut world = world();
    world.fence([3]);
    world.fence([1]);
    world.restart([2, 3]);
    world.report(2, 0, 5);
    world.report(3, 0, 1);
    assert_eq!(
        world.image.waiting_for(P).unwrap(),
        "waiting for broker 1 to return: broker 2 has restarted or found damage, and may lack writes"
    );
    world.admin(Admin::ElectUnvouched(P, Vec::new())).unwrap();
    assert_eq!(world.show(), "1? 2* 3-");
    assert!(world.last_event().contains("may be lost"));
}

#[test]
fn a_single_copy_vouches_for_itself_in_a_new_epoch() {
    let mut world = World::new(1, 1);
    world.create_as("t", NewPartitions::Placed { count: None, copies: None }).unwrap();
    world.restart([0]);
    world.report(0, 0, 5);
    assert_eq!(world.show(), "0*");
    assert!(world.p().epoch >= LeaderEpoch(2));
}

const SOME_DAY_MS: i64 = 1_800_000_000_000;

/// As controllers do whose disks were restored from one backup.
fn after_a_blackout(unix_ms: i64) -> World {
    let mut world = world();
    world.now.unix_ms = unix_ms;
    world.restart([1, 2, 3]);
    [1, 2, 3].into_iter().for_each(|broker| world.report(broker, 0, 5));
    assert!(world.p().leader.is_some());
    world
}

fn first_epoch_of_a_new_topic(world: &mut World) -> LeaderEpoch {
    world.create_as("new", NewPartitions::Placed { count: Some(1), copies: None }).unwrap();
    let topic = world.image.topic_named("new").unwrap();
    assert_eq!(world.image.first_epochs.of(topic.id), topic.partitions[0].epoch);
    topic.partitions[0].epoch
}

#[test]
fn a_restored_cluster_passes_the_epochs_of_the_history_that_it_has_lost() {
    let mut lost = after_a_blackout(SOME_DAY_MS);
    for minutes in 1..=1001 {
        let mut restored = after_a_blackout(SOME_DAY_MS + minutes * 60_000);
        lost.fence([lost.p().leader.unwrap().0]);
        assert!(restored.p().epoch > lost.p().epoch);
        assert!(first_epoch_of_a_new_topic(&mut restored) > lost.p().epoch);
        lost = restored;
    }
}

/// The backup's epochs are a day ahead of the date, as after a take-over.
fn restored_after_a_leap(seconds: i64) -> World {
    let mut world = after_a_blackout(SOME_DAY_MS + 86_400_000);
    world.now.unix_ms = SOME_DAY_MS + seconds * 1000;
    world.restart([1, 2, 3]);
    [1, 2, 3].into_iter().for_each(|broker| world.report(broker, 0, 5));
    assert!(world.p().leader.is_some());
    world
}

/// `journal/bugs/two-histories-still-share-an-epoch.md`
#[test]
fn two_restores_from_a_backup_whose_epochs_are_ahead_of_the_date_begin_different_epochs() {
    assert!(restored_after_a_leap(60).p().epoch < restored_after_a_leap(120).p().epoch);
}

/// The same.
#[test]
#[should_panic(expected = "the lost history has had this epoch")]
fn a_restored_cluster_passes_the_epochs_of_a_history_that_has_outrun_the_date() {
    let mut lost = after_a_blackout(SOME_DAY_MS);
    lost.fence([lost.p().leader.unwrap().0]);
    let restored = after_a_blackout(SOME_DAY_MS + 4000);
    assert_ne!(restored.p().epoch, lost.p().epoch, "the lost history has had this epoch");
}

#[test]
fn no_clock_lowers_an_epoch_or_uses_them_up() {
    assert_eq!(after_a_blackout(i64::MIN / 2).p().epoch, after_a_blackout(0).p().epoch);
    assert_eq!(after_a_blackout(i64::MAX / 2).p().epoch, LeaderEpoch(1 << 30));
}

#[test]
fn a_new_topic_begins_above_the_epochs_of_a_deleted_one() {
    let mut world = world();
    world.fence([1]);
    let used = world.p().epoch;
    world.admin(Admin::DeleteTopic(P.topic)).unwrap();
    assert_eq!(first_epoch_of_a_new_topic(&mut world), used.next());
}

#[test]
fn a_damaged_log_does_not_yield_to_a_blank_one() {
    let mut world = unattended("0");
    world.fence([3]);
    world.restart([1, 2]);
    for (broker, end) in [(1, LogReport::YIELDS), (2, 0)] {
        let report = LogReport {
            partition: P,
            epoch: world.p().epoch,
            stamp: None,
            start: 0,
            promised: 0,
            committed: 0,
            end,
            committed_within: None,
            last_epoch: None,
            tier_start: 0,
            was_trusted: false,
        };
        world.send(broker, Request::ReportLogs(vec![report]));
    }
    assert_eq!(world.show(), "1? 2? 3-");
    world.report(1, 0, 5);
    assert_eq!(world.show(), "1* 2? 3-");
}

#[test]
fn damage_always_ends_the_epoch_unless_that_copy_has_just_ended_it() {
    let mut world = world();
    for (broker, shown, epoch) in
        [(3, "1* 2 3-", 1), (3, "1* 2 3-", 1), (1, "1? 2* 3-", 2), (3, "1? 2* 3-", 3)]
    {
        world.send(broker, Request::ReportDamage(vec![P]));
        assert_eq!((world.show().as_str(), world.p().epoch.0), (shown, epoch));
    }
}

#[test]
fn a_broker_that_handed_over_needs_a_new_registration() {
    let mut world = world();
    world.send(1, Request::HandOver);
    world.send(1, Request::Return);
    assert_eq!(world.show(), "1- 2* 3");
    assert_eq!(world.image.broker(BrokerId(1)).unwrap().health.broker_state, BrokerState::Stopped);
}

#[test]
fn full_disks_step_back_as_far_as_others_can_stand_in() {
    let mut world = world();
    for (broker, shown) in [(1, "1- 2* 3"), (2, "1- 2 3*"), (3, "1- 2 3*")] {
        world.send(broker, Request::DiskFull);
        assert_eq!(world.show(), shown);
    }
    world.send(2, Request::Return);
    assert_eq!(world.show(), "1- 2* 3");
}

/// Each of the brokers resigns all that it leads, four times a second.
fn resign(world: &mut World, brokers: &[i32], millis: u64) {
    for _ in 0..millis / 250 {
        for &broker in brokers {
            let led =
                world.image.partitions().filter(|(_, partition)| partition.leader == Some(BrokerId(broker)));
            let led = led.map(|(id, partition)| (id, partition.epoch)).collect();
            world.send(broker, Request::Resign(led));
        }
        world.wait(250);
    }
}

#[test]
fn a_leader_that_resigns_does_not_get_the_partition_straight_back() {
    let mut world = world();
    world.fence([3]);
    resign(&mut world, &[1], 1000);
    assert_eq!(world.show(), "1 2* 3-");
    resign(&mut world, &[2], 8000);
    world.wait(15_000);
    assert_eq!(world.show(), "1 2* 3-");
    world.wait(15_000);
    assert_eq!(world.show(), "1* 2 3-");
}

#[test]
fn a_leader_does_not_resign_in_favour_of_a_full_disk() {
    let mut world = world();
    world.fence([3]);
    world.send(2, Request::DiskFull);
    resign(&mut world, &[1], 8000);
    assert_eq!(world.show(), "1* 2 3-");
}

#[test]
fn nothing_moves_when_everybody_resigns_after_a_common_stall() {
    let mut world = World::new(6, 3);
    world.create(1, 60);
    resign(&mut world, &[0, 1, 2, 3, 4, 5], 3000);
    world.wait(60_000);
    assert_eq!(world.leader_moves, 0);
}

#[test]
fn an_override_waits_for_the_report_of_a_copy_that_is_up() {
    let mut world = world();
    world.fence([3]);
    world.fence([1]);
    world.restart([2, 3]);
    world.report(2, 0, 5);
    assert!(world.admin(Admin::ElectUnvouched(P, Vec::new())).is_err());
    world.report(3, 0, 9);
    world.admin(Admin::ElectUnvouched(P, Vec::new())).unwrap();
    assert_eq!(world.p().leader, Some(BrokerId(3)));
}

/// Seed 97015435, once its segments were read again without a pause.
#[test]
fn a_report_of_unreadable_records_that_was_overtaken_raises_no_alarm() {
    let mut world = world();
    world.admin(Admin::RaiseVersion(shoal_base::Version::V12)).unwrap();
    overtake_a_report_of_unreadable_records(world);
}

/// `journal/bugs/overtaken-report-raises-an-alarm-before-the-raise.md`
#[test]
fn an_overtaken_report_of_unreadable_records_raises_no_alarm_before_cluster_version_12() {
    overtake_a_report_of_unreadable_records(world());
}

fn overtake_a_report_of_unreadable_records(mut world: World) {
    let damaged = Unreadable { copies: 1, caught_up: Vec::new(), lost: vec![(P, 3..5)] };
    for (found, second) in [(damaged.clone(), 1), (Unreadable::default(), 2), (damaged, 1)] {
        world.send(1, Request::ReportUnreadable { found, as_of: Duration::from_secs(second) });
        world.wait(1000);
    }
    let found = (world.image.losses().raised, world.image.lost_offsets(P).count());
    assert_eq!(found, (1, 0), "an old report is believed");
}

/// `journal/bugs/other-false-alarms.md`
#[test]
fn an_overtaken_report_of_unreadable_records_raises_no_alarm_at_a_new_controller() {
    let mut world = world();
    world.admin(Admin::RaiseVersion(shoal_base::Version::V12)).unwrap();
    let report = |world: &mut World, found, second| {
        world.send(1, Request::ReportUnreadable { found, as_of: Duration::from_secs(second) });
        world.wait(1000);
    };
    let damaged = Unreadable { copies: 1, caught_up: Vec::new(), lost: vec![(P, 3..5)] };
    report(&mut world, damaged.clone(), 1);
    report(&mut world, Unreadable::default(), 2);
    assert_eq!(world.image.losses().raised, 1);
    world.replace_controller();
    report(&mut world, damaged, 1);
    assert_eq!(world.image.losses().raised, 1, "a new controller believes an old report");
}

/// `journal/bugs/override-brings-deleted-keys-back.md`
#[test]
fn a_forced_leader_is_bound_by_what_the_others_have_deleted_and_promised() {
    let mut world = world();
    world.restart([1, 2, 3]);
    world.fence([3]);
    for known_to_2 in [(3, 7), (0, 0)] {
        world.restart([1, 2]);
        for (broker, (start, promised), end) in [(1, (0, 0), 10), (2, known_to_2, 9)] {
            let report = LogReport {
                partition: P,
                epoch: world.p().epoch,
                stamp: Some(LeaderEpoch(0)),
                start,
                promised,
                committed: 9,
                end,
                committed_within: None,
                last_epoch: None,
                tier_start: 0,
                was_trusted: false,
            };
            world.send(broker, Request::ReportLogs(vec![report]));
        }
        world.admin(Admin::ElectUnvouched(P, Vec::new())).unwrap();
        assert_eq!(world.p().leader, Some(BrokerId(1)));
        assert_eq!(world.image.election_history(P).unwrap().forgotten_promise, 7);
        let floors = world.image.topic(P.topic).unwrap().floors_of(P.index);
        assert_eq!(Vec::from_iter(floors.iter().map(|it| it.offset)), [3]);
    }
}
