//! When each thing that admin requests decide about was last decided, and over which connection.
//!
//! A client that gives a request up may ask for the opposite over another connection. So a request is fenced if another
//! connection has decided one of its subjects since its client is last known to have been there. Indexes are compared and
//! not values, since the later request may have asked for what was so already.
//!
//! Only so many subjects are remembered. The rest share one fence, so that forgetting never lets a request through.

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
    /// Of a lost decision that is put back.
    pub const WITNESSES: Self = Self(u64::MAX);
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct LastChange {
    index: u64,
    author: Author,
    /// Of the last decision by anybody else, which the author's own must not hide.
    others_index: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fences {
    #[serde(deserialize_with = "crate::careful::map")]
    newer: OrdMap<SubjectId, LastChange>,
    #[serde(deserialize_with = "crate::careful::map")]
    older: OrdMap<SubjectId, LastChange>,
    forgotten: LastChange,
}

impl LastChange {
    fn against(self, author: Author) -> u64 {
        if self.author == author { self.others_index } else { self.index }
    }

    /// One that holds wherever either does.
    fn and(self, other: Self) -> Self {
        let last = if self.index > other.index { self } else { other };
        Self { others_index: self.against(last.author).max(other.against(last.author)), ..last }
    }
}

impl Fences {
    /// The last index at which anybody but this author may have decided the subject, or zero.
    pub fn against(&self, author: Author, subject: SubjectId) -> u64 {
        self.remembered(subject).and(self.forgotten).against(author)
    }

    /// The same, of the decisions that are remembered.
    pub fn known_against(&self, author: Author, subject: SubjectId) -> u64 {
        self.remembered(subject).against(author)
    }

    fn remembered(&self, subject: SubjectId) -> LastChange {
        self.newer.get(&subject).or_else(|| self.older.get(&subject)).copied().unwrap_or_default()
    }

    pub(crate) fn raise(&mut self, subject: SubjectId, index: u64, author: Author) {
        self.newer
            .insert(subject, self.remembered(subject).and(LastChange { index, author, others_index: 0 }));
        if self.newer.len() >= KEPT.get() {
            for id in crate::Plan::lasting_grounds() {
                if let Some(last) = self.older.remove(&id) {
                    self.newer.entry(id).or_insert(last);
                }
            }
            self.forgotten = self.older.values().copied().fold(self.forgotten, LastChange::and);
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
    fn a_decision_that_is_forgotten_fences_every_subject_against_all_but_its_author() {
        let (mut fences, [ann, bob], kept) = (Fences::default(), [1, 2].map(Author), KEPT.get() as u64);
        let all = 1..=5 * kept / 2;
        all.clone().for_each(|at| fences.raise(SubjectId(at), at, if at <= 3 { bob } else { ann }));
        assert!(all.into_iter().all(|at| fences.against(bob, SubjectId(at)) == at.max(kept)));
        assert_eq!([ann, bob].map(|author| fences.against(author, SubjectId(0))), [3, kept]);
    }
}
