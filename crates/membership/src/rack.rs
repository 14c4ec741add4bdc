//! One monitor's watch on a rack as a whole.
//!
//! One sentinel a beat, taken in turn, shows that the rack has power, and in time visits every broker.
//! When the sentinels stop answering, the monitor asks the whole rack at once.
//!
//! On a congested network one answer can be seconds late, but seldom the answers of many machines at once. So a rack
//! that falls silent while the others are still heard is allowed only a share of that. See journal/dark-racks-under-congestion.md.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, RoundTrip};

use crate::message::RackGrade;
use crate::round_trip::{Lately, Smoothed};
use crate::timing::{BEAT, KNOCKS_TO_BE_SURE, is_due, ms};
use crate::watch::Watch;

/// A spike that a whole rack shares is remembered as about twice its lull.
const SPIKE_OVER_LULL: u32 = 3;

/// What a monitor hears of the other racks, by which it tells one rack's silence from a spike on its own link.
#[derive(Default)]
pub struct Hearing {
    /// A clock that runs only while their answers keep arriving.
    clock: Duration,
    last_answer: Moment,
    /// By that clock, the longest silence of a whole rack that ended in an answer. A spike on a rack's uplink makes one.
    lulls: Lately<Duration>,
}

impl Hearing {
    fn longest_lull(&self) -> Duration {
        self.lulls.periods[0].max(self.lulls.periods[1])
    }
}

/// The first question since any of a rack's brokers last answered.
#[derive(Clone, Copy)]
struct Question {
    since: Moment,
    /// By the clock of [`Hearing`].
    since_hearing: Duration,
    sentinels: u32,
}

#[derive(Default)]
pub struct Rack {
    /// The live ones other than us, by id.
    pub members: Vec<BrokerId>,
    pub machines: u32,
    pub is_ours: bool,
    pub round_trip: Smoothed,
    /// Of the answers that no other has overtaken. Its voters are asked most often, and are often its slowest.
    quickest_trip: Smoothed,
    turn: usize,
    sentinel_asked: Option<Moment>,
    /// When we sent the latest of the pings that it has answered.
    answered_up_to: Moment,
    unanswered: Option<Question>,
    /// For how long the others have been heard since that question, as of the last review.
    silent_alone: Duration,
    /// How much of that the network can explain.
    allowance: Duration,
    /// Single machines have had spikes far longer than any lull. Until that is seen, the next spike may be a whole rack's.
    are_spikes_single: bool,
}

impl Rack {
    pub fn starting_at(turn: usize) -> Self {
        Self { turn, ..Self::default() }
    }

    /// Whether silence could be read as a loss of power.
    fn can_go_dark(&self) -> bool {
        self.machines > 1 && !self.is_ours
    }

    /// Whether a pong is no news of a rack that has fallen silent, since it had answered later pings before that. The
    /// last words of a dead rack's slowest machines would otherwise begin its wait anew, and lengthen it.
    pub fn is_straggler(&self, pinged: Moment) -> bool {
        self.silent_alone >= BEAT * 2 && pinged + BEAT * 2 < self.answered_up_to
    }

    /// `is_timed` if neither end's process has held it up.
    pub fn handle_pong(&mut self, now: Moment, pinged: Moment, is_timed: bool, hearing: &mut Hearing) {
        if is_timed {
            self.round_trip.sample(now - pinged);
            if pinged > self.answered_up_to {
                self.quickest_trip.sample(now - pinged);
            }
        }
        self.answered_up_to = self.answered_up_to.max(pinged.min(now));
        if let Some(question) = self.unanswered.filter(|_| self.can_go_dark()) {
            let lull = hearing.lulls.at(now);
            *lull = (hearing.clock - question.since_hearing).max(*lull);
        }
        if !self.is_ours {
            hearing.clock += (now - std::mem::replace(&mut hearing.last_answer, now)).min(BEAT * 2);
        }
        self.close_question();
    }

    pub fn close_question(&mut self) {
        (self.unanswered, self.silent_alone) = (None, Duration::ZERO);
    }

