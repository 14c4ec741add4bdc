//! Bugs that are still open. Each story demands what the brief promises, and is expected to fail at that demand.
//! When one passes, take its mark away, and bring its entry in the journal and the README's known issues up to date.

use shoal_sim::{Drive, Floating, HookFault, Setup, Sim, TopicPartition, Trouble, ms, script, secs};

use crate::cast::*;
use crate::starvation::{deafen, failovers};

fn is_led(sim: &Sim, partition: &TopicPartition) -> bool {
    sim.leader_of(partition).is_some_and(|leader| sim.is_up(leader))
}

#[test]
#[should_panic(expected = "a stuck data thread gave no refusal")]
fn stuck_thread_cannot_refuse() {
    apart(async |sim| {
        let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.pause_data(A);
        producer.request_timeout = secs(5);
        let outcome = producer.try_write_at(A).await;
        assert!(matches!(outcome, Err(Trouble::Refused(_))), "a stuck data thread gave no refusal");
    });
}

#[test]
#[should_panic(expected = "the one sound replica leads")]
fn wiped_plus_dead_stops() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        [A, B, C].into_iter().for_each(|broker| sim.cut_power(broker));
        sim.wipe(B, &[Drive::Logs]);
        [A, B].into_iter().for_each(|broker| sim.start(broker));
        sim.sleep(secs(5)).await;
        sim.expect(secs(10), "the one sound replica leads", || is_led(sim, &partition)).await;
    });
}

#[test]
#[should_panic(expected = "one of two sound replicas leads")]
fn two_of_three_return_in_vain() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        drop_follower(sim, &partition, B).await;
        [A, C].into_iter().for_each(|broker| sim.cut_power(broker));
        [A, B].into_iter().for_each(|broker| sim.start(broker));
        sim.sleep(secs(5)).await;
        sim.expect(secs(10), "one of two sound replicas leads", || is_led(sim, &partition)).await;
    });
}

#[test]
#[should_panic(expected = "a broker that restarts beside broken hooks serves again")]
fn broken_hook_stops_brokers() {
    script(Setup { floating: Some(Floating::Hook), ..Setup::of(3) }, async |sim| {
        let [.., restarted] = voters::<3>(sim).await;
        sim.brokers().into_iter().for_each(|broker| sim.set_hook_fault(broker, Some(HookFault::Fails)));
        sim.crash(restarted);
        sim.sleep(secs(5)).await;
        sim.start(restarted);
        let what = "a broker that restarts beside broken hooks serves again";
        sim.expect(FAILOVER, what, || sim.image().is_live(restarted)).await;
    });
}

#[test]
#[should_panic(expected = "a deaf broker is replaced in 6 s on very busy cores")]
fn starved_failover_is_late() {
    assert!(
        failovers(8, ms(1200), deafen).into_iter().all(|took| took <= secs(6)),
        "a deaf broker is replaced in 6 s on very busy cores"
    );
}
