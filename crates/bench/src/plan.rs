//! What a run is to do.

use std::num::NonZero;
use std::ops::{Range, RangeInclusive};
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use shoal_client::Security;
use shoal_records::Codec;

use crate::record::LEAST_VALUE_BYTES;

#[derive(Clone, Debug)]
pub struct Plan {
    /// `HOST:PORT` of any brokers.
    pub bootstrap: Vec<String>,
    pub security: Security,
    pub streams: Vec<Stream>,
    pub copies: i16,
    /// Load that is checked but not timed. Its first half is a ramp.
    pub warm_up: Duration,
    pub measure: Duration,
    /// Once this is set no more writes fall due, and the run goes on to its check.
    pub cut_short: Arc<AtomicBool>,
    pub share: Share,
    /// How long a request may go unanswered before its connection is dropped and its writes are sent again.
    pub request_timeout: Duration,
    /// How long after it was due a write is given up, and counted as failed.
    pub delivery_timeout: Duration,
    /// How long a tailing reader lets pass between one broker's answer and the next fetch from it.
    pub read_pause: Duration,
    /// How many readers tail each topic.
    pub readers: NonZero<usize>,
    /// Readers ask for the copies in this rack (KIP-392), unless it is empty.
    pub rack: String,
    /// In these seconds of the measurement, one more reader of each topic reads its older records.
    pub replay: Option<Range<usize>>,
    pub threads: NonZero<usize>,
    /// Whether to leave the topics behind. Those of a run that found a violation always stay.
    pub keep_topics: bool,
}

/// Topics of one kind, and their producers. Each producer writes to one topic.
#[derive(Clone, Debug)]
pub struct Stream {
    /// Different for each stream of a plan.
    pub name: String,
    pub topics: u32,
    /// Of each topic.
    pub partitions: u32,
    pub producers: u32,
    /// Records a second, from all producers together.
    pub rate: f64,
    pub value_bytes: RangeInclusive<u32>,
    pub keys: u32,
    /// The exponent of the keys' popularity. 0 makes them all alike.
    pub zipf: f64,
    pub linger: Duration,
    /// A batch closes at this size, but always takes one record.
    pub batch_bytes: u32,
    pub compression: Codec,
}

/// One of several processes that divide a plan's topics between them.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    index: usize,
    of: usize,
}

impl Plan {
    pub fn new(bootstrap: Vec<String>, streams: Vec<Stream>) -> Self {
        Self {
            bootstrap,
            security: Security::default(),
            streams,
            copies: 3,
            warm_up: Duration::from_secs(5),
            measure: Duration::from_secs(30),
            cut_short: Arc::default(),
            share: Share { index: 0, of: 1 },
            request_timeout: Duration::from_secs(1),
            delivery_timeout: Duration::from_secs(120),
            read_pause: Duration::ZERO,
            readers: NonZero::<usize>::MIN,
            rack: String::new(),
            replay: None,
            threads: std::thread::available_parallelism().unwrap_or(NonZero::<usize>::MIN),
            keep_topics: false,
        }
    }

    /// The topics of this share, each as its stream and its number within that.
    pub(crate) fn topics(&self) -> impl Iterator<Item = (&Stream, u32)> {
        let all = self.streams.iter().flat_map(|stream| (0..stream.topics).map(move |topic| (stream, topic)));
        all.skip(self.share.index).step_by(self.share.of)
    }

    pub(crate) fn validate(&self) -> Result<()> {
        self.streams.iter().try_for_each(Stream::validate)?;
        ensure!(
            self.topics().next().is_some(),
            "this share has no topic; use at least as many topics as shares"
        );
        ensure!(!self.measure.is_zero(), "there is no time to measure in; give the run at least a second");
        let is_measured = |it: &Range<usize>| !it.is_empty() && it.end as u64 <= self.measure.as_secs();
        ensure!(self.replay.iter().all(is_measured), "give the replay some of the seconds that are measured");
        Ok(())
    }
}

impl Stream {
    pub(crate) fn producers_of(&self, topic: u32) -> u32 {
        (self.producers - topic).div_ceil(self.topics)
    }

    fn validate(&self) -> Result<()> {
        ensure!(
            self.topics.min(self.partitions).min(self.keys) > 0,
            "use at least one topic, partition and key"
        );
        ensure!(
            self.producers >= self.topics,
            "a topic has no producer; use at least as many producers as topics"
        );
        ensure!(self.rate.is_finite() && self.rate > 0.0, "the rate must be above 0");
        ensure!(self.zipf.is_finite() && self.zipf >= 0.0, "the Zipf exponent must be 0 or more");
        ensure!(!self.value_bytes.is_empty(), "give the smaller record size first");
        ensure!(
            *self.value_bytes.start() >= LEAST_VALUE_BYTES,
            "records need at least {LEAST_VALUE_BYTES} bytes to carry what the check reads"
        );
        Ok(())
    }
}

impl FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || text.split_once('/').and_then(|(index, of)| index.parse().ok().zip(of.parse().ok()));
        let (index, of) =
            parse().filter(|(index, of)| index < of).context("write I/N, with I from 0 to N-1")?;
        Ok(Self { index, of })
    }
}
