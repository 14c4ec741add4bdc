//! A committed offset is durable before it is seen, and never goes back.

use shoal_api::{Output, Request};
use shoal_base::TopicId;
use shoal_kafka_codec::messages::offset_fetch_request::{OffsetFetchRequestGroup, OffsetFetchRequestTopic};
use shoal_metadata::TopicConfig;
use shoal_storage::Limits;

use super::*;
use crate::cluster::{Broker, UUID, frame_of};

fn fetch_all() -> OffsetFetchRequest {
    OffsetFetchRequest::default().with_group_id(group()).with_topics(None)
}

fn offsets_in(response: OffsetFetchResponse) -> Result<Vec<i64>, ErrorCode> {
    let offsets = response.topics.iter().flat_map(|topic| &topic.partitions).map(|it| it.committed_offset);
    ErrorCode::try_from_code(response.error_code).map_or(Ok(offsets.collect()), Err)
}

pub fn committed(cluster: &mut Cluster, broker: usize) -> Result<Vec<i64>, ErrorCode> {
    offsets_in(cluster.ask(broker, 7, &fetch_all()))
}

#[test]
fn every_version_reads_what_every_version_wrote() {
    let mut cluster = cluster(2);
    for version in 2..=9 {
        cluster.ask(0, version, &commit(&[(0, version.into())]));
        let named = OffsetFetchRequestTopic::default()
            .with_name(TopicName(TOPIC.into()))
            .with_partition_indexes(vec![0, 1]);
        for old in 1..=7 {
            let response = cluster.ask(0, old, &fetch_all().with_topics(Some(vec![named.clone()])));
            assert_eq!(offsets_in(response), Ok(vec![version.into(), -1]));
        }
        for new in 8..=9 {
            let all = OffsetFetchRequestGroup::default().with_group_id(group()).with_topics(None);
            let response = cluster.ask(0, new, &OffsetFetchRequest::default().with_groups(vec![all]));
            assert_eq!(response.groups[0].topics[0].partitions[0].committed_offset, i64::from(version));
        }
    }
}

#[test]
fn an_epoch_that_the_partition_has_not_reached_is_not_handed_on() {
    let mut cluster = cluster(1);
    for (committed, told) in [(0, 0), (500, -1)] {
        let mut request = commit(&[(0, 5)]);
        request.topics[0].partitions[0].committed_leader_epoch = committed;
        cluster.ask(0, 9, &request);
        let partition = &cluster.ask(0, 7, &fetch_all()).topics[0].partitions[0];
        assert_eq!((partition.committed_offset, partition.committed_leader_epoch), (5, told));
    }
}

#[test]
fn a_bad_partition_does_not_spoil_the_rest_of_a_commit() {
    let mut cluster = cluster(2);
    let mut request = commit(&[(0, 5), (1, 6), (2, 7)]);
    request.topics[0].partitions[1].committed_metadata = Some("x".repeat(4097).into());
    let codes =
        Vec::from_iter(cluster.ask(0, 9, &request).topics[0].partitions.iter().map(|it| it.error_code));
    assert_eq!(
        codes,
        [OK, ErrorCode::OffsetMetadataTooLarge.code(), ErrorCode::UnknownTopicOrPartition.code()]
    );
    assert_eq!(committed(&mut cluster, 0), Ok(vec![5]));
}

#[test]
fn an_offset_is_neither_acknowledged_nor_shown_until_it_is_replicated() {
    let mut cluster = cluster(1);
    let (writer, reader) = (cluster.connect(0), cluster.connect(0));
    cluster.silent = true;
    cluster.send(writer, 9, &commit(&[(0, 5)]));
    cluster.send(reader, 7, &fetch_all());
    cluster.wait(100);
    assert!(cluster.frame(writer).is_none() && cluster.frame(reader).is_none());

    cluster.silent = false;
    cluster.settle();
    assert!(cluster.frame(writer).is_some());
    assert_eq!(offsets_in(cluster.receive::<OffsetFetchRequest>(reader, 7).unwrap()), Ok(vec![5]));
}

