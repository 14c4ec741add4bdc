//! Whether to believe the date on which the clocks agree. If one server sets them, they can all be wrong together.
//!
//! The metadata keeps a date that was believed, and every broker carries that on by its monotonic clock. A date that is
//! over an hour beyond this, or before the one on record, is a *leap*. No restart ends that doubt, since a broker cannot tell
//! a leap from an outage. The clocks must come back, or an operator must confirm them.
//!
//! This only ever vetoes a date, so whatever is on record makes nothing older than the clocks say.

use shoal_base::Moment;
use shoal_metadata::{ClockState, Image};

/// A smaller step passes for a correction. A producer's clock may be an hour ahead, and a step of just an hour, as
/// for summer time, must not be believed or doubted by the chance of our readings.
const LEAP_MS: i64 = 3_605_000;
/// The date on record is renewed this often.
const RENEW_MS: i64 = 600_000;
/// A date that is believed may gain one part in so many on the monotonic clock, which makes up for drift and short outages.
const GAIN: i64 = 100;

#[derive(Default)]
pub struct Leaps {
    on_record: Option<i64>,
    /// That date, or else the first that was agreed in this run, and when we learnt of it.
    base: Option<(i64, Moment)>,
    /// How old that date may have been by then, which a run cannot know of one from before its registration.
    unseen_ms: i64,
    has_registered: bool,
    confirmed_ms: Option<i64>,
    /// The clocks were last found to have leapt back.
    are_behind: bool,
}

/// What to make of the date on which the clocks agree.
#[derive(Debug, PartialEq)]
pub struct Belief {
    /// The date that we expected, if theirs is not to be believed.
    pub expected_ms: Option<i64>,
    /// The date that should take the place of the one on record.
    pub renewal_ms: Option<i64>,
}

impl Leaps {
    pub fn handle_image(&mut self, now: Moment, image: &Image, is_registered: bool) {
        if image.date_ms != self.on_record {
            (self.on_record, self.base) = (image.date_ms, image.date_ms.map(|unix_ms| (unix_ms, now)));
            self.unseen_ms = if self.has_registered { 0 } else { RENEW_MS };
        }
        // What brokers have reported carries a doubt over a restart.
        for broker in image.brokers().filter(|it| it.is_live() || !self.has_registered) {
            match broker.clock {
                ClockState::Leapt { ahead_ms: ..0 } => self.are_behind = true,
                ClockState::Leapt { .. } => self.unseen_ms = 0,
                _ => {}
            }
        }
        self.has_registered |= is_registered;
        self.confirmed_ms = image.settings().confirmed_date_ms;
    }

    /// The date on record, carried on. It is early by the time for which every broker was down, and by the record's age.
    pub fn carried_ms(&self, now: Moment) -> Option<i64> {
        self.base.map(|(unix_ms, since)| unix_ms.saturating_add((now - since).as_millis() as i64))
    }

