//! Reads a topic's older records again and again, as a group that has been rewound does.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

use super::{Purpose, Reader};
use crate::clock::{Micros, SECOND};
use crate::context::{Context, Subject};

const TIMES_THE_WRITE_RATE: f64 = 2.0;
/// One response may hold what the replay reads in so many seconds.
const RESPONSE_S: f64 = 0.5;

/// Holds all the fetchers of one replay to its rate.
pub struct Pace {
    began: Instant,
    records_per_s: f64,
    pub response_bytes: i32,
    pub read: AtomicU64,
}

impl Pace {
    pub async fn wait(&self) {
        sleep_until(
            self.began + Duration::from_secs_f64(self.read.load(Relaxed) as f64 / self.records_per_s),
        )
        .await;
    }
}

/// Each pass reads as many records as had been written when the replay began. Gives the reader of each.
pub async fn run(context: Arc<Context>, subject: Arc<Subject>, seconds: Range<usize>) -> Vec<Arc<Reader>> {
    let at = |second| context.clock.instant(context.clock.window.start + second as Micros * SECOND);
    let (began, ends, stream) = (at(seconds.start), at(seconds.end), &subject.stream);
    let records_per_s = TIMES_THE_WRITE_RATE * stream.rate / f64::from(stream.topics);
    let mean_bytes = f64::from(stream.value_bytes.start().midpoint(*stream.value_bytes.end()));
    let response_bytes = (records_per_s * mean_bytes * RESPONSE_S).ceil() as i32;
    let pace = Arc::new(Pace { began, records_per_s, response_bytes, read: AtomicU64::new(0) });
    sleep_until(began).await;
    let written: u64 = subject.partitions().map(|partition| subject.ledger(partition).records_sent()).sum();
    let mut passes = Vec::new();
    while Instant::now() < ends {
        let reader = Reader::new(context.clone(), subject.clone(), Purpose::Replay(pace.clone()));
        let enough = pace.read.load(Relaxed) + written.max(1);
        let reading = tokio::spawn(reader.clone().run());
        while Instant::now() < ends && pace.read.load(Relaxed) < enough {
            sleep(context.client.config().retry_backoff).await;
        }
        reading.abort();
        passes.push(reader);
    }
    passes
}
