//! A table by producer id.
//!
//! Clients choose the ids, so the hash has a secret key. That is the one thing here which a simulator's seed does not
//! decide, and nothing can depend on it, since whatever goes through the table does so in the order of the ids.

use std::collections::HashMap;

use serde::{Deserialize, Serialize, Serializer};

#[derive(Clone, Default, Deserialize)]
#[serde(transparent)]
pub(super) struct ByProducer<T>(HashMap<i64, T>);

impl<T: Default> ByProducer<T> {
    pub fn get_or_default(&mut self, id: i64) -> &mut T {
        self.0.entry(id).or_default()
    }
}

impl<T> ByProducer<T> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, id: &i64) -> Option<&T> {
        self.0.get(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (i64, &T)> {
        let mut all = Vec::from_iter(self.0.iter().map(|(&id, it)| (id, it)));
        all.sort_unstable_by_key(|&(id, _)| id);
        all.into_iter()
    }

    /// Only for sums and the like, since the order differs from run to run.
    pub fn unordered(&self) -> impl Iterator<Item = (i64, &T)> {
        self.0.iter().map(|(&id, it)| (id, it))
    }

    /// Returns them in the order of their ids.
    pub fn remove_if(&mut self, goes: impl Fn(i64, &mut T) -> bool) -> Vec<(i64, T)> {
        let mut gone = Vec::from_iter(self.0.extract_if(|&id, it| goes(id, it)));
        gone.sort_unstable_by_key(|&(id, _)| id);
        self.0.shrink_to(self.0.len() / 2 * 3);
        gone
    }
}

impl<T> FromIterator<(i64, T)> for ByProducer<T> {
    fn from_iter<I: IntoIterator<Item = (i64, T)>>(entries: I) -> Self {
        Self(HashMap::from_iter(entries))
    }
}

impl<T: Serialize> Serialize for ByProducer<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use shoal_base::encode;

    use super::*;

    #[test]
    fn no_two_tables_are_laid_out_alike_yet_all_are_stored_as_a_b_tree_was() {
        let entries = || (0..100).map(|id| (id << 32, id));
        let [one, other] = [(); 2].map(|()| ByProducer::from_iter(entries()));
        assert!(one.unordered().ne(other.unordered()));
        assert_eq!(encode(&one), encode(&BTreeMap::from_iter(entries())));
    }
}
