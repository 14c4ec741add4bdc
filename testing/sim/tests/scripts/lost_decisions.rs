//! What a cluster does, and says, when its decisions are lost or cannot be made.

use shoal_base::BrokerId;
use shoal_metadata::{ReplicaState, Topic};
use shoal_sim::{Bookmark, Drive, Floating, HookFault, JobKind, Setup, Sim, TopicPartition, secs};

use crate::cast::*;
use crate::restores::back_up;

#[test]
fn a_retention_that_has_gone_back_deletes_nothing_until_the_alarm_is_acknowledged() {
    apart(async |sim| {
        let voters = voters::<5>(sim).await;
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        sim.configure_topic("t", &[("retention.ms", 10_000.to_string())]).await;
        sim.sleep(secs(2)).await;
        let backups = back_up(sim);
        sim.configure_topic("t", &[("retention.ms", (-1).to_string())]).await;
        sim.sleep(FOR_GOOD).await;
        blackout(sim);
        sim.waive_all();
        sim.restore_all_metadata(&backups[..voters.len()]);
        sim.heal();
        sim.expect(FAILOVER, "an alarm is raised", || sim.image().losses().open() > 0).await;
        sim.settle().await;
        let start = || sim.log_of(A, &partition).unwrap().start;
        sim.expect_throughout(FOR_GOOD, "the record stays", || start() == 0).await;
        sim.confirm_settings().await;
        sim.expect(FOR_GOOD, "the record expires", || start() == 1).await;
    });
}

#[test]
fn of_two_survivors_that_are_told_to_take_over_only_one_does() {
    apart(async |sim| {
        let [lost @ .., first, second] = voters::<5>(sim).await;
        lost.iter().for_each(|&broker| sim.cut_power(broker));
        sim.sleep(secs(5)).await;
        [first, second].into_iter().for_each(|it| sim.restart_with_take_over(it));
        sim.sleep(FOR_GOOD).await;
        for broker in [first, second] {
            let image = sim.image_of(broker).unwrap();
            let alarms = Vec::from_iter(image.losses().texts());
            assert!(
                matches!(alarms[..], [only] if only.starts_with(&format!("broker {} took", first.min(second)))),
                "{alarms:?}"
            );
        }
        lost.iter().for_each(|&broker| sim.wipe(broker, Drive::BOTH));
    });
}

#[test]
fn a_controller_whose_decisions_do_not_commit_is_not_ready() {
    apart(async |sim| {
        let [controller, others @ ..] = voters::<5>(sim).await;
        written(sim, "t", &[A, B, C]).await;
        others.iter().for_each(|&it| sim.delay_jobs(it, JobKind::Metadata, secs(15)));
        sim.crash(A);
        sim.sleep(secs(8)).await;
        sim.expect_throughout(secs(5), "it is not ready", || sim.unready(controller).is_some()).await;
        others.iter().for_each(|&it| sim.delay_jobs(it, JobKind::Metadata, secs(0)));
    });
}

/// `journal/bugs/healthy-while-nothing-commits.md`
#[test]
fn no_broker_says_healthy_or_safe_to_stop_while_nothing_commits() {
    apart(async |sim| {
        let [_, others @ ..] = voters::<5>(sim).await;
        written(sim, "t", &[A, B, C]).await;
        others.iter().for_each(|&it| sim.delay_jobs(it, JobKind::Metadata, secs(15)));
        sim.crash(A);
        sim.sleep(secs(8)).await;
        let is_healthy = |it| sim.sample(it).status().health == shoal_status::Health::Healthy;
        let is_reassuring = |it| is_healthy(it) || sim.sample(it).obstacles_to_stopping().is_empty();
        sim.expect_throughout(secs(5), "all say so", || !sim.all_but(&[A]).into_iter().any(is_reassuring))
            .await;
        assert_eq!(sim.unready(B), None);
        others.iter().for_each(|&it| sim.delay_jobs(it, JobKind::Metadata, secs(0)));
        sim.start(A);
        sim.settle().await;
        assert!(sim.brokers().into_iter().all(|it| !sim.sample(it).cannot_commit));
    });
}

fn start_all_but(sim: &Sim, late: &[BrokerId]) {
    sim.all_but(late).into_iter().for_each(|broker| sim.start(broker));
}

