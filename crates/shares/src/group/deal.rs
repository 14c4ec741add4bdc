//! Which members read which partitions of one topic.

use std::collections::BTreeSet;

/// Pairs of a member and a partition, by their positions. Whichever are more have one pair each, and the others equally many,
/// give or take one. As many `former` pairs stay as can. `turn` chooses who gets the first of the rest.
pub fn deal(
    members: usize,
    partitions: usize,
    former: impl Iterator<Item = (usize, usize)>,
    turn: usize,
) -> BTreeSet<(usize, usize)> {
    let flip = |(a, b)| if members > partitions { (b, a) } else { (a, b) };
    let (hands, cards) = flip((members, partitions));
    if hands == 0 {
        return BTreeSet::new();
    }
    let (least, mut spare) = (cards / hands, cards % hands);
    let (mut held, mut holders) = (vec![0; hands], vec![None; cards]);
    let mut takes = |hand: usize, most: usize| {
        let has_room = held[hand] < least || held[hand] < most && spare > 0;
        spare -= usize::from(has_room && held[hand] == least);
        held[hand] += usize::from(has_room);
        has_room
    };
    for (hand, card) in former.map(flip).filter(|&(hand, card)| hand < hands && card < cards) {
        if holders[card].is_none() && takes(hand, least + 1) {
            holders[card] = Some(hand);
        }
    }
    let mut free = holders.iter_mut().filter(|it| it.is_none()).peekable();
    for most in [least, least + 1] {
        for hand in (0..hands).map(|it| (it + turn) % hands) {
            while let Some(holder) = free.next_if(|_| takes(hand, most)) {
                *holder = Some(hand);
            }
        }
    }
    let pairs = holders.into_iter().enumerate();
    pairs.map(|(card, hand)| flip((hand.expect("the hands have room for all"), card))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_are_busy_and_a_newcomer_moves_no_more_than_its_share() {
        for partitions in 1..14 {
            let mut former = BTreeSet::new();
            for members in 1..30 {
                let dealt = deal(members, partitions, former.iter().copied(), members * 7);
                assert_eq!(dealt.len(), members.max(partitions));
                let loads = Vec::from_iter((0..members).map(|m| dealt.iter().filter(|it| it.0 == m).count()));
                let crowds =
                    Vec::from_iter((0..partitions).map(|p| dealt.iter().filter(|it| it.1 == p).count()));
                for counts in [&loads, &crowds] {
                    let (least, most) = (counts.iter().min().unwrap(), counts.iter().max().unwrap());
                    assert!(*least >= 1 && most - least <= 1, "{dealt:?}");
                }
                assert!(dealt.difference(&former).all(|it| it.0 == members - 1), "{former:?} {dealt:?}");
                assert_eq!(deal(members, partitions, dealt.iter().copied(), 0), dealt);
                former = dealt;
            }
        }
    }
}
