//! How long a busy broker may let work gather, so that one sync and one packet serve many requests.
//!
//! A wait pays only when requests come from many producers that are not waiting for us. A producer that
//! sends again as soon as it is answered would only be slowed. So the wait is a small share of the time
//! between one producer's requests: if waiting is what spaces them out, the wait shrinks away.

use std::time::Duration;

use rustc_hash::FxHashSet;
use shoal_base::{Moment, Threshold, threshold};
use shoal_partitions::ReplicaHandle;

use super::congestion::Congestion;
use crate::ConnectionId;

const WINDOW: Duration = Duration::from_millis(100);
/// A write meets the wait about five times on its way, which makes under half of that time.
const SHARE: u32 = 12;
/// A wait that would gather fewer requests than this is not worth anyone's time.
const WORTHWHILE: Threshold<u32> = threshold!("api: requests worth gathering", 2, 0);
/// A turn costs a sync, and a packet for each partner. With so many requests for each of those, more would save next to nothing.
const ENOUGH: u32 = 8;
/// A consumer of a few records at a time is answered only this often. Turns lengthen when CPU runs short, and
/// trickles then take less of it from writers.
const TURNS_A_TRICKLE: u32 = 4;
const MOST_BETWEEN_TRICKLES: Duration = Duration::from_millis(30);

#[derive(Default)]
pub(crate) struct Pace {
    window_start: Moment,
    requests: u32,
    turns: u32,
    producers: FxHashSet<ConnectionId>,
    wait: Duration,
    between_turns: Duration,
    congestion: Congestion,
}

impl Pace {
    pub fn note_request(&mut self, now: Moment, from: ConnectionId, replicas: &ReplicaHandle) {
        let elapsed = now - self.window_start;
        if elapsed >= WINDOW {
            let longest = self.congestion.review(replicas.image().settings());
            let (producers, partners) = (self.producers.len() as u32, replicas.partners().len() as u32);
            self.wait = wait_for(self.requests, producers, partners, elapsed, longest);
            self.between_turns = elapsed / self.turns.max(1);
            (self.window_start, self.requests, self.turns) = (now, 0, 0);
            self.producers.clear();
        }
        self.requests += 1;
        self.producers.insert(from);
    }

    pub fn note_wait(&mut self, wait: Duration) {
        self.congestion.note_wait(wait);
    }

    pub fn stretched_gatherings(&self) -> u64 {
        self.congestion.stretched_gatherings
    }

    pub fn note_turn(&mut self) {
        self.turns = self.turns.saturating_add(1);
    }

    /// Zero unless work gathers.
    pub fn between_trickles(&self, now: Moment) -> Duration {
        match self.wait(now) {
            Duration::ZERO => Duration::ZERO,
            wait => MOST_BETWEEN_TRICKLES.min(wait.max(self.between_turns) * TURNS_A_TRICKLE),
        }
    }

    pub fn wait(&self, now: Moment) -> Duration {
        if now - self.window_start < 2 * WINDOW { self.wait } else { Duration::ZERO }
    }
}

fn wait_for(requests: u32, producers: u32, partners: u32, elapsed: Duration, longest: Duration) -> Duration {
    let between_requests = elapsed / requests.max(1);
    let wait =
        longest.min(between_requests * producers / SHARE).min(between_requests * ENOUGH * (partners + 1));
    if wait >= between_requests * WORTHWHILE.get() { wait } else { Duration::ZERO }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONGEST: Duration = Duration::from_millis(1);

    #[test]
    fn only_many_unhurried_producers_are_made_to_wait() {
        let wait = |requests, producers| wait_for(requests, producers, 2, WINDOW, LONGEST).as_micros();
        assert_eq!(wait(400, 120), 1000, "many producers, each now and then");
        assert_eq!(wait(100, 100), 0, "too few requests to gather");
        assert_eq!(wait(3_000, 8), 0, "a few producers, however eager");
        assert_eq!(wait(10_000, 60), 50, "many that send as soon as they are answered");
    }

    #[test]
    fn a_heavy_load_waits_only_until_each_packet_has_enough_requests() {
        let wait = |partners| wait_for(5_000, 1_000, partners, WINDOW, LONGEST).as_micros();
        assert_eq!([2, 4, 20].map(wait), [480, 800, 1000]);
    }
}