#[test]
fn a_deposed_coordinator_that_has_not_heard_of_it_serves_no_old_offset() {
    let mut cluster = cluster(1);
    cluster.ask(0, 9, &commit(&[(0, 5)]));
    // A follower that has yet to hear of the commit would tell its leader of the election.
    cluster.wait(100);
    // Broker 1 takes over without broker 0, and neither's metadata tells broker 0.
    let (id, before) = (home(&cluster), cluster.image.partition(home(&cluster)).unwrap().clone());
    let replicas = Partition::new([BrokerId(1), BrokerId(2)]);
    let after = Partition { epoch: before.epoch.next(), version: before.version + 1, ..replicas };
    cluster.commit_at(&[1, 2], [Record::PartitionChanged(id, after)]);
    cluster.wait(200);
    assert_eq!(cluster.ask(1, 9, &commit(&[(0, 6)])).topics[0].partitions[0].error_code, OK);

    assert!(cluster.brokers[0].replicas.leading(id).is_ok(), "it still believes that it leads");
    let reader = cluster.connect(0);
    cluster.send(reader, 7, &fetch_all());
    cluster.wait(10_000);
    assert_eq!(
        offsets_in(cluster.receive::<OffsetFetchRequest>(reader, 7).unwrap()),
        Err(ErrorCode::NotCoordinator)
    );
}

#[test]
fn a_new_coordinator_shows_nothing_until_its_whole_log_is_committed() {
    let mut cluster = cluster(1);
    cluster.ask(0, 9, &commit(&[(0, 5)]));
    cluster.silent = true;
    move_coordinator(&mut cluster, 1);
    let reader = cluster.connect(1);
    cluster.send(reader, 7, &fetch_all());
    let early = cluster.receive::<OffsetFetchRequest>(reader, 7).map(offsets_in);
    assert!(matches!(early, None | Some(Err(ErrorCode::CoordinatorLoadInProgress))), "{early:?}");

    cluster.silent = false;
    cluster.wait(100);
    assert_eq!(committed(&mut cluster, 1), Ok(vec![5]));
    assert_eq!(committed(&mut cluster, 0), Err(ErrorCode::NotCoordinator));
}

#[test]
fn a_member_that_repeats_its_join_at_once_is_not_refused_at_once() {
    use shoal_kafka_codec::messages::ConsumerGroupHeartbeatRequest as Beat;
    let mut cluster = cluster(1);
    cluster.commit_and_fall_silent(0, 9, &commit(&[(0, 5)]));
    move_coordinator(&mut cluster, 1);
    let member = cluster.connect(1);
    let join =
        Beat::default().with_group_id(group()).with_member_id("m".into()).with_rebalance_timeout_ms(1000);
    cluster.send(
        member,
        1,
        &join.with_subscribed_topic_names(Some(vec![])).with_topic_partitions(Some(vec![])),
    );
    cluster.wait(90);
    assert!(cluster.receive::<Beat>(member, 1).is_none());
    cluster.wait(20);
    assert_eq!(
        cluster.receive::<Beat>(member, 1).unwrap().error_code,
        ErrorCode::CoordinatorLoadInProgress.code()
    );
}

#[test]
fn a_commit_waits_a_moment_for_a_new_coordinator_to_load() {
    for (loading_ms, code, offset) in [(300, 0, 6), (1500, ErrorCode::CoordinatorLoadInProgress.code(), 5)] {
        let mut cluster = cluster(1);
        cluster.commit_and_fall_silent(0, 9, &commit(&[(0, 5)]));
        move_coordinator(&mut cluster, 1);
        let writer = cluster.connect(1);
        cluster.send(writer, 9, &commit(&[(0, 6)]));
        cluster.wait(loading_ms);
        cluster.silent = false;
        cluster.wait(100);
        let answer = cluster.receive::<OffsetCommitRequest>(writer, 9).unwrap();
        assert_eq!(answer.topics[0].partitions[0].error_code, code);
        assert_eq!(committed(&mut cluster, 1), Ok(vec![offset]));
    }
}

#[test]
fn a_commit_that_waits_while_its_topic_is_closed_does_not_count() {
    let mut cluster = cluster(1);
    cluster.commit_and_fall_silent(0, 9, &commit(&[(0, 5)]));
    move_coordinator(&mut cluster, 1);
    let writer = cluster.connect(1);
    cluster.send(writer, 9, &commit(&[(0, 6)]));
    let note = shoal_metadata::CopyNote::mark(crate::cluster::UUID, shoal_metadata::CopyNote::CLOSED, true);
    cluster.commit([Record::CopyNoted(note.into())]);
    cluster.silent = false;
    cluster.wait(100);
    assert_ne!(
        cluster.receive::<OffsetCommitRequest>(writer, 9).unwrap().topics[0].partitions[0].error_code,
        OK
    );
    assert_eq!(committed(&mut cluster, 1), Ok(vec![5]));
}

