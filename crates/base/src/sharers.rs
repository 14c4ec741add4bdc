//! A budget of the whole broker is divided among the deciders that use it now, so that one alone has all of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use crate::Decider;

/// Which deciders use one budget. Its clones are the same.
#[derive(Clone, Default)]
pub struct Sharers(Arc<AtomicU32>);

impl Sharers {
    /// Returns into how many shares the budget falls, if this decider is to have one.
    pub fn note(&self, decider: Decider, uses_it: bool) -> usize {
        let (ours, all) = (1 << decider.index(), self.0.load(Ordering::Relaxed));
        if (all & ours != 0) != uses_it {
            self.0.fetch_xor(ours, Ordering::Relaxed);
        }
        (all | ours).count_ones() as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_those_that_use_a_budget_divide_it() {
        let (sharers, deciders) = (Sharers::default(), Vec::from_iter(Decider::all(4)));
        let steps = [(0, true), (0, true), (3, true), (1, false), (0, false), (3, true)];
        assert_eq!(steps.map(|(at, uses_it)| sharers.note(deciders[at], uses_it)), [1, 1, 2, 3, 2, 1]);
    }
}