    pub fn review(&mut self, hearing: &Hearing, network: RoundTrip) {
        let question = self.unanswered.filter(|_| self.can_go_dark());
        self.silent_alone = question.map_or(Duration::ZERO, |it| hearing.clock - it.since_hearing);
        if question.is_some() {
            let of_machines = self.round_trip.bound().max(network.of_a_rack()) / (self.machines - 1);
            let of_uplink = RoundTrip::of(Duration::ZERO, hearing.longest_lull()).spike;
            self.allowance = self.quickest_trip.mean.max(of_machines).max(of_uplink);
            let spike = self.round_trip.bound().saturating_sub(self.quickest_trip.bound()).max(network.spike);
            self.are_spikes_single = spike > hearing.longest_lull() * SPIKE_OVER_LULL;
        }
    }

    /// This wait and the rack's allowance, if it alone has been silent for that long.
    pub fn has_outwaited(&self, wait: Duration) -> Option<Duration> {
        Some(wait + self.allowance).filter(|&wait| self.are_spikes_single && self.silent_alone >= wait)
    }

    /// After how long a ping to any of its brokers is overdue, while it alone is quiet.
    pub fn patience(&self) -> Option<Duration> {
        (self.silent_alone >= BEAT * 2 + self.allowance).then(|| (self.allowance / 2).max(BEAT))
    }

    /// For the log, once it is found dark.
    pub fn account(&self, hearing: &Hearing) -> String {
        let (alone, allowance, lull) = (self.silent_alone, self.allowance, hearing.longest_lull());
        format!(
            "a rack has been silent for {alone:.0?} while others answered, of which the network explains {allowance:.0?}; \
             its quickest round trip is {:.0?}, and the longest lull of late was {lull:.0?}",
            self.quickest_trip.mean
        )
    }

    pub fn excuse(&mut self, now: Moment, blind: Duration) {
        self.unanswered.iter_mut().for_each(|it| it.since = (it.since + blind).min(now));
    }

    /// Whom to ask on this beat.
    pub fn take_sentinels(&mut self, now: Moment, hearing: &Hearing) -> &[BrokerId] {
        let size = self.members.len();
        let gap = if self.can_go_dark() { Duration::ZERO } else { ms(1000) / size.max(1) as u32 };
        if size == 0 || !is_due(self.sentinel_asked, gap, now) {
            return &[];
        }
        self.sentinel_asked = Some(now);
        if self.is_quiet(now) {
            return &self.members;
        }
        let first = Question { since: now, since_hearing: hearing.clock, sentinels: 0 };
        let question = self.unanswered.get_or_insert(first);
        question.sentinels = question.sentinels.saturating_add(1);
        self.turn = (self.turn + 1) % size;
        &self.members[self.turn..=self.turn]
    }

    fn is_quiet(&self, now: Moment) -> bool {
        let is_late = |since| now - since >= BEAT + self.round_trip.bound() || self.patience().is_some();
        self.unanswered.is_some_and(|it| it.sentinels >= 2 && is_late(it.since))
    }

    pub fn grade(
        &self,
        now: Moment,
        wait: Duration,
        longest_trip: Duration,
        watches: &BTreeMap<BrokerId, Watch>,
    ) -> Option<RackGrade> {
        let question = self.unanswered.filter(|_| self.can_go_dark() && self.is_quiet(now))?;
        let long_wait = wait + self.round_trip.bound().max(longest_trip);
        let waited = self.has_outwaited(wait).into_iter();
        let waited = waited.chain(Some(long_wait).filter(|&it| now - question.since >= it)).min();
        let (mut shortest, mut knocks) = (Duration::MAX, 0u32);
        for member in &self.members {
            let (ignored_for, count) = watches[member].ignored_knocks(now);
            shortest = shortest.min(ignored_for);
            knocks = knocks.saturating_add(count);
        }
        // Knocks start later than pings, so every kernel gets half of the wait.
        let is_dark = waited.is_some_and(|wait| shortest >= wait / 2) && knocks >= KNOCKS_TO_BE_SURE;
        // A kernel that answers has power, and that is word against the rack's death.
        (!shortest.is_zero()).then_some(if is_dark { RackGrade::Dark } else { RackGrade::Quiet })
    }
}
