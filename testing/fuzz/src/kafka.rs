//! The Kafka port of a live broker that holds some records. The input is a row of requests, each after a
//! two-byte length.

use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Request, StrBytes};
use shoal_base::BatchHeader;
use shoal_metadata::Topic;
use shoal_records::{Codec, MAX_INFLATED_BYTES};

use crate::checksums::seal_batches;
use crate::cost::{Cost, thread_cpu};
use crate::files::{RECORDS, lone_broker, used_disks};
use crate::requests::{TOPICS, WRITTEN_AT, create, encode, encode_as, fetch, find_time, name, produce, with};

/// What any request may cost, and what each of its bytes and each of the cluster's partitions adds. The times
/// are several times what a build with coverage needs. They are to catch work that grows faster than its input.
const ANY_REQUEST: Cost = Cost { cpu: Duration::from_secs(1), memory: 2 << 20 };
const EACH_BYTE: Cost = Cost { cpu: Duration::from_micros(3), memory: 256 };
const EACH_PARTITION: Cost = Cost { cpu: Duration::from_micros(200), memory: 4 << 10 };
/// Decompressing has limits of its own, which a small request can reach.
const DECOMPRESSING: Cost = Cost { cpu: Duration::from_secs(10), memory: 3 * MAX_INFLATED_BYTES };
/// As in the server.
const TIME_TO_DECOMPRESS: Duration = Duration::from_millis(500);

pub fn run(mut input: &[u8]) {
    let mut frames = Vec::new();
    while let Some((length, rest)) = input.split_first_chunk() {
        let (frame, rest) = rest.split_at(rest.len().min(u16::from_be_bytes(*length).into()));
        let mut frame = frame.to_vec();
        seal_batches(&mut frame);
        frames.push(Bytes::from(frame));
        input = rest;
    }
    send_all(frames);
}

/// Sends each frame on a connection of its own, and holds it to a limit that follows its size.
pub fn send_all(frames: Vec<Bytes>) {
    // Starting a broker costs far more than turning a request away.
    let mut cluster = None;
    // Work can outlast its request, so a later request's limit includes what the earlier ones were allowed.
    let (mut limit, mut partitions) = (ANY_REQUEST, 0);
    let mut allow = |each: Cost, count: usize| {
        limit = Cost { cpu: limit.cpu + each.cpu * count as u32, memory: limit.memory + each.memory * count };
        limit
    };
    for frame in frames {
        let key = frame.first_chunk().and_then(|&key| ApiKey::try_from(i16::from_be_bytes(key)).ok());
        let what = format!("a request of {} bytes for {key:?}", frame.len());
        allow(DECOMPRESSING, usize::from(key == Some(ApiKey::Produce) && is_compressed(&frame)));
        let (limit, mut request) = (allow(EACH_BYTE, frame.len()), None);
        Cost::of(|| request = parse(frame)).assert_within(limit, &format!("parsing {what}"));
        let Some(request) = request else { continue };

        let cluster = cluster.get_or_insert_with(|| lone_broker(used_disks()));
        let cost = Cost::of(|| {
            cluster.submit(0, request);
            cluster.pass(Duration::from_millis(10));
        });
        cost.report(key.map_or(u8::MAX, |key| key as u8));
        // A request that only tries out a new topic does the work of placing it, and leaves no partitions.
        let places = matches!(key, Some(ApiKey::CreateTopics | ApiKey::CreatePartitions));
        let involved = cluster.partitions().max(if places { Topic::MOST_PARTITIONS as usize / 8 } else { 0 });
        cost.assert_within(allow(EACH_PARTITION, involved.saturating_sub(partitions)), &what);
        partitions = partitions.max(involved);
    }
    let Some(mut cluster) = cluster else { return };
    let cost = Cost::of(|| cluster.pass(Duration::from_secs(1)));
    cost.assert_within(allow(EACH_PARTITION, cluster.partitions()), "the second after the requests");
    let answer = cluster.ask(0, encode(&MetadataRequest::default().with_topics(None), 12));
    assert!(answer.is_some(), "a client has put the broker out of service");
}

