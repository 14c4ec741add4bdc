//! What the simulator's model leaves out: leader epochs at the source, real batches, and time.

use std::time::Duration;

use shoal_base::{LeaderEpoch, Marker, ProducerEpoch};
use shoal_metadata::{Bound, CutPart, Purpose, Tenure, Term};
use shoal_records::{marker_batch, marker_of};

use super::*;

const PLACE: Place = Place { topic: Uuid::nil(), index: 0 };
const TAILS: Tails = Tails { copy_start: 0, copy_end: 10, stage_start: 0, stage_end: 0 };

/// Its one copy has the source's end, which was read in the leader epoch 7.
fn waiting_writer() -> Writer {
    let copy = Copy {
        id: Uuid::max(),
        source: PLACE.topic,
        partitions: 1,
        has_stage: false,
        cut: None,
        done_unix_ms: None,
        is_vouched_for: false,
    };
    let mut writer = Writer::new(Term(1), Default::default(), vec![copy], Default::default(), Offsets::new());
    let outline = Outline::from([(PLACE.topic, 1)]);
    writer.handle_attached(PLACE, TAILS);
    writer.begin_cut(0);
    loop {
        writer.handle(match writer.step() {
            Step::CopyConfigs => Answer::Survey(Survey { outline: outline.clone(), ..Survey::default() }),
            Step::ReadStarts(_) => Answer::Starts(Offsets::new()),
            Step::ReadEnds(_) | Step::ReadLogEnds(_) => {
                Answer::Ends([(PLACE, End { offset: 10, epoch: 7 })].into())
            }
            Step::AskCoordinators(_) => Answer::Committing(Default::default(), Upstream::default()),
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
