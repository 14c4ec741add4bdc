//! How many voters are enough, when one of them may have forgotten what it promised.
//!
//! A disk restored from a copy looks sound, so every voter is suspect from its start until its own synced
//! log holds its committed registration. A set that relies on a suspect must be one larger than a
//! majority: it then shares two voters with any earlier majority, and at most one of those has forgotten.

/// `trusted` has one item for each voter that agrees.
pub fn is_enough(voters: usize, trusted: impl IntoIterator<Item = bool>) -> bool {
    let (all, sure) = trusted.into_iter().fold((0, 0), |(all, sure), it| (all + 1, sure + usize::from(it)));
    let majority = voters / 2 + 1;
    sure >= majority || all >= voters.clamp(1, majority + 1)
}

/// The highest index that enough voters hold, given each voter's `(index, trusted)`.
pub fn held_by_enough(voters: &[(u64, bool)]) -> u64 {
    let holders = |index| voters.iter().filter(move |(held, _)| *held >= index).map(|(_, trusted)| *trusted);
    let indexes = voters.iter().map(|(held, _)| *held);
    indexes.filter(|index| is_enough(voters.len(), holders(*index))).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_suspect_counts_only_towards_one_more_than_a_majority() {
        assert!(is_enough(5, [true, true, true]));
        assert!(!is_enough(5, [true, true, false]));
        assert!(is_enough(5, [false; 4]));
        assert!(!is_enough(3, [true, false]));
        assert!(is_enough(3, [false; 3]));
        assert!(is_enough(1, [false]));
        assert_eq!(held_by_enough(&[(9, true), (9, true), (9, false), (7, false), (2, true)]), 7);
    }
}
