//! One monitor's watch on a rack as a whole.
//!
//! One sentinel a beat, taken in turn, shows that the rack has power, and in time visits every broker.
//! When the sentinels stop answering, the monitor asks the whole rack at once.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Moment};

use crate::message::RackGrade;
use crate::round_trip::Smoothed;
use crate::timing::{BEAT, KNOCKS_TO_BE_SURE, is_due, ms};
use crate::watch::Watch;

#[derive(Default)]
pub struct Rack {
    /// The live ones other than us, by id.
    pub members: Vec<BrokerId>,
    /// Whether silence could be read as a loss of power: it is not ours, and has several machines.
    pub can_go_dark: bool,
    pub round_trip: Smoothed,
    turn: usize,
    sentinel_asked: Option<Moment>,
    /// The first question since any of its brokers last answered, and the number of sentinels asked since.
    unanswered: Option<(Moment, u32)>,
}

impl Rack {
    pub fn starting_at(turn: usize) -> Self {
        Self { turn, ..Self::default() }
    }

    pub fn close_question(&mut self) {
        self.unanswered = None;
    }

    pub fn excuse(&mut self, now: Moment, blind: Duration) {
        self.unanswered = self.unanswered.map(|(since, asked)| ((since + blind).min(now), asked));
    }

    /// Whom to ask on this beat.
    pub fn take_sentinels(&mut self, now: Moment) -> &[BrokerId] {
        let size = self.members.len();
        let gap = if self.can_go_dark { Duration::ZERO } else { ms(1000) / size.max(1) as u32 };
        if size == 0 || !is_due(self.sentinel_asked, gap, now) {
            return &[];
        }
        self.sentinel_asked = Some(now);
        if self.is_quiet(now) {
            return &self.members;
        }
        let (since, asked) = self.unanswered.unwrap_or((now, 0));
        self.unanswered = Some((since, asked.saturating_add(1)));
        self.turn = (self.turn + 1) % size;
        &self.members[self.turn..=self.turn]
    }

    fn is_quiet(&self, now: Moment) -> bool {
        self.unanswered
            .is_some_and(|(since, asked)| asked >= 2 && now - since >= BEAT + self.round_trip.bound())
    }

    pub fn grade(
        &self,
        now: Moment,
        wait: Duration,
        longest_trip: Duration,
        watches: &BTreeMap<BrokerId, Watch>,
    ) -> Option<RackGrade> {
        let (since, _) = self.unanswered.filter(|_| self.can_go_dark && self.is_quiet(now))?;
        let wait = wait + self.round_trip.bound().max(longest_trip);
        let (mut shortest, mut knocks) = (Duration::MAX, 0u32);
        for member in &self.members {
            let (ignored_for, count) = watches[member].ignored_knocks(now);
            shortest = shortest.min(ignored_for);
            knocks = knocks.saturating_add(count);
        }
        // Knocks start later than pings, so every kernel gets half of the wait.
        let is_dark = now - since >= wait && shortest >= wait / 2 && knocks >= KNOCKS_TO_BE_SURE;
        // A kernel that answers has power, and that is word against the rack's death.
        (!shortest.is_zero()).then_some(if is_dark { RackGrade::Dark } else { RackGrade::Quiet })
    }
}
