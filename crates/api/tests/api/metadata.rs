use shoal_base::{BrokerId, TopicId};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::describe_quorum_request::{PartitionData, TopicData};
use shoal_kafka_codec::messages::describe_topic_partitions_request::Cursor;
use shoal_kafka_codec::messages::metadata_request::MetadataRequestTopic;
use shoal_kafka_codec::messages::{
    ApiVersionsRequest, DescribeQuorumRequest, DescribeTopicPartitionsRequest, MetadataRequest, TopicName,
};
use shoal_metadata::{Admin, BrokerState, QuorumStatus, Record, Settings, VoterStatus};
use uuid::Uuid;

use crate::cluster::{Cluster, TOPIC, UUID};

fn about(names: &[&'static str]) -> MetadataRequest {
    let topics =
        names.iter().map(|&name| MetadataRequestTopic::default().with_name(Some(TopicName(name.into()))));
    MetadataRequest::default().with_topics(Some(topics.collect()))
}

fn about_all() -> MetadataRequest {
    MetadataRequest::default().with_topics(None)
}

#[test]
fn every_version_describes_each_named_topic_once() {
    let mut cluster = Cluster::new(100);
    for version in 0..=13 {
        let response = cluster.ask(2, version, &about(&[TOPIC, "missing", TOPIC]));
        let [found, missing] = &response.topics[..] else { panic!("two topics") };
        assert_eq!((response.brokers.len(), found.partitions.len()), (3, 100));
        assert_eq!(found.partitions[99].isr_nodes, [0, 1]);
        assert_eq!(missing.error_code, ErrorCode::UnknownTopicOrPartition.code());
        assert_eq!(cluster.ask(2, version, &about(&[])).topics.len(), usize::from(version == 0));
    }
}

#[test]
fn topics_are_found_by_id() {
    let mut cluster = Cluster::new(1);
    let topics =
        [UUID, Uuid::max()].map(|id| MetadataRequestTopic::default().with_name(None).with_topic_id(id));
    let response = cluster.ask(0, 12, &about(&[]).with_topics(Some(topics.into())));
    let errors = Vec::from_iter(response.topics.iter().map(|topic| topic.error_code));
    assert_eq!(errors, [0, ErrorCode::UnknownTopicId.code()]);
}

#[test]
fn a_cached_answer_never_outlives_a_change() {
    for request in [about(&[TOPIC]), about_all()] {
        let mut cluster = Cluster::new(1);
        let look = |cluster: &mut Cluster| {
            let response = cluster.ask(2, 12, &request);
            let partitions = response.topics.iter().flat_map(|topic| &topic.partitions);
            let partitions = partitions.map(|each| (each.leader_id.0, each.offline_replicas.len()));
            (response.brokers.len(), Vec::from_iter(partitions))
        };
        assert_eq!(look(&mut cluster), (3, vec![(0, 0)]));
        cluster.elect(0, 1);
        assert_eq!(look(&mut cluster), (3, vec![(1, 0)]));
        cluster.commit([Record::HealthChanged(BrokerId(0), BrokerState::Fenced.into())]);
        assert_eq!(look(&mut cluster), (2, vec![(1, 1)]));
        cluster.commit([Record::TopicDeleted(TopicId(0))]);
        assert_eq!(look(&mut cluster), (2, vec![]));
    }
}

#[test]
fn clients_share_one_encoding_of_a_large_topic() {
    let mut cluster = Cluster::new(200);
    let [first, second] = [(); 2].map(|()| {
        let client = cluster.connect(2);
        cluster.send(client, 12, &about(&[TOPIC]));
        cluster.frame(client).unwrap().into_pieces().max_by_key(|piece| piece.len()).unwrap()
    });
    assert_eq!(first.as_ptr(), second.as_ptr());
}

#[test]
fn no_client_is_told_that_there_are_no_brokers() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    let brokers = Vec::from_iter(cluster.brokers[0].replicas.image().brokers().map(|broker| broker.id()));
    cluster
        .commit(brokers.into_iter().map(|broker| Record::HealthChanged(broker, BrokerState::Stopped.into())));
    cluster.send(client, 12, &about_all());
    assert_eq!(cluster.closed, [client.id]);
}

#[test]
fn a_broker_that_is_cut_off_sends_clients_away() {
    let mut cluster = Cluster::new(1);
    let (known, new) = (cluster.connect(0), cluster.connect(0));
    cluster.silent = true;
    cluster.brokers[0].replicas.handle_controller(cluster.now, None);
    cluster.wait(10_000);
    cluster.send(known, 12, &about_all());
    cluster.send(new, 3, &ApiVersionsRequest::default());
    assert_eq!(cluster.closed, [known.id, new.id]);
}