#[test]
fn after_a_commit_of_unknown_outcome_every_coordinator_gives_the_same_answer() {
    let mut cluster = cluster(1);
    cluster.ask(0, 9, &commit(&[(0, 5)]));
    let writer = cluster.connect(0);
    cluster.silent = true;
    cluster.send(writer, 9, &commit(&[(0, 6)]));
    cluster.wait(10_000);
    let refusal = cluster.receive::<OffsetCommitRequest>(writer, 9).unwrap();
    assert_eq!(refusal.topics[0].partitions[0].error_code, ErrorCode::NotCoordinator.code());

    cluster.silent = false;
    cluster.wait(3_000);
    assert_eq!(committed(&mut cluster, 0), Ok(vec![6]));
    move_coordinator(&mut cluster, 1);
    assert_eq!(committed(&mut cluster, 1), Ok(vec![6]));
}

#[test]
fn a_long_log_is_loaded_over_many_polls() {
    let mut cluster = cluster(100);
    for offset in 0..200 {
        cluster.ask(0, 9, &commit(&Vec::from_iter((0..100).map(|index| (index, offset)))));
    }
    move_coordinator(&mut cluster, 1);
    assert_eq!(committed(&mut cluster, 1), Ok(vec![199; 100]));
}

#[test]
fn a_compacted_log_gives_the_last_offsets_and_keeps_a_deleted_group_deleted() {
    let mut cluster = with_groups(Cluster::with_limits(3, Limits::tiny));
    let config = [("cleanup.policy", "compact"), ("segment.bytes", "1024"), ("delete.retention.ms", "1")];
    let config = TopicConfig::parse(config.map(|(key, value)| (key.into(), value.into())).into()).unwrap();
    cluster.commit([Record::TopicConfigured(home(&cluster).topic, Box::new(config))]);
    cluster.ask(0, 9, &commit(&[(2, 1)]));
    cluster.ask(0, 2, &DeleteGroupsRequest::default().with_groups_names(vec![group()]));
    cluster.ask(0, 9, &commit(&[(0, 7)]));
    for offset in 0..1000 {
        cluster.ask(0, 9, &commit(&[(1, offset)]));
        for _ in 0..2 {
            cluster.now.unix_ms += 10;
            cluster.wait(10);
        }
    }
    cluster.wait(10_000);
    move_coordinator(&mut cluster, 1);
    let bytes = cluster.brokers[1].replicas.leading(home(&cluster)).unwrap().log.bytes();
    assert!(bytes < 10_000, "{bytes} bytes are left");
    assert_eq!(committed(&mut cluster, 1), Ok(vec![7, 999]));
}

#[test]
fn a_topic_does_not_inherit_the_offsets_of_a_deleted_namesake() {
    let mut cluster = cluster(1);
    cluster.ask(0, 9, &commit(&[(0, 5)]));
    cluster.commit([Record::TopicDeleted(TopicId(0))]);
    cluster.create(TOPIC, UUID, 1);
    assert_eq!(committed(&mut cluster, 0), Ok(vec![]));
}

#[test]
fn unused_offsets_expire_after_a_week_and_stay_gone() {
    let mut cluster = cluster(2);
    let mut commit_and_wait = |offsets, days| {
        cluster.ask(0, 9, &commit(offsets));
        cluster.pass_days(days);
        committed(&mut cluster, 0)
    };
    assert_eq!(commit_and_wait(&[(0, 5)], 6), Ok(vec![5]));
    assert_eq!(commit_and_wait(&[(1, 6)], 2), Ok(vec![6]));
    assert_eq!(commit_and_wait(&[], 6), Ok(vec![]));
    move_coordinator(&mut cluster, 1);
    assert_eq!(listed(&mut cluster, 1), [""; 0]);
}

#[test]
fn a_full_coordinator_takes_no_new_offsets_but_moves_those_it_has() {
    let mut cluster = cluster(1000);
    let mut request = commit(&Vec::from_iter((0..1000).map(|index| (index, 1))));
    request.topics[0]
        .partitions
        .iter_mut()
        .for_each(|it| it.committed_metadata = Some("x".repeat(4096).into()));
    let (image, home) = (cluster.image.clone(), home(&cluster));
    let names = (0..).map(|number| format!("group-{number}"));
    let neighbours =
        Vec::from_iter(names.filter(|name| shoal_groups::home_of(&image, name) == Some(home)).take(40));
    let mut code = |name: &String| {
        let request = request.clone().with_group_id(GroupId(name.clone().into()));
        cluster.ask(0, 9, &request).topics[0].partitions[0].error_code
    };
    let refusal = neighbours.iter().map(&mut code).find(|&code| code != OK);
    assert_eq!((refusal, code(&neighbours[0])), (Some(ErrorCode::InvalidCommitOffsetSize.code()), OK));
}

