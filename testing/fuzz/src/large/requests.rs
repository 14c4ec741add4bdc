//! A request of every API, in any shape. An API that is missing here makes its seeds fail.

use bytes::Bytes;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::StrBytes;
use shoal_records::Codec;

use super::shape::Shape;
use crate::requests::{TOPICS, encode, encode_as, produce, with};

const TOPIC_RESOURCE: i8 = 2;

/// A group has no coordinator until somebody has looked for one.
pub fn prelude(shape: &Shape) -> Option<Bytes> {
    let is_about_groups = format!("{:?}", shape.key).contains("Group")
        || matches!(
            shape.key,
            ApiKey::Heartbeat | ApiKey::OffsetCommit | ApiKey::OffsetFetch | ApiKey::OffsetDelete
        );
    is_about_groups.then(|| encode(&with!(FindCoordinatorRequest, key: "g".into()), 1))
}

/// `None` if the shape's version cannot say it.
pub fn build(shape: &Shape) -> Option<Bytes> {
    let built =
        [data, groups, shares, transactions, admin, access].into_iter().find_map(|family| family(shape));
    built.unwrap_or_else(|| panic!("give {:?} a shape here", shape.key))
}

/// `None` if the API is another family's.
type Built = Option<Option<Bytes>>;

/// The request, with some fields changed, in the shape's version.
macro_rules! request {
    ($shape:expr, $($fields:tt)*) => { encode_as(&with!($($fields)*), $shape.version) };
}

fn data(s: &Shape) -> Built {
    Some(match s.key {
        ApiKey::Produce => {
            use produce_request::*;
            let codec = Codec::ALL[s.number.unsigned_abs() as usize % Codec::ALL.len()];
            let batch = produce(TOPICS[0], 0, codec).topic_data.remove(0).partition_data.remove(0).records;
            let records = batch.filter(|_| s.switch);
            let partition = |index| with!(PartitionProduceData, index: index, records: records.clone());
            let topic = |name| with!(TopicProduceData, name: name, partition_data: s.indexes(partition));
            request!(s, ProduceRequest, acks: -1, topic_data: s.names(topic))
        }
        ApiKey::Fetch => {
            use fetch_request::*;
            let partition = |index| with!(FetchPartition, partition: index, fetch_offset: s.number.into());
            let topic = |name| with!(FetchTopic, topic: name, partitions: s.indexes(partition));
            request!(s, FetchRequest, topics: s.names(topic), session_epoch: if s.switch { 0 } else { -1 })
        }
        ApiKey::ListOffsets => {
            use list_offsets_request::*;
            let partition =
                |index| with!(ListOffsetsPartition, partition_index: index, timestamp: s.number.into());
            let topic = |name| with!(ListOffsetsTopic, name: name, partitions: s.indexes(partition));
            request!(s, ListOffsetsRequest, topics: s.names(topic))
        }
        ApiKey::OffsetForLeaderEpoch => {
            use offset_for_leader_epoch_request::*;
            let partition = |index| with!(OffsetForLeaderPartition, partition: index);
            let topic = |name| with!(OffsetForLeaderTopic, topic: name, partitions: s.indexes(partition));
            request!(s, OffsetForLeaderEpochRequest, topics: s.names(topic))
        }
        ApiKey::Metadata => {
            let topic = |name| with!(metadata_request::MetadataRequestTopic, name: Some(name));
            request!(s, MetadataRequest, topics: Some(s.names(topic)), include_topic_authorized_operations: s.switch)
        }
        ApiKey::DescribeTopicPartitions => {
            let topic = |name| with!(describe_topic_partitions_request::TopicRequest, name: name);
            request!(s, DescribeTopicPartitionsRequest, topics: s.names(topic))
        }
        ApiKey::ListConfigResources => {
            request!(s, ListConfigResourcesRequest, resource_types: s.indexes(|_| 2))
        }
        ApiKey::InitProducerId => request!(s, InitProducerIdRequest, transactional_id: Some(s.name())),
        ApiKey::ApiVersions => request!(s, ApiVersionsRequest, client_software_name: s.name()),
        _ => return None,
    })
}

