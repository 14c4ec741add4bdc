//! Threads for calls that block. They are made when there is work and retire when there is none,
//! so an idle broker has none of them. One thread is kept in reserve, and stands in for all that the system refuses.

use std::collections::VecDeque;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

use crate::log_throttle::LogThrottle;
use crate::process;

const STACK_BYTES: usize = 512 << 10;
const RETIRE_AFTER: Duration = Duration::from_secs(20);

type Work = Box<dyn FnOnce() + Send>;
type Spawn = fn(thread::Builder, Work) -> io::Result<()>;
type Refusal = (Arc<Shared>, io::Error);

static RESERVE: LazyLock<Sender<Refusal>> = LazyLock::new(|| {
    let (reserve, refusals) = mpsc::channel();
    let thread = thread::Builder::new().name("reserve".into()).stack_size(STACK_BYTES);
    thread
        .spawn(move || stand_in(&refusals))
        .expect("the system allows the threads that a broker starts with");
    reserve
});

/// Work starts in the order given, so a single worker runs it in order. The state machines bound
/// how much they hand out.
pub struct Workers(Arc<Shared>);

struct Shared {
    name: &'static str,
    max_threads: usize,
    spawn: Spawn,
    state: Mutex<State>,
    more_work: Condvar,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Work>,
    threads: usize,
    asleep: usize,
}

impl Workers {
    pub fn new(name: &'static str, max_threads: usize) -> Self {
        Self::with(name, max_threads, |thread, work| thread.spawn(work).map(drop))
    }

    /// Their threads leave most of the processor to the broker's others.
    pub fn of_low_priority(name: &'static str, max_threads: usize) -> Self {
        Self::with(name, max_threads, |thread, work| {
            let run = || {
                process::lower_thread_priority(process::Priority::Background);
                work();
            };
            thread.spawn(run).map(drop)
        })
    }

    fn with(name: &'static str, max_threads: usize, spawn: Spawn) -> Self {
        LazyLock::force(&RESERVE);
        Self(Arc::new(Shared {
            name,
            max_threads,
            spawn,
            state: Mutex::default(),
            more_work: Condvar::new(),
        }))
    }

    pub fn run(&self, work: impl FnOnce() + Send + 'static) {
        let mut state = self.0.state();
        state.queue.push_back(Box::new(work));
        let must_wake = state.asleep >= state.queue.len();
        let must_hire = state.queue.len() > state.asleep && state.threads < self.0.max_threads;
        state.threads += usize::from(must_hire);
        drop(state);
        if must_wake {
            self.0.more_work.notify_one();
        }
        if must_hire && let Err(why) = self.0.hire() {
            RESERVE.send((Arc::clone(&self.0), why)).expect("the reserve never ends");
        }
    }
}

/// Each of the vacancies counts among its pool's threads. They take turns, a piece of work each, until they are filled or idle.
fn stand_in(refusals: &Receiver<Refusal>) {
    let (mut vacancies, mut warning) = (VecDeque::new(), LogThrottle::default());
    loop {
        let awaited = vacancies.is_empty().then(|| refusals.recv().ok()).flatten();
        for (pool, why) in awaited.into_iter().chain(refusals.try_iter()) {
            if warning.is_due() {
                tracing::warn!(
                    "cannot start a thread, so work waits for another; raise the limit on tasks: {why}"
                );
            }
            vacancies.push_back(pool);
        }
        let Some(pool) = vacancies.pop_front() else { return };
        let work = pool.state().take_or_retire();
        if let Some(work) = work {
            work();
            vacancies.extend(pool.hire().is_err().then_some(pool));
        }
    }
}

impl State {
    fn take_or_retire(&mut self) -> Option<Work> {
        let work = self.queue.pop_front();
        self.threads -= usize::from(work.is_none());
        work
    }
}

impl Shared {
    fn hire(self: &Arc<Self>) -> io::Result<()> {
        let (shared, thread) = (Arc::clone(self), thread::Builder::new().name(self.name.into()));
        (self.spawn)(thread.stack_size(STACK_BYTES), Box::new(move || shared.work()))
    }

    fn work(&self) {
        while let Some(work) = self.next() {
            work();
        }
    }

    fn next(&self) -> Option<Work> {
        let mut state = self.state();
        state.asleep += 1;
        let (mut state, _) = self
            .more_work
            .wait_timeout_while(state, RETIRE_AFTER, |state| state.queue.is_empty())
            .expect("a panic ends the process");
        state.asleep -= 1;
        state.take_or_retire()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn one_worker_keeps_the_order() {
        let workers = Workers::new("test", 1);
        let (done, results) = mpsc::channel();
        for number in 0..10_000 {
            let done = done.clone();
            workers.run(move || done.send(number).unwrap());
        }
        assert!(results.iter().take(10_000).eq(0..10_000));
    }

    #[test]
    fn work_is_done_in_order_though_the_system_allows_no_thread() {
        let pools = [(); 3].map(|()| {
            (Workers::with("test", 1, |_, _| Err(io::ErrorKind::WouldBlock.into())), mpsc::channel())
        });
        for number in 0..1000 {
            for (workers, (done, _)) in &pools {
                let done = done.clone();
                workers.run(move || done.send(number).unwrap());
            }
        }
        assert!(pools.iter().all(|(_, (_, results))| results.iter().take(1000).eq(0..1000)));
    }

    #[test]
    fn blocked_work_does_not_hold_up_other_work() {
        let workers = Workers::new("test", 4);
        let all_running = Arc::new(Barrier::new(5));
        for _ in 0..100 {
            for _ in 0..4 {
                let all_running = Arc::clone(&all_running);
                workers.run(move || _ = all_running.wait());
            }
            all_running.wait();
        }
    }
}
