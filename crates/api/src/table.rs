//! Every API that Shoal speaks. What clients are told and what is accepted both follow from this table.

use std::ops::RangeInclusive;

use shoal_base::Version;
use shoal_kafka_codec::messages::*;
use shoal_kafka_codec::{Decoded, Density, Header, Malformed};

use crate::data::Produce;
use crate::groups::Signed;
use crate::handler::Handler;
use crate::request::Unparsed;

/// The rest of a longer one is not kept.
pub(crate) const LONGEST_CLIENT_NAME: usize = 512;
/// Only Produce may be longer.
const LONGEST_REQUEST: usize = 32 << 20;

/// The longest field that a request may have, unless its row says otherwise. No topic or group has such a
/// name, and a handler can afford to look at one this long for each entry of a list.
const LONGEST_NAME: usize = 1024;
/// For a request with config values, notes or patterns. This is Kafka's limit on any string. Its handler must
/// look at each field only a few times.
const LONGEST_TEXT: usize = i16::MAX as usize;
/// For a request with bytes that are passed along, under the same condition.
const LONGEST_BYTES: usize = LONGEST_REQUEST;

/// Librdkafka before 2.11.1 turns features on only if a range includes some exact old version, so no
/// range starts later than Kafka's own. `docs/reference/compatibility.md` repeats the table for people.
static APIS: &[Entry] = &[
    // Versions 0 to 2 are refused, as in Kafka 4. Without them here, those clients would not compress.
    Entry {
        key: ApiKey::Produce as i16,
        versions: 0..=13,
        longest_field: LONGEST_NAME,
        density: Density::Usual,
        parse: Produce::parse,
        since: None,
    },
    entry::<FetchRequest>(4..=18),
    entry::<ListOffsetsRequest>(1..=11),
    entry::<MetadataRequest>(0..=13),
    entry::<OffsetCommitRequest>(2..=9).with_fields_up_to(LONGEST_TEXT),
    entry::<OffsetFetchRequest>(1..=9),
    entry::<FindCoordinatorRequest>(0..=6),
    signed::<JoinGroupRequest>(0..=9).with_fields_up_to(LONGEST_BYTES),
    entry::<HeartbeatRequest>(0..=4),
    entry::<LeaveGroupRequest>(0..=5),
    entry::<SyncGroupRequest>(0..=5).with_fields_up_to(LONGEST_BYTES),
    entry::<DescribeGroupsRequest>(0..=6),
    entry::<ListGroupsRequest>(0..=5),
    // Version 0 is refused. Without it here, librdkafka would not log in at all.
    entry::<SaslHandshakeRequest>(0..=1),
    entry::<ApiVersionsRequest>(0..=5),
    entry::<CreateTopicsRequest>(2..=7).with_fields_up_to(LONGEST_TEXT),
    entry::<DeleteTopicsRequest>(1..=6),
    entry::<DeleteRecordsRequest>(0..=2),
    entry::<InitProducerIdRequest>(0..=5),
    entry::<OffsetForLeaderEpochRequest>(2..=4),
    // Later versions are for Kafka's brokers among themselves.
    entry::<AddPartitionsToTxnRequest>(0..=3),
    entry::<AddOffsetsToTxnRequest>(0..=4),
    entry::<EndTxnRequest>(0..=5),
    entry::<TxnOffsetCommitRequest>(0..=5).with_fields_up_to(LONGEST_TEXT),
    entry::<DescribeAclsRequest>(1..=3),
    entry::<CreateAclsRequest>(1..=3),
    entry::<DeleteAclsRequest>(1..=3),
    entry::<DescribeConfigsRequest>(1..=4).dense(Density::High),
    entry::<AlterConfigsRequest>(0..=2).with_fields_up_to(LONGEST_TEXT),
    entry::<DescribeLogDirsRequest>(1..=4),
    entry::<SaslAuthenticateRequest>(0..=2).with_fields_up_to(LONGEST_TEXT),
    entry::<CreatePartitionsRequest>(0..=3),
    entry::<DeleteGroupsRequest>(0..=2),
    entry::<ElectLeadersRequest>(0..=2),
    entry::<IncrementalAlterConfigsRequest>(0..=1).with_fields_up_to(LONGEST_TEXT),
    entry::<AlterPartitionReassignmentsRequest>(0..=1).dense(Density::High),
    entry::<ListPartitionReassignmentsRequest>(0..=0),
    entry::<OffsetDeleteRequest>(0..=0),
    entry::<DescribeClientQuotasRequest>(0..=1),
    entry::<AlterClientQuotasRequest>(0..=1),
    entry::<DescribeUserScramCredentialsRequest>(0..=0),
    entry::<AlterUserScramCredentialsRequest>(0..=0).with_fields_up_to(LONGEST_TEXT),
    entry::<DescribeQuorumRequest>(0..=2),
    entry::<UpdateFeaturesRequest>(0..=2),
    entry::<EnvelopeRequest>(0..=0).with_fields_up_to(LONGEST_BYTES),
    entry::<DescribeClusterRequest>(0..=2),
    entry::<DescribeProducersRequest>(0..=0),
    entry::<UnregisterBrokerRequest>(0..=0),
    entry::<DescribeTransactionsRequest>(0..=0),
    entry::<ListTransactionsRequest>(0..=2),
    signed::<ConsumerGroupHeartbeatRequest>(0..=1).with_fields_up_to(LONGEST_TEXT),
    entry::<ConsumerGroupDescribeRequest>(0..=1),
    entry::<ListConfigResourcesRequest>(0..=1),
    entry::<DescribeTopicPartitionsRequest>(0..=0),
    signed::<ShareGroupHeartbeatRequest>(1..=1).of_share_groups(),
    entry::<ShareGroupDescribeRequest>(1..=1).of_share_groups(),
    entry::<ShareFetchRequest>(1..=2).dense(Density::Highest).of_share_groups(),
    entry::<ShareAcknowledgeRequest>(1..=2).dense(Density::Highest).of_share_groups(),
    entry::<DescribeShareGroupOffsetsRequest>(0..=1).of_share_groups(),
    entry::<AlterShareGroupOffsetsRequest>(0..=0).of_share_groups(),
    entry::<DeleteShareGroupOffsetsRequest>(0..=0).of_share_groups(),
];

