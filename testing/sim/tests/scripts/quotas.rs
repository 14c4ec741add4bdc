//! Client quotas, with clients that do not hold back by themselves.

use std::time::Duration;

use shoal_sim::{Sim, TopicPartition, secs};

use crate::cast::*;

const RATE: u64 = 20_000;
const MEASURED: Duration = secs(30);

/// Each producer keeps five requests in flight, and has a time-out of a second.
fn write_greedily(sim: &Sim, partition: &TopicPartition, producers: usize) -> Vec<shoal_sim::Task> {
    let start = |_| {
        let partition = partition.clone();
        sim.spawn(async move |sim| {
            let (mut producer, until) = (sim.producer(&partition).await, sim.now() + MEASURED + secs(5));
            while sim.now() < until {
                producer.enqueue(100).await;
            }
            producer.flush().await;
        })
    };
    (0..producers).map(start).collect()
}

fn assert_near_the_quota(bytes: u64) {
    let share = bytes as f64 / MEASURED.as_secs_f64() / RATE as f64;
    assert!((0.9..1.1).contains(&share), "it took {share} of its quota");
}

#[test]
fn producers_share_a_quota_however_many_they_are() {
    for producers in [1, 20] {
        apart(async move |sim| {
            let (partition, _) = written(sim, "t", &[A, B, C]).await;
            sim.set_quota("producer_byte_rate", Some(RATE)).await;
            let tasks = write_greedily(sim, &partition, producers);
            sim.sleep(secs(4)).await;
            let before = sim.traffic_of(A).bytes_in;
            sim.sleep(MEASURED).await;
            assert_near_the_quota(sim.traffic_of(A).bytes_in - before);
            sim.set_quota("producer_byte_rate", None).await;
            sim.expect(secs(5), "without the quota all is soon written", || {
                !tasks.iter().any(|it| sim.is_running(it))
            })
            .await;
        });
    }
}

#[test]
fn a_consumer_that_does_not_pause_is_held_to_its_quota() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        while sim.traffic_of(A).bytes_in < 3 * RATE * MEASURED.as_secs() {
            producer.enqueue(500).await;
        }
        producer.flush().await;
        sim.set_quota("consumer_byte_rate", Some(RATE)).await;
        let mut consumer = sim.consumer(&partition);
        let mut read_for = async |time| {
            let until = sim.now() + time;
            while sim.now() < until {
                consumer.poll().await;
            }
            sim.traffic_of(A).bytes_out
        };
        let before = read_for(secs(4)).await;
        assert_near_the_quota(read_for(MEASURED).await - before);
        sim.set_quota("consumer_byte_rate", None).await;
    });
}
