//! How long answers take: from one rack, and from the network as a whole.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_base::failover::LONGEST_ROUND_TRIP;
use shoal_base::{BrokerId, Moment, RoundTrip};

use crate::timing::ms;

/// So many of the peers that were timed last stand for the network.
const PEERS: usize = 8;
/// A peer's answers within this time are averaged.
const AVERAGED_OVER: Duration = ms(1000);
/// A spike is remembered for between one and two of these.
const PERIOD: Duration = ms(30_000);

/// One rack's, estimated as TCP does (RFC 6298).
#[derive(Clone, Copy, Debug, Default)]
pub struct Smoothed {
    pub mean: Duration,
    deviation: Duration,
}

impl Smoothed {
    pub fn sample(&mut self, took: Duration) {
        // One stalled peer must not slow the next verdict, so it takes a run of samples to move us far.
        let took = took.min(self.bound() * 2 + ms(5));
        self.deviation = (self.deviation * 3 + self.mean.abs_diff(took)) / 4;
        self.mean = (self.mean * 7 + took) / 8;
    }

    /// Nearly every answer that comes at all comes within this, unless the network has spikes.
    pub fn bound(self) -> Duration {
        (self.mean + self.deviation * 4).min(LONGEST_ROUND_TRIP)
    }
}

/// No single peer moves this, or one that is ill would be its own excuse.
#[derive(Default)]
pub struct Network {
    /// The peer that was timed last comes last.
    timed: VecDeque<(BrokerId, Moment, Duration)>,
    spikes: Lately<Spikes>,
}

/// What has been seen in this period, and in the one before.
#[derive(Default)]
pub struct Lately<T> {
    pub periods: [T; 2],
    period_began: Moment,
}

impl<T: Copy + Default> Lately<T> {
    pub fn at(&mut self, now: Moment) -> &mut T {
        if now - self.period_began >= PERIOD {
            let last = if now - self.period_began < 2 * PERIOD { self.periods[0] } else { T::default() };
            (self.periods, self.period_began) = ([T::default(), last], now);
        }
        &mut self.periods[0]
    }
}

#[derive(Clone, Copy, Default)]
struct Spikes {
    longest: Option<(Duration, BrokerId)>,
    /// The longest of any other peer.
    seconded: Duration,
}

impl Network {
    pub fn sample(&mut self, now: Moment, peer: BrokerId, took: Duration) {
        let known = self.timed.iter().position(|it| it.0 == peer).and_then(|at| self.timed.remove(at));
        let mean = known.map_or(took, |(_, at, mean)| {
            let weight = (now - at).div_duration_f64(AVERAGED_OVER).min(1.0);
            mean.mul_f64(1.0 - weight) + took.mul_f64(weight)
        });
        if self.timed.len() == PEERS {
            self.timed.pop_front();
        }
        self.timed.push_back((peer, now, mean));
    }

    /// For an answer that neither end's process has held up.
    pub fn sample_spike(&mut self, now: Moment, peer: BrokerId, took: Duration) {
        let Spikes { longest, seconded } = self.spikes.at(now);
        if let Some((others, _)) = longest.filter(|&(_, of)| of != peer) {
            *seconded = took.min(others).max(*seconded);
        }
        *longest = Some((took, peer)).max(*longest);
    }

    pub fn round_trip(&self) -> RoundTrip {
        let mut means = [Duration::MAX; PEERS];
        means.iter_mut().zip(&self.timed).for_each(|(mean, it)| *mean = it.2);
        means.sort_unstable();
        let typical = self.timed.len().checked_sub(1).map_or(Duration::ZERO, |last| means[last / 2]);
        let [latest, earlier] = self.spikes.periods;
        RoundTrip::of(typical, latest.seconded.max(earlier.seconded))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(network: &mut Network, second: u64, took_ms: [u64; 2]) -> RoundTrip {
        let now = Moment::START + ms(1000 * second);
        for (peer, took) in [BrokerId(1), BrokerId(2)].into_iter().zip(took_ms.map(ms)) {
            network.sample(now, peer, took);
            network.sample_spike(now, peer, took);
        }
        network.round_trip()
    }

    #[test]
    fn one_slow_peer_stretches_no_wait() {
        let mut network = Network::default();
        assert!((0..100).all(|second| answer(&mut network, second, [2, 900]) == RoundTrip::default()));
    }

    #[test]
    fn spikes_of_two_peers_are_remembered_for_half_a_minute_at_least_and_then_forgotten() {
        let mut network = Network::default();
        answer(&mut network, 1, [600, 1]);
        answer(&mut network, 2, [1, 500]);
        assert!((3..33).all(|second| answer(&mut network, second, [1, 1]).longest > ms(600)));
        assert_eq!(
            (33..63).map(|second| answer(&mut network, second, [1, 1])).last(),
            Some(RoundTrip::default())
        );
    }
}
