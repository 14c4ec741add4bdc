//! Groups at a standby, and after its promotion.

use serde::de::DeserializeOwned;
use shoal_base::{LeaderEpoch, Version};
use shoal_kafka_codec::ErrorCode::{self, *};
use shoal_kafka_codec::messages::*;
use shoal_metadata::{
    CommitCopy, CopyRecord, CutHead, CutId, MIRROR_TAG, Mirror, Record, Tenure, Term, Warrant,
};
use shoal_status::{Arrivals, Question, Turnstile};

use crate::cluster::{Client, Cluster, TOPIC, partition};
use crate::groups;
use crate::mirrored::{TERM, edit_state, mirrored, term_of_topic};

fn standby() -> Cluster {
    let mut cluster = groups::cluster(1).upgraded();
    cluster.commit([mirrored(false)]);
    term_of_topic(&mut cluster, TERM);
    cluster
}

fn tenure_after(cluster: &Cluster, change: impl FnOnce(&mut Tenure)) -> Record {
    let mut tenure = cluster.image.copies.terms[&TERM];
    change(&mut tenure);
    Record::Copying(CopyRecord::Tenure(TERM, Some(tenure)).into())
}

pub fn record_cut(cluster: &mut Cluster, number: u64) {
    let head = CutHead { id: CutId { term: TERM, number }, unix_ms: 0 };
    cluster.commit([tenure_after(cluster, |it| it.cut = Some(head))]);
    edit_state(cluster, |it| it.named_since = it.named_since.or(Some(number)));
}

fn put<T: DeserializeOwned>(cluster: &mut Cluster, question: &Question) -> T {
    let request = EnvelopeRequest::default().with_request_data(serde_json::to_vec(question).unwrap().into());
    let response = cluster.ask(0, 0, &request);
    cluster.wait(10);
    serde_json::from_slice(&response.response_data.unwrap()).unwrap()
}

pub fn begin_cut(cluster: &mut Cluster) -> Turnstile {
    put::<Arrivals>(cluster, &Question::BeginCut).turnstile
}

pub fn finish_cut(cluster: &mut Cluster, before: Turnstile) {
    cluster.commit([tenure_after(cluster, |it| it.done = it.cut)]);
    let cut = cluster.image.copies.terms[&TERM].cut.unwrap().id;
    put::<()>(cluster, &Question::CutDone { cut, before });
}

fn whole_cut(cluster: &mut Cluster, number: u64, commit: i64) {
    let before = begin_cut(cluster);
    record_cut(cluster, number);
    assert_eq!(copy_commit(cluster, TERM, Some(number), commit), None);
    finish_cut(cluster, before);
}

fn error_of(response: OffsetCommitResponse) -> Option<ErrorCode> {
    ErrorCode::try_from_code(response.topics[0].partitions[0].error_code)
}

fn copy_commit(cluster: &mut Cluster, term: Term, cut: Option<u64>, offset: i64) -> Option<ErrorCode> {
    let tag = Warrant { term, cut }.to_bytes().into();
    error_of(cluster.ask(0, 9, &groups::commit(&[(0, offset)]).with_unknown_tagged_field(MIRROR_TAG, tag)))
}

fn offset_fetch() -> OffsetFetchRequest {
    let topic = offset_fetch_request::OffsetFetchRequestTopic::default().with_name(TopicName(TOPIC.into()));
    OffsetFetchRequest::default()
        .with_group_id(groups::group())
        .with_topics(Some(vec![topic.with_partition_indexes(vec![0])]))
}

/// As a tool sees it.
fn stored(cluster: &mut Cluster) -> i64 {
    let as_tool = offset_fetch().with_unknown_tagged_field(MIRROR_TAG, vec![0].into());
    cluster.ask(0, 7, &as_tool).topics[0].partitions[0].committed_offset
}

fn fetched(cluster: &mut Cluster, consumer: Client) -> Option<Result<i64, ErrorCode>> {
    let response = cluster.receive::<OffsetFetchRequest>(consumer, 7)?;
    Some(
        ErrorCode::try_from_code(response.error_code)
            .map_or_else(|| Ok(response.topics[0].partitions[0].committed_offset), Err),
    )
}