    /// A few brokers renew the date. The others do so only if those have fallen behind, as by a restart of them all.
    pub fn judge(&mut self, now: Moment, agreed_ms: i64, is_first_to_renew: bool) -> Belief {
        let (base_ms, since) = *self.base.get_or_insert((agreed_ms, now));
        let passed_ms = (now - since).as_millis() as i64;
        let expected_ms = base_ms.saturating_add(passed_ms);
        let latest_ms = expected_ms.saturating_add(self.unseen_ms + passed_ms / GAIN);

        // A leap back is noticed by the record, so that one monotonic clock that runs fast casts no doubt. But clocks
        // that merely run on towards the record have not come back.
        self.are_behind = match self.are_behind {
            true => expected_ms.saturating_sub(agreed_ms) > RENEW_MS,
            false => self.on_record.is_some_and(|it| it.saturating_sub(agreed_ms) > LEAP_MS),
        };
        let has_leapt = self.are_behind || agreed_ms.saturating_sub(latest_ms) > LEAP_MS;
        if has_leapt && self.confirmed_ms.is_some_and(|it| it.abs_diff(agreed_ms) <= LEAP_MS as u64) {
            return Belief { expected_ms: None, renewal_ms: Some(agreed_ms) };
        }
        let sure_ms = if has_leapt { expected_ms } else { agreed_ms.min(latest_ms) };
        let is_due = match self.on_record {
            None => is_first_to_renew,
            Some(it) => sure_ms.saturating_sub(it) >= RENEW_MS * if is_first_to_renew { 1 } else { 2 },
        };
        Belief { expected_ms: has_leapt.then_some(expected_ms), renewal_ms: is_due.then_some(sure_ms) }
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::{BrokerId, Incarnation};
    use shoal_metadata::{Delta, Endpoint, Record, Registration};

    use super::*;
    use crate::timing::ms;

    const TRUE_MS: i64 = 1_800_000_000_000;
    const MINUTE_MS: i64 = 60_000;
    const WEEK_MS: i64 = 7 * 86_400_000;

    /// A cluster that renews its date whenever that is due.
    #[derive(Default)]
    struct Story {
        leaps: Leaps,
        image: Image,
        passed_ms: i64,
    }

    impl Story {
        fn restart(&mut self) {
            self.leaps = Leaps::default();
            self.leaps.handle_image(Moment::START + ms(self.passed_ms as u64), &self.image, true);
        }

        /// Lets the minutes pass with this error on all clocks, and returns whether those are then believed.
        fn believes(&mut self, minutes: i64, error_ms: i64) -> bool {
            let mut is_believed = false;
            for _ in 0..minutes {
                self.passed_ms += MINUTE_MS;
                let now = Moment::START + ms(self.passed_ms as u64);
                let belief = self.leaps.judge(now, TRUE_MS + self.passed_ms + error_ms, true);
                self.image.date_ms = belief.renewal_ms.or(self.image.date_ms);
                self.leaps.handle_image(now, &self.image, true);
                is_believed = belief.expected_ms.is_none();
            }
            is_believed
        }
    }

    #[test]
    fn a_leap_either_way_is_doubted_until_the_clocks_come_back() {
        for error_ms in [WEEK_MS, -WEEK_MS, -75 * MINUTE_MS] {
            let mut story = Story::default();
            assert!(story.believes(30, 0));
            assert!(!story.believes(1, error_ms) && !story.believes(WEEK_MS / MINUTE_MS + 1, error_ms));
            story.restart();
            assert!(!story.believes(1, error_ms) && story.believes(1, 0));
        }
    }

    #[test]
    fn a_restart_does_not_end_the_doubt_about_a_leap_of_little_over_an_hour() {
        let (mut story, id, ahead_ms) = (Story::default(), BrokerId(1), 65 * MINUTE_MS);
        assert!(story.believes(21, 0) && !story.believes(1, ahead_ms));
        let registration = Registration {
            id,
            incarnation: Incarnation(1),
            rack: String::new(),
            client_endpoint: Endpoint { host: "host".into(), port: 9092 },
            peer_address: ([10, 0, 0, 1], 9093).into(),
            disk: None,
            floating_ip: None,
        };
        let leapt = Record::ClockCompared(id, ClockState::Leapt { ahead_ms });
        for record in [Record::BrokerRegistered(registration.into()), leapt] {
            story.image.apply(record, &mut Delta::default());
        }
        story.restart();
        assert!(!story.believes(1, ahead_ms));
    }

    #[test]
    fn small_steps_add_up_unless_they_are_days_apart() {
        for (minutes_apart, is_believed) in [(60, false), (4 * 24 * 60, true)] {
            let mut story = Story::default();
            assert!(story.believes(1, 0) && story.believes(minutes_apart, 50 * MINUTE_MS));
            assert_eq!(story.believes(1, 100 * MINUTE_MS), is_believed);
        }
    }

    #[test]
    fn restarts_in_quick_succession_cast_no_doubt() {
        for minutes_apart in 1..25 {
            let mut story = Story::default();
            for _ in 0..200 {
                assert!(story.believes(minutes_apart, 0));
                story.restart();
            }
        }
    }

    #[test]
    fn a_monotonic_clock_that_jumps_casts_no_doubt_and_puts_nothing_on_record() {
        let mut story = Story::default();
        assert!(story.believes(1, 0));
        let belief = story.leaps.judge(Moment::START + ms(WEEK_MS as u64), TRUE_MS + 2 * MINUTE_MS, true);
        assert_eq!(belief, Belief { expected_ms: None, renewal_ms: None });
    }
}
