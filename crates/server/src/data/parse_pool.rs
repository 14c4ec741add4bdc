//! The few threads, of a low priority, that parse the requests which are too costly for the data thread.

use std::num::NonZero;
use std::thread;
use std::time::Duration;

use shoal_node::ParseJob;

use crate::clock;
use crate::events::Mailbox;
use crate::mail::DataMail;
use crate::workers::Workers;

/// The CPU time in which one request's batches must decompress.
const TIME_TO_DECOMPRESS: Duration = Duration::from_millis(500);

pub struct ParsePool {
    workers: Workers,
    done: Mailbox<DataMail>,
}

impl ParsePool {
    /// Each may hold a whole decompressed batch. One of them is kept from each tenant.
    pub fn threads() -> usize {
        1 + (thread::available_parallelism().map_or(1, NonZero::get) / 4).clamp(2, 4)
    }

    pub fn new(threads: usize, done: Mailbox<DataMail>) -> Self {
        Self { workers: Workers::of_low_priority("parser", threads), done }
    }

    pub fn run(&self, job: ParseJob) {
        let done = self.done.clone();
        self.workers.run(move || {
            let began = clock::moment();
            let parsed = job.run(&clock::cpu_limit(TIME_TO_DECOMPRESS));
            done.send(DataMail::Parsed(Box::new(parsed), clock::moment() - began));
        });
    }
}
