//! Leads a run through its phases. The work is on other threads; this one watches, and tells the caller.

use std::ops::Range;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use shoal_client::Client;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::audit::Audit;
use crate::clock::Clock;
use crate::context::Context;
use crate::producer::Producer;
use crate::reader::{Purpose, Reader, replay};
use crate::setup::{self, Prepared};
use crate::tally::{Counts, Tally};
use crate::workers::Workers;
use crate::{Plan, Report, Violations, traffic};

const TICK: Duration = Duration::from_millis(50);
/// How long the tailing readers may take to catch up once the last write is answered.
const TAIL_GRACE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    Preparing,
    /// Told once. The warm-up begins when the caller returns.
    Ready,
    WarmingUp,
    Measuring,
    /// No more writes fall due, but some still wait.
    Draining,
    Checking,
}

#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub phase: Phase,
    /// Since the warm-up began.
    pub elapsed: Duration,
    pub counts: Counts,
    /// The longest wait that ended since the last report of progress.
    pub slowest: Duration,
}

/// Runs the load and its check. `watch` is called on this thread, many times a second, and may block,
/// or end the run with an error.
///
/// An error means that the run could not be carried out. What the cluster did wrong is in the report.
pub fn run(plan: &Plan, mut watch: impl FnMut(&Progress) -> Result<()>) -> Result<Report> {
    plan.validate()?;
    let zero = Duration::ZERO;
    let before_the_load = |phase| Progress { phase, elapsed: zero, counts: Counts::default(), slowest: zero };
    watch(&before_the_load(Phase::Preparing))?;
    let workers = Workers::start(plan.threads)?;
    let (client, nonce) = (setup::client(plan), setup::nonce());
    let home = &workers.handles[0];
    let prepared = home.block_on(setup::prepare(plan, &client, nonce))?;
    home.spawn(client.clone().keep_fresh());
    watch(&before_the_load(Phase::Ready))?;

    let clock = Clock::start(plan);
    let context = || Arc::new(Context::new(client.clone(), clock.clone(), plan));
    let threads = workers.handles.iter().map(|handle| (handle.clone(), context())).collect();
    let mut run = Run { threads, clock, client, watch };

    let readers = plan.readers.get();
    let tails = (0..readers).flat_map(|nth| run.start_readers(&prepared, Purpose::Tail, nth)).collect();
    let replays = plan.replay.as_ref().map(|seconds| run.start_replays(&prepared, seconds));
    let feeds = run.start_producers(plan, &prepared, nonce);
    run.await_answers(&feeds, readers)?;
    let mut earlier = stop(tails);
    for replay in replays.into_iter().flatten() {
        earlier.extend(home.block_on(replay)?);
    }
    let violations = run.check(&prepared, &earlier)?;

    if violations.is_empty() && !plan.keep_topics {
        // Topics left behind are no reason to withhold the result.
        let _ = home.block_on(delete_topics(&run.client, &prepared));
    }
    let mut tally = Tally::new(run.clock.window.clone());
    run.threads.iter().for_each(|(_, context)| tally.absorb(&context.tally()));
    Ok(Report::new(tally, readers, violations))
}

struct Run<W> {
    threads: Vec<(Handle, Arc<Context>)>,
    clock: Clock,
    client: Client,
    watch: W,
}

/// One for each topic.
type Readers = Vec<(Arc<Reader>, JoinHandle<()>)>;

impl<W: FnMut(&Progress) -> Result<()>> Run<W> {
    /// The first goes on thread `first`, so that a busy topic's readers can be apart.
    fn start_readers(&self, prepared: &[Prepared], purpose: Purpose, first: usize) -> Readers {
        let start = |(topic, (handle, context)): (&Prepared, &(Handle, Arc<Context>))| {
            let reader = Reader::new(context.clone(), topic.subject.clone(), purpose.clone());
            (reader.clone(), handle.spawn(reader.run()))
        };
        prepared.iter().zip(self.threads.iter().cycle().skip(first)).map(start).collect()
    }

