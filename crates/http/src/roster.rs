//! The long poll by which `shoal agent` hears of fences. See journal/agent.md.
//!
//! One task samples the broker while any agent asks, so the control thread's cost does not grow with the agents. A waiting
//! request wakes only when the roster has changed, or its wait is over.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shoal_status::Roster;
use tokio::sync::watch;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use crate::sampler::Sampler;

/// Every client of a dead broker waits up to this much longer.
const SAMPLE_EVERY: Duration = Duration::from_millis(25);
/// Sampling ends this long after the last request, which is time enough for an agent to send its next.
const LINGER: Duration = Roster::LONGEST_WAIT.saturating_mul(3);

/// The roster and when it was asked of the control thread, or `None` while this broker's metadata may be out of date.
type Reading = Option<(Roster, Instant)>;

pub struct Rosters {
    sampler: Rc<Sampler>,
    latest: watch::Sender<Reading>,
    /// `None` while no task samples.
    last_request: Cell<Option<Instant>>,
}

impl Rosters {
    pub fn new(sampler: Rc<Sampler>) -> Rc<Self> {
        Rc::new(Self { sampler, latest: watch::Sender::new(None), last_request: Cell::new(None) })
    }

    /// `None` if this broker cannot vouch for its metadata. A request waits that out too, since a fence often follows an election.
    pub async fn answer(self: &Rc<Self>, query: &str) -> Option<Roster> {
        let arrived = Instant::now();
        if self.last_request.replace(Some(arrived)).is_none() {
            spawn_local(self.clone().sample());
        }
        let number = |name| {
            let (_, value) = form_urlencoded::parse(query.as_bytes()).find(|(key, _)| key == name)?;
            value.parse::<u64>().ok()
        };
        let wait = number("wait_ms").map_or(Duration::MAX, Duration::from_millis).min(Roster::LONGEST_WAIT);
        let (known, mut latest) = (number("known"), self.latest.subscribe());
        let is_news = |reading: &Reading| digest(reading).is_some_and(|it| Some(it) != known);
        _ = timeout(wait, latest.wait_for(is_news)).await;

        let (roster, read_at) = latest.borrow().clone()?;
        let (later, earlier) = (read_at - arrived, arrived - read_at);
        let read_after_ms = later.as_millis() as i64 - earlier.as_micros().div_ceil(1000) as i64;
        let brokers = roster.brokers.filter(|_| Some(roster.digest) != known);
        Some(Roster { read_after_ms, brokers, ..roster })
    }

    async fn sample(self: Rc<Self>) {
        while self.last_request.get().is_some_and(|at| at.elapsed() < LINGER) {
            let reading = self.read().await;
            self.latest.send_if_modified(|latest| {
                let is_news = digest(latest) != digest(&reading);
                *latest = reading;
                is_news
            });
            sleep(SAMPLE_EVERY).await;
        }
        self.last_request.set(None);
        self.latest.send_replace(None);
    }

    async fn read(&self) -> Reading {
        let snapshot = self.sampler.take_within(SAMPLE_EVERY).await;
        let snapshot = snapshot.filter(|it| it.sample.is_informed())?;
        let image = &snapshot.sample.image;
        let (brokers, digest) = match &*self.latest.borrow() {
            Some((last, _)) if last.index == image.index => (last.brokers.clone(), last.digest),
            _ => {
                let (brokers, digest) = Roster::entries_of(image);
                (Some(brokers), digest)
            }
        };
        let (cluster, index, age_ms) = (image.cluster, image.index, snapshot.sample.age.as_millis() as u64);
        Some((Roster { cluster, index, age_ms, read_after_ms: 0, digest, brokers }, snapshot.asked_at))
    }
}

fn digest(reading: &Reading) -> Option<u64> {
    reading.as_ref().map(|(roster, _)| roster.digest)
}
