//! The threads that take the deciders' turns, once the data thread is full although it has given its sockets away.
//!
//! Each step of a write then costs a hand-over, so a broker with time to spare has none of these threads. See journal/deciders.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::task::{Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;
use std::{io, mem};

use shoal_base::Moment;
use shoal_node::Deciding;

use super::disk::WalLane;
use super::dismissal::Dismissal;
use crate::clock;
use crate::events::Mailbox;
use crate::health_check::HealthCheck;
use crate::mail::DataMail;

const WINDOW: Duration = Duration::from_millis(100);
/// The deciders leave when the data thread uses this share of a core.
const BUSY: f64 = 0.8;
/// They come home once they and the data thread together have taken less than this, and sooner [on trial](Dismissal).
const FITS_ONE_THREAD: f64 = 0.7;
const CALM_FOR: Duration = Duration::from_secs(1);
/// Peers are heard only through the data thread. If a decider went on while that stalls, it would blame them for their silence.
/// So it stalls too, and then makes the allowance that it makes for any stall of its own.
const STALLED_FRONT: Duration = Duration::from_millis(50);
const LOOK_AGAIN: Duration = Duration::from_millis(1);
const PUBLISH_CPU_EVERY: Duration = Duration::from_millis(5);

/// How many deciders a broker has, and when they have threads.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeciderOptions {
    /// A power of two. Without one it follows the cores.
    pub count: Option<usize>,
    /// They have their threads whatever the load.
    pub are_always_away: bool,
}

impl DeciderOptions {
    pub fn count(self) -> usize {
        self.count.unwrap_or_else(|| count_for(thread::available_parallelism().map_or(1, Into::into)))
    }
}

/// Sockets take at least half of a busy broker's cores. Each decider costs a light broker about 3% more CPU and 15 MB, and
/// four are not known to carry more than two. See journal/headline-of-0.5.0.md.
fn count_for(cores: usize) -> usize {
    (cores / 2).clamp(1, 2)
}

/// The data thread's end.
pub struct DeciderThreads {
    /// Those whose threads have yet to be started.
    unstarted: Vec<Deciding>,
    started: Vec<(Thread, Sender<HealthCheck>)>,
    wal: Arc<WalLane>,
    data_thread: Mailbox<DataMail>,
    shared: Arc<Shared>,
    demand: Demand,
    may_leave: bool,
    pub are_always_away: bool,
}

#[derive(Default)]
struct Shared {
    cpu_nanos: AtomicU64,
    /// For how long a thread may let work gather.
    pace_micros: AtomicU64,
    /// When the data thread's present turn began, or zero between its turns.
    front_began_micros: AtomicU64,
}

impl Shared {
    fn note_front(&self, began: Option<Moment>) {
        let micros = began.map_or(0, |began| (began - Moment::START).as_micros() as u64);
        self.front_began_micros.store(micros, Ordering::Relaxed);
    }

    fn has_front_stalled(&self, now: Moment) -> bool {
        let began = Duration::from_micros(self.front_began_micros.load(Ordering::Relaxed));
        !began.is_zero() && now - (Moment::START + began) > STALLED_FRONT
    }
}

impl DeciderThreads {
    pub fn new(deciding: Vec<Deciding>, wal: Arc<WalLane>, data_thread: Mailbox<DataMail>) -> Self {
        let (may_leave, shared, demand) = (deciding.len() > 1, Arc::default(), Demand::default());
        Self {
            unstarted: deciding,
            started: Vec::new(),
            wal,
            data_thread,
            shared,
            demand,
            may_leave,
            are_always_away: false,
        }
    }

    /// Whether the deciders should be away. To be called once a turn, and always by the same thread, whose CPU time it reads.
    pub fn review(&mut self, now: Moment, has_given_sockets: bool) -> bool {
        let of_deciders = || Duration::from_nanos(self.shared.cpu_nanos.load(Ordering::Relaxed));
        let cpu = || clock::thread_cpu() + of_deciders();
        let are_wanted =
            self.are_always_away || self.may_leave && self.demand.review(now, has_given_sockets, cpu);
        are_wanted && self.start().is_ok()
    }

    /// `None` once the data thread's turn has ended.
    pub fn note_turn(&self, began: Option<Moment>) {
        self.shared.note_front(began);
    }

    pub fn pass(&self, health_check: &HealthCheck) {
        for (thread, sender) in &self.started {
            _ = sender.send(health_check.clone());
            thread.unpark();
        }
    }

    pub fn set_pace(&self, pace: Duration) {
        self.shared.pace_micros.store(pace.as_micros() as u64, Ordering::Relaxed);
    }

