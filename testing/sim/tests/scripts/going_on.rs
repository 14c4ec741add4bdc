//! States in which the cluster has lost something, and must go on all the same; and the one in which it cannot.

use shoal_base::BrokerId;
use shoal_metadata::ReplicaState;
use shoal_sim::{Drive, Producer, Setup, Sim, TopicPartition, ms, script, secs};

use crate::cast::*;

/// For a reboot, so that no sync watermark helps it back in.
async fn stop(sim: &Sim, broker: BrokerId) {
    sim.terminate(broker);
    sim.expect(FAILOVER, "it exits", || !sim.is_up(broker)).await;
    sim.clear_memory(broker);
}

async fn await_fence(sim: &Sim, broker: BrokerId) {
    sim.expect(FAILOVER, "it is fenced", || !sim.image().is_live(broker)).await;
    sim.sleep(secs(1)).await;
}

async fn goes_on(sim: &Sim, producer: &mut Producer) {
    sim.expect_progress().await;
    sim.within(FAILOVER, "a write is acknowledged", producer.write()).await;
}

#[test]
fn the_voters_that_outlive_a_minority_survive_every_kind_of_restart() {
    for way in Way::BOTH {
        for size in [3, 5] {
            script(Setup::of(size), async move |sim| {
                way.prepare(sim).await;
                let all = sim.brokers();
                let (dead, survivors) = all.split_at(size / 2);
                let (_, mut producer) = written(sim, "t", &[dead[0], survivors[0], survivors[1]]).await;
                let copy = sim.copy_disks(survivors[0]);
                for &broker in dead {
                    sim.crash(broker);
                    await_fence(sim, broker).await;
                }
                for round in 0..5 {
                    match round {
                        0 => stop(sim, survivors[1]).await,
                        1 => sim.crash(sim.controller().unwrap()),
                        2 => sim.restore(&copy, Drive::BOTH),
                        3 => sim.wipe(survivors[1], Drive::BOTH),
                        _ => blackout(sim),
                    }
                    survivors
                        .iter()
                        .filter(|it| !sim.is_up(**it))
                        .for_each(|&broker| sim.clear_memory(broker));
                    sim.sleep(secs(2)).await;
                    survivors.iter().for_each(|&broker| sim.start(broker));
                    goes_on(sim, &mut producer).await;
                }
            });
        }
    }
}

#[test]
fn the_others_restart_cleanly_in_turn_while_a_voter_is_silent_even_from_a_copy_of_an_earlier_stop() {
    script(Setup::of(3), async |sim| {
        let [silent, p, q] = voters(sim).await;
        let (_, mut producer) = written(sim, "t", &[silent, p, q]).await;
        sim.cut_power(silent);
        await_fence(sim, silent).await;
        let mut first_stop = None;
        for broker in [p, q, p, q] {
            stop(sim, broker).await;
            if broker == p {
                sim.restore(first_stop.get_or_insert_with(|| sim.copy_disks(p)), Drive::BOTH);
            }
            sim.start(broker);
            goes_on(sim, &mut producer).await;
        }
    });
}

#[test]
fn a_voter_with_a_slow_disk_stays_until_the_others_can_take_it_back() {
    script(Setup::of(3), async |sim| {
        let [staying, stopping, silent] = voters(sim).await;
        sim.cut_power(silent);
        await_fence(sim, silent).await;
        sim.slow_disk(staying, Drive::Metadata, ms(400));
        sim.slow_disk(stopping, Drive::Metadata, ms(400));
        stop(sim, stopping).await;
        sim.sleep(secs(3)).await;
        sim.start(stopping);
        sim.expect_progress().await;
    });
}

#[test]
fn a_voter_survives_a_rollback_once_another_has_been_silent_for_as_long_as_the_operator_allows() {
    for is_controller in [false, true] {
        script(Setup::of(3), async move |sim| {
            let [controller, other, silent] = voters(sim).await;
            let (_, mut producer) = written(sim, "t", &[other, controller, silent]).await;
            sim.configure_cluster(&[("silent.voter.wait.ms", "12000".to_owned())]).await;
            let crashing = if is_controller { controller } else { other };
            let copy = sim.copy_disks(crashing);
            sim.cut_power(silent);
            sim.sleep(secs(17)).await;
            producer.write().await;
            sim.restore(&copy, Drive::BOTH);
            sim.start(crashing);
            goes_on(sim, &mut producer).await;
        });
    }
}

