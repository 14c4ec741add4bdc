//! How long consumers of old records wait.

use std::cell::RefCell;
use std::rc::Rc;

use shoal_sim::{JobKind, ms, secs};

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