fn committed(cluster: &mut Cluster, consumer: Client) -> Option<Option<ErrorCode>> {
    cluster.receive::<OffsetCommitRequest>(consumer, 9).map(error_of)
}

pub fn promote(cluster: &mut Cluster, first_epoch: i32) {
    let mirror =
        Mirror { source: "elsewhere".into(), first_epoch: LeaderEpoch(first_epoch), is_promoted: true };
    cluster.commit([Record::TopicMirrored(partition(0).topic, mirror.into())]);
    cluster.wait(10);
}

#[test]
fn a_consumer_gets_its_commit_only_from_a_done_cut_that_began_after_it_came() {
    let cluster = &mut standby();
    whole_cut(cluster, 1, 4);
    let (too_early, consumer) = (begin_cut(cluster), cluster.connect(0));
    cluster.send(consumer, 7, &offset_fetch());
    record_cut(cluster, 2);
    finish_cut(cluster, too_early);
    assert_eq!(fetched(cluster, consumer), None);

    let before = begin_cut(cluster);
    record_cut(cluster, 3);
    copy_commit(cluster, TERM, Some(3), 7);
    put::<()>(cluster, &Question::CutDone { cut: CutId { term: TERM, number: 3 }, before });
    assert_eq!(fetched(cluster, consumer), None, "the metadata does not show it done");
    finish_cut(cluster, before);
    assert_eq!(fetched(cluster, consumer), Some(Ok(7)));
}

#[test]
fn neither_a_cut_of_other_topics_nor_an_earlier_runs_reading_ends_the_wait() {
    for names_the_topic in [false, true] {
        let cluster = &mut standby();
        let consumer = cluster.connect(0);
        cluster.send(consumer, 7, &offset_fetch());
        let before = begin_cut(cluster);
        record_cut(cluster, 1);
        edit_state(cluster, |it| it.named_since = names_the_topic.then_some(1));
        finish_cut(cluster, Turnstile { run: before.run + u64::from(names_the_topic), ..before });
        assert_eq!(fetched(cluster, consumer), None);
    }
}

/// `journal/bugs/group-that-moves-without-a-mirror-loses-its-place.md`
#[test]
fn without_a_mirror_a_consumer_is_told_to_ask_again_and_a_monitor_is_answered() {
    let cluster = &mut standby();
    whole_cut(cluster, 1, 4);
    cluster.wait(10_000);
    let (consumer, monitor) = (cluster.connect(0), cluster.connect(0));
    cluster.send(consumer, 7, &offset_fetch());
    cluster.send(monitor, 7, &offset_fetch().with_topics(None));
    cluster.wait(10);
    assert_eq!([consumer, monitor].map(|it| fetched(cluster, it)), [None, Some(Ok(4))]);
    cluster.wait(3000);
    assert_eq!(fetched(cluster, consumer), Some(Err(CoordinatorLoadInProgress)));
    assert_eq!(put::<Vec<String>>(cluster, &Question::WaitingGroups), [groups::group().to_string()]);

    cluster.send(consumer, 7, &offset_fetch());
    promote(cluster, 0);
    assert_eq!(fetched(cluster, consumer), Some(Ok(4)));
}

/// `journal/bugs/moved-groups-later-output-is-lost.md`
#[test]
fn a_moved_groups_commit_counts_only_after_a_cut_and_no_later_cut_replaces_it() {
    let cluster = &mut standby();
    whole_cut(cluster, 1, 4);
    let consumer = cluster.connect(0);
    cluster.send(consumer, 9, &groups::commit(&[(0, 9)]));
    cluster.wait(10_000);
    assert_eq!((committed(cluster, consumer), stored(cluster)), (Some(Some(CoordinatorLoadInProgress)), 4));
    cluster.send(consumer, 9, &groups::commit(&[(0, 9)]));
    assert_eq!((committed(cluster, consumer), stored(cluster)), (None, 4));
    whole_cut(cluster, 2, 4);
    assert_eq!((committed(cluster, consumer), stored(cluster)), (Some(None), 9));
    for (number, commit) in [(3, 5), (4, -1)] {
        whole_cut(cluster, number, commit);
        assert_eq!(stored(cluster), 9);
    }
}

