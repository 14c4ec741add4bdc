//! One decider's hold on a [`Pace`], which is the whole broker's. No write takes the lock.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use shoal_base::{Decider, Moment};

use super::pace::{Hurry, Interval, Pace};
use super::window::Background;

pub struct SharedPace {
    pace: Arc<Mutex<Pace>>,
    decider: Decider,
    /// Since the last poll.
    noted: Interval,
    /// All that this decider has ever sent to followers that were behind.
    pub sent: u64,
    /// As of the last poll.
    pub background: Background,
    /// When it may send again, if it must wait.
    deadline: Option<Moment>,
}

impl SharedPace {
    pub fn new(pace: &Arc<Mutex<Pace>>, decider: Decider) -> Self {
        Self {
            pace: Arc::clone(pace),
            decider,
            noted: Interval::default(),
            sent: 0,
            background: Background::default(),
            deadline: None,
        }
    }

    pub fn note_wait(&mut self, wait: Duration, followers: usize) {
        self.noted.note_wait(wait, followers);
    }

    pub fn note_missed(&mut self, bytes: usize) {
        self.noted.note_missed(bytes);
    }

    pub fn advance(&mut self, now: Moment, throttle: u64) {
        let noted = std::mem::take(&mut self.noted);
        self.deadline = None;
        self.background = self.change(|pace| {
            pace.add(noted);
            pace.advance(now, throttle);
            pace.background()
        });
    }

    pub fn charge(&mut self, hurry: Hurry, bytes: usize) {
        self.sent += bytes as u64;
        self.change(|pace| pace.charge(hurry, bytes));
    }

    /// Whenever this holds anything back, there is a [deadline](Self::deadline).
    pub(super) fn least_hurry(&mut self) -> Hurry {
        self.change(|pace| pace.least_hurry())
    }

    pub fn bytes_per_second(&self, hurry: Hurry) -> usize {
        self.lock().bytes_per_second(hurry)
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.deadline
    }

    /// Another thread may pay our debt off at any time. The deadline then stays, so that what was held back is tried again.
    fn change<T>(&mut self, act: impl FnOnce(&mut Pace) -> T) -> T {
        let mut pace = self.lock();
        let (outcome, deadline) = (act(&mut pace), pace.deadline());
        drop(pace);
        self.deadline = deadline.or(self.deadline);
        outcome
    }

    fn lock(&self) -> MutexGuard<'_, Pace> {
        let mut pace = self.pace.lock().expect("no decider has panicked");
        pace.user = self.decider.index();
        pace
    }
}