fn parse(frame: Bytes) -> Option<shoal_node::Request> {
    let until = thread_cpu() + TIME_TO_DECOMPRESS;
    shoal_node::Request::parse_until(frame, &|| thread_cpu() > until).ok()
}

/// Whether anything in it looks like a compressed batch.
fn is_compressed(frame: &[u8]) -> bool {
    let mut headers = (0..frame.len()).filter_map(|at| BatchHeader::read(&frame[at..]).ok());
    headers.any(|header| Codec::of(header) != Ok(Codec::None))
}

/// Every version of every API: empty, and where the API has arguments, with some that make sense.
pub fn seeds() -> Vec<Vec<u8>> {
    let blank = |(key, versions): (i16, std::ops::RangeInclusive<i16>)| {
        versions
            .map(move |version| [&key.to_be_bytes()[..], &version.to_be_bytes(), &[0; 32]].concat().into())
    };
    let frames: Vec<Bytes> =
        shoal_api::supported_versions().flat_map(blank).chain(data()).chain(admin()).collect();
    let framed = |frame: &Bytes| [&(frame.len() as u16).to_be_bytes(), &frame[..]].concat();
    let session = [0, 1].map(|epoch| fetch(TOPICS[0], 0).with_session_id(epoch).with_session_epoch(epoch));
    let session = session.iter().flat_map(|request| framed(&encode(request, 12))).collect();
    // A group has no coordinator until somebody has looked for one.
    let find = framed(&encode(&with!(FindCoordinatorRequest, key: "g".into()), 1));
    let of_groups =
        groups().into_iter().map(|frame| [&find[..], &find, &framed(&frame), &framed(&frame)].concat());
    frames.iter().map(framed).chain([session]).chain(of_groups).collect()
}

fn every_version<R: Request>(request: R) -> Vec<Bytes> {
    (R::VERSIONS.min..=R::VERSIONS.max).filter_map(|version| encode_as(&request, version)).collect()
}

fn data() -> Vec<Bytes> {
    let mut frames = Codec::ALL.map(|codec| every_version(produce(TOPICS[1], RECORDS, codec))).concat();
    frames.extend([0, RECORDS].map(|offset| every_version(fetch(TOPICS[0], offset.into()))).concat());
    frames.extend([-3, -1, WRITTEN_AT + 5].map(|time| every_version(find_time(TOPICS[0], time))).concat());
    frames.extend(every_version(InitProducerIdRequest::default().with_transactional_id(None)));
    let epoch = offset_for_leader_epoch_request::OffsetForLeaderTopic::default().with_topic(name(TOPICS[0]));
    let epoch = epoch.with_partitions(vec![Default::default()]);
    frames.extend(every_version(OffsetForLeaderEpochRequest::default().with_topics(vec![epoch])));
    frames
}

fn groups() -> Vec<Bytes> {
    use offset_commit_request::{OffsetCommitRequestPartition, OffsetCommitRequestTopic};
    let (group, topic) = (|| GroupId("g".into()), || name(TOPICS[0]));
    let protocol = with!(join_group_request::JoinGroupRequestProtocol, name: "range".into());
    let offset = with!(OffsetCommitRequestTopic, name: topic(), partitions: vec![OffsetCommitRequestPartition::default()]);
    let asked = with!(offset_fetch_request::OffsetFetchRequestGroup, group_id: group(), topics: None);
    [
        every_version(with!(JoinGroupRequest, group_id: group(), protocol_type: "consumer".into(),
            session_timeout_ms: 10_000, rebalance_timeout_ms: 100, protocols: vec![protocol])),
        every_version(with!(SyncGroupRequest, group_id: group())),
        every_version(with!(HeartbeatRequest, group_id: group())),
        every_version(with!(LeaveGroupRequest, group_id: group())),
        every_version(with!(ConsumerGroupHeartbeatRequest, group_id: group(), member_id: "m".into(),
            rebalance_timeout_ms: 100, subscribed_topic_names: Some(vec![topic()]), topic_partitions: Some(vec![]))),
        every_version(with!(OffsetCommitRequest, group_id: group(), topics: vec![offset])),
        every_version(with!(OffsetFetchRequest, groups: vec![asked])),
        every_version(with!(OffsetDeleteRequest, group_id: group())),
        every_version(with!(DescribeGroupsRequest, groups: vec![group()])),
        every_version(with!(DeleteGroupsRequest, groups_names: vec![group()])),
    ]
    .concat()
}

