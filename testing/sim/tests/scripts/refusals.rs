//! When too little is left, writes are refused promptly, and resume with nobody's help.

use std::time::Duration;

use kafka_protocol::ResponseError;
use shoal_base::BrokerId;
use shoal_sim::{JobKind, Lost, Setup, Sim, Trouble, ms, script, secs};

use crate::cast::*;

/// For a write that was under way, or that came before the trouble was known.
const PROMPTLY: Duration = secs(5);
/// A round trip, once it is known.
const AT_ONCE: Duration = ms(20);

/// Returns the voters that are now down.
async fn lose_the_majority(sim: &Sim) -> [BrokerId; 3] {
    let [lost @ .., _, _] = voters::<5>(sim).await;
    lost.iter().for_each(|&voter| sim.cut_power(voter));
    let none_knows = || sim.all_but(&lost).iter().all(|&it| sim.belief_of(it).quorum.controller.is_none());
    sim.expect(PROMPTLY, "no broker has a controller", none_knows).await;
    sim.sleep(ms(1)).await;
    lost
}

#[test]
fn without_a_controller_only_partitions_that_need_a_decision_refuse() {
    apart_going_on(async |sim| {
        let (_, mut whole) = written(sim, "whole", &[A, B]).await;
        let (_, mut too_large) = written(sim, "needs-a-smaller-set", &[A, B, C]).await;
        let (_, mut leaderless) = written(sim, "needs-a-leader", &[C, A, B]).await;
        let lost = lose_the_majority(sim).await;
        sim.cut_power(C);

        refusal(sim, &mut too_large, A, PROMPTLY).await;
        for _ in 0..20 {
            assert!(whole.try_write_at(A).await.is_ok());
            refusal(sim, &mut too_large, A, AT_ONCE).await;
            refusal(sim, &mut leaderless, A, AT_ONCE).await;
            refusal(sim, &mut leaderless, B, AT_ONCE).await;
            sim.sleep(secs(1)).await;
        }
        assert!(!try_create(sim, A, "new", PROMPTLY).await && sim.controller().is_none());

        lost[..2].iter().for_each(|&voter| sim.start(voter));
        sim.within(FAILOVER, "writes resume", async {
            assert_eq!((too_large.write().await, leaderless.write().await), (2, 2));
        })
        .await;
    });
}

/// A starved process is late again and again, and its clients wait all the while.
#[test]
fn a_leader_that_keeps_stalling_still_refuses_promptly() {
    apart(async |sim| {
        let (_, mut producer) = written(sim, "needs-a-smaller-set", &[A, B, C]).await;
        lose_the_majority(sim).await;
        sim.cut_power(C);
        sim.spawn(async |sim| {
            for _ in 0..20 {
                sim.sleep(ms(800)).await;
                sim.pause(A);
                sim.sleep(ms(200)).await;
                sim.resume(A);
            }
        });
        for _ in 0..3 {
            refusal(sim, &mut producer, A, PROMPTLY).await;
        }
    });
}

#[test]
fn a_setting_makes_every_write_refuse_without_a_controller() {
    apart(async |sim| {
        sim.configure_cluster(&[("writes.need.controller", true.to_string())]).await;
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let lost = lose_the_majority(sim).await;
        for _ in 0..20 {
            refusal(sim, &mut producer, A, AT_ONCE).await;
            sim.sleep(secs(1)).await;
        }
        assert_eq!(sim.log_of(A, &partition).unwrap().end, 1, "what was refused was not stored");
        sim.within(PROMPTLY, "reads go on", sim.consumer(&partition).read_to(1)).await;

        lost.iter().for_each(|&voter| sim.start(voter));
        sim.within(FAILOVER, "writes resume", producer.flush()).await;
    });
}

#[test]
fn the_last_of_three_brokers_refuses_writes_until_the_others_return() {
    for last in [0, 1, 2].map(BrokerId) {
        script(Setup::of(3), async move |sim| {
            let others = sim.all_but(&[last]);
            let (_, mut producer) = written(sim, "t", &[last, others[0], others[1]]).await;
            others.iter().for_each(|&broker| sim.cut_power(broker));
            refusal(sim, &mut producer, last, PROMPTLY).await;
            for _ in 0..20 {
                refusal(sim, &mut producer, last, AT_ONCE).await;
                sim.sleep(secs(1)).await;
            }
            sim.heal();
            sim.within(FAILOVER, "writes resume", producer.flush()).await;
        });
    }
}

