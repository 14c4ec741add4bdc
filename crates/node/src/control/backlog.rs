//! What can wait for a later turn, so that a turn stays short however much has piled up.
//!
//! A controller that worked through thousands of reports in one turn would send no heartbeat meanwhile, and lose its office
//! to another that gets the same reports.

use std::collections::VecDeque;

use shoal_base::{Moment, Threshold, mark, threshold};

/// A few milliseconds of work.
const A_TURN: Threshold<usize> = threshold!("node: letters of a turn that could wait", 256, 1);
/// A letter counts once more for each so many bytes. One with a leader's proposals may name hundreds of partitions.
const BYTES_OF_A_LETTER: usize = 256;
/// Beyond this the oldest are dropped, as the network might have.
const MOST_WAITING: usize = 16_384;

pub struct Backlog<T> {
    /// Each with how many letters it counts for.
    waiting: VecDeque<(T, usize)>,
    taken: usize,
}

impl<T> Default for Backlog<T> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), taken: 0 }
    }
}

impl<T> Backlog<T> {
    /// Returns what is to be done now, which is the oldest.
    pub fn offer(&mut self, work: T, bytes: usize) -> Option<T> {
        if self.waiting.len() == MOST_WAITING {
            self.waiting.pop_front();
        }
        self.waiting.push_back((work, 1 + bytes / BYTES_OF_A_LETTER));
        self.take()
    }

    pub fn take(&mut self) -> Option<T> {
        let (work, letters) = self.waiting.pop_front_if(|_| self.taken < A_TURN.get())?;
        self.taken += letters;
        Some(work)
    }

    pub fn end_turn(&mut self) {
        mark!("node: letters wait for a later turn", if !self.waiting.is_empty());
        self.taken = 0;
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.waiting.front().map(|_| Moment::START)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_worked_off_in_order_and_in_short_turns() {
        let mut backlog = Backlog::default();
        let mut turns = vec![Vec::from_iter((0..1000).filter_map(|it| backlog.offer(it, 10)))];
        while backlog.deadline().is_some() {
            backlog.end_turn();
            turns.push(Vec::from_iter(std::iter::from_fn(|| backlog.take())));
        }
        assert!(turns.iter().all(|turn| turn.len() <= A_TURN.get()));
        assert!(turns.concat().into_iter().eq(0..1000));
    }

    #[test]
    fn a_turn_takes_few_long_letters_but_always_one() {
        for (bytes, taken) in [(8000, 8), (10 << 20, 1)] {
            let mut backlog = Backlog::default();
            assert_eq!((0..300).filter_map(|it| backlog.offer(it, bytes)).count(), taken);
        }
    }
}
