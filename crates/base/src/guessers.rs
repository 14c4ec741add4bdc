//! Who has lately given a wrong password, or has left without hearing the verdict on one.
//!
//! Leaving counts as guessing, because a password that has fitted before is accepted at once: silence is an answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{Moment, Network};

const REMEMBERED_FOR: Duration = Duration::from_secs(60);
const MOST_GUESSERS: usize = 1 << 16;

pub struct Guessers<Who = Network> {
    until: BTreeMap<Who, Moment>,
    /// The same, soonest first.
    order: BTreeSet<(Moment, Who)>,
}

impl<Who> Default for Guessers<Who> {
    fn default() -> Self {
        Self { until: BTreeMap::new(), order: BTreeSet::new() }
    }
}

impl<Who: Copy + Ord> Guessers<Who> {
    pub fn contains(&self, now: Moment, who: Who) -> bool {
        self.until.get(&who).is_some_and(|&until| now < until)
    }

    pub fn add(&mut self, now: Moment, who: Who) {
        if let Some(before) = self.until.insert(who, now + REMEMBERED_FOR) {
            self.order.remove(&(before, who));
        }
        self.order.insert((now + REMEMBERED_FOR, who));
        while let Some(&(until, oldest)) = self.order.first()
            && (until <= now || self.order.len() > MOST_GUESSERS)
        {
            self.order.pop_first();
            self.until.remove(&oldest);
        }
    }
}