fn admin() -> Vec<Bytes> {
    let (topic, text) = (|| name(TOPICS[0]), StrBytes::from_static_str);
    let settings = [(2, TOPICS[0], "retention.bytes"), (4, "", "rebuild.after.ms")].map(|(kind, of, key)| {
        use {alter_configs_request as whole, incremental_alter_configs_request as part};
        let value = || Some(text("100"));
        let whole = with!(whole::AlterConfigsResource, resource_type: kind, resource_name: text(of),
            configs: vec![with!(whole::AlterableConfig, name: text(key), value: value())]);
        let part = with!(part::AlterConfigsResource, resource_type: kind, resource_name: text(of),
            configs: vec![with!(part::AlterableConfig, name: text(key), value: value())]);
        let shown = with!(describe_configs_request::DescribeConfigsResource, resource_type: kind,
            resource_name: text(of), configuration_keys: None);
        [
            every_version(with!(AlterConfigsRequest, resources: vec![whole])),
            every_version(with!(IncrementalAlterConfigsRequest, resources: vec![part])),
            every_version(with!(DescribeConfigsRequest, resources: vec![shown])),
        ]
        .concat()
    });
    let cut = with!(delete_records_request::DeleteRecordsTopic, name: topic(),
        partitions: vec![with!(delete_records_request::DeleteRecordsPartition, offset: 5)]);
    let grown =
        with!(create_partitions_request::CreatePartitionsTopic, name: topic(), count: 3, assignments: None);
    let placed = with!(alter_partition_reassignments_request::ReassignablePartition, replicas: Some(vec![BrokerId(0)]));
    let moved = with!(alter_partition_reassignments_request::ReassignableTopic, name: topic(), partitions: vec![placed]);
    let elected = with!(elect_leaders_request::TopicPartitions, topic: topic(), partitions: vec![0]);
    let looked_up = with!(metadata_request::MetadataRequestTopic, name: Some(topic()));
    let paged = with!(describe_topic_partitions_request::TopicRequest, name: topic());
    let quorum = with!(describe_quorum_request::TopicData, topic_name: name("__cluster_metadata"),
        partitions: vec![Default::default()]);
    [
        settings.concat(),
        every_version(create("c", 2, 1)),
        every_version(with!(DeleteTopicsRequest, topic_names: vec![topic()])),
        every_version(with!(DeleteRecordsRequest, topics: vec![cut])),
        every_version(with!(CreatePartitionsRequest, topics: vec![grown])),
        every_version(with!(AlterPartitionReassignmentsRequest, topics: vec![moved])),
        every_version(with!(ElectLeadersRequest, topic_partitions: Some(vec![elected]))),
        every_version(with!(MetadataRequest, topics: Some(vec![looked_up]))),
        every_version(with!(DescribeTopicPartitionsRequest, topics: vec![paged])),
        every_version(ListConfigResourcesRequest::default()),
        every_version(with!(DescribeQuorumRequest, topics: vec![quorum])),
        every_version(with!(DescribeLogDirsRequest, topics: None)),
        every_version(with!(ListPartitionReassignmentsRequest, topics: None)),
    ]
    .concat()
}