    fn start_replays(
        &self,
        prepared: &[Prepared],
        seconds: &Range<usize>,
    ) -> Vec<JoinHandle<Vec<Arc<Reader>>>> {
        let start = |(topic, (handle, context)): (&Prepared, &(Handle, Arc<Context>))| {
            handle.spawn(replay::run(context.clone(), topic.subject.clone(), seconds.clone()))
        };
        prepared.iter().zip(self.threads.iter().rev().cycle()).map(start).collect()
    }

    /// Deals each stream's producers out to the threads, and starts a feed wherever some landed.
    fn start_producers(&self, plan: &Plan, prepared: &[Prepared], nonce: u64) -> Vec<JoinHandle<()>> {
        let mut feeds = Vec::new();
        let mut turns = (0..self.threads.len()).rev().cycle();
        for stream in &plan.streams {
            let mut hands = vec![Vec::new(); self.threads.len()];
            for topic in prepared.iter().filter(|topic| topic.subject.stream.name == stream.name) {
                for ((index, outfit), turn) in (0..).zip(&topic.producers).zip(&mut turns) {
                    let (handle, context) = &self.threads[turn];
                    handle.spawn(outfit.client.clone().keep_fresh());
                    let producer =
                        Producer::new(context.clone(), topic.subject.clone(), index, outfit.clone());
                    hands[turn].push(Arc::new(producer));
                }
            }
            for (hand, (handle, context)) in hands.into_iter().zip(&self.threads) {
                if !hand.is_empty() {
                    let seed = nonce.wrapping_add(feeds.len() as u64);
                    feeds.push(handle.spawn(traffic::feed(context.clone(), stream.clone(), hand, seed)));
                }
            }
        }
        feeds
    }

    /// Until every write has been acknowledged or has failed, and the readers have caught up.
    fn await_answers(&mut self, feeds: &[JoinHandle<()>], readers: usize) -> Result<()> {
        while self.clock.now() < self.clock.window.start {
            self.tick(Phase::WarmingUp)?;
        }
        while !self.clock.is_over(self.clock.now()) || !feeds.iter().all(JoinHandle::is_finished) {
            self.tick(Phase::Measuring)?;
        }
        while self.tick(Phase::Draining)?.waiting() > 0 {}
        let answered = Instant::now();
        while answered.elapsed() < TAIL_GRACE {
            if self.tick(Phase::Draining)?.unread(readers) == 0 {
                break;
            }
        }
        Ok(())
    }

    /// Reads every partition again, up to its end, and holds it against the history.
    fn check(&mut self, prepared: &[Prepared], earlier: &[Arc<Reader>]) -> Result<Violations> {
        let audits = self.start_readers(prepared, Purpose::Audit, 0);
        let mut audit = Audit::new(audits.iter().map(|(reader, _)| reader.clone()));
        let (mut best, mut last_progress) = (0, Instant::now());
        while !audit.is_finished() && last_progress.elapsed() < self.client.config().patience {
            let ends_known = self.threads[0].0.block_on(audit.ask_for_ends(&self.client));
            let progress = self.tick(Phase::Checking)?.checked + ends_known;
            if progress > best {
                (best, last_progress) = (progress, Instant::now());
            }
        }
        stop(audits);
        Ok(audit.findings(earlier))
    }

    fn tick(&mut self, phase: Phase) -> Result<Counts> {
        sleep(TICK);
        let (mut counts, mut slowest) = (Counts::default(), 0);
        for (_, context) in &self.threads {
            let mut tally = context.tally();
            counts.absorb(tally.counts);
            slowest = slowest.max(std::mem::take(&mut tally.slowest));
        }
        let elapsed = Duration::from_micros(self.clock.now());
        (self.watch)(&Progress { phase, elapsed, counts, slowest: Duration::from_micros(slowest) })?;
        Ok(counts)
    }
}

fn stop(readers: Readers) -> Vec<Arc<Reader>> {
    readers.into_iter().inspect(|(_, task)| task.abort()).map(|(reader, _)| reader).collect()
}

async fn delete_topics(client: &Client, prepared: &[Prepared]) -> shoal_client::Result<()> {
    for topic in prepared {
        client.delete_topic(&topic.subject.topic.name).await?;
    }
    Ok(())
}
