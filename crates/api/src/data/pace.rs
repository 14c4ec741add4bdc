//! How long a busy broker may let work gather, so that one sync and one packet serve many requests.
//!
//! A wait pays only when requests come from many producers that are not waiting for us. A producer that
//! sends again as soon as it is answered would only be slowed. So the wait is a small share of the time
//! between one producer's requests: if waiting is what spaces them out, the wait shrinks away.
//!
//! Even then writes wait only as long as a [`Shortage`] calls for, or the driver wishes.

use std::time::Duration;

use rustc_hash::FxHashSet;
use shoal_base::{Moment, Threshold, threshold};
use shoal_partitions::ReplicaHandle;

use super::shortage::{Shortage, ThreadTimes};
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
/// But while packets are short, one that is late may be answered as seldom as this.
const MOST_BETWEEN_QUEUED_TRICKLES: Duration = Duration::from_millis(250);
/// Only queues on the links show that, since a consumer may be late by itself. Fewer trickles may empty those queues.
const SHORTAGE_OF_PACKETS_LASTS: Duration = Duration::from_secs(30);
/// A write crosses links three times, and waits for most of a gap each time.
const GAPS_A_WRITE: u32 = 2;
/// The longest gap on a link, in the longest waits between turns.
const WAITS_A_GAP: u32 = 4;

/// The bounds of the time between two small responses to one consumer.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Trickles {
    pub least: Duration,
    pub most: Duration,
}

#[derive(Default)]
pub(crate) struct Pace {
    window_start: Moment,
    /// At that moment.
    thread_times: ThreadTimes,
    requests: u32,
    turns: u32,
    producers: FxHashSet<ConnectionId>,
    wait: Duration,
    between_trickles: Trickles,
    longest_gap: Duration,
    /// For how long the typical link gathers.
    gap: Duration,
    packets_are_short_until: Moment,
    /// The most that the driver may ask for.
    offered: Duration,
    hands_syncs_over: bool,
    shortage: Shortage,
}

impl Pace {
    pub fn note_request(&mut self, from: ConnectionId) {
        self.requests += 1;
        self.producers.insert(from);
    }

    pub fn note_wait(&mut self, wait: Duration) {
        self.shortage.note_wait(wait, self.gap * GAPS_A_WRITE);
    }

    pub fn stretched_gatherings(&self) -> u64 {
        self.shortage.stretched_gatherings
    }

    pub fn note_turn(&mut self) {
        self.turns = self.turns.saturating_add(1);
    }

    /// A broker without writes is never due.
    pub fn is_review_due(&self, now: Moment) -> bool {
        self.requests > 0 && now - self.window_start >= WINDOW
    }

    /// `times` are the data thread's since it began.
    pub fn review(
        &mut self,
        now: Moment,
        times: ThreadTimes,
        replicas: &ReplicaHandle,
        consumers: u32,
        gap: Duration,
    ) {
        let (elapsed, settings) = (now - self.window_start, replicas.image().settings());
        let limit = self.shortage.review(times.since(self.thread_times), elapsed, settings);
        let (producers, partners) = (self.producers.len() as u32, replicas.partners().len() as u32);
        let worthwhile =
            wait_for(self.requests, producers, partners, elapsed, limit.max(settings.longest_gathering));
        self.wait = worthwhile.min(limit);
        self.offered = worthwhile.min(settings.longest_gathering);
        // One producer's writes seldom overlap, so a hand-over would only delay them.
        self.hands_syncs_over = self.shortage.has_cpu_to_spare && producers > 1;
        let least = match worthwhile {
            Duration::ZERO => Duration::ZERO,
            _ => MOST_BETWEEN_TRICKLES.min(worthwhile.max(elapsed / self.turns.max(1)) * TURNS_A_TRICKLE),
        };
        let stretched = settings.longest_congested_gathering;
        let longest =
            if stretched < settings.longest_gathering { Duration::ZERO } else { stretched * WAITS_A_GAP };
        // A write meets fewer gaps than turns, so each may be a larger share of its producer's time.
        self.longest_gap = wait_for(self.requests, 2 * producers, partners, elapsed, longest);
        if !gap.is_zero() {
            self.packets_are_short_until = now + SHORTAGE_OF_PACKETS_LASTS;
        }
        let enough = (elapsed / self.requests.max(1) * ENOUGH).saturating_mul(consumers);
        let most =
            if now < self.packets_are_short_until { MOST_BETWEEN_QUEUED_TRICKLES.min(enough) } else { least };
        self.between_trickles = Trickles { least, most };
        self.gap = gap;
        (self.window_start, self.thread_times, self.requests, self.turns) = (now, times, 0, 0);
        self.producers.clear();
    }

    /// Zero unless there are many producers. It needs no shortage, since it spares the consumers' CPU as well.
    pub fn between_trickles(&self, now: Moment) -> Trickles {
        if self.is_current(now) { self.between_trickles } else { Trickles::default() }
    }

    pub fn longest_gap(&self, now: Moment) -> Duration {
        if self.is_current(now) { self.longest_gap } else { Duration::ZERO }
    }

    pub fn wait(&self, now: Moment, wished: Duration) -> Duration {
        if self.is_current(now) { self.wait.max(wished.min(self.offered)) } else { Duration::ZERO }
    }

    pub fn hands_syncs_over(&self, now: Moment) -> bool {
        self.hands_syncs_over && self.is_current(now)
    }

    fn is_current(&self, now: Moment) -> bool {
        now - self.window_start < 2 * WINDOW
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
