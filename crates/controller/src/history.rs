//! When things happened in this term. The image has no clock, and patience needs one.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, Moment, Work, mark};
use shoal_metadata::{Duty, Image, Record};

/// For how long a broker that resigned is a second choice as leader.
const SHUNNED_FOR: Duration = Duration::from_secs(30);
/// The same for a broker that has returned from a demotion. It is four times as long after each relapse,
/// up to 17 minutes.
const SHUNNED_AFTER_DEMOTION: Duration = Duration::from_secs(4);
const LONGEST_SHUNNING: Duration = Duration::from_secs(1024);
/// Slowness comes and goes more than a stall does, so its first wait is longer. If the broker was well soon after it
/// was relieved, its work may be what ails it, and its recovery proves little. Then the wait is longer still.
const SHUNNED_AFTER_SLOWNESS: Duration = Duration::from_secs(10);
const SHUNNED_IF_CURED_BY_RELIEF: Duration = Duration::from_secs(40);
const CURED_BY_RELIEF: Duration = Duration::from_secs(30);
const RELAPSES_FORGOTTEN: Duration = Duration::from_secs(3600);
/// Long enough for every broker to have either registered again or been fenced.
const BLACKOUT_LASTS: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct History {
    pub me: BrokerId,
    term_began: Moment,
    duty_changed: FxHashMap<BrokerId, Moment>,
    resigned: FxHashMap<BrokerId, Moment>,
    /// When each broker's last demotion ended, and for how long it is shunned from then.
    reinstated: FxHashMap<BrokerId, (Moment, Duration)>,
    /// A controller that is elected before it has registered its restart has come out of a blackout.
    blackout_ended: Option<Moment>,
}

impl History {
    pub fn new(me: BrokerId, term_began: Moment) -> Self {
        let (duty_changed, resigned, reinstated) = Default::default();
        Self { me, term_began, duty_changed, resigned, reinstated, blackout_ended: None }
    }

    /// `before` does not hold the record yet.
    pub fn observe(&mut self, now: Moment, before: &Image, record: &Record) {
        match record {
            Record::BrokerRegistered(registration) => {
                self.duty_changed.insert(registration.id, now);
                if registration.id == self.me && before.broker(self.me).is_some() {
                    self.blackout_ended = Some(now);
                }
            }
            Record::DutyChanged(broker, duty) => {
                let lasted = now - self.duty_changed.insert(*broker, now).unwrap_or(self.term_began);
                if let (Some(Duty::Demoted(work)), Duty::Serving) =
                    (before.broker(*broker).map(|it| it.duty), duty)
                {
                    mark!("controller: a demoted broker returns to service");
                    let recent = self.reinstated.get(broker).filter(|(at, _)| now - *at < RELAPSES_FORGOTTEN);
                    let first_wait = match work {
                        Work::Answering if lasted < CURED_BY_RELIEF => SHUNNED_IF_CURED_BY_RELIEF,
                        Work::Answering => SHUNNED_AFTER_SLOWNESS,
                        _ => SHUNNED_AFTER_DEMOTION,
                    };
                    let wait = recent.map_or(first_wait, |&(_, last_wait)| first_wait.max(4 * last_wait));
                    self.reinstated.insert(*broker, (now, wait.min(LONGEST_SHUNNING)));
                }
            }
            Record::BrokerRemoved(broker) => {
                self.duty_changed.remove(broker);
                self.resigned.remove(broker);
                self.reinstated.remove(broker);
            }
            _ => {}
        }
    }

    pub fn observe_resignation(&mut self, now: Moment, broker: BrokerId) {
        self.resigned.insert(broker, now);
    }

    pub fn term_began(&self) -> Moment {
        self.term_began
    }

    /// Since when the broker's duty is known to have been what it is.
    pub fn unchanged_since(&self, broker: BrokerId) -> Moment {
        self.duty_changed.get(&broker).copied().unwrap_or(self.term_began)
    }

    pub fn shunned_until(&self, broker: BrokerId) -> Moment {
        let resigned = self.resigned.get(&broker).map(|&at| at + SHUNNED_FOR);
        let reinstated = self.reinstated.get(&broker).map(|&(at, wait)| at + wait);
        resigned.max(reinstated).unwrap_or(Moment::START)
    }

    /// Whether brokers that the image calls live have likely been down, and may never be back.
    pub fn is_after_blackout(&self, now: Moment) -> bool {
        self.blackout_ended.is_some_and(|at| now - at < BLACKOUT_LASTS)
    }
}
