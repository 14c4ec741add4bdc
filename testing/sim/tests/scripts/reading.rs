//! How long consumers of old records wait.

use std::cell::RefCell;
use std::rc::Rc;

use shoal_sim::{BadLink, JobKind, ms, secs};

use crate::cast::*;

#[test]
fn sixteen_consumers_of_one_backlog_share_the_disk_evenly() {
    apart(async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        producer.record_bytes = 1000;
        while producer.write().await < 16 * 40 {}
        sim.sleep(secs(5)).await;
        sim.delay_jobs(A, JobKind::Reads, ms(10));
        let fetches = Rc::new(RefCell::new([0; 16]));
        let readers = Vec::from_iter((0..16).map(|number| {
            let (mut consumer, fetches) = (sim.consumer(&partition), Rc::clone(&fetches));
            consumer.max_bytes = 1;
            sim.spawn(async move |_| {
                for step in (0..40).cycle() {
                    consumer.position = 40 * number as i64 + step;
                    consumer.poll().await;
                    fetches.borrow_mut()[number] += 1;
                }
            })
        }));
        sim.sleep(secs(3)).await;
        readers.into_iter().for_each(|reader| sim.cancel(reader));
        let fetches = *fetches.borrow();
        // The scrub loads some batches for the first.
        let mean = fetches.iter().sum::<i32>() / 16;
        assert!(mean > 10 && fetches.iter().all(|count| 10 * count >= 8 * mean), "{fetches:?}");
    });
}

#[test]
fn a_consumer_that_is_behind_does_not_wait_for_a_far_follower_or_a_silent_one() {
    for loss in [0.0, 1.0] {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            while producer.write().await < 99 {}
            let mut consumer = sim.consumer(&partition);
            consumer.max_bytes = 1;
            consumer.read_to(50).await;
            assert_eq!(sim.tally_of("replication: a read index lets a read pass"), 0, "while all is well");
            sim.set_uplink(C, BadLink { delay: ms(40), loss, ..BadLink::default() });
            sim.within(50 * ms(5), "fifty fetches", consumer.read_to(100)).await;
        });
    }
}

/// As in Kafka's `EndToEndLatency`. An empty answer would leave the record to the next fetch, which no write confirms.
#[test]
fn a_fetch_that_may_not_wait_gets_the_write_that_is_being_replicated_unless_that_is_slow() {
    for (sync, gets_it) in [(ms(20), true), (ms(300), false)] {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            let end = producer.write().await + 1;
            sim.sleep(secs(1)).await;
            sim.delay_jobs(B, JobKind::Wal, sync);
            sim.spawn(async move |_| _ = producer.write().await);
            sim.sleep(ms(5)).await;
            let answer = sim.within(ms(70), "the fetch", sim.fetch_at(A, &partition, end)).await.unwrap();
            assert_eq!(answer.records.is_some_and(|it| !it.is_empty()), gets_it, "with syncs of {sync:?}");
        });
    }
}
