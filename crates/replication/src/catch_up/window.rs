//! How much old data may be on its way to one follower.
//!
//! It doubles with each round trip until answers come later than they did, which shows that a queue has formed somewhere.
//! So it fills a long line or a slow sync, and does not bury a thin line. But live writes make queues too, so it allows for the
//! [`Background`]. And jitter makes answers late without any queue, so as in BBR it keeps what the line has lately shown that it can
//! deliver in time.

use std::time::Duration;

use shoal_base::{Moment, Threshold, mark, threshold};

/// The other sizes of a transfer are multiples of this.
pub const RANGE_BYTES: Threshold<usize> = threshold!("replication: bytes of a range", 1 << 20, 256);
const LONGEST_QUEUE: Duration = Duration::from_millis(75);
/// Where a round trip is longer than that, so is its jitter.
const LONGEST_QUEUE_ON_A_LONG_LINE: Duration = Duration::from_millis(150);
const LONGEST_QUEUE_IF_LOSING_GROUND: Duration = Duration::from_millis(750);
/// A batch that takes more round trips than this has met a thin line, where live writes wait behind it.
const TRIPS_OF_A_BATCH: u32 = 4;
/// The best rate is remembered for one to two such periods.
const ANSWERS_OF_A_PERIOD: u32 = 5;

/// What a window must not take for a queue of its own.
#[derive(Clone, Copy, Default)]
pub struct Background {
    /// How long writes waited before any catching up began. On a congested network, the quickest answer is a rare one.
    pub usual_wait: Duration,
    /// Followers get so little, beside what they miss meanwhile, that they would hardly ever catch up.
    pub loses_ground: bool,
}

impl Background {
    fn longest_answer(self, quickest: Duration, round_trip: Duration) -> Duration {
        let queue = if self.loses_ground { LONGEST_QUEUE_IF_LOSING_GROUND } else { LONGEST_QUEUE };
        let usual = self.usual_wait.min(LONGEST_QUEUE_IF_LOSING_GROUND);
        (quickest + queue.max(round_trip.min(LONGEST_QUEUE_ON_A_LONG_LINE)))
            .max(usual + LONGEST_QUEUE.max(usual / 2))
    }
}

/// What has been sent and is yet to be confirmed.
#[derive(Clone, Copy)]
pub struct Piece {
    pub size: usize,
    pub sent_at: Moment,
    /// With all that was in flight before it.
    flight: usize,
}

/// The most bytes a second that have been delivered, in the present period and in the one before.
#[derive(Default)]
struct BestRate {
    rates: [f64; 2],
    since: Moment,
}

impl BestRate {
    fn with(&mut self, now: Moment, rate: f64, period: Duration) -> f64 {
        if now - self.since >= period {
            *self = Self { rates: [0.0, self.rates[0]], since: now };
        }
        self.rates[0] = self.rates[0].max(rate);
        self.rates[0].max(self.rates[1])
    }
}

/// What an answer takes without a queue. TCP can need several round trips for one large batch, so that is compared with its like.
#[derive(Default)]
struct Quickest {
    of_all: Option<Duration>,
    /// With about how large those are.
    of_large: Option<(Duration, usize)>,
}

impl Quickest {
    /// Of such a piece, and of any.
    fn with(&mut self, piece: Piece, took: Duration) -> (Duration, Duration) {
        let of_all = *self.of_all.insert(self.of_all.map_or(took, |it| it.min(took)));
        let was_alone = piece.flight == piece.size;
        self.of_large.take_if(|&mut (_, size)| was_alone && piece.size > 2 * size);
        match self.of_large.get_or_insert((took, piece.size)) {
            (quickest, size) if 2 * piece.size >= *size => {
                *quickest = took.min(*quickest);
                ((*quickest).min(TRIPS_OF_A_BATCH * of_all), of_all)
            }
            _ => (of_all, of_all),
        }
    }
}

#[derive(Default)]
pub struct Window {
    /// Beyond the least, which its user knows.
    growth: usize,
    pub in_flight: usize,
    /// As of the last send. Answers come in bursts, so `in_flight` says little of how much the window is used.
    used: usize,
    quickest: Quickest,
    best_rate: BestRate,
}

impl Window {
    pub fn size(&self, least: usize) -> usize {
        least + self.growth
    }

    pub fn has_room(&self, least: usize) -> bool {
        self.in_flight < self.size(least)
    }

    pub fn send(&mut self, now: Moment, size: usize) -> Piece {
        self.in_flight += size;
        self.used = self.in_flight;
        Piece { size, sent_at: now, flight: self.in_flight }
    }

