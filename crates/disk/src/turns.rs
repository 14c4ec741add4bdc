//! Keeps old data from piling up at the device while writers wait for syncs there.
//!
//! A sync waits behind whatever the device has been given. So what writers feel is the depth of that queue, and hardly
//! the rate at which it moves. See journal/sparing-writers.md.

use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// The most that one turn moves.
const TURN_BYTES: usize = 256 << 10;
/// No turn begins while so much is at the device. With two turns, the device works on one while the other is copied.
const AT_THE_DEVICE: usize = 2 * TURN_BYTES;
/// After so long without a write, nobody can suffer.
const IDLE: Duration = Duration::from_secs(1);
/// If no turn has ended in this time, those under way are stuck, as on a bad block. They must not stop all others.
const STUCK: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Turns {
    state: Mutex<State>,
    has_room: Condvar,
}

#[derive(Default)]
struct State {
    last_write: Option<Instant>,
    bytes: usize,
    ended: u64,
}

/// Leave to read or write so many bytes, until it is dropped.
pub struct Turn<'a> {
    bytes: usize,
    among: Option<&'a Turns>,
}

impl Turns {
    pub fn note_writers(&self) {
        self.state().last_write = Some(Instant::now());
    }

    pub fn take(&self, wanted: usize) -> Turn<'_> {
        let mut state = self.state();
        if state.last_write.is_none_or(|at| at.elapsed() >= IDLE) {
            return Turn::free(wanted);
        }
        let mut ended_before = None;
        while state.bytes >= AT_THE_DEVICE && ended_before.replace(state.ended) != Some(state.ended) {
            let is_full = |state: &mut State| state.bytes >= AT_THE_DEVICE;
            state = self
                .has_room
                .wait_timeout_while(state, STUCK, is_full)
                .expect("nothing panics under this lock")
                .0;
        }
        let bytes = wanted.min(TURN_BYTES);
        state.bytes += bytes;
        Turn { bytes, among: Some(self) }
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
        if let Some(turns) = self.among {
            let mut state = turns.state();
            (state.bytes, state.ended) = (state.bytes - self.bytes, state.ended + 1);
            drop(state);
            turns.has_room.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_are_few_and_small_only_beside_writers_and_stuck_ones_stop_no_other() {
        let turns = Turns::default();
        let free = [(); 3].map(|()| turns.take(1 << 30));
        assert!(free.iter().all(|turn| turn.bytes() == 1 << 30));

        turns.state().last_write = Some(Instant::now() + Duration::from_secs(3600));
        let stuck = [100, 1 << 30, 1 << 30].map(|wanted| turns.take(wanted));
        assert_eq!(stuck.each_ref().map(Turn::bytes), [100, TURN_BYTES, TURN_BYTES]);
        let asked = Instant::now();
        drop((turns.take(1), stuck));
        assert!(asked.elapsed() >= STUCK);
        assert_eq!(turns.state().bytes, 0);
    }
}