#[test]
fn a_commit_that_has_waited_through_a_change_of_coordinator_is_stored_if_it_is_confirmed() {
    let cluster = &mut standby();
    whole_cut(cluster, 1, 4);
    let consumer = cluster.connect(0);
    cluster.send(consumer, 9, &groups::commit(&[(0, 9)]));
    for coordinator in [1, 0] {
        cluster.commit([groups::succession(cluster, coordinator)]);
        cluster.wait(100);
    }
    whole_cut(cluster, 2, 4);
    cluster.wait(2000);
    assert_eq!((committed(cluster, consumer), stored(cluster)), (Some(None), 9));
}

#[test]
fn a_copied_commit_begins_to_age_at_the_promotion() {
    let cluster = &mut standby();
    whole_cut(cluster, 1, 4);
    cluster.pass_days(8);
    let now = cluster.now.unix_ms;
    edit_state(cluster, |it| it.promoted_unix_ms = Some(now));
    promote(cluster, 0);
    assert_eq!([6, 2].map(|days| (cluster.pass_days(days), stored(cluster)).1), [4, -1]);
}

#[test]
fn a_transactions_offsets_wait_for_a_cut_too() {
    let cluster = &mut standby();
    let offset = txn_offset_commit_request::TxnOffsetCommitRequestPartition::default();
    let topic =
        txn_offset_commit_request::TxnOffsetCommitRequestTopic::default().with_name(TopicName(TOPIC.into()));
    let request = TxnOffsetCommitRequest::default()
        .with_group_id(groups::group())
        .with_topics(vec![topic.with_partitions(vec![offset])]);
    let producer = cluster.connect(0);
    cluster.send(producer, 3, &request);
    cluster.wait(2000);
    assert!(cluster.receive::<TxnOffsetCommitRequest>(producer, 3).is_none());
    cluster.wait(1100);
    let response = cluster.receive::<TxnOffsetCommitRequest>(producer, 3).unwrap();
    assert_eq!(response.topics[0].partitions[0].error_code, CoordinatorLoadInProgress.code());
}

#[test]
fn a_copied_commit_is_taken_only_under_the_last_cut_and_may_go_back_or_go() {
    let cluster = &mut standby();
    whole_cut(cluster, 1, 7);
    whole_cut(cluster, 2, 4);
    for (term, cut, error) in [
        (TERM, Some(1), PolicyViolation),
        (TERM, None, PolicyViolation),
        (Term(TERM.0 - 1), Some(2), PolicyViolation),
        (TERM, Some(3), CoordinatorLoadInProgress),
        (TERM.next(), Some(1), CoordinatorLoadInProgress),
    ] {
        assert_eq!(copy_commit(cluster, term, cut, 9), Some(error));
    }
    assert_eq!(stored(cluster), 4);
    whole_cut(cluster, 3, -1);
    assert_eq!(stored(cluster), -1);
    promote(cluster, 0);
    assert_eq!(copy_commit(cluster, TERM, Some(3), 9), Some(PolicyViolation));
}

#[test]
fn a_released_group_waits_for_nothing_and_no_mirror_moves_it() {
    let cluster = &mut standby();
    let consumer = cluster.connect(0);
    cluster.send(consumer, 7, &offset_fetch());
    cluster.commit([Record::Copying(CopyRecord::Released(groups::group().to_string(), true).into())]);
    cluster.wait(10);
    assert_eq!(fetched(cluster, consumer), Some(Ok(-1)));
    whole_cut(cluster, 1, 4);
    assert_eq!(stored(cluster), -1);
    assert_eq!((error_of(cluster.ask(0, 9, &groups::commit(&[(0, 2)]))), stored(cluster)), (None, 2));
}

