//! A set of producer ids that stays small by taking in ids that were never added.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Each start of a broker is a giver of producer ids, and a client can make up any number more.
const MOST_GIVERS: usize = 16_384;
/// An entry of the map, with its share of the nodes.
const GIVER_BYTES: u64 = 20;

/// The upper half of a producer id names who gave it out, and the lower half grows with time. So the highest
/// id from each giver describes the old ids well. An id that was added is covered for ever.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ProducerIds {
    highest: BTreeMap<u32, u32>,
    /// Every id is covered whose giver is this one or an earlier one.
    all_through: Option<u32>,
}

impl ProducerIds {
    pub fn add(&mut self, producer: i64) {
        self.raise((producer >> 32) as u32, producer as u32);
    }

    pub fn add_all(&mut self, other: Self) {
        self.all_through = self.all_through.max(other.all_through);
        other.highest.into_iter().for_each(|(giver, number)| self.raise(giver, number));
    }

    pub fn covers(&self, producer: i64) -> bool {
        let giver = (producer >> 32) as u32;
        Some(giver) <= self.all_through
            || self.highest.get(&giver).is_some_and(|&highest| producer as u32 <= highest)
    }

    pub fn bytes(&self) -> u64 {
        self.highest.len() as u64 * GIVER_BYTES
    }

    /// Halves the memory, by covering everything from the earlier half of the givers.
    pub fn coarsen(&mut self) {
        for _ in 0..self.highest.len().div_ceil(2) {
            self.all_through = self.all_through.max(self.highest.pop_first().map(|(giver, _)| giver));
        }
    }

    fn raise(&mut self, giver: u32, number: u32) {
        let highest = self.highest.entry(giver).or_default();
        *highest = number.max(*highest);
        if self.highest.len() > MOST_GIVERS {
            self.coarsen();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No budget is at work here, so this is the limit that holds however much memory there is.
    #[test]
    fn ids_of_any_number_of_givers_take_bounded_room_and_stay_covered() {
        let (mut ids, givers) = (ProducerIds::default(), 1..150_000);
        let id = |giver: i64| giver << 32 | 7;
        givers.clone().for_each(|giver| ids.add(id(giver)));
        assert!(ids.highest.len() <= MOST_GIVERS);
        assert!(!ids.covers(id(givers.end)));
        assert!(givers.into_iter().all(|giver| ids.covers(id(giver))));
    }
}
