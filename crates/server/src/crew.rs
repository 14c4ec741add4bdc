//! Threads that help a busy loop with its sockets, which are most of its work and independent of
//! each other. The loop waits for them, so nothing is ever shared. They are made when first needed.

use std::cell::{OnceCell, RefCell};
use std::thread;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use rustc_hash::FxHashMap;

use crate::net::Scratch;

/// A chore is a call on a socket, or this many bytes to sign and copy: some 10 µs either way.
const BYTES_A_CHORE: usize = 16 << 10;
/// With fewer, waking the crew costs more CPU than the wait it saves is worth.
const LEAST_CHORES: usize = 128;
/// Beyond this the part of a turn that only the loop can do is the limit.
const MOST_THREADS: usize = 8;

#[derive(Default)]
pub struct Crew {
    /// Holds `None` where there is only one CPU, or no thread to be had.
    pool: OnceCell<Option<ThreadPool>>,
}

impl Crew {
    /// For a loop whose broker has other uses for its cores.
    pub fn nobody() -> Self {
        Self { pool: OnceCell::from(None) }
    }

    /// Does both jobs side by side if there is enough to do, and otherwise neither. Returns whether it did them.
    pub fn help(
        &self,
        sockets: usize,
        bytes: usize,
        one: impl FnOnce() + Send,
        other: impl FnOnce() + Send,
    ) -> bool {
        let is_enough = sockets + bytes / BYTES_A_CHORE >= LEAST_CHORES;
        let Some(pool) = is_enough.then(|| self.pool.get_or_init(hire).as_ref()).flatten() else {
            return false;
        };
        pool.join(one, other);
        true
    }
}

fn hire() -> Option<ThreadPool> {
    let threads = thread::available_parallelism().ok()?.get().min(MOST_THREADS);
    let builder = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "sockets".into());
    (threads > 1).then(|| builder.build().ok())?
}

/// Within a job, shares the connections that `ids` names among the crew.
pub fn share<T: Send>(
    all: &mut FxHashMap<u64, Box<T>>,
    ids: &[u64],
    work: impl Fn(&mut T, &mut Scratch) + Sync,
) {
    thread_local!(static SCRATCH: RefCell<Scratch> = RefCell::default());
    let mut lent: Vec<_> = ids.iter().filter_map(|id| all.remove_entry(id)).collect();
    lent.par_iter_mut().for_each(|(_, one)| SCRATCH.with_borrow_mut(|scratch| work(one, scratch)));
    all.extend(lent);
}
