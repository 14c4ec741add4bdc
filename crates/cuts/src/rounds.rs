//! Finds each producer's *bound*: offsets before which every transaction of that producer has all of its commit markers or none.
//!
//! A *round* reads all ends, asks the coordinators who is committing, and reads all ends again. A producer was *still* if it was
//! not committing and has no commit marker between those ends. The first ends are then its bound.
//!
//! A producer that is never still gets a bound too, if its markers tell their transactions apart. It must be seen not
//! committing in two rounds. The earlier shows that all that it had decided before has a marker before the later round's first
//! ends. The later shows that those transactions have all their markers before that round's second ends.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::{Offset, mark};
use shoal_metadata::Bound;

use crate::{Offsets, Place};

/// A commit marker at the source.
#[derive(Clone, Copy, Debug)]
pub struct Commit {
    pub place: Place,
    pub offset: Offset,
    pub producer: i64,
    pub rank: Rank,
    /// No earlier transaction has this rank: Shoal numbers them, and Kafka 4 gives each of Java's an epoch.
    pub is_unique: bool,
}

/// A marker's producer epoch and number. A producer's later transaction never has a lower one.
pub type Rank = (i16, u64);

/// Its size depends on the producers and partitions, and on the markers of one round, but not on the backlog.
#[derive(Default)]
pub struct Rounds {
    /// The first ends of the first round. They are the bound of every producer that was still in it.
    base: Option<Offsets>,
    /// The producers that have no bound yet, each with whether a round has seen it not committing.
    pending: BTreeMap<i64, bool>,
    /// The bounds that later rounds have found, in the partitions where their producers have markers.
    own: BTreeMap<Place, Vec<(i64, Offset)>>,
    touched: BTreeMap<i64, BTreeSet<Place>>,

    /// This round's ends, once they are known.
    first: Offsets,
    second: Offsets,
    /// The markers that are not known to lie outside those.
    between: Vec<Commit>,
    /// Of each producer, the highest rank before the first ends, and the highest after the second.
    earlier: BTreeMap<i64, Rank>,
    later: BTreeMap<i64, Rank>,
}

impl Rounds {
    pub fn handle_commit(&mut self, commit: Commit) {
        self.touched.entry(commit.producer).or_default().insert(commit.place);
        if self.first.get(&commit.place).is_some_and(|&end| commit.offset < end) {
            raise(&mut self.earlier, commit.producer, commit.rank);
        } else if self.second.get(&commit.place).is_some_and(|&end| end <= commit.offset) {
            raise(&mut self.later, commit.producer, commit.rank);
        } else {
            self.between.push(commit);
        }
    }

    pub fn handle_first_ends(&mut self, ends: Offsets) {
        self.first = ends;
        self.sort_markers();
    }

    /// A partition that the first ends lack counts as 0 in those.
    pub fn handle_second_ends(&mut self, ends: Offsets) {
        self.second.extend(ends);
        self.sort_markers();
    }

    fn sort_markers(&mut self) {
        std::mem::take(&mut self.between).into_iter().for_each(|commit| self.handle_commit(commit));
    }

    /// Ends a round. Every commit marker between its ends must have been handled.
    pub fn judge(&mut self, committing: &BTreeSet<i64>) {
        let (first, second) = (std::mem::take(&mut self.first), std::mem::take(&mut self.second));
        // The markers of a partition that no round has listed yet wait for the round that does.
        let mut moving = BTreeMap::<_, Vec<_>>::new();
        for commit in self.between.extract_if(.., |commit| second.contains_key(&commit.place)) {
            moving.entry(commit.producer).or_default().push(commit);
        }
        if self.base.is_none() {
            let restless = moving.keys().chain(committing);
            self.pending = restless.map(|&producer| (producer, !committing.contains(&producer))).collect();
            self.base = Some(first);
        } else {
            for (producer, was_idle) in std::mem::take(&mut self.pending) {
                let markers = moving.get(&producer).map_or(&[][..], Vec::as_slice);
                let is_idle = !committing.contains(&producer);
                let highest = self.earlier.get(&producer).copied();
                let are_told_apart = markers.iter().all(|it| it.is_unique || Some(it.rank) != highest);
                if is_idle && (markers.is_empty() || was_idle && are_told_apart) {
                    mark!("cuts: a producer is still in a later round", if markers.is_empty());
                    mark!("cuts: a producer is bounded by its numbers", if !markers.is_empty());
                    let stragglers = Vec::from_iter(markers.iter().filter(|it| Some(it.rank) <= highest));
                    self.bound(producer, &first, &stragglers);
                } else {
                    self.pending.insert(producer, was_idle || is_idle);
                }
            }
        }
        let seen = moving.values().flatten().map(|it| (it.producer, it.rank));
        for (producer, rank) in seen.chain(std::mem::take(&mut self.later)) {
            raise(&mut self.earlier, producer, rank);
        }
    }

    /// The `stragglers` lie beyond the ends, and belong to transactions that are to be covered.
    fn bound(&mut self, producer: i64, ends: &Offsets, stragglers: &[&Commit]) {
        for &place in self.touched.get(&producer).into_iter().flatten() {
            let beyond = stragglers.iter().filter(|it| it.place == place).map(|it| it.offset + 1);
            let bound = beyond.chain(ends.get(&place).copied()).max();
            self.own.entry(place).or_default().extend(bound.map(|bound| (producer, bound)));
        }
    }

    /// Any producer for whose sake another round is needed.
    pub fn unbounded_producer(&self) -> Option<i64> {
        self.pending.keys().next().copied()
    }

    pub fn bound_in(&self, place: Place) -> Bound {
        let before = self.base.as_ref().and_then(|base| base.get(&place)).copied().unwrap_or(0);
        let own = self.own.get(&place).into_iter().flatten().filter(|&&(_, bound)| bound > before);
        Bound { before, producers: BTreeSet::from_iter(own.copied()).into_iter().collect() }
    }
}

fn raise(ranks: &mut BTreeMap<i64, Rank>, producer: i64, rank: Rank) {
    let highest = ranks.entry(producer).or_insert(rank);
    *highest = rank.max(*highest);
}
