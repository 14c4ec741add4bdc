use shoal_base::{LeaderEpoch, TopicId};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::create_topics_request::CreatableTopic;
use shoal_kafka_codec::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use shoal_kafka_codec::messages::describe_configs_request::DescribeConfigsResource;
use shoal_kafka_codec::messages::incremental_alter_configs_request::{AlterConfigsResource, AlterableConfig};
use shoal_kafka_codec::messages::*;
use shoal_metadata::{Admin, Done, Floor, ListEdit, NewPartitions, Refusal, RefusalKind};
use uuid::Uuid;

use crate::cluster::{Cluster, TOPIC, partition};
use crate::requests::{small, topic};

fn create(topics: &[(&'static str, i32)]) -> CreateTopicsRequest {
    let topics = topics.iter().map(|&(name, count)| {
        CreatableTopic::default()
            .with_name(TopicName(name.into()))
            .with_num_partitions(count)
            .with_replication_factor(-1)
    });
    CreateTopicsRequest::default().with_topics(topics.collect())
}

fn errors(response: &CreateTopicsResponse) -> Vec<i16> {
    response.topics.iter().map(|topic| topic.error_code).collect()
}

/// What a request makes broker 0 ask of the controller.
fn asks<R: shoal_kafka_codec::Request>(cluster: &mut Cluster, version: i16, request: &R) -> Vec<Admin> {
    let client = cluster.connect(0);
    cluster.send(client, version, request);
    cluster.asked.drain(..).map(|(_, admin)| admin).collect()
}

#[test]
fn a_creation_is_answered_only_once_this_broker_knows_the_topic() {
    for version in 2..=7 {
        let mut cluster = Cluster::new(1);
        let client = cluster.connect(0);
        cluster.send(
            client,
            version,
            &create(&[("empty", 0), ("new", 4), (TOPIC, -1), ("twice", 1), ("twice", 1)]),
        );
        let [(new, admin), (existing, _)] = &Vec::from_iter(cluster.asked.drain(..))[..] else {
            panic!("two")
        };
        let placed = NewPartitions::Placed { count: Some(4), copies: None };
        assert!(matches!(admin, Admin::CreateTopic { partitions, .. } if *partitions == placed));
        cluster.brokers[0].api.handle_admin_reply(*existing, Err(Refusal::new(RefusalKind::TopicExists, "")));
        cluster.brokers[0].api.handle_admin_reply(*new, Ok(Done::at(cluster.image.index + 1)));
        cluster.settle();
        assert!(cluster.frame(client).is_none());

        cluster.create("new", Uuid::from_u128(5), 4);
        let response = cluster.receive::<CreateTopicsRequest>(client, version).unwrap();
        let twice = ErrorCode::InvalidRequest.code();
        assert_eq!(
            errors(&response),
            [ErrorCode::InvalidPartitions.code(), 0, ErrorCode::TopicAlreadyExists.code(), twice]
        );
        assert_eq!(response.topics[1].num_partitions, if version >= 5 { 4 } else { -1 });
    }
}

#[test]
fn a_broker_whose_image_never_catches_up_says_so_in_time() {
    let mut cluster = Cluster::new(1);
    let client = cluster.connect(0);
    cluster.send(client, 7, &create(&[("new", 1)]));
    let (token, _) = cluster.asked.pop_front().unwrap();
    cluster.brokers[0].api.handle_admin_reply(token, Ok(Done::at(99)));
    cluster.wait(30_000);
    let response = cluster.receive::<CreateTopicsRequest>(client, 7).unwrap();
    assert_eq!(errors(&response), [ErrorCode::RequestTimedOut.code()]);
}

#[test]
fn validating_only_rehearses() {
    let asked = asks(&mut Cluster::new(1), 7, &create(&[("new", 1)]).with_validate_only(true));
    assert!(matches!(asked[..], [Admin::Rehearse(_)]));
}

#[test]
fn only_the_leader_deletes_records_and_only_safe_ones() {
    let mut cluster = Cluster::new(1);
    cluster.write(0, &small());
    let before = |offset| {
        let partitions = vec![DeleteRecordsPartition::default().with_offset(offset)];
        DeleteRecordsRequest::default()
            .with_topics(vec![DeleteRecordsTopic::default().with_name(topic()).with_partitions(partitions)])
    };
    for (broker, offset, error) in
        [(0, 2, ErrorCode::OffsetOutOfRange), (1, 1, ErrorCode::NotLeaderOrFollower)]
    {
        assert_eq!(cluster.ask(broker, 2, &before(offset)).topics[0].partitions[0].error_code, error.code());
    }
    assert_eq!(
        asks(&mut cluster, 2, &before(-1)),
        [Admin::DeleteRecords {
            partition: partition(0),
            floor: Floor { offset: 1, epoch: LeaderEpoch(0) },
            earlier: vec![]
        }]
    );
}

#[test]
fn a_list_config_is_appended_to_and_subtracted_from() {
    let mut cluster = Cluster::new(1);
    for (operation, item, expected) in [
        (2, "compact", ListEdit::Append("compact".into())),
        (3, "delete", ListEdit::Subtract("delete".into())),
    ] {
        let change =
            AlterableConfig::default().with_name("cleanup.policy".into()).with_config_operation(operation);
        let resource = AlterConfigsResource::default().with_resource_type(2).with_resource_name(TOPIC.into());
        let resource = resource.with_configs(vec![change.with_value(Some(item.into()))]);
        let asked =
            asks(&mut cluster, 1, &IncrementalAlterConfigsRequest::default().with_resources(vec![resource]));
        let (changes, edits) =
            ([("cleanup.policy".into(), None)].into(), [("cleanup.policy".into(), expected)].into());
        assert_eq!(asked, [Admin::EditTopicLists { topic: TopicId(0), changes, edits }]);
    }
}

#[test]
fn a_config_shows_whether_it_was_set() {
    let mut cluster = Cluster::new(1);
    cluster.configure("retention.ms", "5");
    let resource = DescribeConfigsResource::default().with_resource_type(2).with_resource_name(TOPIC.into());
    let resource =
        resource.with_configuration_keys(Some(vec!["retention.ms".into(), "retention.bytes".into()]));
    for version in 1..=4 {
        let response = cluster.ask(
            2,
            version,
            &DescribeConfigsRequest::default().with_resources(vec![resource.clone()]),
        );
        let configs = response.results[0].configs.iter();
        let configs = configs.map(|config| (config.value.as_deref().unwrap(), config.config_source));
        assert_eq!(Vec::from_iter(configs), [("5", 1), ("-1", 5)]);
    }
}

#[test]
fn electing_everywhere_asks_only_where_the_preferred_replica_does_not_lead() {
    let mut cluster = Cluster::new(3);
    cluster.elect(1, 1);
    let everywhere = ElectLeadersRequest::default().with_topic_partitions(None);
    assert_eq!(asks(&mut cluster, 2, &everywhere), [Admin::ElectPreferred(partition(1))]);
    assert_eq!(asks(&mut cluster, 2, &everywhere.with_election_type(1)), []);
}

#[test]
fn sarama_gets_an_undecodable_answer_where_others_are_told_that_no_controller_answers() {
    for (software, is_told) in [("sarama", false), ("apache-kafka-java", true)] {
        let mut cluster = Cluster::new(1);
        let clients @ [describer, lister] = [0, 0].map(|broker| cluster.connect(broker));
        for client in clients {
            cluster.call(
                client,
                3,
                &ApiVersionsRequest::default().with_client_software_name(software.into()),
            );
        }
        cluster.silent = true;
        cluster.send(describer, 2, &DescribeConfigsRequest::default());
        cluster.send(lister, 0, &ListPartitionReassignmentsRequest::default());
        assert_eq!(clients.map(|it| cluster.is_told(it)), [Some(is_told); 2]);
        assert_eq!(cluster.closed, []);
    }
}

#[test]
fn a_client_that_is_not_known_to_read_errors_gets_no_description_without_a_controller() {
    for (software, is_told) in [("kafka-python", None), ("new", None), ("librdkafka", Some(true))] {
        let mut cluster = Cluster::new(1);
        let client = cluster.connect(0);
        cluster.call(client, 3, &ApiVersionsRequest::default().with_client_software_name(software.into()));
        cluster.silent = true;
        cluster.send(client, 2, &DescribeConfigsRequest::default());
        assert_eq!((cluster.is_told(client), cluster.closed.is_empty()), (is_told, is_told.is_some()));
    }
}
