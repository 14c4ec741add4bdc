//! A mirrored topic, and the mirror's writes.

use shoal_base::{Batch, LeaderEpoch, Marker, Moment, NewBatch, ProducerEpoch, Sequence, Skip};
use shoal_kafka_codec::ErrorCode::{self, *};
use shoal_kafka_codec::messages::*;
use shoal_metadata::{
    CommitCopy, ElectionHistory, MIRROR_TAG, Mirror, Operation, Promotions, Record, ResourceKind,
};
use shoal_records::{Codec, marker_batch};

use crate::cluster::{Cluster, TOPIC, partition};
use crate::groups;
use crate::locked::allowing;
use crate::offsets::look_up;
use crate::requests::{batch, fetch, fetched, produce, small};

fn mirrored(is_promoted: bool) -> Record {
    let mirror = Mirror { source: "elsewhere".into(), first_epoch: LeaderEpoch(0), is_promoted };
    Record::TopicMirrored(partition(0).topic, mirror.into())
}

fn copy_of(log_end: i64, records: &[u8]) -> ProduceRequest {
    let mut request = produce(&[(0, records)]);
    let tags = &mut request.topic_data[0].partition_data[0].unknown_tagged_fields;
    tags.insert(MIRROR_TAG, log_end.to_be_bytes().to_vec().into());
    request
}

/// Of one record at each of these offsets.
fn batches(offsets: &[i64]) -> Vec<u8> {
    offsets.iter().flat_map(|&offset| small().place(offset, LeaderEpoch(9)).to_vec()).collect()
}

fn outcome(cluster: &mut Cluster, request: &ProduceRequest) -> Option<ErrorCode> {
    ErrorCode::try_from_code(cluster.ask(0, 13, request).responses[0].partition_responses[0].error_code)
}

fn stored(cluster: &mut Cluster) -> Vec<i64> {
    fetched(&cluster.ask(0, 13, &fetch(&[(0, 0)]).with_max_wait_ms(0))).remove(0).2
}

#[test]
fn only_a_copy_that_continues_the_log_is_stored_and_only_until_the_promotion() {
    let cluster = &mut Cluster::new(1).upgraded();
    let (first, plain) = (copy_of(0, &batches(&[5, 6, 40])), produce(&[(0, &small())]));
    assert_eq!(outcome(cluster, &first), Some(PolicyViolation));
    cluster.commit([mirrored(false)]);
    assert_eq!(outcome(cluster, &plain), Some(PolicyViolation));
    assert_eq!(outcome(cluster, &first), None);
    for wrong in [first, copy_of(7, &batches(&[50])), copy_of(42, &batches(&[50]))] {
        assert_eq!(outcome(cluster, &wrong), Some(OffsetOutOfRange));
    }
    cluster.commit([mirrored(true)]);
    assert_eq!(outcome(cluster, &copy_of(41, &batches(&[50]))), Some(PolicyViolation));
    assert_eq!(outcome(cluster, &plain), None);
    assert_eq!(stored(cluster), [5, 6, 40, 41]);
}

#[test]
fn a_copy_with_any_flaw_is_refused_whole() {
    let cluster = &mut Cluster::new(1).upgraded();
    cluster.commit([mirrored(false)]);
    let sound = batches(&[0, 1]);
    let mut damaged = sound.clone();
    *damaged.last_mut().unwrap() ^= 1;
    let many =
        (0..=Mirror::MOST_BATCHES as i64).flat_map(|at| NewBatch::empty().place(at, LeaderEpoch(0)).to_vec());
    for (log_end, records, error) in [
        (0, damaged, CorruptMessage),
        (0, sound[..sound.len() - 1].to_vec(), InvalidRecord),
        (0, Vec::new(), InvalidRecord),
        (0, batches(&[3, 3]), InvalidRecord),
        (0, batches(&[3, 2]), InvalidRecord),
        (-1, batches(&[-1]), InvalidRecord),
        (0, batches(&[i64::MAX - 1]), InvalidRecord),
        (0, many.collect(), InvalidRecord),
    ] {
        assert_eq!(outcome(cluster, &copy_of(log_end, &records)), Some(error));
    }
    assert_eq!(stored(cluster), [0; 0]);
}