#[test]
fn a_seal_refuses_the_commit_that_waits_and_lets_the_promotion_take_a_moved_group_back() {
    let cluster = &mut standby();
    let consumer = cluster.connect(0);
    cluster.send(consumer, 9, &groups::commit(&[(0, 5)]));
    whole_cut(cluster, 1, 4);
    assert_eq!(committed(cluster, consumer), Some(None));
    cluster.send(consumer, 9, &groups::commit(&[(0, 9)]));
    edit_state(cluster, |it| it.is_sealed = true);
    cluster.wait(10);
    assert_eq!((committed(cluster, consumer), stored(cluster)), (Some(Some(PolicyViolation)), 5));
    assert_eq!((copy_commit(cluster, TERM, None, 0), stored(cluster)), (None, 0));
}

/// The copy had ended at 2, and the log has regrown to 6.
fn regrown() -> Cluster {
    let mut cluster = standby();
    edit_state(&mut cluster, |it| it.reused = vec![2]);
    promote(&mut cluster, 50);
    for _ in 0..6 {
        cluster.ask(0, 13, &crate::requests::produce(&[(0, &crate::requests::small())]));
    }
    cluster
}

fn commit_in_epoch(cluster: &mut Cluster, offset: i64, epoch: i32) -> (Option<ErrorCode>, i64) {
    let mut request = groups::commit(&[(0, offset)]);
    request.topics[0].partitions[0].committed_leader_epoch = epoch;
    (error_of(cluster.ask(0, 9, &request)), stored(cluster))
}

/// `journal/bugs/old-place-passes-once-the-log-has-regrown.md`
#[test]
fn a_commit_beyond_the_copied_end_is_refused_if_its_epoch_is_of_the_lost_history() {
    let cluster = &mut regrown();
    assert_eq!(commit_in_epoch(cluster, 2, 3), (None, 2));
    assert_eq!(commit_in_epoch(cluster, 4, 3), (Some(PolicyViolation), 2));
    assert_eq!(commit_in_epoch(cluster, 3, 50), (None, 3));
    assert_eq!(commit_in_epoch(cluster, 4, 49), (Some(PolicyViolation), 3));
}

/// `journal/bugs/position-without-an-epoch-skips-new-records.md`
#[test]
fn an_old_place_without_its_epoch_passes_once_the_log_has_regrown() {
    let cluster = &mut regrown();
    assert_eq!(commit_in_epoch(cluster, 9, -1), (None, 2), "the log is still shorter");
    assert_eq!(commit_in_epoch(cluster, 4, -1), (None, 4));
}

#[test]
fn before_cluster_version_12_only_an_old_mirrors_safe_commit_is_kept_and_then_none_is_taken() {
    let cluster = &mut groups::cluster(1);
    cluster.commit([Record::VersionRaised(Version::V11), mirrored(false)]);
    let copy = |cluster: &mut Cluster, offset, how: CommitCopy| {
        let mut request =
            groups::commit(&[(0, offset)]).with_unknown_tagged_field(MIRROR_TAG, Default::default());
        request.topics[0].partitions[0].unknown_tagged_fields.insert(MIRROR_TAG, how.to_bytes().into());
        (error_of(cluster.ask(0, 9, &request)), stored(cluster))
    };
    let newest = |safe, start| CommitCopy::Newest { safe, start };
    for (offset, how, kept) in [
        (7, newest(None, 1), 1),
        (7, newest(Some(4), 0), 4),
        (9, newest(None, 0), 4),
        (3, newest(None, 0), 3),
        (2, CommitCopy::TakeBack { from: 9, start: 0 }, 3),
        (2, CommitCopy::TakeBack { from: 3, start: 0 }, 2),
        (-1, newest(None, 0), -1),
        (8, newest(Some(8), 0), 8),
    ] {
        assert_eq!(copy(cluster, offset, how), (None, kept));
    }
    cluster.commit([Record::VersionRaised(Version::V12)]);
    assert_eq!(copy(cluster, 9, newest(Some(9), 0)), (Some(PolicyViolation), 8));
}
