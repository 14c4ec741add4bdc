//! Which brokers have been hot for long enough to do something about it.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use shoal_base::{BrokerId, HoldDown, Moment};
use shoal_metadata::UsageReport;

use super::load_model::{BrokerLoad, LoadModel};
use super::weight::{Measure, Weight};

/// Pressure must last for this many of the shortest periods between reports, which is 15 s.
const PATIENCE: f32 = 7.5;
/// Patience doubles with each episode, up to this many times the least. It is restored by a calm of twice its length.
const MOST_PATIENCE: u32 = 16;
/// An imbalance that could not be repaired is tried again after this long, even if nothing seems to have changed.
const ACCEPTED_FOR: Duration = Duration::from_mins(30);

#[derive(Default)]
pub struct Pressure {
    /// The brokers that every review has found hot since that time.
    since: BTreeMap<BrokerId, (Moment, Measure)>,
    last_seen: Moment,
    /// By how much brokers were still off their shares when no move helped, and when that was. Without this,
    /// noise in the reports would now and then make some move look worthwhile.
    accepted: BTreeMap<BrokerId, Weight>,
    accepted_at: Moment,
    relapses: u32,
}

impl Pressure {
    /// Returns whether some broker is hot now, after none was.
    pub fn observe(&mut self, now: Moment, load_model: &LoadModel) -> bool {
        if now - self.accepted_at > ACCEPTED_FOR {
            self.accepted.clear();
        }
        let earlier = mem::take(&mut self.since);
        for broker_load in &load_model.broker_loads {
            if let Some(measure) = broker_load.pressure(self.accepted.get(&broker_load.id).copied()) {
                self.since.insert(
                    broker_load.id,
                    (earlier.get(&broker_load.id).map_or(now, |&(since, _)| since), measure),
                );
                self.last_seen = now;
            }
        }
        if now - self.last_seen > 2 * self.patience() {
            self.relapses = 0;
        }
        earlier.is_empty() && !self.since.is_empty()
    }

    pub fn patience(&self) -> Duration {
        HoldDown { first: least_patience(), longest: least_patience() * MOST_PATIENCE }.after(self.relapses)
    }

    /// Of the brokers whose pressure has lasted, the most loaded, and the measure in which it is hot.
    pub fn worst<'a>(&self, now: Moment, load_model: &'a LoadModel) -> Option<(&'a BrokerLoad, Measure)> {
        let lasting = load_model.broker_loads.iter().filter_map(|broker_load| {
            let &(since, measure) = self.since.get(&broker_load.id)?;
            (now - since >= self.patience()).then_some((broker_load, measure))
        });
        lasting.max_by_key(|&(broker_load, measure)| {
            (measure.is_of_leaders(), (100.0 * broker_load.load[measure] / measure.noticeable()) as u64)
        })
    }

    /// Whether a broker has come under lasting pressure after this time, so that the load must have changed.
    pub fn has_shifted(&self, now: Moment, after: Moment) -> bool {
        self.since.values().any(|&(since, _)| since > after && now - since >= least_patience())
    }

    /// An episode has made its first move. If pressure is soon back, moving did not pay, and should be rarer.
    pub fn grow_patient(&mut self) {
        self.relapses += 1;
    }

    /// No move helps, so the pressure that remains counts again only once it has changed.
    pub fn accept(&mut self, now: Moment, load_model: &LoadModel) {
        let excess = |broker_load: &BrokerLoad| {
            (broker_load.id, Weight::from_fn(|measure| broker_load.excess(measure)))
        };
        self.accepted = load_model.broker_loads.iter().map(excess).collect();
        self.accepted_at = now;
    }

    /// Something has changed that may make new moves possible.
    pub fn accept_nothing(&mut self) {
        self.accepted.clear();
    }

    /// Pressure has to last all over again.
    pub fn restart(&mut self) {
        self.since.clear();
    }
}

fn least_patience() -> Duration {
    UsageReport::SHORTEST_PERIOD.get().mul_f32(PATIENCE)
}
