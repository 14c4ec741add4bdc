//! A map by producer id, in which the place of an entry is known without reading anything. So many can be fetched at once.
//!
//! Clients choose the ids, and can make them collide in any table that every run lays out alike. So an entry lies within a
//! few places of its own, or else in a B-tree. It is stored as a `BTreeMap` is. See journal/less-for-each-message.md.

use std::collections::BTreeMap;
use std::{iter, mem};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use shoal_base::prefetch;

const PROBES: usize = 8;
const LEAST_PLACES: usize = 4;

#[derive(Clone)]
pub(super) struct ProducerTable<V> {
    /// Between half and three quarters are taken. None is ever freed, except by building the table anew.
    places: Vec<Option<(i64, V)>>,
    /// Those whose places were all taken.
    overflow: BTreeMap<i64, V>,
    len: usize,
}

impl<V> ProducerTable<V> {
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    fn home(&self, id: i64) -> usize {
        let mixed = id.cast_unsigned().wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from(mixed) * self.places.len() as u128) >> 64) as usize
    }

    /// The place that the id has, or would get.
    fn find(&self, id: i64) -> Option<usize> {
        let mut at = self.home(id);
        for _ in 0..PROBES {
            if self.places.get(at)?.as_ref().is_none_or(|(taken_by, _)| *taken_by == id) {
                return Some(at);
            }
            at = if at + 1 == self.places.len() { 0 } else { at + 1 };
        }
        None
    }

    pub fn prefetch(&self, id: i64) {
        prefetch(self.places.as_ptr().wrapping_add(self.home(id)).cast(), size_of::<(i64, V)>());
    }

    pub fn get(&self, id: i64) -> Option<&V> {
        match self.find(id) {
            Some(at) => self.places[at].as_ref().map(|(_, value)| value),
            None => self.overflow.get(&id),
        }
    }

    pub fn get_or_insert(&mut self, id: i64, new: impl FnOnce() -> V) -> &mut V {
        if self.len >= self.places.len() / 4 * 3 && self.get(id).is_none() {
            self.retain(|_, _| true);
        }
        self.get_or_put(id, new)
    }

    fn get_or_put(&mut self, id: i64, new: impl FnOnce() -> V) -> &mut V {
        let place = self.find(id);
        let new = || {
            self.len += 1;
            new()
        };
        match place {
            Some(at) => &mut self.places[at].get_or_insert_with(|| (id, new())).1,
            None => self.overflow.entry(id).or_insert_with(new),
        }
    }

    /// In no order.
    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.places.iter().flatten().map(|(_, value)| value).chain(self.overflow.values())
    }

    /// In the order of their ids.
    pub fn sorted(&self) -> impl ExactSizeIterator<Item = (i64, &V)> {
        let placed = self.places.iter().flatten().map(|(id, value)| (*id, value));
        let mut all = Vec::from_iter(placed.chain(self.overflow.iter().map(|(id, value)| (*id, value))));
        all.sort_unstable_by_key(|&(id, _)| id);
        all.into_iter()
    }

    /// Builds the table anew, with room for half as many again.
    pub fn retain(&mut self, mut keeps: impl FnMut(i64, &mut V) -> bool) {
        let Self { places, overflow, .. } = mem::take(self);
        let all = places.into_iter().flatten().chain(overflow);
        *self = all.filter_map(|(id, mut value)| keeps(id, &mut value).then_some((id, value))).collect();
    }
}

impl<V> Default for ProducerTable<V> {
    fn default() -> Self {
        Self { places: Vec::new(), overflow: BTreeMap::new(), len: 0 }
    }
}

impl<V> FromIterator<(i64, V)> for ProducerTable<V> {
    fn from_iter<I: IntoIterator<Item = (i64, V)>>(entries: I) -> Self {
        let entries = Vec::from_iter(entries);
        let places = iter::repeat_with(|| None).take(2 * entries.len() + LEAST_PLACES).collect();
        let mut table = Self { places, ..Self::default() };
        entries.into_iter().for_each(|(id, value)| _ = table.get_or_put(id, || value));
        table
    }
}

impl<V: Serialize> Serialize for ProducerTable<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.sorted())
    }
}

impl<'de, V: Deserialize<'de>> Deserialize<'de> for ProducerTable<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(BTreeMap::deserialize(deserializer)?.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Times this, small numbers all have the first place as their own.
    const UNMIXING: i64 = 0xf1de_83e1_9937_733d_u64.cast_signed();

    #[test]
    fn ids_that_collide_take_only_a_few_places_and_the_rest_lie_in_the_b_tree() {
        let mut table = ProducerTable::default();
        (0..100_000_i64).for_each(|n| _ = table.get_or_insert(n.wrapping_mul(UNMIXING), || n));
        assert_eq!((table.places.iter().flatten().count(), table.overflow.len()), (PROBES, 100_000 - PROBES));
    }

    #[test]
    fn it_is_a_map_with_the_bytes_of_a_b_tree_whatever_the_ids() {
        for step in [1, 1 << 40, UNMIXING] {
            let (mut table, mut twin) = (ProducerTable::default(), BTreeMap::new());
            for id in (0..6000_i64).map(|n| (n % 3000).wrapping_mul(step)) {
                assert_eq!(table.get(id), twin.get(&id));
                *table.get_or_insert(id, || id) ^= 1;
                *twin.entry(id).or_insert(id) ^= 1;
            }
            table.retain(|id, _| id % 3 != 0);
            twin.retain(|id, _| id % 3 != 0);
            let bytes = shoal_base::encode(&table);
            assert_eq!(bytes, shoal_base::encode(&twin));
            let read: ProducerTable<i64> = shoal_base::decode(&bytes).unwrap();
            assert!(twin.iter().all(|(&id, value)| read.get(id) == Some(value)) && read.len == twin.len());
        }
    }
}
