//! How many voters are enough, when any number of them may have forgotten what they promised.
//!
//! A disk restored from a snapshot looks sound, so every voter is suspect from its start until its own synced log holds
//! its committed registration, unless its machine can show that its disk has lost nothing (`verified_restarts`). A majority of trusted
//! voters is enough. Without one, every voter must agree, so suspects never outvote one that is absent.
//!
//! Anchors let a voter restart while others are down. Every quorum must include some of them, so a set that has them
//! all, with fewer suspects than that among them, shares a trusted voter with every other quorum.
//!
//! Answers must not add up over a time in which disks could forget in turn. Those of trusted voters may be of any age if
//! they are enough by themselves. Otherwise only runs count that were all alive at one moment, and have answered since:
//! for a candidate the start of its ballot, and for a leader the first heartbeat after it last met a new run.
//!
//! Once an operator has said that all who are missing are gone (`absences`), a suspect that knows of no loss is believed.
//! That is plain Raft, which is safe while no disk has gone back.

use shoal_base::BrokerId;
use smallvec::SmallVec;

use crate::state::Anchors;

pub fn majority_of(voters: usize) -> usize {
    voters / 2 + 1
}

/// A voter that agrees, to a candidate or to an entry.
#[derive(Clone, Copy)]
pub struct Vote {
    pub from: BrokerId,
    pub trusted: bool,
    /// It has had a log, and came back with none or a damaged one.
    pub is_emptied: bool,
    pub is_copy: bool,
}

impl Vote {
    pub fn seems_whole(&self) -> bool {
        self.trusted || !self.is_emptied && !self.is_copy
    }
}

#[derive(Clone, Copy)]
pub struct Electorate<'a> {
    pub voters: &'a [BrokerId],
    pub anchors: &'a Anchors,
    pub gone: &'a [BrokerId],
}

