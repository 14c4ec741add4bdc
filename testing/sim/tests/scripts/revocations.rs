//! A user is deleted while some brokers cannot hear of it. The answer names every broker at which it can still log in,
//! and those serve it only until their lease on rights ends.

use std::time::Duration;

use kafka_protocol::ResponseError::NotEnoughReplicasAfterAppend;
use shoal_base::BrokerId;
use shoal_metadata::{ResourceKind, words};
use shoal_sim::{Producer, Setup, Sim, Trouble, ms, secs};

use crate::cast::*;

/// A, B and C hold a partition. The user is deleted once the fault is in place.
fn delete_a_user(fault: impl AsyncFn(&Sim) + Send + 'static, named: &'static [BrokerId], is_error: bool) {
    apart_on(Setup { has_logins: true, ..Setup::of(8) }, async move |sim| {
        let controller = sim.controller().unwrap();
        sim.create_partition("t", &[A, B, C]).await;
        sim.set_user(controller, "ann", true).await.unwrap();
        sim.sleep(secs(1)).await;
        fault(sim).await;
        let answer =
            sim.connect(controller).call(&Sim::user_request("ann", false), 0, secs(5)).await.unwrap();
        for broker in sim.all_but(named) {
            assert!(sim.log_in(broker, "ann").await.is_err(), "a deleted user logs in at b{broker}");
        }
        let (code, message) = (answer.results[0].error_code, answer.results[0].error_message.as_deref());
        assert_eq!(code, if is_error { NotEnoughReplicasAfterAppend.code() } else { 0 }, "{message:?}");
        assert!(message.map_or(named.is_empty(), |it| it.contains(&words::brokers(named))), "{message:?}");
    });
}

#[test]
fn brokers_that_are_cut_off_with_a_whole_partition_make_it_an_error_before_and_after_they_are_fenced() {
    for since in [ms(0), secs(15)] {
        let cut = async move |sim: &Sim| {
            sim.cut(&[A, B, C], &sim.all_but(&[A, B, C]));
            sim.sleep(since).await;
        };
        delete_a_user(cut, &[A, B, C], true);
    }
}

#[test]
fn a_dead_broker_is_named_and_makes_it_no_error() {
    let die = async |sim: &Sim| {
        sim.cut_power(A);
        sim.expect(FAILOVER, "it is fenced", || !sim.image().is_live(A)).await;
    };
    delete_a_user(die, &[A], false);
}

#[test]
fn a_broker_that_lags_is_waited_for() {
    delete_a_user(async |sim: &Sim| sim.delay_metadata(A, ms(400)), &[], false);
}

#[test]
fn a_broker_that_has_stopped_is_not_named() {
    let stop = async |sim: &Sim| {
        sim.terminate(A);
        sim.expect(FAILOVER, "it has exited", || !sim.is_up(A)).await;
    };
    delete_a_user(stop, &[], false);
}

const TWO_MINUTES: Duration = secs(120);

/// Ann may use `t`, which A, B and C hold.
fn with_ann(story: impl AsyncFnOnce(&Sim, Producer) + 'static) {
    apart_on(Setup { has_logins: true, ..Setup::of(8) }, async move |sim| {
        let (_, of_super_user) = written(sim, "t", &[A, B, C]).await;
        sim.set_user(sim.controller().unwrap(), "ann", true).await.unwrap();
        sim.set_user(sim.controller().unwrap(), "bob", true).await.unwrap();
        sim.grant("ann", ResourceKind::Topic, "t").await.unwrap();
        sim.sleep(secs(1)).await;
        story(sim, of_super_user).await;
    });
}

/// Clients would give up on a failed login, or on an error about rights.
async fn is_ann_served(sim: &Sim) -> bool {
    match sim.log_in(A, "ann").await.expect("her login is not broken off").describe("t").await {
        Err(Trouble::Refused(error)) => panic!("she is told {error}"),
        outcome => outcome.is_ok(),
    }
}

#[test]
fn a_deleted_user_gets_nothing_behind_a_cut_after_two_minutes() {
    with_ann(async |sim, _| {
        let mut standing = sim.log_in(A, "ann").await.unwrap();
        sim.cut(&[A, B, C], &sim.voters());
        let request = Sim::user_request("ann", false);
        let mut operator = sim.connect(sim.controller().unwrap());
        operator.send(&request, 0);
        sim.sleep(TWO_MINUTES).await;
        assert!(sim.log_in(sim.controller().unwrap(), "ann").await.is_err());
        assert!(standing.describe("t").await.is_err(), "her connection goes on");
        assert!(!is_ann_served(sim).await);
    });
}

#[test]
fn users_outlast_a_short_silence_of_the_voters_and_return_after_a_long_one() {
    with_ann(async |sim, mut of_super_user| {
        sim.cut(&[A, B, C], &sim.voters());
        sim.sleep(secs(95)).await;
        assert!(is_ann_served(sim).await);
        sim.sleep(secs(60)).await;
        assert!(!is_ann_served(sim).await);
        of_super_user.try_write_at(A).await.unwrap();
        assert!(sim.status_at(A).await.unwrap().headline.contains("turns users away"));
        sim.heal();
        sim.sleep(FAILOVER).await;
        assert!(is_ann_served(sim).await);
    });
}

#[test]
fn a_wall_clock_that_leaps_ends_the_lease_only_if_no_controller_renews_it() {
    with_ann(async |sim, _| {
        let mut standing = sim.log_in(A, "ann").await.unwrap();
        sim.set_wall_clock_error(A, 600_000);
        sim.sleep(TWO_MINUTES).await;
        standing.describe("t").await.unwrap();
        sim.cut(&[A, B, C], &sim.voters());
        sim.set_wall_clock_error(A, 1_200_000);
        sim.sleep(secs(8)).await;
        assert!(!is_ann_served(sim).await);
    });
}

#[test]
fn a_cluster_without_logins_needs_no_lease() {
    apart(async |sim| {
        let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.cut(&[A, B, C], &sim.voters());
        sim.sleep(TWO_MINUTES).await;
        producer.try_write_at(A).await.unwrap();
    });
}

/// Ann is deleted, all brokers crash, and this voter returns alone.
async fn does_ann_log_in_after_a_crash(sim: &Sim, lone: BrokerId) -> bool {
    sim.set_user(sim.controller().unwrap(), "ann", false).await.unwrap();
    sim.brokers().into_iter().for_each(|broker| sim.crash(broker));
    sim.start(lone);
    sim.sleep(secs(5)).await;
    assert!(sim.log_in(lone, "bob").await.is_ok());
    sim.log_in(lone, "ann").await.is_ok()
}

#[test]
fn a_voter_that_returns_alone_from_a_crash_knows_of_the_deletion_that_it_had_confirmed() {
    with_ann(async |sim, _| assert!(!does_ann_log_in_after_a_crash(sim, sim.controller().unwrap()).await));
}

/// See `journal/bugs/old-password-after-a-crash.md`.
#[test]
#[should_panic(expected = "a deleted user may ask for the status")]
fn nor_does_a_deleted_user_log_in_at_a_lone_voter_whose_disk_missed_that() {
    with_ann(async |sim, _| {
        let lone = sim.voters().into_iter().find(|&it| Some(it) != sim.controller()).unwrap();
        sim.crash(lone);
        sim.sleep(FAILOVER).await;
        assert!(!does_ann_log_in_after_a_crash(sim, lone).await, "a deleted user may ask for the status");
    });
}