fn groups(s: &Shape) -> Built {
    let group = || GroupId("g".into());
    Some(match s.key {
        ApiKey::FindCoordinator => request!(s, FindCoordinatorRequest, coordinator_keys: s.names(|key| key)),
        ApiKey::JoinGroup => {
            let protocol =
                |name| with!(join_group_request::JoinGroupRequestProtocol, name: name, metadata: s.bytes());
            request!(s, JoinGroupRequest, group_id: group(), protocol_type: "consumer".into(),
                session_timeout_ms: 10_000, group_instance_id: s.switch.then(|| s.name()), protocols: s.names(protocol))
        }
        ApiKey::SyncGroup => {
            use sync_group_request::*;
            let share = |member| with!(SyncGroupRequestAssignment, member_id: member, assignment: s.bytes());
            request!(s, SyncGroupRequest, group_id: group(), assignments: s.names(share))
        }
        ApiKey::Heartbeat => request!(s, HeartbeatRequest, group_id: s.name(), member_id: s.text()),
        ApiKey::LeaveGroup => {
            let member = |id| with!(leave_group_request::MemberIdentity, group_instance_id: Some(id));
            request!(s, LeaveGroupRequest, group_id: s.name(), members: s.texts(member))
        }
        ApiKey::ConsumerGroupHeartbeat => {
            request!(s, ConsumerGroupHeartbeatRequest, group_id: group(), member_id: s.text(),
                rebalance_timeout_ms: 100, subscribed_topic_names: Some(s.names(|name| name)),
                subscribed_topic_regex: s.switch.then(|| s.texts(|word| word.to_string()).join("*|").into()))
        }
        ApiKey::OffsetCommit => {
            use offset_commit_request::*;
            let partition = |index| with!(OffsetCommitRequestPartition, partition_index: index, committed_metadata: Some(s.text()));
            let topic = |name| with!(OffsetCommitRequestTopic, name: name, partitions: s.indexes(partition));
            request!(s, OffsetCommitRequest, group_id: group(), topics: s.names(topic))
        }
        ApiKey::OffsetFetch => {
            use offset_fetch_request::*;
            let topic = |name| with!(OffsetFetchRequestTopics, name: name, partition_indexes: s.indexes(|index| index));
            let one = with!(OffsetFetchRequestGroup, group_id: group(), topics: Some(s.names(topic)));
            let whole = |id| with!(OffsetFetchRequestGroup, group_id: id, topics: None);
            request!(s, OffsetFetchRequest, groups: if s.switch { s.names(whole) } else { vec![one] })
        }
        ApiKey::OffsetDelete => {
            use offset_delete_request::*;
            let partition = |index| with!(OffsetDeleteRequestPartition, partition_index: index);
            let topic = |name| with!(OffsetDeleteRequestTopic, name: name, partitions: s.indexes(partition));
            request!(s, OffsetDeleteRequest, group_id: group(), topics: s.names(topic))
        }
        ApiKey::DescribeGroups => request!(s, DescribeGroupsRequest, groups: s.names(|id| id)),
        ApiKey::ConsumerGroupDescribe => {
            request!(s, ConsumerGroupDescribeRequest, group_ids: s.names(|id| id))
        }
        ApiKey::DeleteGroups => request!(s, DeleteGroupsRequest, groups_names: s.names(|id| id)),
        ApiKey::ListGroups => request!(s, ListGroupsRequest, states_filter: s.names(|state| state)),
        _ => return None,
    })
}

