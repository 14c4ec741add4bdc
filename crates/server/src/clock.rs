//! The one place where a broker reads the time, or draws on the system's randomness.

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use shoal_auth::Entropy;
use shoal_base::{Moment, Now};

/// Shared by all threads, so that their moments compare.
static START: LazyLock<Instant> = LazyLock::new(Instant::now);

pub fn moment() -> Moment {
    Moment::START + START.elapsed()
}

pub fn now() -> Now {
    let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Now { at: moment(), unix_ms: since_1970.as_millis() as i64 }
}

/// The CPU time of all threads so far. Unlike the other clocks, it stands still while the process is kept
/// waiting, and reading it takes a system call.
pub fn process_cpu() -> Duration {
    cpu(ClockId::ProcessCPUTime)
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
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
            Some(before) => elapsed > limit && cpu(ClockId::ThreadCPUTime) - before > limit,
            None => {
                cpu_before.set((elapsed > SHORT).then(|| cpu(ClockId::ThreadCPUTime)));
                false
            }
        }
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