/// An open fault: see `journal/bugs/reboot-beside-silent-voter.md`.
#[test]
#[should_panic(expected = "two voters of three answer, and take a write")]
fn a_voter_survives_a_power_cut_while_another_is_silent() {
    script(Setup::of(3), async |sim| {
        let [controller, other, silent] = voters(sim).await;
        let (_, mut producer) = written(sim, "t", &[other, controller, silent]).await;
        sim.cut_power(silent);
        sim.sleep(secs(20)).await;
        sim.cut_power(other);
        sim.start(other);
        sim.within(FAILOVER, "two voters of three answer, and take a write", producer.write()).await;
    });
}

#[test]
fn a_voter_survives_a_crash_just_after_another_has_fallen_silent() {
    script(Setup::of(3), async |sim| {
        let [controller, other, silent] = voters(sim).await;
        let (_, mut producer) = written(sim, "t", &[other, controller, silent]).await;
        sim.cut_power(silent);
        await_fence(sim, silent).await;
        sim.crash(other);
        sim.start(other);
        sim.within(FAILOVER, "two voters of three answer, and take a write", producer.write()).await;
    });
}

#[test]
fn a_voter_that_was_long_cut_off_stands_in_for_one_that_fails_as_it_returns() {
    script(Setup::of(3), async |sim| {
        let [controller, other, silent] = voters(sim).await;
        sim.isolate(&[silent]);
        sim.sleep(secs(25)).await;
        sim.cut_power(controller);
        sim.repair(&[other], &[silent]);
        sim.expect(FAILOVER, "the voter that returns stands in for the controller", || {
            sim.controller().is_some()
        })
        .await;
    });
}

#[test]
fn two_clean_stops_beside_a_silent_voter_leave_a_controller() {
    script(Setup::of(3), async |sim| {
        let [first, second, silent] = voters::<3>(sim).await;
        sim.cut_power(silent);
        sim.sleep(secs(1)).await;
        [first, second].into_iter().for_each(|voter| sim.terminate(voter));
        sim.sleep(secs(5)).await;
        [first, second].into_iter().for_each(|voter| sim.start(voter));
        let what = "two clean stops beside a silent voter leave a controller";
        sim.expect(FAILOVER, what, || sim.controller().is_some()).await;
    });
}

#[test]
fn a_crash_in_the_instant_of_another_leaves_a_controller() {
    script(Setup::of(3), async |sim| {
        let [first, second, _] = voters::<3>(sim).await;
        [first, second].into_iter().for_each(|voter| sim.crash(voter));
        sim.start(first);
        let what = "a crash in the instant of another voter's leaves a controller";
        sim.expect(FAILOVER, what, || sim.controller().is_some()).await;
    });
}

/// The counter-example. For all that `lonely` sees, the silent voter could be dead and the other unharmed.
#[test]
fn a_crash_is_not_vouched_for_while_the_silent_voter_may_have_decided_something() {
    script(Setup::of(3), async |sim| {
        let [lonely, forgetful, silent] = voters(sim).await;
        sim.isolate(&[silent]);
        await_fence(sim, silent).await;
        let copy = sim.copy_disks(forgetful);

        sim.isolate(&[lonely]);
        sim.repair(&[forgetful], &[silent]);
        sim.expect(FAILOVER, "the other two go on", || sim.image().is_live(silent)).await;
        assert!(try_create(sim, forgetful, "x", secs(5)).await);

        sim.isolate(&[silent]);
        sim.restore(&copy, Drive::BOTH);
        sim.start(forgetful);
        sim.repair(&[lonely], &[forgetful]);
        sim.sleep(secs(5)).await;
        assert!(sim.has_heard(lonely, forgetful));
        // A heartbeat of the run that was rolled back may arrive 4 s late, and is believed for 3.5 s.
        let none_is_elected =
            || [lonely, forgetful].iter().all(|&it| sim.belief_of(it).quorum.controller != Some(it));
        sim.expect_throughout(secs(3), "neither is elected", none_is_elected).await;
        let none_leads =
            || [lonely, forgetful].iter().all(|&it| sim.belief_of(it).quorum.controller.is_none());
        sim.expect_throughout(FOR_GOOD, "neither is elected", none_leads).await;
        sim.heal();
        sim.settle().await;
        assert!(sim.belief_of(lonely).image.topic_named("x").is_some());
    });
}

#[test]
fn a_clean_stop_leaves_the_third_voter_free_to_take_its_place() {
    script(Setup::of(3), async |sim| {
        let [staying, stopping, silent] = voters(sim).await;
        sim.isolate(&[silent]);
        await_fence(sim, silent).await;
        stop(sim, stopping).await;
        assert_eq!(sim.belief_of(staying).quorum.anchors, [staying]);
        sim.sleep(secs(5)).await;
        sim.repair(&[staying], &[silent]);
        sim.expect(FAILOVER, "the other two go on", || sim.image().is_live(silent)).await;
    });
}

