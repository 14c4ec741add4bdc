//! The one place where a broker reads the time, or draws on the system's randomness.

use std::cell::Cell;
use std::fs::File;
use std::mem;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use shoal_auth::Entropy;
use shoal_base::{Moment, Now};
use shoal_node::ThreadTimes;

/// Shared by all threads, so that their moments compare.
static START: LazyLock<Instant> = LazyLock::new(Instant::now);

pub fn moment() -> Moment {
    Moment::START + START.elapsed()
}

pub fn now() -> Now {
    let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Now { at: moment(), unix_ms: since_1970.as_millis() as i64 }
}

/// The CPU time of this thread so far. Unlike the other clocks, it stands still while the thread is kept
/// waiting, and reading it takes a system call.
pub fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// The kernel's account of one thread, which any thread may read.
pub struct ThreadAccount(Option<File>);

impl ThreadAccount {
    pub fn of_this_thread() -> Self {
        Self(File::open("/proc/thread-self/schedstat").ok())
    }

    /// Since the thread began. Both are zero where the kernel keeps no account.
    pub fn times(&self, has_helpers: bool) -> ThreadTimes {
        let mut line = [0; 64];
        let length = self.0.as_ref().and_then(|file| file.read_at(&mut line, 0).ok()).unwrap_or(0);
        let mut words = str::from_utf8(&line[..length]).unwrap_or_default().split(' ');
        let mut next = || Duration::from_nanos(words.next().and_then(|it| it.parse().ok()).unwrap_or(0));
        ThreadTimes { ran: next(), waited_for_a_core: next(), has_helpers }
    }
}

/// Makes a function that says whether this thread has used about `limit` of CPU time since it was first called.
/// A busy machine does not bring that forward. Short work pays for no system call.
pub fn cpu_limit(limit: Duration) -> impl Fn() -> bool {
    const SHORT: Duration = Duration::from_millis(10);
    let (began, cpu_before) = (Cell::new(None), Cell::new(None));
    move || {
        let now = moment();
        let elapsed = now - began.get().unwrap_or(now);
        began.set(began.get().or(Some(now)));
        match cpu_before.get() {
            Some(before) => elapsed > limit && thread_cpu() - before > limit,
            None => {
                cpu_before.set((elapsed > SHORT).then(thread_cpu));
                false
            }
        }
    }
}

/// Times pieces of work on one thread, less the time in which the thread did not run. A client is not to blame for a
/// process that was paused or had no processor. Short work pays for no system call.
#[derive(Default)]
pub struct Stopwatch {
    lap_began: Moment,
    cpu_reading: Duration,
    cpu_read_at: Moment,
}

impl Stopwatch {
    const SHORT: Duration = Duration::from_micros(500);
    /// A sleep since the last reading is taken off the next long lap, so that reading must be recent.
    const READING_LASTS: Duration = Duration::from_millis(10);

    pub fn restart(&mut self, now: Moment) {
        self.lap_began = now;
        if now - self.cpu_read_at > Self::READING_LASTS {
            self.take_time_stopped(now);
        }
    }

    pub fn lap(&mut self) -> Duration {
        let now = moment();
        let took = now - mem::replace(&mut self.lap_began, now);
        if took < Self::SHORT { took } else { took.saturating_sub(self.take_time_stopped(now)) }
    }

    fn take_time_stopped(&mut self, now: Moment) -> Duration {
        let reading = thread_cpu();
        let ran = reading.saturating_sub(mem::replace(&mut self.cpu_reading, reading));
        (now - mem::replace(&mut self.cpu_read_at, now)).saturating_sub(ran)
    }
}

pub fn entropy() -> Entropy {
    let mut entropy = Entropy([0; 32]);
    getrandom::fill(&mut entropy.0).expect("the system supplies randomness");
    entropy
}

pub fn random() -> u64 {
    getrandom::u64().expect("the system supplies randomness")
}
