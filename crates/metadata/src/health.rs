//! The one record of each broker's health, and what a broker may be given on account of it.
//!
//! The detectors find, the controller writes the record, and everybody else only reads it. `docs/internals/broker-states.md`
//! describes the same states for operators.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, HoldDown, Lag, Work};

use crate::{Broker, Image};

/// For how long a broker that has been demoted gets no new work once it serves again.
const HOLD_DOWN: HoldDown = HoldDown::of_millis(2_500, 4 * 3_600_000);
/// A broker's lapses are forgiven once it has been fit for all work for this long.
const FORGIVEN_AFTER: Duration = Duration::from_mins(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BrokerState {
    #[default]
    Serving,
    /// Its disk is full. It serves what nobody else can, but is given nothing.
    Full,
    /// Found dead, stuck or unreachable. It may ask to return.
    Fenced,
    /// Has handed over in order to exit. Only a new registration brings it back.
    Stopped,
    /// It answers, but does not get this work done. It leads, and is in an ISR, only where no other broker can
    /// take its place. It goes on copying, and may ask to return.
    Demoted(Work),
    /// It keeps writers waiting, so it is only in the ISRs that need it. It still leads, as this may be a stall.
    Lagging(Lag),
    /// It has lagged for longer than a stall lasts, and has been demoted for that.
    Slow(Lag),
}

impl BrokerState {
    pub fn is_live(self) -> bool {
        !matches!(self, Self::Fenced | Self::Stopped)
    }

    pub fn is_demoted(self) -> bool {
        matches!(self, Self::Demoted(_) | Self::Slow(_))
    }

    /// Whether it may be unable to say what it holds, so that an operator may give it up.
    pub fn is_absent(self) -> bool {
        !self.is_live() || self.is_demoted()
    }

    /// What its peers found, if all that ails the broker is that it is slower than they are.
    pub fn lag(self) -> Option<Lag> {
        match self {
            Self::Lagging(lag) | Self::Slow(lag) => Some(lag),
            _ => None,
        }
    }

    /// Whether it is live, but so slow that it belongs only in an ISR that cannot do without it.
    pub fn is_sidelined(self) -> bool {
        self.is_demoted() || self.lag().is_some()
    }

    /// Whether the broker can do its part in a write, as far as the record says.
    pub fn can_store_writes(self) -> bool {
        match self {
            Self::Demoted(work) => !work.holds_up_writes(),
            broker_state => broker_state.is_live(),
        }
    }

    /// Whether a demotion for this work would be news. A second one is, if it says that writes are now held up.
    pub fn can_be_demoted_for(self, work: Work) -> bool {
        match self {
            Self::Full => !Self::Demoted(work).can_become_full(),
            Self::Demoted(_) => self.can_store_writes() && work.holds_up_writes(),
            broker_state => broker_state.is_live(),
        }
    }

    /// Whether a full disk would be news. It is graver than any slowness that stops no write.
    pub fn can_become_full(self) -> bool {
        self.lag().is_some() || matches!(self, Self::Serving | Self::Demoted(Work::Reads | Work::Segments))
    }

    fn is_lapse(self) -> bool {
        self == Self::Fenced || self.is_demoted()
    }
}

/// It outlasts any controller, and starts afresh when the broker restarts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BrokerHealth {
    pub broker_state: BrokerState,
    /// In words, why it is out of service or held down. It is empty while all is well.
    pub cause: String,
    /// The [age of the cluster](crate::AgeClock) at the last change. All waits count from here.
    pub since: Duration,
    /// The date of that change, for people.
    pub since_unix_ms: i64,
    /// How often it has been fenced or demoted lately. Each lapse doubles its probation, and its hold-down twice.
    pub lapses: u32,
    /// It must serve for this long without a break before it gets new work. Zero once it has.
    pub hold_down: Duration,
}

impl BrokerHealth {
    /// The record that follows this one if the broker's state changes at that `age` of the cluster.
    pub fn changed_to(&self, broker_state: BrokerState, age: Duration) -> Self {
        let mut next = Self { broker_state, since: age, ..self.clone() };
        let is_fit = self.broker_state == BrokerState::Serving && self.hold_down.is_zero();
        if is_fit && age >= self.since + FORGIVEN_AFTER {
            next.lapses = 0;
        }
        next.count_lapses(
            u32::from(broker_state.is_lapse() && !self.broker_state.is_lapse()),
            broker_state.is_demoted(),
        );
        next
    }

