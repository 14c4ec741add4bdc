use shoal_base::{decode, encode};

use super::*;

const REMOVED: BrokerId = BrokerId(1);
const ORIGIN: BrokerId = BrokerId(2);

fn add_elections(lineage: &mut Lineage, epochs: std::ops::Range<i32>) {
    epochs.for_each(|n| lineage.add_election(LeaderEpoch(n), Offset::from(n)));
}

fn doubts<const N: usize>(lineage: &Lineage, agreed_epochs: [i32; N]) -> [Option<Offset>; N] {
    agreed_epochs.map(|epoch| lineage.doubted_from(Some(LeaderEpoch(epoch))))
}

#[test]
fn a_log_is_doubted_from_the_shortest_winner_that_it_may_have_missed() {
    let mut lineage = Lineage::default();
    add_elections(&mut lineage, 1..30);
    assert_eq!(doubts(&lineage, [5, 21, 28, 29]), [Some(1), Some(22), Some(29), None]);
}

#[test]
fn a_take_over_gives_up_no_records_however_many_elections_follow() {
    let mut lineage = Lineage::default();
    lineage.add_take_over(LeaderEpoch(10));
    add_elections(&mut lineage, 11..30);
    assert!(lineage.given_up_from(Some(LeaderEpoch(1))) >= Some(11));
}

#[test]
fn a_lineage_of_format_7_is_read() {
    let recoveries =
        Vec::from_iter((1..9).map(|n| (LeaderEpoch(10 * n), if n == 2 { -1 } else { Offset::from(n) })));
    let old = (recoveries, vec![(REMOVED, LeaderEpoch(3))], Some(vec![ORIGIN]));
    let lineage: Lineage = decode(&encode(&old)).unwrap();
    assert_eq!(doubts(&lineage, [15, 25]), [Some(0), Some(3)]);
    assert_eq!(lineage.parted_from(LeaderEpoch(1), LeaderEpoch(2)), Some(1));
    assert!(lineage.has_take_over_after(None) && lineage.leftovers().eq([(REMOVED, LeaderEpoch(3))]));
    assert_eq!(lineage.origin, Some(vec![ORIGIN]));
    assert_eq!(decode::<Lineage>(&encode(&lineage)).unwrap(), lineage);
}

#[test]
fn a_lineage_of_format_8_is_read() {
    let (none, prefix) = (0_u8, (5, 20));
    let take_over = (10, 2_u8, Some(5), Some((10, Some(prefix), vec![prefix], true)));
    let recoveries = (3_u8, take_over, (20, 1_u8, 7, Some(prefix)), (30, 0_u8, 9));
    let skip = Skip { offsets: 1..2, epochs: LeaderEpoch(1)..=LeaderEpoch(2) };
    let moves = (vec![(REMOVED, 3, true)], Some(vec![ORIGIN]), vec![(ORIGIN, REMOVED)]);
    let whole = (recoveries, Some((4, 6)), vec![(REMOVED, 9)], vec![prefix], moves, vec![&skip], 8);

    let mut expected = Lineage { summary: Some((LeaderEpoch(4), 6)), ..Lineage::default() };
    expected.add_take_over(LeaderEpoch(10));
    expected.add_override(LeaderEpoch(20), 7);
    expected.add_election(LeaderEpoch(30), 9);
    expected.add_removal(REMOVED, LeaderEpoch(3));
    expected.add_skip(skip.clone());
    (expected.origin, expected.forgotten_promise) = (Some(vec![ORIGIN]), 8);
    expected.stand_ins.insert(ORIGIN, REMOVED);
    assert_eq!(decode::<Lineage>(&encode(&(none, none, 2_u8, whole))).unwrap(), expected);
}