/// By the time that C returns, the entry that it knows of is long out of the voters' memory.
#[test]
fn a_retention_that_has_gone_back_deletes_nothing_while_its_only_witness_is_away() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        written(sim, "busy", &[A, B]).await;
        sim.configure_topic("t", &[("retention.ms", 10_000.to_string())]).await;
        sim.sleep(secs(2)).await;
        let backups = back_up(sim);
        sim.configure_topic("t", &[("retention.ms", (-1).to_string())]).await;
        sim.sleep(FOR_GOOD).await;
        blackout(sim);
        sim.waive_all();
        sim.restore_all_metadata(&backups[..C.0 as usize]);
        start_all_but(sim, &[C]);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
        let start = || sim.log_of(A, &partition).unwrap().start;
        sim.expect_throughout(FOR_GOOD, "the record stays", || start() == 0).await;
        for number in 0..1100 {
            sim.configure_topic("busy", &[("retention.ms", (1_000_000_000 + number).to_string())]).await;
        }
        sim.start(C);
        sim.expect(FAILOVER, "an alarm is raised", || sim.image().losses().are_settings_in_doubt()).await;
        sim.expect_throughout(FOR_GOOD, "the record still stays", || start() == 0).await;
    });
}

#[test]
fn records_expire_again_after_a_blackout_once_a_dead_broker_is_gone() {
    apart_going_on(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        sim.configure_topic("t", &[("retention.ms", 10_000.to_string())]).await;
        blackout(sim);
        start_all_but(sim, &[C]);
        let has_expired = || sim.log_of(A, &partition).is_some_and(|log| log.start == 1);
        sim.expect(secs(60), "the record expires", has_expired).await;
    });
}

/// The partition moves from two voters to A and B, and then the voters go back.
fn forget_a_move(late: &'static [BrokerId]) {
    apart(async move |sim| {
        let (partition, mut producer) = written(sim, "t", &[BrokerId(0), BrokerId(1)]).await;
        let backups = back_up(sim);
        sim.reassign(&partition, Some(&[A, B])).await.unwrap();
        sim.sleep(secs(5)).await;
        assert_eq!(producer.write().await, 1);
        sim.sleep(secs(3)).await;
        blackout(sim);
        sim.waive_all();
        sim.restore_all_metadata(&backups[..A.0 as usize]);
        backups[..A.0 as usize].iter().for_each(|backup| sim.restore(backup, &[Drive::Logs]));
        start_all_but(sim, late);
        sim.sleep(FOR_GOOD).await;
        assert_eq!(sim.leader_of(&partition), None, "the old replicas lead");
        sim.heal();
        sim.sleep(secs(5)).await;
        sim.force_leader(&partition).await.unwrap();
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 2);
    });
}

#[test]
fn old_replicas_do_not_lead_if_any_broker_that_is_up_knows_of_lost_decisions() {
    forget_a_move(&[]);
    forget_a_move(&[A, B]);
}

#[test]
fn old_replicas_wait_though_no_broker_that_is_up_knows_better() {
    forget_a_move(&[A, B, C]);
}

#[test]
fn once_decisions_are_known_to_be_lost_elections_wait_for_a_single_dead_broker() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        let backups = back_up(sim);
        sim.configure_topic("t", &[("retention.ms", (-1).to_string())]).await;
        sim.sleep(secs(3)).await;
        blackout(sim);
        sim.waive_all();
        sim.restore_all_metadata(&backups[..A.0 as usize]);
        start_all_but(sim, &[C]);
        // This outlasts the other waits. After 15 s the checker would demand a leader the moment that C starts.
        sim.sleep(secs(10)).await;
        assert_eq!(sim.leader_of(&partition), None, "it may have moved to C");
        sim.start(C);
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
    });
}

