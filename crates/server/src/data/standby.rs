//! Lets the data thread wait for a sync itself, without being held up by a disk that hangs.
//!
//! For the time of the sync it puts its whole state down. If the sync takes too long, a second thread picks that up and is
//! the data thread from then on, and the first stands by once its sync has ended. Otherwise the second thread sleeps through
//! it all. See journal/sync-in-the-turn.md.

use std::ffi::CStr;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

pub struct Standby<T> {
    put_down: Mutex<Option<T>>,
    timer: OwnedFd,
}

impl<T> Standby<T> {
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        Ok(Self { put_down: Mutex::default(), timer })
    }

    /// Gives the state back, unless `sync` took longer than `patience` and the other thread has it.
    pub fn cover<R>(&self, state: T, patience: Duration, sync: impl FnOnce() -> R) -> (Option<T>, R) {
        let it_value = patience.try_into().expect("it is short");
        // Under the lock, so that the state is there however soon the timer runs out.
        let mut put_down = self.put_down();
        timerfd_settime(
            &self.timer,
            TimerfdTimerFlags::empty(),
            &Itimerspec { it_interval: Timespec::default(), it_value },
        )
        .expect("a timer can be set");
        *put_down = Some(state);
        drop(put_down);
        name_thread(c"journal");
        let outcome = sync();
        let state = self.put_down().take();
        (state.inspect(|_| name_thread(c"data")), outcome)
    }

    /// Blocks until this thread must take over.
    pub fn wait(&self) -> T {
        name_thread(c"standby");
        loop {
            if rustix::io::read(&self.timer, &mut [0; 8]).is_ok()
                && let Some(state) = self.put_down().take()
            {
                name_thread(c"data");
                return state;
            }
        }
    }

    fn put_down(&self) -> MutexGuard<'_, Option<T>> {
        self.put_down.lock().expect("a panic ends the process")
    }
}

/// A thread bears the name of its present job, so that one which hangs says in what.
fn name_thread(name: &CStr) {
    _ = rustix::thread::set_name(name);
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn the_other_thread_takes_over_only_from_a_sync_that_is_late() {
        let standby = Standby::new().unwrap();
        thread::scope(|scope| {
            let other = scope.spawn(|| standby.wait());
            for number in 0..100 {
                assert_eq!(
                    standby.cover(number, Duration::from_secs(600), thread::yield_now),
                    (Some(number), ())
                );
            }
            let hangs_until_then = || other.join().unwrap();
            assert_eq!(standby.cover(100, Duration::from_millis(1), hangs_until_then), (None, 100));
        });
    }
}
