//! A mirrored topic, and the mirror's writes.

use shoal_base::{Batch, LeaderEpoch, Marker, NewBatch, ProducerEpoch, Sequence, Skip};
use shoal_kafka_codec::ErrorCode::{self, *};
use shoal_kafka_codec::messages::*;
use shoal_metadata::{
    CopyRecord, CopyState, ElectionHistory, MIRROR_TAG, Mirror, Operation, Purpose, Record, ResourceKind,
    Stamp, Tenure, Term, Warrant,
};
use shoal_records::{Codec, marker_batch};

use crate::cluster::{Cluster, TOPIC, partition};
use crate::locked::allowing;
use crate::offsets::look_up;
use crate::requests::{batch, fetch, fetched, produce, small};

pub const TERM: Term = Term(5);

pub fn mirrored(is_promoted: bool) -> Record {
    let mirror = Mirror { source: "elsewhere".into(), first_epoch: LeaderEpoch(0), is_promoted };
    Record::TopicMirrored(partition(0).topic, mirror.into())
}

pub fn edit_state(cluster: &mut Cluster, edit: impl FnOnce(&mut CopyState)) {
    let topic = cluster.image.topic_named(TOPIC).unwrap().uuid;
    let mut state = cluster.image.copies.state(topic).cloned().unwrap_or_default();
    edit(&mut state);
    cluster.commit([Record::Copying(CopyRecord::State(topic, state).into())]);
}

pub fn term_of_topic(cluster: &mut Cluster, term: Term) {
    let tenure = Tenure { purpose: Purpose::Mirror, serial: 0, noted: 0, cut: None, done: None };
    cluster.commit(
        [CopyRecord::LastTerm(term), CopyRecord::Tenure(term, Some(tenure))]
            .map(|it| Record::Copying(it.into())),
    );
    edit_state(cluster, |state| state.term = Some(term));
}

fn standby() -> Cluster {
    let mut cluster = Cluster::new(1).upgraded();
    cluster.commit([mirrored(false)]);
    term_of_topic(&mut cluster, TERM);
    cluster
}

fn copy_of(log_end: i64, records: &[u8]) -> ProduceRequest {
    let mut request = produce(&[(0, records)]);
    let tags = &mut request.topic_data[0].partition_data[0].unknown_tagged_fields;
    tags.insert(MIRROR_TAG, Warrant::produce_tag(TERM, log_end).into());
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
    term_of_topic(cluster, TERM);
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
    let cluster = &mut standby();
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
    term_of_topic(cluster, TERM);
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
fn a_copy_is_stored_only_in_the_term_that_holds_its_topic() {
    let cluster = &mut standby();
    let write = |cluster: &mut Cluster, tag: Vec<u8>| {
        let mut request = copy_of(0, &batches(&[0]));
        request.topic_data[0].partition_data[0].unknown_tagged_fields.insert(MIRROR_TAG, tag.into());
        outcome(cluster, &request)
    };
    term_of_topic(cluster, TERM.next());
    assert_eq!(write(cluster, Warrant::produce_tag(TERM, 0)), Some(PolicyViolation));
    assert_eq!(write(cluster, vec![0; 8]), Some(PolicyViolation), "release 0.4.0 names no term");
    assert_eq!(write(cluster, Warrant::produce_tag(TERM.next().next(), 0)), Some(NotLeaderOrFollower));
    assert_eq!(write(cluster, Warrant::produce_tag(TERM.next(), 0)), None);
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
        let mut cluster = standby();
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

#[test]
fn no_change_that_was_planned_before_a_promotion_is_made_after_it() {
    let cluster = &mut Cluster::locked(1).upgraded();
    cluster.commit([mirrored(true)]);
    let (admin, planned) = (cluster.connect_as("admin"), Stamp::default());
    let tags = || [(MIRROR_TAG, planned.to_bytes().into())].into();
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
        promotions: None,
        stamp: Some(planned),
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
    let cluster = &mut standby();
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

/// `journal/bugs/restore-of-a-tiered-topic-fills-the-disks.md`
#[test]
fn a_tiered_copy_keeps_little_on_its_disks_until_its_first_cut() {
    let cluster = &mut standby();
    let given = [("remote.storage.enable", "true"), ("local.retention.ms", "7200000")];
    let mut topic = cluster.image.topic_named(TOPIC).unwrap().clone();
    topic.config =
        shoal_metadata::TopicConfig::parse(given.map(|(key, it)| (key.into(), it.into())).into()).unwrap();
    assert_eq!(cluster.image.local_retention_of(&topic).max_bytes, Some(32 << 20));
    let cut = shoal_metadata::CutHead { id: shoal_metadata::CutId { term: TERM, number: 1 }, unix_ms: 0 };
    edit_state(cluster, |state| state.earlier_cut = Some(cut));
    assert_eq!(cluster.image.local_retention_of(&topic).max_bytes, None);
}
