//! When things happened in this term. The image has no clock, and patience needs one.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, Moment};
use shoal_metadata::{Image, Record};

/// For how long a broker that resigned is a second choice as leader.
const SHUNNED_FOR: Duration = Duration::from_secs(30);
/// Long enough for every broker to have either registered again or been fenced.
const BLACKOUT_LASTS: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct History {
    pub me: BrokerId,
    term_began: Moment,
    duty_changed: FxHashMap<BrokerId, Moment>,
    resigned: FxHashMap<BrokerId, Moment>,
    /// A controller that is elected before it has registered its restart has come out of a blackout.
    blackout_ended: Option<Moment>,
}

impl History {
    pub fn new(me: BrokerId, term_began: Moment) -> Self {
        let (duty_changed, resigned) = Default::default();
        Self { me, term_began, duty_changed, resigned, blackout_ended: None }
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
            Record::DutyChanged(broker, _) => _ = self.duty_changed.insert(*broker, now),
            Record::BrokerRemoved(broker) => {
                self.duty_changed.remove(broker);
                self.resigned.remove(broker);
            }
            _ => {}
        }
    }

    pub fn observe_resignation(&mut self, now: Moment, broker: BrokerId) {
        self.resigned.insert(broker, now);
    }

    /// Since when the broker's duty is known to have been what it is.
    pub fn unchanged_since(&self, broker: BrokerId) -> Moment {
        self.duty_changed.get(&broker).copied().unwrap_or(self.term_began)
    }

    pub fn shunned_until(&self, broker: BrokerId) -> Moment {
        self.resigned.get(&broker).map_or(Moment::START, |&at| at + SHUNNED_FOR)
    }

    /// Whether brokers that the image calls live have likely been down, and may never be back.
    pub fn is_after_blackout(&self, now: Moment) -> bool {
        self.blackout_ended.is_some_and(|at| now - at < BLACKOUT_LASTS)
    }
}
