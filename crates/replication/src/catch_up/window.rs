//! How much old data may be on its way to one follower.
//!
//! It doubles with each round trip until answers come later than they did, which shows that a queue has formed somewhere.
//! So it fills a long line or a slow sync, and does not bury a thin line. But live writes make queues too, so it allows for the
//! [`Background`].

use std::time::Duration;

use shoal_base::{Threshold, mark, threshold};

/// The other sizes of a transfer are multiples of this.
pub const RANGE_BYTES: Threshold<usize> = threshold!("replication: bytes of a range", 1 << 20, 256);
const LONGEST_QUEUE: Duration = Duration::from_millis(75);
const LONGEST_QUEUE_IF_LOSING_GROUND: Duration = Duration::from_millis(750);

/// What a window must not take for a queue of its own.
#[derive(Clone, Copy, Default)]
pub struct Background {
    /// How long writes waited before any catching up began. On a congested network, the quickest answer is a rare one.
    pub usual_wait: Duration,
    /// Followers get so little, beside what they miss meanwhile, that they would hardly ever catch up.
    pub loses_ground: bool,
}

impl Background {
    fn longest_answer(self, quickest: Duration) -> Duration {
        let queue = if self.loses_ground { LONGEST_QUEUE_IF_LOSING_GROUND } else { LONGEST_QUEUE };
        let usual = self.usual_wait.min(LONGEST_QUEUE_IF_LOSING_GROUND);
        (quickest + queue).max(usual + LONGEST_QUEUE.max(usual / 2))
    }
}

#[derive(Default)]
pub struct Window {
    /// Beyond the least, which its user knows.
    growth: usize,
    pub in_flight: usize,
    quickest: Option<Duration>,
}

impl Window {
    pub fn size(&self, least: usize) -> usize {
        least + self.growth
    }

    pub fn has_room(&self, least: usize) -> bool {
        self.in_flight < self.size(least)
    }

    /// So much has been confirmed, so long after it was sent.
    pub fn confirm(&mut self, size: usize, took: Duration, most_growth: usize, background: Background) {
        let quickest = *self.quickest.insert(self.quickest.map_or(took, |it| it.min(took)));
        if took > background.longest_answer(quickest) {
            mark!("replication: a window of catching up shrinks", if self.growth > 0);
            // It may have been the pace that kept the flight small.
            self.growth = self.growth.min(self.in_flight);
            self.growth = self.growth.saturating_sub(size.div_ceil(2));
        } else if self.growth < 2 * self.in_flight {
            self.growth = (self.growth + size).min(most_growth);
        }
        self.in_flight -= size;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Returns how many pieces crossed a line in ten seconds, and how long the last one took.
    fn run(round_trip_ms: u64, ms_a_piece: u64) -> (u64, u64) {
        let (mut window, mut flight, mut free_at) = (Window::default(), VecDeque::new(), 0);
        let (mut crossed, mut took) = (0, 0);
        for now in 0..10_000 {
            while let Some((sent, _)) = flight.pop_front_if(|(_, answered)| *answered <= now) {
                (crossed, took) = (crossed + 1, now - sent);
                window.confirm(100, Duration::from_millis(took), usize::MAX, Background::default());
            }
            while window.has_room(100) {
                (window.in_flight, free_at) = (window.in_flight + 100, now.max(free_at) + ms_a_piece);
                flight.push_back((now, free_at + round_trip_ms));
            }
        }
        (crossed, took)
    }

    /// Confirms so many pieces, each after this long, while a flight of up to `most` is kept up.
    fn answer(window: &mut Window, pieces: usize, took_ms: u64, most: usize, background: Background) {
        for _ in 0..pieces {
            window.in_flight = window.size(100).min(most);
            window.confirm(100, Duration::from_millis(took_ms), usize::MAX, background);
        }
    }

    #[test]
    fn a_late_answer_holds_back_a_flight_that_was_smaller_than_the_window() {
        let mut window = Window::default();
        answer(&mut window, 100, 50, 1000, Background::default());
        answer(&mut window, 4, 200, 1000, Background::default());
        assert!(window.size(100) <= 1000, "{}", window.size(100));
    }

    #[test]
    fn it_grows_on_a_congested_network_although_one_answer_was_quick() {
        let background = Background { usual_wait: Duration::from_millis(200), loses_ground: false };
        let mut window = Window::default();
        answer(&mut window, 1, 10, usize::MAX, background);
        answer(&mut window, 50, 250, usize::MAX, background);
        assert!(window.size(100) > 5000);
        answer(&mut window, 200, 350, usize::MAX, background);
        assert_eq!(window.size(100), 100);
    }

    #[test]
    fn it_fills_any_line_and_keeps_its_queue_short() {
        for (round_trip_ms, ms_a_piece) in [(1, 1), (40, 1), (90, 2), (2, 30)] {
            let (crossed, took) = run(round_trip_ms, ms_a_piece);
            assert!(crossed * ms_a_piece > 9_000, "{crossed} pieces at {round_trip_ms} ms");
            assert!(took < round_trip_ms + 250, "{took} ms at {round_trip_ms} ms");
        }
    }
}
