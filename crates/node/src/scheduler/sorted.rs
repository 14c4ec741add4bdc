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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_the_order_of_a_plain_set_with_stragglers_and_beyond_the_longest_run() {
        let (mut sorted, mut plain) = (Sorted::default(), BTreeSet::new());
        for step in 0..6 * LONGEST_RUN {
            let item = if step % 5 == 0 { (step * 7919 % (step + 1) / 2, step) } else { (step, step) };
            sorted.insert(item);
            plain.insert(item);
            let leaving = match step % 7 {
                0 => plain.first(),
                3 => plain.range((step * 31 % 97 * step / 97, 0)..).next(),
                _ => None,
            };
            if let Some(&item) = leaving {
                sorted.remove(&item);
                plain.remove(&item);
            }
            assert_eq!((sorted.first(), sorted.len()), (plain.first(), plain.len()));
            assert!(sorted.run.len() <= LONGEST_RUN);
        }
        while let Some(first) = plain.pop_first() {
            assert_eq!(sorted.first(), Some(&first));
            sorted.remove(&first);
        }
        assert!(sorted.is_empty());
    }
}
