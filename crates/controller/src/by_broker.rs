//! A map for passes over all partitions, each of which asks about a broker hundreds of thousands of times.

use rustc_hash::FxHashMap;
use shoal_base::BrokerId;

/// Ids below this, as nearly all are, need no hash.
const LOW_IDS: usize = 1 << 14;

#[derive(Clone)]
pub struct ByBroker<T> {
    low: Vec<Option<T>>,
    high: FxHashMap<BrokerId, Option<T>>,
}

impl<T> Default for ByBroker<T> {
    fn default() -> Self {
        Self { low: Vec::new(), high: FxHashMap::default() }
    }
}

impl<T: Copy> ByBroker<T> {
    #[inline]
    pub fn get(&self, id: BrokerId) -> Option<T> {
        *self.low.get(id.0 as usize).or_else(|| self.high.get(&id))?
    }

    pub fn slot(&mut self, id: BrokerId) -> &mut Option<T> {
        match id.0 as usize {
            at @ ..LOW_IDS => {
                self.low.resize(self.low.len().max(at + 1), None);
                &mut self.low[at]
            }
            _ => self.high.entry(id).or_default(),
        }
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.low.iter().chain(self.high.values()).flatten()
    }
}

impl<T: Copy> FromIterator<(BrokerId, T)> for ByBroker<T> {
    fn from_iter<I: IntoIterator<Item = (BrokerId, T)>>(pairs: I) -> Self {
        let mut map = Self::default();
        pairs.into_iter().for_each(|(id, value)| *map.slot(id) = Some(value));
        map
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_id_has_its_own_slot() {
        let ids = [i32::MAX, 7, 0, LOW_IDS as i32, LOW_IDS as i32 - 1, -1];
        let map = ByBroker::from_iter(ids.map(|id| (BrokerId(id), id)));
        assert_eq!(ids.map(|id| map.get(BrokerId(id))), ids.map(Some));
        assert_eq!((map.get(BrokerId(3)), map.get(BrokerId(1 << 20)), map.values().count()), (None, None, 6));
    }
}
