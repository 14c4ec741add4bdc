//! A map of bounded size, for what may be forgotten.

use std::collections::BTreeMap;
use std::mem;

/// Keeps at least the `LEAST` keys that were inserted last, and at most twice as many.
pub struct Recent<K, V, const LEAST: usize> {
    newer: BTreeMap<K, V>,
    older: BTreeMap<K, V>,
}

impl<K, V, const LEAST: usize> Default for Recent<K, V, LEAST> {
    fn default() -> Self {
        Self { newer: BTreeMap::new(), older: BTreeMap::new() }
    }
}

impl<K: Ord, V, const LEAST: usize> Recent<K, V, LEAST> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.newer.get(key).or_else(|| self.older.get(key))
    }

    pub fn insert(&mut self, key: K, value: V) {
        if self.newer.len() == LEAST {
            self.older = mem::take(&mut self.newer);
        }
        self.newer.insert(key, value);
    }
}
