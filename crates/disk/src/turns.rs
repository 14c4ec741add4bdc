//! Keeps old data from piling up at the device while writers wait for syncs there.
//!
//! A sync waits behind whatever the device has been given. So what writers feel is the depth of that queue, and hardly
//! the rate at which it moves. See journal/sparing-writers.md.

use std::mem;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::depth::Depth;

/// After so long without a write, nobody can suffer.
const IDLE: Duration = Duration::from_secs(1);
/// Turns that keep the next waiting for so long are stuck, as on a bad block. They then count no longer.
const STUCK: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Turns {
    /// Held by whoever is next. So a thread that has just had a turn cannot take another before those that wait.
    next: Mutex<()>,
    state: Mutex<State>,
    has_room: Condvar,
}

#[derive(Default)]
struct State {
    depth: Depth,
    last_sync: Option<Instant>,
    /// No turn begins before this, or before the sync that is under way has ended.
    held_until: Option<Instant>,
    is_sync_awaited: bool,
    /// Of the turns under way that have begun since the last were found stuck.
    bytes: usize,
    times_stuck: u64,
}

/// Leave to read or write so many bytes, until it is dropped.
pub struct Turn<'a> {
    bytes: usize,
    /// With their `times_stuck` when it began.
    among: Option<(&'a Turns, u64)>,
}

impl Turns {
    pub fn time_sync(&self, bytes: usize, sync: &mut dyn FnMut()) {
        let (mut state, began) = (self.state(), Instant::now());
        let (is_behind_old_data, pause) = (state.bytes > 0, state.last_sync.map_or(IDLE, |at| began - at));
        state.held_until = Some(began + state.depth.patience());
        drop(state);
        sync();
        let (ended, mut state) = (Instant::now(), self.state());
        (state.last_sync, state.held_until) = (Some(ended), None);
        state.depth.note_sync(pause, bytes, ended - began, is_behind_old_data);
        if mem::take(&mut state.is_sync_awaited) {
            drop(state);
            self.has_room.notify_one();
        }
    }

    pub fn has_writers(&self) -> bool {
        self.state().last_sync.is_some_and(|at| at.elapsed() < IDLE)
    }

    pub fn take(&self, wanted: usize) -> Turn<'_> {
        if !self.has_writers() {
            return Turn::free(wanted);
        }
        let _next = self.next.lock().expect("nothing panics under this lock");
        let state = self.state();
        let depth = state.depth.bytes();
        let bytes = wanted.min(state.depth.turn_bytes());
        let is_full = |state: &mut State| state.bytes + bytes > depth;
        let (mut state, wait) =
            self.has_room.wait_timeout_while(state, STUCK, is_full).expect("nothing panics under this lock");
        if wait.timed_out() {
            (state.bytes, state.times_stuck) = (0, state.times_stuck + 1);
        }
        if let Some(time) = state.held_until.and_then(|until| until.checked_duration_since(Instant::now())) {
            state.is_sync_awaited = true;
            let waited = self.has_room.wait_timeout_while(state, time, |state| state.is_sync_awaited);
            state = waited.expect("nothing panics under this lock").0;
        }
        state.bytes += bytes;
        Turn { bytes, among: Some((self, state.times_stuck)) }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

impl Turn<'_> {
    pub(crate) fn free(bytes: usize) -> Self {
        Self { bytes, among: None }
    }

    /// It may be less than was wanted.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if let Some((turns, times_stuck)) = self.among {
            let mut state = turns.state();
            state.bytes -= if state.times_stuck == times_stuck { self.bytes } else { 0 };
            drop(state);
            turns.has_room.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_are_small_only_beside_writers_and_a_stuck_one_stops_no_other() {
        let turns = Turns::default();
        let free = [(); 3].map(|()| turns.take(1 << 30));
        assert!(free.iter().all(|turn| turn.bytes() == 1 << 30));

        turns.state().last_sync = Some(Instant::now() + Duration::from_secs(3600));
        let (stuck, asked) = ([(); 4].map(|()| turns.take(1 << 30)), Instant::now());
        assert_eq!(stuck.iter().map(Turn::bytes).sum::<usize>(), Depth::default().bytes());
        let next = turns.take(1);
        assert!(asked.elapsed() >= STUCK);
        assert_eq!(turns.state().bytes, 1);
        drop((next, stuck));
        assert_eq!(turns.state().bytes, 0);
    }

    #[test]
    fn no_turn_begins_until_a_sync_has_ended() {
        let (turns, hour) = (&Turns::default(), Duration::from_secs(3600));
        turns.state().last_sync = Some(Instant::now() + hour);
        turns.state().depth.note_sync(hour, 1, hour, false);
        std::thread::scope(|scope| {
            turns.time_sync(1, &mut || {
                let reader = scope.spawn(|| turns.take(1));
                while !turns.state().is_sync_awaited {
                    assert!(!reader.is_finished());
                    std::thread::yield_now();
                }
            });
        });
    }
}
