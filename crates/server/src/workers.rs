//! Threads for calls that block. They are made when there is work and retire when there is none,
//! so an idle broker has none of them.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

const STACK_BYTES: usize = 512 << 10;
const RETIRE_AFTER: Duration = Duration::from_secs(20);

type Work = Box<dyn FnOnce() + Send>;

/// Work starts in the order given, so a single worker runs it in order. The state machines bound
/// how much they hand out.
pub struct Workers(Arc<Shared>);

struct Shared {
    name: &'static str,
    max_threads: usize,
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
        Self(Arc::new(Shared { name, max_threads, state: Mutex::default(), more_work: Condvar::new() }))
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
        if must_hire {
            let shared = Arc::clone(&self.0);
            let builder = thread::Builder::new().name(shared.name.into()).stack_size(STACK_BYTES);
            builder.spawn(move || shared.work()).expect("the system allows another thread");
        }
    }
}

impl Shared {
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
        let work = state.queue.pop_front();
        state.threads -= usize::from(work.is_none());
        work
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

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
