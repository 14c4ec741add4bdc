//! The controller's rack returns after a time in the dark, on a network with a round trip of 50 ms. See `journal/returning-rack.md`.

use shoal_base::BrokerId;
use shoal_metadata::ReplicaState;
use shoal_sim::{NewTopic, Setup, Sim, TopicPartition, ms, script, secs};
use shoal_storage::Limits;

use crate::cast::*;

fn far_apart(brokers: usize) -> Setup {
    Setup { trips_to_connect: 3, storage: Limits::default(), ..Setup::of(brokers) }
}

fn is_in_sync(sim: &Sim, partition: &TopicPartition, broker: BrokerId) -> bool {
    replica_state(sim, partition, broker) == ReplicaState::Trusted
}

#[test]
fn thirty_brokers_register_in_at_most_ten_entries() {
    script(far_apart(90), async |sim| {
        sim.create_topic(&NewTopic { name: "t".into(), partitions: 90, copies: 3, config: Vec::new() }).await;
        sim.set_round_trip(ms(10));
        let rack = sim.rack_of(sim.controller().unwrap());
        rack.iter().for_each(|&broker| sim.cut_power(broker));
        let live = || rack.iter().filter(|&&broker| sim.image().is_live(broker)).count();
        sim.expect(FAILOVER, "the rack is fenced", || live() == 0).await;
        sim.sleep(secs(1)).await;
        for &broker in &rack {
            sim.start(broker);
            sim.sleep(ms(5)).await;
        }
        sim.expect(secs(2), "all are registered", || live() == rack.len()).await;
        let entries = sim.image().events().filter(|event| event.text.contains("restarted")).count();
        assert!(entries <= 10, "they took {entries} entries");
    });
}

/// One leader has two partitions with the returning follower, which has missed nothing of the one and much of the other.
#[test]
fn a_live_write_does_not_wait_behind_what_a_returning_follower_has_missed() {
    apart_on(far_apart(8), async |sim| {
        let ((missed, _), (live, _)) =
            (written(sim, "t", &[A, B, C]).await, written(sim, "u", &[A, B, C]).await);
        drop_follower(sim, &missed, C).await;
        let backlog = sim.writers(&missed, 4, 100_000, ms(0)).await;
        sim.expect(secs(60), "it has missed much", || backlog.acknowledged_bytes() > 20_000_000).await;
        backlog.stop(sim);
        sim.set_round_trip(ms(50));
        let light = sim.writers(&live, 1, 100, ms(20)).await;
        sim.sleep(secs(3)).await;
        sim.start(C);
        let end = |broker| sim.log_of(broker, &missed).map(|log| log.end);
        sim.expect(secs(9), "writes wait for it again", || is_in_sync(sim, &live, C)).await;
        assert_eq!(end(C), end(A), "it has joined while its link was busy");
        sim.expect(secs(1), "its other replica joins too", || is_in_sync(sim, &missed, C)).await;
        light.stop(sim);
    });
}
