//! How far apart one consumer's small responses are sent (`journal/packets-follow-records.md`).
//!
//! A consumer that keeps up asks again at once, so its packets grow to fill whatever network there is, and writes queue behind
//! them. The time until it asks again shows such a queue, as far as it exceeds the shortest ever seen. The rest between
//! responses is a multiple of that, so the queue stays a small part of the rest.

use std::time::Duration;

use shoal_base::{Moment, mark};

use crate::data::Trickles;

/// Less lateness shows no queue. It may be the consumer's work. Nor do two of the broker's own turns.
const USUAL_LATENESS: Duration = Duration::from_millis(5);
/// The rest grows at once to this many times the queueing, and shrinks by the factor below with each fetch.
const TIMES_THE_QUEUEING: u32 = 32;
const STEP_DOWN: f64 = 0.9;

#[derive(Default)]
pub(super) struct Trickle {
    /// When it was last answered, and whether that was with a trickle of records.
    answered: Option<(Moment, bool)>,
    quickest_return: Option<Duration>,
    /// How much longer than that it took last time.
    lateness: Duration,
    rest: Duration,
}

impl Trickle {
    pub fn note_answer(&mut self, now: Moment, is_trickle: bool) {
        self.answered = Some((now, is_trickle));
    }

    /// A fetch has come. Returns until when it rests.
    pub fn note_fetch(&mut self, now: Moment, Trickles { least, most }: Trickles) -> Moment {
        let Some((at, was_trickle)) = self.answered.take() else { return Moment::START };
        let took = now - at;
        let lateness =
            took - *self.quickest_return.insert(self.quickest_return.map_or(took, |it| it.min(took)));
        // One late return may be a pause of the consumer's.
        let queueing = lateness
            .min(std::mem::replace(&mut self.lateness, lateness))
            .saturating_sub(USUAL_LATENESS.max(least / 2));
        self.rest = (queueing * TIMES_THE_QUEUEING).max(self.rest.mul_f64(STEP_DOWN)).min(most);
        mark!("api: trickles are further apart, since their consumer is late", if was_trickle && self.rest > least);
        if was_trickle { at + self.rest.max(least) } else { Moment::START }
    }
}