#[test]
fn the_right_to_write_lets_nobody_copy_and_no_acl_gives_out_credentials() {
    let cluster = &mut Cluster::locked(1).upgraded();
    let writes = allowing("billing", Operation::Write, ResourceKind::Topic, TOPIC);
    cluster.commit([mirrored(false), Record::AclAdded(writes)]);
    let copy = |cluster: &mut Cluster| {
        let client = cluster.connect_as("billing");
        cluster.call(client, 13, &copy_of(0, &batches(&[0]))).responses[0].partition_responses[0].error_code
    };
    assert_eq!(copy(cluster), ClusterAuthorizationFailed.code());
    let rules = allowing("billing", Operation::All, ResourceKind::Cluster, ResourceKind::CLUSTER_NAME);
    cluster.commit([Record::AclAdded(rules)]);
    assert_eq!(copy(cluster), 0);

    let request = EnvelopeRequest::default().with_request_data(r#"{"ask":"credentials"}"#.into());
    for (user, code) in [("billing", ClusterAuthorizationFailed.code()), ("admin", 0)] {
        let client = cluster.connect_as(user);
        assert_eq!(cluster.call(client, 0, &request).error_code, code);
    }
}

#[test]
fn a_mirror_that_has_missed_the_promotion_moves_no_group() {
    let cluster = &mut groups::cluster(1).upgraded();
    let request = groups::commit(&[(0, 7)]).with_unknown_tagged_field(MIRROR_TAG, Default::default());
    for (is_promoted, code) in [(false, 0), (true, PolicyViolation.code())] {
        cluster.commit([mirrored(is_promoted)]);
        assert_eq!(cluster.ask(0, 9, &request).topics[0].partitions[0].error_code, code);
    }
}

/// By these two a mirror knows that it must stop.
#[test]
fn a_marker_that_was_given_up_is_served_as_a_placeholder_before_which_a_copy_is_not_stable() {
    let producer = ProducerEpoch { id: 7, epoch: 0 };
    let log = [false, true].into_iter().zip(0..).flat_map(|(commits, first)| {
        let mut record =
            batch(&[1], 1, Codec::None, Some(Sequence { producer: 7, epoch: 0, first, last: first }));
        record.set_transactional();
        [
            record,
            marker_batch(Marker { producer, number: first as u64 + 1, commits, coordinator_epoch: 0 }, 1),
        ]
    });
    let with = |records: &[u8]| {
        let mut cluster = Cluster::new(1).upgraded();
        cluster.commit([mirrored(false)]);
        assert_eq!(outcome(&mut cluster, &copy_of(0, records)), None);
        cluster
    };
    let mut source =
        with(&Vec::from_iter(log.zip(0..).flat_map(|(it, at)| it.place(at, LeaderEpoch(0)).to_vec())));
    let mut history = ElectionHistory::default();
    history.add_skip(Skip { offsets: 1..2, epochs: LeaderEpoch(0)..=LeaderEpoch::LAST });
    source.commit([Record::ElectionHistoryChanged(partition(0), history.into())]);

    let as_mirror = fetch(&[(0, 0)]).with_unknown_tagged_field(MIRROR_TAG, Default::default());
    let served = source.ask(0, 13, &as_mirror).responses.remove(0).partitions.remove(0).records.unwrap();
    let has_aborted_record = |cluster: &mut Cluster| {
        let mut response = cluster.ask(0, 13, &fetch(&[(0, 0)]).with_isolation_level(1));
        let mut records = response.responses.remove(0).partitions.remove(0).records.unwrap();
        let first = Batch::split_from(&mut records).unwrap();
        first.header().base_offset() == 0 && first.header().record_count() > 0
    };
    assert!(!has_aborted_record(&mut source));
    let mut rest = served;
    let [record, marker] = [(); 2].map(|()| Batch::split_from(&mut rest).unwrap());
    assert!(!Skip::is_placeholder(record.header()) && Skip::is_placeholder(marker.header()));
    let copied = with(&record).ask(0, 13, &fetch(&[(0, 0)]));
    assert_eq!(copied.responses[0].partitions[0].last_stable_offset, 0);
}

fn copy_commit(cluster: &mut Cluster, offset: i64, how: CommitCopy) {
    let mut request =
        groups::commit(&[(0, offset)]).with_unknown_tagged_field(MIRROR_TAG, Default::default());
    request.topics[0].partitions[0].unknown_tagged_fields.insert(MIRROR_TAG, how.to_bytes().into());
    assert_eq!(cluster.ask(0, 9, &request).topics[0].partitions[0].error_code, 0);
}

fn offset_fetch() -> OffsetFetchRequest {
    let topic = offset_fetch_request::OffsetFetchRequestTopic::default().with_name(TopicName(TOPIC.into()));
    OffsetFetchRequest::default()
        .with_group_id(groups::commit(&[]).group_id)
        .with_topics(Some(vec![topic.with_partition_indexes(vec![0])]))
}

fn committed(cluster: &mut Cluster) -> i64 {
    cluster.ask(0, 7, &offset_fetch()).topics[0].partitions[0].committed_offset
}

fn newest(cluster: &mut Cluster) -> i64 {
    let as_tool = offset_fetch().with_unknown_tagged_field(MIRROR_TAG, vec![0].into());
    cluster.ask(0, 7, &as_tool).topics[0].partitions[0].committed_offset
}

#[test]
fn a_group_is_taken_back_to_its_safe_commit_even_by_another_coordinator() {
    for (safe, from, start, end, back) in
        [(Some(4), 9, 0, 8, 4), (Some(4), 9, 0, 3, 3), (None, 9, 2, 8, 2), (Some(4), 7, 0, 8, 9)]
    {
        let cluster = &mut groups::cluster(1).upgraded();
        cluster.commit([mirrored(false)]);
        copy_commit(cluster, 7, CommitCopy::Newest { safe, start: 0 });
        copy_commit(cluster, 9, CommitCopy::Newest { safe: None, start: 0 });
        assert_eq!(committed(cluster), safe.unwrap_or(0));
        let listed = cluster.ask(0, 7, &offset_fetch().with_topics(None));
        assert_eq!(listed.topics[0].partitions[0].committed_offset, safe.unwrap_or(0));
        assert_eq!(newest(cluster), 9);
        for coordinator in [1, 0] {
            cluster.commit([groups::succession(cluster, coordinator)]);
            cluster.wait(100);
        }
        cluster.commit([mirrored(true)]);
        copy_commit(cluster, end, CommitCopy::TakeBack { from, start });
        assert_eq!((newest(cluster), committed(cluster)), (back, back.min(4)));
    }
}

#[test]
fn a_mirror_removes_a_copied_commit_and_no_other() {
    let cluster = &mut groups::cluster(1).upgraded();
    cluster.commit([mirrored(false)]);
    for offset in [7, -1] {
        copy_commit(cluster, offset, CommitCopy::Newest { safe: None, start: 0 });
    }
    assert!(cluster.ask(0, 7, &offset_fetch().with_topics(None)).topics.is_empty());
    cluster.ask(0, 9, &groups::commit(&[(0, 5)]));
    copy_commit(cluster, -1, CommitCopy::Newest { safe: None, start: 0 });
    assert_eq!(committed(cluster), 5);
}

/// A mirror says that it has copied the commits as of that moment.
fn tell(cluster: &mut Cluster, as_of: Moment) -> Moment {
    cluster.wait(10);
    let topics = vec![cluster.image.topic_named(TOPIC).unwrap().uuid];
    let question =
        serde_json::to_vec(&shoal_status::Question::CommitsCopied { topics, as_of, again_within_ms: 1000 });
    let response = cluster.ask(0, 0, &EnvelopeRequest::default().with_request_data(question.unwrap().into()));
    cluster.wait(10);
    serde_json::from_slice(&response.response_data.unwrap()).unwrap()
}

#[test]
fn another_coordinator_knows_that_a_group_has_moved_ahead_of_its_safe_commit() {
    let cluster = &mut groups::cluster(1).upgraded();
    cluster.commit([mirrored(false)]);
    copy_commit(cluster, 7, CommitCopy::Newest { safe: Some(4), start: 0 });
    let (before, consumer) = (tell(cluster, Moment::START), cluster.connect(0));
    cluster.send(consumer, 7, &offset_fetch());
    let after = tell(cluster, before);
    tell(cluster, after);
    let answer = cluster.receive::<OffsetFetchRequest>(consumer, 7).unwrap();
    assert_eq!(answer.topics[0].partitions[0].committed_offset, 7);
    for coordinator in [1, 0] {
        cluster.commit([groups::succession(cluster, coordinator)]);
        cluster.wait(100);
    }
    assert_eq!(cluster.ask(0, 9, &groups::commit(&[(0, 8)])).topics[0].partitions[0].error_code, 0);
    copy_commit(cluster, 8, CommitCopy::TakeBack { from: 8, start: 0 });
    assert_eq!(newest(cluster), 4);
}

fn safe_commit_looks_copied(cluster: &mut Cluster) -> bool {
    let as_tool = offset_fetch().with_unknown_tagged_field(MIRROR_TAG, vec![1].into());
    cluster.ask(0, 7, &as_tool).topics[0].partitions[0].committed_leader_epoch == 0
}

#[test]
fn neither_a_monitor_nor_a_newer_copy_hides_that_a_group_has_moved() {
    let cluster = &mut groups::cluster(1).upgraded();
    cluster.commit([mirrored(false)]);
    copy_commit(cluster, 7, CommitCopy::Newest { safe: Some(4), start: 0 });
    let (before, consumer) = (tell(cluster, Moment::START), cluster.connect(0));
    cluster.send(consumer, 7, &offset_fetch());
    let after = tell(cluster, before);
    tell(cluster, after);
    cluster.wait(2000);
    assert_eq!(committed(cluster), 4);
    assert!(!safe_commit_looks_copied(cluster));
    for (safe, looks_copied) in [(5, false), (7, true)] {
        copy_commit(cluster, 9, CommitCopy::Newest { safe: Some(safe), start: 0 });
        assert_eq!(safe_commit_looks_copied(cluster), looks_copied);
    }
}

#[test]
fn only_a_consumer_that_was_given_the_safe_commit_ends_it() {
    for (has_fetched, back) in [(true, 8), (false, 4)] {
        let cluster = &mut groups::cluster(1).upgraded();
        cluster.commit([mirrored(false)]);
        copy_commit(cluster, 7, CommitCopy::Newest { safe: Some(4), start: 0 });
        let (monitor, consumer) = (cluster.connect(0), cluster.connect(0));
        cluster.call(if has_fetched { consumer } else { monitor }, 7, &offset_fetch());
        assert_eq!(
            cluster.call(consumer, 9, &groups::commit(&[(0, 8)])).topics[0].partitions[0].error_code,
            0
        );
        copy_commit(cluster, 8, CommitCopy::TakeBack { from: 8, start: 0 });
        assert_eq!(newest(cluster), back);
    }
}

#[test]
fn a_consumer_waits_for_the_commits_from_before_its_arrival_but_not_for_a_silent_mirror() {
    let cluster = &mut groups::cluster(1).upgraded();
    cluster.commit([mirrored(false)]);
    let (before, consumer) = (tell(cluster, Default::default()), cluster.connect(0));
    let answer = |cluster: &mut Cluster| {
        cluster
            .receive::<OffsetFetchRequest>(consumer, 7)
            .map(|it| it.topics[0].partitions[0].committed_offset)
    };
    cluster.send(consumer, 7, &offset_fetch());
    let after = tell(cluster, before);
    assert_eq!(answer(cluster), None);
    copy_commit(cluster, 7, CommitCopy::Newest { safe: None, start: 0 });
    tell(cluster, after);
    assert_eq!(answer(cluster), Some(7));

    cluster.send(consumer, 7, &offset_fetch());
    assert_eq!(answer(cluster), None);
    cluster.wait(1000);
    assert_eq!(answer(cluster), Some(0), "without a mirror it gets the safe commit");
}

#[test]
fn no_change_that_was_planned_before_a_promotion_is_made_after_it() {
    let cluster = &mut Cluster::locked(1).upgraded();
    cluster.commit([mirrored(true)]);
    let (admin, planned) = (cluster.connect_as("admin"), Promotions::default());
    let tags = || [(MIRROR_TAG, planned.0.as_bytes().to_vec().into())].into();
    let create = CreateAclsRequest::default().with_creations(vec![Default::default()]);
    let delete = DeleteAclsRequest::default().with_filters(vec![Default::default()]);
    let quota = AlterClientQuotasRequest::default().with_entries(vec![Default::default()]);
    let resources = [(2, TOPIC), (4, "")].map(|(kind, name)| {
        incremental_alter_configs_request::AlterConfigsResource::default()
            .with_resource_type(kind)
            .with_resource_name(name.into())
    });
    let configure = IncrementalAlterConfigsRequest::default().with_resources(resources.into());
    let user = shoal_status::Question::SetCredential {
        user: "billing".into(),
        hash: shoal_auth::Hash::Sha256,
        credential: None,
        promotions: Some(planned.0),
    };
    let mut codes = vec![
        cluster.call(admin, 3, &create.with_unknown_tagged_fields(tags())).results[0].error_code,
        cluster.call(admin, 3, &delete.with_unknown_tagged_fields(tags())).filter_results[0].error_code,
        cluster.call(admin, 1, &quota.with_unknown_tagged_fields(tags())).entries[0].error_code,
        cluster
            .call(
                admin,
                0,
                &EnvelopeRequest::default().with_request_data(serde_json::to_vec(&user).unwrap().into()),
            )
            .error_code,
    ];
    codes.extend(
        cluster
            .call(admin, 1, &configure.with_unknown_tagged_fields(tags()))
            .responses
            .iter()
            .map(|it| it.error_code),
    );
    assert_eq!(codes, [PolicyViolation.code(); 6]);
}

/// What searches find in 70 records of 1 MiB, whose times are their offsets, and a small one behind them.
fn found_in_a_huge_batch<const N: usize>(times: [i64; N]) -> [i64; N] {
    let cluster = &mut Cluster::new(1).upgraded();
    cluster.commit([mirrored(false)]);
    let huge = batch(&Vec::from_iter(0..70), 1 << 20, Codec::Zstd, None);
    for (end, batch) in [(0, huge), (70, batch(&[70], 1, Codec::None, None))] {
        assert_eq!(outcome(cluster, &copy_of(end, &batch.place(end, LeaderEpoch(0)))), None);
    }
    times.map(|time| look_up(cluster, 0, 7, time).unwrap().0)
}

/// `journal/bugs/search-passes-over-a-huge-mirrored-batch.md`
#[test]
fn a_search_by_time_passes_over_no_record_of_a_huge_batch() {
    let [early, late, behind] = found_in_a_huge_batch([5, 68, 70]);
    assert_eq!((early, behind), (5, 70));
    assert!((63..=68).contains(&late), "{late}");
}

#[test]
#[should_panic(expected = "the search is exact")]
fn a_search_by_time_is_exact_at_the_end_of_a_huge_batch() {
    assert_eq!(found_in_a_huge_batch([68]), [68], "the search is exact");
}