type Parse = fn(Unparsed<'_>) -> Result<Decoded<Box<dyn Handler>>, Malformed>;

pub(crate) struct Entry {
    key: i16,
    versions: RangeInclusive<i16>,
    pub longest_field: usize,
    pub density: Density,
    pub parse: Parse,
    /// The cluster version from which it is advertised.
    since: Option<Version>,
}

impl Entry {
    const fn with_fields_up_to(self, longest_field: usize) -> Self {
        Self { longest_field, ..self }
    }

    const fn dense(self, density: Density) -> Self {
        Self { density, ..self }
    }

    const fn of_share_groups(self) -> Self {
        Self { since: Some(shoal_shares::SINCE), ..self }
    }
}

/// An API whose requests the library decodes.
const fn entry<R: shoal_kafka_codec::Request + Handler + 'static>(versions: RangeInclusive<i16>) -> Entry {
    let parse: Parse = |request| {
        let Decoded { message, memory } = decode::<R>(&request)?;
        Ok(Decoded { message: Box::new(message), memory })
    };
    Entry { key: R::KEY, versions, longest_field: LONGEST_NAME, density: Density::Usual, parse, since: None }
}

/// Likewise, for a handler that wants the client's name.
const fn signed<R: shoal_kafka_codec::Request + 'static>(versions: RangeInclusive<i16>) -> Entry
where
    Signed<R>: Handler,
{
    let parse: Parse = |request| {
        let name = Header::read(request.frame)?.1;
        let client = String::from_utf8_lossy(&name[..name.len().min(LONGEST_CLIENT_NAME)]).into_owned();
        let Decoded { message, memory } = decode::<R>(&request)?;
        Ok(Decoded { message: Box::new(Signed { client, request: message }), memory })
    };
    Entry { key: R::KEY, versions, longest_field: LONGEST_NAME, density: Density::Usual, parse, since: None }
}

fn decode<R: shoal_kafka_codec::Request>(request: &Unparsed<'_>) -> Result<Decoded<R>, Malformed> {
    if request.frame.len() > LONGEST_REQUEST {
        return Err(Malformed::LongRequest { limit: LONGEST_REQUEST });
    }
    let body = (request.keep)(request.body.rest());
    shoal_kafka_codec::decode(body, request.header.version, request.longest_field, request.density)
}

pub(crate) fn find(header: Header) -> Option<&'static Entry> {
    let entry = APIS.iter().find(|entry| entry.key == header.key as i16)?;
    entry.versions.contains(&header.version).then_some(entry)
}

/// Each API's key, and its versions.
pub fn supported_versions() -> impl Iterator<Item = (i16, RangeInclusive<i16>)> {
    APIS.iter().map(|entry| (entry.key, entry.versions.clone()))
}

/// Those that a cluster of this version tells its clients of.
pub(crate) fn advertised(active: Version) -> impl Iterator<Item = (i16, RangeInclusive<i16>)> {
    supported_versions().zip(APIS).filter(move |(_, entry)| entry.since <= Some(active)).map(|(api, _)| api)
}
