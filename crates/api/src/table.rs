//! Every API that Shoal speaks. What clients are told and what is accepted both follow from this table.

use std::ops::RangeInclusive;

use bytes::Bytes;
use shoal_wire::messages::*;
use shoal_wire::{Header, Malformed, Reader};

use crate::data::Produce;
use crate::groups::Signed;
use crate::handler::Handler;

/// The rest of a longer one is not kept.
const LONGEST_CLIENT_NAME: usize = 512;

/// Librdkafka before 2.11.1 turns features on only if a range includes some exact old version, so no
/// range starts later than Kafka's own. `docs/compatibility.md` repeats the table for people.
static APIS: &[Entry] = &[
    // Versions 0 to 2 are refused, as in Kafka 4. Without them here, those clients would not compress.
    Entry { key: ApiKey::Produce as i16, versions: 0..=13, parse: Produce::parse },
    entry::<FetchRequest>(4..=18),
    entry::<ListOffsetsRequest>(1..=8),
    entry::<MetadataRequest>(0..=13),
    entry::<OffsetCommitRequest>(2..=9),
    entry::<OffsetFetchRequest>(1..=9),
    entry::<FindCoordinatorRequest>(0..=6),
    signed::<JoinGroupRequest>(0..=9),
    entry::<HeartbeatRequest>(0..=4),
    entry::<LeaveGroupRequest>(0..=5),
    entry::<SyncGroupRequest>(0..=5),
    entry::<DescribeGroupsRequest>(0..=6),
    entry::<ListGroupsRequest>(0..=5),
    // Version 0 is refused. Without it here, librdkafka would not log in at all.
    entry::<SaslHandshakeRequest>(0..=1),
    entry::<ApiVersionsRequest>(0..=5),
    entry::<CreateTopicsRequest>(2..=7),
    entry::<DeleteTopicsRequest>(1..=6),
    entry::<DeleteRecordsRequest>(0..=2),
    entry::<InitProducerIdRequest>(0..=5),
    entry::<OffsetForLeaderEpochRequest>(2..=4),
    entry::<DescribeAclsRequest>(1..=3),
    entry::<CreateAclsRequest>(1..=3),
    entry::<DeleteAclsRequest>(1..=3),
    entry::<DescribeConfigsRequest>(1..=4),
    entry::<AlterConfigsRequest>(0..=2),
    entry::<DescribeLogDirsRequest>(1..=4),
    entry::<SaslAuthenticateRequest>(0..=2),
    entry::<CreatePartitionsRequest>(0..=3),
    entry::<DeleteGroupsRequest>(0..=2),
    entry::<ElectLeadersRequest>(0..=2),
    entry::<IncrementalAlterConfigsRequest>(0..=1),
    entry::<AlterPartitionReassignmentsRequest>(0..=1),
    entry::<ListPartitionReassignmentsRequest>(0..=0),
    entry::<OffsetDeleteRequest>(0..=0),
    entry::<DescribeClientQuotasRequest>(0..=1),
    entry::<DescribeUserScramCredentialsRequest>(0..=0),
    entry::<AlterUserScramCredentialsRequest>(0..=0),
    entry::<DescribeQuorumRequest>(0..=2),
    entry::<EnvelopeRequest>(0..=0),
    entry::<DescribeClusterRequest>(0..=2),
    entry::<UnregisterBrokerRequest>(0..=0),
    signed::<ConsumerGroupHeartbeatRequest>(0..=1),
    entry::<ConsumerGroupDescribeRequest>(0..=1),
    entry::<DescribeTopicPartitionsRequest>(0..=0),
];

/// Takes the whole frame too, so that what it returns can share the frame's bytes.
type Parse = fn(Header, Reader<'_>, &Bytes) -> Result<Box<dyn Handler>, Malformed>;

struct Entry {
    key: i16,
    versions: RangeInclusive<i16>,
    parse: Parse,
}

/// An API whose requests the library decodes.
const fn entry<R: shoal_wire::Request + Handler + 'static>(versions: RangeInclusive<i16>) -> Entry {
    let parse: Parse = |header, body, frame| {
        Ok(Box::new(shoal_wire::decode::<R>(frame.slice_ref(body.rest()), header.version)?))
    };
    Entry { key: R::KEY, versions, parse }
}

/// Likewise, for a handler that wants the client's name.
const fn signed<R: shoal_wire::Request + 'static>(versions: RangeInclusive<i16>) -> Entry
where
    Signed<R>: Handler,
{
    let parse: Parse = |header, body, frame| {
        let name = Header::read(frame)?.1;
        let client = String::from_utf8_lossy(&name[..name.len().min(LONGEST_CLIENT_NAME)]).into_owned();
        let request = shoal_wire::decode::<R>(frame.slice_ref(body.rest()), header.version)?;
        Ok(Box::new(Signed { client, request }))
    };
    Entry { key: R::KEY, versions, parse }
}

pub(crate) fn parser(header: Header) -> Option<Parse> {
    let entry = APIS.iter().find(|entry| entry.key == header.key as i16)?;
    entry.versions.contains(&header.version).then_some(entry.parse)
}

/// Each API's key, and its versions.
pub fn supported_versions() -> impl Iterator<Item = (i16, RangeInclusive<i16>)> {
    APIS.iter().map(|entry| (entry.key, entry.versions.clone()))
}
