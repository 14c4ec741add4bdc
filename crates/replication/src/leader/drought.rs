//! A leader may get all its work done, and yet so late that every write is overdue first. No job of its hangs, and no link
//! is lost, so only the outcome shows it: writes fail, and none is acknowledged.
//!
//! Another leader would do no better if the cause is a common one. So the leader resigns only on evidence against itself.

use std::time::Duration;

use shoal_base::Moment;

use crate::patience::SLOW;

/// From the first overdue write until the leader resigns.
const LONGEST: Duration = Duration::from_secs(5);
/// Writes must have been overdue over this much of that time, or it was one hiccup before the producers fell silent.
const LEAST_SPREAD: Duration = Duration::from_secs(2);
/// A drought in which no write has been overdue for this long is over.
const ENDS_AFTER: Duration = Duration::from_secs(5);

/// What one review of the leader finds.
#[derive(Clone, Copy)]
pub struct Signs {
    pub is_overdue: bool,
    pub own_lag: Duration,
    pub followers_lag: Duration,
}

/// The time since a write was overdue, if no new one has been acknowledged since.
#[derive(Default)]
pub struct Drought(Option<Box<Spell>>);

#[derive(Default)]
struct Spell {
    first_overdue: Moment,
    last_overdue: Moment,
    was_own_disk_late: bool,
    was_a_follower_late: bool,
    /// On a quiet partition, no new write may come to show that the trouble has passed.
    is_still_late: bool,
}

impl Drought {
    pub fn review(&mut self, now: Moment, signs: Signs) {
        self.0.take_if(|spell| now - spell.last_overdue >= ENDS_AFTER);
        if signs.is_overdue {
            let new = || Box::new(Spell { first_overdue: now, ..Spell::default() });
            self.0.get_or_insert_with(new).last_overdue = now;
        }
        if let Some(spell) = &mut self.0 {
            spell.was_own_disk_late |= signs.own_lag >= SLOW;
            spell.is_still_late = signs.is_overdue || signs.own_lag.max(signs.followers_lag) >= SLOW;
            spell.was_a_follower_late |= signs.followers_lag >= SLOW;
        }
    }

    pub fn end(&mut self) {
        self.0 = None;
    }

    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    pub fn calls_for_another_leader(&self, now: Moment, has_bad_links: impl FnOnce() -> bool) -> bool {
        let is_own_disks = self.0.as_ref().is_some_and(|it| it.was_own_disk_late && !it.was_a_follower_late);
        let is_still_late = self.0.as_ref().is_some_and(|it| it.is_still_late);
        self.is_long(now) && is_still_late && (is_own_disks || has_bad_links())
    }

    /// It stays so while the copies catch up with writes that have already failed.
    pub fn is_long(&self, now: Moment) -> bool {
        self.0.as_ref().is_some_and(|it| {
            now - it.first_overdue >= LONGEST && it.last_overdue - it.first_overdue >= LEAST_SPREAD
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_whose_disk_has_recovered_stays_though_no_new_write_has_come() {
        for (hangs_for_s, resigns) in [(6, false), (9, true)] {
            let (mut drought, at) = (Drought::default(), |s| Moment::START + Duration::from_secs(s));
            for s in 3..=8 {
                let own_lag = Duration::from_secs(if s < hangs_for_s { s } else { 0 });
                drought.review(
                    at(s),
                    Signs { is_overdue: s < hangs_for_s, own_lag, followers_lag: Duration::ZERO },
                );
            }
            assert_eq!(drought.calls_for_another_leader(at(8), || false), resigns);
        }
    }
}
