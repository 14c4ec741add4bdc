//! `shoal bench`, run for as long as a story lasts. It is light unless a story adds its own, since these tests
//! are not about speed.

use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use shoal_bench::{Codec, Phase, Plan, Report, Stream};

use super::cluster::client_address;
use super::{Cluster, Setup};

/// What the name of the load's one topic starts with.
pub const TOPIC: &str = "load";
const LONGEST_STORY: Duration = Duration::from_secs(900);

pub struct Load {
    cut_short: Arc<AtomicBool>,
    outcome: Receiver<Result<Report>>,
    /// The load gives up once it alone holds this, as when the story has panicked.
    _wanted: Arc<()>,
}

impl Load {
    /// The light load of every story.
    pub(super) fn start(setup: Setup, cluster: &Cluster) -> Self {
        let stream = Stream {
            name: TOPIC.into(),
            topics: 1,
            partitions: 2 * setup.brokers as u32,
            producers: 4,
            rate: 400.0,
            value_bytes: setup.value_bytes / 2..=setup.value_bytes * 3 / 2,
            keys: 10_000,
            zipf: 0.0,
            linger: Duration::from_millis(5),
            batch_bytes: 16 << 10,
            compression: Codec::None,
        };
        Self::of(cluster, stream, LONGEST_STORY, setup.request_timeout)
    }

    /// Returns once writes are under way. No more fall due after `lasts`, which bounds what the disks must hold.
    pub fn of(cluster: &Cluster, stream: Stream, lasts: Duration, request_timeout: Duration) -> Self {
        let plan = Plan {
            warm_up: Duration::ZERO,
            measure: lasts,
            request_timeout,
            threads: NonZero::<usize>::MIN,
            ..Plan::new(cluster.everyone().into_iter().map(client_address).collect(), vec![stream])
        };
        let ((finished, outcome), (begun, beginning)) = (mpsc::channel(), mpsc::sync_channel(1));
        let wanted = Arc::new(());
        let load = Self { cut_short: plan.cut_short.clone(), outcome, _wanted: wanted.clone() };
        thread::spawn(move || {
            let _ = finished.send(shoal_bench::run(&plan, |progress| {
                if progress.phase > Phase::Preparing {
                    let _ = begun.try_send(());
                }
                ensure!(Arc::strong_count(&wanted) > 1, "the story has ended");
                Ok(())
            }));
        });
        beginning.recv().unwrap_or_else(|_| panic!("the load cannot start: {:?}", load.outcome.recv()));
        load
    }

    /// Waits for the last writes, then reads everything again and holds it against the history.
    pub fn finish(self) {
        self.cut_short.store(true, Ordering::Relaxed);
        let report = self.outcome.recv().unwrap().expect("the check can be made");
        println!("{report}");
        assert!(
            report.failed == 0 && report.violations.is_empty(),
            "a write failed, or a promise was broken"
        );
        assert!(report.acknowledged > 0 && report.checked == report.acknowledged);
    }
}
