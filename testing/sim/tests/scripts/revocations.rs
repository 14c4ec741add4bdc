//! A user is deleted while some brokers cannot hear of it. The answer names every broker at which it can still log in.

use kafka_protocol::ResponseError::NotEnoughReplicasAfterAppend;
use shoal_base::BrokerId;
use shoal_metadata::words;
use shoal_sim::{Setup, Sim, ms, secs};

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