impl Electorate<'_> {
    pub fn is_enough(&self, votes: &[Vote]) -> bool {
        let is_accounted_for = |id| self.gone.contains(id) || votes.iter().any(|vote| vote.from == *id);
        votes.len() == self.voters.len().max(1)
            || self.has_enough_trusted(votes)
            || self.voters.iter().all(is_accounted_for)
                && (self.is_majority(votes, Vote::seems_whole)
                    || self.rests_on_anchors(votes, Vote::seems_whole))
    }

    /// Whether these are enough however many suspects have gone back.
    pub fn has_enough_trusted(&self, votes: &[Vote]) -> bool {
        let trusted: fn(&Vote) -> bool = |vote| vote.trusted;
        self.is_majority(votes, trusted) && self.anchors_among(votes, |_| true) >= self.required_anchors()
            || self.rests_on_anchors(votes, trusted)
    }

    /// An emptied voter has copied its state from the others, so it cannot tell whether they are still the voters. Of a
    /// majority that has kept its disks, one would know of the change. Either of two voters holds it (`membership_change`).
    pub fn can_elect(&self, votes: &[Vote]) -> bool {
        let emptied = votes.iter().filter(|vote| vote.is_emptied).count();
        self.is_enough(votes)
            && (emptied <= 1
                || self.is_majority(votes, |vote| !vote.is_emptied)
                || self.rests_on_anchors(votes, |vote| vote.trusted))
    }

    /// The highest index that enough voters hold, given how far each does.
    pub fn held_by_enough(&self, held: &[(Vote, u64)]) -> u64 {
        let holders = |index| -> SmallVec<[_; 6]> {
            held.iter().filter(|(_, held)| *held >= index).map(|(vote, _)| *vote).collect()
        };
        held.iter()
            .map(|(_, index)| *index)
            .filter(|index| self.is_enough(&holders(*index)))
            .max()
            .unwrap_or(0)
    }

    fn is_majority(&self, votes: &[Vote], counts: fn(&Vote) -> bool) -> bool {
        votes.iter().filter(|vote| counts(vote)).count() >= majority_of(self.voters.len())
    }

    fn anchors_among(&self, votes: &[Vote], counts: fn(&Vote) -> bool) -> usize {
        votes.iter().filter(|vote| counts(vote) && self.anchors.ids().contains(&vote.from)).count()
    }

    fn required_anchors(&self) -> usize {
        match self.anchors.ids().len() {
            0 => 0,
            few if few < majority_of(self.voters.len()) => 1,
            _ => 2,
        }
    }

    fn rests_on_anchors(&self, votes: &[Vote], is_believed: fn(&Vote) -> bool) -> bool {
        let Anchors::Sufficient(ids) = self.anchors else { return false };
        self.is_majority(votes, |_| true)
            && self.anchors_among(votes, |_| true) == ids.len()
            && self.anchors_among(votes, is_believed) + self.required_anchors() > ids.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(letter: char) -> BrokerId {
        BrokerId(letter.to_ascii_uppercase() as i32)
    }

    fn ids(letters: &str) -> Vec<BrokerId> {
        letters.chars().map(id).collect()
    }

    /// A letter is a voter that agrees: a capital if it is trusted, and a small one if it is suspect.
    fn votes(agreeing: &str, emptied: &str) -> Vec<Vote> {
        let vote = |it: char| Vote {
            from: id(it),
            trusted: it.is_uppercase(),
            is_emptied: emptied.contains(it),
            is_copy: false,
        };
        agreeing.chars().map(vote).collect()
    }

    fn elect(voters: usize, anchors: &Anchors, agreeing: &str, emptied: &str, gone: &str) -> bool {
        Electorate { voters: &ids(&"ABCDE"[..voters]), anchors, gone: &ids(gone) }
            .can_elect(&votes(agreeing, emptied))
    }

    fn suffice(voters: usize, anchors: &Anchors, agreeing: &str) -> bool {
        elect(voters, anchors, agreeing, "", "")
    }

    #[test]
    fn without_a_trusted_majority_every_voter_must_agree() {
        let none = &Anchors::None;
        assert!(suffice(5, none, "ABC") && suffice(5, none, "abcde"));
        assert!(!suffice(5, none, "ABc") && !suffice(5, none, "ABcd"));
        assert!(!suffice(3, none, "Ab") && suffice(3, none, "abc") && suffice(1, none, "a"));
        let held = Vec::from_iter(votes("ABcdE", "").into_iter().zip([9, 9, 9, 7, 2]));
        let held_without =
            |gone| Electorate { voters: &ids("ABCDE"), anchors: none, gone }.held_by_enough(&held);
        assert_eq!((held_without(&[]), held_without(&[id('E')])), (2, 7));
    }

    #[test]
    fn all_who_are_not_gone_must_agree_and_a_majority_must_seem_whole() {
        let (none, anchors) = (&Anchors::None, &Anchors::Sufficient(ids("AB")));
        assert!(
            elect(5, none, "abcd", "", "E")
                && elect(5, none, "abc", "", "DE")
                && elect(3, none, "ab", "", "C")
        );
        assert!(!elect(5, none, "abc", "", "E") && !elect(5, none, "AB", "", "CDE"));
        assert!(elect(5, none, "abcd", "a", "E") && !elect(5, none, "abCD", "ab", "E"));
        assert!(!elect(3, none, "ab", "a", "C") && elect(3, anchors, "ab", "a", "C"));
        assert!(elect(3, anchors, "BC", "", "A") && !elect(3, anchors, "ab", "ab", "C"));
    }

    #[test]
    fn several_emptied_voters_elect_only_beside_a_majority_that_kept_its_disks() {
        let none = &Anchors::None;
        assert!(elect(5, none, "abcde", "ab", "") && !elect(5, none, "abcDE", "abc", ""));
        assert!(elect(3, none, "abc", "a", "") && !elect(3, none, "abC", "ab", ""));
        assert!(elect(2, none, "ab", "a", "") && !elect(4, none, "abcd", "ab", ""));
        assert!(elect(5, &Anchors::Sufficient(ids("ABC")), "aBCde", "ade", ""));
    }

    #[test]
    fn anchors_that_are_a_majority_suffice_though_one_has_restarted_and_two_are_required() {
        let (required, sufficient) = (&Anchors::Required(ids("ABC")), &Anchors::Sufficient(ids("ABC")));
        assert!(suffice(5, sufficient, "ABc") && !suffice(5, required, "ABc"));
        for anchors in [required, sufficient] {
            assert!(
                suffice(5, anchors, "ABD") && suffice(5, anchors, "AbDE") && suffice(5, anchors, "abcde")
            );
            assert!(
                !suffice(5, anchors, "ADE") && !suffice(5, anchors, "AbD") && !suffice(5, anchors, "Abc")
            );
        }
    }

    #[test]
    fn fewer_anchors_suffice_while_they_are_trusted_and_one_is_required() {
        let (required, sufficient) = (&Anchors::Required(ids("AB")), &Anchors::Sufficient(ids("AB")));
        assert!(suffice(5, sufficient, "ABc") && !suffice(5, required, "ABc"));
        for anchors in [required, sufficient] {
            assert!(suffice(5, anchors, "ADE") && suffice(5, anchors, "abcde"));
            assert!(!suffice(5, anchors, "CDE") && !suffice(5, anchors, "AbC") && !suffice(5, anchors, "AB"));
        }
    }
}
