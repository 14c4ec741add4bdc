use shoal_base::{decode, encode};

use super::*;

const REMOVED: BrokerId = BrokerId(1);
const ORIGIN: BrokerId = BrokerId(2);

fn add_elections(election_history: &mut ElectionHistory, epochs: std::ops::Range<i32>) {
    epochs.for_each(|n| election_history.add_election(LeaderEpoch(n), Offset::from(n)));
    election_history.sum_up_old_recoveries();
}

fn doubts<const N: usize>(
    election_history: &ElectionHistory,
    agreed_epochs: [i32; N],
) -> [Option<Offset>; N] {
    agreed_epochs.map(|epoch| election_history.doubted_from(Some(LeaderEpoch(epoch))))
}

#[test]
fn a_log_is_doubted_from_the_shortest_winner_that_it_may_have_missed() {
    let mut election_history = ElectionHistory::default();
    add_elections(&mut election_history, 1..30);
    assert_eq!(doubts(&election_history, [5, 21, 28, 29]), [Some(1), Some(22), Some(29), None]);
}

#[test]
fn a_take_over_gives_up_no_records_however_many_elections_follow() {
    let mut election_history = ElectionHistory::default();
    election_history.add_take_over(LeaderEpoch(10));
    add_elections(&mut election_history, 11..30);
    assert!(election_history.given_up_from(Some(LeaderEpoch(1))) >= Some(11));
}

#[test]
fn an_election_history_of_format_7_is_read() {
    let recoveries =
        Vec::from_iter((1..9).map(|n| (LeaderEpoch(10 * n), if n == 2 { -1 } else { Offset::from(n) })));
    let old = (recoveries, vec![(REMOVED, LeaderEpoch(3))], Some(vec![ORIGIN]));
    let election_history: ElectionHistory = decode(&encode(&old)).unwrap();
    assert_eq!(doubts(&election_history, [15, 25]), [Some(0), Some(3)]);
    assert_eq!(election_history.parted_from(LeaderEpoch(1), LeaderEpoch(2)), Some(1));
    assert!(
        election_history.has_take_over_after(None)
            && election_history.strays().eq([(REMOVED, LeaderEpoch(3))])
    );
    assert_eq!(election_history.origin, Some(vec![ORIGIN]));
    assert_eq!(decode::<ElectionHistory>(&encode(&election_history)).unwrap(), election_history);
}

#[test]
fn an_election_history_of_format_8_is_read() {
    let (none, prefix) = (0_u8, (5, 20));
    let take_over = (10, 2_u8, Some(5), Some((10, Some(prefix), vec![prefix], true)));
    let recoveries = (3_u8, take_over, (20, 1_u8, 7, Some(prefix)), (30, 0_u8, 9));
    let skip = Skip { offsets: 1..2, epochs: LeaderEpoch(1)..=LeaderEpoch(2) };
    let moves = (vec![(REMOVED, 3, true)], Some(vec![ORIGIN]), vec![(ORIGIN, REMOVED)]);
    let whole = (recoveries, Some((4, 6)), vec![(REMOVED, 9)], vec![prefix], moves, vec![&skip], 8);

    let mut expected = ElectionHistory { summary: Some((LeaderEpoch(4), 6)), ..ElectionHistory::default() };
    expected.add_take_over(LeaderEpoch(10));
    expected.add_override(LeaderEpoch(20), 7);
    expected.add_election(LeaderEpoch(30), 9);
    expected.add_removal(REMOVED, LeaderEpoch(3));
    expected.add_skip(skip.clone());
    (expected.origin, expected.forgotten_promise) = (Some(vec![ORIGIN]), 8);
    expected.stand_ins.insert(ORIGIN, REMOVED);
    assert_eq!(decode::<ElectionHistory>(&encode(&(none, none, 2_u8, whole))).unwrap(), expected);
}
