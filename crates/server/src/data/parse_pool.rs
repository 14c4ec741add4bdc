//! The requests that are too costly to parse on the data thread, and the few threads that parse them.
//!
//! However many clients send such requests, they take only these threads, at a low priority. A free thread goes to
//! the account that has used the pool least of late. So an honest request waits for one hostile request to end, and
//! not for all. The line is kept on the data thread, so that a connection which closes takes its request along.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use shoal_base::Moment;
use shoal_node::{Malformed, Request};

use super::accounts::Holder;
use crate::events::Mailbox;
use crate::mail::DataMail;
use crate::workers::Workers;
use crate::{clock, process};

/// The CPU time in which one request's batches must decompress. Honest ones reach their limit in bytes first.
const TIME_TO_DECOMPRESS: Duration = Duration::from_millis(500);
/// How soon half of an account's use is forgotten.
const HALF_LIFE: Duration = Duration::from_secs(5);

pub struct Job {
    client: u64,
    holder: Holder,
    frame: Bytes,
}

pub struct Parsed {
    pub client: u64,
    holder: Holder,
    pub request: Result<Request, Malformed>,
    pub took: Duration,
}

impl Job {
    pub fn run(self) -> Parsed {
        let (Self { client, holder, frame }, began) = (self, clock::moment());
        let request = Request::parse_until(frame, &clock::cpu_limit(TIME_TO_DECOMPRESS));
        Parsed { client, holder, request, took: clock::moment() - began }
    }
}

/// The requests that wait for a thread. Each connection has at most one here, and is charged for its memory.
#[derive(Default)]
pub struct ParseLine {
    shares: FxHashMap<Holder, Share>,
    /// Each waiting connection's key in its account's share.
    tickets: FxHashMap<u64, (Holder, u64)>,
    last_ticket: u64,
    halved_at: Moment,
}

#[derive(Default)]
struct Share {
    waiting: BTreeMap<u64, Job>,
    running: usize,
    used: Duration,
}

impl ParseLine {
    pub fn join(&mut self, client: u64, holder: &Holder, frame: Bytes) {
        self.last_ticket += 1;
        self.tickets.insert(client, (holder.clone(), self.last_ticket));
        let job = Job { client, holder: holder.clone(), frame };
        self.shares.entry(holder.clone()).or_default().waiting.insert(self.last_ticket, job);
    }

    /// Drops the request of a connection that has closed, unless a thread has begun on it.
    pub fn leave(&mut self, client: u64) {
        if let Some((holder, ticket)) = self.tickets.remove(&client) {
            self.share(&holder).waiting.remove(&ticket);
        }
    }

    /// The oldest request of the account that has the fewest threads now, and of those has used least.
    pub fn next(&mut self) -> Option<Job> {
        if self.tickets.is_empty() {
            return None;
        }
        let waiting = self.shares.values_mut().filter(|share| !share.waiting.is_empty());
        let share = waiting.min_by_key(|it| (it.running, it.used, it.waiting.keys().next().copied()))?;
        let (_, job) = share.waiting.pop_first()?;
        share.running += 1;
        self.tickets.remove(&job.client);
        Some(job)
    }

    pub fn charge(&mut self, now: Moment, parsed: &Parsed) {
        let half_lives = (now - self.halved_at).as_secs() / HALF_LIFE.as_secs();
        if half_lives > 0 {
            self.halved_at = now;
            self.shares.retain(|_, share| {
                share.used /= 1 << half_lives.min(31);
                share.used.as_millis() > 0 || share.running > 0 || !share.waiting.is_empty()
            });
        }
        let share = self.share(&parsed.holder);
        share.running -= 1;
        share.used += parsed.took;
    }

    fn share(&mut self, holder: &Holder) -> &mut Share {
        self.shares.get_mut(holder).expect("a share is kept while it has requests")
    }
}

pub struct ParseThreads {
    workers: Workers,
    free: usize,
    done: Mailbox<DataMail>,
}

impl ParseThreads {
    pub fn new(done: Mailbox<DataMail>) -> Self {
        // Each may hold a whole decompressed batch.
        let threads = (thread::available_parallelism().map_or(1, NonZero::get) / 4).clamp(2, 4);
        Self { workers: Workers::new("parser", threads), free: threads, done }
    }

    /// Gives each free thread a job, while there are any.
    pub fn start(&mut self, mut next: impl FnMut() -> Option<Job>) {
        while self.free > 0
            && let Some(job) = next()
        {
            self.free -= 1;
            let done = self.done.clone();
            self.workers.run(move || {
                process::lower_thread_priority();
                done.send(DataMail::Parsed(Box::new(job.run())));
            });
        }
    }

    pub fn note_done(&mut self) {
        self.free += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn user(name: &str) -> Holder {
        Holder::User(name.into())
    }

    /// Runs the next job as if it took this long, and returns its connection.
    fn run_next(line: &mut ParseLine, millis: u64) -> Option<u64> {
        let parsed = Parsed { took: Duration::from_millis(millis), ..line.next()?.run() };
        line.charge(Moment::START, &parsed);
        Some(parsed.client)
    }

    #[test]
    fn a_light_user_overtakes_all_the_connections_of_heavy_ones() {
        let mut line = ParseLine::default();
        (0..10).for_each(|client| line.join(client, &user(["a", "b"][client as usize / 5]), Bytes::new()));
        assert_eq!([(); 2].map(|()| run_next(&mut line, 500)), [Some(0), Some(5)]);
        for _ in 0..20 {
            line.join(99, &user("light"), Bytes::new());
            assert_eq!(run_next(&mut line, 10), Some(99));
        }
        assert_eq!(run_next(&mut line, 500), Some(1));
    }

    #[test]
    fn a_connection_that_closes_takes_its_request_along() {
        let mut line = ParseLine::default();
        (0..2).for_each(|client| line.join(client, &user("a"), Bytes::new()));
        line.leave(0);
        assert_eq!([(); 2].map(|()| run_next(&mut line, 1)), [Some(1), None]);
    }
}