/// Seed 626 at 31e9cab8. A and B could hold a whole ISR, and cannot register without their floating addresses.
#[test]
fn brokers_that_cannot_register_end_the_wait_unless_they_know_of_lost_decisions() {
    for has_moved in [false, true] {
        apart_on(Setup { floating: Some(Floating::Hook), ..Setup::of(8) }, async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[BrokerId(0), BrokerId(1)]).await;
            let backups = back_up(sim);
            if has_moved {
                sim.reassign(&partition, Some(&[A, B])).await.unwrap();
                sim.sleep(secs(5)).await;
                assert_eq!(producer.write().await, 1);
                sim.sleep(secs(3)).await;
            }
            blackout(sim);
            if has_moved {
                sim.waive_all();
                sim.restore_all_metadata(&backups[..A.0 as usize]);
                backups[..A.0 as usize].iter().for_each(|backup| sim.restore(backup, &[Drive::Logs]));
            }
            [A, B].into_iter().for_each(|it| sim.set_hook_fault(it, Some(HookFault::Fails)));
            start_all_but(sim, if has_moved { &[A, B, C] } else { &[A, B] });
            // By then the controller has registered, and they are fenced.
            sim.sleep(secs(5)).await;
            [A, B].into_iter().for_each(|it| sim.start(it));
            if has_moved {
                sim.sleep(FOR_GOOD).await;
                assert!(sim.image().losses().are_settings_in_doubt());
                assert_eq!(sim.leader_of(&partition), None, "the old replicas lead");
                sim.heal();
                sim.expect(FAILOVER, "they register", || sim.image().unheard().is_empty()).await;
                sim.sleep(secs(5)).await;
                sim.force_leader(&partition).await.unwrap();
            } else {
                assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
                assert!([A, B].iter().all(|it| sim.image().unheard().contains(it)));
            }
        });
    }
}

#[test]
fn a_rack_that_stays_dead_after_a_blackout_stops_no_partition_that_has_no_replica_there() {
    apart_on(Setup { racks: 5, ..Setup::of(8) }, async |sim| {
        let (_, mut producer) = written(sim, "t", &[A, B]).await;
        let dead = sim.rack_of(C);
        blackout(sim);
        start_all_but(sim, &dead);
        sim.sleep(secs(5)).await;
        sim.excuse_absent_voters().await.unwrap();
        assert_eq!(sim.within(FAILOVER, "writes resume", producer.write()).await, 1);
        assert!(sim.image().unheard().contains(&C) && sim.image().holds_expiry());
    });
}

/// `journal/bugs/voters-go-back-beside-one-dead-machine.md`. Until A returns, both histories look the same.
#[test]
#[should_panic(expected = "an offset is given out again")]
fn beside_one_dead_machine_no_offset_is_given_out_again_and_it_keeps_what_all_others_have_forgotten() {
    let harm = harm();
    for have_gone_back in [false, true] {
        apart_on(Setup::of(6), async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[BrokerId(0), BrokerId(1)]).await;
            let backups = back_up(sim);
            if have_gone_back {
                sim.reassign(&partition, Some(&[BrokerId(0), A])).await.unwrap();
                sim.sleep(secs(5)).await;
                assert_eq!(producer.write().await, 1);
                sim.sleep(secs(3)).await;
            }
            blackout(sim);
            if have_gone_back {
                sim.waive_all();
                sim.restore_all_metadata(&backups[..A.0 as usize]);
                backups[..A.0 as usize].iter().for_each(|backup| sim.restore(backup, &[Drive::Logs]));
            }
            start_all_but(sim, &[A]);
            let mut another = sim.producer(&partition).await;
            let offset = sim.within(FAILOVER, "writes resume", another.write()).await;
            assert!(offset == 1 || have_gone_back);
            harm.set(offset == 1 && have_gone_back);
            assert_eq!(sim.image().losses().open(), 0);
            sim.start(A);
            sim.sleep(FOR_GOOD).await;
            let image = sim.image();
            assert_eq!(image.losses().are_settings_in_doubt(), have_gone_back);
            assert_eq!(image.broker(A).unwrap().set_aside.committed_files, u32::from(have_gone_back));
        });
    }
    assert!(!harm.get(), "an offset is given out again");
}

