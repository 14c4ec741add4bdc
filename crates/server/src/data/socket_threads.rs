//! Threads that read, parse, seal and write for a busy data thread, while it goes on deciding.
//!
//! The data thread lends them connections, and gets those back by mail. A hand-over costs a wake-up and up to a
//! turn of delay, so a broker with time to spare lends nothing and has none of these threads.

use std::cell::RefCell;
use std::thread;
use std::time::Duration;

use shoal_base::Moment;

use crate::clock;
use crate::events::Mailbox;
use crate::mail::DataMail;
use crate::net::{Lendable, Loan, Scratch};
use crate::workers::Workers;

/// Beyond this, the data thread is the limit.
const MOST_THREADS: usize = 8;
/// The least work that is worth a hand-over, in calls on a socket.
const LEAST_CALLS: usize = 8;
/// A broker is busy from when it uses the first share of a core until it uses less than the second.
const BUSY_FROM: f64 = 0.8;
const BUSY_UNTIL: f64 = 0.65;
const WINDOW: Duration = Duration::from_millis(50);

pub struct SocketThreads {
    /// `None` on a single core.
    workers: Option<Workers>,
    data_thread: Mailbox<DataMail>,
    usage: CpuUsage,
}

impl SocketThreads {
    pub fn new(data_thread: Mailbox<DataMail>) -> Self {
        let spare_cores = thread::available_parallelism().map_or(0, |cores| cores.get() - 1);
        let workers = (spare_cores > 0).then(|| Workers::new("sockets", spare_cores.min(MOST_THREADS)));
        Self { workers, data_thread, usage: CpuUsage::default() }
    }

    /// How much work there must be for lending to pay, if it pays at all now.
    pub fn least_calls(&mut self, now: Moment, clients_wait: bool) -> Option<usize> {
        self.workers.as_ref()?;
        (self.usage.is_busy(now, clock::process_cpu) || clients_wait).then_some(LEAST_CALLS)
    }

    /// Whether each of them has another loan waiting behind its present one.
    pub fn are_behind(&self) -> bool {
        self.workers.as_ref().is_some_and(Workers::are_behind)
    }

    /// The queue is bounded by the connections, since each is in at most one loan.
    pub fn run<T: Lendable>(&self, mut loan: Loan<T>, wrap: fn(Loan<T>) -> DataMail) {
        thread_local!(static SCRATCH: RefCell<Scratch> = RefCell::default());
        let workers = self.workers.as_ref().expect("nothing is lent on a single core");
        let data_thread = self.data_thread.clone();
        let work = move || {
            SCRATCH.with_borrow_mut(|scratch| loan.run(scratch));
            data_thread.send(wrap(loan));
        };
        if T::IS_URGENT { workers.run_first(work) } else { workers.run(work) }
    }

    /// Lets the data thread use its own core for a loan that no other thread has begun. Says whether there was one.
    pub fn run_one_here(&self) -> bool {
        self.workers.as_ref().is_some_and(Workers::run_one_here)
    }
}

/// This goes by CPU time, which does not grow while the process is paused or waits for a core, and which does not
/// fall when the work moves to other threads.
#[derive(Default)]
struct CpuUsage {
    read_at: Moment,
    reading: Duration,
    is_busy: bool,
}

impl CpuUsage {
    fn is_busy(&mut self, now: Moment, process_cpu: impl FnOnce() -> Duration) -> bool {
        if now - self.read_at >= WINDOW {
            let reading = process_cpu();
            let cores = (reading - self.reading).div_duration_f64(now - self.read_at);
            let is_busy = cores >= if self.is_busy { BUSY_UNTIL } else { BUSY_FROM };
            *self = Self { read_at: now, reading, is_busy };
        }
        self.is_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broker_stays_busy_until_its_use_of_the_cpu_has_clearly_fallen() {
        let (mut usage, mut now, mut cpu) = (CpuUsage::default(), Moment::START, Duration::ZERO);
        let verdicts = [0.1, 0.7, 0.9, 0.7, 3.0, 0.6, 0.7].map(|cores| {
            now = now + WINDOW;
            cpu += WINDOW.mul_f64(cores);
            usage.is_busy(now, || cpu)
        });
        assert_eq!(verdicts, [false, false, true, true, true, false, false]);
    }
}
