//! The networks from which somebody has lately given a wrong password, or has left without hearing the verdict on one.
//!
//! Leaving counts as guessing, because a password that has fitted before is accepted at once: silence is an answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{Moment, Network};

const SUSPECT_FOR: Duration = Duration::from_secs(60);
const MOST_SUSPECTS: usize = 1 << 16;

#[derive(Default)]
pub struct Suspects {
    until: BTreeMap<Network, Moment>,
    /// The same, soonest first.
    order: BTreeSet<(Moment, Network)>,
}

impl Suspects {
    pub fn contains(&self, now: Moment, network: Network) -> bool {
        self.until.get(&network).is_some_and(|&until| now < until)
    }

    pub fn add(&mut self, now: Moment, network: Network) {
        if let Some(before) = self.until.insert(network, now + SUSPECT_FOR) {
            self.order.remove(&(before, network));
        }
        self.order.insert((now + SUSPECT_FOR, network));
        while let Some(&(until, oldest)) = self.order.first()
            && (until <= now || self.order.len() > MOST_SUSPECTS)
        {
            self.order.pop_first();
            self.until.remove(&oldest);
        }
    }
}