    /// Counts so many more lapses, and if it is to be `held_down`, makes that wait fit their number.
    pub fn count_lapses(&mut self, more: u32, held_down: bool) {
        self.lapses = self.lapses.saturating_add(more);
        if held_down {
            self.hold_down =
                self.hold_down.max(HOLD_DOWN.after(self.lapses.saturating_sub(1).saturating_mul(2)));
        }
    }

    /// For how long the detectors must find the broker well before it serves again. These waits stay short, because
    /// it holds a third copy, and may be a partition's only one by then. The hold-down is the long one.
    pub fn probation(&self) -> Duration {
        let wait = match self.broker_state {
            BrokerState::Fenced => HoldDown::of_millis(500, 8_000),
            BrokerState::Demoted(_) => HoldDown::of_millis(2_000, 8_000),
            BrokerState::Lagging(_) | BrokerState::Slow(_) => HoldDown::of_millis(2_000, 16_000),
            BrokerState::Serving | BrokerState::Full | BrokerState::Stopped => return Duration::ZERO,
        };
        wait.after(self.lapses.saturating_sub(1))
    }
}

/// A record without a past.
impl From<BrokerState> for Box<BrokerHealth> {
    fn from(broker_state: BrokerState) -> Self {
        Self::new(BrokerHealth { broker_state, ..BrokerHealth::default() })
    }
}

/// How far a broker can be relied on, from the least to the most. Where any live broker will do, the fittest is chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    Down,
    Stalled,
    Full,
    Slow,
    Lagging,
    /// Or in maintenance.
    Draining,
    HeldDown,
    Fit,
}

/// What a broker may be given, or allowed to keep.
#[derive(Clone, Copy)]
pub enum Task {
    /// To be waited for by writes, if a partition needs it for its minimum of copies.
    StoreWrites,
    /// To keep its leaderships, and to take over those of a broker that may not.
    Lead,
    /// To be in every ISR that it has caught up with.
    StayInSync,
    /// To fill a gap that a lost or drained broker has left, as a replica or as a voter.
    FillGap,
    /// To be given what could as well stay elsewhere: a new partition, its leaderships back, or a share of the load.
    TakeOnWork,
}

impl Fitness {
    pub fn may(self, task: Task) -> bool {
        self >= match task {
            Task::StoreWrites => Self::Slow,
            Task::Lead => Self::Lagging,
            Task::StayInSync => Self::Draining,
            Task::FillGap => Self::HeldDown,
            Task::TakeOnWork => Self::Fit,
        }
    }
}

impl Broker {
    pub fn fitness(&self) -> Fitness {
        match self.health.broker_state {
            BrokerState::Fenced | BrokerState::Stopped => Fitness::Down,
            BrokerState::Demoted(_) => Fitness::Stalled,
            BrokerState::Full => Fitness::Full,
            BrokerState::Slow(_) => Fitness::Slow,
            BrokerState::Lagging(_) => Fitness::Lagging,
            BrokerState::Serving if self.draining || self.in_maintenance => Fitness::Draining,
            BrokerState::Serving if !self.health.hold_down.is_zero() => Fitness::HeldDown,
            BrokerState::Serving => Fitness::Fit,
        }
    }

    pub fn may(&self, task: Task) -> bool {
        self.fitness().may(task)
    }
}

impl Image {
    /// `None` for a broker that is not on record.
    pub fn broker_state(&self, id: BrokerId) -> Option<BrokerState> {
        self.broker(id).map(|broker| broker.health.broker_state)
    }

    /// How many brokers may be sidelined before no further one is for being slower than its peers: two and a
    /// twentieth of the live brokers, but never more than a third.
    pub fn most_sidelined(&self) -> usize {
        let live = self.brokers().filter(|broker| broker.is_live()).count();
        (2 + live / 20).min(live / 3)
    }
}

/// What the controller has lately spent on reactions that are only for speed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Budget {
    /// In parts of [`Self::WHOLE`].
    pub spent: u32,
    /// The age of the cluster up to which it has been refilled.
    pub refilled: Duration,
    /// A reaction has been refused, and all are until half of the budget is back.
    pub is_paused: bool,
}

impl Budget {
    pub const WHOLE: u32 = 1_000_000;

    pub fn spent_percent(self) -> u32 {
        self.spent.div_ceil(Self::WHOLE / 100)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It may be a partition's only replica, and a leader is promised within 15 s.
    #[test]
    fn a_fenced_brokers_probation_stays_short_however_often_it_lapses() {
        for lapses in [1, 7, 100, u32::MAX] {
            let health =
                BrokerHealth { broker_state: BrokerState::Fenced, lapses, ..BrokerHealth::default() };
            assert!(health.probation() <= Duration::from_secs(8), "{health:?}");
        }
    }
}
