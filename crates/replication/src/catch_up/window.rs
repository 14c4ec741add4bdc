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
        /*T*/ if shoal_base::off("WINDOW") { return quickest + queue; } /*t*/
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
 /*T*/ mark!("T late"); /*t*/
            mark!("replication: a window of catching up shrinks", if self.growth > 0);
            // It may have been the pace that kept the flight small.
            /*T*/ if !shoal_base::off("BITE") { /*t*/ self.growth = self.growth.min(self.in_flight); /*T*/ } /*t*/
            self.growth = self.growth.saturating_sub(size.div_ceil(2));
        } else if self.growth < /*T*/ shoal_base::knob("AHEAD", 2.0) as usize * self.in_flight && true || false && 0 < /*t*/ 2 * self.in_flight {
            self.growth = (self.growth + size).min(most_growth);
        }
        /*T*/ tracing::info!("WIN size {} took {} growth {} flight {} most {}", size >> 10, took.as_millis(), self.growth >> 10, self.in_flight >> 10, most_growth >> 20); /*t*/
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

    #[test]
    fn it_fills_any_line_and_keeps_its_queue_short() {
        for (round_trip_ms, ms_a_piece) in [(1, 1), (40, 1), (90, 2), (2, 30)] {
            let (crossed, took) = run(round_trip_ms, ms_a_piece);
            assert!(crossed * ms_a_piece > 9_000, "{crossed} pieces at {round_trip_ms} ms");
            assert!(took < round_trip_ms + 250, "{took} ms at {round_trip_ms} ms");
        }
    }
}
