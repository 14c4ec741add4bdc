use shoal_base::{decode, encode};

use super::*;

const AWAY: BrokerId = BrokerId(1);
const HEARD: BrokerId = BrokerId(2);

/// The epoch that it last agreed with, and where each epoch's records end.
struct Log(i32, &'static [(i32, Offset)]);

impl Past for Log {
    fn agreed_epoch(&self) -> Option<LeaderEpoch> {
        Some(LeaderEpoch(self.0))
    }

    fn end_of_epoch(&self, asked: LeaderEpoch) -> Option<(LeaderEpoch, Offset)> {
        self.1.iter().rfind(|it| it.0 <= asked.0).map(|&(epoch, end)| (LeaderEpoch(epoch), end))
    }
}

fn add_elections(lineage: &mut Lineage, epochs: std::ops::Range<i32>, unheard: &[BrokerId]) {
    epochs.for_each(|n| lineage.add_election(LeaderEpoch(n), Offset::from(n), unheard));
}

#[test]
fn a_log_that_has_missed_many_elections_is_doubted_no_further_than_they_call_for() {
    let mut lineage = Lineage::default();
    add_elections(&mut lineage, 1..2, &[AWAY]);
    lineage.end_absence(AWAY);
    add_elections(&mut lineage, 2..30, &[AWAY]);
    let doubt = lineage.doubt(AWAY, &Log(1, &[])).unwrap();
    assert_eq!((doubt.from, doubt.loss_from), (1, 2));
}

#[test]
fn an_old_backup_of_a_copy_that_was_heard_is_kept_and_is_no_loss() {
    let mut lineage = Lineage::default();
    add_elections(&mut lineage, 1..30, &[AWAY]);
    let doubt = lineage.doubt(HEARD, &Log(5, &[])).unwrap();
    assert_eq!((doubt.from, doubt.loss_from), (1, 22));
}

#[test]
fn a_take_over_gives_up_no_records_however_many_elections_follow() {
    let mut lineage = Lineage::default();
    lineage.add_take_over(LeaderEpoch(10), LeaderEpoch(1));
    add_elections(&mut lineage, 11..30, &[AWAY]);
    assert!(lineage.given_up_from(Some(LeaderEpoch(1))) >= Some(11));
}

#[test]
fn a_take_over_casts_doubt_on_what_its_leader_is_not_known_to_have() {
    let mut lineage = Lineage::default();
    lineage.add_take_over(LeaderEpoch(100), LeaderEpoch(5));
    assert!(lineage.doubt(AWAY, &Log(1, &[(1, 8)])).unwrap().is_pending);
    let leader = Log(100, &[(1, 10), (3, 20), (50, 30), (100, 40)]);
    for held in [15, 40] {
        assert!(!lineage.is_final());
        lineage.unrecorded_inheritance(&leader, held).iter().for_each(|it| lineage.note_inheritance(it));
    }
    assert_eq!(lineage.unrecorded_inheritance(&Log(100, &[(100, 40)]), 40), []);

    let doubt = |log| lineage.doubt(AWAY, &log).unwrap();
    assert_eq!(doubt(Log(2, &[(1, 8)])), Doubt::from(20));
    assert_eq!(doubt(Log(5, &[(3, 18), (4, 25)])), Doubt::from(18));
    assert_eq!(doubt(Log(50, &[(3, 20), (50, 35)])), Doubt::from(30));
    // A forgotten override may have brought back a history that the leader of epoch 4 or 40 never had.
    assert_eq!(doubt(Log(4, &[(1, 10), (4, 15)])), Doubt::from(10));
    assert_eq!(doubt(Log(40, &[(3, 20), (40, 25)])), Doubt::from(20));
}

#[test]
fn a_log_is_doubted_only_from_where_it_parts_with_the_leader_after_a_take_over() {
    let mut lineage = Lineage::default();
    lineage.add_take_over(LeaderEpoch(100), LeaderEpoch(5));
    let leader = Log(100, &[(3, 20), (40, 25), (50, 30)]);
    lineage.unrecorded_inheritance(&leader, 30).iter().for_each(|it| lineage.note_inheritance(it));
    let doubt = lineage.doubt(AWAY, &Log(40, &[(3, 20), (40, 25)])).unwrap();
    assert!(doubt.loss_from >= 25, "the leader has all that it holds");
}

#[test]
fn so_is_one_that_has_agreed_with_a_later_leader_than_wrote_its_last_records() {
    let mut lineage = Lineage::default();
    lineage.add_take_over(LeaderEpoch(100), LeaderEpoch(5));
    let leader = Log(100, &[(1, 10), (3, 20)]);
    lineage.unrecorded_inheritance(&leader, 20).iter().for_each(|it| lineage.note_inheritance(it));
    assert_eq!(lineage.doubt(AWAY, &Log(4, &[(1, 8)])), Some(Doubt::from(8)));
}

/// A known bug: `journal/bug-false-loss-alarms.md`.
#[test]
#[should_panic(expected = "the leader had all that it holds")]
fn so_is_one_whose_epochs_the_leader_has_deleted_and_forgotten() {
    let mut lineage = Lineage::default();
    lineage.add_take_over(LeaderEpoch(100), LeaderEpoch(5));
    let leader = Log(100, &[(50, 30)]);
    lineage.unrecorded_inheritance(&leader, 30).iter().for_each(|it| lineage.note_inheritance(it));
    let doubt = lineage.doubt(AWAY, &Log(40, &[(3, 20), (40, 25)])).unwrap();
    assert!(doubt.loss_from >= 25, "the leader had all that it holds");
}

#[test]
fn an_override_doubts_its_winners_tail_only_for_a_log_that_has_seen_a_later_leader() {
    let mut lineage = Lineage::default();
    lineage.add_override(LeaderEpoch(100), 10, Some(Prefix { epoch: LeaderEpoch(5), end: 20 }));
    assert_eq!(lineage.doubt(AWAY, &Log(5, &[])), Some(Doubt::from(20)));
    assert_eq!(lineage.doubt(AWAY, &Log(6, &[])), Some(Doubt::from(10)));
}

#[test]
fn a_lineage_of_an_earlier_format_is_read() {
    let recoveries =
        Vec::from_iter((1..9).map(|n| (LeaderEpoch(10 * n), if n == 2 { -1 } else { Offset::from(n) })));
    let old = (recoveries, vec![(AWAY, LeaderEpoch(3))], Some(vec![HEARD]));
    let lineage: Lineage = decode(&encode(&old)).unwrap();
    assert_eq!(lineage.doubt(AWAY, &Log(25, &[])), Some(Doubt::from(3)));
    assert_eq!(lineage.parted_from(LeaderEpoch(1), LeaderEpoch(2)), Some(1));
    assert!(lineage.awaits_inheritance() && lineage.leftovers().eq([(AWAY, LeaderEpoch(3))]));
    assert_eq!(lineage.origin, Some(vec![HEARD]));
    assert_eq!(decode::<Lineage>(&encode(&lineage)).unwrap(), lineage);
}

#[test]
fn an_election_of_an_earlier_format_shows_a_loss_after_it_has_passed_into_the_summary() {
    let old =
        (vec![(LeaderEpoch(2), 2 as Offset)], Vec::<(BrokerId, LeaderEpoch)>::new(), None::<Vec<BrokerId>>);
    let mut lineage: Lineage = decode(&encode(&old)).unwrap();
    add_elections(&mut lineage, 10..18, &[AWAY]);
    assert_eq!(lineage.doubt(AWAY, &Log(1, &[])).unwrap().loss_from, 2, "the loss raises no alarm");
    assert_eq!(lineage.doubt(HEARD, &Log(1, &[])).unwrap().loss_from, 2);
    assert_eq!(lineage.doubt(HEARD, &Log(2, &[])).unwrap().loss_from, 10, "it has followed the winner");
}
