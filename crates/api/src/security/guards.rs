//! What each request needs. A request is no `Handler` without a guard, so a new API does not compile until
//! it is here; and `tests/api/rights.rs` fails until it has been seen to refuse.

use shoal_kafka_codec::messages::alter_partition_reassignments_response::{
    ReassignablePartitionResponse, ReassignableTopicResponse,
};
use shoal_kafka_codec::messages::alter_user_scram_credentials_response::AlterUserScramCredentialsResult;
use shoal_kafka_codec::messages::create_acls_response::AclCreationResult;
use shoal_kafka_codec::messages::delete_acls_response::DeleteAclsFilterResult;
use shoal_kafka_codec::messages::describe_user_scram_credentials_response::DescribeUserScramCredentialsResult;
use shoal_kafka_codec::messages::elect_leaders_response::{PartitionResult, ReplicaElectionResult};
use shoal_kafka_codec::messages::*;
use shoal_kafka_codec::{Encodable, ErrorCode};
use shoal_metadata::Image;
use shoal_metadata::Operation::*;

use super::Rights;
use crate::cluster::TooNew;
use crate::connections::{Connections, Responder};
use crate::data::Produce;
use crate::groups::Signed;

pub(crate) trait Guarded {
    /// The answer, if the caller may not ask this at all.
    fn refusal(&self, rights: &Rights, image: &Image, version: i16) -> Option<Refusal>;
}

pub(crate) type Refusal = Box<dyn FnOnce(Responder, &mut Connections)>;

fn unless<R: Encodable + 'static>(
    right: Result<(), ErrorCode>,
    response: impl FnOnce(i16) -> R,
) -> Option<Refusal> {
    let response = response(right.err()?.code());
    Some(Box::new(move |to, connections| connections.respond(to, &response)))
}

macro_rules! passed {
    ($($request:ty),+) => {$(
        impl Guarded for $request {
            fn refusal(&self, _: &Rights, _: &Image, _: i16) -> Option<Refusal> {
                None
            }
        }
    )+};
}

// These tell nothing that a client could do without.
passed!(ApiVersionsRequest, TooNew, SaslHandshakeRequest, SaslAuthenticateRequest, DescribeClusterRequest);

// These may be granted in part. Their handlers ask the `Rights` about each thing that they name.
passed!(Produce, FetchRequest, ListOffsetsRequest, OffsetForLeaderEpochRequest, DeleteRecordsRequest);
passed!(DescribeProducersRequest, MetadataRequest, DescribeTopicPartitionsRequest, FindCoordinatorRequest);
passed!(CreateTopicsRequest, CreatePartitionsRequest, DeleteTopicsRequest);
passed!(DescribeTransactionsRequest, ListTransactionsRequest, ShareFetchRequest, ShareAcknowledgeRequest);
passed!(DescribeConfigsRequest, AlterConfigsRequest, IncrementalAlterConfigsRequest);

// These go through `Groups`, which lets no question reach a group without the right that it needs.
passed!(Signed<JoinGroupRequest>, SyncGroupRequest, HeartbeatRequest, LeaveGroupRequest);
passed!(Signed<ConsumerGroupHeartbeatRequest>, OffsetCommitRequest);
passed!(OffsetFetchRequest, OffsetDeleteRequest);
passed!(ListGroupsRequest, DescribeGroupsRequest, ConsumerGroupDescribeRequest, DeleteGroupsRequest);
passed!(Signed<ShareGroupHeartbeatRequest>, ShareGroupDescribeRequest, DescribeShareGroupOffsetsRequest);
passed!(AlterShareGroupOffsetsRequest, DeleteShareGroupOffsetsRequest);

/// A request that needs one right on the cluster, and how it is refused.
macro_rules! on_cluster {
    ($request:ty, $operation:expr, $response:expr) => {
        impl Guarded for $request {
            fn refusal(&self, rights: &Rights, image: &Image, _: i16) -> Option<Refusal> {
                let response: fn(&Self, i16) -> <Self as shoal_kafka_codec::Request>::Response = $response;
                unless(rights.on_cluster(image, $operation), |code| response(self, code))
            }
        }
    };
    ($request:ty, $operation:expr) => {
        on_cluster!($request, $operation, |_, code| {
            <$request as shoal_kafka_codec::Request>::Response::default().with_error_code(code)
        });
    };
}

on_cluster!(DescribeLogDirsRequest, Describe);
on_cluster!(DescribeQuorumRequest, Describe);
on_cluster!(ListPartitionReassignmentsRequest, Describe);
on_cluster!(DescribeAclsRequest, Describe);
on_cluster!(DescribeClientQuotasRequest, DescribeConfigs);
on_cluster!(ListConfigResourcesRequest, DescribeConfigs);
on_cluster!(UnregisterBrokerRequest, Alter);
on_cluster!(UpdateFeaturesRequest, Alter);

