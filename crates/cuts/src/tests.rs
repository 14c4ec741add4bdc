//! What the simulator's model leaves out: leader epochs at the source, real batches, and time.

use std::time::Duration;

use shoal_base::{LeaderEpoch, Marker, ProducerEpoch};
use shoal_metadata::{Alarm, Bound, CopyView, CutHead, CutId, CutPart, Purpose, Tenure, Term};
use shoal_records::{marker_batch, marker_of};

use super::*;

const PLACE: Place = Place { topic: Uuid::nil(), index: 0 };
const TAILS: Tails = Tails { copy_start: 0, copy_end: 10, stage_start: 0, stage_end: 0 };

/// Its one copy has the source's end, which was read in the leader epoch 7.
fn waiting_writer() -> Writer {
    waiting_writer_of(Alarm::None)
}

/// The last cut was done at the time 5, and this one begins at 9.
fn waiting_writer_of(alarm: Alarm) -> Writer {
    let copy = Copy {
        id: Uuid::max(),
        source: PLACE.topic,
        partitions: 1,
        has_stage: false,
        cut: None,
        done_unix_ms: Some(5),
        is_vouched_for: false,
    };
    let mut writer = Writer::new(Term(1), Default::default(), vec![copy], Default::default(), Offsets::new());
    let outline = Outline::from([(PLACE.topic, 1)]);
    writer.handle_attached(PLACE, TAILS);
    writer.begin_cut(9);
    loop {
        writer.handle(match writer.step() {
            Step::CopyConfigs => Answer::Survey(Survey { outline: outline.clone(), ..Survey::default() }),
            Step::ReadStarts(_) => Answer::Starts(Offsets::new()),
            Step::ReadEnds(_) | Step::ReadLogEnds(_) => {
                Answer::Ends([(PLACE, End { offset: 10, epoch: 7 })].into())
            }
            Step::AskCoordinators(_) => {
                Answer::Committing(Default::default(), Upstream { alarm, ..Upstream::default() })
            }
            Step::ListPartitions => Answer::Outline(outline.clone()),
            Step::LookAtCopies => return writer,
            _ => Answer::Done,
        });
    }
}

#[test]
fn a_cut_waits_until_the_copy_is_compared_with_the_sources_present_leader() {
    let mut writer = waiting_writer();
    for joined in [None, Some((PLACE, 6))] {
        writer.handle(Answer::Joined(joined.into_iter().collect()));
        assert_eq!((writer.step(), writer.awaited()), (Step::LookAtCopies, Some(Awaited::Copy(PLACE))));
    }
    writer.handle(Answer::Joined([(PLACE, 7)].into()));
    assert!(matches!(writer.step(), Step::RecordCut(_)));
}

#[test]
fn a_partition_that_is_attached_anew_voids_the_cut() {
    let mut writer = waiting_writer();
    writer.handle_attached(PLACE, TAILS);
    writer.handle(Answer::Joined([(PLACE, 8)].into()));
    assert_eq!(writer.step(), Step::BeginAgain);
}

#[test]
fn only_a_commit_marker_beyond_its_producers_bound_becomes_an_abort() {
    let cut = CutPart { bounds: vec![Bound { before: 5, producers: vec![(2, 9)] }], ..CutPart::default() };
    let commits = |id, offset| {
        let marker = Marker {
            producer: ProducerEpoch { id, epoch: 3 },
            number: 4,
            commits: true,
            coordinator_epoch: 1,
        };
        let settled = settle(marker_batch(marker, 99).place(offset, LeaderEpoch(1)), Some(&cut), 0);
        let found = marker_of(&settled).unwrap();
        assert_eq!((settled.header().base_offset(), found.producer), (offset, marker.producer));
        found.commits
    };
    assert_eq!([commits(1, 4), commits(1, 5), commits(2, 8), commits(2, 9)], [true, false, true, false]);
}

#[test]
fn a_displaced_mirror_waits_until_its_rival_has_ended_or_is_silent() {
    let held = |noted| {
        [(Term(2), Tenure { purpose: Purpose::Mirror, serial: 0, noted, cut: None, done: None })].into()
    };
    let mut rivals = Rivals::default();
    let looks = [(0, 1), (9, 1), (10, 2), (19, 2), (20, 2)];
    let verdicts = looks.map(|(second, noted)| rivals.have_left(Duration::from_secs(second), held(noted)));
    assert_eq!(verdicts, [false, false, false, false, true]);
    assert!(Rivals::default().have_left(Duration::ZERO, BTreeMap::new()));
}

/// `journal/bugs/recovered-sources-old-retention-empties-the-standby.md`
#[test]
fn a_source_with_a_loss_alarm_gets_no_later_time_and_after_lost_decisions_deletes_nothing() {
    for (alarm, unix_ms, deletes) in
        [(Alarm::None, 9, true), (Alarm::Records, 5, true), (Alarm::Decisions, 5, false)]
    {
        let mut writer = waiting_writer_of(alarm);
        writer.handle(Answer::Joined([(PLACE, 7)].into()));
        (0..3).for_each(|_| writer.handle(Answer::Done));
        assert_eq!((writer.step(), writer.due_starts().is_some()), (Step::Done { unix_ms }, deletes));
    }
}

/// `journal/bugs/rehearsed-topic-passes-for-whole.md`
#[test]
fn another_copys_cut_vouches_only_for_a_topic_that_is_proved_to_be_younger() {
    let done = Some(CutHead { id: CutId { term: Term(1), number: 1 }, unix_ms: 5 });
    let elder = CopyView { cut: done, done, ..CopyView::default() };
    let verdict = |unborn_unix_ms| {
        let view = CopyView { unborn_unix_ms, ..CopyView::default() };
        judge([Candidate { name: "t", view: &view, elder: Some(&elder) }])
    };
    assert_eq!(verdict(None), Verdict { unix_ms: None, objections: vec![Objection::NoCut("t".into())] });
    assert_eq!(verdict(Some(7)), Verdict { unix_ms: Some(5), objections: Vec::new() });
}

#[test]
fn a_list_proves_a_topic_new_only_under_rights_that_stayed_the_same() {
    for (rights, is_proved) in [
        ([Some(1), Some(1), Some(1)], true),
        ([Some(1), Some(1), Some(2)], false),
        // They were granted between the second list and the reading of the rights.
        ([Some(1), Some(2), Some(2)], false),
        ([None, None, None], false),
    ] {
        let mut sightings = Sightings::default();
        let proofs = [0, 1, 2].map(|look| {
            let topics = (look == 2).then_some(PLACE.topic).into_iter().collect();
            sightings
                .handle(Sighting { unix_ms: look as i64, topics, rights: rights[look] }, |_, a, b| a == b)
        });
        assert_eq!(proofs[2].get(&PLACE.topic), is_proved.then_some(&1));
    }
}
