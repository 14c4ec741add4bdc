//! Suspicions on their way to the voters. The first leaves at once; a rack's worth leaves in a few datagrams.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_base::{BrokerId, Moment};

use crate::message::IDS_PER_MESSAGE;
use crate::timing::{BEAT, ms};

/// How soon the same broker may be named again.
const REPEAT: Duration = ms(200);

#[derive(Default)]
pub struct Hints {
    waiting: BTreeSet<BrokerId>,
    named: BTreeMap<BrokerId, Moment>,
    not_before: Moment,
}

impl Hints {
    pub fn add(&mut self, now: Moment, id: BrokerId) {
        self.named.retain(|_, &mut at| now - at < REPEAT);
        if let Entry::Vacant(unnamed) = self.named.entry(id) {
            unnamed.insert(now);
            self.waiting.insert(id);
        }
    }

    pub fn take(&mut self, now: Moment) -> Option<Vec<BrokerId>> {
        self.deadline().filter(|&due| due <= now)?;
        self.not_before = now + BEAT;
        Some(std::iter::from_fn(|| self.waiting.pop_first()).take(IDS_PER_MESSAGE).collect())
    }

    pub fn deadline(&self) -> Option<Moment> {
        (!self.waiting.is_empty()).then_some(self.not_before)
    }
}