on_cluster!(AlterPartitionReassignmentsRequest, Alter, |request, code| {
    let result = ReassignablePartitionResponse::default().with_error_code(code);
    let topics = request.topics.iter().map(|topic| {
        let results =
            topic.partitions.iter().map(|it| result.clone().with_partition_index(it.partition_index));
        ReassignableTopicResponse::default().with_name(topic.name.clone()).with_partitions(results.collect())
    });
    AlterPartitionReassignmentsResponse::default().with_error_code(code).with_responses(topics.collect())
});

on_cluster!(AlterClientQuotasRequest, AlterConfigs, |request, code| {
    let entries = request.entries.iter().map(|entry| crate::quotas::outcome_for(entry, code));
    AlterClientQuotasResponse::default().with_entries(entries.collect())
});

on_cluster!(CreateAclsRequest, Alter, |request, code| {
    let result = AclCreationResult::default().with_error_code(code);
    CreateAclsResponse::default().with_results(vec![result; request.creations.len()])
});

on_cluster!(DeleteAclsRequest, Alter, |request, code| {
    let result = DeleteAclsFilterResult::default().with_error_code(code);
    DeleteAclsResponse::default().with_filter_results(vec![result; request.filters.len()])
});

on_cluster!(DescribeUserScramCredentialsRequest, Describe, |request, code| {
    let result = DescribeUserScramCredentialsResult::default().with_error_code(code);
    let results = request.users.iter().flatten().map(|user| result.clone().with_user(user.name.clone()));
    DescribeUserScramCredentialsResponse::default().with_error_code(code).with_results(results.collect())
});

on_cluster!(AlterUserScramCredentialsRequest, Alter, |request, code| {
    let result = AlterUserScramCredentialsResult::default().with_error_code(code);
    let results = super::users::named_in(request).into_keys().map(|user| result.clone().with_user(user));
    AlterUserScramCredentialsResponse::default().with_results(results.collect())
});

/// Its handler asks for more if the question inside would change something.
impl Guarded for EnvelopeRequest {
    fn refusal(&self, rights: &Rights, image: &Image, _: i16) -> Option<Refusal> {
        let right =
            if crate::operator::needs_no_right(self) { Ok(()) } else { rights.on_cluster(image, Describe) };
        unless(right, |code| EnvelopeResponse::default().with_error_code(code))
    }
}

impl Guarded for ElectLeadersRequest {
    fn refusal(&self, rights: &Rights, image: &Image, version: i16) -> Option<Refusal> {
        unless(rights.on_cluster(image, Alter), |code| {
            let result = |&index| PartitionResult::default().with_partition_id(index).with_error_code(code);
            let topics = self.topic_partitions.iter().flatten().map(|topic| {
                ReplicaElectionResult::default()
                    .with_topic(topic.topic.clone())
                    .with_partition_result(topic.partitions.iter().map(result).collect())
            });
            ElectLeadersResponse::default()
                .with_error_code(if version >= 1 { code } else { 0 })
                .with_replica_election_results(topics.collect())
        })
    }
}

/// A request that needs the right to write under its transactional id, and how it is refused. Its handler asks about the
/// topics and the group that it names.
macro_rules! on_transactional_id {
    ($request:ty, $id:ident, $response:expr) => {
        impl Guarded for $request {
            fn refusal(&self, rights: &Rights, image: &Image, _: i16) -> Option<Refusal> {
                let response: fn(&Self, i16) -> <Self as shoal_kafka_codec::Request>::Response = $response;
                unless(rights.on_transactional_id(image, Write, &self.$id), |code| response(self, code))
            }
        }
    };
}

on_transactional_id!(AddPartitionsToTxnRequest, v3_and_below_transactional_id, |request, code| {
    crate::transactions::added(&request.v3_and_below_topics, std::iter::repeat(code))
});
on_transactional_id!(AddOffsetsToTxnRequest, transactional_id, |_, code| {
    AddOffsetsToTxnResponse::default().with_error_code(code)
});
on_transactional_id!(EndTxnRequest, transactional_id, |_, code| EndTxnResponse::default()
    .with_error_code(code));
on_transactional_id!(TxnOffsetCommitRequest, transactional_id, |request, code| {
    crate::transactions::offsets_committed(&request.topics, std::iter::repeat(code))
});

impl Guarded for InitProducerIdRequest {
    fn refusal(&self, rights: &Rights, image: &Image, _: i16) -> Option<Refusal> {
        let right = match &self.transactional_id {
            Some(id) => rights.on_transactional_id(image, Write, id),
            None if rights.writes_somewhere(image) => Ok(()),
            None => rights.on_cluster(image, IdempotentWrite),
        };
        unless(right, |code| InitProducerIdResponse::default().with_error_code(code).with_producer_epoch(-1))
    }
}