#[test]
fn but_it_first_names_the_coordinator_on_record_or_its_own_successor() {
    use shoal_kafka_codec::messages::FindCoordinatorRequest;
    for (version, coordinator, told) in [(2, 1, Some(1)), (2, 0, Some(1)), (0, 1, Some(1))] {
        let mut cluster = crate::groups::cluster(1);
        cluster.commit([crate::groups::succession(&cluster, coordinator)]);
        let client = cluster.connect(0);
        cluster.silent = true;
        cluster.brokers[0].replicas.handle_controller(cluster.now, None);
        cluster.wait(10_000);
        cluster.send(client, version, &FindCoordinatorRequest::default().with_key("dispatch".into()));
        assert_eq!(cluster.receive::<FindCoordinatorRequest>(client, version).map(|it| it.node_id.0), told);
        assert_eq!(cluster.closed, [client.id]);
    }
}

#[test]
fn first_use_creates_a_topic_only_if_both_cluster_and_client_allow_it() {
    let mut cluster = Cluster::new(1);
    cluster.ask(0, 12, &about(&["new"]));
    cluster.commit([Record::SettingsChanged(Box::new(Settings {
        auto_create_topics: true,
        ..Settings::default()
    }))]);
    cluster.ask(0, 12, &about(&["new"]).with_allow_auto_topic_creation(false));
    assert!(cluster.asked.is_empty());
    for _ in 0..2 {
        let topics = cluster.ask(0, 12, &about(&["bad name", "new"])).topics;
        let errors = Vec::from_iter(topics.iter().map(|topic| topic.error_code));
        assert_eq!(errors, [ErrorCode::InvalidTopicException.code(), ErrorCode::LeaderNotAvailable.code()]);
    }
    assert!(
        matches!(cluster.asked.make_contiguous(), [(_, Admin::CreateTopic { name, .. })] if name == "new")
    );
}

#[test]
fn pages_cover_every_partition_once() {
    let mut cluster = Cluster::new(4);
    cluster.create("customs", Uuid::from_u128(1), 2);
    for limit in 1..=7 {
        let (mut cursor, mut seen) = (None, Vec::new());
        loop {
            let request = DescribeTopicPartitionsRequest::default().with_response_partition_limit(limit);
            let page = cluster.ask(2, 0, &request.with_cursor(cursor));
            seen.extend(
                page.topics.iter().flat_map(|topic| &topic.partitions).map(|each| each.partition_index),
            );
            let Some(next) = page.next_cursor else { break };
            cursor = Some(
                Cursor::default().with_topic_name(next.topic_name).with_partition_index(next.partition_index),
            );
        }
        assert_eq!(seen, [0, 1, 0, 1, 2, 3]);
    }
}

#[test]
fn any_broker_names_the_controller() {
    let mut cluster = Cluster::new(1);
    let topic = TopicData::default().with_topic_name(TopicName("__cluster_metadata".into()));
    let request = DescribeQuorumRequest::default()
        .with_topics(vec![topic.with_partitions(vec![PartitionData::default()])]);
    assert_ne!(cluster.ask(0, 0, &request).topics[0].partitions[0].error_code, 0);
    let voters = vec![VoterStatus { id: BrokerId(2), log_end: Some(9) }];
    cluster.brokers[0].api.handle_quorum(QuorumStatus {
        absences: Vec::new(),
        controller: Some(BrokerId(2)),
        term: 3,
        committed: 9,
        voters,
        anchors: Vec::new(),
    });
    for version in 0..=2 {
        let quorum = cluster.ask(0, version, &request).topics.remove(0).partitions.remove(0);
        assert_eq!((quorum.error_code, quorum.leader_id.0, quorum.observers.len()), (0, 2, 2));
    }
}

#[test]
fn what_has_configs_is_listed_by_kind() {
    let mut cluster = Cluster::new(1);
    let mut list = |version, kinds: &[i8]| {
        let request = shoal_kafka_codec::messages::ListConfigResourcesRequest::default()
            .with_resource_types(kinds.into());
        let answer = cluster.ask(0, version, &request);
        let names = Vec::from_iter(answer.config_resources.iter().map(|it| it.resource_name.as_str()));
        (answer.error_code, names.join(" "))
    };
    assert_eq!(list(1, &[]), (0, format!("0 1 2 {TOPIC}")));
    assert_eq!(list(1, &[2, 32]), (0, TOPIC.into()));
    assert_eq!(list(1, &[2, 99]), (ErrorCode::UnsupportedVersion.code(), String::new()));
    assert_eq!(list(0, &[]), (0, String::new()));
}
