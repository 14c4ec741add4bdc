//! When a broker with many producers sleeps between its turns, and leaves gaps between its packets.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shoal_base::Versions;
use shoal_base::marks::times_reached;
use shoal_sim::{JobKind, Setup, Sim, TopicPartition, Weather, ms, secs};

use crate::cast::*;
use crate::lent_sessions::{BY_ID, Tail};

const GATHERS: &str = "node: a turn lets work gather for the next";
const LINK_GATHERS: &str = "replication: a link has gathered, since its packets queue";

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

/// Every packet takes this much longer than it did.
fn queue_packets(sim: &Sim, latency: Duration) {
    sim.set_weather(Weather { latency, ..Weather::default() });
}

/// By how much the count grows in a second, once the brokers have had this time to adjust.
async fn rate_after(sim: &Sim, time: Duration, count: impl Fn() -> u64) -> u64 {
    sim.sleep(time).await;
    let before = count();
    sim.sleep(secs(1)).await;
    count() - before
}

/// All three brokers lead, and each has a crowd.
async fn start_crowds(sim: &Sim) {
    for (topic, replicas) in [("a", [A, B, C]), ("b", [B, C, A]), ("c", [C, A, B])] {
        start_crowd(sim, &written(sim, topic, &replicas).await.0);
    }
}

#[test]
fn links_whose_packets_queue_are_written_half_as_often_as_in_the_last_release() {
    let [before, now] = [Versions::LAST_RELEASE, Versions::SUPPORTED].map(|versions| {
        let writes = Rc::new(Cell::new(0));
        let counted = Rc::clone(&writes);
        apart_on(Setup { versions, ..Setup::of(8) }, async move |sim| {
            start_crowds(sim).await;
            queue_packets(sim, ms(8));
            counted.set(rate_after(sim, secs(2), || sim.tally_of("network: writes to links")).await);
        });
        writes.get()
    });
    assert!(now > 0 && 2 * now < before, "{now} writes a second, and {before} before");
}

#[test]
fn a_link_gathers_only_while_its_packets_queue() {
    apart(async |sim| {
        let gaps_after = async |time| rate_after(sim, time, || times_reached(LINK_GATHERS)).await;
        sim.set_round_trip(ms(16));
        [A, B, C].into_iter().for_each(|broker| sim.reset_connections(broker, 1.0));
        sim.sleep(secs(2)).await;
        start_crowd(sim, &written(sim, "t", &[A, B, C]).await.0);
        assert_eq!(gaps_after(secs(1)).await, 0, "far apart");
        [A, B, C].into_iter().for_each(|broker| sim.delay_jobs(broker, JobKind::Wal, ms(10)));
        assert_eq!(gaps_after(secs(2)).await, 0, "with slow disks");
        [A, B, C].into_iter().for_each(|broker| sim.delay_jobs(broker, JobKind::Wal, ms(0)));
        queue_packets(sim, ms(8));
        assert!(gaps_after(secs(1)).await > 0, "while packets queue");
        queue_packets(sim, ms(0));
        assert_eq!(gaps_after(secs(8)).await, 0, "afterwards");
    });
}

#[test]
fn consumers_whose_packets_queue_get_fewer_and_fuller_responses() {
    const CONSUMERS: u64 = 60;
    apart(async |sim| {
        let (read, _) = written(sim, "read", &[A, B, C]).await;
        start_crowd(sim, &written(sim, "t", &[A, B, C]).await.0);
        let responses = Rc::new(Cell::new(0));
        for _ in 0..CONSUMERS {
            let (read, responses) = (read.clone(), Rc::clone(&responses));
            sim.spawn(async move |sim| {
                let mut tail = Tail::new(BY_ID, &sim, sim.connect(A), &read);
                loop {
                    assert_eq!(tail.fetch(ms(500)).await.error_code, 0);
                    responses.set(responses.get() + 1);
                }
            });
        }
        sim.spawn(async move |sim| {
            let mut producer = sim.producer(&read).await;
            loop {
                producer.write().await;
            }
        });
        let each_after = async |time| rate_after(sim, time, || responses.get()).await / CONSUMERS;
        let quick = each_after(secs(1)).await;
        queue_packets(sim, ms(10));
        let queued = each_after(secs(1)).await;
        queue_packets(sim, ms(0));
        let afterwards = each_after(secs(4)).await;
        assert!(
            quick > 30 && (3..=6).contains(&queued) && afterwards > 30,
            "{quick}, {queued}, {afterwards}"
        );
    });
}
