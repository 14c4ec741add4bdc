//! Letting work gather for longer while writes stand in queues anyway.
//!
//! A network or a machine that is short of packets a second makes every write wait, and fewer, fuller frames and syncs are
//! what relieves it. As in delay-based congestion control (TCP Vegas), only the wait beyond the shortest one ever seen
//! counts as queueing, so mere distance changes nothing. A disk that has become slow does count, and so does the wait for a
//! slow sync that is under way. The limit follows the median of that wait, so a slow follower that only a few writes wait for
//! does not move it. See journal/gathering-under-congestion.md.

use std::time::Duration;

use shoal_base::mark;
use shoal_metadata::Settings;

/// The limit settles at this share of the median write's queueing. Gathering itself adds about five times the limit to
/// that, so this must stay well above five, or the limit would keep itself up.
const SHARE: u32 = 10;
/// The limit changes by this factor at each review, so a short stall hardly moves it.
const STEP: f64 = 1.25;

#[derive(Default)]
pub(super) struct Congestion {
    shortest_wait: Option<Duration>,
    /// The longest that work may gather, as of the last review.
    limit: Duration,
    /// Since then, how many more writes have queued for long than have not.
    majority: i64,
    pub stretched_gatherings: u64,
}

impl Congestion {
    /// A write took this long from its append to its acknowledgement.
    pub fn note_wait(&mut self, wait: Duration) {
        let shortest = *self.shortest_wait.insert(self.shortest_wait.map_or(wait, |it| it.min(wait)));
        self.majority += if wait - shortest > self.limit * SHARE { 1 } else { -1 };
    }

    /// Returns the longest that work may gather from now on.
    pub fn review(&mut self, settings: &Settings) -> Duration {
        let usual = settings.longest_gathering;
        let step = if std::mem::take(&mut self.majority) > 0 { STEP } else { 1.0 / STEP };
        self.limit = self.limit.mul_f64(step).min(settings.longest_congested_gathering).max(usual);
        mark!("api: work may gather for longer, since writes queue anyway", if self.limit > usual);
        self.stretched_gatherings += u64::from(self.limit > usual);
        self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(count: f64) -> Duration {
        Duration::from_secs_f64(count / 1000.0)
    }

    /// The limit after so many reviews, between which writes wait for these times and for the gathering.
    fn limit_after(congestion: &mut Congestion, reviews: u32, waits_ms: &[f64]) -> Duration {
        let settings = Settings {
            longest_gathering: ms(1.0),
            longest_congested_gathering: ms(4.0),
            ..Settings::default()
        };
        let mut limit = congestion.limit;
        for _ in 0..reviews {
            waits_ms.iter().for_each(|&wait| congestion.note_wait(ms(wait) + limit * 4));
            limit = congestion.review(&settings);
        }
        limit
    }

    #[test]
    fn the_limit_follows_the_queueing_of_most_writes() {
        let congestion = &mut Congestion::default();
        assert_eq!(limit_after(congestion, 50, &[1.0, 2.0, 3.0]), ms(1.0), "nothing queues");
        assert_eq!(limit_after(congestion, 50, &[1.0, 2.0, 300.0]), ms(1.0), "one follower is slow");
        assert_eq!(limit_after(congestion, 1, &[300.0]), ms(1.25), "a short stall");
        let mild = limit_after(congestion, 50, &[5.0, 13.0, 40.0]);
        assert!((ms(1.5)..ms(2.6)).contains(&mild), "{mild:?}");
        assert_eq!(limit_after(congestion, 50, &[20.0, 50.0, 90.0]), ms(4.0), "everything queues");
        assert_eq!(limit_after(congestion, 7, &[1.0, 2.0, 3.0]), ms(1.0), "it does not keep itself up");
    }

    #[test]
    fn distance_is_not_congestion() {
        assert_eq!(limit_after(&mut Congestion::default(), 50, &[60.0, 61.0, 63.0]), ms(1.0));
    }
}