fn shares(s: &Shape) -> Built {
    let (group, id) = (|| GroupId("s".into()), |name: StrBytes| topic_id(&name));
    Some(match s.key {
        ApiKey::ShareGroupHeartbeat => {
            request!(s, ShareGroupHeartbeatRequest, group_id: group(), member_id: s.name(),
                subscribed_topic_names: Some(s.names(|name| name)))
        }
        ApiKey::ShareGroupDescribe => request!(s, ShareGroupDescribeRequest, group_ids: s.names(|id| id)),
        ApiKey::ShareFetch => {
            use share_fetch_request::*;
            let partition = |index| with!(FetchPartition, partition_index: index);
            let topic = |name| with!(FetchTopic, topic_id: id(name), partitions: s.indexes(partition));
            request!(s, ShareFetchRequest, group_id: Some(group()), member_id: Some(s.name()), max_records: s.number,
                topics: s.names(topic))
        }
        ApiKey::ShareAcknowledge => {
            use share_acknowledge_request::*;
            let batch = |index: i32| with!(AcknowledgementBatch, first_offset: index.into(), last_offset: index.into(), acknowledge_types: vec![1]);
            let partition = || with!(AcknowledgePartition, acknowledgement_batches: s.indexes(batch));
            let topic = |name| with!(AcknowledgeTopic, topic_id: id(name), partitions: vec![partition()]);
            request!(s, ShareAcknowledgeRequest, group_id: Some(group()), member_id: Some(s.name()), share_session_epoch: -1,
                topics: s.names(topic))
        }
        ApiKey::DescribeShareGroupOffsets => {
            use describe_share_group_offsets_request::*;
            let topic = |name| with!(DescribeShareGroupOffsetsRequestTopic, topic_name: name, partitions: s.indexes(|index| index));
            let one =
                with!(DescribeShareGroupOffsetsRequestGroup, group_id: group(), topics: Some(s.names(topic)));
            let whole = |id| with!(DescribeShareGroupOffsetsRequestGroup, group_id: id, topics: None);
            request!(s, DescribeShareGroupOffsetsRequest, groups: if s.switch { s.names(whole) } else { vec![one] })
        }
        ApiKey::AlterShareGroupOffsets => {
            use alter_share_group_offsets_request::*;
            let partition = |index| with!(AlterShareGroupOffsetsRequestPartition, partition_index: index, start_offset: s.number.into());
            let topic = |name| with!(AlterShareGroupOffsetsRequestTopic, topic_name: name, partitions: s.indexes(partition));
            request!(s, AlterShareGroupOffsetsRequest, group_id: group(), topics: s.names(topic))
        }
        ApiKey::DeleteShareGroupOffsets => {
            let topic = |name| with!(delete_share_group_offsets_request::DeleteShareGroupOffsetsRequestTopic, topic_name: name);
            request!(s, DeleteShareGroupOffsetsRequest, group_id: group(), topics: s.names(topic))
        }
        _ => return None,
    })
}

/// One of no topic, as a stranger would send. The same name gives the same id.
fn topic_id(name: &str) -> uuid::Uuid {
    uuid::Uuid::from_u128(shoal_base::crc32c(name.as_bytes()).into())
}

fn transactions(s: &Shape) -> Built {
    Some(match s.key {
        ApiKey::AddPartitionsToTxn => {
            use add_partitions_to_txn_request::*;
            let topic =
                |name| with!(AddPartitionsToTxnTopic, name: name, partitions: s.indexes(|index| index));
            request!(s, AddPartitionsToTxnRequest, v3_and_below_transactional_id: s.name(), v3_and_below_topics: s.names(topic))
        }
        ApiKey::AddOffsetsToTxn => {
            request!(s, AddOffsetsToTxnRequest, transactional_id: s.name(), group_id: s.name())
        }
        ApiKey::EndTxn => request!(s, EndTxnRequest, transactional_id: s.name(), committed: s.switch),
        ApiKey::TxnOffsetCommit => {
            use txn_offset_commit_request::*;
            let partition = |index| with!(TxnOffsetCommitRequestPartition, partition_index: index, committed_metadata: Some(s.text()));
            let topic =
                |name| with!(TxnOffsetCommitRequestTopic, name: name, partitions: s.indexes(partition));
            request!(s, TxnOffsetCommitRequest, transactional_id: s.name(), group_id: GroupId("g".into()), topics: s.names(topic))
        }
        ApiKey::DescribeTransactions => {
            request!(s, DescribeTransactionsRequest, transactional_ids: s.names(|id| id))
        }
        ApiKey::ListTransactions => {
            request!(s, ListTransactionsRequest, state_filters: s.names(|state| state))
        }
        _ => return None,
    })
}