#[test]
fn a_broker_that_restarts_alone_refuses_writes_and_reads() {
    script(Setup::of(3), async |sim| {
        let alone = BrokerId(0);
        let (partition, mut producer) = written(sim, "t", &sim.brokers()).await;
        blackout(sim);
        sim.start(alone);
        sim.sleep(secs(8)).await;
        let not_leader = ResponseError::NotLeaderOrFollower;
        assert_eq!(refusal(sim, &mut producer, alone, AT_ONCE).await, not_leader);
        assert_eq!(sim.earliest_offset(alone, &partition).await, Err(Trouble::Refused(not_leader)));
        assert_eq!(sim.fetch_at(alone, &partition, 0).await.err(), Some(Trouble::Refused(not_leader)));
    });
}

/// Whichever is left, and whether the other two go together or one after the other.
#[test]
fn the_one_live_replica_serves_reads_and_refuses_writes_until_a_second_returns() {
    let orders = [[A, B, C], [B, C, A], [C, A, B]];
    for ([first, second, last], together) in orders.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            sim.cut_power(first);
            let end = if together { 1 } else { producer.write().await + 1 };
            sim.sleep(if together { ms(0) } else { ms(100) }).await;
            sim.cut_power(second);
            let is_alone = || {
                let image = sim.image_of(last).unwrap();
                leader_in(&image, &partition) == Some(last) && !image.is_live(first) && !image.is_live(second)
            };
            sim.expect(FAILOVER, "it leads alone", is_alone).await;

            for _ in 0..20 {
                assert_eq!(
                    refusal(sim, &mut producer, last, AT_ONCE).await,
                    ResponseError::NotEnoughReplicas
                );
                sim.within(PROMPTLY, "it serves reads", sim.consumer(&partition).read_to(end)).await;
                assert_eq!(sim.latest_offset(&mut sim.connect(last), &partition).await, Ok(end));
                sim.sleep(secs(1)).await;
            }
            sim.start(first);
            sim.within(FAILOVER, "writes resume", producer.flush()).await;
        });
    }
}

#[test]
fn replicas_that_are_all_in_sync_but_overloaded_are_not_called_too_few() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        for follower in [B, C] {
            [JobKind::Wal, JobKind::Segments]
                .into_iter()
                .for_each(|kind| sim.delay_jobs(follower, kind, secs(4)));
        }
        for _ in 0..2 {
            assert_eq!(refusal(sim, &mut producer, A, PROMPTLY).await, ResponseError::RequestTimedOut);
            assert!(sim.state_of(&partition).unwrap().in_sync().count() >= 2);
        }
        sim.heal();
        sim.within(FAILOVER, "writes resume", producer.flush()).await;
    });
}

#[test]
fn a_write_that_has_waited_for_a_fenced_member_of_the_isr_times_out() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B]).await;
        sim.pause(B);
        sim.spawn(async |sim| {
            sim.sleep(ms(100)).await;
            sim.crash(B);
        });
        assert_eq!(refusal(sim, &mut producer, A, PROMPTLY).await, ResponseError::RequestTimedOut);
        assert!(!sim.image_of(A).unwrap().is_live(B));
        assert_eq!(sim.state_of(&partition).unwrap().in_sync().count(), 2);
    });
}

#[test]
fn the_clients_of_a_stuck_data_thread_are_hung_up_on_but_not_those_of_one_that_stalls() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        producer.request_timeout = secs(5);
        sim.pause_data(A);
        sim.spawn(async |sim| {
            sim.sleep(secs(2)).await;
            sim.resume(A);
        });
        assert_eq!(producer.try_write_at(A).await, Ok(1));
        sim.sleep(secs(5)).await;
        sim.pause_data(A);
        for _ in ["a client from before the fence", "a newcomer"] {
            assert_eq!(producer.try_write_at(A).await, Err(Trouble::Lost(Lost::Closed)));
        }
        assert_ne!(sim.leader_of(&partition), Some(A));
    });
}
