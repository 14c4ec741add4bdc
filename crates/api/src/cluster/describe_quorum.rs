//! DescribeQuorum: the metadata quorum as this broker sees it. Kafka presents the metadata log as a
//! partition, and brokers that do not vote as its observers.

use shoal_base::BrokerId;
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::describe_quorum_response::{
    Listener, Node, PartitionData, ReplicaState, TopicData,
};
use shoal_kafka_codec::messages::{DescribeQuorumRequest, DescribeQuorumResponse};
use shoal_metadata::{Image, QuorumStatus, VoterStatus};

use crate::Api;
use crate::handler::{Call, Handler};

const METADATA_TOPIC: &str = "__cluster_metadata";

impl Handler for DescribeQuorumRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let (image, quorum) = (call.replicas.image(), &api.quorum);
        let mut response = DescribeQuorumResponse::default().with_error_message(None);
        match &self.topics[..] {
            [topic]
                if *topic.topic_name == *METADATA_TOPIC
                    && topic.partitions.len() == 1
                    && topic.partitions[0].partition_index == 0 =>
            {
                let partitions = vec![describe(quorum, image)];
                response.topics.push(
                    TopicData::default()
                        .with_topic_name(topic.topic_name.clone())
                        .with_partitions(partitions),
                );
            }
            _ => response.error_code = ErrorCode::UnknownTopicOrPartition.code(),
        }
        if call.to.header.version >= 2 {
            response.nodes = quorum.voters.iter().filter_map(|voter| node(image, voter.id)).collect();
        }
        api.connections.respond(call.to, &response);
    }
}

fn describe(quorum: &QuorumStatus, image: &Image) -> PartitionData {
    let state = |id: BrokerId, log_end: Option<u64>| {
        ReplicaState::default()
            .with_replica_id(id.0.into())
            .with_log_end_offset(log_end.map_or(-1, |end| end as i64))
    };
    // Tools work out lags from the controller's log end, which reaches at least as far as any other.
    let furthest = quorum.voters.iter().filter_map(|voter| voter.log_end).fold(quorum.committed, u64::max);
    let log_end = |voter: &VoterStatus| {
        if Some(voter.id) == quorum.controller { Some(furthest) } else { voter.log_end }
    };
    let votes = |id| quorum.voters.iter().any(|voter| voter.id == id);
    let observers = image.brokers().filter(|broker| broker.is_live() && !votes(broker.id()));
    PartitionData::default()
        .with_error_code(if quorum.controller.is_some() { 0 } else { ErrorCode::NotLeaderOrFollower.code() })
        .with_error_message(None)
        .with_leader_id(quorum.controller.map_or(-1, |controller| controller.0).into())
        .with_leader_epoch(quorum.term.try_into().unwrap_or(i32::MAX))
        .with_high_watermark(quorum.committed as i64)
        .with_current_voters(quorum.voters.iter().map(|voter| state(voter.id, log_end(voter))).collect())
        .with_observers(observers.map(|broker| state(broker.id(), None)).collect())
}

fn node(image: &Image, id: BrokerId) -> Option<Node> {
    let address = image.broker(id)?.registration.peer_address;
    let listener = Listener::default()
        .with_name("PEER".into())
        .with_host(address.ip().to_string().into())
        .with_port(address.port());
    Some(Node::default().with_node_id(id.0.into()).with_listeners(vec![listener]))
}