    /// The system may refuse a thread. The deciders then stay at home for good.
    fn start(&mut self) -> io::Result<()> {
        while let Some(deciding) = self.unstarted.pop() {
            let (shared, data_thread) = (Arc::clone(&self.shared), self.data_thread.clone());
            let wal = Arc::clone(&self.wal);
            let (sender, health_checks) = mpsc::channel();
            let run = move || run(deciding, &shared, &wal, &data_thread, &health_checks);
            let handle = thread::Builder::new().name("decider".into()).spawn(run).inspect_err(|why| {
                tracing::warn!("cannot start a thread, so one thread decides everything: {why}");
                (self.may_leave, self.are_always_away) = (false, false);
            })?;
            self.started.push((handle.thread().clone(), sender));
        }
        Ok(())
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.unpark();
    }
}

/// While its decider is at home it sleeps, until the process ends.
fn run(
    mut deciding: Deciding,
    shared: &Shared,
    wal: &Arc<WalLane>,
    data_thread: &Mailbox<DataMail>,
    health_checks: &Receiver<HealthCheck>,
) {
    crate::recycling::begin_on_this_thread();
    deciding.wake_with(Waker::from(Arc::new(Unpark(thread::current()))));
    let (mut cpu, mut published_at) = (Duration::ZERO, Moment::START);
    loop {
        let began = clock::moment();
        if shared.has_front_stalled(began) {
            thread::sleep(LOOK_AGAIN);
            continue;
        }
        let turn = deciding.take_turn(clock::now, || false);
        if turn.has_reported {
            data_thread.send(DataMail::Decided);
        }
        wal.start_next();
        health_checks.try_iter().for_each(drop);
        if began - published_at >= PUBLISH_CPU_EVERY {
            let before = mem::replace(&mut cpu, clock::thread_cpu());
            shared.cpu_nanos.fetch_add((cpu - before).as_nanos() as u64, Ordering::Relaxed);
            published_at = began;
        }
        // It sleeps rather than waits for orders, so that nobody pays for waking it.
        thread::sleep(
            began + Duration::from_micros(shared.pace_micros.load(Ordering::Relaxed)) - clock::moment(),
        );
        match turn.deadline {
            Some(deadline) => thread::park_timeout(deadline - clock::moment()),
            None => thread::park(),
        }
    }
}

/// Whether the load is worth the threads. They come within a moment, and go more slowly.
#[derive(Default)]
struct Demand {
    is_high: bool,
    /// With the CPU time of the data thread and the deciders' threads until then.
    window: (Moment, Duration),
    dismissal: Dismissal,
}

impl Demand {
    fn review(&mut self, now: Moment, has_given_sockets: bool, cpu: impl FnOnce() -> Duration) -> bool {
        let (began, before) = self.window;
        if now - began >= if self.is_high { CALM_FOR } else { WINDOW } {
            self.window = (now, cpu());
            let cores = (self.window.1 - before).div_duration_f64(now - began);
            if self.is_high {
                self.is_high = !self.dismissal.review(now, cores, FITS_ONE_THREAD);
            } else if has_given_sockets && cores >= BUSY {
                self.is_high = true;
                self.dismissal.note_need(now);
            }
        }
        self.is_high
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_count_follows_the_cores() {
        assert_eq!([1, 2, 3, 4, 7, 8, 15, 16, 192].map(count_for), [1, 1, 1, 2, 2, 2, 2, 2, 2]);
    }

    #[test]
    fn only_a_long_turn_of_the_front_is_a_stall() {
        let (shared, at) = (Shared::default(), |ms| Moment::START + Duration::from_millis(ms));
        shared.note_front(Some(at(1000)));
        assert_eq!([999, 1050, 1051].map(|ms| shared.has_front_stalled(at(ms))), [false, false, true]);
        shared.note_front(None);
        assert!(!shared.has_front_stalled(at(9000)));
    }

    #[test]
    fn deciders_leave_a_thread_that_is_full_without_its_sockets_and_return_once_it_is_calm() {
        let (mut demand, mut now, mut cpu) = (Demand::default(), Moment::START, Duration::ZERO);
        let mut after = |windows, has_given_sockets, cores| {
            for _ in 0..windows {
                (now, cpu) = (now + WINDOW, cpu + WINDOW.mul_f64(cores));
                demand.review(now, has_given_sockets, || cpu);
            }
            demand.is_high
        };
        assert!(!after(20, false, 1.0), "the sockets go first");
        assert!(!after(20, true, 0.7));
        assert!(after(1, true, 0.9));
        assert!(!after(10, true, 1.0), "they come home on trial");
        assert!(after(1, true, 0.9));
        assert!((0..100).all(|_| after(1, true, 1.0)), "a load near the limit does not flap");
        assert!(after(5, true, 0.0), "nor does a short pause bring them home");
        assert!(!after(20, true, 0.3));
    }
}
