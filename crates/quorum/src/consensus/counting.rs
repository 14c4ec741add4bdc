//! How many voters are enough, when one of them may have forgotten what it promised.
//!
//! A disk restored from a copy looks sound, so every voter is suspect from its start until its own synced
//! log holds its committed registration. A set that relies on a suspect must be one larger than a
//! majority: it then shares two voters with any earlier majority, and at most one of those has forgotten.
//! A voter whose machine can show that its disk has lost nothing is no suspect (`heirs`).
//!
//! Anchors get the same overlap from a bare majority. Every quorum must include some of them, so a set that
//! has them all shares with every other quorum either two voters, or one that has not restarted.
//!
//! All of this allows for one forgetful disk at a time, so answers must not add up over a time in which several could
//! forget in turn. Those of trusted voters may be of any age if they are enough by themselves. Otherwise only runs count
//! that were all alive at one moment, and have answered since: for a candidate the start of its ballot, and for a leader
//! the first heartbeat after it last met a new run.
//!
//! A voter whose disk was empty or damaged knows that it has forgotten, so an election need not rest on that allowance
//! twice: it counts at most one such voter, unless every voter agrees.
//! Even then the voters may be outdated, which is why `member/roll_call.rs` asks everybody else too. A disk that knows
//! itself for a copy may be a backup, and shares that one place, but needs no roll call.

use shoal_base::BrokerId;
use smallvec::SmallVec;

use crate::state::Anchors;

pub fn majority_of(voters: usize) -> usize {
    voters / 2 + 1
}

/// `agreeing` has each voter that agrees, and whether it is trusted.
pub fn is_enough(
    voters: usize,
    anchors: &Anchors,
    agreeing: impl IntoIterator<Item = (BrokerId, bool)>,
) -> bool {
    let agreeing: SmallVec<[_; 5]> = agreeing.into_iter().collect();
    let is_ordinary = is_enough_without_anchors(voters, agreeing.iter().map(|&(_, trusted)| trusted));

    let are_many = anchors.ids().len() >= majority_of(voters);
    let agreeing_anchors = || agreeing.iter().filter(|(id, _)| anchors.ids().contains(id));
    let has_required = agreeing_anchors().count() >= if are_many { 2 } else { 1 };
    let believed = agreeing_anchors().filter(|(_, trusted)| are_many || *trusted).count();
    let has_all = believed == anchors.ids().len() && agreeing.len() >= majority_of(voters);

    match anchors {
        Anchors::None => is_ordinary,
        Anchors::Required(_) => is_ordinary && has_required,
        Anchors::Sufficient(_) => has_all || (is_ordinary && has_required),
    }
}

#[derive(Clone, Copy)]
pub struct Vote {
    pub from: BrokerId,
    pub trusted: bool,
    pub blank: bool,
    pub is_copy: bool,
}

impl Vote {
    pub fn may_have_forgotten(&self) -> bool {
        self.blank || self.is_copy && !self.trusted
    }
}

/// However many disks were empty, the winner holds every committed entry that a voter with its own disk holds.
pub fn can_elect(voters: usize, anchors: &Anchors, votes: &[Vote]) -> bool {
    let is_unanimous = votes.len() == voters;
    let all = votes.iter().map(|vote| (vote.from, vote.trusted));
    is_unanimous && is_enough(voters, anchors, all) || can_elect_with_one_blank(voters, anchors, votes)
}

pub fn can_elect_with_one_blank(voters: usize, anchors: &Anchors, votes: &[Vote]) -> bool {
    let is_doubtful =
        |vote: &Vote| if votes.len() == voters { vote.blank } else { vote.may_have_forgotten() };
    // If `spared` is not doubtful, no doubtful vote counts.
    votes.iter().any(|spared| {
        let counted = votes.iter().filter(|vote| !is_doubtful(vote) || vote.from == spared.from);
        is_enough(voters, anchors, counted.map(|vote| (vote.from, vote.trusted)))
    })
}

/// Whether a missing voter may hold an entry that several of these have forgotten. Anchors stand in for the missing.
pub fn rests_on_restarted(voters: usize, anchors: &Anchors, votes: &[Vote]) -> bool {
    let trusted = votes.iter().filter(|vote| vote.trusted).count();
    votes.len() < voters && trusted < majority_of(voters) && !matches!(anchors, Anchors::Sufficient(_))
}

