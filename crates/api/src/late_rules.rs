//! What keeps each request from changing anything after its client has given it up. A request is no `Handler` without a rule,
//! so a new API does not compile until it is here. The ways to the controller and to the groups check that theirs is named.

use shoal_kafka_codec::messages::*;

use crate::cluster::TooNew;
use crate::data::Produce;
use crate::groups::Signed;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LateRule {
    /// It changes nothing that outlasts its connection, or only creates what a later request would.
    Harmless,
    /// It waits at the gate for a read index, and the controller fences it by its [`Subjects`](shoal_metadata::Subjects).
    Controller,
    /// Its group doubts it, by the fence of the offsets or the member that it would change.
    Group,
    /// Likewise, and it is an operator's: it is audited, and dropped unread if its client has gone.
    GroupOfOperator,
    /// It counts only in its producer's epoch, and by its sequence or its transaction's [`Step`](crate::transactions::Step).
    Producer,
    /// It counts only in the next epoch of a share session, which ends with its connection.
    ShareSession,
}

pub(crate) trait Ruled {
    fn late_rule(&self) -> LateRule;
}

macro_rules! ruled {
    ($rule:ident: $($request:ty),+) => {$(
        impl Ruled for $request {
            fn late_rule(&self) -> LateRule {
                LateRule::$rule
            }
        }
    )+};
}

ruled!(Harmless: ApiVersionsRequest, TooNew, SaslHandshakeRequest, SaslAuthenticateRequest);
ruled!(Harmless: MetadataRequest, FindCoordinatorRequest, DescribeTopicPartitionsRequest);
ruled!(Harmless: FetchRequest, ListOffsetsRequest, OffsetForLeaderEpochRequest, DescribeProducersRequest);
ruled!(Harmless: DescribeClusterRequest, DescribeQuorumRequest, DescribeLogDirsRequest);
ruled!(Harmless: DescribeConfigsRequest, ListConfigResourcesRequest, ListPartitionReassignmentsRequest);
ruled!(Harmless: DescribeAclsRequest, DescribeUserScramCredentialsRequest, DescribeClientQuotasRequest);
ruled!(Harmless: ListGroupsRequest, DescribeGroupsRequest, ConsumerGroupDescribeRequest, OffsetFetchRequest);
ruled!(Harmless: ShareGroupDescribeRequest, DescribeShareGroupOffsetsRequest);
ruled!(Harmless: DescribeTransactionsRequest, ListTransactionsRequest);

ruled!(Controller: CreateTopicsRequest, CreatePartitionsRequest, DeleteTopicsRequest, DeleteRecordsRequest);
ruled!(Controller: AlterConfigsRequest, IncrementalAlterConfigsRequest, AlterClientQuotasRequest);
ruled!(Controller: CreateAclsRequest, DeleteAclsRequest, AlterUserScramCredentialsRequest);
ruled!(Controller: AlterPartitionReassignmentsRequest, ElectLeadersRequest, UnregisterBrokerRequest);
ruled!(Controller: UpdateFeaturesRequest, EnvelopeRequest);

ruled!(Group: Signed<JoinGroupRequest>, SyncGroupRequest, HeartbeatRequest, LeaveGroupRequest);
ruled!(Group: Signed<ConsumerGroupHeartbeatRequest>, Signed<ShareGroupHeartbeatRequest>, OffsetCommitRequest);

ruled!(GroupOfOperator: DeleteGroupsRequest, OffsetDeleteRequest);
ruled!(GroupOfOperator: AlterShareGroupOffsetsRequest, DeleteShareGroupOffsetsRequest);

ruled!(Producer: Produce, InitProducerIdRequest, AddPartitionsToTxnRequest, AddOffsetsToTxnRequest);
ruled!(Producer: TxnOffsetCommitRequest, EndTxnRequest);

ruled!(ShareSession: ShareFetchRequest, ShareAcknowledgeRequest);
