//! When a broker with many producers sleeps between its turns.

use shoal_base::marks::times_reached;
use shoal_sim::{JobKind, Sim, TopicPartition, ms, secs};

use crate::cast::*;

const GATHERS: &str = "node: a turn lets work gather for the next";

/// They write about 2,500 times a second in all.
fn start_crowd(sim: &Sim, partition: &TopicPartition) {
    for _ in 0..100 {
        let partition = partition.clone();
        sim.spawn(async move |sim| {
            let mut producer = sim.producer(&partition).await;
            loop {
                producer.write().await;
                sim.sleep(sim.roll(|dice| dice.up_to(ms(70)))).await;
            }
        });
    }
}

/// Whether any turn does, once the brokers have had time to adjust.
async fn gathers(sim: &Sim) -> bool {
    sim.sleep(secs(2)).await;
    let before = times_reached(GATHERS);
    sim.sleep(ms(500)).await;
    times_reached(GATHERS) > before
}

#[test]
fn work_gathers_only_while_cores_are_short_or_writes_queue() {
    apart(async |sim| {
        let (partition, _) = written(sim, "t", &[A, B, C]).await;
        start_crowd(sim, &partition);
        assert!(gathers(sim).await, "while the leader waits for cores");
        sim.give_idle_cores(A);
        assert!(!gathers(sim).await, "with idle cores");
        sim.delay_jobs(A, JobKind::Wal, ms(5));
        assert!(gathers(sim).await, "while writes queue for the disk");
    });
}