fn admin(s: &Shape) -> Built {
    let indexes = || s.indexes(|index| index);
    Some(match s.key {
        ApiKey::CreateTopics => {
            use create_topics_request::*;
            let config = |key| with!(CreatableTopicConfig, name: key, value: Some(s.text()));
            // Every other number goes without configs, which would be refused.
            let configs = || if s.number % 2 == 0 { Vec::new() } else { s.texts(config) };
            let topic = |name| with!(CreatableTopic, name: name, num_partitions: s.number, replication_factor: 1, configs: configs());
            request!(s, CreateTopicsRequest, topics: s.names(topic), validate_only: s.switch)
        }
        ApiKey::CreatePartitions => {
            use create_partitions_request::*;
            let topic = |name| with!(CreatePartitionsTopic, name: name, count: s.number, assignments: None);
            request!(s, CreatePartitionsRequest, topics: s.names(topic), validate_only: s.switch)
        }
        ApiKey::DeleteTopics => {
            let topic = |name| with!(delete_topics_request::DeleteTopicState, name: Some(name));
            request!(s, DeleteTopicsRequest, topics: s.names(topic))
        }
        ApiKey::DeleteRecords => {
            use delete_records_request::*;
            let partition =
                |index| with!(DeleteRecordsPartition, partition_index: index, offset: s.number.into());
            let topic = |name| with!(DeleteRecordsTopic, name: name, partitions: s.indexes(partition));
            request!(s, DeleteRecordsRequest, topics: s.names(topic))
        }
        ApiKey::DescribeConfigs => {
            use describe_configs_request::*;
            let resource = |name| {
                with!(DescribeConfigsResource, resource_type: TOPIC_RESOURCE, resource_name: name,
                configuration_keys: Some(s.texts(|key| key)))
            };
            request!(s, DescribeConfigsRequest, resources: s.names(resource), include_documentation: s.switch)
        }
        ApiKey::AlterConfigs => {
            use alter_configs_request::*;
            let config = |key| with!(AlterableConfig, name: key, value: Some(s.text()));
            let resource = |name| {
                with!(AlterConfigsResource, resource_type: TOPIC_RESOURCE, resource_name: name,
                configs: s.texts(config))
            };
            request!(s, AlterConfigsRequest, resources: s.names(resource), validate_only: s.switch)
        }
        ApiKey::IncrementalAlterConfigs => {
            use incremental_alter_configs_request::*;
            let items = || StrBytes::from(s.texts(|item| item.to_string()).join(","));
            let list = || {
                with!(AlterableConfig, name: "leader.replication.throttled.replicas".into(),
                config_operation: s.number as i8, value: Some(items()))
            };
            let resource = |name| {
                with!(AlterConfigsResource, resource_type: TOPIC_RESOURCE, resource_name: name,
                configs: vec![list()])
            };
            request!(s, IncrementalAlterConfigsRequest, resources: s.names(resource), validate_only: s.switch)
        }
        ApiKey::ElectLeaders => {
            let topic =
                |name| with!(elect_leaders_request::TopicPartitions, topic: name, partitions: indexes());
            request!(s, ElectLeadersRequest, topic_partitions: Some(s.names(topic)), election_type: s.switch.into())
        }
        ApiKey::AlterPartitionReassignments => {
            use alter_partition_reassignments_request::*;
            let replicas = s.switch.then(|| vec![BrokerId(s.number)]);
            let partition =
                |index| with!(ReassignablePartition, partition_index: index, replicas: replicas.clone());
            let topic = |name| with!(ReassignableTopic, name: name, partitions: s.indexes(partition));
            request!(s, AlterPartitionReassignmentsRequest, topics: s.names(topic))
        }
        ApiKey::ListPartitionReassignments => {
            use list_partition_reassignments_request::*;
            let topic =
                |name| with!(ListPartitionReassignmentsTopics, name: name, partition_indexes: indexes());
            request!(s, ListPartitionReassignmentsRequest, topics: Some(s.names(topic)))
        }
        ApiKey::DescribeLogDirs => {
            let topic = |name| with!(describe_log_dirs_request::DescribableLogDirTopic, topic: name, partitions: indexes());
            request!(s, DescribeLogDirsRequest, topics: Some(s.names(topic)))
        }
        ApiKey::DescribeProducers => {
            let topic = |name| with!(describe_producers_request::TopicRequest, name: name, partition_indexes: indexes());
            request!(s, DescribeProducersRequest, topics: s.names(topic))
        }
        ApiKey::DescribeQuorum => {
            use describe_quorum_request::*;
            let partition = |index| with!(PartitionData, partition_index: index);
            let topic = |name| with!(TopicData, topic_name: name, partitions: s.indexes(partition));
            request!(s, DescribeQuorumRequest, topics: s.names(topic))
        }
        ApiKey::Envelope => {
            let (topic, partitions) = (s.name::<StrBytes>(), indexes());
            let question =
                format!(r#"{{"ask":"force_leaders","topic":"{topic}","partitions":{partitions:?}}}"#);
            request!(s, EnvelopeRequest, request_data: question.into())
        }
        ApiKey::DescribeCluster => {
            request!(s, DescribeClusterRequest, include_cluster_authorized_operations: s.switch)
        }
        ApiKey::UpdateFeatures => {
            use update_features_request::*;
            let update = |name| with!(FeatureUpdateKey, feature: name, max_version_level: s.number as i16);
            request!(s, UpdateFeaturesRequest, feature_updates: s.names(update))
        }
        ApiKey::UnregisterBroker => request!(s, UnregisterBrokerRequest, broker_id: BrokerId(s.number)),
        _ => return None,
    })
}

fn access(s: &Shape) -> Built {
    Some(match s.key {
        ApiKey::SaslHandshake => request!(s, SaslHandshakeRequest, mechanism: s.name()),
        ApiKey::SaslAuthenticate => request!(s, SaslAuthenticateRequest, auth_bytes: s.bytes()),
        ApiKey::DescribeAcls => request!(s, DescribeAclsRequest, resource_name_filter: Some(s.name())),
        ApiKey::CreateAcls => {
            let acl =
                |name| with!(create_acls_request::AclCreation, resource_name: name, principal: s.text());
            request!(s, CreateAclsRequest, creations: s.names(acl))
        }
        ApiKey::DeleteAcls => {
            let filter =
                |name| with!(delete_acls_request::DeleteAclsFilter, resource_name_filter: Some(name));
            request!(s, DeleteAclsRequest, filters: s.names(filter))
        }
        ApiKey::DescribeClientQuotas => {
            let component = |kind| with!(describe_client_quotas_request::ComponentData, entity_type: kind);
            request!(s, DescribeClientQuotasRequest, components: s.names(component))
        }
        ApiKey::AlterClientQuotas => {
            use alter_client_quotas_request::{EntityData, EntryData, OpData};
            let entry = |name| {
                let user = with!(EntityData, entity_type: "user".into(), entity_name: Some(name));
                let op = with!(OpData, key: "producer_byte_rate".into(), value: 1e6);
                with!(EntryData, entity: vec![user], ops: vec![op])
            };
            request!(s, AlterClientQuotasRequest, entries: s.names(entry))
        }
        ApiKey::DescribeUserScramCredentials => {
            let user = |name| with!(describe_user_scram_credentials_request::UserName, name: name);
            request!(s, DescribeUserScramCredentialsRequest, users: Some(s.names(user)))
        }
        ApiKey::AlterUserScramCredentials => {
            use alter_user_scram_credentials_request::*;
            let user = |name| {
                with!(ScramCredentialUpsertion, name: name, mechanism: 1, iterations: 4096,
                salt: s.bytes(), salted_password: vec![0; 32].into())
            };
            request!(s, AlterUserScramCredentialsRequest, upsertions: s.names(user))
        }
        _ => return None,
    })
}
