//! Threads that read, parse, seal and write for a busy data thread, while it goes on deciding.
//!
//! The data thread lends them connections, and gets those back by mail. A hand-over costs a wake-up and up to a
//! turn of delay, so a broker with time to spare lends only for long writes, behind which producers would wait.

use std::cell::RefCell;
use std::sync::{Arc, Mutex};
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
/// A broker is busy while the data thread's work, lent or not, takes this share of a core. Lending adds a little to that
/// work, so a load near the limit does not flap.
const BUSY_CORES: f64 = 0.8;
/// It is also busy while more clients than this wait, since one turn would not serve them all.
const CROWD: usize = 64;
pub const LONG_WRITE_BYTES: usize = 2 << 20;
const WINDOW: Duration = Duration::from_millis(50);

pub struct SocketThreads {
    /// `None` on a single core.
    workers: Option<Workers>,
    data_thread: Mailbox<DataMail>,
    usage: CpuUsage,
    /// The CPU time that loans have taken on other threads.
    lent_cpu: Arc<Mutex<Duration>>,
}

impl SocketThreads {
    pub fn new(data_thread: Mailbox<DataMail>) -> Self {
        let spare_cores = thread::available_parallelism().map_or(0, |cores| cores.get() - 1);
        let workers = (spare_cores > 0).then(|| Workers::new("sockets", spare_cores.min(MOST_THREADS)));
        Self { workers, data_thread, usage: CpuUsage::default(), lent_cpu: Arc::default() }
    }

    /// How much work there must be for lending to pay, if it pays at all now. While each thread has another loan
    /// waiting behind its present one, it does not, and the data thread does its own socket work.
    pub fn least_calls(&mut self, now: Moment, waiting_clients: usize) -> Option<usize> {
        let workers = self.workers.as_ref()?;
        let cpu = || clock::thread_cpu() + *self.lent_cpu.lock().expect("a panic ends the process");
        let is_busy = self.usage.is_busy(now, cpu) || waiting_clients > CROWD;
        (is_busy && !workers.are_behind()).then_some(LEAST_CALLS)
    }

    pub fn have_time(&self) -> bool {
        self.workers.as_ref().is_some_and(|workers| !workers.are_behind())
    }

    /// The queue is bounded by the connections, since each is in at most one loan.
    pub fn run<T: Lendable>(&self, mut loan: Loan<T>, wrap: fn(Loan<T>) -> DataMail) {
        thread_local!(static SCRATCH: RefCell<Scratch> = RefCell::default());
        let workers = self.workers.as_ref().expect("nothing is lent on a single core");
        let data_thread = self.data_thread.clone();
        let (lender, lent_cpu) = (thread::current().id(), Arc::clone(&self.lent_cpu));
        let work = move || {
            let cpu_before = (thread::current().id() != lender).then(clock::thread_cpu);
            SCRATCH.with_borrow_mut(|scratch| loan.run(scratch));
            if let Some(cpu) = cpu_before.map(|before| clock::thread_cpu() - before) {
                *lent_cpu.lock().expect("a panic ends the process") += cpu;
            }
            data_thread.send(wrap(loan));
        };
        if T::IS_URGENT { workers.run_first(work) } else { workers.run(work) }
    }

    /// Lets the data thread use its own core for a loan that no other thread has begun. Says whether there was one.
    pub fn run_one_here(&self) -> bool {
        self.workers.as_ref().is_some_and(Workers::run_one_here)
    }
}

/// This goes by CPU time, which does not grow while the process is paused or waits for a core. The disk's threads
/// are left out, since lending does not relieve them.
#[derive(Default)]
struct CpuUsage {
    read_at: Moment,
    reading: Duration,
    is_busy: bool,
}

impl CpuUsage {
    fn is_busy(&mut self, now: Moment, cpu: impl FnOnce() -> Duration) -> bool {
        if now - self.read_at >= WINDOW {
            let reading = cpu();
            let cores = (reading - self.reading).div_duration_f64(now - self.read_at);
            *self = Self { read_at: now, reading, is_busy: cores >= BUSY_CORES };
        }
        self.is_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broker_is_busy_by_its_use_of_the_cpu_in_the_last_window() {
        let (mut usage, mut now, mut cpu) = (CpuUsage::default(), Moment::START, Duration::ZERO);
        let verdicts = [0.1, 0.7, 0.9, 0.7, 3.0, 0.6, 0.7].map(|cores| {
            now = now + WINDOW;
            cpu += WINDOW.mul_f64(cores);
            usage.is_busy(now, || cpu)
        });
        assert_eq!(verdicts, [false, false, true, false, true, false, false]);
    }
}
