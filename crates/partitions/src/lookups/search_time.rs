//! How much of the deciding thread's time searches by time get.
//!
//! They go on in polls, which the scheduler does not ration, and one batch can take a large part of a second. So after a long
//! turn in which they did much, all searches pause for as long as it took, and those of its users for three times as long.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{Account, Moment};

/// Less than this is not what has made a turn long.
const MUCH_BYTES: usize = 1 << 20;
const LONG_TURN: Duration = Duration::from_millis(10);
/// Beyond this the process was probably paused.
const LONGEST_TURN: Duration = Duration::from_secs(1);
const USERS_PAUSE: u32 = 3;
/// A turn's length is known once the next begins.
const MEASURED_AFTER: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct SearchTime {
    turn_began: Moment,
    /// The bytes that each user's searches have gone through in that turn.
    spent: BTreeMap<Account, usize>,
    all_pause_until: Moment,
    users_pause_until: BTreeMap<Account, Moment>,
}

impl SearchTime {
    /// To be called before the others, whenever time may have passed.
    pub fn advance(&mut self, now: Moment) {
        let took = (now - self.turn_began).min(LONGEST_TURN);
        if took.is_zero() {
            return;
        }
        self.users_pause_until.retain(|_, until| now < *until);
        if took > LONG_TURN && self.is_much_spent() {
            self.all_pause_until = now + took;
            let most = self.spent.values().copied().max().unwrap_or(0);
            let heavy = self.spent.iter().filter(|&(_, &bytes)| bytes >= most / 2);
            self.users_pause_until.extend(heavy.map(|(&user, _)| (user, now + USERS_PAUSE * took)));
        }
        self.turn_began = now;
        self.spent.clear();
    }

    pub fn spend(&mut self, user: Account, bytes: usize) {
        *self.spent.entry(user).or_default() += bytes;
    }

    pub fn pause_ends(&self, user: Account) -> Moment {
        self.all_pause_until.max(self.users_pause_until.get(&user).copied().unwrap_or(Moment::START))
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.is_much_spent().then(|| self.turn_began + MEASURED_AFTER)
    }

    fn is_much_spent(&self) -> bool {
        self.spent.values().sum::<usize>() >= MUCH_BYTES
    }
}