/// `journal/bugs/very-old-log-raises-a-false-alarm.md`
#[test]
fn a_log_that_has_missed_a_take_over_and_1100_deleted_epoch_entries_raises_no_alarm() {
    apart(async |sim| {
        let [lost @ .., successor] = voters::<5>(sim).await;
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        drop_follower(sim, &partition, C).await;
        for order in [[B, A, C], [A, B, C]].iter().cycle().take(1100) {
            sim.reassign_at(A, &partition, Some(order)).await.unwrap();
            while sim.leader_of(&partition) != Some(order[0]) {
                _ = sim.elect_preferred_leaders().await;
            }
            while producer.try_write_at(order[0]).await.is_err() {}
        }
        sim.sleep(secs(3)).await;
        lost.iter().for_each(|&broker| sim.cut_power(broker));
        lost.iter().for_each(|&broker| sim.wipe(broker, Drive::BOTH));
        sim.waive_all();
        sim.waive_lost_decisions();
        sim.sleep(secs(5)).await;
        sim.restart_with_take_over(successor);
        sim.expect(secs(30), "it takes over", || sim.controller() == Some(successor)).await;
        start_all_but(sim, &[C]);
        sim.sleep(FOR_GOOD).await;
        let end = sim.within(FAILOVER, "writes resume", producer.write()).await + 1;
        sim.delete_records(sim.leader_of(&partition).unwrap(), &partition, end).await.unwrap();
        sim.sleep(secs(3)).await;
        let alarms = sim.image().losses().raised;
        sim.start(C);
        sim.expect(secs(60), "it is back", || replica_state(sim, &partition, C) == ReplicaState::Trusted)
            .await;
        sim.sleep(secs(3)).await;
        assert_eq!(sim.image().losses().raised, alarms, "nothing is lost, and there is an alarm");
    });
}

#[test]
fn a_partition_that_is_added_while_its_coordinator_is_away_inherits_no_forgotten_commit() {
    apart(async |sim| {
        let (first, _) = written(sim, "t", &[BrokerId(0), BrokerId(1)]).await;
        let bookmark = Bookmark { group: "g".into(), partition: TopicPartition { index: 1, ..first } };
        sim.coordinator(&bookmark).await;
        let index = shoal_groups::home_of(&sim.image(), "g").unwrap().index as i32;
        let home = TopicPartition { topic: Topic::OF_GROUPS.into(), index };
        sim.reassign(&home, Some(&[A, B])).await.unwrap();
        sim.sleep(FOR_GOOD).await;
        let backups = back_up(sim);
        sim.grow_topic("t", 2, false).await.unwrap();
        while sim.commit(&mut sim.connect(sim.coordinator(&bookmark).await), &bookmark).await.is_err() {}
        sim.sleep(secs(3)).await;
        blackout(sim);
        sim.waive_all();
        sim.restore_all_metadata(&backups[..A.0 as usize]);
        sim.waive_commits(&bookmark);
        start_all_but(sim, &[A, B]);
        sim.expect(FAILOVER, "an alarm is raised", || sim.image().losses().are_settings_in_doubt()).await;
        sim.confirm_settings().await;
        while sim.grow_topic("t", 2, false).await.is_err() {}
        sim.heal();
        sim.sleep(FOR_GOOD).await;
        let mut connection = sim.connect(sim.coordinator(&bookmark).await);
        assert_eq!(sim.committed(&mut connection, &bookmark).await, Ok(None));
    });
}

#[test]
fn a_late_voter_puts_back_the_lost_configs_that_nobody_has_decided_since() {
    apart_going_on(async |sim| {
        let [.., late] = voters::<5>(sim).await;
        let set =
            async |topic, ms: u64| sim.configure_topic(topic, &[("retention.ms", ms.to_string())]).await;
        written(sim, "t", &[A, B]).await;
        written(sim, "busy", &[A, B]).await;
        let mut backups = back_up(sim);
        backups.remove(late.0 as usize);
        set("t", 7_000_000_000).await;
        set("busy", 7_000_000_000).await;
        sim.sleep(secs(3)).await;
        blackout(sim);
        sim.waive_all();
        sim.restore_all_metadata(&backups);
        start_all_but(sim, &[late]);
        for number in (0..1100).rev() {
            set("busy", 1_000_000_000 + number).await;
        }
        sim.start(late);
        let given = |topic| sim.image().topic_named(topic).unwrap().config.given.get("retention.ms").cloned();
        sim.expect(FAILOVER, "it is put back", || given("t").is_some_and(|it| it == "7000000000")).await;
        assert_eq!(given("busy").unwrap(), "1000000000");
    });
}
