//! A test on real processes begins when the machine has room for it.
//!
//! The runner starts as many tests as there are cores, but a virtual machine may get only a few of its cores' time. Clusters
//! then starve each other, and miss limits that have nothing to do with their faults. This decides only when a test begins.
//! Once it has begun, it is never paused, repeated or excused.

use std::fs;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

/// A look at the machine lasts this long, so each sees the test that began before it.
const LOOK: Duration = Duration::from_secs(1);
/// During a look, the probe sleeps and works by turns, as a broker's thread does.
const NAP: Duration = Duration::from_millis(45);
const WORK: Duration = Duration::from_millis(5);
/// There is no room for this long after the probe has had to wait for longer than it worked.
const AFTER_CROWDING: Duration = Duration::from_secs(2);
/// Nor for this long after the host has kept back over a tenth of the time that was asked of it, since it will do so again.
const AFTER_STEALING: Duration = Duration::from_secs(30);

static RUNNING: AtomicUsize = AtomicUsize::new(0);
/// Until when there is no room. The test that holds the lock is the next to begin.
static FULL_UNTIL: Mutex<Option<Instant>> = Mutex::new(None);

/// A test counts as running while it holds this.
pub struct Turn(());

impl Turn {
    /// Waits until there is room or no other test runs. The next in line waits no longer than `patience`, so that the suite
    /// ends in time on any machine.
    pub fn take(patience: Duration) -> Self {
        let mut full_until = FULL_UNTIL.lock().unwrap();
        let began = Instant::now();
        while RUNNING.load(Ordering::Relaxed) > 0 && began.elapsed() < patience {
            *full_until = look().map(|time| Instant::now() + time).max(*full_until);
            if full_until.is_none_or(|until| until <= Instant::now()) {
                break;
            }
        }
        RUNNING.fetch_add(1, Ordering::Relaxed);
        Self(())
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        RUNNING.fetch_sub(1, Ordering::Relaxed);
    }
}

/// For how long there is no room, if the machine is short of processor time.
fn look() -> Option<Duration> {
    let (began, before) = (Instant::now(), Ticks::so_far());
    let mut rounds = 0;
    while began.elapsed() < LOOK {
        sleep(NAP);
        let done = own_cpu_time() + WORK;
        while own_cpu_time() < done {}
        rounds += 1;
    }
    let (waited, after) = (began.elapsed().saturating_sub((NAP + WORK) * rounds), Ticks::so_far());
    let (stolen, used) = (after.stolen.saturating_sub(before.stolen), after.used.saturating_sub(before.used));
    if 10 * stolen > stolen + used {
        return Some(AFTER_STEALING);
    }
    (waited > WORK * rounds).then_some(AFTER_CROWDING)
}

/// Of all cores together.
struct Ticks {
    used: u64,
    stolen: u64,
}

impl Ticks {
    fn so_far() -> Self {
        let text = fs::read_to_string("/proc/stat").unwrap_or_default();
        let counts = Vec::from_iter(text.split_whitespace().skip(1).map_while(|word| word.parse().ok()));
        match counts[..] {
            [user, nice, system, _idle, _iowait, irq, softirq, stolen, ..] => {
                Self { used: user + nice + system + irq + softirq, stolen }
            }
            _ => Self { used: 0, stolen: 0 },
        }
    }
}

fn own_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the one pointer is to the time that the call fills in.
    assert_eq!(unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) }, 0);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
