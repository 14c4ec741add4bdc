//! When each thing that admin requests decide about was last decided, and over which connection.
//!
//! A client that gives a request up may ask for the opposite over another connection. So a request is fenced if another
//! connection has decided one of its subjects since its client is last known to have been there. Indexes are compared and
//! not values, since the later request may have asked for what was so already.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use shoal_base::{Threshold, threshold};

/// At least so many subjects are remembered, and at most twice as many.
const KEPT: Threshold<usize> = threshold!("metadata: subjects that are fenced", 10_000, 8);

/// A hash of a setting, a topic's name, a user or the like. Two that collide only fence each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SubjectId(pub u64);

/// Tells a client's connection from all others in the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author(pub u64);

impl Author {
    /// Of a topic that is created on first use.
    pub const BROKERS: Self = Self(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Fence {
    index: u64,
    author: Author,
    /// Of the last decision by anybody else, which the author's own must not hide.
    others_index: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fences {
    #[serde(deserialize_with = "crate::careful::map")]
    newer: OrdMap<SubjectId, Fence>,
    #[serde(deserialize_with = "crate::careful::map")]
    older: OrdMap<SubjectId, Fence>,
    forgotten: u64,
}

impl Fences {
    /// The index at which anybody but this author last decided the subject, or zero.
    pub fn against(&self, author: Author, subject: SubjectId) -> u64 {
        let fence = self.newer.get(&subject).or_else(|| self.older.get(&subject));
        fence.map_or(0, |fence| if fence.author == author { fence.others_index } else { fence.index })
    }

    /// Anything may have been decided up to this index.
    pub fn forgotten(&self) -> u64 {
        self.forgotten
    }

    pub(crate) fn raise(&mut self, subject: SubjectId, index: u64, author: Author) {
        let others_index = self.against(author, subject);
        self.newer.insert(subject, Fence { index, author, others_index });
        if self.newer.len() >= KEPT.get() {
            self.forgotten = self.older.values().map(|fence| fence.index).fold(self.forgotten, u64::max);
            self.older = std::mem::take(&mut self.newer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_authors_own_decision_does_not_hide_that_of_another() {
        let (mut fences, [ann, bob], subject) = (Fences::default(), [1, 2].map(Author), SubjectId(7));
        [(3, ann), (5, bob), (8, bob)].into_iter().for_each(|(at, by)| fences.raise(subject, at, by));
        assert_eq!([ann, bob].map(|author| fences.against(author, subject)), [8, 3]);
    }

    #[test]
    fn every_decision_is_remembered_or_known_to_be_forgotten() {
        let (mut fences, all) = (Fences::default(), 1..=5 * KEPT.get() as u64 / 2);
        all.clone().for_each(|index| fences.raise(SubjectId(index), index, Author(1)));
        let is_remembered = |index| fences.against(Author(2), SubjectId(index)) == index;
        assert!(all.into_iter().all(|index| is_remembered(index) == (index > fences.forgotten())));
        assert_eq!(fences.forgotten(), KEPT.get() as u64);
    }
}