#[test]
fn a_voter_that_has_returned_counts_as_much_as_the_anchors_did() {
    script(Setup::of(3), async |sim| {
        let [leader, other, returning] = voters(sim).await;
        let (_, mut producer) = written(sim, "t", &[leader, other, returning]).await;
        sim.crash(returning);
        await_fence(sim, returning).await;
        assert_eq!(sim.belief_of(leader).quorum.anchors.len(), 2);
        sim.start(returning);
        sim.settle().await;
        sim.crash(leader);
        goes_on(sim, &mut producer).await;
    });
}

/// With three in sync, `min.insync.replicas=3`, and one acknowledged write.
async fn needing_three(sim: &Sim) -> (TopicPartition, Producer) {
    let (partition, producer) = written(sim, "t", &[A, B, C]).await;
    sim.configure_topic("t", &[("min.insync.replicas", "3".to_owned())]).await;
    sim.settle().await;
    (partition, producer)
}

#[test]
fn a_leader_below_its_topics_minimum_vouches_for_its_successor() {
    apart(async |sim| {
        let (partition, mut producer) = needing_three(sim).await;
        drop_follower(sim, &partition, C).await;
        stop(sim, B).await;
        sim.start(B);
        sim.expect_progress().await;
        refusal(sim, &mut producer, A, secs(1)).await;
        sim.crash(A);
        sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;
    });
}

#[test]
fn what_was_acknowledged_stays_readable_below_the_topics_minimum() {
    apart(async |sim| {
        let (partition, mut producer) = needing_three(sim).await;
        let offset = committed_unbeknown(sim, &partition, &mut producer, &[B, C]).await;
        sim.cut_power(A);
        assert!([B, C].iter().all(|&follower| sim.log_of(follower, &partition).unwrap().committed <= offset));
        sim.within(FAILOVER, "it is read", sim.consumer(&partition).read_to(offset + 1)).await;
    });
}

#[test]
fn a_write_that_two_hold_is_not_acknowledged_where_three_are_needed() {
    apart(async |sim| {
        let (partition, mut producer) = needing_three(sim).await;
        sim.pause_data(C);
        let crash = sim.spawn(async |sim| {
            sim.sleep(ms(100)).await;
            sim.crash(C);
        });
        refusal(sim, &mut producer, A, secs(2)).await;
        assert!(!sim.is_running(&crash) && replica_state(sim, &partition, C) == ReplicaState::Behind);
        assert_eq!(sim.log_of(B, &partition).unwrap().end, 2, "two hold it");
        refusal(sim, &mut producer, A, secs(2)).await;
    });
}

#[test]
fn a_slow_member_that_the_minimum_needs_is_kept_and_another_is_vouched_for_meanwhile() {
    apart(async |sim| {
        let (partition, mut producer) = needing_three(sim).await;
        sim.slow_disk(C, Drive::Logs, ms(600));
        producer.request_timeout = secs(8);
        let writing = sim.spawn(async move |_| {
            loop {
                producer.write().await;
            }
        });
        sim.sleep(secs(2)).await;
        stop(sim, B).await;
        sim.start(B);
        sim.expect(FAILOVER, "B is trusted", || replica_state(sim, &partition, B) == ReplicaState::Trusted)
            .await;
        let all_in_sync = || sim.state_of(&partition).unwrap().in_sync().count() == 3;
        sim.expect_throughout(secs(5), "nobody is dropped", all_in_sync).await;
        sim.cancel(writing);
    });
}

/// Seed 160028644 of 2daa71c8.
#[test]
fn rebooted_voters_go_on_without_one_that_is_heard_and_hears_nothing() {
    for (way, size) in Way::BOTH.into_iter().flat_map(|way| [(way, 3), (way, 5)]) {
        script(Setup::of(size), async move |sim| {
            way.prepare(sim).await;
            let (deaf, others) = (BrokerId(2), sim.all_but(&[BrokerId(2)]));
            let (_, mut producer) = written(sim, "t", &others[..2]).await;
            sim.sleep(secs(2)).await;
            blackout(sim);
            sim.delay_metadata(deaf, secs(30));
            sim.brokers().into_iter().for_each(|broker| sim.start(broker));
            sim.within(FAILOVER, "a write is acknowledged", producer.write()).await;
        });
    }
}