fn is_enough_without_anchors(voters: usize, trusted: impl Iterator<Item = bool>) -> bool {
    let (all, sure) = trusted.fold((0, 0), |(all, sure), it| (all + 1, sure + usize::from(it)));
    let majority = majority_of(voters);
    sure >= majority || all >= voters.clamp(1, majority + 1)
}

/// The highest index that enough voters hold, given each voter's `(id, index, trusted)`.
pub fn held_by_enough(anchors: &Anchors, voters: &[(BrokerId, u64, bool)]) -> u64 {
    let holders = |index| {
        let holders = voters.iter().filter(move |(_, held, _)| *held >= index);
        holders.map(|&(id, _, trusted)| (id, trusted))
    };
    let indexes = voters.iter().map(|(_, held, _)| *held);
    indexes.filter(|index| is_enough(voters.len(), anchors, holders(*index))).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A letter is a voter that agrees: a capital if it is trusted, and a small one if it is suspect.
    fn suffice(voters: usize, anchors: &Anchors, agreeing: &str) -> bool {
        is_enough(voters, anchors, agreeing.chars().map(|letter| (id(letter), letter.is_uppercase())))
    }

    fn id(letter: char) -> BrokerId {
        BrokerId(letter.to_ascii_uppercase() as i32)
    }

    fn ids(letters: &str) -> Vec<BrokerId> {
        letters.chars().map(id).collect()
    }

    #[test]
    fn a_suspect_counts_only_towards_one_more_than_a_majority() {
        let none = &Anchors::None;
        assert!(suffice(5, none, "ABC"));
        assert!(!suffice(5, none, "ABc"));
        assert!(suffice(5, none, "abcd"));
        assert!(!suffice(3, none, "Ab"));
        assert!(suffice(3, none, "abc"));
        assert!(suffice(1, none, "a"));
        let held = [('A', 9, true), ('B', 9, true), ('C', 9, false), ('D', 7, false), ('E', 2, true)];
        assert_eq!(held_by_enough(none, &held.map(|(voter, index, trusted)| (id(voter), index, trusted))), 7);
    }

    #[test]
    fn a_second_blank_vote_counts_only_if_every_voter_agrees() {
        let elect = |anchors: &Anchors, agreeing: &str, blank: &str| {
            let vote = |it| Vote {
                from: id(it),
                trusted: it.is_uppercase(),
                blank: blank.contains(it),
                is_copy: false,
            };
            can_elect(5, anchors, &Vec::from_iter(agreeing.chars().map(vote)))
        };
        let (none, anchors) = (&Anchors::None, &Anchors::Sufficient(ids("ABC")));
        assert!(elect(none, "abcd", "a") && !elect(none, "abcd", "ab") && !elect(none, "abCD", "ab"));
        assert!(elect(none, "abcde", "abcd") && elect(none, "CDE", ""));
        assert!(elect(anchors, "abc", "a") && elect(anchors, "dabc", "da") && !elect(anchors, "abc", "ab"));
    }

    #[test]
    fn anchors_that_are_a_majority_suffice_whoever_has_restarted_and_two_are_required() {
        let (required, sufficient) = (&Anchors::Required(ids("ABC")), &Anchors::Sufficient(ids("ABC")));
        assert!(suffice(5, sufficient, "abc") && !suffice(5, required, "abc"));
        for anchors in [required, sufficient] {
            assert!(suffice(5, anchors, "ABD") && suffice(5, anchors, "bcde"));
            assert!(!suffice(5, anchors, "ADE") && !suffice(5, anchors, "AbD"));
        }
    }

    #[test]
    fn fewer_anchors_suffice_while_they_are_trusted_and_one_is_required() {
        let (required, sufficient) = (&Anchors::Required(ids("AB")), &Anchors::Sufficient(ids("AB")));
        assert!(suffice(5, sufficient, "ABc") && !suffice(5, required, "ABc"));
        for anchors in [required, sufficient] {
            assert!(suffice(5, anchors, "ADE") && suffice(5, anchors, "bcde"));
            assert!(!suffice(5, anchors, "CDE") && !suffice(5, anchors, "AbC") && !suffice(5, anchors, "AB"));
        }
    }
}
