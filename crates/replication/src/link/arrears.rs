//! Making room on a full uplink for a follower that is behind.
//!
//! TCP gives its link the same share as that of a follower in the ISR, which is just what it misses meanwhile. It can gain only if fewer
//! writes go in. So each byte that it misses then puts the broker in *arrears*, which count against every [account](super::delivery).
//!
//! At the log's end its link still has a queue, which keeps it from joining. For a few seconds writes then wait for its account, as if
//! it were in the ISR.
//!
//! Its own disk or link may be the limit instead, and then nobody should wait for it. So this goes on only while it gets more for it.

use std::mem;
use std::time::Duration;

use shoal_base::{Moment, mark};

const PERIOD: Duration = Duration::from_secs(2);
/// It is owed so many times what it misses. Writes then keep two thirds of their rate.
const OUTRUN: u64 = 2;
/// So many periods in a row may gain it nothing. The end of a transfer makes a pause.
const PATIENCE: u8 = 2;
const PATIENCE_ONCE_IT_HAS_HELPED: u8 = 4;
/// After a try that gained nothing.
const REST: Duration = Duration::from_secs(8);
/// A follower that has been sent nothing for so long has caught up, or is stuck.
const FORGIVEN_AFTER: Duration = Duration::from_secs(1);
const TIME_TO_JOIN: Duration = Duration::from_secs(4);

/// The bytes of old records that a follower has fallen behind by, and those that it has been sent.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Ground {
    pub missed: u64,
    pub fed: u64,
    /// It has been sent a new batch, and could join the ISR if it were prompt.
    pub is_trailing: bool,
}

#[derive(Default)]
pub(super) struct Arrears {
    /// Of the present period, which may be yet to begin.
    ground: Ground,
    began: Moment,
    fed_at: Moment,
    /// While writes make room, what it was fed in the last period before.
    fed_before: Option<u64>,
    patience: u8,
    bytes: u64,
    trailed_at: Option<Moment>,
    /// The end of its last time to join.
    joins_by: Option<Moment>,
}

impl Arrears {
    pub fn note(&mut self, now: Moment, Ground { missed, fed, is_trailing }: Ground) {
        self.trailed_at = is_trailing.then_some(now).or(self.trailed_at);
        self.fed_at = if fed > 0 { now } else { self.fed_at };
        self.bytes = (self.bytes + OUTRUN * missed).saturating_sub(fed);
        if now >= self.began {
            (self.ground.missed, self.ground.fed) = (self.ground.missed + missed, self.ground.fed + fed);
        }
    }

    pub fn is_behind(&self, now: Moment) -> bool {
        now - self.fed_at <= FORGIVEN_AFTER
    }

    pub fn is_given_room(&self) -> bool {
        self.fed_before.is_some()
    }

    pub fn is_trailing(&self, now: Moment) -> bool {
        self.trailed_at.is_some_and(|at| now - at <= FORGIVEN_AFTER)
    }

    /// Whether all writes wait while its account is full.
    pub fn is_joining(&mut self, now: Moment, crowded_at: Option<Moment>) -> bool {
        self.joins_by.take_if(|by| now - *by >= REST);
        if self.is_trailing(now) && crowded_at.is_some_and(|at| now - at < PERIOD) {
            self.joins_by.get_or_insert(now + TIME_TO_JOIN);
        }
        self.is_trailing(now) && self.joins_by.is_some_and(|by| now < by)
    }

    /// `crowded_at` is when writes were last held back for the backlog of a link.
    pub fn bytes(&mut self, now: Moment, crowded_at: Option<Moment>) -> u64 {
        if now - self.began >= PERIOD {
            let is_crowded = crowded_at.is_some_and(|at| at >= self.began) && now - self.began < 2 * PERIOD;
            let Ground { missed, fed, .. } = mem::take(&mut self.ground);
            self.patience = match self.fed_before {
                None => PATIENCE,
                Some(before) if 10 * fed < 11 * before => self.patience - 1,
                Some(_) => PATIENCE_ONCE_IT_HAS_HELPED,
            };
            let is_in_vain = self.patience == 0;
            self.fed_before.take_if(|_| is_in_vain);
            self.began = if is_in_vain { now + REST } else { now };
            if !is_in_vain && is_crowded && (missed / 2..missed * 11 / 10).contains(&fed) {
                mark!("replication: writes make room for a follower that is behind");
                self.fed_before.get_or_insert(fed);
            }
        }
        if self.fed_before.is_none() || !self.is_behind(now) {
            self.bytes = 0;
        }
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Floods an uplink of 100 bytes a millisecond for a minute. Returns the rates of the writes, and of a follower that can take so much.
    fn flood(most_fed: u64, is_crowded: bool) -> (u64, u64) {
        let (mut arrears, mut written, mut all_fed) = (Arrears::default(), 0, 0);
        for now in (0..60_000).map(|ms| Moment::START + Duration::from_millis(ms)) {
            let is_held = arrears.bytes(now, is_crowded.then_some(now)) > 1000;
            let missed = if is_held { 0 } else { 50 };
            let fed = most_fed.min(100 - missed);
            arrears.note(now, Ground { missed, fed, is_trailing: false });
            (written, all_fed) = (written + missed, all_fed + fed);
        }
        (written / 60_000, all_fed / 60_000)
    }

    #[test]
    fn writes_make_room_only_where_that_helps() {
        assert_eq!(flood(100, true), (33, 66));
        assert_eq!(flood(100, false), (50, 50));
        assert_eq!(flood(20, true), (50, 20));
        assert!(flood(40, true).0 >= 40, "{:?}", flood(40, true));
    }
}