/// Three clients each ask this broker for half a million offsets, and a fourth for one. Returns how many answers each poll then gives, and for how
/// many it has their users charged.
fn answers_to_large_questions(broker: usize) -> Vec<(usize, usize)> {
    let mut cluster = cluster(1);
    cluster.ask(0, 9, &commit(&[(0, 5)]));
    let named = OffsetFetchRequestTopic::default().with_name(TopicName(TOPIC.into()));
    let request = fetch_all().with_topics(Some(vec![named.with_partition_indexes(vec![0; 500_000])]));
    for _ in 0..3 {
        let (client, request) = (cluster.connect(broker), Request::parse(frame_of(&request, 1)).unwrap());
        let Broker { api, replicas, .. } = &mut cluster.brokers[broker];
        api.handle_request(cluster.now, client.id, request, replicas.handle());
    }
    let (client, small) = (cluster.connect(broker), Request::parse(frame_of(&fetch_all(), 7)).unwrap());
    let Broker { api, replicas, .. } = &mut cluster.brokers[broker];
    api.handle_request(cluster.now, client.id, small, replicas.handle());
    if broker == 0 {
        // Losing the partition refuses all the questions in one moment.
        let mut delta = shoal_metadata::Delta::default();
        cluster.image.apply(succession(&cluster, 1), &mut delta);
        cluster.brokers[0].replicas.handle_image(cluster.now, cluster.image.clone(), &delta);
    }
    let Broker { api, replicas, .. } = &mut cluster.brokers[broker];
    let poll = |_| {
        let mut outputs = Vec::new();
        api.poll(cluster.now, replicas.handle(), &mut outputs);
        (
            outputs.iter().filter(|output| matches!(output, Output::Reply(..))).count(),
            api.large_answers().len(),
        )
    };
    (0..3).map(poll).collect()
}

#[test]
fn large_answers_that_had_to_wait_are_built_one_a_poll_and_others_with_their_requests() {
    assert_eq!(answers_to_large_questions(0), [(2, 1), (1, 1), (1, 1)]);
    assert_eq!(answers_to_large_questions(2), [(4, 0), (0, 0), (0, 0)]);
}

#[test]
fn an_epoch_that_the_topic_never_had_is_handed_on_only_if_it_may_be_a_namesakes() {
    for (has_namesake, software, told) in [(false, "kgo", -1), (true, "kgo", 0), (true, "sarama", -1)] {
        let mut cluster = cluster(1);
        if has_namesake {
            cluster.commit([Record::TopicDeleted(TopicId(0))]);
            cluster.create(TOPIC, Uuid::from_u128(9), 1);
        }
        let topic = cluster.image.topic_named(TOPIC).unwrap().id;
        cluster.commit([Record::TopicBegan(topic, shoal_base::LeaderEpoch(1))]);
        let (client, mut request) = (cluster.connect(0), commit(&[(0, 5)]));
        cluster.call(client, 3, &ApiVersionsRequest::default().with_client_software_name(software.into()));
        request.topics[0].partitions[0].committed_leader_epoch = 0;
        cluster.call(client, 9, &request);
        let partition = &cluster.ask(0, 7, &fetch_all()).topics[0].partitions[0];
        assert_eq!((partition.committed_offset, partition.committed_leader_epoch), (5, told), "{software}");
    }
}

#[test]
fn librdkafka_is_told_to_ask_again_for_each_partition_when_its_coordinator_has_moved() {
    let mut cluster = cluster(1);
    let named = OffsetFetchRequestTopic::default().with_name(TopicName(TOPIC.into()));
    let request = fetch_all().with_topics(Some(vec![named.with_partition_indexes(vec![0])]));
    let mut told = |software, broker| {
        let client = cluster.greet_as(broker, software);
        let response = cluster.call(client, 7, &request);
        let partitions = response.topics.iter().flat_map(|topic| &topic.partitions);
        (response.error_code, Vec::from_iter(partitions.map(|it| (it.error_code, it.committed_offset))))
    };
    let (moved, unstable) = (ErrorCode::NotCoordinator.code(), ErrorCode::UnstableOffsetCommit.code());
    assert_eq!(told("librdkafka", 1), (moved, vec![(unstable, -1000)]));
    assert_eq!(told("librdkafka", 0), (OK, vec![(OK, -1)]));
    assert_eq!(told("apache-kafka-java", 1), (moved, vec![]));
}
