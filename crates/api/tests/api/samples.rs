//! A request of every API that asks for something real: a given topic, or the group below.
//!
//! The comparison with Kafka, among the tests of the `shoal` package, uses this file too, and so do the
//! simulator's flooders.

use std::fmt::Debug;

use shoal_kafka_codec::messages::*;
use shoal_kafka_codec::{Request, StrBytes};
use shoal_records::{BatchBuilder, Codec};
use uuid::Uuid;

pub const GROUP: &str = "dispatch";
pub const TRANSACTIONAL_ID: &str = "billing";

pub trait Visitor {
    fn visit<R: Request<Response: Debug + Default>>(&mut self, request: R);
}

/// A default value, changed.
pub fn of<T: Default>(change: impl FnOnce(&mut T)) -> T {
    let mut value = T::default();
    change(&mut value);
    value
}

/// Gives a list one more default entry, for the caller to fill in.
pub fn add<T: Default>(list: &mut Vec<T>) -> &mut T {
    list.push_mut(T::default())
}

pub fn show(key: ApiKey, version: i16, topic: &str, id: Uuid, to: &mut impl Visitor) {
    let topic = || TopicName(StrBytes::from_string(topic.to_owned()));
    let (group, name) = (GroupId(GROUP.into()), topic().0);
    let billing = TransactionalId(TRANSACTIONAL_ID.into());
    match key {
        ApiKey::Produce => to.visit(of(|it: &mut ProduceRequest| {
            let mut batch = BatchBuilder::default();
            batch.push(1, None, Some(b"cargo"));
            let asked = add(&mut it.topic_data);
            (asked.name, asked.topic_id, it.acks) = (topic(), id, -1);
            add(&mut asked.partition_data).records = Some(batch.finish(Codec::None, None).to_vec().into());
        })),
        ApiKey::Fetch => to.visit(of(|it: &mut FetchRequest| {
            let asked = add(&mut it.topics);
            (asked.topic, asked.topic_id) = (topic(), id);
            add(&mut asked.partitions).partition_max_bytes = 1 << 20;
        })),
        ApiKey::ListOffsets => to.visit(of(|it: &mut ListOffsetsRequest| {
            add(&mut it.topics).name = topic();
            add(&mut it.topics[0].partitions).timestamp = -2;
        })),
        ApiKey::Metadata => to.visit(of(|it: &mut MetadataRequest| {
            let asked = add(it.topics.insert(Vec::new()));
            if version >= 12 { (asked.name, asked.topic_id) = (None, id) } else { asked.name = Some(topic()) }
        })),
        ApiKey::OffsetForLeaderEpoch => to.visit(of(|it: &mut OffsetForLeaderEpochRequest| {
            add(&mut it.topics).topic = topic();
            add(&mut it.topics[0].partitions);
        })),
        ApiKey::InitProducerId => to.visit(InitProducerIdRequest::default().with_transactional_id(None)),
        ApiKey::ListConfigResources => to.visit(ListConfigResourcesRequest::default()),
        ApiKey::DescribeTopicPartitions => {
            to.visit(of(|it: &mut DescribeTopicPartitionsRequest| add(&mut it.topics).name = topic()))
        }

        ApiKey::FindCoordinator if version < 4 => {
            to.visit(FindCoordinatorRequest::default().with_key(group.0))
        }
        ApiKey::FindCoordinator => {
            to.visit(FindCoordinatorRequest::default().with_coordinator_keys(vec![group.0]))
        }
        ApiKey::JoinGroup => to.visit(JoinGroupRequest::default().with_group_id(group)),
        ApiKey::SyncGroup => to.visit(of(|it: &mut SyncGroupRequest| {
            (it.group_id, it.protocol_type, it.protocol_name) = (group, Some(name.clone()), Some(name))
        })),
        ApiKey::Heartbeat => to.visit(HeartbeatRequest::default().with_group_id(group)),
        ApiKey::LeaveGroup => to.visit(LeaveGroupRequest::default().with_group_id(group)),
        ApiKey::ConsumerGroupHeartbeat => {
            to.visit(ConsumerGroupHeartbeatRequest::default().with_group_id(group))
        }
        ApiKey::ShareGroupHeartbeat => to.visit(of(|it: &mut ShareGroupHeartbeatRequest| {
            (it.group_id, it.member_id, it.subscribed_topic_names) = (group, "m".into(), Some(vec![topic()]))
        })),
        ApiKey::ShareGroupDescribe => {
            to.visit(ShareGroupDescribeRequest::default().with_group_ids(vec![group]))
        }
        ApiKey::ShareFetch => to.visit(of(|it: &mut ShareFetchRequest| {
            (it.group_id, it.member_id, it.max_records) = (Some(group), Some("m".into()), 1);
            add(&mut it.topics).topic_id = id;
            add(&mut it.topics[0].partitions);
        })),
        ApiKey::ShareAcknowledge => to.visit(of(|it: &mut ShareAcknowledgeRequest| {
            (it.group_id, it.member_id, it.share_session_epoch) = (Some(group), Some("n".into()), 1);
            add(&mut it.topics).topic_id = id;
            add(&mut add(&mut it.topics[0].partitions).acknowledgement_batches).acknowledge_types = vec![1];
        })),
        ApiKey::DescribeShareGroupOffsets => to.visit(of(|it: &mut DescribeShareGroupOffsetsRequest| {
            add(&mut it.groups).group_id = group;
            let asked = add(it.groups[0].topics.insert(Vec::new()));
            (asked.topic_name, asked.partitions) = (topic(), vec![0]);
        })),
        ApiKey::AlterShareGroupOffsets => to.visit(of(|it: &mut AlterShareGroupOffsetsRequest| {
            (it.group_id, add(&mut it.topics).topic_name) = (group, topic());
            add(&mut it.topics[0].partitions);
        })),
        ApiKey::DeleteShareGroupOffsets => to.visit(of(|it: &mut DeleteShareGroupOffsetsRequest| {
            (it.group_id, add(&mut it.topics).topic_name) = (group, topic())
        })),
        ApiKey::ConsumerGroupDescribe => {
            to.visit(ConsumerGroupDescribeRequest::default().with_group_ids(vec![group]))
        }
        ApiKey::DescribeGroups => to.visit(DescribeGroupsRequest::default().with_groups(vec![group])),
        ApiKey::DeleteGroups => to.visit(DeleteGroupsRequest::default().with_groups_names(vec![group])),
        ApiKey::ListGroups => to.visit(ListGroupsRequest::default()),
        ApiKey::OffsetFetch if version < 8 => to.visit(of(|it: &mut OffsetFetchRequest| {
            let asked = add(it.topics.insert(Vec::new()));
            (asked.name, asked.partition_indexes, it.group_id) = (topic(), vec![0], group);
        })),
        ApiKey::OffsetFetch => {
            to.visit(of(|it: &mut OffsetFetchRequest| add(&mut it.groups).group_id = group))
        }
        ApiKey::OffsetCommit => to.visit(of(|it: &mut OffsetCommitRequest| {
            (it.group_id, add(&mut it.topics).name) = (group, topic());
            add(&mut it.topics[0].partitions);
        })),
        ApiKey::OffsetDelete => to.visit(of(|it: &mut OffsetDeleteRequest| {
            (it.group_id, add(&mut it.topics).name) = (group, topic());
            add(&mut it.topics[0].partitions);
        })),

        ApiKey::AddPartitionsToTxn => to.visit(of(|it: &mut AddPartitionsToTxnRequest| {
            let asked = add(&mut it.v3_and_below_topics);
            (asked.name, asked.partitions, it.v3_and_below_transactional_id) = (topic(), vec![0], billing);
        })),
        ApiKey::AddOffsetsToTxn => {
            to.visit(AddOffsetsToTxnRequest::default().with_transactional_id(billing).with_group_id(group))
        }
        ApiKey::EndTxn => to.visit(EndTxnRequest::default().with_transactional_id(billing)),
        ApiKey::TxnOffsetCommit => to.visit(of(|it: &mut TxnOffsetCommitRequest| {
            (it.transactional_id, it.group_id, add(&mut it.topics).name) = (billing, group, topic());
            add(&mut it.topics[0].partitions);
        })),
        ApiKey::DescribeTransactions => {
            to.visit(DescribeTransactionsRequest::default().with_transactional_ids(vec![billing]))
        }
        ApiKey::ListTransactions => to.visit(ListTransactionsRequest::default()),

        ApiKey::CreateTopics => to.visit(of(|it: &mut CreateTopicsRequest| {
            let new = add(&mut it.topics);
            (new.name, new.num_partitions, new.replication_factor) = (TopicName("new".into()), 1, 1);
        })),
        ApiKey::DeleteTopics if version < 6 => {
            to.visit(DeleteTopicsRequest::default().with_timeout_ms(10_000).with_topic_names(vec![topic()]))
        }
        ApiKey::DeleteTopics => to.visit(of(|it: &mut DeleteTopicsRequest| {
            (add(&mut it.topics).topic_id, it.timeout_ms) = (id, 10_000)
        })),
        ApiKey::CreatePartitions => {
            to.visit(of(|it: &mut CreatePartitionsRequest| add(&mut it.topics).name = topic()))
        }
        ApiKey::DeleteRecords => to.visit(of(|it: &mut DeleteRecordsRequest| {
            add(&mut it.topics).name = topic();
            add(&mut it.topics[0].partitions);
        })),
        ApiKey::DescribeConfigs => to.visit(of(|it: &mut DescribeConfigsRequest| {
            add(&mut it.resources).resource_type = 4;
            let asked = add(&mut it.resources);
            (asked.resource_type, asked.resource_name) = (2, name);
        })),
        ApiKey::AlterConfigs => to.visit(of(|it: &mut AlterConfigsRequest| {
            add(&mut it.resources).resource_type = 4;
            let asked = add(&mut it.resources);
            (asked.resource_type, asked.resource_name) = (2, name);
        })),
        ApiKey::IncrementalAlterConfigs => to.visit(of(|it: &mut IncrementalAlterConfigsRequest| {
            add(&mut it.resources).resource_type = 4;
            let asked = add(&mut it.resources);
            (asked.resource_type, asked.resource_name) = (2, name);
        })),
        ApiKey::ElectLeaders => to.visit(of(|it: &mut ElectLeadersRequest| {
            let asked = add(it.topic_partitions.insert(Vec::new()));
            (asked.topic, asked.partitions) = (topic(), vec![0]);
        })),
        ApiKey::AlterPartitionReassignments => to.visit(of(|it: &mut AlterPartitionReassignmentsRequest| {
            add(&mut it.topics).name = topic();
            add(&mut it.topics[0].partitions);
        })),
        ApiKey::ListPartitionReassignments => to.visit(ListPartitionReassignmentsRequest::default()),
        ApiKey::DescribeLogDirs => to.visit(DescribeLogDirsRequest::default().with_topics(None)),
        ApiKey::DescribeProducers => to.visit(of(|it: &mut DescribeProducersRequest| {
            let asked = add(&mut it.topics);
            (asked.name, asked.partition_indexes) = (topic(), vec![0]);
        })),
        ApiKey::DescribeQuorum => to.visit(DescribeQuorumRequest::default()),
        ApiKey::DescribeCluster => to.visit(DescribeClusterRequest::default()),
        ApiKey::Envelope => {
            let drain = serde_json::to_vec(&shoal_status::Question::Drain { broker: 1, cancel: false });
            to.visit(EnvelopeRequest::default().with_request_data(drain.unwrap().into()))
        }
        ApiKey::UpdateFeatures => {
            let update =
                update_features_request::FeatureUpdateKey::default().with_feature("shoal.version".into());
            to.visit(
                UpdateFeaturesRequest::default().with_feature_updates(vec![update.with_max_version_level(9)]),
            )
        }
        ApiKey::UnregisterBroker => to.visit(UnregisterBrokerRequest::default()),

        ApiKey::ApiVersions => to.visit(ApiVersionsRequest::default()),
        ApiKey::SaslHandshake => to.visit(SaslHandshakeRequest::default()),
        ApiKey::SaslAuthenticate => to.visit(SaslAuthenticateRequest::default()),
        ApiKey::DescribeClientQuotas => to.visit(DescribeClientQuotasRequest::default()),
        ApiKey::AlterClientQuotas => {
            use alter_client_quotas_request::{EntityData, EntryData, OpData};
            let entry = EntryData::default()
                .with_entity(vec![
                    EntityData::default().with_entity_type("user".into()).with_entity_name(None),
                ])
                .with_ops(vec![OpData::default().with_key("producer_byte_rate".into()).with_value(1e9)]);
            to.visit(AlterClientQuotasRequest::default().with_entries(vec![entry]))
        }
        ApiKey::DescribeAcls => to.visit(of(|it: &mut DescribeAclsRequest| {
            (it.resource_type_filter, it.operation, it.permission_type) = (1, 1, 1);
        })),
        ApiKey::CreateAcls => to.visit(of(|it: &mut CreateAclsRequest| {
            let acl = add(&mut it.creations);
            (acl.resource_type, acl.resource_name, acl.operation, acl.permission_type) = (2, name, 2, 3);
            (acl.principal, acl.host) = ("User:*".into(), "*".into());
        })),
        ApiKey::DeleteAcls => to.visit(of(|it: &mut DeleteAclsRequest| {
            let filter = add(&mut it.filters);
            (filter.resource_type_filter, filter.operation, filter.permission_type) = (1, 1, 1);
        })),
        ApiKey::DescribeUserScramCredentials => to.visit(DescribeUserScramCredentialsRequest::default()),
        ApiKey::AlterUserScramCredentials => to.visit(of(|it: &mut AlterUserScramCredentialsRequest| {
            let asked = add(&mut it.deletions);
            (asked.name, asked.mechanism) = ("ann".into(), 1);
        })),
        other => panic!("give {other:?} a sample here, so that it is seen to refuse those without rights"),
    }
}
