//! How long writes wait while no old data is in their way, for the [pace](super::pace) to compare with.
//!
//! A write that needs two followers takes half as long again as one that needs one. So each kind has its own usual wait, or
//! every replica that rejoined would pass for harm.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use shoal_base::Moment;

/// What is usual is known from so many intervals, for so long.
const INTERVALS: RangeInclusive<usize> = 5..=25;
const KNOWN_FOR: Duration = Duration::from_secs(60);
const TOLERATED: f64 = 1.2;
/// Where one usual interval in eight is slower than that anyway, it is tolerated as far as this.
const TOLERATED_IN_NOISE: f64 = 2.0;

/// The count and the sum of an interval's waits, for each kind of write.
#[derive(Clone, Copy, Default)]
pub struct Waits([(u32, Duration); 2]);

impl Waits {
    pub fn note(&mut self, wait: Duration, followers: usize) {
        let (count, sum) = &mut self.0[usize::from(followers > 1)];
        (*count, *sum) = (*count + 1, *sum + wait);
    }

    pub fn add(&mut self, other: Self) {
        for ((count, sum), (more, longer)) in self.0.iter_mut().zip(other.0) {
            (*count, *sum) = (*count + more, *sum + longer);
        }
    }

    /// `None` without a write.
    pub fn mean(self) -> Option<Duration> {
        let [(count, sum), (more, longer)] = self.0;
        (sum + longer).checked_div(count + more)
    }
}

#[derive(Default)]
pub struct Usual([Kind; 2]);

#[derive(Default)]
struct Kind {
    /// The mean waits of intervals, newest first.
    means: VecDeque<Duration>,
    as_of: Moment,
}

impl Kind {
    /// The median, and what is tolerated.
    fn known(&self, now: Moment) -> Option<(Duration, Duration)> {
        if !INTERVALS.contains(&self.means.len()) || now - self.as_of > KNOWN_FOR {
            return None;
        }
        let mut means = Vec::from(self.means.clone());
        means.sort_unstable();
        let (median, high) = (means[means.len() / 2], means[means.len() * 7 / 8]);
        Some((median, high.clamp(median.mul_f64(TOLERATED), median.mul_f64(TOLERATED_IN_NOISE))))
    }
}

impl Usual {
    pub fn learn(&mut self, now: Moment, waits: Waits) {
        for (kind, (count, sum)) in self.0.iter_mut().zip(waits.0).filter(|(_, (count, _))| *count > 0) {
            let kept = if now - kind.as_of > KNOWN_FOR { 0 } else { INTERVALS.end() - 1 };
            kind.means.truncate(kept);
            kind.means.push_front(sum / count);
            kind.as_of = now;
        }
    }

    /// Of the kind that was learnt last.
    pub fn median(&self, now: Moment) -> Option<Duration> {
        let known = self.0.iter().filter_map(|kind| Some((kind.as_of, kind.known(now)?.0)));
        known.max().map(|(_, median)| median)
    }

    /// Whether these waits are well above the usual ones. `None` if none of those is known.
    pub fn is_exceeded_by(&self, now: Moment, waits: Waits) -> Option<bool> {
        let kinds = self.0.iter().zip(waits.0).filter(|(_, (count, _))| *count > 0);
        let pairs = kinds.filter_map(|(kind, (count, sum))| Some((sum, kind.known(now)?.1 * count)));
        pairs
            .reduce(|one, other| (one.0 + other.0, one.1 + other.1))
            .map(|(waited, tolerated)| waited > tolerated)
    }
}
