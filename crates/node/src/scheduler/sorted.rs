//! An ordered set that is quick while its items mostly come and go in their order, as those of a queue do.

use std::collections::{BTreeSet, VecDeque};

/// This bounds what is moved when an item leaves from the middle.
const LONGEST_RUN: usize = 2048;

#[derive(Default)]
pub struct Sorted<T> {
    /// Ascending.
    run: VecDeque<T>,
    others: BTreeSet<T>,
}

impl<T: Ord> Sorted<T> {
    pub fn len(&self) -> usize {
        self.run.len() + self.others.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn first(&self) -> Option<&T> {
        self.run.front().into_iter().chain(self.others.first()).min()
    }

    /// It must not be there yet.
    pub fn insert(&mut self, item: T) {
        if self.run.len() < LONGEST_RUN && self.run.back().is_none_or(|last| *last < item) {
            self.run.push_back(item);
        } else {
            self.others.insert(item);
        }
    }

    /// It must be there.
    pub fn remove(&mut self, item: &T) {
        if self.run.pop_front_if(|first| first == item).is_none() && !self.others.remove(item) {
            self.run.remove(self.run.binary_search(item).expect("it is there"));
        }
    }
}
