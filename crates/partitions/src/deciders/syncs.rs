//! The WAL's writes, which pass the front by while the deciders are away.

use std::sync::{Arc, Mutex, MutexGuard};

use shoal_base::Now;
use shoal_storage::{Done, Job, SharedWal};

use super::desk::{Desk, stir};

/// For the threads of the deciders and of the WAL.
#[derive(Clone)]
pub struct Syncs {
    pub(crate) wal: SharedWal,
    desks: Arc<[Desk]>,
    route: Arc<Mutex<Route>>,
}

#[derive(Default)]
struct Route {
    are_away: bool,
    /// The writes that have ended and are on their way to the front. No later one may overtake them.
    to_front: usize,
}

impl Syncs {
    pub(super) fn new(wal: SharedWal, desks: Arc<[Desk]>) -> Self {
        Self { wal, desks, route: Arc::default() }
    }

    fn route(&self) -> MutexGuard<'_, Route> {
        self.route.lock().expect("a panic ends the process")
    }

    /// To be called after each turn of a decider's thread. The writes must reach their lane in the order of the calls.
    /// Once the deciders are at home it gives none, and the front takes them.
    pub fn next(&self, now: Now) -> Option<Job> {
        let route = self.route();
        route.are_away.then(|| self.wal.next_sync(now))?
    }

    /// For each write that has ended, in order. It gives back one that must be handed to the front.
    pub fn finish(&self, now: Now, done: Done) -> Option<Done> {
        let mut route = self.route();
        if !route.are_away || route.to_front > 0 {
            route.to_front += 1;
            return Some(done);
        }
        let woken = self.wal.handle_done(now, done);
        drop(route);
        stir(&self.desks, woken);
        None
    }

    /// The front has passed on one that [`Self::finish`] gave back.
    pub(super) fn note_passed_on(&self) {
        let mut route = self.route();
        route.to_front = route.to_front.saturating_sub(1);
    }

    pub(super) fn set_away(&self, are_away: bool) {
        self.route().are_away = are_away;
    }
}
