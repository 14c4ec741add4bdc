//! Lets the data thread wait for a sync itself, without being held up by a disk that hangs.
//!
//! For the time of the sync it puts its whole state down. If the sync takes too long, a second thread picks that up, and
//! takes the turns until the sync has ended. Otherwise it sleeps through it all. See journal/sync-in-the-turn.md.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

pub struct SyncWatchdog<T> {
    place: Mutex<Place<T>>,
    given_back: Condvar,
    timer: OwnedFd,
}

enum Place<T> {
    /// One of the two threads works with it.
    Taken,
    PutDown(T),
    /// The standby has it, and the sync has ended.
    Wanted,
    GivenBack(T),
}

impl<T> SyncWatchdog<T> {
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        Ok(Self { place: Mutex::new(Place::Taken), given_back: Condvar::new(), timer })
    }

    /// The standby takes over unless it is [picked up](Self::pick_up) within `patience`.
    pub fn put_down(&self, state: T, patience: Duration) {
        let time = Itimerspec {
            it_interval: Timespec::default(),
            it_value: patience.try_into().expect("it is short"),
        };
        let mut place = self.place();
        *place = Place::PutDown(state);
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &time).expect("a timer can be set");
    }

    /// `wake` must make the standby finish a turn, if that has taken over.
    pub fn pick_up(&self, wake: impl FnOnce()) -> T {
        let mut place = self.place();
        wake();
        loop {
            match std::mem::replace(&mut *place, Place::Taken) {
                Place::PutDown(state) | Place::GivenBack(state) => return state,
                Place::Taken | Place::Wanted => *place = Place::Wanted,
            }
            place = self.given_back.wait(place).expect("a panic ends the process");
        }
    }

    /// Blocks until a sync is late.
    pub fn take_over(&self) -> T {
        loop {
            _ = rustix::io::read(&self.timer, &mut [0; 8]);
            let mut place = self.place();
            match std::mem::replace(&mut *place, Place::Taken) {
                Place::PutDown(state) => return state,
                other => *place = other,
            }
        }
    }

    pub fn is_wanted_back(&self) -> bool {
        matches!(*self.place(), Place::Wanted)
    }

    /// Only once it is wanted.
    pub fn give_back(&self, state: T) {
        *self.place() = Place::GivenBack(state);
        self.given_back.notify_one();
    }

    fn place(&self) -> MutexGuard<'_, Place<T>> {
        self.place.lock().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread;

    use super::*;

    #[test]
    fn it_takes_over_only_from_a_sync_that_is_late_and_only_until_that_ends() {
        let (standby, both) = (SyncWatchdog::new().unwrap(), Barrier::new(2));
        thread::scope(|scope| {
            scope.spawn(|| {
                let number: u32 = standby.take_over();
                assert!(!standby.is_wanted_back());
                both.wait();
                both.wait();
                assert!(standby.is_wanted_back());
                standby.give_back(number + 1);
            });
            for number in 0..100 {
                standby.put_down(number, Duration::from_secs(600));
                thread::yield_now();
                assert_eq!(standby.pick_up(|| {}), number);
            }
            standby.put_down(100, Duration::from_micros(1));
            both.wait();
            assert_eq!(standby.pick_up(|| _ = both.wait()), 101);
        });
    }
}
