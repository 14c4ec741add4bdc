//! When writes fall due, and what they hold.
//!
//! Independent Poisson producers add up to one Poisson process that picks a producer at random, so a thread
//! needs one timer for all its producers of a stream.

use std::hash::BuildHasher;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};
use rustc_hash::FxBuildHasher;

use crate::Stream;
use crate::clock::Micros;
use crate::context::Context;
use crate::producer::Producer;
use crate::record::Write;

/// The share of the full rate that the ramp starts from.
const LEAST_PACE: f64 = 0.05;

/// Feeds some of a stream's producers until the window closes.
pub async fn feed(context: Arc<Context>, stream: Stream, producers: Vec<Arc<Producer>>, seed: u64) {
    let clock = &context.clock;
    let mut random = SmallRng::seed_from_u64(seed);
    let popularity = Zipf::new(f64::from(stream.keys), stream.zipf).expect("the plan was validated");
    let mean_gap = 1e6 / stream.rate * f64::from(stream.producers) / producers.len() as f64;
    let (mut exactly_due, mut now) = (0.0, 0);
    loop {
        let pace = (LEAST_PACE + 2.0 * (exactly_due + 1.0) / clock.window.start as f64).min(1.0);
        exactly_due += random.sample::<f64, _>(Exp1) * mean_gap / pace;
        let due = exactly_due as Micros;
        if clock.is_over(due) {
            return;
        }
        if due > now {
            tokio::time::sleep_until(clock.instant(due)).await;
            now = clock.now();
        }
        let key = random.sample(popularity) as u32;
        let partition = FxBuildHasher.hash_one(key) % u64::from(stream.partitions);
        let write = Write { due, key, value_bytes: random.random_range(stream.value_bytes.clone()) };
        context.tally().began(&write, now);
        producers[random.random_range(..producers.len())].write(partition as usize, write);
    }
}