    pub fn confirm(&mut self, now: Moment, piece: Piece, most_growth: usize, background: Background) {
        let (took, size) = (now - piece.sent_at, piece.size);
        let (quickest, round_trip) = self.quickest.with(piece, took);
        let (longest, rate) = (
            background.longest_answer(quickest, round_trip),
            piece.flight as f64 / took.as_secs_f64().max(1e-6),
        );
        if took > longest && self.growth >= 2 * self.used {
            // The pace has kept the flight small, and even that was too much.
            (self.growth, self.best_rate) = (self.used, BestRate::default());
        }
        let best_rate = self.best_rate.with(now, rate, ANSWERS_OF_A_PERIOD * longest);
        let harmless = ((best_rate * (quickest + longest).as_secs_f64() / 2.0) as usize).saturating_sub(size);
        if took > longest && self.growth >= harmless {
            mark!("replication: a window of catching up shrinks", if self.growth > 0);
            self.growth = self.growth.min(self.used).saturating_sub(size.div_ceil(2));
        } else if self.growth < 2 * self.used {
            self.growth = (self.growth + size).min(most_growth);
        }
        self.in_flight -= size;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Returns how many pieces crossed a line in ten seconds, and how long the last one took. The line is given the time, and says
    /// how long a round trip and a piece take. All are in milliseconds.
    fn run(line: impl Fn(u64) -> (u64, u64)) -> (u64, u64) {
        let (mut window, mut flight, mut free_at) = (Window::default(), VecDeque::new(), 0);
        let (mut crossed, mut took) = (0, 0);
        for ms in 0..10_000 {
            let (now, (round_trip, a_piece)) = (Moment::START + Duration::from_millis(ms), line(ms));
            while let Some((piece, _)) = flight.pop_front_if(|(_, answered): &mut (Piece, _)| *answered <= ms)
            {
                (crossed, took) = (crossed + 1, (now - piece.sent_at).as_millis() as u64);
                window.confirm(now, piece, usize::MAX, Background::default());
            }
            while window.has_room(100) {
                free_at = ms.max(free_at) + a_piece;
                flight.push_back((window.send(now, 100), free_at + round_trip));
            }
        }
        (crossed, took)
    }

    type Sending = (Window, Moment);

    /// Confirms so many pieces, each after this long, while a flight of up to `most` is kept up.
    fn answer((window, now): &mut Sending, pieces: usize, took_ms: u64, most: usize, background: Background) {
        for _ in 0..pieces {
            window.in_flight = window.size(100).min(most) - 100;
            let piece = window.send(*now, 100);
            *now = *now + Duration::from_millis(took_ms);
            window.confirm(*now, piece, usize::MAX, background);
        }
    }

    #[test]
    fn a_late_answer_holds_back_a_flight_that_was_smaller_than_the_window() {
        let mut window = Sending::default();
        answer(&mut window, 100, 50, 1000, Background::default());
        answer(&mut window, 4, 200, 1000, Background::default());
        assert!(window.0.size(100) <= 1000, "{}", window.0.size(100));
    }

    #[test]
    fn it_grows_on_a_congested_network_although_one_answer_was_quick() {
        let background = Background { usual_wait: Duration::from_millis(200), loses_ground: false };
        let mut window = Sending::default();
        answer(&mut window, 1, 10, usize::MAX, background);
        answer(&mut window, 50, 250, usize::MAX, background);
        assert!(window.0.size(100) > 5000);
        answer(&mut window, 200, 350, usize::MAX, background);
        assert_eq!(window.0.size(100), 100);
    }

    #[test]
    fn it_fills_any_line_and_keeps_its_queue_short() {
        for (round_trip_ms, ms_a_piece) in [(1, 1), (40, 1), (90, 2), (2, 30)] {
            let (crossed, took) = run(|_| (round_trip_ms, ms_a_piece));
            assert!(crossed * ms_a_piece > 9_000, "{crossed} pieces at {round_trip_ms} ms");
            assert!(took < round_trip_ms + 250, "{took} ms at {round_trip_ms} ms");
        }
    }

    #[test]
    fn and_one_whose_round_trips_wander() {
        for (least, most) in [(100, 300), (20, 200)] {
            let line = |ms: u64| (least + (ms / 160 * 73) % (most - least), 1);
            let (crossed, _) = run(line);
            assert!(crossed > 4000, "{crossed} pieces at {least} to {most} ms");
        }
    }

    #[test]
    fn an_empty_range_does_not_make_large_batches_look_late() {
        let mut window = Sending::default();
        let empty = window.0.send(Moment::START, 0);
        window.0.confirm(
            Moment::START + Duration::from_millis(100),
            empty,
            usize::MAX,
            Background::default(),
        );
        answer(&mut window, 20, 450, usize::MAX, Background::default());
        assert_eq!(window.0.size(0), 2000);
    }

    #[test]
    fn it_gives_way_when_the_line_narrows() {
        let (_, took) = run(|ms| (40, if ms < 4000 { 1 } else { 4 }));
        assert!(took < 200, "{took} ms");
    }
}
